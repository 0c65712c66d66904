package policy

import (
	"cmp"
	"math"
	"time"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// One number ranks a set's views: worth, the scan work that a view is expected to save for the work that it costs.
// A node with processors and memory to spare keeps any view whose worth is above zero. A frugal node keeps those
// whose worth is at least one. A set that can't keep up drops its lowest first (capacity.go).

const (
	// LargeScan is the work of a scan that takes some milliseconds. Scans are not measured beyond it, as that takes a look at each block.
	LargeScan = 1 << 20
	// Making a view costs buildScans scans, as in the ski rental problem. Large builds share one pass, and count as one LargeScan.
	buildScans = 6
	// Upkeep between two runs counts for one part in upkeepDiscount. It is spread over time, and a scan would not be.
	upkeepDiscount = 2
	// RowsPerOpenedBlock are as much work as opening a block whose header is cached.
	RowsPerOpenedBlock = 1024
	// A query is no longer expected once it has missed two runs, and one of these has passed: on a frugal node
	// if its window is small, or in a set that has had to drop views. Otherwise it is minLife.
	frugalGrace, crowdedGrace = 3 * time.Second, 15 * time.Second
	// A dashboard that is opened sends at least dashboardPanels new queries within TogetherWithin, which
	// is too short for a person to ask one after another.
	dashboardPanels, TogetherWithin = 3, 100 * time.Millisecond
)

// worth ranks a view whose query is expected so many more times.
func (v *View) worth(runs int, at Moment) float64 {
	large := int64(LargeScan)
	if v.IsAlert() && (v.Active || v.Runs > 1) && !at.shortOfMemory() { // Its panes can be folded from the kept rows.
		large /= buildScans
	}
	scan := min(cmp.Or(v.Scan, large), large)
	spent := min(buildScans*scan, large)
	// A large window's upkeep is left out. A node that dropped its view for that would then scan more, and stay short.
	if scan < large {
		spent = max(spent, int64(runs)*v.Upkeep/upkeepDiscount)
	}
	return float64(runs) * float64(scan) / float64(spent)
}

// expectedRuns takes a query to come as often again as it has so far, unless it is overdue.
func (v *View) expectedRuns(grace time.Duration, now time.Time) int {
	if v.isOverdue(grace, now) {
		return 0
	}
	return max(v.Runs, 1)
}

func (v *View) grace(at Moment) time.Duration {
	if at.frugal() && v.Period != 0 && v.Scan != 0 && v.Scan < LargeScan {
		return frugalGrace
	}
	return minLife
}

func (at Moment) affords(worth float64) bool { return worth >= 1 || worth > 0 && !at.frugal() }

// A Turn orders a set's builds: by what they save soon, for the rows that they read. The lowest goes first.
type Turn int

// Turn puts the shorter windows first.
func (v *View) Turn() Turn { return Turn(v.Length()) }

// A Candidate is a query that has just come, and whose view is not maintained.
type Candidate struct {
	Plan *sql.Plan
	// Repeated says that it has come before. Otherwise Together counts the new queries that have come within TogetherWithin.
	Repeated bool
	Together int
	// Early says that it came a moment ago, before it could be told from a dashboard's panel, and may be scanning.
	Early bool
	// Standby says that another node has been serving it, and New that it has the priority of a tenant's new queries.
	Standby, New bool
	// Resumes says that the dataset has slices, and that its queries began to come to this node within ResumeWithin.
	Resumes bool
	// Scan returns the work of scanning a window.
	Scan func(sql.Range) int64
	// HasLender reports whether another view could give it all of its panes.
	HasLender func() bool
	// Active returns the set's views that are maintained, oldest first.
	Active func() []*View
}

// An Admission says whether a candidate gets a view.
type Admission int

const (
	// Unworthy means that the query scans.
	Unworthy Admission = iota
	// Admitted means that the view is maintained from now on.
	Admitted
	// CrowdedOut means that the set has no capacity for the view. The query is refused if its scan is large.
	CrowdedOut
)

// expectedRuns is one for a query that was never seen but looks like an alert. So it is for a panel that comes with others:
// scanning for each, and building their views at the next refresh, costs several times as much as one build for all.
func (c *Candidate) expectedRuns(v *View) int {
	switch {
	case c.Repeated:
		return max(v.Runs, 1)
	case !IsDashboard(c.Together) && slides(c.Plan, shortWindow), IsDashboard(c.Together) && c.isPanel():
		return 1
	}
	return 0
}

// joinsBuild reports whether a new query that came alone is like the panels that are being built. It costs less among them than in
// a scan of its own. In a crowd, each dashboard's first panels would otherwise scan, and together take as long as the build.
func (c *Candidate) joinsBuild() bool {
	if !slides(c.Plan, mediumWindow) || c.Plan.Bytes > ordinaryPlanBytes || c.Active == nil {
		return false
	}
	panels, _ := beingBuilt(c.Active())
	return panels >= dashboardPanels && c.Scan(c.Plan.Range) > refusedScan
}

// ResumeWithin is how long the dashboards that were open before a restart take to come again.
const ResumeWithin = time.Minute

// isPanel reports whether one of a dashboard's queries should share the build of the others. A long window does if it may have slices, has few
// more rows, or has so many that they must not be scanned twice. Otherwise a scan answers sooner, and the next run may have other variables.
func (c *Candidate) isPanel() bool {
	const mostMore, hugeScan = 2, 128 * LargeScan
	if slides(c.Plan, mediumWindow) || !slides(c.Plan, math.MaxInt64) {
		return slides(c.Plan, mediumWindow)
	}
	all := c.Scan(c.Plan.Range)
	return c.Resumes || all >= hugeScan || all <= mostMore*c.Scan(sql.Range{Min: c.Plan.Now - mediumWindow, Max: c.Plan.Now})
}

// IsDashboard reports whether so many new queries together are most likely a dashboard's panels.
func IsDashboard(together int) bool { return together >= dashboardPanels }

// MayBePanel reports whether a new query is worth remembering until it is known whether others come with it.
func MayBePanel(plan *sql.Plan) bool {
	return plan.Bytes <= ordinaryPlanBytes && slides(plan, math.MaxInt64)
}

// AwaitsCompany reports whether such a query should wait to learn that before it scans.
func AwaitsCompany(scan func() int64, at Moment) bool { return at.CPU >= Busy && scan() >= LargeScan }

// Admit implements Policy.
func (z *Limits) Admit(v *View, c Candidate, set *Capacity, at Moment) Admission {
	runs := c.expectedRuns(v)
	if runs == 0 && c.joinsBuild() {
		runs = 1
	}
	priced := *v
	if runs > 0 && (at.frugal() || c.Early) {
		priced.Scan = max(c.Scan(c.Plan.Range), 1)
	}
	worth := priced.worth(runs, at)
	switch {
	case c.Early && (worth < 1 || set.PacesBuilds(at.Now)): // Its scan may be under way, so only a large build is worth sharing.
		return Unworthy
	case c.Early:
		v.Opened = at.Now
	case !at.affords(worth) && !c.HasLender():
		return Unworthy
	case !c.Standby && v.isPanel():
		v.Opened = at.Now
		if !set.hasRoomFor(&c, at) {
			return CrowdedOut
		}
	}
	v.describe(c.Plan)
	return Admitted
}

// TakesOver reports whether a standby whose shards' queries have begun to come should build all their views. The shards take
// so much work to scan.
func TakesOver(scan func() int64, at Moment) bool { return !at.frugal() || scan() >= LargeScan }

// An Occasion is what a review follows.
type Occasion int

// The occasions.
const (
	AfterStep Occasion = iota
	AfterSlowAdvance
	// MachineFull means that rules are late, or that the machine has no time left.
	MachineFull
)

// A Review asks which of a set's views to drop.
type Review struct {
	Occasion Occasion
	// Active are the views that are maintained, oldest first.
	Active []*View
	// Work is that of the step which has just ended.
	Work int64
	// Surge says that admission has ordered the node to make room for a surge of events.
	Surge bool
}

// Drops has indexes into Review.Active.
type Drops struct {
	// Unpaid views cost more than they save. The set has no capacity for the Excess ones, and steps under way give up on those.
	Unpaid, Excess []int
}

// Review implements Policy. It shares the step's work out among the views.
func (z *Limits) Review(r Review, set *Capacity, at Moment) (drops Drops) {
	for i, v := range r.Active {
		v.Upkeep += r.Work / int64(len(r.Active))
		if r.Occasion == MachineFull || !at.frugal() {
			continue
		}
		runs := v.expectedRuns(v.grace(at), at.Now)
		if at.affords(v.worth(runs, at)) {
			continue
		}
		drops.Unpaid = append(drops.Unpaid, i)
		if runs == 0 || v.Upkeep > upkeepDiscount*v.Scan { // Further runs would not change that, so it must earn its view again.
			v.Runs = 0
		}
	}
	drops.Excess = set.review(r, at)
	return drops
}
