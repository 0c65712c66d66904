package bind

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// Layout gives expressions their slots and warning bits. Both are numbered in
// the order met, so scans with the same Fingerprint have the same numbers.
type Layout struct {
	Fields []string
	Sites  []sql.WarningSite
	placed map[*sql.Expr]int
	// forDelete leaves out the assertions, since a stored delete must never be refused.
	forDelete bool
	// Identity has each node in the order met, and for one that was met before, its number.
	Identity []byte
}

func (l *Layout) Warning(s sql.WarningSite) sql.Warnings {
	if len(l.Sites) < sql.MaxSites {
		l.Sites = append(l.Sites, s)
	} else if sql.Refuses(s) {
		l.Sites[sql.MaxSites-1] = s // The bit that is shared must refuse if any of its places does.
	}
	return 1 << (len(l.Sites) - 1)
}

// slotOf gives a field one slot, even if casts have made several nodes for it.
func (l *Layout) slotOf(field string) int {
	slot := slices.Index(l.Fields, field)
	if slot < 0 {
		slot, l.Fields = len(l.Fields), append(l.Fields, field)
	}
	return slot
}

// Place fills in Slot, Slots and Warn throughout e, which may be nil.
func (l *Layout) Place(e *sql.Expr) {
	if e == nil {
		return
	}
	l.Identity = binary.AppendUvarint(l.Identity, uint64(l.placed[e]))
	if l.placed[e] > 0 {
		return
	}
	l.Identity = binary.AppendUvarint(e.AppendIdentity(l.Identity), uint64(len(e.Args)))
	if l.placed == nil {
		l.placed = map[*sql.Expr]int{}
	}
	l.placed[e] = len(l.placed) + 1
	if e.IsConst() {
		return
	}
	if !l.forDelete {
		e.AssertWellFormed()
	}
	if e.IsCall(sql.SearchEvent) {
		panic(errSearchAboveScan)
	}
	if e.IsCall(EventFunction) {
		panic(errEventAboveScan)
	}
	if e.Op == sql.OpSlot {
		if e.Source == nil {
			e.Slot = l.slotOf(e.Name)
		}
		e.Slots = []int{e.Slot}
		return
	}
	for _, arg := range e.Args {
		l.Place(arg)
		e.Slots = append(e.Slots, arg.Slots...)
	}
	slices.Sort(e.Slots)
	e.Slots = slices.Clone(slices.Compact(e.Slots))
	if (e.Op == sql.OpIn || e.Op == sql.OpByType || e.Op > sql.OpNot) && !e.Lenient {
		e.Warn = l.Warning(e)
	}
}

// placeApart lays out an expression that a function evaluates over a row of its own, and returns that function's Captures.
func placeApart(inner *sql.Expr) string {
	var l Layout
	l.Place(inner)
	return string(l.Identity)
}

// OverRows returns a copy of e that reads keys and aggregates from the scan's
// rows, and adds those aggregates to the plan. over holds the copies made so far.
func (b *builder) OverRows(e *sql.Expr, plan *sql.Plan, over map[*sql.Expr]*sql.Expr) *sql.Expr {
	if e.IsConst() {
		return e
	}
	if known := over[e]; known != nil {
		return known
	}
	made := *e
	switch {
	case e.Redeclares != nil:
		made = *b.OverRows(e.Redeclares, plan, over)
		made.Declared = e.Declared
	case e.Op == sql.OpSlot:
		derived, _ := sql.DerivedOf(e.Name)
		b.Fail("the field %q must appear in GROUP BY or be used in an aggregate", cmp.Or(derived.Argument, e.Name))
	case e.Op == sql.OpAggregate:
		made = sql.Expr{Op: sql.OpSlot, Type: e.Type, Declared: e.Declared, Slot: len(plan.Keys) + len(plan.Aggs), Source: e.Agg, ByBytes: e.ByBytes}
		plan.Aggs = append(plan.Aggs, e.Agg)
		made = *b.shownOverRows(new(made), e)
	default:
		made.Args = make([]*sql.Expr, len(e.Args))
		for i, arg := range e.Args {
			made.Args[i] = b.OverRows(arg, plan, over)
		}
		made = *b.shownOverRows(new(made), e)
	}
	over[e] = &made
	return &made
}
