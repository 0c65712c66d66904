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
}

func (b *binder) markWeighted(statement *query) {
	if b.Weighted != nil {
		(&weigher{binder: b, seen: map[*subquery]bool{}}).mark(statement, listedRows)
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
		for _, item := range s.items {
			weights += w.mark(item, use)
		}
	case *outerJoin:
		w.markSubqueries(use, s.on)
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
	dropsRepeats := q.distinct || q.distinctOn != nil
	byWeightedCount := w.markSubqueries(use, []*pg.Node{q.offset, q.limit})
	isCut := q.offset != nil || q.limit != nil && q.limit.GetTypeCast().GetArg().GetAConst().GetIval().GetIval() != 1
	switch {
	case slices.ContainsFunc(q.aggregates, countsRepeats):
		use = countedRows
	case q.grouped:
		use = testedRows
	case use != listedRows && q.windows != nil:
		use = countedRows
	case dropsRepeats:
		use = min(use, testedRows)
	case byWeightedCount || use == testedRows && isCut:
		use = countedRows
	}
	w.markSubqueries(use, q.having, q.keyExpressions(w.produces(q.from)), definitions(slices.Concat(q.aggregates, q.windows, q.outputs(), q.hidden)))
	for _, expansion := range q.expansions {
		w.mark(expansion, use)
	}
	weights := w.mark(q.from, use)
	if weights > 1 {
		refuse("this join would multiply the weights of its sides, which is wrong for events that were sampled together. " +
			"Test one side with IN or EXISTS, group it first, or turn weights off and sum the weight that you mean")
	}
	for _, aggregate := range q.aggregates {
		aggregate.listsWeighted = weights > 0 && listsRepeats(aggregate)
	}
	if q.grouped || dropsRepeats {
		return 0
	}
	return weights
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

// listsRepeats reports whether an aggregate lists its rows, which must then have each event once.
func listsRepeats(aggregate *variable) bool {
	call := aggregate.def.GetFuncCall()
	name := parse.LastName(call.Funcname)
	return !call.AggDistinct && strings.HasSuffix(name, "_agg") && !strings.HasSuffix(name, "_object_agg")
}

// countsRepeats reports whether an aggregate goes by weights.
func countsRepeats(aggregate *variable) bool {
	call := aggregate.def.GetFuncCall()
	name := parse.LastName(call.Funcname)
	return !call.AggDistinct && !strings.HasSuffix(name, "_agg") && !slices.Contains(pickingAggregates, name)
}

var pickingAggregates = strings.Fields("min max any_value bool_and bool_or every bit_and bit_or first last min_by max_by arg_min arg_max")
