package bind

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// FilledPlaceholder is one of a Template's times, and its place among them.
type FilledPlaceholder struct {
	Index int
	Time  string
}

// NewBinder returns a binder for the expressions of a statement.
func NewBinder(s *parse.Statement, m *sql.Meter, now int64, params []value.Value) Binder {
	b := builder{Now: value.Time(now), meter: m, sampling: s.Sampled, answers: s.Resolved, options: s.Resolved}
	if d, isCheck := b.options.CheckedDialect(); isCheck {
		b = deleteBuilder(d, s, m)
		b.Now, b.warns = value.Time(now), true
	}
	b.trustsWholes = s.Resolved[sql.OnlyInDoubt] != ""
	return Binder{Statement: s, params: params, builder: b}
}

// Binder turns PostgreSQL's parse tree into expressions. Whatever it does
// not know, it refuses.
type Binder struct {
	builder
	Statement *parse.Statement
	params    []value.Value
	// slotOf, slotType and filledFrom are set for a RowCompiler.
	slotOf     func(*pg.Node) *sql.Expr
	slotType   func(slot int) value.Type
	filledFrom func(slot int) []*sql.Expr

	// NoAggregates names the clause being translated if it may hold no aggregate.
	NoAggregates string
	// Aliases are the output names that the clause being translated may use.
	Aliases map[string]*sql.Expr

	named         []string            // fields met so far, with repeats
	Filled        []FilledPlaceholder // likewise
	UsedAggregate bool
	nesting       int
	// resamples counts the tries with other samples, and refusedSamples the expressions for which none would do.
	resamples, refusedSamples int

	// derived has the derived fields met so far. While one is being bound it is nil there, and Statement is its own.
	derived   map[string]*sql.Expr
	outermost *parse.Statement
	// derivedForms says how each of them is written.
	derivedForms map[string]integerForm
	// UsedDerived is set once a derived field has been met.
	UsedDerived bool
}

func (t *Binder) bindAll(nodes []*pg.Node) []*sql.Expr {
	return sql.Map(nodes, t.Bind)
}

// Bind turns an expression's tree into an Expr.
func (t *Binder) Bind(node *pg.Node) *sql.Expr {
	if t.sampling && len(t.params) > 0 {
		return t.bindSampled(node)
	}
	return t.bind(node)
}

func (t *Binder) bind(node *pg.Node) *sql.Expr {
	t.nesting++
	if t.nesting > maxDepth {
		t.Fail("an expression is nested too deeply")
	}
	defer func() { t.nesting-- }()
	switch n := node.GetNode().(type) {
	case *pg.Node_AConst:
		return t.literal(n.AConst)
	case *pg.Node_ParamRef:
		if i := int(n.ParamRef.Number); i >= 1 && i <= len(t.params) {
			t.Folds.Params = t.Folds.Params || sql.IsTime(t.params[i-1])
			return t.param(t.params[i-1])
		}
		t.Fail("there is no value for the parameter $%d", n.ParamRef.Number)
	case *pg.Node_Var, *pg.Node_SubPlan:
		return t.slotOf(node)
	case *pg.Node_ColumnRef:
		return t.reference(t.FieldName(n.ColumnRef))
	case *pg.Node_AExpr:
		return t.infix(n.AExpr)
	case *pg.Node_BoolExpr:
		args := t.bindAll(n.BoolExpr.Args)
		switch n.BoolExpr.Boolop {
		case pg.BoolExprType_AND_EXPR:
			if !t.inDelete {
				args = typeTestsFirst(args)
			}
			return t.logic(sql.OpAnd, args...)
		case pg.BoolExprType_OR_EXPR:
			return t.logic(sql.OpOr, args...)
		}
		return t.not(args[0])
	case *pg.Node_NullTest:
		return t.notIf(n.NullTest.Nulltesttype == pg.NullTestType_IS_NOT_NULL, t.isNull(t.orObject(t.Bind(n.NullTest.Arg))))
	case *pg.Node_BooleanTest:
		return t.booleanTest(n.BooleanTest)
	case *pg.Node_CaseExpr:
		return t.caseExpr(n.CaseExpr)
	case *pg.Node_CoalesceExpr:
		return t.coalesce(t.branches(n.CoalesceExpr.Args)...)
	case *pg.Node_MinMaxExpr:
		args := t.bindAll(n.MinMaxExpr.Args)
		if !t.earlier {
			t.typeBranches(args)
		}
		return t.extreme(n.MinMaxExpr.Op == pg.MinMaxOp_IS_GREATEST, args)
	case *pg.Node_TypeCast:
		return t.cast(n.TypeCast)
	case *pg.Node_AArrayExpr:
		return t.arrayOf(t.branches(n.AArrayExpr.Elements))
	case *pg.Node_AIndirection:
		return t.indirection(n.AIndirection)
	case *pg.Node_FuncCall:
		return t.funcCall(n.FuncCall)
	case *pg.Node_SqlvalueFunction:
		return t.keywordValue(n.SqlvalueFunction)
	case *pg.Node_CollateClause:
		return t.collate(t.Bind(n.CollateClause.Arg), t.BuiltinName(n.CollateClause.Collname))
	}
	t.Fail("%s not supported", describe(node))
	return nil
}

