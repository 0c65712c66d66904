package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/singleflight"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
)

// A block that an accepted loss gave up may have the last copy of some events, beside others that are deleted later.
// So it is written again without those, under another name of its era, which the same hold covers. A shard sees to that before it forgets a delete.

// maxAuditEntries bounds the reply in which a drop is looked for.
const maxAuditEntries = 10_000

// holdSurvey spares the shards that have no hold from being asked twice in an epoch.
type holdSurvey struct {
	singleflight.Group
	withoutHolds sync.Map // each shard's latest such epoch
}

// givenUpErasure takes a dataset's deleted events out of the given-up blocks.
type givenUpErasure struct {
	dataset shard.DatasetID
	deletes []shard.Retired
	// lastDrop, unless it is zero, has the drops looked up as the deletes. ofPurge takes all.
	lastDrop uint64
	ofPurge  bool
	// everywhere is for the dataset's home, since the shard that has a block may never have heard of the dataset.
	everywhere bool
	// These need no more work in that epoch. There may be more than one chore has time for.
	epoch    shard.Epoch
	finished map[logtypes.Shard]bool
	cleared  map[shard.BlobID]bool
}

// lookAtDrop goes by the home's audit trail, since a drop leaves no retired delete. Each process does so once.
func (n *Node) lookAtDrop(ctx context.Context, s logtypes.Shard, d worker.Dataset) {
	drop := d.Settings.LastDrop
	if drop == 0 || d.Settings.Dropping || s != n.cfg.Layout.Home(d.ID) {
		return
	}
	if erased, _ := n.erasedDrops.Load(d.ID); erased == drop {
		return
	}
	c := chore{"erase", s, d.ID}
	n.start(ctx, c, func(ctx context.Context) error {
		err := n.resumeErasure(ctx, c, &givenUpErasure{dataset: d.ID, lastDrop: drop, everywhere: true})
		if err == nil {
			n.erasedDrops.Store(d.ID, drop)
		}
		return n.restIfUnerased(c, err)
	})
}

// resumeErasure is eraseGivenUp from where the chore's last try stopped.
func (n *Node) resumeErasure(ctx context.Context, c chore, e *givenUpErasure) error {
	if begun, ok := n.begunErasures.LoadAndDelete(c); ok && begun.(*givenUpErasure).lastDrop == e.lastDrop {
		e = begun.(*givenUpErasure)
	}
	err := n.eraseGivenUp(ctx, c.shard, e)
	if err != nil && e.finished != nil {
		n.begunErasures.Store(c, e)
	}
	return err
}

// dropsOf returns those since a recovery as deletes. One from before it may be older than a block's events.
func (n *Node) dropsOf(ctx context.Context, id shard.DatasetID, recovered logtypes.Position) (drops []shard.Retired, _ error) {
	q := shard.AskAudit{Tenant: id.Tenant, Limit: maxAuditEntries}
	_, err := shard.Ask(ctx, n.cfg.Log, n.cfg.Layout.Home(id), &q)
	for _, entry := range q.Entries {
		if entry.Dataset == id && entry.Action == shard.AuditDrop && entry.Position > recovered {
			drops = append(drops, shard.Retired{Predicate: shard.Predicate{Position: entry.Position, Covers: shard.Always}})
		}
	}
	return drops, err
}

