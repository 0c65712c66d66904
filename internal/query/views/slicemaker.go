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

// A sliceMaker makes one slice.
type sliceMaker struct {
	*Manager
	*sliceOrder
	job       *scan.Job
	slot      *sched.Slot
	snapshots []scan.Snapshot // just one
	// blocks are those that the slice lists, and rows about how many they have in it.
	blocks []settled
	rows   int64
	slice  shard.Slice
	data   []byte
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
	k := &sliceMaker{Manager: m, job: &scan.Job{
		Dataset: t.set.dataset, ReadTimeout: contendedReadTimeout, ReadOnce: true,
		CPU: m.cfg.CPU.Begin(admit.Tenant(tenant), admit.Background), Memory: m.cfg.Memory.Open(admit.Tenant(tenant), admit.Background, m.cfg.StepBytes),
	}}
	k.slot = k.job.CPU.Slot()
	o.err = guard.Run(func() (err error) {
		o.saved, err = k.run(ctx, t.shard, views)
		return err
	})
	k.slot.Release()
	m.counts.saving.Add(int64(m.endJob(k.job)))
	return o
}

func (k *sliceMaker) maxBytes() int64 { return min(maxSliceBytes, k.job.Memory.Limit()/4) }

func (k *sliceMaker) run(ctx context.Context, in logtypes.Shard, views []savedView) (saved bool, err error) {
	// The snapshot is not held, so that spare work never delays collection. If one
	// of its blocks goes meanwhile, the slice would have been void anyway.
	snapshot, err := k.cfg.Shards.Fresh(ctx, in, k.job.Dataset)
	if err != nil {
		return false, err
	}
	snapshot.Release()
	k.snapshots = []scan.Snapshot{scan.SnapshotOf(in, snapshot)}
	if err := k.slot.Acquire(ctx); err != nil {
		return false, err
	}
	k.sliceOrder = k.nextSlice(k.job.Dataset, k.snapshots, views, k.maxBytes())
	if k.sliceOrder == nil {
		return false, nil
	}
	k.describe()
	for _, c := range k.cohorts {
		if err := k.addCohort(ctx, c); err != nil {
			return false, err
		}
	}
	if len(k.slice.Results) == 0 {
		return false, errUnusable
	}
	k.slot.Release()
	return true, k.commit(ctx, views)
}

// describe fills in all of the slice but its results. It must list every block that has rows in them: also
// those of the slices that it is made from, which a node with other settings may have chosen.
func (k *sliceMaker) describe() {
	snapshot := &k.snapshots[0]
	k.slice = shard.Slice{
		Position: snapshot.Position,
		Times:    shard.Interval{From: logtypes.Time(k.times.Min), To: logtypes.Time(k.times.Max + 1)},
		Width:    logtypes.Time(min(k.series.resolution, k.times.Max+1-k.times.Min)),
	}
	sources := slices.DeleteFunc(slices.Clone(snapshot.Slices), func(s *shard.Slice) bool { return !overlap(timesOf(s), k.times) })
	for b := range snapshot.BlocksBetween(k.times.Min, k.times.Max) {
		if k.sizes.isStable(b, &snapshot.Dataset) || slices.ContainsFunc(sources, func(s *shard.Slice) bool { return s.Lists(b.ID) }) {
			listed := settled{block: b, times: scan.Times(b)}
			k.blocks, k.slice.Blocks, k.rows = append(k.blocks, listed), append(k.slice.Blocks, b.ID), k.rows+listed.rowsIn(k.times)
		}
	}
	var reach int64
	for _, c := range k.cohorts {
		for _, v := range c.views {
			reach = max(reach, v.reach)
		}
	}
	// The planner asks for no slice that the windows have left, so this one must outlast that.
	if until := later(later(k.times.Max, reach), reach/8+2*k.sizes.closeAfter); until != math.MaxInt64 {
		k.slice.Until = logtypes.Time(until)
	}
}

// A savedResult is a view's result while it is being made.
type savedResult struct {
	savedView
	shared  *engine.Shared
	memory  *budget.Account
	sum     *engine.Partial // of the bucket in hand; nil once the view has failed
	buckets []bucket
	bytes   int64
}

// drop gives up on a view whose own plan or size is at fault, and returns any other error.
func (k *sliceMaker) drop(ctx context.Context, r *savedResult, err error) error {
	_, bug := errors.AsType[*guard.Panic](err)
	if err == nil || bug || ctx.Err() != nil || errors.Is(err, budget.ErrBusy) || errors.Is(err, errUnusable) {
		return err
	}
	r.sum.Release()
	r.memory.Close()
	r.sum, r.buckets = nil, nil
	k.markUnusable(unusableKey{dataset: k.job.Dataset, result: r.id.key}, unsavedFor)
	return nil
}

// share uses the node's dictionaries, so that a block's strings are numbered once for all views. Append spells them
// out again. But earlier slices may have values that were deleted hours ago, which must not get back into those.
func (k *sliceMaker) share(c *cohort, plan *sql.Plan) *engine.Shared {
	if c.saved.overlaps(k.times) {
		return engine.Share(plan, func(string) *engine.Dictionary { return nil })
	}
	return k.cfg.Scanner.Share(k.job.Dataset, plan)
}

