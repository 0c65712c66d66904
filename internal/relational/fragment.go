package relational

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// scanWriter makes the tree of a scan's fragment. That has fields and parameters in place of variables and subqueries.
type scanWriter struct {
	*planner
	*scan
	params []value.Value
	// nodes counts those that have been charged for.
	nodes int64
	// unrun is set for EXPLAIN, which has no values for subqueries and join keys.
	unrun bool
}

// maxScanNodes is as many as a text may have tokens.
const maxScanNodes = 200_000

func (w *scanWriter) statement() *pg.SelectStmt {
	s := &pg.SelectStmt{}
	if w.scan.distinct {
		s.DistinctClause = []*pg.Node{nil}
	}
	for _, column := range w.columns {
		s.TargetList = append(s.TargetList, pg.MakeResTargetNodeWithVal(w.expr(w.asWritten(column)), 0))
	}
	if w.counted {
		s.TargetList = append(s.TargetList, pg.MakeResTargetNodeWithVal(countRowsNode(), 0))
	}
	where := w.exprs(w.where)
	for _, filter := range w.filters {
		if condition := w.keyFilter(filter); condition != nil {
			where = append(where, condition)
		}
	}
	s.WhereClause = flatLogicNode(pg.BoolExprType_AND_EXPR, where)
	if w.grouped {
		s.GroupClause = w.groupClause()
	}
	s.HavingClause = flatLogicNode(pg.BoolExprType_AND_EXPR, w.exprs(w.having))
	for _, key := range w.order {
		s.SortClause = append(s.SortClause, key.node(intNode(slices.Index(w.into, key.of)+1)))
	}
	s.LimitCount, s.LimitOffset = w.expr(w.scan.limit), w.expr(w.offset)
	return s
}

func (w *scanWriter) exprs(nodes []*pg.Node) []*pg.Node {
	written, _ := mapList(slices.Clip(nodes), w.expr)
	return written
}

// expr gives the tree that the parser would for the same expression written out, so that
// a scan has the fingerprint of the plain query, and shares its cached results.
func (w *scanWriter) expr(node *pg.Node) *pg.Node {
	if node == nil {
		return nil
	}
	w.count()
	switch v := w.variableOf(node); {
	case node.GetParamRef() != nil:
		return w.param(w.Params[node.GetParamRef().Number-1])
	case v == nil:
	case v.subquery != nil:
		return w.subquery(v, node.GetSubPlan())
	case v.def != nil:
		return w.expr(v.def)
	default:
		return parse.Field(v.name)
	}
	node = mapChildren(node, w.expr)
	if logic := node.GetBoolExpr(); logic != nil {
		return flatLogicNode(logic.Boolop, logic.Args)
	}
	if e := node.GetAExpr(); e != nil && e.Lexpr == nil && parse.LastName(e.Name) == "-" {
		return cmp.Or(negated(e.Rexpr.GetAConst()), node)
	}
	return node
}

func (w *scanWriter) count() {
	w.spend(1)
	w.charge(nodeBytes)
	w.nodes++
	if w.nodes > maxScanNodes {
		refuse("the query's expressions are too large")
	}
}

// flatLogicNode is logicNode, but takes in the terms of a first one that has the same operator. It is nil for none.
func flatLogicNode(op pg.BoolExprType, args []*pg.Node) *pg.Node {
	if len(args) == 0 {
		return nil
	}
	if first := args[0].GetBoolExpr(); first.GetBoolop() == op && op != pg.BoolExprType_NOT_EXPR {
		args = slices.Concat(first.Args, args[1:])
	}
	return logicNode(op, args...)
}

// negated returns nil unless the constant is a number.
func negated(n *pg.A_Const) *pg.Node {
	if n.GetIval() != nil {
		return intNode(-int(n.GetIval().Ival))
	}
	if n.GetFval() == nil {
		return nil
	}
	digits, isNegative := strings.CutPrefix(n.GetFval().Fval, "-")
	if !isNegative {
		digits = "-" + digits
	}
	return &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Val: &pg.A_Const_Fval{Fval: &pg.Float{Fval: digits}}}}}
}

