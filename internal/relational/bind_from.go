package relational

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// fromItem binds an item of FROM. nullable says that an outer join may turn its columns into NULLs.
func (b *binder) fromItem(item *parse.Item, nullable bool) (set *joinSet, names namespace) {
	b.countItem()
	switch n := item.Node.GetNode().(type) {
	case *pg.Node_RangeVar:
		set, names = b.named(n.RangeVar, item.With, nullable)
	case *pg.Node_RangeSubselect:
		tree := n.RangeSubselect.Subquery.GetSelectStmt()
		merged, columns := b.derived(tree, b.names.Scope(tree), nullable)
		set, names = merged, b.aliased(n.RangeSubselect.Alias, "", columns)
	case *pg.Node_RangeFunction:
		set, names = b.rangeFunction(n.RangeFunction, item, nullable)
	case *pg.Node_JoinExpr:
		set, names = b.join(n.JoinExpr, item, nullable)
	case *pg.Node_RangeTableSample:
		refuse("TABLESAMPLE is not supported: no result may depend on chance")
	default:
		refuse("this kind of item (%s) is not supported in FROM", parse.KindName(item.Node))
	}
	if item.After != nil {
		b.visible[item.After] = b.visible[item.After.Before].plus(names)
	}
	return set, names
}

// aliased returns the namespace of one relation.
func (b *binder) aliased(alias *pg.Alias, name string, columns []entry) namespace {
	b.checkWidth(columns)
	name = cmp.Or(b.identifier(alias.GetAliasname()), name)
	columns = b.renamed(columns, alias.GetColnames(), name)
	if name == "" {
		return namespace{entries: columns}
	}
	return namespace{relations: []relation{{name: name, entries: columns}}, entries: columns}
}

func (b *binder) renamed(columns []entry, names []*pg.Node, of string) []entry {
	if len(names) == 0 {
		return columns
	}
	columns = b.expand(columns)
	if len(names) > len(columns) {
		refuse("%q has %d columns, but %d are named", of, len(columns), len(names))
	}
	for i, name := range b.Statement.NameParts(names) {
		columns[i].name = name
	}
	return columns
}

// named binds a WITH query, a table of the system catalog, or a dataset.
func (b *binder) named(ref *pg.RangeVar, with parse.With, nullable bool) (*joinSet, namespace) {
	name := b.identifier(ref.Relname)
	switch {
	case with.Query != nil:
		set, columns := b.withQuery(with, name, nullable)
		return set, b.aliased(ref.Alias, name, b.renamed(columns, with.Query.Aliascolnames, name))
	case b.isCatalog(ref):
		set, columns := b.catalogTable(ref)
		return set, b.aliased(ref.Alias, name, columns)
	case ref.Schemaname != "public" && parse.IsSchema(ref.Schemaname):
		check(apierr.New(apierr.NotFound, "the system catalog here has no table %s.%s", ref.Schemaname, name))
	case ref.Schemaname != "" && ref.Schemaname != "public":
		refuse("there is no schema %q: name the dataset alone", ref.Schemaname)
	}
	b.datasets[name] = true
	t := &table{dataset: name, byName: map[string]*variable{}}
	names := b.aliased(ref.Alias, name, []entry{{table: t}})
	names.relations[0].bare = ref.Alias == nil
	return &joinSet{items: []source{t}}, names
}

// derived binds a subquery in FROM. Where it can, it merges the subquery into the
// query around it, whose filters and aggregates can then reach the dataset.
func (b *binder) derived(tree *pg.SelectStmt, sc *parse.Scope, nullable bool) (*joinSet, []entry) {
	s := b.begin(tree, sc)
	// An outer join sets variables to NULL, which need not make NULL of an expression over them.
	inputs := b.produces(s.q.from)
	computed := func(e entry) bool {
		return e.table == nil && (e.node.GetVar() == nil || !inputs.has(b.variableOf(e.node)))
	}
	if s.onlyProjects() && (!nullable || !slices.ContainsFunc(s.targets, computed)) {
		for i, target := range s.targets {
			if isQuoted(target.node) { // It is no longer a literal that may take any type.
				s.targets[i].node = castNode(target.node, "text")
			}
		}
		delete(b.visible, sc)
		return s.q.from, b.keepApart(s.targets, inputs)
	}
	q := s.finish()
	columns := sql.Map(q.columns, func(c output) entry { return entry{name: c.name, node: c.out.node} })
	oneRow := q.grouped && len(q.keys) == 0 && len(q.sets) == 1 && q.having == nil && q.limit == nil && q.offset == nil && len(q.expansions) == 0
	if !oneRow || nullable || !b.freeIn(q).empty() {
		return &joinSet{items: []source{q}}, columns
	}
	// Joining with one row is the same as using scalar subqueries, which a scan can take as constants.
	sub := &subquery{kind: pg.SubLinkType_EXPR_SUBLINK, query: q}
	for i, c := range q.columns {
		v := b.variableLike(c.name, c.out.node)
		v.subquery, v.column = sub, i
		columns[i].node = subPlanNode(v, nil)
	}
	return &joinSet{}, columns
}

