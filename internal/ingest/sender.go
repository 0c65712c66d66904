package ingest

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/admit"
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

// advise is for a batch that has been saved.
func (n *Node) advise(ctx context.Context, b *batch, key string) {
	s, ok := ctx.Value(senderKey{}).(Sender)
	if !ok {
		return
	}
	s.NoteLinger(b.mayLinger)
	// Without a hint, the sender goes back to spreading its batches, and forwarding finds out who can take them.
	if b.gatherer == "" || len(*n.peers.Load()) == 0 || time.Since(b.received) > n.cfg.Linger+slowForward ||
		b.gatherer == n.cfg.Name && (n.processors.Backlogged(admit.Tenant(b.tenant.ID)) || n.cfg.Cordoned != nil && n.cfg.Cordoned()) {
		return
	}
	hint := affinity.Hint{To: b.gatherer, From: n.cfg.Name, Parts: 1}
	if b.Keyed {
		hint.Parts = uint32(n.datasets.KnownWidth(b.dataset))
	}
	s.NoteAffinity(hint, key)
}
