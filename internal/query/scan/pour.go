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
}

// PourParts reads each block once for all of the sinks, and leaves nothing in the cache. The caller holds no processor.
func (s *Scanner) PourParts(ctx context.Context, job *Job, parts []Part, fields []string, sinks []*Sink) error {
	once := *job
	once.ReadOnce = true
	slices.Sort(fields)
	return s.Each(ctx, &once, parts, slices.Compact(fields), func(ctx context.Context, i int, b engine.Block) error {
		return s.Pour(ctx, b, parts[i].Within, parts[i].Rows(), sinks)
	})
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
