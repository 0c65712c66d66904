package compactor

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// announcedPosition stands for that of the announced delete, which will follow all that a summary has been corrected for.
const announcedPosition logtypes.Position = math.MaxUint64

// errTooManyRemoved ends a correction ahead. The delete will have its summaries made anew.
var errTooManyRemoved = errors.New("the announced delete takes too many rows to subtract")

// newlyHidden is the rows of one block that some summary has not been corrected for.
type newlyHidden struct {
	block *shard.Block
	// after is the least Through of the summaries that list the block.
	after logtypes.Position
	// rows ascend, and by has the position of the delete that hides each. Both are nil if count is more than any summary would take.
	count int
	rows  []uint32
	by    []logtypes.Position
	// wanted is set if a summary needs the rows themselves. picked then has them, and times their times.
	wanted bool
	picked *block.Block
	times  *block.Column
}

// correct saves the rows that deletes take from some summaries. It drops those that lose too many.
func (t *task) correct(ctx context.Context, job *plan.CorrectionJob) error {
	byBlock, fields := map[shard.BlockID]*newlyHidden{}, map[string]bool{}
	for _, s := range job.Summaries {
		for _, id := range s.Blocks {
			if byBlock[id] == nil {
				byBlock[id] = &newlyHidden{block: t.snap.Block(id), after: s.Through}
			}
			byBlock[id].after = min(byBlock[id].after, s.Through)
		}
		for _, field := range t.snap.SummarySet(s.Set).Fields {
			fields[field] = true
		}
	}
	blocks := slices.Collect(maps.Values(byBlock))
	err := t.inParallel(ctx, len(blocks), func(ctx context.Context, t *task, i int) error { return t.findNewlyHidden(ctx, blocks[i], job.Ahead) })
	if err != nil {
		return err
	}

	var kept, spent []*shard.Summary
	for _, s := range job.Summaries {
		if t.losesTooMany(s, byBlock) {
			spent = append(spent, s)
			continue
		}
		kept = append(kept, s)
		for _, id := range s.Blocks {
			byBlock[id].wanted = byBlock[id].count > 0
		}
	}
	names := slices.Collect(maps.Keys(fields))
	err = t.inParallel(ctx, len(blocks), func(ctx context.Context, t *task, i int) error { return t.pick(ctx, blocks[i], names) })
	if err == nil && len(kept) > 0 {
		err = t.saveCorrections(ctx, kept, byBlock, job.Ahead)
	}
	switch {
	case err != nil || len(spent) == 0:
		return err
	case job.Ahead:
		return errTooManyRemoved
	}
	return t.dropSummaries(ctx, spent...)
}

// inParallel calls work for each number below n. Each goroutine has a task of its own.
func (t *task) inParallel(ctx context.Context, n int, work func(ctx context.Context, t *task, i int) error) error {
	g, ctx := errgroup.WithContext(ctx)
	workers := min(n, max(t.cores.Slots(), fetchers/2))
	for first := range workers {
		own := t.newTask(t.shard, t.dataset, t.snap, t.due)
		g.Go(func() error {
			return catchPanic(func() (err error) {
				for i := first; i < n && err == nil; i += workers {
					err = work(ctx, own, i)
				}
				return err
			})
		})
	}
	return g.Wait()
}

// findNewlyHidden mostly needs only the block's deletion vector, and often not even that.
func (t *task) findNewlyHidden(ctx context.Context, found *newlyHidden, ahead bool) error {
	b := found.block
	deletes := t.snap.DeletesFor(b)
	wanted := t.snap.DeletesFor(&shard.Block{Stamp: max(b.Stamp, found.after)})
	if ahead {
		deletes = append(slices.Clip(deletes), *t.snap.Announcement)
		wanted = deletes[len(deletes)-1:]
	}
	mayHide := func(d shard.Predicate) bool {
		_, known := (&replay.Hider{Block: b}).Saved(&d)
		return !known
	}
	if !slices.ContainsFunc(wanted, mayHide) {
		return nil
	}
	source, err := replay.OpenBlock(ctx, t.cfg.Blobs, t.shard, b)
	if err != nil {
		return err
	}
	most, by := int(b.Rows), map[uint32]logtypes.Position{}
	if most > plan.KeepRows {
		most = max(most/16, plan.KeepRows)
	}
	_, err = t.hide(ctx, b, source.Header, source, deletes, func(d *shard.Predicate, added []uint32) {
		position := d.Position
		if ahead && d == &deletes[len(deletes)-1] {
			position = announcedPosition
		}
		if position <= found.after {
			return
		}
		found.count += len(added)
		if found.count <= most {
			for _, row := range added {
				by[row] = position
			}
		}
	})
	if found.count <= most {
		found.rows = slices.Sorted(maps.Keys(by))
		for _, row := range found.rows {
			found.by = append(found.by, by[row])
		}
	}
	return err
}

// losesTooMany goes by a guess at how many of each block's hidden rows are in the summary's cell.
func (t *task) losesTooMany(s *shard.Summary, byBlock map[shard.BlockID]*newlyHidden) bool {
	var lost float64
	for _, id := range s.Blocks {
		found := byBlock[id]
		if found.count > len(found.rows) {
			return true
		}
		share := float64(plan.RowsIn(found.block, s.Times)) / float64(found.block.Rows)
		for _, position := range found.by {
			if position > s.Through {
				lost += share
			}
		}
	}
	return uint64(lost) > t.policy.Summaries.MostRemoved(s)
}

