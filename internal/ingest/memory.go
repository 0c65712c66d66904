package ingest

import (
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// slowUpload is how long a body may take when others want its memory, and
	// stalledUpload how long it may take at all.
	slowUpload    = 3 * time.Second
	stalledUpload = 5 * time.Minute
	// evictEvery keeps a storm of refusals from searching the uploads each time.
	evictEvery = 100 * time.Millisecond
	// maxWorkBytes is more than building a full shared block takes.
	maxWorkBytes = 6 * fullBytes
	// leastUnfoldBytes is what any node lets an Arrow stream unfold into: enough for the largest body of 64-bit values.
	leastUnfoldBytes = 272 << 20
)

var errNoMemory = fault.New(fault.OverLimit, "the node has no memory to spare for this tenant: send the batch again shortly")

// memory shares a budget between tenants, and never makes anyone wait.
//
// A request may grow while its tenant's other requests hold no more than would be
// left free. So k tenants that each want everything get a (k+1)th each, and the
// last share is there for those who want little. While the others hold next to
// nothing, one request may pass the limit, or the largest could never be served.
//
// With many tenants that share is next to nothing. So bodies may not take the
// reserve, or they would leave no room to parse any of them, and none would be saved.
type memory struct {
	limit, reserve int

	mu   sync.Mutex
	used int
	// working is the part of used that builds blocks.
	working int
	// excess is the sum of the holdings' own.
	excess    int
	tenants   map[shard.TenantID]int
	uploads   map[*holding]upload
	lastEvict time.Time
}

// upload is a body that is still arriving.
type upload struct {
	since     time.Time
	interrupt func()
}

// holding is one request's memory. Its fields are guarded by the memory's lock.
type holding struct {
	of          *memory
	tenant      shard.TenantID
	bytes       int
	interrupted bool
	// request is set if this is the memory for building a block, led by that request.
	request *holding
	// beside is what that request held at the time.
	beside int
	// unfolded belongs to the goroutine that builds the block.
	unfolded int
}

func newMemory(limit, processors int) *memory {
	return &memory{limit: limit, reserve: min(processors*maxWorkBytes, limit/4),
		tenants: map[shard.TenantID]int{}, uploads: map[*holding]upload{}}
}

func (m *memory) open(tenant shard.TenantID) *holding { return &holding{of: m, tenant: tenant} }

// openWork is for a batch that has a processor. Up to maxWorkBytes it may take
// whatever is free, or a tenant whose share is full of waiting bodies could never
// get rid of one.
func (m *memory) openWork(request *holding) *holding {
	return &holding{of: m, tenant: request.tenant, request: request, beside: request.bytes}
}

func (m *memory) inUse() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used
}

// grow asks for memory before it is allocated.
func (h *holding) grow(bytes int) error {
	m := h.of
	m.mu.Lock()
	defer m.mu.Unlock()
	free := m.limit - m.used + m.excess - h.excess()
	own := h.bytes
	if h.request != nil {
		own += h.request.bytes
	}
	quiet, modestWork := m.used-own <= m.limit/8, h.request != nil && h.bytes+bytes <= maxWorkBytes
	if h.request == nil {
		free -= max(m.reserve-m.working, 0)
	}
	if quiet || modestWork && bytes <= free || m.tenants[h.tenant]-own <= free-bytes {
		h.add(bytes)
		return nil
	}
	if now := time.Now(); now.Sub(m.lastEvict) >= evictEvery {
		m.lastEvict = now
		m.evict(func(other *holding, u upload) bool {
			// One tenant's flood must not cut off another's few slow senders.
			return now.Sub(u.since) > slowUpload && m.tenants[other.tenant] >= m.tenants[h.tenant]
		})
	}
	return errNoMemory
}

// unfold is grow for a body whose size says nothing about its needs.
func (h *holding) unfold(bytes int) error {
	if h.unfolded += bytes; h.unfolded > max(h.of.limit, leastUnfoldBytes) {
		return event.ErrTooLarge
	}
	return h.grow(bytes)
}

// adjust records memory that was freed, or that is already allocated.
func (h *holding) adjust(bytes int) {
	h.of.mu.Lock()
	defer h.of.mu.Unlock()
	h.add(bytes)
}

func (h *holding) close() { h.adjust(-h.bytes) }

// excess is the part of a huge request that others are not made to pay for.
func (h *holding) excess() int { return min(max(h.beside+h.bytes-h.of.limit*3/4, 0), h.bytes) }

func (h *holding) add(bytes int) {
	m := h.of
	m.excess -= h.excess()
	h.bytes += bytes
	m.excess += h.excess()
	if m.used += bytes; h.request != nil {
		m.working += bytes
	}
	if m.tenants[h.tenant] += bytes; m.tenants[h.tenant] == 0 {
		delete(m.tenants, h.tenant)
	}
}

func (h *holding) startUpload(interrupt func(), now time.Time) {
	if interrupt != nil {
		h.of.mu.Lock()
		defer h.of.mu.Unlock()
		h.of.uploads[h] = upload{now, interrupt}
	}
}

func (h *holding) endUpload() (interrupted bool) {
	h.of.mu.Lock()
	defer h.of.mu.Unlock()
	delete(h.of.uploads, h)
	return h.interrupted
}

// evict interrupts under the lock, so that none comes after endUpload.
func (m *memory) evict(pick func(*holding, upload) bool) {
	for h, u := range m.uploads {
		if pick(h, u) {
			h.interrupted = true
			u.interrupt()
			delete(m.uploads, h)
		}
	}
}

func (m *memory) sweep(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.evict(func(_ *holding, u upload) bool { return now.Sub(u.since) > stalledUpload })
}
