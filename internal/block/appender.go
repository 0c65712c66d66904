package block

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// Appender makes a table of rows as they arrive, in that order. Each string is numbered once, however
// often the table is read meanwhile. It is for one goroutine, but the tables that it gives out are
// immutable: they share its memory, and it writes only past their ends.
type Appender struct {
	// Expected is a guess at the rows that it will get in all, so that columns seldom move.
	Expected int
	// LexiconOf, if set, may return one for a field. It is asked at the field's first string.
	LexiconOf func(field string) *Lexicon

	rows    int
	columns []*growingColumn // in a header's order
	// fields are those that Append was last given, unless they had a prefix. spelled has them as it goes through them.
	fields  []string
	spelled []appendedField
}

// An appendedField has those of a field's columns that have been looked up, by kind.
type appendedField struct {
	name    string
	columns [numKinds]*growingColumn
}

// A growingColumn is the values of one field and kind.
type growingColumn struct {
	name  string
	kind  Kind
	count int
	// rows has the row of each value. It is nil while value i is in row i.
	rows  []uint32
	codes Uints

	// A number is base plus its code, from least to greatest. The scale is as in an entry.
	base, least, greatest int64
	scale                 uint8
	floats                []float64

	// The strings are numbered by one of lexicon and strings. No code reaches entries.
	lexicon *Lexicon
	entries int
	strings *intern.Table
	bounds  []uint32
	// noted keeps the strings' notes from one table to the next.
	noted *Column
}

// Rows counts those that have been appended, even by a call that failed.
func (a *Appender) Rows() int { return a.rows }

// Append adds the selected rows, with fields as Gather takes them. After an error the appender is of no use.
func (a *Appender) Append(selections []Selection, fields []string) error {
	g := gatherers.Get()
	defer g.release()
	g.maySpare = true
	first := a.rows
	for _, s := range selections {
		a.rows += len(s.Rows)
	}
	if a.rows > MaxRows {
		return tooLarge("%d rows", a.rows)
	}
	g.order = resize(g.order, a.rows-first)
	for i := range g.order {
		g.order[i] = uint32(first + i)
	}
	growth := max(1.05*float64(a.Expected)/float64(a.rows), 1.25)
	if growth > 12 {
		growth = 4 // The first rows say little of how often a field comes, and of how wide its codes will be.
	}
	g.begin(selections)
	a.spellOut(selections, fields)
	for i := range a.spelled {
		f := &a.spelled[i]
		if err := g.findParts(selections, g.order, f.name); err != nil {
			return err
		}
		for kind := range g.parts {
			if len(g.parts[kind]) == 0 {
				continue
			}
			if f.columns[kind] == nil {
				f.columns[kind] = a.column(f.name, Kind(kind))
			}
			if err := f.columns[kind].append(g, g.parts[kind], growth); err != nil {
				return err
			}
		}
	}
	return nil
}

// spellOut sets a.spelled. A block may bring only a few rows, so what it can is kept from one call to the next.
func (a *Appender) spellOut(selections []Selection, fields []string) {
	if a.fields != nil && slices.Equal(a.fields, fields) {
		return
	}
	names := spellOut(selections, append(slices.Clip(fields), TimeField))
	a.fields, a.spelled = nil, make([]appendedField, len(names))
	for i, name := range names {
		a.spelled[i].name = name
	}
	if !slices.ContainsFunc(fields, isPrefix) {
		a.fields = slices.Clone(fields)
	}
}

func (a *Appender) column(name string, kind Kind) *growingColumn {
	rank := func(k Kind) Kind { return min(k, Time+1) } // Time comes first.
	at, found := slices.BinarySearchFunc(a.columns, name, func(c *growingColumn, name string) int {
		return cmp.Or(cmp.Compare(rank(c.kind), rank(kind)), strings.Compare(c.name, name), cmp.Compare(c.kind, kind))
	})
	if !found {
		c := &growingColumn{name: strings.Clone(name), kind: kind}
		if kind == String && a.LexiconOf != nil {
			c.lexicon = a.LexiconOf(c.name)
		}
		a.columns = slices.Insert(a.columns, at, c)
	}
	return a.columns[at]
}

// lengthen adds n elements of any value. If s must move, it gets room for so many times its new length.
func lengthen[T any](s []T, n int, growth float64) []T {
	if n > cap(s)-len(s) {
		s = grow.By(slices.Clip(s), int(float64(len(s)+n)*growth)-len(s))
	}
	return s[:len(s)+n]
}

func (c *growingColumn) append(g *gatherer, parts []columnPart, growth float64) error {
	n := 0
	for i := range parts {
		n += len(parts[i].from)
	}
	c.appendRows(parts, n, growth)
	switch c.kind {
	case String:
		return c.appendStrings(g, parts, growth)
	case Float:
		c.appendFloats(parts, n, growth)
	default:
		c.appendIntegers(parts, n, growth)
	}
	c.count += n
	return nil
}

