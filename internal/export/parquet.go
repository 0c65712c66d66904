package export

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"maps"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/pressure"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A column is written this many rows at a time, or this many bytes of text.
const batchRows, batchBytes = 1024, 256 << 10

// Each column keeps a page's buffer.
const allPagesBytes, minPageBytes, maxPageBytes = 32 << 20, 1 << 10, 256 << 10

// pageChunkBytes is the least that a column's finished pages take.
const pageChunkBytes = 512

// footerBytes is about what the library keeps of the pages and column chunks that it has written.
// A row takes at least a byte of each column's page, even where it has no value.
func footerBytes(rows int64, columns, pageBytes int, rowGroups int64) int64 {
	const bytesPerPage, bytesPerChunk = 300, 1000
	return int64(columns) * (rows/int64(pageBytes)*bytesPerPage + rowGroups*bytesPerChunk)
}

type columnType uint8

const (
	timeColumn columnType = iota
	booleanColumn
	integerColumn
	floatColumn
	stringColumn
	jsonColumn
)

// columnType picks the plainest type that holds every value exactly.
func (t fieldTypes) columnType() columnType {
	switch t {
	case fieldTypes{booleans: true}:
		return booleanColumn
	case fieldTypes{strings: true}:
		return stringColumn
	case fieldTypes{integers: true}, fieldTypes{integers: true, wideIntegers: true}:
		return integerColumn
	case fieldTypes{floats: true}, fieldTypes{floats: true, integers: true}:
		return floatColumn
	}
	return jsonColumn
}

type column struct {
	name string
	typ  columnType
}

func (c column) node() parquet.Node {
	switch c.typ {
	case timeColumn:
		return parquet.Timestamp(parquet.Nanosecond)
	case booleanColumn:
		return parquet.Optional(parquet.Leaf(parquet.BooleanType))
	case integerColumn:
		return parquet.Optional(parquet.Leaf(parquet.Int64Type))
	case floatColumn:
		return parquet.Optional(parquet.Leaf(parquet.DoubleType))
	}
	// Plain, since not every reader has the library's default for strings.
	return parquet.Optional(parquet.Encoded(parquet.String(), &parquet.Plain))
}

// convert returns value i of one of the field's columns in a block.
func (c column) convert(from *block.Column, i int) parquet.Value {
	v := valueAt(from, i)
	switch c.typ {
	case booleanColumn:
		return parquet.BooleanValue(v.Bool())
	case floatColumn:
		return parquet.DoubleValue(v.Float())
	case stringColumn:
		return parquet.ByteArrayValue([]byte(v.Str()))
	case jsonColumn:
		return parquet.ByteArrayValue(value.AppendJSON(nil, v))
	}
	return parquet.Int64Value(v.Int())
}

func valueAt(from *block.Column, i int) value.Value {
	switch from.Kind {
	case block.Bool:
		return value.Bool(from.Bool(i))
	case block.Float:
		return value.Float(from.Float(i))
	case block.String:
		return value.String(from.Text(i))
	}
	return value.Int(from.Int(i))
}

// timeFirst is a schema whose fields are in the order of SELECT *. A plain group's are by name.
type timeFirst struct{ parquet.Group }

func (g timeFirst) Fields() []parquet.Field {
	fields := g.Group.Fields()
	i := slices.IndexFunc(fields, func(f parquet.Field) bool { return f.Name() == block.TimeField })
	return slices.Concat(fields[i:i+1], fields[:i], fields[i+1:])
}

// parquetFile writes a column at a time, so only one is ever decoded. The library holds a row
// group's compressed pages until the group ends.
type parquetFile struct {
	writer  *parquet.GenericWriter[any]
	columns []column
	// group is where the next row group is encoded, or nil. Its pages are in pages.
	group *parquet.ConcurrentRowGroupWriter
	pages *pageBuffers
}

// pageBuffers counts what the library writes to its buffers. A value that
// is stored once in a block is spelled out for every row, so nothing else bounds that.
type pageBuffers struct {
	parquet.BufferPool
	uncharged int64
}

type countedBuffer struct {
	io.ReadWriteSeeker
	of *pageBuffers
}

func (p *pageBuffers) GetBuffer() io.ReadWriteSeeker {
	p.uncharged += pageChunkBytes
	return &countedBuffer{p.BufferPool.GetBuffer(), p}
}

func (p *pageBuffers) PutBuffer(b io.ReadWriteSeeker) {
	p.BufferPool.PutBuffer(b.(*countedBuffer).ReadWriteSeeker)
}

func (b *countedBuffer) Write(data []byte) (int, error) {
	b.of.uncharged += int64(len(data))
	return b.ReadWriteSeeker.Write(data)
}

