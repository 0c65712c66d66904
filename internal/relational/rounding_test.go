package relational

import (
	"errors"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// mustHoldOrBeRefused takes statements that give true in PostgreSQL.
func mustHoldOrBeRefused(t *testing.T, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, table, err := run(t, statement)
		if _, isRefused := errors.AsType[*sql.Error](err); !isRefused && (err != nil || !table.Rows[0][0].Bool()) {
			t.Errorf("%s is not true, and is not refused: %v", statement, err)
		}
	}
}

func TestRoundingDecidesNothingAboveAnAggregate(t *testing.T) {
	mustHoldOrBeRefused(t,
		"SELECT (max(ns / 1e6) - min(ns / 1e6))::float8 > 0.99 FROM (VALUES (1799020800000000513), (1799020800000990600)) v (ns)",
		"SELECT (max(ns / 1e6) - min(ns / 1e6))::float8 < 0.0001 FROM (VALUES (1799020800000000600), (1799020800000000620)) v (ns)",
		"SELECT (max(us / 1e6) - min(us / 1e6))::float8 > 0 FROM (VALUES (1799020800000001), (1799020800000002)) v (us)",
		"SELECT floor(sum(n / 10.0) * 10) = 8 FROM (VALUES (1), (7)) v (n)",
		"SELECT count(DISTINCT s) = 1 FROM (SELECT sum(n / 10.0) AS s FROM (VALUES (1, 1), (1, 2), (2, 3)) v (g, n) GROUP BY g) t",
		"SELECT count(*) = 1 FROM (SELECT DISTINCT s FROM (SELECT sum(n / 10.0) AS s FROM (VALUES (1, 1), (1, 2), (2, 3)) v (g, n) GROUP BY g) t) u",
	)
}

func TestWhatRoundingStillDecides(t *testing.T) {
	for name, statement := range map[string]string{
		"terms of both signs":  "SELECT sum(n / 10.0) = 0 FROM (VALUES (1), (2), (-3)) v (n)",
		"sixteen equal digits": "SELECT count(DISTINCT ns * 0.000001) = 2 FROM (VALUES (1799020800000000513), (1799020800000000514)) v (ns)",
		"recurring decimals":   "SELECT count(DISTINCT x % 0.1) = 1 FROM (SELECT n / 3.0 AS x FROM (VALUES (4), (7), (115)) v (n) LIMIT 3) t",
	} {
		t.Run(name, func(t *testing.T) {
			isolate.ExpectFailure(t, "RB1", isolate.Limits{}, func(t *testing.T) { mustHoldOrBeRefused(t, statement) })
		})
	}
}

// prices answers each scan with one row of price * 1.5, for a price of 0.3, and with the marks that say it has a fraction.
type prices struct{ recorder }

func (p *prices) Scan(s Scan) (*Table, error) {
	table, err := p.recorder.Scan(s)
	if err != nil {
		return nil, err
	}
	row := []value.Value{value.Float(0.44999999999999996)}
	for range table.Columns[1:] {
		row = append(row, value.Bool(true))
	}
	table.Rows = [][]value.Value{row}
	return table, nil
}

// It takes a dataset, since only a field may be either an integer or a double precision.
func TestWhatRoundingStillDecidesAboveDistinct(t *testing.T) {
	mustBeDouble := func(t *testing.T, clause string) {
		statement, err := sql.Parse("SELECT (x * 100)::float8 FROM (SELECT DISTINCT price * 1.5 AS x FROM d ORDER BY 1 " + clause + ") t")
		if err != nil {
			t.Fatal(err)
		}
		source := &prices{}
		table, err := Run(t.Context(), Request{Statement: statement, Source: source, Memory: source, MaxRows: 1000})
		if err != nil {
			t.Fatal(err)
		}
		if got, want := table.Rows[0][0].Float(), 44.99999999999999; got != want {
			t.Errorf("got %v, and PostgreSQL has %v", got, want)
		}
	}
	t.Run("LIMIT", func(t *testing.T) { mustBeDouble(t, "LIMIT 1") })
	t.Run("OFFSET", func(t *testing.T) {
		isolate.ExpectFailure(t, "RB1", isolate.Limits{}, func(t *testing.T) { mustBeDouble(t, "OFFSET 1") })
	})
}
