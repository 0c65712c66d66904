package engine

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/topk"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// A top N of a million groups depends on a few of them. So a large Encoded of one
// is cut into pages by the groups' numbers in the dictionary, each with an upper bound
// for its scores. Merging it only holds on to it. No group can score more than the
// sum of its page's upper bounds, and a page is opened only if that might be enough.

const (
	// Pages pay from minPagedGroups, if those are one in sparsest of the dictionary's.
	minPagedGroups      = 2048
	hurryMinPagedGroups = 16
	sparsest            = 128
	// heldDiscount is how many bytes of an Encoded's pages are charged as one. They are
	// nearly always the cache's, but need not stay so.
	heldDiscount = 8
)

// lendIndexes returns what another partial should hold to have g's groups, and which
// groups it must merge besides, or nil for all in the table. Making a page index takes a
// fraction of the time that merging its groups would.
func (g *groups) lendIndexes() (indexes []topk.HeldIndex, others []uint32) {
	indexes = g.copyIndexes()
	if !g.worthPaging() {
		return indexes, nil
	}
	b, others := g.makeIndex()
	return append(indexes, b.Held(b.Size())), others
}

// copyIndexes returns those that g holds, for another to open.
func (g *groups) copyIndexes() []topk.HeldIndex {
	indexes := slices.Clone(g.indexes)
	for i := range indexes {
		indexes[i].Opened = slices.Clone(indexes[i].Opened)
	}
	return indexes
}

// worthPaging reports whether Encode should make a page index.
func (g *groups) worthPaging() bool {
	t := &g.table
	if g.score == nil || len(t.Stubs) == 0 || g.partial.pruned {
		return false
	}
	if g.env.Hurry {
		return g.len() >= hurryMinPagedGroups
	}
	return g.len() >= max(minPagedGroups, len(t.Stubs)/sparsest)
}

// An indexWriter makes a page index, a page at a time.
type indexWriter struct {
	topk.PageIndex
	buffer *[]byte
	ids    [topk.PageWidth]uint32
	places [topk.PageWidth]byte
}

func newIndexWriter(by topk.Ranking) *indexWriter {
	buffer := encodeBuffers.Get().(*[]byte)
	return &indexWriter{PageIndex: topk.PageIndex{By: by, Data: (*buffer)[:0]}, buffer: buffer}
}

// addPage encodes g's groups on a page. present has a bit for each of them, from the page's start on.
func (w *indexWriter) addPage(g *groups, number uint32, present []uint64) {
	n := 0
	for i, word := range present[:topk.PageWidth/64] {
		for ; word != 0; word &= word - 1 {
			place := 64*i + bits.TrailingZeros64(word)
			w.ids[n%topk.PageWidth], w.places[n%topk.PageWidth] = g.table.Stubs[int(number)*topk.PageWidth+place]-1, byte(place)
			n++
		}
	}
	if n == 0 {
		return
	}
	ids, p := w.ids[:n], topk.Page{Number: number}
	for _, a := range g.encoded {
		agg.Prefetch(a, ids)
	}
	for _, id := range ids {
		p.UpperBound = max(p.UpperBound, topk.UpperBoundOf(g.score(id)))
	}
	w.Data = topk.AppendPlaces(w.Data, w.places[:n])
	for _, a := range g.encoded {
		w.Data = a.Append(w.Data, agg.Encoding{Shared: true, Only: ids})
	}
	p.End = uint32(len(w.Data))
	w.Pages = append(w.Pages, p)
}

func (w *indexWriter) finish() *topk.PageIndex {
	defer encodeBuffers.Put(w.buffer)
	*w.buffer = w.Data
	return &topk.PageIndex{By: w.By, Data: slices.Clone(w.Data), Pages: slices.Clone(w.Pages)}
}

// makeIndex encodes the table's groups that are in the dictionary, and returns the others.
func (g *groups) makeIndex() (b *topk.PageIndex, others []uint32) {
	w := newIndexWriter(g.ranking)
	present, others := g.table.Stubbed(topk.PageWidth)
	for first := 0; first < len(g.table.Stubs); first += topk.PageWidth {
		w.addPage(g, uint32(first/topk.PageWidth), present[first/64:])
	}
	return w.finish(), others
}

// withHeld returns the sum of an index and the unopened pages that g holds. It adds up one page at a
// time, which stays in the processor's cache. Opening them all would take tens of megabytes.
func (g *groups) withHeld(own *topk.PageIndex) *topk.PageIndex {
	scratch := g.partial.shared.NewPartial(nil)
	defer scratch.Release()
	sum, w := scratch.state.(*groups), newIndexWriter(g.ranking)
	sum.rankBy(g.ranking)
	indexes := append(g.copyIndexes(), own.Held(0))
	next := make([]int, len(indexes)) // in each index's pages
	for number := uint32(0); scratch.env.Err == nil; number++ {
		more := false
		for i, h := range indexes {
			if next[i] < len(h.Pages) && h.Pages[next[i]].Number == number {
				sum.mergePage(h, next[i])
				next[i]++
			}
			more = more || next[i] < len(h.Pages)
		}
		if sum.len() > 0 {
			var present [topk.PageWidth / 64]uint64
			for id := range uint32(sum.len()) {
				ref, _ := dict.StubRef(sum.table.Own.Key(id))
				present[ref%topk.PageWidth/64] |= 1 << (ref % 64)
			}
			w.addPage(sum, number, present[:])
			sum.reset()
		}
		if !more {
			break
		}
	}
	g.env.Fail(scratch.env.Err)
	return w.finish()
}