// unknownNode stands for what only running the statement would tell. It can be shown, and not sent.
func unknownNode(what string) *pg.Node {
	return &pg.Node{Node: &pg.Node_Alias{Alias: &pg.Alias{Aliasname: what}}}
}

// asWritten keeps 1.0 and 1.00 apart in a scan that groups only to send equal rows once, since what is computed from them may differ.
func (w *scanWriter) asWritten(node *pg.Node) *pg.Node {
	v := w.variableOf(node)
	if w.counted && v != nil && !v.partial && (v.slot.Declared.MayBeNumeric() || v.slot.Type == value.TypeNumber && v.slot.Declared.Kind == sql.Undeclared) {
		return functionNode(bind.AsWrittenFunction, node)
	}
	return node
}

func (w *scanWriter) groupClause() (keys []*pg.Node) {
	if len(w.groupBy) == 0 {
		return []*pg.Node{{Node: &pg.Node_GroupingSet{GroupingSet: &pg.GroupingSet{Kind: pg.GroupingSetKind_GROUPING_SET_EMPTY}}}}
	}
	for _, key := range w.groupBy {
		if w.reads(key).empty() { // A bare constant would be read as a position.
			key = coalesceNode(key)
		}
		keys = append(keys, w.expr(w.asWritten(key)))
	}
	return keys
}

// keyFilter returns a join's filter, or nil if it is of no use.
func (w *scanWriter) keyFilter(filter *keyFilter) *pg.Node {
	switch values := filter.values; {
	case w.unrun:
		return anyNode(filter.op, w.expr(filter.inner), unknownNode("the join's keys"))
	case values.types&^nullType == 1<<value.TypeTime:
		// A range skips blocks and is no part of a cache key, unlike a list.
		inner := w.expr(filter.inner)
		switch filter.op[0] {
		case '>':
			return operatorNode(">=", inner, w.param(values.least))
		case '<':
			return operatorNode("<=", inner, w.param(values.most))
		}
		ends := pg.MakeListNode([]*pg.Node{w.param(values.least), w.param(values.most)})
		return pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_BETWEEN, nameNodes("BETWEEN"), inner, ends, 0)
	case values.tooMany || filter.op != "=" || !w.hasCapacityFor(values):
		return nil
	default:
		return w.membership(filter.inner, values, false)
	}
}

func anyNode(symbol string, left, array *pg.Node) *pg.Node {
	return pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP_ANY, nameNodes(symbol), left, array, 0)
}

func (w *scanWriter) hasCapacityFor(values *valueSet) bool {
	return len(w.params)+len(values.members) <= 3*maxListValues
}

func (w *scanWriter) param(v value.Value) *pg.Node {
	w.params = append(w.params, v)
	var made struct { // in one allocation, since a list has thousands
		node pg.Node
		kind pg.Node_ParamRef
		ref  pg.ParamRef
	}
	made.node.Node, made.kind.ParamRef, made.ref.Number = &made.kind, &made.ref, int32(len(w.params))
	return &made.node
}

func (w *scanWriter) subquery(v *variable, node *pg.SubPlan) (written *pg.Node) {
	sub := v.subquery
	switch {
	case sub.isMembership():
	case w.unrun:
		return unknownNode("(subquery)")
	default:
		written = w.constant(v.slot, sub.planned.scalar(v.column))
		if v.slot.Dotted {
			return functionNode(bind.DottedFunction, written)
		}
		return written
	}
	test := node.Testexpr.GetList().Items[0]
	if bind.ComparesAsFloats(w.typed(test), sub.query.columns[0].out.slot) {
		test = widenedNode(test, sql.Float) // The values that are listed below have lost their type.
	}
	if w.unrun {
		written = pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_IN, nameNodes("="), w.expr(test), unknownNode("(subquery)"), 0)
	} else {
		values := sub.planned.valueSet()
		if values.tooMany || !w.hasCapacityFor(values) {
			check(&largeSubquery{sub.link})
		}
		written = w.membership(test, values, values.types&nullType != 0)
	}
	if sub.kind == pg.SubLinkType_ALL_SUBLINK {
		return logicNode(pg.BoolExprType_NOT_EXPR, written)
	}
	return written
}

