package engine

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// epoch is 2027-01-04T09:00:00Z.
const epoch = 1799053200 * value.Second

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// fieldMakers covers every way in which a column can be stored.
var fieldMakers = []struct {
	name string
	make func(*rand.Rand) any
}{
	{"small", func(r *rand.Rand) any { return pick(r, 200, 200, 200, 404, 500, 503) }},
	{"tiny", func(r *rand.Rand) any { return r.IntN(256) - 3 }},
	{"wide", func(r *rand.Rand) any { return r.IntN(1<<20) - 1000 }},
	{"huge", func(r *rand.Rand) any {
		return pick(r, math.MinInt64, math.MaxInt64, 1<<53, 1<<53+1, int64(r.Uint64()), -1)
	}},
	{"ms", func(r *rand.Rand) any { return float64(r.IntN(9000)-500) / pick(r, 10.0, 1000) }},
	{"raw", func(r *rand.Rand) any { return pick(r, r.NormFloat64(), 1e300, -1e300, 1e-300, 0x1p63, 200, 0.5) }},
	{"flag", func(r *rand.Rand) any { return r.IntN(3) == 0 }},
	{"name", func(r *rand.Rand) any { return pick(r, "a", "b", "c", "", "200", strings.Repeat("long", 80)) }},
	{"who", func(r *rand.Rand) any { return fmt.Sprint("u", r.IntN(700)) }},
	{"hex", func(r *rand.Rand) any { return fmt.Sprintf("%016x", r.Uint64N(1<<r.IntN(64))) }},
	{"note", func(r *rand.Rand) any { return fmt.Sprint("note ", r.Uint64N(1<<r.IntN(64))) }},
	{"mixed", func(r *rand.Rand) any { return pick[any](r, 200, 200.0, "200", true, 2.5, "a", r.IntN(999), 1<<60) }},
	{"mostly", func(r *rand.Rand) any {
		if r.IntN(300) == 0 {
			return "n/a"
		}
		return r.IntN(600)
	}},
}

func randomRows(rng *rand.Rand, n int) []block.Row {
	rows := make([]block.Row, n)
	step, spread := pick[int64](rng, 1, 1e6, value.Second, value.Minute), pick[int64](rng, 1, 600, 600, 3000)*value.Second
	for i := range rows {
		rows[i] = block.Row{Time: epoch + rng.Int64N(spread)/step*step, Fields: map[string]any{}}
		if rng.IntN(200) == 0 {
			rows[i].Time -= rng.Int64N(90 * value.Day)
		}
	}
	for _, f := range fieldMakers {
		density := pick(rng, 1, 1, 1, 0.95, 0.5, 0.01)
		for i := range rows {
			if rng.Float64() < density {
				rows[i].Fields[f.name] = f.make(rng)
			}
		}
	}
	for range n / 20 {
		rows[rng.IntN(n)] = rows[rng.IntN(n)]
	}
	return rows
}

// queryMaker writes random SQL over those fields.
type queryMaker struct{ *rand.Rand }

func (q queryMaker) field() string {
	if q.IntN(30) == 0 {
		return "nowhere"
	}
	return fieldMakers[q.IntN(len(fieldMakers))].name
}

func (q queryMaker) numeric() string {
	return pick(q.Rand, "small", "tiny", "wide", "wide", "ms", "mostly", "nowhere", "4294967297", q.number(), q.field())
}

func (q queryMaker) number() string {
	return pick(q.Rand, "200", "404", "500", "0", "-1", "2.5", "252", "0.5", "1e300", "-3", "300000", "9007199254740993",
		"9223372036854775807", "-9223372036854775808", "9223372036854775808.0", "0.123")
}

func (q queryMaker) text() string {
	return pick(q.Rand, "'a'", "'b'", "''", "'200'", "'200'::text", "'503'", "'2.5'", "'T'", "'u7'", "'0000000000000001'", "'note 0'", "'note 1'", "'zz'")
}

func (q queryMaker) instant() string {
	return fmt.Sprintf("'2027-01-04T09:%02d:%02dZ'", q.IntN(11), q.IntN(2)*q.IntN(60))
}

func (q queryMaker) scalar() string {
	switch q.IntN(14) {
	case 0:
		text := q.field() + pick(q.Rand, " + ", " * ", " / ", " - ", " % ") + pick(q.Rand, q.field(), "7", "0.25", "1000", "'3'", "'x'")
		return strings.Replace(text, "- 'x'", "- '03'", 1) // Neither is a number, but the first would remove a key from JSON.
	case 1:
		return fmt.Sprintf("coalesce(%s, %s)", q.field(), q.field())
	case 2:
		return fmt.Sprintf("CASE WHEN %s THEN %s ELSE %s END", q.condition(1), q.field(), pick(q.Rand, "0", "NULL"))
	case 4:
		return fmt.Sprintf("(%s - %s) * %s / %s", q.numeric(), q.numeric(), q.numeric(), q.numeric())
	case 3:
		return fmt.Sprintf(pick(q.Rand, "coalesce(lower(%s), small)", "length(%s)", "abs(%s)"), q.field())
	}
	return q.field()
}

func (q queryMaker) bucket() string {
	return pick(q.Rand, "date_trunc('minute', time)", "date_trunc('month', time)", "date_trunc('second', time)",
		"date_bin('7 seconds', time, '2001-02-03T00:00:01Z')", "time", "extract(epoch FROM date_trunc('hour', time))")
}

