package saved

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Slices are made from blocks and from earlier slices. They are never made from panes, which also hold the rows of
// blocks that are about to be merged.

const (
	// uploadTimeout is stretched by slowestByte.
	uploadTimeout = 2 * time.Second
	maxBuckets    = 1 << 12
)

// An Order asks for the slices of one range of times in one shard. Their blocks are read once for all that can share them.
type Order struct {
	Job *scan.Job
	// Slot is held.
	Slot     *sched.Slot
	Snapshot scan.Snapshot
	Times    sql.Range
	Slices   []SliceOrder
	// Lists picks the blocks that the slices should list. Fresh blocks never are.
	Lists func(*shard.Block) bool
	// MaxBytes bounds each blob.
	MaxBytes int64
	// Wanted has all results that the node still has use for. Slices with none of them may be dropped to make room.
	Wanted []ResultID
	// WithRemnants calls use under the lock of the set's remnants, if it has any. They are of cells of RemnantWidth.
	WithRemnants func(use func(*Remnants))
	RemnantWidth int64
}

// A SliceOrder asks for one slice.
type SliceOrder struct {
	// Width is that of its buckets. Until is as in shard.Slice.
	Width int64
	Until logtypes.Time
	Views []View
}

// A View is a result to be saved.
type View struct {
	ID   ResultID
	Plan *sql.Plan
	// From has earlier slices with the result, which spare a scan.
	From meta.Slices
	// MaxBytes is the most that is worth saving for so many rows.
	MaxBytes func(rows int64) int64
}

// A maker carries out an Order.
type maker struct {
	*Store
	Order
	snapshots []scan.Snapshot // just one
	// blocks are those that the slices list, and rows is about how many they have in Times.
	blocks []meta.Block
	rows   int64
}

// A draft is a slice while it is being made.
type draft struct {
	*maker
	slice shard.Slice
	data  []byte
}

// A pass makes the results that have buckets of one width, and come from the same slices and blocks.
type pass struct {
	width   int64
	from    meta.Slices
	results []*result
}

// Make carries out an order, and returns how many slices it has saved.
func (s *Store) Make(ctx context.Context, order Order) (saved int, err error) {
	k := &maker{Store: s, Order: order, snapshots: []scan.Snapshot{order.Snapshot}}
	if !k.isValid() || !k.listBlocks() {
		s.Counts.Add(tally.OrderRefused, 1)
		return 0, nil
	}
	drafts, passes := k.planPasses()
	for _, p := range passes {
		if err := k.makePass(ctx, p); err != nil {
			return 0, err
		}
	}
	k.Slot.Release()
	for _, d := range drafts {
		if len(d.slice.Results) == 0 {
			err = cmp.Or(err, ErrUnusable)
		} else if failure := d.commit(ctx); failure != nil {
			err = failure
		} else {
			saved++
		}
	}
	return saved, err
}

// isValid reports whether each slice's times are a bounded number of whole buckets.
func (o *Order) isValid() bool {
	if o.Times.Empty() || o.Times.Min < 0 || o.Times.Max == math.MaxInt64 {
		return false
	}
	length := o.Times.Max - o.Times.Min + 1
	return !slices.ContainsFunc(o.Slices, func(s SliceOrder) bool {
		return s.Width <= 0 || o.Times.Min%s.Width != 0 || length%s.Width != 0 || length/s.Width > maxBuckets
	})
}

// listBlocks must find every block that has rows in the results: also those of the slices that they
// are made from, which a node with other settings may have chosen. It reports whether there is any.
func (k *maker) listBlocks() bool {
	sources := slices.Concat(meta.Slices{k.Snapshot.Slices}.Within(k.Times)...)
	for b := range k.Snapshot.BlocksBetween(k.Times.Min, k.Times.Max) {
		if b.Level > 0 && k.Lists(b) || slices.ContainsFunc(sources, func(s *shard.Slice) bool { return s.Lists(b.ID) }) {
			listed := meta.Block{Block: b, Times: scan.Times(b)}
			k.blocks, k.rows = append(k.blocks, listed), k.rows+listed.RowsIn(k.Times)
		}
	}
	return len(k.blocks) > 0
}

