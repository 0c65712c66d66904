package relational

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	plain "github.com/lanternwatch/shardlog/internal/sql/planner"
)

// Results are tested on a cluster, against PostgreSQL, in test/composite. These tests are of what is sent down.

// recorder is a Source that plans each scan as the engine would, and answers it with two rows.
type recorder struct {
	scans     []string
	plans     []*sql.Plan
	described int
	together  int // scans
	// number is what it answers for a field.
	number int64
	bytes  int64
}

func (r *recorder) Scan(s Scan) (*Table, error) {
	statement, err := s.Fragment.Decode(nil)
	if err != nil {
		return nil, err
	}
	statement = s.Fragment.Template().Fill(statement)
	f := formatter{spend: func(int) {}}
	f.statement(s.Dataset, statement.Tree)
	text := f.String()
	for blank, i := range statement.Placeholders {
		text = strings.Replace(text, blank, statement.Times[i], 1)
	}
	plan, err := plain.Plan(statement, nil, 0, s.Params...)
	if err != nil {
		return nil, err
	}
	r.scans, r.plans = append(r.scans, strings.ReplaceAll(text, `"`, "")), append(r.plans, plan)
	var row []value.Value
	for _, c := range plan.Columns {
		switch {
		case c.Expr.Declared.Kind >= sql.JSON:
			row = append(row, value.String("[1]"))
		case c.Name == sql.PartialSumFunction:
			row = append(row, value.String("0 1 1 1"))
		case c.Name == sql.PartialStateFunction:
			row = append(row, value.String("\x00")) // of no rows
		case c.Expr.Type == value.TypeAny:
			row = append(row, value.Int(1+r.number))
		default:
			row = append(row, sql.Sample(c.Expr.Type))
		}
	}
	return &Table{Columns: make([]Column, len(row)), Rows: slices.Repeat([][]value.Value{row}, 1+min(len(plan.Keys), 1))}, nil
}

