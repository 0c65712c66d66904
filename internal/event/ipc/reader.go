// Package ipc reads Arrow IPC streams from untrusted senders, in place.
//
// It exists because the usual library allocates and recurses as a schema tells
// it to, and running out of memory or stack cannot be recovered from. Here no
// allocation rests on a claimed size alone, and every other lie ends in an index
// out of range. So callers recover, and ask Malformed whether that was it.
package ipc

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

var outOfRange = new(int)

// Malformed reports whether a recovered value came from reading a bad stream.
func Malformed(recovered any) bool {
	_, ok := recovered.(runtime.Error)
	return ok || recovered == outOfRange
}

// Budget is asked before the reader does what a sender could make costly. Its
// errors are passed on.
type Budget interface {
	// Decompress comes before a buffer of so many bytes is allocated.
	Decompress(bytes int) error
	// Hold comes before so many bytes of bookkeeping are.
	Hold(bytes int) error
}

// Reader reads one stream.
type Reader struct {
	data []byte
	// stream, if set, is read in place of data.
	stream io.Reader
	// file, if set, has blocks, each of which is the stream for one message.
	file   *io.SectionReader
	blocks []io.Reader
	budget Budget
	// metadata counts the pairs in the columns' metadata.
	metadata int

	schema       *Column
	columns      int
	dictionaries map[int64]*dictionary
}

// NewReader keeps data, and so do the arrays that it returns.
func NewReader(data []byte, budget Budget) *Reader {
	return &Reader{data: cut(data, 0, len(data)), budget: budget, dictionaries: map[int64]*dictionary{}}
}

// NewStreamReader holds one message at a time, apart from dictionaries. It reads nothing past the end marker.
func NewStreamReader(stream io.Reader, budget Budget) *Reader {
	return &Reader{stream: stream, budget: budget, dictionaries: map[int64]*dictionary{}}
}

// Columns is one more than the largest Column.ID.
func (r *Reader) Columns() int { return r.columns }

// The members of the format's MessageHeader union.
const (
	messageSchema = 1 + iota
	messageDictionary
	messageBatch
)

// Next returns the next batch as a Struct, valid until the next call, or io.EOF.
func (r *Reader) Next() (*Array, error) {
	for {
		message, body, err := r.nextMessage()
		if err != nil {
			return nil, err
		}
		switch kind, header := message.int(1, 1, 0), message.table(2); {
		case kind == messageSchema && r.schema == nil:
			err = r.readSchema(header)
		case kind == messageDictionary && r.schema != nil:
			err = r.readDictionary(header, body)
		case kind == messageBatch && r.schema != nil:
			l := r.newLoader(header, body)
			batch := &Array{Column: r.schema, Len: length(header.int(0, 8, 0))}
			l.loadChildren(batch)
			return batch, l.err
		default:
			err = errors.New("a message is out of place")
		}
		if err != nil {
			return nil, err
		}
	}
}

func (r *Reader) readSchema(header table) (err error) {
	if header.int(0, 2, 0) != 0 {
		return errors.New("big-endian streams are not supported")
	}
	r.schema = &Column{Type: Struct}
	r.schema.Children, err = r.readChildren(header, 1, 1)
	return err
}

func (r *Reader) message() (message table, body []byte, err error) {
	const continuation = 0xffffffff
	prefix, err := r.take(4)
	if len(prefix) == 0 {
		return table{}, nil, cmp.Or(err, io.EOF)
	}
	if err == nil && le.Uint32(prefix) == continuation {
		prefix, err = r.take(4)
	}
	if err != nil {
		return table{}, nil, err
	}
	n := int(le.Uint32(prefix))
	if n == 0 {
		if len(r.data) > 0 {
			return table{}, nil, errors.New("there are bytes after the end of the stream")
		}
		return table{}, nil, io.EOF
	}
	header, err := r.take(n)
	if err != nil {
		return table{}, nil, err
	}
	message = rootTable(cut(header, 0, n))
	n = length(message.int(3, 8, 0))
	body, err = r.take(n)
	if err != nil {
		return table{}, nil, err
	}
	return message, cut(body, 0, n), nil
}

