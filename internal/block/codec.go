package block

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"

	"github.com/lanternwatch/shardlog/internal/base/words"
)

// maxPooledBytes keeps one huge block from leaving its scratch space behind.
const maxPooledBytes = 32 << 20

// output is a block being written, one column after another in header order.
type output struct {
	rows, columns, fields int
	sorted                bool
	marks                 []byte
	lastName              []byte
	directory, body       []byte
	tokens                tokenList
	err                   error
}

// encoder writes to an output. The rest of it is scratch space.
type encoder struct {
	output
	effort Effort

	vals, deltas, lows, highs []int64
	codes, lengths, patched   []uint32
	plane, text, table        []byte
	pageEnds                  []int
	huffman                   huff0.Scratch
	token                     [words.MaxTokenBytes]byte
	recent                    [recentTokens]uint64 // hashes of tokens, by their low bits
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
func (e *encoder) endColumn(start int, column *entry) {
	o := &e.output
	if short := column.minLength() - (len(o.body) - start); short > 0 {
		clear(o.extend(short))
	}
	column.length = len(o.body) - start
	e.seal(start, column)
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
	b = append(binary.AppendUvarint(b, uint64(o.columns)), o.directory...)
	b = append(b, o.marks...)
	if wordPages > 0 {
		b[3] = versionWithWords
		b = binary.AppendUvarint(b, uint64(wordPages))
	}
	binary.LittleEndian.PutUint32(b[8:], uint32(len(b)))
	binary.LittleEndian.PutUint32(b[12:], uint32(o.rows))
	binary.LittleEndian.PutUint32(b[4:], checksum(b[8:]))
	return append(b, o.body...), nil // Unlike make, this does not clear what it is about to fill.
}
