package exact

import (
	"slices"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/wire"
)

const (
	// sealAt is how many loose keys a pile may hold. They are then sorted into
	// a run while they are still in the CPU's cache.
	sealAt = 1 << 17
	// tinyRun is the most values that take less room loose than as a run.
	tinyRun = 8
)

// pile is the numbers of one group that came in one scale.
type pile struct {
	scale Scale
	loose []int64
	runs  []run
}

// Bags holds every number of each of a number of groups. The zero value has none.
type Bags struct {
	// Nearly every group has one pile, so adding to it looks no further than first.
	first []pile
	more  map[uint32][]pile
	bytes int // beyond first itself
}

// Grow adds empty bags until there are n.
func (b *Bags) Grow(n int) {
	if n <= len(b.first) {
		return
	}
	b.first = slices.Grow(b.first, n-len(b.first))[:n] // Reset left the spare ones empty.
}

// Reset drops all groups. It keeps a bounded part of their memory.
func (b *Bags) Reset() {
	spare := 1 << 21
	for i := range b.first {
		p := &b.first[i]
		if spare -= cap(p.loose); spare < 0 {
			p.loose = nil
		}
		clear(p.runs)
		p.loose, p.runs = p.loose[:0], p.runs[:0]
	}
	b.first, b.more, b.bytes = b.first[:0], nil, 0
}

// Size is the memory in use, in bytes, with the encoded runs that it refers to.
func (b *Bags) Size() int { return len(b.first)*int(unsafe.Sizeof(pile{})) + b.bytes }

func (p *pile) empty() bool { return len(p.loose)+len(p.runs) == 0 }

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
	if len(p.loose) >= sealAt {
		b.seal(p)
	}
	p.loose = append(p.loose, key)
	b.bytes += 8
}

// AddAll puts keys[i] in groups[i], or in group 0 if groups is nil.
func (b *Bags) AddAll(groups []uint32, scale Scale, keys []int64) {
	if len(keys) == 0 {
		return
	}
	if groups == nil {
		b.Add(0, scale, keys[0])
		p := b.pile(0, scale)
		p.loose = append(p.loose, keys[1:]...)
		b.bytes += 8 * len(keys[1:])
		return
	}
	first, quick := b.first, 0
	for i, g := range groups[:len(keys)] {
		p := &first[g]
		if n := len(p.loose); p.scale == scale && n < cap(p.loose) && n < sealAt {
			p.loose = p.loose[:n+1]
			p.loose[n] = keys[i]
			quick++
		} else {
			b.Add(g, scale, keys[i])
		}
	}
	b.bytes += 8 * quick
}

func (b *Bags) seal(p *pile) {
	if len(p.loose) == 0 {
		return
	}
	b.keep(p, readRun(wire.NewReader(appendKeys(nil, p.loose))))
	b.bytes -= 8 * len(p.loose)
	p.loose = p.loose[:0]
}

func (b *Bags) keep(p *pile, r run) {
	p.runs = append(p.runs, r)
	b.bytes += int(unsafe.Sizeof(r)) + len(r.data)
}

// Append encodes group g. If compact is set it joins runs, which takes time and
// suits bytes that will be kept or sent.
func (b *Bags) Append(dst []byte, g uint32, compact bool) []byte {
	piles := b.piles(make([]*pile, 0, 4), g)
	dst = append(dst, byte(len(piles)))
	for _, p := range piles {
		dst = append(dst, byte(p.scale))
		if len(p.runs) == 0 {
			dst = appendKeys(append(dst, 1), p.loose)
			continue
		}
		b.seal(p)
		if compact && len(p.runs) > 1 {
			dst = appendUnion(append(dst, 1), p.runs)
			continue
		}
		dst = wire.AppendUvarint(dst, len(p.runs))
		for i := range p.runs {
			dst = p.runs[i].append(dst)
		}
	}
	return dst
}

// Merge adds a bag that Append wrote to group g, and goes on referring to the
// bytes. Unless they are trusted it reads through them all.
func (b *Bags) Merge(g uint32, r *wire.Reader, trusted bool) {
	for range r.Byte() {
		scale, runs := Scale(r.Byte()), r.Count(4)
		if scale > Floats || runs == 0 {
			r.Fail()
			return
		}
		for range runs {
			u := readRun(r)
			if r.Err() != nil || !trusted && !u.ascends() {
				r.Fail()
				return
			}
			if u.totalBytes > 0 || u.entries > tinyRun {
				b.keep(b.pile(g, scale), u)
				continue
			}
			for i := range u.entries {
				b.Add(g, scale, u.key(i))
			}
		}
	}
}

// Count is how many numbers group g holds.
func (b *Bags) Count(g uint32) uint64 {
	var n uint64
	for _, p := range b.piles(make([]*pile, 0, 4), g) {
		n += uint64(len(p.loose))
		for i := range p.runs {
			n += p.runs[i].before(p.runs[i].entries)
		}
	}
	return n
}
