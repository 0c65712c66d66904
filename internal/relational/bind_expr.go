package relational

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/relational/catalog"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// clause is where an expression stands, and so what it may hold.
type clause struct {
	*binder
	scope *parse.Scope
	name  string
	// selection collects the aggregates, window calls and set-returning calls, where any are allowed.
	selection           *selection
	aggregates, windows bool
	// aliases lets a bare name stand for a column of the select list.
	aliases bool
	// objects are the operands that the enclosing expression may read as flattened objects.
	objects []*pg.Node
}

// condition binds a condition, which may be nil, and returns the terms that must all be true.
func (c clause) condition(node *pg.Node) []*pg.Node {
	if node == nil {
		return nil
	}
	terms := c.conjuncts(nil, c.expr(node))
	for _, term := range terms {
		c.infer(term, value.TypeBool)
		if t := c.typed(term).Type; t != value.TypeBool && t != value.TypeAny && !isQuoted(term) {
			refuse("%s needs a value of type boolean, but is given one of type %s", c.name, t)
		}
	}
	return terms
}

func (c clause) exprs(nodes []*pg.Node) []*pg.Node {
	bound, _ := mapList(nodes, c.expr)
	return bound
}

// expr returns an expression with variables in place of its columns, aggregates,
// window calls and set-returning calls, and SubPlans in place of its subqueries.
func (c clause) expr(node *pg.Node) *pg.Node {
	c.spend(1)
	c.charge(nodeBytes)
	asObject := slices.Contains(c.objects, node)
	c.objects = objectOperands(node)
	switch n := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		if c.aliases {
			if aliased := c.selection.alias(c.names.Name(n.ColumnRef)); aliased != nil {
				return aliased
			}
		}
		return c.reference(c.scope, n.ColumnRef, asObject)
	case *pg.Node_AConst:
		if isQuoted(node) {
			return c.quoted(node)
		}
	case *pg.Node_SubLink:
		return c.subLink(n.SubLink)
	case *pg.Node_FuncCall:
		return c.call(node)
	case *pg.Node_GroupingFunc:
		return c.grouping(n.GroupingFunc)
	case *pg.Node_AExpr:
		if n.AExpr.Lexpr.GetRowExpr() != nil {
			return c.rowComparison(n.AExpr)
		}
		if edited := c.editedObject(n.AExpr); edited != nil {
			return edited
		}
		if takesMember(n.AExpr) {
			return c.inScanIfObject(c.withObjectOperand(mapChildren(node, c.expr)))
		}
	case *pg.Node_NullTest:
		if row := n.NullTest.Arg.GetRowExpr(); len(row.GetArgs()) > 0 {
			tests, _ := mapList(row.Args, func(column *pg.Node) *pg.Node {
				return c.nullTest(&pg.Node{Node: &pg.Node_NullTest{NullTest: &pg.NullTest{Arg: column, Nulltesttype: n.NullTest.Nulltesttype}}})
			})
			return logicNode(pg.BoolExprType_AND_EXPR, tests...)
		}
		return c.nullTest(node)
	case *pg.Node_RowExpr:
		refuse("row values are supported only in comparisons and count(DISTINCT ...)")
	}
	if bound := c.catalogExpr(node); bound != nil {
		return bound
	}
	return c.inScanIfObject(mapChildren(node, c.expr))
}

// nullTest binds IS NULL or IS NOT NULL of one value.
func (c clause) nullTest(test *pg.Node) *pg.Node {
	arg := test.GetNullTest().Arg
	if r, _ := c.wholeRow(arg); r != nil && (!c.aliases || c.selection.alias(c.names.Name(arg.GetColumnRef())) == nil) {
		// All of an event's fields are NULL just where an outer join found none. Nothing says which must be there for IS NOT NULL.
		if !r.isDataset() || test.GetNullTest().Nulltesttype != pg.NullTestType_IS_NULL {
			refuseWholeRow(r.name)
		}
		return mapChildren(test, c.anyEvent)
	}
	if ref := arg.GetColumnRef(); ref != nil && !c.aliases && c.variableOf(c.reference(c.scope, ref, true)) != c.variableOf(c.reference(c.scope, ref, false)) {
		refuseAmbiguous(c.columnName(ref)) // One table's object could be meant as well as another's field.
	}
	return c.withOuterObject(mapChildren(test, c.expr))
}

