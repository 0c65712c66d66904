package sql

import (
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Declared is the type that PostgreSQL would give an expression, where that says
// more than its value.Type. Values need not carry it: a date is just its midnight,
// and a real is just a float64. But PostgreSQL
// rounds, writes and subtracts them differently, so the planner picks functions
// by it. Nothing is declared in DialectOriginal.
type Declared struct {
	Kind DeclaredKind
	// Scale is scaleOfValue, since each numeric has its own. Before DialectNumeric it was the
	// number of digits that a Numeric has after its point, or ScaleAsWritten or ScaleUnknown.
	Scale int8
	// ElementType, ElementKind and Scale describe the elements of an Array.
	ElementType value.Type
	ElementKind DeclaredKind
}

// DeclaredKind is one of PostgreSQL's types, or a choice of them.
type DeclaredKind uint8

// The kinds.
const (
	// Undeclared is what a field is. It acts as bigint where it is whole, and as
	// double precision where it is not. An undeclared time is a timestamptz.
	Undeclared DeclaredKind = iota
	Integer
	Numeric
	// NumericOrFloat is what avg(x) and x * 0.5 are for a field x: numeric if x is a
	// bigint column, and double precision if it is one of those.
	NumericOrFloat
	Real
	Float

	Date
	Timestamp // without time zone
	TimeOfDay // an interval from midnight

	// These are strings of JSON text. JSON differs from JSONB only in its warnings.
	JSON
	JSONB
	Array
)

// The scales that are not a number of digits.
const (
	ScaleAsWritten = -1 // as many digits as the value needs
	ScaleUnknown   = -2 // PostgreSQL would choose, as it does for a quotient
	scaleOfValue   = -3
	maxScale       = 100
)

func numericType(scale int) Declared {
	if scale > maxScale {
		scale = ScaleUnknown
	}
	return Declared{Kind: Numeric, Scale: int8(scale)}
}

// scaleOfLiteral returns the digits after the point in a number such as 1.50 or 15e-1.
func scaleOfLiteral(text string) int {
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(strings.TrimSpace(text)), "e")
	_, fraction, _ := strings.Cut(mantissa, ".")
	exponent, _ := strconv.ParseInt(exponentText, 10, 16)
	return max(0, len(fraction)-int(exponent))
}

// isDecimal reports whether PostgreSQL computes exactly with this type.
func (d Declared) isDecimal() bool { return d.Kind == Integer || d.Kind == Numeric }

// MayBeNumeric reports whether it may be numeric, if only for some columns.
func (d Declared) MayBeNumeric() bool { return d.Kind == Numeric || d.Kind == NumericOrFloat }

// isFloat reports whether it computes in binary floating point.
func (d Declared) isFloat() bool { return d.Kind == Float || d.Kind == Real }

// declared is e.Declared, but also tells the type of a bare constant.
func (e *Expr) declared() Declared {
	switch {
	case e.Declared.Kind != Undeclared || !e.isConst():
		return e.Declared
	case e.Value.Kind() == value.KindFloat:
		return numericType(ScaleAsWritten)
	case e.Value.IsNumber():
		return Declared{Kind: Integer}
	}
	return e.Declared
}

// declare returns an expression with the values of e and the declared type d.
func (b *builder) declare(e *Expr, d Declared) *Expr {
	if b.original || e.declared() == d {
		return e
	}
	same := *e
	same.Declared = d
	if same.redeclares == nil && !e.isConst() {
		same.redeclares = e
	}
	return b.intern(same)
}

func (b *builder) declareAs(e *Expr, kind DeclaredKind) *Expr {
	return b.declare(e, Declared{Kind: kind})
}

// inferDeclared gives the declared type of an operator's or a function's result.
func (b *builder) inferDeclared(e *Expr) Declared {
	switch {
	case b.original:
		return Declared{}
	case e.Op == OpCoalesce, e.isCall("greatest"), e.isCall("least"):
		return commonDeclared(e.Args)
	case e.Op == OpCase:
		results := []*Expr{e.Args[len(e.Args)-1]}
		for i := 1; i < len(e.Args); i += 2 {
			results = append(results, e.Args[i])
		}
		return commonDeclared(results)
	case e.Op >= OpAdd && e.Op <= OpMod && e.Type == tNumber:
		return declaredOfArithmetic(e.Op, e.Args[0].declared(), e.Args[1].declared())
	case e.Op >= OpAdd && e.Op <= OpSub && e.Type == tTime:
		if isWallClock(e.Args[0]) || isWallClock(e.Args[1]) {
			return Declared{Kind: Timestamp}
		}
	case e.Op == OpCall && e.fn.givesWholes:
		return b.declaredOfWhole(e.Args[0])
	case e.Op == OpCall && e.fn.declares != nil:
		return e.fn.declares(e.Args)
	}
	return Declared{}
}

