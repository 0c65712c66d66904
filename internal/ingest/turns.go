package ingest

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// A node that is short of processors lets in only as much for each tick as it can build in one, and shares that budget
// among its tenants. Those that want less than an even share get all of it. The others take turns: all of a tenant's
// batches get in for one tick, and none for the next few. Half of a small batch's cost is its block's, so the same
// batches in fewer blocks pay for the refusals. Slow storage does not start this, since refusing would not speed that up.

const (
	// A tick is late if most of its blocks are built over lateBuild after they were due, while at least leastBatches are in progress.
	// So many senders that wait for their receipts may queue, which harms nobody.
	lateBuild    = 200 * time.Millisecond
	leastBatches = 256
	// The budget begins after behindTicks late ones, and ends once it has been more than enough for as many.
	// A tick that is several times too late counts that often, up to mostPerTick, so that one stall is not enough.
	behindTicks, mostPerTick = 8, 3
	// While there is a budget, queueTicks times as many batches may be in progress. Probes of health wait behind their work.
	queueTicks = 3
	// Each late tick cuts it, and each other one raises it.
	budgetCut, budgetRise = 0.93, 1.04
	// Past mostOverUsual times what the node gets done it rises slowly, and a cut starts from there. It never falls below leastBudget.
	mostOverUsual, leastBudget = 1.3, 32
	// A turn has the shares of up to longestTurn ticks.
	longestTurn = 6
	// A batch costs one, and one more for each costBytes of its text.
	costBytes = 64 << 10
	// refusalsPerBatch of the cheapest kind take about a quarter as long as a small batch does on all nodes.
	refusalsPerBatch = 2.5
)

// costOf is for a body of that length, or of an unknown one if that is not above zero.
func costOf(length int64, encoding Encoding) float64 {
	if encoding != Identity {
		length *= typicalRatio
	}
	return 1 + float64(max(length, 0))/costBytes
}

// turns is safe for concurrent use. Its amounts are costs for one tick.
type turns struct {
	// watching is set from the first late tick on, and limiting while there is a budget.
	watching, limiting atomic.Bool

	mu sync.Mutex
	// ends is when the present tick does. onTime and late count its blocks.
	ends         time.Time
	onTime, late int
	// lag sums how long after they were due those were built, and lastLag is the mean of the last tick that had any.
	lag, lastLag time.Duration
	// built is the present tick's, and usual the mean of the last few.
	built, usual float64
	// behind counts late ticks before there is a budget, and ample those in a row for which it was enough.
	behind, ample int
	budget, share float64
	// isGeneral is set if most tenants, and more than one, want more than the share.
	isGeneral bool
	tenants   map[shard.TenantID]*appetite
}

// appetite is one tenant's.
type appetite struct {
	// asked is for the present tick, and demand the mean of the last few.
	asked, demand float64
	// credit is its shares that it has not used, and allowed what it may still get in for the present tick.
	credit, allowed float64
}

// noteBuilt is for a block that has had to wait for nothing but processors.
func (t *turns) noteBuilt(now time.Time, sinceDue time.Duration, cost float64, inProgress int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advance(now)
	t.built, t.lag = t.built+cost, t.lag+sinceDue
	if sinceDue > lateBuild && (inProgress >= leastBatches || t.budget > 0 && inProgress >= leastBatches/2) {
		t.late++
	} else {
		t.onTime++
	}
}

// noteForwarded is for a batch that another node has answered for this one.
func (t *turns) noteForwarded(cost float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advance(time.Now())
	t.built += cost
}

