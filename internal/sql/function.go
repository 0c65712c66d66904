package sql

import (
	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

// Short names for the tables of functions.
const (
	tAny      = value.TypeAny
	tBool     = value.TypeBool
	tNumber   = value.TypeNumber
	tString   = value.TypeString
	tTime     = value.TypeTime
	tInterval = value.TypeInterval
)

func takes(types ...value.Type) []value.Type { return types }

// function is a scalar function. Expr.call sees to NULLs and wrong types, so
// eval gets only values that match params.
type function struct {
	params []value.Type // TypeAny accepts every type
	result value.Type   // TypeAny: that of the arguments
	// resultVaries says that a result of TypeAny may be of any type instead.
	resultVaries bool
	// passesOn, if set, is the expression whose value the function unpacks.
	passesOn *Expr
	eval     evalFunc
	// evalChecked is in place of eval where the result does not tell what went wrong.
	evalChecked func(a, b, c value.Value) (value.Value, problem)
	// check, if set, returns the general warnings that a result calls for.
	check resultCheck
	// declares, if set, gives the result's declared type.
	declares declaration
	// givesWholes is in its place for floor and its like: see declaredOfWhole.
	givesWholes bool
	// caveat is set for a function that only warns.
	caveat *caveat
	// optional are values for the last params, where a call leaves them out.
	optional []value.Value
	// acceptsNull has eval called even if an argument is NULL.
	acceptsNull bool
	onNull      nullMeaning
	// overNumerics, if set, is the function for arguments that are numerics. It fails where there is no result.
	overNumerics func(a, b numeric.Decimal) (numeric.Decimal, bool)
	// isSeries says that its work grows with the square of its arguments' digits.
	isSeries bool
	// patternSteps, if set, is what each byte of the first argument may cost.
	patternSteps *int
	// patternWork is what each byte costs this function alone, and matchLong, if set,
	// is eval for a string so long that the meter must be asked along the way.
	patternWork int
	matchLong   func(s string, m *Meter) bool
	// match, if set, is eval for a function that only tests its first argument, a string.
	match func(s string) bool
	// patternCost is what each byte costs a delete, if the function applies a regular expression.
	patternCost int
	// compilesEachRow says that its pattern is not a constant.
	// parsesClasses adds that it is a regular expression, which may be refused for its classWork.
	compilesEachRow, parsesClasses bool
	// grid, if set, gives the buckets in which a call on the event's time is constant.
	grid func(call *Expr) Grid
	// zone is set if the function converts times to or from a constant zone.
	zone *zone.Zone
	// rising says that the result never falls as the first argument, a time, rises.
	rising bool
}

type evalFunc = func(a, b, c value.Value) value.Value

// resultCheck is given a function's first two arguments and its result, which is not NULL.
type resultCheck = func(a, b, result value.Value) Warnings

// nullMeaning is what a function means when it returns NULL.
type nullMeaning uint8

const (
	outOfRange nullMeaning = iota // raises the expression's warning
	justNull
	tooLarge // raises TooLarge
)

// problem is what evalChecked found wrong.
type problem uint8

const (
	noProblem       problem = iota
	unsuitableValue         // raises the expression's warning
	pastLimit               // raises TooLarge
)

func (e *Expr) call(a, b, c value.Value, w *Warnings, m *Meter) value.Value {
	f := e.fn
	if !f.acceptsNull {
		types := [3]value.Type{a.Type(), b.Type(), c.Type()}
		wrong := false
		for i, want := range f.params {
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
	if f.patternSteps != nil && *f.patternSteps*len(a.Str()) > maxPatternWork {
		*w |= TooLarge
		return value.Null
	}
	if f.isSeries && !m.Spend(seriesWork(a, b)) {
		*w |= TooLarge
		return value.Null
	}
	if f.parsesClasses {
		if work := classWork(b.Str()); work > maxClassWork || !m.Spend(work*workPerClassUnit) {
			*w |= TooLarge
			return value.Null
		}
	}
	if work := f.patternWork * len(a.Str()); m != nil && (work > 0 || f.compilesEachRow) {
		if f.matchLong != nil && work*regexpStepCost > longMatchWork {
			return m.read(value.Bool(f.matchLong(a.Str(), m)), w)
		}
		if f.compilesEachRow {
			work = compileSteps + len(a.Str())*len(b.Str())
		}
		unbreakable := f.patternWork*len(a.Str()) > maxUnbrokenPatternWork && !m.unbounded
		if unbreakable || !m.Spend(work*regexpStepCost) {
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
	if f.evalChecked != nil {
		v, found := f.evalChecked(a, b, c)
		*w |= [...]Warnings{noProblem: 0, unsuitableValue: e.Warn, pastLimit: TooLarge}[found]
		if found == unsuitableValue && f == notDistinct {
			*w |= e.mismatch(a, b)
		}
		return f.checked(a, b, e.fit(v), w)
	}
	v := f.checked(a, b, e.fit(f.eval(a, b, c)), w)
	if v.IsNull() {
		*w |= [...]Warnings{outOfRange: e.Warn, justNull: 0, tooLarge: TooLarge}[f.onNull]
	}
	return v
}

// takesApart is true of the functions over JSON, arrays and a pattern's matches, which hold several times their arguments.
func (f *function) takesApart() bool { return f.evalChecked != nil || f.patternSteps != nil }

// checked returns the result, and raises the warnings that it calls for.
func (f *function) checked(a, b, result value.Value, w *Warnings) value.Value {
	if f.check != nil && !result.IsNull() {
		*w |= f.check(a, b, result)
	}
	return result
}
