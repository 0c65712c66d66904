package inspect

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// MissedAsText returns a condition for the events that a delete's condition misses only because they have a number
// as text: those that it would match with its numbers quoted, or with the given fields read as numbers throughout.
func MissedAsText(condition string, resolved map[string]string, fields []string) (string, error) {
	readAsNumbers := func(s *parse.Statement, part any) {
		if node, _ := part.(*pg.Node); node.GetColumnRef() != nil {
			if name := s.WrittenName(node.GetColumnRef()); slices.Contains(fields, cmp.Or(resolved[name], name)) {
				readAsNumber(node)
			}
		}
	}
	var forms []any
	for _, change := range []func(*parse.Statement, any){quoteNumbers, readAsNumbers, func(*parse.Statement, any) {}} {
		s, parsed, err := parse.Any("SELECT WHERE\n" + condition)
		if err != nil {
			return "", err
		}
		parse.Walk(parsed, func(part any) { change(s, part) })
		text, err := s.Deparse(parsed)
		if err != nil {
			return "", err
		}
		forms = append(forms, strings.TrimPrefix(text, "SELECT WHERE "))
	}
	return fmt.Sprintf("((%s) OR (%s)) AND (%s) IS NOT TRUE", forms...), nil
}

func quoteNumbers(_ *parse.Statement, part any) {
	for _, operand := range comparedIn(part) {
		if text, ok := numberLiteral(operand); ok {
			operand.Node = pg.MakeAConstStrNode(text, -1).Node
		}
	}
}

// readAsNumber casts those strings of a field that hold numbers.
func readAsNumber(reference *pg.Node) {
	field := &pg.Node{Node: reference.Node}
	typeOf := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("typeof")}, []*pg.Node{field}, -1)
	isString := pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, []*pg.Node{pg.MakeStrNode("=")}, typeOf, pg.MakeAConstStrNode("string", -1), -1)
	cast := &pg.TypeCast{Arg: field, TypeName: &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode("pg_catalog"), pg.MakeStrNode("numeric")}}}
	when := pg.MakeCaseWhenNode(isString, &pg.Node{Node: &pg.Node_TypeCast{TypeCast: cast}}, -1)
	number := &pg.Node{Node: &pg.Node_CaseExpr{CaseExpr: &pg.CaseExpr{Args: []*pg.Node{when}}}}
	reference.Node = &pg.Node_CoalesceExpr{CoalesceExpr: &pg.CoalesceExpr{Args: []*pg.Node{number, field}}}
}

// comparedIn returns the values that a node compares with each other.
func comparedIn(node any) (operands []*pg.Node) {
	switch n := node.(type) {
	case *pg.A_Expr:
		if n.Kind != pg.A_Expr_Kind_AEXPR_OP || isOperator(n, "=", "<>", "<", "<=", ">", ">=") {
			operands = slices.Concat(itemsOf(n.Lexpr), itemsOf(n.Rexpr))
		}
	case *pg.CaseExpr:
		if n.Arg != nil {
			operands = append(operands, n.Arg)
			for _, when := range n.Args {
				operands = append(operands, when.GetCaseWhen().Expr)
			}
		}
	}
	return operands
}

func itemsOf(node *pg.Node) []*pg.Node {
	return slices.Concat([]*pg.Node{node}, node.GetList().GetItems(), node.GetAArrayExpr().GetElements(), node.GetRowExpr().GetArgs())
}

func isOperator(n *pg.A_Expr, names ...string) bool {
	return n.GetKind() == pg.A_Expr_Kind_AEXPR_OP && slices.Contains(names, parse.LastName(n.Name))
}

func numberLiteral(node *pg.Node) (text string, ok bool) {
	switch v := node.GetAConst().GetVal().(type) {
	case *pg.A_Const_Ival:
		return strconv.Itoa(int(v.Ival.GetIval())), true
	case *pg.A_Const_Fval:
		return v.Fval.Fval, true
	}
	return "", false
}
