package block

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// This file writes the columns of a block of samples, and reads them as those of any other block.

// A Run is the series, or the rows, [From, To) that have the string with a code.
type Run struct{ From, To, Code uint32 }

// extendRuns adds a place that lies after all the runs.
func extendRuns(runs []Run, place, code uint32) []Run {
	if n := len(runs) - 1; n >= 0 && runs[n].To == place && runs[n].Code == code {
		runs[n].To++
		return runs
	}
	return append(runs, Run{place, place + 1, code})
}

// seriesScratch is the part of an encoder that only samples need.
type seriesScratch struct {
	chunkWriter
	chunks      []byte
	list, sizes []uint32
	runs        []Run
}

func (e *encoder) putList(vals []uint32) {
	greatest := uint64(slices.Max(vals))
	e.body = binary.AppendUvarint(e.body, greatest)
	putUints(e, vals, 0, greatest)
}

func (d *decoder) readList(out []uint32, limit int) {
	fillWords(d, out, &d.highs, uint64(d.count(limit)))
}

// putSamples begins a block. Series i has the samples [starts[i], starts[i+1]), whose times rise.
func (e *encoder) putSamples(starts []uint32, s Samples, keys KeyRange) {
	e.rows, e.series, e.keys = s.Len(), len(starts)-1, keys
	least, greatest := boundsOf(s.Times)
	e.putChunks(&entry{name: []byte(TimeField), kind: Time, count: e.rows, scale: millisScale, base: least, span: uint64(greatest - least)},
		starts, func(dst []byte, from, to uint32) []byte { return appendTimes(dst, s.Times[from:to], least) })

	var large numbers
	var specials intern.Table
	column, runs := entry{name: []byte(ValueField), kind: Float, scale: rawScale}, e.scratch.runs[:0]
	least, greatest = math.MaxInt64, math.MinInt64
	for row, v := range s.Values {
		if isSpecial(v) {
			runs = extendRuns(runs, uint32(row), specials.Intern([]byte(specialNames[specialOf(v)])))
		}
		if isFloat(v) {
			column.count, least, greatest = column.count+1, min(least, floatKey(v)), max(greatest, floatKey(v))
		} else if n, whole := wholeNumber(v); whole {
			large.add(uint32(row), n, 0)
		}
	}
	e.putInts(column.name, Int, large.rows, large.vals, 0)
	if column.count > 0 {
		column.base, column.span = least, uint64(greatest-least)
		e.putChunks(&column, starts, func(dst []byte, from, to uint32) []byte { return e.scratch.appendValues(dst, s.Values[from:to]) })
	}
	e.putRuns([]byte(SpecialField), runs, &specials.List)
}

// isFloat reports whether a sample's value belongs in a Float column.
func isFloat(v float64) bool {
	return math.Abs(v) <= maxExact || math.Abs(v) <= math.MaxFloat64 && (v < -(1<<63) || v >= 1<<63)
}

func (e *encoder) putChunks(column *entry, starts []uint32, appendChunk func(dst []byte, from, to uint32) []byte) {
	start, w := len(e.body), &e.scratch
	w.chunks, w.list, w.sizes = w.chunks[:0], resize(w.list, len(starts)-1), resize(w.sizes, len(starts)-1)
	for i, to := range starts[1:] {
		before := len(w.chunks)
		w.chunks = appendChunk(w.chunks, starts[i], to)
		w.list[i], w.sizes[i] = to-starts[i]-1, uint32(len(w.chunks)-before-1)
	}
	e.putList(w.list)
	e.putList(w.sizes)
	e.body = append(e.body, w.chunks...)
	e.endColumn(start, column)
}

// putLabel writes a label's column from runs of series. Codes must be numbered in the order of their first use.
func (e *encoder) putLabel(label string, starts []uint32, runs []Run, entries *intern.List) {
	inRows := resize(e.scratch.runs, len(runs))
	for i, r := range runs {
		inRows[i] = Run{starts[r.From], starts[r.To], r.Code}
	}
	e.scratch.runs = inRows
	e.putRuns([]byte(FieldOfLabel(label)), inRows, entries)
}

