package sql

import (
	"cmp"
	"math"
	"math/big"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/numeric"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

var mathFunctions = map[string]*function{
	"abs": {params: takes(tNumber), result: tNumber, declares: likeArgument, eval: func(a, _, _ value.Value) value.Value {
		switch {
		case value.Order(a, value.Int(0)) >= 0:
			return a
		case a.IsDouble():
			return value.Double(-a.Float())
		case a.IsNumeric():
			return value.Numeric(a.Decimal().Neg())
		}
		return arithmetic(OpSub, value.Int(0), a)
	}},
	"sign": {params: takes(tNumber), result: tNumber, givesWholes: true, eval: func(a, _, _ value.Value) value.Value {
		order, _ := value.Compare(a, value.Int(0))
		if a.IsDouble() {
			return value.Double(float64(order))
		}
		return value.Int(int64(order))
	}},
	"floor": toWhole(math.Floor, numeric.Down),
	"ceil":  toWhole(math.Ceil, numeric.Up),
	"round": toPlaces(math.Round, numeric.Nearest),
	"trunc": toPlaces(math.Trunc, numeric.TowardZero),
	"power": {params: takes(tNumber, tNumber), result: tNumber, declares: numericOrFloat(ScaleUnknown), eval: power, overNumerics: numeric.Decimal.Pow},
	"div":   wholeQuotient(func(v value.Value) *big.Rat { return asExact(v).Rat() }),
	"log": {params: takes(tNumber, tNumber), result: tNumber, declares: always(numericType(ScaleUnknown)), eval: func(base, x, _ value.Value) value.Value {
		if base.Float() <= 0 {
			return value.Null
		}
		return value.Float(logarithm(base.Float(), x.Float()))
	}, overNumerics: func(base, x numeric.Decimal) (numeric.Decimal, bool) { return x.Log(base) }},
	"atan2": {params: takes(tNumber, tNumber), result: tNumber, declares: alwaysFloat, eval: func(y, x, _ value.Value) value.Value {
		return value.Float(math.Atan2(y.Float(), x.Float()))
	}},
	"pi":          {result: tNumber, declares: alwaysFloat, eval: func(_, _, _ value.Value) value.Value { return value.Float(math.Pi) }},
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
	"lcm":         {params: takes(tNumber, tNumber), result: tNumber, declares: alwaysInteger, eval: leastCommonMultiple},
	"cot":         overFloats(func(x float64) float64 { return 1 / math.Tan(x) }),
	"gcd":         overInts(func(a, b int64) int64 { return max(gcd(a, b), -gcd(a, b)) }),
	"shift_left":  shifting(func(n, by int64) value.Value { return intArithmetic(OpMul, n, 1<<by) }),
	"shift_right": shifting(func(n, by int64) value.Value { return value.Int(n >> by) }),
	"bitand":      overInts(func(a, b int64) int64 { return a & b }),
	"bitor":       overInts(func(a, b int64) int64 { return a | b }),
	"bitxor":      overInts(func(a, b int64) int64 { return a ^ b }),
}

// wholeQuotient is div, for numbers that stand for what read returns.
func wholeQuotient(read func(value.Value) *big.Rat) *function {
	return &function{params: takes(tNumber, tNumber), result: tNumber, declares: always(numericType(0)), onNull: justNull, eval: func(a, b, _ value.Value) value.Value {
		if b.IsZero() {
			return value.Null
		}
		quotient := read(a)
		return fromBig(truncRat(quotient.Quo(quotient, read(b))))
	}}
}

// overReals is overFloats for a function that PostgreSQL also has for numeric.
func overReals(f func(float64) float64, exact func(numeric.Decimal) (numeric.Decimal, bool)) *function {
	made := overFloats(f)
	made.declares = numericOrFloat(ScaleUnknown)
	made.overNumerics = func(x, _ numeric.Decimal) (numeric.Decimal, bool) { return exact(x) }
	return made
}

// forNumerics returns f for a call that PostgreSQL may compute in numeric.
func (f *function) forNumerics(args []*Expr) *function {
	made := *f
	made.isSeries = true
	if slices.ContainsFunc(args, func(arg *Expr) bool { return !arg.declared().isDecimal() }) {
		made.declares = always(Declared{Kind: NumericOrFloat})
	}
	made.eval = func(a, b, c value.Value) value.Value {
		if a.IsDouble() || b.IsDouble() {
			v := f.eval(value.Float(a.Float()), value.Float(b.Float()), c)
			if v.IsNull() {
				return v
			}
			return value.Double(v.Float())
		}
		d, ok := f.overNumerics(a.Decimal(), cmp.Or(b, a).Decimal())
		if !ok {
			return value.Null
		}
		return value.Numeric(d)
	}
	return &made
}

// seriesWork is what such a call costs.
func seriesWork(a, b value.Value) int {
	digits := 32 + a.Scale() + b.Scale() + 2*(len(a.Str())+len(b.Str()))
	return 4 * digits * digits
}

func overFloats(f func(float64) float64) *function {
	return &function{params: takes(tNumber), result: tNumber, declares: alwaysFloat, eval: func(a, _, _ value.Value) value.Value {
		return value.Float(f(a.Float()))
	}}
}

func overInts(f func(a, b int64) int64) *function {
	return &function{params: takes(tNumber, tNumber), result: tNumber, declares: alwaysInteger, eval: func(a, b, _ value.Value) value.Value {
		if a.Kind() != value.KindInt || b.Kind() != value.KindInt {
			return value.Null
		}
		return value.Int(f(a.Int(), b.Int()))
	}}
}

// shifting gives NULL where PostgreSQL's result would depend on the integer's width.
func shifting(shift func(n, by int64) value.Value) *function {
	return &function{params: takes(tNumber, tNumber), result: tNumber, declares: alwaysInteger, eval: func(n, by, _ value.Value) value.Value {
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

// toWhole rounds a double precision by f, and a numeric in the given direction.
func toWhole(f func(float64) float64, how numeric.Rounding) *function {
	return &function{params: takes(tNumber), result: tNumber, givesWholes: true, eval: func(a, _, _ value.Value) value.Value {
		switch {
		case a.IsDouble():
			return value.Double(f(a.Float()))
		case a.IsNumeric():
			return value.Numeric(a.Decimal().Round(0, how))
		}
		return a
	}}
}

// toPlaces gives a numeric. It rounds a double precision as that is written:
// round(1.005, 2) is 1.01, though the float64 lies just below 1.005.
func toPlaces(whole func(float64) float64, how numeric.Rounding) *function {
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
		return value.Numeric(asExact(a).Round(places, how))
	}
	return &function{params: takes(tNumber, tNumber), optional: []value.Value{value.Int(0)}, result: tNumber, declares: alwaysNumeric, eval: eval}
}

// decimal returns a number as it is written: 0.1 is one tenth.
func decimal(v value.Value) *big.Rat {
	if v.Kind() != value.KindFloat {
		return v.Rat()
	}
	return v.Decimal().Rat()
}

func truncRat(r *big.Rat) *big.Int { return new(big.Int).Quo(r.Num(), r.Denom()) }

// roundRat rounds halves away from zero.
func roundRat(r *big.Rat) *big.Int {
	half := big.NewRat(int64(r.Sign()), 2)
	return truncRat(half.Add(half, r))
}

func leastCommonMultiple(a, b, _ value.Value) value.Value {
	if a.Kind() != value.KindInt || b.Kind() != value.KindInt {
		return value.Null
	}
	if a.Int() == 0 {
		return a
	}
	multiple := arithmetic(OpMul, value.Int(a.Int()/gcd(a.Int(), b.Int())), b)
	return fromBig(new(big.Int).Abs(multiple.Big()))
}

func power(base, exponent, _ value.Value) value.Value {
	approximate := value.Float(math.Pow(base.Float(), exponent.Float()))
	whole := base.Kind() != value.KindFloat && base.Kind() != value.KindNumeric && exponent.Kind() == value.KindInt
	if whole && !approximate.IsNull() && math.Abs(approximate.Float()) >= 1<<53 {
		return fromBig(new(big.Int).Exp(base.Big(), exponent.Big(), nil))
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
