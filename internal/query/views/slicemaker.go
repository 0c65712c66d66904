package views

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A sliceMaker makes the slices of one cell of time, reading its blocks once for all that can share them.
type sliceMaker struct {
	*Manager
	set       *viewSet
	job       *scan.Job
	slot      *sched.Slot
	snapshots []scan.Snapshot // just one
	times     sql.Range
	// blocks are those that the slices list, and rows about how many they have in the cell.
	blocks []onTime
	rows   int64
}

// A draft is one series' slice while it is being made.
type draft struct {
	*sliceMaker
	slice shard.Slice
	data  []byte
}

// A savePass is results that have buckets of one width, and are made from the same slices and blocks.
type savePass struct {
	width   int64
	from    saved
	results []*savedResult
}

func (m *Manager) takeTurn(ctx context.Context, t saveTarget) (o saveOutcome) {
	o.saveTarget = t
	views := t.set.savedViews()
	if len(views) == 0 {
		return o
	}
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	tenant := t.set.dataset.Tenant
	k := &sliceMaker{Manager: m, set: t.set, job: &scan.Job{
		Dataset: t.set.dataset, ReadTimeout: contendedReadTimeout, ReadOnce: true,
		CPU: m.cfg.CPU.Begin(admit.Tenant(tenant), admit.Background), Memory: m.cfg.Memory.Open(admit.Tenant(tenant), admit.Background, m.cfg.StepBytes),
	}}
	k.slot = k.job.CPU.Slot()
	o.err = guard.Run(func() (err error) {
		o.saved, err = k.run(ctx, t.shard, views)
		return err
	})
	k.slot.Release()
	used := m.endJob(k.job)
	m.counts.saving.Add(int64(used))
	if len(k.blocks) > 0 && isCorrection(k.times, &k.snapshots[0]) {
		m.corrections.charge(used, time.Now())
	}
	return o
}

func (k *sliceMaker) maxBytes() int64 { return min(maxSliceBytes, k.job.Memory.Limit()/4) }

func (k *sliceMaker) run(ctx context.Context, in logtypes.Shard, views []savedView) (saved int, err error) {
	// The snapshot is not held, so that spare work never delays collection. If one
	// of its blocks goes meanwhile, the slice would have been void anyway.
	snapshot, err := k.cfg.Shards.Fresh(ctx, in, k.job.Dataset)
	if err != nil {
		return 0, err
	}
	snapshot.Release()
	k.snapshots = []scan.Snapshot{scan.SnapshotOf(in, snapshot)}
	if err := k.slot.Acquire(ctx); err != nil {
		return 0, err
	}
	orders := k.nextSlices(k.job.Dataset, k.snapshots, views, k.maxBytes())
	if len(orders) == 0 {
		return 0, nil
	}
	k.times = orders[0].times
	k.listBlocks()
	drafts, passes := k.planPasses(orders)
	for _, p := range passes {
		if err := k.makePass(ctx, p); err != nil {
			return 0, err
		}
	}
	k.slot.Release()
	for _, d := range drafts {
		if len(d.slice.Results) == 0 {
			err = cmp.Or(err, errUnusable)
		} else if failure := d.commit(ctx, views); failure != nil {
			err = failure
		} else {
			saved++
		}
	}
	return saved, err
}

// listBlocks must find every block that has rows in the results: also those of the slices
// that they are made from, which a node with other settings may have chosen.
func (k *sliceMaker) listBlocks() {
	snapshot := &k.snapshots[0]
	sources := slices.Concat(saved{snapshot.Slices}.within(k.times)...)
	for b := range snapshot.BlocksBetween(k.times.Min, k.times.Max) {
		if k.sizes.isStable(b, &snapshot.Dataset) || slices.ContainsFunc(sources, func(s *shard.Slice) bool { return s.Lists(b.ID) }) {
			listed := onTime{block: b, times: scan.Times(b)}
			k.blocks, k.rows = append(k.blocks, listed), k.rows+listed.rowsIn(k.times)
		}
	}
}

