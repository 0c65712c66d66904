package relational

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// scan is a SELECT over one dataset, to be sent to the Source.
type scan struct {
	table *table
	// columns are what it selects, and into the variables that take their values.
	columns []*pg.Node
	into    []*variable
	// counted has it select count(*) as well, which is how often each row occurs.
	counted bool

	distinct      bool
	where, having []*pg.Node
	filters       []*keyFilter
	grouped       bool
	groupBy       []*pg.Node
	order         []sortKey
	offset, limit *pg.Node
}

// largeSubquery ends an attempt in which IN (SELECT ...) proved too large to be
// a scan's filter. The statement is planned again, to test it above the scan.
type largeSubquery struct{ link *pg.SubLink }

// maxLargeSubqueries bounds those attempts, since each plans the whole statement and finds only one
// such subquery. After so many, no IN (SELECT ...) is tried as a filter, and all are tested above the scan.
const maxLargeSubqueries = 8

func (*largeSubquery) Error() string { return "a subquery has too many rows to be a filter" }

// pushable reports whether a scan can compute the expressions, given that it has the variables.
func (p *planner) pushable(has varSet, nodes ...*pg.Node) bool {
	for _, node := range nodes {
		blocked := p.contains(node, func(n *pg.Node) bool {
			v := p.variableOf(n)
			if n.GetSubPlan() == nil {
				return v != nil && !has.has(v)
			}
			return !p.isConstant(v.subquery)
		})
		if blocked {
			return false
		}
	}
	return true
}

// isConstant reports whether a subquery can be run first, and written into a scan as values.
func (p *planner) isConstant(sub *subquery) bool {
	if !p.freeIn(sub.query).empty() {
		return false
	}
	switch sub.kind {
	case pg.SubLinkType_EXPR_SUBLINK, pg.SubLinkType_EXISTS_SUBLINK:
		return true
	case pg.SubLinkType_ANY_SUBLINK, pg.SubLinkType_ALL_SUBLINK:
		// In a scan the values are plain times, and a literal would not be read as a date or a timestamp beside them.
		if test := sub.link.GetTestexpr(); (test.GetAConst() != nil || test.GetParamRef() != nil) && sub.query.columns[0].out.slot.Type == value.TypeTime {
			return false
		}
		return sub.isMembership() && len(sub.query.columns) == 1 && !isStructured(sub.query.columns[0].out.slot) &&
			!p.large[sub.link] && len(p.large) < maxLargeSubqueries
	}
	return false
}

// pushQuery returns a scan that answers all of a query, or nil if none can.
func (p *planner) pushQuery(q *query, columns []*variable) *operator {
	t := q.from.soleTable()
	if t == nil || len(columns) == 0 || len(q.sets) > 1 || q.groupings != nil || q.windows != nil || len(q.expansions) > 0 || q.distinctOn != nil || q.withTies {
		return nil
	}
	if !q.grouped && !q.distinct && (q.order == nil && q.limit == nil || t.weighted) {
		return nil // scanRows does better, by sending equal rows once, and only that can say how often an event counts.
	}
	fields := setOf(t.vars...)
	keys := q.keyExpressions(fields)
	results := fields.union(setOf(q.keys...)).union(setOf(q.aggregates...))
	if !p.pushable(fields, slices.Concat(q.from.conditions, keys, definitions(q.aggregates))...) ||
		!p.pushable(results, slices.Concat(q.having, definitions(columns))...) || !p.pushable(nil, q.offset, q.limit) {
		return nil
	}
	return p.scan(&scan{table: t, columns: definitions(columns), into: columns, distinct: q.distinct, where: q.from.conditions,
		grouped: q.grouped, groupBy: keys, having: q.having, order: q.order, offset: q.offset, limit: q.limit})
}

func (q *query) keyExpressions(inputs varSet) (keys []*pg.Node) {
	for _, key := range q.keys {
		keys = append(keys, q.keyExpression(key, inputs))
	}
	return keys
}

// pushGroups returns a scan that gives one grouping set's keys and aggregates, or nil if none can.
func (p *planner) pushGroups(q *query, keys, aggregates []*variable) *operator {
	t := q.from.soleTable()
	if t == nil {
		return nil
	}
	fields := setOf(t.vars...)
	s := &scan{table: t, into: slices.Concat(keys, aggregates), where: q.from.conditions, grouped: true}
	for _, key := range keys {
		s.groupBy = append(s.groupBy, q.keyExpression(key, fields))
	}
	s.columns = slices.Concat(s.groupBy, definitions(aggregates))
	if !p.pushable(fields, slices.Concat(s.where, s.columns)...) {
		return nil
	}
	if len(s.columns) == 0 {
		s.columns = []*pg.Node{intNode(1)}
	}
	return p.scan(s)
}

