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
	// cover is nil unless tables have stood in for some of the parts that are being poured.
	cover *Cover
}

// PourParts reads each block once for all of the sinks that no summary spares it, and leaves nothing of it in the cache. The caller holds no processor.
func (s *Scanner) PourParts(ctx context.Context, job *Job, parts []Part, fields []string, sinks []*Sink) error {
	for _, into := range sinks {
		if err := s.pourTables(ctx, *job, parts, into); err != nil {
			return err
		}
	}
	parts = slices.DeleteFunc(slices.Clone(parts), func(p Part) bool {
		return !slices.ContainsFunc(sinks, func(into *Sink) bool { return len(into.cover.leftOf(p)) > 0 })
	})
	once := *job
	once.ReadOnce = true
	slices.Sort(fields)
	return s.Each(ctx, &once, parts, slices.Compact(fields), func(ctx context.Context, i int, b engine.Block) (err error) {
		var whole []*Sink
		for _, into := range sinks {
			left := into.cover.leftOf(parts[i])
			if slices.Equal(left, []sql.Range{parts[i].Within}) {
				whole, left = append(whole, into), nil
			}
			for _, within := range left {
				err = cmp.Or(err, s.Pour(ctx, b, within, 0, []*Sink{into}))
			}
		}
		return cmp.Or(err, s.Pour(ctx, b, parts[i].Within, parts[i].Rows(), whole))
	})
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

// Pour adds a block's rows in a range, which are about so many, to the sinks that have not failed.
func (s *Scanner) Pour(ctx context.Context, b engine.Block, within sql.Range, rows int64, sinks []*Sink) (err error) {
	var cube *engine.Cube
	if s.MayPayForCube(rows) {
		plans := make([]*sql.Plan, len(sinks))
		for i, into := range sinks {
			plans[i] = into.Plan
		}
		cube, err = engine.NewCube(ctx, plans, b, within, s.hurry)
	}
	for _, into := range sinks {
		if err != nil || into.Failed {
			continue
		}
		err = cmp.Or(into.Do(ctx, func(ctx context.Context) error {
			if cube.Answers(into.Plan) {
				return into.Sum.ScanCube(ctx, cube)
			}
			return into.Sum.Scan(ctx, b, within)
		}), sql.Pause(ctx))
	}
	return err
}