func (k *sliceMaker) planPasses(orders []*sliceOrder) (drafts []*draft, passes []*savePass) {
	for _, order := range orders {
		d := k.draftOf(order)
		drafts = append(drafts, d)
		for _, c := range order.cohorts {
			width, from := int64(d.slice.Width), c.saved.within(k.times)
			i := slices.IndexFunc(passes, func(p *savePass) bool { return p.width == width && p.from.equal(from) })
			if i < 0 {
				i, passes = len(passes), append(passes, &savePass{width: width, from: from})
			}
			for _, v := range c.views {
				passes[i].results = append(passes[i].results, &savedResult{savedView: v, into: d})
			}
		}
	}
	return drafts, passes
}

// draftOf fills in all of a slice but its results.
func (k *sliceMaker) draftOf(order *sliceOrder) *draft {
	d := &draft{sliceMaker: k, slice: shard.Slice{
		Position: k.snapshots[0].Position,
		Times:    shard.Interval{From: logtypes.Time(k.times.Min), To: logtypes.Time(k.times.Max + 1)},
		Width:    logtypes.Time(min(order.series.resolution, k.times.Max+1-k.times.Min)),
	}}
	for _, b := range k.blocks {
		d.slice.Blocks = append(d.slice.Blocks, b.block.ID)
	}
	var reach int64
	for _, c := range order.cohorts {
		for _, v := range c.views {
			reach = max(reach, v.reach)
		}
	}
	// The planner asks for no slice that the windows have left, so this one must outlast that.
	if until := later(later(k.times.Max, reach), reach/8+2*k.sizes.closeAfter); until != math.MaxInt64 {
		d.slice.Until = logtypes.Time(until)
	}
	return d
}

// A savedResult is a view's result while it is being made.
type savedResult struct {
	savedView
	into   *draft
	shared *engine.Shared
	memory *budget.Account
	// sink has the bucket in hand.
	sink    *sink
	buckets []bucket
	bytes   int64
}

// drop leaves a result out of the slice if its own plan, size or source is at fault, and returns any other error.
func (k *sliceMaker) drop(ctx context.Context, r *savedResult, err error) error {
	_, bug := errors.AsType[*guard.Panic](err)
	if err == nil || bug || ctx.Err() != nil || errors.Is(err, budget.ErrBusy) {
		return err
	}
	r.sink.sum.Release()
	r.memory.Close()
	r.sink.failed, r.buckets = true, nil
	if !errors.Is(err, errUnusable) { // Otherwise its source is marked, and the next plan does without that.
		k.markUnusable(unusableKey{dataset: k.job.Dataset, result: r.id.key}, unsavedFor)
	}
	return nil
}

// share uses the node's dictionaries, so that a block's strings are numbered once for all views. Append spells them
// out again. But earlier slices may have values that were deleted hours ago, which must not get back into those.
func (k *sliceMaker) share(p *savePass, plan *sql.Plan) *engine.Shared {
	if p.from != nil {
		return engine.Share(plan, func(string) *engine.Dictionary { return nil })
	}
	return k.cfg.Scanner.Share(k.job.Dataset, plan)
}

func (k *sliceMaker) makePass(ctx context.Context, p *savePass) error {
	results, width := p.results, p.width
	var ids []resultID
	var fields []string
	for _, r := range results {
		r.shared, r.memory = k.share(p, r.plan), k.job.Memory.Part()
		r.sink = &sink{plan: r.plan, sum: r.shared.NewPartial(r.memory), do: func(ctx context.Context, work func(context.Context) error) error {
			return k.drop(ctx, r, work(ctx))
		}}
		defer r.memory.Close()
		ids, fields = append(ids, r.id), appendStored(fields, r.plan.Fields)
	}
	slices.Sort(fields)
	fields = slices.Compact(fields)

	var recipes []*recipe
	for start := k.times.Min; start <= k.times.Max; start += width {
		recipes = append(recipes, recipeFor(k.snapshots, k.blocks, p.from, cellOf(start, width)))
	}
	reader, err := k.readSlices(ctx, k.job, k.slot, k.snapshots, recipes, ids, fields)
	defer reader.close()
	for i := 0; i < len(recipes) && err == nil; i++ {
		err = k.scanParts(ctx, recipes[i], cellOf(k.times.Min+int64(i)*width, width), results)
		for _, r := range results {
			if err == nil && !r.sink.failed {
				err = k.drop(ctx, r, k.endBucket(ctx, r, reader, recipes[i], k.times.Min+int64(i)*width))
			}
		}
	}
	if err != nil {
		return err
	}
	return k.appendResults(ctx, results)
}

