package engine

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// What a scan will need of a block is told here from its header, so that a caller
// can fetch that much, or nothing.

// maxNeedles bounds a set of them, since each takes a read of the block's filter.
const maxNeedles = 8

// Needles returns sets of strings. A block that lacks all of one set has no row for the plan.
func Needles(plan *sql.Plan, h *block.Header) [][]Needle { return needlesOf(plan.Filter, h) }

// SoleNeedle returns a string such that the block's rows that have it are exactly
// those that match the condition, as they are for the usual delete of one user.
func SoleNeedle(c *sql.Condition, h *block.Header) (Needle, bool) {
	filter := inBlock(c.Filter, h)
	if filter == nil || filter.Op != sql.OpEq || !c.Range.Covers(h.MinTime, h.MaxTime) {
		return Needle{}, false
	}
	if needles := needlesOf(filter, h); len(needles) == 1 {
		first, _ := h.Find(filter.Args[0].Name)
		return needles[0][0], first == needles[0][0].Column // The field holds nothing but strings.
	}
	return Needle{}, false
}

func needlesOf(e *sql.Expr, h *block.Header) (sets [][]Needle) {
	var set []Needle
	e = inBlock(e, h)
	switch {
	case e == nil:
	case e.Op == sql.OpCall:
		if term, isSearch := e.SearchTerm(); isSearch {
			set = []Needle{vector.TermNeedle(e, term)}
		}
	case e.Op == sql.OpAnd:
		for _, arg := range e.Args {
			sets = append(sets, needlesOf(arg, h)...)
		}
	case e.Op == sql.OpOr:
		for _, arg := range e.Args {
			own := needlesOf(arg, h)
			if len(own) == 0 || len(set)+len(own[0]) > maxNeedles {
				return nil
			}
			set = append(set, own[0]...)
		}
	case (e.Op == sql.OpEq || e.Op == sql.OpIn) && e.Args[0].Op == sql.OpSlot && len(e.Args) <= 1+maxNeedles:
		first, end := h.Find(e.Args[0].Name)
		for _, arg := range e.Args[1:] {
			if first == end || h.Info(end-1).Kind != block.String || arg.Op != sql.OpConst || arg.Value.Kind() != value.KindString {
				return nil
			}
			set = append(set, Needle{Column: end - 1, Text: arg.Value.Str()})
		}
	}
	if set != nil {
		sets = append(sets, set)
	}
	return sets
}

// RulesOut reports whether a block's header, and the strings that it is known to lack,
// show that scanning it would add no row and raise no warning.
func RulesOut(ctx context.Context, plan *sql.Plan, b Block) bool {
	if plan.Filter == nil {
		return false
	}
	s := vector.NewScanner(ctx, b, plan.Fields, plan.Range)
	defer s.Release()
	return vector.CompileFilter(plan.Filter).Bind(s).Keeps == vector.NoRows && s.Err == nil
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
		dst = b.AppendFieldColumns(dst, name)
	}
	if needsTime {
		dst = append(dst, vector.TimeColumn)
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
		return !ok || vector.BucketsIn(grid, span) > 1
	}
	return !reads(plan.Filter) && !slices.ContainsFunc(plan.Keys, varies) &&
		!slices.ContainsFunc(plan.Aggs, func(a *sql.Agg) bool { return reads(a.Arg) || reads(a.Filter) || reads(a.Weight) })
}

// inBlock returns a condition that does the same as e over one block, and is a
// plain comparison if e is an OpByType of a field that has one type there.
func inBlock(e *sql.Expr, h *block.Header) *sql.Expr {
	if e == nil || e.Op != sql.OpByType || e.Args[0].Op != sql.OpSlot {
		return e
	}
	first, end := h.Find(e.Args[0].Name)
	if t, ok := vector.SoleType(h, first, end); ok {
		return e.For(t)
	}
	return e
}