func (k *sliceMaker) addCohort(ctx context.Context, c *cohort) error {
	var results []*savedResult
	var ids []resultID
	var fields []string
	for _, v := range c.views {
		r := &savedResult{savedView: v, shared: k.share(c, v.plan), memory: k.job.Memory.Part()}
		r.sum = r.shared.NewPartial(r.memory)
		defer r.memory.Close()
		results, ids, fields = append(results, r), append(ids, v.id), appendStored(fields, v.plan.Fields)
	}
	slices.Sort(fields)
	fields = slices.Compact(fields)

	var recipes []*recipe
	width := int64(k.slice.Width)
	for start := k.times.Min; start <= k.times.Max; start += width {
		recipes = append(recipes, recipeFor(k.snapshots, k.blocks, c.saved, cellOf(start, width)))
	}
	reader, err := k.readSlices(ctx, k.job, k.slot, k.snapshots, recipes, ids, fields)
	defer reader.close()
	for i := 0; i < len(recipes) && err == nil; i++ {
		err = k.scanParts(ctx, recipes[i].parts, fields, results)
		for _, r := range results {
			if err == nil && r.sum != nil {
				err = k.drop(ctx, r, k.endBucket(ctx, r, reader, recipes[i], k.times.Min+int64(i)*width))
			}
		}
	}
	if err != nil {
		return err
	}
	return k.appendResults(ctx, results)
}

func (k *sliceMaker) scanParts(ctx context.Context, parts []scan.Part, fields []string, results []*savedResult) error {
	k.slot.Release()
	err := k.cfg.Scanner.Each(ctx, k.job, parts, fields, func(ctx context.Context, i int, b engine.Block) (err error) {
		for _, r := range results {
			if err == nil && r.sum != nil {
				err = cmp.Or(sql.Pause(ctx), k.drop(ctx, r, r.sum.Scan(ctx, b, parts[i].Within)))
			}
		}
		return err
	})
	return cmp.Or(err, k.slot.Acquire(ctx))
}

var errResultTooLarge = errors.New("the result is too large to be worth saving")

func (k *sliceMaker) endBucket(ctx context.Context, r *savedResult, reader *sliceReader, from *recipe, start int64) error {
	defer r.sum.Reset()
	_, err := reader.addTo(k.slot.Polite(ctx), r.sum, r.shared, r.id, from.tiles)
	if err != nil || r.sum.Empty() {
		return err
	}
	partial, err := r.sum.Append(nil, engine.Ask{})
	r.buckets, r.bytes = append(r.buckets, bucket{start, partial}), r.bytes+int64(len(partial))
	const alwaysWorthSaving = 64 << 10
	if r.bytes > max(k.rows*k.series.maxBytesPerRow(), alwaysWorthSaving) {
		return errResultTooLarge
	}
	return cmp.Or(err, r.memory.Grow(int64(cap(partial))))
}

// appendResults adds the results to the blob, the smallest first, for as long as they fit.
func (k *sliceMaker) appendResults(ctx context.Context, results []*savedResult) error {
	results = slices.DeleteFunc(results, func(r *savedResult) bool { return r.sum == nil })
	slices.SortFunc(results, func(a, b *savedResult) int { return cmp.Compare(a.bytes, b.bytes) })
	before := len(k.data)
	for _, r := range results {
		start := len(k.data)
		if int64(start)+r.bytes > k.maxBytes() {
			_ = k.drop(ctx, r, errResultTooLarge) // It is marked, unless ctx has ended.
			continue
		}
		k.data = appendResult(k.data, r.id, &k.slice, r.buckets)
		k.slice.Results = append(k.slice.Results, shard.SavedResult{Key: r.id.key, Length: uint32(len(k.data) - start)})
		r.sum.Release()
		r.memory.Close()
	}
	return k.job.Memory.Grow(int64(len(k.data) - before))
}

// superseded picks the slices that the new one takes the place of: those within it that have one of its results, and no
// other that is still wanted. If there is no room otherwise, those go too that nothing here wants, the oldest first.
func (k *sliceMaker) superseded(views []savedView) (blobs []shard.BlobID, fits bool) {
	wanted := map[uint64]bool{}
	for _, v := range views {
		wanted[v.id.key] = !k.isUnusable(unusableKey{dataset: k.job.Dataset, result: v.id.key})
	}
	isNew := func(r shard.SavedResult) bool {
		_, length := k.slice.Locate(r.Key)
		return length > 0
	}
	snapshot := &k.snapshots[0]
	kept := []*shard.Slice{&k.slice}
	var unwanted []*shard.Slice
	for _, s := range snapshot.Slices {
		hasOthers := slices.ContainsFunc(s.Results, func(r shard.SavedResult) bool { return wanted[r.Key] && !isNew(r) })
		hasNew := slices.ContainsFunc(s.Results, isNew)
		switch {
		case !hasOthers && hasNew && covers(k.times, timesOf(s)):
			blobs = append(blobs, s.Blob)
		case hasOthers || hasNew:
			kept = append(kept, s)
		default:
			unwanted = append(unwanted, s)
		}
	}
	for !snapshot.HasRoomFor(slices.Concat(kept, unwanted)) {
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
func (k *sliceMaker) commit(ctx context.Context, views []savedView) (err error) {
	record, fits := &shard.SaveSlice{Dataset: k.job.Dataset, Slice: k.slice}, false
	record.Replaces, fits = k.superseded(views)
	if !fits {
		k.dropLargest()
		return errors.New("the dataset has as many slices as it may")
	}
	client, in := k.cfg.Writer, k.snapshots[0].Shard
	record.Slice.Blob, err = client.NewBlob(ctx, in, 0)
	if err != nil {
		return err
	}
	// A node that is stopping sees the upload through, since an orphan may outlast a short erase_within.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*readTimeout+time.Duration(len(k.data))*slowestByte)
	defer cancel()
	if err := client.Blobs.Put(ctx, record.Slice.Blob.Name(in), k.data); err != nil {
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
func (k *sliceMaker) dropLargest() {
	largest := slices.MaxFunc(k.slice.Results, func(a, b shard.SavedResult) int { return cmp.Compare(a.Length, b.Length) })
	k.markUnusable(unusableKey{dataset: k.job.Dataset, result: largest.Key}, unsavedFor)
}