// scanParts gives the results a bucket's rows that no earlier slice has: from remnants, and otherwise from the blocks.
func (k *sliceMaker) scanParts(ctx context.Context, from *recipe, times sql.Range, results []*savedResult) error {
	results = slices.DeleteFunc(slices.Clone(results), func(r *savedResult) bool { return r.sink.failed })
	remnants, width := make([]map[int64]*remnant, len(results)), times.Max-times.Min+1
	for i, r := range results {
		remnants[i] = k.takeRemnants(r.id.plan, times, from)
		for _, left := range remnants[i] {
			width = k.sizes.narrowestSlice
			if r.sink.failed {
				break
			}
			if err := k.drop(ctx, r, left.addTo(k.slot.Polite(ctx), r.sink.sum, r.memory)); err != nil {
				return err
			}
			k.counts.add(RemnantSaved, 1)
		}
	}
	// The parts are grouped by the results that lack them, which a key has a byte for each of.
	lacked := map[string][]scan.Part{}
	for _, part := range from.parts {
		for rest := part.Within; !rest.Empty(); rest.Min = part.Within.Max + 1 {
			cell, key := cellOf(rest.Min, width), make([]byte, len(results))
			for i := range results {
				if left := remnants[i][cell.Min]; left == nil || !slices.Contains(left.blocks, part.Block.ID) {
					key[i] = 1
				}
			}
			part.Within = cell.Intersect(rest)
			lacked[string(key)] = append(lacked[string(key)], part)
		}
	}
	k.slot.Release()
	for key, parts := range lacked {
		var sinks []*sink
		var fields []string
		for i, r := range results {
			if key[i] != 0 {
				sinks, fields = append(sinks, r.sink), appendStored(fields, r.plan.Fields)
			}
		}
		if len(sinks) == 0 {
			continue
		}
		if err := k.pourParts(ctx, k.job, parts, fields, sinks); err != nil {
			return err
		}
	}
	return k.slot.Acquire(ctx)
}

var errResultTooLarge = errors.New("the result is too large to be worth saving")

func (k *sliceMaker) endBucket(ctx context.Context, r *savedResult, reader *sliceReader, from *recipe, start int64) error {
	defer r.sink.sum.Reset()
	_, err := reader.addTo(k.slot.Polite(ctx), r.sink.sum, r.shared, r.id, from.tiles)
	if err != nil || r.sink.sum.Empty() {
		return err
	}
	partial, err := r.sink.sum.Append(nil, engine.Ask{})
	r.buckets, r.bytes = append(r.buckets, bucket{start, partial}), r.bytes+int64(len(partial))
	if r.bytes > r.series.maxBytes(r.plan, k.rows) {
		return errResultTooLarge
	}
	return cmp.Or(err, r.memory.Grow(int64(cap(partial))))
}

