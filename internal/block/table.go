package block

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/intern"
	"github.com/lanternwatch/shardlog/internal/base/pool"
)

// Table is rows of several blocks, gathered in memory: decoded columns for some
// fields. Gather sorts them by time, and an Appender does not. It reads like a block, and is never encoded. It is immutable.
type Table struct {
	// Header describes the columns. Its offsets and lengths mean nothing.
	*Header
	columns []tableColumn
}

type tableColumn struct {
	entry
	*Column
}

// Column returns column i. It never fails.
func (t *Table) Column(i int) (*Column, error) { return t.columns[i].Column, nil }

// Time returns a row's time.
func (t *Table) Time(row int) int64 { return t.columns[TimeColumn].Int(row) }

// RowsBetween returns exactly the rows of a sorted table whose times are from least to greatest.
func (t *Table) RowsBetween(least, greatest int64) Span {
	from := sort.Search(t.Rows, func(row int) bool { return t.Time(row) >= least })
	return Span{from, from + sort.Search(t.Rows-from, func(i int) bool { return t.Time(from+i) > greatest })}
}

// Size is the memory that the table holds, in bytes.
func (t *Table) Size() int {
	size := t.Header.Size()
	for i := range t.columns {
		size += t.columns[i].Size()
	}
	return size
}

// Without returns the table less the columns of some fields, which it shares the others with.
func (t *Table) Without(fields []string) *Table {
	out := &Table{columns: slices.DeleteFunc(slices.Clone(t.columns), func(c tableColumn) bool { return slices.Contains(fields, string(c.name)) })}
	out.Header = headerOf(out.columns)
	out.MinTime, out.MaxTime, out.Sorted = t.MinTime, t.MaxTime, t.Sorted
	return out
}

// Selection is some rows of a block or a table.
type Selection struct {
	Header *Header
	// Columns may hold only a range of the block's rows. Rows are counted as they count them.
	Columns interface{ Column(i int) (*Column, error) }
	// Rows ascend.
	Rows []uint32
}

// Gather copies the selected rows into a table, or returns nil if there are none.
// places has the table's row for each of them, one selection after another.
// A field whose name ends in a dot stands for all that begin so.
func Gather(selections []Selection, fields []string) (t *Table, places []uint32, err error) {
	g := gatherers.Get()
	defer g.release()
	times, places, err := g.sortByTime(selections)
	if err != nil || len(places) == 0 {
		return nil, nil, err
	}
	t, err = g.gather(times, selections, places, fields)
	return t, places, err
}

// gatherer is scratch space.
type gatherer struct {
	keys              []uint64
	order, spareOrder []uint32
	starts            []uint32
	// placeOf has, for each selection that lacks some value, one more than the place of each row from its first to its last, or zero.
	placeOf  [][]uint32
	placeAll []uint32
	parts    [numKinds][]columnPart
	rows     []uint32
	indexes  []uint32 // backs the parts' lists
	codes    []uint32 // likewise
	strings  intern.Table
	text     []byte
	shorts   []intern.Short
	longs    intern.List
	// maySpare lets a column have a few strings that none of its rows has, which saves looking.
	maySpare bool
}

var gatherers pool.Of[gatherer]

func (g *gatherer) release() {
	for kind := range g.parts {
		clear(g.parts[kind][:cap(g.parts[kind])])
	}
	clear(g.placeOf)
	g.maySpare = false
	const maxKeptRows = 1 << 21
	if cap(g.keys) <= maxKeptRows && g.strings.Size() <= 32*maxKeptRows {
		gatherers.Put(g)
	}
}

// columnPart says that value from[i] of a column goes to place to[i] of the table's.
type columnPart struct {
	*Column
	info     ColumnInfo
	from, to []uint32
	// codes translates a string's place in the column's dictionary.
	codes []uint32
	// toNumber gives the number that an appender keeps for a code.
	toNumber recoding
}

