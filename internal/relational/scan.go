package relational

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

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
	if !q.grouped && !q.distinct && q.order == nil && q.limit == nil {
		return nil // scanRows does better, by sending equal rows once.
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
	s.grouped = !hasTime || len(s.groupBy) < len(s.columns) // Few rows have the same time.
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
	return mapChildren(node, func(operand *pg.Node) *pg.Node { return p.pushSubexpressions(j, []*pg.Node{operand})[0] })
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
		if !isValue(n) || n.GetAArrayExpr() != nil || !read.within(setOf(t.vars...)) || p.contains(n, isSubquery) || nullable && !p.isObjectPath(n) {
			return nil
		}
		return p.tableVariable(t, n).node
	})
}

// tableVariable returns the variable for an expression that a dataset's scan computes.
func (p *planner) tableVariable(t *table, def *pg.Node) *variable {
	text := "\xff" + p.canonical(def) // No field has such a name.
	v := t.byName[text]
	if v == nil {
		v = p.define(p.describe(def), def)
		v.table, t.byName[text], t.vars = t, v, append(t.vars, v)
	}
	return v
}

// scan returns the operator for a scan. Its text is written only when it first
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
	write := func() Scan {
		if written.SQL == "" {
			w := &scanWriter{planner: p, scan: s}
			text := w.statement()
			written = Scan{Dataset: s.table.dataset, SQL: text, Params: w.params, Rows: s.counted, Only: p.onlyScan}
		}
		return written
	}
	if independent {
		p.independent = append(p.independent, write)
	}
	label := func() string {
		if written.SQL == "" {
			return "Scan: " + (&scanWriter{planner: p, scan: s, unrun: true}).statement()
		}
		return "Scan: " + written.SQL
	}
	op = p.operator(label, func(yield func(int64) bool) {
		if result == nil {
			result, op.cost = p.fetch(write())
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
			return []string{fmt.Sprintf("Dataset: %d shards, %d blocks, %d events", d.Shards, d.Blocks, d.Rows)}
		}
	}
	return op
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
	key := []byte(s.SQL)
	for _, v := range s.Params {
		key = value.AppendBinary(x.makeRoom(key, v), v)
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

// scanWriter writes a scan's text.
type scanWriter struct {
	*planner
	*scan
	f      formatter
	params []value.Value
	// unrun is set for EXPLAIN, which has no values for subqueries and join keys.
	unrun bool
}

// tableAlias qualifies every field, so that none can be taken for an output or for the dataset's name.
const tableAlias = "t"

func (w *scanWriter) statement() string {
	w.f = formatter{binder: w.binder, placeholder: w.placeholder}
	f := &w.f
	f.text("SELECT ")
	if w.scan.distinct {
		f.text("DISTINCT ")
	}
	columns, _ := mapList(slices.Clone(w.columns), w.asWritten)
	if w.counted {
		columns = append(columns, countRowsNode())
	}
	f.write(columns, " FROM ", quoteName(w.table.dataset), " ", tableAlias)
	w.whereClause()
	if w.grouped {
		w.groupClause()
	}
	if w.having != nil {
		f.text(" HAVING ")
		f.list(w.having, " AND ")
	}
	for i, key := range w.order {
		f.text([]string{" ORDER BY ", ", "}[min(i, 1)], strconv.Itoa(slices.Index(w.into, key.of)+1), key.String())
	}
	f.optional(" LIMIT ", w.scan.limit, "")
	f.optional(" OFFSET ", w.offset, "")
	return f.String()
}

// asWritten keeps 1.0 and 1.00 apart in a scan that groups only to send equal rows once, since what is computed from them may differ.
func (w *scanWriter) asWritten(node *pg.Node) *pg.Node {
	v := w.variableOf(node)
	if w.counted && v != nil && v.def != nil && !v.partial && (v.slot.Declared.MayBeNumeric() || v.slot.Type == value.TypeNumber && v.slot.Declared.Kind == sql.Undeclared) {
		return functionNode(bind.AsWrittenFunction, node)
	}
	return node
}

func (w *scanWriter) whereClause() {
	separator := " WHERE "
	for _, condition := range w.where {
		w.f.write(separator, condition)
		separator = " AND "
	}
	for _, filter := range w.filters {
		if w.keyFilter(separator, filter) {
			separator = " AND "
		}
	}
}

func (w *scanWriter) groupClause() {
	w.f.text(" GROUP BY ")
	if len(w.groupBy) == 0 {
		w.f.text("()")
	}
	for i, key := range w.groupBy {
		if i > 0 {
			w.f.text(", ")
		}
		if w.reads(key).empty() { // A bare constant would be read as a position.
			key = coalesceNode(key)
		}
		w.f.write(w.asWritten(key))
	}
}

// keyFilter writes a join's filter if it is of any use, and reports whether it did.
func (w *scanWriter) keyFilter(separator string, filter *keyFilter) bool {
	f, values := &w.f, filter.values
	switch {
	case w.unrun:
		f.write(separator, filter.inner, " ", filter.op, " ANY (the join's keys)")
	case values.types&^nullType == 1<<value.TypeTime:
		// A range skips blocks and is no part of a cache key, unlike a list.
		least, most := values.least, values.most
		switch filter.op[0] {
		case '>':
			f.write(separator, filter.inner, " >= ", w.param(least))
		case '<':
			f.write(separator, filter.inner, " <= ", w.param(most))
		default:
			f.write(separator, filter.inner, " BETWEEN ", w.param(least), " AND ", w.param(most))
		}
	case values.tooMany || filter.op != "=" || !w.hasRoomFor(values):
		return false
	default:
		f.text(separator)
		w.membership(filter.inner, values, false)
	}
	return true
}

func (w *scanWriter) hasRoomFor(values *valueSet) bool {
	return len(w.params)+len(values.members) <= 3*maxListValues
}

func (w *scanWriter) param(v value.Value) string {
	w.params = append(w.params, v)
	return "$" + strconv.Itoa(len(w.params))
}

func (w *scanWriter) placeholder(f *formatter, n *pg.Node) bool {
	if ref := n.GetParamRef(); ref != nil {
		f.text(w.param(w.Params[ref.Number-1]))
		return true
	}
	switch v := w.variableOf(n); {
	case v.subquery != nil:
		w.subquery(v, n.GetSubPlan())
	case v.def != nil:
		f.expr(v.def)
	default:
		f.text(tableAlias, ".", parse.QuoteField(v.name))
	}
	return true
}

func (w *scanWriter) subquery(v *variable, node *pg.SubPlan) {
	f, sub := &w.f, v.subquery
	if !sub.isMembership() {
		if w.unrun {
			f.text("(subquery)")
			return
		}
		f.write(w.compiler.Constant(v.slot, sub.planned.scalar(v.column), w.param))
		return
	}
	test := node.Testexpr.GetList().Items[0]
	if bind.ComparesAsFloats(w.typed(test), sub.query.columns[0].out.slot) {
		test = widenedNode(test, sql.Float) // The values that are written out below have lost their type.
	}
	if sub.kind == pg.SubLinkType_ALL_SUBLINK {
		f.text("(NOT ")
		defer f.text(")")
	}
	if w.unrun {
		f.write("(", test, " IN (subquery))")
		return
	}
	values := sub.planned.valueSet()
	if values.tooMany || !w.hasRoomFor(values) {
		check(&largeSubquery{sub.link})
	}
	w.membership(test, values, values.types&nullType != 0)
}

// membership writes test IN (values). The values are parameters, cast as one
// array for each type: a bare string would be taken for a quoted literal, which
// can equal a number, and a cast for each would pass the parser's limits.
func (w *scanWriter) membership(test *pg.Node, values *valueSet, withNull bool) {
	sorted := slices.SortedFunc(maps.Keys(values.members), value.Order)
	// A parameter is a numeric, so beside another the floats need a list of their own.
	besideNumeric := w.typed(test).Declared.MayBeNumeric()
	cast := func(v value.Value) string {
		switch {
		case v.Kind() == value.KindString:
			return "::text[]"
		case v.IsDouble() && besideNumeric:
			return "::float8[]"
		}
		return ""
	}
	slices.SortStableFunc(sorted, func(a, b value.Value) int {
		return cmp.Or(cmp.Compare(a.Type(), b.Type()), cmp.Compare(cast(a), cast(b)))
	})
	w.f.text("(false OR false") // Alone, it would be a constant, which GROUP BY takes for a position.
	for len(sorted) > 0 {
		first := sorted[0]
		w.f.write(" OR ", test, " = ANY (ARRAY[")
		var list []string
		for ; len(sorted) > 0 && sorted[0].Type() == first.Type() && cast(sorted[0]) == cast(first); sorted = sorted[1:] {
			list = append(list, w.param(sorted[0]))
		}
		w.f.text(strings.Join(list, ","), "]", cast(first), ")")
	}
	if withNull {
		w.f.text(" OR NULL")
	}
	w.f.text(")")
}
