package prom

import (
	"cmp"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
)

// A query's text is checked, and charged for, before any block is read. watch.go has what depends on its series.
const (
	// maxSubquerySteps bounds the evaluations of one subquery, and bytesPerStep is what each takes with no series.
	maxSubquerySteps, bytesPerStep = 1 << 20, 4 * bytesPerPoint
	// maxSeriesWork bounds the values in all of one series' windows together.
	maxSeriesWork  = 2e9
	maxStringBytes = 16 << 10
)

var errSeriesWork = apierr.New(apierr.QueryTooLarge, "the query's windows overlap too much: use shorter windows or a longer step")

// cost is what an expression takes apart from its series.
type cost struct {
	bytes int64
	// steps are the statement's own.
	steps         int64
	subquerySteps map[*parser.SubqueryExpr]int64
	setsLabels    bool
}

// costOf takes a statement whose durations have been worked out.
func costOf(statement *parser.EvalStmt) (c cost, err error) {
	steps := 1.0
	if statement.Interval > 0 {
		steps += float64(statement.End.Sub(statement.Start) / statement.Interval)
	}
	c.steps = int64(steps)
	err = c.add(statement.Expr, float64(statement.End.Sub(statement.Start)), steps)
	return c, err
}

// add takes a node that is evaluated at so many steps over a span of nanoseconds.
func (c *cost) add(node parser.Node, span, steps float64) error {
	switch n := node.(type) {
	case *parser.SubqueryExpr:
		step := float64(max(cmp.Or(n.Step, subqueryStep), time.Millisecond))
		if steps*float64(n.Range)/step > maxSeriesWork {
			return errSeriesWork
		}
		span += float64(n.Range)
		steps = span/step + 1
		if steps > maxSubquerySteps {
			return apierr.New(apierr.QueryTooLarge, "a subquery would take %.0f steps, and may take %d: give it a longer step", steps, maxSubquerySteps)
		}
		lazymap.Put(&c.subquerySteps, n, int64(steps))
	case *parser.StringLiteral:
		if len(n.Val) > maxStringBytes {
			return apierr.New(apierr.QueryTooLarge, "a string that is given to a function may have %d bytes", maxStringBytes)
		}
	case *parser.Call:
		c.setsLabels = c.setsLabels || n.Func.Name == "label_replace" || n.Func.Name == "label_join"
	}
	switch node.(type) {
	case *parser.Call, *parser.BinaryExpr, *parser.AggregateExpr, *parser.SubqueryExpr, *parser.NumberLiteral:
		c.bytes += int64(steps) * bytesPerStep
	}
	for child := range parser.ChildrenIter(node) {
		if err := c.add(child, span, steps); err != nil {
			return err
		}
	}
	return nil
}
