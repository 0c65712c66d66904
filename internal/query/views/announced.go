package views

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file has the rows that a repair will want fetched while their delete is only announced. It only fills a cache.

// maxAnnouncedBlocks bounds those that wait for that.
const maxAnnouncedBlocks = 1 << 16

// noteSearched queues a block if a search has just found rows in it for an announced delete. It needs set.mu.
func (mt *maintainer) noteSearched(s logtypes.Shard, c *shard.Catalog, b *shard.Block) {
	announcement := c.Dataset(mt.set.dataset).Announcement
	if announcement != nil && b.Vector.Latest == announcement.Position && len(mt.announced) < maxAnnouncedBlocks {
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
	s, parts := &step{maintainer: mt, from: mt.current()}, mt.announced
	for _, v := range mt.active {
		s.demands = append(s.demands, v.demand(time.Now()))
	}
	mt.announced, mt.stopFetching = nil, cancel
	mt.set.mu.Unlock()

	s.begin(ctx)
	s.job.CPU.MarkBuild()
	times, fields := s.unkept()
	parts = slices.DeleteFunc(parts, func(p scan.Part) bool { return !overlap(p.Within, times) })
	slices.SortFunc(parts, func(a, b scan.Part) int { return compareTimes(b.Within, a.Within) })
	// After a failure the repair tries for itself.
	_ = guard.Run(func() error { return mt.cfg.Scanner.FetchAnnounced(ctx, s.job, parts, fields) })
	mt.counts.add(FetchedAhead, len(parts))
	s.finish()

	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	mt.stopFetching = nil
	mt.wake()
}

// unkept returns a range that covers the panes whose rows the flow lacks, and their views' fields.
func (s *step) unkept() (times sql.Range, fields []string) {
	times = sql.NoTime
	for _, d := range s.present() {
		c, lacked := s.next.views[d.view], sql.NoTime
		for _, p := range c.panes {
			if len(p.fragments) == 0 {
				continue
			}
			if _, gaps := s.next.coverKept(p.times, c.needs, p.times.Min); len(gaps) > 0 {
				lacked = hull(lacked, p.times)
			}
		}
		if !lacked.Empty() {
			times, fields = hull(times, lacked), appendStored(fields, d.plan.Fields)
		}
	}
	slices.Sort(fields)
	return times, slices.Compact(fields)
}
