// Package vector is vectorized execution over one block: it selects rows and evaluates
// expressions a chunk at a time. It knows nothing of aggregates or results.
//
// All meaning comes from sql.Expr.Eval. A Scanner saves work in two ways: it evaluates an
// expression once for all rows that have the same codes (memo.go), and it runs the commonest
// comparisons on a column's codes directly (filter.go, kernels.go).
package vector

import (
	"context"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/base/pool"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// ChunkRows is how many rows are worked on at once: few enough that the
	// buffers stay in the CPU's nearest caches.
	ChunkRows  = 2048
	TimeColumn = block.TimeColumn
)

// Selection is rows of the current chunk, counted from its start and ascending.
// It is never changed in place.
type Selection []uint16

// PerRow holds something for the selected rows of a chunk, indexed by row.
type PerRow [ChunkRows]uint32

// AllRows selects a whole chunk.
var AllRows = func() Selection {
	rows := make(Selection, ChunkRows)
	for i := range rows {
		rows[i] = uint16(i)
	}
	return rows
}()

// solid reports whether rows is 0, 1, 2 and so on without a gap.
func (rows Selection) solid() bool { return len(rows) == 0 || int(rows[len(rows)-1]) == len(rows)-1 }

// Of returns the elements for some rows, in room unless they lie together already.
func (p *PerRow) Of(rows Selection, scratch []uint32) []uint32 {
	if rows.solid() {
		return p[:len(rows)]
	}
	Gather(scratch, p[:], rows, 0)
	return scratch[:len(rows)]
}

// Field is where one slot's values are in the current block.
type Field struct {
	name          string
	first, end    int // column indexes, once found
	found, loaded bool
	columns       [4]*block.Column // one for each kind but time
	// derived is set if the slot holds no field of its own. It then has no columns.
	derived *derivedField
}

// Parts returns the field's columns, once it is loaded.
func (f *Field) Parts() []*block.Column { return f.columns[:f.end-f.first] }

// Scanner walks through one block. It also owns all scratch space, and is
// pooled, so that a scan allocates only for its results.
type Scanner struct {
	Ctx context.Context
	Block
	// Span is the times that are both asked for and within the block's.
	Span   sql.Range
	Fields []Field
	Time   *block.Column

	Meter sql.Meter
	// Account, if set, is charged for strings while they are being built.
	Account  StringAccount
	Warnings sql.Warnings
	// Err stops the scan. Whoever sets it selects no rows from then on.
	Err error

	from, to int // the rows that may be in span
	Base     int // the current chunk's first row
	row      []value.Value
	// Alike is set if the latest rows to be numbered are known to have one ref, and
	// OneGroup if that is so of the chunk's groups.
	Alike, OneGroup bool

	selections []*[ChunkRows]uint16
	Taken      int // how many of selections are in use
	memos      memoArena
	Keys       KeyBatch
	signatures PerRow
	GroupOf    PerRow
	ClassOf    PerRow
	groups     PerRow // indexed by place in a selection, as are the rest
	Present    [ChunkRows]uint32
	codes      [ChunkRows]uint32
	picked     [ChunkRows]uint32
	allGroups  PerRow // of grouped, unless that is nil
	grouped    Selection
	Ints       [ChunkRows]int64
	floats     [ChunkRows]float64
	terms      []*[ChunkRows]float64 // of a formula
	computed   block.Column

	integerTerms []*[ChunkRows]int64
}

var scanners pool.Of[Scanner]

// NewScanner starts on the rows of b whose times are within a range. names are the fields of the slots. The caller must Release it.
func NewScanner(ctx context.Context, b Block, names []string, within sql.Range) *Scanner {
	s := scanners.Get()
	s.Ctx, s.Block, s.Warnings, s.Err = ctx, b, 0, nil
	s.Meter.Reset(ctx, false)
	s.Span = within.Intersect(sql.Range{Min: b.Header.MinTime, Max: b.Header.MaxTime})
	if b.Rows == (block.Span{}) {
		s.Rows = b.Header.All()
	}
	// From here on, rows are counted as the columns count them.
	s.Hidden = b.Hidden.within(s.Rows)
	s.row = slices.Grow(s.row[:0], len(names))[:len(names)]
	s.Fields = s.Fields[:0]
	for _, name := range names {
		s.Fields = append(s.Fields, Field{name: name})
	}
	return s
}

