package functions

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// ToNumeric is a cast to numeric, which keeps 15 digits of a double precision and 6 of a real.
// ofFloats says that whole numbers are such too.
func ToNumeric(digits int, ofFloats bool) *sql.Function {
	return ToNumericIf(digits, ofFloats, value.Value.IsLongInteger)
}

// AnyToNumeric is the cast of a value that has no declared type.
var AnyToNumeric = ToNumeric(15, false)

func ToNumericIf(digits int, ofFloats bool, isInteger func(value.Value) bool) *sql.Function {
	return Converting(tNumber, alwaysNumeric, func(v value.Value) value.Value {
		switch {
		case v.Kind() == value.KindString:
			return sql.ParseExactly(v.Str())
		case v.IsNumber() && ofFloats || v.IsDouble() && !isInteger(v):
			return value.Numeric(numeric.FromFloat(v.Float(), digits))
		case v.IsDouble():
			return v.Canonical()
		}
		return ToNumber(v)
	})
}

// PostgreSQL takes a half to the even neighbour for double precision, and away from zero for numeric.
var NearestWhole, TruncatedWhole = ToWhole(math.RoundToEven, numeric.Nearest), ToWhole(math.Trunc, numeric.TowardZero)

// These only warn: 3 and 3.0 are one number, so a whole value is taken for an integer column's.
var (
	HalfOfWholes = &sql.Caveat{
		Name: "half_of_wholes", OnlyWarns: true,
		Applies: func(v, _ value.Value) bool {
			return v.Kind() == value.KindNumeric && math.Round(v.Float()) != math.RoundToEven(v.Float())
		},
		Sentence: "a half in %s was rounded away from zero, as PostgreSQL does for integer columns. To round to even, cast to float8",
	}
	LastDigitOfWholes = &sql.Caveat{
		Name: "whole_last_digit", OnlyWarns: true, Sentence: HalfOfWholes.Sentence,
		Applies: func(v, places value.Value) bool {
			return !v.IsDouble() && FloatToPlaces(value.Float(v.Float()), int(places.Int())) != DecimalToPlaces(v, int(places.Int()))
		},
	}
	PlacesOfWholes = &sql.Caveat{
		Name: "places_of_wholes", OnlyWarns: true,
		Applies:  func(v, _ value.Value) bool { return !v.IsNumber() || sql.TextOf(v) != sql.FloatText(v.Float(), 64) },
		Sentence: "%s was written with the places that PostgreSQL gives it for integer columns. To choose, use round(x::numeric, 2), or cast to float8",
	}
)

// A whole double precision is kept as an integer, and integers compare and add exactly. PostgreSQL
// instead converts an integer that meets a double precision, which rounds it past 2^53. So the
// planner does that wherever one side is declared a float. Fields alone never are: the contract
// keeps their integers exact.

// widening converts numbers to a kind of float, and leaves values of other types alone.
func widening(kind sql.DeclaredKind, round func(value.Value) float64) *sql.Function {
	return &sql.Function{Params: takes(tAny), Declares: sql.Always(sql.Declared{Kind: kind}), Eval: func(v, _, _ value.Value) value.Value {
		if !v.IsNumber() || v.Kind() == value.KindFloat {
			return v
		}
		return value.Float(round(v))
	}}
}

var (
	WidenToDouble = widening(sql.Float, value.Value.Float)
	WidenToReal   = widening(sql.Real, func(v value.Value) float64 { return float64(float32(v.Float())) })
)

// Equal numbers may have different forms, as 1.0 and 1.00 do, and a scan groups by encoded values.
// So a key that may have such is made canonical, and if its form matters the group keeps the least beside it.

var CanonicalNumber = &sql.Function{Params: takes(tAny), Eval: func(v, _, _ value.Value) value.Value { return v.Canonical() }}

// MayHavePlaces reports whether e, which is over events, may give a numeric with digits after its point.
func MayHavePlaces(e *sql.Expr) bool {
	switch {
	case e.IsConst():
		return e.Value.Scale() > 0
	case e.Type != tAny && !e.Declared.MayBeNumeric():
		return false
	case e.Op == sql.OpCall && e.Declared.MayBeNumeric():
		return !e.Fn.GivesWholes && e.Fn.Grid == nil && e.Name != "div"
	}
	return e.Op == sql.OpDiv || slices.ContainsFunc(e.Args, MayHavePlaces)
}

// IsShortestFloat reports whether text is f with an exponent and just enough digits, as programs write a large float.
func IsShortestFloat(text string, f float64) bool {
	mantissa, _, hasExponent := strings.Cut(strings.ToLower(strings.TrimSpace(text)), "e")
	return hasExponent && strings.HasPrefix(strconv.FormatFloat(f, 'e', -1, 64), mantissa+"e")
}

// IsKeptAsDigits reports whether an event would hold the number v as a string.
func IsKeptAsDigits(v value.Value) bool {
	return v.Kind() == value.KindBig && value.Order(v, value.Float(v.Float())) != 0
}
