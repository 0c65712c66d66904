package legacy

import (
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// FloatingDialect holds, by the name given to builder.call, the functions that DialectNumeric changed.
var FloatingDialect = map[string]*sql.Function{
	"round":           floatingToPlaces(math.Round, sql.RoundRat),
	"trunc":           floatingToPlaces(math.Trunc, sql.TruncRat),
	"div":             functions.WholeQuotient(sql.Decimal, sql.FromBig),
	"to_numeric":      floatingToNumeric(15),
	"real_to_numeric": floatingToNumeric(6),
}

var FloatingJSONToNumber = &sql.Function{Params: takes(tAny), Result: tNumber, Eval: functions.Casts[tNumber].Eval, Check: checkReadDigits}

// FloatingToText writes a number with at least so many digits after its point.
var FloatingToText = &sql.Function{Params: takes(tNumber, tNumber), Result: tString,
	Check: func(v, scale, text value.Value) sql.Warnings {
		return CheckWrittenDigits(int(scale.Int()))(v, scale, text)
	},
	Eval: func(v, scale, _ value.Value) value.Value {
		d := v.Decimal()
		return value.String(d.Round(max(d.Scale(), int(scale.Int())), numeric.Nearest).String())
	}}

// ExactlyWhole returns the int64 that text spells, as 9007199254740993.0 and 1e18 do, or else v,
// which is the float64 nearest to it.
func ExactlyWhole(text string, v value.Value) value.Value {
	size := math.Abs(v.Float())
	if !v.IsNumber() || size < sql.LargestExact || size > 0x1p63 {
		return v
	}
	if functions.IsShortestFloat(text, v.Float()) {
		return v
	}
	written, ok := new(big.Rat).SetString(strings.TrimSpace(text))
	if ok && written.IsInt() && written.Num().IsInt64() {
		return value.Int(written.Num().Int64())
	}
	return v
}

var IsFraction = &sql.Function{Params: takes(tAny), Result: tBool,
	Eval: func(v, _, _ value.Value) value.Value { return value.Bool(v.Kind() == value.KindFloat) }}

// OriginalDialect holds, by the name given to builder.call, the earlier
// definition of each function whose results have changed since DialectOriginal.
var OriginalDialect = map[string]*sql.Function{}

// ExactDialect is the same for DialectExact.
var ExactDialect = map[string]*sql.Function{}

// floatingToNumeric is a cast to numeric, which keeps 15 digits of a double precision and 6 of a real.
func floatingToNumeric(digits int) *sql.Function {
	f := functions.Converting(tNumber, sql.Always(sql.NumericType(sql.ScaleAsWritten)), func(v value.Value) value.Value {
		if v.Kind() != value.KindFloat {
			return functions.ToNumber(v)
		}
		rounded, _ := strconv.ParseFloat(strconv.FormatFloat(v.Float(), 'e', digits-1, 64), 64)
		return value.Float(rounded)
	})
	f.Check = checkReadDigits
	return f
}

// FieldModulo is a field modulo a numeric. PostgreSQL has % only for integers and numerics, so a whole value is divided exactly.
var FieldModulo = &sql.Function{Params: takes(tNumber, tNumber), Result: tNumber, Declares: sql.Always(sql.Declared{Kind: sql.NumericOrFloat}),
	Eval: func(a, b, _ value.Value) value.Value {
		if a.Kind() == value.KindFloat {
			return sql.Arithmetic(sql.OpMod, a, b)
		}
		return decimalArithmetic(sql.OpMod, a, b)
	}}

// floatingToPlaces rounds the number as it is written, as PostgreSQL's numeric does:
// round(1.005, 2) is 1.01, though the float64 lies just below 1.005.
func floatingToPlaces(whole func(float64) float64, exact func(*big.Rat) *big.Int) *sql.Function {
	eval := func(a, b, _ value.Value) value.Value {
		if b.Kind() != value.KindInt {
			return value.Null
		}
		places := max(-400, min(b.Int(), 400))
		if a.Kind() != value.KindFloat && places >= 0 {
			return a
		}
		if places == 0 {
			return value.Float(whole(a.Float()))
		}
		if places > 0 && places <= 15 {
			// Away from a whole or a half, rounding errors can't change the outcome.
			scale := math.Pow10(int(places))
			scaled := float64(a.Float() * scale)
			if math.Abs(scaled) < 1e9 && math.Abs(math.Remainder(scaled, 0.5)) > 1e-5 {
				return value.Float(whole(scaled) / scale)
			}
		}
		scale := new(big.Rat).SetInt(new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(sql.Magnitude(places))), nil))
		if places < 0 {
			scale.Inv(scale)
		}
		r := sql.Decimal(a)
		r.SetInt(exact(r.Mul(r, scale))).Quo(r, scale)
		if a.Kind() == value.KindFloat {
			f, _ := r.Float64()
			return value.Float(f)
		}
		return sql.FromRat(r)
	}
	declares := func(args []*sql.Expr) sql.Declared {
		places := args[1].Value
		if places.Kind() != value.KindInt {
			return sql.NumericType(sql.ScaleUnknown)
		}
		return sql.NumericType(int(max(0, min(places.Int(), sql.MaxScale+1))))
	}
	return &sql.Function{Params: takes(tNumber, tNumber), Optional: []value.Value{value.Int(0)}, Result: tNumber, Declares: declares, Eval: eval}
}

