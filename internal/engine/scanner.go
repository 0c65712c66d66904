package engine

import (
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
)

const (
	// chunkRows is how many rows are worked on at once: few enough that the
	// buffers stay in the CPU's nearest caches.
	chunkRows  = 2048
	timeColumn = block.TimeColumn
)

// selection is rows of the current chunk, counted from its start and ascending.
// It is never changed in place.
type selection []uint16

// perRow holds something for the selected rows of a chunk, indexed by row.
type perRow [chunkRows]uint32

var allRows = func() selection {
	rows := make(selection, chunkRows)
	for i := range rows {
		rows[i] = uint16(i)
	}
	return rows
}()

// solid reports whether rows is 0, 1, 2 and so on without a gap.
func (rows selection) solid() bool { return len(rows) == 0 || int(rows[len(rows)-1]) == len(rows)-1 }

// field is where one slot's values are in the current block.
type field struct {
	name          string
	first, end    int // column indexes, once found
	found, loaded bool
	columns       [4]*block.Column // one for each kind but time
}

func (f *field) parts() []*block.Column { return f.columns[:f.end-f.first] }

// scanner walks through one block. It also owns all scratch space, and is
// pooled, so that a scan allocates only for its results.
type scanner struct {
	ctx context.Context
	Block
	// span is the times that are both asked for and within the block's.
	span   sql.Range
	fields []field
	time   *block.Column

	warnings sql.Warnings
	// err stops the scan. Whoever sets it selects no rows from then on.
	err error

	from, to int // the rows that may be in span
	base     int // the current chunk's first row
	row      []value.Value
	// alike is set if the latest rows to be numbered are known to have one ref, and
	// oneGroup if that is so of the chunk's groups.
	alike, oneGroup bool

	selections []*[chunkRows]uint16
	taken      int // how many of selections are in use
	memos      memoArena
	keys       keyBatch
	signatures perRow
	groupOf    perRow
	classOf    perRow
	groups     perRow // indexed by place in a selection, as are the rest
	present    [chunkRows]uint32
	ints       [chunkRows]int64
	floats     [chunkRows]float64
	terms      []*[chunkRows]float64 // of a formula
	computed   block.Column
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

func newScanner(ctx context.Context, b Block, names []string, within sql.Range) *scanner {
	s := scanners.Get().(*scanner)
	s.ctx, s.Block, s.warnings, s.err = ctx, b, 0, nil
	s.span = within.Intersect(sql.Range{Min: b.Header.MinTime, Max: b.Header.MaxTime})
	if b.Rows == (block.Span{}) {
		s.Rows = b.Header.All()
	}
	// From here on, rows are counted as the columns count them.
	s.Hidden = b.Hidden.within(s.Rows)
	s.row = slices.Grow(s.row[:0], len(names))[:len(names)]
	s.fields = s.fields[:0]
	for _, name := range names {
		s.fields = append(s.fields, field{name: name})
	}
	return s
}

// field looks a slot up in the header only when it is wanted: a filter rules out
// most small blocks by its first term.
func (s *scanner) field(slot int) *field {
	f := &s.fields[slot]
	if !f.found {
		f.first, f.end = s.Header.Find(f.name)
		f.found = true
	}
	return f
}

// release drops every reference to the block, so that the pool pins no columns.
func (s *scanner) release() {
	clear(s.fields)
	clear(s.row)
	s.ctx, s.Block, s.time = nil, Block{}, nil
	s.memos.reset()
	scanners.Put(s)
}

// column fetches column i, or returns nil and stops the scan.
func (s *scanner) column(i int) *block.Column {
	if i == timeColumn && s.time != nil {
		return s.time
	}
	if s.err != nil {
		return nil
	}
	c, err := s.Columns.Column(i)
	if err != nil {
		s.err = err
		return nil
	}
	if i == timeColumn {
		s.time = c
	}
	return c
}

// load fetches the columns of some slots, and reports whether it could.
func (s *scanner) load(slots []int) bool {
	for _, slot := range slots {
		f := s.field(slot)
		for i := f.first; i < f.end && !f.loaded; i++ {
			if f.columns[i-f.first] = s.column(i); s.err != nil {
				return false
			}
		}
		f.loaded = true
	}
	return s.err == nil
}

// absent reports whether no row of the block has any of the slots.
func (s *scanner) absent(slots []int) bool {
	for _, slot := range slots {
		if f := s.field(slot); f.first < f.end {
			return false
		}
	}
	return true
}

// buffer returns room for a selection, good until the end of the chunk.
func (s *scanner) buffer() *[chunkRows]uint16 {
	if s.taken == len(s.selections) {
		s.selections = append(s.selections, new([chunkRows]uint16))
	}
	s.taken++
	return s.selections[s.taken-1]
}

// each calls visit, until it returns false, with the rows of each chunk that
// are in span, are not hidden and pass filter.
func (s *scanner) each(filter predicate, backwards bool, visit func(selection) bool) {
	// A filter that cannot warn may see rows that are hidden or out of span. It goes
	// first, since it keeps few rows and is quickest on rows without gaps.
	var early predicate
	if filter != nil {
		switch o := filter.bind(s); {
		case o.keeps == noRows:
			return
		case o.keeps == everyRow:
			filter = nil
		case o.quiet:
			early, filter = filter, nil
		}
	}
	testTime := s.narrow()
	chunks := (s.to - s.from + chunkRows - 1) / chunkRows
	for i := 0; i < chunks && s.err == nil; i++ {
		if s.err = s.ctx.Err(); s.err != nil {
			return
		}
		s.base, s.taken = s.from+i*chunkRows, 0
		if backwards {
			s.base = s.from + (chunks-1-i)*chunkRows
		}
		rows := allRows[:min(chunkRows, s.to-s.base)]
		if early != nil {
			rows = early.keep(s, rows)
		}
		if testTime && len(rows) > 0 {
			rows = s.keepInSpan(rows)
		}
		if s.Hidden != nil {
			rows = s.dropHidden(rows)
		}
		if filter != nil && len(rows) > 0 {
			rows = filter.keep(s, rows)
		}
		if len(rows) > 0 && s.err == nil && !visit(rows) {
			return
		}
	}
}

// narrow sets from and to, and says whether each row's time must still be tested.
func (s *scanner) narrow() (test bool) {
	h := s.Header
	s.from, s.to = 0, s.Rows.Len()
	switch {
	case s.span.Covers(h.MinTime, h.MaxTime):
	case s.span.Empty():
		s.to = 0
	case !h.Sorted:
		return true
	case s.column(timeColumn) != nil:
		s.from = sort.Search(s.Rows.Len(), func(i int) bool { return s.time.Int(i) >= s.span.Min })
		s.to = sort.Search(s.Rows.Len(), func(i int) bool { return s.time.Int(i) > s.span.Max })
	}
	return false
}

func (s *scanner) keepInSpan(rows selection) selection {
	t := s.column(timeColumn)
	if t == nil {
		return nil
	}
	return s.keepCodes(s.locate(t, rows), codesOfInts(t, s.span.Min, s.span.Max))
}

// rows is the most rows that the scan can select.
func (s *scanner) rows() int { return s.to - s.from }

func (s *scanner) dropHidden(rows selection) selection {
	if len(rows) == 0 {
		return nil
	}
	var some uint64
	for _, word := range s.Hidden[s.base>>6 : (s.base+int(rows[len(rows)-1]))>>6+1] {
		some |= word
	}
	if some == 0 {
		return rows
	}
	out, n := s.buffer(), 0
	for _, r := range rows {
		row := s.base + int(r)
		out[n%chunkRows] = r
		n += int(^s.Hidden[row>>6] >> (row & 63) & 1)
	}
	return out[:n]
}

// located is the selected rows that have a value in a column. The value of
// rows[i] is the column's number first+at[i].
type located struct {
	column   *block.Column
	rows, at selection
	first    int
}

func (s *scanner) locate(c *block.Column, rows selection) located {
	if c.Present == nil || len(rows) == 0 {
		return located{c, rows, rows, min(s.base, c.Count)}
	}
	first, _ := c.Present.Index(s.base)
	kept := s.buffer()
	if rows.solid() {
		present := presentRows(kept, c.Present, first, s.base, len(rows))
		return located{c, present, allRows[:len(present)], first}
	}
	at, n := s.buffer(), 0
	if c.Present.Bits == nil {
		rest := rows
		for i, row := range c.Present.List[first:] {
			if int(row) > s.base+int(rows[len(rows)-1]) {
				break
			}
			skip, ok := slices.BinarySearch(rest, uint16(int(row)-s.base))
			kept[n%chunkRows], at[n%chunkRows], rest = rest[skip], uint16(i), rest[skip:]
			n += oneIf(ok)
		}
		return located{c, kept[:n], at[:n], first}
	}
	for _, r := range rows {
		i, ok := c.Present.Index(s.base + int(r))
		kept[n%chunkRows], at[n%chunkRows] = r, uint16(i-first)
		n += oneIf(ok)
	}
	return located{c, kept[:n], at[:n], first}
}

// presentRows returns those of n rows from base on that have a value. first is
// the number of the first such value.
func presentRows(out *[chunkRows]uint16, p *block.Presence, first, base, n int) selection {
	if p.Bits == nil {
		rows := out[:0]
		for _, row := range p.List[first:] {
			if int(row) >= base+n {
				break
			}
			rows = append(rows, uint16(int(row)-base))
		}
		return rows
	}
	var aligned [chunkRows / 64]uint64
	words, from, shift := aligned[:(n+63)/64], p.Bits[base/64:], uint(base%64)
	for i := range words {
		if words[i] = from[i] >> shift; i+1 < len(from) {
			words[i] |= from[i+1] << (64 - shift)
		}
	}
	words[len(words)-1] &= ^uint64(0) >> (-uint(n) % 64)
	return selectBits(out, allRows[:n], words, 0)
}

// without returns the rows that are not among some, which is a subset of them.
func (s *scanner) without(rows, some selection) selection {
	if len(some) == 0 {
		return rows
	}
	var drop [chunkRows]uint8
	for _, r := range some {
		drop[r%chunkRows] = 1
	}
	out, n := s.buffer(), 0
	for _, r := range rows {
		out[n%chunkRows] = r
		n += int(drop[r%chunkRows] ^ 1)
	}
	return out[:n]
}

// oneIf compiles to an instruction that does not branch.
func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
