package api

import "github.com/lanternwatch/shardlog/client/affinity"

// NoteAffinity implements ingest.Sender. A shipper's key is a hash of its body, so its sender could not tell the parts apart.
func (x *exchange) NoteAffinity(hint affinity.Hint, key string) {
	if hint.Parts == 1 || key == x.key {
		x.hint.Store(&hint)
	}
}
