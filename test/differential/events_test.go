package differential

import (
	"database/sql"
	"database/sql/driver"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/duckdb/duckdb-go/v2"
)

// now is the time of every query. Events lie mostly in the hour before it.
var now = time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC)

type random struct{ *rand.Rand }

func pick[T any](r random, options ...T) T { return options[r.IntN(len(options))] }

var words = []string{"", "a", "A", "ab", "a_b", "a%b", " pad ", "GET", "get", "200", "École", "école", "привет", "日本語", "x'y", `q"\`, "/api/v1/users", "/api/v2/users/7"}

// field makes one field's values: nil, bool, int64, float64 or string.
type field struct {
	name, duckType string
	next           func(r random) any
}

var fields = []field{
	{"small", "BIGINT", func(r random) any { return r.Int64N(12) - 3 }},
	{"http.status", "BIGINT", func(r random) any { return pick[int64](r, 200, 200, 200, 404, 500, 503) }},
	{"bytes", "BIGINT", func(r random) any { return r.Int64N(100_000) }},
	{"huge", "BIGINT", func(r random) any {
		return pick(r, math.MaxInt64, math.MaxInt64-1, math.MinInt64, 1<<53+1, 1<<53, 0, r.Int64(), -r.Int64())
	}},
	{"ms", "DOUBLE", func(r random) any { return float64(r.Int64N(300_000)) / pick(r, 1000.0, 1000, 1000, 1) }},
	{"ratio", "DOUBLE", func(r random) any { return r.NormFloat64() }},
	{"cancels", "DOUBLE", func(r random) any {
		return pick(r, 1.0, -1) * pick(r, 1e300, 1e100, 1e16, 0x1p63, 0.1, 1, 0, 1e-300, 5e-324, math.Ldexp(r.Float64(), r.IntN(200)-100))
	}},
	{"word", "VARCHAR", func(r random) any { return pick(r, words...) }},
	{"id", "VARCHAR", func(r random) any { return fmt.Sprintf("user-%x", r.IntN(3000)) }},
	{"flag", "BOOLEAN", func(r random) any { return r.IntN(3) == 0 }},
	// DuckDB gets a column for each of this field's types.
	{"mixed", "", func(r random) any {
		return pick[any](r, true, false, int64(200), 200.0, "200", "true", 0.5, r.Int64N(9), pick(r, words...))
	}},
}

// event is a time and a value for each of fields.
type event struct {
	time   time.Time
	values []any
}

func (r random) events(n int) []event {
	absent := make([]float64, len(fields))
	for i := range absent {
		absent[i] = pick(r, 0, 0, 0.1, 0.1, 0.5, 0.95)
	}
	events := make([]event, n)
	for i := range events {
		age := time.Duration(r.Int64N(int64(time.Hour))).Truncate(pick(r, time.Microsecond, time.Millisecond, time.Minute))
		if r.IntN(20) == 0 {
			age *= 2000
		}
		events[i] = event{now.Add(-age), make([]any, len(fields))}
		for j, f := range fields {
			if r.Float64() >= absent[j] {
				events[i].values[j] = f.next(r)
			}
		}
	}
	return events
}

// line spells e as JSON, in one of the many ways that mean the same.
func (r random) line(e event) string {
	members := []string{`"time":` + pick(r, fmt.Sprint(e.time.UnixMicro()), fmt.Sprint(e.time.UnixNano()),
		strconv.Quote(e.time.Format(time.RFC3339Nano)), strconv.Quote(e.time.In(time.FixedZone("", 5400)).Format(time.RFC3339Nano)))}
	for i, v := range e.values {
		if v == nil && r.IntN(4) > 0 {
			continue
		}
		text, _ := json.Marshal(v)
		if f, ok := v.(float64); ok {
			// Without a point or an exponent, a large float's shortest digits would be read as an integer.
			text = strconv.AppendFloat(nil, f, pick[byte](r, 'f', 'f', 'f', 'e'), -1, 64)
			if !strings.ContainsAny(string(text), ".e") && (math.Abs(f) > 1e15 || r.IntN(2) == 0) {
				text = append(text, ".0"...)
			}
		}
		if outer, inner, dotted := strings.Cut(fields[i].name, "."); dotted && r.IntN(2) == 0 {
			members = append(members, fmt.Sprintf(`%q:{%q:%s}`, outer, inner, text))
		} else {
			members = append(members, fmt.Sprintf(`%q:%s`, fields[i].name, text))
		}
	}
	if r.IntN(10) == 0 {
		r.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	}
	return "{" + strings.Join(members, ",") + "}\n"
}

// loadDuckDB returns a database whose table d holds the events.
func loadDuckDB(t *testing.T, events []event) *sql.DB {
	connector, err := duckdb.NewConnector("?threads=1", nil)
	must(t, err)
	db := sql.OpenDB(connector)
	t.Cleanup(func() { db.Close() })
	columns := `"time" TIMESTAMP`
	for _, f := range fields[:len(fields)-1] {
		columns += fmt.Sprintf(", %q %s", f.name, f.duckType)
	}
	_, err = db.Exec("CREATE TABLE d (" + columns + ", mixed_bool BOOLEAN, mixed_number DOUBLE, mixed_string VARCHAR)")
	must(t, err)

	conn, err := connector.Connect(t.Context())
	must(t, err)
	defer conn.Close()
	appender, err := duckdb.NewAppenderFromConn(conn, "", "d")
	must(t, err)
	for _, e := range events {
		row := []driver.Value{e.time}
		for _, v := range e.values[:len(fields)-1] {
			row = append(row, v)
		}
		var mixed [3]driver.Value
		switch v := e.values[len(fields)-1].(type) {
		case bool:
			mixed[0] = v
		case int64:
			mixed[1] = float64(v)
		case float64:
			mixed[1] = v
		case string:
			mixed[2] = v
		}
		must(t, appender.AppendRow(append(row, mixed[:]...)...))
	}
	must(t, appender.Close())
	return db
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