func (p *pageBuffers) charge(memory *budget.Account) error {
	bytes := p.uncharged
	p.uncharged = 0
	return memory.Grow(bytes)
}

// limitedWriter fails once its context has ended.
type limitedWriter struct {
	ctx context.Context
	to  io.Writer
}

func (w limitedWriter) Write(p []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.to.Write(p)
}

func newParquetFile(to io.Writer, fields map[string]*fieldTypes, pageBytes int) *parquetFile {
	f := &parquetFile{columns: []column{{block.TimeField, timeColumn}}, pages: &pageBuffers{BufferPool: parquet.NewChunkBufferPool(pageChunkBytes)}}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		f.columns = append(f.columns, column{name, fields[name].columnType()})
	}
	group := parquet.Group{}
	for _, c := range f.columns {
		group[c.name] = c.node()
	}
	f.writer = parquet.NewGenericWriter[any](to, parquet.NewSchema("event", timeFirst{group}),
		parquet.Compression(&parquet.Snappy), parquet.PageBufferSize(pageBytes), parquet.ColumnPageBuffers(f.pages))
	return f
}

// encodeGroup makes a row group in memory, which must then be committed or discarded. It also returns
// what the footer will keep of it beyond footerBytes: each column's least and greatest string.
func (f *parquetFile) encodeGroup(ctx context.Context, blocks []*openBlock, memory *budget.Account) (boundsBytes int64, err error) {
	if f.group == nil {
		f.group = f.writer.BeginRowGroup()
	}
	for i, to := range f.group.ColumnWriters() {
		w := columnWriter{ctx: ctx, to: to, column: f.columns[i], index: i, pages: f.pages, memory: memory}
		for _, b := range blocks {
			if err := w.writeBlock(b); err != nil {
				return 0, err
			}
		}
		if err := cmp.Or(w.flush(), to.Flush(), f.pages.charge(memory)); err != nil {
			return 0, err
		}
		boundsBytes += 2 * int64(w.longest)
	}
	return boundsBytes, nil
}

func (f *parquetFile) discardGroup() { f.group, f.pages.uncharged = nil, 0 }

func (f *parquetFile) commitGroup() error {
	_, err := f.group.Commit()
	return err
}

// columnWriter writes one field of a row group.
type columnWriter struct {
	ctx    context.Context
	to     *parquet.ColumnWriter
	column column
	index  int
	pages  *pageBuffers
	memory *budget.Account

	// values are yet to be written, and have textBytes of text.
	values    []parquet.Value
	textBytes int
	longest   int
}

func (w *columnWriter) writeBlock(b *openBlock) error {
	present := 1 // the definition level of a row that has a value
	if w.column.typ == timeColumn {
		present = 0
	}
	decoded := w.memory.Part()
	defer decoded.Close()
	// A block has a column for each type that the field has in it.
	var columns []*block.Column
	for i, end := b.Find(w.column.name); i < end; i++ {
		column, _, err := decode(b.Block, i, decoded)
		if err != nil {
			return err
		}
		columns = append(columns, column)
	}
	for row := range b.rows() {
		v := parquet.NullValue().Level(0, 0, w.index)
		for _, column := range columns {
			if i, ok := column.Index(row); ok {
				v = w.column.convert(column, i).Level(0, present, w.index)
			}
		}
		if v.Kind() == parquet.ByteArray {
			w.textBytes += len(v.ByteArray())
			w.longest = max(w.longest, len(v.ByteArray()))
		}
		w.values = append(w.values, v)
		if len(w.values) < batchRows && w.textBytes < batchBytes {
			continue
		}
		if err := w.flush(); err != nil {
			return err
		}
	}
	return nil
}

func (w *columnWriter) flush() error {
	// The text was copied from its column, and is about to be copied into a page.
	pressure.FreeCapacity(2 * int64(w.textBytes))
	_, err := w.to.WriteRowValues(w.values)
	w.values, w.textBytes = w.values[:0], 0
	return cmp.Or(err, w.pages.charge(w.memory), sql.Pause(w.ctx))
}

// finish writes the footer, with each of the metadata as JSON.
func (f *parquetFile) finish(metadata map[string]any) error {
	asJSON := []string{}
	for _, c := range f.columns {
		if c.typ == jsonColumn {
			asJSON = append(asJSON, c.name)
		}
	}
	metadata["shardlog.json_columns"] = asJSON
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		text, err := json.Marshal(metadata[key])
		if err != nil {
			return err
		}
		f.writer.SetKeyValueMetadata(key, string(text))
	}
	return f.writer.Close()
}
