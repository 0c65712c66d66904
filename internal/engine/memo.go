package engine

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// A memo's entry is zero if unknown, a class plus one, or while the class is
	// being worked out, awaited plus the row that will give it.
	awaited = math.MaxUint32 - (chunkRows - 1)

	maxDirectEntries = 1 << 21
	maxHashedEntries = 1 << 16
	// maxMemoWords bounds all of a scan's memos. Further ones remember nothing.
	maxMemoWords = 1 << 23
)

// memo remembers what some expressions came to, within one block. Rows that
// have the same codes in the columns that the expressions read, and whose times
// are in the same buckets, have the same signature and must come to the same.
// So only the first row with each signature is evaluated, and since that is a
// row the scan selected, it raises the very warnings that evaluating all would.
type memo struct {
	slots  []int // all that are read
	fields []int // those but time
	grids  []sql.Grid
	// exactTime is set if time is read other than by bucket.
	exactTime bool

	ready bool
	// table is indexed by signature. If hashed is set it is a cache instead, of
	// pairs of a signature and an entry. If it is nil, nothing is remembered.
	table  []uint32
	hashed bool
}

func newMemo(exprs ...*sql.Expr) memo {
	var m memo
	for _, e := range exprs {
		m.slots = append(m.slots, e.Slots...)
		m.note(e)
	}
	slices.Sort(m.slots)
	m.slots = slices.Compact(m.slots)
	return m
}

func (m *memo) note(e *sql.Expr) {
	if len(e.Slots) == 0 {
		return
	}
	if e.Op == sql.OpSlot {
		if e.IsTime() {
			m.exactTime = true
		} else if !slices.Contains(m.fields, e.Slot) {
			m.fields = append(m.fields, e.Slot)
		}
		return
	}
	if grid, ok := e.Grid(); ok {
		if !slices.Contains(m.grids, grid) {
			m.grids = append(m.grids, grid)
		}
		return
	}
	for _, arg := range e.Args {
		m.note(arg)
	}
}

// forget must be called before each block.
func (m *memo) forget() { m.ready, m.table = false, nil }

func (m *memo) prepare(s *scanner) {
	m.ready, m.table = true, nil
	signatures, ok := m.countSignatures(s)
	rows := uint64(s.to - s.from)
	m.hashed = signatures > min(max(8*rows, 1024), maxDirectEntries)
	switch {
	case !ok:
	case m.hashed:
		m.table = s.memos.take(2 * min(1<<bits.Len64(rows), maxHashedEntries))
	default:
		m.table = s.memos.take(int(signatures))
	}
}

// countSignatures reports how many signatures there can be, if 32 bits hold them.
func (m *memo) countSignatures(s *scanner) (n uint64, ok bool) {
	n = 1
	times := func(factor uint64) { n = min(n*min(factor, math.MaxUint32), math.MaxUint32) }
	for _, slot := range m.fields {
		codes := uint64(1) // for NULL
		for _, c := range s.fields[slot].parts() {
			if c.Direct || c.Floats != nil {
				return 0, false
			}
			codes += min(c.MaxCode, math.MaxUint32) + 1
		}
		times(codes)
	}
	for _, grid := range m.grids {
		times(bucketsIn(grid, s.span))
	}
	return n, n < math.MaxUint32 && !m.exactTime
}

func bucketsIn(grid sql.Grid, span sql.Range) uint64 {
	return uint64(span.Max-grid.Floor(span.Min))/uint64(grid.Width) + 1
}

// sign sets the rows' signatures: one digit for each field and grid, in a mixed radix.
func (m *memo) sign(s *scanner, rows selection) {
	clear(s.signatures[rows[0] : rows[len(rows)-1]+1])
	stride := uint32(1)
	for _, slot := range m.fields {
		codes := uint32(1)
		for _, c := range s.fields[slot].parts() {
			addCodes(&s.signatures, s.locate(c, rows), codes*stride, stride)
			codes += uint32(c.MaxCode) + 1
		}
		stride *= codes
	}
	for _, grid := range m.grids {
		if buckets := bucketsIn(grid, s.span); buckets > 1 {
			addBuckets(s, s.time, rows, grid, stride)
			stride *= uint32(buckets)
		}
	}
}

func addBuckets(s *scanner, time *block.Column, rows selection, grid sql.Grid, stride uint32) {
	origin, width := grid.Floor(s.span.Min), uint64(grid.Width)
	if s.Header.Sorted {
		bucket := uint64(time.Int(s.base+int(rows[0]))-origin) / width
		if bucket == uint64(time.Int(s.base+int(rows[len(rows)-1]))-origin)/width {
			all, digit := s.signatures[rows[0]:rows[len(rows)-1]+1], uint32(bucket)*stride
			for i := range all {
				all[i] += digit
			}
			return
		}
	}
	// Neighbouring rows are mostly in one bucket, which saves the division.
	var start uint64
	var digit uint32
	for i, t := range s.intsOf(s.locate(time, rows)) {
		if since := uint64(t - origin); since-start >= width || since < start {
			start, digit = since-since%width, uint32(since/width)*stride
		}
		s.signatures[rows[i]%chunkRows] += digit
	}
}

