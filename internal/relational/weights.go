package relational

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// Every operator already takes a row together with how often it occurs, and scans count by weights. So all
// that weights need here is to tell the events that are aggregated from those that are listed, which appear once.

// rowUse says what becomes of a source's rows.
type rowUse uint8

const (
	listedRows rowUse = iota
	// testedRows decide an aggregate by being there. Their repeats matter only to a LIMIT, an OFFSET or a window.
	testedRows
	countedRows
)

// weigher finds the mentions of weighted datasets whose rows are counted.
type weigher struct {
	*binder
	// seen says of each subquery whether it counts any.
	seen     map[*subquery]bool
	mentions int
	// pinned has the variables of which a condition keeps only the rows with one rank, and that rank.
	pinned map[*variable]int32
}

func (b *binder) markWeighted(statement *query) {
	if b.Weighted != nil {
		(&weigher{binder: b, seen: map[*subquery]bool{}, pinned: map[*variable]int32{}}).mark(statement, listedRows)
	}
}

// mark returns how many weights are multiplied in the count of one of a source's rows.
func (w *weigher) mark(s source, use rowUse) (weights int) {
	w.spend(1)
	switch s := s.(type) {
	case *table:
		s.weighted = use == countedRows && slices.Contains(w.Weighted, s.dataset)
		if s.weighted {
			w.mentions++
			return 1
		}
	case *query:
		return w.markQuery(s, use)
	case *joinSet:
		w.markSubqueries(use, s.conditions)
		w.pin(s, s.conditions)
		for _, item := range s.items {
			weights += w.mark(item, use)
		}
	case *outerJoin:
		w.markSubqueries(use, s.on)
		if !s.full {
			w.pin(s.right, s.on)
		}
		return w.mark(s.left, use) + w.mark(s.right, use)
	case *functionSource:
		for _, call := range s.calls {
			w.markSubqueries(use, call.args)
		}
	case *valuesSource:
		w.markSubqueries(use, s.rows...)
	case *setOperation:
		if !s.all {
			use = min(use, testedRows)
		} else if use == testedRows && s.op == pg.SetOperation_SETOP_EXCEPT {
			use = countedRows
		}
		return max(w.mark(s.left, use), w.mark(s.right, use))
	case *recursion:
		return w.mark(&s.setOperation, use)
	}
	return weights
}

func (w *weigher) markQuery(q *query, use rowUse) int {
	dropsRepeats := q.grouped || q.distinct || q.distinctOn != nil
	byWeightedCount := w.markSubqueries(use, []*pg.Node{q.offset, q.limit})
	takesOne := q.limit.GetTypeCast().GetArg().GetAConst().GetIval().GetIval() == 1
	isCut := q.offset != nil || q.limit != nil && !takesOne
	w.passPins(q)
	// Of an event's repeats, at most one is then left.
	leavesOne := takesOne && !q.withTies || slices.ContainsFunc(q.windows, func(v *variable) bool { return calledName(v) == "row_number" && w.pinned[v] > 0 })

	// These come after the query's own aggregates, so they decide none of them.
	w.markSubqueries(use, q.having, definitions(slices.Concat(q.windows, q.outputs(), q.hidden)))
	for _, expansion := range q.expansions {
		w.mark(expansion, use)
	}
	switch {
	case slices.ContainsFunc(q.aggregates, countsRepeats):
		use = countedRows
	case slices.ContainsFunc(q.aggregates, func(v *variable) bool { return !collects(v) }):
		use = testedRows
	case use != listedRows && !q.grouped && slices.ContainsFunc(q.windows, w.seesRepeats):
		use = countedRows
	case dropsRepeats || leavesOne && !isCut:
		use = min(use, testedRows)
	case byWeightedCount || use == testedRows && isCut:
		use = countedRows
	}
	w.markSubqueries(use, q.keyExpressions(w.produces(q.from)), definitions(q.aggregates))
	weights := w.mark(q.from, use)
	if weights > 1 && use == countedRows {
		refuse("this join would multiply the weights of its sides, which is wrong for events that were sampled together. " +
			"Test one side with IN or EXISTS, group it first, or turn weights off and sum the weight that you mean")
	}
	for _, aggregate := range q.aggregates {
		aggregate.listsWeighted = weights > 0 && listsRepeats(aggregate)
	}
	if dropsRepeats || leavesOne {
		return 0
	}
	return weights
}

