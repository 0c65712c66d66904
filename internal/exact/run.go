package exact

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

const (
	// maxRunValues is far above any real count, and keeps sums of them from wrapping.
	maxRunValues = 1 << 48
	// frameKeys is the most keys in a frame, which is what one search decodes.
	frameKeys      = 64
	frameHeadBytes = 3
	// maxQuickBits is the most that one word holds, wherever in a byte they start.
	maxQuickBits = 56
)

// run is ascending keys and how often each occurs, read in place from their
// encoding, so that merging bags copies nothing. They are packed in frames, as gaps
// and counts of as few bits as each frame needs, and an index leads to any key or rank.
type run struct {
	base        int64
	span        uint64 // from base to the last key
	values      uint64
	frames      int
	index, data []byte
	// from and to are the ranks that count. A run that lacks some cannot be encoded as it is.
	from, to uint64

	keyBytes, rankBytes, placeBytes uint8 // of the index's fields
}

// frame is where one starts: its first key's distance from the run's, how many
// values come before it, and its place in the data. The first is not in the index.
type frame struct{ distance, rank, place uint64 }

func (r *run) setWidths(dataBytes int) {
	r.keyBytes, r.rankBytes, r.placeBytes = byteWidth(r.span), byteWidth(r.values), byteWidth(uint64(dataBytes))
}

func (r *run) stride() int { return int(r.keyBytes + r.rankBytes + r.placeBytes) }

func (r *run) field(frame int, offset, width uint8) uint64 {
	at := (frame-1)*r.stride() + int(offset)
	if at+8 <= len(r.index) {
		return binary.LittleEndian.Uint64(r.index[at:at+8]) & (1<<(8*width) - 1)
	}
	var v uint64
	for i, b := range r.index[at : at+int(width)] {
		v |= uint64(b) << (8 * i & 63)
	}
	return v
}

func (r *run) frame(i int) frame {
	switch i {
	case 0:
		return frame{}
	case r.frames:
		return frame{r.span, r.values, uint64(len(r.data))}
	}
	return frame{r.field(i, 0, r.keyBytes), r.field(i, r.keyBytes, r.rankBytes), r.field(i, r.keyBytes+r.rankBytes, r.placeBytes)}
}

// lastFrame returns the last frame in which a field of the index is at most limit.
func (r *run) lastFrame(offset, width uint8, limit uint64) int {
	lo, hi := 0, r.frames-1
	for lo < hi {
		if mid := int(uint(lo+hi+1) / 2); r.field(mid, offset, width) <= limit {
			lo = mid
		} else {
			hi = mid - 1
		}
	}
	return lo
}

func (r *run) frameOfKey(key int64) int    { return r.lastFrame(0, r.keyBytes, uint64(key-r.base)) }
func (r *run) frameOfRank(rank uint64) int { return r.lastFrame(r.keyBytes, r.rankBytes, rank) }

// bitsAt reads up to 64 bits. Those past the end of data are zero.
func bitsAt(data []byte, at uint, width uint8) uint64 {
	data = data[min(at/8, uint(len(data))):]
	if len(data) < 9 {
		var padded [9]byte
		copy(padded[:], data)
		data = padded[:]
	}
	return (binary.LittleEndian.Uint64(data)>>(at%8) | uint64(data[8])<<(64-at%8)) & (1<<width - 1)
}

// unpacked is a frame's keys, as distances from the run's base, and their counts.
type unpacked struct {
	distances, counts [frameKeys]uint64
	padded            [frameKeys*maxQuickBits/8 + 8]byte
}

func (r *run) unpack(u *unpacked, f frame) (distances, counts []uint64) {
	data := r.data[f.place:]
	n, gapBits, countBits := int(data[0]), data[1], data[2]
	distances, counts, data = u.distances[:n], u.counts[:n], data[frameHeadBytes:]
	distance, width := f.distance-1, uint(gapBits+countBits)
	if width > maxQuickBits {
		for i := range uint(n) {
			distance += bitsAt(data, i*width, gapBits) + 1
			distances[i], counts[i] = distance, bitsAt(data, i*width+uint(gapBits), countBits)+1
		}
		return distances, counts
	}
	if len(data) < len(u.padded) {
		copy(u.padded[:], data)
		data = u.padded[:]
	}
	u.fill((*[len(u.padded)]byte)(data), n, distance, width, gapBits)
	return distances, counts
}

//go:noinline
func (u *unpacked) fill(data *[frameKeys*maxQuickBits/8 + 8]byte, n int, distance uint64, width uint, gapBits uint8) {
	gapMask, mask := uint64(1)<<(gapBits&63)-1, uint64(1)<<(width&63)-1
	for i, at := 0, uint(0); i < n && i < frameKeys && at/8 <= uint(len(data)-8); i, at = i+1, at+width {
		entry := binary.LittleEndian.Uint64(data[at/8:at/8+8]) >> (at % 8) & mask
		distance += entry&gapMask + 1
		u.distances[i], u.counts[i] = distance, entry>>(gapBits&63)+1
	}
}