// classify sets classOf for each of the rows, of which there must be some. It
// calls work to set it for those whose signature is new, to below awaited-1.
// It reports whether the scan may go on.
func (m *memo) classify(s *scanner, rows selection, classOf *perRow, work func(selection)) bool {
	if !m.ready {
		if !s.load(m.slots) {
			return false
		}
		m.prepare(s)
	}
	if m.table == nil {
		work(rows)
		return s.err == nil
	}
	taken := s.taken
	m.sign(s, rows)
	var fresh, waiting selection
	if m.hashed {
		fresh, waiting = m.lookUpHashed(&s.signatures, rows, classOf, s.buffer()[:0], s.buffer()[:0])
	} else if unknown := lookUp(m.table, &s.signatures, rows, classOf, s.buffer()); len(unknown) > 0 {
		fresh, waiting = m.claim(&s.signatures, unknown, classOf, s.buffer(), s.buffer())
	}
	if len(fresh) > 0 {
		work(fresh)
		m.remember(&s.signatures, fresh, classOf)
		for _, r := range waiting {
			classOf[r%chunkRows] = classOf[classOf[r%chunkRows]%chunkRows]
		}
	}
	s.taken = taken
	return s.err == nil
}

// lookUp sets the classes that are known, and returns the other rows.
//
//go:noinline
func lookUp(table []uint32, signatures *perRow, rows selection, classOf *perRow, unknown *[chunkRows]uint16) selection {
	var n uint
	for _, r := range rows {
		entry := table[signatures[r%chunkRows]]
		classOf[r%chunkRows] = entry - 1
		unknown[n%chunkRows] = r
		n += uint(oneIf(entry == 0))
	}
	return unknown[:n]
}

// claim splits rows into the first with each signature and those that wait for
// it, whose classOf it sets to name that first row.
func (m *memo) claim(signatures *perRow, rows selection, classOf *perRow, fresh, waiting *[chunkRows]uint16) (selection, selection) {
	var f, w uint
	for _, r := range rows {
		entry := &m.table[signatures[r%chunkRows]]
		first := uint(oneIf(*entry == 0))
		*entry |= (awaited + uint32(r)) & -uint32(first)
		classOf[r%chunkRows] = *entry
		fresh[f%chunkRows], waiting[w%chunkRows] = r, r
		f, w = f+first, w+1-first
	}
	return fresh[:f], waiting[:w]
}

func (m *memo) pair(signature uint32) *[2]uint32 {
	at := uint64(signature*0x9e3779b1) * uint64(len(m.table)/2) >> 32
	return (*[2]uint32)(m.table[2*at:])
}

// lookUpHashed is lookUp and claim for a hashed table.
func (m *memo) lookUpHashed(signatures *perRow, rows selection, classOf *perRow, fresh, waiting selection) (selection, selection) {
	for _, r := range rows {
		signature := signatures[r%chunkRows]
		switch p := m.pair(signature); {
		case p[0] != signature || p[1] == 0:
			p[0], p[1] = signature, awaited+uint32(r)
			fresh = append(fresh, r)
		case p[1] >= awaited:
			classOf[r%chunkRows] = p[1]
			waiting = append(waiting, r)
		default:
			classOf[r%chunkRows] = p[1] - 1
		}
	}
	return fresh, waiting
}

func (m *memo) remember(signatures *perRow, rows selection, classOf *perRow) {
	for _, r := range rows {
		signature, entry := signatures[r%chunkRows], classOf[r%chunkRows]+1
		if m.hashed {
			*m.pair(signature) = [2]uint32{signature, entry}
		} else {
			m.table[signature] = entry
		}
	}
}

// memoArena hands out the memos' tables for one block.
type memoArena struct {
	slab  []uint32
	words int // handed out so far, perhaps from earlier slabs too
}

// take returns n zeros, or nil if the scan has had its share.
func (a *memoArena) take(n int) []uint32 {
	if a.words+n > maxMemoWords {
		return nil
	}
	if a.words += n; len(a.slab)+n > cap(a.slab) {
		a.slab = make([]uint32, 0, min(2*a.words, maxMemoWords))
	}
	table := a.slab[len(a.slab):][:n]
	a.slab = a.slab[:len(a.slab)+n]
	clear(table)
	return table
}

func (a *memoArena) reset() { a.slab, a.words = a.slab[:0], 0 }
