package inspect

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// LabelSources are what the strings in a statement's result can be, whichever rows it keeps.
type LabelSources struct {
	// Literals leaves out those that are only compared.
	Literals    []string
	Expressions []EventExpression
}

// EventExpression needs only the Fields of one event. Its Text has no qualifiers.
type EventExpression struct {
	Text   string
	Fields []string
}

// IsSet reports whether it has a value for each element of an array.
func (e EventExpression) IsSet() bool { return strings.HasPrefix(e.Text, "unnest(") }

// unnested returns the call and the name of its one column, for an unnest in FROM that has an alias. f may be nil.
func unnested(f *pg.RangeFunction) (call *pg.Node, name string) {
	if len(f.GetFunctions()) != 1 || f.Ordinality || f.Alias == nil || len(f.Alias.Colnames) > 1 {
		return nil, ""
	}
	call, name = f.Functions[0].GetList().Items[0], f.Alias.Aliasname
	if c := call.GetFuncCall(); len(c.GetArgs()) != 1 || parse.LastName(c.Funcname) != "unnest" {
		return nil, ""
	}
	if len(f.Alias.Colnames) == 1 {
		name = parse.LastName(f.Alias.Colnames)
	}
	return call, strings.ToLower(name)
}

// FindLabelSources reads the items of each SELECT in a statement. In one that does not parse it finds none.
func FindLabelSources(text string) (found LabelSources) {
	s, parsed, err := parse.Any(text)
	if err != nil {
		return found
	}
	parse.Walk(parsed, func(part any) {
		target, _ := part.(*pg.ResTarget)
		function, _ := part.(*pg.RangeFunction)
		call, _ := unnested(function)
		for _, node := range outcomes(cmp.Or(target.GetVal(), call)) {
			if literal := node.GetAConst().GetSval(); literal != nil {
				found.Literals = append(found.Literals, literal.Sval)
			} else if e, ok := eventExpression(s, parsed.Version, node); ok {
				found.Expressions = append(found.Expressions, e)
			}
		}
	})
	return found
}

// ColumnSources returns expressions that give all the values of a result's columns of some names, but for literals. If the text
// leaves that in doubt, traced is false. A traced column that the statement does not select has none.
func ColumnSources(text string, columns ...string) (sources []EventExpression, traced bool) {
	s, parsed, err := parse.Any(text)
	if err != nil {
		return nil, false
	}
	var items []*pg.Node
	made := map[string][]*pg.Node{}     // the items that give a name a new meaning
	elements := map[string][]*pg.Node{} // and the calls in FROM that do
	hidesNames, joins, renamed := false, false, 0
	parse.Walk(parsed, func(part any) {
		switch part := part.(type) {
		case *pg.RangeFunction:
			call, name := unnested(part)
			if call != nil {
				for _, name := range slices.Compact([]string{name, strings.ToLower(part.Alias.Aliasname)}) {
					elements[name] = append(elements[name], call)
				}
				renamed -= len(part.Alias.Colnames)
			}
			hidesNames = hidesNames || call == nil
		case *pg.Alias:
			renamed += len(part.GetColnames())
		case *pg.CommonTableExpr:
			hidesNames = hidesNames || len(part.Aliascolnames) > 0
		case *pg.SelectStmt:
			hidesNames, joins = hidesNames || part.Larg != nil || len(part.ValuesLists) > 0, joins || len(part.FromClause) > 1
		case *pg.JoinExpr:
			joins = true
		case *pg.ResTarget:
			name, ref := keyFinder{statement: s}.outputName(part), part.Val.GetColumnRef()
			if ref == nil || s.Name(ref).Column != name {
				made[strings.ToLower(name)] = append(made[strings.ToLower(name)], part.Val)
			}
			if slices.ContainsFunc(columns, func(column string) bool { return strings.EqualFold(name, column) }) {
				items = append(items, part.Val)
			}
		}
	})
	if hidesNames || renamed > 0 {
		return nil, false
	}
	for _, column := range slices.Compact(slices.Clone(columns)) { // it may be selected by a star
		items = append(items, elements[strings.ToLower(column)]...)
	}
	for _, item := range items {
		isMade := func(name string) bool {
			others := made[strings.ToLower(name)]
			if item.GetColumnRef() == nil || !slices.Contains(columns, name) { // else those calls are items
				others = slices.Concat(others, elements[strings.ToLower(name)])
			}
			return slices.ContainsFunc(others, func(other *pg.Node) bool { return other != item })
		}
		for _, node := range outcomes(item) {
			if node.GetAConst().GetSval() != nil || node.GetAConst().GetIsnull() {
				continue
			}
			e, ok := eventExpression(s, parsed.Version, node)
			if !ok || slices.ContainsFunc(e.Fields, isMade) || joins && len(e.Fields) > 1 {
				return nil, false
			}
			sources = append(sources, e)
		}
	}
	return sources, true
}

// outcomes returns the expressions of which a node picks one, or else the node. It may be nil.
func outcomes(node *pg.Node) (all []*pg.Node) {
	var choices []*pg.Node
	switch {
	case node == nil:
	case node.GetCaseExpr() != nil:
		choices = append(slices.Clone(node.GetCaseExpr().Args), node.GetCaseExpr().Defresult)
	case node.GetCaseWhen() != nil:
		choices = append(choices, node.GetCaseWhen().Result)
	case node.GetCoalesceExpr() != nil:
		choices = node.GetCoalesceExpr().Args
	case node.GetTypeCast().GetArg().GetAConst() != nil:
		choices = append(choices, node.GetTypeCast().Arg)
	case node.GetFuncCall() != nil && slices.Contains([]string{"min", "max", "any_value"}, parse.LastName(node.GetFuncCall().Funcname)):
		choices = node.GetFuncCall().Args
	default:
		return []*pg.Node{node}
	}
	for _, choice := range choices {
		all = append(all, outcomes(choice)...)
	}
	return all
}

// eventExpression takes the qualifiers out of a node that is one. A test is not: its literals may name a person.
func eventExpression(s *parse.Statement, version int32, node *pg.Node) (e EventExpression, ok bool) {
	operator := node.GetAExpr()
	isTest := node.GetBoolExpr() != nil || operator != nil && operator.Kind != pg.A_Expr_Kind_AEXPR_NULLIF &&
		!slices.Contains([]string{"||", "->", "->>", "#>", "#>>", "+", "-", "*", "/", "%"}, parse.LastName(operator.Name))
	ok = !isTest && !callsAggregate(node)
	var refs []*pg.ColumnRef
	parse.Walk(node, func(part any) {
		switch part := part.(type) {
		case *pg.ColumnRef:
			refs = append(refs, part)
		case *pg.SubLink, *pg.A_Star:
			ok = false
		}
	})
	if !ok || len(refs) == 0 {
		return e, false
	}
	for _, ref := range refs {
		name := s.Name(ref)
		e.Fields, ref.Fields = append(e.Fields, name.Column), ref.Fields[name.Qualifier:]
	}
	alone := &pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(node, -1)}, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT}
	text, err := s.Deparse(&pg.ParseResult{Version: version, Stmts: []*pg.RawStmt{{Stmt: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: alone}}}}})
	e.Text = strings.TrimPrefix(text, "SELECT ")
	return e, err == nil
}
