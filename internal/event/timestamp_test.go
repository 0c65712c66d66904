package event

import (
	"reflect"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"

	"github.com/lanternwatch/shardlog/internal/block"
)

func TestTimestampFieldsStandInForTime(t *testing.T) {
	const second = 1798761600e9 // 2027-01-01T00:00:00Z
	for members, want := range map[string]int64{
		`"@timestamp": "2027-01-01T00:00:00.5Z"`:                        second + 5e8,
		`"@timestamp": 1798761600000`:                                   second,
		`"timestamp": 1798761600.25`:                                    second + 25e7,
		`"timestamp": "1999-12-31T00:00:00Z"`:                           946598400e9,
		`"timestamp": 1798761601, "@timestamp": 1798761600`:             second,
		`"@timestamp": 1798761600, "timestamp": 1798761601`:             second,
		`"@timestamp": 1798761601, "time": 1798761600`:                  second,
		`"time": 1798761600, "@timestamp": 1798761601`:                  second,
		`"time": null, "@timestamp": 1798761600`:                        second,
		`"timestamp": 1798761600, "@timestamp": "noon"`:                 second,
		`"@timestamp": 946684799, "timestamp": 1798761600`:              second,
		`"@timestamp": "1798761600000"`:                                 second,
		`"timestamp": "2027-01-01 01:00:00+01"`:                         second,
		`"@timestamp": "1970-01-01T00:00:00Z", "timestamp": 1798761600`: second,
		`"timestamp": "86400"`:                                          arrival,
		`"timestamp": 86400`:                                            arrival,
		`"timestamp": -1, "@timestamp": 1e30`:                           arrival,
		`"timestamp": true, "@timestamp": [1798761600]`:                 arrival,
		`"@timestamp": "9999-01-01T00:00:00Z"`:                          arrival,
		`"a": {"timestamp": 1798761600}, "timestamp": {"b": 2e9}`:       arrival,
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

func TestATimestampDisplacesWhatIsNoTime(t *testing.T) {
	const stamp, second = `"@timestamp":"2027-01-01T00:00:00Z"`, 1798761600e9
	pad := strings.Repeat("x", 100)
	for value, kept := range map[string]fields{
		`0.042`:                  {"shardlog.time": 0.042},
		`-1`:                     {"shardlog.time": int64(-1)},
		`"09:00:00"`:             {"shardlog.time": "09:00:00"},
		`"12\u00b5s"`:            {"shardlog.time": "12µs"},
		`"1970-01-01T00:00:00Z"`: {"shardlog.time": "1970-01-01T00:00:00Z"},
		`true`:                   {"shardlog.time": true},
		`[1]`:                    {"shardlog.time": "[1]"},
		`{"db":3,"all":5}`:       {"shardlog.time.db": int64(3), "shardlog.time.all": int64(5)},
	} {
		kept["@timestamp"], kept["pad"] = "2027-01-01T00:00:00Z", pad
		for _, members := range []string{stamp + `,"time":` + value, `"time":` + value + "," + stamp} {
			rows, err := parseRows(t, NDJSON, []byte(strings.Repeat("{"+members+`,"pad":"`+pad+"\"}\n", 3)+"{}"))
			row := block.Row{Time: second, Fields: kept}
			if err != nil || !reflect.DeepEqual(rows, []block.Row{row, row, row, {Time: arrival, Fields: fields{}}}) {
				t.Errorf("%s: got %v, %v", members, rows, err)
			}
		}
	}
	rows, err := parseRows(t, NDJSON, []byte(`{"timestamp":"1999-01-01T00:00:00Z","time":5}`))
	if err != nil || rows[0].Time != 5e9 {
		t.Errorf("an early timestamp must not displace time: %v, %v", rows, err)
	}
	wantBad(t, NDJSON, `{"time":"09:00:00","timestamp":5}`, 1, "a time of day")
	wantBad(t, NDJSON, `{"time":1,"shardlog.time":2,`+stamp+`}`, 1, "given twice")
	wantBad(t, NDJSON, `{"time":1,"shardlog":{"time":2},`+stamp+`}`, 1, "given twice")
}

func TestArrowSpansAreNoTimes(t *testing.T) {
	for reason, typ := range map[string]arrow.DataType{"a time of day": arrow.FixedWidthTypes.Time64us, "a duration": arrow.FixedWidthTypes.Duration_ms} {
		values := []arrow.Array{fromJSON(t, typ, `[1798761600]`)}
		wantBad(t, Arrow, string(stream(t, "time", values)), 1, reason)
		if rows, err := parseRows(t, Arrow, stream(t, "timestamp", values)); err != nil || rows[0].Time != arrival {
			t.Errorf("%v: got %v, %v", typ, rows, err)
		}
	}
	wantBad(t, Arrow, ArrowFileMagic+"\xff\xff\xff\xff", 1, "an Arrow file")
}
