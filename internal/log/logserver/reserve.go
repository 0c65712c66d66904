package logserver

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/wal"
)

const (
	// unnamedReserve is the reserve's file before cluster version 4, for the instant that it has a name.
	unnamedReserve = "reserve"
	// reserveStep is the most that the reserve gives up at a time, and the least by which it is adjusted.
	reserveStep = 256 << 10
	blockBytes  = 4 << 10
	// reserveLeaves is the free space that a reserve leaves when it grows. With less, others on the disk may be freeing room too.
	reserveLeaves = 8 << 20

	// A node learns that its disk is full from a write that fails. What it has accepted by then must still be
	// written, and would use up the room that is meant for removals. So before the node is given a frame, the reserve
	// grows by a cushion for all that is in flight, beyond the uncushioned bytes that it can spare.
	uncushioned = 512 << 10
	// To spare most frames that wait, it keeps cushionBatches times the largest batch so far, up to maxCushion, if that leaves cushionLeaves free.
	cushionBatches, maxCushion, cushionLeaves = 4, 64 << 20, 256 << 20
)

// reserve holds room on the disk, which nothing else can then take: see core/capacity.go. A node that can't get one does without.
//
// From cluster version 4 it is the file that the log overflows into. The release before could not read that, so until
// then it is an open file without a name, which gives its room up for each write, and may lose it to other programs.
type reserve struct {
	mu  sync.Mutex
	dir *wal.Overflow
	// mayOverflow reports whether the folder is closed to releases before cluster version 4.
	mayOverflow func() bool
	overflows   atomic.Bool  // whether file is the one that the log overflows into
	file        disk.File    // nil until it could be created
	bytes       atomic.Int64 // the file's size, changed under mu
	// hasHoles is set while the file may lack the room of its free pages, as a sparse copy of the folder does.
	hasHoles bool

	// wanted and inFlight are the node's last word. arriving is the room for frames that it is yet to be given.
	wanted, inFlight, arriving atomic.Int64
	largestBatch               atomic.Int64 // set only by the goroutine that writes
	// wantedNow is what wanted becomes at the next reading.
	wantedNow atomic.Int64
}

// isOutgrown reports whether the states have grown too much to wait for the next reading.
func (r *reserve) isOutgrown() bool { return r.wantedNow.Load()-r.wanted.Load() >= reserveStep/2 }

func (r *reserve) noteBatch(bytes int) {
	r.largestBatch.Store(max(r.largestBatch.Load(), int64(bytes)))
}

// wantedBy returns the size that the reserve should have. One that the log overflows into must take a
// rewrite while it still holds the last, since the room of that one's old files may have gone to other programs.
func (r *reserve) wantedBy(n *core.Node) int64 {
	if !r.overflows.Load() {
		return n.ReserveWanted()
	}
	return n.ReserveWanted() + max(n.RewriteBytes(), r.dir.Used())
}

// startOverflowing changes to the file that the log overflows into, if that is allowed and there is room for both for a moment.
func (r *reserve) startOverflowing(free int64) error {
	held := r.bytes.Load()
	if r.overflows.Load() || !r.dir.HasReserve() && !r.mayOverflow() || held > 0 && free < held+reserveLeaves {
		return nil
	}
	f, err := r.dir.Reserve()
	if err != nil {
		return err
	}
	size, err := f.Size()
	if err != nil {
		return err
	}
	if held > size {
		if err := f.Reserve(held); err != nil {
			return errors.Join(err, f.Truncate(size))
		}
	} else {
		r.hasHoles = size > 0 && f.Reserve(size) != nil // Without room, the node starts all the same.
	}
	if r.file != nil {
		r.file.Close()
	}
	r.file = f
	r.bytes.Store(max(size, held))
	r.overflows.Store(true)
	return nil
}

// open takes back the room that the last run held, however little is free beside it.
// Only trying tells whether it can: the room may have gone to the blocks that are kept for root, which never show as free.
func (r *reserve) open(wanted int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if wanted > r.bytes.Load() {
		r.grow(wanted)
	}
}

func (r *reserve) grow(to int64) {
	if r.file == nil {
		f, err := r.dir.Create(unnamedReserve)
		if err != nil {
			return
		}
		r.file = f
		_ = r.dir.Remove(unnamedReserve) // if the name stays, the next start replaces it
	}
	if r.file.Reserve(to) == nil {
		r.bytes.Store(to)
	} else {
		_ = r.file.Truncate(r.bytes.Load()) // it may have taken a part
	}
}

func (r *reserve) shrink(to int64) bool {
	if to >= r.bytes.Load() || r.file.Truncate(to) != nil {
		return false
	}
	r.bytes.Store(to)
	return true
}

// needed is what the node wants, and the room for what is in flight.
func (r *reserve) needed() int64 {
	arriving := r.arriving.Load() // first, since a frame passes from there to inFlight
	return r.wanted.Load() + max(0, arriving+r.inFlight.Load()-uncushioned)
}

// cover grows the reserve to what is needed, unless the disk is so full that the node takes no records that add.
func (r *reserve) cover() {
	if r.needed() <= r.wanted.Load() {
		return
	}
	r.mu.Lock() // adjust may be giving up the room
	isShort := r.needed() > r.bytes.Load()
	r.mu.Unlock()
	if isShort {
		r.growToward(r.needed()+reserveStep, reserveLeaves)
	}
}

// takeBack is for when the node has removed a file. What the reserve gave for the rewrite comes before other programs.
func (r *reserve) takeBack() { r.growToward(r.wanted.Load(), 0) }

// growToward takes what it can, if at least that much is free.
func (r *reserve) growToward(to, ifFree int64) {
	space, err := r.dir.Space()
	if err != nil || space.Free < ifFree {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	to = min(to, r.bytes.Load()+space.Free&^(blockBytes-1))
	if to > r.bytes.Load() {
		r.grow(to)
	}
}

// adjust brings the reserve to about the size wanted if there is room, and returns what is then free and held.
func (r *reserve) adjust(wanted int64) (free, held int64, err error) {
	r.wanted.Store(wanted)
	space, err := r.dir.Space() // not under the lock, which a write on a full disk waits for
	if err != nil {
		return 0, 0, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	_ = r.startOverflowing(space.Free) // the next reading tries again
	if r.hasHoles && space.Free >= r.bytes.Load()+reserveLeaves {
		r.hasHoles = r.file.Reserve(r.bytes.Load()) != nil
	}
	before, to := r.bytes.Load(), r.needed()
	if cushioned := wanted + min(cushionBatches*r.largestBatch.Load(), maxCushion); space.Free+before-cushioned >= cushionLeaves {
		to = max(to, cushioned)
	}
	switch {
	case to-before >= reserveStep && space.Free+before-to >= reserveLeaves:
		r.grow(to)
	case wanted-before >= reserveStep && space.Free+before-wanted >= reserveLeaves:
		r.grow(wanted)
	case before-to >= 4*reserveStep:
		r.shrink(to)
	}
	return space.Free + before - r.bytes.Load(), r.bytes.Load() - r.dir.Used(), nil
}

// release gives up that much of the reserve, and reports whether there was any. A log that overflows needs this only
// on a file system where overwriting takes room.
func (r *reserve) release(bytes int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.shrink(max(0, r.bytes.Load()-bytes)) {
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
