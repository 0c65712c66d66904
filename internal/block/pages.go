package block

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
)

// A large column is cut into pages that can be fetched, verified and decoded
// apart: first pages of a fixed number of rows, then, if it has a dictionary,
// pages of a fixed number of entries. A small column is a single page.
const (
	// minShift keeps a page's rows a whole number of bitmap words.
	minShift = 6
	maxShift = 25
	maxPages = 1<<20 - 1
	// tableBytes is a page's line in the header: its end and its checksum.
	tableBytes = 8
)

// What writers aim for. Readers take any sizes, and tests make them small.
var (
	// pageBytes is about what costs as much to move as to ask for.
	pageBytes = 12 << 10
	// textPageFactor makes pages of strings larger, as they are compressed apart.
	textPageFactor = 5
	// sampleShift says how many rows lie between the times that a sorted block's header gives.
	sampleShift uint8 = 14
)

// shiftFor cuts n things, which take so many bytes together, into pages of at least target bytes.
func shiftFor(n, bytes, target int) uint8 {
	return uint8(min(max(bits.Len(uint(n*target/(bytes+1))), minShift), maxShift))
}

// rowShift returns zero for a column that is better left in one page.
func (o *output) rowShift(count, valueBytes, dictBytes, target int) uint8 {
	if count < o.rows {
		valueBytes += min(o.rows/8, count)
	}
	if valueBytes+dictBytes < 3*target || o.rows <= target/2 {
		return 0
	}
	return shiftFor(o.rows, valueBytes, target)
}

// codeBytes weighs codes. Narrow ones count for more than their size, since they take as long to decode.
func codeBytes(count int, span uint64) int {
	if span == 0 {
		return 0
	}
	return count * max(bits.Len64(span), 4) / 8
}

// putRows writes a column's pages of rows, and has put write values [from, to) of each.
// direct is those values, if they are strings.
func (e *encoder) putRows(column *entry, rows []uint32, direct *texts, put func(from, to int)) {
	if column.shift == 0 {
		e.putPresence(column, rows, 0, e.rows)
		put(0, column.count)
		return
	}
	for first, from := 0, 0; first < e.rows; first += 1 << column.shift {
		end := min(first+1<<column.shift, e.rows)
		to, held := end, rows
		if column.count < e.rows {
			to, _ = slices.BinarySearch(rows, uint32(end))
			held = rows[from:to]
		}
		e.body = binary.AppendUvarint(e.body, uint64(to-from))
		if direct != nil && to > from {
			e.body = binary.AppendUvarint(e.body, uint64(direct.start(to)-direct.start(from)))
		}
		e.putPresence(column, held, first, end-first)
		if to > from {
			put(from, to)
		}
		e.pageEnds, from = append(e.pageEnds, len(e.body)), to
	}
}

// seal enters the checksums of the column whose bytes began at start. Padding goes to the last page.
func (e *encoder) seal(start int, column *entry) {
	if column.shift == 0 {
		column.checksum = checksum(e.body[start:])
		return
	}
	e.pageEnds[len(e.pageEnds)-1], e.table = len(e.body), e.table[:0]
	from := start
	for _, end := range e.pageEnds {
		e.table = binary.LittleEndian.AppendUint32(e.table, uint32(end-start))
		e.table, from = binary.LittleEndian.AppendUint32(e.table, checksum(e.body[from:end])), end
	}
	column.table, column.checksum, e.pageEnds = e.table, binary.LittleEndian.Uint32(e.table[4:]), e.pageEnds[:0]
}

func (e *entry) direct() bool { return e.kind == String && e.entries == e.count }

func (e *entry) pages() int { return max(len(e.table)/tableBytes, 1) }

// rowPages counts the pages that come before the dictionary's.
func (e *entry) rowPages(rows int) int {
	if e.shift == 0 {
		return 1
	}
	return (rows-1)>>e.shift + 1
}

