package sql

import (
	"math"
	"math/big"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/formatting"
)

// The files named legacy hold what only stored deletes need. Before DialectNumeric a numeric was a
// float64, and this file builds expressions as they were built then. Nothing here may change a result:
// it decides which events those deletes match. What their dialects refused is in no log, and is not checked for.

// legacyNotes is what an expression of such a dialect needs beyond any other.
type legacyNotes struct {
	floating bool // It is of such a dialect.
	// rounds says that it may raise roundedDecimal, where PostgreSQL would not compute in double precision.
	rounds bool
	// fractional says that mayRound holds here or below. decides has Expr.checked look at its result.
	fractional, decides bool
	// steps counts its operators, until they are more than maxCheckedSteps.
	steps uint16
}

// floatingFunctions holds, by the name given to builder.call, the functions that DialectNumeric changed.
var floatingFunctions = map[string]*function{
	"round":           floatingToPlaces(math.Round, roundRat),
	"trunc":           floatingToPlaces(math.Trunc, truncRat),
	"div":             wholeQuotient(decimal),
	"to_numeric":      floatingToNumeric(15),
	"real_to_numeric": floatingToNumeric(6),
}

// fit turns a result into a number that e's dialect has. Only a constant could be a Big.
func (e *Expr) fit(v value.Value) value.Value {
	if e.legacy.floating {
		return e.fitFloating(v)
	}
	return v
}

func (e *Expr) fitFloating(v value.Value) value.Value {
	if v.Kind() == value.KindBig && !e.aggregated {
		return value.Float(v.Float())
	}
	return v.AsStored()
}

// floatingArithmetic returns nil where the plain operator will do.
func (b *builder) floatingArithmetic(op Op, left, right *Expr) *Expr {
	switch l, r := left.declared(), right.declared(); {
	case op == OpMod && l.Kind == Undeclared && mayBeNumber(left) && r.Kind == Numeric && r.Scale != 0 && !b.beforeDecimal:
		return b.call("field_modulo", fieldModulo, left, b.unlessZero(right))
	case !l.isDecimal() || !r.isDecimal() || l.Scale == 0 && r.Scale == 0, op == OpDiv && left.isCall("extract_epoch"):
		return nil
	case op == OpDiv || op == OpMod:
		right = b.unlessZero(right)
	}
	return b.call(decimalNames[op], decimalOperators[op], left, right)
}

var floatingJSONToNumber = &function{params: takes(tAny), result: tNumber, eval: casts[tNumber].eval, check: checkReadDigits}

var roundToEven = toWhole(math.RoundToEven, numeric.Nearest)

// floatingRound is round(x), which went by how x is written.
func (b *builder) floatingRound(x *Expr) *Expr {
	rounded, kind := b.call("round", nil, x), x.declared().Kind
	switch {
	case kind == NumericOrFloat && !b.earlier:
		rounded = b.choose([]*Expr{b.readsFractions(x)}, []*Expr{b.call("round_even", roundToEven, x), rounded})
	case kind != NumericOrFloat && kind != Numeric && !b.original:
		return b.call("round_even", roundToEven, x)
	}
	return b.declare(rounded, b.declaredOfWhole(x))
}

// floatingToChar is numberToChar.
func (b *builder) floatingToChar(e, template *Expr, compiled *formatting.Number) *Expr {
	if e.Declared.Kind == NumericOrFloat && !b.earlier {
		return b.choose([]*Expr{b.readsFractions(e)}, []*Expr{
			b.floatingToChar(b.declareAs(e, Float), template, compiled), b.floatingToChar(b.declare(e, numericType(ScaleUnknown)), template, compiled)})
	}
	name, write, places := "float_to_char", floatToPlaces, compiled.Places()
	if e.declared().MayBeNumeric() {
		name, write = "numeric_to_char", decimalToPlaces
	}
	eval := func(v, _, _ value.Value) value.Value { return value.String(compiled.Format(write(v, places))) }
	return b.call(name, &function{params: takes(tNumber, tString), result: tString, eval: eval, check: checkWrittenDigits(places)}, e, template)
}

// floatingToText writes a number with at least so many digits after its point.
var floatingToText = &function{params: takes(tNumber, tNumber), result: tString,
	check: func(v, scale, text value.Value) Warnings { return checkWrittenDigits(int(scale.Int()))(v, scale, text) },
	eval: func(v, scale, _ value.Value) value.Value {
		d := v.Decimal()
		return value.String(d.Round(max(d.Scale(), int(scale.Int())), numeric.Nearest).String())
	}}

// exactlyWhole returns the int64 that text spells, as 9007199254740993.0 and 1e18 do, or else v,
// which is the float64 nearest to it.
func exactlyWhole(text string, v value.Value) value.Value {
	size := math.Abs(v.Float())
	if !v.IsNumber() || size < largestExact || size > 0x1p63 {
		return v
	}
	if isShortestFloat(text, v.Float()) {
		return v
	}
	written, ok := new(big.Rat).SetString(strings.TrimSpace(text))
	if ok && written.IsInt() && written.Num().IsInt64() {
		return value.Int(written.Num().Int64())
	}
	return v
}

var isFraction = &function{params: takes(tAny), result: tBool,
	eval: func(v, _, _ value.Value) value.Value { return value.Bool(v.Kind() == value.KindFloat) }}

// readsFractions returns a condition that is true if e was computed from a field's value that is not whole.
func (b *builder) readsFractions(e *Expr) *Expr {
	b.work(nodeWeight)
	switch kind := e.declared().Kind; {
	case e.isConst() || !mayBeNumber(e) || kind == Integer || kind == Numeric:
		return b.constant(value.Bool(false))
	case kind != NumericOrFloat:
		return b.call("is_fraction", isFraction, e)
	}
	ofArgs := make([]*Expr, len(e.Args))
	for i, arg := range e.Args {
		ofArgs[i] = b.readsFractions(arg)
	}
	return b.logic(OpOr, ofArgs...)
}
