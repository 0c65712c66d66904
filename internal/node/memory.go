package node

import (
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

const minBudgetBytes = 64 << 20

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
// not count: the binary and the SQL parser's C heap. The runtime's own
// environment variables win, for experiments.
func limitMemory(role cluster.Role, budget int64) {
	margin := budget / 10
	if role == cluster.Ingest {
		// The limit is soft, and one body's buffer can pass it by 64 MiB at a stroke.
		margin = max(margin, min(budget/5, 128<<20))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(budget - margin)
	}
}

// spareCollections is for roles that pass much data through little live memory,
// and so would collect garbage, and empty their pools, many times a second. The
// ballast is never touched, so it takes no real memory.
func (n *node) spareCollections() {
	ballast := make([]byte, min(n.memory/16, 128<<20))
	n.closers = append(n.closers, func() { runtime.KeepAlive(ballast) })
}

// collectOften is for a role whose heap is mostly a cache of flat columns. Those
// cost the collector little, while letting the heap double would have the kernel
// fault in and clear as many pages again.
func (n *node) collectOften() {
	if n.spareCollections(); os.Getenv("GOGC") == "" {
		debug.SetGCPercent(60)
	}
}
