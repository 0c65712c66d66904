package ingest

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Events are saved several times faster than they are compacted. A node that took
// all that it could would pile up small blocks without bound, and queries would
// slow with them. So while compaction is behind, its processors rest between
// batches. That costs a light load nothing, and the rest is shed as fairly as any overload.

const (
	// Ages are the mean over a shard's rows that are still to be compacted, which is about 5 s when all is well.
	// Rest begins at overloadedAge on a node that is refusing batches anyway. On another
	// it begins at calmAge, so that a compactor which was down can catch up unnoticed.
	overloadedAge = 12 * time.Second
	calmAge       = 2 * time.Minute
	// A compactor lets a busy stream's blocks gather for 30 s more, on purpose, which adds
	// gatheringAge to their mean. A thin stream's gather half as long. A shard with from thinRows to busyRows waiting has neither.
	gatheringAge       = 15 * time.Second
	thinRows, busyRows = 4096, 16_000
	// With each halvingAge more, a processor works half as much of its time, down to leastShare.
	halvingAge = 8 * time.Second
	leastShare = 1.0 / 8
	// mostAge keeps one shard whose blocks can't be compacted from outweighing the others.
	mostAge = calmAge + 5*halvingAge
	// ageSamples is about how many samples are averaged, each of up to sampledTenants.
	ageSamples, sampledTenants = 4, 3
	// aliveFor is several times the gap between the renewals of a compactor's pin in a busy shard.
	aliveFor = 90 * time.Second
)

// backlog estimates how far compaction is behind, from the shards that the node writes to.
type backlog struct {
	mu sync.Mutex
	// written has the shard of each tenant's latest block, since the last sample.
	written map[shard.TenantID]logtypes.Shard

	compactors atomic.Pointer[[]string]
	age        time.Duration
}

// SetCompactors names all the compactors. Until then the node does not wait for any.
func (n *Node) SetCompactors(names []string) { n.backlog.compactors.Store(&names) }

func (b *backlog) noteWritten(tenant shard.TenantID, to logtypes.Shard) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.written == nil {
		b.written = map[shard.TenantID]logtypes.Shard{}
	}
	b.written[tenant] = to
}

// sample asks about a few tenants, and goes by the middle one. So a tenant whose own
// blocks can't be compacted does not slow the writes of the others.
func (b *backlog) sample(ctx context.Context, log shard.Inspector) {
	b.mu.Lock()
	written := b.written
	b.written = nil
	b.mu.Unlock()
	compactors := b.compactors.Load()
	if len(written) == 0 || compactors == nil {
		b.age = max(b.age-halvingAge, 0)
		return
	}
	alive := func(r shard.ReaderAge) bool { return r.Silent < aliveFor && slices.Contains(*compactors, r.Name) }
	var ages []time.Duration
	for tenant, s := range written { // in no order
		q := shard.AskBacklog{Tenant: tenant}
		_, err := shard.Ask(ctx, log, s, &q)
		if err != nil {
			return
		}
		if !slices.ContainsFunc(q.Readers, alive) {
			q.FreshAge = 0 // holding back would not help a compactor that is dead
		}
		if q.FreshRows >= busyRows {
			q.FreshAge = max(q.FreshAge-gatheringAge, 0)
		} else if q.FreshRows < thinRows {
			q.FreshAge = max(q.FreshAge-gatheringAge/2, 0)
		}
		ages = append(ages, min(q.FreshAge, mostAge))
		if len(ages) == sampledTenants {
			break
		}
	}
	slices.Sort(ages)
	b.age += (ages[(len(ages)-1)/2] - b.age) / ageSamples
}

// share is the part of its time that a processor may work.
func (b *backlog) share(overloaded bool) float64 {
	over := b.age - calmAge
	if overloaded {
		over = b.age - overloadedAge
	}
	return max(math.Exp2(-float64(max(over, 0))/float64(halvingAge)), leastShare)
}
