package engine

import (
	"cmp"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/wire"
)

// A top N of a million groups depends on a few of them. So a large Frozen of one
// is cut into pages by the groups' numbers in the dictionary, each with a ceiling
// for its scores. Merging it only holds on to it. No group can score more than the
// sum of its page's ceilings, and a page is opened only if that might be enough.

const (
	pageWidth = 256
	// A page lists its groups a byte each, unless a bitmap is smaller.
	pageBitmapBytes = pageWidth / 8
	// Pages pay from minPagedGroups, if those are one in sparsest of the dictionary's.
	minPagedGroups      = 2048
	hurryMinPagedGroups = 16
	sparsest            = 128
	// heldDiscount is how many bytes of a Frozen's pages are charged as one. They are
	// nearly always the cache's, but need not stay so.
	heldDiscount = 8
)

// book is the pages of a Frozen. It is immutable.
type book struct {
	by    ranking
	pages []page // by number
	data  []byte
}

// page has the groups whose numbers, over pageWidth, are its own. Its bytes are
// one less than how many there are, which they are, and each aggregate's states.
type page struct {
	number  uint32
	end     uint32 // in the book's data
	ceiling float64
}

func (b *book) size() int {
	if b == nil {
		return 0
	}
	return cap(b.data) + cap(b.pages)*int(unsafe.Sizeof(page{}))
}

func (b *book) bytesOf(i int) []byte {
	if i == 0 {
		return b.data[:b.pages[0].end]
	}
	return b.data[b.pages[i-1].end:b.pages[i].end]
}

// heldBook is a book of which only the opened pages have been merged.
type heldBook struct {
	*book
	opened []bool
	charge int
}

func (b *book) held(charge int) heldBook { return heldBook{b, make([]bool, len(b.pages)), charge} }

// lendBooks returns what another partial should hold to have g's groups, and which
// groups it must merge besides, or nil for all in the table. Making a book takes a
// fraction of the time that merging its groups would.
func (g *groups) lendBooks() (books []heldBook, others []uint32) {
	for _, h := range g.books {
		h.opened = slices.Clone(h.opened)
		books = append(books, h)
	}
	if !g.worthPaging() {
		return books, nil
	}
	b, others := g.makeBook()
	return append(books, b.held(b.size())), others
}

// worthPaging reports whether Freeze should make a book.
func (g *groups) worthPaging() bool {
	t := &g.table
	if g.score == nil || len(t.stubs) == 0 || g.partial.abridged {
		return false
	}
	if g.partial.shared.hurry {
		return g.len() >= hurryMinPagedGroups
	}
	return g.len() >= max(minPagedGroups, len(t.stubs)/sparsest)
}

// makeBook encodes the groups that are in the dictionary, and returns the others.
func (g *groups) makeBook() (b *book, others []uint32) {
	buf := encodeBuffers.Get().(*[]byte)
	defer encodeBuffers.Put(buf)
	b = &book{by: g.ranking}
	data, paged := (*buf)[:0], 0
	var ids [pageWidth]uint32
	var places [pageWidth]byte
	for first, stubs := 0, g.table.stubs; first < len(stubs); first += pageWidth {
		n := 0
		for i, stub := range stubs[first:min(first+pageWidth, len(stubs))] {
			ids[n%pageWidth], places[n%pageWidth] = stub-1, byte(i)
			n += oneIf(stub != 0)
		}
		if n == 0 {
			continue
		}
		p := page{number: uint32(first / pageWidth)}
		for _, id := range ids[:n] {
			p.ceiling = max(p.ceiling, ceilingOf(g.score(id)))
		}
		data = appendPlaces(data, places[:n])
		for _, a := range g.encoded {
			data = a.append(data, encoding{shared: true, only: ids[:n]})
		}
		p.end, paged = uint32(len(data)), paged+n
		b.pages = append(b.pages, p)
	}
	*buf, b.data, b.pages = data, slices.Clone(data), slices.Clone(b.pages)
	others = make([]uint32, 0, g.len()-paged)
	for id := uint32(0); len(others) < cap(others); id++ {
		if _, isStub := stubRef(g.table.own.key(id)); !isStub {
			others = append(others, id)
		}
	}
	return b, others
}

func appendPlaces(dst, places []byte) []byte {
	if dst = append(dst, byte(len(places)-1)); len(places) < pageBitmapBytes {
		return append(dst, places...)
	}
	var bitmap [pageBitmapBytes]byte
	for _, place := range places {
		bitmap[place/8] |= 1 << (place % 8)
	}
	return append(dst, bitmap[:]...)
}

