package views

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
)

// A set's upkeep is its rows times its views, and an incident multiplies both. An advance that takes longer than its
// rows took to come has more rows the next time, and rules scan all that it has yet to take in. So a set with a crowd
// of panels drops the newer half of them when an advance is slow, or when the node sheds work for the sake of a
// surge of events. It takes them back a dashboard at a time, as there is room. Meanwhile their queries are refused, since
// scans would cost more than the views did. Panels that nobody looks at any more go first, and those from before the crowd last.

const (
	// A set has a crowd from crowdPanels on. For a surge, only those count that people have opened within crowdAge.
	crowdPanels, crowdAge = 128, 15 * time.Minute
	// If that many were opened within crowdGathers, the crowd began with them.
	crowdGathers = 30 * time.Second
	// A panel has been left once it has missed two refreshes, and has not been asked for in leftAfter.
	leftAfter = 15 * time.Second
	// leastPanels are never dropped.
	leastPanels = 32
	// No new panel joins coldPanels that are being built. They would all be done later, and those that wait would time out.
	coldPanels  = 48
	slowAdvance = 2 * time.Second
	// The limit is cut at most once in cutEvery, and ends once it has refused nothing for limitLasts.
	cutEvery, limitLasts = time.Second, time.Minute
	// Once all of its panels are built, it rises by risePanels in each riseEvery, or in busyRiseEvery if the machine has no time to spare.
	risePanels, riseEvery, busyRiseEvery = 16, time.Second / 2, 30 * time.Second
)

// panelLimit is a set's, and needs its lock. The zero value allows any number.
type panelLimit struct {
	// regulars were there before the crowd. They go only if advances are still slow without it.
	most, regulars int
	// changed is when it was last cut or raised, and needed when it last did either or refused a panel.
	cut, changed, needed time.Time
	// ease is above zero if the machine has mostly had time to spare when panels were refused lately. One reading would often find a lull.
	ease int
	// queued is when a new panel last had to wait for its turn to be built.
	queued time.Time
}

// pacesBuilds reports whether the set's panels are a crowd's, which could use every processor for a minute.
func (l *panelLimit) pacesBuilds(now time.Time) bool {
	return l.inForce(now) || now.Sub(l.queued) < leftAfter
}

func (l *panelLimit) noteQueued(panels []*view, now time.Time) {
	if !l.pacesBuilds(now) {
		l.regulars = len(slices.DeleteFunc(panels, func(v *view) bool { return now.Sub(v.opened) < crowdGathers }))
	}
	l.queued = now
}

func (l *panelLimit) inForce(now time.Time) bool { return now.Sub(l.needed) < limitLasts }

// allowsMore reports whether a panel may join those that have views.
func (l *panelLimit) allowsMore(panels []*view, spare bool, now time.Time) bool {
	if len(panels) < l.most {
		return true
	}
	l.needed = now
	since, cold := now.Sub(l.changed), slices.ContainsFunc(panels, func(v *view) bool { return v.cold })
	if spare && !cold {
		l.ease++
	} else if !cold {
		l.ease = max(l.ease-2, -crowdPanels/2)
	}
	if since >= busyRiseEvery || since >= riseEvery && l.ease > 0 && !cold {
		l.most, l.changed, l.ease = l.most+risePanels, now, -risePanels
	}
	return len(panels) < l.most
}

// wasSlowAdvance leaves out one that came alone, took in new fields, or only waited, as for a disk or on a starved machine.
// It needs set.mu.
func (s *step) wasSlowAdvance() bool {
	return s.from != nil && s.advancing && !s.widening.underWay && time.Since(s.advanceBegan) > slowAdvance &&
		s.lastAdvanceTook > slowAdvance/2 && s.job.CPU.Used() > slowAdvance/4
}

// Lag returns how far the advances of the slowest set are past slowAdvance. Its rules have all of that time's rows to scan.
func (m *Manager) Lag() (most time.Duration) {
	now := time.Now()
	for _, set := range m.allSets() {
		set.mu.Lock()
		if mt := set.maintainer; mt != nil && mt.advancing && !mt.widening.underWay && len(mt.states) > 0 {
			most = max(most, now.Sub(mt.advanceBegan)-slowAdvance, mt.lastAdvanceTook-slowAdvance)
		}
		set.mu.Unlock()
	}
	return most
}

// panels returns the active views that no rule needs, the oldest first. It needs set.mu, as do the next three.
func (mt *maintainer) panels() []*view {
	return slices.DeleteFunc(slices.Clone(mt.active), func(v *view) bool { return v.class() == 0 || v.forRule })
}

