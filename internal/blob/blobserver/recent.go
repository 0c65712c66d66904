package blobserver

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// recentFor is a little longer than a fresh block waits for its compactor, which is its last reader.
const recentFor = 50 * time.Second

// recent keeps the requests that brought small objects which were written past the page cache.
// They are then read from where they arrived, with no system call and no copy.
type recent struct {
	limit int64

	mu       sync.Mutex
	bytes    int64
	requests []*keptRequest // oldest first
	objects  map[string]keptObject
}

type keptRequest struct {
	buffer *rpc.Buffer
	at     time.Time
	names  []string
	// users counts the replies being sent from it, and one more while it is kept.
	users atomic.Int32
}

type keptObject struct {
	checksum.Span
	sum checksum.Sum
	in  *keptRequest
}

func (k *keptRequest) release() {
	if k.users.Add(-1) == 0 {
		k.buffer.Release()
	}
}

// keep takes over a buffer, in which the objects lie.
func (r *recent) keep(buffer *rpc.Buffer, objects []volume.Object, now time.Time) {
	k := &keptRequest{buffer: buffer, at: now, names: make([]string, len(objects))}
	k.users.Store(1)
	r.mu.Lock()
	if r.objects == nil {
		r.objects = map[string]keptObject{}
	}
	for i, o := range objects {
		k.names[i], r.objects[o.Name] = o.Name, keptObject{o.Span, o.Sum(), k}
	}
	r.requests, r.bytes = append(r.requests, k), r.bytes+int64(cap(buffer.Bytes))
	r.mu.Unlock()
	r.trim(now)
}

func (r *recent) trim(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.requests) > 0 && (r.bytes > r.limit || now.Sub(r.requests[0].at) > recentFor) {
		k := r.requests[0]
		r.requests[0], r.requests, r.bytes = nil, r.requests[1:], r.bytes-int64(cap(k.buffer.Bytes))
		for _, name := range k.names {
			if r.objects[name].in == k {
				delete(r.objects, name)
			}
		}
		k.release()
	}
}

// borrow returns the bytes of a copy that the volume has, if they are kept. Release their request.
func (r *recent) borrow(e volume.Entry) (keptObject, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	o, ok := r.objects[e.Name]
	if !ok || o.sum != e.Sum {
		return keptObject{}, false
	}
	o.in.users.Add(1)
	return o, true
}

func (r *recent) size() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bytes
}
