package event

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/lanternwatch/shardlog/internal/block"
	ownipc "github.com/lanternwatch/shardlog/internal/event/ipc"
)

func column(name string, t arrow.DataType) arrow.Field {
	return arrow.Field{Name: name, Type: t, Nullable: true}
}

func fromJSON(t testing.TB, typ arrow.DataType, values string) arrow.Array {
	t.Helper()
	a, _, err := array.FromJSON(memory.DefaultAllocator, typ, strings.NewReader(values))
	if err != nil {
		t.Fatal(err)
	}
	return a
}

// stream has the Arrow project's own writer send each array as a batch of one column.
func stream(t testing.TB, name string, batches []arrow.Array, options ...ipc.Option) []byte {
	t.Helper()
	var out bytes.Buffer
	schema := arrow.NewSchema([]arrow.Field{column(name, batches[0].DataType())}, nil)
	w := ipc.NewWriter(&out, append(options, ipc.WithSchema(schema))...)
	for _, a := range batches {
		if err := w.Write(array.NewRecordBatch(schema, []arrow.Array{a}, int64(a.Len()))); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

var (
	numeric = arrow.PrimitiveTypes
	text    = arrow.BinaryTypes.String
	words   = &arrow.DictionaryType{IndexType: numeric.Uint8, ValueType: text}
)

// arrowCases give a column, and the JSON that must mean the same if that differs.
var arrowCases = []struct {
	name         string
	typ          arrow.DataType
	values, same string
}{
	{"x", arrow.Null, `[null]`, ""},
	{"x", arrow.FixedWidthTypes.Boolean, `[true,null,false]`, ""},
	{"x", numeric.Int8, `[-128,null,127]`, ""},
	{"x", numeric.Int16, `[-32768]`, ""},
	{"x", numeric.Int32, `[-5,2147483647]`, ""},
	{"x", numeric.Int64, `[-9223372036854775808,9007199254740993]`, ""},
	{"x", numeric.Uint8, `[255]`, ""},
	{"x", numeric.Uint32, `[4294967295]`, ""},
	{"x", numeric.Uint64, `[18446744073709551615,9223372036854775807]`, ""},
	{"x", arrow.FixedWidthTypes.Float16, `[-1.5,65504,0]`, ""},
	{"x", numeric.Float32, `[0.1,2]`, `[0.10000000149011612,2]`},
	{"x", numeric.Float64, `[27.738,1e300,-0.0,0.30000000000000004,3,1.2345678901234567e18,1.2345678901234567e19]`, ""},
	{"x", &arrow.Decimal128Type{Precision: 30, Scale: 3}, `["-12.345","0.001","9007199254740993.000","0"]`, `[-12.345,0.001,9007199254740993,0]`},
	{"x", &arrow.Decimal64Type{Precision: 9, Scale: 2}, `["-0.50"]`, `[-0.5]`},
	{"x", text, `["é",null,""]`, ""},
	{"x", arrow.BinaryTypes.LargeString, `["a","bc"]`, ""},
	{"x", arrow.BinaryTypes.StringView, `["short","longer than twelve bytes",null]`, ""},
	{"x", &arrow.FixedSizeBinaryType{ByteWidth: 3}, `["AAH/"]`, `["0001ff"]`},
	{"x", words, `["a",null,"b","a"]`, ""},
	{"x", &arrow.DictionaryType{IndexType: numeric.Int32, ValueType: numeric.Int64}, `[7,9,7]`, ""},
	{"x", arrow.FixedWidthTypes.Timestamp_ms, `["1969-01-04T08:11:00.059Z"]`, ""},
	{"x", arrow.FixedWidthTypes.Date32, `["2027-01-04"]`, ""},
	{"x", arrow.FixedWidthTypes.Duration_ms, `[1500]`, ""},
	{"x", arrow.ListOf(numeric.Float64), `[[1,2.5,null],[],null]`, ""},
	{"x", arrow.FixedSizeListOf(2, words), `[["a","q\"\n\u0001"]]`, ""},
	{"x", arrow.LargeListOf(arrow.StructOf(column("k", text), column("n", numeric.Int8))), `[[{"k":"v","n":1}]]`, ""},
	{"x", arrow.StructOf(column("a", words), column("b", arrow.StructOf(column("c", numeric.Int8)))), `[{"a":"p","b":{"c":1}},null,{"b":null}]`, ""},
	{"x", arrow.MapOf(text, numeric.Int8), `[[{"key":"p","value":1},{"key":"q","value":null}],[]]`, `[{"p":1},{}]`},
	{"time", arrow.FixedWidthTypes.Timestamp_ns, `["2027-01-04T08:11:00.123456789Z",null]`, ""},
	{"time", arrow.FixedWidthTypes.Timestamp_ms, `["1970-01-01T00:00:01Z"]`, ""},
	{"time", arrow.FixedWidthTypes.Timestamp_s, `["2027-01-04T08:11:00Z"]`, ""},
	{"time", numeric.Int64, `[1799000000,1799000000123]`, ""},
	{"time", numeric.Float64, `[1799000000.123]`, ""},
	{"time", words, `["2027-01-04T08:11:00+01:00"]`, ""},
}

var arrowCodecs = [][]ipc.Option{nil, {ipc.WithZstd()}, {ipc.WithLZ4()}}

func TestArrowMeansWhatJSONDoes(t *testing.T) {
	for _, c := range arrowCases {
		if c.same == "" {
			c.same = c.values
		}
		var lines strings.Builder
		for _, v := range splitArray(t, c.same) {
			fmt.Fprintf(&lines, "{%q:%s}\n", c.name, v)
		}
		want, err := parseRows(t, NDJSON, []byte(strings.Repeat(lines.String(), 2)))
		if err != nil {
			t.Fatal(err)
		}
		a := fromJSON(t, c.typ, c.values)
		for _, codec := range arrowCodecs {
			got, err := parseRows(t, Arrow, stream(t, c.name, []arrow.Array{a, a}, codec...))
			if err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%v: got %v, %v; want %v", c.typ, got, err, want)
			}
			var spelt []byte
			err = ArrowToJSON(bytes.NewReader(stream(t, c.name, []arrow.Array{a, a}, codec...)), func([]*ownipc.Column) {}, func(row []byte) error {
				spelt = append(append(spelt, row...), '\n')
				return nil
			})
			if got, _ := parseRows(t, NDJSON, spelt); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%v as JSON: got %s, %v; want %v", c.typ, spelt, err, want)
			}
		}
	}
}

