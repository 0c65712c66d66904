package functions

import (
	"math"
	"math/big"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// IntegerDivision truncates toward zero.
var IntegerDivision = &sql.Function{Params: takes(tNumber, tNumber), Result: tNumber, Declares: AlwaysInteger, OnNull: sql.NullIsPlain, KeepsIntegers: true,
	Eval: func(a, b, _ value.Value) value.Value {
		switch {
		case b.IsZero():
			return value.Null
		case a.Kind() == value.KindInt && b.Kind() == value.KindInt && a.Int() != math.MinInt64:
			return value.Int(a.Int() / b.Int())
		}
		quotient := a.Rat()
		return sql.FromBig(sql.TruncRat(quotient.Quo(quotient, b.Rat())))
	}}

var Math = map[string]*sql.Function{
	"abs": {Params: takes(tNumber), Result: tNumber, Declares: LikeArgument, Eval: func(a, _, _ value.Value) value.Value {
		switch {
		case value.Order(a, value.Int(0)) >= 0:
			return a
		case a.IsDouble():
			return value.Double(-a.Float())
		case a.IsNumeric():
			return value.Numeric(a.Decimal().Neg())
		}
		return sql.Arithmetic(sql.OpSub, value.Int(0), a)
	}},
	"sign": {Params: takes(tNumber), Result: tNumber, GivesWholes: true, Eval: func(a, _, _ value.Value) value.Value {
		order, _ := value.Compare(a, value.Int(0))
		if a.IsDouble() {
			return value.Double(float64(order))
		}
		return value.Int(int64(order))
	}},
	"floor": ToWhole(math.Floor, numeric.Down),
	"ceil":  ToWhole(math.Ceil, numeric.Up),
	"round": ToPlaces(math.Round, numeric.Nearest, value.Value.IsLongInteger),
	"trunc": ToPlaces(math.Trunc, numeric.TowardZero, value.Value.IsLongInteger),
	"power": {Params: takes(tNumber, tNumber), Result: tNumber, Declares: NumericOrFloat(sql.ScaleUnknown), Eval: power, OverNumerics: numeric.Decimal.Pow},
	"div":   WholeQuotient(func(v value.Value) *big.Rat { return sql.AsExact(v).Rat() }, InRange),
	"log": {Params: takes(tNumber, tNumber), Result: tNumber, Declares: sql.Always(sql.NumericType(sql.ScaleUnknown)), Eval: func(base, x, _ value.Value) value.Value {
		if base.Float() <= 0 {
			return value.Null
		}
		return value.Float(logarithm(base.Float(), x.Float()))
	}, OverNumerics: func(base, x numeric.Decimal) (numeric.Decimal, bool) { return x.Log(base) }},
	"atan2": {Params: takes(tNumber, tNumber), Result: tNumber, Declares: alwaysFloat, Eval: func(y, x, _ value.Value) value.Value {
		return value.Float(math.Atan2(y.Float(), x.Float()))
	}},
	"pi":          {Result: tNumber, Declares: alwaysFloat, Eval: func(_, _, _ value.Value) value.Value { return value.Float(math.Pi) }},
	"log10":       overReals(func(x float64) float64 { return logarithm(10, x) }, func(x numeric.Decimal) (numeric.Decimal, bool) { return x.Log(numeric.New(10, 0)) }),
	"log2":        overFloats(math.Log2),
	"ln":          overReals(naturalLog, numeric.Decimal.Ln),
	"exp":         overReals(math.Exp, numeric.Decimal.Exp),
	"sqrt":        overReals(math.Sqrt, numeric.Decimal.Sqrt),
	"cbrt":        overFloats(math.Cbrt),
	"sin":         overFloats(math.Sin),
	"cos":         overFloats(math.Cos),
	"tan":         overFloats(math.Tan),
	"asin":        overFloats(math.Asin),
	"acos":        overFloats(math.Acos),
	"atan":        overFloats(math.Atan),
	"degrees":     overFloats(func(x float64) float64 { return x / (math.Pi / 180) }),
	"radians":     overFloats(func(x float64) float64 { return x * (math.Pi / 180) }),
	"sinh":        overFloats(math.Sinh),
	"cosh":        overFloats(math.Cosh),
	"tanh":        overFloats(math.Tanh),
	"asinh":       overFloats(math.Asinh),
	"acosh":       overFloats(math.Acosh),
	"atanh":       overFloats(math.Atanh),
	"lcm":         {Params: takes(tNumber, tNumber), Result: tNumber, Declares: AlwaysInteger, Eval: leastCommonMultiple},
	"cot":         overFloats(func(x float64) float64 { return 1 / math.Tan(x) }),
	"gcd":         overInts(func(a, b int64) int64 { return max(sql.GCD(a, b), -sql.GCD(a, b)) }),
	"shift_left":  shifting(func(n, by int64) value.Value { return sql.IntArithmetic(sql.OpMul, n, 1<<by) }),
	"shift_right": shifting(func(n, by int64) value.Value { return value.Int(n >> by) }),
	"bitand":      overInts(func(a, b int64) int64 { return a & b }),
	"bitor":       overInts(func(a, b int64) int64 { return a | b }),
	"bitxor":      overInts(func(a, b int64) int64 { return a ^ b }),
}

// InRange returns n exactly, or NULL past the largest float64.
func InRange(n *big.Int) value.Value {
	if sql.FromBig(n).IsNull() {
		return value.Null
	}
	return value.Big(n)
}

// WholeQuotient is div, for numbers that stand for what read returns.
func WholeQuotient(read func(value.Value) *big.Rat, result func(*big.Int) value.Value) *sql.Function {
	return &sql.Function{Params: takes(tNumber, tNumber), Result: tNumber, Declares: sql.Always(sql.NumericType(0)), OnNull: sql.NullIsPlain, KeepsIntegers: true, Eval: func(a, b, _ value.Value) value.Value {
		if b.IsZero() {
			return value.Null
		}
		// Every dialect reads a whole number of up to 15 digits as itself, and fractions cost fifty times as much.
		const short = 1e15 - 1
		if isWholeWithin(a, -short, short) && isWholeWithin(b, -short, short) {
			return value.Int(a.Int() / b.Int())
		}
		quotient := read(a)
		return result(sql.TruncRat(quotient.Quo(quotient, read(b))))
	}}
}

// overReals is overFloats for a function that PostgreSQL also has for numeric.
func overReals(f func(float64) float64, exact func(numeric.Decimal) (numeric.Decimal, bool)) *sql.Function {
	made := overFloats(f)
	made.Declares = NumericOrFloat(sql.ScaleUnknown)
	made.OverNumerics = func(x, _ numeric.Decimal) (numeric.Decimal, bool) { return exact(x) }
	return made
}

func overFloats(f func(float64) float64) *sql.Function {
	return &sql.Function{Params: takes(tNumber), Result: tNumber, Declares: alwaysFloat, Eval: func(a, _, _ value.Value) value.Value {
		return value.Float(f(a.Float()))
	}}
}

func overInts(f func(a, b int64) int64) *sql.Function {
	return &sql.Function{Params: takes(tNumber, tNumber), Result: tNumber, Declares: AlwaysInteger, KeepsIntegers: true, Eval: func(a, b, _ value.Value) value.Value {
		if a.Kind() != value.KindInt || b.Kind() != value.KindInt {
			return value.Null
		}
		return value.Int(f(a.Int(), b.Int()))
	}}
}

// shifting gives NULL where PostgreSQL's result would depend on the integer's width.
func shifting(shift func(n, by int64) value.Value) *sql.Function {
	return &sql.Function{Params: takes(tNumber, tNumber), Result: tNumber, Declares: AlwaysInteger, Eval: func(n, by, _ value.Value) value.Value {
		if n.Kind() != value.KindInt || !isWholeWithin(by, 0, 31) {
			return value.Null
		}
		result := shift(n.Int(), by.Int())
		if isWholeWithin(n, math.MinInt32, math.MaxInt32) && !isWholeWithin(result, math.MinInt32, math.MaxInt32) {
			return value.Null
		}
		return result
	}}
}

// ToWhole rounds a double precision by f, and a numeric in the given direction.
func ToWhole(f func(float64) float64, how numeric.Rounding) *sql.Function {
	return &sql.Function{Params: takes(tNumber), Result: tNumber, GivesWholes: true, Eval: func(a, _, _ value.Value) value.Value {
		switch {
		case a.IsDouble():
			return value.Double(f(a.Float()))
		case a.IsNumeric():
			return value.Numeric(a.Decimal().Round(0, how))
		}
		return a
	}}
}

// ToPlaces gives a numeric. It rounds a double precision as that is written:
// round(1.005, 2) is 1.01, though the float64 lies just below 1.005.
func ToPlaces(whole func(float64) float64, how numeric.Rounding, isInteger func(value.Value) bool) *sql.Function {
	eval := func(a, b, _ value.Value) value.Value {
		if b.Kind() != value.KindInt {
			return value.Null
		}
		places := int(max(-numeric.MaxScale, min(b.Int(), numeric.MaxScale)))
		if a.Kind() == value.KindFloat && places >= 0 && places <= 15 {
			// Away from a whole or a half, rounding errors can't change the outcome.
			scaled := float64(a.Float() * math.Pow10(places))
			if math.Abs(scaled) < 1e9 && math.Abs(math.Remainder(scaled, 0.5)) > 1e-5 {
				return value.Numeric(numeric.New(int64(whole(scaled)), places))
			}
		}
		return value.Numeric(sql.ExactIf(isInteger, a).Round(places, how))
	}
	return &sql.Function{Params: takes(tNumber, tNumber), Optional: []value.Value{value.Int(0)}, Result: tNumber, Declares: alwaysNumeric, Eval: eval}
}

func leastCommonMultiple(a, b, _ value.Value) value.Value {
	if a.Kind() != value.KindInt || b.Kind() != value.KindInt {
		return value.Null
	}
	if a.Int() == 0 {
		return a
	}
	multiple := sql.Arithmetic(sql.OpMul, value.Int(a.Int()/sql.GCD(a.Int(), b.Int())), b)
	return sql.FromBig(new(big.Int).Abs(multiple.Big()))
}

func power(base, exponent, _ value.Value) value.Value {
	approximate := value.Float(math.Pow(base.Float(), exponent.Float()))
	whole := base.Kind() != value.KindFloat && base.Kind() != value.KindNumeric && exponent.Kind() == value.KindInt
	if whole && !approximate.IsNull() && math.Abs(approximate.Float()) >= 1<<53 {
		return sql.FromBig(new(big.Int).Exp(base.Big(), exponent.Big(), nil))
	}
	return approximate
}

// naturalLog scales subnormal numbers up first, since math.Log is wrong for them on amd64.
func naturalLog(x float64) float64 {
	if x > 0 && x < 0x1p-1022 {
		return math.Log(x*0x1p54) - 54*math.Ln2
	}
	return math.Log(x)
}

// logarithm is exact at whole powers of the base, where floor(log(x)) is
// commonly used to make histogram buckets.
func logarithm(base, x float64) float64 {
	log := naturalLog(x) / naturalLog(base)
	nearest := math.Round(log)
	if math.Pow(base, nearest) == x || base == 10 && math.Abs(nearest) < 309 && math.Pow10(int(nearest)) == x && x > 0 {
		return nearest
	}
	return log
}
