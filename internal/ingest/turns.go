package ingest

import (
	"maps"
	"math"
	"math/rand/v2"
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
	// A turn has the shares of up to longestTurn ticks.
	longestTurn = 6
	// A batch costs one, and one more for each costBytes of its text.
	costBytes = 64 << 10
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
	tenants       map[shard.TenantID]*appetite
}

// appetite is one tenant's.
type appetite struct {
	// asked is for the present tick, and demand the mean of the last few.
	asked, demand float64
	// credit is its shares that it has not used. It gets nothing in while it rests.
	credit float64
	rests  bool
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
		a = &appetite{credit: longestTurn * t.share}
		t.tenants[tenant] = a
	}
	hasRoom := a.demand <= t.share || float64(inProgress) < max(queueTicks*t.budget, leastBatches)
	admitted := t.budget == 0 || !a.rests && a.credit > -t.share && hasRoom
	if admitted && onlyAsks {
		return true
	}
	a.asked += cost
	if admitted {
		a.credit -= cost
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
	t.usual += (t.built/ticks - t.usual) / meanOver
	demands := make([]float64, 0, len(t.tenants))
	for _, a := range t.tenants {
		a.demand, a.asked = a.demand+(a.asked/ticks-a.demand)/meanOver, 0
		demands = append(demands, a.demand)
	}
	begins := t.adjustBudget(int(passed))
	if blocks := t.late + t.onTime; blocks > 0 {
		t.lastLag, t.lag = t.lag/time.Duration(blocks), 0
	}
	t.ends, t.onTime, t.late, t.built = now.Add(defaultTick-sinceTick(now, defaultTick)), 0, 0, 0
	if t.budget > 0 {
		t.deal(demands, ticks, begins)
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

// adjustBudget reports whether the budget has just begun. A tick that has built nothing says little.
func (t *turns) adjustBudget(ticks int) (begins bool) {
	blocks, wasLate := t.late+t.onTime, t.late > t.onTime
	switch {
	case t.budget > 0 && wasLate && t.lag < t.lastLag*time.Duration(blocks): // It is catching up.
	case t.budget > 0 && wasLate:
		t.budget *= budgetCut
	case t.budget > 0:
		t.budget *= math.Pow(budgetRise, float64(ticks))
	case wasLate:
		t.behind += min(max(int(t.lag/time.Duration(blocks)/lateBuild), 1), mostPerTick)
		if t.behind >= behindTicks {
			t.budget, t.behind, t.ample = max(t.usual, 1), 0, 0
			return true
		}
	case blocks > 0 || ticks > 1:
		t.behind = max(t.behind-ticks, 0)
	}
	return false
}

// deal gives each tenant its share for the next tick.
func (t *turns) deal(demands []float64, ticks float64, isFirst bool) {
	var isAmple bool
	t.share, isAmple = evenShare(demands, t.budget)
	t.ample += int(ticks)
	if !isAmple {
		t.ample = 0
	} else if t.ample >= behindTicks {
		t.budget = 0
	}
	for _, a := range t.tenants {
		turn := min(a.demand, longestTurn*t.share)
		if isFirst {
			a.credit = rand.Float64() * turn // or all would have their turns at once
		}
		a.credit = min(a.credit+ticks*t.share, (longestTurn+1)*t.share)
		a.rests = a.demand > t.share && a.credit < turn
	}
	const forgotten = 0.01
	maps.DeleteFunc(t.tenants, func(_ shard.TenantID, a *appetite) bool { return a.demand < forgotten && a.credit > 0 })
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