// keepApart keeps a merged subquery's columns from being taken for others with the same expression,
// where there are grouping sets. A set makes NULL of the column k+1 AS y, and not of any other k+1.
func (b *binder) keepApart(columns []entry, inputs varSet) []entry {
	if !b.underGroupingSets {
		return columns
	}
	hasAllFields := slices.ContainsFunc(columns, func(e entry) bool { return e.table != nil })
	for i, c := range columns {
		v := b.variableOf(c.node)
		switch {
		case c.table != nil:
		case v != nil && inputs.has(v) && !hasAllFields:
			inputs = inputs.minus(setOf(v)) // Its first mention can be the variable itself.
		default:
			columns[i].node = &pg.Node{Node: c.node.Node}
			b.ownColumns[columns[i].node] = len(b.ownColumns) + 1
		}
	}
	return columns
}

func (b *binder) values(lists []*pg.Node, outer *parse.Scope) (*valuesSource, []entry) {
	source := &valuesSource{}
	for _, list := range lists {
		row, _ := mapList(list.GetList().Items, clause{binder: b, scope: outer, name: "VALUES"}.expr)
		source.rows = append(source.rows, slices.Clone(row))
		if len(row) != len(source.rows[0]) {
			refuse("the rows of VALUES must all have the same length")
		}
	}
	var columns []entry
	for i := range source.rows[0] {
		column := make([]*pg.Node, len(source.rows))
		for j, row := range source.rows {
			column[j] = row[i]
		}
		for j, node := range b.alike(column) {
			source.rows[j][i] = node
		}
		v := b.variableLike("column"+strconv.Itoa(i+1), column...)
		source.vars, columns = append(source.vars, v), append(columns, entry{name: v.name, node: v.node})
	}
	return source, columns
}

func (b *binder) rangeFunction(n *pg.RangeFunction, item *parse.Item, nullable bool) (*joinSet, namespace) {
	if n.Coldeflist != nil {
		return b.records(n, &parse.Scope{Parent: item.Inside}, nullable)
	}
	first := parse.LastName(n.Functions[0].GetList().Items[0].GetFuncCall().GetFuncname())
	if table := catalogFunctions[first]; table != "" && len(n.Functions) == 1 && !n.Ordinality {
		set, columns := b.catalogTable(&pg.RangeVar{Relname: table})
		return set, b.aliased(n.Alias, first, columns)
	}
	functions, in := &functionSource{}, clause{binder: b, scope: item.Inside, name: "FROM"}
	var columns []entry
	for _, function := range n.Functions {
		for _, bound := range in.setCalls(function.GetList().Items[0]) {
			functions.calls = append(functions.calls, bound)
			for _, v := range bound.vars {
				columns = append(columns, entry{name: v.name, node: v.node})
			}
		}
	}
	// An alias also names the column of a function that returns one value, beside any name that it has of its own.
	var extra []entry
	if alias := b.identifier(n.Alias.GetAliasname()); len(columns) == 1 && alias != "" && n.Alias.Colnames == nil {
		if columns[0].name == "value" && alias != "value" {
			extra = []entry{{name: alias, node: columns[0].node, hidden: true}}
		} else {
			columns[0].name = alias
		}
	}
	if n.Ordinality {
		functions.ordinality = b.countVariable("ordinality")
		columns = append(columns, entry{name: "ordinality", node: functions.ordinality.node})
	}
	return &joinSet{items: []source{functions}}, b.aliased(n.Alias, item.Name, append(columns, extra...))
}

