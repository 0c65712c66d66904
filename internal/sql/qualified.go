package sql

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// In dataset requests, requests.status may be the field status, or a field of that
// whole name. Only the dataset's known fields can tell, so the caller decides.

// Undecided is what one of the QualifiedNames is resolved to if the known fields can't settle it, because
// a shard has more than it lists. A statement that needs that decision is refused. No name in SQL can hold a NUL.
const Undecided = "\x00undecided"

// QualifiedNames maps each dotted name that begins with the statement's dataset to
// the field that it stands for if that beginning is a qualifier. See AsksType for its other entries.
func (s *Statement) QualifiedNames() map[string]string { return s.qualifiedBy(s.dataset) }

// DecidingFields returns, sorted, each field that one of the QualifiedNames may stand for or asks about.
func (s *Statement) DecidingFields() (fields []string) {
	for whole, short := range s.QualifiedNames() {
		fields = append(fields, short)
		if !AsksType(whole) {
			fields = append(fields, whole)
		}
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}

// QualifiedNames is [Statement.QualifiedNames] for the condition of a delete. It checks only the syntax.
func QualifiedNames(condition, dataset string) (map[string]string, error) {
	s, err := parse("SELECT WHERE\n" + condition)
	if err != nil {
		return nil, err
	}
	return s.qualifiedBy(dataset), nil
}

// Resolve returns a copy of s in which the names that are keys of resolved read the
// fields that they map to. The other dotted names are fields as they stand.
func (s *Statement) Resolve(resolved map[string]string) *Statement {
	if len(resolved) == 0 {
		return s
	}
	with := *s
	with.resolved = resolved
	return &with
}

func (s *Statement) qualifiedBy(dataset string) (names map[string]string) {
	for _, parts := range s.dottedNames {
		var field []string
		switch {
		case parts[0] == s.alias || parts[0] == s.schema:
			continue // These always qualify.
		case parts[0] == dataset:
			field = parts[1:]
		case len(parts) > 2 && parts[0] == "public" && parts[1] == dataset:
			field = parts[2:]
		default:
			continue
		}
		if names == nil {
			names = map[string]string{}
		}
		names[strings.Join(parts, ".")] = strings.Join(field, ".")
	}
	for _, field := range s.typedFields {
		if names == nil {
			names = map[string]string{}
		}
		names[typeQuestion+field] = field
	}
	return names
}

// noteDottedName keeps the parts of a node that is a name with more than one.
func (s *Statement) noteDottedName(node protoreflect.Message) {
	ref, ok := node.Interface().(*pg.ColumnRef)
	if !ok || len(ref.Fields) == 1 || ref.Fields[len(ref.Fields)-1].GetAStar() != nil {
		return
	}
	parts := make([]string, len(ref.Fields))
	for i, part := range ref.Fields {
		parts[i] = s.identifier(part.GetString_().GetSval())
	}
	s.dottedNames = append(s.dottedNames, parts)
}