// take returns the next n bytes, or as many as there are.
func (r *Reader) take(n int) ([]byte, error) {
	if r.stream != nil {
		b, err := io.ReadAll(io.LimitReader(r.stream, int64(n)))
		return cut(b, 0, len(b)), err
	}
	b := cut(r.data, 0, min(n, len(r.data)))
	r.data = r.data[len(b):]
	return b, nil
}

// length keeps sizes small enough that their sums and products cannot wrap.
func length(n int64) int {
	if n < 0 || n > math.MaxInt32 {
		panic(outOfRange)
	}
	return int(n)
}

func (r *Reader) readDictionary(header table, body []byte) error {
	d := r.dictionaries[header.int(0, 8, 0)]
	if d == nil {
		return errors.New("a dictionary belongs to no column")
	}
	l := r.newLoader(header.table(1), body)
	part := l.load(d.column, false)
	if isDelta := header.int(2, 1, 0) != 0; !isDelta {
		d.parts, d.ends = nil, nil
	}
	end := part.Len
	if len(d.ends) > 0 {
		end += d.ends[len(d.ends)-1]
	}
	d.parts, d.ends = append(d.parts, part), append(d.ends, end)
	return l.err
}

// loader deals out a record batch's nodes and buffers, in the schema's order.
type loader struct {
	budget                           Budget
	body, nodes, buffers, viewCounts []byte
	compression                      table
	err                              error
}

func (r *Reader) newLoader(batch table, body []byte) *loader {
	l := &loader{budget: r.budget, body: body, compression: batch.table(3)}
	l.nodes, _ = batch.vector(1, 16)
	l.buffers, _ = batch.vector(2, 16)
	l.viewCounts, _ = batch.vector(4, 8)
	l.err = r.budget.Hold(12*len(l.nodes) + 3*len(l.buffers))
	return l
}

func next(vector *[]byte) int {
	n := length(int64(le.Uint64(*vector)))
	*vector = (*vector)[8:]
	return n
}

func (l *loader) loadChildren(a *Array) {
	for _, c := range a.Column.Children {
		if l.err == nil {
			a.Children = append(a.Children, l.load(c, c.index != nil))
		}
	}
}

func (l *loader) load(c *Column, indexes bool) *Array {
	a := &Array{Column: c, Len: next(&l.nodes), indexes: indexes}
	nulls := next(&l.nodes)
	if c.Type == Null && !indexes {
		return a
	}
	if validity := l.buffer(); nulls > 0 && l.err == nil {
		a.validity = cut(validity, 0, (a.Len+7)/8)
	}
	if indexes || c.Type != Struct && (c.Type != List || c.width != 0) {
		a.values = l.buffer()
	}
	switch {
	case indexes:
	case c.Type == Text && c.width == 0:
		for range next(&l.viewCounts) {
			a.data = append(a.data, l.buffer())
		}
	case c.Type == Text:
		a.data = [][]byte{l.buffer()}
	case c.Type >= List:
		l.loadChildren(a)
	}
	return a
}

// These options are constants that the library accepts, so it returns no error.
var zstdReader = sync.OnceValue(func() *zstd.Decoder {
	r, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
	return r
})

func (l *loader) buffer() []byte {
	const codecLZ4, notCompressed = 0, -1
	at := next(&l.buffers)
	b := cut(l.body, at, next(&l.buffers))
	if l.compression.buf == nil || len(b) == 0 {
		return b
	}
	size, b := int64(le.Uint64(b)), b[8:]
	if size == notCompressed {
		return b
	}
	if l.err == nil {
		l.err = l.budget.Decompress(length(size))
	}
	if l.err == nil {
		// Buffers may overlap, so even reading one must count.
		l.err = l.budget.Hold(len(b))
	}
	if l.err != nil || size == 0 {
		return nil
	}
	out := make([]byte, size)
	if l.compression.int(0, 1, codecLZ4) == codecLZ4 {
		r := lz4.NewReader(bytes.NewReader(b))
		_, l.err = io.ReadFull(r, out)
		r.Reset(nil) // gives its buffers back
	} else {
		out, l.err = zstdReader().DecodeAll(b, out[:0])
	}
	if l.err != nil || len(out) != int(size) {
		l.err = errors.New("a buffer cannot be decompressed")
		return nil
	}
	return cut(out, 0, len(out))
}
