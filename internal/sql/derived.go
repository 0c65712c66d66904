package sql

import (
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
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
	// DerivedEvent is the object of all of the event's fields but its time. It has no Argument.
	DerivedEvent DerivedKind = 'e'
)

// DerivedMark begins the name of every Derived. It is not UTF-8, as the names of fields are.
const DerivedMark = "\xff"

func (d Derived) Name() string { return DerivedMark + string(rune(d.Kind)) + d.Argument }

// DerivedOf returns what a name among Plan.Fields or Plan.Named stands for, unless that is a field.
func DerivedOf(name string) (Derived, bool) {
	if len(name) < 2 || !strings.HasPrefix(name, DerivedMark) {
		return Derived{}, false
	}
	return Derived{DerivedKind(name[1]), name[2:]}, true
}

// ReadsAnyField reports whether d may read any of an event's fields, and not only those under one name.
func (d Derived) ReadsAnyField() bool { return d.Kind == DerivedMatch || d.Kind == DerivedEvent }

// String is how d appears in an expression.
func (d Derived) String() string {
	function := map[DerivedKind]string{DerivedObject: "members", DerivedHasMembers: "has_members", DerivedMatch: "any_match", DerivedEvent: "event"}[d.Kind]
	return function + "(" + Literal(value.String(d.Argument)) + ")"
}

// IsField reports whether e reads a field of the event, other than its time.
func (e *Expr) IsField() bool { return e.Op == OpSlot && e.Source == nil && !e.IsTime() }

// ShowsPresence reports whether e is NULL just where an event has nothing in any of e's slots. That holds for
// a field, for its DerivedHasMembers, and for typeof over those two.
func (e *Expr) ShowsPresence() bool {
	if e.Op == OpSlot {
		return true
	}
	if !e.IsCall("derived") && !(e.IsCall("typeof") && e.Args[0].Op == OpSlot) {
		return false
	}
	derived, _ := DerivedOf(e.Args[len(e.Args)-1].Name)
	return derived.Kind == DerivedHasMembers
}

// Member is a field of one event, named without the prefix of the object that it was flattened from.
type Member struct {
	Name  string
	Value value.Value
}

// ObjectOf returns the value of a DerivedObject, which is a flattened object put together again, or of a DerivedEvent,
// whose keys keep their dots. members must be sorted by name. It raises TooLarge if the object is.
func (d Derived) ObjectOf(members []Member, w *Warnings) value.Value {
	if len(members) == 0 {
		return value.Null
	}
	size := 0
	for _, m := range members {
		size += len(m.Name) + len(m.Value.Str())
	}
	var object string
	if size <= jsontext.MaxBytes {
		object = nest(members, d.Kind == DerivedEvent, w)
	}
	if object == "" || len(object) > jsontext.MaxBytes {
		*w |= TooLarge
		return value.Null
	}
	return value.String(object)
}

// nest changes the members' names, unless it keeps them flat.
func nest(members []Member, flat bool, w *Warnings) string {
	var pairs []jsontext.Pair
	scalars := map[string]bool{}
	for len(members) > 0 {
		first := members[0]
		key, _, isNested := strings.Cut(first.Name, ".")
		// An event can have both a and a.b. The second must then keep its dot.
		if flat || !isNested || scalars[key] {
			text, trouble := FieldToJSON(first.Value)
			if trouble != NoProblem {
				*w |= TooLarge
				text = value.String("null")
			}
			scalars[first.Name] = true
			pairs, members = append(pairs, jsontext.Pair{Key: first.Name, Value: text.Str()}), members[1:]
			continue
		}
		n := 0
		for ; n < len(members) && strings.HasPrefix(members[n].Name, first.Name[:len(key)+1]); n++ {
			members[n].Name = members[n].Name[len(key)+1:]
		}
		pairs, members = append(pairs, jsontext.Pair{Key: key, Value: nest(members[:n], false, w)}), members[n:]
	}
	return jsontext.ObjectOf(pairs)
}
