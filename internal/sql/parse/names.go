package parse

import (
	"cmp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// These are the rules for names that are the same whatever a statement reads from.

// NameParts returns the parts of a dotted name as they were written. A star is "*".
func (s *Statement) NameParts(fields []*pg.Node) []string {
	parts := make([]string, len(fields))
	for i, field := range fields {
		parts[i] = s.Identifier(field.GetString_().GetSval())
		if field.GetAStar() != nil {
			parts[i] = "*"
		}
	}
	return parts
}

// LastName returns a dotted name's last part.
func LastName(parts []*pg.Node) string {
	if len(parts) == 0 {
		return ""
	}
	return parts[len(parts)-1].GetString_().GetSval()
}

// TargetName returns the name that PostgreSQL gives an item of a select list.
// resolve returns the name of the column that a reference stands for.
func (s *Statement) TargetName(target *pg.ResTarget, resolve func(*pg.ColumnRef) string) string {
	return cmp.Or(s.Identifier(target.Name), s.ColumnName(target.Val, resolve), "?column?")
}

// ColumnName is TargetName for an expression. It returns "" for one that suggests no name.
func (s *Statement) ColumnName(node *pg.Node, resolve func(*pg.ColumnRef) string) string {
	switch n := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return resolve(n.ColumnRef)
	case *pg.Node_FuncCall:
		return LastName(n.FuncCall.Funcname)
	case *pg.Node_TypeCast:
		return cmp.Or(s.ColumnName(n.TypeCast.Arg, resolve), LastName(n.TypeCast.TypeName.Names))
	case *pg.Node_CollateClause:
		return s.ColumnName(n.CollateClause.Arg, resolve)
	case *pg.Node_CaseExpr:
		return cmp.Or(s.ColumnName(n.CaseExpr.Defresult, resolve), "case")
	case *pg.Node_AIndirection:
		return cmp.Or(LastName(n.AIndirection.Indirection), s.ColumnName(n.AIndirection.Arg, resolve))
	case *pg.Node_SubLink:
		return s.subqueryName(n.SubLink)
	case *pg.Node_AArrayExpr:
		return "array"
	case *pg.Node_CoalesceExpr:
		return "coalesce"
	case *pg.Node_GroupingFunc:
		return "grouping"
	case *pg.Node_SqlvalueFunction:
		return KeywordName(n.SqlvalueFunction.Op)
	case *pg.Node_MinMaxExpr:
		return strings.ToLower(strings.TrimPrefix(n.MinMaxExpr.Op.String(), "IS_"))
	case *pg.Node_AExpr:
		if n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif"
		}
	}
	return ""
}

// WrittenName is a resolve for ColumnName where no scope is at hand.
func (s *Statement) WrittenName(ref *pg.ColumnRef) string {
	return strings.Join(s.NameParts(ref.Fields), ".")
}

func (s *Statement) subqueryName(link *pg.SubLink) string {
	switch link.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		return "exists"
	case pg.SubLinkType_ARRAY_SUBLINK:
		return "array"
	}
	targets := link.Subselect.GetSelectStmt().GetTargetList()
	if link.SubLinkType != pg.SubLinkType_EXPR_SUBLINK || len(targets) != 1 {
		return ""
	}
	target := targets[0].GetResTarget()
	if ref := target.Val.GetColumnRef(); ref != nil && target.Name == "" {
		return s.Identifier(LastName(ref.Fields))
	}
	return cmp.Or(s.Identifier(target.Name), s.ColumnName(target.Val, s.WrittenName))
}

// KeywordName returns a keyword such as current_date, without any precision.
func KeywordName(op pg.SQLValueFunctionOp) string {
	return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(op.String(), "SVFOP_"), "_N"))
}

// AliasRefusal is for one of a plan's GroupedAliases that is also a field.
func AliasRefusal(name string) error {
	return sql.Errorf("in GROUP BY, %s is both a field, which PostgreSQL would take, and a column of the select list: give the column another name", QuoteName(name))
}