func (c clause) call(node *pg.Node) *pg.Node {
	call := node.GetFuncCall()
	name := parse.LastName(call.Funcname)
	switch {
	case call.Over != nil:
		return c.windowCall(call)
	case bind.IsAggregate(name) || call.AggWithinGroup && bind.IsHypotheticalRank(name):
		return c.aggregate(name, node)
	case windowFunctions[name] != nil && !call.AggWithinGroup:
		refuse("%s is a window function, and needs OVER (...)", name)
	case name == "search" && len(call.Args) == 1:
		time := pg.MakeColumnRefNode(nameNodes(sql.TimeField), 0)
		return functionNode(sql.SearchEvent, c.expr(time), c.expr(call.Args[0]))
	case setFunctions[name] != nil:
		return c.expansion(name, node)
	case (name == "row_to_json" || strings.HasPrefix(name, "to_json")) && len(call.Args) == 1 && call.Args[0].GetColumnRef() != nil:
		return c.inScanIfObject(functionNode(strings.TrimPrefix(name, "row_"), c.exprOrRow(call.Args[0])))
	case name == setConfig:
		return c.setConfig(node)
	case catalog.Function(name) != "":
		return c.systemFunction(name, c.exprs(call.Args))
	}
	return c.inScanIfObject(c.withObjectArguments(mapChildren(node, c.expr)))
}

// intern returns the variable for an expression, and adds it to the list if it is new.
func (s *selection) intern(list *[]*variable, bound *pg.Node, create func() *variable) *pg.Node {
	text := s.canonical(bound)
	v := s.known[text]
	if v == nil {
		v = create()
		v.def, s.known[text], *list = bound, v, append(*list, v)
	}
	return v.node
}

func (c clause) aggregate(name string, node *pg.Node) *pg.Node {
	if !c.aggregates {
		refuse("aggregates such as %s are not allowed in %s", name, c.name)
	}
	inside := clause{binder: c.binder, scope: c.scope, name: "an aggregate", objects: c.objects}
	bound := mapChildren(node, func(arg *pg.Node) *pg.Node {
		if row := arg.GetRowExpr(); row != nil && name == "count" {
			return c.rowKey(inside.exprs(row.Args), node.GetFuncCall().AggDistinct)
		}
		if name == "count" && !node.GetFuncCall().AggDistinct {
			if event := inside.anyEvent(arg); event != nil {
				return event
			}
		}
		if strings.HasPrefix(name, "json") {
			return inside.exprOrRow(arg)
		}
		return inside.expr(arg)
	})
	bound = c.withObjectArguments(bound)
	s := c.selection
	if read := c.reads(bound); !read.empty() && !read.overlaps(c.produces(s.q.from)) {
		refuse("an aggregate over only the columns of an outer query, as %s is here, is not supported", name)
	}
	return s.intern(&s.q.aggregates, bound, func() *variable { return c.variableLike(c.describe(bound), bound) })
}

// wholeRow returns the relation that t.* stands for, or a bare t that is no column, and the scope that has it. Otherwise it returns nil.
func (c clause) wholeRow(node *pg.Node) (*relation, *parse.Scope) {
	name := c.names.Name(node.GetColumnRef())
	item, at := name.Item, name.Scope
	if name.Bare && !name.Star {
		item, at = c.scope.Find(name.Column)
	} else if !name.Star || len(name.Parts) != 2 {
		return nil, nil
	}
	if item == nil {
		return nil, nil
	}
	// A column of that name comes first. Where a dataset has too many fields to list, only the listed ones count.
	isColumn := func(e entry) bool {
		return e.table == nil || c.listsField(e.table, name.Column) || c.hasObject(e.table, name.Column)
	}
	for in := c.scope; name.Bare && in != at.Parent; in = in.Parent {
		if slices.ContainsFunc(c.candidates(c.visible[in].entries, name.Column), isColumn) {
			return nil, nil
		}
	}
	return c.relation(item, at), at
}

