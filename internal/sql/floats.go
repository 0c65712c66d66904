package sql

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// A whole double precision is kept as an integer, and integers compare and add exactly. PostgreSQL
// instead converts an integer that meets a double precision, which rounds it past 2^53. So the
// planner does that wherever one side is declared a float. Fields alone never are: the contract
// keeps their integers exact.

// widening converts numbers to a kind of float, and leaves values of other types alone.
func widening(kind DeclaredKind, round func(value.Value) float64) *function {
	return &function{params: takes(tAny), declares: always(Declared{Kind: kind}), eval: func(v, _, _ value.Value) value.Value {
		if !v.IsNumber() || v.Kind() == value.KindFloat {
			return v
		}
		return value.Float(round(v))
	}}
}

var (
	widenToDouble = widening(Float, value.Value.Float)
	widenToReal   = widening(Real, func(v value.Value) float64 { return float64(float32(v.Float())) })
)

// mayBeLong reports whether a double precision may be unable to hold e.
func mayBeLong(e *Expr) bool {
	if e.isConst() {
		return e.Value.IsNumeric() || e.Value.IsNumber() && math.Abs(e.Value.Float()) >= largestExact
	}
	return mayBeNumber(e) && !e.temporal && !e.isCall("to_double") && !e.isCall("as_double") && e.Declared.Kind != Real
}

func (b *builder) widened(e *Expr) *Expr {
	if !mayBeLong(e) {
		return e
	}
	return b.call("as_double", widenToDouble, e)
}

// widenedAlike converts alternatives to their common type, if that is a float.
func (b *builder) widenedAlike(alternatives []*Expr) []*Expr {
	common := commonDeclared(alternatives)
	if b.beforeDecimal || !common.isFloat() {
		return alternatives
	}
	alternatives = slices.Clone(alternatives)
	for i, e := range alternatives {
		switch {
		case common.Kind == Float:
			alternatives[i] = b.widened(e)
		case e.Declared.Kind == Real || e.isNull():
		case e.declared().isDecimal():
			alternatives[i] = b.call("to_real", toReal, e)
		default:
			alternatives[i] = b.call("as_real", widenToReal, e)
		}
	}
	return alternatives
}

// CommonFloat returns Float or Real if alternatives of several types are all converted to that, and otherwise Undeclared.
func CommonFloat(alternatives []*Expr) DeclaredKind {
	common := commonDeclared(alternatives)
	if !common.isFloat() || !slices.ContainsFunc(alternatives, func(e *Expr) bool { return e.Declared.Kind != common.Kind }) {
		return Undeclared
	}
	return common.Kind
}

// ComparesAsFloats reports whether comparing a with b rounds numbers that would otherwise differ.
// Their values can then not be matched as they are, as the keys of a join would be.
func ComparesAsFloats(a, b *Expr) bool {
	mayMatter := !a.isShortConst() && !b.isShortConst() || a.Declared.MayBeNumeric() || b.Declared.MayBeNumeric()
	return a.Declared.isFloat() != b.Declared.isFloat() && mayBeNumber(a) && mayBeNumber(b) && mayMatter
}

func (e *Expr) isShortConst() bool { return e.isConst() && !mayBeLong(e) }

// inDoubles is the Name of an operator of arithmetic whose result is declared a double precision.
const inDoubles = "float8"

// largestExact is the size below which a float64 holds every whole number.
const largestExact = 1 << 53

// RealWarning is for a result of type real, and for a sum of such.
const RealWarning = "a real is added up and returned with all the digits of a float64, where PostgreSQL keeps about 7: cast to float8 instead"

// HasReals reports whether d is real, or an array of those.
func (d Declared) HasReals() bool { return d.Kind == Real || d.ElementKind == Real }
