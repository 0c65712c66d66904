package reference

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/lanternwatch/shardlog/client"
)

// tolerance is the relative error allowed between numbers that are not both
// whole. PostgreSQL rounds a sum of floats at every step.
const tolerance = 1e-11

// Values are compared in one form: nil, bool, string, json.Number, and for
// arrays and JSON, []any and map[string]any of those. Times are RFC 3339 strings.

// firstDifference describes how two answers differ, or returns "".
func firstDifference(ours *client.Answer, theirs *pgconn.Result, q Query) string {
	fields := theirs.FieldDescriptions
	if len(ours.Rows) != len(theirs.Rows) {
		return fmt.Sprintf("%d rows, but PostgreSQL has %d", len(ours.Rows), len(theirs.Rows))
	}
	if len(ours.Rows) > 0 && len(ours.Columns) != len(fields) {
		return fmt.Sprintf("%d columns, but PostgreSQL has %d", len(ours.Columns), len(fields))
	}
	got, want := make([][]any, len(ours.Rows)), make([][]any, len(ours.Rows))
	for i := range got {
		for j, field := range fields {
			got[i] = append(got[i], fromShardlog(ours.Rows[i][j], field.DataTypeOID))
			want[i] = append(want[i], fromPostgres(theirs.Rows[i][j], field.DataTypeOID))
		}
	}
	if !q.Ordered {
		sortRows(got)
		sortRows(want)
	}
	for i := range got {
		for j := range got[i] {
			if !same(got[i][j], want[i][j]) || q.AllDigits && fields[j].DataTypeOID == pgtype.NumericOID && trimmed(got[i][j]) != trimmed(want[i][j]) {
				return fmt.Sprintf("row %d, column %d (%s): %.300s, but PostgreSQL has %.300s",
					i+1, j+1, fields[j].Name, show(got[i][j]), show(want[i][j]))
			}
		}
	}
	return ""
}

// trimmed shows a numeric without the zeros at the end of its fraction.
func trimmed(v any) string {
	text := show(v)
	if !strings.Contains(text, ".") {
		return text
	}
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}

func show(v any) string {
	text, _ := json.Marshal(v)
	return string(text)
}

// sortRows sorts by a key that small differences between numbers rarely change.
func sortRows(rows [][]any) {
	key := func(row []any) string {
		var key strings.Builder
		for _, v := range row {
			if number, ok := v.(json.Number); ok {
				f, _ := number.Float64()
				v = strconv.FormatFloat(f+0, 'e', 7, 64) // adding zero turns -0 into 0
			}
			key.WriteString(show(v) + ",")
		}
		for _, v := range row {
			key.WriteString(trimmed(v) + ",")
		}
		return key.String()
	}
	type keyed struct {
		key string
		row []any
	}
	sorted := make([]keyed, len(rows))
	for i, row := range rows {
		sorted[i] = keyed{key(row), row}
	}
	slices.SortFunc(sorted, func(a, b keyed) int { return strings.Compare(a.key, b.key) })
	for i := range sorted {
		rows[i] = sorted[i].row
	}
}

var types = pgtype.NewMap()

// elementOf returns the type of an array type's elements, or zero.
func elementOf(oid uint32) uint32 {
	t, known := types.TypeForOID(oid)
	if !known {
		return 0
	}
	if array, ok := t.Codec.(*pgtype.ArrayCodec); ok {
		return array.ElementType.OID
	}
	return 0
}

func decodeJSON(text string) any {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	var v any
	if decoder.Decode(&v) != nil {
		return "not JSON: " + text
	}
	return v
}

// fromShardlog decodes the JSON text that stands for an array or a JSON value.
func fromShardlog(v any, oid uint32) any {
	text, isText := v.(string)
	element := elementOf(oid)
	if !isText || oid != pgtype.JSONOID && oid != pgtype.JSONBOID && element == 0 {
		return v
	}
	v = decodeJSON(text)
	array, _ := v.([]any)
	for i, item := range array {
		written, isText := item.(string)
		if isText && (element == pgtype.DateOID || element == pgtype.TimestampOID || element == pgtype.TimestamptzOID) {
			array[i] = fromPostgres([]byte(strings.NewReplacer("T", " ", "+00:00", "+00").Replace(written)), element)
		}
	}
	return v
}

func fromPostgres(raw []byte, oid uint32) any {
	if raw == nil {
		return nil
	}
	text := string(raw)
	switch oid {
	case pgtype.BoolOID:
		return text == "t"
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.Float4OID, pgtype.Float8OID, pgtype.NumericOID:
		if strings.ContainsAny(text, "NI") {
			return text // NaN or Infinity
		}
		return json.Number(text)
	case pgtype.JSONOID, pgtype.JSONBOID:
		return decodeJSON(text)
	case pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID:
		for _, layout := range []string{time.DateOnly, time.DateTime, time.DateTime + "-07"} {
			t, err := time.Parse(layout, text)
			if err == nil {
				return t.UTC().Format(time.RFC3339Nano)
			}
		}
	}
	element := elementOf(oid)
	var items []*string
	if element == 0 || types.Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, raw, &items) != nil {
		return text
	}
	array := make([]any, len(items))
	for i, item := range items {
		if item != nil {
			array[i] = fromPostgres([]byte(*item), element)
		}
	}
	return array
}

func same(got, want any) bool {
	switch want := want.(type) {
	case json.Number:
		got, ok := got.(json.Number)
		return ok && sameNumber(got, want)
	case []any:
		got, ok := got.([]any)
		return ok && slices.EqualFunc(got, want, same)
	case map[string]any:
		got, ok := got.(map[string]any)
		for key, member := range want {
			other, present := got[key]
			ok = ok && present && same(other, member)
		}
		return ok && len(got) == len(want)
	}
	return got == want
}

func sameNumber(got, want json.Number) bool {
	a, gotIsWhole := new(big.Int).SetString(string(got), 10)
	b, wantIsWhole := new(big.Int).SetString(string(want), 10)
	if gotIsWhole && wantIsWhole {
		return a.Cmp(b) == 0
	}
	x, _ := got.Float64()
	y, _ := want.Float64()
	return math.Abs(x-y) <= tolerance*max(math.Abs(x), math.Abs(y), 1)
}
