package engine

import (
	"bytes"
	"sync"

	"github.com/lanternwatch/shardlog/internal/wire"
)

// Frozen is an immutable, compact partial for a cache. Any number of goroutines
// may merge it into partials with the same Fingerprint: their Shared's, or else their plan's.
type Frozen struct {
	data    []byte
	inPlace int
	book    *book // more groups, or nil
	// tracked stands in for the rest if the partial had dictionaries.
	tracked *tracked
}

// Size is the memory that f holds, in bytes.
func (f Frozen) Size() int {
	if f.tracked != nil {
		return f.tracked.size
	}
	return cap(f.data) + f.book.size()
}

// Work is about how many bytes of keys and counts take as long to merge as f does.
// The sorted values of exact percentiles, which are searched where they lie, count
// for nothing, and numbers from a dictionary and the pages of a top N for little.
func (f Frozen) Work() int {
	if f.tracked != nil {
		return f.tracked.work
	}
	if f.book != nil {
		return len(f.data) + 2*len(f.book.pages)
	}
	return len(f.data) - f.inPlace
}

var encodeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Freeze returns a copy of what the partial holds now.
func (p *Partial) Freeze() (Frozen, error) {
	f, err := p.freezeWhole()
	if err != nil {
		return Frozen{}, err
	}
	return p.shared.track(f)
}

func (p *Partial) freezeWhole() (Frozen, error) {
	if g, ok := p.state.(*groups); ok {
		if g.openAll(); p.err == nil && g.worthPaging() {
			return p.freezePaged(g)
		}
	}
	return p.freeze(encoding{shared: true})
}

func (p *Partial) freezePaged(g *groups) (Frozen, error) {
	b, others := g.makeBook()
	f, err := p.freeze(encoding{shared: true, only: others})
	f.book = b
	return f, err
}

func (p *Partial) freeze(how encoding) (Frozen, error) {
	if p.err != nil {
		return Frozen{}, p.err
	}
	const maxKept = 16 << 20
	buf := encodeBuffers.Get().(*[]byte)
	data := p.append((*buf)[:0], how)
	if cap(data) <= maxKept {
		*buf, data = data, bytes.Clone(data)
		encodeBuffers.Put(buf)
	}
	return Frozen{data: data, inPlace: p.inPlace}, p.err
}

// MergeFrozen adds what f holds.
func (p *Partial) MergeFrozen(f Frozen) error {
	if p.err == nil {
		f, p.err = p.shared.resolve(f, p.budget)
	}
	if p.merge(input{Reader: *wire.NewReader(f.data), trusted: true, shared: true}) == nil && f.book != nil {
		return p.hold(f.book.held(f.book.size() / heldDiscount))
	}
	return p.err
}
