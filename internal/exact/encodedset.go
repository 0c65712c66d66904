package exact

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

const (
	// listedCost and gapCost are what an id in an encoded set's list counts for, against 8
	// for a word of its bitmap. That is more than its bytes, since it is slower to merge too.
	listedCost = 6
	gapCost    = 2
	// longGap is the byte of a list of gaps that moves on by as much and names no id.
	longGap = 255
)

// encodedSet is a set of ids, read in place from its encoding: a bitmap of the low
// ones and a list of the rest. Ids that are handed out as values first appear put
// the common values low, where the set is dense.
type encodedSet struct {
	count        int
	words        int // of a bitmap that would cover them all
	bitmap, list []byte
	// gaps says that the list has a byte for each id's distance from the last, or from
	// the bitmap's end. Otherwise it has the ids, in no order.
	gaps bool
}

// width is the bytes of each id in a list without gaps.
func (p *encodedSet) width() int { return int(byteWidth(uint64(64*p.words - 1))) }

func (p *encodedSet) listed(at, width int) uint32 {
	if at+4 <= len(p.list) {
		return binary.LittleEndian.Uint32(p.list[at:]) & uint32(uint64(1)<<(8*width&63)-1)
	}
	var padded [4]byte
	copy(padded[:width], p.list[at:])
	return binary.LittleEndian.Uint32(padded[:])
}

// isID is 1 unless gap is longGap.
func isID(gap byte) uint64 { return (uint64(gap)+1)>>8 ^ 1 }

func (p *encodedSet) setBits(bitmap []uint64) {
	for i := range bitmap[:len(p.bitmap)/8] {
		bitmap[i] |= binary.LittleEndian.Uint64(p.bitmap[8*i:])
	}
	if p.gaps {
		id := uint64(8 * len(p.bitmap))
		for _, gap := range p.list {
			id += uint64(gap)
			bitmap[id/64] |= isID(gap) << (id % 64)
		}
		return
	}
	list, width := p.list, p.width()
	at, mask := 0, uint32(uint64(1)<<(8*width)-1)
	for ; at+4 <= len(list); at += width {
		id := binary.LittleEndian.Uint32(list[at:at+4]) & mask
		bitmap[id/64] |= 1 << (id % 64)
	}
	for ; at < len(list); at += width {
		id := p.listed(at, width)
		bitmap[id/64] |= 1 << (id % 64)
	}
}

func (p *encodedSet) appendIDs(dst []uint32) []uint32 {
	dst = slices.Grow(dst, min(p.count, 8*len(p.bitmap)+len(p.list)))
	for i := range len(p.bitmap) / 8 {
		dst = appendBits(dst, i, binary.LittleEndian.Uint64(p.bitmap[8*i:]))
	}
	if p.gaps {
		n, id := len(dst), uint32(8*len(p.bitmap))
		dst = slices.Grow(dst, len(p.list))[:n+len(p.list)]
		for _, gap := range p.list {
			id += uint32(gap)
			dst[n] = id
			n += int(isID(gap))
		}
		return dst[:n]
	}
	list, width := p.list, p.width()
	at, mask := 0, uint32(uint64(1)<<(8*width)-1)
	for ; at+4 <= len(list); at += width {
		dst = append(dst, binary.LittleEndian.Uint32(list[at:at+4])&mask)
	}
	for ; at < len(list); at += width {
		dst = append(dst, p.listed(at, width))
	}
	return dst
}

// within reports whether the encoded set's words cover its ids, and those are below limit.
func (p *encodedSet) within(limit int) bool {
	end := 0
	for i := len(p.bitmap) - 1; i >= 0 && end == 0; i-- {
		if p.bitmap[i] != 0 {
			end = 8*i + bits.Len8(p.bitmap[i])
		}
	}
	if p.gaps {
		end = 8*len(p.bitmap) + 1
		for _, gap := range p.list {
			end += int(gap)
		}
	}
	for at, width := 0, p.width(); !p.gaps && at < len(p.list); at += width {
		end = max(end, int(p.listed(at, width))+1)
	}
	return end <= min(limit, 64*p.words) && p.words <= (limit+63)/64 && p.count <= 8*len(p.bitmap)+len(p.list)
}

// appendBits appends the ids in word i of a bitmap.
func appendBits(dst []uint32, i int, word uint64) []uint32 {
	for ; word != 0; word &= word - 1 {
		dst = append(dst, uint32(64*i+bits.TrailingZeros64(word)))
	}
	return dst
}

func (p *encodedSet) append(dst []byte) []byte {
	dst = p.appendHead(dst, len(p.bitmap)/8, len(p.list))
	return append(append(reserve(dst, len(p.bitmap)+len(p.list)), p.bitmap...), p.list...)
}

func (p *encodedSet) appendHead(dst []byte, bitmapWords, listBytes int) []byte {
	listBytes *= 2
	if p.gaps {
		listBytes++
	}
	for _, n := range [...]int{p.count, p.words, bitmapWords, listBytes} {
		dst = wire.AppendUvarint(dst, n)
	}
	return dst
}

func readEncodedSet(r *wire.Reader) (p encodedSet) {
	p.count = int(r.Uvarint32())
	if p.count == 0 {
		return encodedSet{}
	}
	p.words = int(r.Uvarint32())
	bitmapWords, list := int(r.Uvarint32()), int(r.Uvarint32())
	p.gaps = list%2 == 1
	if p.words == 0 || p.words > math.MaxUint32/64+1 || bitmapWords > p.words {
		r.Fail()
	}
	p.bitmap, p.list = r.Raw(8*bitmapWords), r.Raw(list/2)
	if r.Err() != nil {
		return encodedSet{}
	}
	return p
}

