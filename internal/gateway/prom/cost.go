package prom

import (
	"cmp"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// Prometheus's engine counts the values that it holds, but not the room that it makes for them, nor the text of labels. And it
// can't be stopped within one series. So a query's text is checked, and charged for, before it runs.
const (
	// maxTokens bounds the parser's time, which grows with their square.
	maxTokens = 4096
	// maxSubquerySteps bounds the evaluations of one subquery, and bytesPerStep is what each takes with no series.
	maxSubquerySteps, bytesPerStep = 1 << 20, 4 * bytesPerPoint
	// maxSeriesWork bounds the values in all of one series' windows together, to some seconds of work.
	maxSeriesWork  = 2e9
	maxStringBytes = 16 << 10
	// maxLabelGrowth bounds how many times nested functions may repeat a label's value. Growth up to freeLabelGrowth is not charged.
	maxLabelGrowth, freeLabelGrowth = 1024, 16
)

var errSeriesWork = apierr.New(apierr.QueryTooLarge, "the query's windows overlap too much: use shorter windows or a longer step")

func checkLength(expr string) error {
	if len(expr) <= maxTokens {
		return nil
	}
	lexer := parser.Lex(expr)
	for range maxTokens {
		var item parser.Item
		lexer.NextItem(&item)
		if item.Typ == parser.EOF || item.Typ == parser.ERROR {
			return nil
		}
	}
	return apierr.New(apierr.BadQuery, "a query may have %d names, numbers and operators", maxTokens)
}

// cost is what an expression takes apart from its series.
type cost struct {
	bytes int64
	// labelGrowth is the most times that it repeats a label's value.
	labelGrowth int64
	// labelBytes is the most that its own strings may add to a series' labels.
	labelBytes int64
}

// costOf takes a statement whose durations have been worked out.
func costOf(statement *parser.EvalStmt) (c cost, err error) {
	steps := 1.0
	if statement.Interval > 0 {
		steps += float64(statement.End.Sub(statement.Start) / statement.Interval)
	}
	err = c.add(statement.Expr, float64(statement.End.Sub(statement.Start)), steps, 1)
	c.bytes += c.labelBytes
	return c, err
}

// add takes a node that is evaluated at so many steps over a span of nanoseconds, and whose labels are then repeated so many times.
func (c *cost) add(node parser.Node, span, steps float64, growth int64) error {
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
	case *parser.StringLiteral:
		if len(n.Val) > maxStringBytes {
			return apierr.New(apierr.QueryTooLarge, "a string that is given to a function may have %d bytes", maxStringBytes)
		}
		c.labelBytes += growth * int64(len(n.Val))
	case *parser.Call:
		growth *= repetitions(n)
		if growth > maxLabelGrowth {
			return apierr.New(apierr.QueryTooLarge, "label_replace and label_join may together repeat a value %d times", maxLabelGrowth)
		}
	}
	c.labelGrowth = max(c.labelGrowth, growth)
	switch node.(type) {
	case *parser.Call, *parser.BinaryExpr, *parser.AggregateExpr, *parser.SubqueryExpr, *parser.NumberLiteral:
		c.bytes += int64(steps) * bytesPerStep
	}
	for child := range parser.ChildrenIter(node) {
		if err := c.add(child, span, steps, growth); err != nil {
			return err
		}
	}
	return nil
}

// repetitions is how many values a call may put into one label.
func repetitions(call *parser.Call) int64 {
	const replacement, firstJoined = 2, 3
	switch call.Func.Name {
	case "label_replace":
		return int64(max(strings.Count(call.Args[replacement].String(), "$"), 1))
	case "label_join":
		return int64(max(len(call.Args)-firstJoined, 1))
	}
	return 1
}
