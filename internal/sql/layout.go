package sql

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

// layout gives expressions their slots and warning bits. Both are numbered in
// the order met, so scans with the same Fingerprint have the same numbers.
type layout struct {
	fields []string
	sites  []site
	placed map[*Expr]bool
	// reused has the warning bit of each node that was met again. Two nodes that differ
	// only in their declared types have one String but two bits, so Strings can't tell.
	reused []byte
	// operands has the types of numbers, which decide how they are computed with. Strings lack those too.
	operands []byte
}

func (l *layout) warning(s site) Warnings {
	if len(l.sites) < maxSites {
		l.sites = append(l.sites, s)
	} else if refuses(s) {
		l.sites[maxSites-1] = s // The bit that is shared must refuse if any of its places does.
	}
	return 1 << (len(l.sites) - 1)
}

// slotOf gives a field one slot, even if casts have made several nodes for it.
func (l *layout) slotOf(field string) int {
	slot := slices.Index(l.fields, field)
	if slot < 0 {
		slot, l.fields = len(l.fields), append(l.fields, field)
	}
	return slot
}

// place fills in Slot, Slots and Warn throughout e, which may be nil.
func (l *layout) place(e *Expr) {
	if e == nil || e.isConst() {
		return
	}
	if l.placed[e] {
		if e.Op != OpSlot {
			l.reused = append(l.reused, byte(len(l.sites)), byte(bits.Len64(uint64(e.Warn))))
		}
		return
	}
	if l.placed == nil {
		l.placed = map[*Expr]bool{}
	}
	l.placed[e] = true
	if e.isCall(SearchEvent) {
		panic(errSearchAboveScan)
	}
	if e.Op == OpSlot {
		if e.source == nil {
			e.Slot = l.slotOf(e.Name)
		}
		e.Slots = []int{e.Slot}
		return
	}
	for _, arg := range e.Args {
		l.place(arg)
		e.Slots = append(e.Slots, arg.Slots...)
		if arg.Type == tNumber {
			l.operands = append(l.operands, byte(arg.Declared.Kind), byte(arg.Value.Kind()))
		}
	}
	if e.Type == tNumber {
		l.operands = append(l.operands, byte(e.Declared.Kind))
	}
	slices.Sort(e.Slots)
	e.Slots = slices.Clone(slices.Compact(e.Slots))
	if e.Op == OpIn || e.Op == OpByType || e.Op > OpNot {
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
			if out.Distinct {
				out.BadKey = cmp.Or(out.BadKey, p.quotientRefusal(out.Columns[i].Expr))
				out.Columns[i].Expr = p.beforeGrouping(out.Columns[i].Expr)
			}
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
			over[key] = &Expr{Op: OpSlot, Type: key.Type, Declared: key.Declared, Slot: i, source: key}
		}
	}
	if out.Grouped {
		p.noMembersOfKeys(out.Keys, over)
		for i, key := range out.Keys {
			out.BadKey = cmp.Or(out.BadKey, p.quotientRefusal(key))
			out.Keys[i] = p.canonical(key)
			if out.Keys[i] != key && (out.Keys[i].fn != canonicalNumber || key.mayHavePlaces()) {
				// Of the equal values in a group, the least is shown.
				shown := key
				if !mayBeNumber(key) {
					shown = p.declareAs(key, Undeclared)
				}
				least := *p.overRows(p.aggregated(AggMin, shown, nil), &out, over)
				least.Declared = key.Declared
				over[key] = &least
			}
		}
	}
	for _, e := range results {
		weight += (*e).weight
		if weight > 3*maxWeight {
			p.fail("the query's expressions are too large")
		}
		*e = p.overRows(*e, &out, over)
	}

	if slices.ContainsFunc(out.Columns, func(c Column) bool { return c.Expr != nil && c.Expr.Declared.HasReals() }) {
		p.warnOfText(RealWarning)
	}
	out.SortedFields = sortedFields(&out)
	out.textWarnings, out.zoneUses, out.Bytes = p.textWarnings, p.zoneUses, p.spent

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
	inScan := l
	for _, e := range results {
		l.place(*e)
	}
	out.Fields, out.sites, out.Fingerprint = l.fields, l.sites, fingerprint(&out, inScan.reused, inScan.operands)
	if p.readsZones { // Another build may have other rules, and must not take this one's saved results.
		out.Fingerprint = sha256.Sum256(append(out.Fingerprint[:], zone.Digest()...))
	}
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
	switch {
	case e.redeclares != nil:
		made = *b.overRows(e.redeclares, plan, over)
		made.Declared = e.Declared
	case e.Op == OpSlot:
		derived, _ := DerivedOf(e.Name)
		b.fail("the field %q must appear in GROUP BY or be used in an aggregate", cmp.Or(derived.Argument, e.Name))
	case e.Op == opAggregate:
		made = Expr{Op: OpSlot, Type: e.Type, Declared: e.Declared, Slot: len(plan.Keys) + len(plan.Aggs), source: e.agg}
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

func fingerprint(p *Plan, reused, operands []byte) Fingerprint {
	text := fmt.Appendf(make([]byte, 0, 512), "dialect %d grouped %t star %t reused %x\n", CurrentDialect, p.Grouped, p.Star, reused)
	if len(operands) > 0 {
		text = fmt.Appendf(text, "operands %x\n", operands)
	}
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
