package engine

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/topk"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// groups is the state of a plan with GROUP BY or aggregates. A group is known
// by the number of its key, or of its stub, in table.own. A plan with no keys
// always has group 0.
type groups struct {
	partial    *Partial
	env        *agg.Env // the partial's
	table      agg.Interner
	aggregates []aggregate // the plan's, and then rows if it is not one of them
	// rows counts each group's rows, so that Subtract knows when the last has gone.
	rows    *agg.RowCounter
	encoded []agg.Aggregator // the aggregates, with rows first
	ids     []uint32         // scratch for merge
	// inPass is nil unless the plan is a pass over only some of the groups.
	inPass *vector.HashFilter
	// hashFilters has it and those of the aggregates.
	hashFilters []*vector.HashFilter

	// score is nil unless the plan has a ranking.
	score     func(group uint32) float64
	ranking   topk.Ranking
	goal      topk.Threshold // before any group is offered
	indexes   []topk.HeldIndex
	heldBytes int
	pageInput agg.Input // scratch
	omissions topk.Omissions
}

// aggregate is one of the plan's, with its FILTER.
type aggregate struct {
	agg.Aggregator
	filter vector.Predicate
	keeps  vector.Coverage // of the current block
}

func newGroups(p *Partial) *groups {
	g := &groups{partial: p, env: &p.env, table: agg.NewInterner(&p.env, p.plan.Keys...), aggregates: make([]aggregate, len(p.plan.Aggs))}
	if g.keyed() {
		p.env.GroupKeys = &g.table
	}
	for i, call := range p.plan.Aggs {
		g.aggregates[i] = aggregate{Aggregator: agg.New(&p.env, i), filter: vector.CompileFilter(call.Filter)}
		if counter, ok := g.aggregates[i].Aggregator.(*agg.RowCounter); ok && call.Filter == nil && g.rows == nil {
			g.rows = counter
		} else {
			g.encoded = append(g.encoded, g.aggregates[i].Aggregator)
		}
	}
	if pass := p.plan.Pass; pass != nil {
		g.inPass = vector.NewHashFilter(pass.Keys, pass.Seed, p.plan.Keys...)
		g.listHashFilters()
	}
	if g.rows == nil {
		g.rows = new(agg.RowCounter)
		g.aggregates = append(g.aggregates, aggregate{Aggregator: g.rows})
	}
	g.encoded = slices.Insert(g.encoded, 0, agg.Aggregator(g.rows))
	if r, goal, ok := topk.RankingOf(p.plan); ok {
		g.goal = goal
		g.rankBy(r)
	}
	g.grow()
	return g
}

func (g *groups) keyed() bool { return len(g.partial.plan.Keys) > 0 }

func (g *groups) len() int {
	if g.keyed() {
		return g.table.Own.Len()
	}
	return 1
}

func (g *groups) empty() bool {
	return g.len() == 0 && len(g.indexes) == 0 || !g.keyed() && g.rows.Counts[0] == 0
}

// grow gives every aggregate a state for each group.
func (g *groups) grow() {
	for _, a := range g.aggregates {
		a.Grow(g.len())
	}
}

// growCharged is grow for a scan, which may have met thousands of new groups.
func (g *groups) growCharged() bool {
	for i, a := range g.aggregates {
		a.Grow(g.len())
		if !g.chargeAfter(i) {
			return false
		}
	}
	return true
}

// chargeAfter charges now and then in a loop over the aggregates, since hundreds of them
// would together take a node's memory between one chunk's charge and the next.
func (g *groups) chargeAfter(aggregate int) bool {
	const chargeEvery = 16
	return (aggregate+1)%chargeEvery != 0 || g.env.Charge(0)
}

func (g *groups) reset() {
	g.table.Reset()
	g.indexes, g.heldBytes, g.omissions = nil, 0, topk.Omissions{}
	for _, a := range g.aggregates {
		a.Reset()
	}
	g.grow()
}

func (g *groups) Size() int {
	n := g.table.Size() + g.heldBytes + 12*len(g.omissions.Whole)
	for _, a := range g.aggregates {
		n += a.Size()
	}
	return n
}

func (g *groups) scan(s *vector.Scanner, filter vector.Predicate) {
	bound := false
	s.EachChunk(filter, false, func(rows vector.Selection) bool {
		if !bound {
			g.bind(s)
			bound = true
		}
		if g.inPass != nil {
			rows = g.inPass.Keep(s, rows)
		}
		if len(rows) > 0 {
			g.add(s, rows)
		}
		return g.withinPass() && g.env.Charge(0)
	})
	for _, f := range g.hashFilters {
		f.Unbind(s)
	}
}

