package sql

import "github.com/lanternwatch/shardlog/internal/value"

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
	eval   evalFunc
	// optional are values for the last params, where a call leaves them out.
	optional []value.Value
	// acceptsNull has eval called even if an argument is NULL.
	acceptsNull bool
	onNull      nullMeaning
	// patternSteps, if set, is what each byte of the first argument may cost.
	patternSteps *int
	// grid, if set, gives the buckets in which a call on the event's time is constant.
	grid func(call *Expr) Grid
	// rising says that the result never falls as the first argument, a time, rises.
	rising bool
}

type evalFunc = func(a, b, c value.Value) value.Value

// nullMeaning is what a function means when it returns NULL.
type nullMeaning uint8

const (
	outOfRange nullMeaning = iota // raises the expression's warning
	justNull
	tooLarge // raises TooLarge
)

func (e *Expr) call(a, b, c value.Value, w *Warnings) value.Value {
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
			*w |= e.Warn
			return value.Null
		}
	}
	if f.patternSteps != nil && *f.patternSteps*len(a.Str()) > maxPatternWork {
		*w |= TooLarge
		return value.Null
	}
	v := e.fit(f.eval(a, b, c))
	if v.IsNull() {
		*w |= [...]Warnings{outOfRange: e.Warn, justNull: 0, tooLarge: TooLarge}[f.onNull]
	}
	return v
}
