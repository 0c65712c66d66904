package views

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file finds views by watching queries. All of it is guesswork, and a wrong
// guess wastes work and nothing else.

const (
	// A view is maintained for minLife after its query last came, or for two and a
	// half periods if that is longer. A query is remembered for longestPeriod.
	minLife       = 75 * time.Second
	longestPeriod = 16 * time.Minute
	// assumedPeriod stands in until a query has come twice.
	assumedPeriod = time.Minute
	// A query over at most alertWindow up to the present gets a view the first time
	// that it comes, and its view is built before others.
	alertWindow = 10 * value.Minute
	panelWindow = 2 * value.Hour
	// A query that a standby has not heard of for standbyLife has most likely stopped, and gets no view on a takeover.
	standbyLife = 10 * time.Minute
	// A view that was dropped stays so for firstBan, and twice as long each further time.
	firstBan = time.Minute
)

// A view is one plan over one window as it slides. Its fields need its set's lock.
type view struct {
	// plan is that of the latest run. It is nil until there is reason to maintain the view.
	plan   *sql.Plan
	window sql.Range
	now    int64 // the latest run's now()
	seen   time.Time
	// period is zero until there have been two runs. stride is how far the window moves at once.
	period time.Duration
	stride int64
	// runs counts those since the query last paused for longer than its view would live.
	runs int
	// saving is the effort of a plain scan as last worked out, or zero, and upkeep that of the
	// view's share in steps since the last run. See worth.go.
	saving, upkeep int64

	// active is set while the view is maintained, and standby while another node serves it.
	active, standby bool
	// A build is due while buildsDone is below buildsWanted.
	buildsWanted, buildsDone uint64
	// opened is when a query last had it made here, and forRule says that one had the priority of alerts. See crowd.go.
	opened  time.Time
	forRule bool
	// cold is set from when it becomes active until its first build has ended.
	cold bool
	// swept is set once a build has left remnants for its slices.
	swept bool
	// buildFrom is when its first build stops giving way to all others. See turn.go.
	buildFrom time.Time
	// spreader, which is that of one of its runs, has other nodes help to build a long view. It may be nil.
	spreader      scan.Spreader
	spreaderBytes int64
	// bytes is what its panes hold.
	bytes       int64
	bans        int
	bannedUntil time.Time

	// These need no lock. shed has the steps under way give up on a panel that has been crowded out.
	interest interest
	shed     atomic.Bool
}

// A viewSet is the views of one group of a dataset's shards.
type viewSet struct {
	setKey
	manager *Manager

	// mu is taken under a follower's lock, so nothing that holds it may call the replay reader.
	mu sync.Mutex
	// shards are those that queries ask for, sorted. othersSince is when they began to ask for others.
	shards      []logtypes.Shard
	othersSince time.Time
	views       map[sql.Fingerprint][]*view
	// maintainer is nil unless some view is active.
	maintainer *maintainer
	onStandby  bool // whether any view may be
	// askedSince and asked are when the latest run of queries began, and when the last came.
	askedSince, asked time.Time
	// warmed is when a handover last asked for its views.
	warmed      time.Time
	firstSights firstSights
	panelLimit  panelLimit
	// resets counts the times that steps have failed for good since a query was last served.
	resets int
}

// withSet calls f under the lock of some shards' set, which it makes if need be, unless
// the groups have changed since the key was worked out.
func (m *Manager) withSet(key setKey, shards []logtypes.Shard, f func(*viewSet)) {
	m.mu.RLock()
	for m.sets[key] == nil {
		m.mu.RUnlock()
		m.mu.Lock()
		if m.sets[key] == nil {
			m.sets[key] = &viewSet{setKey: key, manager: m, views: map[sql.Fingerprint][]*view{}}
		}
		m.mu.Unlock()
		m.mu.RLock()
	}
	defer m.mu.RUnlock()
	if slices.ContainsFunc(shards, func(s logtypes.Shard) bool { return m.Anchor(key.dataset, s) != key.anchor }) {
		return
	}
	set := m.sets[key]
	set.mu.Lock()
	defer set.mu.Unlock()
	f(set)
}

// pastOf returns the part of a window that lies before now.
func pastOf(window sql.Range, now int64) sql.Range {
	return window.Intersect(sql.Range{Min: 0, Max: now})
}

