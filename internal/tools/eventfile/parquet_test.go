package eventfile

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// These tests lay files out page by page, as writers other than parquet-go do.

func encoded(v any) []byte { return must(thrift.Marshal(new(thrift.CompactProtocol), v)) }

// testChunk is a row group of a file with one column.
type testChunk struct {
	codec format.CompressionCodec
	rows  int64
	pages []byte
}

func leafOf(physical format.Type, edits ...func(*format.SchemaElement)) format.SchemaElement {
	leaf := format.SchemaElement{Name: "x", Type: thrift.New(physical), RepetitionType: thrift.New(format.Required)}
	for _, edit := range edits {
		edit(&leaf)
	}
	return leaf
}

func converted(to deprecated.ConvertedType) func(*format.SchemaElement) {
	return func(leaf *format.SchemaElement) { leaf.ConvertedType = thrift.New(to) }
}

func fileOf(leaf format.SchemaElement, chunks ...testChunk) string {
	file := []byte(parquetMagic)
	footer := format.FileMetaData{Schema: []format.SchemaElement{{Name: "root", NumChildren: thrift.New[int32](1)}, leaf}}
	for _, chunk := range chunks {
		column := format.ColumnMetaData{Type: leaf.Type.V, PathInSchema: []string{"x"}, Codec: chunk.codec, NumValues: chunk.rows}
		if chunk.rows > 0 {
			column.DataPageOffset, column.TotalCompressedSize = int64(len(file)), int64(len(chunk.pages))
		} else {
			column.DictionaryPageOffset = int64(len(file)) // as pyarrow leaves it
		}
		footer.RowGroups = append(footer.RowGroups, format.RowGroup{NumRows: chunk.rows, Columns: []format.ColumnChunk{{MetaData: column}}})
		file = append(file, chunk.pages...)
	}
	tail := encoded(&footer)
	return string(binary.LittleEndian.AppendUint32(append(file, tail...), uint32(len(tail)))) + parquetMagic
}

func pageOf(h format.PageHeader, plain, packed []byte) []byte {
	h.UncompressedPageSize, h.CompressedPageSize, h.CRC = int32(len(plain)), int32(len(packed)), int32(crc32.ChecksumIEEE(packed))
	return append(encoded(&h), packed...)
}

func dataHeader(count int32, encoding format.Encoding) format.PageHeader {
	data := format.DataPageHeader{NumValues: count, Encoding: encoding, DefinitionLevelEncoding: format.RLE, RepetitionLevelEncoding: format.RLE}
	return format.PageHeader{Type: format.DataPage, DataPageHeader: thrift.New(data)}
}

func plainChunk(count int32, values []byte) testChunk {
	return testChunk{rows: int64(count), pages: pageOf(dataHeader(count, format.Plain), values, values)}
}

func int32Bytes(numbers ...int32) []byte {
	return must(binary.Append(nil, binary.LittleEndian, numbers))
}

