package topk

import (
	"math/bits"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
)

// PageIndex is the pages of an Encoded. It is immutable.
type PageIndex struct {
	By    Ranking
	Pages []Page // by number
	Data  []byte
}

// Page has the groups whose numbers, over PageWidth, are its own. Its bytes are
// one less than how many there are, which they are, and each aggregate's states.
type Page struct {
	Number     uint32
	End        uint32 // in the PageIndex's data
	UpperBound float64
}

// Size is the memory that the index, which may be nil, holds.
func (b *PageIndex) Size() int {
	if b == nil {
		return 0
	}
	return cap(b.Data) + cap(b.Pages)*int(unsafe.Sizeof(Page{}))
}

// BytesOf returns the encoding of Pages[i].
func (b *PageIndex) BytesOf(i int) []byte {
	if i == 0 {
		return b.Data[:b.Pages[0].End]
	}
	return b.Data[b.Pages[i-1].End:b.Pages[i].End]
}

// HeldIndex is a page index of which only the opened pages have been merged.
type HeldIndex struct {
	*PageIndex
	Opened []bool
	Charge int
}

// Held returns the index with no page opened. charge is what holding it counts for.
func (b *PageIndex) Held(charge int) HeldIndex {
	return HeldIndex{b, make([]bool, len(b.Pages)), charge}
}

// AppendPlaces writes which groups a page has, given their ascending places in it.
func AppendPlaces(dst, places []byte) []byte {
	dst = append(dst, byte(len(places)-1))
	if len(places) < pageBitmapBytes {
		return append(dst, places...)
	}
	var bitmap [pageBitmapBytes]byte
	for _, place := range places {
		bitmap[place/8] |= 1 << (place % 8)
	}
	return append(dst, bitmap[:]...)
}

// ReadRefs appends the shared refs of the groups that AppendPlaces wrote for a page.
func ReadRefs(refs []uint32, r *wire.Reader, number uint32) []uint32 {
	n, first := int(r.Byte())+1, dict.SharedRef+number*PageWidth
	if n < pageBitmapBytes {
		for _, place := range r.Raw(n) {
			refs = append(refs, first+uint32(place))
		}
		return refs
	}
	for ; n > 0 && r.Err() == nil; first += 64 {
		for word := r.Uint64(); word != 0; word, n = word&(word-1), n-1 {
			refs = append(refs, first+uint32(bits.TrailingZeros64(word)))
		}
	}
	r.Raw(int(-first % PageWidth / 8)) // The words after the last group.
	return refs
}

// ReplaceOpened returns a page index with the pages of another in place of the opened ones.
func (h HeldIndex) ReplaceOpened(with *PageIndex) *PageIndex {
	b := &PageIndex{By: h.By, Pages: make([]Page, 0, len(h.Pages)), Data: make([]byte, 0, len(h.Data)+len(with.Data)/8)}
	next := 0
	for i, p := range h.Pages {
		data := h.BytesOf(i)
		if h.Opened[i] {
			if next == len(with.Pages) || with.Pages[next].Number != p.Number {
				continue
			}
			p, data = with.Pages[next], with.BytesOf(next)
			next++
		}
		b.Data = append(b.Data, data...)
		p.End = uint32(len(b.Data))
		b.Pages = append(b.Pages, p)
	}
	return b
}

const (
	// PageWidth is how many consecutive numbers of a dictionary a page is for.
	PageWidth = 256
	// A page lists its groups a byte each, unless a bitmap is smaller.
	pageBitmapBytes = PageWidth / 8
)
