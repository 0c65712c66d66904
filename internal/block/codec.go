package block

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// maxPooledBytes keeps one huge block from leaving its scratch space behind.
const maxPooledBytes = 32 << 20

// output is a block being written, one column after another: first time, and then each field's in the order of their kinds.
type output struct {
	rows, columns   int
	sorted          bool
	marks           []byte
	directory, body []byte
	// written has where each field begins. They are put in the header's order at the end.
	written      []writtenField
	lastPresence writtenPresence
	tokens       *tokenSet
	err          error
}

type writtenField struct {
	name            []byte
	directory, body Span
}

// encoder writes to an output, which is its own unless it is given another. The rest of it is scratch space.
type encoder struct {
	*output
	own    output
	effort Effort
	// rowsID, unless it is zero, is the same only for columns of an output that are in the same rows.
	rowsID int

	narrow                           integerRoom[uint32]
	wide                             integerRoom[int64]
	vals                             []int64
	patched                          []uint64
	codes, lengths, exceptions, gaps []uint32
	plane, text, table               []byte
	flags                            []byte // all zero
	pageEnds                         []int
	huffman                          huff0.Scratch
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

func newEncoder(effort Effort) *encoder {
	e := encoders.Get().(*encoder)
	e.output, e.effort, e.rowsID = &e.own, effort, 0
	return e
}

func (e *encoder) release() {
	clear(e.own.written)
	e.output, e.own = nil, output{directory: e.own.directory[:0], body: e.own.body[:0], written: e.own.written[:0]}
	if cap(e.own.body)+cap(e.text)+8*cap(e.vals) <= 2*maxPooledBytes {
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
func (e *encoder) endColumn(start int, column *entry) {
	o := e.output
	if short := column.minLength() - (len(o.body) - start); short > 0 {
		clear(o.extend(short))
	}
	column.length = len(o.body) - start
	e.seal(start, column)
	if n := len(o.written); column.kind != Time && (n == 0 || string(column.name) != string(o.written[n-1].name)) {
		o.written = append(o.written, writtenField{column.name, Span{From: len(o.directory)}, Span{From: start}})
	}
	o.columns, o.directory = o.columns+1, column.append(o.directory)
	switch {
	case column.textBytes > MaxTextBytes:
		o.err = tooLarge("field %q has more than %d bytes of text", column.name, MaxTextBytes)
	case len(o.written) > MaxFields:
		o.err = tooLarge("more than %d fields", MaxFields)
	case !column.valid(o.rows):
		o.err = damaged("field %q was given an impossible value", column.name)
	}
}

func (o *output) finish() ([]byte, error) {
	if o.err != nil {
		return nil, o.err
	}
	filterStart := len(o.body)
	o.sortFields()
	wordPages := o.putWordFilter()
	size := PrefixBytes + 1 + 2*binary.MaxVarintLen32 + len(o.directory) + len(o.marks) + len(o.body)
	if size > MaxBytes {
		return nil, tooLarge("more than %d bytes", MaxBytes)
	}
	b := make([]byte, PrefixBytes+1, size-len(o.body))
	copy(b, magic)
	b[3] = version
	if o.sorted {
		b[PrefixBytes] = markShift
	}
	b = binary.AppendUvarint(b, uint64(o.columns))
	pieces := make([][]byte, 1, 2+len(o.written))
	for _, f := range o.written {
		b, pieces = append(b, o.directory[f.directory.From:f.directory.To]...), append(pieces, o.body[f.body.From:f.body.To])
	}
	b = append(b, o.marks...)
	if wordPages > 0 {
		b[3] = versionWithWords
		b = binary.AppendUvarint(b, uint64(wordPages))
	}
	binary.LittleEndian.PutUint32(b[8:], uint32(len(b)))
	binary.LittleEndian.PutUint32(b[12:], uint32(o.rows))
	binary.LittleEndian.PutUint32(b[4:], checksum(b[8:]))
	pieces[0] = b
	return bytes.Join(append(pieces, o.body[filterStart:]), nil), nil // Unlike make, this does not clear what it is about to fill.
}

// sortFields notes where each field ends, and puts them in order after time.
func (o *output) sortFields() {
	directory, body := len(o.directory), len(o.body)
	for i := len(o.written) - 1; i >= 0; i-- {
		f := &o.written[i]
		f.directory.To, f.body.To, directory, body = directory, body, f.directory.From, f.body.From
	}
	slices.SortFunc(o.written, func(a, b writtenField) int { return bytes.Compare(a.name, b.name) })
	o.written = slices.Insert(o.written, 0, writtenField{directory: Span{To: directory}, body: Span{To: body}})
}
