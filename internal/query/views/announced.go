package views

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// This file has the rows that a repair will want fetched while their delete is only announced. It only fills a cache.

// noteSearched queues a block if a search has just found rows in it for an announced delete. It needs set.mu.
func (mt *maintainer) noteSearched(s logtypes.Shard, c *shard.Catalog, b *shard.Block) {
	announcement := c.Dataset(mt.set.dataset).Announcement
	if announcement != nil && b.Vector.Latest == announcement.Position && len(mt.announced) < policy.MaxAnnouncedBlocks {
		at := &scan.Snapshot{Shard: s, Position: c.Position}
		mt.announced = append(mt.announced, scan.Part{Snapshot: at, Block: b, Within: scan.Times(b)})
		mt.wake()
	}
}

// beginFetching reports whether the caller should start fetchAnnounced.
func (mt *maintainer) beginFetching() bool {
	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	due := len(mt.announced) > 0 && mt.stopFetching == nil && mt.current() != nil
	if due {
		mt.stopFetching = func() {}
	}
	return due
}

// dropAnnounced follows a delete, whose repair fetches the rest itself. It needs set.mu.
func (mt *maintainer) dropAnnounced() {
	mt.announced = nil
	if mt.stopFetching != nil {
		mt.stopFetching()
	}
}

func (mt *maintainer) fetchAnnounced(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, shard.AnnouncementLasts)
	defer cancel()
	mt.set.mu.Lock()
	from, parts := mt.current(), mt.announced
	mt.announced, mt.stopFetching = nil, cancel
	mt.set.mu.Unlock()

	if from == nil { // The maintainer has ended.
		return
	}
	job := mt.newJob(mt.set.dataset, admit.Upkeep, policy.ReadTimeout(mt.moment()))
	job.CPU.MarkBuild()
	times, fields := from.Unkept()
	parts = slices.DeleteFunc(parts, func(p scan.Part) bool { return !grid.Overlap(p.Within, times) })
	slices.SortFunc(parts, func(a, b scan.Part) int { return grid.Compare(b.Within, a.Within) })
	// After a failure the repair tries for itself.
	_ = guard.Run(func() error { return mt.cfg.Scanner.FetchAnnounced(ctx, job, parts, fields) })
	mt.counts.Add(tally.FetchedAhead, len(parts))
	mt.endJob(job)

	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	mt.stopFetching = nil
	mt.wake()
}
