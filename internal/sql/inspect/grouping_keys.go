package inspect

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// GroupingKeys tells which columns of a statement's result are grouping keys: items of
// GROUP BY or of DISTINCT ON, those of SELECT DISTINCT that follow from keys alone, and columns that pass
// such a key on unchanged from a subquery or a WITH.
//
// They are found from the text, which does not say what fields a dataset has. Where that
// leaves a column in doubt, Err says so, and the statement is not fit to be a rule.
type GroupingKeys struct {
	percentiles map[string]bool
	items       []outputItem
}

// keyness is ordered, so that of two reasons for a column to be a key the greater holds.
type keyness uint8

const (
	notKey keyness = iota
	maybeKey
	surelyKey
)

// outputItem is a column, or with star a run of columns that can't be listed, such as a dataset's fields.
type outputItem struct {
	// table is the item of FROM that it comes from. It is empty for a column of USING.
	table, name string
	key         keyness
	star        bool
	// field is set for a listed column that passes on a column of a run unchanged.
	field bool
	// starKeys names, in order, the columns of a run that are keys whatever key says.
	starKeys []string
}

func isStar(item outputItem) bool { return item.star }

func mayHoldKey(item outputItem) bool { return item.key != notKey || len(item.starKeys) > 0 }

// keyNamed is for a column of a run.
func (item outputItem) keyNamed(name string) keyness {
	if _, found := slices.BinarySearch(item.starKeys, name); found {
		return surelyKey
	}
	return item.key
}

// doubt is what can be said of one of some columns, without knowing which.
func doubt(items []outputItem) keyness {
	if slices.ContainsFunc(items, mayHoldKey) {
		return maybeKey
	}
	return notKey
}

// blur makes one run of columns whose names or places are lost.
func blur(items []outputItem) outputItem { return outputItem{star: true, key: doubt(items)} }

// placed returns how many items come before the first run, and so have known places.
func placed(items []outputItem) int {
	if i := slices.IndexFunc(items, isStar); i >= 0 {
		return i
	}
	return len(items)
}

// FindGroupingKeys reads a statement that has been run. In one that does not parse it finds none.
func FindGroupingKeys(text string) *GroupingKeys {
	s, parsed, err := parse.Any(text)
	if err != nil || parsed.Stmts[0].Stmt.GetSelectStmt() == nil {
		return &GroupingKeys{}
	}
	clearLocations(parsed.Stmts[0].Stmt)
	finder := keyFinder{s, map[*pg.CommonTableExpr][]outputItem{}, map[*parse.Item][]relation{}, map[string][]string{}}
	items := finder.outputs(parsed.Stmts[0].Stmt.GetSelectStmt())
	// Columns are counted from either end of the answer, which does not reach those between two runs.
	first, last := placed(items), len(items)-1
	for last > first && !items[last].star {
		last--
	}
	if last > first {
		run := blur(items[first : last+1])
		if !slices.ContainsFunc(items[first:last+1], func(item outputItem) bool { return item.key != surelyKey }) {
			run.key = surelyKey
		}
		items = slices.Replace(items, first, last+1, run)
	}
	return &GroupingKeys{finder.percentileNames(parsed.Stmts[0].Stmt), items}
}

// Err is set if it is not certain which columns are keys. Has is then not to be trusted.
func (k *GroupingKeys) Err() error {
	if slices.ContainsFunc(k.items, func(item outputItem) bool { return item.key == maybeKey }) {
		return sql.Errorf("a * hides which of the rule's columns are grouping keys, and so which are labels: " +
			"name the columns in place of *, also in subqueries, and write t.column for those of a join")
	}
	return nil
}

// Has reports whether the column at an index, of so many in the result, is a key.
func (k *GroupingKeys) Has(index, columns int, name string) bool {
	run, fromEnd := placed(k.items), len(k.items)-(columns-index)
	switch {
	case index < run:
		return k.items[index].key == surelyKey
	case fromEnd > run:
		return k.items[fromEnd].key == surelyKey
	}
	return run < len(k.items) && k.items[run].keyNamed(name) == surelyKey
}

