package policy

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// repairTurn is how long repairs go on before further deletes are taken in, so
	// that a steady stream of deletes does not leave every pane stale all the time.
	repairTurn = 250 * time.Millisecond
	// starvedTidying is how much less often views are tidied on a starved node. Nobody waits for that.
	starvedTidying = 8
	// After the rush of rules, sets go back to their upkeep over rushSpread. On a busy node they wait for up to longestRush.
	rushSpread, longestRush = 4 * time.Second, 12 * time.Second

	// maxRepairs bounds the repairs under way. Past it, the oldest one's panes are dropped.
	maxRepairs = 16
	// Subtracting from every view takes a while, and a query can subtract from its own once the
	// rows are found. So up to maxSearches steps search before one subtracts.
	maxSearches = 8
	// One step subtracts from panes of about subtractBytes for each processor, so that the set keeps advancing.
	subtractBytes = 4 << 20
	// A shard that joins a set with more rows than maxJoinSteps can read has the set start afresh.
	maxJoinSteps = 16
)

// rushLeft returns how much longer upkeep of a phase should give way to the rules that are due at the start of each minute.
func (z *Limits) rushLeft(phase float64, at Moment) time.Duration {
	lasts := z.rushLasts
	if lasts > 0 && at.CPU >= Busy {
		lasts = longestRush
	}
	if lasts > 0 {
		lasts += time.Duration(phase * float64(rushSpread))
	}
	return max(lasts-at.Now.Sub(at.Now.Truncate(assumedPeriod)), 0)
}

// A Backlog is what has come since a set's epoch.
type Backlog struct {
	Rows    int64
	Deletes bool
	// Scanned sums the meta.ReadingCost.Backlog of the queries that have been served meanwhile.
	Scanned int64
}

// IsDue reports whether an advance of so many views is worth its fixed cost, which queries have then spent on scanning the backlog.
func (z *Limits) IsDue(b Backlog, views int) bool {
	const viewsPerBlock, fixedBlocks = 128, 12
	return b.Deletes || b.Rows >= z.advanceRows || b.Scanned >= int64(views/viewsPerBlock+fixedBlocks)
}

// Idle is how long a set with nothing to do sleeps.
func (z *Limits) Idle() time.Duration { return z.advanceEvery / 4 }

// MayJoin reports whether a shard with so many rows is worth taking into a set, rather than starting afresh.
func (z *Limits) MayJoin(rows int64) bool { return rows <= maxJoinSteps*z.stepRows }

// A Status is what a set that has an epoch could do next.
type Status struct {
	// Urgent says that a query or a builder waits for an advance, or that the backlog IsDue.
	Urgent bool
	// Guarded says that a careful builder's step is under way, which must end in the epoch that it began in.
	Guarded bool
	// Repairing and Tidying say that such work has been begun.
	Repairing, Tidying bool
	// Filling says that the builds of the set's first alerts wait for its backfills.
	Filling bool
	Flow    func() meta.Flow
	// Gaps is state.Epoch.GapsInFlow.
	Gaps func(r sql.Range, generation int) []sql.Range
	Room func() Room
}

// A StepKind is what a set does next.
type StepKind int

// The kinds of step.
const (
	Rest StepKind = iota
	Advance
	Repair
	Tidy
)

// A Step is an order for a set's goroutine.
type Step struct {
	Kind StepKind
	// AdvanceHeld says that an advance waits for a careful builder.
	AdvanceHeld bool
	// Backfill has some of Lacked read into the flow, beside the steps.
	Backfill bool
	Lacked   sql.Range
}

// NextStep implements Policy.
func (z *Limits) NextStep(s Status, p *Pace, at Moment) Step {
	since := at.Now.Sub(p.advanced)
	due := (s.Urgent || since >= z.advanceEvery) && (!s.Repairing || since >= repairTurn)
	next := Step{AdvanceHeld: due && s.Guarded}
	tidyEvery := z.tidyEvery
	if at.CPU >= Starved {
		tidyEvery *= starvedTidying
	}
	switch untidy := at.Now.Sub(p.tidied); {
	case due && !s.Guarded:
		next.Kind = Advance
	case s.Repairing:
		next.Kind = Repair
	case z.rushLeft(p.phase, at) > 0 && untidy < 2*tidyEvery:
	case s.Tidying:
		next.Kind = Tidy
	case untidy >= tidyEvery:
		next.Kind, p.tidied = Tidy, at.Now
	case !s.Guarded:
		next.Lacked = z.lackedRows(s, p, at)
		next.Backfill = !next.Lacked.Empty()
	}
	return next
}

// A RepairOrder is the next step of a set's repairs.
type RepairOrder struct {
	// Abandon drops the panes that await the oldest repair. Otherwise Search is the index of the repair
	// to search more blocks for, or is negative to subtract from so many Bytes of panes.
	Abandon bool
	Search  int
	Bytes   int64
}

