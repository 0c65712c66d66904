package ingest

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/shard"
)

var errNoProcessor = apierr.New(apierr.OverLimit, "the node is too busy to parse this tenant's batch: send it again shortly")

// Processors is a scheduler for work on batches. That seldom yields, so no tenant gets
// more than half of them while others are sending. Its waiters are bounded by their memory.
type Processors struct{ *sched.Scheduler }

// NewProcessors returns so many.
func NewProcessors(count int) Processors {
	s := sched.New(count, time.Now)
	s.Burst = 0
	return Processors{s}
}

// Acquire waits for a processor, which release gives back. It returns a apierr.OverLimit after the timeout, or once ctx ends.
func (p Processors) Acquire(ctx context.Context, tenant shard.TenantID, timeout time.Duration) (release func(), err error) {
	slot, err := p.slot(ctx, tenant, timeout)
	return slot.Release, err
}

// slot is Acquire for work that may yield.
func (p Processors) slot(ctx context.Context, tenant shard.TenantID, timeout time.Duration) (*sched.Slot, error) {
	slot, err := p.Scheduler.Acquire(ctx, admit.Tenant(tenant), timeout)
	if err != nil {
		return nil, errNoProcessor
	}
	return slot, nil
}
