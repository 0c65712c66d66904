package block

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// The forms of a column's strings.
const (
	textRaw = iota
	textS2
	textZstd
	// A prefix that all have, and the rest of each in a plane.
	textTails
)

// The forms of its packed ids.
const (
	idsRaw = iota
	idsInPlanes
)

// Below these sizes, starting a compressor costs more than it saves.
const (
	minS2Bytes   = 256
	minZstdBytes = 1024
)

// spareText follows decoded strings, so that zstd, tails and a merge's hashing can move whole words.
const spareText = 2 * moveBytes

// These options are constants that the library accepts, so it returns no error.
var (
	quickWriters, thoroughWriters = zstdWriters(zstd.SpeedFastest), zstdWriters(zstd.SpeedBetterCompression)
	// A shared reader would take its tables in turn, so that none was ever in the processor's cache.
	zstdReaders = sync.Pool{New: func() any {
		r, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderMaxMemory(2*MaxTextBytes))
		return r
	}}
)

func zstdWriters(level zstd.EncoderLevel) *sync.Pool {
	return &sync.Pool{New: func() any {
		// Given before the window, the fastest level would halve zstd's blocks, and so have twice the tables to build.
		w, _ := zstd.NewWriter(nil, zstd.WithWindowSize(1<<20), zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
		return w
	}}
}

// putTexts writes a String column. If there are as many entries as rows, they
// are the values in order; otherwise they are distinct and codes picks from
// them. A shape says that the entries are packed already, and their ends
// are not needed.
func (e *encoder) putTexts(name []byte, rows, codes []uint32, entries *intern.List, shape idShape) {
	if len(rows) == 0 {
		return
	}
	start, n := len(e.body), entries.Len()
	if shape.bytes != 0 {
		n = len(entries.Data) / shape.bytes
	}
	t := texts{entries: entries, shape: shape, packed: entries.Data}
	if shape.bytes == 0 {
		t.shape, t.packed = e.packIDs(entries)
	}
	column := entry{
		name: name, kind: String, count: len(rows), entries: n, textBytes: len(entries.Data),
		shapeCode: t.shape.code(),
	}
	isField := !isMarkName(name) // no query searches the marks
	if isField {
		column.filterPages = filterPages(e.effort, n, len(rows))
	}
	stored, target := len(entries.Data)+n, textPageFactor*pageBytes
	if t.shape.bytes != 0 {
		stored, column.textBytes = len(t.packed), n*t.shape.chars()
		t.inPlanes = e.effort == Small && n >= minCoded && hasPattern(t.packed, t.shape.bytes)
	}
	if column.direct() {
		column.shift = e.widenForProse(&t, e.rowShift(n, stored, 0, target))
		e.putRows(&column, rows, &t, func(from, to int) { e.putEntries(&t, from, to) })
	} else {
		column.shift = e.rowShift(len(rows), codeBytes(len(rows), uint64(n-1)), stored, pageBytes)
		e.putRows(&column, rows, nil, func(from, to int) { putUints(e, codes[from:to], 0, uint64(n-1)) })
		e.putDictionary(&column, &t, e.widenForProse(&t, shiftFor(n, stored, target)))
	}
	e.endColumn(start, &column)
	if column.filterPages > 0 {
		e.putFilter(&column, entries, t.shape, t.packed)
	}
	if !isField {
		return
	}
	if !column.direct() {
		e.listRuns(&column, rows, codes, entries, &t)
	}
	e.addTokens(&column, rows, entries, &t)
}

// widenForProse gives a page of long strings that are kept about a thousand of them, if that makes it at most
// eight times larger. A message mostly repeats one of its own kind, and a page of a few dozen would seldom have one.
func (e *encoder) widenForProse(t *texts, shift uint8) uint8 {
	const longBytes, wantedShift, mostGrowth = 64, 10, 3
	if shift == 0 || e.effort != Small || t.shape.bytes != 0 || len(t.entries.Data) < longBytes*t.entries.Len() {
		return shift
	}
	return max(shift, min(shift+mostGrowth, wantedShift))
}

// texts is the entries of a column that is being written.
type texts struct {
	entries *intern.List
	// packed has them instead, if there is a shape.
	shape    idShape
	packed   []byte
	inPlanes bool
	// repetitive says that the last page shrank thoroughRatio times.
	repetitive bool
}

// start is where entry i begins, spelled out. i may be one past the last.
func (t *texts) start(i int) int {
	if t.shape.bytes != 0 || i == 0 {
		return i * t.shape.chars()
	}
	return int(t.entries.Ends[i-1])
}

func (e *encoder) putDictionary(column *entry, t *texts, shift uint8) {
	if column.shift == 0 {
		e.putEntries(t, 0, column.entries)
		return
	}
	column.dictShift = shift
	for from := 0; from < column.entries; from += 1 << shift {
		to := min(from+1<<shift, column.entries)
		e.body = binary.AppendUvarint(e.body, uint64(t.start(to)-t.start(from)))
		e.putEntries(t, from, to)
		e.pageEnds = append(e.pageEnds, len(e.body))
	}
}

func (e *encoder) putEntries(t *texts, from, to int) {
	if t.shape.bytes != 0 {
		e.putIDs(t.shape, t.packed[from*t.shape.bytes:to*t.shape.bytes], t.inPlanes)
		return
	}
	e.lengths = resize(e.lengths, to-from)
	lo, hi, start := ^uint32(0), uint32(0), uint32(t.start(from))
	for i, end := range t.entries.Ends[from:to] {
		n := end - start
		e.lengths[i], start = n, end
		lo, hi = min(lo, n), max(hi, n)
	}
	if lo < hi && e.putDelimited(t, t.entries.Data[t.start(from):t.start(to)], e.lengths) {
		return
	}
	e.body = binary.AppendUvarint(e.body, uint64(lo))
	e.body = binary.AppendUvarint(e.body, uint64(hi-lo))
	putUints(e, e.lengths, lo, uint64(hi-lo))
	if text := t.entries.Data[t.start(from):t.start(to)]; len(text) < minS2Bytes || !e.putTails(text, e.lengths, int(lo)) {
		e.putText(text)
	}
}

// packIDs returns the zero shape unless all the entries have the first one's.
func (e *encoder) packIDs(entries *intern.List) (idShape, []byte) {
	shape := shapeOf(entries.At(0))
	chars := shape.chars()
	if shape.bytes == 0 || len(entries.Data) != entries.Len()*chars {
		return idShape{}, nil
	}
	e.text = resize(e.text, entries.Len()*shape.bytes)
	plainHex := shape.prefix == "" && !shape.uuid
	for i, end := range entries.Ends {
		if int(end) != (i+1)*chars || !plainHex && !shape.pack(e.text[i*shape.bytes:], entries.Data[i*chars:end]) {
			return idShape{}, nil
		}
	}
	if plainHex && !packDigits(e.text, entries.Data) { // all of them at once
		return idShape{}, nil
	}
	return shape, e.text
}

func (e *encoder) putIDs(shape idShape, packed []byte, inPlanes bool) {
	form, n := byte(idsRaw), len(packed)/shape.bytes
	if inPlanes {
		form = idsInPlanes
	}
	e.body = append(e.body, form, byte(len(shape.prefix)))
	e.body = append(e.body, shape.prefix...)
	if form == idsRaw {
		e.body = append(e.body, packed...)
		return
	}
	e.plane = resize(e.plane, n)
	plane := e.plane
	for at := range shape.bytes {
		for i := range plane {
			plane[i] = packed[i*shape.bytes+at]
		}
		e.putPlane(plane, e.effort)
	}
}

// hasPattern samples ids for a clock or a counter, which planes would shrink.
// Random ids are left as they are, where they are quickest to read and search.
func hasPattern(packed []byte, width int) bool {
	stride, spareBits := len(packed)/width/minCoded*width, 0
	for at := range width {
		var seen [4]uint64
		for i := range minCoded {
			b := packed[i*stride+at]
			seen[b>>6] |= 1 << (b & 63)
		}
		distinct := 0
		for _, word := range seen {
			distinct += bits.OnesCount64(word)
		}
		spareBits += 8 - bits.Len(uint(distinct-1))
	}
	return spareBits >= width
}

func compress(writers *sync.Pool, dst, text []byte) []byte {
	w := writers.Get().(*zstd.Encoder)
	defer writers.Put(w)
	return w.EncodeAll(text, dst)
}

func (e *encoder) putText(text []byte) {
	form := byte(textRaw)
	switch {
	case e.effort == Small && len(text) >= minZstdBytes:
		form, e.text = textZstd, compress(quickWriters, e.text[:0], text)
	case len(text) >= minS2Bytes && len(text) <= MaxTextBytes:
		form, e.text = textS2, s2.Encode(resize(e.text, s2.MaxEncodedLen(len(text))), text)
	}
	if form == textRaw || len(e.text) > len(text)-len(text)/8 {
		e.body = append(append(e.body, textRaw), text...)
	} else {
		e.body = binary.AppendUvarint(append(e.body, form), uint64(len(e.text)))
		e.body = append(e.body, e.text...)
	}
}

// newTexts makes room for c's codes, and for so many strings.
func (d *decoder) newTexts(c *Column, e *entry, entries, textBytes int) {
	if !c.Direct {
		c.MaxCode = uint64(e.entries - 1)
		c.Codes = newUints(d.arena, c.Count, c.MaxCode)
	}
	if entries >= minTagged && d.arena == nil {
		c.Dict.tags = new(tags)
	}
	c.Dict.shape = shapeOfCode(e.shapeCode)
	if c.Dict.Packed() {
		if entries*c.Dict.shape.chars() > textBytes {
			d.fail("ids do not add up")
			entries = 0
		}
		c.Dict.data = allocate[byte](d.arena, entries*c.Dict.shape.bytes)
		return
	}
	spare := 0
	for _, p := range d.pages {
		spare = max(spare, spareForDelimiters(p))
	}
	c.Dict.data = d.arena.allocateText(textBytes, spare)
	c.Dict.bounds = allocate[uint32](d.arena, entries+1)
	c.Dict.bounds[0] = 0
}

// texts reads a page's strings, the first of which is number first in s.
func (d *decoder) texts(s *Strings, first int, in page) {
	if s.Packed() {
		d.ids(s, first, in)
		return
	}
	shortest, span := d.count(in.textBytes), d.count(in.textBytes)
	bounds := s.bounds[first:][:in.count+1]
	if shortest == 0 && span == 0 && in.textBytes > 0 {
		d.readDelimited(s.data, bounds, in.textBytes)
		return
	}
	fillWords(d, bounds[1:], &d.highs, uint64(span))
	start := int(bounds[0])
	end := start
	for i := 1; i < len(bounds); i++ {
		end += shortest + int(bounds[i])
		bounds[i] = uint32(end)
	}
	if end-start != in.textBytes || d.failed() {
		d.fail("lengths do not add up")
		return
	}
	switch text := s.data[start : end : end+spareText]; d.byte() {
	case textRaw:
		copy(text, d.take(len(text)))
	case textS2:
		coded := d.take(d.count(len(text)))
		if size, err := s2.DecodedLen(coded); err != nil || size != len(text) {
			d.fail("bad S2 length")
		} else if _, err := s2.Decode(text, coded); err != nil {
			d.fail("bad S2 data")
		}
	case textZstd:
		d.decompress(text, d.take(d.count(len(text))))
	case textTails:
		d.readTails(text, bounds, shortest, shortest+span)
	default:
		d.fail("bad text form")
	}
}

// decompress fills text from a zstd frame. It may overwrite the rest of its capacity.
func (d *decoder) decompress(text, frame []byte) {
	r := zstdReaders.Get().(*zstd.Decoder)
	defer zstdReaders.Put(r)
	if out, err := r.DecodeAll(frame, text[:0]); err != nil || len(out) != len(text) {
		d.fail("bad zstd data")
	} else {
		copy(text, out) // Nothing moves, unless the library found other room.
	}
}

func (d *decoder) ids(s *Strings, first int, in page) {
	form, prefix, width := d.byte(), d.take(d.count(maxIDPrefix)), s.shape.bytes
	if first == 0 {
		s.shape.prefix = string(prefix)
	}
	if form > idsInPlanes || string(prefix) != s.shape.prefix || in.count*s.shape.chars() != in.textBytes {
		d.fail("ids do not add up")
		return
	}
	data := s.data[first*width:][:in.count*width]
	if form == idsRaw {
		copy(data, d.take(len(data)))
		return
	}
	d.plane = resize(d.plane, in.count)
	for at := range width {
		d.readPlane(d.plane)
		for i, b := range d.plane {
			data[i*width+at] = b
		}
	}
}
