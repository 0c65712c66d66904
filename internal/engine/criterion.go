package engine

import (
	"iter"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// maxParsedList is the longest IN list whose parsed form a Criterion keeps.
const maxParsedList = 16

// Criterion is a delete's condition, ready for Search. It is immutable.
//
// Parsed, a list of a thousand ids takes forty times the memory of its text, and hundreds
// of such deletes may be pending. So of a long list it keeps only the values.
type Criterion struct {
	// Range and Fields are as in sql.Condition.
	Range  sql.Range
	Fields []string
	// Condition is nil for a long list.
	Condition *sql.Condition

	// isEquality says that an event in Range matches just when Fields[0] has one of the values.
	isEquality bool
	values     []byte // as value.AppendBinary writes them
}

// NewCriterion prepares a condition.
func NewCriterion(c *sql.Condition) *Criterion {
	criterion := &Criterion{Range: c.Range, Fields: c.Fields, Condition: c}
	types := []value.Type{value.TypeBool, value.TypeNumber, value.TypeString}
	if c.Filter == nil || slices.ContainsFunc(types, func(t value.Type) bool { return !isEquality(readingFor(c.Filter, t)) }) {
		return criterion
	}
	criterion.isEquality = true
	for _, t := range types {
		for _, constant := range readingFor(c.Filter, t).Args[1:] {
			if constant.Value.Type() == t {
				criterion.values = value.AppendBinary(criterion.values, asInEvents(constant.Value))
			}
		}
	}
	if len(c.Filter.Args)-1 > maxParsedList {
		criterion.Condition, criterion.values = nil, slices.Clone(criterion.values)
	}
	return criterion
}

// MayMatch is false if a block's times or its bucket show that no row matches.
func (c *Criterion) MayMatch(h *block.Header) bool {
	return c.Range.Overlaps(h.MinTime, h.MaxTime) && c.MayMatchIn(h.Bucket)
}

// MayMatchIn is false if no row of a bucket matches.
func (c *Criterion) MayMatchIn(b block.Bucket) bool {
	if !c.isEquality || b.Field != c.Fields[0] {
		return true
	}
	for v := range c.eachValue() {
		switch kind := v.Kind(); {
		case kind == value.KindString && !b.MayHaveText(b.Field, v.Str()):
		case kind == value.KindInt && !b.MayHaveWhole(b.Field, v.Int()):
		default:
			return true
		}
	}
	return false
}

// EqualField returns the field, if the condition is only that one has some values, and otherwise "".
func (c *Criterion) EqualField() string {
	if !c.isEquality {
		return ""
	}
	return c.Fields[0]
}

// Bytes is about the memory that c holds.
func (c *Criterion) Bytes() int {
	const fixed = 128
	if c.Condition == nil {
		return fixed + len(c.values)
	}
	return fixed + cap(c.values) + c.Condition.Bytes
}

func (c *Criterion) eachValue() iter.Seq[value.Value] {
	return func(yield func(value.Value) bool) {
		for rest := c.values; len(rest) > 0; {
			v, after, err := value.Decode(rest)
			if err != nil {
				panic("a criterion's values do not read back: " + err.Error())
			}
			if !yield(v) {
				return
			}
			rest = after
		}
	}
}

// asInEvents returns the value that an event has for a numeric such as 7.0 or 0.1, if there is one.
func asInEvents(v value.Value) value.Value {
	if v.IsNumeric() {
		return v.Canonical()
	}
	return v
}

func readingFor(e *sql.Expr, t value.Type) *sql.Expr {
	if e.Op == sql.OpByType {
		return e.For(t)
	}
	return e
}

// isEquality reports whether e is true just when a field's value is == to one of e's
// constants. Values are canonical, so that holds for every kind that a field can have.
func isEquality(e *sql.Expr) bool {
	if e.Op != sql.OpEq && e.Op != sql.OpIn || e.Args[0].Op != sql.OpSlot || e.Args[0].IsTime() {
		return false
	}
	return !slices.ContainsFunc(e.Args[1:], func(arg *sql.Expr) bool {
		kinds := [...]value.Kind{value.KindNull, value.KindBool, value.KindInt, value.KindFloat, value.KindString}
		return arg.Op != sql.OpConst || !slices.Contains(kinds[:], asInEvents(arg.Value).Kind())
	})
}
