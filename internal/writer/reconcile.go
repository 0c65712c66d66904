package writer

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// versionSkip is added to the highest version and route number that any shard has. A lost
	// record may have used the next few, and a paused node may still be about to copy it.
	versionSkip = 1 << 10
	// receiptsPerRecord keeps a Reconcile record well below the log's limit.
	receiptsPerRecord = 32768
	// narrowAtOnce bounds the datasets of one shard each that are being mended. There may be very many of those.
	narrowAtOnce = 64
)

// Reconcile makes the datasets consistent again after an operator has accepted the loss of some
// shards' latest records (see shard/reconcile.go). It keeps every event that is left and was not dropped, and the latest
// settings that any shard has. It needs every shard, and the blob store. After an error, call it again: some shards may
// refuse batches until a call has succeeded.
func (c *Client) Reconcile(ctx context.Context) error {
	// The hold on orphans ends at LogTime, so that must not go by stamps, which may trail.
	if c.Clock != nil {
		if _, err := c.Clock.Now(ctx); err != nil {
			return err
		}
	}
	r := &reconciler{Client: c, suspended: map[logtypes.Shard]bool{}}
	if _, err := r.suspend(ctx); err != nil {
		return err
	}
	if err := r.salvage(ctx); err != nil {
		return err
	}
	datasets, err := r.suspend(ctx) // a salvaged dataset may have spread further
	if err != nil {
		return err
	}
	var narrow []*spreadDataset
	for _, d := range datasets {
		if d.exists() && r.shards[c.Layout.Directory(d.id.Tenant)].Unreconciled {
			if err := c.enlist(ctx, d.id); err != nil {
				return err
			}
		}
		if r.needsMending(d) {
			if err := r.mend(ctx, d); err != nil {
				return fmt.Errorf("dataset %v: %w", d.id, err)
			}
		} else if r.shards[c.Layout.Home(d.id)].Unreconciled {
			narrow = append(narrow, d)
		}
	}
	if err := r.mendNarrow(ctx, narrow); err != nil {
		return err
	}
	return r.resume(ctx)
}

// mendNarrow is for the datasets that lie in a home alone which has lost records. They agree with themselves, but a
// retention may have to be held, and their versions must skip too. A paused node may be about to tell another
// shard of a drop that was lost. If that outranked the home, the next round or restore would clear the dataset.
func (r *reconciler) mendNarrow(ctx context.Context, datasets []*spreadDataset) error {
	mends, ctx := errgroup.WithContext(ctx)
	mends.SetLimit(narrowAtOnce)
	for _, d := range datasets {
		mends.Go(func() error {
			if err := r.mend(ctx, d); err != nil {
				return fmt.Errorf("dataset %v: %w", d.id, err)
			}
			return nil
		})
	}
	return mends.Wait()
}

// reconciler is one round.
type reconciler struct {
	*Client
	round     uint64
	shards    []shard.AskRoutes // the latest answer of each
	suspended map[logtypes.Shard]bool
}

// spreadDataset is what all the shards say of one dataset.
type spreadDataset struct {
	id shard.DatasetID
	// home is the home shard's metadata, and latest the one with the highest version.
	home, latest shard.Metadata
	lastChange   uint64
	parts        map[logtypes.Shard]shard.Part
	// extent counts the shards from the home on that may have been part of the
	// dataset, and filled those through the last that keeps blocks.
	extent, filled uint32
}

// keepsBlocks reports whether a shard has blocks that the last drop does not take.
func (d *spreadDataset) keepsBlocks(s logtypes.Shard) bool {
	return d.parts[s].HasBlocks && !d.parts[s].Predates(d.latest.Settings)
}

// homeLacksDrop reports whether the home has lost even the beginning of the last drop.
func (d *spreadDataset) homeLacksDrop() bool {
	return d.home.Settings.Version < d.latest.Settings.LastDrop
}

func (d *spreadDataset) exists() bool {
	return d.filled > 0 || d.home.Exists && !d.home.Settings.Dropping && !d.homeLacksDrop()
}

// suspend stops the shards that have lost records, and all that share a dataset with one. It returns
// the datasets as they are once those have stopped. Until then a dataset may spread further, so it repeats.
func (r *reconciler) suspend(ctx context.Context) ([]*spreadDataset, error) {
	for {
		datasets, err := r.survey(ctx)
		if err != nil {
			return nil, err
		}
		wanted := map[logtypes.Shard]bool{}
		var lastRound uint64
		for s, q := range r.shards {
			wanted[logtypes.Shard(s)] = q.Unreconciled || q.Suspended
			lastRound = max(lastRound, q.Round, q.Guard.Round)
		}
		for _, d := range datasets {
			if r.needsMending(d) {
				for _, s := range r.Layout.ReadSet(d.id, d.extent) {
					wanted[s] = true
				}
			}
		}
		maps.DeleteFunc(wanted, func(s logtypes.Shard, want bool) bool { return !want || r.suspended[s] })
		if len(wanted) == 0 {
			return datasets, nil
		}
		if r.round == 0 {
			r.round = lastRound + 1
		}
		if err := r.stepAll(ctx, slices.Collect(maps.Keys(wanted)), &shard.Suspend{Round: r.round}); err != nil {
			return nil, err
		}
		maps.Copy(r.suspended, wanted)
	}
}

