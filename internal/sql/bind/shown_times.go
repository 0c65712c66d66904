package bind

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// The PostgreSQL port cuts times to microseconds. A client that sends one back must find its event, so with
// sql.MicrosecondTimes a constant of whole microseconds is compared with times as they are shown.

// ShownSpan returns how many nanoseconds a constant time stands for in a comparison.
func ShownSpan(options sql.Options, nanos int64) int64 {
	if options.Has(sql.MicrosecondTimes) && nanos%sql.Microsecond == 0 {
		return sql.Microsecond
	}
	return 1
}

// hidesDigits reports whether e may have digits that were cut from the constant which it is compared with.
func (b *builder) hidesDigits(e, constant *sql.Expr) bool {
	if e.Type != tTime || e.IsConst() || constant.Value.Kind() != value.KindTime || ShownSpan(b.options, constant.Value.Nanos()) == 1 {
		return false
	}
	_, isRounded := e.Grid()
	return !isRounded && e.Declared.Kind != sql.Date && e.Fn != functions.ToMicrosecond
}

// asShown returns the sides of a comparison. An inequality moves its constant, which keeps a bound on the time a plain one.
func (b *builder) asShown(op sql.Op, e, constant *sql.Expr) (*sql.Expr, *sql.Expr) {
	switch {
	case e.Op == sql.OpSub && e.Type == tInterval:
		return b.differenceAsShown(e), constant
	case op == sql.OpLt || op == sql.OpGe || !b.hidesDigits(e, constant):
		return e, constant
	case op == sql.OpGt || op == sql.OpLe:
		last := functions.AddSaturating(constant.Value.Nanos(), sql.Microsecond-1)
		return e, b.declare(b.constant(value.Time(last)), constant.Declared)
	}
	return b.call("to_microsecond", functions.ToMicrosecond, e), constant
}

// differenceAsShown cuts the time in the difference between a time and a constant that was read back.
func (b *builder) differenceAsShown(e *sql.Expr) *sql.Expr {
	for i, arg := range e.Args {
		if b.hidesDigits(arg, e.Args[1-i]) {
			args := slices.Clone(e.Args)
			args[i] = b.call("to_microsecond", functions.ToMicrosecond, arg)
			return b.operator(sql.Expr{Op: e.Op, Type: e.Type, Temporal: e.Temporal, Declared: e.Declared, Args: args})
		}
	}
	return e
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
