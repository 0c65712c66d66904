package volume

import (
	"fmt"

	"github.com/lanternwatch/shardlog/internal/disk"
)

// Reclaiming space takes space: a segment's live records are copied before it is
// removed. So new objects are refused while a reserve is still free. Other nodes
// may share the disk, and each sees the same free space, so the reserve is several
// segments, and a node copies only what fits in its share of that.
const (
	reserveSegments = 8
	// On a small disk the reserve is at most this fraction of the room, and segments shrink with it.
	reserveShare      = 8
	leastSegmentBytes = 256 << 10
	// maxSharers is how many nodes are allowed for on one disk.
	maxSharers = 4
)

// CheckRoom fails unless there is room for a small object now.
func (v *Volume) CheckRoom() error { return v.checkRoom(64 << 10) }

// checkRoom fails if a new object would eat into the reserve. After one refusal it
// waits for an eighth more, so that a trickle of small objects can't hold the disk at the brink.
func (v *Volume) checkRoom(size int64) error {
	space, err := v.cfg.Dir.Space()
	if err != nil {
		return err
	}
	v.mu.RLock()
	stored := v.stats.Bytes
	v.mu.RUnlock()
	// Room is the disk without whatever else is on it, as far as that can be told.
	room := space.Free + min(space.Capacity-space.Free, maxSharers*stored)
	reserve := min(reserveSegments*v.cfg.SegmentBytes, room/reserveShare)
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

// checkRoomToMove fails unless a segment's live records can be copied, even if
// the disk's other nodes do the same. A copy that stopped half way would free nothing.
func (v *Volume) checkRoomToMove(seg *segment) error {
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
