package relational

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// variable is a column of an intermediate result. While a statement runs, the
// current row's value of each variable is in the register with its id. So a
// correlated subquery simply reads the registers that its outer query has set.
type variable struct {
	id   int
	name string   // for messages
	node *pg.Node // the Var that stands for it
	slot *sql.Expr
	// like are the expressions whose values it takes, as far as types go.
	like []*sql.Expr
	// count says that its values are counts or ranks.
	count bool
	// namesProcedure is as in catalog.Column.
	namesProcedure bool

	// def computes it, if it is a key, an aggregate, a window call or an output.
	def *pg.Node
	// table has it, as the field called name or else as def over its fields.
	table *table
	// partial says that def is an aggregate, over the events that a row of the table's scan stands for.
	partial bool
	// listsWeighted says that def is an aggregate such as array_agg, over rows that are repeated by their weights.
	listsWeighted bool
	// subquery gives it, from its column of that number.
	subquery *subquery
	column   int

	// likely is the type that a scan or likelyType has found for it.
	likely      value.Type
	likelyKnown bool
}

// query is a bound SELECT. Its clauses apply in the order of its fields.
type query struct {
	from *joinSet

	grouped bool
	keys    []*variable // a key that is a plain column keeps that column's variable
	// sets has the keys of each grouping set. A plain GROUP BY has one.
	sets       []varSet
	aggregates []*variable
	groupings  []*variable // GROUPING(...), whose def is a list of keys
	having     []*pg.Node

	windows []*variable
	// expansions are the set-returning functions of the select list, innermost first.
	expansions []*functionSource

	columns []output
	// hidden are the expressions that only ORDER BY and DISTINCT ON need.
	hidden     []*variable
	distinct   bool
	order      []sortKey
	distinctOn []*variable

	offset, limit *pg.Node
	withTies      bool
	// writtenOrder is the start of order that ORDER BY has, and that ties go by. DISTINCT ON adds the rest.
	writtenOrder []sortKey

	free      varSet // see freeIn
	freeKnown bool
}

// output is a column of the select list.
type output struct {
	name string
	out  *variable
}

func (q *query) outputs() []*variable {
	return sql.Map(q.columns, func(c output) *variable { return c.out })
}

// source is an item of FROM: a *table, *query, *joinSet, *outerJoin,
// *functionSource, *valuesSource, *setOperation, *catalogSource, *recursion or *previousRound.
type source any

// table is one mention of a dataset. It gains a variable for each field that is named.
type table struct {
	dataset string
	vars    []*variable
	byName  map[string]*variable
	// weighted says that each event stands for as many rows as its weight.
	weighted bool
}

// joinSet is the inner join of its items, on all of its conditions. With no items it has one row.
type joinSet struct {
	items      []source
	conditions []*pg.Node
}

func (j *joinSet) absorb(other *joinSet) {
	j.items = append(j.items, other.items...)
	j.conditions = append(j.conditions, other.conditions...)
}

// soleTable returns the set's one item, if that is a dataset.
func (j *joinSet) soleTable() *table {
	if len(j.items) != 1 {
		return nil
	}
	t, _ := j.items[0].(*table)
	return t
}

// outerJoin keeps the rows of left that match nothing, and if full those of right too.
type outerJoin struct {
	left, right *joinSet
	on          []*pg.Node
	full        bool
}

// functionSource runs set-returning functions side by side, padding the shorter with NULLs.
type functionSource struct {
	calls      []*setCall
	ordinality *variable // or nil
}

type valuesSource struct {
	vars []*variable
	rows [][]*pg.Node
}

type setOperation struct {
	op          pg.SetOperation
	all         bool
	left, right *query
	vars        []*variable
}

// subquery is a query inside an expression.
type subquery struct {
	kind pg.SubLinkType
	// link is the parsed node, which names the subquery across attempts. It is nil for a FROM item.
	link     *pg.SubLink
	operator string // of ANY and ALL
	query    *query
	// params take the values of args, which are expressions of the outer query.
	// A SubPlan node has its own copy of args, which later rewriting may change.
	params []*variable
	args   []*pg.Node

	planned *subplan
}

