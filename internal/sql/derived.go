package sql

import (
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Derived is a value that is worked out from any number of an event's fields,
// which the plan can't list, since it does not know the dataset's. It has a name
// among Plan.Fields, and the scan fills its slot. The slot is only ever the
// argument of a call, so no kernel mistakes it for a column.
type Derived struct {
	Kind     DerivedKind
	Argument string
}

// DerivedKind says what a Derived is.
type DerivedKind byte

// The kinds. Each is NULL if the event has none of the fields that it reads.
const (
	// DerivedObject is ObjectOf the fields whose names begin with Argument and a dot.
	DerivedObject DerivedKind = 'o'
	// DerivedHasMembers is true if there is such a field.
	DerivedHasMembers DerivedKind = 'm'
	// DerivedMatch is true if any of the event's strings matches the words.Term in Argument.
	DerivedMatch DerivedKind = 'w'
)

// derivedMark begins the name of every Derived. It is not UTF-8, as the names of fields are.
const derivedMark = "\xff"

func (d Derived) name() string { return derivedMark + string(rune(d.Kind)) + d.Argument }

// DerivedOf returns what a name among Plan.Fields or Plan.Named stands for, unless that is a field.
func DerivedOf(name string) (Derived, bool) {
	if len(name) < 2 || !strings.HasPrefix(name, derivedMark) {
		return Derived{}, false
	}
	return Derived{DerivedKind(name[1]), name[2:]}, true
}

// String is how d appears in an expression.
func (d Derived) String() string {
	function := map[DerivedKind]string{DerivedObject: "members", DerivedHasMembers: "has_members", DerivedMatch: "any_match"}[d.Kind]
	return function + "(" + literal(value.String(d.Argument)) + ")"
}

// derived returns the expression that reads d.
func (b *builder) derived(d Derived, kind DeclaredKind) *Expr {
	result := tBool
	if d.Kind == DerivedObject {
		result = tString
	}
	same := func(v, _, _ value.Value) value.Value { return v }
	return b.call("derived", &function{params: takes(tAny), result: result, declares: always(Declared{Kind: kind}), eval: same}, b.field(d.name()))
}
