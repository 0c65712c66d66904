package sql

import (
	"fmt"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Condition is a delete's WHERE. It matches an event whose time is in Range
// and for which Filter is nil or true. It is immutable.
type Condition struct {
	Range  Range
	Filter *Expr
	Fields []string // what Filter's slots hold
	// Written is Filter without its guard, if it has one: see bind.Guard.
	Written *Expr

	// Bytes is about the memory that it takes.
	Bytes int

	Dialect Dialect
	// Named are all the fields that the text names, TimeField aside, even those
	// that were simplified away. They are sorted.
	Named []string
	// TypeTested are those of Named in which IS NULL or typeof would see an object.
	TypeTested []string
	// Uses says which types the text expects of those fields.
	Uses []FieldUse
	// ComparedQuotient, if set, is a quotient by an integer literal that is compared, and that its writer may have expected to truncate.
	ComparedQuotient *Expr
	// Misread, if set, says which literal the dialect reads otherwise than a query does. A new delete is then refused.
	Misread string
	// MayLoseDigits is set if some values would make a number overflow, or make it depend on
	// a result that is not computed here (withQueryCaveat). A query with the same condition is refused when it meets one.
	MayLoseDigits bool
	// PicksByContent is set if a greatest or a least goes by that Collation.
	PicksByContent bool
}

// Covered returns the times at which every event matches, if there are any.
func (c *Condition) Covered() (Range, bool) {
	if c.Filter != nil || c.Range.Empty() {
		return NoTime, false
	}
	return c.Range, true
}

// SameAs reports whether two readings of one text are the same expression.
func (c *Condition) SameAs(other *Condition) bool {
	return c.Range == other.Range && c.PicksByContent == other.PicksByContent && fmt.Sprint(c.Written) == fmt.Sprint(other.Written)
}

// Doubts says what could make a condition match an event that PostgreSQL would keep.
type Doubts struct {
	// Values is set if some values of its fields could.
	Values bool
	// Objects are the fields that could by being flattened objects, and so NULL.
	Objects []string
}

// Any reports whether anything could.
func (d Doubts) Any() bool { return d.Values || d.Objects != nil }

// OnlyInDoubt, among a statement's resolved names, narrows its WHERE to such events.
const OnlyInDoubt = "\x00only in doubt"

// UnlessWarned is true if its argument is, and raised no warning.
var UnlessWarned = &Function{Params: takes(tBool), Result: tBool, AcceptsNull: true, EvalLazily: unlessWarned}

func unlessWarned(arg *Expr, row []value.Value, w *Warnings, m *Meter) value.Value {
	var raised Warnings
	holds := arg.eval(row, &raised, m).Bool()
	*w |= raised
	return value.Bool(holds && raised == 0)
}

// QuietlyUnlessWarned is UnlessWarned for a delete's guard. It passes no warning on, so that no event can make the delete fail.
var QuietlyUnlessWarned = &Function{Params: takes(tBool), Result: tBool, AcceptsNull: true,
	EvalLazily: func(arg *Expr, row []value.Value, _ *Warnings, m *Meter) value.Value {
		return unlessWarned(arg, row, new(Warnings), m)
	}}

// NoResult is raised in a delete's guard by a value that would refuse a query.
const NoResult = overflow

// IfComputed is NULL if its argument raised NoResult, and otherwise that argument.
var IfComputed = &Function{Params: takes(tBool), Result: tBool, AcceptsNull: true,
	EvalLazily: func(arg *Expr, row []value.Value, w *Warnings, m *Meter) value.Value {
		var raised Warnings
		v := arg.eval(row, &raised, m)
		*w |= raised
		if raised&NoResult != 0 {
			return value.Null
		}
		return v
	}}
