package bind

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// ColumnName returns the name that PostgreSQL gives a column that is a call or
// the like, or "". It does not know the names of columns.
func ColumnName(node *pg.Node) (name string) {
	var ignored error
	defer Catch(&ignored)
	return (&Binder{Statement: &parse.Statement{}}).ColumnName(node)
}

// ColumnName returns the name that PostgreSQL would give a column, or "".
func (t *Binder) ColumnName(node *pg.Node) string {
	switch n := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return t.FieldName(n.ColumnRef)
	case *pg.Node_FuncCall:
		return t.BuiltinName(n.FuncCall.Funcname)
	case *pg.Node_TypeCast:
		return cmp.Or(t.ColumnName(n.TypeCast.Arg), t.BuiltinName(n.TypeCast.TypeName.Names))
	case *pg.Node_CollateClause:
		return t.ColumnName(n.CollateClause.Arg)
	case *pg.Node_CaseExpr:
		return cmp.Or(t.ColumnName(n.CaseExpr.Defresult), "case")
	case *pg.Node_AArrayExpr:
		return "array"
	case *pg.Node_AIndirection:
		return t.ColumnName(n.AIndirection.Arg)
	case *pg.Node_CoalesceExpr:
		return "coalesce"
	case *pg.Node_SqlvalueFunction:
		return keywordName(n.SqlvalueFunction.Op)
	case *pg.Node_MinMaxExpr:
		if n.MinMaxExpr.Op == pg.MinMaxOp_IS_GREATEST {
			return "greatest"
		}
		return "least"
	case *pg.Node_AExpr:
		if n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif"
		}
	}
	return ""
}

// AliasRefusal is for one of a plan's GroupedAliases that is also a field.
func AliasRefusal(name string) error {
	return sql.Errorf("in GROUP BY, %s is both a field, which PostgreSQL would take, and a column of the select list: give the column another name", parse.QuoteName(name))
}
