package httpserver

import (
	"context"

	"github.com/lanternwatch/shardlog/client/affinity"
)

// SetAffinity has a successful reply to the request of ctx carry the hint, which may be nil.
func SetAffinity(ctx context.Context, hint *affinity.Hint) {
	if x, ok := ctx.Value(exchangeKey{}).(*exchange); ok {
		x.hint.Store(hint)
	}
}

// NoteAffinity implements ingest.Sender. A shipper's key is a hash of its body, so its sender could not tell the parts apart.
func (x *exchange) NoteAffinity(hint affinity.Hint, key string) {
	if hint.Parts == 1 || key == x.key {
		x.hint.Store(&hint)
	}
}
