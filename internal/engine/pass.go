package engine

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/topk"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// SplitsByValue reports whether an aggregate's state grows with its values, and
// can be computed in passes that each hold a part of them.
func SplitsByValue(call *sql.Agg) bool {
	return call.Func == sql.AggCountDistinct || agg.IsPercentile(call) && call.Weight == nil
}

func (g *groups) listHashFilters() {
	if g.inPass != nil {
		g.hashFilters = append(g.hashFilters, g.inPass)
	}
	for _, a := range g.aggregates {
		if filtered, ok := a.Aggregator.(*agg.FilteredAggregator); ok {
			g.hashFilters = append(g.hashFilters, filtered.Filter)
		}
	}
}

// withinPass fails the partial if it has more groups than its pass allows, and
// reports whether work may go on.
func (g *groups) withinPass() bool {
	if pass := g.partial.plan.Pass; pass != nil && !pass.IsWhole() && g.len() > pass.MaxGroups {
		g.env.Fail(ErrStateTooLarge)
	}
	return g.env.Err == nil
}

// Combiner makes a grouped plan's result out of groups that were computed apart.
// Each is given as a row of its keys and then its aggregates, and at most once. The
// result is what Partial.Finish would have given. It is for one goroutine at a time.
type Combiner struct {
	plan     *sql.Plan
	shape    Shape
	warnings sql.Warnings
	// kept are the groups that may be in the result. Each has its values for ORDER BY and then its row.
	kept   [][]value.Value
	budget Budget
	bytes  int64
}

// NewCombiner returns a combiner that has no groups. It charges the budget for those that it keeps.
func NewCombiner(plan *sql.Plan, shape Shape, budget Budget) *Combiner {
	return &Combiner{plan: plan, shape: shape, budget: budget}
}

// Add takes some groups, and the warnings that were raised in computing them.
func (c *Combiner) Add(ctx context.Context, rows [][]value.Value, raised sql.Warnings) error {
	c.warnings |= raised
	meter := sql.NewMeter(ctx)
	for _, row := range rows {
		if err := cmp.Or(ctx.Err(), meter.Err()); err != nil {
			return err
		}
		if c.plan.Having != nil && !meter.Eval(c.plan.Having, row, &c.warnings).Bool() {
			continue
		}
		ranked := make([]value.Value, 0, len(c.plan.OrderBy)+len(row))
		for _, key := range c.plan.OrderBy {
			ranked = append(ranked, meter.Eval(key.Expr, row, &c.warnings))
		}
		ranked = append(ranked, row...)
		c.kept = append(c.kept, ranked)
		if err := c.charge(c.bytes + sizeOfRow(ranked)); err != nil {
			return err
		}
	}
	if c.plan.Distinct {
		c.dropRepeats(meter)
	}
	if err := meter.Err(); err != nil {
		return err
	}
	if needed := topk.RowsNeeded(c.plan); len(c.kept) > needed {
		c.sort()
		for _, dropped := range c.kept[needed:] {
			_ = c.charge(c.bytes - sizeOfRow(dropped)) // Returning memory cannot fail.
		}
		c.kept = slices.Delete(c.kept, needed, len(c.kept))
	}
	if most := int64(c.shape.MaxRows); most > 0 && int64(len(c.kept))-c.plan.Offset > most {
		return tooManyRows(c.shape.MaxRows)
	}
	return nil
}

// dropRepeats keeps the first of the groups that have the same columns.
func (c *Combiner) dropRepeats(meter *sql.Meter) {
	c.sort()
	seen := map[[sha256.Size]byte]bool{}
	c.kept = slices.DeleteFunc(c.kept, func(ranked []value.Value) bool {
		columns := sha256.New()
		for _, column := range c.plan.Columns {
			columns.Write(value.AppendKey(nil, meter.Eval(column.Expr, ranked[len(c.plan.OrderBy):], &c.warnings)))
		}
		digest := [sha256.Size]byte(columns.Sum(nil))
		repeats := seen[digest]
		seen[digest] = true
		if repeats {
			_ = c.charge(c.bytes - sizeOfRow(ranked)) // Returning memory cannot fail.
		}
		return repeats
	})
}

func tooManyRows(most int) error {
	return apierr.New(apierr.QueryTooLarge, "the result has more than %d rows; add a LIMIT or narrow the query", most)
}

// sort settles ties by the keys, which differ for any two groups.
func (c *Combiner) sort() {
	width := len(c.plan.OrderBy) + len(c.plan.Keys)
	slices.SortFunc(c.kept, func(a, b []value.Value) int { return compareRows(c.plan.OrderBy, a[:width], b[:width]) })
}

func sizeOfRow(row []value.Value) (bytes int64) {
	for _, v := range row {
		bytes += int64(v.Size())
	}
	return bytes
}

// charge brings what the budget is charged to so many bytes.
func (c *Combiner) charge(bytes int64) error {
	more := bytes - c.bytes
	c.bytes = bytes
	return c.budget.Grow(more)
}

// Release returns the memory of the groups. A result stays charged.
func (c *Combiner) Release() {
	c.kept = nil
	_ = c.charge(0) // Returning memory cannot fail.
}

// Finish returns the result over all the groups that were added.
func (c *Combiner) Finish(ctx context.Context) (*Result, error) {
	c.sort()
	p := NewPartial(c.plan, c.budget)
	p.warnings = c.warnings
	return p.finishWith(ctx, c.shape, func(out *output) error {
		for i, ranked := range c.kept {
			if err := out.check(ctx, uint32(i), 0); err != nil || out.full() {
				return err
			}
			if out.skip() {
				continue
			}
			values := out.newRow(len(c.plan.Columns))
			for i, column := range c.plan.Columns {
				values[i] = p.evalOutput(column.Expr, ranked[len(c.plan.OrderBy):], &out.warnings)
			}
			if sorted := c.plan.CutKey; sorted != nil {
				out.chosen.Add(ranked[len(c.plan.OrderBy)+sorted.Slot])
			}
			out.add(values)
		}
		return nil
	})
}
