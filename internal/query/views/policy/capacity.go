package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// A set's upkeep is its rows times its views, and an incident multiplies both. An advance that takes longer than its rows took to come
// has more rows the next time, and rules must scan all that it has yet to take in. So a set with a crowd of panels halves its capacity
// when an advance is slow, or when a surge of events needs the processors. It raises it a dashboard at a time, as there is room.
// The ranking says which panels go. Their queries are refused meanwhile, since scans would cost more than the views did.

const (
	// A set has a crowd from crowdPanels on. For a surge, only those count that people have opened within crowdAge.
	crowdPanels, crowdAge = 128, 15 * time.Minute
	// If that many were opened within crowdGathers, the crowd began with them.
	crowdGathers = 30 * time.Second
	// leastPanels are never dropped.
	leastPanels = 32
	// No new panel joins coldPanels that are being built. They would all be done later, and those that wait would time out.
	// Panels with the same keys share most of their work, so each after the first counts for one part in sharedDiscount.
	coldPanels, sharedDiscount = 48, 16
	slowAdvance                = 2 * time.Second
	// The limit is cut at most once in cutEvery, and ends once it has refused nothing for limitLasts.
	cutEvery, limitLasts = time.Second, time.Minute
	// Once all of its panels are built, it rises by risePanels in each riseEvery, or in busyRiseEvery if the machine has no time to spare.
	risePanels, riseEvery, busyRiseEvery = 16, time.Second / 2, 30 * time.Second
	// refusedScan is the least work of a scan that is refused for want of capacity.
	refusedScan = 1 << 22
)

// Capacity is how many panels a set can keep current. The zero value allows any number.
type Capacity struct {
	most int
	// crowdBegan parts the crowd's panels from the regular ones, which go only if advances are still slow without the crowd.
	crowdBegan time.Time
	// changed is when the limit was last cut or raised, and needed when it last did either or refused a panel.
	cut, changed, needed time.Time
	// ease is above zero if the machine has mostly had time to spare when panels were refused lately. One reading would often find a lull.
	ease int
	// queued is when a new panel last had to wait for its turn to be built, or a crowd of them was being built.
	queued time.Time
}

// isPanel reports whether the view is of one query that no rule needs.
func (v *View) isPanel() bool { return v.Length() != ShortWindow && !v.ForRule }

func (c *Capacity) isLimited(now time.Time) bool { return now.Sub(c.needed) < limitLasts }

// PacesBuilds reports whether the set's panels are a crowd's, whose builds could use every processor for a minute.
func (c *Capacity) PacesBuilds(now time.Time) bool {
	return c.isLimited(now) || now.Sub(c.queued) < crowdedGrace
}

// IsCrowd reports whether a tenant with so many jobs on a node has more than a few dashboards opening. Builds then cost far less than scans.
func IsCrowd(jobs int) bool { return jobs > coldPanels }

// SparesBuilds reports whether a large panel should join a node's builds, rather than come in instalments. Those have its rows read
// twice, which builds that are short of processors would wait for.
func SparesBuilds(waiting, running int, at Moment) bool {
	return waiting > 0 || running > 0 && at.CPU >= Busy
}

// MayTake reports whether a query that is about to be refused is worth offering a view all the same.
func (c *Capacity) MayTake(plan *sql.Plan, now time.Time) bool {
	return slides(plan, mediumWindow) && !slides(plan, shortWindow) && !c.isLimited(now)
}

// Excludes reports whether the view, if it is not built yet, may be the next to be dropped.
func (c *Capacity) Excludes(v *View, now time.Time) bool { return v.isPanel() && c.isLimited(now) }

// expectedRuns is View.expectedRuns for a crowded set. The runs of a crowd's panel say little of its future.
func (c *Capacity) expectedRuns(v *View, now time.Time) int {
	runs := max(v.Runs, 1)
	if v.Period != 0 && !v.Awaited {
		runs = v.expectedRuns(crowdedGrace, now)
	}
	if !v.Opened.Before(c.crowdBegan) {
		return min(runs, 1)
	}
	return runs
}

// panelsOf returns the indexes of the panels that are still expected, and of those that are not.
func (c *Capacity) panelsOf(active []*View, now time.Time) (expected, left []int) {
	for i, v := range active {
		if v.isPanel() && c.expectedRuns(v, now) > 0 {
			expected = append(expected, i)
		} else if v.isPanel() {
			left = append(left, i)
		}
	}
	return expected, left
}

// hasRoomFor reports whether a panel may join those that have views.
func (c *Capacity) hasRoomFor(panel *Candidate, at Moment) bool {
	if !c.isLimited(at.Now) && !panel.New {
		return true
	}
	active := panel.Active()
	if c.isLimited(at.Now) && !c.allowsMore(active, at) {
		return false
	}
	panels, families := beingBuilt(active)
	full := families+(panels-families)/sharedDiscount >= coldPanels
	if !panel.New || !full && panels < crowdPanels || panel.Scan(panel.Plan.Range) <= refusedScan {
		return true
	}
	if !c.PacesBuilds(at.Now) {
		c.crowdBegan = at.Now.Add(-crowdGathers)
	}
	c.queued = at.Now
	return !full
}

