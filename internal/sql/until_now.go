package sql

import (
	"cmp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// UntilNow rewrites a statement so that it reads no event whose time is after now(). Run
// with an earlier now(), it then gives what it would have given at that time, had every
// event arrived at once. A rule's own text seldom has that bound, since it needs none.
func UntilNow(text string) (string, error) {
	s, parsed, err := parseTree(text)
	if err != nil {
		return "", err
	}
	withNames := map[string]bool{}
	walk(parsed.ProtoReflect(), func(m protoreflect.Message) {
		if cte, ok := m.Interface().(*pg.CommonTableExpr); ok {
			withNames[cte.Ctename] = true
		}
	})
	if readsItsOwnName(parsed.ProtoReflect(), map[string]int{}) {
		return "", errorf("a WITH query has the name of a dataset that it reads: give it another")
	}
	isDataset := func(node *pg.Node) bool { return node.GetRangeVar() != nil && !withNames[node.GetRangeVar().Relname] }
	// Beside other relations a dataset becomes a subquery, since a bound in WHERE would turn an outer join into an inner one.
	wrap := func(node *pg.Node) *pg.Node {
		if !isDataset(node) {
			return node
		}
		table := node.GetRangeVar()
		alias := cmp.Or(table.Alias, &pg.Alias{Aliasname: table.Relname})
		table.Alias = nil
		all := pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, -1), -1)
		inner := &pg.SelectStmt{TargetList: []*pg.Node{all}, FromClause: []*pg.Node{node}, WhereClause: notAfterNow(),
			Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT}
		subquery := &pg.RangeSubselect{Subquery: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: inner}}, Alias: alias}
		return &pg.Node{Node: &pg.Node_RangeSubselect{RangeSubselect: subquery}}
	}
	walk(parsed.ProtoReflect(), func(m protoreflect.Message) {
		switch n := m.Interface().(type) {
		case *pg.JoinExpr:
			n.Larg, n.Rarg = wrap(n.Larg), wrap(n.Rarg)
		case *pg.SelectStmt:
			switch {
			case len(n.FromClause) != 1:
				for i, node := range n.FromClause {
					n.FromClause[i] = wrap(node)
				}
			case !isDataset(n.FromClause[0]):
			case n.WhereClause == nil:
				n.WhereClause = notAfterNow()
			default:
				n.WhereClause = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, []*pg.Node{n.WhereClause, notAfterNow()}, -1)
			}
		}
	})
	bounded, err := pg.Deparse(parsed)
	if err != nil {
		return "", parserError(err)
	}
	var pairs []string
	for standIn, name := range s.longNames {
		quoted := QuoteName(name)
		pairs = append(pairs, `"`+standIn+`"`, quoted, standIn, quoted)
	}
	return strings.NewReplacer(pairs...).Replace(bounded), nil
}

// readsItsOwnName reports whether the name of a WITH query is used as a table inside that query.
// within counts the names of those that m is inside.
func readsItsOwnName(m protoreflect.Message, within map[string]int) (found bool) {
	switch n := m.Interface().(type) {
	case *pg.RangeVar:
		return within[n.Relname] > 0
	case *pg.CommonTableExpr:
		within[n.Ctename]++
		defer func() { within[n.Ctename]-- }()
	}
	eachChild(m, func(child protoreflect.Message) { found = found || readsItsOwnName(child, within) })
	return found
}

func notAfterNow() *pg.Node {
	time := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(TimeField)}, -1)
	now := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("now")}, nil, -1)
	return pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, []*pg.Node{pg.MakeStrNode("<=")}, time, now, -1)
}
