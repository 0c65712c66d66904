package bind

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/formatting"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/legacy"
)

// floatingArithmetic returns nil where the plain operator will do.
func (b *builder) floatingArithmetic(op sql.Op, left, right *sql.Expr) *sql.Expr {
	switch l, r := left.DeclaredType(), right.DeclaredType(); {
	case op == sql.OpMod && l.Kind == sql.Undeclared && sql.MayBeNumber(left) && r.Kind == sql.Numeric && r.Scale != 0 && !b.beforeDecimal:
		return b.call("field_modulo", legacy.FieldModulo, left, b.unlessZero(right))
	case !l.IsDecimal() || !r.IsDecimal() || l.Scale == 0 && r.Scale == 0, op == sql.OpDiv && left.IsCall("extract_epoch"):
		return nil
	case op == sql.OpDiv || op == sql.OpMod:
		right = b.unlessZero(right)
	}
	return b.call(sql.DecimalNames[op], legacy.DecimalOperators[op], left, right)
}

var roundToEven = functions.ToWhole(math.RoundToEven, numeric.Nearest)

// floatingRound is round(x), which went by how x is written.
func (b *builder) floatingRound(x *sql.Expr) *sql.Expr {
	rounded, kind := b.call("round", nil, x), x.DeclaredType().Kind
	switch {
	case kind == sql.NumericOrFloat && !b.earlier:
		rounded = b.choose([]*sql.Expr{b.readsFractions(x)}, []*sql.Expr{b.call("round_even", roundToEven, x), rounded})
	case kind != sql.NumericOrFloat && kind != sql.Numeric && !b.original:
		return b.call("round_even", roundToEven, x)
	}
	return b.declare(rounded, b.declaredOfWhole(x))
}

// floatingToChar is numberToChar.
func (b *builder) floatingToChar(e, template *sql.Expr, compiled *formatting.Number) *sql.Expr {
	if e.Declared.Kind == sql.NumericOrFloat && !b.earlier {
		return b.choose([]*sql.Expr{b.readsFractions(e)}, []*sql.Expr{
			b.floatingToChar(b.DeclareAs(e, sql.Float), template, compiled), b.floatingToChar(b.declare(e, sql.NumericType(sql.ScaleUnknown)), template, compiled)})
	}
	name, write, places := "float_to_char", functions.FloatToPlaces, compiled.Places()
	if e.DeclaredType().MayBeNumeric() {
		name, write = "numeric_to_char", functions.DecimalToPlaces
	}
	eval := func(v, _, _ value.Value) value.Value { return value.String(compiled.Format(write(v, places))) }
	return b.call(name, &sql.Function{Params: takes(tNumber, tString), Result: tString, Eval: eval, Check: legacy.CheckWrittenDigits(places)}, e, template)
}

// readsFractions returns a condition that is true if e was computed from a field's value that is not whole.
func (b *builder) readsFractions(e *sql.Expr) *sql.Expr {
	b.Work(nodeWeight)
	switch kind := e.DeclaredType().Kind; {
	case e.IsConst() || !sql.MayBeNumber(e) || kind == sql.Integer || kind == sql.Numeric:
		return b.constant(value.Bool(false))
	case kind != sql.NumericOrFloat:
		return b.call("is_fraction", legacy.IsFraction, e)
	}
	ofArgs := sql.Map(e.Args, b.readsFractions)
	return b.logic(sql.OpOr, ofArgs...)
}

// definition returns what the function of this name is in the builder's dialect,
// given what it is in the current one.
func (b *builder) definition(name string, current *sql.Function) *sql.Function {
	if earlier := legacy.OriginalDialect[name]; b.original && earlier != nil {
		return earlier
	}
	if earlier := legacy.ExactDialect[name]; b.earlier && earlier != nil {
		return earlier
	}
	if earlier := legacy.FloatingDialect[name]; b.floating && earlier != nil {
		return earlier
	}
	if earlier := legacy.TextualDialect[current]; b.textual && earlier != nil {
		return earlier
	}
	if b.inExactDelete() && current == functions.Concatenate {
		return functions.ExactConcatenate
	}
	return current
}

// inExactDelete reports whether the expression being built may never give up on a value.
func (b *builder) inExactDelete() bool { return b.inDelete && !b.original }

// refuseInDelete fails if a delete's condition is being built. what names
// something whose result could change after the delete was accepted.
func (b *builder) refuseInDelete(what string) {
	if b.inDelete {
		b.Fail("%s is not allowed in a delete, which must match the same events whenever it is applied", what)
	}
}

// originalToChar is to_char of a time in DialectOriginal.
func (b *builder) originalToChar(t, format *sql.Expr) *sql.Expr {
	toChar, err := legacy.OriginalToChar(format.Value.Str())
	if err != nil {
		b.Fail("%v", err)
	}
	return b.call("to_char", toChar, t, format)
}