// ranksOf returns how many of the run's values are within each of two limits, the lower first.
func (r *run) ranksOf(u *unpacked, limits [2]keyLimit) (ranks [2]uint64) {
	var distances, counts []uint64
	var f frame
	current := -1
	for i, limit := range limits {
		distance := uint64(limit.key - r.base)
		if limit.none || limit.key < r.base {
			continue
		}
		ranks[i] = r.values
		if distance >= r.span {
			continue
		}
		if len(distances) == 0 || distance > distances[len(distances)-1] {
			if number := r.frameOfKey(limit.key); number != current {
				current, f = number, r.frame(number)
				distances, counts = r.unpack(u, f)
			}
		}
		for len(distances) > 0 && distances[0] <= distance {
			f.rank += counts[0]
			distances, counts = distances[1:], counts[1:]
		}
		ranks[i] = f.rank
	}
	return ranks
}

// at returns the key of a rank below r.values.
func (r *run) at(u *unpacked, rank uint64) int64 {
	switch rank {
	case 0:
		return r.base
	case r.values - 1:
		return r.base + int64(r.span)
	}
	f := r.frame(r.frameOfRank(rank))
	distances, counts := r.unpack(u, f)
	i := 0
	for f.rank += counts[0]; f.rank <= rank; f.rank += counts[i] {
		i++
	}
	return r.base + int64(distances[i])
}

// each visits the keys that count, a frame at a time. from and to must not part equal keys.
func (r *run) each(u *unpacked, visit func(distances, counts []uint64)) {
	for i, rank := r.frameOfRank(r.from), r.from; rank < r.to; i++ {
		f := r.frame(i)
		distances, counts := r.unpack(u, f)
		for ; f.rank < r.from; distances, counts = distances[1:], counts[1:] {
			f.rank += counts[0]
		}
		n := len(counts)
		for rank = r.frame(i + 1).rank; rank > r.to; rank -= counts[n] {
			n--
		}
		visit(distances[:n], counts[:n])
		if n < len(counts) {
			return
		}
	}
}

// keys is about how many count.
func (r *run) keys() int {
	if r.to-r.from == r.values {
		return int(min(r.values, uint64(r.frames*frameKeys)))
	}
	return int(min(r.to-r.from, uint64(r.frameOfRank(r.to-1)-r.frameOfRank(r.from)+1)*frameKeys))
}

func (r *run) wellFormed(u *unpacked) bool {
	var next frame // its distance is the least there may be
	for i := range r.frames {
		f := r.frame(i)
		if f.rank != next.rank || f.place != next.place || f.distance < next.distance || f.place+frameHeadBytes > uint64(len(r.data)) {
			return false
		}
		n, gapBits, countBits := uint64(r.data[f.place]), uint64(r.data[f.place+1]), uint64(r.data[f.place+2])
		if n == 0 || n > frameKeys || gapBits > 64 || countBits > 48 {
			return false
		}
		distances, counts := r.unpack(u, f)
		for j, d := range distances {
			last := i == r.frames-1 && j == len(distances)-1
			if d < next.distance || (d < r.span) == last || d > r.span || j == 0 && d != f.distance {
				return false
			}
			next.distance, next.rank = d+1, next.rank+counts[j]
		}
		next.place += frameHeadBytes + (n*(gapBits+countBits)+7)/8
		if next.rank > maxRunValues {
			return false
		}
	}
	return next.rank == r.values && next.place == uint64(len(r.data)) && r.span <= uint64(math.MaxInt64-r.base)
}

func (r *run) appendHead(dst []byte) []byte {
	dst = wire.AppendVarint(wire.AppendUvarint(wire.AppendUvarint(dst, r.frames), r.values), r.base)
	dst = wire.AppendUvarint(wire.AppendUvarint(dst, r.span), len(r.data))
	return reserve(dst, (r.frames-1)*r.stride()+len(r.data)+8)
}

func (r *run) append(dst []byte) []byte {
	return append(append(r.appendHead(dst), r.index...), r.data...)
}

func readRun(r *wire.Reader) run {
	u := run{frames: int(r.Uvarint32()), values: r.Uvarint(), base: r.Varint(), span: r.Uvarint()}
	dataBytes := r.Count(1)
	u.to = u.values
	if u.frames == 0 {
		r.Fail()
		return u
	}
	u.setWidths(dataBytes)
	u.index, u.data = r.Raw((u.frames-1)*u.stride()), r.Raw(dataBytes)
	return u
}

