package exact

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/wire"
)

// listedCost is what an id in a piece's list counts for, against 8 for a word
// of its bitmap. That is more than its bytes, since it is slower to merge too.
const listedCost = 6

// piece is a set of ids, read in place from its encoding: a bitmap of the low
// ones and a list of the rest, in no order. Ids that are handed out as values
// first appear put the common values low, where the set is dense.
type piece struct {
	count        int
	words        int // of a bitmap that would cover them all
	bitmap, list []byte
}

// width is the bytes of each id in the list.
func (p *piece) width() int { return int(byteWidth(uint64(64*p.words - 1))) }

func (p *piece) listed(at, width int) uint32 {
	if at+4 <= len(p.list) {
		return binary.LittleEndian.Uint32(p.list[at:]) & uint32(uint64(1)<<(8*width&63)-1)
	}
	var padded [4]byte
	copy(padded[:width], p.list[at:])
	return binary.LittleEndian.Uint32(padded[:])
}

func (p *piece) setBits(bitmap []uint64) {
	for i := range bitmap[:len(p.bitmap)/8] {
		bitmap[i] |= binary.LittleEndian.Uint64(p.bitmap[8*i:])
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

func (p *piece) appendIDs(dst []uint32) []uint32 {
	dst = slices.Grow(dst, min(p.count, 8*len(p.bitmap)+len(p.list)))
	for i := range len(p.bitmap) / 8 {
		dst = appendBits(dst, i, binary.LittleEndian.Uint64(p.bitmap[8*i:]))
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

// appendBits appends the ids in word i of a bitmap.
func appendBits(dst []uint32, i int, word uint64) []uint32 {
	for ; word != 0; word &= word - 1 {
		dst = append(dst, uint32(64*i+bits.TrailingZeros64(word)))
	}
	return dst
}

func (p *piece) append(dst []byte) []byte {
	dst = p.appendHead(dst, len(p.bitmap)/8, len(p.list)/p.width())
	return append(append(reserve(dst, len(p.bitmap)+len(p.list)), p.bitmap...), p.list...)
}

func (p *piece) appendHead(dst []byte, bitmapWords, listed int) []byte {
	for _, n := range [...]int{p.count, p.words, bitmapWords, listed} {
		dst = wire.AppendUvarint(dst, n)
	}
	return dst
}

func readPiece(r *wire.Reader) (p piece) {
	if p.count = int(r.Uvarint32()); p.count == 0 {
		return piece{}
	}
	p.words = int(r.Uvarint32())
	bitmapWords, listed := int(r.Uvarint32()), int(r.Uvarint32())
	if p.words == 0 || p.words > math.MaxUint32/64+1 || bitmapWords > p.words {
		r.Fail()
	}
	if p.bitmap, p.list = r.Raw(8*bitmapWords), r.Raw(listed*p.width()); r.Err() != nil {
		return piece{}
	}
	return p
}

// ReadSet appends the ids of an encoded set, and fails unless all are below limit.
func ReadSet(dst []uint32, r *wire.Reader, limit int) []uint32 {
	p := readPiece(r)
	ids := p.appendIDs(dst)
	if len(ids)-len(dst) != p.count || p.count > 0 && int(slices.Max(ids[len(dst):])) >= limit {
		r.Fail()
		return dst
	}
	return ids
}

// AppendSet encodes distinct ids as Sets.Append would.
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
	p := piece{count: len(ids), words: int(highest/64) + 1}
	cut, listed := 0, len(ids)
	for length, rest := 0, len(ids); rest > 0; length++ {
		rest -= byLength[length]
		if words := min(1<<length, p.words); 8*words+listedCost*rest < 8*cut+listedCost*listed {
			cut, listed = words, rest
		}
	}
	dst = p.appendHead(dst, cut, listed)
	start, width := len(dst), p.width()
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

func appendBitmap(dst []byte, bitmap []uint64) []byte {
	for len(bitmap) > 0 && bitmap[len(bitmap)-1] == 0 {
		bitmap = bitmap[:len(bitmap)-1]
	}
	if len(bitmap) == 0 {
		return append(dst, 0)
	}
	p := piece{words: len(bitmap)}
	cut, listed := len(bitmap), 0
	for i := len(bitmap) - 1; i >= 0; i-- {
		if p.count += bits.OnesCount64(bitmap[i]); 8*i+listedCost*p.count < 8*cut+listedCost*listed {
			cut, listed = i, p.count
		}
	}
	width := p.width()
	dst = reserve(p.appendHead(dst, cut, listed), 8*cut+width*listed+4)
	for _, word := range bitmap[:cut] {
		dst = binary.LittleEndian.AppendUint64(dst, word)
	}
	for i := cut; i < len(bitmap); i++ {
		for word := bitmap[i]; word != 0; word &= word - 1 {
			dst = binary.LittleEndian.AppendUint32(dst, uint32(64*i+bits.TrailingZeros64(word)))[:len(dst)+width]
		}
	}
	return dst
}