// beingBuilt counts the panels that await their first build, and their distinct keys.
func beingBuilt(active []*View) (panels, families int) {
	seen := map[uint64]bool{}
	for _, v := range active {
		// Long windows are built after the others, and a view that was taken over has no query yet.
		if v.Cold && v.Length() == MediumWindow && !v.Opened.IsZero() {
			panels++
			if v.Keys == 0 || !seen[v.Keys] {
				families, seen[v.Keys] = families+1, true
			}
		}
	}
	return panels, families
}

// allowsMore is for a set that is limited, and may raise the limit.
func (c *Capacity) allowsMore(active []*View, at Moment) bool {
	panels, _ := c.panelsOf(active, at.Now)
	if len(panels) < c.most {
		return true
	}
	c.needed = at.Now
	since, cold := at.Now.Sub(c.changed), slices.ContainsFunc(panels, func(i int) bool { return active[i].Cold })
	if at.CPU == Idle && !cold {
		c.ease++
	} else if !cold {
		c.ease = max(c.ease-2, -crowdPanels/2)
	}
	if since >= busyRiseEvery || since >= riseEvery && c.ease > 0 && !cold {
		c.most, c.changed, c.ease = c.most+risePanels, at.Now, -risePanels
	}
	return len(panels) < c.most
}

// review may cut the limit, and returns the panels that must go.
func (c *Capacity) review(r Review, at Moment) (excess []int) {
	if c.PacesBuilds(at.Now) {
		if panels, _ := beingBuilt(r.Active); panels >= coldPanels {
			c.queued = at.Now
		}
	}
	now, slow, asking := at.Now, r.Occasion == AfterSlowAdvance, c.PacesBuilds(at.Now)
	// Unless rules are late because of a surge, only a crowd that is still asking for more has to make room.
	cuts := (slow || r.Occasion == MachineFull && (r.Surge || asking)) && now.Sub(c.cut) >= cutEvery
	if !cuts && !c.isLimited(now) {
		return nil
	}
	panels, left := c.panelsOf(r.Active, now)
	if len(panels)+len(left) >= crowdPanels || c.isLimited(now) {
		excess = left
	}
	if !cuts || !c.halve(r, panels, asking, now) {
		return excess
	}
	worth := func(i int) float64 { return r.Active[i].worth(c.expectedRuns(r.Active[i], now), at) }
	slices.SortStableFunc(panels, func(a, b int) int { return cmp.Compare(worth(b), worth(a)) })
	for _, i := range panels[min(c.most, len(panels)):] {
		// A query that was let in to wait for its build would be refused late.
		if v := r.Active[i]; slow || !v.Cold || !v.Awaited {
			excess = append(excess, i)
		}
	}
	return excess
}

// halve sets the limit to the panels less half of the crowd. It reports false if it leaves the limit as it is.
func (c *Capacity) halve(r Review, panels []int, asking bool, now time.Time) bool {
	slow := r.Occasion == AfterSlowAdvance
	count := func(counts func(*View) bool) (n int) {
		for _, i := range panels {
			if counts(r.Active[i]) {
				n++
			}
		}
		return n
	}
	crowd := count(func(v *View) bool { return slow || now.Sub(v.Opened) < crowdAge })
	if !asking {
		if crowd < crowdPanels && !(slow && r.Surge) {
			return false
		}
		c.crowdBegan = startOfCrowd(r.Active, panels)
	}
	most, regulars := max(len(panels)-(crowd+1)/2, leastPanels), count(func(v *View) bool { return v.Opened.Before(c.crowdBegan) })
	if !slow || c.most > regulars || !c.isLimited(now) {
		most = max(most, regulars)
	}
	if most >= len(panels) && c.isLimited(now) {
		return false // Or else the limit would last for as long as another tenant's surge.
	}
	*c = Capacity{most: most, crowdBegan: c.crowdBegan, cut: now, changed: now, needed: now}
	return true
}

// startOfCrowd returns when a sudden crowd's first panel was opened, or zero if there is no such crowd.
func startOfCrowd(active []*View, panels []int) time.Time {
	for n := 0; n+crowdPanels <= len(panels); n++ {
		first, last := active[panels[n]].Opened, active[panels[n+crowdPanels-1]].Opened
		if !first.IsZero() && last.Sub(first).Abs() < crowdGathers {
			return first
		}
	}
	return time.Time{}
}

// IsSlowAdvance leaves out an advance that came alone, or that only waited, as for a disk or on a starved machine.
func IsSlowAdvance(took, tookBefore, computed time.Duration) bool {
	return took > slowAdvance && tookBefore > slowAdvance/2 && computed > slowAdvance/4
}

// Lag is how far an advance is past slow. The set's rules have all of that time's rows to scan.
func Lag(took time.Duration) time.Duration { return took - slowAdvance }

// IsSettling reports whether a cold view is so only because its set, which began at a time, is new here. Such panels
// are no crowd. Otherwise the tenant's other panels would be refused, and then each need a pass of their own.
func IsSettling(v *View, began time.Time, active func() []*View) bool {
	if !v.Cold || v.Opened.Sub(began) >= minLife {
		return false
	}
	return len(slices.DeleteFunc(slices.Clone(active()), func(v *View) bool { return !v.isPanel() })) < crowdPanels
}
