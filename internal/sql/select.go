package sql

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// maxColumns bounds the select list, as PostgreSQL does, and GROUP BY and ORDER BY too.
const maxColumns = 1664

// planner turns a SELECT into a Plan. Until finish, all of the plan's
// expressions are over fields and hold their aggregates.
type planner struct {
	translator
	out Plan
	// aliasKeys are the keys that GROUP BY has found by the name of a column.
	aliasKeys []Column
	// ownKeys are those that it has found otherwise. A key may be in both, as host is in SELECT host AS service … GROUP BY host, service.
	ownKeys []*Expr
}

func (p *planner) plan() *Plan {
	tree, out := p.statement.tree, &p.out
	out.Dataset, out.Now = p.statement.dataset, p.now.Nanos()
	if max(len(tree.TargetList), len(tree.GroupClause), len(tree.SortClause)) > maxColumns {
		p.fail("a list may have at most %d columns", maxColumns)
	}
	out.Range, out.Filter = p.where(tree.WhereClause)
	p.selectList(tree.TargetList)
	p.groupBy(tree.GroupClause)
	if tree.HavingClause != nil {
		p.aliases = p.outputAliases()
		out.Having = p.only(p.expr(tree.HavingClause), tBool, "HAVING")
	}
	out.Grouped = p.usedAggregate || tree.GroupClause != nil || tree.HavingClause != nil
	out.Distinct = tree.DistinctClause != nil
	p.orderBy(tree.SortClause)
	out.Grouped = out.Grouped || p.usedAggregate
	out.Offset, out.Limit = p.rowCount("OFFSET", tree.LimitOffset, 0), p.rowCount("LIMIT", tree.LimitCount, NoLimit)

	switch {
	case out.Grouped && out.Star:
		p.fail("* can't be used with GROUP BY or aggregates")
	case !out.Grouped:
		p.keepRows()
	}
	out.Named = p.namedFields()
	doubtful := p.doubtfulAliases()
	plan := p.finish()
	plan.Named, plan.GroupedAliases = append(p.namedWithObjects(plan), doubtful...), doubtful
	return plan
}

func (p *planner) selectList(targets []*pg.Node) {
	if len(targets) == 0 {
		p.fail("the select list is empty")
	}
	for _, node := range targets {
		target := node.GetResTarget()
		if p.isStar(target.Val.GetColumnRef().GetFields()) {
			p.out.Star = true
			p.out.Columns = append(p.out.Columns, Column{Name: "*"})
			continue
		}
		e := p.usable(p.typed(p.expr(target.Val)))
		name := cmp.Or(p.statement.identifier(target.Name), p.columnName(target.Val), "?column?")
		p.out.Columns = append(p.out.Columns, Column{name, e})
	}
}

func (p *planner) isStar(parts []*pg.Node) bool {
	s := p.statement
	if len(parts) == 0 || parts[len(parts)-1].GetAStar() == nil || s.dataset == "" {
		return false
	}
	return len(parts) == 1 || p.dotted(parts[:len(parts)-1]) == cmp.Or(s.alias, s.dataset)
}

// columnName returns the name that PostgreSQL would give a column, or "".
func (p *planner) columnName(node *pg.Node) string {
	switch n := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return p.fieldName(n.ColumnRef)
	case *pg.Node_FuncCall:
		return p.builtinName(n.FuncCall.Funcname)
	case *pg.Node_TypeCast:
		return cmp.Or(p.columnName(n.TypeCast.Arg), p.builtinName(n.TypeCast.TypeName.Names))
	case *pg.Node_CollateClause:
		return p.columnName(n.CollateClause.Arg)
	case *pg.Node_CaseExpr:
		return cmp.Or(p.columnName(n.CaseExpr.Defresult), "case")
	case *pg.Node_AArrayExpr:
		return "array"
	case *pg.Node_AIndirection:
		return p.columnName(n.AIndirection.Arg)
	case *pg.Node_CoalesceExpr:
		return "coalesce"
	case *pg.Node_SqlvalueFunction:
		return keywordName(n.SqlvalueFunction.Op)
	case *pg.Node_MinMaxExpr:
		if n.MinMaxExpr.Op == pg.MinMaxOp_IS_GREATEST {
			return "greatest"
		}
		return "least"
	case *pg.Node_AExpr:
		if n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif"
		}
	}
	return ""
}

// byOrdinal returns the column that a literal such as the 1 of ORDER BY 1 stands for.
func (p *planner) byOrdinal(clause string, n *pg.A_Const) *Expr {
	i, columns := int(n.GetIval().GetIval()), p.out.Columns
	switch {
	case n.GetIval() == nil:
		p.fail("a constant in %s must be a column's position; names take double quotes or none", clause)
	case i == 1 && columns[0].Expr == nil:
		return p.field(TimeField)
	case i >= 1 && slices.ContainsFunc(columns[:min(i, len(columns))], func(c Column) bool { return c.Expr == nil }):
		p.fail("%s can't count columns past *; use a name", clause)
	case i < 1 || i > len(columns):
		p.fail("%s position %d is not in the select list", clause, i)
	}
	return columns[i-1].Expr
}

// byName returns the column that node names, if it is a bare name and there is one.
func (p *planner) byName(clause string, node *pg.Node) (name string, found *Expr) {
	if len(node.GetColumnRef().GetFields()) != 1 {
		return "", nil
	}
	name = p.fieldName(node.GetColumnRef())
	for _, c := range p.out.Columns {
		if c.Name == name && c.Expr != nil {
			if found != nil && found != c.Expr {
				p.fail("%s %q is ambiguous", clause, name)
			}
			found = c.Expr
		}
	}
	return name, found
}

