package retention

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
)

const (
	// deleteBatch is one request to S3, so that even a slow store gets through some within a chore.
	deleteBatch = 1000
	collectPart = 1 << 16
	listPage    = 2000
	// The search for orphans rests for as long as its last page took, within these bounds. That
	// limits its load on the blob service, and on a log node whose shard has a large catalog.
	listRest, longestListRest = 20 * time.Millisecond, time.Second
)

// round takes a shard one step: checkpoint, evict, release, trim.
func (n *Node) round(ctx context.Context, v worker.View) error {
	// Even if no checkpoint can be written, what the earlier ones cover can be collected.
	var failure error
	if needsCheckpoint(&v.Upkeep) {
		limited, cancel := context.WithTimeout(ctx, choreLimit/3)
		failure = n.withCapacityFor(limited, v, n.checkpoint)
		cancel()
	}
	// v is from before that checkpoint, so readers have had a round to move.
	for _, pin := range v.Pins {
		life, isForTails := n.timing.evict, strings.HasPrefix(pin.Reader, shard.TailPinPrefix)
		if isForTails {
			life = n.lifeOfTailPins(v)
		}
		if pin.Position < v.Covered() && (n.client.StampTime() > pin.Time.Add(life) || isForTails && len(v.Garbage) > 0 && n.refusesOthers(ctx)) {
			evicted, err := n.append(ctx, v.Shard, &shard.Evict{Reader: pin.Reader, Renewed: pin.Renewed})
			if err != nil {
				return err
			}
			if evicted && !isForTails {
				n.evictions.Inc()
			}
		}
	}
	_, err := n.append(ctx, v.Shard, n.release())
	if now, ok := n.worker.View(v.Shard); ok && now.Floor > 0 && err == nil {
		err = n.trim(ctx, v.Shard, now.Floor)
	}
	return errors.Join(failure, err)
}

func (n *Node) trim(ctx context.Context, s logtypes.Shard, floor logtypes.Position) error {
	err := n.cfg.Log.Trim(ctx, s, floor)
	if err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.trimmed[s] = max(n.trimmed[s], floor)
	}
	return err
}

func (n *Node) isTrimmed(v worker.View) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return v.Floor <= n.trimmed[v.Shard]
}

// lifeOfTailPins lets tails hold up no erasure past its bound, no new delete, and not the freeing of a full store.
func (n *Node) lifeOfTailPins(v worker.View) time.Duration {
	const shareOfErasure, fewDeletes = 20, 32
	life := n.timing.evictTails
	for _, d := range v.Datasets {
		life = min(life, d.Settings.ErasureBound()/shareOfErasure)
		// Deletes count towards quotas until they are erased.
		if len(d.Retired) > fewDeletes || len(d.Retired) > 0 && d.Retired[0].Position <= d.Hastened {
			life = min(life, n.timing.evict)
		}
	}
	if n.storeFull.Load() {
		return 0
	}
	return life
}

// fullness is the store's last word on whether it is full.
type fullness struct {
	sync.Mutex
	isFull atomic.Bool
	asked  time.Time
}

// refusesOthers reports whether the store is too full for some blobs, though a checkpoint may fit. All shards share its answers.
func (n *Node) refusesOthers(ctx context.Context) bool {
	f := &n.fullness
	f.Lock()
	isDue := time.Since(f.asked) >= n.timing.round/2
	if isDue {
		f.asked = time.Now()
	}
	f.Unlock()
	if isDue {
		f.isFull.Store(blob.IsFull(ctx, n.cfg.Blobs))
	}
	return f.isFull.Load()
}

func (n *Node) release() *shard.Release {
	return &shard.Release{Grace: n.timing.grace, Witnessed: n.cfg.Clock.Witnessed()}
}

// collect trims the log and deletes garbage, up to the floor. That only rises, so
// an old reading of it is safe. A backlog is taken a part at a time, so that the
// work is kept if the rest fails.
func (n *Node) collect(ctx context.Context, v worker.View) error {
	// The round that raised the floor may have died before it trimmed.
	if err := n.trim(ctx, v.Shard, v.Floor); err != nil {
		return err
	}
	through := v.Floor
	if len(v.Garbage) > collectPart {
		through = min(through, v.Garbage[collectPart].Removed)
	}
	// A drop removes all of its blocks at one position, which may be more than one chore has time for.
	// Garbage at or below the floor keeps its order, so the next can go on where this one stopped.
	n.mu.Lock()
	last, begun := n.lastCollected[v.Shard]
	n.mu.Unlock()
	left := v.Garbage
	if begun {
		left = left[slices.Index(left, last)+1:]
	}
	left = slices.DeleteFunc(slices.Clone(left), func(g shard.Garbage) bool { return g.Removed > through })
	for batch := range slices.Chunk(left, deleteBatch) {
		blobs := make([]shard.BlobID, len(batch))
		for i, g := range batch {
			blobs[i] = g.Blob
		}
		began := time.Now()
		err := n.delete(ctx, v.Shard, blobs)
		n.noteDeletion(v, began, err)
		if err != nil {
			return err
		}
		n.mu.Lock()
		n.lastCollected[v.Shard] = batch[len(batch)-1]
		n.mu.Unlock()
	}
	_, err := n.append(ctx, v.Shard, &shard.Collected{Through: through, KeepRetired: true})
	if err == nil {
		n.mu.Lock()
		delete(n.lastCollected, v.Shard)
		n.mu.Unlock()
	}
	return err
}