func (c *growingColumn) appendRows(parts []columnPart, n int, growth float64) {
	last := parts[len(parts)-1].to
	if c.rows == nil && int(last[len(last)-1]) == c.count+n-1 {
		return
	}
	c.listRows()
	c.rows = lengthen(c.rows, n, growth)[:c.count]
	for i := range parts {
		c.rows = append(c.rows, parts[i].to...)
	}
}

func (c *growingColumn) listRows() {
	for len(c.rows) < c.count {
		c.rows = append(c.rows, uint32(len(c.rows)))
	}
}

// appendIntegers is for times and booleans too.
func (c *growingColumn) appendIntegers(parts []columnPart, n int, growth float64) {
	// Steps are powers of ten and divide their columns' bases, so the least divides every time.
	step := int64(1)
	if c.kind == Time {
		step = slices.MinFunc(parts, func(a, b columnPart) int { return cmp.Compare(a.Step, b.Step) }).Step
		if c.count > 0 {
			step = min(step, intPowers[c.scale])
		}
	}
	for i := range parts {
		p, base, factor := &parts[i], int64(0), int64(1)
		switch c.kind {
		case Time:
			base, factor = p.Base/step, p.Step/step
		case Int:
			base = p.Base
		}
		p.toNumber = recoding{offset: uint64(base), factor: uint64(factor)}
	}
	c.appendNumbers(parts, n, intPowers[c.scale]/step, growth)
	c.scale = uint8(slices.Index(intPowers[:], step))
}

// appendFloats keeps decimals as codes while they all fit the finest scale among them. Scaling
// the digits and the divisor alike leaves the quotient, and so its rounding, as it was.
func (c *growingColumn) appendFloats(parts []columnPart, n int, growth float64) {
	if c.floats == nil {
		was := float64(intPowers[c.scale])
		decimal, divisor, size := true, was, float64(max(-c.least, c.greatest))/was
		for i := range parts {
			p := &parts[i]
			decimal, divisor, size = decimal && p.Floats == nil, max(divisor, p.Divisor), max(size, -p.info.MinFloat, p.info.MaxFloat)
		}
		if decimal && size*divisor <= maxExact/4 { // The base may lie as far below the least as the greatest above.
			for i := range parts {
				p := &parts[i]
				factor := int64(divisor) / int64(p.Divisor)
				p.toNumber = recoding{offset: uint64(p.Base * factor), factor: uint64(factor)}
			}
			c.appendNumbers(parts, n, int64(divisor)/int64(was), growth)
			c.scale = uint8(slices.Index(intPowers[:], int64(divisor)))
			return
		}
		c.spellOutDecimals()
	}
	c.floats = lengthen(c.floats, n, growth)[:c.count]
	for i := range parts {
		for _, from := range parts[i].from {
			x := parts[i].Float(int(from))
			c.floats, c.least, c.greatest = append(c.floats, x), min(c.least, floatKey(x)), max(c.greatest, floatKey(x))
		}
	}
	c.base = c.least
}

func (c *growingColumn) spellOutDecimals() {
	c.floats = make([]float64, c.count)
	for i := range c.floats {
		c.floats[i] = toFloat(c.base+int64(c.codes.At(i)), c.scale)
	}
	c.least, c.greatest = floatKey(toFloat(c.least, c.scale)), floatKey(toFloat(c.greatest, c.scale))
	if c.count == 0 {
		c.least, c.greatest = math.MaxInt64, math.MinInt64
	}
	c.codes, c.scale = Uints{}, rawScale
}

// appendNumbers takes the n int64s that the parts' toNumber give, after multiplying those that the column has by factor.
func (c *growingColumn) appendNumbers(parts []columnPart, n int, factor int64, growth float64) {
	least, greatest := int64(math.MaxInt64), int64(math.MinInt64)
	if c.count > 0 {
		least, greatest = c.least*factor, c.greatest*factor
	}
	for i := range parts {
		p := &parts[i]
		lo, hi := boundsAt(&p.Codes, p.from)
		least, greatest = min(least, int64(p.toNumber.of(lo))), max(greatest, int64(p.toNumber.of(hi)))
	}
	if c.count == 0 || factor != 1 || least < c.base {
		base := c.baseFor(least, greatest)
		c.recode(uint64(c.base*factor-base), uint64(factor), uint64(greatest-base))
		c.base = base
	}
	c.least, c.greatest = least, greatest
	rest := c.moreCodes(n, uint64(greatest-c.base), growth)
	for i := range parts {
		p := &parts[i]
		p.to = nil
		moveCodes(&rest, p, recoding{offset: p.toNumber.offset - uint64(c.base), factor: p.toNumber.factor})
		rest = rest.slice(len(p.from), rest.Len())
	}
}

