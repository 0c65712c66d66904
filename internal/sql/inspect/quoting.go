package inspect

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// MissedAsText returns a condition for the events that a delete's condition misses only
// because they have a number as text: those that it would match with its numbers quoted,
// or with the fields beside them read as numbers.
func MissedAsText(condition string) (string, error) {
	var forms []any
	for _, change := range []func(*pg.Node){quoteNumber, readAsNumber, func(*pg.Node) {}} {
		form, err := rewriteComparisons(condition, change)
		if err != nil {
			return "", err
		}
		forms = append(forms, form)
	}
	return fmt.Sprintf("((%s) OR (%s)) AND (%s) IS NOT TRUE", forms...), nil
}

func quoteNumber(operand *pg.Node) {
	if text, ok := numberLiteral(operand); ok {
		operand.Node = pg.MakeAConstStrNode(text, -1).Node
	}
}

// readAsNumber casts the strings of the fields that an operand is, or computes with.
func readAsNumber(operand *pg.Node) {
	if n := operand.GetAExpr(); isOperator(n, "+", "-", "*", "/", "%") && hasNumberLiteral([]*pg.Node{n.Lexpr, n.Rexpr}) {
		readAsNumber(n.Lexpr)
		readAsNumber(n.Rexpr)
	}
	if operand.GetColumnRef() == nil {
		return
	}
	field := &pg.Node{Node: operand.Node}
	typeOf := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("typeof")}, []*pg.Node{field}, -1)
	isString := pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, []*pg.Node{pg.MakeStrNode("=")}, typeOf, pg.MakeAConstStrNode("string", -1), -1)
	cast := &pg.TypeCast{Arg: field, TypeName: &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode("pg_catalog"), pg.MakeStrNode("numeric")}}}
	when := pg.MakeCaseWhenNode(isString, &pg.Node{Node: &pg.Node_TypeCast{TypeCast: cast}}, -1)
	operand.Node = &pg.Node_CaseExpr{CaseExpr: &pg.CaseExpr{Args: []*pg.Node{when}, Defresult: field}}
}

// rewriteComparisons returns a condition in which change has been through the operands of each comparison with a number.
func rewriteComparisons(condition string, change func(operand *pg.Node)) (string, error) {
	s, parsed, err := parse.Any("SELECT WHERE\n" + condition)
	if err != nil {
		return "", err
	}
	parse.Walk(parsed, func(m any) {
		if operands := comparedIn(m); hasNumberLiteral(operands) {
			for _, operand := range operands {
				change(operand)
			}
		}
	})
	text, err := s.Deparse(parsed)
	return strings.TrimPrefix(text, "SELECT WHERE "), err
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

func hasNumberLiteral(nodes []*pg.Node) bool {
	return slices.ContainsFunc(nodes, func(node *pg.Node) bool {
		_, ok := numberLiteral(node)
		return ok
	})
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
