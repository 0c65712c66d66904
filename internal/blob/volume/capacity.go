package volume

import (
	"errors"
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/disk"
)

// Reclaiming space is quickest with some space: a segment's live records are copied before it
// is removed. So new objects are refused while a reserve is still free. Other nodes
// may share the disk, and each sees the same free space, so the reserve is several
// segments, and a node copies only what fits in its share of that.
//
// Anything else on the disk can take the reserve, so freeing must not depend on it. Without
// room, a node frees a segment where it lies, a step at a time: see inplace.go.
const (
	reserveSegments = 8
	// On a small disk the reserve is at most this fraction of the room, and segments shrink with it.
	reserveShare      = 8
	leastSegmentBytes = 256 << 10
	// newObjectsShare is the fraction of the room that Headroom leaves out.
	newObjectsShare = 5
	// maxSharers is how many nodes are allowed for on one disk.
	maxSharers = 4
	// stepsPerSegment is how many steps it takes to move a segment's worth of records without room.
	stepsPerSegment = 32
	// steadyAfter is how long there must have been room before a disk no longer counts as full.
	steadyAfter = 10 * time.Second
	// refusalLasts outlasts the pause between a sender's tries.
	refusalLasts = time.Minute
)

// CheckCapacity fails unless there is room for a small object now.
func (v *Volume) CheckCapacity() error {
	err := v.checkCapacity(64 << 10)
	if errors.Is(err, disk.ErrFull) {
		now := v.cfg.Now()
		v.lastFull.Store(&now)
	}
	return err
}

// IsRefusing reports whether there is no room. It asks the disk only if the last check found none.
func (v *Volume) IsRefusing() bool { return v.refusing.Load() && v.CheckCapacity() != nil }

// HasRefusedLately reports whether some object has found no room. A small one may still fit.
func (v *Volume) HasRefusedLately() bool {
	last := v.lastRefused.Load()
	return last != nil && v.cfg.Now().Sub(*last) < refusalLasts
}

// CheckSteadyCapacity also fails for a while after CheckCapacity has. At the brink, each collection of
// compaction's garbage makes room for a moment, and a status that followed that would flap.
func (v *Volume) CheckSteadyCapacity() error {
	err := v.CheckCapacity()
	if last := v.lastFull.Load(); err == nil && last != nil && v.cfg.Now().Sub(*last) < steadyAfter {
		return fmt.Errorf("%w until under %v ago", disk.ErrFull, steadyAfter)
	}
	return err
}

// isNearlyFull reports whether dead records are worth more as room than as a chance to copy less.
// A busy node always has about half a minute of them, in segments that will soon be empty by themselves.
// So they count only once those of all the disk's nodes could equal what is free.
func (v *Volume) isNearlyFull() bool {
	space, err := v.cfg.Dir.Space()
	return err == nil && space.NearlyFull() && maxSharers*(v.Stats().DeadBytes+reserveSegments*v.cfg.SegmentBytes) > space.Free
}

// noteHeld brings heldBytes up to date.
func (v *Volume) noteHeld() {
	stats := v.Stats()
	v.mu.Lock()
	defer v.mu.Unlock()
	v.heldBytes = stats.Bytes + stats.DeadBytes
}

func (v *Volume) reserveOf(space disk.Space) int64 {
	v.mu.RLock()
	stored := max(v.stats.Bytes, v.heldBytes)
	v.mu.RUnlock()
	// Room is the disk without whatever else is on it, as far as that can be told. Dead
	// records count, or the reserve would shrink just when it is needed to reclaim them.
	capacity := space.Free + min(space.Capacity-space.Free, maxSharers*stored)
	return min(reserveSegments*v.cfg.SegmentBytes, capacity/reserveShare)
}

// Headroom returns how much work that can wait may add here, and still leave a share of this node's room to new objects.
func (v *Volume) Headroom() int64 {
	space, err := v.cfg.Dir.Space()
	if err != nil {
		return 0
	}
	free := space.Free - v.reserveOf(space)
	return max(free-(free+v.Stats().Bytes)/newObjectsShare, 0)
}

// checkCapacity fails if a new object would eat into the reserve. After one refusal it
// waits for an eighth more, so that a trickle of small objects can't hold the disk at the brink.
func (v *Volume) checkCapacity(size int64) error {
	space, err := v.cfg.Dir.Space()
	if err != nil {
		return err
	}
	reserve := v.reserveOf(space)
	v.segmentBytes.Store(min(v.cfg.SegmentBytes, max(reserve/reserveSegments, leastSegmentBytes)))

	if v.refusing.Load() {
		reserve += reserve / 8
	}
	refusing := space.Free-size < reserve
	v.refusing.Store(refusing)
	if refusing {
		return fmt.Errorf("%w: %d bytes free, of which %d are kept for upkeep", disk.ErrFull, space.Free, reserve)
	}
	return nil
}

// claimCapacity takes a large object's room before any of it is written, or puts that arrive together
// would each count on the same free bytes. It looks again afterwards, since another node on this
// disk may have done the same meanwhile. After an error the caller removes the file.
func (v *Volume) claimCapacity(f disk.File, size int64) error {
	v.claimMu.Lock()
	defer v.claimMu.Unlock()
	err := v.checkCapacity(size)
	if err == nil {
		err = f.Reserve(size)
	}
	if err == nil {
		err = v.checkCapacity(0)
	}
	if err != nil {
		_ = f.Truncate(0) // at once, since a removed file's room comes back slowly
	}
	return err
}

// checkCapacityToMove fails unless a segment's live records can be copied, even if
// the disk's other nodes do the same. A copy that stopped half way would free nothing.
func (v *Volume) checkCapacityToMove(seg *segment) error {
	v.mu.RLock()
	live := seg.liveBytes
	v.mu.RUnlock()
	if live == 0 {
		return nil
	}
	space, err := v.cfg.Dir.Space()
	if err != nil {
		return err
	}
	stats := v.Stats()
	sharers := min(max((space.Capacity-space.Free)/max(stats.Bytes+stats.DeadBytes, 1), 1), maxSharers)
	if space.Free < sharers*live {
		return fmt.Errorf("%w: %d bytes free, and %d to copy out of the emptiest segment", disk.ErrFull, space.Free, live)
	}
	return nil
}
