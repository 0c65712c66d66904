package sql

import (
	"math"
	"math/big"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

var mathFunctions = map[string]*function{
	"abs": {params: takes(tNumber), result: tNumber, declares: likeArgument, eval: func(a, _, _ value.Value) value.Value {
		if a.Float() < 0 {
			return arithmetic(OpSub, value.Int(0), a)
		}
		return a
	}},
	"sign": {params: takes(tNumber), result: tNumber, declares: numericOrFloat(0), eval: func(a, _, _ value.Value) value.Value {
		order, _ := value.Compare(a, value.Int(0))
		return value.Int(int64(order))
	}},
	"floor": toWhole(math.Floor),
	"ceil":  toWhole(math.Ceil),
	"round": toPlaces(math.Round, roundRat),
	"trunc": toPlaces(math.Trunc, truncRat),
	"power": {params: takes(tNumber, tNumber), result: tNumber, declares: numericOrFloat(ScaleUnknown), eval: power},
	"div": {params: takes(tNumber, tNumber), result: tNumber, declares: always(numeric(0)), onNull: justNull, eval: func(a, b, _ value.Value) value.Value {
		if b == value.Int(0) {
			return value.Null
		}
		quotient := decimal(a)
		return fromBig(truncRat(quotient.Quo(quotient, decimal(b))))
	}},
	"log": {params: takes(tNumber, tNumber), result: tNumber, declares: always(numeric(ScaleUnknown)), eval: func(base, x, _ value.Value) value.Value {
		if base.Float() <= 0 {
			return value.Null
		}
		return value.Float(logarithm(base.Float(), x.Float()))
	}},
	"atan2": {params: takes(tNumber, tNumber), result: tNumber, declares: alwaysFloat, eval: func(y, x, _ value.Value) value.Value {
		return value.Float(math.Atan2(y.Float(), x.Float()))
	}},
	"pi":          {result: tNumber, declares: alwaysFloat, eval: func(_, _, _ value.Value) value.Value { return value.Float(math.Pi) }},
	"log10":       overReals(func(x float64) float64 { return logarithm(10, x) }),
	"log2":        overFloats(math.Log2),
	"ln":          overReals(naturalLog),
	"exp":         overReals(math.Exp),
	"sqrt":        overReals(math.Sqrt),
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

// overReals is overFloats for a function that PostgreSQL also has for numeric.
func overReals(f func(float64) float64) *function {
	made := overFloats(f)
	made.declares = numericOrFloat(ScaleUnknown)
	return made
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

func toWhole(f func(float64) float64) *function {
	return &function{params: takes(tNumber), result: tNumber, declares: numericOrFloat(0), eval: func(a, _, _ value.Value) value.Value {
		if a.Kind() != value.KindFloat {
			return a
		}
		return value.Float(f(a.Float()))
	}}
}

// toPlaces rounds the number as it is written, as PostgreSQL's numeric does:
// round(1.005, 2) is 1.01, though the float64 lies just below 1.005.
func toPlaces(whole func(float64) float64, exact func(*big.Rat) *big.Int) *function {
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
		scale := new(big.Rat).SetInt(new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(magnitude(places))), nil))
		if places < 0 {
			scale.Inv(scale)
		}
		r := decimal(a)
		r.SetInt(exact(r.Mul(r, scale))).Quo(r, scale)
		if a.Kind() == value.KindFloat {
			f, _ := r.Float64()
			return value.Float(f)
		}
		return fromRat(r)
	}
	declares := func(args []*Expr) Declared {
		places := args[1].Value
		if places.Kind() != value.KindInt {
			return numeric(ScaleUnknown)
		}
		return numeric(int(max(0, min(places.Int(), maxScale+1))))
	}
	return &function{params: takes(tNumber, tNumber), optional: []value.Value{value.Int(0)}, result: tNumber, declares: declares, eval: eval}
}

// decimal returns a number as it is written: 0.1 is one tenth.
func decimal(v value.Value) *big.Rat {
	if v.Kind() != value.KindFloat {
		return v.Rat()
	}
	r, _ := new(big.Rat).SetString(strconv.FormatFloat(v.Float(), 'e', -1, 64))
	return r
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
	whole := base.Kind() != value.KindFloat && exponent.Kind() == value.KindInt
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