// pageStart is where page n begins within the column. n may be one past the last.
func (e *entry) pageStart(n int) int {
	switch {
	case n == 0:
		return 0
	case e.shift == 0:
		return e.length
	}
	return int(binary.LittleEndian.Uint32(e.table[(n-1)*tableBytes:]))
}

func (e *entry) validPages(rows int) bool {
	want := e.rowPages(rows)
	if e.kind == String && !e.direct() {
		if e.dictShift < minShift || e.dictShift > maxShift {
			return false
		}
		want += (e.entries-1)>>e.dictShift + 1
	}
	if e.shift < minShift || e.shift > maxShift || len(e.table) != want*tableBytes {
		return false
	}
	for n := range want {
		if e.pageStart(n) > e.pageStart(n+1) {
			return false
		}
	}
	return e.pageStart(want) == e.length
}

// Between returns some rows, at least one, among which are all whose times are
// from least to greatest. From is a multiple of 64, and so is To unless it is the
// block's end. They are few only if the block is sorted or clustered.
func (h *Header) Between(least, greatest int64) Span {
	if h.Clustered() {
		rows, _ := h.StripesBetween(least, greatest)
		from := min(rows.From, h.Rows-1)
		return h.aligned(Span{from, max(rows.To, from+1)})
	}
	from := sort.Search(len(h.samples), func(i int) bool { return h.samples[i] >= least })
	to := from + sort.Search(len(h.samples)-from, func(i int) bool { return h.samples[from+i] > greatest })
	if to == len(h.samples) {
		return Span{from << h.sampleShift, h.Rows}
	}
	return Span{from << h.sampleShift, (to + 1) << h.sampleShift}
}

// AllIn reports whether a span has all the rows that may have times from least to greatest.
func (h *Header) AllIn(rows Span, least, greatest int64) bool {
	if some, _ := h.StripesBetween(least, greatest); h.Clustered() && some.Len() == 0 {
		return true // Between gives a row even then, and that may be the next stripe's.
	}
	return rows.Covers(h.Between(least, greatest))
}

// PageRun is some neighbouring pages of a column, which can be decoded without the rest.
type PageRun struct {
	Column int
	// Rows is empty in a page run that is only a dictionary.
	Rows Span
	// Offset and Length are the range of the block that DecodePageRun needs.
	Offset, Length int64

	// ID tells a block's page runs apart. That of a whole column is the column's number.
	ID uint64

	first, end int // pages
}

func (h *Header) pageRun(i int, e *entry, first, end int) PageRun {
	start := e.pageStart(first)
	p := PageRun{i, h.All(), int64(h.places[i].offset) + int64(start), int64(e.pageStart(end) - start), uint64(i), first, end}
	if end-first < e.pages() {
		p.ID = uint64(i+1)<<40 | uint64(first)<<20 | uint64(end)
	}
	if e.shift != 0 {
		p.Rows = Span{min(first<<e.shift, h.Rows), min(end<<e.shift, h.Rows)}
	}
	return p
}

// Whole is all of column i.
func (h *Header) Whole(i int) PageRun {
	e := h.entry(i)
	return h.pageRun(i, &e, 0, e.pages())
}

// PageRuns returns what is needed for some rows of column i, at least one: a page run
// that has them, and perhaps a second with their dictionary. Column.Slice joins them.
func (h *Header) PageRuns(i int, rows Span) []PageRun {
	e := h.entry(i)
	first, end, rowPages := 0, 1, e.rowPages(h.Rows)
	if e.shift != 0 {
		first, end = rows.From>>e.shift, (rows.To-1)>>e.shift+1
	}
	switch {
	case end-first == rowPages:
		return []PageRun{h.pageRun(i, &e, 0, e.pages())}
	case rowPages == e.pages():
		return []PageRun{h.pageRun(i, &e, first, end)}
	}
	return []PageRun{h.pageRun(i, &e, first, end), h.pageRun(i, &e, rowPages, e.pages())}
}
