package policy

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file learns from a query's runs when it will come again, and over which times.

const (
	// A view is maintained for minLife after its query last came, or for two and a half periods if that is longer.
	// A query is remembered for longestPeriod.
	minLife, longestPeriod = 75 * time.Second, 16 * time.Minute
	// assumedPeriod stands in until a query has come twice. It is that of most rules.
	assumedPeriod = time.Minute
	// A query that a standby has not heard of for standbyLife has most likely stopped, and gets no view on a takeover.
	standbyLife = 10 * time.Minute
	// These are the longest ShortWindow and MediumWindow.
	shortWindow, mediumWindow = 10 * value.Minute, 2 * value.Hour
)

// A Length is a class of windows.
type Length int

// Alerts have short windows, most panels medium ones, and panels over days or weeks long ones.
const (
	ShortWindow Length = iota
	MediumWindow
	LongWindow
)

// LengthOf classes a window by its part that is past.
func LengthOf(window sql.Range, now int64) Length {
	switch past := grid.Past(window, now); {
	case past.Max-past.Min <= shortWindow:
		return ShortWindow
	case past.Max-past.Min <= mediumWindow:
		return MediumWindow
	}
	return LongWindow
}

// A View is the demand for one plan over one window as it slides, and what that costs.
type View struct {
	// Window and Now are those of the latest run, and Seen is when that came.
	Window sql.Range
	Now    int64
	Seen   time.Time
	// Period is zero until there have been two runs. Stride is how far the window has lately moved at once.
	Period time.Duration
	Stride int64
	// Bucket is the width of the narrowest buckets of time that the plan groups by.
	Bucket int64
	// Keys is a hash of what a panel groups by, and KeepsValues says that an aggregate of it keeps every value. Admit sets them.
	Keys        uint64
	KeepsValues bool
	// KeyValues counts the values that the node has seen of its only key. It is set only for a build.
	KeyValues int
	// Runs counts the runs since the query last paused for longer than its view would live.
	Runs int
	// Opened is when a query last asked for the view to be made here. It is zero for a view that was taken over.
	Opened time.Time
	// Scan is the work of a plain scan, or zero if that is unknown. Upkeep is the view's share of its set's steps since the last run.
	Scan, Upkeep int64

	// Active is set while the view is maintained, and Cold from then until its first build has ended.
	Active, Cold bool
	// ForRule is set once a query has come with the priority of alerts. Awaited says that a query is under way.
	ForRule, Awaited bool
	// Summarized is set while summaries serve the query, and NeedsNone while they do so about as cheaply as a view would.
	Summarized, NeedsNone bool
	// Swept is set once a build has left remnants for its slices.
	Swept bool
}

// NewView is for a query's first run, which Note must be told of too.
func NewView(plan *sql.Plan) View {
	return View{Window: plan.Range, Now: plan.Now, Bucket: bucketOf(plan), Runs: 1}
}

// describe notes what a build of the view will cost, and may share with others.
func (v *View) describe(plan *sql.Plan) {
	v.Keys = xxh3.HashString(fmt.Sprint(plan.Keys))
	v.KeepsValues = slices.ContainsFunc(plan.Aggs, func(a *sql.Agg) bool {
		return slices.Contains([]sql.AggFunc{sql.AggCountDistinct, sql.AggPercentileDisc, sql.AggPercentileCont, sql.AggMode, sql.AggCollect}, cmp.Or(a.Of, a.Func))
	})
}

// Matches reports whether a plan's window is likely the view's, a while later.
func (v *View) Matches(plan *sql.Plan) bool {
	was, is := grid.Past(v.Window, v.Now), grid.Past(plan.Range, plan.Now)
	near := func(a, b, tolerance int64) bool { return max(a, b)-min(a, b) <= tolerance }
	width := is.Max - is.Min
	drift := max(width/2, value.Minute)
	sameWidth := was.Min == is.Min || near(was.Max-was.Min, width, width/32+value.Minute)
	return sameWidth && (near(was.Max, is.Max, drift) || near(v.Now-was.Max, plan.Now-is.Max, drift))
}

// Note takes in a run. Another try of one query has the same now(), and is no further run.
func (v *View) Note(plan *sql.Plan, at Moment) {
	if plan.Now > v.Now {
		v.Runs++
		if v.isOverdue(v.grace(at), at.Now) {
			v.Runs = 1
		}
		// Several people may watch one panel, and the longest pause is what counts.
		v.Period = min(max(at.Now.Sub(v.Seen), v.Period*3/4, time.Millisecond), longestPeriod)
		if plan.Range.Min > 0 && v.Window.Min > 0 {
			v.Stride = min(max(plan.Range.Min-v.Window.Min, v.Stride/4*3), value.Day)
		}
		v.Window, v.Now = plan.Range, plan.Now
	}
	v.Seen = at.Now
}

