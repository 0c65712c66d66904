package ingest

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// busyNode is one processor behind turns. A batch and a block each take it a fixed time.
type busyNode struct {
	turns
	// backlog is the work that is left over from earlier ticks.
	backlog time.Duration
}

const batchTakes, blockTakes = 200 * time.Microsecond, 800 * time.Microsecond

// tick offers each tenant's batches, and returns how many of each got in.
func (n *busyNode) tick(offered []int) []int {
	admitted, inProgress := make([]int, len(offered)), 0
	for tenant, batches := range offered {
		for range batches {
			if n.admits(shard.TenantID(tenant), 1, inProgress, time.Now(), false) {
				admitted[tenant]++
				inProgress++
			}
		}
	}
	time.Sleep(defaultTick)
	for _, batches := range admitted {
		if batches > 0 {
			n.backlog += blockTakes + time.Duration(batches)*batchTakes
			n.noteBuilt(time.Now(), n.backlog, float64(batches), inProgress)
		}
	}
	// The node's other limits bound its backlog.
	n.backlog = min(max(n.backlog-defaultTick, 0), time.Second)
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

func each(tenants, batches int) []int {
	offered := make([]int, tenants)
	for i := range offered {
		offered[i] = batches
	}
	return offered
}

func TestAnOverloadedNodeKeepsItsRateAndSharesIt(t *testing.T) {
	const tenants, usual = 130, 5 // which takes 94% of the processor
	for _, times := range []int{2, 4} {
		simtime.Test(t, func(t *testing.T) {
			var n busyNode
			if _, sum := n.run(each(tenants, usual), 40); sum < tenants*usual-0.01 {
				t.Fatalf("of a load that fits, %.0f batches a tick got in", sum)
			}
			offered := each(tenants, times*usual)
			offered[0], offered[1] = 1, 100*usual
			n.run(offered, 120)
			means, sum := n.run(offered, 120)
			if sum < tenants*usual || n.backlog > 2*defaultTick || n.refusalGap() == 0 {
				t.Errorf("at %d times its load the node takes %.0f batches a tick, and is %v behind", times, sum, n.backlog)
			}
			if means[0] < 0.999 || means[1] > 1.5*means[2] {
				t.Errorf("a modest, a huge and a usual tenant got in %.2f", means[:3])
			}
			n.run(each(tenants, usual), 20)
			if _, sum := n.run(each(tenants, usual), 20); sum < tenants*usual-0.01 || n.limiting.Load() {
				t.Errorf("5 s after the overload, %.0f batches a tick get in", sum)
			}
		})
	}
}

func TestOneTenantsFloodCostsOthersNothing(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		var n busyNode
		offered := each(20, 3)
		offered[0] = 3000
		if means, _ := n.run(offered, 100); means[1] < 2.999 || !n.limiting.Load() || n.refusalGap() != 0 {
			t.Errorf("%.2f got in, and refusals are %v apart", means[:2], n.refusalGap())
		}
	})
}

func TestNeitherOneStallNorAFewSendersQueueStartsABudget(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		var n busyNode
		n.run(each(60, 5), 10)
		time.Sleep(5 * time.Second)
		n.backlog = 400 * time.Millisecond
		if _, sum := n.run(each(60, 5), 10); sum < 299.99 {
			t.Errorf("after a stall, %.0f batches a tick got in", sum)
		}
		for range 100 {
			n.backlog = time.Second
			if n.tick(each(10, 10))[0] < 10 {
				t.Fatal("100 senders that queue were refused")
			}
		}
	})
}