// isWallClock reports whether e is a time that has no zone.
func isWallClock(e *Expr) bool { return e.Declared.Kind == Date || e.Declared.Kind == Timestamp }

func declaredOfArithmetic(op Op, a, b Declared) Declared {
	d := widerNumber(a, b)
	switch {
	case d.Kind == Real && a.Kind != b.Kind:
		return Declared{Kind: Float}
	case op == OpDiv && d.Kind == Integer:
		return numericType(ScaleAsWritten) // PostgreSQL would have truncated it
	case op == OpDiv && d.Kind == Undeclared:
		return Declared{Kind: NumericOrFloat}
	case d.Kind != Numeric:
		return d
	case op == OpDiv || a.Scale < 0 || b.Scale < 0:
		return numericType(ScaleUnknown)
	case op == OpMul:
		return numericType(int(a.Scale) + int(b.Scale))
	}
	return numericType(int(max(a.Scale, b.Scale)))
}

// widerNumber returns the kind that two numbers are both converted to.
func widerNumber(a, b Declared) Declared {
	low, high := min(a.Kind, b.Kind), max(a.Kind, b.Kind)
	switch {
	case low == Undeclared && high == Integer:
		return Declared{}
	case low == Undeclared && high == Numeric:
		return Declared{Kind: NumericOrFloat}
	}
	return Declared{Kind: high}
}

// commonDeclared is the type of a choice among alternatives.
func commonDeclared(alternatives []*Expr) Declared {
	var common Declared
	var first *Expr
	for _, e := range alternatives {
		d := e.declared()
		switch {
		case e.isNull() && e.Type == tAny:
		case first == nil:
			common, first = d, e
		case d == common:
		case isWallClock(first) && isWallClock(e):
			common = Declared{Kind: Timestamp}
		case d.Kind == Array && common.Kind == Array:
			common = commonArray(&Expr{Op: OpSlot, Declared: common}, e)
		case d.Kind >= Date || common.Kind >= Date || !mayBeNumber(first) || !mayBeNumber(e):
			return Declared{}
		default:
			common = commonNumber(common, d)
		}
	}
	return common
}

func mayBeNumber(e *Expr) bool { return e.Type == tNumber || e.Type == tAny }

func commonNumber(a, b Declared) Declared {
	wider := widerNumber(a, b)
	if wider.Kind == Numeric && a.Scale != b.Scale {
		return numericType(ScaleUnknown) // each alternative keeps its own
	}
	if wider.Kind == Numeric {
		wider.Scale = a.Scale
	}
	return wider
}

// declaration gives a function's declared type from its arguments.
type declaration = func(args []*Expr) Declared

func always(d Declared) declaration { return func([]*Expr) Declared { return d } }

var (
	alwaysInteger = always(Declared{Kind: Integer})
	alwaysNumeric = always(numericType(scaleOfValue))
	alwaysFloat   = always(Declared{Kind: Float})
)

func likeArgument(args []*Expr) Declared { return args[0].declared() }

// timestampLikeArgument is for the functions that round a time. They give a timestamptz for a date.
func timestampLikeArgument(args []*Expr) Declared {
	if args[0].Declared.Kind == Timestamp {
		return args[0].Declared
	}
	return Declared{}
}

// numericOrFloat is for a function that PostgreSQL has for numeric and for
// double precision. Integers go to the second.
func numericOrFloat(scale int) declaration {
	return func(args []*Expr) Declared {
		common := Declared{Kind: Integer}
		for _, arg := range args {
			common = widerNumber(common, arg.declared())
		}
		switch {
		case common.Kind == Numeric:
			return numericType(scale)
		case common.Kind == NumericOrFloat:
			return common
		}
		return Declared{Kind: Float}
	}
}

// declaredOfAggregate gives the declared type of an aggregate's result.
func declaredOfAggregate(agg *Agg) Declared {
	switch agg.Func {
	case AggCountRows, AggCount, AggCountDistinct, AggApproxCountDistinct:
		return Declared{Kind: Integer}
	case AggSum, AggMin, AggMax, AggPercentileDisc, AggMode:
		return agg.Arg.declared()
	case AggAvg:
		return declaredOfMean(agg.Arg.declared())
	case AggPercentileCont, AggApproxPercentile:
		return Declared{Kind: Float}
	}
	return Declared{}
}

// declaredOfMean is the type of avg, stddev and variance.
func declaredOfMean(arg Declared) Declared {
	switch {
	case arg.isDecimal():
		return numericType(ScaleUnknown)
	case arg.Kind == Float || arg.Kind == Real:
		return Declared{Kind: Float}
	}
	return Declared{Kind: NumericOrFloat}
}
