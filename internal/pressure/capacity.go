package pressure

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// The Go runtime's memory limit is soft, and covers only Go's own memory. Work that makes
// garbage faster than it is collected passes the limit, a large buffer comes on top of the
// last one's garbage, and the SQL parser's C heap comes on top of both. So whoever allocates
// much says so here first, and is the one to wait for a collection if the heap is full.

const (
	// The heap is looked at each time that the announced bytes come to this part of the limit.
	checksPerLimit = 32
	// leastOutsideBytes is too little to be worth changing the limit, which stops every goroutine.
	leastOutsideBytes = 1 << 20
	// Scratch admits one part in scratchShare of the limit at once.
	scratchShare = 8
	// mostRest bounds the pause after a collection that was forced.
	mostRest = 50 * time.Millisecond
)

var heap struct {
	// untilCheck is how many more bytes may be announced without a look at the heap.
	untilCheck atomic.Int64
	// collecting is held during a forced collection, which makes other large allocations wait.
	collecting sync.Mutex

	mu sync.Mutex
	// outside is what Outside has reserved, and whole the runtime's limit before that.
	outside, whole int64
}

// MemoryLimit returns the runtime's limit as it was set, whatever Outside has reserved.
func MemoryLimit() int64 {
	heap.mu.Lock()
	defer heap.mu.Unlock()
	if heap.outside > 0 {
		return heap.whole
	}
	return debug.SetMemoryLimit(-1)
}

// FreeCapacity is called before, or just after, allocating that many bytes. If the heap
// has no room for them, it returns only after a collection. Hold no lock across it.
func FreeCapacity(bytes int64) {
	if heap.untilCheck.Add(-bytes) > 0 {
		return
	}
	heap.collecting.Lock()
	defer heap.collecting.Unlock()
	now := readHeap()
	if bytes < now.limit/checksPerLimit && heap.untilCheck.Load() > 0 {
		return // Another caller has just looked.
	}
	if now.inUse+bytes > now.limit {
		began := time.Now()
		runtime.GC()
		if bytes > now.limit/checksPerLimit && readHeap().inUse+bytes > now.limit {
			runtime.GC() // Pooled buffers go only with a second collection.
		}
		// Collections back to back would slow every other tenant's requests.
		time.Sleep(min(time.Since(began), mostRest))
	}
	heap.untilCheck.Store(now.limit / checksPerLimit)
}

// scratch bounds the memory of the steps that Scratch has admitted.
var scratch = sync.OnceValues(func() (*semaphore.Weighted, int64) {
	size := MemoryLimit() / scratchShare
	return semaphore.NewWeighted(size), size
})

// Scratch waits until a step that can be neither charged nor stopped halfway may take about that many
// bytes. The step must not wait for anything before it calls done. One that is too large runs alone.
func Scratch(ctx context.Context, bytes int64) (done func(), err error) {
	permits, size := scratch()
	weight := min(bytes, size)
	if err := permits.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	FreeCapacity(bytes)
	return func() { permits.Release(weight) }, nil
}

// Outside lowers the runtime's limit by bytes that C is about to allocate, until release is called.
// It never takes more than a quarter of the limit, which would leave the collector no room to work in.
func Outside(bytes int64) (release func()) {
	if bytes < leastOutsideBytes {
		return func() {}
	}
	changeOutside(bytes)
	if now := readHeap(); now.inUse+now.free > now.limit {
		heap.collecting.Lock()
		debug.FreeOSMemory()
		heap.collecting.Unlock()
	}
	return func() { changeOutside(-bytes) }
}

func changeOutside(bytes int64) {
	heap.mu.Lock()
	defer heap.mu.Unlock()
	if heap.outside == 0 {
		heap.whole = debug.SetMemoryLimit(-1)
	}
	heap.outside += bytes
	debug.SetMemoryLimit(heap.whole - min(heap.outside, heap.whole/4))
}

// heapReading is the runtime's memory at one moment, in bytes.
type heapReading struct {
	// inUse has objects, stacks, the runtime's own tables and the gaps between objects.
	// free is resident too, but ready to be used again.
	inUse, free int64
	// objects has garbage too, and live is what the last collection left of them.
	objects, live int64
	limit, cycles int64
}

func readHeap() heapReading {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return heapReading{
		inUse: value(0) - value(1) - value(2), free: value(1), objects: value(3), live: value(4), limit: value(5), cycles: value(6),
	}
}
