package views

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A node with processors and memory to spare keeps a view for whatever may come again. One that is
// short of either must not spend more on views than plain scans would cost, so it is frugal:
//
//   - a small window gets a view only once its query has kept coming, as in the ski rental problem;
//   - a query over a small window scans what its view lacks, and waits for no step;
//   - if memory is short, or queries queue, a small window's view is dropped once its query is overdue, or its upkeep since the
//     last run has cost more than scanning. While queries queue, so is one that has yet to be earned;
//   - a large window's view is dropped only if memory is short and its query overdue. A node that dropped
//     those for want of processors would then scan more, and stay short.
//
// Costs are efforts, in rows. Like all of the registry, this decides no answer.

const (
	// A window is small if its scan is an effort of under smallScan, which takes some milliseconds.
	smallScan = 1 << 20
	// provenRuns is how often a query over a small window must come to earn a view, since a build costs several scans.
	provenRuns = 6
	// A view's upkeep between two runs may cost upkeepScans scans. It is spread over time, and the scan would not be.
	upkeepScans = 2
	// leastFrugalLife takes the place of minLife.
	leastFrugalLife = 3 * time.Second
	// rowsPerOpenedBlock are as much effort as opening a block whose header is cached.
	rowsPerOpenedBlock = 1024
)

func (m *Manager) frugal() bool {
	return m.cfg.Contended() || m.cfg.CPU.Strained() || m.shortOfMemory()
}

// hasTimeToSpare reports whether there are idle processors for work that can be done without, or that a step will do anyway.
func (m *Manager) hasTimeToSpare() bool { return !m.cfg.Contended() && m.cfg.CPU.HasTimeToSpare() }

// shortOfMemory reports whether the node lacks more than its cache of columns can give up.
func (m *Manager) shortOfMemory() bool { return m.cfg.Excess() > m.cfg.KeepBytes/4 }

// scanEffort guesses what a plain scan of a window costs.
func scanEffort(snapshots []scan.Snapshot, window sql.Range) (effort int64) {
	for i := range snapshots {
		for b := range snapshots[i].BlocksBetween(window.Min, window.Max) {
			effort += rowsPerOpenedBlock + b.RowsBetween(window.Min, window.Max)
		}
	}
	return effort
}

// deserves reports whether a query that has just come should get a view. repeated says that it has come before.
func (set *viewSet) deserves(v *view, q *query, repeated bool) bool {
	plan := q.job.Plan
	if !repeated && !set.likelyToRepeat(q) {
		return set.hasLender(plan)
	}
	least := set.manager.largeScan(repeated && v.isAlert())
	return !set.manager.frugal() || v.runs >= provenRuns || scanEffort(q.snapshots, plan.Range) >= least || set.hasLender(plan)
}

// largeScan is the effort from which a query need not prove to a frugal node that it keeps coming.
func (m *Manager) largeScan(isRepeatingAlert bool) int64 {
	if isRepeatingAlert && !m.shortOfMemory() {
		return smallScan / provenRuns // It will keep coming, and its scans would keep the node busy for minutes.
	}
	return smallScan
}

// life is how long a view is maintained after its query last came.
func (v *view) life(frugal bool) time.Duration {
	if frugal && v.period != 0 && v.saving < smallScan {
		return max(leastFrugalLife, v.period*5/2)
	}
	return max(minLife, v.period*5/2)
}

// chargeUpkeep shares a step's effort out among the views, and drops those that a frugal node
// can't afford. It needs set.mu.
func (mt *maintainer) chargeUpkeep(effort int64) {
	var unaffordable []*view
	lacksMemory, strained, now := mt.shortOfMemory(), mt.cfg.CPU.Strained(), time.Now()
	for _, v := range mt.active {
		v.upkeep += effort / int64(len(mt.active))
		if !lacksMemory && !strained {
			continue
		}
		// A larger saving is not kept current, and the scans would take more of either than the view does.
		small, overdue := v.saving > 0 && v.saving < mt.largeScan(v.isAlert()), now.Sub(v.seen) > v.life(true)
		if overdue && (small || lacksMemory) || small && v.upkeep > upkeepScans*v.saving {
			unaffordable, v.runs = append(unaffordable, v), 0
		} else if small && strained && v.runs < provenRuns {
			unaffordable = append(unaffordable, v)
		}
	}
	for _, v := range unaffordable {
		mt.counts.add(Shed, 1)
		mt.set.deactivate(v)
	}
}