func (r *recorder) ScanTogether(scans []Scan) (results []*Table, err error) {
	r.together = len(scans)
	for _, s := range scans {
		result, err := r.Scan(s)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}

func (r *recorder) Dataset(string) (*Dataset, error) {
	r.described++
	return &Dataset{Fields: map[string]value.Type{"x": value.TypeNumber}}, nil
}

func (r *recorder) Datasets() ([]string, error)          { return []string{"d"}, nil }
func (r *recorder) Listed(name string) (*Dataset, error) { return r.Dataset(name) }

func (r *recorder) Grow(n int64) error {
	r.bytes += n
	if r.bytes > 64<<20 {
		return apierr.New(apierr.QueryTooLarge, "out of memory")
	}
	return nil
}

func run(t *testing.T, text string) (*recorder, *Table, error) {
	r := &recorder{}
	statement, err := parse.Query(text)
	if err != nil {
		return r, nil, err
	}
	table, err := Run(t.Context(), Request{Statement: statement, Source: r, Memory: r, MaxRows: 1000})
	return r, table, err
}

func TestWhatIsSentDown(t *testing.T) {
	for text, want := range map[string]string{
		"WITH e AS (SELECT *, x * 2 AS y FROM d WHERE s = 'a') SELECT k, sum(y) FROM e WHERE y > 1 GROUP BY 1 ORDER BY 2 DESC LIMIT 3": "SELECT t.k, sum((t.x * 2)) FROM d t WHERE (t.s = 'a') AND ((t.x * 2) > 1) GROUP BY t.k ORDER BY 2 DESC LIMIT 3::int8",
		"SELECT count(*) FROM d WHERE k IN (VALUES ('a'), ('b'))":                                                                      "SELECT count(*) FROM d t WHERE (false OR false OR (t.k = ANY(ARRAY[$1, $2]::text[]))) GROUP BY ()",
		"SELECT v.n, max(d.x) FROM d AS d JOIN (VALUES (1, 'one')) v (k, n) ON d.k = v.k GROUP BY 1":                                   "SELECT t.k, max(t.x), count(*), count(*) FROM d t WHERE (false OR false OR (t.k = ANY(ARRAY[$1]))) GROUP BY t.k",
		"SELECT g, count(x) FROM generate_series(now(), now(), '1 hour') g LEFT JOIN d ON date_trunc('hour', time) = g GROUP BY 1": "SELECT count(t.x), count(*), date_trunc('hour', t.time), count(*) FROM d t " +
			"WHERE (date_trunc('hour', t.time) BETWEEN $1 AND $2) GROUP BY date_trunc('hour', t.time)",
		"WITH c AS (SELECT k, count(*) AS n FROM d GROUP BY 1) SELECT * FROM c a, c b": "SELECT t.k, count(*) FROM d t GROUP BY t.k",
	} {
		r, _, err := run(t, text)
		if got := strings.Join(r.scans, "; "); err != nil || got != want {
			t.Errorf("%s\n got %s, %v\nwant %s", text, got, err, want)
		}
	}
}

func TestIndependentScansAreMadeTogether(t *testing.T) {
	for text, want := range map[string][2]int{ // together, and in all
		"SELECT count(*) FROM a UNION ALL SELECT count(*) FROM b UNION ALL SELECT count(*) FROM a": {2, 2},
		"SELECT j, k, count(*) FROM d GROUP BY CUBE (j, k)":                                        {4, 4},
		"SELECT count(*) FROM d WHERE x > (SELECT avg(x) FROM d) AND x < (SELECT max(x) FROM d)":   {2, 3},
		"SELECT count(*) FROM a JOIN b ON a.k = b.k":                                               {0, 2},
	} {
		r, _, err := run(t, text)
		if got := [2]int{r.together, len(r.scans)}; err != nil || got != want {
			t.Errorf("%s: got %v, %v; want %v", text, got, err, want)
		}
	}
}

func TestAWrappedAggregationSharesTheCacheOfTheBareOne(t *testing.T) {
	const from = " FROM d WHERE time > now() - interval '1 hour' AND status IN (500, '503') GROUP BY 1, 2"
	const bare = "SELECT date_bin('1 minute', time, '1970-01-01') AS t, k, count(*) AS n, percentile_disc(0.9) WITHIN GROUP (ORDER BY x) AS p" + from
	statement, _ := parse.Query(bare)
	want, _ := plain.Plan(statement, nil, 0)
	for _, text := range []string{
		"WITH c AS (" + bare + ") SELECT * FROM c",
		"SELECT t, n - lag(n) OVER (PARTITION BY k ORDER BY t), p FROM (" + bare + ") c",
		strings.Replace(bare, from, ", rank() OVER (ORDER BY count(*))"+from, 1),
	} {
		r, _, err := run(t, text)
		if err != nil || len(r.plans) != 1 || r.described > 0 || r.plans[0].Fingerprint != want.Fingerprint || r.plans[0].Range != want.Range {
			t.Errorf("%s: %v, %v", text, r.scans, err)
		}
	}
}

// Merging a subquery puts conditions and constants where the parser would have joined them to their neighbours.
func TestAMergedSubqueryHasTheFingerprintOfWhatItStandsFor(t *testing.T) {
	statement, _ := parse.Query("SELECT max(x * -2.5), count(*) FILTER (WHERE x::int / -2 > 1 OR a OR b OR c), count(*) FILTER (WHERE a OR b OR c) FROM d")
	want, _ := plain.Plan(statement, nil, 0)
	r, _, err := run(t, "SELECT max(x * -f), count(*) FILTER (WHERE x::int / -n > 1 OR a OR b OR c), count(*) FILTER (WHERE either OR c) "+
		"FROM (SELECT x, a, b, c, 2.5 AS f, 2 AS n, a OR b AS either FROM d) q")
	if err != nil || len(r.plans) != 1 || r.plans[0].Fingerprint != want.Fingerprint {
		t.Errorf("%v, %v", r.scans, err)
	}
}

func realStatements(t *testing.T) (texts []string) {
	corpus, err := os.ReadFile("../../test/composite/testdata/queries.sql")
	if err != nil {
		t.Fatal(err)
	}
	for statement := range strings.SplitSeq(string(corpus), "\n\n") {
		_, text, _ := strings.Cut(statement, "\n")
		texts = append(texts, text)
	}
	return texts
}

// TestDamagedStatementsAreAnsweredOrRefused splices real statements together. Nothing may panic, and every scan must parse.
func TestDamagedStatementsAreAnsweredOrRefused(t *testing.T) {
	var statements [][]string
	words := regexp.MustCompile(`'[^']*'|\w+(\.\w+)?\([^()]*\)|\([^()]*\)|[\w.]+|[-<>=:|@?]+|\S`)
	for _, text := range realStatements(t) {
		statements = append(statements, words.FindAllString(text, -1))
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for range *splices {
		text := slices.Clone(statements[rng.IntN(len(statements))])
		for range 1 + rng.IntN(2) {
			other := statements[rng.IntN(len(statements))]
			at, from := rng.IntN(len(text)), rng.IntN(len(other))
			text = slices.Replace(text, at, at+1, other[from:min(from+1+rng.IntN(2)*rng.IntN(4), len(other))]...)
		}
		statement := []string{"", "", "EXPLAIN ", "EXPLAIN ANALYZE "}[rng.IntN(4)] + strings.Join(text, " ")
		func() {
			defer func() {
				if p := recover(); p != nil {
					t.Errorf("%s\npanics: %v", statement, p)
				}
			}()
			_, _, err := run(t, statement)
			_, refused := errors.AsType[*sql.Error](err)
			if _, failed := errors.AsType[*apierr.Error](err); err != nil && !refused && !failed {
				t.Errorf("%s\n%v", statement, err)
			}
		}()
	}
}

var splices = flag.Int("splices", 20_000, "how many damaged statements to try")

// TB2. Each attempt plans the whole statement, and finds one subquery that is too large to be a filter.
func TestManyLargeSubqueriesTakeFewAttempts(t *testing.T) {
	const large = "x IN (SELECT generate_series(2, 10002)) AND "
	r, table, err := run(t, "SELECT count(*) FROM d WHERE "+strings.Repeat(large, 100)+"true")
	// The recorder's x is 1, so that the first subquery decides. An attempt for each would run out of memory.
	if err != nil || fmt.Sprint(table.Rows) != "[[0]]" || len(r.scans) != 1 {
		t.Errorf("got %v, %v from the scans %q", table, err, r.scans)
	}
	// Short of the limit, a small subquery is still a filter.
	r, _, err = run(t, "SELECT count(*) FROM d WHERE "+strings.Repeat(large, 7)+"k IN (VALUES ('a'))")
	if err != nil || len(r.scans) != 1 || !strings.Contains(r.scans[0], "t.k = ANY") {
		t.Errorf("got %v from the scans %q", err, r.scans)
	}
}
