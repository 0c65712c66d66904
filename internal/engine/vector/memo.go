package vector

import (
	"bytes"
	"math"
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// A memo's entry is zero if unknown, a class plus one, or while the class is
	// being worked out, awaited plus the row that will give it.
	Awaited = math.MaxUint32 - (ChunkRows - 1)

	maxDirectEntries = 1 << 21
	maxHashedEntries = 1 << 16
	// MaxMemoWords bounds all of a scan's memos. Further ones remember nothing.
	MaxMemoWords = 1 << 23
)

// Memo remembers what some expressions came to, within one block. Rows that
// have the same codes in the columns that the expressions read, and whose times
// are in the same buckets, have the same signature and must come to the same.
// So only the first row with each signature is evaluated, and since that is a
// row the scan selected, it raises the very warnings that evaluating all would.
type Memo struct {
	slots  []int // all that are read
	fields []int // those but time
	grids  []sql.Grid
	// exactTime is set if time is read other than by bucket.
	exactTime bool

	// MaySetOthers lets Classify overwrite the classes of rows that it was not given.
	MaySetOthers bool

	Ready bool
	// Table is indexed by signature. If hashed is set it is a cache instead, of
	// pairs of a signature and an entry. If it is nil, nothing is remembered.
	Table  []uint32
	hashed bool
	// busy is set while so many signatures are new that a branch on it would be
	// mispredicted all the time.
	busy bool
	// converged is set if the last chunk that was looked up had no new signature.
	converged bool
	// misses counts the chunks in which lookUpAll met a signature that is not known.
	misses int
	// numbered is set if a field's strings are a block.Numberer's.
	numbered bool
}

// NewMemo returns a memo for the expressions taken together.
func NewMemo(exprs ...*sql.Expr) Memo {
	var m Memo
	for _, e := range exprs {
		m.slots = append(m.slots, e.Slots...)
		m.note(e)
	}
	slices.Sort(m.slots)
	m.slots = slices.Compact(m.slots)
	return m
}