func (q queryMaker) condition(depth int) string {
	op := pick(q.Rand, " = ", " <> ", " < ", " <= ", " > ", " >= ")
	switch n := q.IntN(10 + 6*min(depth, 1)); {
	case n < 3:
		return pick(q.Rand, "small", "tiny", "wide", "huge", "ms", "raw", "mixed", "mostly", q.field()) + op + q.number()
	case n < 5:
		return pick(q.Rand, "name", "who", "hex", "note", "mixed", "mixed", "small", "mostly", "flag", "coalesce(raw, name)") +
			pick(q.Rand, " = "+q.text(), op+q.text(), " IN ("+q.text()+", "+q.text()+")", " LIKE '%1%'", " ILIKE 'N%E 1%'", " !~ '(u|te )1.*[05]$'",
				" IN ('u1', 'u2', 'u3', 'u4', 'u5', 'u6', 'note 2', 'c', "+q.text()+")",
				" NOT IN ("+q.text()+", 404)", " IS DISTINCT FROM "+q.text())
	case n < 6:
		return q.field() + pick(q.Rand, " IS NULL", " IS NOT NULL")
	case n < 7:
		return pick(q.Rand, "time"+op+q.instant(), "date_trunc('minute', time)"+op+q.instant())
	case n < 8:
		return pick(q.Rand, "flag", "flag"+op+"true", "mixed = false", "small IN (200, 404)", "small NOT IN (200, NULL)")
	case n < 9:
		left, operator, right := q.numeric(), pick(q.Rand, " / ", " * ", " - "), q.numeric()
		if operator == " / " && strings.Trim(right, "-0123456789") == "" {
			right += ".0" // A quotient by an integer literal may not be tested for equality.
		}
		return left + operator + right + op + q.number()
	case n < 10:
		return q.field() + pick(q.Rand, op+q.field(), " + 1"+op+q.number(), " BETWEEN 0 AND "+q.number())
	case n < 11:
		return "NOT (" + q.condition(depth-1) + ")"
	}
	return "(" + q.condition(depth-1) + pick(q.Rand, " AND ", " OR ") + q.condition(depth-1) + ")"
}

func (q queryMaker) aggregate() string {
	within := pick(q.Rand, "0", "0.5", "0.99", "1") + ") WITHIN GROUP (ORDER BY %s" + pick(q.Rand, "", " DESC") + ")"
	agg := fmt.Sprintf(pick(q.Rand, "count(%s)", "count(DISTINCT %s)", "count(DISTINCT %s)", "sum(%s)", "sum(%s)", "avg(%s)", "min(%s)", "max(%s)",
		"percentile_disc("+within, "percentile_cont("+within, "approx_percentile(%s, 0.9)", "approx_count_distinct(%s)"), q.scalar())
	if q.IntN(5) == 0 {
		agg = pick(q.Rand, "count(*)", "count(*)", "min(time)", "max(time)", "count(DISTINCT "+q.bucket()+")",
			"percentile_disc(0.5) WITHIN GROUP (ORDER BY time)")
	}
	if q.IntN(4) == 0 {
		agg += " FILTER (WHERE " + q.condition(1) + ")"
	}
	return agg
}

func (q queryMaker) query() string {
	var columns, ordinals []string
	grouped, head, tail := q.IntN(4) > 0, "SELECT ", ""
	for i := range q.IntN(3) + vector.OneIf(!grouped) {
		columns = append(columns, pick(q.Rand, q.scalar(), q.scalar(), q.scalar(), q.bucket()))
		ordinals = append(ordinals, fmt.Sprint(i+1))
	}
	if q.IntN(4) > 0 {
		tail = " WHERE " + q.condition(2) + pick(q.Rand, "", "", " AND time >= "+q.instant())
	}
	if grouped {
		if len(columns) > 0 {
			tail += " GROUP BY " + strings.Join(ordinals, ", ")
		}
		for range 1 + q.IntN(3) {
			columns = append(columns, q.aggregate())
		}
		tail += pick(q.Rand, "", "", "", " HAVING count(*) > 1")
	}
	if q.IntN(3) > 0 {
		tail += " ORDER BY " + fmt.Sprint(1+q.IntN(len(columns))) + pick(q.Rand, "", " DESC", " DESC NULLS LAST", " NULLS FIRST, 1 DESC")
	}
	if !grouped && q.IntN(2) == 0 {
		columns = append(columns, "*")
	}
	if q.IntN(8) == 0 {
		head += "DISTINCT "
	}
	tail += pick(q.Rand, "", "", " LIMIT 1", " LIMIT 10", " LIMIT 100", " LIMIT 5 OFFSET 7", " OFFSET 2", " LIMIT 0")
	return head + strings.Join(columns, ", ") + " FROM events" + tail
}

func planOf(t testing.TB, text string) *sql.Plan {
	t.Helper()
	statement, err := parse.Query(text)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	plan, err := planner.Plan(statement, nil, epoch)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return plan
}

// decoded is a block whose columns are decoded once, as a query node's cache has them.
type decoded struct {
	*block.Block
	columns []*block.Column
	fetches int
}

func (d *decoded) Column(i int) (c *block.Column, err error) {
	if d.columns[i] == nil {
		d.fetches++
		d.columns[i], err = d.Block.Column(i)
	}
	return d.columns[i], err
}

func openBlock(t testing.TB, data []byte) Block {
	t.Helper()
	b, err := block.Open(data)
	if err != nil {
		t.Fatal(err)
	}
	return Block{Header: b.Header, Columns: &decoded{Block: b, columns: make([]*block.Column, b.NumColumns())}}
}

func blockOf(t testing.TB, rows ...block.Row) Block {
	t.Helper()
	data, err := block.Build(rows, block.Fast)
	if err != nil {
		t.Fatal(err)
	}
	return openBlock(t, data)
}