func splitArray(t *testing.T, text string) (values []json.RawMessage) {
	if err := json.Unmarshal([]byte(text), &values); err != nil {
		t.Fatal(err)
	}
	return values
}

func TestArrowDictionariesGrowAndAreReplaced(t *testing.T) {
	batches := []arrow.Array{fromJSON(t, words, `["a"]`), fromJSON(t, words, `["a","b"]`), fromJSON(t, words, `["c"]`)}
	rows, err := parseRows(t, Arrow, stream(t, "x", batches, ipc.WithDictionaryDeltas(true)))
	got := ""
	for _, row := range rows {
		got += row.Fields["x"].(string)
	}
	if got != "aabc" {
		t.Fatalf("got %q, %v", got, err)
	}
}

func TestBadArrowEvents(t *testing.T) {
	bad := func(name string, line int, reason string, batches ...arrow.Array) {
		t.Helper()
		wantBad(t, Arrow, string(stream(t, name, batches)), line, reason)
	}
	floats := array.NewFloat64Builder(memory.DefaultAllocator)
	floats.AppendValues([]float64{1, math.NaN()}, nil)
	bad("x", 4, "NaN", fromJSON(t, numeric.Float64, `[1,2]`), floats.NewArray())
	bad("x", 1, "UTF-8", fromJSON(t, arrow.BinaryTypes.Binary, `["/w=="]`))
	bad("\xff", 1, "UTF-8", fromJSON(t, text, `["a"]`))
	bad("x", 1, "no events", fromJSON(t, text, `[]`))
	bad("time", 2, "1970", fromJSON(t, arrow.FixedWidthTypes.Timestamp_s, `[1,9223372036854775807]`))
	bad("time", 1, "RFC 3339", fromJSON(t, arrow.FixedWidthTypes.Boolean, `[true]`))
	bad(strings.Repeat("n", 257), 1, "256 bytes", fromJSON(t, text, `["a"]`))
	bad("x", 1, "twice", fromJSON(t, arrow.MapOf(text, text), `[[{"key":"k","value":"1"},{"key":"k","value":"2"}]]`))
	bad("x", 1, "not supported", fromJSON(t, arrow.FixedWidthTypes.MonthInterval, `[{"months":1}]`))
	deep, value := arrow.DataType(text), `"a"`
	for range MaxDepth {
		deep, value = arrow.StructOf(column("s", deep)), `{"s":`+value+`}`
	}
	bad("x", 1, "levels deep", fromJSON(t, deep, "["+value+"]"))
	wantBad(t, Arrow, "", 1, "no events")
	wantBad(t, Arrow, `{"a":1}`, 1, "invalid Arrow")
	whole := stream(t, "x", []arrow.Array{fromJSON(t, text, `["a"]`)})
	wantBad(t, Arrow, string(whole[:len(whole)-12]), 1, "cut short")
	wantBad(t, Arrow, string(whole)+string(whole), 2, "after the end")
}

