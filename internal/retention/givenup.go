package retention

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// An accepted loss leaves blobs that only the lost records name: see shard/rollback_hold.go. They may have deleted events, so each
// is discarded after half of its dataset's erase_within, and the dataset's deletes stay listed until then. Every worker sweeps
// all held shards, since its erasures must know of them all. To delete a blob twice does no harm.

// sweepsAtOnce is low because each holds a catalog in memory.
const sweepsAtOnce = 8

// givenUp is what the sweeps have found.
type givenUp struct {
	// wanted wakes the sweeper. It has room for one.
	wanted chan struct{}

	mu     sync.Mutex
	shards map[logtypes.Shard]heldBlobs
}

// heldBlobs is what one shard had given up in an epoch. It never changes.
type heldBlobs struct {
	epoch shard.Epoch
	holds []shard.CollectionHold
	// blobs are in the holds' eras, and no record names them. Those from openEra on may yet be committed.
	blobs   []shard.BlobID
	openEra shard.Era
	// partial is set if a blob node was away, and so may have others.
	partial bool
	// mayBeAnyones is set if a blob that only an operator discards has no known dataset. Builds before ab18a17 put none in a name.
	mayBeAnyones bool
}

// isFinal reports whether another listing could only find fewer blobs.
func (h *heldBlobs) isFinal() bool {
	return !h.partial && (len(h.holds) == 0 || h.openEra >= h.holds[len(h.holds)-1].To)
}

// stillGivenUp returns those of some datasets that may have given-up blobs in any shard. s is a shard that is known to answer.
// With onlyFound, it passes over the blobs that a blob node which is away may have, and those of no known dataset.
func (n *Node) stillGivenUp(ctx context.Context, s logtypes.Shard, ids []shard.DatasetID, onlyFound bool) ([]shard.DatasetID, error) {
	var guard shard.AskGuard
	if _, err := shard.Ask(ctx, n.cfg.Log, s, &guard); err != nil || guard.Round == 0 {
		return nil, err // no loss has been accepted since the cluster began
	}
	g, owners := &n.givenUp, map[shard.Owner]bool{}
	g.mu.Lock()
	defer g.mu.Unlock()
	for at := range logtypes.Shard(n.cfg.Layout.Shards) {
		held := g.shards[at]
		if held.epoch != guard.Epoch {
			select {
			case g.wanted <- struct{}{}:
			default:
			}
			return ids, nil
		}
		if !onlyFound && (held.partial || held.mayBeAnyones) {
			return ids, nil
		}
		for _, b := range held.blobs {
			owners[b.Owner()] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id shard.DatasetID) bool { return !owners[shard.OwnerOf(id)] }), nil
}

// sweepGivenUp runs until ctx ends. It does nothing in a cluster that holds no blobs.
func (n *Node) sweepGivenUp(ctx context.Context) {
	ticker := time.NewTicker(n.timing.givenUp)
	defer ticker.Stop()
	for anyHeld := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-n.givenUp.wanted:
		case <-ticker.C:
			if _, kept, expiring := n.countHeld(); len(kept)+len(expiring) == 0 && !anyHeld {
				continue
			}
		}
		var err error
		anyHeld, err = n.sweep(ctx)
		if err != nil && ctx.Err() == nil {
			n.logger.Warn("some blocks that an accepted loss gave up could not be looked at or discarded", "error", err)
		}
	}
}

func (n *Node) sweep(ctx context.Context) (anyHeld bool, _ error) {
	asking, cancel := context.WithTimeout(ctx, choreLimit/6)
	states := clusterOf(n.client.Client).ShardStates(asking)
	cancel()
	owners := ownersIn(n.cfg.Layout, states)
	var sweeps errgroup.Group
	sweeps.SetLimit(sweepsAtOnce)
	for s, state := range states {
		if state != nil {
			anyHeld = anyHeld || len(state.Holds) > 0
			sweeps.Go(func() error { return n.sweepShard(ctx, logtypes.Shard(s), state, owners) })
		}
	}
	n.givenUp.mu.Lock()
	for s, held := range n.givenUp.shards {
		anyHeld = anyHeld || states[s] == nil && len(held.holds) > 0
	}
	n.givenUp.mu.Unlock()
	return anyHeld, sweeps.Wait()
}