func TestEachRowGroupIsReadByItself(t *testing.T) {
	chunk := func(codec format.CompressionCodec, n int32, pack func([]byte) []byte) testChunk {
		plain := int32Bytes(n, n)
		return testChunk{codec, 2, pageOf(dataHeader(2, format.Plain), plain, pack(plain))}
	}
	with := func(codec format.CompressionCodec) func([]byte) []byte {
		return func(plain []byte) []byte { return must(parquet.LookupCompressionCodec(codec).Encode(nil, plain)) }
	}
	inFrames := func(plain []byte) (frames []byte) {
		for part := range slices.Chunk(plain, 4) {
			block := with(format.Lz4Raw)(part)
			frames = append(must(binary.Append(frames, binary.BigEndian, []int32{4, int32(len(block))})), block...)
		}
		return frames
	}
	leaf, one, empty := leafOf(format.Int32), plainChunk(1, int32Bytes(1)), testChunk{}
	try(t, "in", map[string]sample{
		"empty groups": {content: fileOf(leaf, empty, one, empty, one, empty), events: `{"x":1} {"x":1}`},
		"no rows":      {content: fileOf(leaf, empty)},
		"codecs": {
			content: fileOf(leaf, one, chunk(format.Snappy, 2, with(format.Snappy)), chunk(format.Gzip, 3, with(format.Gzip)), one),
			events:  `{"x":1} {"x":2} {"x":2} {"x":3} {"x":3} {"x":1}`,
		},
		"the older LZ4": {
			content: fileOf(leaf, chunk(format.Lz4, 2, with(format.Lz4Raw)), chunk(format.Lz4, 3, inFrames)),
			events:  `{"x":2} {"x":2} {"x":3} {"x":3}`,
		},
		"zstd that is called LZ4 (PRQ3)": {content: fileOf(leaf, one, chunk(format.Lz4Raw, 2, with(format.Zstd))), refusal: "row 2: the Parquet file is damaged in column x"},
		"LZO":                            {content: fileOf(leaf, testChunk{format.LZO, 1, one.pages}), refusal: "column x: its codec LZO is not supported"},
	})
}

func TestPagesAsOtherWritersLayThemOut(t *testing.T) {
	padding, number, text := make([]byte, 8), leafOf(format.Int32), leafOf(format.ByteArray, converted(deprecated.UTF8))
	entries := int32Bytes(7, 8)
	dictionary := pageOf(format.PageHeader{Type: format.DictionaryPage, DictionaryPageHeader: thrift.New(format.DictionaryPageHeader{NumValues: 2})}, entries, entries)
	indexed := func(indexes ...byte) string {
		return fileOf(number, testChunk{rows: 2, pages: slices.Concat(dictionary, pageOf(dataHeader(2, format.RLEDictionary), indexes, indexes))})
	}
	optional := leafOf(format.Int32, func(leaf *format.SchemaElement) { leaf.RepetitionType.V = format.Optional })
	oneNull := []byte{2, 0}
	nullsV2 := format.PageHeader{Type: format.DataPageV2, DataPageHeaderV2: thrift.New(format.DataPageHeaderV2{NumValues: 1, NumNulls: 1, NumRows: 1, DefinitionLevelsByteLength: 2})}
	const latestOfSpark = 9089380393200000000 // microseconds, whose sum with those since the Julian epoch overflows
	overflowed := int64(latestOfSpark)
	overflowed += 2440588 * secondsPerDay * 1e6
	int96 := binary.LittleEndian.AppendUint64(nil, uint64(overflowed%(secondsPerDay*1e6)*1e3))
	int96 = binary.LittleEndian.AppendUint32(int96, uint32(overflowed/(secondsPerDay*1e6)))
	try(t, "in", map[string]sample{
		"padded text":                    {content: fileOf(text, plainChunk(1, slices.Concat(int32Bytes(1), []byte("a"), padding))), events: `{"x":"a"}`},
		"padded INT96":                   {content: fileOf(leafOf(format.Int96), plainChunk(1, slices.Concat(int32Bytes(0, 0, 2461047), padding))), events: `{"x":"2026-01-06T00:00:00Z"}`, warning: "time of arrival"},
		"Spark's latest INT96":           {content: fileOf(leafOf(format.Int96), plainChunk(1, int96)), events: `{"x":"290000-12-30T23:00:00Z"}`},
		"a last group that is not whole": {content: indexed(8, 3, 1, 0), events: `{"x":8} {"x":7}`},
		"nulls with nothing compressed":  {content: fileOf(optional, testChunk{format.Snappy, 1, pageOf(nullsV2, oneNull, oneNull)}), events: `{}`},
		"a page without values":          {content: fileOf(number, testChunk{rows: 1, pages: slices.Concat(plainChunk(0, nil).pages, plainChunk(1, int32Bytes(5)).pages)}), events: `{"x":5}`},
		"too few values":                 {content: fileOf(number, plainChunk(2, int32Bytes(5))), refusal: "damaged in column x: a page has fewer values"},
		"an index past its dictionary":   {content: indexed(8, 3, 1, 2), refusal: "outside its dictionary"},
		"a wrong checksum":               {content: strings.Replace(fileOf(text, plainChunk(1, append(int32Bytes(3), "abc"...))), "abc", "abd", 1), refusal: "checksum"},
		"cut short":                      {content: fileOf(number)[:20], refusal: "cut short"},
	})
}

