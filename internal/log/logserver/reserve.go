package logserver

import (
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/disk"
)

const (
	// reserveName is the reserve's file for the instant that it has a name.
	reserveName = "reserve"
	// reserveStep is how much the reserve gives up at a time, and the least by which it is adjusted.
	reserveStep = 256 << 10
	// reserveLeaves is the free space that a reserve leaves when it grows. With less, others on the disk may be freeing room too.
	reserveLeaves = 8 << 20

	// A node learns that its disk is full from a write that fails. What it has accepted by then must still be
	// written, and would use up the room that is meant for removals. So the reserve has a cushion, of
	// cushionBatches times the largest batch so far, up to maxCushion, if that leaves cushionLeaves free.
	cushionBatches, maxCushion, cushionLeaves = 4, 64 << 20, 256 << 20
)

// reserve holds room on the disk, which nothing else can then take: see core/room.go. It is an open
// file without a name, so that no copy of the folder includes it and it ends with the process.
// A node that can't get one does without.
type reserve struct {
	mu    sync.Mutex
	dir   disk.Dir
	file  disk.File // nil until it could be created
	bytes int64

	largestBatch atomic.Int64 // set only by the goroutine that writes
}

func (r *reserve) noteBatch(bytes int) {
	r.largestBatch.Store(max(r.largestBatch.Load(), int64(bytes)))
}

// open takes back the room that the last run held, however little is free beside it.
func (r *reserve) open(dir disk.Dir, wanted int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dir = dir
	if space, err := dir.Space(); err == nil && space.Free >= wanted {
		r.grow(wanted)
	}
}

func (r *reserve) grow(to int64) {
	if r.file == nil {
		f, err := r.dir.Create(reserveName)
		if err != nil {
			return
		}
		r.file = f
		_ = r.dir.Remove(reserveName) // if the name stays, the next start replaces it
	}
	if r.file.Reserve(to) == nil {
		r.bytes = to
	} else {
		_ = r.file.Truncate(r.bytes) // it may have taken a part
	}
}

func (r *reserve) shrink(to int64) bool {
	if to >= r.bytes || r.file.Truncate(to) != nil {
		return false
	}
	r.bytes = to
	return true
}

// adjust brings the reserve to about the size wanted if there is room, and returns what is then free and held.
func (r *reserve) adjust(wanted int64) (free, held int64, err error) {
	space, err := r.dir.Space() // not under the lock, which a write on a full disk waits for
	if err != nil {
		return 0, 0, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.bytes
	cushion := min(cushionBatches*r.largestBatch.Load(), maxCushion)
	switch missing := wanted - r.bytes; {
	case missing+cushion >= reserveStep && space.Free-missing-cushion >= cushionLeaves:
		r.grow(wanted + cushion)
	case missing >= reserveStep && space.Free-missing >= reserveLeaves:
		r.grow(wanted)
	case missing+cushion <= -4*reserveStep:
		r.shrink(wanted + cushion)
	}
	return space.Free + before - r.bytes, r.bytes, nil
}

// release gives up some of the reserve, and reports whether there was any.
func (r *reserve) release() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.shrink(max(0, r.bytes-reserveStep)) {
		return false
	}
	_ = r.file.Sync() // some file systems hand the room out again only after this
	return true
}

func (r *reserve) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file != nil {
		r.file.Close()
	}
}
