package state

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A repair takes the rows that some deletes hid out of the panes that had them. It is immutable. For the rows that
// were not found in the flow, it searches the blocks of the epoch before the deletes. It takes the newest first, so that
// short windows are right again long before a search of all history is through.
type repair struct {
	// deletes is the epoch's count once it had taken them in.
	deletes uint64
	// inFlow, which may be nil, was found in the flow. found is nil until the search of blocks has begun.
	inFlow, found *removal
	base          *Epoch
	// after is base's snapshots with the deletes, which lie above their positions.
	after []scan.Snapshot
	// everywhere has the conditions that were applied in every shard.
	everywhere []*sql.Condition
	// unsearched is by last time, and is taken from its end.
	unsearched []meta.Block
	// searches is as in meta.Repair.
	searches int
}

// awaits reports whether a pane may hold the repair's rows.
func (r *repair) awaits(p *pane) bool {
	return p.repaired < r.deletes && len(p.fragments) > 0 && p.fragments[0].deletes < r.deletes
}

// removalFor returns one that has all of the rows which a pane of a view must lose, or nil.
func (r *repair) removalFor(c *contents, p *pane) *removal {
	switch {
	case r.inFlow != nil && r.inFlow.wasKept(p.times, c.needs):
		return r.inFlow
	case r.found != nil && p.times.Min >= r.found.from:
		return r.found
	}
	return nil
}

// stale reports whether a pane may still hold rows that a delete has hidden.
func (s *State) stale(p *pane) bool {
	return slices.ContainsFunc(s.repairs, func(r *repair) bool { return r.awaits(p) })
}

// repairable reports whether all rows that deletes have hidden in a pane have been found.
func (s *State) repairable(c *contents, p *pane) bool {
	return !slices.ContainsFunc(s.repairs, func(r *repair) bool {
		if !r.awaits(p) {
			return false
		}
		gone := r.removalFor(c, p)
		return gone == nil || gone.spoils(p)
	})
}

// A removal is what a repair has found. It is immutable.
type removal struct {
	// from is the time from which it has all hidden rows that any pane still holds.
	from int64
	// kept takes its place if they were found in the flow. It has the closed segments that were searched.
	kept []keptRange
	// removed has them, or is nil. spoiled has the times of those that were too many to hold.
	removed    *block.Table
	spoiled    []sql.Range
	everywhere []*sql.Condition
}

type keptRange struct {
	times sql.Range
	fieldsHad
}

// wasKept reports whether all of some times were searched in the flow, in rows with some fields.
func (r *removal) wasKept(times sql.Range, need fieldsNeeded) bool {
	first := sort.Search(len(r.kept), func(i int) bool { return r.kept[i].times.Max >= times.Min })
	for _, k := range r.kept[first:] {
		if k.times.Min > times.Min || !k.meet(need) {
			return false
		}
		if k.times.Max >= times.Max {
			return true
		}
		times.Min = k.times.Max + 1
	}
	return false
}

// needsSearch reports whether a view's pane awaits rows that must be found in blocks.
func (r *repair) needsSearch(c *contents, p *pane) bool {
	return r.awaits(p) && (r.inFlow == nil || !r.inFlow.wasKept(p.times, c.needs))
}

func (r *removal) spoils(p *pane) bool {
	return slices.ContainsFunc(r.spoiled, func(times sql.Range) bool { return grid.Overlap(times, p.span) })
}

// awaitedTimes returns a range that covers the panes that await a repair's search.
func (s *State) awaitedTimes(r *repair) sql.Range {
	times := sql.NoTime
	for _, c := range s.views {
		for _, p := range c.panes {
			if r.needsSearch(c, p) {
				times = grid.Hull(times, p.times)
			}
		}
	}
	return times
}

// beginRepair makes all panes stale that have rows.
func (a *Advance) beginRepair(d *deletion, inFlow *removal) {
	base := a.delta.old
	r := &repair{deletes: a.deletes, inFlow: inFlow, base: base, after: a.delta.after, everywhere: d.everywhere}
	// Rows past the old cutoff go into their panes with the deletes applied.
	within := a.awaitedTimes(r).Intersect(d.times).Intersect(sql.Range{Min: 0, Max: base.cutoff})
	r.unsearched = WholeBlocks(base.snapshots, within) // Panes have outliers too.
	for i := range r.unsearched {
		b := &r.unsearched[i]
		b.Times, b.Block = b.Times.Intersect(within), a.withVector(base.snapshots[b.Snapshot].Shard, b.Block)
	}
	slices.SortFunc(r.unsearched, func(a, b meta.Block) int { return cmp.Compare(a.Times.Max, b.Times.Max) })
	a.repairs = append(slices.Clip(a.repairs), r)
}

// withVector returns an earlier epoch's block with the deletion vector that it has in e. A
// delete's vectors are saved just before it comes, so the epoch before it mostly lacks them.
func (e *Epoch) withVector(s logtypes.Shard, b *shard.Block) *shard.Block {
	at := e.IndexOf(s)
	if at < 0 {
		return b
	}
	now := e.snapshots[at].Block(b.ID)
	if now == nil || now.Vector == b.Vector {
		return b
	}
	with := *b
	with.Vector = now.Vector
	return &with
}

// searchedFrom returns the time from which all hidden rows have been found.
func (r *repair) searchedFrom() int64 {
	if len(r.unsearched) == 0 {
		return math.MinInt64
	}
	return r.unsearched[len(r.unsearched)-1].Times.Max + 1
}

