package ingest

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Sender is the connection that a batch came by. It is told how the next could be taken more cheaply.
// Its methods may be called from several goroutines, but only during Ingest.
type Sender interface {
	// NoteLinger says whether the batch was one that may wait for others.
	NoteLinger(mayLinger bool)
	// NoteAffinity names the node for batches like this one, whose key was given.
	NoteAffinity(hint affinity.Hint, key string)
}

type senderKey struct{}

// WithSender is for the context of Ingest.
func WithSender(ctx context.Context, s Sender) context.Context {
	return context.WithValue(ctx, senderKey{}, s)
}

// doubtEvery is about how many slow batches get their hint for each that does not.
const doubtEvery = 8

// advise is for a batch that has been saved.
func (n *Node) advise(ctx context.Context, b *batch, key string) {
	s, ok := ctx.Value(senderKey{}).(Sender)
	if !ok {
		return
	}
	s.NoteLinger(b.mayLinger)
	if b.gatherer == "" || len(*n.peers.Load()) == 0 || b.overflows || b.gatherer == n.cfg.Name && n.cfg.Cordoned != nil && n.cfg.Cordoned() {
		return
	}
	// Only another node can tell a slow gatherer from a busy cluster. Without a hint, the sender's next batch may go through one.
	if took := time.Since(b.received) - n.cfg.Linger; took > slowForward {
		if isOwn := b.gatherer == n.cfg.Name; isOwn && n.mayBeSlowerThanPeers(took) && rand.N(doubtEvery) == 0 || !isOwn && n.isQuickerThan(took) {
			return
		}
	}
	hint := affinity.Hint{To: b.gatherer, From: n.cfg.Name, Parts: 1}
	if b.Keyed {
		hint.Parts = uint32(n.datasets.KnownWidth(b.dataset))
	}
	s.NoteAffinity(hint, key)
}

// forwardTime is how long a batch that another node saved for this one took, beyond the tick.
type forwardTime struct {
	ended time.Time
	took  time.Duration
}

// mayBeSlowerThanPeers is false if one of them has lately taken about as long. Batches that
// then went round by other nodes would only show that again, and add to the load that causes it.
func (n *Node) mayBeSlowerThanPeers(took time.Duration) bool {
	last := n.lastForward.Load()
	return last == nil || time.Since(last.ended) > delayLasts || took > 2*slowerBy*last.took
}

// adviseRefused keeps the sender of a batch that got 429 with its gatherer. Anywhere else its next try would cost more.
func (n *Node) adviseRefused(ctx context.Context, t Tenant, r *Request) {
	s, ok := ctx.Value(senderKey{}).(Sender)
	if !ok || r.Replaces || r.Length > maxForwardBytes {
		return
	}
	s.NoteLinger(true)
	if hint := n.hintFor(shard.DatasetID{Tenant: t.ID, Name: r.Dataset}, r.Key); hint != nil {
		s.NoteAffinity(*hint, r.Key)
	}
}

// hintFor is for a small batch that has not been routed. It returns nil if any node would do.
func (n *Node) hintFor(id shard.DatasetID, key string) *affinity.Hint {
	if key == "" || len(*n.peers.Load()) == 0 || n.cfg.Cordoned != nil && n.cfg.Cordoned() {
		return nil
	}
	to := n.rankedGatherer(n.datasets.GuessShard(id, shard.KeyOf(key)), n.cfg.Peers)
	if to == nil {
		return nil
	}
	return &affinity.Hint{To: to.Name, From: n.cfg.Name, Parts: uint32(n.datasets.KnownWidth(id))}
}
