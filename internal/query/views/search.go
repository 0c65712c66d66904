package views

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file finds repairs' rows in blocks. A burst of deletes leaves many repairs, and they read each block once for all.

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

// search reads the next blocks of one repair, and those of the others that reach as late. all is oldest first.
func (s *step) search(lead *repair, all []*repair) error {
	most, until := max(lead.searchRows, s.sizes.searchRows), int64(math.MaxInt64)
	first := s.takeUnsearched(lead, most, math.MinInt64)
	if len(first) > 0 {
		until = first[0].Within.Max
	}
	var fields []string
	var joint jointSearch
	wanted := make([][]scan.Part, len(all))
	for i, r := range all {
		wanted[i] = first
		if r != lead {
			wanted[i] = s.takeUnsearched(r, most, until)
		}
		if len(wanted[i]) > 0 {
			joint.add(wanted[i])
			fields = append(fields, s.fieldsAwaiting(r, wanted[i])...)
		}
	}
	s.counts.add(SearchShared, joint.shared)
	s.noteEffort(joint.parts, 1)
	slices.Sort(fields)
	began := time.Now()
	found, err := s.cfg.NewlyHidden(s.ctx, s.job, joint.parts, slices.Compact(fields))
	searchRows := s.nextSearchRows(joint.rows, found, time.Since(began))
	if err == nil {
		err = s.slot.Acquire(s.ctx)
	}
	for i, r := range all {
		if err == nil && (r == lead || len(wanted[i]) > 0) {
			r.searchRows, err = searchRows, s.noteFound(r, wanted[i], func(p scan.Part) scan.Hidden { return found[joint.places[keyOfPart(p)]] })
		}
	}
	return err
}

// takeUnsearched takes about so many rows of a repair's latest blocks, of those that reach a time.
func (s *step) takeUnsearched(r *repair, most, until int64) []scan.Part {
	if r.searchedFrom() <= until {
		return nil
	}
	// Panes may have been dropped since the repair began, and their blocks need no search.
	awaited := s.next.awaitedTimes(r.repairFront)
	needless, _ := slices.BinarySearchFunc(r.unsearched, awaited.Min, func(b onTime, t int64) int { return cmp.Compare(b.times.Max, t) })
	left := r.unsearched[needless:]
	var taken []onTime
	for rows := int64(0); len(left) > 0 && rows < most && left[len(left)-1].times.Max >= until; left = left[:len(left)-1] {
		if b := left[len(left)-1]; b.times.Min <= awaited.Max {
			taken, rows = append(taken, b), rows+int64(b.block.Rows)
		}
	}
	if len(taken) > 0 || until == math.MinInt64 { // Otherwise noteFound does not follow.
		r.unsearched = left
	}
	slices.Reverse(taken)
	return partsOf(taken, r.after, sql.AllTime)
}

// A jointSearch has a part for each block, whose snapshot has the position of the first repair that wants it and the deletes of the last.
type jointSearch struct {
	parts     []scan.Part
	rows      int64
	shared    int
	places    map[blockKey]int
	snapshots map[[2]*scan.Snapshot]*scan.Snapshot
}

func keyOfPart(p scan.Part) blockKey { return blockKey{p.Snapshot.Shard, p.Block.ID} }

// add takes the parts of a later repair than those before.
func (j *jointSearch) add(parts []scan.Part) {
	if j.places == nil {
		j.places, j.snapshots = map[blockKey]int{}, map[[2]*scan.Snapshot]*scan.Snapshot{}
	}
	for _, p := range parts {
		at, known := j.places[keyOfPart(p)]
		if !known {
			j.places[keyOfPart(p)] = len(j.parts)
			j.parts, j.rows = append(j.parts, p), j.rows+int64(p.Block.Rows)
			continue
		}
		j.shared++
		both := [2]*scan.Snapshot{j.parts[at].Snapshot, p.Snapshot}
		if j.snapshots[both] == nil {
			j.snapshots[both] = new(*p.Snapshot)
			j.snapshots[both].Position = both[0].Position
		}
		j.parts[at] = scan.Part{Snapshot: j.snapshots[both], Block: p.Block, Within: hull(j.parts[at].Within, p.Within)}
	}
}

// noteFound gives a repair the rows of some parts that it has taken.
func (s *step) noteFound(r *repair, parts []scan.Part, foundIn func(scan.Part) scan.Hidden) (err error) {
	var selections []block.Selection
	held, next := 0, removal{everywhere: r.everywhere}
	if r.found != nil {
		next = *r.found
	}
	if t := next.removed; t != nil {
		awaited := s.next.awaitedTimes(r.repairFront)
		span := t.RowsBetween(awaited.Min, awaited.Max)
		selections, held = append(selections, block.Selection{Header: t.Header, Columns: t, Rows: rowsOf(span)}), span.Len()
	}
	for _, p := range parts {
		var own block.Selection
		hidden := foundIn(p)
		if hidden.Rows != nil {
			own, err = selectOwn(hidden, p)
		}
		switch {
		case err != nil:
			return err
		case hidden.Rows == nil && hidden.Count > 0 || int64(held+len(own.Rows)) > min(maxRemoved, s.rowsAtOnce()):
			next.spoiled = append(slices.Clip(next.spoiled), p.Within)
		case len(own.Rows) > 0:
			selections, held = append(selections, own), held+len(own.Rows)
		}
	}
	next.from, r.found, r.searches = r.searchedFrom(), &next, r.searches+1
	if len(next.spoiled) > 0 { // The rest of those panes' blocks need no search.
		s.spoil(func(c *contents, p *pane) bool { return r.needsSearch(c, p) && next.spoils(p) })
	}
	next.removed, _, err = block.Gather(selections, r.base.fields)
	return err
}

// selectOwn returns the rows that are in a part's times, and that were hidden by a delete which its snapshot has above its position.
func selectOwn(h scan.Hidden, p scan.Part) (block.Selection, error) {
	s, last := block.Selection{Header: h.Rows.Header, Columns: h.Rows}, p.Snapshot.Position
	if n := len(p.Snapshot.Deletes); n > 0 {
		last = p.Snapshot.Deletes[n-1].Position
	}
	times, err := h.Rows.Column(block.TimeColumn)
	for row := 0; err == nil && row < h.Rows.Rows; row++ {
		if by := h.By[row]; by > p.Snapshot.Position && by <= last && p.Within.Contains(times.Int(row)) {
			s.Rows = append(s.Rows, uint32(row))
		}
	}
	return s, err
}
