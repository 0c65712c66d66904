package inspect

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// UntilNow rewrites a statement so that it reads no event whose time is after now(). Run
// with an earlier now(), it then gives what it would have given at that time, had every
// event arrived at once. A rule's own text seldom has that bound, since it needs none.
// Lookup tables are read whole: see UntilNowWarnings.
func UntilNow(text string) (string, error) {
	s, parsed, err := parse.Any(text)
	if err != nil {
		return "", err
	}
	withNames := map[string]bool{}
	parse.Walk(parsed, func(m any) {
		if cte, ok := m.(*pg.CommonTableExpr); ok {
			withNames[cte.Ctename] = true
		}
	})
	if slices.ContainsFunc(s.Tables, func(table *pg.RangeVar) bool { return withNames[table.Relname] }) {
		return "", sql.Errorf("a WITH query has the name of a dataset that the statement reads: give it another")
	}
	lookups := lookupTables(parsed)
	isDataset := func(node *pg.Node) bool {
		name := node.GetRangeVar().GetRelname()
		_, isLookup := slices.BinarySearch(lookups, name)
		return name != "" && !withNames[name] && !isLookup
	}
	// Beside other relations a dataset becomes a subquery, since a bound in WHERE would turn an outer join into an inner one.
	// So does one whose alias renames its columns, since the time may then have another name.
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
	parse.Walk(parsed, func(m any) {
		switch n := m.(type) {
		case *pg.JoinExpr:
			n.Larg, n.Rarg = wrap(n.Larg), wrap(n.Rarg)
		case *pg.SelectStmt:
			switch {
			case len(n.FromClause) != 1 || len(n.FromClause[0].GetRangeVar().GetAlias().GetColnames()) > 0:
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
	return s.Deparse(parsed)
}

// UntilNowWarnings names the datasets that UntilNow takes for lookup tables.
func UntilNowWarnings(text string) (warnings []string) {
	_, parsed, err := parse.Any(text)
	if err != nil {
		return nil
	}
	for _, name := range lookupTables(parsed) {
		warnings = append(warnings, fmt.Sprintf("the statement does not read the time of %q, so that is taken for a lookup table, and read as it is today", name))
	}
	return warnings
}

func notAfterNow() *pg.Node {
	time := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(sql.TimeField)}, -1)
	now := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("now")}, nil, -1)
	return pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, []*pg.Node{pg.MakeStrNode("<=")}, time, now, -1)
}
