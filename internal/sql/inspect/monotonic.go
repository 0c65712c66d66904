package inspect

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// IsMonotonic reports whether more rows in its dataset can take no row from a statement's answer, and change only its numbers.
// That is known of a filter on one dataset, whose groups are kept for being large enough. In doubt it returns false.
func IsMonotonic(text string) bool {
	_, parsed, err := parse.Any(text)
	if err != nil {
		return false
	}
	tree := parsed.Stmts[0].Stmt.GetSelectStmt()
	if len(tree.GetFromClause()) != 1 || tree.FromClause[0].GetRangeVar() == nil || tree.LimitCount != nil || tree.LimitOffset != nil ||
		len(tree.DistinctClause) > 0 && tree.DistinctClause[0].GetNode() != nil {
		return false
	}
	readsOtherRows := false
	parse.Walk(tree, func(part any) {
		call, _ := part.(*pg.FuncCall)
		inner, _ := part.(*pg.SelectStmt)
		readsOtherRows = readsOtherRows || call.GetOver() != nil || inner != nil && inner != tree
	})
	mayChangeText := func(target *pg.Node) bool {
		return callsAggregate(target) && !isCallOf(target.GetResTarget().GetVal(), "count", "sum", "avg")
	}
	return !readsOtherRows && !slices.ContainsFunc(tree.TargetList, mayChangeText) && staysTrue(tree.HavingClause)
}

// staysTrue reports whether a condition that holds of a group does so whatever rows join it.
func staysTrue(condition *pg.Node) bool {
	if condition == nil || !callsAggregate(condition) {
		return true
	}
	if b := condition.GetBoolExpr(); b != nil {
		return b.Boolop != pg.BoolExprType_NOT_EXPR && !slices.ContainsFunc(b.Args, func(arg *pg.Node) bool { return !staysTrue(arg) })
	}
	e := condition.GetAExpr()
	if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || e.Lexpr == nil {
		return false
	}
	greater, less := e.Lexpr, e.Rexpr
	switch parse.LastName(e.Name) {
	case ">", ">=":
	case "<", "<=":
		greater, less = less, greater
	default:
		return false
	}
	return (!callsAggregate(greater) || isCallOf(greater, "count", "max")) && (!callsAggregate(less) || isCallOf(less, "min"))
}

func isCallOf(node *pg.Node, names ...string) bool {
	return slices.Contains(names, parse.LastName(node.GetFuncCall().GetFuncname()))
}