// scanRows returns a dataset's rows, as far as the needed variables tell them
// apart. So joining a billion events by service and minute moves only a row for
// each service and minute, and that scan is cached like any other aggregation.
func (p *planner) scanRows(t *table, need varSet, conditions []*pg.Node, filters []*keyFilter) *operator {
	fields, s := setOf(t.vars...), &scan{table: t}
	var rest []*pg.Node
	for _, condition := range conditions {
		if p.pushable(fields, condition) {
			s.where = append(s.where, condition)
		} else {
			rest = append(rest, condition)
		}
	}
	for _, f := range filters {
		if p.pushable(fields, f.inner) && (f.op == "=" || p.typed(f.inner).Type == value.TypeTime) {
			f.used, s.filters = true, append(s.filters, f)
		}
	}
	rest = p.pushSubexpressions(&joinSet{items: []source{t}}, rest)
	need = need.union(p.reads(rest...))
	hasTime := false
	for _, v := range t.vars {
		if !need.has(v) {
			continue
		}
		s.columns, s.into = append(s.columns, v.node), append(s.into, v)
		if !v.partial {
			s.groupBy = append(s.groupBy, v.node)
		}
		hasTime = hasTime || v.def == nil && v.name == sql.TimeField
	}
	s.grouped = !hasTime || len(s.groupBy) < len(s.columns) || t.weighted // Few rows have the same time.
	s.counted = s.grouped
	return p.filter(p.scan(s), rest)
}

// pushSubexpressions makes columns of the largest parts of the expressions that
// read only one of the set's datasets. A time bucket has far fewer values than the time.
// The caller must evaluate the result before any other outer join sets the set's columns to NULL.
func (p *planner) pushSubexpressions(j *joinSet, nodes []*pg.Node) []*pg.Node {
	return p.pushIntoSet(j, nodes, false)
}

// pushIntoSet pushes only what is NULL for NULLs into the side of an outer join that may be NULL.
func (p *planner) pushIntoSet(j *joinSet, nodes []*pg.Node, nullable bool) []*pg.Node {
	for _, item := range j.items {
		switch item := item.(type) {
		case *outerJoin:
			nodes = p.pushIntoSet(item.right, p.pushIntoSet(item.left, nodes, nullable || item.full), true)
		case *table:
			nodes, _ = mapList(nodes, func(node *pg.Node) *pg.Node { return p.pushInto(item, node, nullable) })
		}
	}
	return nodes
}

// pushOperands is pushSubexpressions for a node that must itself stay, such as an aggregate.
func (p *planner) pushOperands(j *joinSet, node *pg.Node) *pg.Node {
	if call := node.GetFuncCall(); parse.LastName(call.GetFuncname()) == "count" && !call.AggDistinct && len(call.Args) == 1 {
		node = callNode(&pg.FuncCall{Funcname: call.Funcname, Args: []*pg.Node{p.orObject(call.Args[0])}, AggOrder: call.AggOrder, AggFilter: call.AggFilter, Over: call.Over})
	}
	return mapChildren(node, func(operand *pg.Node) *pg.Node { return p.pushSubexpressions(j, []*pg.Node{operand})[0] })
}

// orObject returns typeof for a field, and any other node as it is. A scan gives NULL for a field that is an object, but not for its type.
func (p *planner) orObject(node *pg.Node) *pg.Node {
	if p.isField(node) {
		return functionNode("typeof", node)
	}
	return node
}

func (b *binder) isTypeOfField(node *pg.Node) bool {
	return isTypeTest(node) && b.isField(node.GetFuncCall().Args[0])
}

// pushArguments is pushSubexpressions for the arguments of the functions among the items.
func (p *planner) pushArguments(j *joinSet, items []source) {
	for _, item := range items {
		if functions, ok := item.(*functionSource); ok {
			for _, call := range functions.calls {
				call.args = p.pushSubexpressions(j, call.args)
			}
		}
	}
}

func (p *planner) pushInto(t *table, root *pg.Node, nullable bool) *pg.Node {
	return p.rewrite(root, func(n *pg.Node) *pg.Node {
		read := p.reads(n)
		if n.GetVar() != nil || !read.overlaps(setOf(t.vars...)) {
			return n
		}
		isSubquery := func(n *pg.Node) bool { return n.GetSubPlan() != nil }
		if !isValue(n) || n.GetAArrayExpr() != nil || !read.within(setOf(t.vars...)) || p.contains(n, isSubquery) || nullable && !p.isObjectPath(n) && !p.isTypeOfField(n) {
			if test := n.GetNullTest(); test != nil && read.within(setOf(t.vars...)) && p.isField(test.Arg) {
				return mapChildren(n, func(field *pg.Node) *pg.Node { return p.pushInto(t, p.orObject(field), nullable) })
			}
			if parse.LastName(n.GetFuncCall().GetFuncname()) == bind.TryFunction {
				return n // A part of it that went into the scan would warn there.
			}
			return nil
		}
		return p.tableVariable(t, n).node
	})
}