// anyEvent returns, for count(t.*) of a dataset, a column that is NULL just where an outer join found no event.
func (c clause) anyEvent(node *pg.Node) *pg.Node {
	r, at := c.wholeRow(node)
	if !r.isDataset() {
		return nil
	}
	return c.carry(c.fieldVariable(r.entries[0].table, sql.TimeField).node, r.name, c.scope, at)
}

// exprOrRow is expr, but takes a whole row for the JSON object of its columns.
func (c clause) exprOrRow(node *pg.Node) *pg.Node {
	r, at := c.wholeRow(node)
	if r.isDataset() {
		t := r.entries[0].table
		event := functionNode(bind.DottedFunction, functionNode(bind.EventFunction, c.fieldVariable(t, sql.TimeField).node))
		if at == c.scope {
			return event
		}
		return c.carry(c.tableVariable(t, event).node, r.name, c.scope, at) // Nothing is pushed into a scan from an inner query.
	}
	if r == nil {
		return c.expr(node)
	}
	if c.visible[at].hasOuterJoin { // A row that an outer join left NULL can't be told from a row of NULLs.
		refuseWholeRow(r.name)
	}
	var members []*pg.Node
	hasDots := false
	for _, column := range c.expand(r.entries) {
		members, hasDots = append(members, pg.MakeAConstStrNode(column.name, 0), column.node), hasDots || strings.Contains(column.name, ".")
	}
	object := objectNode(members)
	if hasDots {
		object = functionNode(bind.DottedFunction, object)
	}
	return c.carry(object, r.name, c.scope, at)
}

// objectNode is jsonb_build_object for any number of keys and values.
func objectNode(members []*pg.Node) *pg.Node {
	if len(members) <= bind.MaxArguments {
		return functionNode("jsonb_build_object", members...)
	}
	half := len(members) / 4 * 2
	return operatorNode("||", objectNode(members[:half]), objectNode(members[half:]))
}

// rowKey returns a string that is the same for two rows just if they are not distinct.
func (b *binder) rowKey(columns []*pg.Node, distinct bool) *pg.Node {
	var parts []*pg.Node
	for _, column := range columns {
		if distinct && b.typed(column).HasSpellings() {
			column = functionNode(bind.CanonicalFunction, column)
		}
		if distinct && b.Options.Has(sql.MicrosecondTimes) && b.typed(column).Type == value.TypeTime { // Its text would have the nanoseconds.
			column = functionNode("date_trunc", pg.MakeAConstStrNode("microsecond", 0), column)
		}
		text := castNode(column, "text")
		parts = append(parts, functionNode("typeof", column), functionNode("length", text), pg.MakeAConstStrNode(":", 0), text, pg.MakeAConstStrNode(",", 0))
	}
	return functionNode("concat", parts...)
}

func (c clause) grouping(n *pg.GroupingFunc) *pg.Node {
	if !c.aggregates {
		refuse("GROUPING is not allowed in %s", c.name)
	}
	if len(n.Args) > 31 {
		refuse("GROUPING takes at most 31 arguments")
	}
	args := clause{binder: c.binder, scope: c.scope, name: "GROUPING"}.exprs(n.Args)
	s := c.selection
	if read := c.reads(args...); !read.empty() && !read.overlaps(c.produces(s.q.from)) && len(s.q.expansions) == 0 {
		refuse("GROUPING of only the columns of an outer query is not supported")
	}
	return s.intern(&s.q.groupings, pg.MakeListNode(args), func() *variable { return c.countVariable("grouping") })
}

