package sql

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// GroupingKeys tells which columns of a statement's result are grouping keys: items of
// GROUP BY or of DISTINCT ON, the plain columns of SELECT DISTINCT, and columns that pass
// such a key on unchanged from a subquery or a WITH.
type GroupingKeys struct {
	// items is the select list, in which a * whose columns can't be listed is one item.
	items []outputItem
}

type outputItem struct {
	name string
	key  bool
	star bool
	// starKeys names the keys among the columns that a * stands for.
	starKeys []string
}

// FindGroupingKeys reads a statement that has been run. In one that does not parse it finds none.
func FindGroupingKeys(text string) *GroupingKeys {
	s, parsed, err := parseTree(text)
	if err != nil {
		return &GroupingKeys{}
	}
	clearLocations(parsed.Stmts[0].Stmt)
	return &GroupingKeys{keyFinder{s}.outputs(parsed.Stmts[0].Stmt.GetSelectStmt(), nil)}
}

// parseTree reads one statement, and leaves it to the caller what it may hold.
func parseTree(text string) (*Statement, *pg.ParseResult, error) {
	defer takeTurn(text)()
	s := &Statement{}
	text, err := s.prepare(text)
	if err != nil {
		return nil, nil, err
	}
	parsed, err := pg.Parse(text)
	if err != nil {
		return nil, nil, parserError(err)
	}
	if len(parsed.Stmts) != 1 {
		return nil, nil, errorf("expected one statement, but there are %d", len(parsed.Stmts))
	}
	return s, parsed, nil
}

// Has reports whether the column at an index, of so many in the result, is a key.
func (k *GroupingKeys) Has(index, columns int, name string) bool {
	if index < len(k.items) && !slices.ContainsFunc(k.items[:index+1], isStar) {
		return k.items[index].key
	}
	fromEnd := len(k.items) - (columns - index)
	if fromEnd >= 0 && !slices.ContainsFunc(k.items[fromEnd:], isStar) {
		return k.items[fromEnd].key
	}
	return slices.Contains(keyNames(k.items), name)
}

func keyNames(items []outputItem) (names []string) {
	for _, item := range items {
		if item.key {
			names = append(names, item.name)
		}
		names = append(names, item.starKeys...)
	}
	return names
}

type keyFinder struct{ statement *Statement }

// relation is a WITH query or an item of FROM.
type relation struct {
	name string
	// keys has the names of its keys.
	keys []string
	// items is what a * gives, or nil if nothing is known of that.
	items []outputItem
	// merged is set for a side of a join with USING. An unqualified * gets its columns from the join, which follows it in FROM.
	merged bool
}

func isStar(item outputItem) bool { return item.star }

// starOver returns what a * gives, with an item that is itself a * for each run of unknown columns.
func starOver(from []relation, qualifier []string) (items []outputItem) {
	for _, r := range from {
		switch {
		case len(qualifier) > 0 && r.name != qualifier[0] || len(qualifier) == 0 && r.merged:
		case r.items == nil:
			items = append(items, outputItem{star: true})
		default:
			items = append(items, r.items...)
		}
		if len(items) > maxListedItems {
			return []outputItem{{star: true}}
		}
	}
	return items
}

func hasKeys(r relation) bool {
	return len(r.keys) > 0 || slices.ContainsFunc(r.items, func(item outputItem) bool { return item.key })
}

// maxListedItems is PostgreSQL's limit on a select list. Without one, each SELECT *, * over the last would double the list.
const maxListedItems = 1664

