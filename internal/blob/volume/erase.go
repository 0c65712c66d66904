package volume

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/disk"
)

// area is a hash of a name's first two parts, which for a shard's blob name the shard. A collision only erases more.
type area uint32

// Hashes are neither of these. The marks that Open finds don't have names.
const anyArea, erasedArea area = 0, 1

func areaOf(name string) area {
	first := strings.IndexByte(name, '/') + 1
	second := strings.IndexByte(name[first:], '/') + 1
	return max(area(xxh3.HashString(name[:first+second])), erasedArea+1)
}

var errUnaccounted = errors.New("a file may hold deleted bytes, and has yet to be read or rewritten")

// Erase returns once no deleted object with the prefix has bytes on the disk. See blob.Store.
// It leaves the others to Upkeep, since most will go with their whole segment, for nothing.
func (v *Volume) Erase(prefix string) error {
	v.upkeepMu.Lock()
	defer v.upkeepMu.Unlock()
	v.mu.RLock()
	segments := slices.Collect(maps.Values(v.segments))
	v.mu.RUnlock()

	var failure error
	if v.HasUnreadable() {
		failure = errUnaccounted
	}
	// Only Upkeep takes records out of unerased, so these indexes hold while it is kept out.
	wanted, indexes, extents := areaOf(prefix), map[*segment][]int{}, map[*segment][]extent{}
	for _, seg := range segments {
		v.mu.RLock()
		for i, a := range seg.areas {
			if a == wanted || a == anyArea {
				indexes[seg], extents[seg] = append(indexes[seg], i), append(extents[seg], seg.unerased[i])
			}
		}
		if seg.unaccounted {
			failure = errUnaccounted
		}
		v.mu.RUnlock()
	}
	if err := v.syncMarks(); err != nil && !errors.Is(err, disk.ErrFull) { // erasing needs no room
		return err
	}
	for seg := range extents {
		if err := v.zero(seg, extents[seg]); err != nil {
			return err
		}
		v.mu.Lock()
		for _, i := range indexes[seg] {
			seg.areas[i] = erasedArea
		}
		v.mu.Unlock()
	}
	return failure
}