// eraseGivenUp is for the shard whose positions the deletes have.
func (n *Node) eraseGivenUp(ctx context.Context, in logtypes.Shard, erasures ...*givenUpErasure) error {
	if len(erasures) == 0 {
		return nil
	}
	var guard shard.AskGuard
	if _, err := shard.Ask(ctx, n.cfg.Log, in, &guard); err != nil || guard.Round == 0 {
		return err // no loss has been accepted
	}
	if e := erasures[0]; e.lastDrop != 0 { // such a one comes alone
		var err error
		e.deletes, err = n.dropsOf(ctx, e.dataset, guard.Began)
		if err != nil || len(e.deletes) == 0 {
			return err
		}
	}
	holds, failure := n.surveyHolds(ctx, guard.Epoch)
	for _, e := range erasures {
		if e.epoch != guard.Epoch { // another loss brings other holds
			e.epoch, e.finished = guard.Epoch, nil
		}
		for s, ofShard := range holds {
			if e.finished[s] || s != in && !e.everywhere {
				continue
			}
			var err error
			for _, h := range ofShard {
				err = cmp.Or(n.eraseHeld(ctx, s, h, e, guard.Began), err)
			}
			lazymap.Put(&e.finished, s, err == nil)
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

func (n *Node) surveyHolds(ctx context.Context, epoch shard.Epoch) (map[logtypes.Shard][]shard.CollectionHold, error) {
	holds, err, _ := n.holds.Do(fmt.Sprint(epoch), func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, choreLimit/6)
		defer cancel()
		holds, err := clusterOf(n.client.Client).Holds(ctx, func(s logtypes.Shard) bool {
			in, _ := n.holds.withoutHolds.Load(s)
			return in == epoch
		})
		for s, ofShard := range holds {
			if len(ofShard) == 0 {
				n.holds.withoutHolds.Store(s, epoch)
			}
		}
		return holds, err
	})
	return holds.(map[logtypes.Shard][]shard.CollectionHold), err
}

// eraseHeld lists again until it finds no work, since a blob node may miss a deletion, and another worker may add a name.
func (n *Node) eraseHeld(ctx context.Context, s logtypes.Shard, h shard.CollectionHold, e *givenUpErasure, recovered logtypes.Position) error {
	for done := map[shard.BlobID]bool{}; ; {
		held, partial, err := n.listHeld(ctx, s, h, e)
		if err != nil {
			return err
		}
		givenUp, undecided, err := n.sortOut(ctx, s, h, held)
		if err != nil {
			return err
		}
		left := slices.DeleteFunc(slices.Clone(givenUp), func(b shard.BlobID) bool { return done[b] })
		switch {
		case len(left) > 0:
		case e.ofPurge && !undecided:
			return nil // a purge waits for no blob node
		case partial || undecided || len(givenUp) > 0:
			return errUnerased
		default:
			return n.cfg.Blobs.Erase(ctx, shard.BlobPrefixOf(s))
		}
		for _, b := range left {
			if err := n.eraseFrom(ctx, s, b, e, recovered); err != nil {
				return fmt.Errorf("erasing deleted events from %s, which an accepted loss gave up: %w", b.Name(s), err)
			}
			done[b] = true
		}
	}
}

// listHeld returns the dataset's blobs of a hold's eras, live ones too, but for those that are cleared.
func (n *Node) listHeld(ctx context.Context, s logtypes.Shard, h shard.CollectionHold, e *givenUpErasure) (held []shard.BlobID, partial bool, _ error) {
	for after, end := (shard.BlobID{Era: h.From}).Name(s), (shard.BlobID{Era: h.To}).Name(s); ; {
		page, err := n.cfg.Blobs.List(ctx, shard.BlobPrefixOf(s), after, listPage)
		partial = partial || page.Partial
		for _, after = range page.Names {
			if _, b, ok := shard.ParseBlobName(after); ok && b.Era < h.To && b.Owner() == shard.OwnerOf(e.dataset) && !e.cleared[b] {
				held = append(held, b)
			}
		}
		if err != nil || !page.More || len(page.Names) == 0 || after >= end {
			return held, partial, err
		}
	}
}

// sortOut returns the held blobs that are given up, and whether others may turn out to be once their eras are closed.
func (n *Node) sortOut(ctx context.Context, s logtypes.Shard, h shard.CollectionHold, held []shard.BlobID) (givenUp []shard.BlobID, undecided bool, err error) {
	if len(held) == 0 {
		return nil, false, nil
	}
	q := shard.AskOrphans{Blobs: held, OpenBefore: h.To}
	_, err = shard.Ask(ctx, n.cfg.Log, s, &q)
	if err == nil && q.Uncommitted {
		_, err = n.client.Append(ctx, s, n.release()) // the shard may be idle
	}
	if err == nil {
		givenUp, err = clusterOf(n.client.Client).GivenUp(ctx, s, held)
	}
	return givenUp, q.Uncommitted, err
}

// eraseFrom leaves a blob cleared or deleted.
func (n *Node) eraseFrom(ctx context.Context, s logtypes.Shard, b shard.BlobID, e *givenUpErasure, recovered logtypes.Position) error {
	var deletes []shard.Predicate
	takesAll := e.ofPurge
	for _, r := range e.deletes {
		// One from before the recovery may be older than the block's events.
		if r.Position > recovered || r.Origin != 0 && b.Era < shard.EraOf(r.Time) {
			deletes, takesAll = append(deletes, r.Predicate), takesAll || r.Covers == shard.Always
		}
	}
	if !takesAll {
		rest, changed, err := n.withoutRowsOf(ctx, b.Name(s), deletes)
		if err != nil {
			return err
		}
		if !changed {
			lazymap.Put(&e.cleared, b, true)
			return nil
		}
		for _, data := range rest {
			// It is named by its content, so that a repeat makes no second copy.
			next, hash := b, xxh3.Hash128Seed(data, xxh3.Hash(b.Unique[:])).Bytes()
			copy(next.Unique[:len(next.Unique)-2], hash[:]) // the end is a blob.Advisor's
			next = next.OwnedBy(b.Owner())
			if err := n.store(ctx, next.Name(s), data); err != nil {
				return err
			}
			lazymap.Put(&e.cleared, next, true)
		}
	}
	return n.delete(ctx, s, []shard.BlobID{b})
}

// withoutRowsOf returns the blocks that are to take a blob's place. A saved slice needs none.
func (n *Node) withoutRowsOf(ctx context.Context, name string, deletes []shard.Predicate) (rest [][]byte, changed bool, err error) {
	if len(deletes) == 0 {
		return nil, false, nil
	}
	weight := n.imageBytes/2 + 1 // no record tells its size, so one is read at a time
	if err := n.images.Acquire(ctx, weight); err != nil {
		return nil, false, err
	}
	defer n.images.Release(weight)
	data, err := n.cfg.Blobs.Get(ctx, name, 0, blob.ToEnd)
	if errors.Is(err, blob.ErrNotFound) {
		return nil, true, nil
	} else if err != nil {
		return nil, false, err
	}
	b, err := block.Open(data)
	if errors.Is(err, block.ErrDamaged) {
		return nil, true, nil
	} else if err != nil {
		return nil, false, err
	}
	upload := shard.Upload{Rows: uint32(b.Rows), MinTime: logtypes.Time(b.MinTime), MaxTime: logtypes.Time(b.MaxTime)}
	hider := replay.Hider{Block: &shard.Block{Upload: upload}, Criterion: replay.Criterion}
	drop, err := hider.Hide(ctx, replay.DecodeOnce(b.Header, b, func(int64) error { return nil }), deletes, nil)
	if err != nil || drop.Count() == 0 || drop.Count() == b.Rows {
		return nil, drop.Count() > 0, err
	}
	merge, err := block.NewMerge([]block.MergeInput{{Block: b, Drop: drop}})
	if err != nil {
		return nil, false, err
	}
	defer merge.Release()
	outputs, err := merge.Write(nil, b.Rows, block.Fast)
	for _, out := range outputs {
		rest = append(rest, out.Data())
	}
	return rest, true, err
}