func (f keyFinder) outputs(tree *pg.SelectStmt, with []relation) []outputItem {
	for _, node := range tree.GetWithClause().GetCtes() {
		cte := node.GetCommonTableExpr()
		items := f.outputs(cte.GetCtequery().GetSelectStmt(), with)
		with = append([]relation{f.relationOf(cte.GetCtename(), items, cte.GetAliascolnames())}, with...)
	}
	if tree.GetLarg() != nil {
		left, right := f.outputs(tree.Larg, with), f.outputs(tree.Rarg, with)
		for i := range min(len(left), len(right)) {
			left[i].key = left[i].key || right[i].key && !left[i].star
		}
		return left
	}
	var from []relation
	for _, node := range tree.GetFromClause() {
		from = append(from, f.relations(node, with)...)
	}
	groups := flattenGroups(slices.Concat(tree.GetGroupClause(), tree.GetDistinctClause()))
	distinct := len(tree.GetDistinctClause()) > 0 && tree.DistinctClause[0].GetNode() == nil && tree.GroupClause == nil
	allKeys := distinct && !slices.ContainsFunc(from, hasKeys)

	var items []outputItem
	for _, node := range tree.GetTargetList() {
		target := node.GetResTarget()
		parts := f.nameParts(target.GetVal())
		item := outputItem{name: f.statement.identifier(target.GetName())}
		if len(parts) > 0 && parts[len(parts)-1] == "*" {
			items = f.appendStar(items, from, parts[:len(parts)-1], groups, allKeys)
			continue
		}
		qualifier, column := splitQualifier(from, parts)
		if item.name == "" {
			item.name = column
		}
		if call := target.GetVal().GetFuncCall(); item.name == "" && call != nil {
			item.name = call.Funcname[len(call.Funcname)-1].GetString_().GetSval()
		}
		item.key = parts != nil && (allKeys || slices.Contains(keysOf(from, qualifier), column)) ||
			slices.ContainsFunc(groups, func(group *pg.Node) bool { return f.groupsBy(group, len(items)+1, item.name, target.GetVal(), from) })
		item.name = cmp.Or(item.name, f.columnName(target.GetVal(), from))
		items = append(items, item)
	}
	return items
}

// columnName returns the name by which an outer query knows an expression that has no alias, if there is one.
func (f keyFinder) columnName(node *pg.Node, from []relation) string {
	_, name := splitQualifier(from, f.nameParts(node))
	inner := cmp.Or(node.GetTypeCast().GetArg(), node.GetCollateClause().GetArg(), node.GetCaseExpr().GetDefresult())
	if inner != nil {
		name = f.columnName(inner, from)
	}
	if name != "" {
		return name
	}
	return ColumnName(node)
}

// appendStar lists the columns of a * as far as it can. Their names alone would not do, since those may repeat or be missing.
func (f keyFinder) appendStar(items []outputItem, from []relation, qualifier []string, groups []*pg.Node, allKeys bool) []outputItem {
	var grouped []string
	for _, group := range groups {
		by, column := splitQualifier(from, f.nameParts(group))
		if column != "" && (by == nil || len(qualifier) == 0 || by[0] == qualifier[0]) {
			grouped = append(grouped, column)
		}
	}
	columns := starOver(from, qualifier)
	if len(columns) == 0 || len(items)+len(columns) > maxListedItems {
		columns = []outputItem{{star: true}}
	}
	byName, counted := append(keysOf(from, qualifier), grouped...), !slices.ContainsFunc(items, isStar)
	for _, item := range columns {
		byOrdinal := func(group *pg.Node) bool { return int(group.GetAConst().GetIval().GetIval()) == len(items)+1 }
		if item.star {
			item.starKeys, byName, counted = byName, nil, false // Once is enough, since keyNames gathers them all.
		} else {
			item.key = item.key || allKeys || slices.Contains(grouped, item.name) || counted && slices.ContainsFunc(groups, byOrdinal)
		}
		items = append(items, item)
	}
	return items
}

// merge returns the sides of a join with USING or NATURAL, and then the join, whose common columns come first, and once.
func (f keyFinder) merge(join *pg.JoinExpr, left, right []relation) []relation {
	sides, leftItems, rightItems := slices.Concat(left, right), starOver(left, nil), starOver(right, nil)
	for i := range sides {
		sides[i].merged = true
	}
	rest := slices.Concat(leftItems, rightItems)
	if join.IsNatural && slices.ContainsFunc(rest, isStar) {
		return append(sides, relation{})
	}
	var common []string
	for _, name := range join.UsingClause {
		common = append(common, f.statement.identifier(name.GetString_().GetSval()))
	}
	for _, item := range leftItems {
		if join.IsNatural && slices.ContainsFunc(rightItems, func(other outputItem) bool { return other.name == item.name }) {
			common = append(common, item.name)
		}
	}
	var items []outputItem
	keys := keysOf(sides, nil)
	for _, name := range common {
		items = append(items, outputItem{name: name, key: slices.Contains(keys, name)})
	}
	rest = slices.DeleteFunc(rest, func(item outputItem) bool { return !item.star && slices.Contains(common, item.name) })
	return append(sides, relation{items: append(items, rest...)})
}