func (g *gatherer) sortByTime(selections []Selection) (times tableColumn, places []uint32, err error) {
	columns := make([]*Column, len(selections))
	base, step, rows := int64(math.MaxInt64), intPowers[maxTimeScale], 0
	for i, s := range selections {
		if len(s.Rows) == 0 {
			continue
		}
		columns[i], err = s.Columns.Column(TimeColumn)
		if err != nil {
			return times, nil, err
		}
		base, step, rows = min(base, columns[i].Base), min(step, columns[i].Step), rows+len(s.Rows)
	}
	if rows == 0 {
		return times, nil, nil
	}
	if rows > MaxRows {
		return times, nil, tooLarge("%d rows", rows)
	}
	// Steps are powers of ten and divide their columns' bases, so the least divides every time.
	g.keys = resize(g.keys, rows)
	keys := g.keys
	for i, s := range selections {
		if c := columns[i]; c != nil {
			pickCodes(keys[:len(s.Rows)], &c.Codes, s.Rows, uint64(c.Base-base)/uint64(step), uint64(c.Step/step))
			keys = keys[len(s.Rows):]
		}
	}
	least, greatest := g.keys[0], g.keys[0]
	for _, key := range g.keys {
		least, greatest = min(least, key), max(greatest, key)
	}
	for i := range g.keys {
		g.keys[i] -= least
	}
	places = g.rank(bits.Len64(greatest - least))
	c := &Column{Kind: Time, Rows: rows, Count: rows, Base: base + int64(least)*step, Step: step, MaxCode: greatest - least}
	c.Codes = newUints(nil, rows, c.MaxCode)
	c.Codes.scatter(places, g.keys)
	scale := slices.Index(intPowers[:], step)
	return tableColumn{entry{name: []byte(TimeField), kind: Time, count: rows, scale: uint8(scale), base: c.Base / step, span: c.MaxCode}, c}, places, nil
}

// rank returns each key's place in ascending order. It is a radix sort from the low
// digit up, and a single pass for a few seconds of times in milliseconds.
func (g *gatherer) rank(keyBits int) []uint32 {
	n := len(g.keys)
	most := min(max(bits.Len(uint(n)), 8), 16)
	passes := max((keyBits+most-1)/most, 1)
	width := uint((keyBits + passes - 1) / passes)
	mask := uint64(1)<<width - 1
	places := make([]uint32, n)
	g.starts = resize(g.starts, 1<<width)
	countDigits := func(shift uint) {
		starts, sum := g.starts, uint32(0)
		clear(starts)
		for _, key := range g.keys {
			starts[key>>shift&mask]++
		}
		for digit, count := range starts {
			starts[digit], sum = sum, sum+count
		}
	}
	if passes == 1 {
		countDigits(0)
		starts := g.starts
		for i, key := range g.keys {
			places[i] = starts[key]
			starts[key]++
		}
		return places
	}
	g.order, g.spareOrder = resize(g.order, n), resize(g.spareOrder, n)
	for i := range g.order {
		g.order[i] = uint32(i)
	}
	for pass := range uint(passes) {
		countDigits(pass * width)
		for _, i := range g.order {
			at := &g.starts[g.keys[i]>>(pass*width)&mask]
			g.spareOrder[*at] = i
			*at++
		}
		g.order, g.spareOrder = g.spareOrder, g.order
	}
	for place, i := range g.order {
		places[i] = uint32(place)
	}
	return places
}

func (g *gatherer) gather(times tableColumn, selections []Selection, places []uint32, fields []string) (*Table, error) {
	out := &Table{columns: []tableColumn{times}}
	g.begin(selections)
	for _, name := range spellOut(selections, fields) {
		if name == TimeField {
			continue
		}
		if err := g.findParts(selections, places, name); err != nil {
			return nil, err
		}
		for kind, parts := range g.parts {
			if len(parts) == 0 {
				continue
			}
			c, err := g.column(name, Kind(kind), parts, len(places))
			if err != nil {
				return nil, err
			}
			out.columns = append(out.columns, c)
		}
	}
	slices.SortFunc(out.columns[1:], func(a, b tableColumn) int {
		return cmp.Or(slices.Compare(a.name, b.name), cmp.Compare(a.kind, b.kind))
	})
	out.Header = headerOf(out.columns)
	return out, nil
}

