package sql

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Equal numbers may have different forms, as 1.0 and 1.00 do, and a scan groups by encoded values.
// So a key that may have such is made canonical, and if its form matters the group keeps the least beside it.

var canonicalNumber = &function{params: takes(tAny), eval: func(v, _, _ value.Value) value.Value { return v.Canonical() }}

// AsWrittenFunction passes on a key whose forms are to stay apart, for a scan that groups only to send equal rows once.
const AsWrittenFunction = "as_written"

func init() {
	same := &function{params: takes(tAny), declares: likeArgument, eval: func(v, _, _ value.Value) value.Value { return v }}
	define(AsWrittenFunction, 1, 1, nil, func(t *translator, args []*Expr) *Expr {
		t.refuseInDelete(AsWrittenFunction)
		return t.call(AsWrittenFunction, same, args[0])
	})
}

// hasForms reports whether e may give equal numbers that are not ==.
func (e *Expr) hasForms() bool {
	switch {
	case !mayBeNumber(e) || e.Declared.Kind == Integer || e.isCall(AsWrittenFunction) || e.isCall("to_double"):
		return false
	case e.isConst():
		return e.Value.IsNumeric() || e.Value.IsDouble()
	case e.Op == OpSlot:
		return e.source != nil
	case (e.isCall("round") || e.isCall("trunc")) && len(e.Args) == 2:
		return !e.Args[1].isConst()
	case e.Type == tNumber || e.Declared.MayBeNumeric():
		_, isOfBuckets := e.Grid()
		return !isOfBuckets || e.mayHavePlaces()
	}
	return slices.ContainsFunc(e.Args, (*Expr).hasForms)
}

// mayHavePlaces reports whether e, which is over events, may give a numeric with digits after its point.
func (e *Expr) mayHavePlaces() bool {
	switch {
	case e.isConst():
		return e.Value.Scale() > 0
	case e.Type != tAny && !e.Declared.MayBeNumeric():
		return false
	case e.Op == OpCall && e.Declared.MayBeNumeric():
		return !e.fn.givesWholes && e.fn.grid == nil && e.Name != "div"
	}
	return e.Op == OpDiv || slices.ContainsFunc(e.Args, (*Expr).mayHavePlaces)
}