// tableVariable returns the variable for an expression that a dataset's scan computes.
func (b *binder) tableVariable(t *table, def *pg.Node) *variable {
	text := "\xff" + b.canonical(def) // No field has such a name.
	v := t.byName[text]
	if v == nil {
		v = b.define(b.describe(def), def)
		v.table, t.byName[text], t.vars = t, v, append(t.vars, v)
	}
	return v
}

// scan returns the operator for a scan. Its fragment is made only when it first
// runs, since it may hold the values of subqueries and of a join's keys.
func (p *planner) scan(s *scan) *operator {
	p.scans++
	independent := s.filters == nil
	for _, node := range slices.Concat(s.columns, s.where, s.having, s.groupBy, []*pg.Node{s.offset, s.limit}) {
		hasSubquery := p.planConstants(node)
		independent = independent && !hasSubquery
	}
	var result *Table
	var op *operator
	var written Scan
	p.forgetters = append(p.forgetters, func() {
		result, op.cost = nil, nil
		if !independent || len(p.quotedTimes) > 0 || len(written.Params) > 0 {
			written = Scan{}
		}
	})
	var shown *pg.SelectStmt // for EXPLAIN ANALYZE
	write := func() Scan {
		if written.Fragment.Code == "" {
			w := &scanWriter{planner: p, scan: s}
			tree := w.statement()
			written = Scan{Dataset: s.table.dataset, Fragment: must(parse.NewFragment(s.table.dataset, tree)), Params: w.params, Rows: s.counted, Weighted: s.table.weighted, Only: p.onlyScan}
			p.charge(-w.nodes * nodeBytes)
			if p.Statement.Explain != parse.NoExplain {
				shown = tree
			}
		}
		return written
	}
	if independent {
		p.independent = append(p.independent, write)
	}
	label := func() string {
		if shown == nil {
			shown = (&scanWriter{planner: p, scan: s, unrun: true}).statement()
		}
		f := formatter{spend: p.spend}
		f.statement(s.table.dataset, shown)
		return "Scan: " + f.String()
	}
	op = p.operator(label, func(yield func(int64) bool) {
		if result == nil {
			result, op.cost = p.fetch(write())
			if cost := op.cost; p.Statement.Explain != parse.NoExplain && cost != nil {
				op.cost = func() []string { return append(cost(), p.summariesOf(write())...) }
			}
			for i, v := range s.into {
				v.likely, v.likelyKnown = result.Columns[i].Type, true
			}
		}
		for _, row := range result.Rows {
			count := int64(1)
			if s.counted {
				count = row[len(row)-1].Int()
			}
			p.setRow(s.into, row)
			if count > 0 && !yield(count) {
				return
			}
		}
	})
	if p.Statement.Explain == parse.ExplainPlan {
		op.cost = func() []string {
			d := p.described[s.table.dataset]
			lines := []string{fmt.Sprintf("Dataset: %d shards, %d blocks, %d events", d.Shards, d.Blocks, d.Rows)}
			if independent {
				lines = append(lines, p.summariesOf(write())...)
			}
			return lines
		}
	}
	return op
}

func (x *execution) summariesOf(s Scan) []string {
	if x.Summaries == nil {
		return nil
	}
	return must(x.Summaries(s))
}

// planConstants plans the subqueries that will be written into a scan, and reports whether there are any.
func (p *planner) planConstants(node *pg.Node) (found bool) {
	p.rewrite(node, func(n *pg.Node) *pg.Node {
		switch v := p.variableOf(n); {
		case v == nil:
		case v.subquery != nil:
			p.subplanOf(v.subquery)
			p.mayReplan, found = p.mayReplan || v.subquery.isMembership(), true
		case v.def != nil:
			inDefinition := p.planConstants(v.def)
			found = found || inDefinition
		}
		return nil
	})
	return found
}

// scanResult is that of a scan which has been made. It may have been prefetched, and not be used yet.
type scanResult struct {
	*Table
	used bool
}

func (x *execution) keyOfScan(s Scan) string {
	key := value.AppendBinary([]byte(s.Fragment.Code), value.Bool(s.Weighted))
	for _, time := range s.Fragment.Times {
		key = value.AppendBinary(key, value.String(time))
	}
	for _, v := range s.Params {
		key = value.AppendBinary(x.ensureCapacity(key, v), v)
	}
	return string(key)
}

// fetch makes a scan, unless the statement has made the same one.
func (x *execution) fetch(s Scan) (result *Table, cost func() []string) {
	key := x.keyOfScan(s)
	made := x.results[key]
	switch {
	case made == nil && len(x.results) >= maxScans:
		tooLarge("the query makes more than %d scans", maxScans)
	case made == nil:
		x.charge(int64(len(key)))
		made = &scanResult{Table: must(x.Source.Scan(s))}
		x.results[key], x.scanned[s.Dataset] = made, true
	case made.used:
		return made.Table, func() []string { return []string{"Reused the result of the same scan"} }
	}
	made.used = true
	for _, warning := range made.Warnings {
		x.warn(warning)
	}
	return made.Table, made.Cost
}
