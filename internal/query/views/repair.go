package views

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// maxRepairs bounds the repairs under way. Past it, the oldest one's panes are dropped.
	maxRepairs = 16
	// maxRemoved bounds the rows that a repair holds. Past it, panes are built again instead.
	maxRemoved = 1 << 20
	// Subtracting from every view takes a while, and a query can subtract from its own once the
	// rows are found. So up to maxSearches steps search before one subtracts.
	maxSearches = 8
	// One step subtracts from panes of about subtractBytes for each processor, so that the set keeps advancing.
	subtractBytes = 4 << 20
)

// A repair takes the rows that some deletes hid out of the panes that had them. For those that were
// not found in the flow, it searches the blocks of the epoch before the deletes, the newest first, so that
// short windows are right again long before a search of all history is through.
type repair struct {
	repairFront
	base *epoch
	// after is base's snapshots with the deletes, which lie above their positions.
	after []scan.Snapshot
	// times covers all that the deletes can match.
	times sql.Range
	// everywhere has the conditions that were applied in every shard.
	everywhere []*sql.Condition

	// unsearched is by last time, and is taken from its end.
	unsearched []onTime
	// searches counts the steps that have searched since the last that subtracted.
	searches int
	// searchRows is how many rows the next should search, if that is more than sizes says.
	searchRows int64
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
func (r *repairFront) needsSearch(c *contents, p *pane) bool {
	return r.awaits(p) && (r.inFlow == nil || !r.inFlow.wasKept(p.times, c.needs))
}

func (r *removal) spoils(p *pane) bool {
	return slices.ContainsFunc(r.spoiled, func(times sql.Range) bool { return overlap(times, p.span) })
}

func (r *removal) rows() int64 {
	if r.removed != nil {
		return int64(r.removed.Rows)
	}
	return 0
}

// searchedFrom returns the time from which all hidden rows have been found.
func (r *repair) searchedFrom() int64 {
	if len(r.unsearched) == 0 {
		return math.MinInt64
	}
	return r.unsearched[len(r.unsearched)-1].times.Max + 1
}

// awaitedTimes returns a range that covers the panes that await a repair's search.
func (s *state) awaitedTimes(r repairFront) sql.Range {
	times := sql.NoTime
	for _, c := range s.views {
		for _, p := range c.panes {
			if r.needsSearch(c, p) {
				times = hull(times, p.times)
			}
		}
	}
	return times
}

// queueRepair ends an advance that took in deletes.
func (s *step) queueRepair(r *repair) {
	// Rows past the old cutoff went into their panes with the deletes applied.
	within := s.next.awaitedTimes(r.repairFront).Intersect(r.times).Intersect(sql.Range{Min: 0, Max: r.base.cutoff})
	r.unsearched = (&epoch{snapshots: r.base.snapshots}).blocksOver(within) // Panes have outliers too.
	for i := range r.unsearched {
		b := &r.unsearched[i]
		b.times, b.block = b.times.Intersect(within), s.next.epoch.withVector(r.base.snapshots[b.snapshot].Shard, b.block)
	}
	slices.SortFunc(r.unsearched, func(a, b onTime) int { return cmp.Compare(a.times.Max, b.times.Max) })
	s.repairs = append(s.repairs, r)
	if len(s.repairs) <= maxRepairs && !s.repairsCostMoreThanBuilding() {
		return
	}
	for _, d := range s.present() {
		c := s.edit(d.view)
		before := len(c.panes)
		c.panes = slices.DeleteFunc(c.panes, s.repairs[0].awaits)
		s.noteSpoiled(d.view, before-len(c.panes))
	}
	s.repairs, s.next.repairs = slices.Delete(s.repairs, 0, 1), s.next.repairs[1:]
}

// repairsCostMoreThanBuilding reports whether a burst of deletes has left so many passes over
// a long history that one more, which builds the panes again, would be quicker.
func (s *step) repairsCostMoreThanBuilding() bool {
	const passesPerBuild = 4
	var all, longest int64
	for _, r := range s.repairs {
		var rows int64
		for _, b := range r.unsearched {
			rows += int64(b.block.Rows)
		}
		all, longest = all+rows, max(longest, rows)
	}
	return longest >= longGapRows && all > passesPerBuild*longest
}

// withVector returns an earlier epoch's block with the deletion vector that it has in e. A
// delete's vectors are saved just before it comes, so the epoch before it mostly lacks them.
func (e *epoch) withVector(s logtypes.Shard, b *shard.Block) *shard.Block {
	at := e.indexOf(s)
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

func (s *step) noteSpoiled(v *view, panes int) {
	if panes > 0 {
		s.counts.add(PaneSpoiled, panes)
		s.lacking = append(s.lacking, v)
	}
}

// repair searches some more blocks, or else repairs the panes whose rows have all been searched.
func (s *step) repair() error {
	repairs := make([]*repair, len(s.repairs))
	furthestBehind := 0
	for i, r := range s.repairs {
		repairs[i] = new(*r)
		if r.found == nil || repairs[furthestBehind].found != nil && r.searchedFrom() > repairs[furthestBehind].searchedFrom() {
			furthestBehind = i
		}
	}
	var err error
	if next := repairs[furthestBehind]; s.shouldSearch(next) {
		err = s.search(next)
	} else {
		err = s.subtractAll(repairs)
	}
	if err != nil {
		return err
	}
	s.repairs, s.next.repairs = nil, nil
	for _, r := range repairs {
		if s.next.anyAwaits(&r.repairFront) {
			s.repairs, s.next.repairs = append(s.repairs, r), append(s.next.repairs, r.repairFront)
		}
	}
	return nil
}

func (s *step) shouldSearch(r *repair) bool {
	if r.found == nil {
		return true
	}
	small := r.found.rows() < min(maxRemoved, s.rowsAtOnce())/4
	return len(r.unsearched) > 0 && (r.searches == 0 || r.searches < maxSearches && small)
}

func (s *state) anyAwaits(r *repairFront) bool {
	for _, c := range s.views {
		if slices.ContainsFunc(c.panes, r.awaits) {
			return true
		}
	}
	return false
}

// fieldsAwaiting returns the fields of just those views that may hold rows of the parts. Most views have short
// windows, and fetching their fields too from weeks of blocks would take several times as long.
//
// The rows that are found then lack the other fields. No other view will subtract them: a pane that is made
// from now on does not await the repair.
func (s *step) fieldsAwaiting(r *repair, parts []scan.Part) []string {
	times := sql.NoTime
	for _, p := range parts {
		times = hull(times, p.Within)
	}
	var awaiting []demand
	for v, c := range s.next.views {
		if !slices.ContainsFunc(c.panes, func(p *pane) bool { return r.needsSearch(c, p) && overlap(p.times, times) }) {
			continue
		}
		at := slices.IndexFunc(s.demands, func(d demand) bool { return d.view == v })
		if at < 0 {
			return r.base.fields // The view is not active, so its plan is not known, but it may yet become active again.
		}
		awaiting = append(awaiting, s.demands[at])
	}
	return fieldsOf(awaiting)
}

// nextSearchRows sizes a repair's next search by its last. The first is small, for the sake of short windows. Later
// ones grow until other nodes can share them, but stay short, and find no more rows than the repair can hold.
func (s *step) nextSearchRows(rows int64, found []scan.Hidden, took time.Duration) int64 {
	const mostGrowth = 4
	hidden := 1
	for _, h := range found {
		hidden += h.Count
	}
	capacity := float64(min(maxRemoved, s.rowsAtOnce())) / 4
	return int64(float64(rows) * min(mostGrowth, capacity/float64(hidden), float64(bulkStepTime)/float64(took+1)))
}

func (s *step) search(r *repair) error {
	// Panes may have been dropped since the repair began, and their blocks need no search.
	awaited := s.next.awaitedTimes(r.repairFront)
	needless, _ := slices.BinarySearchFunc(r.unsearched, awaited.Min, func(b onTime, t int64) int { return cmp.Compare(b.times.Max, t) })
	r.unsearched = r.unsearched[needless:]
	from, rows := len(r.unsearched), int64(0)
	for from > 0 && rows < max(r.searchRows, s.sizes.searchRows) {
		from--
		rows += int64(r.unsearched[from].block.Rows)
	}
	parts := partsOf(r.unsearched[from:], r.after, sql.AllTime)
	s.noteEffort(parts, 1)
	began := time.Now()
	found, err := s.cfg.NewlyHidden(s.ctx, s.job, parts, s.fieldsAwaiting(r, parts))
	r.searchRows = s.nextSearchRows(rows, found, time.Since(began))
	if err == nil {
		err = s.slot.Acquire(s.ctx)
	}
	if err != nil {
		return err
	}

	var selections []block.Selection
	held, next := 0, removal{everywhere: r.everywhere}
	if r.found != nil {
		next = *r.found
	}
	if t := next.removed; t != nil {
		span := t.RowsBetween(awaited.Min, awaited.Max)
		selections, held = append(selections, block.Selection{Header: t.Header, Columns: t, Rows: rowsOf(span)}), span.Len()
	}
	for i, hidden := range found {
		switch {
		case hidden.Count == 0:
		case hidden.Rows == nil || int64(held+hidden.Count) > min(maxRemoved, s.rowsAtOnce()):
			next.spoiled = append(slices.Clip(next.spoiled), parts[i].Within)
		default:
			selection, err := selectWithin(hidden.Rows, parts[i].Within)
			if err != nil {
				return err
			}
			selections, held = append(selections, selection), held+len(selection.Rows)
		}
	}
	r.unsearched, r.searches = r.unsearched[:from], r.searches+1
	next.from, r.found = r.searchedFrom(), &next
	next.removed, _, err = block.Gather(selections, r.base.fields)
	return err
}

func selectWithin(b *block.Block, within sql.Range) (block.Selection, error) {
	s := block.Selection{Header: b.Header, Columns: b}
	times, err := b.Column(block.TimeColumn)
	for row := 0; err == nil && row < b.Rows; row++ {
		if within.Contains(times.Int(row)) {
			s.Rows = append(s.Rows, uint32(row))
		}
	}
	return s, err
}

// subtractAll repairs the panes of some views whose deleted rows have been found, those of alerts first.
func (s *step) subtractAll(repairs []*repair) error {
	classes := map[*view]int{}
	for _, d := range s.demands {
		classes[d.view] = d.class
	}
	var tasks []viewTask
	left := subtractBytes * int64(s.cfg.CPU.Slots())
	for _, v := range slices.SortedFunc(maps.Keys(s.next.views), func(a, b *view) int { return classes[a] - classes[b] }) {
		c := s.next.views[v]
		// One view with many groups can take seconds, so its panes are shared out between tasks and steps.
		for from, to := 0, 0; from < len(c.panes) && left > 0; from = to {
			var bytes int64
			for ; to < len(c.panes) && bytes < subtractBytes/8; to++ {
				// A pane is repaired for its deletes in their order, since each repair merges the fragments before it.
				p := c.panes[to]
				if first := slices.IndexFunc(repairs, func(r *repair) bool { return r.awaits(p) }); first >= 0 && repairs[first].removalFor(c, p) != nil {
					bytes += p.bytes
				}
			}
			if bytes == 0 {
				break
			}
			c, left = s.edit(v), left-bytes
			own, panes := c, c.panes[from:to]
			tasks = append(tasks, viewTask{v, func(ctx context.Context, sum *engine.Partial) error { return s.repairEach(ctx, own, panes, sum) }})
		}
	}
	if err := s.runAll(tasks, 16*(subtractBytes*int64(s.cfg.CPU.Slots())-left)); err != nil {
		return err
	}
	for _, task := range tasks {
		c := s.next.views[task.view]
		before := len(c.panes)
		c.panes = slices.DeleteFunc(c.panes, func(p *pane) bool { return p == nil })
		s.noteSpoiled(task.view, before-len(c.panes))
	}
	for i := 0; i < len(repairs) && left > 0; i++ {
		repairs[i].searches = 0
	}
	return nil
}

// repairEach replaces some of a view's panes, by nil if they are spoiled.
func (s *step) repairEach(ctx context.Context, c *contents, panes []*pane, sum *engine.Partial) (err error) {
	for i := 0; i < len(panes) && err == nil; i++ {
		was := panes[i]
		panes[i], err = s.next.repaired(ctx, c, c.shared, was, sum)
		if panes[i] != nil && !slices.Equal(panes[i].fragments, was.fragments) {
			s.counts.add(PaneRepaired, 1)
		}
	}
	return err
}

// repaired returns a view's pane without the deleted rows that have been found, or nil if there is no telling what is left.
func (s *state) repaired(ctx context.Context, c *contents, shared *engine.Shared, p *pane, sum *engine.Partial) (*pane, error) {
	for _, r := range s.repairs {
		if !r.awaits(p) {
			continue
		}
		gone := r.removalFor(c, p)
		if gone == nil {
			break
		}
		rest, err := gone.subtractFrom(ctx, r.deletes, shared, p, sum)
		if rest == nil || err != nil {
			return nil, err
		}
		p = new(*rest)
		p.repaired = r.deletes
	}
	return p, nil
}

// subtractFrom returns a pane without the removed rows, or nil if there is no telling what is left.
// deletes is the repair's, and sum an empty partial of shared.
func (r *removal) subtractFrom(ctx context.Context, deletes uint64, shared *engine.Shared, p *pane, sum *engine.Partial) (*pane, error) {
	if r.spoils(p) {
		return nil, nil
	}
	if r.removed == nil {
		return p, nil
	}
	defer sum.Reset()
	if err := sum.Scan(ctx, blockOf(r.removed), p.times); err != nil || sum.Empty() {
		return p, err
	}
	// Rows that came after the deletes may match them too, and must stay.
	older := 0
	for older < len(p.fragments) && p.fragments[older].deletes < deletes {
		older++
	}
	var left []*fragment
	whole, merged := p.fragments[0], p.fragments[:older]
	if older > 1 {
		// The rows may be in any fragment. Of a million groups, only those near the ones that lose rows are merged with the others.
		if untouched, touched, ok := shared.Split(whole.Encoded, sum); ok {
			left, merged = append(left, &fragment{untouched, deletes}), append([]*fragment{{Encoded: touched}}, merged[1:]...)
		}
		var err error
		sum.Reset()
		whole, err = sealBy(ctx, sum, merged, 0, sum.EncodeQuickly)
		if err == nil {
			err = sum.Scan(ctx, blockOf(r.removed), p.times)
		}
		if err != nil {
			return nil, err
		}
	}
	rest, known := shared.Subtract(whole.Encoded, sum, r.everywhere, p.span)
	if !known {
		return nil, nil
	}
	next := *p
	next.history = p.history.with(PaneRepaired)
	next.setFragments(slices.Concat(left, []*fragment{{rest, deletes}}, p.fragments[older:])...)
	return &next, nil
}

// repairPanes does for one reading's stale panes what a step has yet to, and has those scanned that it can't.
func (r *reading) repairPanes(ctx context.Context, job *scan.Job, z *sizes) error {
	if !slices.ContainsFunc(r.panes, r.state.stale) {
		return nil
	}
	slot := job.CPU.Slot()
	defer slot.Release()
	if err := slot.Acquire(ctx); err != nil {
		return err
	}
	shared := r.contents.shared.For(engine.Counted(job.Plan))
	sum := shared.NewPartial(job.Memory)
	defer sum.Release()
	var panes []*pane
	var gaps []sql.Range
	for _, p := range r.panes {
		times, err := p.times.Intersect(job.Plan.Range), slot.Yield(ctx)
		if err == nil {
			p, err = r.state.repaired(slot.Polite(ctx), r.contents, shared, p, sum)
		}
		switch last := len(gaps) - 1; {
		case err != nil:
			return err
		case p != nil:
			panes = append(panes, p)
		case last >= 0 && gaps[last].Max == times.Min-1:
			gaps[last].Max = times.Max
		default:
			gaps = append(gaps, times)
		}
	}
	r.panes = panes
	r.addGaps(gaps, z)
	return nil
}
