package otlp

import (
	"context"
	"sync"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// turns bounds the processors that one tenant's conversions take, since they come
// before ingest's own fair queue. Those that wait are bounded by the memory they hold.
type turns struct {
	each int

	mu      sync.Mutex
	tenants map[shard.TenantID]*queue
}

type queue struct {
	running chan struct{}
	users   int
}

func newTurns(each int) *turns { return &turns{each: each, tenants: map[shard.TenantID]*queue{}} }

func (t *turns) run(ctx context.Context, tenant shard.TenantID, work func() error) error {
	t.mu.Lock()
	q := t.tenants[tenant]
	if q == nil {
		q = &queue{running: make(chan struct{}, t.each)}
		t.tenants[tenant] = q
	}
	q.users++
	t.mu.Unlock()
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if q.users--; q.users == 0 {
			delete(t.tenants, tenant)
		}
	}()
	select {
	case q.running <- struct{}{}:
		defer func() { <-q.running }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}