func (k *maker) planPasses() (drafts []*draft, passes []*pass) {
	for _, order := range k.Slices {
		d := &draft{maker: k, slice: shard.Slice{
			Position: k.Snapshot.Position, Width: logtypes.Time(order.Width), Until: order.Until,
			Times: shard.Interval{From: logtypes.Time(k.Times.Min), To: logtypes.Time(k.Times.Max + 1)},
		}}
		for _, b := range k.blocks {
			d.slice.Blocks = append(d.slice.Blocks, b.Block.ID)
		}
		drafts = append(drafts, d)
		for _, v := range order.Views {
			from := v.From.Within(k.Times)
			i := slices.IndexFunc(passes, func(p *pass) bool { return p.width == order.Width && p.from.Equal(from) })
			if i < 0 {
				i, passes = len(passes), append(passes, &pass{width: order.Width, from: from})
			}
			passes[i].results = append(passes[i].results, &result{View: v, into: d})
		}
	}
	return drafts, passes
}

// A result is a view's result while it is being made.
type result struct {
	View
	into   *draft
	shared *engine.Shared
	memory *budget.Account
	// sink has the bucket in hand.
	sink    *scan.Sink
	buckets []bucket
	bytes   int64
}

// drop leaves a result out of the slice if its own plan, size or source is at fault, and returns any other error.
func (k *maker) drop(ctx context.Context, r *result, err error) error {
	_, bug := errors.AsType[*guard.Panic](err)
	if err == nil || bug || ctx.Err() != nil || errors.Is(err, budget.ErrBusy) {
		return err
	}
	r.sink.Sum.Release()
	r.memory.Close()
	r.sink.Failed, r.buckets = true, nil
	if !errors.Is(err, ErrUnusable) { // Otherwise its source is marked, and the next plan does without that.
		k.StopSaving(k.Job.Dataset, r.ID)
	}
	return nil
}

// share uses the node's dictionaries, so that a block's strings are numbered once for all views. Append spells them
// out again. But earlier slices may have values that were deleted hours ago, which must not get back into those.
func (k *maker) share(p *pass, plan *sql.Plan) *engine.Shared {
	if p.from != nil {
		return engine.Share(plan, func(string) *engine.Dictionary { return nil })
	}
	return k.Scanner.Share(k.Job.Dataset, plan)
}

func (k *maker) makePass(ctx context.Context, p *pass) error {
	results, width := p.results, p.width
	var ids []ResultID
	var fields []string
	for _, r := range results {
		r.shared, r.memory = k.share(p, r.Plan), k.Job.Memory.Part()
		r.sink = &scan.Sink{Plan: r.Plan, Sum: r.shared.NewPartial(r.memory),
			Do: func(ctx context.Context, work func(context.Context) error) error {
				return k.drop(ctx, r, work(ctx))
			}}
		defer r.memory.Close()
		ids, fields = append(ids, r.ID), meta.AppendStored(fields, r.Plan.Fields)
	}
	slices.Sort(fields)
	fields = slices.Compact(fields)

	var recipes []*meta.Recipe
	for start := k.Times.Min; start <= k.Times.Max; start += width {
		recipes = append(recipes, meta.RecipeFor(k.blocks, p.from, grid.Cell(start, width)))
	}
	reader, err := k.Read(ctx, k.Job, k.Slot, k.snapshots, recipes, ids, fields)
	if err != nil {
		return err
	}
	defer reader.Close()
	for i := 0; i < len(recipes) && err == nil; i++ {
		err = k.scanParts(ctx, recipes[i], grid.Cell(k.Times.Min+int64(i)*width, width), results)
		for _, r := range results {
			if err == nil && !r.sink.Failed {
				err = k.drop(ctx, r, k.endBucket(ctx, r, reader, recipes[i], k.Times.Min+int64(i)*width))
			}
		}
	}
	if err != nil {
		return err
	}
	return k.appendResults(ctx, results)
}

