package sim

import (
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(1000) // the heap is tiny and the garbage is not
	m.Run()
}

func envNumber(t *testing.T, name string, otherwise uint64) uint64 {
	text := os.Getenv(name)
	if text == "" {
		return otherwise
	}
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return n
}

func TestSeeds(t *testing.T) { runSeeds(t) }

// Erasure rewrites the files out of turn and splits chunks, and must lose nothing by that.
func TestSeedsWithErasure(t *testing.T) { runSeeds(t, func(w *world) { w.erases = true }) }

func runSeeds(t *testing.T, variations ...func(*world)) {
	runWorlds(t, (*world).build, envNumber(t, "SHARDLOG_SIM_SEEDS", 200), variations...)
}

func runWorlds(t *testing.T, build func(*world), count uint64, variations ...func(*world)) {
	if seed := envNumber(t, "SHARDLOG_SIM_SEED", 0); seed != 0 {
		if _, err := simulateWorld(build, seed, os.Stdout, variations...); err != nil {
			t.Fatal(err)
		}
		return
	}
	first := envNumber(t, "SHARDLOG_SIM_FIRST", 1)
	maxFailures := envNumber(t, "SHARDLOG_SIM_FAILURES", 1)
	var (
		started, failures atomic.Uint64
		workers           sync.WaitGroup
		mu                sync.Mutex
		reached           coverage
	)
	// A write finds its disk full in only one world of some hundreds, so further seeds are run until every kind of event has come.
	wanted := func(i uint64) bool {
		mu.Lock()
		defer mu.Unlock()
		return i < count || i < 10*count && !reached.isComplete()
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := started.Add(1) - 1; wanted(i) && failures.Load() < maxFailures; i = started.Add(1) - 1 {
				w, err := simulateWorld(build, first+i, nil, variations...)
				if err != nil {
					failures.Add(1)
					t.Errorf("SHARDLOG_SIM_SEED=%d fails %v", first+i, err)
				}
				mu.Lock()
				reached.merge(w.reached)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("reached %+v", reached)
	if !reached.isComplete() && !t.Failed() {
		t.Error("the runs have missed a whole kind of event")
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(10) {
		first, _ := simulate(seed, nil)
		again, _ := simulate(seed, &strings.Builder{})
		if first.digest != again.digest || first.now != again.now {
			t.Errorf("seed %d ran in two ways", seed)
		}
	}
}