// Repair implements Policy. There must be at least one repair.
func (z *Limits) Repair(all []meta.Repair, room Room) RepairOrder {
	// A burst of deletes can leave so many passes over a long history that one more, which builds the panes again, is quicker.
	const passesPerBuild = 4
	var rows, longest int64
	behind := 0
	for i, r := range all {
		rows, longest = rows+r.RowsLeft, max(longest, r.RowsLeft)
		if !r.Begun || all[behind].Begun && r.SearchedFrom > all[behind].SearchedFrom {
			behind = i
		}
	}
	order := RepairOrder{Abandon: len(all) > maxRepairs || longest >= longGapRows && rows > passesPerBuild*longest, Search: behind}
	r := all[behind]
	small := r.RowsFound < z.DeletedRows(room.StepBytes)/4
	if r.Begun && (r.RowsLeft == 0 || r.Searches > 0 && (r.Searches >= maxSearches || !small)) {
		order.Search, order.Bytes = -1, subtractBytes*int64(room.Slots)
	}
	return order
}

// NextSearchRows sizes a repair's next search by its last. The first has SearchRows, for the sake of short windows. Later
// ones grow until other nodes can share them, but stay short, and find no more rows than the repair can hold.
func (z *Limits) NextSearchRows(searched, found int64, took time.Duration, room Room) int64 {
	const mostGrowth = 4
	capacity := float64(z.DeletedRows(room.StepBytes)) / 4
	return int64(float64(searched) * min(mostGrowth, capacity/float64(found+1), float64(bulkStepTime)/float64(took+1)))
}

// A view outlives the queries that it was made for, and a plan can take seconds over each row. So a step counts the work of each view's
// expressions, in a sql.Meter's units of a nanosecond at worst. Unlike time, that does not grow when the node is short of processors.
const (
	// A task reports its work in lots of UnitsPerReport. UnitsPerRow count as one row of its step's work.
	UnitsPerReport, UnitsPerRow = 1 << 24, 16
	// RowsPerTask take as long as setting out on a task.
	RowsPerTask = 256
)

// IsWasted reports whether a view whose queries were cancelled or timed out has taken too much of a step that has read so many rows.
// Most patterns take a small part of what they count for, so the step must also have computed for long.
// An ordinary plan is thus built even if a scan would take too long.
func IsWasted(units, rows int64, computed time.Duration) bool {
	const mostUnits, mostTime, perRow = 1 << 28, 250 * time.Millisecond, 2 * time.Microsecond
	return units > mostUnits && computed > mostTime+time.Duration(rows)*perRow
}

// AreOverdue reports whether the views of a step's unfinished tasks should be dropped. They hold up the set's other views, and
// the collection of its blocks. Tasks get longer if they have mostly waited for processors, as their views would only be built again.
func AreOverdue(took time.Duration, computed func() time.Duration) bool {
	const most = 30 * time.Second
	return took > most && (computed() > most/2 || took > MaxLag)
}

// SlowsAdvance reports whether a view that took so long has alone made an advance slow. Every query of the dataset has more to
// scan meanwhile.
func SlowsAdvance(view, advance, computed time.Duration) bool {
	const slow = 5 * time.Second
	return view > slow && view > advance/2 && computed > slow/2
}

// A field that is new to a flow has its open segments and fresh blocks read again, with all fields. That takes as long as
// dozens of an alert's scans, and a cold node meets a new field every second. So it takes them in batches, ever further apart.
// Until then a view that reads one is left out of all steps, and its query scans.

// A Widening says when a set's flow may next take in new fields.
type Widening struct {
	Due    time.Time
	inARow int
}

// IsDue reports whether it may now.
func (w *Widening) IsDue(now time.Time) bool { return !now.Before(w.Due) }

// IsPutOff reports whether it may not before a query would stop waiting.
func (w *Widening) IsPutOff(now time.Time) bool { return !w.IsDue(now.Add(leastWait)) }

// Widened follows an advance that has taken in new fields, and used so much processor time.
func (z *Limits) Widened(w *Widening, used time.Duration, now time.Time) {
	// The next batch waits for firstGap times the processor time that this one took, and twice as long after each further one.
	// A batch that took under one part in cheapShare of longestGap counts for nothing.
	const firstGap, gapDoublings, cheapShare = 8, 5, 4000
	if used < z.longestGap/cheapShare {
		return
	}
	if now.Sub(w.Due) > z.longestGap {
		w.inARow = 0
	}
	// One or two may come of a dashboard that has just been opened, whose panels should not wait.
	if w.inARow > 0 {
		w.Due = now.Add(min(used*firstGap<<min(w.inARow-1, gapDoublings), z.longestGap))
	} else {
		w.Due = now
	}
	w.inARow++
}