// groupsBy reports whether an item of GROUP BY is an output column.
func (f keyFinder) groupsBy(group *pg.Node, ordinal int, name string, expr *pg.Node, from []relation) bool {
	if constant := group.GetAConst(); constant != nil {
		return int(constant.GetIval().GetIval()) == ordinal
	}
	parts := f.nameParts(group)
	if parts == nil {
		return proto.Equal(group, expr)
	}
	qualifier, column := splitQualifier(from, parts)
	exprQualifier, exprColumn := splitQualifier(from, f.nameParts(expr))
	sameRelation := qualifier == nil || exprQualifier == nil || slices.Equal(qualifier, exprQualifier)
	return qualifier == nil && column == name || column == exprColumn && sameRelation
}

func (f keyFinder) relations(node *pg.Node, with []relation) []relation {
	switch n := node.GetNode().(type) {
	case *pg.Node_JoinExpr:
		left, right := f.relations(n.JoinExpr.Larg, with), f.relations(n.JoinExpr.Rarg, with)
		if n.JoinExpr.IsNatural || len(n.JoinExpr.UsingClause) > 0 {
			return f.merge(n.JoinExpr, left, right)
		}
		return append(left, right...)
	case *pg.Node_RangeSubselect:
		alias := n.RangeSubselect.Alias
		items := f.outputs(n.RangeSubselect.Subquery.GetSelectStmt(), with)
		return []relation{f.relationOf(alias.GetAliasname(), items, alias.GetColnames())}
	case *pg.Node_RangeVar:
		r := relation{name: f.statement.identifier(n.RangeVar.Relname)}
		if i := slices.IndexFunc(with, func(w relation) bool { return w.name == r.name }); i >= 0 && n.RangeVar.Schemaname == "" {
			r = with[i]
		}
		if names := n.RangeVar.Alias.GetColnames(); len(names) > 0 && r.items != nil {
			r = f.relationOf("", slices.Clone(r.items), names)
		}
		if n.RangeVar.Alias != nil {
			r.name = f.statement.identifier(n.RangeVar.Alias.Aliasname)
		}
		return []relation{r}
	}
	return []relation{{}} // such as a function, whose columns are not known here
}

// relationOf names a query's result, and applies a list of column names, as in WITH t (a, b).
func (f keyFinder) relationOf(name string, items []outputItem, names []*pg.Node) relation {
	for i := range min(len(items), len(names)) {
		if items[i].star {
			break // The places of the rest are not known.
		}
		items[i].name = f.statement.identifier(names[i].GetString_().GetSval())
	}
	// Without this, each SELECT *, * over the last would double the list.
	r := relation{name: f.statement.identifier(name), keys: slices.Compact(slices.Sorted(slices.Values(keyNames(items))))}
	// A name that a value has too must not make a label of that value.
	r.keys = slices.DeleteFunc(r.keys, func(key string) bool {
		return slices.ContainsFunc(items, func(item outputItem) bool { return !item.key && item.name == key })
	})
	r.items = items
	return r
}

// keysOf returns the keys of the relation that a qualifier names, or with none of them all.
func keysOf(from []relation, qualifier []string) (keys []string) {
	for _, r := range from {
		if len(qualifier) == 0 || r.name == qualifier[0] {
			keys = append(keys, r.keys...)
		}
	}
	return keys
}

// splitQualifier tells t.status, a column of t, from http.status, a field with a dotted name.
func splitQualifier(from []relation, parts []string) (qualifier []string, column string) {
	if len(parts) > 1 && slices.ContainsFunc(from, func(r relation) bool { return r.name == parts[0] }) {
		return parts[:1], strings.Join(parts[1:], ".")
	}
	return nil, strings.Join(parts, ".")
}

// nameParts returns nil unless the node is a name.
func (f keyFinder) nameParts(node *pg.Node) (parts []string) {
	for _, part := range node.GetColumnRef().GetFields() {
		if part.GetAStar() != nil {
			return append(parts, "*")
		}
		parts = append(parts, f.statement.identifier(part.GetString_().GetSval()))
	}
	return parts
}

func flattenGroups(nodes []*pg.Node) (flat []*pg.Node) {
	for _, node := range nodes {
		switch n := node.GetNode().(type) {
		case nil:
		case *pg.Node_RowExpr:
			flat = append(flat, flattenGroups(n.RowExpr.Args)...)
		case *pg.Node_GroupingSet:
			flat = append(flat, flattenGroups(n.GroupingSet.Content)...)
		default:
			flat = append(flat, node)
		}
	}
	return flat
}

// clearLocations makes two copies of an expression equal, wherever in the text they were.
func clearLocations(node *pg.Node) {
	walk(node.ProtoReflect(), func(m protoreflect.Message) {
		if field := m.Descriptor().Fields().ByName("location"); field != nil {
			m.Clear(field)
		}
	})
}