// matches reports whether a plan's window is likely the view's, a while later.
func (v *view) matches(plan *sql.Plan) bool {
	was, is := pastOf(v.window, v.now), pastOf(plan.Range, plan.Now)
	near := func(a, b, tolerance int64) bool { return max(a, b)-min(a, b) <= tolerance }
	width := is.Max - is.Min
	drift := max(width/2, value.Minute)
	sameWidth := was.Min == is.Min || near(was.Max-was.Min, width, width/32+value.Minute)
	return sameWidth && (near(was.Max, is.Max, drift) || near(v.now-was.Max, plan.Now-is.Max, drift))
}

// all yields the set's views.
func (set *viewSet) all(yield func(*view) bool) {
	for _, views := range set.views {
		for _, v := range views {
			if !yield(v) {
				return
			}
		}
	}
}

// find returns a plan's view, or nil.
func (set *viewSet) find(plan *sql.Plan) *view {
	for _, v := range set.views[plan.Fingerprint] {
		if v.matches(plan) {
			return v
		}
	}
	return nil
}

// remember takes in a run. It returns the view, or nil if there is no room for one,
// and whether there was a run before.
func (set *viewSet) remember(plan *sql.Plan, now time.Time) (v *view, repeated bool) {
	v = set.find(plan)
	if v == nil {
		if !set.manager.usage.admit(set.dataset.Tenant) {
			return nil, false
		}
		v = &view{window: plan.Range, now: plan.Now, runs: 1}
		set.views[plan.Fingerprint] = append(set.views[plan.Fingerprint], v)
	}
	// Another try of one query has the same now().
	repeated = plan.Now != v.now || v.period != 0 || v.standby
	if plan.Now > v.now {
		v.runs++
		if now.Sub(v.seen) > v.life(set.manager.frugal()) {
			v.runs = 1
		}
		// Several people may watch one panel, and the longest pause is what counts.
		v.period = min(max(now.Sub(v.seen), v.period*3/4, time.Millisecond), longestPeriod)
		if plan.Range.Min > 0 && v.window.Min > 0 {
			v.stride = min(max(plan.Range.Min-v.window.Min, v.stride/4*3), value.Day)
		}
		v.window, v.now = plan.Range, plan.Now
	}
	v.seen, v.buildFrom = now, time.Time{}
	return v, repeated
}

// likelyToRepeat reports whether a query that was never seen should get a view. One that looks
// like an alert does. So does a panel if it comes with others, which can then share one build.
func (set *viewSet) likelyToRepeat(q *query) bool {
	plan := q.job.Plan
	if set.isOpeningDashboard() {
		return isPanel(plan, q.snapshots)
	}
	return slides(plan, alertWindow)
}

// LooksLikeAlert reports whether a query gets a view at first sight, whatever else comes.
func LooksLikeAlert(plan *sql.Plan) bool { return canHaveView(plan) && slides(plan, alertWindow) }

// slides reports whether a plan's window reaches the present, is at most so wide, and is all that it says of time.
func slides(plan *sql.Plan, widest int64) bool {
	past := pastOf(plan.Range, plan.Now)
	// A condition on time that is not part of the window has most likely another constant each time.
	readsTime := func(e *sql.Expr) bool {
		return e != nil && slices.ContainsFunc(e.Slots, func(slot int) bool { return plan.Fields[slot] == sql.TimeField })
	}
	return past.Max-past.Min <= widest && plan.Now-past.Max <= value.Minute && !readsTime(plan.Filter) &&
		!slices.ContainsFunc(plan.Aggs, func(a *sql.Agg) bool { return readsTime(a.Filter) })
}

