package planner

import (
	"cmp"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// planner turns a SELECT into a Plan. Until finish, all of the plan's
// expressions are over fields and hold their aggregates.
type planner struct {
	bind.Binder
	out sql.Plan
	// aliasKeys are the keys that GROUP BY has found by the name of a column.
	aliasKeys []sql.Column
	// ownKeys are those that it has found otherwise. A key may be in both, as host is in SELECT host AS service … GROUP BY host, service.
	ownKeys []*sql.Expr
}

func (p *planner) plan(where *pg.Node) *sql.Plan {
	tree, out := p.Statement.Tree, &p.out
	out.Dataset, out.Now = p.Statement.Dataset, p.Now.Nanos()
	if max(len(tree.TargetList), len(tree.GroupClause), len(tree.SortClause)) > bind.MaxColumns {
		p.Fail("a list may have at most %d columns", bind.MaxColumns)
	}
	out.Range, out.Filter = p.Where(where)
	if p.Statement.Resolved[sql.OnlyInDoubt] != "" {
		out.Filter = p.InDoubt(out.Filter)
	}
	p.selectList(tree.TargetList)
	p.groupBy(tree.GroupClause)
	if tree.HavingClause != nil {
		p.Aliases = p.outputAliases()
		out.Having = p.Only(p.Bind(tree.HavingClause), value.TypeBool, "HAVING")
	}
	out.Grouped = p.UsedAggregate || tree.GroupClause != nil || tree.HavingClause != nil
	out.Distinct = tree.DistinctClause != nil
	p.orderBy(tree.SortClause)
	out.Grouped = out.Grouped || p.UsedAggregate
	out.Offset, out.Limit = p.rowCount("OFFSET", tree.LimitOffset, 0), p.rowCount("LIMIT", tree.LimitCount, sql.NoLimit)

	switch {
	case out.Grouped && out.Star:
		p.Fail("* can't be used with GROUP BY or aggregates")
	case !out.Grouped:
		p.keepRows()
	}
	out.Named = p.NamedFields()
	doubtful := p.doubtfulAliases()
	plan := p.finish()
	plan.Named, plan.GroupedAliases = append(p.NamedWithObjects(plan), doubtful...), doubtful
	return plan
}

func (p *planner) selectList(targets []*pg.Node) {
	if len(targets) == 0 {
		p.Fail("the select list is empty")
	}
	for _, node := range targets {
		target := node.GetResTarget()
		if p.isStar(target.Val) {
			p.out.Star = true
			p.out.Columns = append(p.out.Columns, sql.Column{Name: "*"})
			continue
		}
		e := p.Usable(p.Typed(p.Bind(target.Val)))
		name := p.Statement.TargetName(target, p.FieldName)
		p.out.Columns = append(p.out.Columns, sql.Column{Name: name, Expr: e})
	}
}

func (p *planner) isStar(node *pg.Node) bool {
	s, ref := p.Statement, node.GetColumnRef()
	return s.Name(ref).Star && s.Dataset != "" && (s.Name(ref).Bare || s.WrittenName(ref) == cmp.Or(s.Alias, s.Dataset)+".*")
}

// output returns the column that a bare name or an ordinal stands for, or nil. Of those of a *, only time has a known place.
func (p *planner) output(clause string, node *pg.Node) *sql.Expr {
	columns := p.out.Columns
	switch i := int(node.GetAConst().GetIval().GetIval()); {
	case i == 1 && columns[0].Expr == nil:
		return p.Field(sql.TimeField)
	case i >= 1 && slices.ContainsFunc(columns[:min(i, len(columns))], func(c sql.Column) bool { return c.Expr == nil }):
		p.Fail("%s can't count columns past *; use a name", clause)
	}
	i, err := bind.Output(p.Statement, clause, node, columns,
		func(c sql.Column, name string) bool { return c.Name == name && c.Expr != nil }, func(a, b sql.Column) bool { return a.Expr == b.Expr })
	if err != nil {
		p.Fail("%v", err)
	}
	if i < 0 {
		return nil
	}
	return columns[i].Expr
}

// reads reports whether e reads the named field.
func reads(e *sql.Expr, name string) bool {
	return e.Op == sql.OpSlot && e.Name == name || slices.ContainsFunc(e.Args, func(arg *sql.Expr) bool { return reads(arg, name) })
}

// groupBy resolves keys. PostgreSQL prefers a table's column to an alias here.
// Without a schema, a name is known to be a field if it is time, or if the
// column of that name is computed from it.
func (p *planner) groupBy(items []*pg.Node) {
	p.NoAggregates = "GROUP BY"
	defer func() { p.NoAggregates = "" }()
	for _, node := range items {
		if row := node.GetRowExpr(); row != nil {
			p.groupBy(row.Args)
			p.NoAggregates = "GROUP BY"
			continue
		}
		if node.GetGroupingSet().GetKind() == pg.GroupingSetKind_GROUPING_SET_EMPTY {
			continue
		}
		name := p.Statement.Name(node.GetColumnRef()).Column
		key := p.output("GROUP BY", node)
		switch {
		case node.GetAConst() != nil:
			p.ownKeys = append(p.ownKeys, key)
		case key == nil || name == sql.TimeField || key.Aggregated || reads(key, name) || p.DerivedField(name) != nil:
			key = p.Bind(node)
			p.ownKeys = append(p.ownKeys, key)
		default:
			p.aliasKeys = append(p.aliasKeys, sql.Column{Name: name, Expr: key})
		}
		if key.Aggregated {
			p.Fail("aggregates are not allowed in GROUP BY")
		}
		p.addKey(key)
	}
}

// doubtfulAliases returns the aliases in GROUP BY that PostgreSQL could take for fields. It would refuse
// the statement for that unless the aliased column can be computed from the other keys.
func (p *planner) doubtfulAliases() (names []string) {
	for _, alias := range p.aliasKeys {
		isKeyTwice := slices.Contains(p.ownKeys, alias.Expr) ||
			slices.ContainsFunc(p.aliasKeys, func(c sql.Column) bool { return c.Expr == alias.Expr && c.Name != alias.Name })
		var needsOwnKey func(e *sql.Expr) bool
		needsOwnKey = func(e *sql.Expr) bool {
			p.Work(len(p.out.Keys))
			isOtherKey := e != alias.Expr && slices.Contains(p.out.Keys, e)
			return !isOtherKey && (e.Op == sql.OpSlot || slices.ContainsFunc(e.Args, needsOwnKey))
		}
		if (isKeyTwice || !needsOwnKey(alias.Expr)) && !slices.Contains(names, alias.Name) {
			names = append(names, alias.Name)
		}
	}
	return names
}

func (p *planner) addKey(key *sql.Expr) {
	key = p.Usable(p.Typed(key))
	if !slices.Contains(p.out.Keys, key) {
		p.out.Keys = append(p.out.Keys, key)
	}
}

// outputAliases returns the columns that HAVING and ORDER BY of a grouped query
// may name inside expressions. PostgreSQL would refuse those, so nothing that it
// accepts changes meaning: a name that a key reads stays a field.
func (p *planner) outputAliases() map[string]*sql.Expr {
	aliases := map[string]*sql.Expr{}
	for _, c := range p.out.Columns {
		if c.Expr != nil && aliases[c.Name] == nil {
			aliases[c.Name] = c.Expr
		}
	}
	seen := map[*sql.Expr]bool{}
	var hide func(e *sql.Expr)
	hide = func(e *sql.Expr) {
		if e.Op == sql.OpSlot {
			delete(aliases, e.Name)
		}
		if !seen[e] {
			seen[e] = true
			for _, arg := range e.Args {
				hide(arg)
			}
		}
	}
	for _, key := range p.out.Keys {
		hide(key)
	}
	maps.DeleteFunc(aliases, func(name string, _ *sql.Expr) bool { return seen[p.DerivedField(name)] })
	return aliases
}

func (p *planner) orderBy(items []*pg.Node) {
	if p.out.Grouped && p.Aliases == nil && items != nil {
		p.Aliases = p.outputAliases()
	}
	for _, node := range items {
		by := node.GetSortBy()
		e := p.output("ORDER BY", by.Node)
		if e == nil {
			e = p.Usable(p.Bind(by.Node))
		}
		selected := func(c sql.Column) bool { return c.Expr == e || c.Expr == nil && e.Op == sql.OpSlot }
		if p.out.Distinct && !slices.ContainsFunc(p.out.Columns, selected) {
			p.Fail("with SELECT DISTINCT, ORDER BY may use only what is in the select list")
		}
		key := sql.SortKey{Expr: p.Sortable(e), Desc: p.Descending(by), NullsFirst: p.NullsFirst(by)}
		if !e.IsConst() {
			p.out.OrderBy = append(p.out.OrderBy, key)
		}
	}
	p.Aliases = nil
}

func (p *planner) rowCount(clause string, node *pg.Node, absent int64) int64 {
	if node == nil {
		return absent
	}
	p.NoAggregates = clause
	e := p.Coerce(p.Bind(node), value.TypeNumber, clause)
	if e.IsNull() {
		return absent
	}
	e = p.Converted(e, "int8", value.TypeNumber)
	if !e.IsConst() || e.Value.Int() < 0 && !p.Statement.Sampled {
		p.Fail("%s needs a constant from 0 to 2^63 - 1", clause)
	}
	return e.Value.Int()
}

// keepRows makes keys of what a query without aggregates needs from each event.
func (p *planner) keepRows() {
	out := &p.out
	if out.Distinct && !out.Star {
		out.Grouped, out.Distinct = true, false
	}
	if time := p.Field(sql.TimeField); out.Distinct && p.Shown(time) != time {
		p.addKey(time) // That tells the scan to cut the time in the * too.
	}
	for _, c := range out.Columns {
		// Grouping by a constant matters: over no events it gives no row.
		if c.Expr != nil && (!c.Expr.IsConst() || out.Grouped) {
			p.addKey(c.Expr)
		}
	}
	for _, key := range out.OrderBy {
		p.addKey(key.Expr)
	}
}

// Plan plans a plain statement with now() at the given nanoseconds since the Unix
// epoch, and with values for $1, $2 and so on. A string acts as a quoted
// literal would, so it can stand for a time. The planning meter may be nil.
func Plan(s *parse.Statement, m *sql.Meter, now int64, params ...value.Value) (plan *sql.Plan, err error) {
	if s.NotPlain != nil {
		return nil, s.NotPlain
	}
	defer bind.Catch(&err)
	p := planner{Binder: bind.NewBinder(s, m, now, params)}
	plan = p.plan(s.Tree.WhereClause)
	plan.Deciding, plan.Defined, plan.Weighted = s.DecidingFields(), p.UsedDerived || p.Weighted, p.Weighted
	return plan, nil
}