type keyFinder struct {
	statement *parse.Statement
	with      map[*pg.CommonTableExpr][]outputItem
	from      map[*parse.Item][]relation
	// renamed has the names that a column gets by its place, from a list of names or a set operation.
	renamed map[string][]string
}

// relation is a WITH query or an item of FROM.
type relation struct {
	name  string
	items []outputItem
	// merged is set for a side of a join with USING. Unqualified names get their columns from the join, which follows it in FROM.
	merged bool
}

// appendItems keeps a list within bind.MaxColumns, since each SELECT *, * over the last would double it.
func appendItems(items []outputItem, more ...outputItem) []outputItem {
	items = append(items, more...)
	if len(items) > bind.MaxColumns {
		return []outputItem{blur(items)}
	}
	return items
}

// starOver returns what a * gives, which is also where a name with that qualifier is looked for.
func starOver(from []relation, qualifier string) (items []outputItem) {
	for _, r := range from {
		if qualifier == "" && !r.merged || qualifier != "" && r.name == qualifier {
			items = appendItems(items, r.items...)
		}
	}
	return items
}

// lookUp tells whether a name means a key. One that no listed column has is in one of the runs.
func lookUp(items []outputItem, name string) keyness {
	key, listed, least, most := notKey, false, surelyKey, notKey
	for _, item := range items {
		switch {
		case !item.star && item.name == name:
			key, listed = max(key, item.key), true
		case !item.star:
		case item.key != surelyKey && item.keyNamed(name) == surelyKey:
			return surelyKey
		default:
			least, most = min(least, item.key), max(most, item.key)
		}
	}
	switch {
	case listed:
		return key
	case least < most:
		return maybeKey
	case placed(items) == len(items) && strings.Contains(name, "."):
		// In a dataset http, http.status may be a field of that whole name, which was listed as status.
		_, rest, _ := strings.Cut(name, ".")
		return lookUp(items, rest)
	}
	return most
}

// isField tells whether a name means a dataset's field, or a function's column, that nothing has changed.
func isField(items []outputItem, name string) bool {
	if i := slices.IndexFunc(items, func(item outputItem) bool { return !item.star && item.name == name }); i >= 0 {
		return items[i].field
	}
	_, rest, dotted := strings.Cut(name, ".") // as in lookUp
	return placed(items) < len(items) || dotted && isField(items, rest)
}

func (f keyFinder) outputs(tree *pg.SelectStmt) []outputItem {
	for _, node := range tree.GetWithClause().GetCtes() {
		if cte := node.GetCommonTableExpr(); cte.Ctequery.GetSelectStmt() != nil {
			f.with[cte] = f.relationOf("", f.outputs(cte.Ctequery.GetSelectStmt()), cte.Aliascolnames).items
		}
	}
	if tree.GetLarg() != nil {
		return f.combineSides(f.outputs(tree.Larg), f.outputs(tree.Rarg))
	}
	var items []outputItem
	if rows := tree.GetValuesLists(); len(rows) > 0 {
		for i := range rows[0].GetList().GetItems() {
			items = append(items, outputItem{name: "column" + strconv.Itoa(i+1)})
		}
		return items
	}
	var from []relation
	scope := f.statement.Scope(tree)
	for _, item := range scope.Items() {
		from = append(from, f.relations(item)...)
	}
	distinct := len(tree.GetDistinctClause()) > 0 && tree.DistinctClause[0].GetNode() == nil && tree.GroupClause == nil
	if distinct {
		markDistinct(from)
	}
	inputs := starOver(from, "")
	for outer := scope.Parent; len(from) == 0 && outer != nil; outer = outer.Parent {
		for _, item := range outer.Items() {
			inputs = appendItems(inputs, starOver(f.from[item], "")...)
		}
	}
	groups := f.groupsOf(tree, from)
	for _, node := range tree.GetTargetList() {
		target := node.GetResTarget()
		name, columns := f.statement.Name(target.Val.GetColumnRef()), inputs
		if name.Item != nil {
			columns = starOver(f.from[name.Item], name.Item.Name)
		}
		if name.Star {
			if name.Column != "*" {
				columns = []outputItem{blur(inputs)} // It names no item of FROM that is known here.
			}
			items = appendItems(items, markGrouped(columns, groups)...)
			continue
		}
		item := outputItem{name: f.outputName(target)}
		if target.Val.GetColumnRef() != nil {
			item.key, item.field = lookUp(columns, name.Column), isField(columns, name.Column)
		} else if distinct {
			item.key = f.computedKey(target.Val, inputs)
		}
		if own := f.groupOf(target.GetVal(), from); slices.ContainsFunc(groups, func(g keyGroup) bool { return g.target == target || g.sameAs(own) }) {
			item.key = surelyKey
		}
		items = appendItems(items, item)
	}
	markOrdinals(items, groups)
	return items
}