// scanParts gives the results a bucket's rows that no earlier slice has: from remnants, and otherwise from the blocks.
func (k *maker) scanParts(ctx context.Context, from *meta.Recipe, times sql.Range, results []*result) error {
	results = slices.DeleteFunc(slices.Clone(results), func(r *result) bool { return r.sink.Failed })
	remnants, width := make([]map[int64]*Remnant, len(results)), times.Max-times.Min+1
	for i, r := range results {
		remnants[i] = k.takeRemnants(r.ID, times, from)
		for _, left := range remnants[i] {
			width = k.RemnantWidth
			if r.sink.Failed {
				break
			}
			if err := k.drop(ctx, r, left.addTo(k.Slot.Polite(ctx), r.sink.Sum, r.memory)); err != nil {
				return err
			}
			k.Counts.Add(tally.RemnantSaved, 1)
		}
	}
	// The parts are grouped by the results that lack them, which a key has a byte for each of.
	lacked := map[string][]scan.Part{}
	for _, part := range state.PartsOf(from.Parts, k.snapshots, sql.AllTime) {
		for rest := part.Within; !rest.Empty(); rest.Min = part.Within.Max + 1 {
			cell, key := grid.Cell(rest.Min, width), make([]byte, len(results))
			for i := range results {
				if left := remnants[i][cell.Min]; left == nil || !slices.Contains(left.blocks, part.Block.ID) {
					key[i] = 1
				}
			}
			part.Within = cell.Intersect(rest)
			lacked[string(key)] = append(lacked[string(key)], part)
		}
	}
	k.Slot.Release()
	for key, parts := range lacked {
		var sinks []*scan.Sink
		var fields []string
		for i, r := range results {
			if key[i] != 0 {
				sinks, fields = append(sinks, r.sink), meta.AppendStored(fields, r.Plan.Fields)
			}
		}
		if len(sinks) == 0 {
			continue
		}
		if err := k.Scanner.PourParts(ctx, k.Job, parts, fields, sinks); err != nil {
			return err
		}
	}
	return k.Slot.Acquire(ctx)
}

// takeRemnants returns, by their first times, a result's remnants that a bucket can use.
func (k *maker) takeRemnants(id ResultID, times sql.Range, from *meta.Recipe) (usable map[int64]*Remnant) {
	var taken []*Remnant
	k.WithRemnants(func(all *Remnants) { taken = all.take(k.Snapshot.Shard, id, times, k.RemnantWidth) })
	for _, r := range taken {
		if r.suits(&k.Snapshot, from.Parts) {
			lazymap.Put(&usable, r.key.times.Min, r)
		}
	}
	return usable
}

var errResultTooLarge = errors.New("the result is too large to be worth saving")

func (k *maker) endBucket(ctx context.Context, r *result, reader *Reader, from *meta.Recipe, start int64) error {
	defer r.sink.Sum.Reset()
	_, err := reader.AddTo(k.Slot.Polite(ctx), r.sink.Sum, r.shared, r.ID, from.Tiles)
	if err != nil || r.sink.Sum.Empty() {
		return err
	}
	partial, err := r.sink.Sum.Append(nil, engine.Ask{})
	r.buckets, r.bytes = append(r.buckets, bucket{start, partial}), r.bytes+int64(len(partial))
	if r.bytes > r.MaxBytes(k.rows) {
		return errResultTooLarge
	}
	return cmp.Or(err, r.memory.Grow(int64(cap(partial))))
}

// appendResults adds the results to their blobs, the smallest first, for as long as they fit.
func (k *maker) appendResults(ctx context.Context, results []*result) error {
	results = slices.DeleteFunc(results, func(r *result) bool { return r.sink.Failed })
	slices.SortFunc(results, func(a, b *result) int { return cmp.Compare(a.bytes, b.bytes) })
	var added int
	for _, r := range results {
		d, start := r.into, len(r.into.data)
		if int64(start)+r.bytes > k.MaxBytes {
			_ = k.drop(ctx, r, errResultTooLarge) // It is marked, unless ctx has ended.
			continue
		}
		d.data = appendResult(d.data, r.ID, &d.slice, r.buckets)
		d.slice.Results = append(d.slice.Results, shard.SavedResult{Key: r.ID.Key, Length: uint32(len(d.data) - start)})
		added += len(d.data) - start
		r.sink.Sum.Release()
		r.memory.Close()
	}
	return k.Job.Memory.Grow(int64(added))
}
