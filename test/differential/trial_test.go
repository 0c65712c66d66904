package differential

import (
	"context"
	dbsql "database/sql"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/duckdb/duckdb-go/v2"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/test/composite"
	"github.com/lanternwatch/shardlog/test/reference"
)

var trial = flag.Bool("trial", false, "measure DuckDB as the layer above the engine")

// TestDuckDBAsTheLayer gives the figures in journal/relational-layer.md. It only reports.
func TestDuckDBAsTheLayer(t *testing.T) {
	if !*trial {
		t.Skip("this only measures: pass -trial")
	}
	t.Run("meaning", trialMeaning)
	t.Run("exactness", trialExactness)
	t.Run("mixed types", trialMixedTypes)
	t.Run("cancelling", trialCancelling)
	t.Run("isolation", trialIsolation)
}

func openWith(t *testing.T, settings string) *dbsql.DB {
	db, err := dbsql.Open("duckdb", "?"+settings)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func mustExec(t *testing.T, db *dbsql.DB, text string) {
	_, err := db.Exec(text)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
}

// likePostgres brings DuckDB as near to PostgreSQL as settings and one-line macros can.
const likePostgres = `SET GLOBAL default_null_order = 'nulls_last_on_asc_first_on_desc';
	SET GLOBAL integer_division = true;
	CREATE TYPE jsonb AS JSON;
	CREATE MACRO date_bin(width, t, origin) AS time_bucket(width::interval, t, origin::timestamptz);
	CREATE MACRO jsonb_array_length(j) AS json_array_length(j);
	CREATE MACRO jsonb_agg(x) AS json_group_array(x);
	CREATE MACRO jsonb_array_elements(j) AS TABLE SELECT unnest(j::JSON[]) AS value;
	CREATE MACRO jsonb_array_elements_text(j) AS TABLE SELECT unnest(j::VARCHAR[]) AS value`

func loadedDuckDB(t *testing.T) *dbsql.DB {
	db := openWith(t, "threads=1")
	mustExec(t, db, "SET GLOBAL TimeZone = 'UTC'")
	for _, d := range composite.Datasets() {
		path := filepath.Join(t.TempDir(), d.Name+".json")
		text, _ := json.Marshal(d.Events) // They have been sent as JSON already.
		err := os.WriteFile(path, text, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		var columns []string
		for column := range strings.SplitSeq(strings.ReplaceAll(d.Columns, "jsonb", "json"), ", ") {
			name, typeName, _ := strings.Cut(column, " ")
			columns = append(columns, fmt.Sprintf("'%s': '%s'", name, typeName))
		}
		mustExec(t, db, fmt.Sprintf("CREATE TABLE %s AS FROM read_json('%s', columns = {%s})", d.Name, path, strings.Join(columns, ", ")))
	}
	return db
}

// trialMeaning puts the statements that were written for real purposes to DuckDB, over whole typed tables.
func trialMeaning(t *testing.T) {
	pair := reference.Start(t)
	composite.Load(t, pair)
	for _, setup := range []string{"SELECT 'as it comes'", likePostgres} {
		db := loadedDuckDB(t)
		mustExec(t, db, setup)
		for file, separator := range map[string]string{"queries.sql": "\n\n", "idioms.sql": "\n"} {
			text, err := os.ReadFile(filepath.Join("../composite/testdata", file))
			if err != nil {
				t.Fatal(err)
			}
			counts := map[string]int{}
			for statement := range strings.SplitSeq(strings.TrimSpace(string(text)), separator) {
				first, _, _ := strings.Cut(statement, "\n")
				query := reference.Query{SQL: statement, Ordered: strings.HasSuffix(first, "(ordered)") || strings.HasSuffix(first, ";")}
				answer, err := answerOf(db, statement)
				if err != nil {
					counts["refused"]++
					t.Logf("refused: %.100s: %.100q", first, err)
					continue
				}
				difference := pair.Judge(t, query, answer)
				if difference != "" {
					counts["differ"]++
					t.Logf("differs: %.100s: %.150s", first, difference)
					continue
				}
				counts["agree"]++
			}
			t.Logf("RESULT %s after %.20q: %v", file, setup, counts)
		}
	}
}

// answerOf writes DuckDB's rows as Shardlog would.
func answerOf(db *dbsql.DB, text string) (*client.Answer, error) {
	rows, err := db.Query(text)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	names, _ := rows.Columns() // The rows are open.
	answer := &client.Answer{Columns: make([]client.Column, len(names))}
	types, _ := rows.ColumnTypes()
	for rows.Next() {
		row, pointers := make([]any, len(names)), make([]any, len(names))
		for i := range row {
			pointers[i] = &row[i]
		}
		err = rows.Scan(pointers...)
		if err != nil {
			return nil, err
		}
		for i, v := range row {
			row[i] = plain(v)
			_, isList := v.([]any)
			if v != nil && (isList || types[i].DatabaseTypeName() == "JSON") {
				encoded, _ := json.Marshal(row[i]) // An infinity leaves it empty, and so different.
				row[i] = string(encoded)
			}
		}
		answer.Rows = append(answer.Rows, row)
	}
	return answer, rows.Err()
}

func plain(v any) any {
	switch v := v.(type) {
	case nil, bool, string, map[string]any:
		return v
	case time.Time:
		return v.UTC().Format(time.RFC3339Nano)
	case duckdb.Interval:
		return value.Interval(v.Months, int64(v.Days)*value.Day+v.Micros*1000).WithDays(int64(v.Days)).String()
	case duckdb.Decimal:
		return json.Number(v.String())
	case []any:
		items := make([]any, len(v))
		for i, item := range v {
			items[i] = plain(item)
		}
		return items
	}
	return json.Number(fmt.Sprint(v))
}

// trialExactness sums the same latencies in two orders, as two ways of storing them would.
func trialExactness(t *testing.T) {
	const sets, size = 200, 1000
	db, rng := openWith(t, "threads=1"), rand.New(rand.NewPCG(1, 1))
	for _, function := range []string{"sum", "fsum", "stddev"} {
		inexact, unstable := 0, 0
		for range sets {
			numbers, exact := make([]float64, size), new(big.Rat)
			for i := range numbers {
				numbers[i] = math.Round(rng.ExpFloat64()*1e5) / 1e3
				exact.Add(exact, new(big.Rat).SetFloat64(numbers[i]))
			}
			var results [2]float64
			for i := range results {
				err := db.QueryRow("SELECT "+function+"(x) FROM unnest($1::double[]) t (x)", numbers).Scan(&results[i])
				if err != nil {
					t.Fatal(err)
				}
				slices.Reverse(numbers)
			}
			want, _ := exact.Float64()
			if results[0] != want && function != "stddev" {
				inexact++
			}
			if results[0] != results[1] {
				unstable++
			}
		}
		t.Logf("RESULT %s: of %d sets, %d are not the exact sum rounded once, and %d depend on the order", function, sets, inexact, unstable)
	}
}

// trialMixedTypes holds a field of several types in each way that DuckDB can.
func trialMixedTypes(t *testing.T) {
	contract := map[string]string{
		"SELECT count(*) FROM (SELECT x FROM m GROUP BY x)": "5",
		"SELECT count(*) FROM m WHERE x = 200":              "2",
		"SELECT count(*) FROM m WHERE x = '200'":            "3",
		"SELECT count(*) FROM m WHERE x > 100":              "2",
		"SELECT count(*) FROM m a JOIN m b ON a.x = b.x":    "8",
		"SELECT sum(x) FROM m":                              "402.5",
		"SELECT min(x)::text FROM m":                        "true",
		"SELECT count(upper(x)) FROM m":                     "2",
	}
	for _, column := range []string{"VARCHAR", "JSON", "VARIANT", "UNION(b BOOLEAN, n DOUBLE, s VARCHAR)"} {
		db, right := openWith(t, "threads=1"), 0
		mustExec(t, db, "CREATE TABLE m (x "+column+")")
		for _, v := range []string{"200::double", "200.0::double", "2.5::double", "'200'::text", "'abc'::text", "true"} {
			if column == "JSON" {
				v = "to_json(" + v + ")"
			}
			mustExec(t, db, "INSERT INTO m VALUES ("+v+")")
		}
		for text, want := range contract {
			answer, err := answerOf(db, text)
			if err == nil && fmt.Sprint(answer.Rows[0][0]) == want {
				right++
			}
		}
		t.Logf("RESULT as %s: %d of %d follow the contract", column, right, len(contract))
	}
}

var longStatements = map[string]string{
	"join":    "SELECT count(*) FROM generate_series(1, 9000) a (x), generate_series(1, 9000) b (y) WHERE md5((x * y)::text) = ''",
	"sort":    "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY md5(x::text)) AS r FROM generate_series(1, 5000000) a (x)) t",
	"strings": "SELECT count(*) FROM generate_series(1, 100000) a (x) WHERE md5(repeat('ab', 400000) || x) = ''",
}

func runOwn(ctx context.Context, text string) error {
	statement, err := parse.Query(text)
	if err != nil {
		return err
	}
	source := &scanned{}
	_, err = relational.Run(ctx, relational.Request{Statement: statement, Source: source, Memory: source, MaxRows: 1})
	return err
}

// trialCancelling measures how long a statement goes on after it is cancelled.
func trialCancelling(t *testing.T) {
	db := openWith(t, "threads=1")
	runDuckDB := func(ctx context.Context, text string) error {
		_, err := db.ExecContext(ctx, text)
		return err
	}
	for name, text := range longStatements {
		for system, run := range map[string]func(context.Context, string) error{"own": runOwn, "DuckDB": runDuckDB} {
			var overruns []time.Duration
			for range 5 {
				const allowed = 200 * time.Millisecond
				ctx, cancel := context.WithTimeout(t.Context(), allowed)
				start := time.Now()
				_ = run(ctx, text) // It is cancelled.
				overruns = append(overruns, (time.Since(start) - allowed).Round(100*time.Microsecond))
				cancel()
			}
			slices.Sort(overruns)
			t.Logf("RESULT %s, %s: %v", name, system, overruns)
		}
	}
}

// trialIsolation has one tenant ask small statements of a database in which another asks large ones.
func trialIsolation(t *testing.T) {
	const small = "SELECT max(d) FROM (SELECT x - lag(x) OVER (PARTITION BY x % 5 ORDER BY x) AS d FROM generate_series(1, 300) a (x)) t"
	const large = "SELECT count(DISTINCT md5(x::text)) FROM generate_series(1, 50000000) a (x)"
	for _, neighbours := range []int{0, 4} {
		db := openWith(t, "threads=2&memory_limit=128MB&temp_directory=")
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		for range neighbours {
			running.Go(func() {
				for ctx.Err() == nil {
					_, _ = db.ExecContext(ctx, large) // It runs out of memory.
				}
			})
		}
		const tries = 1000
		var took []time.Duration
		failed := 0
		for range tries {
			start := time.Now()
			_, err := db.Exec(small)
			if err != nil {
				failed++
			}
			took = append(took, time.Since(start))
		}
		cancel()
		running.Wait()
		slices.Sort(took)
		t.Logf("RESULT beside %d large statements: %d of %d failed; median %v, p99 %v", neighbours, failed, tries, took[tries/2], took[tries*99/100])
	}
}
