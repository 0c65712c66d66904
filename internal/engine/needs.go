package engine

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
)

// What a scan will need of a block is told here from its header, so that a caller
// can fetch that much, or nothing.

// Needle is a string to look for in a column.
type Needle struct {
	Column int
	Text   string
}

// Needles lists strings without any one of which a block has no row for the plan.
func Needles(plan *sql.Plan, h *block.Header) []Needle { return appendNeedles(nil, plan.Filter, h) }

// SoleNeedle returns a string such that the block's rows that have it are exactly
// those that match the condition, as they are for the usual delete of one user.
func SoleNeedle(c *sql.Condition, h *block.Header) (Needle, bool) {
	if c.Filter == nil || c.Filter.Op != sql.OpEq || !c.Range.Covers(h.MinTime, h.MaxTime) {
		return Needle{}, false
	}
	if needles := appendNeedles(nil, c.Filter, h); len(needles) == 1 {
		first, _ := h.Find(c.Filter.Args[0].Name)
		return needles[0], first == needles[0].Column // The field holds nothing but strings.
	}
	return Needle{}, false
}

func appendNeedles(dst []Needle, e *sql.Expr, h *block.Header) []Needle {
	switch {
	case e == nil:
	case e.Op == sql.OpAnd:
		for _, arg := range e.Args {
			dst = appendNeedles(dst, arg, h)
		}
	case e.Op == sql.OpEq && e.Args[0].Op == sql.OpSlot && e.Args[1].Op == sql.OpConst && e.Args[1].Value.Kind() == value.KindString:
		if first, end := h.Find(e.Args[0].Name); first < end && h.Info(end-1).Kind == block.String {
			dst = append(dst, Needle{end - 1, e.Args[1].Value.Str()})
		}
	}
	return dst
}

// AppendColumns appends the columns that scanning a block for plan may read, so
// that a caller can fetch them together. It leaves out those that only * needs.
func AppendColumns(dst []int, plan *sql.Plan, b Block, within sql.Range) []int {
	h := b.Header
	needsTime := !plan.Grouped || !within.Covers(h.MinTime, h.MaxTime)
	for slot, name := range plan.Fields {
		if name == sql.TimeField {
			needsTime = needsTime || !bucketsOnly(plan, slot, sql.Range{Min: h.MinTime, Max: h.MaxTime})
			continue
		}
		for i, end := h.Find(name); i < end; i++ {
			dst = append(dst, i)
		}
	}
	if needsTime {
		dst = append(dst, timeColumn)
	}
	return dst
}

// bucketsOnly reports whether a plan reads the slot of time only for keys that are
// the same all through span.
func bucketsOnly(plan *sql.Plan, slot int, span sql.Range) bool {
	reads := func(e *sql.Expr) bool { return e != nil && slices.Contains(e.Slots, slot) }
	varies := func(key *sql.Expr) bool {
		if !reads(key) {
			return false
		}
		grid, ok := key.Grid()
		return !ok || bucketsIn(grid, span) > 1
	}
	return !reads(plan.Filter) && !slices.ContainsFunc(plan.Keys, varies) &&
		!slices.ContainsFunc(plan.Aggs, func(a *sql.Agg) bool { return reads(a.Arg) || reads(a.Filter) })
}
