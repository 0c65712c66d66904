package ingest

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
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
	// With each halvingAge more, a processor works half as much of its time, down to leastShare.
	halvingAge = 8 * time.Second
	leastShare = 1.0 / 8
	// mostAge keeps one shard whose blocks can't be compacted from outweighing the others.
	mostAge = calmAge + 5*halvingAge
	// ageSamples is about how many shards' ages are averaged.
	ageSamples = 4
	// aliveFor is several times the gap between the renewals of a compactor's pin in a busy shard.
	aliveFor = 90 * time.Second
)

// backlog estimates how far compaction is behind, from the shards that the node writes to.
type backlog struct {
	// written is the shard of the latest block, until it has been asked.
	written    atomic.Pointer[order.Shard]
	compactors atomic.Pointer[[]string]
	age        time.Duration
}

// SetCompactors names all the compactors. Until then the node does not wait for any.
func (n *Node) SetCompactors(names []string) { n.backlog.compactors.Store(&names) }

// sample asks one shard. Holding back would not help a compactor that is dead, so then there is no backlog.
func (b *backlog) sample(ctx context.Context, log shard.Inspector) {
	var q shard.AskBacklog
	s, compactors := b.written.Swap(nil), b.compactors.Load()
	if s == nil || compactors == nil {
		b.age = max(b.age-halvingAge, 0)
		return
	}
	if _, err := shard.Ask(ctx, log, *s, &q); err != nil {
		return
	}
	alive := func(r shard.ReaderAge) bool { return r.Silent < aliveFor && slices.Contains(*compactors, r.Name) }
	if !slices.ContainsFunc(q.Readers, alive) {
		q.FreshAge = 0
	}
	b.age += (min(q.FreshAge, mostAge) - b.age) / ageSamples
}

// share is the part of its time that a processor may work.
func (b *backlog) share(overloaded bool) float64 {
	over := b.age - calmAge
	if overloaded {
		over = b.age - overloadedAge
	}
	return max(math.Exp2(-float64(max(over, 0))/float64(halvingAge)), leastShare)
}
