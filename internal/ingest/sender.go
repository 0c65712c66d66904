package ingest

import "context"

// Sender is the connection that a batch came by. It is told how the next could be taken more cheaply.
// Its methods may be called from several goroutines, but only during Ingest.
type Sender interface {
	// NoteLinger says whether the batch was one that may wait for others.
	NoteLinger(mayLinger bool)
}

type senderKey struct{}

// WithSender is for the context of Ingest.
func WithSender(ctx context.Context, s Sender) context.Context {
	return context.WithValue(ctx, senderKey{}, s)
}

// advise is for a batch that has been saved.
func (n *Node) advise(ctx context.Context, b *batch) {
	if s, ok := ctx.Value(senderKey{}).(Sender); ok {
		s.NoteLinger(b.mayLinger)
	}
}
