package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/series"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A series has one sample for each millisecond. So before SQL reads samples, their repeats are found, and the scan hides those too.

// RowSets has some rows of some blocks.
type RowSets map[*shard.Block]engine.RowSet

func (s RowSets) add(b *shard.Block, row uint32, memory *budget.Account) (err error) {
	rows := s[b]
	if rows == nil {
		rows = make(engine.RowSet, (b.Rows+63)/64)
		s[b], err = rows, memory.Grow(int64(8*len(rows)))
	}
	rows[row/64] |= 1 << (row % 64)
	return err
}

// With returns a block's rows together with some others, and changes neither.
func (s RowSets) With(b *shard.Block, others engine.RowSet) engine.RowSet {
	if s[b] == nil {
		return others
	}
	both := slices.Clone(s[b])
	for w, word := range others {
		both[w] |= word
	}
	return both
}

// scanSamples is ScanHere for snapshots that have samples.
func (s *Scanner) scanSamples(ctx context.Context, job *Job, parts []Part) (_ Result, err error) {
	keys := keysFor(job.Plan.Filter)
	parts = slices.DeleteFunc(parts, func(p Part) bool { return p.Block.IsSamples() && !p.Block.Keys.Overlaps(keys) })
	finding, scanning := *job, *job
	finding.Plan, finding.Memory = nil, job.Memory.Part()
	defer finding.Memory.Close()
	if job.OnlyContested {
		parts, scanning.repeats, err = s.allButContested(ctx, &finding, parts, keys)
	} else {
		scanning.repeats, err = s.Repeats(ctx, &finding, parts, keys)
	}
	if failure, unreadable := errors.AsType[*BlockError](err); unreadable {
		return Result{Failures: map[logtypes.Shard]Failure{failure.Shard: failure.Failure}}, nil
	} else if err != nil {
		return Result{}, err
	}
	return s.scanParts(ctx, &scanning, parts)
}

// Repeats returns the samples among some parts that do not count, and that have keys in a range. They stay
// charged to the job, which needs no Plan. If a block can't be read, the error has a *BlockError.
func (s *Scanner) Repeats(ctx context.Context, job *Job, parts []Part, keys block.KeyRange) (RowSets, error) {
	repeats := RowSets{}
	return repeats, s.findRepeats(ctx, job, parts, keys, func(r series.Repeat) error {
		s.RepeatedSamples.Add(1)
		return repeats.add(parts[r.Block].Block, r.Row.Row, job.Memory)
	})
}

// allButContested returns the parts that have samples which outrank another value, and all their other rows.
func (s *Scanner) allButContested(ctx context.Context, job *Job, parts []Part, keys block.KeyRange) ([]Part, RowSets, error) {
	sets := RowSets{}
	err := s.findRepeats(ctx, job, parts, keys, func(r series.Repeat) error {
		if !r.Differs {
			return nil
		}
		return sets.add(parts[r.Winner.Block].Block, r.Winner.Row, job.Memory)
	})
	for b, rows := range sets {
		for w := range rows {
			rows[w] ^= 1<<min(int(b.Rows)-64*w, 64) - 1
		}
	}
	return slices.DeleteFunc(parts, func(p Part) bool { return sets[p.Block] == nil }), sets, err
}

// leftOut returns the rows of a task's block that the scan passes over.
func (r *run) leftOut(t *task) engine.RowSet {
	return r.repeats.With(t.Block, t.hidden.set(t.Block))
}

// keysFor covers the series that can pass a filter.
func keysFor(filter *sql.Expr) block.KeyRange {
	switch {
	case filter == nil:
	case filter.Op == sql.OpAnd:
		for _, arg := range filter.Args {
			if keys := keysFor(arg); keys != block.AllKeys {
				return keys
			}
		}
	case filter.Op == sql.OpEq:
		if field, name := filter.Args[0], filter.Args[1]; field.Op == sql.OpSlot && field.Name == block.NameLabel && name.Op == sql.OpConst && name.Value.Kind() == value.KindString {
			return block.KeysOfMetric(name.Value.Str())
		}
	}
	return block.AllKeys
}

// findRepeats calls found for each repeat that has a key in a range. Its blocks are numbered as the parts are, among which those
// of other events are passed over.
func (s *Scanner) findRepeats(ctx context.Context, job *Job, parts []Part, keys block.KeyRange, found func(series.Repeat) error) error {
	var extents []series.Extent
	for i, p := range parts {
		if b := p.Block; b.IsSamples() {
			e := series.Extent{Number: i, Bytes: int64(b.Bytes) + int64(b.Series)*(block.SeriesTableBytes+series.RepeatBytes), IsFresh: b.Level == 0}
			e.Keys = block.KeyRange{From: max(keys.From, b.Keys.From), To: min(keys.To, b.Keys.To)}
			e.Least, e.Greatest = block.MillisBetween(p.Within.Min, p.Within.Max)
			extents = append(extents, e)
		}
	}
	return series.Divide(extents, job.Memory.Limit()/2, func(cell series.Cell, some []series.Extent) error {
		cell.Keys = block.KeyRange{From: max(keys.From, cell.Keys.From), To: min(keys.To, cell.Keys.To)}
		return s.findRepeatsIn(ctx, job, parts, cell, some, found)
	})
}

func (s *Scanner) findRepeatsIn(ctx context.Context, job *Job, all []Part, cell series.Cell, extents []series.Extent, found func(series.Repeat) error) error {
	memory := job.Memory.Part()
	defer memory.Close()
	parts, blocks := make([]Part, len(extents)), make([]block.VisibleSeries, len(extents))
	for i, e := range extents {
		parts[i] = all[e.Number]
	}
	err := s.EachSampleBlock(ctx, job, parts, func(ctx context.Context, b *SampleBlock) error {
		v, err := b.Series(ctx)
		if err != nil {
			return err
		}
		v.Least, v.Greatest = max(v.Least, cell.Least), min(v.Greatest, cell.Greatest)
		blocks[b.Index] = v
		b.endReserve()
		return memory.Grow(int64(v.Size()+series.RepeatBytes*len(v.IDs)) + int64(b.Block.Bytes))
	})
	if err != nil {
		return err
	}
	slot := job.CPU.Slot()
	defer slot.Release()
	var failure error
	err = series.FindRepeats(blocks, cell.Keys, func() error { return cmp.Or(failure, slot.Yield(ctx)) }, func(r series.Repeat) {
		if failure == nil {
			r.Block, r.Winner.Block = uint32(extents[r.Block].Number), uint32(extents[r.Winner.Block].Number)
			failure = found(r)
		}
	})
	return cmp.Or(failure, err)
}