// describe names a kind of expression that is not supported, with its verb.
func describe(node *pg.Node) string {
	switch node.GetNode().(type) {
	case *pg.Node_SubLink:
		return "subqueries are"
	case *pg.Node_RowExpr:
		return "row values are"
	case *pg.Node_GroupingSet, *pg.Node_GroupingFunc:
		return "GROUPING SETS, ROLLUP and CUBE are"
	case *pg.Node_NamedArgExpr:
		return "named arguments are"
	}
	return fmt.Sprintf("this kind of expression (%s) is", parse.KindName(node))
}

func (t *Binder) literal(n *pg.A_Const) *sql.Expr {
	switch v := n.Val.(type) {
	case nil:
		return t.null(tAny)
	case *pg.A_Const_Ival:
		return t.constant(value.Int(int64(v.Ival.Ival)))
	case *pg.A_Const_Boolval:
		return t.constant(value.Bool(v.Boolval.Boolval))
	case *pg.A_Const_Sval:
		if i, ok := t.Statement.Placeholders[v.Sval.Sval]; ok {
			t.Filled = append(t.Filled, FilledPlaceholder{i, t.Statement.Times[i]})
			return t.quoted(t.Statement.Times[i])
		}
		t.Folds.Times = t.Folds.Times || n.Location == parse.TimeLiteralMark
		return t.quoted(v.Sval.Sval)
	case *pg.A_Const_Fval:
		text := strings.ReplaceAll(v.Fval.Fval, "_", "")
		if strings.ContainsAny(text, "xXoObB") && len(text) < sql.MaxLiteralBytes {
			if n, ok := new(big.Int).SetString(text, 0); ok {
				text = n.String()
			}
		}
		if strings.ContainsAny(text, ".eE") {
			return t.numericLiteral(text)
		}
		return t.parseLiteral(text, tNumber)
	}
	t.Fail("bit strings are not supported")
	return nil
}

// param makes a parameter's constant. A string is untyped, like a quoted literal.
func (t *Binder) param(v value.Value) *sql.Expr {
	if v.Kind() == value.KindString {
		return t.quoted(v.Str())
	}
	switch {
	case v.IsNumeric():
		return t.DeclareAs(t.constant(v), sql.Numeric)
	case v.IsNumber():
		return t.numberLiteral(v.String())
	}
	return t.constant(v)
}

func (b *builder) currentTime() *sql.Expr {
	if b.nowSlot != nil {
		return b.nowSlot
	}
	return b.constantNow()
}

func (b *builder) constantNow() *sql.Expr {
	b.refuseInDelete("now()")
	b.Folds.Now = true
	return b.constant(b.Now)
}

func (t *Binder) keywordValue(n *pg.SQLValueFunction) *sql.Expr {
	op := n.Op
	switch op {
	case pg.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP_N, pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N, pg.SQLValueFunctionOp_SVFOP_LOCALTIME_N:
		// The parser numbers each of these just after the form that has no precision.
		return t.withPrecision(t.keywordValue(&pg.SQLValueFunction{Op: op - 1}), int64(n.Typmod))
	case pg.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP:
		return t.currentTime()
	case pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP:
		return t.asWallClock(t.currentTime(), sql.Timestamp)
	case pg.SQLValueFunctionOp_SVFOP_LOCALTIME:
		return t.castTo(t.currentTime(), "time", tInterval)
	case pg.SQLValueFunctionOp_SVFOP_CURRENT_DATE:
		return t.asWallClock(t.currentTime(), sql.Date)
	}
	t.Fail("%s is not supported", parse.KeywordName(op))
	return nil
}

