package rollback

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/rollback/plan"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// receiptsPerRecord keeps a Reconcile record well below the log's limit.
	receiptsPerRecord = 32768
	// narrowAtOnce bounds the datasets of one shard each that are being reconciled. There may be very many of those.
	narrowAtOnce = 64
)

// round is one try at reconciling the shards.
type round struct {
	*Cluster
	// number is above that of every round that any shard has heard of, or zero until this one has suspended a shard.
	number uint64
	// shards has the latest answer of each. Those of the suspended ones can't change but by this round, or a later one.
	shards    []shard.AskRoutes
	suspended map[logtypes.Shard]bool
}

// Reconcile makes the datasets consistent again after an operator has accepted the loss of some shards' latest
// records. It keeps every event that is left and was not dropped, and the latest settings that any shard has.
// It needs every shard, and the blob store. After an error, call it again: some shards may refuse batches until a call has succeeded.
func (c *Cluster) Reconcile(ctx context.Context) error {
	r := &round{Cluster: c, suspended: map[logtypes.Shard]bool{}}
	if _, err := r.now(ctx); err != nil { // the round could not end without it
		return err
	}
	datasets, err := r.suspend(ctx)
	if err != nil {
		return err
	}
	if err := r.salvage(ctx, datasets); err != nil {
		return err
	}
	datasets, err = r.suspend(ctx) // a salvaged dataset may have spread further
	if err != nil {
		return err
	}
	// A dataset that lies in its home alone agrees with itself. But a retention may have to be held, and its versions must skip too: a paused
	// node may be about to tell another shard of a drop that was lost. If that outranked the home, the next rollback would clear the dataset.
	var narrow []*plan.Dataset
	for _, d := range datasets {
		if directory := c.Layout.Directory(d.ID.Tenant); d.Exists() && r.shards[directory].Unreconciled {
			if err := c.append(ctx, directory, &shard.Enlist{Dataset: d.ID}); err != nil && err != errOvertaken { // it may be listed already
				return err
			}
		}
		if r.mayDisagree(d) {
			if err := r.reconcile(ctx, d); err != nil {
				return err
			}
		} else if r.shards[c.Layout.Home(d.ID)].Unreconciled {
			narrow = append(narrow, d)
		}
	}
	if err := each(narrow, narrowAtOnce, func(_ int, d *plan.Dataset) error { return r.reconcile(ctx, d) }); err != nil {
		return err
	}
	return r.resume(ctx)
}

func (c *Cluster) now(ctx context.Context) (logtypes.Time, error) {
	if c.Clock == nil {
		return 0, nil
	}
	return c.Clock.Now(ctx)
}

// suspend stops the shards that have lost records, and all that share a dataset with one. It returns
// the datasets as they are once those have stopped. Until then a dataset may spread further, so it repeats.
func (r *round) suspend(ctx context.Context) (datasets []*plan.Dataset, err error) {
	for {
		r.shards, datasets, err = r.survey(ctx)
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
			if r.mayDisagree(d) {
				for _, s := range r.Layout.ReadSet(d.ID, d.Extent) {
					wanted[s] = true
				}
			}
		}
		maps.DeleteFunc(wanted, func(s logtypes.Shard, want bool) bool { return !want || r.suspended[s] })
		if len(wanted) == 0 {
			return datasets, nil
		}
		if r.number == 0 {
			r.number = lastRound + 1
		}
		if err := r.appendToAll(ctx, slices.Collect(maps.Keys(wanted)), &shard.Suspend{Round: r.number}); err != nil {
			return nil, err
		}
		maps.Copy(r.suspended, wanted)
	}
}

// mayDisagree reports whether one of a dataset's shards has lost records, and the dataset has had
// others too, or was salvaged, or is being dropped.
func (r *round) mayDisagree(d *plan.Dataset) bool {
	return slices.ContainsFunc(r.Layout.ReadSet(d.ID, d.Extent), func(s logtypes.Shard) bool {
		return r.shards[s].Unreconciled && (d.Extent > 1 || r.shards[s].SalvagedAt(d.ID) != 0 || d.Home.Settings.Dropping)
	})
}

