package sql

import (
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// In coalesce(n, '0') the literal takes the type of the field n, which only the dataset's known
// fields can tell. So the question goes out among a statement's QualifiedNames, and its answer comes
// back among the resolved names. It is then settled once for every node, and kept in a delete's record.

// TypeQuestion begins such a name. No name in SQL can hold a NUL.
const TypeQuestion = "\x00type of "

// ObjectQuestion is a TypeQuestion that has an answer only if the field has held nothing, unless it be objects.
const ObjectQuestion = TypeQuestion + "\x00object "

// AsksType reports whether one of the QualifiedNames asks for the type of the field that it maps to.
// Resolve it to "number" or "boolean" if the field has had that type and no other, and otherwise not at all.
func AsksType(name string) bool { return strings.HasPrefix(name, TypeQuestion) }

// FieldTypes gives the one type that a field has, or TypeAny if it has none or several.
type FieldTypes func(field string) value.Type

// UnknownTypes is the FieldTypes of a dataset of which nothing is known.
func UnknownTypes(string) value.Type { return tAny }

// Param is what a statement tells of one of its parameters.
type Param struct {
	Type value.Type
	// Field is set if Type is TypeAny because this field, which the parameter
	// stands beside, has no one type.
	Field string
	// Quoted is set if Type is only what the fields that the parameter is compared
	// with have held so far. It tells a client how to send the value, which must
	// then be bound as a string, so that it takes the type of each event's field.
	Quoted bool
	// Array is set if the parameter is an array, whose elements the rest describes.
	Array bool
	// WallClock is Date, Timestamp or TimeOfDay for a time that has no zone, and is otherwise Undeclared.
	WallClock DeclaredKind
	// JSON is JSON or JSONB for a value of that type, and is otherwise Undeclared.
	JSON DeclaredKind
	// UUID is set for a string that is one.
	UUID bool
	// Double is set for a number whose result depends on its being a double precision.
	Double bool
	// Example is a string that the parameter's cast accepts, if it does not accept all.
	Example string
}

// Sample is the function Sample for the parameter's type.
func (p Param) Sample() value.Value {
	if p.Array {
		return value.String("{}")
	}
	if p.Example != "" {
		return value.String(p.Example)
	}
	return Sample(p.Type)
}

// Sample returns a value of the type that nearly every use of a parameter
// accepts, with which a statement can be planned to learn its columns.
func Sample(t value.Type) value.Value {
	return [...]value.Value{
		tBool: value.Bool(true), tNumber: value.Int(1), tString: value.String("second"),
		tTime: value.Time(0), tInterval: value.Interval(0, value.Second),
	}[t]
}

// TypeOver narrows e's Type, given those of the fields.
func (e *Expr) TypeOver(fields FieldTypes) value.Type {
	if e.Type != tAny || e.Op == OpCall && e.Fn.ResultVaries && e.Fn.PassesOn == nil {
		return e.Type
	}
	if e.Op == OpCall && e.Fn.PassesOn != nil {
		return e.Fn.PassesOn.TypeOver(fields)
	}
	switch source := e.Source.(type) {
	case *Expr:
		return source.TypeOver(fields)
	case *Agg:
		return source.Arg.TypeOver(fields)
	}
	switch e.Op {
	case OpSlot:
		return fields(e.Name)
	case OpAggregate:
		return e.Agg.Arg.TypeOver(fields)
	}
	common := tAny
	for i, arg := range e.Args {
		if arg.IsNull() || e.Op == OpCase && i%2 == 0 && i < len(e.Args)-1 {
			continue
		}
		t := arg.TypeOver(fields)
		if t == tAny || common != tAny && t != common {
			return tAny
		}
		common = t
	}
	return common
}

// IsCount reports whether a column is a count, and so fits int64.
func (e *Expr) IsCount() bool {
	a, ok := e.Source.(*Agg)
	if e.Op == OpAggregate {
		a, ok = e.Agg, true
	}
	return ok && (a.Func <= AggCountDistinct || a.Func == AggApproxCountDistinct) || e.IsCall(WeightedCountFunction)
}

// WeightedCountFunction makes a count of a sum of weights.
const WeightedCountFunction = "weighted_count"

// TypeSet is a set of types, with bit t standing for the value.Type t.
type TypeSet uint8

// TypesOf returns the set of the given types.
func TypesOf(types ...value.Type) TypeSet {
	var set TypeSet
	for _, t := range types {
		set |= 1 << t
	}
	return set
}

// Has reports whether t is in the set.
func (s TypeSet) Has(t value.Type) bool { return s&(1<<t) != 0 }

// String lists the types, as in "number or string".
func (s TypeSet) String() string {
	var names []string
	for t := tBool; t <= tInterval; t++ {
		if s.Has(t) {
			names = append(names, t.String())
		}
	}
	return strings.Join(names, " or ")
}

// FieldUse is a place in a delete's condition where a field's value counts as
// NULL unless it has one of some types. If the field has never had any of them,
// the condition is probably a mistake.
type FieldUse struct {
	Field string
	// Types holds only the types that fields have: boolean, number and string. A
	// quoted literal gives every type that it reads as, and a time gives string.
	Types TypeSet
	// Other is set instead of Types if Field is compared with another field. The
	// two must then have a type in common.
	Other string
}