func (t *Binder) booleanTest(n *pg.BooleanTest) *sql.Expr {
	e, no := t.Only(t.Bind(n.Arg), tBool, "IS"), t.constant(value.Bool(false))
	switch test := n.Booltesttype; test {
	case pg.BoolTestType_IS_TRUE, pg.BoolTestType_IS_NOT_TRUE:
		return t.notIf(test == pg.BoolTestType_IS_NOT_TRUE, t.coalesce(e, no))
	case pg.BoolTestType_IS_FALSE, pg.BoolTestType_IS_NOT_FALSE:
		return t.notIf(test == pg.BoolTestType_IS_NOT_FALSE, t.coalesce(t.not(e), no))
	default:
		return t.notIf(test == pg.BoolTestType_IS_NOT_UNKNOWN, t.isNull(e))
	}
}

func (t *Binder) caseExpr(n *pg.CaseExpr) *sql.Expr {
	var subject *sql.Expr
	if n.Arg != nil {
		subject = t.Bind(n.Arg)
	}
	var conditions []*sql.Expr
	var results []*pg.Node
	for _, arm := range n.Args {
		condition := t.Bind(arm.GetCaseWhen().Expr)
		if subject != nil {
			condition = t.compare(sql.OpEq, subject, condition)
		}
		conditions, results = append(conditions, condition), append(results, arm.GetCaseWhen().Result)
	}
	return t.choose(conditions, t.branches(append(results, n.Defresult)))
}

func (t *Binder) infix(n *pg.A_Expr) *sql.Expr {
	symbol := t.BuiltinName(n.Name)
	if n.Lexpr == nil {
		return t.prefix(symbol, t.Bind(n.Rexpr))
	}
	if comparison := t.networkComparison(symbol, n); comparison != nil {
		return comparison
	}
	left := t.Bind(n.Lexpr)
	switch n.Kind {
	case pg.A_Expr_Kind_AEXPR_OP:
		if symbol == "/" {
			return t.divide(n, left, t.Bind(n.Rexpr))
		}
		return t.binary(symbol, left, t.Bind(n.Rexpr))
	case pg.A_Expr_Kind_AEXPR_LIKE, pg.A_Expr_Kind_AEXPR_ILIKE:
		escaped := n.Rexpr.GetFuncCall()
		if len(escaped.GetArgs()) != 2 || t.BuiltinName(escaped.Funcname) != "like_escape" {
			return t.binary(symbol, left, t.Bind(n.Rexpr))
		}
		escape := t.Bind(escaped.Args[1])
		if !isText(escape) || utf8.RuneCountInString(escape.Value.Str()) > 1 {
			t.Fail("ESCAPE needs a constant of one character, or none")
		}
		return t.notIf(symbol[0] == '!', t.like(left, t.Bind(escaped.Args[0]), escape.Value.Str(), n.Kind == pg.A_Expr_Kind_AEXPR_ILIKE))
	case pg.A_Expr_Kind_AEXPR_IN:
		return t.notIf(symbol == "<>", t.in(left, t.bindAll(n.Rexpr.GetList().GetItems())))
	case pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL:
		all := n.Kind == pg.A_Expr_Kind_AEXPR_OP_ALL
		list, isWrittenOut := t.array(n.Rexpr)
		if isWrittenOut {
			return t.quantified(symbol, left, list, all)
		}
		return t.quantifiedOver(symbol, left, t.Bind(n.Rexpr), all)
	case pg.A_Expr_Kind_AEXPR_SIMILAR:
		return t.notIf(symbol[0] == '!', t.similarTo(left, t.bindAll(n.Rexpr.GetFuncCall().GetArgs())))
	case pg.A_Expr_Kind_AEXPR_DISTINCT, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		return t.notIf(n.Kind == pg.A_Expr_Kind_AEXPR_DISTINCT, t.notDistinct(left, t.Bind(n.Rexpr)))
	case pg.A_Expr_Kind_AEXPR_NULLIF:
		left, right := t.comparable(left, t.Bind(n.Rexpr))
		if !right.Value.IsZero() { // nullif(x / 1000, 0) only guards a divisor.
			t.refuseQuotients(left)
		}
		result := []*sql.Expr{left, right}
		if left.Quoted && !t.earlier {
			t.typeBranches(result)
		}
		if right.Declared.IsFloat() && left.Declared.Kind != sql.Float && !t.beforeDecimal {
			result[0] = t.widened(result[0])
		}
		return t.choose([]*sql.Expr{t.compareAsWritten(sql.OpEq, left, right)}, []*sql.Expr{t.null(tAny), result[0]})
	case pg.A_Expr_Kind_AEXPR_BETWEEN, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN, pg.A_Expr_Kind_AEXPR_BETWEEN_SYM, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
		ends := t.bindAll(n.Rexpr.GetList().GetItems())
		between := t.logic(sql.OpAnd, t.compare(sql.OpGe, left, ends[0]), t.compare(sql.OpLe, left, ends[1]))
		if strings.HasSuffix(symbol, "SYMMETRIC") {
			between = t.logic(sql.OpOr, between, t.logic(sql.OpAnd, t.compare(sql.OpGe, left, ends[1]), t.compare(sql.OpLe, left, ends[0])))
		}
		return t.notIf(strings.HasPrefix(symbol, "NOT"), between)
	}
	t.Fail("the operator %s is not supported", symbol)
	return nil
}