func (r *reconciler) stepAll(ctx context.Context, shards []logtypes.Shard, record shard.Record) error {
	return forEach(shards, func(_ int, s logtypes.Shard) error { return r.step(ctx, s, record) })
}

func (r *reconciler) survey(ctx context.Context) ([]*spreadDataset, error) {
	r.shards = make([]shard.AskRoutes, r.Layout.Shards)
	err := forEach(make([]struct{}, r.Layout.Shards), func(s int, _ struct{}) (err error) {
		_, err = shard.Ask(ctx, r.Log, logtypes.Shard(s), &r.shards[s])
		return err
	})
	if err != nil {
		return nil, err
	}
	byID := map[shard.DatasetID]*spreadDataset{}
	for s, q := range r.shards {
		for _, part := range q.Parts {
			if byID[part.Dataset] == nil {
				byID[part.Dataset] = &spreadDataset{id: part.Dataset, latest: part.Metadata, extent: 1, parts: map[logtypes.Shard]shard.Part{}}
			}
			if !part.IsNameOnly() {
				byID[part.Dataset].add(r.Layout, logtypes.Shard(s), part)
			}
		}
	}
	for _, d := range byID {
		for offset, s := range r.Layout.ReadSet(d.id, d.extent) {
			if d.keepsBlocks(s) {
				d.filled = uint32(offset) + 1
			}
		}
	}
	return slices.Collect(maps.Values(byID)), nil
}

func (d *spreadDataset) add(layout shard.Layout, at logtypes.Shard, part shard.Part) {
	s := part.Metadata
	offset := (uint32(at) + layout.Shards - uint32(layout.Home(d.id))) % layout.Shards
	if offset == 0 {
		d.home = s
	}
	if len(d.parts) == 0 || s.Settings.Version > d.latest.Settings.Version {
		d.latest = s
	}
	d.lastChange = max(d.lastChange, s.Route.Change)
	d.extent = max(d.extent, offset+1, s.Span, part.DeleteSpan, layout.Span(s.Route.From), layout.Span(s.Route.To))
	d.parts[at] = part
}

// needsMending reports whether one of a dataset's shards has lost records, and the dataset has had
// others too, or was salvaged, or is being dropped.
func (r *reconciler) needsMending(d *spreadDataset) bool {
	return slices.ContainsFunc(r.Layout.ReadSet(d.id, d.extent), func(s logtypes.Shard) bool {
		return r.shards[s].Unreconciled && (d.extent > 1 || r.shards[s].SalvagedAt(d.id) != 0 || d.home.Settings.Dropping)
	})
}

// wasSalvaged reports whether a shard's part is from a checkpoint of what it has just lost.
// That has later events than the shard has keys of deletes and drops for.
func (r *reconciler) wasSalvaged(s logtypes.Shard, id shard.DatasetID) bool {
	q := &r.shards[s]
	return q.Unreconciled && q.SalvagedAt(id) > q.Losses[len(q.Losses)-1].Kept
}

func (r *reconciler) mending(d *spreadDataset, s logtypes.Shard) shard.Mending {
	home := r.Layout.Home(d.id)
	m := shard.Mending{Clear: d.parts[s].Predates(d.latest.Settings)}
	if s == home {
		m.RecallDrop = d.homeLacksDrop() || r.wasSalvaged(home, d.id)
	}
	return m
}

// settled returns the metadata that all of the dataset's shards are to have.
func (d *spreadDataset) settled(layout shard.Layout) shard.Metadata {
	s := shard.Metadata{Settings: d.latest.Settings.AfterDrop(), Route: shard.Route{From: 1, To: 1}, Span: 1, Exists: d.exists()}
	if s.Exists {
		width := d.latest.Route.To
		if !d.latest.Settings.Dropping {
			s.Settings, s.Route = d.latest.Settings, shard.Route{From: width, To: width}
		}
		s.Span = max(d.home.Span, d.filled, layout.Span(width))
	}
	s.Settings.Version = d.latest.Settings.Version + versionSkip
	s.Settled, s.Route.Change = s.Settings.Version, d.lastChange+versionSkip
	return s
}

