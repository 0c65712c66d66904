package sql

import "github.com/lanternwatch/shardlog/internal/base/value"

// IsOverIntegers reports whether e is made only of fields, integer constants and nodes that ApplyToIntegers may be tried on.
func (e *Expr) IsOverIntegers() bool {
	switch e.Op {
	case OpSlot:
		return !e.IsTime()
	case OpConst:
		return e.Value == value.Int(e.Value.Int())
	case OpAdd, OpSub, OpMul, OpMod:
		if e.Name == InDoubles {
			return false
		}
	case OpCall:
		if !e.Fn.KeepsIntegers || e.Fn.Check != nil {
			return false
		}
	default:
		return false
	}
	for _, arg := range e.Args {
		if !arg.IsOverIntegers() {
			return false
		}
	}
	return !e.Legacy.Floating && e.Legacy.CheckDecision == nil
}

// ApplyToIntegers overwrites a with what the node gives for each pair of arguments. If it has only one, b is nil.
// It gives up if a result is anything but an integer of 64 bits, or if Eval would raise a warning.
func (e *Expr) ApplyToIntegers(a, b []int64) bool {
	op, f := e.Op, e.Fn
	var eval EvalFunc
	var evalChecked func(a, b, c value.Value) (value.Value, Problem)
	if op == OpCall {
		eval, evalChecked = f.Eval, f.EvalChecked
	}
	for i, first := range a {
		var second, result value.Value
		if b != nil {
			second = value.Int(b[i])
		}
		problem := NoProblem
		switch {
		case op != OpCall:
			result = IntArithmetic(op, first, second.Int())
		case evalChecked != nil:
			result, problem = evalChecked(value.Int(first), second, value.Null)
		default:
			result = eval(value.Int(first), second, value.Null)
		}
		if problem != NoProblem || result.Kind() != value.KindInt || !result.IsInteger() {
			return false
		}
		a[i] = result.Int()
	}
	return true
}
