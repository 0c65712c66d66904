package relational

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// group plans GROUP BY, as one aggregation for each grouping set.
func (p *planner) group(q *query, need varSet) *operator {
	aggregates := slices.DeleteFunc(slices.Clone(q.aggregates), func(v *variable) bool { return !need.has(v) })
	var inputs []*operator
	var local *grouping // planned once, since planning rewrites the query
	for _, set := range q.sets {
		keys := slices.DeleteFunc(slices.Clone(q.keys), func(v *variable) bool { return !set.has(v) })
		op := p.pushGroups(q, keys, aggregates)
		if op == nil {
			if local == nil {
				local = p.newGrouping(q, aggregates)
			}
			op = local.operator(p, set)
		}
		inputs = append(inputs, op)
	}
	if len(inputs) == 1 && q.groupings == nil {
		return inputs[0]
	}
	return p.operator(named("Grouping sets"), func(yield func(int64) bool) {
		for i, input := range inputs {
			absent := setOf(q.keys...).minus(q.sets[i])
			for count := range input.rows {
				p.setNull(absent)
				for _, v := range q.groupings {
					p.registers[v.id] = p.groupingMask(v, absent)
				}
				if !yield(count) {
					return
				}
			}
		}
	}, inputs...)
}

// groupingMask is GROUPING(...): a bit for each argument, set if that key is absent.
func (p *planner) groupingMask(v *variable, absent varSet) value.Value {
	var mask int64
	for _, arg := range v.def.GetList().Items {
		mask <<= 1
		if absent.has(p.variableOf(arg)) {
			mask |= 1
		}
	}
	return value.Int(mask)
}

// aggregateCall is an aggregate as it is written. Package sql may have made it an
// expression over several primitive aggregates.
type aggregateCall struct {
	out        *variable
	subqueries []func()
	parts      []*sql.Agg
	partVars   []*variable
	result     *sql.Expr // over partVars
	// position, if set, is the row's place in the input, by which the call is ordered.
	position *variable
	// partial, if set, takes the place of the argument.
	partial *partial
}

// hasOrder reports whether rows come from a source in an order that the statement chose.
func hasOrder(s source) bool {
	switch s := s.(type) {
	case *joinSet:
		return slices.ContainsFunc(s.items, hasOrder)
	case *query:
		return s.order != nil || !s.grouped && (s.expansions != nil || hasOrder(s.from))
	case *outerJoin:
		return hasOrder(s.left)
	case *setOperation:
		return s.all && s.op == pg.SetOperation_SETOP_UNION
	}
	_, isTable := s.(*table)
	return !isTable
}

// compileAggregate has string_agg and its like follow the order of the rows if that means something, as PostgreSQL's do.
func (p *planner) compileAggregate(out *variable, node *pg.Node, rowsHaveOrder bool) *aggregateCall {
	call := &aggregateCall{out: out, subqueries: p.subqueriesIn(node)}
	if written := node.GetFuncCall(); rowsHaveOrder && written.AggOrder == nil && !written.AggDistinct && strings.HasSuffix(parse.LastName(written.Funcname), "_agg") {
		call.position = p.countVariable("position")
		node = withoutWindow(written)
		node.GetFuncCall().AggOrder = []*pg.Node{direction{}.node(call.position.node)}
	}
	call.result = must(p.compiler.CompileAggregate(node, func(part *sql.Agg) int {
		call.parts, call.partVars = append(call.parts, part), append(call.partVars, p.newVariable(out.name))
		return len(p.variables) - 1
	}))
	return call
}

// aggregateState is one call's accumulators for one group or frame.
type aggregateState []accumulator

func (x *execution) newState(call *aggregateCall, memory *reservation) aggregateState {
	state := make(aggregateState, len(call.parts))
	for i, part := range call.parts {
		if call.partial != nil && call.partial.isState {
			memory.grow(mergerBytes)
			state[i] = &merger{counter{argument: argument{x, part, memory}}, engine.NewUnion(part)}
		} else {
			state[i] = newAccumulator(x, part, memory)
		}
	}
	return state
}

