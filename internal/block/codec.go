package block

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/huff0"

	"github.com/lanternwatch/shardlog/internal/base/pool"
)

// maxPooledBytes keeps one huge block from leaving its scratch space behind.
const maxPooledBytes = 32 << 20

// output is a block being written, one column after another: first time, and then each field's in the order of their kinds.
type output struct {
	shape
	columns int
	sorted  bool
	// hasDelimited calls for versionWithLayout.
	hasDelimited bool
	// hasMarks calls for versionWithMarks.
	hasMarks bool
	// series and keys are as in Header, and call for versionOfSamples.
	series int
	keys   KeyRange
	// samples, or the stripes in their place, and runs are as the header has them, and runLists counts the latter's columns.
	samples, runs   []byte
	runLists        int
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
	// inRuns says that the column is sure to ascend in runs.
	inRuns bool

	narrow                           integerScratch[uint32]
	wide                             integerScratch[int64]
	vals                             []int64
	patched                          []uint64
	codes, lengths, exceptions, gaps []uint32
	plane, text, table               []byte
	flags                            []byte // all zero
	pageEnds                         []int
	huffman                          huff0.Scratch
	scratch                          seriesScratch
}

var encoders pool.Of[encoder]

func newEncoder(effort Effort) *encoder {
	e := encoders.Get()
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
	o.hasMarks = o.hasMarks || isMarkName(column.name)
	fields := len(o.written)
	if o.hasMarks {
		fields--
	}
	switch {
	case column.textBytes > MaxTextBytes:
		o.err = tooLarge("field %q has more than %d bytes of text", column.name, MaxTextBytes)
	case fields > MaxFields:
		o.err = tooLarge("more than %d fields", MaxFields)
	case !column.valid(o.rows):
		o.err = damaged("field %q was given an impossible value", column.name)
	}
}

// finish returns the bytes of the encoder's output.
func (e *encoder) finish() ([]byte, error) {
	o := e.output
	if o.err != nil {
		return nil, o.err
	}
	filterStart := len(o.body)
	o.sortFields()
	tail, isLaidOut := o.samples, false
	if index := e.putWordIndex(); index != nil || o.stripes != nil || o.bucket.Field != "" || o.hasDelimited || o.hasMarks || o.series > 0 {
		tail, isLaidOut = o.layout(index), true
	}
	if o.series > 0 {
		tail = o.appendSeries(tail)
	}
	size := PrefixBytes + 1 + binary.MaxVarintLen32 + len(o.directory) + len(tail) + len(o.body)
	if size > MaxBytes {
		return nil, tooLarge("more than %d bytes", MaxBytes)
	}
	b := make([]byte, PrefixBytes+1, size-len(o.body))
	copy(b, magic)
	b[3] = version
	if o.sorted {
		b[PrefixBytes] = sampleShift
	}
	b = binary.AppendUvarint(b, uint64(o.columns))
	parts := make([][]byte, 1, 2+len(o.written))
	for _, f := range o.written {
		b, parts = append(b, o.directory[f.directory.From:f.directory.To]...), append(parts, o.body[f.body.From:f.body.To])
	}
	b = append(b, tail...)
	if o.hasMarks {
		b[3] = versionWithMarks
	} else if o.series > 0 {
		b[3] = versionOfSamples
	} else if isLaidOut {
		b[3] = versionWithLayout
	}
	binary.LittleEndian.PutUint32(b[8:], uint32(len(b)))
	binary.LittleEndian.PutUint32(b[12:], uint32(o.rows))
	binary.LittleEndian.PutUint32(b[4:], checksum(b[8:]))
	parts[0] = b
	return bytes.Join(append(parts, o.body[filterStart:]), nil), nil // Unlike make, this does not clear what it is about to fill.
}

// layout returns all that follows the entries in a header of versionWithLayout.
func (o *output) layout(wordIndex []byte) (b []byte) {
	b = o.samples
	if o.stripes == nil {
		b = append(b, 0)
	}
	b = o.bucket.append(append(binary.AppendUvarint(b, uint64(o.runLists)), o.runs...))
	if wordIndex == nil {
		return append(b, 0)
	}
	return append(b, wordIndex...)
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
