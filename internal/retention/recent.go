package retention

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// An upload that never committed has copies of events that may be deleted the next moment, and nothing says whose
// they are. So every such orphan must be off the disks within shard.MinEraseWithin: its time to be committed, the wait
// for a search, the search, and the blob service's erasure together. A pass over the whole store is too costly to
// come that often, and too slow. This search lists only each shard's latest eras, which names sort by.
//
// An upload can turn up any time after it was named, though: its sender was paused, or its only copy is on a blob
// node that was away. The store tells of both, and the search then goes back as far as that takes: see lateSearch.

const (
	// recentOverlap is how long an era is searched again. A node that was paused or cut off
	// stores an upload long after it was named, and a listing may miss one while a blob node is away.
	recentOverlap = 30 * time.Minute
	// longestRecent is how far back a worker looks that has just started, or whose searches have failed.
	longestRecent = 24 * time.Hour
)

// searchForRecentOrphans falls to the workers of shard 0, as the search of the whole store does. But here
// the stand-bys search as often as the first: the bound has no room for them to wait their turn, and the host
// whose death leaves an orphan may have had the first worker too.
func (n *Node) searchForRecentOrphans(ctx context.Context) {
	var from logtypes.Time
	late := new(lateSearch)
	for n.timing.recent > 0 && beat.Sleep(ctx, n.timing.recent) {
		if _, mine := n.worker.Place(0); !mine {
			continue
		}
		now := n.client.LogTime()
		next := now.Add(-recentOverlap)
		n.searchForLateOrphans(ctx, late, shard.EraOf(next))
		from = min(max(from, now.Add(-longestRecent)), next) // the clock may have been set back
		err := n.searchEras(ctx, shard.EraOf(from))
		if err == nil {
			from = next
		} else if ctx.Err() == nil {
			n.logger.Warn("the search for recent orphans missed some blobs", "error", err)
		}
	}
}

// lateSearch is what is known of uploads that have turned up after their eras were last searched.
type lateSearch struct {
	// heardFrom is the first recent era when every blob node last answered. away is set while one does not.
	heardFrom shard.Era
	away      bool
	// owed is the era from which a search is to begin, and begun that of one which has yet to succeed. Zero stands for none.
	owed, begun shard.Era
	// running guards begun.
	running atomic.Bool
}

// searchForLateOrphans starts a search of the eras before the recent ones, if there is a reason to.
func (n *Node) searchForLateOrphans(ctx context.Context, late *lateSearch, recent shard.Era) {
	limited, cancel := context.WithTimeout(ctx, choreLimit)
	defer cancel()
	page, err := n.cfg.Blobs.List(limited, shard.BlobPrefix, "", 1)
	if page.OldestArrival < recent {
		late.owed = blob.EarlierEra(late.owed, page.OldestArrival)
	}
	if err != nil || page.Partial {
		late.away = true
	} else {
		if late.away { // if that node has never been heard from, it may have left at any time
			late.owed = blob.EarlierEra(late.owed, max(late.heardFrom, 1))
		}
		late.heardFrom, late.away = recent, false
	}
	if late.running.Load() {
		return
	}
	late.begun, late.owed = blob.EarlierEra(late.begun, late.owed), 0
	if late.begun == 0 {
		return
	}
	late.heardFrom = min(late.heardFrom, late.begun) // for a node that misses this search
	late.running.Store(true)
	n.work.Go(func() {
		defer late.running.Store(false)
		if err := n.searchEras(ctx, late.begun); err == nil {
			late.begun = 0
		} else if ctx.Err() == nil {
			n.logger.Warn("the search for late orphans missed some blobs", "error", err)
		}
	})
}

// searchEras collects the orphans of an era and later ones. Of each shard's other blobs it lists a page at most.
func (n *Node) searchEras(ctx context.Context, from shard.Era) (failure error) {
	start := shard.BlobID{Era: from}
	for after, rest := start.Name(0), listRest; beat.Sleep(ctx, rest); {
		began, to := time.Now(), n.overdueEra()
		limited, cancel := context.WithTimeout(ctx, choreLimit)
		page, err := n.cfg.Blobs.List(limited, shard.BlobPrefix, after, listPage)
		if err != nil {
			cancel()
			return err
		}
		if err := n.withSuspects(limited, page.Names, from, to, n.collectRecentOrphans); err != nil {
			failure = err
		}
		cancel()
		if !page.More || len(page.Names) == 0 {
			return failure
		}
		after, rest = page.Names[len(page.Names)-1], min(max(time.Since(began), listRest), longestListRest)
		if s, last, ok := shard.ParseBlobName(after); ok {
			if last.Era >= to {
				s++
			}
			after = max(after, start.Name(s))
		}
	}
	return ctx.Err()
}

// collectRecentOrphans is collectOrphans for a search that has no time for a second pass.
func (n *Node) collectRecentOrphans(ctx context.Context, s logtypes.Shard, blobs []shard.BlobID) error {
	q := shard.AskOrphans{Blobs: blobs}
	at, err := shard.Ask(ctx, n.cfg.Log, s, &q)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(blobs, func(b shard.BlobID) bool { return b.Era >= q.OpenEra }) {
		// The shard is idle. Close the era and ask again, since the next search would be too late.
		if _, err := n.client.Append(ctx, s, n.release()); err != nil {
			return err
		}
		q = shard.AskOrphans{Blobs: blobs}
		at, err = shard.Ask(ctx, n.cfg.Log, s, &q)
	}
	if err != nil || len(q.Orphans) == 0 {
		return err
	}
	orphans := q.Orphans
	if at.History() > 0 {
		if lacks, err := clusterOf(n.client.Client).LacksBlocks(ctx, s); lacks || err != nil {
			return err
		}
	}
	if err := n.delete(ctx, s, orphans); err != nil {
		return err
	}
	n.orphans.Add(float64(len(orphans)))
	return nil
}