// observe takes in a query that this node is serving, and returns its view if that is maintained.
func (set *viewSet) observe(q *query, shards []logtypes.Shard, now time.Time) *view {
	plan := q.job.Plan
	if !set.follows(shards, now) {
		return nil
	}
	v, repeated := set.remember(plan, now)
	if !repeated {
		set.noteFirstSight(v, q, now)
	}
	if v != nil && (v.active || set.deserves(v, q, repeated)) && set.hasCapacityFor(v, q, now) && set.setPlan(v, plan) {
		set.activate(v, now)
		v.upkeep = 0
		if v.active && v.spreader == nil && q.job.Spreader != nil && v.class() == 2 {
			v.spreader, v.spreaderBytes = q.job.Spreader, q.job.Spreader.Bytes()
		}
		if v.saving < smallScan { // A larger one is not worked out again, as that takes a look at each block.
			v.saving = scanEffort(q.snapshots, plan.Range)
		}
	}
	if now.Sub(set.asked) > minLife {
		set.askedSince = now
	}
	set.asked = now
	if set.onStandby && (!set.manager.frugal() || scanEffort(q.snapshots, sql.AllTime) >= smallScan) {
		// The shards' queries now come here, and would otherwise each find this node cold in turn.
		set.takeOver(now)
	}
	if v == nil || !v.active {
		return nil
	}
	return v
}

// follows reports whether the set is for the shards. It takes in more of them at
// once, as when a dataset grows. It starts afresh with fewer only if that lasts, since
// a coordinator may have an old idea of the dataset, or be leaving out a shard that failed.
func (set *viewSet) follows(shards []logtypes.Shard, now time.Time) bool {
	grown := !slices.ContainsFunc(set.shards, func(s logtypes.Shard) bool { return !slices.Contains(shards, s) })
	if !grown && set.maintainer != nil {
		if set.othersSince.IsZero() {
			set.othersSince = now
		}
		if now.Sub(set.othersSince) < set.manager.sizes.regroupAfter {
			return false
		}
		set.dropAll()
	}
	set.shards, set.othersSince = shards, time.Time{}
	return true
}

// activate has a view maintained. It needs the manager's lock too.
func (set *viewSet) activate(v *view, now time.Time) {
	v.standby = false
	if v.active || now.Before(v.bannedUntil) {
		return
	}
	if set.maintainer == nil {
		mt := newMaintainer(set)
		if !set.manager.spawn(mt.run) {
			return
		}
		set.maintainer = mt
	}
	v.active, v.cold = true, true
	v.shed.Store(false)
	v.buildsWanted++
	set.manager.counts.active.Add(1)
	set.maintainer.active = append(set.maintainer.active, v)
	set.maintainer.wakeBuilders()
}

// deactivate ends a view's maintenance. Its panes go with the next step.
func (set *viewSet) deactivate(v *view) {
	if !v.active {
		return
	}
	v.active, v.bytes, v.saving, v.upkeep = false, 0, 0, 0
	v.spreader, v.spreaderBytes = nil, 0
	set.manager.counts.active.Add(-1)
	mt := set.maintainer
	mt.active = slices.DeleteFunc(mt.active, func(other *view) bool { return other == v })
	mt.wake()
	mt.announce()
}

// ban drops a view for a while.
func (set *viewSet) ban(v *view, why Event) {
	if v.active {
		set.manager.counts.add(why, 1)
		v.bannedUntil, v.bans = time.Now().Add(firstBan<<min(v.bans, 6)), v.bans+1
		set.deactivate(v)
		set.maintainer.hasten()
	}
}

// dropAll drops every view's panes. The next query has them all built again.
func (set *viewSet) dropAll() {
	mt := set.maintainer
	for _, v := range slices.Clone(mt.active) {
		set.deactivate(v)
		v.standby, set.onStandby = true, true
	}
	mt.end()
}

// takeOver activates the views that were on standby. Panels take long to build, and so wait
// until queries have kept coming: one may come just because another node failed to read a block.
func (set *viewSet) takeOver(now time.Time) {
	lasting := now.Sub(set.askedSince) >= set.manager.sizes.takeOverAfter
	set.onStandby = false
	for v := range set.all {
		switch {
		case !v.standby:
		case lasting || v.class() == 0:
			v.putOffBuild(now)
			v.slide(now)
			set.activate(v, now)
		default:
			set.onStandby = true
		}
	}
}

// slide moves a window that reached the present to where it most likely is by now.
func (v *view) slide(now time.Time) {
	passed := int64(max(now.Sub(v.seen), 0))
	v.seen = now
	if v.window.Max < v.now-value.Minute {
		return
	}
	if v.window.Min > 0 {
		v.window.Min = later(v.window.Min, passed)
	}
	v.window.Max, v.now = later(v.window.Max, passed), later(v.now, passed)
}