// baseFor leaves as much room below the numbers as they span, so that a column is recoded a few times at most.
func (c *growingColumn) baseFor(least, greatest int64) int64 {
	span := uint64(greatest - least)
	switch {
	case c.kind == Bool:
		return 0
	case least >= 0:
		return least - int64(min(span, uint64(least)))
	case c.kind == Time || span > uint64(least-math.MinInt64):
		return least
	}
	return least - int64(span)
}

// recode replaces each code by offset + factor*code, in new memory of the width for span.
func (c *growingColumn) recode(offset, factor, span uint64) {
	old := c.codes
	c.codes = newUints(nil, c.count, span)
	var batch [512]int64
	for from := 0; from < c.count; from += len(batch) {
		to := min(from+len(batch), c.count)
		part := old.slice(from, to)
		part.widen(batch[:], int64(offset), int64(factor))
		storeCodes(c.codes.slice(from, to), batch[:to-from], 0)
	}
}

// moreCodes returns the places for n more, of at most span.
func (c *growingColumn) moreCodes(n int, span uint64, growth float64) Uints {
	if wanted := newUints(nil, 0, span); wanted.width() > c.codes.width() {
		c.recode(0, 1, span)
	}
	switch u := &c.codes; {
	case u.U8 != nil:
		u.U8 = lengthen(u.U8, n, growth)
	case u.U16 != nil:
		u.U16 = lengthen(u.U16, n, growth)
	case u.U32 != nil:
		u.U32 = lengthen(u.U32, n, growth)
	default:
		u.U64 = lengthen(u.U64, n, growth)
	}
	return c.codes.slice(c.count, c.count+n)
}

// width is the bytes in each integer, or zero if u has no type yet.
func (u *Uints) width() int {
	switch {
	case u.U8 != nil:
		return 1
	case u.U16 != nil:
		return 2
	case u.U32 != nil:
		return 4
	case u.U64 != nil:
		return 8
	}
	return 0
}

func storeCodes[N int64 | uint64](dst Uints, numbers []N, base N) {
	storeCodesIn(dst.U8, numbers, base)
	storeCodesIn(dst.U16, numbers, base)
	storeCodesIn(dst.U32, numbers, base)
	storeCodesIn(dst.U64, numbers, base)
}

func storeCodesIn[T Uint, N int64 | uint64](dst []T, numbers []N, base N) {
	for i, n := range numbers[:len(dst)] {
		dst[i] = T(n - base)
	}
}

func (c *growingColumn) appendStrings(g *gatherer, parts []columnPart, growth float64) error {
	if c.strings == nil && c.lexicon == nil {
		c.strings, _ = spareStrings(c.name).Get().(*intern.Table)
		c.strings, c.bounds = cmp.Or(c.strings, new(intern.Table)), []uint32{0}
	}
	for i := range parts {
		p := &parts[i]
		g.codes = g.codes[:0]
		if c.lexicon != nil {
			if c.appendNumbered(g, p, growth) {
				continue
			}
			c.leaveLexicon()
		}
		data := c.strings.Data
		c.strings.Data = lengthen(data, len(p.Dict.data)+2*intern.MaxShort, 3)[:len(data)]
		g.internPart(c.strings, p)
		if len(c.strings.Data) > MaxTextBytes {
			return tooLarge("more than %d bytes of text in a column", MaxTextBytes)
		}
		ends := c.strings.Ends[len(c.bounds)-1:]
		c.bounds, c.entries = append(lengthen(c.bounds, len(ends), 3)[:len(c.bounds)], ends...), c.strings.Len()
		c.appendCodes(p, growth)
	}
	return nil
}

// appendCodes takes a part of strings that have been given their codes.
func (c *growingColumn) appendCodes(p *columnPart, growth float64) {
	codes := c.moreCodes(len(p.from), uint64(c.entries-1), growth)
	p.to, c.count = nil, c.count+len(p.from)
	moveCodes(&codes, p, recoding{table: p.codes})
}

// Table returns the rows so far, or nil if there are none.
func (a *Appender) Table() *Table { return a.table(false) }

// Finish is Table for the last time, and empties the appender. The result has little room to spare, and is quicker to read.
func (a *Appender) Finish() *Table {
	t := a.table(true)
	for _, c := range a.columns {
		if c.strings != nil {
			c.strings.Data = nil // Tables have it.
			c.strings.Reset()
			spareStrings(c.name).Put(c.strings)
		}
	}
	*a = Appender{}
	return t
}

