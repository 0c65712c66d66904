package views

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// A query that would wait for its build until it timed out holds its tenant's place meanwhile, and learns late that it
// must ask again. So on a busy node it is refused as soon as the pace of its set's builds shows that. The build goes on.

const (
	// A query is judged as it begins to wait, and once more after judgeAfter, when a build that began with it has shown its pace.
	judgeAfter = time.Second
	// A pace starts with creditRows, so that a build which has only just begun does not seem to stand still.
	creditRows = 1 << 22
	// Half of a pace's past is forgotten whenever it reaches paceSpan.
	paceSpan = 10 * time.Second
	// A build is taken to get speedUp times as fast, as others end.
	speedUp = 2
	// An advance leaves the next one more rows the longer it takes. The two are taken to need advanceFactor times its age.
	advanceFactor = 3
	// No query begins to wait for a first build among maxWaiters. Alerts may among twice as many.
	maxWaiters = 1024
)

// buildPace is how fast a builder has got through rows since it last had nothing to build in a turn, its waits included. It needs set.mu.
type buildPace struct {
	turn  int
	since time.Time // zero while it is idle
	rows  int64
}

// noteDue is told each time which turn is due, or -1.
func (p *buildPace) noteDue(turn int, now time.Time) {
	switch took := now.Sub(p.since); {
	case turn < 0:
		*p = buildPace{}
	case p.since.IsZero() || turn != p.turn:
		*p = buildPace{turn: turn, since: now, rows: creditRows}
	case took > paceSpan:
		p.since, p.rows = now.Add(-took/2), p.rows/2
	}
}

// timeFor returns how long the builder will take over so many rows in a turn, or zero if nothing tells. It needs set.mu.
func (b *builder) timeFor(rows int64, turn int, now time.Time) time.Duration {
	if b.pace.since.IsZero() || turn < b.pace.turn {
		return 0
	}
	read := b.pace.rows
	if b.step != nil {
		read += b.step.rowsRead.Load()
	}
	const never = float64(1 << 62)
	return time.Duration(min(float64(now.Sub(b.pace.since))*float64(rows)/float64(max(read, 1)), never))
}

// isHopeless reports whether the query should be refused rather than wait for steps over so many rows.
// One of a few is not, since it may scan for itself. Nor is a rule's by a forecast, as it would only be run again.
func (w *waiter) isHopeless(ctx context.Context, n news, rows int64) bool {
	m, most := w.set.manager, int32(maxWaiters)
	if w.job.CPU.Priority() == admit.Alert {
		most *= 2
	}
	switch waiters := m.waiters.Load(); {
	case rows < smallScan || waiters <= fewWaiters:
		return false
	case n.cold && waiters > most:
		return true
	}
	deadline, limited := ctx.Deadline()
	misses := func(rows int64) bool { return w.forecast(n, rows, time.Now()) > time.Until(deadline) }
	return limited && !w.job.ForRule && misses(rows) && !m.hasTimeToSpare() && misses(min(rows, w.unsavedRows()))
}

// forecast returns how much longer the query will have to wait.
func (w *waiter) forecast(n news, rows int64, now time.Time) (wait time.Duration) {
	w.set.mu.Lock()
	defer w.set.mu.Unlock()
	mt := n.maintainer
	if mt.advancing && (w.awaited == newEpoch || mt.current() == nil || mt.current().lacksFieldsOf(w.view)) {
		wait = advanceFactor * now.Sub(mt.advanceBegan)
	}
	if turn := w.view.turn(now); n.cold || w.awaited == buildEnd {
		wait += mt.builders[laneOf(turn)].timeFor(rows, turn, now) / speedUp
	}
	if w.view.class() == 0 { // It may get a place to scan first.
		return min(wait, time.Duration(mt.scanTook.Load()*int64(mt.waiters.Load())/int64(cap(mt.scanning))))
	}
	return wait
}

// unsavedRows is about how many of the window's rows no slice has. A build reads only those.
func (q *query) unsavedRows() int64 {
	m, plan := q.set.manager, q.job.Plan
	var found saved
	if in := m.sizes.seriesOf((&view{window: plan.Range, now: plan.Now}).reach()); in != nil {
		found = m.savedOf(q.set.dataset, q.snapshots, resultOf(plan, in))
	}
	window := pastOf(plan.Range, plan.Now)
	return recipeFor(q.snapshots, (&epoch{snapshots: q.snapshots}).blocksOver(window), found, window).scannedRows
}
