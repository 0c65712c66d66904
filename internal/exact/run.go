package exact

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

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
	return r.field(i*int(r.keyBytes+r.totalBytes)-int(r.totalBytes), r.totalBytes)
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

// ascends reports whether the run is well formed.
func (r *run) ascends() bool {
	key, total := r.base, uint64(0)
	for i := range r.entries {
		k, t := r.key(i), r.before(i+1)
		if k < key || t <= total {
			return false
		}
		key, total = k, t
	}
	return total <= maxRunValues
}

func (r *run) append(dst []byte) []byte {
	dst = wire.AppendVarint(wire.AppendUvarint(dst, r.entries), r.base)
	return append(append(dst, r.keyBytes<<4|r.totalBytes), r.data...)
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
	dst = slices.Grow(dst, end+8-at)[:end+8]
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

// appendKeys encodes unsorted keys as one run.
func appendKeys[K looseKey](dst []byte, keys []K) []byte {
	s := sorters.Get().(*sorter)
	defer s.release()
	lo, hi := keys[0], keys[0]
	for _, k := range keys {
		lo, hi = min(lo, k), max(hi, k)
	}
	span := uint64(int64(hi) - int64(lo))
	if span > math.MaxUint32 {
		return appendRun(dst, int64(lo), sortDistances(s, &s.broad, keys, lo, span), nil)
	}
	if crowd := crowdedSpan(keys, lo); crowd < 4*uint64(len(keys)) {
		distances, counts := countDistances(s, keys, lo, crowd, span)
		return appendRun(dst, int64(lo), distances, counts)
	}
	return appendRun(dst, int64(lo), sortDistances(s, &s.narrow, keys, lo, span), nil)
}

// appendUnion encodes several runs as one. Keys crowd near the low end in most
// data, so those are counted in place and only the tail is sorted.
func appendUnion(dst []byte, runs []run) []byte {
	lo, hi, entries := runs[0].base, runs[0].base, 0
	for i := range runs {
		r := &runs[i]
		lo, hi, entries = min(lo, r.base), max(hi, r.key(r.entries-1)), entries+r.entries
	}
	const maxDense = 1 << 20
	dense := make([]uint64, min(uint64(hi-lo), 2*uint64(entries), maxDense)+1)
	var tail, tailCounts []uint64
	for i := range runs {
		r := &runs[i]
		for e := r.countInto(dense, lo); e < r.entries; e++ {
			tail, tailCounts = append(tail, uint64(r.key(e)-lo)), append(tailCounts, r.before(e+1)-r.before(e))
		}
	}
	tail, tailCounts = sortCounted(tail, tailCounts, uint64(hi-lo))
	keys, counts := make([]uint64, 0, min(entries, len(dense)+len(tail))), dense[:0]
	for k, n := range dense {
		if n > 0 {
			keys, counts = append(keys, uint64(k)), append(counts, n)
		}
	}
	return appendRun(dst, lo, append(keys, tail...), append(counts, tailCounts...))
}

// countInto adds the run's counts to dense, which starts at the key lo, and
// returns the first entry that lies past its end.
func (r *run) countInto(dense []uint64, lo int64) int {
	stride, before := int(r.keyBytes+r.totalBytes), uint64(0)
	for e := range r.entries {
		at := uint64(r.base-lo) + r.field(e*stride, r.keyBytes)
		if at >= uint64(len(dense)) {
			return e
		}
		total := before + 1
		if r.totalBytes > 0 {
			total = r.field(e*stride+int(r.keyBytes), r.totalBytes)
		}
		dense[at] += total - before
		before = total
	}
	return r.entries
}