// A field has about as many strings in each table, so spare ones are kept by its name.
var spareStringTables [256]sync.Pool

func spareStrings(name string) *sync.Pool { return &spareStringTables[nameTag(name)] }

// ScratchSize is the memory that the appender holds beyond its table.
func (a *Appender) ScratchSize() (bytes int) {
	for _, c := range a.columns {
		if c.strings != nil {
			bytes += c.strings.Size() - len(c.strings.Data)
		}
	}
	return bytes
}

func (a *Appender) table(last bool) *Table {
	if a.rows == 0 {
		return nil
	}
	t := &Table{columns: make([]tableColumn, len(a.columns))}
	for i, c := range a.columns {
		t.columns[i] = c.asOf(a.rows, last)
	}
	times := a.columns[TimeColumn]
	t.Header = headerOf(t.columns)
	t.MinTime, t.MaxTime, t.Sorted = times.least*intPowers[times.scale], times.greatest*intPowers[times.scale], false
	return t
}

// trimmed returns s, or a copy if that frees much.
func trimmed[T any](s []T) []T {
	if cap(s)-len(s) > len(s)/6 {
		return slices.Clone(s)
	}
	return s
}

func (c *growingColumn) asOf(rows int, last bool) tableColumn {
	out := &Column{Kind: c.kind, Rows: rows, Count: c.count, Step: 1, Codes: c.codes, Floats: c.floats}
	e := entry{name: []byte(c.name), kind: c.kind, count: c.count, scale: c.scale, base: c.least, span: uint64(c.greatest - c.least)}
	switch {
	case c.lexicon != nil:
		out.Dict, out.MaxCode, out.noted = Strings{numberer: c.lexicon.Numberer, numbered: c.entries}, uint64(c.entries-1), c.lexicon.notes(c.entries)
		e.entries = min(c.entries, c.count) // A header allows no more.
	case c.kind == String:
		out.Dict, out.MaxCode = Strings{data: c.strings.Data, bounds: c.bounds}, uint64(c.strings.Len()-1)
		if !last { // Readers load whole words up to a text's capacity, where the next strings will be written.
			out.Dict.data = slices.Clip(out.Dict.data)
		}
		e.entries, e.textBytes = out.Dict.Len(), len(out.Dict.data)
		c.noted = notesFor(c.noted, e.entries, last)
		out.noted = c.noted
	case c.kind == Time:
		out.Step = intPowers[c.scale]
		out.Base, out.MaxCode = c.base*out.Step, uint64(c.greatest-c.base)
	case c.floats == nil:
		out.Base, out.MaxCode = c.base, uint64(c.greatest-c.base)
		if c.kind == Float {
			out.Divisor = float64(intPowers[c.scale])
		}
	}
	if c.count < rows {
		c.listRows()
		out.Present = &Presence{List: c.rows}
	}
	if last {
		out.tighten()
	}
	return tableColumn{e, out}
}

// tighten is for a column that will not grow any more, and that nobody has yet.
func (c *Column) tighten() {
	u := &c.Codes
	u.U8, u.U16, u.U32, u.U64, c.Floats = trimmed(u.U8), trimmed(u.U16), trimmed(u.U32), trimmed(u.U64), trimmed(c.Floats)
	c.Dict.data, c.Dict.bounds = trimmed(c.Dict.data), trimmed(c.Dict.bounds)
	if len(c.Dict.bounds) > minTagged {
		c.Dict.tags = new(tags)
		c.Dict.tags.once.Do(c.Dict.makeTags) // Queries wait while a delete looks for its string.
	}
	switch {
	case c.Present == nil:
	case isListed(c.Count, c.Rows):
		c.Present.List = trimmed(c.Present.List)
	default:
		c.Present = bitmapOf(c.Rows, []columnPart{{to: c.Present.List}})
	}
}

// notesFor returns a column that has room for the notes of so many strings, and has those that readers have made so far.
func notesFor(old *Column, entries int, last bool) *Column {
	if old != nil && entries <= old.noteCapacity && !last {
		return old
	}
	noted := &Column{noteCapacity: entries}
	if !last {
		noted.noteCapacity *= 2
	}
	if old != nil {
		copyNotes(&noted.notes, old.notes.Load(), noted.noteCapacity)
		copyNotes(&noted.hashes, old.hashes.Load(), noted.noteCapacity)
	}
	return noted
}

func copyNotes(to *atomic.Pointer[notes], from *notes, growth int) {
	if from == nil {
		return
	}
	n := &notes{from.owner, make([]atomic.Uint32, growth)}
	for i := range min(growth, len(from.numbers)) {
		if note := from.numbers[i].Load(); note != 0 {
			n.numbers[i].Store(note)
		}
	}
	to.Store(n)
}