// combineSides is for a set operation. A column is a key if it is one on either side.
func (f keyFinder) combineSides(left, right []outputItem) []outputItem {
	n := min(placed(left), placed(right))
	rest := doubt(right[n:])
	for i := range left {
		if i < n {
			f.noteRenaming(right[i].name, left[i].name)
			left[i].key, left[i].field = max(left[i].key, right[i].key), left[i].field && right[i].field
		} else {
			left[i].key = max(left[i].key, rest)
		}
	}
	return left
}

// markDistinct is for SELECT DISTINCT. Where its input has keys, the numbers computed beside them are their values, and stay so.
// A dataset's fields are always keys, whether a subquery names them or has a *.
func markDistinct(from []relation) {
	grouped := slices.ContainsFunc(from, func(r relation) bool { return slices.ContainsFunc(r.items, mayHoldKey) })
	for _, r := range from {
		for i, item := range r.items {
			if !grouped || item.field || item.star && item.key == notKey {
				r.items[i].key = surelyKey
			}
		}
	}
}

// computedKey is for an item of SELECT DISTINCT. What is computed from keys alone is one. Constants, aggregates and windows are values.
func (f keyFinder) computedKey(node *pg.Node, inputs []outputItem) keyness {
	var keys []keyness
	parse.Walk(node, func(part any) {
		switch part := part.(type) {
		case *pg.FuncCall:
			if part.Over != nil {
				keys = append(keys, notKey)
			}
		case *pg.ColumnRef:
			name, columns := f.statement.Name(part), inputs
			if name.Item != nil {
				columns = starOver(f.from[name.Item], name.Item.Name)
			}
			keys = append(keys, lookUp(columns, name.Column))
		}
	})
	if len(keys) == 0 || callsAggregate(node) {
		return notKey
	}
	return slices.Min(keys)
}

// markGrouped returns the columns of a *, with those marked that are grouped by name.
func markGrouped(columns []outputItem, groups []keyGroup) []outputItem {
	columns = slices.Clone(columns)
	unlisted := map[string][]string{} // by qualifier
	for _, g := range groups {
		listed := false
		for i, item := range columns {
			if g.isColumn && !item.star && item.name == g.column && sameTable(g.table, item.table) {
				columns[i].key, listed = surelyKey, true
			}
		}
		if g.isColumn && !listed {
			unlisted[g.table] = append(unlisted[g.table], g.column, g.dotted())
		}
	}
	for i, item := range columns {
		if item.star && len(unlisted) > 0 {
			names := slices.Concat(item.starKeys, unlisted[""], unlisted[item.table])
			slices.Sort(names)
			columns[i].starKeys = slices.Compact(names)
		}
	}
	return columns
}

func sameTable(a, b string) bool { return a == "" || b == "" || a == b }

// markOrdinals is for GROUP BY 2. Past the start of a run, that could be any column.
func markOrdinals(items []outputItem, groups []keyGroup) {
	n := placed(items)
	for _, g := range groups {
		if g.ordinal > n {
			for i := n; i < len(items); i++ {
				items[i].key = max(items[i].key, maybeKey)
			}
		} else if g.ordinal > 0 {
			items[g.ordinal-1].key = surelyKey
		}
	}
}

// keyGroup is an item of GROUP BY or DISTINCT ON: a place, an output's name, a column's name or an expression.
type keyGroup struct {
	ordinal       int
	target        *pg.ResTarget
	isColumn      bool
	table, column string
	// expr is an encoded expression, and bare the same without the qualifiers of its names.
	expr, bare string
}