// field looks a slot up in the header only when it is wanted: a filter rules out
// most small blocks by its first term.
func (s *Scanner) field(slot int) *Field {
	f := &s.Fields[slot]
	if !f.found {
		f.first, f.end = s.Header.Find(f.name)
		f.found, f.derived = true, findDerived(&s.Block, f.name)
	}
	return f
}

// Release drops every reference to the block, so that the pool pins no columns.
func (s *Scanner) Release() {
	clear(s.Fields)
	clear(s.row)
	s.Ctx, s.Block, s.Time, s.grouped = nil, Block{}, nil, nil
	s.Meter, s.Account = sql.Meter{}, nil
	s.memos.reset()
	scanners.Put(s)
}

// Column fetches column i, or returns nil and stops the scan.
func (s *Scanner) Column(i int) *block.Column {
	if i == TimeColumn && s.Time != nil {
		return s.Time
	}
	if s.Err != nil {
		return nil
	}
	c, err := s.Columns.Column(i)
	if err != nil {
		s.Err = err
		return nil
	}
	if i == TimeColumn {
		s.Time = c
	}
	return c
}

// Load fetches the columns of some slots, and reports whether it could.
func (s *Scanner) Load(slots []int) bool {
	for _, slot := range slots {
		f := s.field(slot)
		for i := f.first; i < f.end && !f.loaded; i++ {
			f.columns[i-f.first] = s.Column(i)
			if s.Err != nil {
				return false
			}
		}
		if f.derived != nil && !f.loaded && !f.derived.load(s) {
			return false
		}
		f.loaded = true
	}
	return s.Err == nil
}

// absent reports whether no row of the block has any of the slots.
func (s *Scanner) absent(slots []int) bool {
	for _, slot := range slots {
		if f := s.field(slot); f.first < f.end || f.derived != nil {
			return false
		}
	}
	return true
}

// Buffer returns room for a selection, good until the end of the chunk.
func (s *Scanner) Buffer() *[ChunkRows]uint16 {
	if s.Taken == len(s.selections) {
		s.selections = append(s.selections, new([ChunkRows]uint16))
	}
	s.Taken++
	return s.selections[s.Taken-1]
}

// EachChunk calls visit, until it returns false, with the rows of each chunk that
// are in span, are not hidden and pass filter.
func (s *Scanner) EachChunk(filter Predicate, backwards bool, visit func(Selection) bool) {
	// A filter that cannot warn may see rows that are hidden or out of span. It goes
	// first, since it keeps few rows and is quickest on rows without gaps.
	var early Predicate
	if filter != nil {
		switch o := filter.Bind(s); {
		case o.Keeps == NoRows:
			return
		case o.Keeps == EveryRow:
			filter = nil
		case o.quiet:
			early, filter = filter, nil
		}
	}
	testTime := s.narrow()
	if testTime && s.Header.Clustered() && s.Span.Max-s.Span.Min < (s.Header.MaxTime-s.Header.MinTime)/4 && early != nil {
		early, filter = nil, early // Time keeps fewer, and the filter may be dear.
	}
	chunks := (s.to - s.from + ChunkRows - 1) / ChunkRows
	for i := 0; i < chunks && s.Err == nil; i++ {
		s.Err = s.Ctx.Err()
		if s.Err != nil {
			return
		}
		s.Base, s.Taken, s.grouped = s.from+i*ChunkRows, 0, nil
		if backwards {
			s.Base = s.from + (chunks-1-i)*ChunkRows
		}
		rows := AllRows[:min(ChunkRows, s.to-s.Base)]
		if early != nil {
			rows = early.Keep(s, rows)
		}
		if testTime && len(rows) > 0 {
			rows = s.keepInSpan(rows)
		}
		if s.Hidden != nil {
			rows = s.dropHidden(rows)
		}
		if filter != nil && len(rows) > 0 {
			rows = filter.Keep(s, rows)
		}
		if len(rows) > 0 && s.Err == nil && !visit(rows) {
			return
		}
	}
}

// narrow sets from and to, and says whether each row's time must still be tested.
func (s *Scanner) narrow() (test bool) {
	h := s.Header
	s.from, s.to = 0, s.Rows.Len()
	if s.Only != (block.Span{}) {
		s.from, s.to = s.Only.From, s.Only.To
	}
	switch {
	case s.Span.Covers(h.MinTime, h.MaxTime):
	case s.Span.Empty():
		s.to = 0
	case h.Clustered():
		rows, exactly := h.StripesBetween(s.Span.Min, s.Span.Max)
		s.from = min(max(s.from, rows.From-s.Rows.From), s.to)
		s.to = max(min(s.to, rows.To-s.Rows.From), s.from)
		return !exactly
	case !h.Sorted:
		return true
	case s.Column(TimeColumn) != nil:
		s.from = sort.Search(s.Rows.Len(), func(i int) bool { return s.Time.Int(i) >= s.Span.Min })
		s.to = sort.Search(s.Rows.Len(), func(i int) bool { return s.Time.Int(i) > s.Span.Max })
	}
	return false
}

