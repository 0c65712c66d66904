package retention

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// An upload that never committed has copies of events that may be deleted the next moment, and nothing says whose
// they are. So every such orphan must be off the disks within shard.MinEraseWithin: its time to be committed, the wait
// for a search, the search, and the blob service's erasure together. A pass over the whole store is too costly to
// come that often, and too slow. This search lists only each shard's latest eras, which names sort by.
//
// An upload can turn up any time after it was named, though, and then only a pass over the whole store finds it.
// It needs no more time to be committed, so a small store is searched whole often enough: see searchForLateOrphans.

const (
	// recentOverlap is how long an era is searched again. A node that was paused or cut off
	// stores an upload long after it was named, and a listing may miss one while a blob node is away.
	recentOverlap = 30 * time.Minute
	// longestRecent is how far back a worker looks that has just started, or whose searches have failed.
	longestRecent = 24 * time.Hour
	// largeStoreRest is how long a store that was too large to be searched often is taken to stay so.
	largeStoreRest = 6 * time.Hour
)

var errLargeStore = errors.New("the store has too many blobs")

// searchForRecentOrphans falls to the workers of shard 0, as the search of the whole store does. But here
// the stand-bys search as often as the first: the bound has no room for them to wait their turn, and the host
// whose death leaves an orphan may have had the first worker too.
func (n *Node) searchForRecentOrphans(ctx context.Context) {
	var from logtypes.Time
	for n.timing.recent > 0 && beat.Sleep(ctx, n.timing.recent) {
		if _, mine := n.worker.Place(0); !mine {
			continue
		}
		now := n.client.LogTime()
		next := now.Add(-recentOverlap)
		from = min(max(from, now.Add(-longestRecent)), next) // the clock may have been set back
		err := n.searchEras(ctx, shard.EraOf(from))
		if err == nil {
			from = next
		} else if ctx.Err() == nil {
			n.logger.Warn("the search for recent orphans missed some blobs", "error", err)
		}
	}
}

// searchForLateOrphans falls to the same workers, for the same reason. It counts blobs and not
// time, since a store is slow just when a node is away, which is what makes uploads late.
func (n *Node) searchForLateOrphans(ctx context.Context) {
	for n.timing.late > 0 && beat.Sleep(ctx, n.timing.late) {
		if _, mine := n.worker.Place(0); !mine {
			continue
		}
		err := n.searchErasUpTo(ctx, 0, n.timing.smallStore)
		if errors.Is(err, errLargeStore) {
			beat.Sleep(ctx, largeStoreRest)
		} else if err != nil && ctx.Err() == nil {
			n.logger.Warn("the search for late orphans missed some blobs", "error", err)
		}
	}
}

// searchEras collects the orphans of an era and later ones. Of each shard's other blobs it lists a page at most.
func (n *Node) searchEras(ctx context.Context, from shard.Era) error {
	return n.searchErasUpTo(ctx, from, math.MaxInt)
}

// searchErasUpTo returns errLargeStore if more follow after so many names.
func (n *Node) searchErasUpTo(ctx context.Context, from shard.Era, names int) (failure error) {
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
		names -= len(page.Names)
		if names <= 0 {
			return errLargeStore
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
		if lacks, err := clusterOf(n.client).LacksBlocks(ctx, s); lacks || err != nil {
			return err
		}
	}
	if err := n.delete(ctx, s, orphans); err != nil {
		return err
	}
	n.orphans.Add(float64(len(orphans)))
	return nil
}