// putRuns is putLabel for runs of rows.
func (e *encoder) putRuns(name []byte, runs []Run, entries *intern.List) {
	if len(runs) == 0 {
		return
	}
	start, w := len(e.body), &e.scratch
	column := entry{name: name, kind: String, entries: entries.Len(), textBytes: len(entries.Data)}
	w.list, w.sizes, e.codes = resize(w.list, len(runs)), resize(w.sizes, len(runs)), resize(e.codes, len(runs))
	end := uint32(0)
	for i, r := range runs {
		w.list[i], w.sizes[i], e.codes[i] = r.From-end, r.To-r.From-1, r.Code
		column.count, end = column.count+int(r.To-r.From), r.To
	}
	e.body = binary.AppendUvarint(e.body, uint64(len(runs)-1))
	e.putList(w.list)
	e.putList(w.sizes)
	putUints(e, e.codes, 0, uint64(column.entries-1))
	e.putEntries(&texts{entries: entries}, 0, column.entries)
	e.endColumn(start, &column)
}

// appendSeries writes what follows the layout in the header of a block of samples.
func (o *output) appendSeries(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(o.series))
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, o.keys.From), o.keys.To)
}

func (h *Header) readSeries(c *cursor) {
	h.Series, h.Keys = c.count(h.Rows), KeyRange{c.uint32(), c.uint32()}
	possible := h.Series > 0 && h.Keys.From <= h.Keys.To && !h.Sorted && !h.Clustered() && !h.IsIndexed()
	for i := range h.places {
		switch e := h.entry(i); e.kind {
		case Time:
			possible = possible && e.shift == 0 && e.scale == millisScale && e.base >= 0
		case String:
			possible = possible && e.shift == 0 && e.filterPages == 0 && e.shapeCode == 0 && string(e.name) != ValueField
		case Float:
			possible = possible && e.shift == 0 && e.scale == rawScale && string(e.name) == ValueField
		default:
			possible = possible && e.kind == Int && string(e.name) == ValueField
		}
	}
	if !possible {
		c.fail("impossible series")
	}
}

// chunkList is a column of chunks. Series i has the rows [starts[i], starts[i+1]), and the bytes [offsets[i], offsets[i+1]).
type chunkList struct {
	starts, offsets []uint32
	data            []byte
}

func (l *chunkList) at(i int) []byte { return l.data[l.offsets[i]:l.offsets[i+1]] }

func (d *decoder) readChunks(h *Header) (l chunkList) {
	readEnds := func(limit int) []uint32 {
		ends, sum := allocate[uint32](d.arena, h.Series+1), uint64(0)
		d.readList(ends[1:], limit)
		for i, size := range ends[1:] {
			sum += uint64(size) + 1
			ends[i+1] = uint32(sum)
		}
		ends[0] = 0
		if sum > uint64(limit) {
			d.fail("series do not add up")
		}
		return ends
	}
	l.starts, l.offsets = readEnds(h.Rows), readEnds(len(d.data))
	l.data = d.take(int(l.offsets[h.Series]))
	if int(l.starts[h.Series]) != h.Rows {
		d.fail("series do not add up")
	}
	return l
}

// readRuns reads all of a String column but its dictionary.
func (d *decoder) readRuns(e *entry, rows int) []Run {
	runs := make([]Run, d.count(e.count-1)+1)
	d.work = resize(d.work, 3*len(runs))
	gaps, sizes, codes := d.work[:len(runs)], d.work[len(runs):2*len(runs)], d.work[2*len(runs):]
	d.readList(gaps, rows)
	d.readList(sizes, rows)
	fillWords(d, codes, &d.highs, uint64(e.entries-1))
	end, count := 0, 0
	for i := range runs {
		from := end + int(gaps[i])
		end, count = from+int(sizes[i])+1, count+int(sizes[i])+1
		runs[i] = Run{uint32(from), uint32(end), codes[i]}
	}
	if end > rows || count != e.count {
		d.fail("runs do not add up")
	}
	return runs
}

// readDictionary follows readRuns.
func (d *decoder) readDictionary(c *Column, e *entry) {
	d.newTexts(c, e, e.entries, e.textBytes)
	d.texts(&c.Dict, 0, page{count: e.entries, textBytes: e.textBytes})
}