// records binds jsonb_to_record or jsonb_to_recordset, as a subquery that takes each column out of the objects.
func (b *binder) records(n *pg.RangeFunction, sc *parse.Scope, nullable bool) (*joinSet, namespace) {
	call := n.Functions[0].GetList().Items[0].GetFuncCall()
	name := parse.LastName(call.GetFuncname())
	kind, operation, _ := strings.Cut(name, "_")
	if len(n.Functions) > 1 || n.Ordinality || kind != "json" && kind != "jsonb" || operation != "to_record" && operation != "to_recordset" {
		refuse("a list of column definitions is supported only for jsonb_to_record and jsonb_to_recordset, without WITH ORDINALITY")
	}
	expectArguments(name, call.Args, 1)
	tree, object := &pg.SelectStmt{Op: pg.SetOperation_SETOP_NONE}, castNode(call.Args[0], kind)
	if operation == "to_recordset" {
		elements := pg.MakeListNode([]*pg.Node{functionNode(kind+"_array_elements", object)})
		item := &parse.Item{Node: &pg.Node{Node: &pg.Node_RangeFunction{RangeFunction: &pg.RangeFunction{Functions: []*pg.Node{elements}}}}, Inside: sc}
		item.After = sc.Plus(item)
		sc, object = item.After, pg.MakeColumnRefNode(nameNodes("value"), 0)
	}
	for _, node := range n.Coldeflist {
		column := node.GetColumnDef()
		operator := "->>"
		if strings.HasPrefix(parse.LastName(column.TypeName.Names), "json") {
			operator = "->"
		}
		member := operatorNode(operator, object, pg.MakeAConstStrNode(b.identifier(column.Colname), 0))
		if operator == "->" { // JSON's null becomes SQL's.
			member = pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_NULLIF, nameNodes("="), member, pg.MakeAConstStrNode("null", 0), 0)
		}
		cast := &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: member, TypeName: column.TypeName}}}
		tree.TargetList = append(tree.TargetList, pg.MakeResTargetNodeWithNameAndVal(column.Colname, cast, 0))
	}
	set, columns := b.derived(tree, sc, nullable)
	return set, b.aliased(n.Alias, name, columns)
}

func (b *binder) countVariable(name string) *variable {
	v := b.newVariable(name, b.ofType("numeric"))
	v.count = true
	return v
}

func (b *binder) join(n *pg.JoinExpr, item *parse.Item, nullable bool) (*joinSet, namespace) {
	kind := n.Jointype
	full := kind == pg.JoinType_JOIN_FULL
	left, leftNames := b.fromItem(item.Left, nullable || full || kind == pg.JoinType_JOIN_RIGHT)
	right, rightNames := b.fromItem(item.Right, nullable || full || kind == pg.JoinType_JOIN_LEFT)

	names := leftNames.plus(rightNames)
	b.checkWidth(names.entries)
	b.visible[item.Inside] = names
	on := clause{binder: b, scope: item.Inside, name: "ON"}.condition(n.Quals)
	delete(b.visible, item.Inside)
	delete(b.visible, item.Left.After)
	if n.UsingClause != nil || n.IsNatural {
		names.entries, on = b.using(n, leftNames.entries, rightNames.entries)
	}
	if n.JoinUsingAlias != nil {
		merged := b.aliased(n.JoinUsingAlias, "", names.entries[:len(n.UsingClause)])
		names = names.plus(namespace{relations: merged.relations})
	}
	if n.Alias != nil {
		names = b.aliased(n.Alias, "", names.entries)
	}
	names.hasOuterJoin = leftNames.hasOuterJoin || rightNames.hasOuterJoin || kind != pg.JoinType_JOIN_INNER
	switch kind {
	case pg.JoinType_JOIN_INNER:
		left.absorb(right)
		left.conditions = append(left.conditions, on...)
		return left, names
	case pg.JoinType_JOIN_RIGHT:
		left, right = right, left
	}
	return &joinSet{items: []source{&outerJoin{left: left, right: right, on: on, full: full}}}, names
}

// using returns the columns and the conditions of JOIN ... USING or NATURAL JOIN.
func (b *binder) using(n *pg.JoinExpr, left, right []entry) (columns []entry, on []*pg.Node) {
	names := b.Statement.NameParts(n.UsingClause)
	if n.IsNatural {
		left, right = b.expand(left), b.expand(right)
		for _, e := range left {
			if b.candidates(right, e.name) != nil {
				names = append(names, e.name)
			}
		}
	}
	for _, name := range names {
		l, r := b.choose(left, name, false), b.choose(right, name, false)
		if l == nil || r == nil {
			refuse("the column %q of USING must be on both sides of the join", name)
		}
		merged := l
		switch n.Jointype {
		case pg.JoinType_JOIN_RIGHT:
			merged = r
		case pg.JoinType_JOIN_FULL:
			merged = coalesceNode(l, r)
		}
		equal := operatorNode("=", l, r)
		if lt, rt := b.typed(l), b.typed(r); lt.Type == value.TypeTime && rt.Type == value.TypeTime && lt.Declared != rt.Declared {
			merged = coalesceNode(merged, coalesceNode(l, r)) // which has the type that they share
		}
		b.typed(equal)
		columns, on = append(columns, entry{name: name, node: merged}), append(on, equal)
		b.spend(len(left) + len(right) + len(names))
		left, right = without(left, name), without(right, name)
	}
	return slices.Concat(columns, left, right), on
}
