package event

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/lanternwatch/shardlog/internal/block"
)

// A map among the columns makes all of them be read row by row. It has only nulls, and so changes no event.
func TestPlainColumnsAreReadAsRowsAre(t *testing.T) {
	kinds := []struct {
		typ    arrow.DataType
		values []string
	}{
		{text, []string{`"x"`, `"é"`, `"2026-03-01"`, `"a longer text than the others"`, `"BAD"`}},
		{words, []string{`"x"`, `"y"`}},
		{numeric.Int64, []string{"1", "1772359200", "-5"}},
		{numeric.Float64, []string{"1.5", "2", "0.001", "1e30", `"NaN"`}},
		{arrow.ListOf(numeric.Int8), []string{"[1,2]"}},
		{arrow.StructOf(column("b", text)), []string{`{"b":"x"}`}},
	}
	names := []string{"a", "a.b", "b", "c", "d", "e", "f", "", "time", "timestamp", DisplacedTimeField}
	r, good := rand.New(rand.NewPCG(1, 2)), 0
	for range 500 {
		const rows = 4
		var fields []arrow.Field
		var arrays []arrow.Array
		for range 1 + r.IntN(4) {
			kind, values := kinds[r.IntN(len(kinds))], slices.Repeat([]string{"null"}, rows)
			for range rows {
				values[r.IntN(rows)] = kind.values[r.IntN(len(kind.values))]
			}
			fields, arrays = append(fields, column(names[r.IntN(len(names))], kind.typ)), append(arrays, fromJSON(t, kind.typ, "["+strings.Join(values, ",")+"]"))
		}
		read := func() ([]block.Row, error) {
			var out bytes.Buffer
			batch := array.NewRecordBatch(arrow.NewSchema(fields, nil), arrays, rows)
			w := ipc.NewWriter(&out, ipc.WithSchema(batch.Schema()))
			if err := errors.Join(w.Write(batch), w.Write(batch), w.Close()); err != nil {
				t.Fatal(err)
			}
			return parseRows(t, Arrow, bytes.ReplaceAll(out.Bytes(), []byte("BAD"), []byte("BA\xff")))
		}
		got, err := read()
		extra := arrow.MapOf(text, text)
		fields, arrays = append(fields, column("extra", extra)), append(arrays, fromJSON(t, extra, "[null,null,null,null]"))
		if want, wantErr := read(); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(err, wantErr) {
			t.Fatalf("%v %v gives\n%v (%v), and should give\n%v (%v)", fields, arrays, got, err, want, wantErr)
		}
		if err == nil {
			good++
		}
	}
	if good < 100 || good > 400 {
		t.Errorf("%d streams of 500 were good", good)
	}
}
