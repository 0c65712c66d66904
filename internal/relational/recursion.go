package relational

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// recursion is a WITH RECURSIVE query: first UNION [ALL] next, where next reads
// the rows of the round before. Drivers look types up that way, so it is
// supported if it starts from the system catalog, and otherwise refused.
type recursion struct {
	setOperation
	// round numbers the rounds. Since next reads it, nothing that next keeps outlasts a round.
	round    *variable
	previous [][]value.Value
	// mentioned is set once next has named the query, and allowed if it may.
	mentioned, allowed bool
}

// previousRound is a recursive query's mention of itself.
type previousRound struct {
	of   *recursion
	vars []*variable
}

// withQuery binds a mention of a WITH query. One of WITH RECURSIVE need not be recursive itself.
func (b *binder) withQuery(with parse.With, name string, nullable bool) (*joinSet, []entry) {
	if with.Ahead {
		refuse("in WITH RECURSIVE, put %q before the queries that read it", name)
	} else if with.Within {
		return b.previousRound(b.recursions[with.Query], name)
	}
	tree, r := with.Query.Ctequery.GetSelectStmt(), &recursion{}
	b.recursions[with.Query] = r
	if !with.Recursive || tree.Op != pg.SetOperation_SETOP_UNION || tree.WithClause != nil || tree.SortClause != nil || tree.LimitCount != nil || tree.LimitOffset != nil {
		return b.derived(tree, b.names.Scope(tree), nullable)
	}
	catalogTables := b.catalogTables
	first := b.query(tree.Larg)
	r.left, r.round, r.allowed = first, b.newVariable("round"), b.catalogTables > catalogTables && len(b.datasets) == 0
	op, columns := b.combine(tree, first, b.query(tree.Rarg))
	if !r.mentioned {
		return &joinSet{items: []source{op}}, columns
	}
	r.setOperation = *op
	return &joinSet{items: []source{r}}, columns
}

func (b *binder) previousRound(r *recursion, name string) (*joinSet, []entry) {
	if !r.allowed {
		refuse("WITH RECURSIVE is not supported, and %q reads itself", name)
	}
	r.mentioned = true
	s := &previousRound{of: r}
	var columns []entry
	for _, c := range r.left.columns {
		v := b.variableLike(c.name, c.out.node)
		s.vars, columns = append(s.vars, v), append(columns, entry{name: c.name, node: v.node})
	}
	return &joinSet{items: []source{s}}, columns
}

func (p *planner) previousRows(s *previousRound) *operator {
	return p.operator(named("The previous round"), func(yield func(int64) bool) {
		for _, row := range s.of.previous {
			p.setRow(s.vars, row)
			if !yield(1) {
				return
			}
		}
	})
}

func (p *planner) recursion(r *recursion) *operator {
	queries := []*query{r.left, r.right}
	sides := []*operator{p.query(r.left, r.left.outputs()), p.query(r.right, r.right.outputs())}
	var rounds int64
	return p.operator(named("Recursion"), func(yield func(int64) bool) {
		seen := p.newKeyTable()
		defer seen.release()
		var key []byte
		for side := 0; side == 0 || len(r.previous) > 0; side = 1 {
			rounds++
			p.registers[r.round.id] = value.Int(rounds)
			var rows [][]value.Value
			columns := queries[side].outputs()
			for count := range sides[side].rows {
				key = p.keyOf(key, columns)
				if _, added := seen.number(key); !r.all && !added {
					continue
				} else if !r.all {
					count = 1
				}
				row := make([]value.Value, len(columns))
				for i, v := range columns {
					row[i] = p.registers[v.id]
					seen.grow(row[i].Size())
				}
				seen.grow(int(min(count, maxRowsHandled)) * 2 * rowOverhead)
				rows = append(rows, slices.Repeat([][]value.Value{row}, int(count))...)
			}
			r.previous = rows
			for _, row := range rows {
				p.setRow(r.vars, row)
				if !yield(1) {
					return
				}
			}
		}
	}, sides...)
}