// isOverdue reports whether the query has missed two runs, and has not come for at least grace.
func (v *View) isOverdue(grace time.Duration, now time.Time) bool {
	return now.Sub(v.Seen) > max(grace, v.Period*5/2)
}

// Lapse says what has ended because the query has stopped coming: its maintenance, its place on standby, or all memory of it.
func (v *View) Lapse(now time.Time) (maintenance, standby, memory bool) {
	return v.isOverdue(minLife, now), v.isOverdue(standbyLife, now), v.isOverdue(longestPeriod, now)
}

// HasPaused reports whether a set's queries, which last came at one time, count as a new run of them at another.
func HasPaused(last, now time.Time) bool { return now.Sub(last) > minLife }

// Slide moves a window that reached the present to where it most likely is by now.
func (v *View) Slide(now time.Time) {
	passed := int64(max(now.Sub(v.Seen), 0))
	v.Seen = now
	if v.Window.Max < v.Now-value.Minute {
		return
	}
	if v.Window.Min > 0 {
		v.Window.Min = grid.Later(v.Window.Min, passed)
	}
	v.Window.Max, v.Now = grid.Later(v.Window.Max, passed), grid.Later(v.Now, passed)
}

// Length classes the view's window.
func (v *View) Length() Length { return LengthOf(v.Window, v.Now) }

// reach is how far before now the window starts, or the end of time if it has no start.
func (v *View) reach() int64 {
	if v.Window.Min <= 0 {
		return math.MaxInt64
	}
	return max(v.Now-v.Window.Min, 0)
}

// IsAlert reports whether the window is short and recent, and so worth keeping the rows of.
func (v *View) IsAlert() bool {
	return v.Length() == ShortWindow && v.reach() <= shortWindow+value.Minute
}

func (v *View) period() int64 { return int64(cmp.Or(v.Period, assumedPeriod)) }

// nextStride is how far the window may move before the next run.
func (v *View) nextStride() int64 { return max(v.Stride, v.period()) }

// CanHaveView reports whether a plan is an aggregation over some of the past. A search of whole events gets no view either.
// It would have all of its set's steps load every string, while a plain scan can skip blocks by their words.
func CanHaveView(plan *sql.Plan) bool {
	return plan.Grouped && !grid.Past(plan.Range, plan.Now).Empty() && !meta.SearchesEvents(plan.Fields)
}

// LooksLikeAlert reports whether a query is expected to repeat at first sight, whatever else comes.
func LooksLikeAlert(plan *sql.Plan) bool { return CanHaveView(plan) && slides(plan, shortWindow) }

// slides reports whether a plan's window reaches the present, is at most so wide, and is all that it says of time.
func slides(plan *sql.Plan, widest int64) bool {
	past := grid.Past(plan.Range, plan.Now)
	// A condition on time that is not part of the window has most likely another constant each time.
	readsTime := func(e *sql.Expr) bool {
		return e != nil && slices.ContainsFunc(e.Slots, func(slot int) bool { return plan.Fields[slot] == sql.TimeField })
	}
	return past.Max-past.Min <= widest && plan.Now-past.Max <= value.Minute && !readsTime(plan.Filter) &&
		!slices.ContainsFunc(plan.Aggs, func(a *sql.Agg) bool { return readsTime(a.Filter) })
}

// An extent is the times that a view should have panes for.
type extent struct {
	sql.Range
	// edgeUntil is how far the window's start, or retention, will soon have moved. It is below Min if neither cuts into the view.
	edgeUntil int64
	// live says that the view goes on to the cutoff.
	live bool
}

func (v *View) extentIn(site Site) extent {
	x := extent{Range: sql.Range{Min: max(v.Window.Min, 0), Max: site.Cutoff}, edgeUntil: math.MinInt64}
	stride := v.nextStride()
	if site.Floor > x.Min {
		x.Min, stride = site.Floor, max(stride, value.Minute, int64(site.Retention/100))
	}
	if x.Min > 0 {
		x.edgeUntil = grid.Later(x.Min, 2*stride)
	}
	x.live = v.Window.Max >= site.Cutoff-max(shortWindow, 3*v.nextStride())
	if !x.live {
		x.Max = v.Window.Max + 2*v.nextStride()
	}
	return x
}

// Folds implements Policy. It reports whether a view should get a pane for each segment that closes.
func (*Limits) Folds(v *View, site Site) bool { return v.extentIn(site).live }
