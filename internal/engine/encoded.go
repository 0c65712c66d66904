package engine

import (
	"bytes"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/topk"
)

// Encoded is an immutable, compact partial for a cache. Any number of goroutines
// may merge it into partials with the same Fingerprint: their Shared's, or else their plan's.
type Encoded struct {
	data      []byte
	pageIndex *topk.PageIndex // more groups, or nil
}

// Size is the memory that f holds, in bytes.
func (f Encoded) Size() int {
	return cap(f.data) + f.pageIndex.Size()
}

var encodeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Encode returns a copy of what the partial holds now.
func (p *Partial) Encode() (Encoded, error) { return p.encodeWhole(agg.Encoding{Shared: true}) }

// EncodeQuickly is Encode for a merge of one large result with small ones. What it returns is a little slower to finish.
func (p *Partial) EncodeQuickly() (Encoded, error) {
	return p.encodeWhole(agg.Encoding{Shared: true, RunsApart: true})
}

func (p *Partial) encodeWhole(how agg.Encoding) (Encoded, error) {
	if g, ok := p.state.(*groups); ok {
		if p.pruned {
			g.openAll()
		}
		if p.env.Err == nil && (len(g.indexes) > 0 || g.worthPaging()) {
			return p.encodePaged(g)
		}
	}
	return p.encode(how)
}

func (p *Partial) encodePaged(g *groups) (Encoded, error) {
	b, others := g.makeIndex()
	if len(g.indexes) > 0 {
		b = g.withHeld(b)
	}
	f, err := p.encode(agg.Encoding{Shared: true, Only: others})
	f.pageIndex = b
	return f, err
}

func (p *Partial) encode(how agg.Encoding) (Encoded, error) {
	if p.env.Err != nil {
		return Encoded{}, p.env.Err
	}
	const maxKept = 16 << 20
	buf := encodeBuffers.Get().(*[]byte)
	data := p.append((*buf)[:0], how)
	if cap(data) <= maxKept {
		*buf, data = data, bytes.Clone(data)
		encodeBuffers.Put(buf)
	}
	return Encoded{data: data}, p.env.Err
}

// MergeEncoded adds what f holds.
func (p *Partial) MergeEncoded(f Encoded) error {
	if p.merge(agg.Input{Reader: *wire.NewReader(f.data), Trusted: true, Shared: true}) == nil && f.pageIndex != nil {
		return p.hold(f.pageIndex.Held(f.pageIndex.Size() / heldDiscount))
	}
	return p.env.Err
}
