package eventfile

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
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

func parquetOf[T any](rows ...T) string {
	var file bytes.Buffer
	must(0, parquet.Write(&file, rows))
	return file.String()
}

// parquetColumn is a file of one value.
func parquetColumn(name string, node parquet.Node, v parquet.Value) string {
	var file bytes.Buffer
	w := parquet.NewWriter(&file, parquet.NewSchema("events", parquet.Group{name: node}))
	must(w.WriteRows([]parquet.Row{{v.Level(0, 0, 0)}}))
	must(0, w.Close())
	return file.String()
}

func TestParquet(t *testing.T) {
	type item struct {
		K *string `parquet:"k"`
		N []int32 `parquet:"n,list"`
	}
	type nested struct {
		Tags  []string          `parquet:"tags,list"`
		Bare  []float64         `parquet:"bare"`
		Attrs map[string]string `parquet:"attrs"`
		Codes map[int32]bool    `parquet:"codes"`
		Items []item            `parquet:"items,list"`
		One   *item             `parquet:"one"`
	}
	const nine = 9 * 3600 * 1_000_000_000
	clock := parquet.Time(parquet.Microsecond)
	try(t, "part-0", map[string]sample{
		"nested": {
			content: parquetOf(nested{[]string{"a", "b"}, []float64{1, 2.5}, map[string]string{"x": "y"}, map[int32]bool{7: true},
				[]item{{new("p"), []int32{1, 2}}, {}, {nil, []int32{3}}}, &item{}}, nested{}),
			events: `{"tags":["a","b"],"bare":[1,2.5],"attrs":{"x":"y"},"codes":{"7":true},"items":[{"k":"p","n":[1,2]},{"k":null,"n":[]},{"k":null,"n":[3]}],"one":{"n":[]}} ` +
				`{"tags":[],"bare":[],"attrs":{},"codes":{},"items":[]}`,
		},
		"INT96":           {content: parquetColumn("time", parquet.Leaf(parquet.Int96Type), parquet.Int96Value(deprecated.Int96{nine & math.MaxUint32, nine >> 32, 2461047})), events: `{"time":"2026-01-06T09:00:00Z"}`},
		"a whole decimal": {content: parquetColumn("n", parquet.Decimal(2, 18, parquet.Int64Type), parquet.Int64Value(900719925474099300)), events: `{"n":9007199254740993}`},
		"fixed bytes":     {content: parquetColumn("id", parquet.Leaf(parquet.FixedLenByteArrayType(2)), parquet.FixedLenByteArrayValue([]byte{1, 255})), events: `{"id":"01ff"}`, warning: `"id" holds bytes, which are saved as hex`},
		"a time of day":   {content: parquetColumn("opens", clock, parquet.Int64Value(nine/1e3)), events: `{"opens":32400000000}`},
		"no date":         {content: parquetColumn("time", clock, parquet.Int64Value(nine/1e3)), refusal: `"09:00:00" is a time of day`},
		"a large double":  {content: parquetColumn("x", parquet.Leaf(parquet.DoubleType), parquet.DoubleValue(1.2345678901234567e19)), events: `{"x":1.2345678901234567e+19}`},
		"NaN":             {content: parquetColumn("x", parquet.Leaf(parquet.DoubleType), parquet.DoubleValue(math.NaN())), events: `{"x":null}`, warning: `"x" has NaN`},
		"infinity":        {content: parquetColumn("x", parquet.Leaf(parquet.DoubleType), parquet.DoubleValue(math.Inf(1))), refusal: "row 1: column x"},
	})
}

func arrowOf(isFile bool, name string, typ arrow.DataType, rows string) string {
	schema := arrow.NewSchema([]arrow.Field{{Name: name, Type: typ, Nullable: true}}, nil)
	batch, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(rows))
	must(0, err)
	var out bytes.Buffer
	var w interface {
		Write(arrow.RecordBatch) error
		io.Closer
	} = ipc.NewWriter(&out, ipc.WithSchema(schema))
	if isFile {
		w = must(ipc.NewFileWriter(&out, ipc.WithSchema(schema), ipc.WithLZ4()))
	}
	must(0, w.Write(batch))
	must(0, w.Close())
	return out.String()
}

func TestArrow(t *testing.T) {
	const rows, events = `[{"n":1},{},{"n":2}]`, `{"n":1} {} {"n":2}`
	stream, file := arrowOf(false, "n", arrow.PrimitiveTypes.Int64, rows), arrowOf(true, "n", arrow.PrimitiveTypes.Int64, rows)
	try(t, "in.arrow", map[string]sample{
		"a stream":       {content: stream, events: events},
		"a file":         {content: file, events: events},
		"a file in gzip": {content: gzipped(file), events: events},
		"as from Polars": {content: file[:8] + strings.Repeat("\x04\x00\x00\x00", 2) + file[16:], events: events}, // no frame precedes the schema
		"gzip":           {content: gzipped(stream), events: events},
		"a cut stream":   {content: stream[:len(stream)-12], refusal: "cut short"},
		"a cut file":     {content: file[:len(file)-12], refusal: "cut short"},
		"two streams":    {content: stream + stream, refusal: "after the end"},
		"no date":        {content: arrowOf(false, "time", arrow.FixedWidthTypes.Time32s, `[{"time":34200}]`), refusal: `row 1: field "time": time "09:30:00" is a time of day`},
	})
}