// reserve makes room for n more bytes. It doubles, where append would copy a
// large encoding again for every quarter that it grows.
func reserve(dst []byte, n int) []byte {
	if n <= cap(dst)-len(dst) {
		return dst
	}
	return grow.By(dst, max(n, len(dst)))
}

func byteWidth(v uint64) uint8 { return uint8(bits.Len64(v|1)+7) / 8 }

// runWriter encodes a run, given its frames in order. The zero value is ready, and
// so is one that has finished.
type runWriter struct {
	frames       []frame // with distances from any one base
	data         []byte
	last, values uint64
}

// addFrame packs up to frameKeys distances, which must rise.
func addFrame[K sortKey](w *runWriter, distances, counts []K) {
	var gaps [frameKeys]K
	anyGap, anyCount, values := measureFrame(&gaps, distances, counts)
	gapBits, countBits := uint(bits.Len64(uint64(anyGap))), uint(bits.Len64(uint64(anyCount)))
	w.begin(uint64(distances[0]), uint64(distances[len(distances)-1]), values)
	at := len(w.data) + frameHeadBytes
	end := at + (len(distances)*int(gapBits+countBits)+7)/8
	w.data = append(reserve(w.data, end+8-len(w.data)), byte(len(distances)), byte(gapBits), byte(countBits))
	packFrame(w.data[at:end+8], gaps[:len(distances)], counts, gapBits, countBits)
	w.data = w.data[:end]
}

// measureFrame sets the gaps, and returns the bits that any gap or count has, each less one, and the counts' sum.
//
//go:noinline
func measureFrame[K sortKey](gaps *[frameKeys]K, distances, counts []K) (anyGap, anyCount K, values uint64) {
	previous, counts := distances[0]-1, counts[:len(distances)]
	for i, d := range distances {
		gap := d - previous - 1
		gaps[i%frameKeys] = gap
		anyGap, anyCount, values, previous = anyGap|gap, anyCount|(counts[i]-1), values+uint64(counts[i]), d
	}
	return anyGap, anyCount, values
}

// packFrame needs eight spare bytes at the end of data.
//
//go:noinline
func packFrame[K sortKey](data []byte, gaps, counts []K, gapBits, countBits uint) {
	var word uint64
	var held uint
	put := func(v uint64, width uint) { // of up to maxQuickBits
		word, held = word|v<<(held&63), held+width
		binary.LittleEndian.PutUint64(data, word)
		data, word, held = data[held/8:], word>>(held&56), held%8
	}
	// Each put waits for the one before, so narrow entries go four at a time. Multiplying is quicker than shifting by a variable.
	width := gapBits + countBits
	if 4*width <= maxQuickBits {
		count, next := uint64(1)<<(gapBits&63), uint64(1)<<(width&63)
		ones := ((next+1)*next+1)*next + 1
		for ; len(gaps) >= 4 && len(counts) >= 4; gaps, counts = gaps[4:], counts[4:] {
			fourGaps := ((uint64(gaps[3])*next+uint64(gaps[2]))*next+uint64(gaps[1]))*next + uint64(gaps[0])
			fourCounts := ((uint64(counts[3])*next+uint64(counts[2]))*next+uint64(counts[1]))*next + uint64(counts[0])
			put(fourGaps+(fourCounts-ones)*count, 4*width)
		}
	}
	for i, gap := range gaps {
		if width <= maxQuickBits {
			put(uint64(gap)|uint64(counts[i]-1)<<(gapBits&63), width)
		} else {
			put(uint64(gap)&0xff, 8)
			put(uint64(gap)>>8, gapBits-8)
			put(uint64(counts[i]-1), countBits)
		}
	}
}

// begin notes a frame whose bytes are about to be appended.
func (w *runWriter) begin(first, last, values uint64) {
	w.frames = append(w.frames, frame{first, w.values, uint64(len(w.data))})
	w.last, w.values = last, w.values+values
}

// finish appends the run, which must not be empty, whose distances were from base.
func (w *runWriter) finish(dst []byte, base int64) []byte {
	first := w.frames[0].distance
	r := run{base: base + int64(first), span: w.last - first, values: w.values, frames: len(w.frames), data: w.data}
	r.setWidths(len(w.data))
	dst = r.appendHead(dst)
	for _, f := range w.frames[1:] {
		dst = binary.LittleEndian.AppendUint64(dst, f.distance-first)[:len(dst)+int(r.keyBytes)]
		dst = binary.LittleEndian.AppendUint64(dst, f.rank)[:len(dst)+int(r.rankBytes)]
		dst = binary.LittleEndian.AppendUint64(dst, f.place)[:len(dst)+int(r.placeBytes)]
	}
	dst = append(dst, w.data...)
	*w = runWriter{frames: w.frames[:0], data: w.data[:0]}
	return dst
}