// reconcile takes a dataset's steps, in records that fit the log.
func (r *round) reconcile(ctx context.Context, d *plan.Dataset) error {
	shards := r.Layout.ReadSet(d.ID, d.Extent)
	home := &r.shards[shards[0]]
	table, err := r.findTable(ctx, d)
	if err != nil {
		return fmt.Errorf("dataset %v: %w", d.ID, err)
	}
	if table != nil {
		d.Reinstate()
	}
	keys, err := readKeys(d.ID, d.Width(), home.Losses, shards, func(s logtypes.Shard, q shard.Question) error {
		_, err := shard.Ask(ctx, r.Log, s, q)
		return err
	})
	if err != nil {
		return fmt.Errorf("dataset %v: %w", d.ID, err)
	}
	d.KeepsGaps = true
	tables := d.SettleTables(keys)
	steps := d.Steps(d.AfterLoss(home.Unreconciled), keys, func(s logtypes.Shard) []shard.Loss { return r.shards[s].LossesOf(d.ID) })
	steps[shards[0]].Tables = tables
	if table != nil {
		steps[shards[0]].Reinstates, steps[shards[0]].Fields = true, shard.FieldsOf(table)
	}
	if home.Unreconciled && home.SalvagedAt(d.ID) > home.LastLoss().Kept {
		steps[shards[0]].RecallDrop = true // a checkpoint has the drop's settings, but not its key
	}
	return each(shards, shardsAtOnce, func(_ int, s logtypes.Shard) error {
		for _, record := range r.records(steps[s], home.Losses) {
			if err := r.append(ctx, s, record); err != nil {
				return fmt.Errorf("dataset %v: %w", d.ID, err)
			}
		}
		return nil
	})
}

func (r *round) records(step *plan.Step, homeLosses []shard.Loss) (records []shard.Record) {
	part, rest := step.Reconcile, step.Receipts
	part.Round, part.HomeLosses = r.number, homeLosses
	part.KeyWindow = max(r.KeyWindow, idempotency.CallKeyWindow)
	for deletes := step.LostDeletes; len(records) == 0 || len(rest)+len(deletes) > 0; part.Forget = nil {
		count := min(len(rest), receiptsPerRecord)
		part.Receipts, rest = rest[:count], rest[count:]
		count = min(len(deletes), receiptsPerRecord-count)
		part.LostDeletes, deletes = deletes[:count], deletes[count:]
		records = append(records, new(part))
	}
	for keys := range slices.Chunk(step.Sources.Remove, shard.SourcesPerPage) {
		records = append(records, &shard.ReconcileSources{Round: r.number, Dataset: step.Dataset, Remove: keys})
	}
	for sources := range slices.Chunk(step.Sources.Put, shard.SourcesPerPage) {
		records = append(records, &shard.ReconcileSources{Round: r.number, Dataset: step.Dataset, Put: sources})
	}
	return records
}

// resume ends the round in the unreconciled shards last. They are what has the next round reconcile the datasets again,
// and a shard that refuses to resume has been taken over by another round, or has lost what this one wrote.
func (r *round) resume(ctx context.Context) error {
	var intact, unreconciled []logtypes.Shard
	for s := range r.suspended {
		if r.shards[s].Unreconciled {
			unreconciled = append(unreconciled, s)
		} else {
			intact = append(intact, s)
		}
	}
	now, err := r.now(ctx)
	then := func(shards []logtypes.Shard, record shard.Record) {
		if err == nil {
			err = r.appendToAll(ctx, shards, record)
		}
	}
	if len(unreconciled) > 0 {
		then(r.allShards(), &shard.BeginEpoch{Round: r.number, Epoch: shard.EpochFrom(rand.Text()), KeyWindow: r.KeyWindow, Now: now, HasLostKeys: true})
	}
	then(unreconciled, &shard.HoldOrphans{Round: r.number, Now: now, Expires: true})
	if version := blob.ListVersionOf(r.Blobs); version > 0 {
		then(unreconciled, &shard.RequireList{Version: version}) // one may have been among the lost records
	}
	then(intact, &shard.Resume{Round: r.number})
	then(unreconciled, &shard.Resume{Round: r.number, MarksBlocks: true})
	return err
}