func TestATimeBefore2000StaysTheTime(t *testing.T) {
	const old, recent = "1995-05-01T00:00:00Z", "2026-03-01T09:00:00Z"
	type saved struct {
		Time      string `parquet:"time"`
		Timestamp string `parquet:"timestamp"`
	}
	var export bytes.Buffer
	must(0, parquet.Write(&export, []saved{{old, recent}}, parquet.KeyValueMetadata("shardlog.positions", "{}")))
	with := func(name string) string { return `{"time":"` + old + `","` + name + `":"` + recent + `"}` }
	try(t, "in", map[string]sample{
		"another case": {content: with("Timestamp"), events: with("Timestamp")},
		"an export":    {content: export.String(), events: with("shardlog.timestamp"), warning: "before 2000"},
		"--time-field": {content: with("timestamp"), options: Options{TimeField: []string{"time"}}, events: with("shardlog.timestamp"), warning: "before 2000"},
	})
}

// annotated is a file of one value of fixed length, with an annotation that parquet-go would not write.
func annotated(annotation format.LogicalTypeValue, value ...byte) string {
	file := parquetColumn("x", parquet.Leaf(parquet.FixedLenByteArrayType(len(value))), parquet.FixedLenByteArrayValue(value))
	return editFooter([]byte(file), func(footer *format.FileMetaData) { footer.Schema[1].LogicalType.Value = annotation })
}

func editFooter(file []byte, edit func(*format.FileMetaData)) string {
	metadata := must(parquet.OpenFile(bytes.NewReader(file), int64(len(file)))).Metadata()
	edit(metadata)
	footer := must(thrift.Marshal(new(thrift.CompactProtocol), metadata))
	return string(binary.LittleEndian.AppendUint32(append(file, footer...), uint32(len(footer)))) + parquetMagic
}

// PQT1.
func TestDeltasOfInt32ThatNeed33Bits(t *testing.T) {
	type row struct {
		Signed   int64  `parquet:"s,delta,optional"`
		Unsigned uint64 `parquet:"u,delta"`
		Wrapped  int32  `parquet:"w,delta"`
		Long     int64  `parquet:"l,delta"`
	}
	rows := []row{{math.MaxInt32, math.MaxUint32, math.MaxInt32, -1 << 50}, {math.MinInt32, 0, math.MinInt32, -1}, {}, {math.MaxInt32, 7, 7, 7}}
	const events = `{"s":2147483647,"u":4294967295,"w":2147483647,"l":-1125899906842624} {"s":-2147483648,"u":0,"w":-2147483648,"l":-1} {"u":0,"w":0,"l":0} {"s":2147483647,"u":7,"w":7,"l":7}`
	for version := 1; version <= 2; version++ {
		var file bytes.Buffer
		must(0, parquet.Write(&file, slices.Repeat(rows, 2), parquet.DataPageVersion(version), parquet.MaxRowsPerRowGroup(4)))
		content := editFooter(file.Bytes(), func(footer *format.FileMetaData) {
			for leaf, signed := range []bool{true, false} {
				element := &footer.Schema[1+leaf]
				element.Type.V, element.LogicalType.Value = format.Int32, &format.IntType{BitWidth: 32, IsSigned: signed}
				for _, group := range footer.RowGroups {
					group.Columns[leaf].MetaData.Type = format.Int32
				}
			}
		})
		try(t, "in", map[string]sample{"two row groups": {content: content, events: events + " " + events}})
	}
}

func TestParquetsOwnSchemaDecidesTypes(t *testing.T) {
	wideTime := &format.TimestampType{Unit: parquet.Nanosecond.TimeUnit()}
	try(t, "in", map[string]sample{
		"FLOAT16":     {content: annotated(&format.Float16Type{}, 0x00, 0x38), events: `{"x":0.5}`},
		"a wide time": {content: annotated(wideTime, make([]byte, 16)...), refusal: "column x has a type that events lack"},
	})
}

func TestDamagedLZ4IsRefused(t *testing.T) {
	type row struct {
		Text string `parquet:"text,plain"`
		Kind string `parquet:"kind,dict"`
		None *int64 `parquet:"none"`
	}
	text := "<" + strings.Repeat("a", 300)
	for version := 1; version <= 2; version++ {
		var file bytes.Buffer
		must(0, parquet.Write(&file, []row{{text, "k", nil}}, parquet.Compression(&parquet.Lz4Raw), parquet.DataPageVersion(version), parquet.DataPageStatistics(false)))
		damaged := bytes.Clone(file.Bytes())
		_, match, _ := bytes.Cut(damaged, []byte("<a"))
		copy(bytes.TrimLeft(match, "a"), "\xff\xff") // it now refers to before the page
		try(t, "in", map[string]sample{
			"sound":   {content: file.String(), events: `{"text":"` + text + `","kind":"k"}`},
			"damaged": {content: string(damaged), refusal: "damaged in column text"},
		})
	}
}
