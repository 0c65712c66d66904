package block

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// maxPooledBytes keeps one huge block from leaving its scratch space behind.
const maxPooledBytes = 32 << 20

// output is a block being written, one column after another in header order.
type output struct {
	rows, columns, fields int
	sorted                bool
	lastName              []byte
	directory, body       []byte
	err                   error
}

// encoder writes to an output. The rest of it is scratch space.
type encoder struct {
	output
	effort Effort

	vals, deltas   []int64
	codes, lengths []uint32
	plane, text    []byte
	huffman        huff0.Scratch
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

func newEncoder(effort Effort) *encoder {
	e := encoders.Get().(*encoder)
	e.output, e.effort = output{directory: e.directory[:0], body: e.body[:0]}, effort
	return e
}

func (e *encoder) release() {
	e.lastName = nil
	if cap(e.body)+cap(e.text)+8*cap(e.vals) <= 2*maxPooledBytes {
		encoders.Put(e)
	}
}

// extend adds n bytes of any contents to the body.
func (o *output) extend(n int) []byte {
	start := len(o.body)
	o.body = slices.Grow(o.body, n)[:start+n]
	return o.body[start:]
}

// endColumn enters the column whose bytes began at start.
func (o *output) endColumn(start int, column *entry) {
	if short := column.minLength() - (len(o.body) - start); short > 0 {
		clear(o.extend(short))
	}
	column.length, column.checksum = len(o.body)-start, checksum(o.body[start:])
	o.directory = column.append(o.directory)
	if o.columns > 0 && string(column.name) != string(o.lastName) {
		o.fields++
	}
	o.columns, o.lastName = o.columns+1, column.name
	switch {
	case column.textBytes > MaxTextBytes:
		o.err = tooLarge("field %q has more than %d bytes of text", column.name, MaxTextBytes)
	case o.fields > MaxFields:
		o.err = tooLarge("more than %d fields", MaxFields)
	case !column.valid(o.rows):
		o.err = damaged("field %q was given an impossible value", column.name)
	}
}

func (o *output) finish() ([]byte, error) {
	if o.err != nil {
		return nil, o.err
	}
	size := PrefixBytes + 1 + binary.MaxVarintLen32 + len(o.directory) + len(o.body)
	if size > MaxBytes {
		return nil, tooLarge("more than %d bytes", MaxBytes)
	}
	b := make([]byte, PrefixBytes+1, size)
	copy(b, magic)
	b[3] = version
	if o.sorted {
		b[PrefixBytes] = 1
	}
	b = append(binary.AppendUvarint(b, uint64(o.columns)), o.directory...)
	binary.LittleEndian.PutUint32(b[8:], uint32(len(b)))
	binary.LittleEndian.PutUint32(b[12:], uint32(o.rows))
	binary.LittleEndian.PutUint32(b[4:], checksum(b[8:]))
	return append(b, o.body...), nil
}

// decoder reads one column. Apart from the cursor it is scratch space.
type decoder struct {
	cursor
	// arena, if set, is where the column's memory comes from.
	arena   *arena
	plane   []byte
	wide    []uint64
	huffman huff0.Scratch
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// Decode verifies and decodes column i, given exactly the range that Info names.
func (h *Header) Decode(i int, data []byte) (*Column, error) {
	e := h.entry(i)
	return h.decode(&e, data, nil)
}

func (h *Header) decode(e *entry, data []byte, a *arena) (*Column, error) {
	if len(data) != e.length || checksum(data) != e.checksum {
		return nil, damaged("column %q fails its checksum", e.name)
	}
	d := decoders.Get().(*decoder)
	d.cursor, d.arena = cursor{data: data}, a
	c := &Column{Kind: e.kind, Rows: h.Rows, Count: e.count, Step: 1}
	c.Present = d.presence(e.count, h.Rows)
	if e.kind == String {
		d.texts(c, e)
	} else {
		d.numbers(c, e)
	}
	if e.kind == Time && h.Sorted && !c.Codes.ascend() {
		d.fail("not sorted")
	}
	if d.at != len(data) && len(data) != e.minLength() {
		d.fail("bytes left over")
	}
	if d.failed() {
		return nil, damaged("column %q: %s", e.name, d.failure)
	}
	if d.data, d.arena = nil, nil; cap(d.plane)+8*cap(d.wide) <= maxPooledBytes {
		decoders.Put(d)
	}
	return c, nil
}

func (u *Uints) ascend() bool {
	return ascends(u.U8) && ascends(u.U16) && ascends(u.U32) && ascends(u.U64)
}
