package parse

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// In dataset requests, requests.status may be the field status, or a field of that
// whole name. Only the dataset's known fields can tell, so the caller decides.

// Undecided is what one of the QualifiedNames is resolved to if the known fields can't settle it, because
// a shard has more than it lists. A statement that needs that decision is refused. No name in SQL can hold a NUL.
const Undecided = "\x00undecided"

// QualifiedNames maps each dotted name that begins with the statement's dataset to
// the field that it stands for if that beginning is a qualifier. See AsksType for its other entries.
func (s *Statement) QualifiedNames() map[string]string { return s.qualifiedBy(s.Dataset) }

// DecidingFields returns, sorted, each field that one of the QualifiedNames may stand for or asks about.
func (s *Statement) DecidingFields() (fields []string) {
	for whole, short := range s.QualifiedNames() {
		fields = append(fields, short)
		if !sql.AsksType(whole) {
			fields = append(fields, whole)
		}
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}

// QualifiedNames is [Statement.QualifiedNames] for the condition of a delete. It checks only the syntax.
func QualifiedNames(condition, dataset string) (map[string]string, error) {
	s, err := plain("SELECT WHERE\n" + condition)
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
	with.Resolved = resolved
	return &with
}

func (s *Statement) qualifiedBy(dataset string) (names map[string]string) {
	for _, name := range s.dotted {
		parts := name.Parts
		var field []string
		switch {
		case name.Star || parts[0] == s.Alias || parts[0] == s.Schema:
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
	ask := func(question string, fields []string) {
		for _, field := range fields {
			if names == nil {
				names = map[string]string{}
			}
			names[question+field] = field
		}
	}
	ask(sql.TypeQuestion, s.typedFields)
	ask(sql.ObjectQuestion, s.mergedFields)
	return names
}

// noteChoice keeps the fields in a choice among alternatives, if the type of one of those is open.
func (s *Statement) noteChoice(node any) {
	var alternatives []*pg.Node
	switch n := node.(type) {
	case *pg.CoalesceExpr:
		alternatives = n.Args
	case *pg.MinMaxExpr:
		alternatives = n.Args
	case *pg.A_ArrayExpr:
		alternatives = n.Elements
	case *pg.A_Expr:
		if LastName(n.Name) == "||" {
			s.noteMerge(n.Lexpr, n.Rexpr)
			s.noteMerge(n.Rexpr, n.Lexpr)
		}
		if n.Kind == pg.A_Expr_Kind_AEXPR_NULLIF && n.Lexpr.GetAConst() != nil { // Only the first is ever the result.
			alternatives = []*pg.Node{n.Lexpr, n.Rexpr}
		}
	case *pg.CaseExpr:
		alternatives = append(alternatives, n.Defresult)
		for _, arm := range n.Args {
			alternatives = append(alternatives, arm.GetCaseWhen().GetResult())
		}
	}
	isOpen := func(n *pg.Node) bool {
		return n.GetParamRef() != nil || CastsToOtherType(n.GetAConst().GetSval().GetSval())
	}
	isConstant := func(n *pg.Node) bool { return n == nil || n.GetParamRef() != nil || n.GetAConst() != nil }
	if slices.ContainsFunc(alternatives, isOpen) && slices.ContainsFunc(alternatives, func(n *pg.Node) bool { return !isConstant(n) }) {
		s.needsTypes = true
	}
}

// noteMerge keeps an operand of || if it is a field, and the other may spell a JSON object.
func (s *Statement) noteMerge(operand, other *pg.Node) {
	ref := operand.GetColumnRef()
	if ref != nil && (other.GetParamRef() != nil || maySpellObject(other.GetAConst().GetSval().GetSval())) {
		s.mergedFields = append(s.mergedFields, s.possibleFields(ref)...)
	}
}

func maySpellObject(text string) bool { return strings.HasPrefix(strings.TrimSpace(text), "{") }

// possibleFields returns each field that a name could stand for, with or without a qualifier.
func (s *Statement) possibleFields(ref *pg.ColumnRef) (fields []string) {
	const mostQualifiers = 2 // public.dataset
	parts := s.NameParts(ref.Fields)
	for i := range min(len(parts), mostQualifiers+1) {
		fields = append(fields, strings.Join(parts[i:], "."))
	}
	return fields
}

func CastsToOtherType(text string) bool {
	return !sql.ParseNumber(text).IsNull() || !sql.ParseBool(text).IsNull()
}

// noteTypeQuestions keeps the possibleFields of each name, if noteChoice has found a need.
func (s *Statement) noteTypeQuestions(part any) {
	if ref, ok := part.(*pg.ColumnRef); ok {
		s.typedFields = append(s.typedFields, s.possibleFields(ref)...)
	} else if s.needsTypes {
		EachChild(part, s.noteTypeQuestions)
	}
}
