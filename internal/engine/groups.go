package engine

import (
	"cmp"
	"context"
	"iter"
	"slices"
)

// groups is the state of a plan with GROUP BY or aggregates. A group is known
// by the number of its key, or of its stub, in table.own. A plan with no keys
// always has group 0.
type groups struct {
	partial    *Partial
	table      interner
	aggregates []aggregate // the plan's, and then rows if it is not one of them
	// rows counts each group's rows, so that Without knows when the last has gone.
	rows    *rowCounter
	encoded []aggregator // the aggregates, with rows first
	ids     []uint32     // scratch for merge

	// score is nil unless the plan has a ranking.
	score     func(group uint32) float64
	ranking   ranking
	goal      bar // before any group is offered
	books     []heldBook
	heldBytes int
	pageInput input // scratch
	omissions omissions
	doubts    doubts
}

// aggregate is one of the plan's, with its FILTER.
type aggregate struct {
	aggregator
	filter predicate
	keeps  share // of the current block
}

func newGroups(p *Partial) *groups {
	g := &groups{partial: p, table: newInterner(p, p.plan.Keys...), aggregates: make([]aggregate, len(p.plan.Aggs))}
	for i, agg := range p.plan.Aggs {
		g.aggregates[i] = aggregate{aggregator: newAggregator(p, agg), filter: compileFilter(agg.Filter)}
		if counter, ok := g.aggregates[i].aggregator.(*rowCounter); ok && agg.Filter == nil && g.rows == nil {
			g.rows = counter
		} else {
			g.encoded = append(g.encoded, g.aggregates[i].aggregator)
		}
	}
	if g.rows == nil {
		g.rows = new(rowCounter)
		g.aggregates = append(g.aggregates, aggregate{aggregator: g.rows})
	}
	g.encoded = slices.Insert(g.encoded, 0, aggregator(g.rows))
	if r, goal, ok := rankingOf(p.plan); ok {
		g.goal = goal
		g.rankBy(r)
	}
	g.grow()
	return g
}

func (g *groups) keyed() bool { return len(g.partial.plan.Keys) > 0 }

func (g *groups) len() int {
	if g.keyed() {
		return g.table.own.len()
	}
	return 1
}

func (g *groups) empty() bool {
	return g.len() == 0 && len(g.books) == 0 || !g.keyed() && g.rows.counts[0] == 0
}

// grow gives every aggregate a state for each group.
func (g *groups) grow() {
	for _, a := range g.aggregates {
		a.grow(g.len())
	}
}

func (g *groups) reset() {
	g.table.reset()
	g.books, g.heldBytes, g.omissions = nil, 0, omissions{}
	for _, a := range g.aggregates {
		a.reset()
	}
	g.grow()
}

func (g *groups) size() int {
	n := g.table.size() + g.heldBytes + 12*len(g.omissions.whole)
	for _, a := range g.aggregates {
		n += a.size()
	}
	return n
}

func (g *groups) scan(s *scanner, filter predicate) {
	bound := false
	s.each(filter, false, func(rows selection) bool {
		if !bound {
			g.bind(s)
			bound = true
		}
		g.add(s, rows)
		return g.partial.charge(0)
	})
}

func (g *groups) bind(s *scanner) {
	g.table.bind()
	for i := range g.aggregates {
		a := &g.aggregates[i]
		if a.keeps = everyRow; a.filter != nil {
			a.keeps = a.filter.bind(s).keeps
		}
		a.bind()
	}
}

func (g *groups) add(s *scanner, rows selection) {
	var groupOf *perRow
	if g.keyed() {
		groupOf = &s.groupOf
		if !g.table.number(s, rows, groupOf) {
			return
		}
		s.oneGroup = s.alike
		g.grow()
	}
	taken := s.taken
	for i := range g.aggregates {
		a, passed := &g.aggregates[i], rows
		if a.keeps == someRows {
			passed = a.filter.keep(s, rows)
		}
		if a.keeps != noRows && len(passed) > 0 && s.err == nil {
			a.add(s, passed, groupOf)
		}
		s.taken = taken
	}
}

// append leaves out what is in held books only if how is shared.
func (g *groups) append(dst []byte, how encoding) []byte {
	cut := -1.0
	if how.whole = g.named(how.ask.Whole); how.ask.Abridged && g.score != nil {
		how.only, cut = g.leaders(how.ask.Share, how.whole)
	} else if !how.shared {
		g.openAll()
	}
	if g.keyed() {
		dst = g.table.append(dst, how)
	}
	for _, a := range g.encoded {
		dst = a.append(dst, how)
	}
	if how.abridged {
		dst = g.omissions.append(dst, how.groups(g.len()), cut)
	}
	return dst
}

var onlyGroup = []uint32{0}

func (g *groups) merge(in *input) {
	p, ids := g.partial, onlyGroup
	if g.keyed() {
		g.ids = g.table.merge(in, g.ids)
		ids = g.ids
	}
	for _, a := range g.encoded {
		// Many groups may be new at once, so charge one aggregate at a time.
		if a.grow(g.len()); in.Err() != nil || p.err != nil || len(ids) > batchKeys && !p.charge(0) {
			return
		}
		a.merge(in, ids)
	}
	if in.abridged {
		g.omissions.merge(in, ids, g.len())
	}
}

func (g *groups) finish(ctx context.Context, out *output) error {
	var among encoding
	if g.score != nil {
		among.only = g.contenders(ctx, &out.shape.Asked)
	} else if g.omissions.parts > 0 {
		return ErrMalformed
	}
	err := g.finishAmong(ctx, out, among.groups(g.len()))
	return cmp.Or(g.doubt(&out.shape.Asked), err) // An error may come of a doubtful value.
}

// finishAmong works out, for each group, only what HAVING and ORDER BY need, and the
// rest only for the groups that are returned.
func (g *groups) finishAmong(ctx context.Context, out *output, ids iter.Seq[uint32]) error {
	plan := g.partial.plan
	row := g.newRow()
	top := newTopGroups(plan)
	step := uint32(0)
	for id := range ids {
		if err := out.check(ctx, step, top.size()); err != nil {
			return err
		}
		step++
		if plan.Having == nil && top.hopeless(g, id, &out.warnings) {
			continue
		}
		row.moveTo(id)
		if plan.Having == nil || row.eval(plan.Having, &out.warnings).Bool() {
			top.offer(&row, &out.warnings)
		}
		if row.err != nil {
			return row.err
		}
	}
	for i, ranked := range top.sorted() {
		if err := out.check(ctx, uint32(i), top.size()); err != nil || out.full() {
			return err
		}
		if out.skip() {
			continue
		}
		row.moveTo(ranked.group)
		values := out.newRow(len(plan.Columns))
		for c, column := range plan.Columns {
			values[c] = row.eval(column.Expr, &out.warnings)
		}
		if row.err != nil {
			return row.err
		}
		out.add(values)
	}
	return nil
}
