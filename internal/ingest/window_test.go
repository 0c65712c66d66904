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
	// inBursts has all of a tenant's batches of a tick come before the next tenant's.
	inBursts bool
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
	offer := func(tenant int) {
		if n.enter(shard.TenantID(tenant)) {
			admitted[tenant]++
			n.gathering[tenant]++
		} else {
			n.turnAway(shard.TenantID(tenant), time.Now())
		}
	}
	if n.inBursts {
		for tenant, batches := range offered {
			for range batches {
				offer(tenant)
			}
		}
	} else {
		for round := range slices.Max(offered) {
			for tenant, batches := range offered {
				if round < batches {
					offer(tenant)
				}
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

// inBothOrders runs a test with the tenants' batches mixed, and with them in bursts.
func inBothOrders(t *testing.T, test func(*testing.T, *busyNode)) {
	for name, inBursts := range map[string]bool{"mixed": false, "in bursts": true} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				n := newBusyNode()
				n.inBursts = inBursts
				test(t, n)
			})
		})
	}
}

func each(tenants, batches int) []int { return slices.Repeat([]int{batches}, tenants) }

func TestAnOverloadedNodeKeepsItsRateAndSharesIt(t *testing.T) {
	const tenants, usual = 130, 5 // which takes 94% of the processor
	// docs/internals/ingest.md gives this bound.
	const longest = 2 * time.Second
	for _, times := range []int{2, 4} {
		inBothOrders(t, func(t *testing.T, n *busyNode) {
			if _, sum := n.run(each(tenants, usual), 40); sum < tenants*usual-0.01 {
				t.Fatalf("of a load that fits, %.0f batches a tick got in", sum)
			}
			offered := each(tenants, times*usual)
			offered[0], offered[1] = 1, 100*usual
			n.run(offered, 120)
			means, sum := n.run(offered, 120)
			if queued := time.Duration(float64(n.batches) / sum * float64(defaultTick)); sum < tenants*usual || queued > longest || n.refusalGap() == 0 {
				t.Errorf("at %d times its load the node takes %.0f batches a tick, and is %v behind", times, sum, queued)
			}
			if means[0] < 0.999 || means[1] > 1.5*means[2] {
				t.Errorf("at %d times, a modest, a huge and a usual tenant got in %.2f", times, means[:3])
			}
			n.run(each(tenants, usual), 20)
			if _, sum := n.run(each(tenants, usual), 20); sum < tenants*usual-0.01 || n.full.Load() || n.window.isShort {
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
	inBothOrders(t, func(t *testing.T, n *busyNode) {
		offered := each(20, 3)
		offered[0] = 3000
		if means, _ := n.run(offered, 100); means[1] < 2.999 || means[0] > 2000 || n.refusalGap() != 0 {
			t.Errorf("%.2f got in, and refusals are %v apart", means[:2], n.refusalGap())
		}
	})
}

func TestNeitherOneStallNorAFewSendersQueueNarrowsTheWindow(t *testing.T) {
	inBothOrders(t, func(t *testing.T, n *busyNode) {
		takesAll := func(when string, offered []int, ticks int) {
			for range ticks {
				if admitted := n.tick(offered); !slices.Equal(admitted, offered) || n.window.isShort {
					t.Fatalf("%s, %v got in, and the window is %+v", when, admitted, n.window)
				}
			}
		}
		takesAll("at first", each(130, 5), 10)
		time.Sleep(5 * time.Second)
		n.lateBy = 5 * time.Second
		takesAll("in a stall", each(130, 5), 1)
		n.lateBy = 0
		takesAll("after a stall", each(130, 5), 10)
		n.lateBy = time.Second
		takesAll("while 100 senders queue", each(10, 10), 100)
	})
}
