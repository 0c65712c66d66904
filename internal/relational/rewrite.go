package relational

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// These rewrites turn common ways of writing a query, which would need every
// event, into ones that a scan can aggregate or filter.

// existsAsMembership turns EXISTS (SELECT ... WHERE inner = outer) into outer IN
// (SELECT inner ...), if nothing else in it is correlated. It returns outer, or nil.
func (s *selection) existsAsMembership(sub *subquery) *pg.Node {
	from, params := s.q.from, setOf(sub.params...)
	i := slices.IndexFunc(from.conditions, func(condition *pg.Node) bool { return s.reads(condition).overlaps(params) })
	if i < 0 {
		return nil
	}
	e := from.conditions[i].GetAExpr()
	if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || parse.LastName(e.Name) != "=" || e.Lexpr == nil {
		return nil
	}
	rest := &joinSet{items: from.items, conditions: slices.Delete(slices.Clone(from.conditions), i, i+1)}
	for _, sides := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
		inner, param := sides[0], slices.Index(sub.params, s.variableOf(sides[1]))
		if read := s.reads(inner); param >= 0 && !read.empty() && read.within(s.produces(from)) && s.freeIn(rest).empty() {
			outer := sub.args[param]
			inner, outer = s.besideUUID(inner, s.typed(outer)), s.besideUUID(outer, s.typed(inner))
			s.q.from, s.targets, sub.kind = rest, []entry{{name: "?column?", node: inner}}, pg.SubLinkType_ANY_SUBLINK
			return outer
		}
	}
	return nil
}

// firstRowsAsDistinctOn turns a subquery whose row_number() must be 1 into one with DISTINCT ON.
func (p *planner) firstRowsAsDistinctOn(q *query, conditions []*pg.Node) {
	if len(q.windows) != 1 || q.grouped || q.distinct || q.order != nil || q.limit != nil || q.offset != nil || len(q.expansions) > 0 {
		return
	}
	number, call := q.windows[0], q.windows[0].def.GetFuncCall()
	isFirst := func(condition *pg.Node) bool {
		e := condition.GetAExpr()
		v := p.variableOf(e.GetLexpr())
		return e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && slices.Contains([]string{"=", "<="}, parse.LastName(e.Name)) &&
			e.Rexpr.GetAConst().GetIval().GetIval() == 1 && v != nil && v.def == number.node
	}
	if parse.LastName(call.Funcname) != "row_number" || len(call.Over.PartitionClause) == 0 || !slices.ContainsFunc(conditions, isFirst) {
		return
	}
	for _, v := range q.outputs() {
		v.def = p.rewrite(v.def, func(n *pg.Node) *pg.Node {
			if n == number.node {
				return functionNode("abs", intNode(1)) // Unlike a literal, it makes no quotient truncate.
			}
			return nil
		})
	}
	q.windows, q.order = nil, p.windowKeys(call.Over)
	for i, key := range q.order {
		q.hidden = append(q.hidden, key.of)
		if i < len(call.Over.PartitionClause) {
			q.distinctOn = append(q.distinctOn, key.of)
		}
	}
}

// maxFirstRowColumns bounds pushFirstRows, whose work for each event grows with the square of the columns.
const maxFirstRowColumns = 12

// pushFirstRows returns a scan that gives the rows of DISTINCT ON, in no order, or nil.
// It groups by the keys and takes each other column from the group's first row. All
// columns settle ties, so that all are from one row.
func (p *planner) pushFirstRows(q *query, columns []*variable) *operator {
	t := q.from.soleTable()
	if t == nil || q.distinctOn == nil || q.grouped || q.windows != nil || len(q.expansions) > 0 || len(columns) > maxFirstRowColumns ||
		!p.pushable(setOf(t.vars...), slices.Concat(q.from.conditions, definitions(columns))...) ||
		slices.ContainsFunc(columns, func(v *variable) bool { return v.slot.Declared.Kind >= sql.JSON }) {
		return nil
	}
	varies := func(v *variable) bool { return !slices.Contains(q.distinctOn, v) && !p.reads(v.def).empty() }
	var order []*pg.Node
	var ordered []*variable
	for _, key := range slices.Concat(q.order, ascending(columns)) {
		if varies(key.of) && !slices.Contains(ordered, key.of) {
			order, ordered = append(order, key.node(key.of.def)), append(ordered, key.of)
		}
	}
	s := &scan{table: t, into: columns, where: q.from.conditions, grouped: true, groupBy: definitions(q.distinctOn)}
	for _, v := range columns {
		column := v.def
		if varies(v) {
			column = callNode(&pg.FuncCall{Funcname: nameNodes(bind.FirstValueFunction), Args: []*pg.Node{v.def}, AggOrder: order})
		}
		s.columns = append(s.columns, column)
	}
	return p.scan(s)
}

func ascending(vars []*variable) []sortKey {
	return sql.Map(vars, func(v *variable) sortKey { return sortKey{of: v, groups: true} })
}

// node returns an item of ORDER BY.
func (d direction) node(by *pg.Node) *pg.Node {
	way, nulls := pg.SortByDir_SORTBY_ASC, pg.SortByNulls_SORTBY_NULLS_LAST
	if d.descending {
		way = pg.SortByDir_SORTBY_DESC
	}
	if d.nullsFirst {
		nulls = pg.SortByNulls_SORTBY_NULLS_FIRST
	}
	return pg.MakeSortByNode(by, way, nulls, 0)
}

// boundTimeBeforeGrouping copies into a grouped query each outer comparison of a constant with a key that is computed from
// the events' time alone, as in WITH daily AS (…) SELECT … WHERE day > …. The copy leaves out only whole groups that the
// original would. So the scan reads just that window, and can tell whether it reaches expired events.
func (p *planner) boundTimeBeforeGrouping(q *query, conditions []*pg.Node) {
	t := q.from.soleTable()
	if t == nil || t.byName[sql.TimeField] == nil || !q.grouped || len(q.sets) != 1 ||
		q.limit != nil || q.offset != nil || q.windows != nil || q.distinctOn != nil || len(q.expansions) > 0 {
		return
	}
	onlyTime := setOf(t.byName[sql.TimeField])
	for _, c := range q.columns {
		key := p.variableOf(c.out.def)
		if key == nil || !slices.Contains(q.keys, key) || key.slot.Type != value.TypeTime {
			continue
		}
		expression := q.keyExpression(key, setOf(t.vars...))
		if read := p.reads(expression); read.empty() || !read.within(onlyTime) {
			continue
		}
		for _, condition := range conditions {
			e := condition.GetAExpr()
			if e == nil || p.variableOf(e.Lexpr) != c.out && p.variableOf(e.Rexpr) != c.out ||
				p.contains(condition, func(n *pg.Node) bool { return p.variableOf(n) != nil && p.variableOf(n) != c.out }) {
				continue
			}
			q.from.conditions = append(slices.Clip(q.from.conditions), p.rewrite(condition, func(n *pg.Node) *pg.Node {
				if p.variableOf(n) == c.out {
					return expression
				}
				return nil
			}))
		}
	}
}