func (b *builder) prefix(symbol string, e *sql.Expr) *sql.Expr {
	switch symbol {
	case "-":
		return b.withSign(e, -1)
	case "+":
		return b.withSign(e, 1)
	case "@":
		return b.call("abs", functions.Math["abs"], e)
	case "~":
		return b.call("bitxor", functions.Math["bitxor"], e, b.constant(value.Int(-1)))
	case "||/":
		return b.call("cbrt", functions.Math["cbrt"], e)
	case "|/":
		return b.call("sqrt", functions.Math["sqrt"], e)
	}
	b.Fail("the prefix operator %s is not supported", symbol)
	return nil
}

func (b *builder) withSign(e *sql.Expr, sign int64) *sql.Expr {
	product := b.arithmetic(sql.OpMul, e, b.constant(value.Int(sign)))
	if e.Declared.Kind == sql.Real || e.Declared.Kind == sql.Numeric {
		return b.declare(product, e.Declared)
	}
	return product
}

// operatorFunctions are the operators that are another way to call a function.
var operatorFunctions = map[string]string{"^": "power", "&": "bitand", "|": "bitor", "#": "bitxor", "^@": "starts_with",
	"<<": "shift_left", ">>": "shift_right"}

func (b *builder) binary(symbol string, left, right *sql.Expr) *sql.Expr {
	structured := b.structuredOperator(symbol, left, right)
	if structured != nil {
		return structured
	}
	if op := sql.Op(max(0, slices.Index(sql.Symbols[:], symbol))); op >= sql.OpAdd {
		return b.typedArithmetic(op, left, right)
	} else if op >= sql.OpEq {
		return b.compare(op, left, right)
	}
	switch positive, negate := strings.CutPrefix(symbol, "!"); positive {
	case "~":
		return b.notIf(negate, b.matches(left, right, ""))
	case "~*":
		return b.notIf(negate, b.matches(left, right, "i"))
	case "~~", "~~*":
		return b.notIf(negate, b.like(left, right, `\`, positive == "~~*"))
	}
	switch name := operatorFunctions[symbol]; {
	case name != "":
		return b.callPlain(name, functions.Plain(name), left, right)
	case symbol == "||":
		return b.concatenation(left, right)
	}
	b.Fail("the operator %s is not supported", symbol)
	return nil
}

// quantified is left op ANY (list), or ALL.
func (b *builder) quantified(symbol string, left *sql.Expr, list []*sql.Expr, all bool) *sql.Expr {
	if symbol == "=" && !all || symbol == "<>" && all {
		return b.notIf(all, b.in(left, list))
	}
	tests := sql.Map(list, func(item *sql.Expr) *sql.Expr { return b.binary(symbol, left, item) })
	if all {
		return b.logic(sql.OpAnd, tests...)
	}
	return b.logic(sql.OpOr, tests...)
}

// array returns the elements of ARRAY[...], which may be cast as a whole, if node is that.
func (t *Binder) array(node *pg.Node) (list []*sql.Expr, ok bool) {
	cast := node.GetTypeCast()
	if cast != nil {
		node = cast.Arg
	}
	if node.GetAArrayExpr() == nil || cast != nil && len(cast.TypeName.ArrayBounds) != 1 {
		return nil, false
	}
	elements := node.GetAArrayExpr().Elements
	if cast == nil {
		return t.bindAll(elements), true
	}
	list = make([]*sql.Expr, len(elements))
	for i, element := range elements {
		list[i] = t.cast(&pg.TypeCast{Arg: element, TypeName: &pg.TypeName{Names: cast.TypeName.Names, Typmods: cast.TypeName.Typmods}})
	}
	return list, true
}
