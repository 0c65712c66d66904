package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// Fields have no declared type, and 3 and 3.0 are one number, so the values can't
// tell whether / should truncate. The way that its sides are written does.

// integerForm says how an expression is written. The forms are ordered so that an
// operator over integers has the greater form of its operands.
type integerForm uint8

const (
	notInteger      integerForm = iota
	integerLiterals             // integer literals joined by + - * / %
	integerCasts                // likewise, with at least one cast to an integer type
)

func (t *Binder) integerForm(node *pg.Node) integerForm {
	switch n := node.GetNode().(type) {
	case *pg.Node_AConst, *pg.Node_ParamRef:
		if t.isIntegerLiteral(node) {
			return integerLiterals
		}
	case *pg.Node_Var, *pg.Node_SubPlan:
		if t.slotOf(node).IntegerCast {
			return integerCasts
		}
	case *pg.Node_ColumnRef:
		if name := t.FieldName(n.ColumnRef); t.Aliases[name] == nil {
			return t.derivedForms[name]
		}
	case *pg.Node_TypeCast:
		if slices.Contains([]string{"int2", "int4", "int8"}, t.BuiltinName(n.TypeCast.TypeName.Names)) {
			return integerCasts
		}
	case *pg.Node_FuncCall:
		if slices.Contains([]string{"int2", "int4", "int8"}, t.BuiltinName(n.FuncCall.Funcname)) {
			return integerCasts
		}
	case *pg.Node_AExpr:
		return t.integerFormOfOperator(n.AExpr)
	}
	return notInteger
}

func (t *Binder) integerFormOfOperator(n *pg.A_Expr) integerForm {
	if n.Kind != pg.A_Expr_Kind_AEXPR_OP || !slices.Contains([]string{"+", "-", "*", "/", "%"}, t.BuiltinName(n.Name)) {
		return notInteger
	}
	right := t.integerForm(n.Rexpr)
	if n.Lexpr == nil || right == notInteger {
		return right
	}
	if left := t.integerForm(n.Lexpr); left != notInteger {
		return max(left, right)
	}
	return notInteger
}

// isIntegerLiteral reports whether node is a literal or a parameter, quoted or
// not, that is written as a whole number: 60 and '60' are, but 60.0 is not.
func (t *Binder) isIntegerLiteral(node *pg.Node) bool {
	if node.GetAConst() == nil && node.GetParamRef() == nil {
		return false
	}
	e, written := t.Bind(node), node.GetAConst().GetFval().GetFval()
	if e.Quoted {
		e, written = t.beside(e, tNumber), e.Value.Str()
	}
	isHex := strings.ContainsAny(written, "xX")
	return e.Value.IsNumber() && e.Value.Kind() != value.KindFloat && (isHex || !strings.ContainsAny(written, ".eE"))
}

// divide makes the operator / of node n, whose sides are already translated.
func (t *Binder) divide(n *pg.A_Expr, left, right *sql.Expr) *sql.Expr {
	if t.original {
		return t.arithmetic(sql.OpDiv, left, right)
	}
	if t.integerFormOfOperator(n) == integerCasts {
		return t.call("integer_division", functions.IntegerDivision, left, right)
	}
	quotient := t.typedArithmetic(sql.OpDiv, left, right)
	if quotient.Type == tNumber && quotient.Value.Kind() != value.KindInt && !quotient.IsNull() && right.IsConst() && mayBeIntegerInPostgres(left) && t.integerForm(n.Rexpr) != notInteger {
		if t.quotients == nil {
			t.quotients = map[*sql.Expr]bool{}
		}
		t.quotients[quotient] = true
	}
	return quotient
}

// mayBeIntegerInPostgres is false for such as avg(n) and n * 0.5, whose quotients nobody expects to truncate.
func mayBeIntegerInPostgres(e *sql.Expr) bool {
	if e.Op >= sql.OpAdd && e.Op <= sql.OpMod && e.Redeclares == nil {
		return mayBeIntegerInPostgres(e.Args[0]) && mayBeIntegerInPostgres(e.Args[1])
	}
	return e.Declared.Kind == sql.Undeclared || e.Declared.Kind == sql.Integer
}

// quotientIn returns a quotient by an integer literal that reaches e's value unrounded, or nil.
func (b *builder) quotientIn(e *sql.Expr) *sql.Expr {
	if len(b.quotients) == 0 || b.earlier {
		return nil
	}
	b.Work(1)
	switch {
	case e.Quotient != nil:
		return e.Quotient
	case b.quotients[e] || b.quotients[e.Redeclares]:
		return e
	case e.Type == tBool || e.Op == sql.OpAggregate:
	case e.Op == sql.OpCall && e.Fn.Grid != nil: // date_trunc and its like
	case e.Op == sql.OpCall && slices.Contains([]string{"floor", "ceil", "round", "round_even", "trunc", "div", "width_bucket"}, e.Name):
	default:
		for _, arg := range e.Args {
			if found := b.quotientIn(arg); found != nil {
				return found
			}
		}
	}
	return nil
}

// QuotientRefusal is told of an expression that is grouped by or tested for equality. If it has
// such a quotient, as status / 100 = 4 does, whoever wrote it most likely expected it to truncate.
func (b *builder) QuotientRefusal(e *sql.Expr) error {
	quotient := b.quotientIn(e)
	if quotient == nil {
		return nil
	}
	return sql.Errorf("/ does not truncate in %s, which is grouped by or tested for equality: for whole quotients use div(x, y), "+
		"and to keep the fraction write the divisor with a decimal point, as in x / 100.0", sql.Abbreviate(quotient.String()))
}

func (b *builder) refuseQuotients(e *sql.Expr) {
	if err := b.QuotientRefusal(e); err != nil {
		panic(err)
	}
}
