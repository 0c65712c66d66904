package event

import (
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
)

func TestTimestampFieldsStandInForTime(t *testing.T) {
	const second = 1798761600e9 // 2027-01-01T00:00:00Z
	for members, want := range map[string]int64{
		`"@timestamp": "2027-01-01T00:00:00.5Z"`:                  second + 5e8,
		`"@timestamp": 1798761600000`:                             second,
		`"timestamp": 1798761600.25`:                              second + 25e7,
		`"timestamp": "1999-12-31T00:00:00Z"`:                     946598400e9,
		`"timestamp": 1798761601, "@timestamp": 1798761600`:       second,
		`"@timestamp": 1798761600, "timestamp": 1798761601`:       second,
		`"@timestamp": 1798761601, "time": 1798761600`:            second,
		`"time": 1798761600, "@timestamp": 1798761601`:            second,
		`"time": null, "@timestamp": 1798761600`:                  second,
		`"timestamp": 1798761600, "@timestamp": "noon"`:           second,
		`"@timestamp": 946684799, "timestamp": 1798761600`:        second,
		`"timestamp": 86400`:                                      arrival,
		`"timestamp": -1, "@timestamp": 1e30`:                     arrival,
		`"timestamp": true, "@timestamp": [1798761600]`:           arrival,
		`"@timestamp": "9999-01-01T00:00:00Z"`:                    arrival,
		`"a": {"timestamp": 1798761600}, "timestamp": {"b": 2e9}`: arrival,
	} {
		// Repeats go through the parser's fast path, and the last event must not inherit a time.
		line := `{"first": 1, ` + members + `, "pad": "` + strings.Repeat("x", 100) + "\"}\n"
		rows, err := parseRows(t, NDJSON, []byte(strings.Repeat(line, 3)+`{"first": 1}`))
		if err != nil {
			t.Fatalf("%s: %v", members, err)
		}
		for i, row := range rows[:3] {
			if row.Time != want || len(row.Fields) < 3 {
				t.Errorf("%s: event %d is %v, want time %d and the field kept", members, i, row, want)
			}
		}
		if rows[3].Time != arrival {
			t.Errorf("%s: the next event has time %d", members, rows[3].Time)
		}
	}
}

func TestArrowTimestampFieldsStandInForTime(t *testing.T) {
	for _, c := range []struct {
		typ    arrow.DataType
		values string
		want   int64
	}{
		{&arrow.TimestampType{Unit: arrow.Second}, `[5]`, 5e9},
		{arrow.PrimitiveTypes.Int64, `[1798761600]`, 1798761600e9},
		{arrow.PrimitiveTypes.Int64, `[5]`, arrival},
		{arrow.BinaryTypes.String, `["2027-01-01T00:00:00Z"]`, 1798761600e9},
		{arrow.FixedWidthTypes.Boolean, `[true]`, arrival},
	} {
		rows, err := parseRows(t, Arrow, stream(t, "@timestamp", []arrow.Array{fromJSON(t, c.typ, c.values)}))
		if err != nil || rows[0].Time != c.want || rows[0].Fields["@timestamp"] == nil {
			t.Errorf("%v %s: got %v, %v, want time %d", c.typ, c.values, rows, err, c.want)
		}
	}
}