func (m *Memo) note(e *sql.Expr) {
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

// readsTime reports whether times within span can make a difference.
func (m *Memo) readsTime(span sql.Range) bool {
	return m.exactTime || slices.ContainsFunc(m.grids, func(g sql.Grid) bool { return BucketsIn(g, span) > 1 })
}

// Reads returns the slots that the expressions read besides time, and whether times within span can make a difference.
func (m *Memo) Reads(span sql.Range) (fields []int, time bool) { return m.fields, m.readsTime(span) }

// Forget must be called before each block.
func (m *Memo) Forget() { m.Ready, m.Table = false, nil }

func (m *Memo) prepare(s *Scanner) {
	m.Ready, m.Table, m.misses = true, nil, 0
	m.numbered = slices.ContainsFunc(m.fields, func(slot int) bool { return slices.ContainsFunc(s.Fields[slot].Parts(), isNumbered) })
	signatures, ok := m.countSignatures(s)
	rows := uint64(s.RowCount())
	m.hashed = signatures > min(max(8*rows, 1024), maxDirectEntries)
	switch {
	case !ok:
	case m.hashed:
		m.Table = s.memos.take(2 * min(1<<bits.Len64(rows), maxHashedEntries))
	default:
		m.Table, m.busy = s.memos.take(int(signatures)), signatures > ChunkRows/8
	}
}

// countSignatures reports how many signatures there can be, if 32 bits hold them.
func (m *Memo) countSignatures(s *Scanner) (n uint64, ok bool) {
	n = 1
	times := func(factor uint64) { n = min(n*min(factor, math.MaxUint32), math.MaxUint32) }
	for _, slot := range m.fields {
		if s.Fields[slot].derived != nil {
			return 0, false
		}
		codes := uint64(1) // for NULL
		for _, c := range s.Fields[slot].Parts() {
			if c.Direct || c.Floats != nil {
				return 0, false
			}
			codes += min(c.MaxCode, math.MaxUint32) + 1
		}
		times(codes)
	}
	for _, grid := range m.grids {
		times(BucketsIn(grid, s.Span))
	}
	return n, n < math.MaxUint32 && !m.exactTime
}

// AreConstant reports whether each of some loaded slots is the same in all of the block's rows, as a sampling rate often is.
func (s *Scanner) AreConstant(slots []int) bool {
	varies := func(c *block.Column) bool {
		return c.Present != nil || c.MaxCode > 0 || c.Direct || c.Floats != nil || c.Kind == block.Time
	}
	return !slices.ContainsFunc(slots, func(slot int) bool {
		f := &s.Fields[slot]
		return f.derived != nil || slices.ContainsFunc(f.Parts(), varies)
	})
}

// BucketsIn returns how many of a grid's buckets a span of times touches.
func BucketsIn(grid sql.Grid, span sql.Range) uint64 {
	return uint64(span.Max-grid.Floor(span.Min))/uint64(grid.Width) + 1
}

// Distinguishes reports whether, for the whole block, rows with different
// signatures differ in exprs too and no signature is worked out twice.
func (m *Memo) Distinguishes(s *Scanner, exprs []*sql.Expr) bool {
	for _, e := range exprs {
		if e.Op != sql.OpSlot {
			return false
		}
		// A number can be in two columns, and two long decimals can be one float.
		if parts := s.Fields[e.Slot].Parts(); len(parts) > 1 || len(parts) == 1 && parts[0].Kind == block.Float {
			return false
		}
	}
	return m.Table != nil && !m.hashed
}

// sign gives each row a signature: one digit for each field and grid, in a mixed
// radix. It is offset plus the row's code in column if that is enough, and
// otherwise offset plus its element of s.signatures, unless it is not varied and
// is just offset.
func (m *Memo) sign(s *Scanner, rows Selection) (offset uint32, column *block.Column, varied bool) {
	stride, started := uint32(1), false
	start := func() {
		if !started {
			clear(s.signatures[rows[0] : rows[len(rows)-1]+1])
		}
		started = true
		if column != nil {
			addCodes(&s.signatures, s.Locate(column, rows), 0, 1)
			column = nil
		}
	}
	for _, slot := range m.fields {
		codes := uint32(1)
		for _, c := range s.Fields[slot].Parts() {
			switch {
			case c.Present == nil && c.MaxCode == 0:
				offset += codes * stride
			case c.Present == nil && stride == 1 && !m.hashed:
				offset, column = 1, c
			default:
				start()
				addCodes(&s.signatures, s.Locate(c, rows), codes*stride, stride)
			}
			codes += uint32(c.MaxCode) + 1
		}
		stride *= codes
	}
	for _, grid := range m.grids {
		if bucket, ok := s.onlyBucket(rows, grid); ok {
			offset += bucket * stride
		} else {
			start()
			addBuckets(s, rows, grid, stride)
		}
		stride *= uint32(BucketsIn(grid, s.Span))
	}
	if m.hashed {
		start()
	}
	return offset, column, started || column != nil
}

// onlyBucket returns the bucket of all the rows, if it is easy to see that they have one.
func (s *Scanner) onlyBucket(rows Selection, grid sql.Grid) (uint32, bool) {
	first, last := s.Base+int(rows[0]), s.Base+int(rows[len(rows)-1])
	var least, greatest int64
	switch one := BucketsIn(grid, s.Span) == 1; {
	case one || !s.Header.Sorted && !s.Header.Clustered():
		return 0, one
	case s.Header.Sorted:
		least, greatest = s.Time.Int(first), s.Time.Int(last)
	default:
		least, greatest = s.Header.TimesOf(block.Span{From: s.Rows.From + first, To: s.Rows.From + last + 1})
		least, greatest = max(least, s.Span.Min), min(greatest, s.Span.Max)
	}
	origin, width := grid.Floor(s.Span.Min), uint64(grid.Width)
	bucket := uint64(least-origin) / width
	return uint32(bucket), bucket == uint64(greatest-origin)/width
}

func addBuckets(s *Scanner, rows Selection, grid sql.Grid, stride uint32) {
	origin, width := grid.Floor(s.Span.Min), uint64(grid.Width)
	// Neighbouring rows are mostly in one bucket, which saves the division.
	var start uint64
	var digit uint32
	for i, t := range s.IntsOf(s.Locate(s.Time, rows)) {
		if since := uint64(t - origin); since-start >= width || since < start {
			start, digit = since-since%width, uint32(since/width)*stride
		}
		s.signatures[rows[i]%ChunkRows] += digit
	}
}

// Classify sets ClassOf for each of the rows, of which there must be some. It
// calls work to set it for those whose signature is new, to below awaited-1.
// It reports whether the scan may go on.
func (m *Memo) Classify(s *Scanner, rows Selection, classOf *PerRow, work func(Selection)) bool {
	if !m.Ready {
		if !s.Load(m.fields) || m.readsTime(s.Span) && !s.Load(m.slots) {
			return false
		}
		m.prepare(s)
	}
	taken, alike := s.Taken, false
	if m.numbered {
		cold := work
		work = func(fresh Selection) {
			for _, slot := range m.fields {
				for _, c := range s.Fields[slot].Parts() {
					s.WarmStrings(c, fresh)
				}
			}
			cold(fresh)
		}
	}
	switch {
	case m.Table == nil:
		work(rows)
	case m.hashed:
		m.classifyHashed(s, rows, classOf, work)
	default:
		switch offset, c, varied := m.sign(s, rows); {
		case !varied:
			classifyAlike(&m.Table[offset], rows, classOf, work)
			alike = true
		case c == nil:
			classifyBy(m, m.Table[offset:], s.signatures[:], rows, classOf, s.Buffer(), work)
		case s.inOneRun(c, rows):
			classifyAlike(&m.Table[offset+uint32(c.Codes.U8[s.Base+int(rows[0])])], rows, classOf, work)
			alike = true
		case m.lookUpAll(s, m.Table[offset:], c, rows, classOf):
		case c.Codes.U8 != nil:
			classifyBy(m, m.Table[offset:], c.Codes.U8[s.Base:], rows, classOf, s.Buffer(), work)
		case c.Codes.U16 != nil:
			classifyBy(m, m.Table[offset:], c.Codes.U16[s.Base:], rows, classOf, s.Buffer(), work)
		case c.Codes.U32 != nil:
			classifyBy(m, m.Table[offset:], c.Codes.U32[s.Base:], rows, classOf, s.Buffer(), work)
		default:
			classifyBy(m, m.Table[offset:], c.Codes.U64[s.Base:], rows, classOf, s.Buffer(), work)
		}
	}
	s.Taken, s.Alike = taken, alike
	return s.Err == nil
}

// inOneRun reports whether it is easy to see that the rows have one code, as they often do in a clustered block's keys.
func (s *Scanner) inOneRun(c *block.Column, rows Selection) bool {
	if c.Codes.U8 == nil {
		return false
	}
	codes := c.Codes.U8[s.Base+int(rows[0]) : s.Base+int(rows[len(rows)-1])+1]
	return bytes.Equal(codes[1:], codes[:len(codes)-1])
}

const fewCodes = 64

// lookUpAll classifies every row up to the last of some, selected or not, or reports that it can't or that this does not pay.
func (m *Memo) lookUpAll(s *Scanner, table []uint32, c *block.Column, rows Selection, classOf *PerRow) bool {
	rounds := int(rows[len(rows)-1])/16 + 1
	if !hasWideVectors || !m.MaySetOthers || c.MaxCode >= fewCodes || s.Base+16*rounds > len(c.Codes.U8) {
		return false
	}
	if len(rows) <= max(rounds, fewCodes) || m.misses > 2+(s.Base-s.from)/(4*ChunkRows) {
		return false
	}
	var few [fewCodes]uint32
	copy(few[:], table)
	known := lookUpFew(&classOf[0], &c.Codes.U8[s.Base], rounds, &few)
	m.misses += OneIf(!known)
	return known
}

// classifyAlike is classifyBy for rows that all have one signature.
func classifyAlike(entry *uint32, rows Selection, classOf *PerRow, work func(Selection)) {
	if *entry == 0 {
		work(rows[:1])
		*entry = classOf[rows[0]] + 1
	}
	class := *entry - 1
	if rows.solid() {
		fill(classOf[:len(rows)], class)
		return
	}
	for _, r := range rows {
		classOf[r%ChunkRows] = class
	}
}

func classifyBy[T block.Uint](m *Memo, table []uint32, signatures []T, rows Selection, classOf *PerRow,
	buffer *[ChunkRows]uint16, work func(Selection),
) {
	var fresh Selection
	if m.busy {
		fresh = awaitNew(table, signatures, rows, buffer)
	} else {
		if m.converged && rows.solid() && Gather(classOf[:], table, signatures[:len(rows)], 1) {
			return
		}
		fresh = lookUp(table, signatures, rows, classOf, buffer)
		m.converged = len(fresh) == 0
		if m.converged {
			return
		}
	}
	m.busy = len(fresh) > len(rows)/16
	if len(fresh) > 0 {
		work(fresh)
	}
	for _, r := range fresh {
		table[signatures[r]] = classOf[r%ChunkRows] + 1
	}
	if len(fresh) < len(rows) {
		lookUp(table, signatures, rows, classOf, buffer)
	}
}

// awaitNew returns the first row with each new signature, and marks it as awaited.
//
//go:noinline
func awaitNew[T block.Uint](table []uint32, signatures []T, rows Selection, fresh *[ChunkRows]uint16) Selection {
	var n uint32
	for _, r := range rows {
		entry := &table[signatures[r]]
		isNew := uint32(OneIf(*entry == 0))
		*entry |= Awaited & -isNew
		fresh[n%ChunkRows] = r
		n += isNew
	}
	return fresh[:n]
}

// lookUp is awaitNew that also sets the classes that are known.
//
//go:noinline
func lookUp[T block.Uint](table []uint32, signatures []T, rows Selection, classOf *PerRow, fresh *[ChunkRows]uint16) Selection {
	var n uint
	if rows.solid() {
		out := classOf[:len(rows)]
		for r, signature := range signatures[:len(out)] {
			entry := table[signature]
			out[r] = entry - 1
			if entry == 0 {
				table[signature], fresh[n%ChunkRows] = Awaited, uint16(r)
				n++
			}
		}
		return fresh[:n]
	}
	for _, r := range rows {
		entry := table[signatures[r]]
		classOf[r%ChunkRows] = entry - 1
		if entry == 0 {
			table[signatures[r]], fresh[n%ChunkRows] = Awaited, r
			n++
		}
	}
	return fresh[:n]
}

func (m *Memo) pair(signature uint32) *[2]uint32 { return pairIn(m.Table, signature) }

func pairIn(table []uint32, signature uint32) *[2]uint32 {
	at := 2 * (uint64(signature*0x9e3779b1) * uint64(len(table)/2) >> 32)
	return (*[2]uint32)(table[at : at+2 : at+2])
}

// lookUpHashed sets the classes that are known, while none is awaited, and returns the other rows.
//
//go:noinline
func lookUpHashed(table []uint32, offset uint32, signatures *PerRow, rows Selection, classOf *PerRow, unknown *[ChunkRows]uint16) Selection {
	var n uint
	for _, r := range rows {
		signature := offset + signatures[r%ChunkRows]
		p := pairIn(table, signature)
		classOf[r%ChunkRows], unknown[n%ChunkRows] = p[1]-1, r
		n += uint(OneIf(p[0] != signature) | OneIf(p[1] == 0))
	}
	return unknown[:n]
}

// classifyHashed cannot look a row up a second time, since its pair may be gone
// by then. So a row whose class is awaited notes which row will give it.
func (m *Memo) classifyHashed(s *Scanner, rows Selection, classOf *PerRow, work func(Selection)) {
	offset, _, _ := m.sign(s, rows)
	fresh, waiting := s.Buffer()[:0], s.Buffer()[:0]
	for _, r := range lookUpHashed(m.Table, offset, &s.signatures, rows, classOf, s.Buffer()) {
		signature := offset + s.signatures[r%ChunkRows]
		switch p := m.pair(signature); {
		case p[0] != signature || p[1] == 0:
			p[0], p[1] = signature, Awaited+uint32(r)
			fresh = append(fresh, r)
		case p[1] >= Awaited:
			classOf[r%ChunkRows] = p[1] - Awaited
			waiting = append(waiting, r)
		default:
			classOf[r%ChunkRows] = p[1] - 1
		}
	}
	if len(fresh) == 0 {
		return
	}
	work(fresh)
	for _, r := range fresh {
		signature := offset + s.signatures[r%ChunkRows]
		*m.pair(signature) = [2]uint32{signature, classOf[r%ChunkRows] + 1}
	}
	for _, r := range waiting {
		classOf[r%ChunkRows] = classOf[classOf[r%ChunkRows]%ChunkRows]
	}
}