// pin notes the conditions such as rn = 1 on a source's columns.
func (w *weigher) pin(s source, conditions []*pg.Node) {
	for _, condition := range conditions {
		e := condition.GetAExpr()
		if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP {
			continue
		}
		symbol, column, bound := parse.LastName(e.Name), e.Lexpr, e.Rexpr
		if symbol == "=" && column.GetVar() == nil {
			column, bound = bound, column
		}
		rank := bound.GetAConst().GetIval().GetIval()
		if symbol == "<" {
			symbol, rank = "<=", rank-1
		}
		if v := w.variableOf(column); v != nil && (symbol == "=" && rank > 0 || symbol == "<=" && rank == 1) && w.produces(s).has(v) {
			w.pinned[v] = rank
		}
	}
}

// passPins pins what a query's pinned columns show, unless the rows that are dropped could change the others.
func (w *weigher) passPins(q *query) {
	if q.grouped || q.distinctOn != nil || q.offset != nil || q.limit != nil {
		return
	}
	for _, column := range q.outputs() {
		if shown := w.variableOf(column.def); shown != nil && w.pinned[column] > 0 && (q.windows == nil || slices.Contains(q.windows, shown)) {
			w.pinned[shown] = w.pinned[column]
		}
	}
}

// seesRepeats reports whether repeats could change a window call's value in the rows that are kept.
func (w *weigher) seesRepeats(window *variable) bool {
	switch name := calledName(window); name {
	case "dense_rank":
		return false
	case "rank", "row_number":
		return w.pinned[window] != 1
	default:
		picks := name == "first_value" || slices.Contains(blindToRepeats, name)
		return !picks || window.def.GetFuncCall().Over.FrameOptions&frameGiven != 0
	}
}

// markSubqueries marks those in some expressions, and reports whether any counts weighted events.
func (w *weigher) markSubqueries(use rowUse, lists ...[]*pg.Node) (weighted bool) {
	for _, node := range slices.Concat(lists...) {
		w.rewrite(node, func(n *pg.Node) *pg.Node {
			if n.GetSubPlan() == nil {
				return nil
			}
			sub := w.variableOf(n).subquery
			if _, isMarked := w.seen[sub]; !isMarked {
				before := w.mentions
				w.mark(sub.query, min(use, testedRows))
				w.seen[sub] = w.mentions > before
			}
			weighted = weighted || w.seen[sub]
			return nil
		})
	}
	return weighted
}

// calledName names the function of an aggregate or a window call.
func calledName(v *variable) string { return parse.LastName(v.def.GetFuncCall().Funcname) }

// collects reports whether an aggregate is array_agg or one of its like.
func collects(aggregate *variable) bool { return strings.HasSuffix(calledName(aggregate), "_agg") }

// listsRepeats reports whether an aggregate lists its rows, which must then have each event once.
func listsRepeats(aggregate *variable) bool {
	return !aggregate.def.GetFuncCall().AggDistinct && collects(aggregate) && !strings.HasSuffix(calledName(aggregate), "_object_agg")
}

// countsRepeats reports whether an aggregate goes by weights.
func countsRepeats(aggregate *variable) bool {
	return !aggregate.def.GetFuncCall().AggDistinct && !collects(aggregate) && !slices.Contains(blindToRepeats, calledName(aggregate))
}

var blindToRepeats = strings.Fields("approx_count_distinct min max any_value bool_and bool_or every bit_and bit_or first last min_by max_by arg_min arg_max")
