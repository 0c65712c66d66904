package shard

import (
	"sync/atomic"
	"weak"

	"github.com/zeebo/xxh3"
)

// A delete's copies have the same bytes in every shard, and a process may apply thousands of them. So they are decoded
// once, and the shards share the text and the meaning. This changes no state, and the table keeps no text alive.

type decodedDelete struct {
	encoded string
	record  Delete
}

var kindOfDelete = kindFor[Delete]()

var decodedDeletes [1024]atomic.Pointer[weak.Pointer[decodedDelete]]

// decodeDelete is Decode for a record of that kind.
func decodeDelete(b []byte) (Record, error) {
	slot := &decodedDeletes[xxh3.Hash(b)%uint64(len(decodedDeletes))]
	if last := slot.Load(); last != nil {
		if known := last.Value(); known != nil && known.encoded == string(b) {
			return new(known.record), nil
		}
	}
	r, err := decode(b)
	if err == nil && r.(*Delete).Origin != 0 {
		slot.Store(new(weak.Make(&decodedDelete{string(b), *r.(*Delete)})))
	}
	return r, err
}
