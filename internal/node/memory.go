package node

import (
	"cmp"
	"context"
	"math"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const minBudgetBytes = 64 << 20

// smallBudgetBytes is the least that a process is given by default.
const smallBudgetBytes = 256 << 20

// restingBytes is about what a process takes before it does any work: the binary's pages, stacks and pools.
const restingBytes = 40 << 20

// idleHeapBytes is what the Go runtime and every package's tables take of the heap.
const idleHeapBytes = 16 << 20

// bytesPerProcessor is the least budget for each processor that a process uses. Each has
// partly filled spans of its own, and each makes garbage while the collector runs.
const bytesPerProcessor = 32 << 20

// smallHeapBytes is about the heap of a busy node that keeps no data in memory.
const smallHeapBytes = 384 << 20

// assumedMachineBytes stands in where the machine does not say.
const assumedMachineBytes = 8 << 30

var memTotal = regexp.MustCompile(`MemTotal:\s+(\d+) kB`)

// machineMemory returns the machine's memory, or its container's limit if that is less.
func machineMemory() int64 {
	total := int64(assumedMachineBytes)
	info, _ := os.ReadFile("/proc/meminfo")
	if m := memTotal.FindSubmatch(info); m != nil {
		kib, _ := strconv.ParseInt(string(m[1]), 10, 64)
		total = kib << 10
	}
	for _, path := range []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"} {
		text, _ := os.ReadFile(path)
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			total = min(total, limit)
		}
	}
	return total
}

// limitMemory has the collector keep to the budget, less what the runtime does
// not count: the binary and the SQL parser's C heap. A small budget also means
// few processors. The runtime's own environment variables win, for experiments.
func limitMemory(budget int64) {
	// The binary's pages come to 65 MiB once all are in use. And the limit is soft: one buffer can pass it by as much at a stroke.
	margin := max(budget/10, min(budget/5, 128<<20))
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(budget - margin)
	}
	most := int(budget / bytesPerProcessor)
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > most {
		runtime.GOMAXPROCS(most)
	}
}

// spareCollections is for roles that pass much data through little live memory,
// and so would collect garbage, and empty their pools, many times a second. The
// ballast is never touched, so it takes no real memory.
func (n *node) spareCollections() {
	if n.memory < smallBudgetBytes {
		return // It would count against the runtime's limit, which is then what sets the pace.
	}
	// It comes in pieces, since the runtime clears all of an allocation that has a single used page.
	const pieceBytes = 1 << 20
	ballast := make([][]byte, min(n.memory/16, 128<<20)/pieceBytes)
	for i := range ballast {
		ballast[i] = make([]byte, pieceBytes)
	}
	n.closers = append(n.closers, func() { runtime.KeepAlive(ballast) })
}

// collectOften is for a role whose heap is large, and mostly flat columns and results, which cost the collector little.
func (n *node) collectOften(goal heapGoal) {
	n.spareCollections()
	if os.Getenv("GOGC") != "" {
		return
	}
	debug.SetGCPercent(garbagePercent)
	goal.limit = float64(debug.SetMemoryLimit(-1))
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		heap := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
		for current, cycles := garbagePercent, uint64(0); beat.Sleep(ctx, time.Second); {
			// What has pointers is known only just after a collection, since garbage counts too from then on.
			metrics.Read(heap)
			if heap[0].Value.Uint64() == cycles {
				continue
			}
			cycles = heap[0].Value.Uint64()
			if percent := goal.percent(time.Now(), float64(heap[1].Value.Uint64()), float64(heap[2].Value.Uint64())); percent != current {
				current = percent
				debug.SetGCPercent(percent)
			}
		}
		return nil
	})
}

// garbagePercent is the least garbage that collectOften allows. With 25, collecting took a tenth of query nodes' time (journal/cheap-reads.md).
const garbagePercent = 60

// A heapGoal is the size at which a heap is collected.
type heapGoal struct {
	// inWaves is set if the live part often falls to a fraction, and soon rises again. The goal then falls slowly: the
	// runtime returns whatever lies above it, and taking a gigabyte back costs a virtual machine a second or more.
	inWaves bool
	// limit is the runtime's.
	limit float64
	bytes float64
	set   time.Time
}

// percent returns the garbage to allow beside so many live bytes, of which some have pointers.
func (g *heapGoal) percent(now time.Time, live, scanned float64) int {
	const halfLife = 10 * time.Minute
	// With the usual garbage, a small heap that is full of pointers would be collected several times a second.
	percent := max(garbagePercent, min(100*min(8*scanned, 512<<20, 0.9*g.limit-live)/(live+1), 200))
	if g.inWaves {
		lately := g.bytes * math.Exp2(-now.Sub(g.set).Seconds()/halfLife.Seconds())
		percent = max(percent, 100*(lately-live)/(live+1))
	}
	g.bytes, g.set = live*(1+percent/100), now
	return int(percent+2) / 4 * 4 // Each change stops every goroutine, so it goes in steps.
}

// largestBatchBytes is the most that one batch may take of an ingest node that is otherwise idle.
func (n *node) largestBatchBytes() int64 {
	if n.memory < smallBudgetBytes {
		const garbageBytes = 8 << 20
		return max(n.memory-restingBytes-idleHeapBytes-garbageBytes, n.memory/3)
	}
	return n.memory - max(n.memory/8, restingBytes+idleHeapBytes)
}

// newCeiling returns the bound on all that an ingest node's tenants hold. The rest of the
// budget is for the process itself, and for the few connections that never give way.
func (n *node) newCeiling() *memory.Ceiling {
	return memory.NewCeiling(n.largestBatchBytes()).Within(n.memory - restingBytes - httpserver.KeptConnectionBytes)
}

// limitsWithinBudget returns a function that gives the limits which an ingest node with that budget holds a tenant to.
// Every process that follows a shard holds its field names and its deletes, and its log's replicas hold its keys.
// So small budgets lower those defaults. The ingest node's budget stands for the others'.
func (n *node) limitsWithinBudget(budget int64) func(set quota.Limits) quota.Limits {
	logNodes := 0
	for _, other := range n.file.Nodes {
		if other.Role == cluster.Log && !other.Retired {
			logNodes++
		}
	}
	// One tenant's keys may take half of the log nodes' memory.
	keysBytes := budget / 2 * int64(logNodes) / int64(n.file.Replicas)
	most := map[quota.Limit]int64{quota.RememberedKeys: keysBytes / shard.KeyBytes}
	if budget < smallBudgetBytes {
		most[quota.FieldBytes], most[quota.PendingDeleteBytes] = budget/16, budget/16
	}
	var defaults quota.Limits
	for l, amount := range most {
		defaults[l] = min(defaults.Get(l), amount)
	}
	return func(limits quota.Limits) quota.Limits {
		for l := range limits {
			limits[l] = cmp.Or(limits[l], defaults[l])
		}
		return limits
	}
}