// checkReadDigits is the check of a cast to numeric.
func checkReadDigits(from, _, result value.Value) sql.Warnings {
	return sql.RoundedDecimal.When(from.Kind() == value.KindString && losesDigits(from.Str(), result))
}

// CheckWrittenDigits is the check of a function that writes a numeric with so many places.
func CheckWrittenDigits(places int) sql.ResultCheck {
	return func(v, _, _ value.Value) sql.Warnings {
		isExactInteger := places == 0 && v.Kind() != value.KindFloat
		return sql.RoundedDecimal.When(!isExactInteger && math.Abs(v.Float())*math.Pow10(places) >= sql.LargestExact)
	}
}

// These are the casts and functions whose results have changed since
// DialectOriginal, as they were then. Stored deletes depend on them.
func init() {
	OriginalDialect["to_string"] = functions.Writing(tAny, originalText)
	OriginalDialect["concat"] = functions.Concatenating(originalText)
	OriginalDialect["to_interval"] = functions.Converting(tInterval, nil, func(v value.Value) value.Value {
		return sql.FromText(v, tInterval, func(s string) value.Value { return sql.ReadInterval(s, sql.DialectOriginal) })
	})
	ExactDialect["to_interval"] = functions.Converting(tInterval, nil, func(v value.Value) value.Value {
		return sql.FromText(v, tInterval, func(s string) value.Value { return sql.ReadInterval(s, sql.DialectExact) })
	})
	for _, unit := range []string{"day", "hour"} {
		current := functions.IntervalParts[unit]
		OriginalDialect["extract_interval_"+unit] = &sql.Function{Params: current.Params, Result: current.Result,
			Eval: func(v, b, c value.Value) value.Value { return current.Eval(withWholeDays(v), b, c) }}
	}
}

// withWholeDays has every 24 hours of an interval written as a day.
func withWholeDays(v value.Value) value.Value { return value.Interval(v.Months(), v.Nanos()) }

// originalText writes times in RFC 3339, and intervals with whole days and no plus signs.
func originalText(v value.Value) string {
	if v.Kind() == value.KindInterval {
		return strings.ReplaceAll(withWholeDays(v).String(), "+", "")
	}
	return v.String()
}

// TextualDialect has what some functions were before DialectTyped, when no integer past uint64 was exact.
var TextualDialect = map[*sql.Function]*sql.Function{
	functions.Math["round"]: functions.ToPlaces(math.Round, numeric.Nearest, sql.IsUint64),
	functions.Math["trunc"]: functions.ToPlaces(math.Trunc, numeric.TowardZero, sql.IsUint64),
	functions.Math["div"]:   functions.WholeQuotient(func(v value.Value) *big.Rat { return sql.ExactIf(sql.IsUint64, v).Rat() }, functions.InRange),
	functions.AnyToNumeric:  functions.ToNumericIf(15, false, sql.IsUint64),
}