// variableOf returns the variable that a Var or a SubPlan stands for, or nil.
func (b *binder) variableOf(node *pg.Node) *variable {
	switch n := node.GetNode().(type) {
	case *pg.Node_Var:
		return b.variables[n.Var.Varno]
	case *pg.Node_SubPlan:
		return b.variables[n.SubPlan.PlanId]
	}
	return nil
}

// reads returns the variables that must be set before the expressions are evaluated.
func (b *binder) reads(nodes ...*pg.Node) (vars varSet) {
	for _, node := range nodes {
		b.rewrite(node, func(n *pg.Node) *pg.Node {
			switch v := b.variableOf(n); {
			case v == nil:
			case n.GetVar() != nil:
				vars.add(v.id)
			default:
				vars = vars.union(b.freeIn(v.subquery.query).minus(setOf(v.subquery.params...)))
			}
			return nil
		})
	}
	return vars
}

// definitions returns the expressions that compute the variables.
func definitions(vars []*variable) []*pg.Node {
	return sql.Map(vars, func(v *variable) *pg.Node { return v.def })
}

// keyExpression returns what a key groups by. A key that is a column of the
// query's own FROM is that column, whatever computed it there.
func (q *query) keyExpression(key *variable, inputs varSet) *pg.Node {
	if inputs.has(key) {
		return key.node
	}
	return key.def
}

// produces returns the variables that a source sets.
func (b *binder) produces(s source) (vars varSet) {
	b.spend(1)
	switch s := s.(type) {
	case *table:
		return setOf(s.vars...)
	case *query:
		return setOf(s.outputs()...)
	case *joinSet:
		for _, item := range s.items {
			vars.addAll(b.produces(item))
		}
	case *outerJoin:
		return b.produces(s.left).union(b.produces(s.right))
	case *functionSource:
		for _, call := range s.calls {
			vars = vars.union(setOf(call.vars...))
		}
		if s.ordinality != nil {
			vars = vars.union(setOf(s.ordinality))
		}
	case *valuesSource:
		return setOf(s.vars...)
	case *setOperation:
		return setOf(s.vars...)
	case *catalogSource:
		return setOf(s.vars...)
	case *recursion:
		return setOf(s.vars...)
	case *previousRound:
		return setOf(s.vars...)
	}
	return vars
}

// freeIn returns the variables that a source reads and does not set itself: those
// of outer queries, and of the items before it if it is LATERAL.
func (b *binder) freeIn(s source) (vars varSet) {
	b.spend(1)
	switch s := s.(type) {
	case *query:
		if !s.freeKnown {
			s.free, s.freeKnown = b.freeInQuery(s), true
		}
		return s.free
	case *joinSet:
		vars = b.reads(s.conditions...)
		for _, item := range s.items {
			vars = vars.union(b.freeIn(item))
		}
	case *outerJoin:
		vars = b.reads(s.on...).union(b.freeIn(s.left)).union(b.freeIn(s.right))
	case *functionSource:
		for _, call := range s.calls {
			vars = vars.union(b.reads(call.args...))
		}
	case *valuesSource:
		for _, row := range s.rows {
			vars = vars.union(b.reads(row...))
		}
	case *setOperation:
		return b.freeIn(s.left).union(b.freeIn(s.right))
	case *recursion:
		return b.freeIn(&s.setOperation).minus(setOf(s.round))
	case *previousRound:
		return setOf(s.of.round)
	}
	return vars.minus(b.produces(s))
}

func (b *binder) freeInQuery(q *query) varSet {
	own := b.produces(q.from)
	read := b.freeIn(q.from).union(b.reads(q.having...)).union(b.reads(q.offset, q.limit))
	for _, key := range q.keys {
		read = read.union(b.reads(q.keyExpression(key, own)))
	}
	own = own.union(setOf(q.keys...))
	for _, vars := range [][]*variable{q.aggregates, q.groupings, q.windows, q.outputs(), q.hidden} {
		read, own = read.union(b.reads(definitions(vars)...)), own.union(setOf(vars...))
	}
	for _, expansion := range q.expansions {
		read, own = read.union(b.freeIn(expansion)), own.union(b.produces(expansion))
	}
	return read.minus(own)
}
