package otlp

import (
	"sync"

	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// One request may take mostShares times the limit, and leastRequestBytes on any node.
const mostShares, leastRequestBytes = 3, 384 << 20

// memory is shared by the requests that ingest does not count yet. As there,
// nobody waits, and a tenant's other requests may hold no more than is left free.
type memory struct {
	limit int

	mu      sync.Mutex
	used    int
	tenants map[shard.TenantID]int
}

func newMemory(limit int) *memory { return &memory{limit: limit, tenants: map[shard.TenantID]int{}} }

// holding is one request's memory.
type holding struct {
	of     *memory
	tenant shard.TenantID
	bytes  int
}

func (m *memory) open(tenant shard.TenantID) *holding { return &holding{of: m, tenant: tenant} }

// grow lets one request pass the limit while the others hold little, or large ones could never be served.
func (h *holding) grow(bytes int) error {
	m := h.of
	m.mu.Lock()
	defer m.mu.Unlock()
	if h.bytes+bytes > max(mostShares*m.limit, leastRequestBytes) {
		return fault.New(fault.TooLarge, "the request would take more memory than this node has: send smaller batches")
	}
	if quiet := m.used-h.bytes <= m.limit/8; !quiet && m.tenants[h.tenant]-h.bytes > m.limit-m.used-bytes {
		return fault.New(fault.OverLimit, "the node has no memory to spare for this tenant: send the request again shortly")
	}
	h.add(bytes)
	return nil
}

func (h *holding) shrinkTo(bytes int) {
	h.of.mu.Lock()
	defer h.of.mu.Unlock()
	h.add(min(bytes-h.bytes, 0))
}

func (h *holding) add(bytes int) {
	m := h.of
	h.bytes += bytes
	m.used += bytes
	if m.tenants[h.tenant] += bytes; m.tenants[h.tenant] == 0 {
		delete(m.tenants, h.tenant)
	}
}

// extend returns buf with room for n more bytes, and counts that first.
func (h *holding) extend(buf []byte, n int) ([]byte, error) {
	if cap(buf)-len(buf) >= n {
		return buf, nil
	}
	size := len(buf) + max(n, min(len(buf), 16<<20))
	if err := h.grow(size - cap(buf)); err != nil {
		return buf, err
	}
	return append(make([]byte, 0, size), buf...), nil
}