// dropLeftPanels does so if there is a crowd, or has been, and returns the others.
func (mt *maintainer) dropLeftPanels(now time.Time) []*view {
	panels := mt.panels()
	if len(panels) < crowdPanels && !mt.set.panelLimit.inForce(now) {
		return panels
	}
	return slices.DeleteFunc(panels, func(v *view) bool {
		left := v.period != 0 && now.Sub(v.seen) > max(leftAfter, v.period*5/2) && v.interest.running.Load() == 0
		if left {
			mt.shed(v)
		}
		return left
	})
}

func (mt *maintainer) shed(v *view) {
	mt.counts.add(Shed, 1)
	v.shed.Store(true)
	mt.set.deactivate(v)
}

// shedCrowd follows a slow advance, or word that a surge needs the processors. Unless rules are
// late because of that, only a crowd that is still asking for more has to make room.
func (mt *maintainer) shedCrowd(slow bool, now time.Time) {
	limit := &mt.set.panelLimit
	shedding, asking := mt.cfg.CPU.Shedding(), limit.pacesBuilds(now)
	if !slow && !shedding && !asking || now.Sub(limit.cut) < cutEvery {
		return
	}
	panels, crowd := mt.dropLeftPanels(now), 0
	for _, v := range panels {
		if slow || now.Sub(v.opened) < crowdAge {
			crowd++
		}
	}
	if !asking {
		if crowd < crowdPanels && !(slow && shedding) {
			return
		}
		limit.regulars = regularsOf(panels)
	}
	most := max(len(panels)-(crowd+1)/2, leastPanels)
	if !slow || limit.most > limit.regulars || !limit.inForce(now) {
		most = max(most, limit.regulars)
	}
	if most >= len(panels) && limit.inForce(now) {
		return // Or else the limit would last for as long as another tenant's surge.
	}
	*limit = panelLimit{most: most, regulars: min(limit.regulars, most), cut: now, changed: now, needed: now}
	for _, v := range panels[min(most, len(panels)):] {
		// A query that was let in to wait for its build would be refused late.
		if slow || !v.cold || v.interest.running.Load() == 0 {
			mt.shed(v)
		}
	}
}

// regularsOf counts the panels that are older than a sudden crowd. It returns zero if there is none.
func regularsOf(panels []*view) int {
	for i := 0; i+crowdPanels <= len(panels); i++ {
		if first := panels[i].opened; !first.IsZero() && panels[i+crowdPanels-1].opened.Sub(first).Abs() < crowdGathers {
			return i
		}
	}
	return 0
}

// ShedCrowds is for when a surge makes rules late, or fills the machine. It does not wait for the advances under way, which may take seconds.
func (m *Manager) ShedCrowds() {
	now := time.Now()
	for _, set := range m.allSets() {
		set.mu.Lock()
		if set.maintainer != nil {
			set.maintainer.shedCrowd(false, now)
		}
		set.mu.Unlock()
	}
}

// hasCapacityFor reports whether a query that deserves a view may have it. It needs set.mu.
func (set *viewSet) hasCapacityFor(v *view, q *query, now time.Time) bool {
	v.forRule = v.forRule || q.job.CPU.Priority() == admit.Alert
	if v.active || v.standby || v.forRule || v.class() == 0 {
		return true
	}
	v.opened = now
	q.crowdedOut = set.maintainer != nil && set.panelLimit.inForce(now) &&
		!set.panelLimit.allowsMore(set.maintainer.dropLeftPanels(now), set.manager.cfg.CPU.HasTimeToSpare(), now)
	if !q.crowdedOut && q.job.CPU.Priority() == admit.New && set.isBuildingMany() && scanEffort(q.snapshots, q.job.Plan.Range) > shedRows {
		q.crowdedOut = true
		set.panelLimit.noteQueued(set.maintainer.panels(), now)
	}
	return !q.crowdedOut
}

func (set *viewSet) isBuildingMany() bool {
	cold := 0
	for i := 0; set.maintainer != nil && i < len(set.maintainer.active); i++ {
		// Long windows are built after the others, and one that was taken over has no query yet.
		if v := set.maintainer.active[i]; v.cold && v.class() == 1 && !v.opened.IsZero() {
			cold++
		}
	}
	return cold >= coldPanels
}

// refuseIfCrowdedOut is for a query that has no view, has lost it while it waited, or would wait for a first build.
// That goes on, but its view may be the next to be dropped, and the refusal would then come late.
func (q *query) refuseIfCrowdedOut() error {
	if q.view != nil {
		q.set.mu.Lock()
		q.crowdedOut = !q.view.forRule && q.view.class() > 0 && q.set.panelLimit.inForce(time.Now())
		q.set.mu.Unlock()
	}
	if q.crowdedOut && !q.job.Held && scanEffort(q.snapshots, q.job.Plan.Range) > shedRows {
		return sched.ErrBusy
	}
	return nil
}