// dotted is the name of the field that http.status means in a dataset http, if it has one.
func (g keyGroup) dotted() string {
	if g.table == "" {
		return g.column
	}
	return g.table + "." + g.column
}

func (g keyGroup) sameAs(other keyGroup) bool {
	if g.expr == "" || other.expr == "" {
		return g.isColumn && other.isColumn && (g.column == other.column && sameTable(g.table, other.table) || g.dotted() == other.dotted())
	}
	return g.expr == other.expr || g.bare == other.expr || g.expr == other.bare
}

func (f keyFinder) groupOf(node *pg.Node, from []relation) (g keyGroup) {
	if constant := node.GetAConst(); constant != nil {
		return keyGroup{ordinal: int(constant.GetIval().GetIval())}
	}
	isOfFrom := func(name parse.Name) bool {
		return name.Item != nil && slices.ContainsFunc(from, func(r relation) bool { return r.name == name.Item.Name })
	}
	if name := f.statement.Name(node.GetColumnRef()); isOfFrom(name) {
		return keyGroup{isColumn: true, table: name.Item.Name, column: name.Column}
	} else if node.GetColumnRef() != nil {
		return keyGroup{isColumn: true, column: f.statement.WrittenName(node.GetColumnRef())}
	}
	g.expr = encodeNode(node)
	written := map[*pg.ColumnRef][]*pg.Node{}
	parse.Walk(node, func(part any) {
		if ref, ok := part.(*pg.ColumnRef); ok && isOfFrom(f.statement.Name(ref)) {
			written[ref], ref.Fields = ref.Fields, ref.Fields[f.statement.Name(ref).Qualifier:]
		}
	})
	g.bare = encodeNode(node)
	for ref, fields := range written {
		ref.Fields = fields
	}
	return g
}

func encodeNode(node *pg.Node) string {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(node) // the parser has just decoded it
	return string(encoded)
}

// GroupsOf settles what a bare name means. In DISTINCT ON it is an output, if one has that name.
// In GROUP BY it may be an input too, and an output of that name is then a key unless it is an aggregate.
func (f keyFinder) groupsOf(tree *pg.SelectStmt, from []relation) (groups []keyGroup) {
	named := map[string]*pg.ResTarget{}
	for _, node := range slices.Backward(tree.GetTargetList()) {
		named[f.outputName(node.GetResTarget())] = node.GetResTarget()
	}
	for _, node := range f.withoutRepeatedNames(flattenGroups(tree.GetGroupClause())) {
		g := f.groupOf(node, from)
		if target := named[g.column]; target != nil && len(node.GetColumnRef().GetFields()) == 1 && !callsAggregate(target.GetVal()) {
			g.target = target
		}
		groups = append(groups, g)
	}
	for _, node := range f.withoutRepeatedNames(flattenGroups(tree.GetDistinctClause())) {
		g := f.groupOf(node, from)
		if target := named[g.column]; target != nil && len(node.GetColumnRef().GetFields()) == 1 {
			g = f.groupOf(target.GetVal(), from)
			g.target, g.ordinal = target, 0
		}
		groups = append(groups, g)
	}
	return groups
}

// withoutRepeatedNames keeps a long output from being read again for each time that it is named.
func (f keyFinder) withoutRepeatedNames(nodes []*pg.Node) (kept []*pg.Node) {
	seen := map[string]bool{}
	for _, node := range nodes {
		if name := f.statement.Name(node.GetColumnRef()); name.Bare {
			if seen[name.Column] {
				continue
			}
			seen[name.Column] = true
		}
		kept = append(kept, node)
	}
	return kept
}

// callsAggregate does not look into subqueries.
func callsAggregate(m any) (found bool) {
	switch n := m.(type) {
	case *pg.SelectStmt:
		return false
	case *pg.FuncCall:
		found = n.Over != nil || bind.IsAggregate(parse.LastName(n.Funcname))
	}
	parse.EachChild(m, func(child any) { found = found || callsAggregate(child) })
	return found
}