// hold adds page indexes, without reading those that are ranked as the plan is. Plans that
// differ only in their ORDER BY share results.
func (p *Partial) hold(indexes ...topk.HeldIndex) error {
	for _, h := range indexes {
		if p.env.Err != nil {
			break
		}
		if g := p.state.(*groups); g.score == nil || h.By != g.ranking {
			g.openIndex(h)
		} else {
			g.indexes, g.heldBytes = append(g.indexes, h), g.heldBytes+h.Charge
		}
		p.env.Charge(0)
	}
	return p.env.Err
}

func (g *groups) mergePage(h topk.HeldIndex, i int) {
	if h.Opened[i] || g.env.Err != nil {
		return
	}
	h.Opened[i] = true
	in := &g.pageInput
	*in = agg.Input{Reader: *wire.NewReader(h.BytesOf(i)), Trusted: true, Shared: true}
	g.ids = topk.ReadRefs(g.ids[:0], &in.Reader, h.Pages[i].Number)
	g.table.UseStubs(g.ids, vector.AllRows[:len(g.ids)])
	for _, a := range g.encoded {
		a.Grow(g.len())
		agg.Prefetch(a, g.ids)
		a.Merge(in, g.ids)
	}
	if in.Done() != nil {
		g.env.Fail(ErrMalformed)
	}
}

func (g *groups) openIndex(h topk.HeldIndex) {
	for i := range h.Pages {
		g.mergePage(h, i)
		if i%16 == 15 && !g.env.Charge(0) {
			return
		}
	}
}

// openAll leaves every group in the table.
func (g *groups) openAll() {
	indexes := g.indexes
	g.indexes, g.heldBytes = nil, 0
	for _, h := range indexes {
		g.openIndex(h)
	}
}

// openPage leaves all that is held of a page's groups in the table.
func (g *groups) openPage(number uint32) {
	for _, h := range g.indexes {
		if i, ok := slices.BinarySearchFunc(h.Pages, number, func(p topk.Page, n uint32) int { return cmp.Compare(p.Number, n) }); ok {
			g.mergePage(h, i)
		}
	}
}

// heldBounds returns, by page, the most that opening it can add to a score, or
// -1 if it has nothing to add.
func (g *groups) heldBounds() []float64 {
	var sums []float64
	for _, h := range g.indexes {
		for i, p := range h.Pages {
			for int(p.Number) >= len(sums) {
				sums = append(sums, -1)
			}
			if !h.Opened[i] {
				sums[p.Number] = max(sums[p.Number], 0) + p.UpperBound
			}
		}
	}
	return sums
}

// openTouched returns a partial with the groups of a paged Encoded that are on no page, or on one that has a group of gone.
func (s *Shared) openTouched(f Encoded, gone *groups) (*Partial, topk.HeldIndex) {
	touched := map[uint32]bool{}
	for id := range uint32(gone.len()) {
		if ref, ok := dict.StubRef(gone.table.Own.Key(id)); ok {
			touched[(ref-dict.SharedRef)/topk.PageWidth] = true
		}
	}
	p := s.NewPartial(nil)
	g, h := p.state.(*groups), f.pageIndex.Held(0)
	g.rankBy(f.pageIndex.By)
	_ = p.MergeEncoded(Encoded{data: f.data})
	for i, page := range h.Pages {
		if touched[page.Number] {
			g.mergePage(h, i)
		}
	}
	return p, h
}

// Split cuts a large result in two that add up to it, of which only the second has groups of gone. It reports false if there is no quick way to.
func (s *Shared) Split(f Encoded, gone *Partial) (untouched, touched Encoded, ok bool) {
	g, grouped := gone.state.(*groups)
	if f.pageIndex == nil || !grouped || len(g.indexes) > 0 {
		return Encoded{}, Encoded{}, false
	}
	p, h := s.openTouched(f, g)
	defer p.Release()
	touched, err := p.encode(agg.Encoding{Shared: true})
	if err != nil {
		return Encoded{}, Encoded{}, false
	}
	p.Reset()
	untouched, err = p.encode(agg.Encoding{Shared: true})
	untouched.pageIndex = h.ReplaceOpened(&topk.PageIndex{By: h.By})
	return untouched, touched, err == nil
}

// subtractPaged is Subtract for an Encoded with a page index. The pages that lose rows are
// decoded, cut and made again, and the others are copied.
func (s *Shared) subtractPaged(f Encoded, gone *groups, cut func(Encoded) (Encoded, bool)) (Encoded, bool) {
	p, h := s.openTouched(f, gone)
	defer p.Release()
	decoded, err := p.encode(agg.Encoding{Shared: true})
	if err != nil {
		return Encoded{}, false
	}
	decoded, ok := cut(decoded)
	p.Reset()
	if !ok || p.MergeEncoded(decoded) != nil {
		return Encoded{}, false
	}
	rest, err := p.encodePaged(p.state.(*groups))
	if err == nil {
		rest.pageIndex = h.ReplaceOpened(rest.pageIndex)
	}
	return rest, err == nil
}