// Match returns the columns [first, end) that Gather reads for a field.
func (h *Header) Match(field string) (first, end int) {
	if isPrefix(field) {
		return h.FindPrefix(field)
	}
	return h.Find(field)
}

func isPrefix(field string) bool { return strings.HasSuffix(field, ".") }

// begin starts on some selections.
func (g *gatherer) begin(selections []Selection) {
	g.placeOf, g.placeAll = resize(g.placeOf, len(selections)), g.placeAll[:0]
	clear(g.placeOf)
}

// spellOut returns the names that some fields stand for in the selections, sorted.
func spellOut(selections []Selection, fields []string) (names []string) {
	for _, field := range fields {
		if !isPrefix(field) {
			names = append(names, field)
			continue
		}
		for _, s := range selections {
			for i, end := s.Header.FindPrefix(field); i < end; i++ {
				names = append(names, s.Header.name(i))
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func headerOf(columns []tableColumn) *Header {
	times := columns[TimeColumn]
	h := &Header{Rows: times.Rows, MinTime: times.Int(0), MaxTime: times.Int(times.Rows - 1), Sorted: true}
	for i := range columns {
		e := &columns[i].entry
		h.places, h.tags = append(h.places, place{entry: uint32(len(h.raw))}), append(h.tags, nameTag(viewString(e.name)))
		h.raw, h.TextBytes = e.append(h.raw), h.TextBytes+int64(e.textBytes)
	}
	return h
}

// findParts lists, by kind, the selected values of a field.
func (g *gatherer) findParts(selections []Selection, places []uint32, name string) error {
	for kind := range g.parts {
		g.parts[kind] = g.parts[kind][:0]
	}
	g.indexes = g.indexes[:0]
	for n, s := range selections {
		to := places[:len(s.Rows)]
		places = places[len(s.Rows):]
		if len(s.Rows) == 0 {
			continue
		}
		for i, end := s.Header.Find(name); i < end; i++ {
			c, err := s.Columns.Column(i)
			if err != nil {
				return err
			}
			p := columnPart{Column: c, info: s.Header.Info(i), from: s.Rows, to: to}
			if c.Present != nil {
				p.from, p.to = g.presentOnly(n, c, s.Rows, to)
			}
			if len(p.from) > 0 {
				p.pickFewStrings()
				g.parts[c.Kind] = append(g.parts[c.Kind], p)
			}
		}
	}
	return nil
}

// pickFewStrings gives a part a column of just its own values, if going through its dictionary would cost far more.
func (p *columnPart) pickFewStrings() {
	const entriesPerValue = 32
	own := p.Dict.numberer == nil
	if p.Kind != String || own && len(p.from)*entriesPerValue > p.Dict.Len() {
		return
	}
	picked, from := Strings{bounds: make([]uint32, 1, len(p.from)+1)}, make([]uint32, len(p.from))
	for i, entry := range p.from {
		if !p.Direct {
			entry = uint32(p.Codes.At(int(entry)))
		}
		picked.data = p.Dict.Append(picked.data, int(entry))
		if own && len(picked.data) > len(p.Dict.data) {
			return // They repeat a long string.
		}
		picked.bounds, from[i] = append(picked.bounds, uint32(len(picked.data))), uint32(i)
	}
	p.Column, p.from = &Column{Kind: String, Dict: picked, Direct: true}, from
}

// presentOnly returns the numbers and places of the values that selection n's rows have in c.
func (g *gatherer) presentOnly(n int, c *Column, rows, places []uint32) (from, to []uint32) {
	first, end := rows[0], rows[len(rows)-1]+1
	least, _ := c.Present.Index(int(first))
	limit, _ := c.Present.Index(int(end))
	most := min(limit-least, len(rows)) + 1
	from, to, count := carve(&g.indexes, most), carve(&g.indexes, most), 0
	if 2*len(rows) < limit-least {
		for i, row := range rows {
			value, present := c.Present.Index(int(row))
			from[count], to[count] = uint32(value), places[i]
			if present {
				count++
			}
		}
		return from[:count], to[:count]
	}
	if g.placeOf[n] == nil {
		g.placeOf[n] = carve(&g.placeAll, int(end-first))
		clear(g.placeOf[n])
		for i, row := range rows {
			g.placeOf[n][row-first] = places[i] + 1
		}
	}
	count = takePresent(from, to, g.placeOf[n], g.presentRows(c.Present, first, end, least, limit), first, uint32(least))
	return from[:count], to[:count]
}

// presentRows returns the rows of the values from least to limit, which lie from first to end. They are good until the next call.
func (g *gatherer) presentRows(p *Presence, first, end uint32, least, limit int) []uint32 {
	if p.Bits == nil {
		return p.List[least:limit]
	}
	from, to := first/64, (end+63)/64
	g.rows = listBits(g.rows, p.Bits[from:to], int(p.ranks[to]-p.ranks[from]))
	rows := g.rows[least-int(p.ranks[from]):][:limit-least]
	addTo(rows, 64*from)
	return rows
}

// takePresent lists the values, numbered from value on, whose rows have a place. placeOf begins at the row first.
//
//go:noinline
func takePresent(from, to, placeOf, rows []uint32, first, value uint32) (count int) {
	to = to[:len(from)]
	for i, row := range rows {
		place := placeOf[row-first]
		from[count], to[count] = value+uint32(i), place-1
		count += int(min(place, 1))
	}
	return count
}

// carve takes n elements from the end of a slab. Earlier ones stay where they are.
func carve(slab *[]uint32, n int) []uint32 {
	if len(*slab)+n > cap(*slab) {
		*slab = make([]uint32, 0, 2*cap(*slab)+n)
	}
	*slab = (*slab)[:len(*slab)+n]
	return (*slab)[len(*slab)-n:]
}

func (g *gatherer) column(name string, kind Kind, parts []columnPart, rows int) (tableColumn, error) {
	c := &Column{Kind: kind, Rows: rows, Step: 1}
	for i := range parts {
		c.Count += len(parts[i].from)
	}
	if c.Count < rows {
		g.numberValues(c, parts)
	}
	e := entry{name: []byte(name), kind: kind, count: c.Count}
	switch kind {
	case String:
		err := g.copyStrings(c, parts)
		e.entries, e.textBytes = c.Dict.Len(), len(c.Dict.data)
		return tableColumn{e, c}, err
	case Float:
		e.scale, e.base, e.span = g.copyFloats(c, parts)
	default:
		g.copyInts(c, parts)
		e.base, e.span = c.Base, c.MaxCode
	}
	return tableColumn{e, c}, nil
}

// bitmapOf returns which of so many rows the parts go to.
func bitmapOf(rows int, parts []columnPart) *Presence {
	words := (rows + 63) / 64
	present := &Presence{Bits: make([]uint64, words), ranks: make([]uint32, words+1)}
	for i := range parts {
		for _, row := range parts[i].to {
			present.Bits[row/64] |= 1 << (row % 64)
		}
	}
	for w, word := range present.Bits {
		present.ranks[w+1] = present.ranks[w] + uint32(bits.OnesCount64(word))
	}
	return present
}

// numberValues sets c.Present, and turns the parts' places from rows into numbers of values.
func (g *gatherer) numberValues(c *Column, parts []columnPart) {
	present := bitmapOf(c.Rows, parts)
	for i := range parts {
		values := carve(&g.indexes, len(parts[i].to))
		for j, row := range parts[i].to {
			values[j] = present.ranks[row/64] + uint32(bits.OnesCount64(present.Bits[row/64]&(1<<(row%64)-1)))
		}
		parts[i].to = values
	}
	c.Present = present
}

func (g *gatherer) copyInts(c *Column, parts []columnPart) {
	c.MaxCode = 1
	if c.Kind == Int {
		least, greatest := int64(math.MaxInt64), int64(math.MinInt64)
		for i := range parts {
			least, greatest = min(least, parts[i].info.MinInt), max(greatest, parts[i].info.MaxInt)
		}
		c.Base, c.MaxCode = least, uint64(greatest-least)
	}
	c.Codes = newUints(nil, c.Count, c.MaxCode)
	for i := range parts {
		p, offset := &parts[i], uint64(0)
		if c.Kind == Int {
			offset = uint64(p.Base - c.Base)
		}
		moveCodes(&c.Codes, p, recoding{offset: offset, factor: 1})
	}
}

// copyFloats keeps decimals as codes if they all fit the finest scale among them. Scaling
// the digits and the divisor alike leaves the quotient, and so its rounding, as it was.
func (g *gatherer) copyFloats(c *Column, parts []columnPart) (scale uint8, base int64, span uint64) {
	decimal, least, greatest := true, math.Inf(1), math.Inf(-1)
	for i := range parts {
		p := &parts[i]
		decimal, c.Divisor = decimal && p.Floats == nil, max(c.Divisor, p.Divisor)
		least, greatest = min(least, p.info.MinFloat), max(greatest, p.info.MaxFloat)
	}
	if !decimal || max(-least, greatest)*c.Divisor > maxExact/2 {
		c.Floats, c.Divisor = make([]float64, c.Count), 0
		for i := range parts {
			for j, from := range parts[i].from {
				c.Floats[parts[i].to[j]] = parts[i].Float(int(from))
			}
		}
		return rawScale, floatKey(least), uint64(floatKey(greatest) - floatKey(least))
	}
	factorOf := func(p *columnPart) int64 { return int64(c.Divisor) / int64(p.Divisor) }
	top := int64(math.MinInt64)
	c.Base = math.MaxInt64
	for i := range parts {
		p := &parts[i]
		c.Base, top = min(c.Base, p.Base*factorOf(p)), max(top, (p.Base+int64(p.MaxCode))*factorOf(p))
	}
	c.MaxCode = uint64(top - c.Base)
	c.Codes = newUints(nil, c.Count, c.MaxCode)
	for i := range parts {
		p := &parts[i]
		moveCodes(&c.Codes, p, recoding{offset: uint64(p.Base*factorOf(p) - c.Base), factor: uint64(factorOf(p))})
	}
	return uint8(slices.Index(intPowers[:], int64(c.Divisor))), c.Base, c.MaxCode
}

// copyStrings gives c a dictionary of just the strings that its rows have.
func (g *gatherer) copyStrings(c *Column, parts []columnPart) error {
	g.strings.Reset()
	g.codes = g.codes[:0]
	for i := range parts {
		g.internPart(&g.strings, &parts[i])
		if len(g.strings.Data) > MaxTextBytes {
			return tooLarge("more than %d bytes of text in a column", MaxTextBytes)
		}
	}
	c.MaxCode = uint64(g.strings.Len() - 1)
	c.Dict = Strings{data: slices.Clone(g.strings.Data), bounds: slices.Concat([]uint32{0}, g.strings.Ends)}
	if c.Dict.Len() >= minTagged {
		c.Dict.tags = new(tags)
	}
	c.Codes = newUints(nil, c.Count, c.MaxCode)
	for i := range parts {
		moveCodes(&c.Codes, &parts[i], recoding{table: parts[i].codes})
	}
	return nil
}

// internPart sets p.codes to the table's numbers of the strings that the part uses.
func (g *gatherer) internPart(table *intern.Table, p *columnPart) {
	p.codes = carve(&g.codes, p.Dict.Len())
	clear(p.codes)
	if nearlyAll := len(p.from) >= p.Count-p.Count/16 && len(p.from) > 8*len(p.codes); g.maySpare && nearlyAll {
		for entry := range p.codes {
			p.codes[entry] = 1
		}
	} else {
		markUsed(p)
	}
	// Strings are looked up many at a time, so that the waits for memory overlap.
	const mostLongBytes = 32 << 10
	var entries, longEntries, numbers [256]uint32
	shorts, longs := g.shorts[:0], &g.longs
	flushLongs := func() {
		table.InternList(numbers[:], *longs)
		for i, number := range numbers[:longs.Len()] {
			p.codes[longEntries[i]] = number
		}
		longs.Reset()
	}
	flush := func() {
		flushLongs()
		table.Warm(shorts)
		for i, number := range table.InternShorts(numbers[:0], shorts) {
			p.codes[entries[i]] = number
		}
		shorts = shorts[:0]
	}
	for entry, used := range p.codes {
		if used == 0 {
			continue
		}
		text := p.Dict.stored(entry)
		if p.Dict.Packed() {
			g.text = p.Dict.Append(g.text[:0], entry)
			text = g.text
		}
		if len(text) > intern.MaxShort || cap(text) < 16 {
			longEntries[longs.Add(text)] = uint32(entry)
			if longs.Len() == len(longEntries) || len(longs.Data) > mostLongBytes {
				flushLongs()
			}
			continue
		}
		entries[len(shorts)] = uint32(entry)
		shorts = append(shorts, intern.ShortOf(binary.LittleEndian.Uint64(text[:8]), binary.LittleEndian.Uint64(text[8:16]), len(text)))
		if len(shorts) == len(entries) {
			flush()
		}
	}
	flush()
	g.shorts = shorts
}

// pickCodes sets out[i] to offset + factor * codes[at[i]].
func pickCodes(out []uint64, codes *Uints, at []uint32, offset, factor uint64) {
	switch {
	case codes.U8 != nil:
		pickCodesOf(out, codes.U8, at, offset, factor)
	case codes.U16 != nil:
		pickCodesOf(out, codes.U16, at, offset, factor)
	case codes.U32 != nil:
		pickCodesOf(out, codes.U32, at, offset, factor)
	default:
		pickCodesOf(out, codes.U64, at, offset, factor)
	}
}

func pickCodesOf[T Uint](out []uint64, codes []T, at []uint32, offset, factor uint64) {
	out = out[:len(at)]
	for i, j := range at {
		out[i] = offset + factor*uint64(codes[j])
	}
}

// scatter sets integer places[i] to values[i].
func (u *Uints) scatter(places []uint32, values []uint64) {
	switch {
	case u.U8 != nil:
		scatterInto(u.U8, places, values)
	case u.U16 != nil:
		scatterInto(u.U16, places, values)
	case u.U32 != nil:
		scatterInto(u.U32, places, values)
	default:
		scatterInto(u.U64, places, values)
	}
}

func scatterInto[T Uint](out []T, places []uint32, values []uint64) {
	values = values[:len(places)]
	for i, place := range places {
		out[place] = T(values[i])
	}
}

// AppendInts appends all values of a Time or Int column.
func (c *Column) AppendInts(dst []int64) []int64 {
	switch u := &c.Codes; {
	case u.U8 != nil:
		return appendInts(dst, u.U8, c.Base, c.Step)
	case u.U16 != nil:
		return appendInts(dst, u.U16, c.Base, c.Step)
	case u.U32 != nil:
		return appendInts(dst, u.U32, c.Base, c.Step)
	default:
		return appendInts(dst, u.U64, c.Base, c.Step)
	}
}

func appendInts[T Uint](dst []int64, codes []T, base, step int64) []int64 {
	dst = slices.Grow(dst, len(codes))
	out := dst[len(dst):][:len(codes)]
	for i, code := range codes {
		out[i] = base + int64(code)*step
	}
	return dst[:len(dst)+len(codes)]
}