// reads reports whether e reads the named field.
func reads(e *Expr, name string) bool {
	return e.Op == OpSlot && e.Name == name || slices.ContainsFunc(e.Args, func(arg *Expr) bool { return reads(arg, name) })
}

// groupBy resolves keys. PostgreSQL prefers a table's column to an alias here.
// Without a schema, a name is known to be a field if it is time, or if the
// column of that name is computed from it.
func (p *planner) groupBy(items []*pg.Node) {
	p.noAggregates = "GROUP BY"
	defer func() { p.noAggregates = "" }()
	for _, node := range items {
		if row := node.GetRowExpr(); row != nil {
			p.groupBy(row.Args)
			p.noAggregates = "GROUP BY"
			continue
		}
		if node.GetGroupingSet().GetKind() == pg.GroupingSetKind_GROUPING_SET_EMPTY {
			continue
		}
		name, key := p.byName("GROUP BY", node)
		switch {
		case node.GetAConst() != nil:
			key = p.byOrdinal("GROUP BY", node.GetAConst())
			p.ownKeys = append(p.ownKeys, key)
		case key == nil || name == TimeField || key.aggregated || reads(key, name):
			key = p.expr(node)
			p.ownKeys = append(p.ownKeys, key)
		default:
			p.aliasKeys = append(p.aliasKeys, Column{name, key})
		}
		if key.aggregated {
			p.fail("aggregates are not allowed in GROUP BY")
		}
		p.addKey(key)
	}
}

// doubtfulAliases returns the aliases in GROUP BY that PostgreSQL could take for fields. It would refuse
// the statement for that unless the aliased column can be computed from the other keys.
func (p *planner) doubtfulAliases() (names []string) {
	for _, alias := range p.aliasKeys {
		hasTwin := slices.Contains(p.ownKeys, alias.Expr) ||
			slices.ContainsFunc(p.aliasKeys, func(c Column) bool { return c.Expr == alias.Expr && c.Name != alias.Name })
		var needsOwnKey func(e *Expr) bool
		needsOwnKey = func(e *Expr) bool {
			p.work(len(p.out.Keys))
			isOtherKey := e != alias.Expr && slices.Contains(p.out.Keys, e)
			return !isOtherKey && (e.Op == OpSlot || slices.ContainsFunc(e.Args, needsOwnKey))
		}
		if (hasTwin || !needsOwnKey(alias.Expr)) && !slices.Contains(names, alias.Name) {
			names = append(names, alias.Name)
		}
	}
	return names
}

// AliasRefusal is for one of a plan's GroupedAliases that is also a field.
func AliasRefusal(name string) error {
	return errorf("in GROUP BY, %s is both a field, which PostgreSQL would take, and a column of the select list: give the column another name", QuoteName(name))
}

func (p *planner) addKey(key *Expr) {
	key = p.usable(p.typed(key))
	if !slices.Contains(p.out.Keys, key) {
		p.out.Keys = append(p.out.Keys, key)
	}
}

// outputAliases returns the columns that HAVING and ORDER BY of a grouped query
// may name inside expressions. PostgreSQL would refuse those, so nothing that it
// accepts changes meaning: a name that a key reads stays a field.
func (p *planner) outputAliases() map[string]*Expr {
	aliases := map[string]*Expr{}
	for _, c := range p.out.Columns {
		if c.Expr != nil && aliases[c.Name] == nil {
			aliases[c.Name] = c.Expr
		}
	}
	seen := map[*Expr]bool{}
	var hide func(e *Expr)
	hide = func(e *Expr) {
		if e.Op == OpSlot {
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
	return aliases
}

func (p *planner) orderBy(items []*pg.Node) {
	if p.out.Grouped && p.aliases == nil && items != nil {
		p.aliases = p.outputAliases()
	}
	for _, node := range items {
		by := node.GetSortBy()
		_, e := p.byName("ORDER BY", by.Node)
		if by.Node.GetAConst() != nil {
			e = p.byOrdinal("ORDER BY", by.Node.GetAConst())
		} else if e == nil {
			e = p.usable(p.expr(by.Node))
		}
		selected := func(c Column) bool { return c.Expr == e || c.Expr == nil && e.Op == OpSlot }
		if p.out.Distinct && !slices.ContainsFunc(p.out.Columns, selected) {
			p.fail("with SELECT DISTINCT, ORDER BY may use only what is in the select list")
		}
		key := SortKey{Expr: p.sortable(e), Desc: p.descending(by), NullsFirst: p.nullsFirst(by)}
		if !e.isConst() {
			p.out.OrderBy = append(p.out.OrderBy, key)
		}
	}
	p.aliases = nil
}

func (p *planner) rowCount(clause string, node *pg.Node, absent int64) int64 {
	if node == nil {
		return absent
	}
	p.noAggregates = clause
	e := p.coerce(p.expr(node), tNumber, clause)
	if e.isNull() {
		return absent
	}
	e = p.converted(e, "int8", tNumber)
	if !e.isConst() || e.Value.Int() < 0 {
		p.fail("%s needs a constant from 0 to 2^63 - 1", clause)
	}
	return e.Value.Int()
}

// keepRows makes keys of what a query without aggregates needs from each event.
func (p *planner) keepRows() {
	out := &p.out
	if out.Distinct && !out.Star {
		out.Grouped, out.Distinct = true, false
	}
	for _, c := range out.Columns {
		// Grouping by a constant matters: over no events it gives no row.
		if c.Expr != nil && (!c.Expr.isConst() || out.Grouped) {
			p.addKey(c.Expr)
		}
	}
	for _, key := range out.OrderBy {
		p.addKey(key.Expr)
	}
}
