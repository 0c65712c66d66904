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
// surge of events. It then takes them back a dashboard at a time. Meanwhile their queries are refused, since
// scans would cost more than the views did.

const (
	// A set has a crowd from crowdPanels on. For a surge, only those count that people have opened within crowdAge.
	crowdPanels, crowdAge = 128, 15 * time.Minute
	// leastPanels are never dropped.
	leastPanels = 32
	slowAdvance = 2 * time.Second
	// The limit is cut at most once in cutEvery. From riseAfter on it rises by panelsPerSecond, and it ends after limitLasts.
	cutEvery, riseAfter, limitLasts = time.Second, 3 * time.Second, time.Minute
	panelsPerSecond                 = 16
)

// panelLimit is a set's, and needs its lock. The zero value allows any number.
type panelLimit struct {
	most int
	cut  time.Time
}

func (l *panelLimit) inForce(now time.Time) bool { return now.Sub(l.cut) < limitLasts }

func (l *panelLimit) allows(panels int, now time.Time) bool {
	return !l.inForce(now) || panels <= l.most+int(max(now.Sub(l.cut)-riseAfter, 0).Seconds()*panelsPerSecond)
}

// wasSlowAdvance leaves out one that only waited, as for a disk or on a starved machine. It needs set.mu.
func (s *step) wasSlowAdvance() bool {
	return s.from != nil && s.advancing && time.Since(s.advanceBegan) > slowAdvance && s.job.CPU.Used() > slowAdvance/4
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
	*limit = panelLimit{most: max(len(panels)-(crowd+1)/2, leastPanels), cut: now}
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
	q.crowdedOut = set.maintainer != nil && set.panelLimit.inForce(now) && !set.panelLimit.allows(len(set.maintainer.panels())+1, now)
	return !q.crowdedOut
}

// refuseIfCrowdedOut is for a query that has no view, or has lost it while it waited.
func (q *query) refuseIfCrowdedOut() error {
	if q.view != nil {
		q.set.mu.Lock()
		q.crowdedOut = !q.view.forRule && q.view.class() > 0 && time.Since(q.set.panelLimit.cut) < riseAfter
		q.set.mu.Unlock()
	}
	if q.crowdedOut && !q.job.Held && scanEffort(q.snapshots, q.job.Plan.Range) > shedRows {
		return sched.ErrBusy
	}
	return nil
}