// mend gives a dataset's shards one metadata, and leaves each key's owner with a receipt
// for it just if the key's batch is left. The shard that saved a batch keeps its receipt
// when the key moves, so every batch that is left has one somewhere.
func (r *reconciler) mend(ctx context.Context, d *spreadDataset) error {
	metadata, shards := d.settled(r.Layout), r.Layout.ReadSet(d.id, d.extent)
	if metadata.Settings.Retention != 0 && r.mustHold(d) {
		metadata.Settings.RetentionHeld = true
	}
	strays := make([]shard.AskStrayReceipts, len(shards))
	err := forEach(shards, func(i int, s logtypes.Shard) (err error) {
		strays[i], err = r.strayReceipts(ctx, s, d.id, metadata.Route.To)
		return err
	})
	if err != nil {
		return err
	}
	var horizon, keyless logtypes.Time
	forget, arriving := map[logtypes.Shard][]shard.Loss{}, map[logtypes.Shard][]shard.Receipt{}
	for i, holder := range shards {
		horizon, keyless = max(horizon, strays[i].Horizon), max(keyless, strays[i].Keyless)
		for _, receipt := range strays[i].Receipts {
			loss, lost := r.lossOf(d.id, receipt)
			owner := r.Layout.Owner(d.id, receipt.Key, metadata.Route.To)
			switch {
			case lost && !slices.Contains(forget[holder], loss):
				forget[holder] = append(forget[holder], loss)
			case !lost && owner != holder:
				arriving[owner] = append(arriving[owner], receipt)
			}
		}
	}
	err = forEach(shards, func(_ int, s logtypes.Shard) error {
		record := shard.Reconcile{Round: r.round, Dataset: d.id, Metadata: metadata, Forget: forget[s], Horizon: horizon, Keyless: keyless}
		record.HomeLosses, record.Mending = r.shards[shards[0]].Losses, r.mending(d, s)
		if s == shards[0] {
			record.Extent = d.extent
		}
		for rest := arriving[s]; ; record.Forget = nil {
			count := min(len(rest), receiptsPerRecord)
			record.Receipts, rest = rest[:count], rest[count:]
			if err := r.step(ctx, s, &record); err != nil || len(rest) == 0 {
				return err
			}
		}
	})
	if err != nil {
		return err
	}
	return r.reconcileSources(ctx, d.id, shards, metadata.Route.To)
}

// strayReceipts returns all the pages as one.
func (r *reconciler) strayReceipts(ctx context.Context, s logtypes.Shard, id shard.DatasetID, w shard.Width) (all shard.AskStrayReceipts, err error) {
	for cursor := uint64(0); ; {
		q := shard.AskStrayReceipts{Dataset: id, Width: w, Cursor: cursor}
		_, err := shard.Ask(ctx, r.Log, s, &q)
		all.Receipts, all.Horizon, all.Keyless = append(all.Receipts, q.Receipts...), q.Horizon, q.Keyless
		if err != nil || q.Next == 0 {
			return all, err
		}
		cursor = q.Next
	}
}

func (r *reconciler) lossOf(id shard.DatasetID, receipt shard.Receipt) (loss shard.Loss, lost bool) {
	for _, loss := range r.shards[receipt.Shard].LossesOf(id) {
		if loss.Took(receipt) {
			return loss, true
		}
	}
	return loss, false
}

// resume ends the round in the unreconciled shards last. They are what has the next round mend the datasets again,
// and a shard that refuses to resume has been taken over by another round, or has lost what this one wrote.
func (r *reconciler) resume(ctx context.Context) error {
	var intact, unreconciled []logtypes.Shard
	for s := range r.suspended {
		if r.shards[s].Unreconciled {
			unreconciled = append(unreconciled, s)
		} else {
			intact = append(intact, s)
		}
	}
	if len(unreconciled) > 0 {
		begin := shard.BeginEpoch{Round: r.round, Epoch: shard.EpochFrom(rand.Text()), KeyWindow: r.KeyWindow}
		err := forEach(r.shards, func(s int, _ shard.AskRoutes) error { return r.step(ctx, logtypes.Shard(s), &begin) })
		if err != nil {
			return err
		}
	}
	if err := r.stepAll(ctx, unreconciled, &shard.HoldOrphans{Round: r.round, Now: r.LogTime()}); err != nil {
		return err
	}
	// A RequireList may have been among the lost records.
	if version := r.ListVersion(); version > 0 {
		if err := r.stepAll(ctx, unreconciled, &shard.RequireList{Version: version}); err != nil {
			return err
		}
	}
	if err := r.stepAll(ctx, intact, &shard.Resume{Round: r.round}); err != nil {
		return err
	}
	return r.stepAll(ctx, unreconciled, &shard.Resume{Round: r.round})
}