// readRefs appends the shared refs of the groups that appendPlaces wrote for a page.
func readRefs(refs []uint32, r *wire.Reader, number uint32) []uint32 {
	n, first := int(r.Byte())+1, sharedRef+number*pageWidth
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
	r.Raw(int(-first % pageWidth / 8)) // The words after the last group.
	return refs
}

// hold adds books, without reading those that are ranked as the plan is. Plans that
// differ only in their ORDER BY share results.
func (p *Partial) hold(books ...heldBook) error {
	for _, h := range books {
		if p.err != nil {
			break
		}
		if g := p.state.(*groups); g.score == nil || h.by != g.ranking {
			g.openBook(h)
		} else {
			g.books, g.heldBytes = append(g.books, h), g.heldBytes+h.charge
		}
		p.charge(0)
	}
	return p.err
}

func (g *groups) mergePage(h heldBook, i int) {
	if h.opened[i] || g.partial.err != nil {
		return
	}
	h.opened[i] = true
	in := &g.pageInput
	*in = input{Reader: *wire.NewReader(h.bytesOf(i)), trusted: true, shared: true}
	g.ids = readRefs(g.ids[:0], &in.Reader, h.pages[i].number)
	g.table.useStubs(g.ids, allRows[:len(g.ids)])
	for _, a := range g.encoded {
		a.grow(g.len())
		a.merge(in, g.ids)
	}
	if in.Done() != nil {
		g.partial.fail(ErrMalformed)
	}
}

func (g *groups) openBook(h heldBook) {
	for i := range h.pages {
		if g.mergePage(h, i); i%16 == 15 && !g.partial.charge(0) {
			return
		}
	}
}

// openAll leaves every group in the table.
func (g *groups) openAll() {
	books := g.books
	g.books, g.heldBytes = nil, 0
	for _, h := range books {
		g.openBook(h)
	}
}

// openPage leaves all that is held of a page's groups in the table.
func (g *groups) openPage(number uint32) {
	for _, h := range g.books {
		if i, ok := slices.BinarySearchFunc(h.pages, number, func(p page, n uint32) int { return cmp.Compare(p.number, n) }); ok {
			g.mergePage(h, i)
		}
	}
}

// heldCeilings returns, by page, the most that opening it can add to a score, or
// -1 if it has nothing to add.
func (g *groups) heldCeilings() []float64 {
	var sums []float64
	for _, h := range g.books {
		for i, p := range h.pages {
			for int(p.number) >= len(sums) {
				sums = append(sums, -1)
			}
			if !h.opened[i] {
				sums[p.number] = max(sums[p.number], 0) + p.ceiling
			}
		}
	}
	return sums
}

// withoutPaged is Without for a Frozen with a book. The pages that lose rows are
// thawed, cut and made again, and the others are copied.
func (s *Shared) withoutPaged(f Frozen, gone *groups, cut func(Frozen) (Frozen, bool)) (Frozen, bool) {
	touched := map[uint32]bool{}
	for id := range uint32(gone.len()) {
		if ref, ok := stubRef(gone.table.own.key(id)); ok {
			touched[(ref-sharedRef)/pageWidth] = true
		}
	}
	p := s.NewPartial(nil)
	g, h := p.state.(*groups), f.book.held(0)
	g.rankBy(f.book.by)
	_ = p.MergeFrozen(Frozen{data: f.data})
	for i, page := range h.pages {
		if touched[page.number] {
			g.mergePage(h, i)
		}
	}
	thawed, err := p.freeze(encoding{shared: true})
	if err != nil {
		return Frozen{}, false
	}
	thawed, ok := cut(thawed)
	if p.Reset(); !ok || p.MergeFrozen(thawed) != nil {
		return Frozen{}, false
	}
	rest, err := p.freezePaged(g)
	if err == nil {
		rest.book = h.replaceOpened(rest.book)
	}
	return rest, err == nil
}

// replaceOpened returns a book with the pages of another in place of the opened ones.
func (h heldBook) replaceOpened(with *book) *book {
	b := &book{by: h.by, pages: make([]page, 0, len(h.pages)), data: make([]byte, 0, len(h.data)+len(with.data)/8)}
	next := 0
	for i, p := range h.pages {
		data := h.bytesOf(i)
		if h.opened[i] {
			if next == len(with.pages) || with.pages[next].number != p.number {
				continue
			}
			p, data = with.pages[next], with.bytesOf(next)
			next++
		}
		b.data = append(b.data, data...)
		p.end = uint32(len(b.data))
		b.pages = append(b.pages, p)
	}
	return b
}
