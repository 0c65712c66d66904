package block

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/internal/intern"
)

// The forms of a column's strings.
const (
	textRaw = iota
	textS2
	textZstd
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

// These options are constants that the library accepts, so it returns no error.
var (
	zstdWriters = sync.Pool{New: func() any {
		w, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20), zstd.WithAllLitEntropyCompression(true))
		return w
	}}
	zstdReader = sync.OnceValue(func() *zstd.Decoder {
		r, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderMaxMemory(2*MaxTextBytes))
		return r
	})
)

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
	e.putPresence(rows, len(rows))
	if n < len(rows) {
		putUints(e, codes, 0, uint64(n-1))
	}
	packed := entries.Data
	if shape.bytes == 0 {
		shape, packed = e.packIDs(entries)
	}
	textBytes := len(entries.Data)
	if shape.bytes != 0 {
		textBytes = n * shape.chars()
		e.putIDs(shape, packed)
	} else {
		e.putPlainTexts(entries)
	}
	column := entry{
		name: name, kind: String, count: len(rows), entries: n, textBytes: textBytes,
		shapeCode: shape.code(), pages: filterPages(e.effort, n, len(rows)),
	}
	if e.endColumn(start, &column); column.pages > 0 {
		e.putFilter(&column, entries, shape, packed)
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
	for i, end := range entries.Ends {
		if int(end) != (i+1)*chars || !shape.pack(e.text[i*shape.bytes:], entries.Data[i*chars:end]) {
			return idShape{}, nil
		}
	}
	return shape, e.text
}

func (e *encoder) putIDs(shape idShape, packed []byte) {
	form, n := byte(idsRaw), len(packed)/shape.bytes
	if e.effort == Small && n >= minCoded && hasPattern(packed, shape.bytes) {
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

func (e *encoder) putPlainTexts(entries *intern.List) {
	form, text := byte(textRaw), entries.Data
	switch {
	case e.effort == Small && len(text) >= minZstdBytes:
		w := zstdWriters.Get().(*zstd.Encoder)
		form, e.text = textZstd, w.EncodeAll(text, e.text[:0])
		zstdWriters.Put(w)
	case len(text) >= minS2Bytes && len(text) <= MaxTextBytes:
		form, e.text = textS2, s2.Encode(resize(e.text, s2.MaxEncodedLen(len(text))), text)
	}
	if form == textRaw || len(e.text) > len(text)-len(text)/8 {
		e.body = append(append(e.body, textRaw), text...)
	} else {
		e.body = binary.AppendUvarint(append(e.body, form), uint64(len(e.text)))
		e.body = append(e.body, e.text...)
	}

	e.lengths = resize(e.lengths, entries.Len())
	lo, hi, start := entries.Ends[0], uint32(0), uint32(0)
	for i, end := range entries.Ends {
		n := end - start
		e.lengths[i], start = n, end
		lo, hi = min(lo, n), max(hi, n)
	}
	e.body = binary.AppendUvarint(e.body, uint64(lo))
	e.body = binary.AppendUvarint(e.body, uint64(hi-lo))
	putUints(e, e.lengths, lo, uint64(hi-lo))
}

func (d *decoder) texts(c *Column, e *entry) {
	if c.Direct = e.entries == e.count; !c.Direct {
		c.MaxCode = uint64(e.entries - 1)
		c.Codes = d.uints(e.count, c.MaxCode)
	}
	form := d.byte()
	if e.shapeCode != 0 {
		c.Dict = d.ids(e, form)
	} else {
		c.Dict = d.plainTexts(e, form)
	}
	if e.entries >= minTagged {
		c.Dict.tags = new(tags)
	}
}

func (d *decoder) plainTexts(e *entry, form byte) Strings {
	data := d.plainText(form, e.textBytes)
	shortest, span := d.count(e.textBytes), d.count(e.textBytes)
	bounds := allocate[uint32](d.arena, e.entries+1)
	fillUints(d, bounds[1:], uint64(span))
	end := 0
	for i := 1; i < len(bounds); i++ {
		end += shortest + int(bounds[i])
		bounds[i] = uint32(end)
	}
	if end != e.textBytes {
		d.fail("lengths do not add up")
	}
	return Strings{data: data, bounds: bounds}
}

func (d *decoder) plainText(form byte, n int) []byte {
	// Spare capacity lets zstd, and a merge's hashing, load whole words.
	text := allocate[byte](d.arena, n+16)[:n]
	switch form {
	case textRaw:
		copy(text, d.take(n))
	case textS2:
		coded := d.take(d.count(n))
		if size, err := s2.DecodedLen(coded); err != nil || size != n {
			d.fail("bad S2 length")
		} else if _, err := s2.Decode(text, coded); err != nil {
			d.fail("bad S2 data")
		}
	case textZstd:
		out, err := zstdReader().DecodeAll(d.take(d.count(n)), text[:0])
		if err != nil || len(out) != n {
			d.fail("bad zstd data")
		}
		return out
	default:
		d.fail("bad text form")
	}
	return text
}

func (d *decoder) ids(e *entry, form byte) Strings {
	shape := shapeOfCode(e.shapeCode)
	shape.prefix = string(d.take(d.count(maxIDPrefix)))
	if form > idsInPlanes || e.entries*shape.chars() != e.textBytes {
		d.fail("ids do not add up")
		return Strings{}
	}
	data := allocate[byte](d.arena, e.entries*shape.bytes)
	if form == idsRaw {
		copy(data, d.take(len(data)))
		return Strings{shape: shape, data: data}
	}
	d.plane = resize(d.plane, e.entries)
	for at := range shape.bytes {
		d.readPlane(d.plane)
		for i, b := range d.plane {
			data[i*shape.bytes+at] = b
		}
	}
	return Strings{shape: shape, data: data}
}