func TestNoParquetTypeIsSavedAsBytesUnannounced(t *testing.T) {
	interval := leafOf(format.FixedLenByteArray, converted(deprecated.Interval), func(leaf *format.SchemaElement) { leaf.TypeLength = thrift.New[int32](12) })
	bytesChunk := plainChunk(1, append(int32Bytes(1), 1))
	// In Thrift, a logical type is field 10, four after the name, and STRING is that union's field 1. No type has the number 9.
	text := fileOf(leafOf(format.ByteArray, func(leaf *format.SchemaElement) { leaf.LogicalType.Value = &format.StringType{} }), bytesChunk)
	newer := strings.Replace(text, "x\x6c\x1c", "x\x6c\x9c", 1)
	var variant bytes.Buffer
	must(0, parquet.NewWriter(&variant, parquet.NewSchema("events", parquet.Group{"x": parquet.Variant()})).Close())
	try(t, "in", map[string]sample{
		"INTERVAL":     {content: fileOf(interval, plainChunk(1, int32Bytes(0, 0, 1500))), refusal: "column x has a type that events lack (INTERVAL"},
		"VARIANT":      {content: variant.String(), refusal: "column x has a type that events lack (VARIANT"},
		"bytes":        {content: fileOf(leafOf(format.ByteArray), bytesChunk), events: `{"x":"\u0001"}`, warning: `"x" holds bytes, which are saved as text`},
		"a newer type": {content: newer, events: `{"x":"\u0001"}`, warning: `"x" has a type that is not known here`},
	})
}

func TestNoArrowTypeIsSavedAsBytesUnannounced(t *testing.T) {
	stream := func(extension string, storage arrow.DataType, value string) string {
		field := arrow.Field{Name: "x", Type: storage}
		if extension != "" {
			field.Metadata = arrow.NewMetadata([]string{"ARROW:extension:name"}, []string{extension})
		}
		schema := arrow.NewSchema([]arrow.Field{field}, nil)
		batch, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(`[{"x":`+value+`}]`))
		must(0, err)
		var out bytes.Buffer
		w := ipc.NewWriter(&out, ipc.WithSchema(schema))
		must(0, w.Write(batch))
		must(0, w.Close())
		return out.String()
	}
	const sixteenBytes = `"BQAAAAAAAAAAAAAAAAAAAA=="`
	wide, nested := &arrow.FixedSizeBinaryType{ByteWidth: 16}, arrow.StructOf(arrow.Field{Name: "value", Type: arrow.BinaryTypes.Binary})
	try(t, "in.arrow", map[string]sample{
		"DuckDB's HUGEINT": {content: stream("arrow.opaque", wide, sixteenBytes), refusal: `column "x" has the type "arrow.opaque"`},
		"a variant":        {content: stream("arrow.parquet.variant", nested, `{"value":"AQ=="}`), refusal: `column "x" has the type "arrow.parquet.variant"`},
		"a UUID":           {content: stream("arrow.uuid", wide, sixteenBytes), events: `{"x":"05000000000000000000000000000000"}`, warning: "saved as hex digits"},
		"bytes":            {content: stream("", nested, `{"value":"YQ=="}`), events: `{"x":{"value":"a"}}`, warning: `"x.value" holds bytes, which are saved as text`},
		"a period":         {content: stream("pandas.period", arrow.PrimitiveTypes.Int64, "672"), events: `{"x":672}`, warning: `has the type "pandas.period"`},
		"JSON":             {content: stream("arrow.json", arrow.BinaryTypes.String, `"1"`), events: `{"x":"1"}`},
	})
}