var errNoCapacity = errors.New("no room")

func parseWithin(data []byte, capacity int) error {
	return Parse(new(block.Builder), Body{Format: Arrow, Data: data, Reserve: func(n int) error {
		capacity -= n
		if capacity < 0 {
			return errNoCapacity
		}
		return nil
	}})
}

func TestArrowBombs(t *testing.T) {
	repeats := array.NewDictionaryArray(words, fromJSON(t, numeric.Uint8, "[0"+strings.Repeat(",0", 100_000)+"]"),
		fromJSON(t, text, `["`+strings.Repeat("x", 1<<20)+`"]`))
	zeros := array.NewUint8Data(array.NewData(numeric.Uint8, 1<<24, []*memory.Buffer{nil, memory.NewBufferBytes(make([]byte, 1<<24))}, nil, 0, 0))
	for name, c := range map[string]struct {
		data     []byte
		capacity int
		want     error
	}{
		"rows of nothing":      {stream(t, "x", []arrow.Array{array.NewNull(1 << 30)}), math.MaxInt, ErrTooLarge},
		"one string, repeated": {stream(t, "x", []arrow.Array{repeats}), math.MaxInt, ErrTooLarge},
		"past the reserve":     {stream(t, "x", []arrow.Array{repeats}), 8 << 20, errNoCapacity},
		"compressed":           {stream(t, "x", []arrow.Array{zeros}, ipc.WithZstd()), 8 << 20, errNoCapacity},
	} {
		if err := parseWithin(c.data, c.capacity); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func arrowSeeds(t testing.TB) (seeds [][]byte) {
	for i, c := range arrowCases {
		seeds = append(seeds, stream(t, c.name, []arrow.Array{fromJSON(t, c.typ, c.values)}, arrowCodecs[i%4%3]...))
	}
	return seeds
}

// readHostileArrow must not panic, and what it accepts must make a sound block.
func readHostileArrow(t *testing.T, data []byte) {
	if parseWithin(data, 1<<20) != nil {
		return
	}
	rows, err := parseRows(t, Arrow, data)
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range rows {
		for name, v := range row.Fields {
			if s, _ := v.(string); !utf8.ValidString(s) || !utf8.ValidString(name) {
				t.Fatalf("accepted %q: %q", name, s)
			}
		}
	}
}

func TestDamagedArrow(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	for _, seed := range arrowSeeds(t) {
		for range 300 {
			data := slices.Clone(seed)
			data[r.IntN(len(data))] = byte(r.Uint32())
			readHostileArrow(t, data)
		}
	}
}

func FuzzArrow(f *testing.F) {
	for _, seed := range arrowSeeds(f) {
		f.Add(seed)
	}
	f.Fuzz(readHostileArrow)
}
