package sql

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// A span such as max(end_ns / 1e9) - min(start_ns / 1e9) is little more than what its two float64s have lost. But the greatest
// quotient is that of the greatest integer. So a scan keeps that integer too, and computes the span from it with all digits.
//
// That is done only for a column that goes straight to the client. Any other use may have to match the same span from above a join, which has no such integers.

// RoundedSpan is the function by which a scan is told that a column does not.
const RoundedSpan = "rounded_span"

func init() {
	define(RoundedSpan, 1, 1, nil, func(t *translator, args []*Expr) *Expr {
		t.refuseInDelete(RoundedSpan)
		t.roundsSpans = true
		return args[0]
	})
}

// MayBeSpan reports whether a RowCompiler's slot may be filled from one.
func (e *Expr) MayBeSpan() bool {
	return e.provenance.has(magnified) && len(e.filledFrom) == 1 && !e.filledFrom[0].isApproximate()
}

// leastTimestamp is about where seconds since 1970 begin. Smaller integers lose too little to matter.
const leastTimestamp = 1e9

// keepExtremes gives each min or max of a scaled field in a column that is a span the same aggregate of the field. add returns its slot.
func (s *settler) keepExtremes(column *Expr, add func(*Agg) int) {
	if column == nil || column.fn != settled || column.isKey || !s.visit(column.Args[0]).subtracts {
		return
	}
	var slots []*Expr
	isOtherwise := func(slot *Expr) bool {
		slots = append(slots, slot)
		return scaledField(slot) == nil
	}
	if anyApproximate(column, isOtherwise) {
		return
	}
	for _, slot := range slots {
		if a := slot.source.(*Agg); slot.unscaled == 0 {
			slot.unscaled = add(&Agg{Func: a.Func, Arg: scaledField(slot), Filter: a.Filter})
		}
		column.isSpan = true
	}
}

// anyApproximate reports whether f holds for an approximate number whose digits reach e's value.
func anyApproximate(e *Expr, f func(*Expr) bool) bool {
	if e.isApproximate() {
		return f(e)
	}
	return e.passesOnDigits() && slices.ContainsFunc(e.Args, func(arg *Expr) bool { return anyApproximate(arg, f) })
}

// scaledField returns the field, if slot is the min or max of one that is multiplied or divided by a positive constant.
func scaledField(slot *Expr) *Expr {
	a, _ := slot.source.(*Agg)
	if a == nil || a.Func != AggMin && a.Func != AggMax {
		return nil
	}
	e := withoutChecks(a.Arg)
	if e.Op != OpMul && e.Op != OpDiv || !isFormula(e) || e.Args[0].Op != OpSlot || !e.Args[1].Value.IsNumber() || e.Args[1].Value.Float() <= 0 {
		return nil
	}
	return e.Args[0]
}

// withoutChecks returns what e passes on, if it only settles or checks that.
func withoutChecks(e *Expr) *Expr {
	for e.Op == OpCall && e.fn.caveat != nil {
		e = e.Args[0]
	}
	return e
}

// hasExtremes reports whether e is a span whose fields are long integers in this group.
func (e *Expr) hasExtremes(row []value.Value) bool {
	return e.isSpan && !anyApproximate(e, func(slot *Expr) bool {
		n := row[slot.unscaled]
		return n.Kind() != value.KindInt || magnitude(n.Int()) < leastTimestamp || slot.isDoubleIn(row)
	})
}

// scaledExtreme is the value of a slot of such a span, with all its digits.
func (r exactRun) scaledExtreme(slot *Expr) exactValue {
	scaled := withoutChecks(slot.source.(*Agg).Arg)
	return r.operate(scaled, []exactValue{exactValueOf(r.row[slot.unscaled], scaled.Args[0].declared()), r.value(scaled.Args[1])})
}
