package node

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Each kind of holder takes all that it is given, in every order.
func TestAnIngestNodesBoundsAddUpToItsBudget(t *testing.T) {
	const connectionBytes = 40 << 10 // the least that one with a request takes
	for _, budget := range []int64{128 << 20, 256 << 20, 512 << 20, 4 << 30} {
		for _, order := range []string{"lcs", "lsc", "cls", "csl", "slc", "scl"} {
			n := &node{memory: budget}
			ceiling, admitted := n.newCeiling(), int64(0)
			batches := memory.NewBudget(memory.Limits{Total: int(budget / 2), Ceiling: ceiling})
			shipped := memory.NewBudget(memory.Limits{Total: int(budget / 4), Ceiling: ceiling})
			take := func(bytes int64, granted bool) {
				if granted {
					admitted += bytes
				}
			}
			for _, holder := range order {
				switch holder {
				case 'l':
					take(n.largestBatchBytes(), batches.Reserve(1).Grow(int(n.largestBatchBytes())) == nil)
					if admitted == 0 {
						t.Errorf("an idle node of %d MiB refuses its largest batch", budget>>20)
					}
				case 'c':
					for range httpserver.IngestConnections(budget) {
						take(connectionBytes, ceiling.Take(connectionBytes, 0))
					}
				case 's':
					for tenant := range shard.TenantID(budget >> 20) {
						take(1<<20, batches.Reserve(2+tenant).Grow(1<<20) == nil)
						take(1<<20, shipped.Reserve(2+tenant).Grow(1<<20) == nil)
					}
				}
			}
			if sum := restingBytes + httpserver.KeptConnectionBytes + admitted; sum > budget {
				t.Errorf("in the order %s, an ingest node admits %d MiB on a budget of %d", order, sum>>20, budget>>20)
			}
		}
	}
}

func TestTheGoalOfAHeapInWavesRisesAtOnceAndFallsSlowly(t *testing.T) {
	const gb = 1e9
	goal := heapGoal{inWaves: true}
	now := time.Now()
	for _, step := range []struct {
		after time.Duration
		live  float64
		want  int
	}{{0, 8 * gb, garbagePercent}, {time.Second, 7 * gb, 84}, {time.Second, 12 * gb, garbagePercent}, {time.Second, 4 * gb, 380}, {10 * time.Minute, 4 * gb, 140}} {
		now = now.Add(step.after)
		if got := goal.percent(now, step.live, gb/10); got != step.want {
			t.Errorf("%g live bytes allow %d%% of garbage, want %d%%", step.live, got, step.want)
		}
	}
}

func TestASmallHeapOfPointersMayUseTheRoomBelowItsLimit(t *testing.T) {
	const mb = 1 << 20
	for _, c := range []struct {
		live, scanned, limit float64
		want                 int
	}{{350, 100, 896, 132}, {350, 100, 410, garbagePercent}, {350, 10, 896, garbagePercent}, {4000, 1000, 16000, garbagePercent}, {100, 50, 16000, 200}} {
		goal := heapGoal{limit: c.limit * mb}
		if got := goal.percent(time.Now(), c.live*mb, c.scanned*mb); got != c.want {
			t.Errorf("%+v allows %d%% of garbage", c, got)
		}
	}
}