// expansion binds a set-returning function in the select list. As in PostgreSQL,
// calls at the same depth run side by side, and nested ones in turn.
func (c clause) expansion(name string, node *pg.Node) *pg.Node {
	if !c.windows {
		refuse("set-returning functions such as %s are not allowed in %s; call it in FROM", name, c.name)
	}
	calls, s := c.setCalls(node), c.selection
	if len(calls) != 1 || len(calls[0].vars) != 1 {
		refuse("%s returns several columns here; call it in FROM", name)
	}
	call := calls[0]
	text := "set " + c.canonical(functionNode(name, call.args...))
	if known := s.known[text]; known != nil {
		return known.node
	}
	depth := len(s.q.expansions)
	for read := c.reads(call.args...); depth > 0 && !read.overlaps(c.produces(s.q.expansions[depth-1])); {
		depth--
	}
	if depth == len(s.q.expansions) {
		s.q.expansions = append(s.q.expansions, &functionSource{})
	}
	s.q.expansions[depth].calls = append(s.q.expansions[depth].calls, call)
	s.known[text] = call.vars[0]
	return call.vars[0].node
}

func subPlanNode(v *variable, tests []*pg.Node) *pg.Node {
	plan := &pg.SubPlan{PlanId: int32(v.id), Args: v.subquery.args}
	if tests != nil {
		plan.Testexpr = pg.MakeListNode(tests)
	}
	return &pg.Node{Node: &pg.Node_SubPlan{SubPlan: plan}}
}

func (b *binder) beginSubquery(sub *subquery) *selection {
	tree := sub.link.Subselect.GetSelectStmt()
	b.subqueries[sub.link] = sub
	return b.begin(tree, b.names.Scope(tree))
}

func (c clause) subLink(link *pg.SubLink) *pg.Node {
	sub := &subquery{kind: link.SubLinkType, link: link, operator: "="}
	s := c.beginSubquery(sub)
	if sub.kind == pg.SubLinkType_EXISTS_SUBLINK && s.onlyProjects() {
		s.targets = nil // So * needs no list of fields.
		if outer := s.existsAsMembership(sub); outer != nil {
			sub.query, sub.params, sub.args = s.finish(), nil, nil
			v := c.variableLike("exists", sub.comparison([]*pg.Node{outer}))
			v.subquery = sub
			return coalesceNode(subPlanNode(v, []*pg.Node{outer}), castNode(intNode(0), "bool"))
		}
	}
	sub.query = s.finish()
	c.dropUnusedParams(sub)
	columns := sub.query.outputs()

	var tests []*pg.Node
	if row := link.Testexpr.GetRowExpr(); row != nil {
		tests = c.exprs(row.Args)
	} else if link.Testexpr != nil {
		tests = []*pg.Node{c.expr(link.Testexpr)}
	}
	if want := max(len(tests), 1); sub.kind != pg.SubLinkType_EXISTS_SUBLINK && len(columns) != want {
		refuse("a subquery here must have %d column, but it has %d", want, len(columns))
	}
	var v *variable
	switch sub.kind {
	case pg.SubLinkType_EXPR_SUBLINK:
		v = c.variableLike("subquery", columns[0].node)
	case pg.SubLinkType_ARRAY_SUBLINK:
		v = c.variableLike("array", arrayNode([]*pg.Node{columns[0].node}))
	case pg.SubLinkType_ANY_SUBLINK, pg.SubLinkType_ALL_SUBLINK:
		if link.OperName != nil {
			sub.operator = parse.LastName(link.OperName)
		}
		for i, test := range tests {
			tests[i] = c.besideUUID(test, columns[i].slot)
			if test.GetParamRef() == nil {
				c.redefine(columns[i], c.besideUUID(columns[i].def, c.typed(test)))
			}
			if columns[i].slot.Declared.Kind == sql.Float && bind.ComparesAsFloats(c.typed(test), columns[i].slot) && test.GetParamRef() == nil {
				tests[i] = widenedNode(test, sql.Float) // so that it can be looked up
			}
		}
		v = c.variableLike("subquery", sub.comparison(tests))
	default:
		v = c.newVariable("exists", c.ofType("bool"))
	}
	v.subquery = sub
	return subPlanNode(v, tests)
}

func (b *binder) dropUnusedParams(sub *subquery) {
	for i := len(sub.params) - 1; i >= 0; i-- {
		if !b.freeIn(sub.query).has(sub.params[i]) {
			sub.params, sub.args = slices.Delete(sub.params, i, i+1), slices.Delete(sub.args, i, i+1)
		}
	}
}

