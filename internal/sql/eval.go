package sql

import (
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/pressure"
)

// Eval computes e over row, and adds any warnings to w. It reads only the
// elements of row that Slots lists.
//
// Evaluation can't fail, which lets a delete mean the same wherever and
// whenever it is applied. Nor can it be cancelled: for a tenant's values use Meter.Eval.
func (e *Expr) Eval(row []value.Value, w *Warnings) value.Value { return e.eval(row, w, nil) }

func (e *Expr) eval(row []value.Value, w *Warnings, m *Meter) value.Value {
	switch e.Op {
	case OpConst:
		return e.Value
	case OpSlot:
		return row[e.Slot]
	case OpAnd, OpOr:
		decisive := e.Op == OpOr
		result := value.Bool(!decisive)
		for _, arg := range e.Args {
			if v := arg.eval(row, w, m); v.IsNull() {
				result = v
			} else if v.Bool() == decisive {
				return v
			}
		}
		return result
	case OpCase:
		args := e.Args
		for ; len(args) > 1; args = args[2:] {
			if args[0].eval(row, w, m).Bool() {
				return args[1].eval(row, w, m)
			}
		}
		return args[0].eval(row, w, m)
	case OpCoalesce:
		for _, arg := range e.Args {
			if v := arg.eval(row, w, m); !v.IsNull() {
				return v
			}
		}
		return value.Null
	case OpIsNull:
		return value.Bool(e.Args[0].eval(row, w, m).IsNull())
	case OpIn:
		return e.checked(e.in(m.read(e.Args[0].eval(row, w, m), w), w), row, w, m)
	case OpByType:
		return e.checked(e.compareByType(e.Args[0].eval(row, w, m), w), row, w, m)
	case OpAdd, OpSub, OpMul, OpDiv:
		// The commonest work per row, so it goes round the general dispatch.
		a, b := e.Args[0].eval(row, w, m), e.Args[1].eval(row, w, m)
		return e.calculate(a, b, w, m)
	}
	if e.Fn != nil && e.Fn.EvalLazily != nil {
		return e.Fn.EvalLazily(e.Args[0], row, w, m)
	}
	var args [3]value.Value
	if !e.evalArgs(args[:], row, w, m) {
		return value.Null
	}
	return e.checked(e.apply(args[0], args[1], args[2], w, m), row, w, m)
}

// calculate is apply for + - * and /.
func (e *Expr) calculate(a, b value.Value, w *Warnings, m *Meter) value.Value {
	switch {
	case e.Legacy.Floating:
		return e.calculateFloating(a, b, w, m)
	case a.IsNumber() && b.IsNumber() && !b.IsZero():
		return e.compute(a, b, w, m)
	}
	return e.apply(a, b, value.Null, w, m)
}

// evalArgs evaluates e's arguments into args, and charges for reading them. If the
// meter does not allow that, it raises TooLarge and reports false.
func (e *Expr) evalArgs(args, row []value.Value, w *Warnings, m *Meter) bool {
	held, bytes, allowed := m.holding(), 0, true
	for i := 0; i < len(e.Args) && allowed; i++ {
		args[i] = e.Args[i].eval(row, w, m)
		if length := len(args[i].Str()); length > 0 {
			bytes += length
			allowed = m.hold(e.Args[i], length)
		}
	}
	m.release(held)
	if allowed && m.Spend(NodeWork+byteWork*bytes) {
		return true
	}
	*w |= TooLarge
	return false
}

// apply computes an operator from OpNot on, given its arguments' values. Pass
// NULL for those that it does not have.
func (e *Expr) apply(a, b, c value.Value, w *Warnings, m *Meter) value.Value {
	switch {
	case e.Op == OpCall:
		v := e.call(a, b, c, w, m)
		if len(v.Str()) >= longResultBytes {
			pressure.FreeCapacity(int64(len(v.Str())))
		}
		return m.read(v, w)
	case a.IsNull():
		return a
	case e.Op == OpNot:
		return value.Bool(!a.Bool())
	case b.IsNull():
		return b
	case e.Op <= OpGe:
		if order, ok := value.Compare(a, b); ok {
			holds := e.Op.Holds(order)
			if e.Op > OpNe && a.Kind() == value.KindString && e.Op.Holds(compareContents(a, b)) != holds {
				*w |= e.misordering(a, b)
			}
			if e.Op > OpNe && a.Kind() == value.KindString && e.numbersCompareOtherwise(a, b, holds) {
				*w |= numberAsText
			}
			return value.Bool(holds)
		}
	case e.Op >= OpDiv && b.IsZero() && (a.IsNumber() || a.Kind() == value.KindInterval):
		return value.Null // by definition, so without a warning
	case a.IsNumber() && b.IsNumber() && !e.Legacy.Floating:
		return e.compute(a, b, w, m)
	default:
		if v := e.fit(Arithmetic(e.Op, a, b)); !v.IsNull() {
			*w |= RoundedDecimal.When(e.Op == OpDiv && roundedToWhole(a, b, v) || e.outgrewInteger(a, b, v))
			return v
		}
	}
	*w |= e.mismatch(a, b)
	return value.Null
}

// Holds reports whether a comparison is true of operands in the given order.
func (op Op) Holds(order int) bool {
	switch op {
	case OpEq:
		return order == 0
	case OpNe:
		return order != 0
	case OpLt:
		return order < 0
	case OpLe:
		return order <= 0
	case OpGt:
		return order > 0
	}
	return order >= 0
}

// ValueSet is the constants of an IN list.
type ValueSet struct {
	Members map[value.Value]struct{}
	Types   uint8 // a bit for each value.Type present; TypeAny's stands for NULL
	Forms   NumberForms
	// Doubles and numerics have the float64s of such members, since one kind is rounded beside the other.
	Doubles, Numerics map[float64]bool
}

// in gives what v = a OR v = b OR ... would.
func (e *Expr) in(v value.Value, w *Warnings) value.Value {
	if v.IsNull() {
		return v
	}
	_, found := e.InSet.Members[v.Canonical()]
	if found || v.IsDouble() && e.InSet.Numerics[v.Float()] || v.Kind() == value.KindNumeric && e.InSet.Doubles[v.Float()] {
		return value.Bool(true)
	}
	if v.Kind() == value.KindInterval { // '1 month' equals '30 days'.
		for _, member := range e.Args[1:] {
			if order, ok := value.Compare(v, member.Value); ok && order == 0 {
				return value.Bool(true)
			}
		}
	}
	others := e.InSet.Types &^ (1 << v.Type())
	if others == 0 {
		return value.Bool(false)
	}
	if others != 1<<value.TypeAny && !e.Lenient {
		*w |= e.Warn | e.InSet.Forms.Against(NumberForms{}.With(v))
	}
	return value.Null
}