// IsRepairing reports whether any repair is under way. A nil state has none.
func (s *State) IsRepairing() bool { return s != nil && len(s.repairs) > 0 }

// DescribeRepairs lists the repairs under way, oldest first.
func (s *State) DescribeRepairs() []meta.Repair {
	all := make([]meta.Repair, len(s.repairs))
	for i, r := range s.repairs {
		all[i] = meta.Repair{ID: r.deletes, Begun: r.found != nil, SearchedFrom: r.searchedFrom(), Searches: r.searches}
		for _, b := range r.unsearched {
			all[i].RowsLeft += int64(b.Block.Rows)
		}
		if r.found != nil && r.found.removed != nil {
			all[i].RowsFound = int64(r.found.removed.Rows)
		}
	}
	return all
}

// AbandonRepair ends the oldest repair by dropping the panes that await it.
func (d *Draft) AbandonRepair() {
	if len(d.repairs) == 0 {
		d.refuse()
		return
	}
	for v := range d.views {
		d.spoil(v, d.repairs[0].awaits)
	}
	d.repairs = slices.Clone(d.repairs[1:])
}

// spoil drops some of a view's panes.
func (d *Draft) spoil(v ViewID, spoiled func(*pane) bool) {
	if !slices.ContainsFunc(d.views[v].panes, spoiled) {
		return
	}
	c := d.edit(v)
	before := len(c.panes)
	c.panes, d.Spoiled = slices.DeleteFunc(c.panes, spoiled), append(d.Spoiled, v)
	d.Counts.Add(tally.PaneSpoiled, before-len(c.panes))
}

// endRepairs drops those that no pane awaits.
func (d *Draft) endRepairs() {
	d.repairs = slices.DeleteFunc(slices.Clone(d.repairs), func(r *repair) bool {
		for _, c := range d.views {
			if slices.ContainsFunc(c.panes, r.awaits) {
				return false
			}
		}
		return true
	})
}

// fieldsAwaiting returns the fields of just those views that may hold rows of the parts. Most views have short
// windows, and fetching their fields too from weeks of blocks would take several times as long.
//
// The rows that are found then lack the other fields. No other view will subtract them: a pane that is made
// from now on does not await the repair.
func (d *Draft) fieldsAwaiting(r *repair, parts []scan.Part) (fields []string) {
	times := sql.NoTime
	for _, p := range parts {
		times = grid.Hull(times, p.Within)
	}
	for _, c := range d.views {
		if slices.ContainsFunc(c.panes, func(p *pane) bool { return r.needsSearch(c, p) && grid.Overlap(p.times, times) }) {
			fields = append(fields, c.needs.fields...)
		}
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}

// A Search orders the next blocks of a repair to be searched for deleted rows.
type Search struct {
	// Repair is an index into DescribeRepairs.
	Repair int
	// Rows is about how many rows to search, and at least one block is. Panes are dropped instead once more than MostHeld are found.
	Rows, MostHeld int64
	// Find is scan.Scanner.NewlyHidden.
	Find func(parts []scan.Part, fields []string) ([]scan.Hidden, error)
}

// Search returns how many rows it has searched.
func (d *Draft) Search(order Search) (rows int64, err error) {
	if order.Repair < 0 || order.Repair >= len(d.repairs) {
		d.refuse()
		return 0, nil
	}
	r := new(*d.repairs[order.Repair])
	// Panes may have been dropped since the repair began, and their blocks need no search.
	awaited := d.awaitedTimes(r)
	r.unsearched = r.unsearched[sort.Search(len(r.unsearched), func(i int) bool { return r.unsearched[i].Times.Max >= awaited.Min }):]
	from := len(r.unsearched)
	for from > 0 && rows < max(order.Rows, 1) {
		from--
		rows += int64(r.unsearched[from].Block.Rows)
	}
	parts := PartsOf(r.unsearched[from:], r.after, sql.AllTime)
	found, err := order.Find(parts, d.fieldsAwaiting(r, parts))
	if err != nil {
		return 0, err
	}

	var selections []block.Selection
	held, next := 0, removal{everywhere: r.everywhere}
	if r.found != nil {
		next = *r.found
	}
	if t := next.removed; t != nil {
		span := t.RowsBetween(awaited.Min, awaited.Max)
		selections, held = append(selections, block.Selection{Header: t.Header, Columns: t, Rows: allRows(span)}), span.Len()
	}
	for i, hidden := range found {
		switch {
		case hidden.Count == 0:
		case hidden.Rows == nil || int64(held+hidden.Count) > order.MostHeld:
			next.spoiled = append(slices.Clip(next.spoiled), parts[i].Within)
		default:
			selection, err := SelectWithin(hidden.Rows, parts[i].Within)
			if err != nil {
				return 0, err
			}
			selections, held = append(selections, selection), held+len(selection.Rows)
		}
	}
	r.unsearched, r.searches = r.unsearched[:from], r.searches+1
	next.from, r.found = r.searchedFrom(), &next
	next.removed, _, err = block.Gather(selections, r.base.fields)
	d.repairs = slices.Clone(d.repairs)
	d.repairs[order.Repair] = r
	d.endRepairs()
	return rows, err
}

// SelectWithin selects a block's rows in a range of times.
func SelectWithin(b *block.Block, within sql.Range) (block.Selection, error) {
	s := block.Selection{Header: b.Header, Columns: b}
	times, err := b.Column(block.TimeColumn)
	for row := 0; err == nil && row < b.Rows; row++ {
		if within.Contains(times.Int(row)) {
			s.Rows = append(s.Rows, uint32(row))
		}
	}
	return s, err
}