// constant returns an expression for a value that is like the slot in every way.
func (w *scanWriter) constant(slot *sql.Expr, v value.Value) *pg.Node {
	t, node := cmp.Or(slot.Type, v.Type()), nullNode()
	if !v.IsNull() {
		node = w.param(v)
	}
	switch d := slot.Declared; {
	case slot.IntegerCast:
		return castNode(node, "int8")
	case d.Kind == sql.Array && d.ElementType == value.TypeAny:
		return functionNode("array_cat", castNode(node, "text"), nullNode()) // which leaves each element its own type
	case d.Kind == sql.Array:
		return arrayCastNode(castNode(node, "text"), cmp.Or(d.ElementKind.TypeName(), typeNames[d.ElementType]))
	case d.Kind.TypeName() != "" && (t == slot.Type || t == value.TypeNumber):
		return castNode(node, d.Kind.TypeName())
	case v.IsDouble():
		return castNode(node, "float8")
	case t == value.TypeNumber && !v.IsNull() && d.Kind != sql.NumericOrFloat:
		return coalesceNode(node) // which, unlike a literal, makes no quotient truncate
	case t == value.TypeAny:
		return node
	case slot.Collation() == sql.ByContent && sql.ContentOf(v) != sql.PlainText:
		return &pg.Node{Node: &pg.Node_CollateClause{CollateClause: &pg.CollateClause{Arg: castNode(node, "text"), Collname: nameNodes("default")}}}
	}
	return castNode(node, typeNames[t])
}

// membership returns test IN (values). The values are parameters, cast as one array for
// each type: a bare string would be taken for a quoted literal, which can equal a number.
func (w *scanWriter) membership(test *pg.Node, values *valueSet, withNull bool) *pg.Node {
	sorted := slices.SortedFunc(maps.Keys(values.members), value.Order)
	// A parameter is a numeric, so beside another the floats need a list of their own.
	besideNumeric := w.typed(test).Declared.MayBeNumeric()
	cast := func(v value.Value) string {
		switch {
		case v.Kind() == value.KindString:
			return "text"
		case v.IsDouble() && besideNumeric:
			return "float8"
		}
		return ""
	}
	// As a constant, a string would be compared with a time by all of its digits.
	cutsTimes := w.Options.Has(sql.MicrosecondTimes) && w.typed(test).Type == value.TypeTime
	shown := func(v value.Value) value.Value {
		if cutsTimes && v.Kind() == value.KindString {
			if at := functions.StringAsTime.Eval(v, value.Null, value.Null); !at.IsNull() {
				return value.String(time.Unix(0, at.Nanos()).UTC().Truncate(time.Microsecond).Format(time.RFC3339Nano))
			}
		}
		return v
	}
	slices.SortStableFunc(sorted, func(a, b value.Value) int {
		return cmp.Or(cmp.Compare(a.Type(), b.Type()), cmp.Compare(cast(a), cast(b)))
	})
	no := &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Val: &pg.A_Const_Boolval{Boolval: &pg.Boolean{}}}}}
	tests := []*pg.Node{no, no} // One alone would be a constant, which GROUP BY takes for a position.
	for len(sorted) > 0 {
		first, left := sorted[0], w.expr(test)
		var list []*pg.Node
		for ; len(sorted) > 0 && sorted[0].Type() == first.Type() && cast(sorted[0]) == cast(first); sorted = sorted[1:] {
			w.count()
			list = append(list, w.param(shown(sorted[0])))
		}
		array := arrayNode(list)
		if cast(first) != "" {
			array = arrayCastNode(array, cast(first))
		}
		tests = append(tests, anyNode("=", left, array))
	}
	if withNull {
		tests = append(tests, nullNode())
	}
	return logicNode(pg.BoolExprType_OR_EXPR, tests...)
}
