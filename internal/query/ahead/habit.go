package ahead

import (
	"math"
	"math/bits"
	"time"

	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// A query that was seen once, and reaches the present, is assumed to return
	// after firstGuess. That spares an alert's second run a minute of rows.
	firstGuess = time.Minute
	// A query is kept up for patience, or for two periods and a half if that is
	// longer. It is remembered for longest, which is thus the longest period.
	patience = 75 * time.Second
	longest  = 16 * time.Minute
	// The last preparations for a query begin between leastLead and lead before it
	// is due. The later, the fewer rows come after them.
	leastLead = 400 * time.Millisecond
	lead      = 2 * time.Second
	// leastSlack is how far off even a punctual query's window is allowed to be.
	leastSlack = 100 * time.Millisecond
	// A query that comes as often as frequent meets the same fresh blocks several
	// times. One that costs heavy would be slow to scan them even once.
	frequent = 4 * time.Second
	heavy    = 20 * time.Millisecond
)

// habitKey is shared by the runs of one repeating query.
type habitKey struct {
	fingerprint sql.Fingerprint
	widthBits   int
}

func keyOf(plan *sql.Plan) habitKey {
	end := plan.Range.Max
	if end == math.MaxInt64 {
		end = plan.Now
	}
	if plan.Range.Min <= 0 {
		return habitKey{plan.Fingerprint, -1}
	}
	return habitKey{plan.Fingerprint, bits.Len64(uint64(max(end-plan.Range.Min, 0)))}
}

// rhythm is what the past runs of a query say about the next. It is a guess,
// and a wrong one wastes work and nothing else.
type rhythm struct {
	plan *sql.Plan // of the last run
	last time.Time
	// period is zero until there have been two runs.
	period time.Duration
	// step is how far each end of the window moves in a period.
	step sql.Range
	// jitter is about the most by which periods have lately differed.
	jitter time.Duration
}

// observe takes in a run.
func (r *rhythm) observe(plan *sql.Plan, now time.Time) {
	if r.plan != nil {
		if plan.Now <= r.plan.Now {
			return // Another try of the same query, or one that was overtaken.
		}
		period := min(time.Duration(plan.Now-r.plan.Now), longest)
		if r.period > 0 {
			r.jitter = max((period - r.period).Abs(), r.jitter*3/4)
		}
		r.period = period
		r.step = sql.Range{Min: moved(r.plan.Range.Min, plan.Range.Min), Max: moved(r.plan.Range.Max, plan.Range.Max)}
	}
	r.plan, r.last = plan, now
}

// bounded reports whether an end of a window is an event's time, and so may move.
func bounded(t int64) bool { return t > 0 && t < math.MaxInt64-int64(1000*24*time.Hour) }

func moved(from, to int64) int64 {
	if !bounded(from) || !bounded(to) {
		return 0
	}
	return min(max(to-from, 0), int64(longest))
}

// alive reports whether the query is still expected.
func (r *rhythm) alive(now time.Time) bool {
	if r.period == 0 && r.plan.Range.Max < r.plan.Now-int64(firstGuess) {
		return false
	}
	return r.recent(r.last, now)
}

// recent reports whether a run at that time is reason to expect another.
func (r *rhythm) recent(run, now time.Time) bool { return now.Sub(run) < max(patience, r.period*5/2) }

// due is when the run after the last should come.
func (r *rhythm) due() time.Time {
	if r.period == 0 {
		return r.last.Add(firstGuess)
	}
	return r.last.Add(r.period)
}

// soon reports whether it is time for the last preparations for that run, if they take so long.
func (r *rhythm) soon(now time.Time, taking time.Duration) bool {
	left := r.due().Sub(now)
	return r.period > 0 && left > 0 && left <= min(leastLead+2*(taking+r.jitter), lead, r.period*2/3)
}

// next returns the plan of the first run that is not overdue, and how it moves.
func (r *rhythm) next(now time.Time) (next *sql.Plan, stride, slack int64) {
	plan, step, runs := *r.plan, r.step, int64(1)
	if r.period > 0 {
		const most = 1 << 12 // keeps the products in range
		runs += min(max(int64((now.Sub(r.last)-lead)/r.period), 0), most)
	} else if bounded(plan.Range.Max) {
		step.Max = int64(patience)
	}
	plan.Range.Min += runs * step.Min
	plan.Range.Max += runs * step.Max
	slack = min(int64(leastSlack+2*r.jitter), max(step.Min, step.Max))
	if r.period < frequent {
		slack = max(step.Min, step.Max) // Such queries are often of several people, and so irregular.
	}
	return &plan, step.Min, slack
}
