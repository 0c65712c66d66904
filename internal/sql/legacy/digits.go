package legacy

import (
	"cmp"
	"math/big"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// In a stored delete of DialectDecimal, whatever consumes arithmetic is computed a second time,
// with math/big, for just the events where the first time may have rounded.

// maxExactScale is the most digits after its point that a string may have. With more it is out of range.
const maxExactScale = 1100

// withAllDigits passes on its argument, whose value is computed by evalWithAllDigits.
var withAllDigits = &sql.Function{Params: takes(tAny), AcceptsNull: true, EvalLazily: evalWithAllDigits}

// evalWithAllDigits computes e in float64, if e checks its own result and nothing may have been rounded.
func evalWithAllDigits(e *sql.Expr, row []value.Value, w *sql.Warnings, m *sql.Meter) value.Value {
	var raised sql.Warnings
	v := m.Eval(e, row, &raised)
	if e.Legacy.CheckDecision == nil || raised&sql.RoundedDecimal != 0 || slices.ContainsFunc(e.Slots, func(slot int) bool { return hasNoCapacityForFraction(row[slot]) }) {
		v = exactRun{row: row, w: &raised, m: m}.consume(e)
	}
	*w |= raised &^ sql.RoundedDecimal
	return v
}

// hasNoCapacityForFraction reports whether v is an integer of more than the 15 digits that a float64 always keeps.
func hasNoCapacityForFraction(v value.Value) bool {
	return v.Kind() == value.KindInt && sql.Magnitude(v.Int()) >= 1e15
}

// exactValue is a bigint or a numeric if rat is set. Otherwise it is other, where a number is a double precision.
type exactValue struct {
	rat   *big.Rat
	other value.Value
	// isNumeric is unset for a bigint, and for a quotient of those. A numeric has scale digits after its point.
	isNumeric bool
	scale     int
}

func placesOf(r *big.Rat) int {
	places, _ := r.FloatPrec()
	return places
}

func exactValueOf(v value.Value, d sql.Declared) exactValue {
	if v.IsNumber() && !d.IsFloat() && (v.Kind() != value.KindFloat || d.IsDecimal()) {
		r := sql.Decimal(v)
		return exactValue{rat: r, isNumeric: d.Kind == sql.Numeric, scale: max(int(d.Scale), placesOf(r))}
	}
	return exactValue{other: v}
}

func (x exactValue) isNull() bool   { return x.rat == nil && x.other.IsNull() }
func (x exactValue) isNumber() bool { return x.rat != nil || x.other.IsNumber() }

// rounded returns the nearest value that an event could hold.
func (x exactValue) rounded() value.Value {
	switch {
	case x.rat == nil:
		return x.other
	case x.rat.IsInt() && x.rat.Num().IsInt64():
		return value.Int(x.rat.Num().Int64())
	}
	f, _ := x.rat.Float64()
	return value.Float(f)
}

// compare is for two numbers. Beside a double precision, a numeric is rounded.
func (x exactValue) compare(y exactValue) int {
	if x.rat != nil && y.rat != nil {
		return x.rat.Cmp(y.rat)
	}
	return cmp.Compare(x.rounded().Float(), y.rounded().Float())
}

// exactRun evaluates expressions over one event, with all their digits.
type exactRun struct {
	row []value.Value
	w   *sql.Warnings
	m   *sql.Meter
}

// consume computes an expression whose arguments may be inexact, but whose result is not.
func (r exactRun) consume(e *sql.Expr) value.Value {
	args := r.values(e.Args)
	x := args[0]
	if e.Op == sql.OpByType && x.isNumber() {
		e = e.For(tNumber)
		copy(args[1:], r.values(e.Args[1:]))
	}
	switch {
	case !x.isNumber():
	case e.Op == sql.OpIn:
		result := value.Bool(false)
		for _, member := range args[1:] {
			if !member.isNumber() {
				result = value.Null
			} else if x.compare(member) == 0 {
				return value.Bool(true)
			}
		}
		return result
	case e.Op >= sql.OpEq && e.Op <= sql.OpGe && args[1].isNumber():
		return value.Bool(e.Op.Holds(x.compare(args[1])))
	case e.IsCall("not_distinct") && args[1].isNumber():
		return value.Bool(x.compare(args[1]) == 0)
	case e.IsCall("numeric_to_text") && x.rat != nil:
		return value.String(x.rat.FloatString(max(placesOf(x.rat), int(e.Args[1].Value.Int()))))
	case e.IsCall("to_string") && x.rat != nil:
		return value.String(x.rat.FloatString(placesOf(x.rat)))
	}
	return r.applyToRounded(e, args)
}

func (r exactRun) values(exprs []*sql.Expr) []exactValue {
	values := make([]exactValue, len(exprs))
	for i, e := range exprs {
		values[i] = r.value(e)
	}
	return values
}

// applyToRounded computes e in the usual way, from arguments that are rounded only now.
func (r exactRun) applyToRounded(e *sql.Expr, args []exactValue) value.Value {
	over := *e
	over.Legacy.CheckDecision = nil
	over.Args = make([]*sql.Expr, len(args))
	for i, arg := range args {
		over.Args[i] = &sql.Expr{Op: sql.OpConst, Value: arg.rounded()}
	}
	return r.m.Eval(&over, nil, r.w)
}

func passesOnExactly(e *sql.Expr) bool {
	return e.Op == sql.OpCase || e.Op == sql.OpCoalesce || e.IsCall("greatest") || e.IsCall("least") || e.IsCall("to_numeric") || e.IsCall("real_to_numeric")
}

func (r exactRun) value(e *sql.Expr) exactValue {
	switch {
	case widensRounded(e):
		return exactValue{other: r.applyToRounded(e, r.values(e.Args))}
	case !sql.MayBeNumber(e) || e.Declared.IsFloat():
	case e.IsConst() && sql.MayBeLong(e):
		return exactValueOf(e.Value, e.Declared) // An integer past int64 is the nearest float64, as in an event.
	case e.Op == sql.OpCase:
		args := e.Args
		for len(args) > 1 && !r.m.Eval(args[0], r.row, r.w).Bool() {
			args = args[2:]
		}
		return r.value(args[min(1, len(args)-1)])
	case e.Op == sql.OpCoalesce:
		for _, arg := range e.Args {
			if x := r.value(arg); !x.isNull() {
				return x
			}
		}
		return exactValue{}
	case e.IsCall("greatest") || e.IsCall("least"):
		x, y := r.value(e.Args[0]), r.value(e.Args[1])
		order := value.Order(x.rounded(), y.rounded())
		if x.isNumber() && y.isNumber() {
			order = x.compare(y)
		}
		if x.isNull() || !y.isNull() && (order < 0) == e.IsCall("greatest") {
			return y
		}
		return x
	case e.Op == sql.OpCall && e.Fn.Caveat != nil:
		return r.value(e.Args[0])
	case e.IsCall("to_numeric"):
		return r.toNumeric(e, r.value(e.Args[0]))
	case e.IsCall("extract_epoch"):
		if t := r.m.Eval(e.Args[0], r.row, r.w); t.Kind() == value.KindTime {
			return exactValue{rat: big.NewRat(t.Nanos(), value.Second), isNumeric: true, scale: sql.ScalesOfParts["epoch"]}
		}
		return exactValue{}
	case exactOperator(e) != nil:
		return r.operate(e, r.values(e.Args))
	}
	return exactValueOf(r.m.Eval(e, r.row, r.w), e.DeclaredType())
}

func (r exactRun) toNumeric(e *sql.Expr, x exactValue) exactValue {
	if x.rat != nil {
		x.isNumeric = true
		return x
	}
	v := r.applyToRounded(e, []exactValue{x})
	if x.other.Kind() != value.KindString || v.IsNull() {
		return exactValueOf(v, e.Declared)
	}
	text := strings.TrimSpace(x.other.Str())
	x = exactValue{rat: sql.Decimal(v), isNumeric: true, scale: sql.ScaleOfLiteral(text)}
	if x.scale > maxExactScale {
		return exactValue{}
	}
	if losesDigits(text, v) {
		x.rat.SetString(text)
	}
	return x
}

func (r exactRun) operate(e *sql.Expr, args []exactValue) exactValue {
	if x, y := args[0], args[len(args)-1]; x.rat != nil && y.rat != nil {
		result := exactValue{isNumeric: x.isNumeric || y.isNumeric || e.Op == sql.OpCall && e.Declared.Kind == sql.Numeric, scale: max(x.scale, y.scale)}
		operate := exactOperator(e)
		switch op := arithmeticOp(e); {
		case op == sql.OpMul:
			result.scale = x.scale + y.scale
		case op == sql.OpDiv && result.isNumeric && y.rat.Sign() != 0:
			result.scale = min(max(result.scale, scaleOfQuotient(x.rat, y.rat)), maxExactScale)
			operate = func(a, b *big.Rat) *big.Rat {
				return exactToPlaces(sql.RoundRat)(a.Quo(a, b), b.SetInt64(int64(result.scale)))
			}
		case e.IsCall("round") || e.IsCall("trunc"):
			result.scale = int(max(0, min(y.rounded().Float(), maxExactScale)))
		case op == sql.OpCall && !e.IsCall("abs") && !e.IsCall("as_number"):
			result.scale = 0
		}
		result.rat = operate(x.rat, y.rat)
		return result
	}
	if e.Op != sql.OpCall && args[0].isNumber() && args[1].isNumber() {
		return exactValue{other: value.Float(sql.FloatArithmetic(e.Op, args[0].rounded().Float(), args[1].rounded().Float()))}
	}
	v := r.applyToRounded(e, args)
	if e.Declared.IsDecimal() {
		return exactValueOf(v, e.Declared)
	}
	return exactValue{other: v}
}

// exactFunc is given a function's first and last arguments, which it may overwrite. It returns nil for NULL.
type exactFunc = func(a, b *big.Rat) *big.Rat

// scaleOfQuotient is PostgreSQL's choice of places for 16 significant digits. It counts in base 10000.
func scaleOfQuotient(a, b *big.Rat) int {
	leading := func(r *big.Rat) (weight int, digit int64) {
		base, rest := big.NewRat(10000, 1), new(big.Rat).Abs(r)
		weight = (rest.Num().BitLen() - rest.Denom().BitLen()) * 1000 / 13288 // an estimate
		power := new(big.Rat).SetInt(new(big.Int).Exp(base.Num(), big.NewInt(int64(max(weight, -weight))), nil))
		if weight > 0 {
			power.Inv(power)
		}
		for rest.Mul(rest, power); rest.Cmp(base) >= 0; weight++ {
			rest.Quo(rest, base)
		}
		for ; rest.Sign() != 0 && rest.Num().Cmp(rest.Denom()) < 0; weight-- {
			rest.Mul(rest, base)
		}
		return weight, sql.TruncRat(rest).Int64()
	}
	aWeight, aDigit := leading(a)
	bWeight, bDigit := leading(b)
	if aDigit <= bDigit {
		aWeight--
	}
	return 16 - 4*(aWeight-bWeight)
}

// arithmeticOp is e.Op, but for a function that stands for an operator, that operator.
func arithmeticOp(e *sql.Expr) sql.Op {
	if i := slices.Index(sql.DecimalNames[sql.OpAdd:], e.Name); i >= 0 && e.Op == sql.OpCall {
		return sql.OpAdd + sql.Op(i)
	}
	if e.IsCall("field_modulo") {
		return sql.OpMod
	}
	return e.Op
}

// exactOperator returns what e does to rational numbers, or nil if that is not known.
func exactOperator(e *sql.Expr) exactFunc {
	switch op := arithmeticOp(e); {
	case op >= sql.OpAdd && op <= sql.OpMod:
		return exactArithmetic(op)
	case op == sql.OpCall:
		return exactCalls[e.Name]
	}
	return nil
}

func exactArithmetic(op sql.Op) exactFunc {
	return func(a, b *big.Rat) *big.Rat {
		switch {
		case op >= sql.OpDiv && b.Sign() == 0:
			return nil
		case op == sql.OpMod:
			return b.Mul(b, sql.FractionOf(a.Quo(a, b)))
		}
		return exactly(op, a, b)
	}
}

var exactCalls = map[string]exactFunc{
	"as_number": func(a, _ *big.Rat) *big.Rat { return a },
	"abs":       func(a, _ *big.Rat) *big.Rat { return a.Abs(a) },
	"sign":      func(a, _ *big.Rat) *big.Rat { return a.SetInt64(int64(a.Sign())) },
	"floor":     func(a, _ *big.Rat) *big.Rat { return floorRat(a) },
	"ceil":      func(a, _ *big.Rat) *big.Rat { return a.Neg(floorRat(a.Neg(a))) },
	"round":     exactToPlaces(sql.RoundRat),
	"trunc":     exactToPlaces(sql.TruncRat),
	"round_even": func(a, _ *big.Rat) *big.Rat {
		whole := sql.RoundRat(a)
		if whole.Bit(0) == 1 && a.Denom().Cmp(big.NewInt(2)) == 0 {
			whole = sql.TruncRat(a)
		}
		return a.SetInt(whole)
	},
	"div":              exactWholeQuotient,
	"integer_division": exactWholeQuotient,
}

func floorRat(a *big.Rat) *big.Rat { return a.SetInt(new(big.Int).Div(a.Num(), a.Denom())) }

func exactWholeQuotient(a, b *big.Rat) *big.Rat {
	if b.Sign() == 0 {
		return nil
	}
	return a.SetInt(sql.TruncRat(a.Quo(a, b)))
}

func exactToPlaces(whole func(*big.Rat) *big.Int) exactFunc {
	return func(a, places *big.Rat) *big.Rat {
		if !places.IsInt() || !places.Num().IsInt64() {
			return nil
		}
		n := places.Num().Int64()
		scale := new(big.Rat).SetInt(new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(min(sql.Magnitude(n), maxExactScale))), nil))
		if n < 0 {
			scale.Inv(scale)
		}
		return a.SetInt(whole(a.Mul(a, scale))).Quo(a, scale)
	}
}
