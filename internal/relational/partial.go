package relational

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// partial is an aggregate that a scan below a join has worked out for each of its rows: eager aggregation.
type partial struct {
	// result is over the events that the scan's row stands for, and events is their number.
	result, events *variable
	// isState is set if result is of sql.AggState.
	isState bool
}

var partialFunctions = map[string]string{"count": "count", "min": "min", "max": "max", "sum": sql.PartialSumFunction, "avg": sql.PartialSumFunction}

// pushPartial has a scan do part of an aggregate that reads only one dataset. Otherwise
// the scan would have to send each different value of the argument. It returns nil if it can't.
func (p *planner) pushPartial(j *joinSet, node *pg.Node) *partial {
	call := node.GetFuncCall()
	operands := slices.Clone(call.Args)
	for _, key := range call.AggOrder {
		operands = append(operands, key.GetSortBy().Node)
	}
	// A row of NULLs that an outer join adds has no partial result, so it must count for nothing.
	skipsNulls := !slices.ContainsFunc(operands, func(n *pg.Node) bool { return n.GetVar() == nil && !p.reads(n).empty() })
	t := p.tableOf(j, node, skipsNulls)
	if t == nil || p.reads(operands...).empty() || call.AggOrder != nil && !call.AggWithinGroup {
		return nil
	}
	part, function := &partial{}, partialFunctions[parse.LastName(call.Funcname)]
	switch {
	case function != "" && len(call.Args) == 1 && !call.AggDistinct && p.typed(call.Args[0]).Type != value.TypeInterval:
		node = callNode(&pg.FuncCall{Funcname: nameNodes(function), Args: call.Args, AggFilter: call.AggFilter})
	case bind.StateOf(p.typed(node)) != nil:
		node, part.isState = callNode(&pg.FuncCall{Funcname: nameNodes(sql.PartialStateFunction), Args: []*pg.Node{node}, AggWithinGroup: true}), true
	default:
		return nil
	}
	part.result, part.events = p.tableVariable(t, node), p.tableVariable(t, countRowsNode())
	part.result.partial, part.events.partial = true, true
	return part
}

// tableOf returns the dataset whose scan can compute an aggregate, or nil. An outer join may add NULLs to it only if nullable is set.
func (p *planner) tableOf(j *joinSet, node *pg.Node, nullable bool) (found *table) {
	for _, item := range j.items {
		switch item := item.(type) {
		case *outerJoin:
			if nullable || !item.full {
				found = cmp.Or(found, p.tableOf(item.left, node, nullable))
			}
			if nullable {
				found = cmp.Or(found, p.tableOf(item.right, node, nullable))
			}
		case *table:
			if plain := slices.DeleteFunc(slices.Clone(item.vars), func(v *variable) bool { return v.partial }); p.pushable(setOf(plain...), node) {
				return item
			}
		}
	}
	return found
}

func countRowsNode() *pg.Node {
	return callNode(&pg.FuncCall{Funcname: nameNodes("count"), AggStar: true})
}

// accumulatePartial takes a row that occurs count times: once for each event of
// the partial result, times what the joins have multiplied that by.
func (x *execution) accumulatePartial(p *partial, into accumulator, count int64) {
	result := x.registers[p.result.id]
	if result.IsNull() {
		return
	}
	repeats := count / x.registers[p.events.id].Int()
	switch into := into.(type) {
	case *counter:
		into.count = plus(into.count, times(result.Int(), repeats))
	case *summer:
		into.addPartial(result, repeats)
	case *merger:
		x.work(rowWork + len(result.Str()))
		before := into.states.Size()
		into.count = plus(into.count, count) // which refuses too many
		check(into.states.Add(result.Str(), uint64(repeats)))
		into.memory.grow(into.states.Size() - before)
	}
}

// merger is the accumulator of states. Its counter counts their rows.
type merger struct {
	counter
	states *engine.Union
}

// mergerBytes is about the size of an empty one.
const mergerBytes = 1024

func (m *merger) result() value.Value { return must(m.states.Result(&m.x.warnings)) }
