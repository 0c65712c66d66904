package sql

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/substring"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

// Function is a scalar function. Expr.call sees to NULLs and wrong types, so
// Eval gets only values that match Params.
type Function struct {
	Params []value.Type // TypeAny accepts every type
	Result value.Type   // TypeAny: that of the arguments
	// ResultVaries says that a result of TypeAny may be of any type instead.
	ResultVaries bool
	// Captures stands for whatever decides the result besides the call's name and arguments.
	Captures string
	// PassesOn, if set, is the expression whose value the function unpacks.
	PassesOn *Expr
	Eval     EvalFunc
	// EvalChecked is in place of Eval where the result does not tell what went wrong.
	EvalChecked func(a, b, c value.Value) (value.Value, Problem)
	// EvalLazily is in place of Eval for a function that evaluates its one argument itself.
	EvalLazily func(arg *Expr, row []value.Value, w *Warnings, m *Meter) value.Value
	// Check, if set, returns the general warnings that a result calls for.
	Check ResultCheck
	// Declares, if set, gives the result's declared type.
	Declares Declaration
	// GivesWholes is in its place for floor and its like: see declaredOfWhole.
	GivesWholes bool
	// KeepsIntegers says that it takes one or two integers, cheaply, and then as a rule gives one: see ApplyToIntegers.
	KeepsIntegers bool
	// Caveat is set for a function that only warns.
	Caveat *Caveat
	// Optional are values for the last Params, where a call leaves them out.
	Optional []value.Value
	// AcceptsNull has Eval called even if an argument is NULL.
	AcceptsNull bool
	OnNull      nullMeaning
	// OverNumerics, if set, is the function for arguments that are numerics. It fails where there is no result.
	OverNumerics func(a, b numeric.Decimal) (numeric.Decimal, bool)
	// IsSeries says that its work grows with the square of its arguments' digits.
	IsSeries bool
	// PatternSteps, if set, is what each byte of the first argument may cost.
	PatternSteps *int
	// PatternWork is what each byte costs this function alone, and MatchLong, if set,
	// is Eval for a string so long that the meter must be asked along the way.
	PatternWork int
	MatchLong   func(s string, m *Meter) bool
	// Match, if set, is Eval for a function that only tests its first argument, a string.
	Match func(s string) bool
	// Sieve may rule out strings for which Match is false.
	Sieve substring.Sieve
	// PatternCost is what each byte costs a delete, if the function applies a regular expression.
	PatternCost int
	// CompilesEachRow says that its pattern is not a constant.
	// ParsesClasses adds that it is a regular expression, which may be refused for its ClassWork.
	CompilesEachRow, ParsesClasses bool
	// Grid, if set, gives the buckets in which a call on the event's time is constant.
	Grid func(call *Expr) Grid
	// Zone is set if the function converts times to or from a constant zone.
	Zone *zone.Zone
	// Rising says that the result never falls as the first argument, a time, rises.
	Rising bool
}

type EvalFunc = func(a, b, c value.Value) value.Value

// ResultCheck is given a function's first two arguments and its result, which is not NULL.
type ResultCheck = func(a, b, result value.Value) Warnings

// nullMeaning is what a function means when it returns NULL.
type nullMeaning uint8

const (
	NullIsOutOfRange nullMeaning = iota // raises the expression's warning
	NullIsPlain
	NullIsTooLarge // raises TooLarge
)

// Problem is what EvalChecked found wrong.
type Problem uint8

const (
	NoProblem       Problem = iota
	UnsuitableValue         // raises the expression's warning
	PastLimit               // raises TooLarge
)