// pick copies the rows out of their block.
func (t *task) pick(ctx context.Context, found *newlyHidden, fields []string) error {
	if !found.wanted {
		return nil
	}
	source, err := replay.OpenBlock(ctx, t.cfg.Blobs, t.shard, found.block)
	if err != nil {
		return err
	}
	picker, err := source.NewPicker(found.rows, columnsFor(source.Header, fields))
	if err != nil {
		return err
	}
	for _, i := range picker.Columns() {
		if err := picker.Fetch(i, source.Get); err != nil {
			return err
		}
	}
	return t.compute(ctx, 0, func() (err error) {
		found.picked, err = picker.Block()
		if err == nil {
			found.times, err = found.picked.Column(block.TimeColumn)
		}
		return err
	})
}

// takenFrom returns those of the picked rows that a summary is yet to be corrected for, and how many they are.
func (h *newlyHidden) takenFrom(s *shard.Summary) (in block.MergeInput, rows int) {
	in = block.MergeInput{Block: h.picked, Drop: make([]uint64, (len(h.rows)+63)/64)}
	for i, position := range h.by {
		if position > s.Through && s.Times.Has(logtypes.Time(h.times.Int(i))) {
			rows++
		} else {
			in.Drop[i/64] |= 1 << (i % 64)
		}
	}
	return in, rows
}

// correctionOf returns the block of a summary's next removal, or nil, and how many of its present ones stay.
func (t *task) correctionOf(ctx context.Context, s *shard.Summary, byBlock map[shard.BlockID]*newlyHidden) (next *block.Block, kept int, err error) {
	var inputs []block.MergeInput
	rows := 0
	for _, id := range s.Blocks {
		if in, taken := byBlock[id].takenFrom(s); taken > 0 {
			inputs, rows = append(inputs, in), rows+taken
		}
	}
	if rows == 0 {
		return nil, 0, nil
	}
	// Removals shrink by half or more along the list, so a row is copied a few times and a reader opens a few blocks.
	const fewRows = 1024
	for kept = len(s.Removed); kept > 0 && (kept == shard.MaxRemovals || int(s.Removed[kept-1].Rows) <= max(2*rows, fewRows)); kept-- {
		rows += int(s.Removed[kept-1].Rows)
	}
	earlier, err := t.removedBy(ctx, s, s.Removed[kept:])
	if err != nil {
		return nil, 0, err
	}
	for _, b := range earlier {
		inputs = append(inputs, block.MergeInput{Block: b})
	}
	err = t.compute(ctx, 0, func() (err error) {
		next, err = joinRows(inputs)
		return err
	})
	if errors.Is(err, block.ErrTooLarge) || errors.Is(err, block.ErrDamaged) {
		err = &unreadableSummary{s, err}
	}
	return next, kept, err
}

func (t *task) saveCorrections(ctx context.Context, summaries []*shard.Summary, byBlock map[shard.BlockID]*newlyHidden, ahead bool) error {
	record := shard.CorrectSummaries{Dataset: t.dataset, Through: t.snap.Position, Summaries: make([]shard.CorrectedSummary, len(summaries))}
	removed := make([]*block.Block, len(summaries))
	err := t.inParallel(ctx, len(summaries), func(ctx context.Context, t *task, i int) error {
		s := summaries[i]
		next, kept, err := t.correctionOf(ctx, s, byBlock)
		removed[i], record.Summaries[i] = next, shard.CorrectedSummary{Blob: s.Blob, From: s.Through, Correction: shard.Correction{Kept: uint8(kept)}}
		return err
	})
	if err != nil {
		return err
	}
	out, rows := uploads{task: t}, 0
	for i, s := range summaries {
		if removed[i] == nil {
			continue
		}
		if t.isOutdated(nil, s.Position) {
			return nil // The shard has dropped it, and the others are planned again.
		}
		record.Summaries[i].Removal, err = out.addRemoval(ctx, removed[i])
		if err != nil {
			return err
		}
		rows += removed[i].Rows
	}
	if err := out.store(ctx); err != nil {
		return err
	}
	if ahead {
		t.aimAhead(&record)
	}
	saved, err := out.name(ctx, &record)
	if saved && ahead && record.Announced == 0 {
		t.metrics.overtaken.Inc()
	}
	if saved {
		t.metrics.correctedSummaries.Add(float64(len(summaries)))
		t.metrics.removedRows.Add(float64(rows))
	}
	return err
}

// aimAhead makes a record one for the announced delete. If that has stopped waiting, and is the very next after the snapshot, the same rows correct the summaries up to it.
func (t *task) aimAhead(record *shard.CorrectSummaries) {
	now, _ := t.current()
	record.Announced = t.snap.Announcement.Position
	if later := now.DeletesFor(&shard.Block{Stamp: t.snap.Position}); len(later) > 0 && later[0].Announced == record.Announced {
		record.Announced, record.Through = 0, later[0].Position
	}
}
