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
// scans would cost more than the views did.

const (
	// A set has a crowd from crowdPanels on. For a surge, only those count that people have opened within crowdAge.
	crowdPanels, crowdAge = 128, 15 * time.Minute
	// leastPanels are never dropped.
	leastPanels = 32
	slowAdvance = 2 * time.Second
	// The limit is cut at most once in cutEvery, and ends once it has refused nothing for limitLasts.
	cutEvery, limitLasts = time.Second, time.Minute
	// Once all of its panels are built, it rises by risePanels in each riseEvery, or in busyRiseEvery if the machine has no time to spare.
	risePanels, riseEvery, busyRiseEvery = 16, time.Second / 2, 30 * time.Second
)

// panelLimit is a set's, and needs its lock. The zero value allows any number.
type panelLimit struct {
	most int
	// changed is when it was last cut or raised, and needed when it last did either or refused a panel.
	cut, changed, needed time.Time
}

func (l *panelLimit) inForce(now time.Time) bool { return now.Sub(l.needed) < limitLasts }

// allowsMore reports whether a panel may join those that have views.
func (l *panelLimit) allowsMore(panels []*view, spare bool, now time.Time) bool {
	if len(panels) < l.most {
		return true
	}
	l.needed = now
	since, cold := now.Sub(l.changed), slices.ContainsFunc(panels, func(v *view) bool { return v.cold })
	if since >= busyRiseEvery || since >= riseEvery && spare && !cold {
		l.most, l.changed = l.most+risePanels, now
	}
	return len(panels) < l.most
}

// wasSlowAdvance leaves out one that came alone, or that only waited, as for a disk or on a starved machine. It needs set.mu.
func (s *step) wasSlowAdvance() bool {
	return s.from != nil && s.advancing && time.Since(s.advanceBegan) > slowAdvance &&
		s.lastAdvanceTook > slowAdvance/2 && s.job.CPU.Used() > slowAdvance/4
}

// Lag returns how far the advances of the slowest set are past slowAdvance. Its rules have all of that time's rows to scan.
func (m *Manager) Lag() (most time.Duration) {
	now := time.Now()
	for _, set := range m.allSets() {
		set.mu.Lock()
		if mt := set.maintainer; mt != nil && mt.advancing && len(mt.states) > 0 {
			most = max(most, now.Sub(mt.advanceBegan)-slowAdvance, mt.lastAdvanceTook-slowAdvance)
		}
		set.mu.Unlock()
	}
	return most
}

// panels returns the active views that no rule needs, the oldest first. It needs set.mu, as do the next two.
func (mt *maintainer) panels() []*view {
	return slices.DeleteFunc(slices.Clone(mt.active), func(v *view) bool { return v.class() == 0 || v.forRule })
}

// shedCrowd follows each step.
func (mt *maintainer) shedCrowd(slow bool, now time.Time) {
	limit := &mt.set.panelLimit
	shedding := mt.cfg.CPU.Shedding()
	if !slow && !shedding || now.Sub(limit.cut) < cutEvery {
		return
	}
	panels, crowd := mt.panels(), 0
	for _, v := range panels {
		if slow || now.Sub(v.opened) < crowdAge {
			crowd++
		}
	}
	if crowd < crowdPanels && !limit.inForce(now) && !(slow && shedding) {
		return
	}
	*limit = panelLimit{most: max(len(panels)-(crowd+1)/2, leastPanels), cut: now, changed: now, needed: now}
	for _, v := range panels[min(limit.most, len(panels)):] {
		mt.counts.add(Shed, 1)
		mt.set.deactivate(v)
	}
}

// hasRoomFor reports whether a query that deserves a view may have it.
func (set *viewSet) hasRoomFor(v *view, q *query, now time.Time) bool {
	v.forRule = v.forRule || q.job.CPU.Priority() == admit.Alert
	if v.active || v.standby || v.forRule || v.class() == 0 {
		return true
	}
	v.opened = now
	q.crowdedOut = set.maintainer != nil && set.panelLimit.inForce(now) &&
		!set.panelLimit.allowsMore(set.maintainer.panels(), set.manager.cfg.CPU.HasTimeToSpare(), now)
	return !q.crowdedOut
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