func (s *Scanner) keepInSpan(rows Selection) Selection {
	t := s.Column(TimeColumn)
	if t == nil {
		return nil
	}
	return s.KeepCodes(s.Locate(t, rows), codesOfInts(t, s.Span.Min, s.Span.Max))
}

// RowCount is the most rows that the scan can select.
func (s *Scanner) RowCount() int { return s.to - s.from }

func (s *Scanner) dropHidden(rows Selection) Selection {
	if len(rows) == 0 {
		return nil
	}
	var some uint64
	for _, word := range s.Hidden[s.Base>>6 : (s.Base+int(rows[len(rows)-1]))>>6+1] {
		some |= word
	}
	if some == 0 {
		return rows
	}
	out, n := s.Buffer(), 0
	for _, r := range rows {
		row := s.Base + int(r)
		out[n%ChunkRows] = r
		n += int(^s.Hidden[row>>6] >> (row & 63) & 1)
	}
	return out[:n]
}

// Located is the selected rows that have a value in a column. The value of
// rows[i] is the column's number first+at[i].
type Located struct {
	Column   *block.Column
	Rows, At Selection
	First    int
}

// Locate finds the values that the rows have in a column.
func (s *Scanner) Locate(c *block.Column, rows Selection) Located {
	if c.Present == nil || len(rows) == 0 {
		return Located{c, rows, rows, min(s.Base, c.Count)}
	}
	first, _ := c.Present.Index(s.Base)
	kept := s.Buffer()
	if rows.solid() {
		present := presentRows(kept, c.Present, first, s.Base, len(rows))
		return Located{c, present, AllRows[:len(present)], first}
	}
	at := s.Buffer()
	var n int
	if c.Present.Bits == nil {
		n = locateListed(kept, at, c.Present.List[first:], s.Base, rows)
	} else {
		n = c.Present.Keep(kept[:], s.Base, rows)
		c.Present.Number(at[:n], s.Base, kept[:n], first)
	}
	return Located{c, kept[:n], at[:n], first}
}

// locateListed intersects a selection with the listed rows from base on. It writes each
// common row to kept and its place in the list to at, and returns how many there are.
func locateListed(kept, at *[ChunkRows]uint16, list []uint32, base int, rows Selection) (n int) {
	var selected [ChunkRows / 64]uint64
	for _, r := range rows {
		selected[r%ChunkRows/64] |= 1 << (r % 64)
	}
	last := uint32(rows[len(rows)-1])
	for i, row := range list {
		r := row - uint32(base)
		if r > last {
			break
		}
		kept[n%ChunkRows], at[n%ChunkRows] = uint16(r), uint16(i)
		n += int(selected[r%ChunkRows/64] >> (r % 64) & 1)
	}
	return n
}

// presentRows returns those of n rows from base on that have a value. first is
// the number of the first such value.
func presentRows(out *[ChunkRows]uint16, p *block.Presence, first, base, n int) Selection {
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
	var aligned [ChunkRows / 64]uint64
	words, from, shift := aligned[:(n+63)/64], p.Bits[base/64:], uint(base%64)
	for i := range words {
		words[i] = from[i] >> shift
		if i+1 < len(from) {
			words[i] |= from[i+1] << (64 - shift)
		}
	}
	words[len(words)-1] &= ^uint64(0) >> (-uint(n) % 64)
	return selectBits(out, AllRows[:n], words, 0)
}

// Without returns the rows that are not among some, which is a subset of them.
func (s *Scanner) Without(rows, some Selection) Selection {
	if len(some) == 0 {
		return rows
	}
	var drop [ChunkRows]uint8
	for _, r := range some {
		drop[r%ChunkRows] = 1
	}
	out, n := s.Buffer(), 0
	for _, r := range rows {
		out[n%ChunkRows] = r
		n += int(drop[r%ChunkRows] ^ 1)
	}
	return out[:n]
}

// OneIf compiles to an instruction that does not branch.
func OneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