// sweepShard deletes the blobs that are due, and lifts the holds that have none left.
func (n *Node) sweepShard(ctx context.Context, s logtypes.Shard, state *shard.AskRoutes, owners *owners) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 10*choreLimit)
	defer cancel()
	n.givenUp.mu.Lock()
	held := n.givenUp.shards[s]
	n.givenUp.mu.Unlock()
	if held.epoch != state.Guard.Epoch || !slices.Equal(held.holds, state.Holds) || !held.isFinal() {
		held, err = n.listGivenUp(ctx, s, state)
		if err != nil {
			return err
		}
	}
	publish := func() {
		held.mayBeAnyones = slices.ContainsFunc(held.blobs, func(b shard.BlobID) bool {
			return b.Owner() != 0 && owners.datasets[b.Owner()] == nil && holdOf(held.holds, b).AwaitsOperator()
		})
		n.givenUp.mu.Lock()
		defer n.givenUp.mu.Unlock()
		n.givenUp.shards[s] = held
	}
	publish()
	due, err := n.dueBlobs(ctx, state, held, owners)
	if err != nil {
		return err
	}
	if len(due) > 0 {
		// If live blocks are gone, a given-up one may have the last copy of events that were not given up: see collectOrphans.
		if lacks, err := clusterOf(n.client.Client).LacksBlocks(ctx, s); lacks || err != nil {
			return err
		}
		// The listing may be old, and a second loss may have gone back to the records that name these.
		due, _, err = clusterOf(n.client.Client).Unnamed(ctx, s, due)
		if err != nil {
			return err
		}
		if err := n.delete(ctx, s, due); err != nil {
			return err
		}
		held, err = n.listGivenUp(ctx, s, state) // only a majority is sure to hear of a deletion
		if err != nil {
			return err
		}
		publish()
	}
	for _, h := range held.holds {
		if !h.AwaitsOperator() && held.isFinal() && !slices.ContainsFunc(held.blobs, h.Covers) {
			_, lifting := n.client.Append(ctx, s, &shard.LiftHold{Placed: h.Placed})
			err = errors.Join(err, lifting)
		}
	}
	return err
}

func holdOf(holds []shard.CollectionHold, b shard.BlobID) shard.CollectionHold {
	return holds[slices.IndexFunc(holds, func(h shard.CollectionHold) bool { return h.Covers(b) })]
}

// listGivenUp also has the blob nodes erase what was deleted before, so that a blob which it does not list is on no disk.
func (n *Node) listGivenUp(ctx context.Context, s logtypes.Shard, state *shard.AskRoutes) (held heldBlobs, err error) {
	held.epoch, held.holds = state.Guard.Epoch, state.Holds
	if len(held.holds) == 0 {
		return held, nil
	}
	var listed []shard.BlobID
	for _, h := range held.holds {
		after, end := shard.BlobID{Era: h.From}.Name(s), shard.BlobID{Era: h.To}.Name(s)
		for more := true; more && after < end; {
			page, err := n.cfg.Blobs.List(ctx, shard.BlobPrefixOf(s), after, listPage)
			if err != nil {
				return held, err
			}
			held.partial, more = held.partial || page.Partial, page.More && len(page.Names) > 0
			for _, after = range page.Names {
				if _, b, ok := shard.ParseBlobName(after); ok && h.Covers(b) {
					listed = append(listed, b)
				}
			}
		}
	}
	held.blobs, held.openEra, err = clusterOf(n.client.Client).Unnamed(ctx, s, listed)
	if err == nil && !held.partial {
		err = n.cfg.Blobs.Erase(ctx, shard.BlobPrefixOf(s))
	}
	if err == nil && held.openEra < held.holds[len(held.holds)-1].To {
		_, err = n.client.Append(ctx, s, n.release()) // an idle shard closes no era by itself
	}
	return held, err
}
