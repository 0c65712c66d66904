package sql

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// In coalesce(n, '0') the literal takes the type of the field n, which only the dataset's known
// fields can tell. So the question goes out among a statement's QualifiedNames, and its answer comes
// back among the resolved names. It is then settled once for every node, and kept in a delete's record.

// typeQuestion begins such a name. No name in SQL can hold a NUL.
const typeQuestion = "\x00type of "

// AsksType reports whether one of the QualifiedNames asks for the type of the field that it maps to.
// Resolve it to "number" or "boolean" if the field has had that type and no other, and otherwise not at all.
func AsksType(name string) bool { return strings.HasPrefix(name, typeQuestion) }

// TypeAdvice says how to write a literal so that its type depends on no field's.
const TypeAdvice = "Give that a type of its own, as in 0, '0'::text or $1::numeric"

var choiceKeyword = regexp.MustCompile(`(?i)coalesce|case|greatest|least|array|nullif`)

// noteChoice keeps the fields in a choice among alternatives, if the type of one of those is open.
func (s *Statement) noteChoice(node protoreflect.Message) {
	var alternatives []*pg.Node
	switch n := node.Interface().(type) {
	case *pg.CoalesceExpr:
		alternatives = n.Args
	case *pg.MinMaxExpr:
		alternatives = n.Args
	case *pg.A_ArrayExpr:
		alternatives = n.Elements
	case *pg.A_Expr:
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
		return n.GetParamRef() != nil || castsToOtherType(n.GetAConst().GetSval().GetSval())
	}
	isConstant := func(n *pg.Node) bool { return n == nil || n.GetParamRef() != nil || n.GetAConst() != nil }
	if slices.ContainsFunc(alternatives, isOpen) && slices.ContainsFunc(alternatives, func(n *pg.Node) bool { return !isConstant(n) }) {
		s.needsTypes = true
	}
}

func castsToOtherType(text string) bool {
	return !parseNumber(text).IsNull() || !parseBool(text).IsNull()
}

// noteField keeps each field that a name could stand for, with or without a qualifier.
func (s *Statement) noteField(node protoreflect.Message) {
	ref, ok := node.Interface().(*pg.ColumnRef)
	if !ok {
		return
	}
	parts := make([]string, len(ref.Fields))
	for i, part := range ref.Fields {
		parts[i] = s.identifier(part.GetString_().GetSval())
	}
	const mostQualifiers = 2 // public.dataset
	for i := range min(len(parts), mostQualifiers+1) {
		s.typedFields = append(s.typedFields, strings.Join(parts[i:], "."))
	}
}

// knownType is the type of every value that e has been known to give, or TypeAny.
func (t *translator) knownType(e *Expr) value.Type {
	if t.slotType != nil {
		return TypeOverSlots([]*Expr{e}, t.slotType)
	}
	types := map[string]value.Type{tNumber.String(): tNumber, tBool.String(): tBool}
	return e.TypeOver(func(field string) value.Type {
		answer := t.statement.resolved[typeQuestion+field]
		if answer == Undecided {
			t.fail("the dataset has too many fields to tell the type of %q, which a quoted literal or parameter would take. %s", abbreviate(field), TypeAdvice)
		}
		return types[answer]
	})
}

// typeBranches reads the quoted literals among alternatives as the type that all the others have.
func (t *translator) typeBranches(results []*Expr) {
	if !slices.ContainsFunc(results, func(e *Expr) bool { return e.quoted && castsToOtherType(e.Value.Str()) }) {
		return
	}
	var types TypeSet
	for _, e := range results {
		if !e.quoted && (!e.isNull() || e.Type != tAny) {
			t.work(e.weight)
			types |= TypesOf(t.knownType(e))
		}
	}
	for _, common := range [...]value.Type{tNumber, tBool} {
		for i, e := range results {
			// With its type settled, it is read as a cast would: '.5' and 'yes' will do.
			if types == TypesOf(common) && e.quoted && !casts[common].eval(e.Value, value.Null, value.Null).IsNull() {
				results[i] = t.parseLiteral(e.Value.Str(), common)
			}
		}
	}
}