// comparison returns what ANY or ALL tests for each of the subquery's rows.
func (sub *subquery) comparison(tests []*pg.Node) *pg.Node {
	columns := sql.Map(sub.query.columns, func(c output) *pg.Node { return c.out.node })
	return compareRows(sub.operator, tests, columns)
}

// subqueryRow returns the columns of a subquery that gives one row at most.
func (c clause) subqueryRow(link *pg.SubLink) (columns []*pg.Node) {
	sub := &subquery{kind: link.SubLinkType, link: link}
	sub.query = c.beginSubquery(sub).finish()
	c.dropUnusedParams(sub)
	for i, column := range sub.query.columns {
		v := c.variableLike(column.name, column.out.node)
		v.subquery, v.column = sub, i
		columns = append(columns, subPlanNode(v, nil))
	}
	return columns
}

func checkRowWidths(left, right []*pg.Node) {
	if len(left) != len(right) || len(left) == 0 {
		refuse("rows that are compared must have the same number of columns")
	}
}

// compareRows compares two rows as PostgreSQL does: from the left, until a pair differs.
func compareRows(symbol string, left, right []*pg.Node) *pg.Node {
	checkRowWidths(left, right)
	first := operatorNode(symbol, left[0], right[0])
	if len(left) == 1 {
		return first
	}
	rest := compareRows(symbol, left[1:], right[1:])
	switch symbol {
	case "=":
		return logicNode(pg.BoolExprType_AND_EXPR, first, rest)
	case "<>":
		return logicNode(pg.BoolExprType_OR_EXPR, first, rest)
	case "<", "<=", ">", ">=":
		tied := logicNode(pg.BoolExprType_AND_EXPR, operatorNode("=", left[0], right[0]), rest)
		return logicNode(pg.BoolExprType_OR_EXPR, operatorNode(symbol[:1], left[0], right[0]), tied)
	}
	refuse("the operator %s is not supported between rows", symbol)
	return nil
}

func (c clause) rowComparison(n *pg.A_Expr) *pg.Node {
	left, symbol := c.exprs(n.Lexpr.GetRowExpr().Args), parse.LastName(n.Name)
	row := func(node *pg.Node) []*pg.Node { return c.exprs(node.GetRowExpr().GetArgs()) }
	switch n.Kind {
	case pg.A_Expr_Kind_AEXPR_OP:
		if link := n.Rexpr.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
			return compareRows(symbol, left, c.subqueryRow(link))
		}
		return compareRows(symbol, left, row(n.Rexpr))
	case pg.A_Expr_Kind_AEXPR_DISTINCT, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		right := row(n.Rexpr)
		checkRowWidths(left, right)
		var tests []*pg.Node
		for i := range left {
			tests = append(tests, pg.MakeAExprNode(n.Kind, n.Name, left[i], right[i], 0))
		}
		if n.Kind == pg.A_Expr_Kind_AEXPR_DISTINCT {
			return logicNode(pg.BoolExprType_OR_EXPR, tests...)
		}
		return logicNode(pg.BoolExprType_AND_EXPR, tests...)
	case pg.A_Expr_Kind_AEXPR_IN:
		var tests []*pg.Node
		for _, item := range n.Rexpr.GetList().Items {
			tests = append(tests, compareRows(symbol, left, row(item)))
		}
		if symbol == "<>" {
			return logicNode(pg.BoolExprType_AND_EXPR, tests...)
		}
		return logicNode(pg.BoolExprType_OR_EXPR, tests...)
	}
	refuse("rows can only be compared, or looked for with IN")
	return nil
}

// describe returns an expression as a user might have written it, shortened, for messages and plans.
func (b *binder) describe(node *pg.Node) string {
	f := formatter{spend: b.spend, readable: true, variable: func(n *pg.Node) string { return b.variableOf(n).name }}
	f.expr(node)
	const most = 120
	if text := f.String(); len(text) > most {
		return strings.ToValidUTF8(text[:most], "") + "…"
	}
	return f.String()
}

func (b *binder) describeAll(nodes []*pg.Node, separator string) string {
	texts := sql.Map(nodes, b.describe)
	return strings.Join(slices.Compact(texts), separator)
}
