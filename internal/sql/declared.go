package sql

import (
	"math"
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
	// Scale is ScaleOfValue, since each numeric has its own. Before DialectNumeric it was the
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

	UUID // a string in lower case, with its four dashes

	// These are strings of JSON text. JSON differs from JSONB only in its warnings.
	JSON
	JSONB
	Array
)

// The scales that are not a number of digits.
const (
	ScaleAsWritten = -1 // as many digits as the value needs
	ScaleUnknown   = -2 // PostgreSQL would choose, as it does for a quotient
	ScaleOfValue   = -3
	MaxScale       = 100
)

func NumericType(scale int) Declared {
	if scale > MaxScale {
		scale = ScaleUnknown
	}
	return Declared{Kind: Numeric, Scale: int8(scale)}
}

// ScaleOfLiteral returns the digits after the point in a number such as 1.50 or 15e-1.
func ScaleOfLiteral(text string) int {
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(strings.TrimSpace(text)), "e")
	_, fraction, _ := strings.Cut(mantissa, ".")
	exponent, _ := strconv.ParseInt(exponentText, 10, 16)
	return max(0, len(fraction)-int(exponent))
}

// IsDecimal reports whether PostgreSQL computes exactly with this type.
func (d Declared) IsDecimal() bool { return d.Kind == Integer || d.Kind == Numeric }

// MayBeNumeric reports whether it may be numeric, if only for some columns.
func (d Declared) MayBeNumeric() bool { return d.Kind == Numeric || d.Kind == NumericOrFloat }

// IsFloat reports whether it computes in binary floating point.
func (d Declared) IsFloat() bool { return d.Kind == Float || d.Kind == Real }

// DeclaredType is e.Declared, but also tells the type of a bare constant.
func (e *Expr) DeclaredType() Declared {
	switch {
	case e.Declared.Kind != Undeclared || !e.IsConst():
		return e.Declared
	case e.Value.Kind() == value.KindFloat:
		return NumericType(ScaleAsWritten)
	case e.Value.IsNumber():
		return Declared{Kind: Integer}
	}
	return e.Declared
}

func DeclaredOfArithmetic(op Op, a, b Declared) Declared {
	d := WiderNumber(a, b)
	switch {
	case d.Kind == Real && a.Kind != b.Kind:
		return Declared{Kind: Float}
	case op == OpDiv && d.Kind == Integer:
		return NumericType(ScaleAsWritten) // PostgreSQL would have truncated it
	case op == OpDiv && d.Kind == Undeclared:
		return Declared{Kind: NumericOrFloat}
	case d.Kind != Numeric:
		return d
	case op == OpDiv || a.Scale < 0 || b.Scale < 0:
		return NumericType(ScaleUnknown)
	case op == OpMul:
		return NumericType(int(a.Scale) + int(b.Scale))
	}
	return NumericType(int(max(a.Scale, b.Scale)))
}

// WiderNumber returns the kind that two numbers are both converted to.
func WiderNumber(a, b Declared) Declared {
	low, high := min(a.Kind, b.Kind), max(a.Kind, b.Kind)
	switch {
	case low == Undeclared && high == Integer:
		return Declared{}
	case low == Undeclared && high == Numeric:
		return Declared{Kind: NumericOrFloat}
	}
	return Declared{Kind: high}
}

func MayBeNumber(e *Expr) bool { return e.Type == tNumber || e.Type == tAny }

// Declaration gives a function's declared type from its arguments.
type Declaration = func(args []*Expr) Declared

func Always(d Declared) Declaration { return func([]*Expr) Declared { return d } }

// MayBeLong reports whether a double precision may be unable to hold e.
func MayBeLong(e *Expr) bool {
	if e.IsConst() {
		return e.Value.IsNumeric() || e.Value.IsNumber() && math.Abs(e.Value.Float()) >= LargestExact
	}
	return MayBeNumber(e) && !e.Temporal && !e.IsCall("to_double") && !e.IsCall("as_double") && e.Declared.Kind != Real
}

// InDoubles is the Name of an operator of arithmetic whose result is declared a double precision.
const InDoubles = "float8"

// LargestExact is the size below which a float64 holds every whole number.
const LargestExact = 1 << 53

// RealWarning is for a result of type real, and for a sum of such.
const RealWarning = "a real is added up and returned with all the digits of a float64, where PostgreSQL keeps about 7: cast to float8 instead"

// HasReals reports whether d is real, or an array of those.
func (d Declared) HasReals() bool { return d.Kind == Real || d.ElementKind == Real }

// ScalesOfParts are the digits that extract gives after the point, for the parts that may have a fraction.
var ScalesOfParts = map[string]int{"epoch": 6, "second": 6, "millisecond": 3, "microsecond": 0}

var castsByDeclared = map[DeclaredKind]string{Numeric: "numeric", Real: "float4", Float: "float8", Date: "date", Timestamp: "timestamp", TimeOfDay: "time",
	UUID: "uuid", JSON: "json", JSONB: "jsonb"}

// TypeName returns the type that a cast to the kind names, or "" if there is none.
func (k DeclaredKind) TypeName() string { return castsByDeclared[k] }
