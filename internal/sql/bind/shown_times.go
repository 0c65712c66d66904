package bind

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// The PostgreSQL port shows times in microseconds. So with sql.MicrosecondTimes each time is cut where it is read or made, and whatever
// compares, sorts or groups times sees only those. A comparison with a constant needs no cut, since it can move the constant instead.

// Shown returns an expression, which may be nil, with its times cut.
func (b *builder) Shown(e *sql.Expr) *sql.Expr {
	if e == nil || !b.options.Has(sql.MicrosecondTimes) {
		return e
	}
	shown := b.shown[e]
	if shown == nil {
		shown = b.withShownArgs(e)
		if isSourceOfTimes(e) && e != b.nowSlot {
			shown = b.intern(cutTime(shown))
		}
		if b.shown == nil {
			b.shown = map[*sql.Expr]*sql.Expr{}
		}
		b.shown[e], b.shown[shown] = shown, shown
	}
	return shown
}

// ShowAggregate cuts the times that an aggregate reads. OverRows cuts the least or the greatest of them instead.
func (b *builder) ShowAggregate(agg *sql.Agg) {
	if agg.Arg != nil && picksExactTime(agg) {
		agg.Arg = b.withShownArgs(agg.Arg)
	} else {
		agg.Arg = b.Shown(agg.Arg)
	}
	agg.Filter = b.Shown(agg.Filter)
}

// shownOverRows is Shown for one node of a plan's result part, whose keys and other aggregates are cut already.
func (b *builder) shownOverRows(e, original *sql.Expr) *sql.Expr {
	switch {
	case !b.options.Has(sql.MicrosecondTimes):
	case original.Op == sql.OpAggregate && picksExactTime(original.Agg), len(e.Args) > 0 && isSourceOfTimes(e):
		return new(cutTime(e))
	case takesExactTime(e) && e.Args[0].Fn == functions.ToMicrosecond && original.Args[0].Fn != functions.ToMicrosecond:
		e.Args[0] = e.Args[0].Args[0]
	}
	return e
}

func picksExactTime(agg *sql.Agg) bool {
	return (agg.Func == sql.AggMin || agg.Func == sql.AggMax) && agg.Arg.IsTime()
}

func cutTime(e *sql.Expr) sql.Expr {
	return sql.Expr{Op: sql.OpCall, Name: sql.ToMicrosecond, Type: tTime, Declared: e.Declared, Fn: functions.ToMicrosecond, Args: []*sql.Expr{e}}
}

// cutsElements reports whether an array's elements are compared with a time as they are shown. A constant with finer digits rules that out.
func (b *builder) cutsElements(array, time *sql.Expr) bool {
	return b.options.Has(sql.MicrosecondTimes) && !array.IsConst() && (!time.IsConst() || ShownSpan(b.options, time.Value.Nanos()) > 1)
}

// shownTime reads a value as a time, and cuts it.
func shownTime(v, _, _ value.Value) value.Value {
	v = functions.StringAsTime.Eval(v, value.Null, value.Null)
	if v.IsNull() {
		return v
	}
	return functions.ToMicrosecond.Eval(v, value.Null, value.Null)
}

// isSourceOfTimes reports whether e is an event's time, or makes a time of something else.
func isSourceOfTimes(e *sql.Expr) bool {
	return mayHideDigits(e) && !slices.ContainsFunc(e.Args, func(arg *sql.Expr) bool { return arg.Type == tTime && !arg.IsConst() })
}

func (b *builder) withShownArgs(e *sql.Expr) *sql.Expr {
	if grid, ok := e.Grid(); len(e.Args) == 0 || ok && grid.Width%sql.Microsecond == 0 && grid.Origin%sql.Microsecond == 0 {
		return e
	}
	made := *e
	made.Args = slices.Clone(e.Args)
	for i, arg := range e.Args {
		if i == 0 && takesExactTime(e) && isSourceOfTimes(arg) {
			made.Args[i] = b.withShownArgs(arg)
		} else {
			made.Args[i] = b.Shown(arg)
		}
	}
	if slices.Equal(made.Args, e.Args) {
		return e
	}
	return b.intern(made)
}

// takesExactTime reports whether e needs its first argument uncut: to write it as text, to cut it, or to compare it with constants.
func takesExactTime(e *sql.Expr) bool {
	compares := e.Op == sql.OpIn || e.Op >= sql.OpEq && e.Op <= sql.OpGe || e.Fn == sql.NotDistinct
	return e.IsCall("to_string") || e.IsCall("timestamp_to_text") || e.Fn == functions.ToMicrosecond ||
		compares && !slices.ContainsFunc(e.Args[1:], func(arg *sql.Expr) bool { return !arg.IsConst() })
}

// ShownSpan returns how many nanoseconds a constant time stands for in a comparison.
func ShownSpan(options sql.Options, nanos int64) int64 {
	if options.Has(sql.MicrosecondTimes) && nanos%sql.Microsecond == 0 {
		return sql.Microsecond
	}
	return 1
}

// mayHideDigits reports whether e may give times that are no whole microseconds.
func mayHideDigits(e *sql.Expr) bool {
	if e.Type != tTime || e.IsConst() || e.Declared.Kind == sql.Date || e.Fn == functions.ToMicrosecond {
		return false
	}
	_, isRounded := e.Grid()
	return !isRounded
}

// hidesDigits reports whether e may have digits that were cut from the constant which it is compared with.
func (b *builder) hidesDigits(e, constant *sql.Expr) bool {
	return constant.Value.Kind() == value.KindTime && ShownSpan(b.options, constant.Value.Nanos()) > 1 && mayHideDigits(e)
}

// asShown returns the sides of a comparison. An inequality moves its constant, which keeps a bound on the time a plain one.
func (b *builder) asShown(op sql.Op, e, constant *sql.Expr) (*sql.Expr, *sql.Expr) {
	switch {
	case op == sql.OpLt || op == sql.OpGe || !b.hidesDigits(e, constant):
		return e, constant
	case op == sql.OpGt || op == sql.OpLe:
		last := functions.AddSaturating(constant.Value.Nanos(), sql.Microsecond-1)
		return e, b.declare(b.constant(value.Time(last)), constant.Declared)
	}
	return b.call(sql.ToMicrosecond, functions.ToMicrosecond, e), constant
}

// inAsShown makes args[0] IN args[1:], all of which are constants.
func (b *builder) inAsShown(args []*sql.Expr) *sql.Expr {
	e, exact, cut := args[0], args[:1:1], []*sql.Expr{nil}
	if !slices.ContainsFunc(args[1:], func(item *sql.Expr) bool { return b.hidesDigits(e, item) }) {
		return b.comparison(sql.Expr{Op: sql.OpIn, Type: tBool, Args: args})
	}
	for _, item := range args[1:] {
		if b.hidesDigits(e, item) {
			cut = append(cut, item)
		} else {
			exact = append(exact, item)
		}
	}
	cut[0], _ = b.asShown(sql.OpEq, e, cut[1])
	if len(exact) == 1 {
		return b.inAsShown(cut)
	}
	return b.logic(sql.OpOr, b.inAsShown(cut), b.inAsShown(exact))
}