func (n *Node) delete(ctx context.Context, s logtypes.Shard, blobs []shard.BlobID) error {
	for batch := range slices.Chunk(blobs, deleteBatch) {
		names := make([]string, len(batch))
		for i, b := range batch {
			names[i] = b.Name(s)
		}
		if err := n.deleter.delete(ctx, names); err != nil {
			return fmt.Errorf("deleting blobs: %w", err)
		}
		n.collected.Add(float64(len(names)))
	}
	return nil
}

// searchForOrphans finds uploads that never committed, and copies that an old
// disk brought back. It falls to the workers of shard 0.
func (n *Node) searchForOrphans(ctx context.Context) {
	for round := 1; beat.Sleep(ctx, n.timing.orphans); round++ {
		if place, mine := n.worker.Place(0); !mine || round%(1+2*place) != 0 {
			continue
		}
		for after, more, rest := "", true, listRest; more && beat.Sleep(ctx, rest); {
			var err error
			began := time.Now()
			after, more, err = n.searchPage(ctx, after)
			rest = min(max(time.Since(began), listRest), longestListRest)
			if err != nil && ctx.Err() == nil {
				n.logger.Warn("the search for orphans missed some blobs", "error", err)
			}
		}
	}
}

// An incomplete listing does no harm here: it can only leave an orphan for later.
func (n *Node) searchPage(ctx context.Context, after string) (last string, more bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, choreLimit)
	defer cancel()
	page, err := n.cfg.Blobs.List(ctx, shard.BlobPrefix, after, listPage)
	if err != nil || len(page.Names) == 0 {
		return "", false, err
	}
	return page.Names[len(page.Names)-1], page.More, n.withSuspects(ctx, page.Names, 0, n.overdueEra(), n.collectOrphans)
}

// overdueEra returns the first era whose uploads still have time to be committed.
func (n *Node) overdueEra() shard.Era {
	return shard.EraOf(n.client.LogTime().Add(-n.timing.grace - n.timing.round))
}

// withSuspects calls judge for each shard that has some of the named blobs in the eras [from, to).
func (n *Node) withSuspects(ctx context.Context, names []string, from, to shard.Era, judge func(context.Context, logtypes.Shard, []shard.BlobID) error) error {
	suspects := map[logtypes.Shard][]shard.BlobID{}
	for _, name := range names {
		if s, b, ok := shard.ParseBlobName(name); ok && from <= b.Era && b.Era < to && uint32(s) < n.cfg.Layout.Shards {
			suspects[s] = append(suspects[s], b)
		}
	}
	var g errgroup.Group
	g.SetLimit(maxChores)
	for s, blobs := range suspects {
		g.Go(func() error { return judge(ctx, s, blobs) })
	}
	return g.Wait()
}

func (n *Node) collectOrphans(ctx context.Context, s logtypes.Shard, blobs []shard.BlobID) error {
	q := shard.AskOrphans{Blobs: blobs}
	at, err := shard.Ask(ctx, n.cfg.Log, s, &q)
	if err != nil {
		return err
	}
	// A log that has gone back names none of the blocks into which its lost records merged its own.
	// If those are gone, and no checkpoint could be found to say so, an orphan has their events' last copy.
	if len(q.Orphans) > 0 && at.History() > 0 {
		if lacks, err := clusterOf(n.client.Client).LacksBlocks(ctx, s); lacks || err != nil {
			return err
		}
	}
	if err := n.delete(ctx, s, q.Orphans); err != nil {
		return err
	}
	n.orphans.Add(float64(len(q.Orphans)))
	if slices.ContainsFunc(blobs, func(b shard.BlobID) bool { return b.Era >= q.OpenEra }) {
		// The shard is idle. Close the era, and the next search can tell.
		_, err := n.client.Append(ctx, s, n.release())
		return err
	}
	return nil
}
