package alert

import (
	"math"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// A rule whose window is at least its period misses no event that is saved within half a window of its own time.
// So each answer has a reach: the latest now() that the next may have. An evaluation that comes later than that is made
// as of the reach, and the next follows at once. Only a rule that has said unknown passes over a stretch.

// maxSlack is how far an evaluation's now() may trail the time, and still count as on time.
const maxSlack = time.Second

// watchdogTakes is how long after a rule has become unknown an ingest node has recorded that.
const watchdogTakes = 7 * time.Second

// A reach is zero for a rule that has no window as long as its period.
type reach struct {
	// until is the reach itself. stride is how far that would be from the answer's now(), had the answer been on time.
	until  logtypes.Time
	stride time.Duration
	// now and read are the answer's, as reachOf takes them.
	now, read logtypes.Time
	// onTime has the positions of the last answer that was for no gap, if there was one.
	onTime []rules.ShardPosition
}

// reachOf takes an answer for some now(), which has all that was saved by some time.
func (s *schedule) reachOf(answer *query.Answer, now, read logtypes.Time) reach {
	r := reach{until: math.MaxInt64, stride: math.MaxInt64, now: now, read: read}
	for _, w := range answer.Windows {
		for _, times := range w.Ranges {
			start, end := logtypes.Time(times.Min), logtypes.Time(times.Max)
			width, back := time.Duration(min(end, now)-start).Round(time.Millisecond), time.Duration(now-start)
			if start > 0 && width >= s.every {
				r.until = min(r.until, min(end, read.Add(-width/2)).Add(back))
				r.stride = min(r.stride, (back - max(time.Duration(now-min(end, now)), width/2)).Round(time.Millisecond))
			}
		}
	}
	if r.stride == math.MaxInt64 {
		return reach{}
	}
	return r
}

// needsHalves reports whether the rule must run twice in each period.
func (r *reach) needsHalves(every time.Duration) bool {
	return r != nil && r.stride != 0 && r.stride < every
}

// nextNow returns the now() for an evaluation at some time, given one up to which other evaluators have left no gap.
// If it is behind, the evaluation is for a gap.
func (r *reach) nextNow(at, covered logtypes.Time) (now logtypes.Time, isBehind bool) {
	if r == nil || r.stride == 0 {
		return at, false
	}
	now = min(at, max(r.until, covered.Add(r.stride)))
	return now, time.Duration(at-now) > min(r.stride/10, maxSlack)
}

// clearOf returns the now() for a gap's evaluation, in place of one at which an outage held the rule. Events that get their time of
// arrival would be missing there. An answer as of the outage's start has its whole window by now, so its reach mostly passes the hold.
func (r *reach) clearOf(s *schedule, o outage, now, covered logtypes.Time) (_ logtypes.Time, ok bool) {
	if now <= o.From || s.isPromQL() || s.heldBy(o, now) == nil {
		return now, true
	}
	isTried := r.now >= o.From && s.heldBy(o, r.read) == nil && r.read > o.Until
	return min(now, max(o.From, r.now, covered)), !isTried && covered <= max(r.now, o.From.Add(intakeLasts))
}

// coveredUntil returns the now() of the last answer that the log or another evaluator vouches for, at some time. It needs r.mu.
func (r *runner) coveredUntil(s *schedule, peers peerStatus, at logtypes.Time) logtypes.Time {
	// A longer gap has been called unknown. To evaluate a stretch again does no harm, since it changed nothing the first time.
	covered := max(unlessMisdated(r.rule.Now, at), unlessMisdated(r.rule.DefinedAt, at), at.Add(-s.unknownAfter()-watchdogTakes))
	if peers.covered.IsZero() || r.latest != nil && peers.covered.Before(r.answered) {
		return covered // any word of the rule is this runner's own
	}
	c := r.directory.evaluator.clock
	t := c.now().Add(time.Millisecond - time.Since(peers.coveredFor(r.id, s.every, c))) // the two clocks are read a moment apart
	return max(covered, t.Add(-sinceDue(r.id, s.every, t)))
}

// leavesGap reports whether an answer for some time would.
func (r *reach) leavesGap(at, covered logtypes.Time) bool {
	now, _ := r.nextNow(at, covered)
	return now < at
}

// noteGap has the next evaluation go by a stride.
func (r *runner) noteGap(s *schedule, first *reach) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.schedule == s {
		r.reach = first
	}
	return errGapFound
}
