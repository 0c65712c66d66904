package exact

import (
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

const (
	// sealAt is how many loose keys of one width a pile may hold. They are then
	// sorted into a run, which is much smaller if they repeat.
	sealAt = 1 << 21
	// pageKeys is where a pile starts a new page rather than move its narrow keys again.
	pageKeys = 1 << 12
	// tinyRun is the most values that take less room loose than as a run.
	tinyRun = 16
)

// pile is the numbers of one group that came in one scale.
type pile struct {
	scale Scale
	// narrow and broad are loose keys, in no order. Most fit in 32 bits.
	narrow []int32
	broad  []int64
	pages  [][]int32 // full ones, which were narrow
	runs   []run
}

var sparePages = sync.Pool{New: func() any { return new([pageKeys]int32) }}

func (b *Bags) dropPages(p *pile) {
	for i := 0; i < len(p.pages) && !b.joined; i++ {
		sparePages.Put((*[pageKeys]int32)(p.pages[i]))
	}
	p.pages = nil
}

// push appends key, doubling the room when it runs out.
func push[K looseKey](keys []K, key K) []K {
	if len(keys) == cap(keys) {
		keys = grow.By(keys, max(len(keys), 4))
	}
	return append(keys, key)
}

// Bags holds every number of each of a number of groups. The zero value has none.
type Bags struct {
	// Nearly every group has one pile, so adding to it looks no further than first.
	first []pile
	more  map[uint32][]pile
	bytes int // beyond first itself

	// joined is set once other bags may have some of the same pages.
	joined  bool
	scratch *unpacked
}

// Grow adds empty bags until there are n.
func (b *Bags) Grow(n int) {
	if n <= len(b.first) {
		return
	}
	b.first = grow.By(b.first, n-len(b.first))[:n] // Reset left the spare ones empty.
}

// Reset drops all groups. It keeps a bounded part of their memory.
func (b *Bags) Reset() {
	spare := 1 << 22
	for i := range b.first {
		p := &b.first[i]
		spare -= cap(p.narrow) + 2*cap(p.broad)
		if spare < 0 {
			p.narrow, p.broad = nil, nil
		}
		clear(p.runs)
		b.dropPages(p)
		p.narrow, p.broad, p.runs = p.narrow[:0], p.broad[:0], p.runs[:0]
	}
	b.first, b.more, b.bytes = b.first[:0], nil, 0
}

// Size is the memory in use, in bytes, with the encoded runs that it refers to.
func (b *Bags) Size() int { return len(b.first)*int(unsafe.Sizeof(pile{})) + b.bytes }

func (p *pile) empty() bool { return len(p.narrow)+len(p.broad)+len(p.pages)+len(p.runs) == 0 }

func (b *Bags) pile(g uint32, scale Scale) *pile {
	if p := &b.first[g]; p.scale == scale || p.empty() {
		p.scale = scale
		return p
	}
	more := b.more[g]
	for i := range more {
		if more[i].scale == scale {
			return &more[i]
		}
	}
	if b.more == nil {
		b.more = map[uint32][]pile{}
	}
	b.more[g] = append(more, pile{scale: scale})
	b.bytes += 2 * int(unsafe.Sizeof(pile{}))
	return &b.more[g][len(more)]
}

// piles appends group g's piles that hold anything.
func (b *Bags) piles(dst []*pile, g uint32) []*pile {
	if !b.first[g].empty() {
		dst = append(dst, &b.first[g])
	}
	more := b.more[g]
	for i := range more {
		dst = append(dst, &more[i])
	}
	return dst
}

// Add puts one number in group g.
func (b *Bags) Add(g uint32, scale Scale, key int64) {
	p := b.pile(g, scale)
	switch {
	case len(p.pages) >= sealAt/pageKeys || len(p.broad) >= sealAt:
		b.seal(p)
	case len(p.narrow) >= pageKeys:
		p.pages, p.narrow = append(p.pages, p.narrow), sparePages.Get().(*[pageKeys]int32)[:0]
	}
	if key == int64(int32(key)) {
		p.narrow, b.bytes = push(p.narrow, int32(key)), b.bytes+4
	} else {
		p.broad, b.bytes = push(p.broad, key), b.bytes+8
	}
}

// AddAll puts keys[i] in groups[i], or in group 0 if groups is nil.
func (b *Bags) AddAll(groups []uint32, scale Scale, keys []int64) {
	if groups == nil {
		b.AddTo(0, scale, keys)
		return
	}
	for i := 0; i < len(keys); i++ {
		from := i
		i = addNarrow(b.first, groups, scale, keys, i)
		b.bytes += 4 * (i - from)
		if i < len(keys) {
			b.Add(groups[i], scale, keys[i])
		}
	}
}

// AddTo puts keys in group g.
func (b *Bags) AddTo(g uint32, scale Scale, keys []int64) {
	for len(keys) > 0 {
		b.Add(g, scale, keys[0])
		p := b.pile(g, scale)
		keys = keys[1:]
		held, capacity := len(p.narrow), max(min(len(keys), pageKeys-len(p.narrow)), 0)
		if held+capacity > cap(p.narrow) {
			p.narrow = grow.By(p.narrow, min(max(capacity, held), pageKeys-held))
		}
		n := copyNarrow(p.narrow[held:held+capacity], keys)
		p.narrow, keys, b.bytes = p.narrow[:held+n], keys[n:], b.bytes+4*n
	}
}

// copyNarrow fills to with keys up to the first that is not narrow, and returns how many that is.
//
//go:noinline
func copyNarrow(to []int32, keys []int64) int {
	for i, key := range keys[:len(to)] {
		if key != int64(int32(key)) {
			return i
		}
		to[i] = int32(key)
	}
	return len(to)
}

// addNarrow adds keys from i on while they are narrow and there is room, and
// returns where it stopped. With no call in it, it stays in registers.
//
//go:noinline
func addNarrow(first []pile, groups []uint32, scale Scale, keys []int64, i int) int {
	groups = groups[:len(keys)]
	for ; uint(i) < uint(len(keys)); i++ {
		p, key := &first[groups[i]], keys[i]
		n := len(p.narrow)
		if p.scale != scale || n >= cap(p.narrow) || key != int64(int32(key)) {
			break
		}
		p.narrow = p.narrow[:n+1]
		p.narrow[n] = int32(key)
	}
	return i
}

func (p *pile) looseBytes() int {
	n := 4*len(p.narrow) + 8*len(p.broad)
	for _, page := range p.pages {
		n += 4 * len(page)
	}
	return n
}

// seal turns a pile's loose keys, of which there must be some, into a run.
func (b *Bags) seal(p *pile) {
	loose := pile{narrow: p.narrow, broad: p.broad, pages: p.pages}
	b.keep(p, readRun(wire.NewReader(appendUnion(nil, &loose))))
	b.bytes -= p.looseBytes()
	p.narrow, p.broad = p.narrow[:0], p.broad[:0]
	b.dropPages(p)
}

func (b *Bags) keep(p *pile, r run) {
	p.runs = append(p.runs, r)
	b.bytes += int(unsafe.Sizeof(r)) + len(r.index) + len(r.data)
}

// Append encodes group g, with one run for each scale.
func (b *Bags) Append(dst []byte, g uint32) []byte {
	return appendPiles(dst, b.piles(make([]*pile, 0, 4), g))
}

// AppendApart is Append, except that a run with most of a scale's values is copied as it is, beside one of the others.
func (b *Bags) AppendApart(dst []byte, g uint32) []byte {
	const leastValues = 4 * frameKeys
	var piles []*pile
	for _, p := range b.piles(make([]*pile, 0, 4), g) {
		half := p.extent(b.unpacked()).values / 2
		most := slices.IndexFunc(p.runs, func(r run) bool { return r.values > max(half, leastValues) })
		if most >= 0 && (len(p.runs) > 1 || p.looseBytes() > 0) {
			piles, p = append(piles, &pile{scale: p.scale, runs: p.runs[most : most+1]}), new(*p)
			p.runs = slices.Concat(p.runs[:most], p.runs[most+1:])
		}
		piles = append(piles, p)
	}
	return appendPiles(dst, piles)
}

// AppendRuns is Append, except that runs are copied as they are, unless there are too many. Only loose keys are sorted.
func (b *Bags) AppendRuns(dst []byte, g uint32) []byte {
	var piles []*pile
	for _, p := range b.piles(make([]*pile, 0, 4), g) {
		for i := range p.runs {
			piles = append(piles, &pile{scale: p.scale, runs: p.runs[i : i+1]})
		}
		if p.looseBytes() > 0 {
			piles = append(piles, &pile{scale: p.scale, narrow: p.narrow, broad: p.broad, pages: p.pages})
		}
	}
	if len(piles) > math.MaxUint8 {
		return b.AppendApart(dst, g)
	}
	return appendPiles(dst, piles)
}

func appendPiles(dst []byte, piles []*pile) []byte {
	dst = append(dst, byte(len(piles)))
	for _, p := range piles {
		dst = append(dst, byte(p.scale))
		if len(p.runs) == 1 && p.looseBytes() == 0 {
			dst = p.runs[0].append(dst)
		} else {
			dst = appendUnion(dst, p)
		}
	}
	return dst
}

// Merge adds a bag that Append wrote to group g, and goes on referring to the
// bytes. Unless they are trusted it reads through them all.
func (b *Bags) Merge(g uint32, r *wire.Reader, trusted bool) {
	for range r.Byte() {
		scale, u := Scale(r.Byte()), readRun(r)
		if r.Err() != nil || scale > Floats || !trusted && !u.wellFormed(b.unpacked()) {
			r.Fail()
			return
		}
		if u.values > tinyRun {
			b.keep(b.pile(g, scale), u)
			continue
		}
		u.each(b.unpacked(), func(distances, counts []uint64) {
			for i, d := range distances {
				for range counts[i] {
					b.Add(g, scale, u.base+int64(d))
				}
			}
		})
	}
}

func (b *Bags) unpacked() *unpacked {
	if b.scratch == nil {
		b.scratch = new(unpacked)
	}
	return b.scratch
}

// Join adds a group of other to group g, without sorting anything. The two then
// share memory, so from now on only one goroutine at a time may use either.
func (b *Bags) Join(g uint32, other *Bags, otherGroup uint32) {
	b.joined, other.joined = true, true
	for _, from := range other.piles(make([]*pile, 0, 4), otherGroup) {
		p := b.pile(g, from.scale)
		for _, r := range from.runs {
			b.keep(p, r)
		}
		p.narrow, p.broad = append(p.narrow, from.narrow...), append(p.broad, from.broad...)
		b.bytes += 4*len(from.narrow) + 8*len(from.broad)
		for _, page := range from.pages {
			p.pages, b.bytes = append(p.pages, page), b.bytes+4*len(page)
		}
	}
}

// Count is how many numbers group g holds.
func (b *Bags) Count(g uint32) uint64 {
	var n uint64
	for _, p := range b.piles(make([]*pile, 0, 4), g) {
		n += uint64(len(p.narrow) + len(p.broad))
		for _, page := range p.pages {
			n += uint64(len(page))
		}
		for i := range p.runs {
			n += p.runs[i].values
		}
	}
	return n
}
