package bind

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// A number is an integer, a numeric or a double precision, and its value says which. A field's is an integer
// if it is whole, and otherwise a double precision. An operator computes as PostgreSQL does for those types.

// typedArithmetic makes left op right as it is written in a statement, where the
// operands' declared types may pick another operator than the plain one.
func (b *builder) typedArithmetic(op sql.Op, left, right *sql.Expr) *sql.Expr {
	if b.original {
		return b.arithmetic(op, left, right)
	}
	if op == sql.OpSub && !b.earlier {
		left, right = b.literalLikeTimestamp(left, right), b.literalLikeTimestamp(right, left)
	}
	temporal := cmp.Or(b.dateArithmetic(op, left, right), b.intervalArithmetic(op, left, right))
	if temporal != nil {
		return temporal
	}
	if left.Declared.Kind == sql.Real && right.Declared.Kind == sql.Real {
		return b.call("to_real", functions.ToReal, b.arithmetic(op, left, right))
	}
	if b.floating {
		if e := b.floatingArithmetic(op, left, right); e != nil {
			return e
		}
	}
	return b.arithmetic(op, left, right)
}

// unlessZero is nullif(e, 0). Dividing by zero gives NULL without a warning.
func (b *builder) unlessZero(e *sql.Expr) *sql.Expr {
	return b.choose([]*sql.Expr{b.compareAsWritten(sql.OpEq, e, b.constant(value.Int(0)))}, []*sql.Expr{b.null(tAny), e})
}

var doubleToNumeric, realToNumeric = functions.ToNumeric(15, true), functions.ToNumeric(6, true)

// asNumeric casts e to numeric.
func (b *builder) asNumeric(e *sql.Expr) *sql.Expr {
	switch d := e.DeclaredType(); {
	case d.IsDecimal():
		return b.declare(e, sql.NumericType(int(d.Scale)))
	case d.Kind == sql.Real:
		return b.call("real_to_numeric", realToNumeric, e)
	case d.Kind == sql.Float && !b.floating:
		return b.call("double_to_numeric", doubleToNumeric, e)
	case d.Kind == sql.NumericOrFloat:
		return b.declare(b.call("to_numeric", functions.AnyToNumeric, e), sql.NumericType(sql.ScaleUnknown))
	}
	return b.call("to_numeric", functions.AnyToNumeric, e)
}

// declaredOfWhole is the type of floor(x) and its like.
func (b *builder) declaredOfWhole(x *sql.Expr) sql.Declared {
	d := functions.NumericOrFloat(0)([]*sql.Expr{x})
	if d.Kind == sql.NumericOrFloat && b.floating {
		return sql.Declared{}
	}
	return d
}

// roundToWhole is round(x).
func (b *builder) roundToWhole(x *sql.Expr) *sql.Expr {
	x = b.Coerce(x, tNumber, "round")
	if b.floating {
		return b.floatingRound(x)
	}
	return b.call("round", functions.NearestWhole, b.warnOfWholes(x, functions.HalfOfWholes))
}

// truncateToWhole is trunc(x).
func (b *builder) truncateToWhole(x *sql.Expr) *sql.Expr {
	return b.declare(b.call("trunc", functions.TruncatedWhole, x), b.declaredOfWhole(x))
}

// warnOfWholes gives x a caveat if it is a numeric only where its fields' values are whole.
func (b *builder) warnOfWholes(x *sql.Expr, c *sql.Caveat, other ...*sql.Expr) *sql.Expr {
	if x.Declared.Kind != sql.NumericOrFloat || b.trustsWholes {
		return x
	}
	return b.withCaveat(x, c, other...)
}

// beforeComparing rounds x if it is compared with a double precision, as PostgreSQL does.
func (b *builder) beforeComparing(x, other *sql.Expr) *sql.Expr {
	isLong := func(e *sql.Expr) bool { return e.IsConst() && math.Abs(e.Value.Float()) >= sql.LargestExact }
	if other.Declared.Kind == sql.Float && x.Declared.Kind != sql.Float && sql.MayBeNumber(x) && (isLong(x) || isLong(other)) && !b.earlier {
		return b.call("to_double", functions.ToDouble, b.Only(x, tNumber, "a comparison"))
	}
	mayMatter := !isShortConst(other) || x.DeclaredType().MayBeNumeric() && !b.floating
	if (x.Declared.IsFloat() || other.Declared.IsFloat()) && sql.MayBeNumber(other) && mayMatter && !b.beforeDecimal {
		return b.widened(x)
	}
	if x.Value.IsNumeric() && other.IsField() {
		// The same comparison, with a value that an event could have. A scan has its shortcuts only for those.
		if f := x.Value.Float(); math.Abs(f) > 0x1p63 {
			return b.constant(value.Float(f))
		}
		return b.constant(x.Value.Canonical())
	}
	return x
}

func (b *builder) widened(e *sql.Expr) *sql.Expr {
	if !sql.MayBeLong(e) {
		return e
	}
	return b.call("as_double", functions.WidenToDouble, e)
}