// forget drops the views whose queries have stopped, and reports whether none is left.
func (set *viewSet) forget(now time.Time) (empty bool) {
	if now.Sub(set.firstSights.since) > togetherWithin {
		set.firstSights.early = nil
	}
	for key, views := range set.views {
		views = slices.DeleteFunc(views, func(v *view) bool {
			idle, life := now.Sub(v.seen), v.life(false)
			if idle > life {
				set.deactivate(v)
			}
			if idle > max(life, standbyLife) {
				v.standby = false
			}
			gone := idle > max(life, longestPeriod)
			if gone || !v.active && !v.standby {
				set.setPlan(v, nil)
			}
			if gone {
				set.manager.usage.dismiss(set.dataset.Tenant)
			}
			return gone
		})
		set.views[key] = views
		if len(views) == 0 {
			delete(set.views, key)
		}
	}
	return len(set.views) == 0 && set.maintainer == nil
}

func canHaveView(plan *sql.Plan) bool {
	return plan.Grouped && !pastOf(plan.Range, plan.Now).Empty() && !slices.ContainsFunc(plan.Fields, readsEveryString)
}

// readsEveryString reports whether one of a plan's fields is a search of the whole event. A view of that
// would have all of its set's steps load every string, while a plain scan can skip blocks by their words.
func readsEveryString(field string) bool {
	derived, _ := sql.DerivedOf(field)
	return derived.Kind == sql.DerivedMatch
}

// A demand is what a step needs to know of an active view.
type demand struct {
	*view
	plan     *sql.Plan
	spreader scan.Spreader
	window   sql.Range
	period   time.Duration
	// stride is how far the window may move before the next run, and moves how far it has lately, or zero.
	stride, moves int64
	// class is lower the shorter the window, and turn the sooner the view's panes are built.
	class, turn int
	// build is the view's buildsWanted if a build is due, or else zero.
	build uint64
	// cold, alert and reach are the view's.
	cold, alert bool
	reach       int64
}

// reach is how far before now the window starts, or the end of time if it has no start.
func (v *view) reach() int64 {
	if v.window.Min <= 0 {
		return math.MaxInt64
	}
	return max(v.now-v.window.Min, 0)
}

func (v *view) awaitsBuild() bool { return v.buildsDone < v.buildsWanted }

func (v *view) class() int { return classOf(v.window, v.now) }

// isAlert reports whether the window is short and recent, and so worth keeping the rows of.
func (v *view) isAlert() bool { return v.class() == 0 && v.reach() <= alertWindow+value.Minute }

func classOf(window sql.Range, now int64) int {
	switch past := pastOf(window, now); {
	case past.Max-past.Min <= alertWindow:
		return 0
	case past.Max-past.Min <= panelWindow:
		return 1
	}
	return 2
}

func (v *view) demand(now time.Time) demand {
	d := demand{view: v, plan: v.plan, spreader: v.spreader, window: v.window, period: v.period, class: v.class(), turn: v.turn(now), cold: v.cold, alert: v.isAlert(), reach: v.reach()}
	if d.period == 0 {
		d.period = assumedPeriod
	}
	d.stride, d.moves = max(v.stride, int64(d.period)), v.stride
	if v.awaitsBuild() {
		d.build = v.buildsWanted
	}
	return d
}

// extent is which times a view should have panes for, in an epoch.
type extent struct {
	sql.Range
	// edgeUntil is how far the window's start, or retention, will soon have moved. It is
	// below Min if neither cuts into the view.
	edgeUntil int64
	// live says that the view goes on to the cutoff.
	live bool
}

func (d *demand) extentIn(e *epoch) extent {
	x := extent{Range: sql.Range{Min: max(d.window.Min, 0), Max: e.cutoff}, edgeUntil: math.MinInt64}
	stride := d.stride
	if floor := floorOf(e.snapshots); floor > x.Min {
		x.Min, stride = floor, max(stride, value.Minute, int64(e.snapshots[0].Settings.Retention/100))
	}
	if x.Min > 0 {
		x.edgeUntil = later(x.Min, 2*stride)
	}
	x.live = d.window.Max >= e.cutoff-max(alertWindow, 3*d.stride)
	if !x.live {
		x.Max = d.window.Max + 2*d.stride
	}
	return x
}
