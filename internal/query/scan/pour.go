package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A Sink is one plan's result, among several that the same rows go to.
type Sink struct {
	Plan *sql.Plan
	Sum  *engine.Partial
	// Do runs some work on Sum. It sets Failed if the plan is at fault, and returns only an error that concerns all sinks.
	Do     func(context.Context, func(context.Context) error) error
	Failed bool
	// Shared is set once Sum has had states that were made for several sinks.
	Shared bool
	// cover is nil unless tables have stood in for some of the parts that are being poured.
	cover *Cover
}

// PourParts reads each block once for all of the sinks that no summary spares it, and leaves nothing decoded in the cache. The caller holds no processor.
func (s *Scanner) PourParts(ctx context.Context, job *Job, parts []Part, fields []string, sinks []*Sink) error {
	for _, into := range sinks {
		if err := s.pourTables(ctx, *job, parts, into); err != nil {
			return err
		}
	}
	parts = slices.DeleteFunc(slices.Clone(parts), func(p Part) bool {
		return !slices.ContainsFunc(sinks, func(into *Sink) bool { return len(into.cover.leftOf(p)) > 0 })
	})
	poured := *job
	poured.poured = true
	slices.Sort(fields)
	all := s.newPouring(sinks, job.Memory)
	defer all.release()
	err := s.Each(ctx, &poured, parts, slices.Compact(fields), func(ctx context.Context, i int, b engine.Block) (err error) {
		var whole []*Sink
		for _, into := range sinks {
			left := into.cover.leftOf(parts[i])
			if slices.Equal(left, []sql.Range{parts[i].Within}) {
				whole, left = append(whole, into), nil
			}
			for _, within := range left {
				err = cmp.Or(err, into.do(ctx, func(ctx context.Context) error { return into.Sum.Scan(ctx, b, within) }))
			}
		}
		if err == nil {
			err = all.add(ctx, Rows{b, parts[i].Within, parts[i].Rows()}, whole)
		}
		return err
	})
	if err != nil || all.shared == nil {
		return err
	}
	slot := job.CPU.Slot()
	defer slot.Release()
	if err := slot.Acquire(ctx); err != nil {
		return err
	}
	return all.flush(slot.Polite(ctx))
}

// pourTables adds those that stand for some of the parts' rows to a sink, and sets its cover.
func (s *Scanner) pourTables(ctx context.Context, job Job, parts []Part, into *Sink) error {
	job.Plan = into.Plan
	into.cover = s.coverParts(ctx, &job, parts)
	if into.cover == nil || into.Failed {
		return nil
	}
	m := into.cover.newSummation()
	err := m.run(ctx, 1, func(ctx context.Context, _ int, add func(context.Context, *engine.Partial) error) error {
		if into.Failed {
			return nil
		}
		return into.Do(ctx, func(ctx context.Context) error { return add(ctx, into.Sum) })
	})
	for _, u := range m.unusable {
		for _, b := range u.blocks {
			left := into.cover.wantedOf(u.snapshot, b)
			for _, times := range u.times {
				left = append(left, times.Intersect(Times(b)))
			}
			into.cover.want(u.snapshot, b, slices.DeleteFunc(left, sql.Range.Empty))
		}
	}
	return err
}

// MayPayForCube spares the many parts with a few late rows the attempt to make one.
func (s *Scanner) MayPayForCube(rows int64) bool {
	const leastRows = 1 << 14
	return s.hurry || rows >= leastRows
}

// Rows are a block's in a range, which are about Count.
type Rows struct {
	Block  engine.Block
	Within sql.Range
	Count  int64
}

// PourRows is PourParts for rows that are in memory. The caller holds a processor.
func (s *Scanner) PourRows(ctx context.Context, memory engine.Budget, rows []Rows, sinks []*Sink) error {
	all := s.newPouring(sinks, memory)
	defer all.release()
	for _, some := range rows {
		if err := all.add(ctx, some, sinks); err != nil {
			return err
		}
	}
	return all.flush(ctx)
}

// do is Do for a sink that may have failed, and lets others take a turn afterwards.
func (into *Sink) do(ctx context.Context, work func(context.Context) error) error {
	if into.Failed {
		return nil
	}
	return cmp.Or(into.Do(ctx, work), sql.Pause(ctx))
}

// A pouring gives some sinks one block after another. They have all of the rows only once it has been flushed.
type pouring struct {
	*Scanner
	sinks  []*Sink
	memory engine.Budget
	// shared is nil until a block is large enough for it.
	shared *engine.SharedScan
}

func (s *Scanner) newPouring(sinks []*Sink, memory engine.Budget) *pouring {
	return &pouring{Scanner: s, sinks: sinks, memory: memory}
}

func (p *pouring) release() { p.shared.Release() }

// add gives rows to some of the sinks: from a cube if that answers their plans, and else by a shared scan.
func (p *pouring) add(ctx context.Context, rows Rows, to []*Sink) (err error) {
	var cube *engine.Cube
	var shared *engine.SharedScan
	if p.MayPayForCube(rows.Count) {
		cube, err = engine.NewCube(ctx, sql.Map(to, func(into *Sink) *sql.Plan { return into.Plan }), rows.Block, rows.Within, p.hurry)
	}
	if p.MayPayForCube(rows.Count) && err == nil && len(to) > 1 {
		if p.shared == nil {
			p.shared = engine.NewSharedScan(sql.Map(p.sinks, func(into *Sink) *engine.Shared { return into.Sum.Shared() }), p.memory, p.hurry)
		}
		wants := map[*engine.Shared]bool{}
		for _, into := range to {
			wants[into.Sum.Shared()] = !into.Failed && !cube.Answers(into.Plan)
		}
		shared, err = p.shared, p.shared.Add(ctx, rows.Block, rows.Within, rows.Count, func(plan *engine.Shared) bool { return wants[plan] })
	}
	for i := 0; i < len(to) && err == nil; i++ {
		err = to[i].do(ctx, func(ctx context.Context) error {
			if cube.Answers(to[i].Plan) {
				return to[i].Sum.ScanCube(ctx, cube)
			}
			return to[i].Sum.ScanRest(ctx, shared, rows.Block, rows.Within)
		})
	}
	if err == nil && shared != nil && shared.IsFull() {
		return p.flush(ctx)
	}
	return err
}

// flush gives the sinks what the shared scan has for them.
func (p *pouring) flush(ctx context.Context) error {
	if p.shared == nil {
		return nil
	}
	err := p.shared.Seal(ctx)
	for i := 0; i < len(p.sinks) && err == nil; i++ {
		if into := p.sinks[i]; p.shared.HasStatesFor(into.Sum) {
			into.Shared, err = true, into.do(ctx, func(ctx context.Context) error { return into.Sum.MergeShared(ctx, p.shared) })
		}
	}
	p.release()
	p.shared = nil
	return err
}