// admits decides on a batch, and counts it. With onlyAsks, one that is let in is not counted.
func (t *turns) admits(tenant shard.TenantID, cost float64, inProgress int, now time.Time, onlyAsks bool) bool {
	if !t.watching.Load() {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advance(now)
	if t.tenants == nil {
		return true
	}
	a := t.tenants[tenant]
	if a == nil {
		a = &appetite{allowed: longestTurn * t.share}
		t.tenants[tenant] = a
	}
	hasRoom := a.demand <= t.share || float64(inProgress) < max(queueTicks*t.budget, leastBatches)
	admitted := t.budget == 0 || a.allowed > 0 && hasRoom
	if admitted && onlyAsks {
		return true
	}
	a.asked += cost
	if admitted && t.budget > 0 {
		a.credit, a.allowed = a.credit-cost, a.allowed-cost
	}
	return admitted
}

// advance ends the present tick if it is over. It needs t.mu.
func (t *turns) advance(now time.Time) {
	if now.Before(t.ends) {
		return
	}
	const meanOver = 4
	passed := 1 + min(now.Sub(t.ends)/defaultTick, behindTicks) // A starved node may notice several at once.
	ticks := float64(passed)
	t.usual += (t.built/ticks - t.usual) / (2 * meanOver)
	demands := make([]float64, 0, len(t.tenants))
	for _, a := range t.tenants {
		a.demand, a.asked = a.demand+(a.asked/ticks-a.demand)/meanOver, 0
		demands = append(demands, a.demand)
	}
	t.adjustBudget(int(passed))
	if blocks := t.late + t.onTime; blocks > 0 {
		t.lastLag, t.lag = t.lag/time.Duration(blocks), 0
	}
	t.ends, t.onTime, t.late, t.built = now.Add(defaultTick-sinceTick(now, defaultTick)), 0, 0, 0
	if t.budget > 0 {
		t.deal(demands, ticks)
	}
	watching := t.budget > 0 || t.behind > 0
	if !watching {
		t.tenants = nil
	} else if t.tenants == nil {
		t.tenants = map[shard.TenantID]*appetite{}
	}
	t.watching.Store(watching)
	t.limiting.Store(t.budget > 0)
}

// adjustBudget follows some ticks. A tick that has built nothing says little.
func (t *turns) adjustBudget(ticks int) {
	blocks, wasLate := t.late+t.onTime, t.late > t.onTime
	lateness := min(max(int(t.lag/time.Duration(max(blocks, 1))/lateBuild), 1), mostPerTick)
	switch {
	case t.budget > 0 && wasLate && t.lag < t.lastLag*time.Duration(blocks): // It is catching up.
	case t.budget > 0 && wasLate:
		t.budget = max(min(t.budget, mostOverUsual*t.usual)*math.Pow(budgetCut, float64(lateness)), leastBudget)
	case t.budget > 0:
		rises := float64(ticks)
		if t.budget > mostOverUsual*t.usual {
			rises /= 4
		}
		t.budget *= math.Pow(budgetRise, rises)
	case wasLate:
		t.behind += lateness
		if t.behind >= behindTicks {
			t.budget, t.behind, t.ample = max(t.usual, leastBudget), 0, 0
		}
	case blocks > 0 || ticks > 1:
		t.behind = max(t.behind-ticks, 0)
	}
}

// deal says who may send how much for the next tick. Of those that want more than a share, the longest unserved go first.
func (t *turns) deal(demands []float64, ticks float64) {
	var isAmple bool
	t.share, isAmple = evenShare(demands, t.budget)
	t.ample += int(ticks)
	if !isAmple {
		t.ample = 0
	} else if t.ample >= behindTicks {
		t.budget = 0
	}
	var greedy []*appetite
	longest, left := longestTurn*t.share, t.budget
	for _, a := range t.tenants {
		a.credit, a.allowed = min(a.credit+ticks*t.share, 2*longest), longest
		if a.demand > t.share {
			greedy = append(greedy, a)
		} else {
			left -= a.demand
		}
	}
	longest, t.isGeneral = min(longest, left), len(greedy) > max(len(t.tenants)/2, 1)
	slices.SortFunc(greedy, func(a, b *appetite) int { return cmp.Compare(b.credit, a.credit) })
	for _, a := range greedy {
		a.allowed = 0
		if left > 0 && a.credit > -longest {
			a.allowed, left = longest, left-min(a.demand, longest)
		}
	}
	const forgotten = 0.01
	maps.DeleteFunc(t.tenants, func(_ shard.TenantID, a *appetite) bool { return a.demand < forgotten && a.credit > 0 })
}

// refusalGap is as in Node.
func (t *turns) refusalGap() time.Duration {
	if !t.limiting.Load() {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advance(time.Now())
	if t.budget == 0 || !t.isGeneral {
		return 0
	}
	return time.Duration(float64(defaultTick) / (refusalsPerBatch * max(t.budget, leastBatches)))
}

// evenShare returns the most that any one may have, if some demands are to fit a budget, and whether they all do.
func evenShare(demands []float64, budget float64) (share float64, allFit bool) {
	slices.Sort(demands)
	left := budget
	for i, demand := range demands {
		share = left / float64(len(demands)-i)
		if demand > share {
			return share, false
		}
		left -= demand
	}
	return budget, true
}