// appendResults adds the results to their blobs, the smallest first, for as long as they fit.
func (k *sliceMaker) appendResults(ctx context.Context, results []*savedResult) error {
	results = slices.DeleteFunc(results, func(r *savedResult) bool { return r.sink.failed })
	slices.SortFunc(results, func(a, b *savedResult) int { return cmp.Compare(a.bytes, b.bytes) })
	var added int
	for _, r := range results {
		d, start := r.into, len(r.into.data)
		if int64(start)+r.bytes > k.maxBytes() {
			_ = k.drop(ctx, r, errResultTooLarge) // It is marked, unless ctx has ended.
			continue
		}
		d.data = appendResult(d.data, r.id, &d.slice, r.buckets)
		d.slice.Results = append(d.slice.Results, shard.SavedResult{Key: r.id.key, Length: uint32(len(d.data) - start)})
		added += len(d.data) - start
		r.sink.sum.Release()
		r.memory.Close()
	}
	return k.job.Memory.Grow(int64(added))
}

// superseded picks the slices that the new one takes the place of: those within it that have one of its results, and no
// other that is still wanted. If there is no room otherwise, those go too that nothing here wants, the oldest first.
func (d *draft) superseded(views []savedView) (blobs []shard.BlobID, fits bool) {
	wanted := map[uint64]bool{}
	for _, v := range views {
		wanted[v.id.key] = !d.isUnusable(unusableKey{dataset: d.job.Dataset, result: v.id.key})
	}
	isNew := func(r shard.SavedResult) bool {
		_, length := d.slice.Locate(r.Key)
		return length > 0
	}
	snapshot := &d.snapshots[0]
	kept := []*shard.Slice{&d.slice}
	var unwanted []*shard.Slice
	for _, s := range snapshot.Slices {
		hasOthers := slices.ContainsFunc(s.Results, func(r shard.SavedResult) bool { return wanted[r.Key] && !isNew(r) })
		hasNew := slices.ContainsFunc(s.Results, isNew)
		switch {
		case !hasOthers && hasNew && covers(d.times, timesOf(s)):
			blobs = append(blobs, s.Blob)
		case hasOthers || hasNew:
			kept = append(kept, s)
		default:
			unwanted = append(unwanted, s)
		}
	}
	for !snapshot.HasCapacityFor(slices.Concat(kept, unwanted)) {
		if len(unwanted) == 0 {
			return nil, false
		}
		going := (len(unwanted) + 3) / 4
		for _, s := range unwanted[:going] {
			blobs = append(blobs, s.Blob)
		}
		unwanted = unwanted[going:]
	}
	return blobs, true
}

// commit uploads the slice, and then names it in the log. A blob that is left over goes the way of any orphan.
func (d *draft) commit(ctx context.Context, views []savedView) (err error) {
	record, fits := &shard.SaveSlice{Dataset: d.job.Dataset, Slice: d.slice}, false
	record.Replaces, fits = d.superseded(views)
	if !fits {
		d.dropLargest()
		return errors.New("the dataset has as many slices as it may")
	}
	client, in := d.cfg.Writer, d.snapshots[0].Shard
	record.Slice.Blob, err = client.NewBlock(ctx, d.job.Dataset, in, 0)
	if err != nil {
		return err
	}
	// A node that is stopping sees the upload through, since an orphan may outlast a short erase_within.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*readTimeout+time.Duration(len(d.data))*slowestByte)
	defer cancel()
	if err := client.Blobs.Put(ctx, record.Slice.Blob.Name(in), d.data); err != nil {
		client.Discard(context.WithoutCancel(ctx), in, record.Slice.Blob)
		return err
	}
	verdict, err := client.Append(ctx, in, record)
	if err != nil || verdict.Outcome == shard.Applied {
		return err
	}
	if verdict.Outcome.Abandoned() {
		client.Discard(context.WithoutCancel(ctx), in, record.Slice.Blob)
	}
	return fmt.Errorf("its record was void: %v", verdict.Outcome)
}

// dropLargest stops saving the view with the largest result, so that the others have room.
func (d *draft) dropLargest() {
	largest := slices.MaxFunc(d.slice.Results, func(a, b shard.SavedResult) int { return cmp.Compare(a.Length, b.Length) })
	d.markUnusable(unusableKey{dataset: d.job.Dataset, result: largest.Key}, unsavedFor)
}