func (g *groups) bind(s *vector.Scanner) {
	g.table.Bind()
	for _, f := range g.hashFilters {
		f.Bind(s)
	}
	for i := range g.aggregates {
		a := &g.aggregates[i]
		a.keeps = vector.EveryRow
		if a.filter != nil {
			a.keeps = a.filter.Bind(s).Keeps
		}
		a.Bind()
	}
}

func (g *groups) add(s *vector.Scanner, rows vector.Selection) {
	var groupOf *vector.PerRow
	if g.keyed() {
		groupOf = &s.GroupOf
		if !g.table.Number(s, rows, groupOf) {
			return
		}
		s.OneGroup = s.Alike
		s.SetGrouped(rows)
		if !g.growCharged() {
			return
		}
	}
	taken := s.Taken
	for i := range g.aggregates {
		a, passed := &g.aggregates[i], rows
		if a.keeps == vector.SomeRows {
			passed = a.filter.Keep(s, rows)
		}
		if a.keeps != vector.NoRows && len(passed) > 0 && s.Err == nil {
			a.Add(s, passed, groupOf)
		}
		s.Taken = taken
		if !g.chargeAfter(i) {
			return
		}
	}
}

// append leaves out what is in held page indexes only if how is shared.
func (g *groups) append(dst []byte, how agg.Encoding) []byte {
	cut := -1.0
	how.Whole = g.named(how.Ask.Whole)
	if how.Ask.Pruned && g.score != nil {
		how.Only, cut = g.candidates(how.Ask.Share, how.Whole)
	} else if !how.Shared {
		g.openAll()
	}
	if g.keyed() {
		dst = g.table.Append(dst, how)
	}
	for _, a := range g.encoded {
		dst = a.Append(dst, how)
	}
	if how.Pruned {
		dst = g.omissions.Append(dst, how.Groups(g.len()), cut)
	}
	return dst
}

var onlyGroup = []uint32{0}

func (g *groups) merge(in *agg.Input) {
	p, ids := g.partial, onlyGroup
	if g.keyed() {
		g.ids = g.table.Merge(in, g.ids)
		ids = g.ids
	}
	if !g.withinPass() {
		return
	}
	for _, a := range g.encoded {
		// Many groups may be new at once, so charge one aggregate at a time.
		a.Grow(g.len())
		if in.Err() != nil || p.env.Err != nil || len(ids) > vector.BatchKeys && !p.env.Charge(0) {
			return
		}
		a.Merge(in, ids)
	}
	if in.Pruned {
		g.omissions.Merge(in, ids, g.len())
	}
}

func (g *groups) finish(ctx context.Context, out *output) error {
	var among agg.Encoding
	if g.score != nil {
		among.Only = g.contenders(ctx, &out.shape.Asked)
	} else if g.omissions.Parts > 0 {
		return ErrMalformed
	}
	err := g.finishAmong(ctx, out, among.Groups(g.len()))
	if err == nil && g.score == nil && out.cutWarning() != 0 {
		err = g.checkCut(ctx, out)
	}
	return cmp.Or(g.proveAnswer(&out.shape.Asked), err) // An error may come of an unproven value.
}

// checkCut settles whether the groups that were chosen by numbers written as text are those that numbers would choose.
func (g *groups) checkCut(ctx context.Context, out *output) error {
	plan, row := g.partial.plan, g.newRow()
	for id := range uint32(g.len()) {
		row.moveTo(id)
		if plan.Having == nil || row.eval(plan.Having, &out.warnings).Bool() {
			out.warnings |= out.chosen.Against(row.eval(plan.OrderBy[0].Expr, &out.warnings))
		}
		if err := cmp.Or(row.err, out.check(ctx, id, 0)); err != nil {
			return err
		}
	}
	out.cutChecked = true
	return nil
}

// finishAmong works out, for each group, only what HAVING and ORDER BY need, and the
// rest only for the groups that are returned.
func (g *groups) finishAmong(ctx context.Context, out *output, ids iter.Seq[uint32]) error {
	plan := g.partial.plan
	row := g.newRow()
	top := newTopGroups(plan, g.env)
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
		if sorted := plan.CutKey; sorted != nil {
			out.chosen.Add(row.eval(sorted, &out.warnings))
		}
		if row.err != nil {
			return row.err
		}
		out.add(values)
	}
	return nil
}
