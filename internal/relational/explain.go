package relational

import (
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

var planColumn = Column{Name: "QUERY PLAN", Type: value.TypeString}

// measured counts an operator's rows, and times it with its inputs but without what takes its rows.
func (op *operator) measured(rows iter.Seq[int64]) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		op.runs++
		since := time.Now()
		for count := range rows {
			op.count += count
			op.took += time.Since(since)
			if !yield(count) {
				return
			}
			since = time.Now()
		}
		op.took += time.Since(since)
	}
}

// explain returns a plan as lines of text. result is nil if the statement was not run.
func (p *planner) explain(root *operator, result *Table) *Table {
	table := &Table{Columns: []Column{planColumn}}
	line := func(depth int, text string) {
		text = strings.Repeat("  ", depth) + text
		p.charge(int64(len(text)))
		table.Rows = append(table.Rows, []value.Value{value.String(text)})
	}
	shown := map[*operator]bool{}
	var show func(op *operator, depth int)
	show = func(op *operator, depth int) {
		if shown[op] {
			return
		}
		shown[op] = true
		if op.label != nil {
			line(depth, op.label()+op.figures(result != nil))
			depth++
		}
		if op.cost != nil {
			for _, cost := range op.cost() {
				line(depth, cost)
			}
		}
		for _, input := range op.inputs {
			show(input, depth)
		}
	}
	show(root, 0)
	if result != nil {
		line(0, fmt.Sprintf("Result: %d rows", len(result.Rows)))
		table.Warnings = result.Warnings
	}
	return table
}

func (op *operator) figures(ran bool) string {
	switch {
	case !ran:
		return ""
	case op.runs == 0:
		return "  (not run)"
	case op.runs > 1:
		return fmt.Sprintf("  (rows=%d runs=%d time=%.3f ms)", op.count, op.runs, op.took.Seconds()*1000)
	}
	return fmt.Sprintf("  (rows=%d time=%.3f ms)", op.count, op.took.Seconds()*1000)
}
