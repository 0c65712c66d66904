package differential

import (
	"context"
	dbsql "database/sql"
	"database/sql/driver"
	"fmt"
	"testing"
	"time"

	"github.com/duckdb/duckdb-go/v2"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// These benchmarks weigh DuckDB against package relational as the layer above the
// engine (journal/relational-layer.md). Each is handed a scan's rows: t, service and n.

var layerQueries = map[string]string{
	"wrap":   "WITH c AS (%s) SELECT * FROM c",
	"window": "WITH c AS (%s) SELECT t, service, n - lag(n) OVER (PARTITION BY service ORDER BY t) FROM c",
	"join":   "WITH c AS (%s) SELECT a.service, sum(a.n * b.n) FROM c a JOIN c b ON a.t = b.t AND a.service = b.service GROUP BY 1",
}

// scanned is a relational.Source that has one result for every scan.
type scanned struct {
	relational.Source
	table relational.Table
}

func (s *scanned) Scan(relational.Scan) (*relational.Table, error) { return &s.table, nil }
func (s *scanned) Grow(int64) error                                { return nil }

func BenchmarkLayer(b *testing.B) {
	for _, size := range []int{300, 300_000} {
		source := &scanned{table: relational.Table{Columns: make([]relational.Column, 3)}}
		for i := range size {
			source.table.Rows = append(source.table.Rows, []value.Value{value.Time(int64(i/5) * value.Minute), value.String(fmt.Sprint("s", i%5)), value.Int(int64(i))})
		}
		for name, text := range layerQueries {
			b.Run(fmt.Sprintf("%s/%d/own", name, size), func(b *testing.B) {
				statement, err := parse.Query(fmt.Sprintf(text, "SELECT date_trunc('minute', time) AS t, service, count(*) AS n FROM d GROUP BY 1, 2"))
				for err == nil && b.Loop() {
					_, err = relational.Run(b.Context(), relational.Request{Statement: statement, Source: source, Memory: source, MaxRows: size})
				}
				if err != nil {
					b.Fatal(err)
				}
			})
			// A limit on memory is a setting of a whole database, so a statement that has its own needs its own database.
			for _, shared := range []bool{true, false} {
				b.Run(fmt.Sprintf("%s/%d/duckdb/shared=%t", name, size, shared), func(b *testing.B) {
					db := openSingleThreaded(b)
					for b.Loop() {
						if !shared {
							db.Close()
							db = openSingleThreaded(b)
						}
						if err := askDuckDB(b.Context(), db, source.table.Rows, fmt.Sprintf(text, "FROM scanned")); err != nil {
							b.Fatal(err)
						}
					}
					db.Close()
				})
			}
		}
	}
}

func openSingleThreaded(b testing.TB) *dbsql.DB {
	db, err := dbsql.Open("duckdb", "?threads=1&memory_limit=256MB&enable_external_access=false")
	if err != nil {
		b.Fatal(err)
	}
	return db
}

func askDuckDB(ctx context.Context, db *dbsql.DB, scan [][]value.Value, text string) error {
	conn, err := db.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err := conn.ExecContext(ctx, "CREATE OR REPLACE TABLE scanned (t TIMESTAMP_NS, service VARCHAR, n BIGINT)"); err != nil {
		return err
	}
	err = conn.Raw(func(raw any) error {
		appender, err := duckdb.NewAppenderFromConn(raw.(driver.Conn), "", "scanned")
		for i := 0; err == nil && i < len(scan); i++ {
			err = appender.AppendRow(time.Unix(0, scan[i][0].Nanos()), scan[i][1].Str(), scan[i][2].Int())
		}
		if err != nil {
			return err
		}
		return appender.Close()
	})
	if err != nil {
		return err
	}
	rows, err := conn.QueryContext(ctx, text)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() { // which fetches the row's values
	}
	return rows.Err()
}
