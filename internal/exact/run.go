package exact

import (
	"encoding/binary"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/grow"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// run is ascending keys, read in place from their encoding. Entries have a fixed
// width so that a rank is found by binary search, and merging bags copies nothing.
//
// An entry is its key's distance from base, then how many values the run has up
// to and including that key. A run with few repeats leaves the totals out and
// has an entry for every value.
type run struct {
	data                 []byte
	base                 int64
	entries              int
	keyBytes, totalBytes uint8
	// skipped is how many values the totals count that come before data.
	skipped uint64
}

// maxRunValues is far above any real count, and keeps sums of them from wrapping.
const maxRunValues = 1 << 48

func (r *run) field(offset int, width uint8) uint64 {
	if offset+8 <= len(r.data) {
		return binary.LittleEndian.Uint64(r.data[offset:]) & (1<<(8*width) - 1)
	}
	var v uint64
	for i, b := range r.data[offset : offset+int(width)] {
		v |= uint64(b) << (8 * i)
	}
	return v
}

func (r *run) key(i int) int64 {
	return r.base + int64(r.field(i*int(r.keyBytes+r.totalBytes), r.keyBytes))
}

// before counts the values in the entries below i.
func (r *run) before(i int) uint64 {
	if r.totalBytes == 0 || i == 0 {
		return uint64(i)
	}
	return r.field(i*int(r.keyBytes+r.totalBytes)-int(r.totalBytes), r.totalBytes) - r.skipped
}

// after returns the first entry in [lo, hi) whose key is above key, or hi.
func (r *run) after(key int64, lo, hi int) int {
	for lo < hi {
		if mid := int(uint(lo+hi) / 2); r.key(mid) <= key {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

// unpacked is some entries of a run: their distances from its base, and their counts.
type unpacked struct{ distances, counts [256]uint64 }

// unpack reads as many entries as fit, starting at from.
func (r *run) unpack(u *unpacked, from int) (distances, counts []uint64) {
	n, stride := min(len(u.counts), r.entries-from), int(r.keyBytes+r.totalBytes)
	distances, counts = u.distances[:n], u.counts[:n]
	data, before, i := r.data[from*stride:], r.before(from)+r.skipped, 0
	keyBits, keyMask, totalMask := 8*r.keyBytes, uint64(1)<<(8*r.keyBytes)-1, uint64(1)<<(8*r.totalBytes)-1
	switch {
	case r.totalBytes == 0:
		for at := 0; i < n && at+8 <= len(data); i, at = i+1, at+stride {
			distances[i], counts[i] = binary.LittleEndian.Uint64(data[at:at+8])&keyMask, 1
		}
	case stride <= 8:
		for at := 0; i < n && at+8 <= len(data); i, at = i+1, at+stride {
			entry := binary.LittleEndian.Uint64(data[at : at+8])
			total := entry >> (keyBits & 63) & totalMask
			distances[i], counts[i], before = entry&keyMask, total-before, total
		}
	}
	for ; i < n; i++ {
		distances[i], counts[i] = uint64(r.key(from+i)-r.base), r.before(from+i+1)-r.before(from+i)
	}
	return distances, counts
}

// ascends reports whether the run is well formed.
func (r *run) ascends(u *unpacked) bool {
	last := r.base
	for from := 0; from < r.entries; from += len(u.counts) {
		distances, counts := r.unpack(u, from)
		for i, d := range distances {
			key := r.base + int64(d)
			if key < last || counts[i]-1 >= maxRunValues {
				return false
			}
			last = key
		}
		if r.before(from+len(counts)) > maxRunValues {
			return false
		}
	}
	return true
}

func (r *run) append(dst []byte) []byte {
	dst = wire.AppendVarint(wire.AppendUvarint(dst, r.entries), r.base)
	return append(reserve(append(dst, r.keyBytes<<4|r.totalBytes), len(r.data)), r.data...)
}

// reserve makes room for n more bytes. It doubles, where append would copy a
// large encoding again for every quarter that it grows.
func reserve(dst []byte, n int) []byte {
	if n <= cap(dst)-len(dst) {
		return dst
	}
	return grow.By(dst, max(n, len(dst)))
}

func readRun(r *wire.Reader) run {
	entries, base, widths := r.Uvarint32(), r.Varint(), r.Byte()
	u := run{base: base, entries: int(entries), keyBytes: widths >> 4, totalBytes: widths & 15}
	if entries == 0 || u.keyBytes == 0 || u.keyBytes > 8 || u.totalBytes > 8 {
		r.Fail()
	}
	u.data = r.Raw(u.entries * int(u.keyBytes+u.totalBytes))
	return u
}

func byteWidth(v uint64) uint8 { return uint8(bits.Len64(v|1)+7) / 8 }

// appendRun encodes a run, given its keys as ascending distances from base.
// counts says how often each occurs, and is nil if that is once for each.
func appendRun[K sortKey](dst []byte, base int64, keys, counts []K) []byte {
	values, distinct := uint64(len(keys)), 1
	for _, n := range counts {
		values += uint64(n) - 1
	}
	for i := 1; i < len(keys); i++ {
		distinct += int(min(keys[i]-keys[i-1], 1))
	}
	r := run{base: base, entries: distinct, keyBytes: byteWidth(uint64(keys[len(keys)-1])), totalBytes: byteWidth(values)}
	if values == uint64(len(keys)) && len(keys)*int(r.keyBytes) <= distinct*int(r.keyBytes+r.totalBytes) {
		r.entries, r.totalBytes = len(keys), 0
	}
	dst = r.append(dst)
	// Fields are written eight bytes at a time, each over the last one's excess.
	stride := int(r.keyBytes + r.totalBytes)
	at, end := len(dst), len(dst)+r.entries*stride
	dst = reserve(dst, end+8-at)[:end+8]
	if r.totalBytes == 0 {
		for i, k := range keys {
			binary.LittleEndian.PutUint64(dst[at+i*stride:], uint64(k))
		}
		return dst[:end]
	}
	var total uint64
	for i, k := range keys {
		if total++; counts != nil {
			total += uint64(counts[i]) - 1
		}
		if i > 0 {
			at += stride * int(min(k-keys[i-1], 1))
		}
		binary.LittleEndian.PutUint64(dst[at:], uint64(k))
		binary.LittleEndian.PutUint64(dst[at+int(r.keyBytes):], total)
	}
	return dst[:end]
}
