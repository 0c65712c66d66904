package sql

import (
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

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

// namedFields returns the fields that the text has named so far, TimeField aside.
func (t *translator) namedFields() []string {
	named := slices.Compact(slices.Sorted(slices.Values(t.named)))
	return slices.DeleteFunc(named, func(name string) bool { return name == TimeField })
}

// sourceFields appends the fields whose values e may pass on unchanged.
func sourceFields(fields []string, e *Expr) []string {
	switch {
	case e.Type != tAny:
	case e.Op == OpSlot:
		fields = append(fields, e.Name)
	case e.Op == OpCase, e.Op == OpCoalesce, e.isCall("greatest"), e.isCall("least"), e.isCall("as_double"), e.isCall("as_real"):
		// The conditions of a CASE are of type boolean, and so add nothing.
		for _, arg := range e.Args {
			fields = sourceFields(fields, arg)
		}
	}
	return fields
}

// expectTypes records that e counts as NULL unless it has one of the types.
func (b *builder) expectTypes(e *Expr, types TypeSet) {
	if !b.inDelete {
		return
	}
	if types.Has(tTime) {
		types = types&^TypesOf(tTime) | TypesOf(tString)
	}
	for _, field := range sourceFields(nil, e) {
		b.addUse(FieldUse{Field: field, Types: types &^ TypesOf(tInterval)})
	}
}

// expectComparable records what comparing e with other expects of e.
func (b *builder) expectComparable(e, other *Expr) {
	switch {
	case !b.inDelete || other.isNull():
	case other.Type != tAny:
		b.expectTypes(e, readableTypes(other))
	default:
		others := sourceFields(nil, other)
		for _, field := range sourceFields(nil, e) {
			for _, otherField := range others {
				b.addUse(FieldUse{Field: field, Other: otherField})
			}
		}
	}
}

func (b *builder) addUse(use FieldUse) {
	if b.original {
		return // Its deletes were checked when they were accepted.
	}
	b.spend(1)
	if b.seenUses[use] {
		return
	}
	if b.seenUses == nil {
		b.seenUses = map[FieldUse]bool{}
	}
	b.spend(nodeWeight)
	b.seenUses[use] = true
	b.uses = append(b.uses, use)
}