// outputName returns the name by which an outer query knows a column.
func (f keyFinder) outputName(target *pg.ResTarget) string {
	return f.statement.TargetName(target, func(ref *pg.ColumnRef) string { return f.statement.Name(ref).Column })
}

// merge returns the sides of a join with USING or NATURAL, and then the join, whose common columns come first, and once.
func (f keyFinder) merge(join *pg.JoinExpr, left, right []relation) []relation {
	sides, leftItems, rightItems := slices.Concat(left, right), starOver(left, ""), starOver(right, "")
	for i := range sides {
		sides[i].merged = true
	}
	rest := slices.Concat(leftItems, rightItems)
	if join.IsNatural && slices.ContainsFunc(rest, isStar) {
		// Any column may move to the front. Between two runs it keeps its name and has no place.
		edge := []outputItem{{star: true}}
		return append(sides, relation{items: slices.Concat(edge, rest, edge)})
	}
	var common []string
	for _, name := range join.UsingClause {
		common = append(common, f.statement.Identifier(name.GetString_().GetSval()))
	}
	for _, item := range leftItems {
		if join.IsNatural && slices.ContainsFunc(rightItems, func(other outputItem) bool { return other.name == item.name }) {
			common = append(common, item.name)
		}
	}
	var items []outputItem
	for _, name := range common {
		key := max(lookUp(leftItems, name), lookUp(rightItems, name))
		items = append(items, outputItem{name: name, key: key, field: isField(leftItems, name) && isField(rightItems, name)})
	}
	if alias := join.JoinUsingAlias; alias != nil {
		sides = append(sides, relation{f.statement.Identifier(alias.Aliasname), slices.Clone(items), true})
	}
	isCommon := func(name string) bool { return slices.Contains(common, name) }
	for _, item := range rest {
		if item.star || !isCommon(item.name) {
			item.starKeys = slices.DeleteFunc(slices.Clone(item.starKeys), isCommon)
			items = append(items, item)
		}
	}
	return append(sides, relation{items: items})
}

func (f keyFinder) relations(item *parse.Item) (found []relation) {
	defer func() { f.from[item] = found }()
	var alias *pg.Alias
	items := []outputItem{{star: true}} // a dataset's fields or a function's columns
	switch n := item.Node.GetNode().(type) {
	case *pg.Node_JoinExpr:
		left, right := f.relations(item.Left), f.relations(item.Right)
		joined := slices.Concat(left, right)
		if n.JoinExpr.IsNatural || len(n.JoinExpr.UsingClause) > 0 {
			joined = f.merge(n.JoinExpr, left, right)
		}
		alias = n.JoinExpr.Alias
		if alias == nil {
			return joined
		}
		items = starOver(joined, "")
	case *pg.Node_RangeSubselect:
		alias, items = n.RangeSubselect.Alias, f.outputs(n.RangeSubselect.Subquery.GetSelectStmt())
	case *pg.Node_RangeFunction:
		alias = n.RangeFunction.Alias
	case *pg.Node_RangeVar:
		alias = n.RangeVar.Alias
		if columns, isWith := f.with[item.With.Query]; isWith {
			items = slices.Clone(columns)
		}
	}
	return []relation{f.relationOf(item.Name, items, alias.GetColnames())}
}

// relationOf names a query's result, and applies a list of column names, as in WITH t (a, b).
func (f keyFinder) relationOf(name string, items []outputItem, names []*pg.Node) relation {
	n := placed(items)
	if len(names) > n && n < len(items) {
		items = append(items[:n], blur(items[n:])) // There is no telling which of these are renamed.
	}
	for i := range items {
		items[i].table = name
		if i < min(n, len(names)) {
			renamed := f.statement.Identifier(names[i].GetString_().GetSval())
			f.noteRenaming(items[i].name, renamed)
			items[i].name = renamed
		}
	}
	return relation{name: name, items: items}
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
	parse.Walk(node, func(part any) {
		m := part.(proto.Message).ProtoReflect()
		if field := m.Descriptor().Fields().ByName("location"); field != nil {
			m.Clear(field)
		}
	})
}
