package relational

import (
	"fmt"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// formatter writes bound expressions as SQL: for messages and EXPLAIN, and to tell whether two are the same.
type formatter struct {
	strings.Builder
	spend func(steps int)
	// readable leaves out the quotes that keep names apart.
	readable bool
	// ownColumns, if set, has nodes that are to differ from all others.
	ownColumns map[*pg.Node]int
	// variable returns the text for a Var or a SubPlan.
	variable func(*pg.Node) string
}

// canonical returns a text that two expressions share only if they are the same.
func (b *binder) canonical(node *pg.Node) string {
	f := formatter{spend: b.spend, ownColumns: b.ownColumns, variable: func(n *pg.Node) string { return "#" + strconv.Itoa(b.variableOf(n).id) }}
	f.expr(node)
	return f.String()
}

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

func (f *formatter) text(parts ...string) {
	for _, part := range parts {
		f.spend(len(part) / 16)
		f.WriteString(part)
	}
	if f.Len() > parse.MaxTextBytes {
		refuse("the query's expressions are too large")
	}
}

// write takes strings, nodes, and lists of nodes to be separated by commas.
func (f *formatter) write(parts ...any) {
	for _, part := range parts {
		switch part := part.(type) {
		case string:
			f.text(part)
		case *pg.Node:
			f.expr(part)
		case []*pg.Node:
			f.list(part, ", ")
		}
	}
}

func (f *formatter) list(nodes []*pg.Node, separator string) {
	for i, n := range nodes {
		if i > 0 {
			f.text(separator)
		}
		f.expr(n)
	}
}

// optional writes a clause unless its node is nil.
func (f *formatter) optional(before string, node *pg.Node, after string) {
	if node.GetNode() != nil {
		f.write(before, node, after)
	}
}

// name writes the name of a function or a type.
func (f *formatter) name(parts []*pg.Node) {
	if len(parts) == 2 && parts[0].GetString_().GetSval() == "pg_catalog" {
		parts = parts[1:]
	}
	for i, part := range parts {
		if i > 0 {
			f.text(".")
		}
		if name := part.GetString_().GetSval(); f.readable {
			f.text(name)
		} else {
			f.text(quoteName(name))
		}
	}
}

// statement writes a scan's tree.
func (f *formatter) statement(dataset string, s *pg.SelectStmt) {
	f.text("SELECT ")
	if s.DistinctClause != nil {
		f.text("DISTINCT ")
	}
	f.write(s.TargetList, " FROM ", quoteName(dataset), " ", parse.FragmentAlias)
	f.conditions(" WHERE ", s.WhereClause)
	if s.GroupClause != nil {
		f.write(" GROUP BY ", s.GroupClause)
	}
	f.conditions(" HAVING ", s.HavingClause)
	if s.SortClause != nil {
		f.write(" ORDER BY ", s.SortClause)
	}
	f.optional(" LIMIT ", s.LimitCount, "")
	f.optional(" OFFSET ", s.LimitOffset, "")
}

// conditions writes a clause, without brackets round its AND.
func (f *formatter) conditions(clause string, node *pg.Node) {
	if all := node.GetBoolExpr(); all.GetBoolop() == pg.BoolExprType_AND_EXPR {
		f.text(clause)
		f.list(all.Args, " AND ")
	} else {
		f.optional(clause, node, "")
	}
}

func (f *formatter) expr(node *pg.Node) {
	f.spend(1)
	if number := f.ownColumns[node]; number > 0 {
		f.text("{", strconv.Itoa(number), "}")
	}
	switch n := node.GetNode().(type) {
	case *pg.Node_Var, *pg.Node_SubPlan:
		f.text(f.variable(node))
	case *pg.Node_ParamRef:
		f.text("$", strconv.Itoa(int(n.ParamRef.Number)))
	case *pg.Node_ColumnRef:
		f.text(parse.FragmentAlias, ".", parse.QuoteField(parse.LastName(n.ColumnRef.Fields)))
	case *pg.Node_ResTarget:
		f.expr(n.ResTarget.Val)
	case *pg.Node_GroupingSet:
		f.text("()")
	case *pg.Node_Alias: // See unknownNode.
		f.text(n.Alias.Aliasname)
	case *pg.Node_AConst:
		f.constant(n.AConst)
	case *pg.Node_AExpr:
		f.infix(n.AExpr)
	case *pg.Node_BoolExpr:
		if n.BoolExpr.Boolop == pg.BoolExprType_NOT_EXPR {
			f.write("(NOT ", n.BoolExpr.Args, ")")
			return
		}
		f.text("(")
		f.list(n.BoolExpr.Args, " "+strings.TrimSuffix(n.BoolExpr.Boolop.String(), "_EXPR")+" ")
		f.text(")")
	case *pg.Node_FuncCall:
		f.call(n.FuncCall)
	case *pg.Node_TypeCast:
		f.write(n.TypeCast.Arg, "::")
		f.name(n.TypeCast.TypeName.Names)
		if modifiers := n.TypeCast.TypeName.Typmods; modifiers != nil {
			f.write("(", modifiers, ")")
		}
		f.text(strings.Repeat("[]", len(n.TypeCast.TypeName.ArrayBounds)))
	case *pg.Node_CaseExpr:
		f.text("CASE ")
		f.optional("", n.CaseExpr.Arg, " ")
		f.list(n.CaseExpr.Args, " ")
		f.optional(" ELSE ", n.CaseExpr.Defresult, "")
		f.text(" END")
	case *pg.Node_CaseWhen:
		f.write("WHEN ", n.CaseWhen.Expr, " THEN ", n.CaseWhen.Result)
	case *pg.Node_CoalesceExpr:
		f.write("coalesce(", n.CoalesceExpr.Args, ")")
	case *pg.Node_MinMaxExpr:
		f.write(strings.TrimPrefix(n.MinMaxExpr.Op.String(), "IS_"), "(", n.MinMaxExpr.Args, ")")
	case *pg.Node_NullTest:
		f.write("(", n.NullTest.Arg, " ", keywords(n.NullTest.Nulltesttype, ""), ")")
	case *pg.Node_BooleanTest:
		f.write("(", n.BooleanTest.Arg, " ", keywords(n.BooleanTest.Booltesttype, ""), ")")
	case *pg.Node_SqlvalueFunction:
		keyword, hasPrecision := strings.CutSuffix(strings.TrimPrefix(n.SqlvalueFunction.Op.String(), "SVFOP_"), "_N")
		f.text(keyword)
		if hasPrecision {
			f.text("(", strconv.Itoa(int(n.SqlvalueFunction.Typmod)), ")")
		}
	case *pg.Node_CollateClause:
		f.write("(", n.CollateClause.Arg, " COLLATE ")
		f.name(n.CollateClause.Collname)
		f.text(")")
	case *pg.Node_AArrayExpr:
		f.write("ARRAY[", n.AArrayExpr.Elements, "]")
	case *pg.Node_AIndirection:
		f.write("(", n.AIndirection.Arg, ")")
		f.list(n.AIndirection.Indirection, "")
	case *pg.Node_AIndices:
		f.text("[")
		f.optional("", n.AIndices.Lidx, "")
		if n.AIndices.IsSlice {
			f.text(":")
		}
		f.optional("", n.AIndices.Uidx, "")
		f.text("]")
	case *pg.Node_NamedArgExpr:
		f.write(quoteName(n.NamedArgExpr.Name), " => ", n.NamedArgExpr.Arg)
	case *pg.Node_SortBy:
		f.write(n.SortBy.Node, orderOf(n.SortBy).String())
	case *pg.Node_List:
		f.write("(", n.List.Items, ")")
	default:
		refuse("this kind of expression (%s) is not supported here", parse.KindName(node))
	}
}

// keywords turns the name of one of the parser's constants into the words that it stands for.
func keywords(constant fmt.Stringer, prefix string) string {
	return strings.ReplaceAll(strings.TrimPrefix(constant.String(), prefix), "_", " ")
}

func (f *formatter) constant(n *pg.A_Const) {
	number := ""
	switch v := n.Val.(type) {
	case nil:
		f.text("NULL")
	case *pg.A_Const_Boolval:
		f.text(strconv.FormatBool(v.Boolval.Boolval))
	case *pg.A_Const_Sval:
		f.text("'", strings.ReplaceAll(v.Sval.Sval, "'", "''"), "'")
	case *pg.A_Const_Ival:
		number = strconv.Itoa(int(v.Ival.Ival))
	case *pg.A_Const_Fval:
		number = v.Fval.Fval
	default:
		refuse("bit strings are not supported")
	}
	if strings.HasPrefix(number, "-") {
		number = "(" + number + ")" // or a cast would bind more tightly than the sign
	}
	f.text(number)
}

func (f *formatter) infix(n *pg.A_Expr) {
	symbol := parse.LastName(n.Name)
	not := ""
	if symbol == "<>" || symbol[0] == '!' {
		not = " NOT"
	}
	switch n.Kind {
	case pg.A_Expr_Kind_AEXPR_OP:
		f.text("(")
		f.optional("", n.Lexpr, " ")
		f.write(symbol, " ", n.Rexpr, ")")
	case pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL:
		f.write("(", n.Lexpr, " ", symbol, " ", keywords(n.Kind, "AEXPR_OP_"), "(", n.Rexpr, "))")
	case pg.A_Expr_Kind_AEXPR_DISTINCT, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		f.write("(", n.Lexpr, " IS ", keywords(n.Kind, "AEXPR_"), " FROM ", n.Rexpr, ")")
	case pg.A_Expr_Kind_AEXPR_NULLIF:
		f.write("nullif(", n.Lexpr, ", ", n.Rexpr, ")")
	case pg.A_Expr_Kind_AEXPR_IN, pg.A_Expr_Kind_AEXPR_LIKE, pg.A_Expr_Kind_AEXPR_ILIKE:
		f.write("(", n.Lexpr, not, " ", keywords(n.Kind, "AEXPR_"), " ", n.Rexpr, ")")
	case pg.A_Expr_Kind_AEXPR_SIMILAR: // The parser has wrapped the pattern in a call.
		args := n.Rexpr.GetFuncCall().GetArgs()
		f.write("(", n.Lexpr, not, " SIMILAR TO ")
		f.list(args, " ESCAPE ")
		f.text(")")
	default:
		ends := n.Rexpr.GetList().GetItems()
		f.write("(", n.Lexpr, " ", symbol, " ", ends[0], " AND ", ends[1], ")")
	}
}

func (f *formatter) call(n *pg.FuncCall) {
	if n.FuncVariadic {
		refuse("VARIADIC is not supported")
	}
	f.name(n.Funcname)
	f.text("(")
	switch {
	case n.AggStar:
		f.text("*")
	case n.AggDistinct:
		f.text("DISTINCT ")
	}
	f.write(n.Args)
	switch {
	case n.AggOrder == nil:
	case n.AggWithinGroup:
		f.write(") WITHIN GROUP (ORDER BY ", n.AggOrder)
	default:
		f.write(" ORDER BY ", n.AggOrder)
	}
	f.text(")")
	f.optional(" FILTER (WHERE ", n.AggFilter, ")")
	if w := n.Over; w != nil && !f.readable { // Windows are never pushed down, so this only has to tell them apart.
		f.write(" OVER (", w.PartitionClause, "; ", w.OrderClause, "; ", strconv.Itoa(int(w.FrameOptions)))
		f.optional(" from ", w.StartOffset, "")
		f.optional(" to ", w.EndOffset, "")
		f.text(")")
	}
}