// accumulate gives the current row to a call's accumulators. A negative count takes it away again.
func (x *execution) accumulate(call *aggregateCall, state aggregateState, position int, count int64) {
	if call.partial != nil {
		for _, into := range state {
			x.accumulatePartial(call.partial, into, count)
		}
		return
	}
	if call.position != nil {
		x.registers[call.position.id] = value.Int(int64(position))
	}
	for _, run := range call.subqueries {
		run()
	}
	for i, part := range call.parts {
		if part.Filter == nil || x.eval(part.Filter).Bool() {
			state[i].add(count)
		}
	}
}

func (x *execution) resultOf(call *aggregateCall, state aggregateState) value.Value {
	for i, v := range call.partVars {
		x.registers[v.id] = state[i].result()
	}
	return x.eval(call.result)
}

// grouping is an aggregation that no scan can do.
type grouping struct {
	input    *operator
	keys     []*variable
	keyExprs []*expression
	calls    []*aggregateCall
}

func (p *planner) newGrouping(q *query, aggregates []*variable) *grouping {
	keys := p.pushSubexpressions(q.from, q.keyExpressions(p.produces(q.from)))
	calls := make([]*pg.Node, len(aggregates))
	need, partials := p.reads(keys...), make([]*partial, len(aggregates))
	for i, v := range aggregates {
		if v.listsWeighted {
			refuse("%s would repeat events by their weights here, as other aggregates need: list them in a subquery of its own, add DISTINCT, or turn weights off", v.name)
		}
		partials[i], calls[i] = p.pushPartial(q.from, v.def), v.def
		if partials[i] == nil {
			calls[i] = p.pushOperands(q.from, v.def)
			need = need.union(p.reads(calls[i]))
			continue
		}
		need = need.union(setOf(partials[i].result, partials[i].events))
		if name := parse.LastName(v.def.GetFuncCall().Funcname); name == "min" || name == "max" {
			partials[i], calls[i] = nil, functionNode(name, partials[i].result.node)
		}
	}
	g := &grouping{input: p.joinSet(q.from, need, nil, nil), keys: q.keys, keyExprs: p.compileAll(keys)}
	for i, v := range aggregates {
		g.calls = append(g.calls, p.compileAggregate(v, calls[i], hasOrder(q.from)))
		g.calls[i].partial = partials[i]
	}
	return g
}

// operator returns the aggregation by one set of keys. Like a scan's, its groups come in the order of their keys.
func (g *grouping) operator(p *planner, set varSet) *operator {
	var keys []*variable
	var exprs []*expression
	var order []sortKey
	for i, key := range g.keys {
		if set.has(key) {
			keys, exprs, order = append(keys, key), append(exprs, g.keyExprs[i]), append(order, sortKey{of: key, groups: true})
		}
	}
	label := named("Aggregate")
	if keys != nil {
		label = func() string { return "Aggregate by " + names(keys) }
	}
	return p.operator(label, func(yield func(int64) bool) {
		numbers, groups := p.newKeyTable(), p.newBuffer(set)
		defer numbers.release()
		defer groups.release()
		var states []aggregateState // by group, then by call
		find := func() []aggregateState {
			n, added := numbers.numberRow(keys)
			if added {
				groups.add(1)
				for _, call := range g.calls {
					states = append(states, p.newState(call, &groups.reservation))
				}
			}
			return states[n*len(g.calls):]
		}
		if keys == nil {
			find() // There is one group even if there are no rows.
		}
		position := 0
		for count := range g.input.rows {
			position++
			p.assign(keys, exprs)
			state := find()
			for i, call := range g.calls {
				p.accumulate(call, state[i], position, count)
			}
		}
		for _, n := range p.sorted(groups.len(), groups.comparer(order)) {
			groups.restore(n)
			for i, call := range g.calls {
				p.registers[call.out.id] = p.resultOf(call, states[n*len(g.calls)+i])
			}
			p.yield()
			if !yield(1) {
				return
			}
		}
	}, g.input)
}
