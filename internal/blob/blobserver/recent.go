package blobserver

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

const (
	// recentFor is a little longer than a fresh block waits for its compactor.
	recentFor = 60 * time.Second
	// largeFor covers only the query nodes' reads. Larger blocks are most of the bytes and
	// few of the reads, so their compactors get them from the disk.
	largeFor = 8 * time.Second
	// afterMerge is how long query nodes may still want a block that its compactor has read.
	afterMerge = 3 * time.Second
)

// recent caches small objects that were written past the page cache.
type recent struct {
	limit int64

	mu      sync.Mutex
	bytes   int64
	byAge   []*keptObject // oldest first
	objects map[string]*keptObject
}

type keptObject struct {
	checksum.Span
	name  string
	sum   checksum.Sum
	until time.Time
	// buffer has the data. It is reused once it has no holders, which are the cache and each reader.
	buffer  *rpc.Buffer
	holders atomic.Int32
}

func (k *keptObject) release() {
	if k.holders.Add(-1) == 0 {
		k.buffer.Release()
	}
}

// keep copies the object, so that it holds none of its request's other bytes.
func (r *recent) keep(o volume.Object, now time.Time) {
	if int64(len(o.Data)) > r.limit {
		return
	}
	k := &keptObject{name: o.Name, sum: o.Sum(), until: now.Add(recentFor), buffer: rpc.NewBuffer(len(o.Data))}
	k.Table, k.Data = bytes.Clone(o.Table), append(k.buffer.Bytes[:0], o.Data...)
	k.holders.Store(1)
	if len(o.Data) >= volume.DirectBytes {
		k.until = now.Add(largeFor)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.objects == nil {
		r.objects = map[string]*keptObject{}
	}
	r.objects[k.name], r.byAge, r.bytes = k, append(r.byAge, k), r.bytes+k.size()
	for len(r.byAge) > 0 && r.bytes > r.limit {
		r.forget(r.byAge[0])
		r.byAge[0], r.byAge = nil, r.byAge[1:]
	}
}

func (k *keptObject) size() int64 {
	const overheadBytes = 256
	return int64(cap(k.Data)) + overheadBytes
}

func (r *recent) forget(k *keptObject) {
	r.bytes -= k.size()
	if r.objects[k.name] == k {
		delete(r.objects, k.name)
	}
	k.release()
}

func (r *recent) noteMerging(name string, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if k := r.objects[name]; k != nil {
		k.until = now.Add(afterMerge)
	}
}

func (r *recent) trim(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byAge = slices.DeleteFunc(r.byAge, func(k *keptObject) bool {
		expired := now.After(k.until)
		if expired {
			r.forget(k)
		}
		return expired
	})
}

// get returns the bytes of a copy that the volume has, if they are kept.
func (r *recent) get(e volume.Entry) (reading, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if k := r.objects[e.Name]; k != nil && k.sum == e.Sum {
		k.holders.Add(1)
		return reading{k.Span, int64(len(k.Data)), k.release}, true
	}
	return reading{}, false
}