func (e *Expr) call(a, b, c value.Value, w *Warnings, m *Meter) value.Value {
	f := e.Fn
	if !f.AcceptsNull {
		types := [3]value.Type{a.Type(), b.Type(), c.Type()}
		wrong := false
		for i, want := range f.Params {
			if types[i] == value.TypeAny {
				return value.Null
			}
			wrong = wrong || want != value.TypeAny && types[i] != want
		}
		if wrong {
			*w |= e.wrongArguments([3]value.Value{a, b, c})
			return value.Null
		}
	}
	if f.PatternSteps != nil && *f.PatternSteps*len(a.Str()) > MaxPatternWork {
		*w |= TooLarge
		return value.Null
	}
	if f.IsSeries && !m.Spend(seriesWork(a, b)) {
		*w |= TooLarge
		return value.Null
	}
	if f.ParsesClasses {
		if work := ClassWork(b.Str()); work > MaxClassWork || !m.Spend(work*WorkPerClassUnit) {
			*w |= TooLarge
			return value.Null
		}
	}
	if work := f.PatternWork * len(a.Str()); m != nil && (work > 0 || f.CompilesEachRow) {
		if f.MatchLong != nil && work*RegexpStepCost > longMatchWork {
			return m.read(value.Bool(f.MatchLong(a.Str(), m)), w)
		}
		if f.CompilesEachRow {
			work = compileSteps + len(a.Str())*len(b.Str())
		}
		unbreakable := f.PatternWork*len(a.Str()) > MaxUnbrokenPatternWork && !m.unbounded
		if unbreakable || !m.Spend(work*RegexpStepCost) {
			*w |= TooLarge
			return value.Null
		}
	}
	if bytes := len(a.Str()) + len(b.Str()); bytes >= longArgumentBytes && m != nil && f.takesApart() {
		done, ok := m.awaitScratch(bytes)
		if !ok {
			*w |= TooLarge
			return value.Null
		}
		defer done()
	}
	if f.EvalChecked != nil {
		v, found := f.EvalChecked(a, b, c)
		*w |= [...]Warnings{NoProblem: 0, UnsuitableValue: e.Warn, PastLimit: TooLarge}[found]
		if found == UnsuitableValue && f == NotDistinct {
			*w |= e.mismatch(a, b)
		}
		return f.checked(a, b, e.fit(v), w)
	}
	v := f.checked(a, b, e.fit(f.Eval(a, b, c)), w)
	if v.IsNull() {
		*w |= [...]Warnings{NullIsOutOfRange: e.Warn, NullIsPlain: 0, NullIsTooLarge: TooLarge}[f.OnNull]
	}
	return v
}

// takesApart is true of the functions over JSON, arrays and a pattern's matches, which hold several times their arguments.
func (f *Function) takesApart() bool { return f.EvalChecked != nil || f.PatternSteps != nil }

// checked returns the result, and raises the warnings that it calls for.
func (f *Function) checked(a, b, result value.Value, w *Warnings) value.Value {
	if f.Check != nil && !result.IsNull() {
		*w |= f.Check(a, b, result)
	}
	return result
}

// NotDistinct is never NULL. Values of different types are distinct, with a warning.
var NotDistinct = &Function{Params: takes(tAny, tAny), Result: tBool, AcceptsNull: true,
	EvalChecked: func(a, b, _ value.Value) (value.Value, Problem) {
		if a.IsNull() || b.IsNull() {
			return value.Bool(a.IsNull() && b.IsNull()), NoProblem
		}
		order, ok := value.Compare(a, b)
		if !ok {
			return value.Bool(false), UnsuitableValue
		}
		return value.Bool(order == 0), NoProblem
	}}

// ForNumerics returns f for a call that PostgreSQL may compute in numeric.
func (f *Function) ForNumerics(args []*Expr) *Function {
	made := *f
	made.IsSeries = true
	if slices.ContainsFunc(args, func(arg *Expr) bool { return !arg.DeclaredType().IsDecimal() }) {
		made.Declares = Always(Declared{Kind: NumericOrFloat})
	}
	made.Eval = func(a, b, c value.Value) value.Value {
		if a.IsDouble() || b.IsDouble() {
			v := f.Eval(value.Float(a.Float()), value.Float(b.Float()), c)
			if v.IsNull() {
				return v
			}
			return value.Double(v.Float())
		}
		d, ok := f.OverNumerics(a.Decimal(), cmp.Or(b, a).Decimal())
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

// Decimal returns a number as it is written: 0.1 is one tenth.
func Decimal(v value.Value) *big.Rat {
	if v.Kind() != value.KindFloat {
		return v.Rat()
	}
	return v.Decimal().Rat()
}

func TruncRat(r *big.Rat) *big.Int { return new(big.Int).Quo(r.Num(), r.Denom()) }

// RoundRat rounds halves away from zero.
func RoundRat(r *big.Rat) *big.Int {
	half := big.NewRat(int64(r.Sign()), 2)
	return TruncRat(half.Add(half, r))
}

// Short names for signatures.
const tAny, tBool, tNumber, tString, tTime, tInterval = value.TypeAny, value.TypeBool, value.TypeNumber, value.TypeString, value.TypeTime, value.TypeInterval

func takes(types ...value.Type) []value.Type { return types }