// readBySeries is decoder.read for the columns of a block of samples that are in forms of their own.
func (d *decoder) readBySeries(c *Column, e *entry, h *Header) {
	c.Rows, c.Count = h.Rows, e.count
	switch e.kind {
	case Time:
		d.readTimeChunks(c, e, h)
	case Float:
		d.readValueChunks(c, e, h)
	default:
		d.readLabel(c, e, h)
	}
}

func (d *decoder) readTimeChunks(c *Column, e *entry, h *Header) {
	l := d.readChunks(h)
	d.newNumbers(c, e)
	var times []int64
	for i := 0; i < h.Series && !d.failed(); i++ {
		in := cursor{data: l.at(i)}
		times = resize(times, int(l.starts[i+1]-l.starts[i]))
		in.readTimes(times, e.base)
		if in.failed() || times[len(times)-1] > e.top() {
			d.fail("impossible times")
			return
		}
		codes := c.Codes.slice(int(l.starts[i]), int(l.starts[i+1]))
		setCodes(codes.U8, times, e.base)
		setCodes(codes.U16, times, e.base)
		setCodes(codes.U32, times, e.base)
		setCodes(codes.U64, times, e.base)
	}
}

func setCodes[T Uint](codes []T, vals []int64, base int64) {
	for i := range codes {
		codes[i] = T(vals[i] - base)
	}
}

func (d *decoder) readValueChunks(c *Column, e *entry, h *Header) {
	l := d.readChunks(h)
	d.newNumbers(c, e)
	var values []float64
	var present []Run
	count := 0
	for i := 0; i < h.Series && !d.failed(); i++ {
		in := cursor{data: l.at(i)}
		values = resize(values, int(l.starts[i+1]-l.starts[i]))
		in.readValues(values)
		if in.failed() {
			d.fail(in.failure)
			return
		}
		for n, v := range values {
			if !isFloat(v) {
				continue
			}
			if key := floatKey(v); count == e.count || key < e.base || key > e.top() {
				d.fail("impossible values")
				return
			}
			c.Floats[count], count = toFloat(floatKey(v), rawScale), count+1 // which makes 0 of -0
			if e.count < h.Rows {
				present = extendRuns(present, l.starts[i]+uint32(n), 0)
			}
		}
	}
	if count != e.count {
		d.fail("values missing")
		return
	}
	c.Present = d.presenceOf(c, present)
}

func (d *decoder) readLabel(c *Column, e *entry, h *Header) {
	runs := d.readRuns(e, h.Rows)
	if d.failed() {
		return
	}
	d.readDictionary(c, e)
	c.Present = d.presenceOf(c, runs)
	for i := 0; c.Direct && i < e.count; i++ {
		if len(runs) != e.count || int(runs[i].Code) != i {
			d.fail("strings out of order")
			return
		}
	}
	fillRuns(c.Codes.U8, runs)
	fillRuns(c.Codes.U16, runs)
	fillRuns(c.Codes.U32, runs)
}

func fillRuns[T Uint](codes []T, runs []Run) {
	for i := 0; len(codes) > 0; i++ {
		n := runs[i].To - runs[i].From
		fill(codes[:n], T(runs[i].Code))
		codes = codes[n:]
	}
}

// presenceOf takes runs of rows that add up to the column's count.
func (d *decoder) presenceOf(c *Column, runs []Run) *Presence {
	p := d.newPresence(c, c.Count, c.Rows)
	if p == nil {
		return nil
	}
	clear(p.Bits)
	listed := p.List[:0]
	for _, r := range runs {
		for row := r.From; row < r.To; {
			if p.Bits == nil {
				listed, row = append(listed, row), row+1
				continue
			}
			n := min(r.To-row, 64-row%64)
			p.Bits[row/64] |= lowBits(int(n)) << (row % 64)
			row += n
		}
	}
	if p.Bits != nil {
		p.ranks[len(p.Bits)] = uint32(countBefore(p.ranks[:len(p.Bits)], p.Bits))
	}
	return p
}