// widenedAlike converts alternatives to their common type, if that is a float.
func (b *builder) widenedAlike(alternatives []*sql.Expr) []*sql.Expr {
	common := commonDeclared(alternatives)
	if b.beforeDecimal || !common.IsFloat() {
		return alternatives
	}
	alternatives = slices.Clone(alternatives)
	for i, e := range alternatives {
		switch {
		case common.Kind == sql.Float:
			alternatives[i] = b.widened(e)
		case e.Declared.Kind == sql.Real || e.IsNull():
		case e.DeclaredType().IsDecimal():
			alternatives[i] = b.call("to_real", functions.ToReal, e)
		default:
			alternatives[i] = b.call("as_real", functions.WidenToReal, e)
		}
	}
	return alternatives
}

// CommonFloat returns Float or Real if alternatives of several types are all converted to that, and otherwise Undeclared.
func CommonFloat(alternatives []*sql.Expr) sql.DeclaredKind {
	common := commonDeclared(alternatives)
	if !common.IsFloat() || !slices.ContainsFunc(alternatives, func(e *sql.Expr) bool { return e.Declared.Kind != common.Kind }) {
		return sql.Undeclared
	}
	return common.Kind
}

// ComparesAsFloats reports whether comparing a with b rounds numbers that would otherwise differ.
// Their values can then not be matched as they are, as the keys of a join would be.
func ComparesAsFloats(a, b *sql.Expr) bool {
	mayMatter := !isShortConst(a) && !isShortConst(b) || a.Declared.MayBeNumeric() || b.Declared.MayBeNumeric()
	return a.Declared.IsFloat() != b.Declared.IsFloat() && sql.MayBeNumber(a) && sql.MayBeNumber(b) && mayMatter
}

func isShortConst(e *sql.Expr) bool { return e.IsConst() && !sql.MayBeLong(e) }

// AsWrittenFunction passes on a key whose forms are to stay apart, for a scan that groups only to send equal rows once.
const AsWrittenFunction = "as_written"

func init() { definePassing(AsWrittenFunction) }

// definePassing defines a function that gives its argument, and says something by its name alone.
func definePassing(name string) {
	same := &sql.Function{Params: takes(tAny), Declares: functions.LikeArgument, Eval: func(v, _, _ value.Value) value.Value { return v }}
	define(name, 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		t.refuseInDelete(name)
		return t.call(name, same, args[0])
	})
}

// hasForms reports whether e may give equal numbers that are not ==.
func hasForms(e *sql.Expr) bool {
	switch {
	case !sql.MayBeNumber(e) || e.Declared.Kind == sql.Integer || e.IsCall(AsWrittenFunction) || e.IsCall("to_double"):
		return false
	case e.IsConst():
		return e.Value.IsNumeric() || e.Value.IsDouble()
	case e.Op == sql.OpSlot:
		return e.Source != nil
	case (e.IsCall("round") || e.IsCall("trunc")) && len(e.Args) == 2:
		return !e.Args[1].IsConst()
	case e.Type == tNumber || e.Declared.MayBeNumeric():
		_, isOfBuckets := e.Grid()
		return !isOfBuckets || functions.MayHavePlaces(e)
	}
	return slices.ContainsFunc(e.Args, hasForms)
}

// numberLiteral makes the constant that text spells, or returns nil. One of 2^53 or more
// keeps its text as its Name, since an event with that text may hold something else: see besideField.
func (b *builder) numberLiteral(text string) *sql.Expr {
	e := sql.Expr{Op: sql.OpConst, Type: tNumber, Value: sql.ParseExactly(text)}
	if e.Value.IsNull() {
		return nil
	}
	if strings.ContainsAny(text, ".eE") {
		e.Declared.Kind = sql.Numeric
	}
	if e.Value.Kind() == value.KindBig || e.Declared.Kind == sql.Numeric && math.Abs(e.Value.Float()) >= sql.LargestExact {
		e.Name = text
	}
	return b.intern(e)
}

// meetsField reports whether e is a long literal, and other may be a field's value.
func meetsField(e *sql.Expr, other *sql.Expr) bool {
	return e.IsConst() && e.Name != "" && other.Type == tAny && other.Declared.Kind == sql.Undeclared && !other.IsConst()
}

// besideField returns what an event with the text of a long literal holds, if that is compared with a field.
func (b *builder) besideField(e, other *sql.Expr) *sql.Expr {
	switch {
	case !meetsField(e, other):
	case functions.IsKeptAsDigits(e.Value):
		return b.quoted(e.Value.String())
	case e.Value.Kind() == value.KindBig || functions.IsShortestFloat(e.Name, e.Value.Float()):
		return b.constant(value.Float(e.Value.Float()))
	case functions.IsKeptAsDigits(e.Value.Canonical()):
		return b.quoted(e.Value.String()) // 12345678901234567890.0 must not match its neighbours either.
	}
	return e
}

// refuseOrderOfDigits fails if < or > would have to pass over the very values that are like the literal e.
func (b *builder) refuseOrderOfDigits(e, other *sql.Expr) {
	if meetsField(e, other) && functions.IsKeptAsDigits(e.Value) {
		b.Fail("events keep an integer as long as %s as a string of digits: to compare by size, write %s::numeric",
			sql.Abbreviate(e.String()), sql.Abbreviate(other.String()))
	}
}