// ReadSet appends the ids of an encoded set, and fails unless all are below limit.
func ReadSet(dst []uint32, r *wire.Reader, limit int) []uint32 {
	p := readEncodedSet(r)
	ids := p.appendIDs(dst)
	if len(ids)-len(dst) != p.count || p.count > 0 && int(slices.Max(ids[len(dst):])) >= limit {
		r.Fail()
		return dst
	}
	return ids
}

// Packer encodes sets in few bytes. The zero value is ready.
type Packer struct{ bitmap []uint64 } // left all zero

// Append encodes ids, which may repeat, as Sets.Append would. It may reorder them.
func (k *Packer) Append(dst []byte, ids []uint32) []byte {
	if len(ids) == 0 {
		return append(dst, 0)
	}
	words := int(slices.Max(ids)/64) + 1
	if len(k.bitmap) < words {
		k.bitmap = make([]uint64, words+words/4)
	}
	bitmap := k.bitmap[:words]
	if len(ids) < words/4 {
		return AppendSet(dst, unique(ids, bitmap))
	}
	defer clear(bitmap)
	for _, id := range ids {
		bitmap[id/64] |= 1 << (id % 64)
	}
	return appendBitmap(dst, bitmap)
}

// unique drops the repeats from ids. seen must cover them, and is all zero before and after.
func unique(ids []uint32, seen []uint64) []uint32 {
	n := 0
	for _, id := range ids {
		word := seen[id/64]
		seen[id/64], ids[n] = word|1<<(id%64), id
		n += int(^word >> (id % 64) & 1)
	}
	for _, id := range ids[:n] {
		seen[id/64] = 0
	}
	return ids[:n]
}

// AppendSet encodes distinct ids without sorting them.
func AppendSet(dst []byte, ids []uint32) []byte {
	if len(ids) == 0 {
		return append(dst, 0)
	}
	// Try each power of two for the bitmap's length.
	var byLength [32]int
	var highest uint32
	for _, id := range ids {
		byLength[bits.Len32(id/64)%32]++
		highest = max(highest, id)
	}
	p := encodedSet{count: len(ids), words: int(highest/64) + 1}
	cut, listed := 0, len(ids)
	for length, rest := 0, len(ids); rest > 0; length++ {
		rest -= byLength[length]
		if words := min(1<<length, p.words); 8*words+listedCost*rest < 8*cut+listedCost*listed {
			cut, listed = words, rest
		}
	}
	width := p.width()
	dst = p.appendHead(dst, cut, width*listed)
	start := len(dst)
	dst = append(reserve(dst, 8*cut+width*listed+4), make([]byte, 8*cut+width*listed+4)...)
	bitmap, list := dst[start:][:8*cut], dst[start+8*cut:]
	for _, id := range ids {
		if int(id/8) < len(bitmap) {
			bitmap[id/8] |= 1 << (id % 8)
		} else {
			binary.LittleEndian.PutUint32(list, id)
			list = list[width:]
		}
	}
	return dst[:len(dst)-4]
}

// appendBitmap lists by gaps, so it is for sets with at least an id for every few words.
func appendBitmap(dst []byte, bitmap []uint64) []byte {
	for len(bitmap) > 0 && bitmap[len(bitmap)-1] == 0 {
		bitmap = bitmap[:len(bitmap)-1]
	}
	if len(bitmap) == 0 {
		return append(dst, 0)
	}
	p := encodedSet{words: len(bitmap)}
	cut, listed := len(bitmap), 0
	for i := len(bitmap) - 1; i >= 0; i-- {
		p.count += bits.OnesCount64(bitmap[i])
		if 8*i+gapCost*p.count < 8*cut+gapCost*listed {
			cut, listed = i, p.count
		}
	}
	// The list is made beyond where it can come to lie, since its length comes first.
	const maxHead = 4 * binary.MaxVarintLen32
	at, most := len(dst)+maxHead+8*cut, listed+64*(len(bitmap)-cut)/longGap
	dst = reserve(dst, at+most-len(dst))
	list := writeGaps(dst[at:at+most], bitmap[cut:])
	p.gaps = len(list) > 0
	dst = p.appendHead(dst, cut, len(list))
	for _, word := range bitmap[:cut] {
		dst = binary.LittleEndian.AppendUint64(dst, word)
	}
	return append(dst, list...)
}

func writeGaps(list []byte, bitmap []uint64) []byte {
	var ids [256 + 64]uint32
	n, last := 0, uint32(0)
	for next := 0; next < len(bitmap); {
		var some []uint32
		some, next = unpackWords(&ids, bitmap, next)
		for _, id := range some {
			gap := id - last
			for ; gap >= longGap; gap -= longGap {
				list[n] = longGap
				n++
			}
			list[n], last = byte(gap), id
			n++
		}
	}
	return list[:n]
}

// unpackWords puts the ids of as many words as fit in buf, from word i on. It writes
// four for every word and keeps those that are there, since in a sparse bitmap a
// branch on each would be guessed wrong more often than not.
func unpackWords(buf *[256 + 64]uint32, bitmap []uint64, i int) (ids []uint32, next int) {
	n := 0
	for ; i < len(bitmap) && n < 256; i++ {
		word, first := bitmap[i], uint32(64*i)
		for at, end := n, n+bits.OnesCount64(word); ; at += 4 {
			four := buf[at : at+4 : at+4]
			four[0], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			four[1], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			four[2], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			four[3], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			if word == 0 {
				n = end
				break
			}
		}
	}
	return buf[:n], i
}
