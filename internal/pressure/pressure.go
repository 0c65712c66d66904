// Package pressure measures how short a process is of processors and of memory,
// so that it can take on less before it falls behind for good.
package pressure

import (
	"cmp"
	"context"
	"math"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
)

const (
	period = 250 * time.Millisecond
	// smoothing is the weight of each new reading, so a change shows within about a second.
	smoothing = 0.3
	// idleCPU is the use in a period below which the threads are not worth reading.
	idleCPU = period / 50
	// heapShare is how much the live heap may fill of the room that the runtime's memory limit leaves
	// for objects. With less room than that for garbage, the collector takes most of the processor.
	heapShare = 0.72
	// The excess rises by at most one part in riseSteps of that with each reading, unless the heap is nine tenths full. Whoever gives memory up takes
	// seconds to do so, and an excess that ran ahead of them would have all of it dropped for a passing peak.
	riseSteps = 32
)

// Gauge holds the latest readings. The zero Gauge reads zero until it is Run.
type Gauge struct {
	coreWait   atomic.Uint64 // the bits of a float64
	heapExcess atomic.Int64
}

// CoreWait is how long the process's threads have lately waited for a core, for each
// second that they ran. It is near 0 on an idle machine, about 1 on a busy one, and
// rises without bound on one that is starved. It is 0 where the system does not say.
func (g *Gauge) CoreWait() float64 { return math.Float64frombits(g.coreWait.Load()) }

// HeapExcess is how many bytes the caches should do without just now. It rises
// while the live heap is above its share of the memory limit, and falls while it is below.
func (g *Gauge) HeapExcess() int64 { return g.heapExcess.Load() }

// Run takes readings until ctx ends.
func (g *Gauge) Run(ctx context.Context) error {
	var threads threadTimes
	var live heapWatch
	var ran, waited float64
	lastCPU := ProcessCPU()
	for beat.Next(ctx, period) {
		ran, waited = ran*(1-smoothing), waited*(1-smoothing)
		if cpu := ProcessCPU(); cpu-lastCPU >= idleCPU {
			lastCPU = cpu
			moreRan, moreWaited := threads.advance()
			ran, waited = ran+smoothing*moreRan.Seconds(), waited+smoothing*moreWaited.Seconds()
		}
		// A process that hardly runs is not starved, however long its few wake-ups take.
		g.coreWait.Store(math.Float64bits(waited / max(ran, 2*idleCPU.Seconds())))
		g.heapExcess.Store(live.advance())
	}
	return nil
}

// ProcessCPU returns the processor time that this process has used.
func ProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for another argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// threadTimes has each thread's last reading, by its id.
type threadTimes struct {
	process string // its id, or empty for this one
	last    map[string][2]time.Duration
}

func (t *threadTimes) dir() string { return "/proc/" + cmp.Or(t.process, "self") + "/task/" }

// advance returns how long all threads have run, and waited to run, since the last call.
func (t *threadTimes) advance() (ran, waited time.Duration) {
	threads, _ := os.ReadDir(t.dir())
	next := make(map[string][2]time.Duration, len(threads))
	for _, thread := range threads {
		now, ok := parseSchedstat(readShort(t.dir() + thread.Name() + "/schedstat"))
		if !ok {
			continue // it has just ended
		}
		next[thread.Name()] = now
		if before, known := t.last[thread.Name()]; known {
			ran += max(now[0]-before[0], 0)
			waited += max(now[1]-before[1], 0)
		}
	}
	t.last = next
	return ran, waited
}

// readShort returns a file's first line or so, in a third of the system calls that os.ReadFile makes.
func readShort(path string) string {
	fd, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer syscall.Close(fd)
	var text [64]byte
	n, _ := syscall.Read(fd, text[:])
	return string(text[:max(n, 0)])
}

// parseSchedstat reads the nanoseconds on a core and those in its queue.
func parseSchedstat(text string) (times [2]time.Duration, ok bool) {
	fields := strings.Fields(text)
	if len(fields) < len(times) {
		return times, false
	}
	for i := range times {
		n, err := strconv.ParseInt(fields[i], 10, 64)
		if err != nil {
			return times, false
		}
		times[i] = time.Duration(n)
	}
	return times, true
}

// heapWatch integrates the live heap's distance from its target, once for each collection.
type heapWatch struct {
	cycles, excess int64
}

func (h *heapWatch) advance() int64 {
	now := readHeap()
	if now.cycles != h.cycles {
		h.cycles = now.cycles
		// Stacks, the runtime's own tables and the gaps between objects take over a third of a small budget.
		overhead, limit := now.inUse-now.objects, MemoryLimit()
		h.observe(now.live, max(limit-overhead, limit/2))
	}
	return h.excess
}

func (h *heapWatch) observe(live, capacity int64) {
	target := int64(float64(capacity) * heapShare)
	h.excess = min(max(h.excess+min((live-target)/2, max(target/riseSteps, live-capacity*9/10)), 0), target)
}
