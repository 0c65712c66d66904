package sql

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// layout gives expressions their slots and warning bits. Both are numbered in
// the order met, so scans with the same Fingerprint have the same numbers.
type layout struct {
	fields []string
	sites  []site
	placed map[*Expr]bool
}

func (l *layout) warning(s site) Warnings {
	if len(l.sites) < maxSites {
		l.sites = append(l.sites, s)
	}
	return 1 << (len(l.sites) - 1)
}

// place fills in Slot, Slots and Warn throughout e, which may be nil.
func (l *layout) place(e *Expr) {
	if e == nil || e.isConst() || l.placed[e] {
		return
	}
	if l.placed == nil {
		l.placed = map[*Expr]bool{}
	}
	l.placed[e] = true
	if e.Op == OpSlot {
		if e.source == nil {
			e.Slot, l.fields = len(l.fields), append(l.fields, e.Name)
		}
		e.Slots = []int{e.Slot}
		return
	}
	for _, arg := range e.Args {
		l.place(arg)
		e.Slots = append(e.Slots, arg.Slots...)
	}
	slices.Sort(e.Slots)
	e.Slots = slices.Clone(slices.Compact(e.Slots))
	if e.Op == OpIn || e.Op > OpNot {
		e.Warn = l.warning(e)
	}
}

// finish splits the plan's expressions into the scan part and the result part.
func (p *planner) finish() *Plan {
	out := p.out // a copy, so that the plan does not keep the planner alive
	var results []**Expr
	if out.Having != nil {
		results = append(results, &out.Having)
	}
	for i := range out.Columns {
		if out.Columns[i].Expr != nil {
			results = append(results, &out.Columns[i].Expr)
		}
	}
	for i := range out.OrderBy {
		results = append(results, &out.OrderBy[i].Expr)
	}

	// An expression may be counted here as a key, a column and a sort key.
	weight, over := 0, map[*Expr]*Expr{}
	for i, key := range out.Keys {
		weight += key.weight
		if !key.isConst() {
			over[key] = &Expr{Op: OpSlot, Type: key.Type, Slot: i, source: key}
		}
	}
	for _, e := range results {
		if weight += (*e).weight; weight > 3*maxWeight {
			p.fail("the query's expressions are too large")
		}
		*e = p.overRows(*e, &out, over)
	}

	var l layout
	l.place(out.Filter)
	for _, key := range out.Keys {
		l.place(key)
	}
	for _, agg := range out.Aggs {
		l.place(agg.Arg)
		l.place(agg.Filter)
		agg.Warn = l.warning(agg)
	}
	for _, e := range results {
		l.place(*e)
	}
	out.Fields, out.sites, out.Fingerprint = l.fields, l.sites, fingerprint(&out)
	return &out
}

// overRows returns a copy of e that reads keys and aggregates from the scan's
// rows, and adds those aggregates to the plan. over holds the copies made so far.
func (b *builder) overRows(e *Expr, plan *Plan, over map[*Expr]*Expr) *Expr {
	if e.isConst() {
		return e
	}
	if known := over[e]; known != nil {
		return known
	}
	made := *e
	switch e.Op {
	case OpSlot:
		b.fail("the field %q must appear in GROUP BY or be used in an aggregate", e.Name)
	case opAggregate:
		made = Expr{Op: OpSlot, Type: e.Type, Slot: len(plan.Keys) + len(plan.Aggs), source: e.agg}
		plan.Aggs = append(plan.Aggs, e.agg)
	default:
		made.Args = make([]*Expr, len(e.Args))
		for i, arg := range e.Args {
			made.Args[i] = b.overRows(arg, plan, over)
		}
	}
	over[e] = &made
	return &made
}

func fingerprint(p *Plan) Fingerprint {
	text := fmt.Appendf(make([]byte, 0, 512), "grouped %t star %t\n", p.Grouped, p.Star)
	if p.Filter != nil {
		text = fmt.Appendln(text, "where", p.Filter)
	}
	for _, key := range p.Keys {
		text = fmt.Appendln(text, "key", key)
	}
	for _, agg := range p.Aggs {
		text = fmt.Appendln(text, "aggregate", agg)
	}
	if !p.Grouped {
		text = fmt.Appendln(text, "rows", p.Distinct, p.Offset, p.Limit)
		for _, c := range p.Columns {
			if c.Expr == nil {
				text = fmt.Appendln(text, "star")
			} else {
				text = fmt.Appendln(text, "column", c.Expr)
			}
		}
		for _, key := range p.OrderBy {
			text = fmt.Appendln(text, "order", key.Expr, key.Desc, key.NullsFirst)
		}
	}
	return sha256.Sum256(text)
}
