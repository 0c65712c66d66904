package ingest

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// busyNode is one processor behind a window. A batch and a block each take it a fixed time.
type busyNode struct {
	*overload
	// lateBy makes every block late, whatever the node lets in.
	lateBy time.Duration
	// queue has at most one block for each tenant, and gathering the batches that wait for the next.
	queue     []queuedBlock
	gathering map[int]int
	spare     time.Duration
}

type queuedBlock struct {
	tenant, batches int
	due             time.Time
}

const batchTakes, blockTakes = 200 * time.Microsecond, 800 * time.Microsecond

func newBusyNode() *busyNode {
	return &busyNode{overload: newOverload(1, 100_000), gathering: map[int]int{}}
}

// tick offers each tenant's batches, and returns how many of each got in.
func (n *busyNode) tick(offered []int) []int {
	admitted := make([]int, len(offered))
	for round := range slices.Max(offered) {
		for tenant, batches := range offered {
			if round >= batches {
				continue
			}
			if n.enter(shard.TenantID(tenant)) {
				admitted[tenant]++
				n.gathering[tenant]++
			} else {
				n.turnAway(shard.TenantID(tenant), time.Now())
			}
		}
	}
	for tenant := range offered {
		if n.gathering[tenant] > 0 && !slices.ContainsFunc(n.queue, func(b queuedBlock) bool { return b.tenant == tenant }) {
			n.queue, n.gathering[tenant] = append(n.queue, queuedBlock{tenant, n.gathering[tenant], time.Now()}), 0
		}
	}
	for n.spare = min(n.spare, 0) + defaultTick; n.spare > 0 && len(n.queue) > 0; n.queue = n.queue[1:] {
		b := n.queue[0]
		n.spare -= blockTakes + time.Duration(b.batches)*batchTakes
		n.noteBuilt(time.Since(b.due) + defaultTick - n.spare + n.lateBy)
		for range b.batches {
			n.leave(shard.TenantID(b.tenant))
		}
	}
	time.Sleep(defaultTick)
	n.sweep(time.Now())
	return admitted
}

// run returns the mean of some ticks.
func (n *busyNode) run(offered []int, ticks int) (means []float64, sum float64) {
	means = make([]float64, len(offered))
	for range ticks {
		for tenant, batches := range n.tick(offered) {
			means[tenant] += float64(batches) / float64(ticks)
			sum += float64(batches) / float64(ticks)
		}
	}
	return means, sum
}

func each(tenants, batches int) []int { return slices.Repeat([]int{batches}, tenants) }

func TestAnOverloadedNodeKeepsItsRateAndSharesIt(t *testing.T) {
	const tenants, usual = 130, 5 // which takes 94% of the processor
	for _, times := range []int{2, 4} {
		simtime.Test(t, func(t *testing.T) {
			n := newBusyNode()
			if _, sum := n.run(each(tenants, usual), 40); sum < tenants*usual-0.01 {
				t.Fatalf("of a load that fits, %.0f batches a tick got in", sum)
			}
			offered := each(tenants, times*usual)
			offered[0], offered[1] = 1, 100*usual
			n.run(offered, 120)
			means, sum := n.run(offered, 120)
			if queued := time.Duration(float64(n.batches) / sum * float64(defaultTick)); sum < tenants*usual || queued > longestQueue*5/4 || n.refusalGap() == 0 {
				t.Errorf("at %d times its load the node takes %.0f batches a tick, and is %v behind", times, sum, queued)
			}
			if means[0] < 0.999 || means[1] > 1.5*means[2] {
				t.Errorf("at %d times, a modest, a huge and a usual tenant got in %.2f", times, means[:3])
			}
			n.run(each(tenants, usual), 20)
			if _, sum := n.run(each(tenants, usual), 20); sum < tenants*usual-0.01 || n.full.Load() {
				t.Errorf("5 s after the overload, %.0f batches a tick get in", sum)
			}
		})
	}
}

// KN30: other processes, or the refusals themselves, make blocks late. A bound on the rate fell to nothing then.
func TestLatenessThatRefusalsDoNotCureCostsNoBatches(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		n := newBusyNode()
		n.lateBy = time.Second
		if _, sum := n.run(each(130, 5), 200); sum < 649.99 || !n.window.isShort {
			t.Errorf("%.0f of 650 batches a tick got in", sum)
		}
	})
}

func TestANodeThatIsStarvedForAWhileKeepsItsBlocksLarge(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		n := newBusyNode()
		n.lateBy = time.Second
		for range 100 {
			n.tick(each(50, 40))
			n.spare -= defaultTick * 19 / 20
		}
		if share := n.window.width / 50; !n.window.isShort || share < 20 {
			t.Errorf("each tenant may have %d batches in progress", share)
		}
	})
}

func TestOneTenantsFloodCostsOthersNothing(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		n := newBusyNode()
		offered := each(20, 3)
		offered[0] = 3000
		if means, _ := n.run(offered, 100); means[1] < 2.999 || means[0] > 2000 || n.refusalGap() != 0 {
			t.Errorf("%.2f got in, and refusals are %v apart", means[:2], n.refusalGap())
		}
	})
}

func TestNeitherOneStallNorAFewSendersQueueNarrowsTheWindow(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		n := newBusyNode()
		n.run(each(130, 5), 10)
		time.Sleep(5 * time.Second)
		n.lateBy = 5 * time.Second
		n.tick(each(130, 5))
		n.lateBy = 0
		n.tick(each(130, 5))
		if n.window.isShort {
			t.Error("one stall has narrowed it")
		}
		n.lateBy = time.Second
		n.run(each(10, 10), 100)
		if n.window.isShort {
			t.Error("100 senders that queue have narrowed it")
		}
	})
}
