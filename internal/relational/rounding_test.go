package relational

import (
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// mustHold takes statements that give true in PostgreSQL.
func mustHold(t *testing.T, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, table, err := run(t, statement)
		if err != nil || !table.Rows[0][0].Bool() {
			t.Errorf("%s is not true: %v", statement, err)
		}
	}
}

func TestRoundingDecidesNothingAboveAnAggregate(t *testing.T) {
	mustHold(t,
		"SELECT (max(ns / 1e6) - min(ns / 1e6))::float8 > 0.99 FROM (VALUES (1799020800000000513), (1799020800000990600)) v (ns)",
		"SELECT (max(ns / 1e6) - min(ns / 1e6))::float8 < 0.0001 FROM (VALUES (1799020800000000600), (1799020800000000620)) v (ns)",
		"SELECT (max(us / 1e6) - min(us / 1e6))::float8 > 0 FROM (VALUES (1799020800000001), (1799020800000002)) v (us)",
		"SELECT floor(sum(n / 10.0) * 10) = 8 FROM (VALUES (1), (7)) v (n)",
		"SELECT count(DISTINCT s) = 1 FROM (SELECT sum(n / 10.0) AS s FROM (VALUES (1, 1), (1, 2), (2, 3)) v (g, n) GROUP BY g) t",
		"SELECT count(*) = 1 FROM (SELECT DISTINCT s FROM (SELECT sum(n / 10.0) AS s FROM (VALUES (1, 1), (1, 2), (2, 3)) v (g, n) GROUP BY g) t) u",
	)
}

func TestRoundingDecidesNoTotalOrKey(t *testing.T) {
	const times = " FROM (VALUES (1799020800000000513), (1799020800000000514), (1799020800000000914)) v (ns)"
	for name, statement := range map[string]string{
		"terms of both signs":    "SELECT sum(n / 10.0) = 0 FROM (VALUES (1), (2), (-3)) v (n)",
		"in a window":            "SELECT sum(n / 10.0) OVER () = 0 FROM (VALUES (1), (2), (-3)) v (n)",
		"that are distinct":      "SELECT sum(DISTINCT n / 10.0) = 0 FROM (VALUES (1), (2), (-3)) v (n)",
		"thirds of both signs":   "SELECT x < 0 FROM (SELECT sum(n / 3.0) AS x FROM (VALUES (1), (1), (-2)) v (n)) t",
		"a spread":               "SELECT stddev(ns * 0.000001) BETWEEN 0.000231 AND 0.000232" + times,
		"sixteen equal digits":   "SELECT count(DISTINCT ns * 0.000001) = 2 FROM (VALUES (1799020800000000513), (1799020800000000514)) v (ns)",
		"in a subquery's column": "SELECT count(*) = 2 FROM (SELECT x, min(x) OVER () AS least FROM (SELECT ns / 1e9 AS x" + times + " LIMIT 3) t) u WHERE x = least",
		"recurring decimals":     "SELECT count(DISTINCT x % 0.1) = 1 FROM (SELECT n / 3.0 AS x FROM (VALUES (4), (7), (115)) v (n) LIMIT 3) t",
		"that are ranked by":     "SELECT max(r) = 1 FROM (SELECT rank() OVER (ORDER BY x % 0.1) AS r FROM (SELECT n / 3.0 AS x FROM (VALUES (4), (7), (115)) v (n) LIMIT 3) t) u",
	} {
		t.Run(name, func(t *testing.T) { mustHold(t, statement) })
	}
}

func TestAScaledTimeKeepsItsDigits(t *testing.T) {
	const times = " FROM (VALUES (1799020800500000030), (1799020700000000513)) v (ns)"
	for _, relation := range []string{"SELECT max(ns / 1e9) AS x" + times, "SELECT max(ns) / 1e9 AS x" + times, "SELECT ns * 1e-9 AS x" + times + " ORDER BY ns DESC LIMIT 1"} {
		over := func(condition string) string { return "SELECT " + condition + " FROM (" + relation + ") t" }
		for _, condition := range []string{"x < 1799020860", "x > 1799020799.999", "1799020900 - x > 60", "floor(x / 7) = 257002971", "x <> 5"} {
			if _, table, err := run(t, over(condition)); err != nil || !table.Rows[0][0].Bool() {
				t.Errorf("%s is not true: %v", over(condition), err)
			}
		}
		mustHold(t, over("x > 1799020800.5"), over("x <> 1799020800.5"), over("1799020860.5 - x < 60"),
			over("ceil(x * 2) = 3598041602"), over("sign(x - 1799020800.5) = 1"))
	}
}

func TestATieOfEqualOperandsIsAnswered(t *testing.T) {
	const rows = " FROM (VALUES (1, 5), (2, 5), (3, 1)) v (id, n)"
	for name, statement := range map[string]string{
		"deviations":  "SELECT id = 2, n - avg(n) OVER () AS d" + rows + " ORDER BY d DESC, id DESC",
		"z-scores":    "SELECT id = 2, (n - avg(n) OVER ()) / stddev(n) OVER () AS z" + rows + " ORDER BY z DESC, id DESC",
		"shares":      "SELECT id = 2, 100 * x / sum(x) OVER () AS p FROM (SELECT id, n / 60.0 AS x" + rows + " LIMIT 3) t ORDER BY p DESC, id DESC",
		"of a scalar": "WITH t AS (SELECT id, n / 60.0 AS x" + rows + " LIMIT 3) SELECT id = 2, x / (SELECT sum(x) FROM t) AS p FROM t ORDER BY p DESC, id DESC",
		"ranks":       "SELECT max(r) = 2 FROM (SELECT rank() OVER (ORDER BY d) AS r FROM (SELECT n - avg(n) OVER () AS d" + rows + ") t) u",
		"DISTINCT":    "SELECT count(*) = 2 FROM (SELECT DISTINCT n - avg(n) OVER ()" + rows + ") t",
		"GROUP BY":    "SELECT count(*) = 2 FROM (SELECT n - avg(n) OVER () AS d" + rows + ") t GROUP BY d ORDER BY d DESC",
	} {
		if _, table, err := run(t, statement); err != nil || !table.Rows[0][0].Bool() {
			t.Errorf("%s: %s is not true: %v", name, statement, err)
		}
	}
}

// In PostgreSQL 4 / 3.0 - 1 has 16 places, and 1 / 3.0 has 20.
func TestQuotientsWithOtherPlacesDoNotTie(t *testing.T) {
	const differences = "(SELECT a - b AS x FROM (SELECT n / 3.0 AS a, b FROM (VALUES (4, 1), (4, 1), (1, 0)) v (n, b) LIMIT 3) s LIMIT 3) t"
	mustHold(t,
		"SELECT count(*) = 2 FROM (SELECT DISTINCT x FROM "+differences+") u",
		"SELECT count(*) = 2 FROM (SELECT DISTINCT x * 2 FROM "+differences+") u",
		"SELECT max(r) = 3 FROM (SELECT rank() OVER (ORDER BY x) AS r FROM "+differences+") u",
		"SELECT count(*) = 2 FROM (SELECT DISTINCT x / sum(x) OVER () FROM "+
			"(SELECT sum(n / 3.0) AS x FROM (VALUES (1, 4), (2, 2), (2, 2), (3, 4)) v (g, n) GROUP BY g) t) u",
	)
}

// SU2. Both means seem to be 1.5. In PostgreSQL the second is 1.50000000000000001667.
func TestTotalsThatOnlySeemEqualDoNotTie(t *testing.T) {
	const means = "(SELECT avg(n / 3.0) AS a, avg(11) AS b FROM (VALUES (1, 4), (1, 5), (2, 1), (2, 8)) v (g, n) GROUP BY g) t"
	mustHold(t,
		"SELECT count(*) = 2 FROM (SELECT DISTINCT a / b * 1.0 FROM "+means+") u",
		"SELECT max(r) = 2 FROM (SELECT rank() OVER (ORDER BY a - b / 7) AS r FROM "+means+") u",
	)
}

func TestRoundingDecidesNoEdgeOfAFrame(t *testing.T) {
	frames := func(rows, frame string) string {
		return "SELECT max(c) = 2 FROM (SELECT count(*) OVER (ORDER BY " + frame + ") AS c FROM (VALUES " + rows + ") v (n)) t"
	}
	for n := 4; n < 30; n++ {
		rows := fmt.Sprintf("(%d), (%d)", n, n+3)
		mustHold(t, frames(rows, "n / 3.0 RANGE 1 PRECEDING"), frames(rows, "n / 3.0 DESC RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING"))
	}
	for _, statement := range []string{
		frames("(1), (4)", "n * 0.1 RANGE 0.3 PRECEDING"),
		frames("(4), (5), (10)", "n / 3.0 RANGE 1 PRECEDING"),
		frames("(4), (4), (5)", "n / 3.0 RANGE 0 PRECEDING"),
		frames("(1799020801), (1799021101)", "n / 60.0 RANGE 5 PRECEDING"),
	} {
		if _, table, err := run(t, statement); err != nil || !table.Rows[0][0].Bool() {
			t.Errorf("%s is not true: %v", statement, err)
		}
	}
}

// RB1. These need no PostgreSQL, unlike TestAgainstPostgreSQL/last_digits.
func TestLastDigitsDecideNoKeyOrEdge(t *testing.T) {
	for name, statement := range map[string]string{
		"rounded times":   "SELECT count(*) = 2 FROM (SELECT round(ns / 1e9, 8) FROM (VALUES (1700000000000000010), (1700000000000000030)) v (ns) GROUP BY 1) t",
		"edge of a frame": "SELECT max(c) = 1 FROM (SELECT count(*) OVER (ORDER BY n / 3.0 + 100 RANGE 1 PRECEDING) AS c FROM (VALUES (2), (5)) v (n)) t",
	} {
		t.Run(name, func(t *testing.T) { mustHold(t, statement) })
	}
}

// PostgreSQL cuts a third after 20 digits, and four thirds after 16.
func TestRecurringDecimalsAreCutAsInPostgreSQL(t *testing.T) {
	for name, statement := range map[string]string{
		"three thirds":    "SELECT x < 1 FROM (SELECT sum(n / 3.0) AS x FROM (VALUES (1), (1), (1)) v (n)) t",
		"equal fractions": "SELECT count(DISTINCT a * 1.0 / b) = 2 FROM (VALUES (4, 3), (16000, 12000)) v (a, b)",
		"a short span":    "SELECT (max(ns / 1e9) - min(ns / 1e9))::float8 > 0 FROM (VALUES (1799020800000000010), (1799020800000000030)) v (ns)",
		"whole product":   "SELECT count(*) = 2 FROM (SELECT DISTINCT k * avg FROM (SELECT k, avg(n) FROM (VALUES (7, 6), (9, 4), (9, 5), (9, 5)) v (k, n) GROUP BY k) t) u",
	} {
		t.Run(name, func(t *testing.T) { mustHold(t, statement) })
	}
}

// prices answers each scan with one row of price * 1.5, for a price of 0.3.
type prices struct{ recorder }

func (p *prices) Scan(s Scan) (*Table, error) {
	table, err := p.recorder.Scan(s)
	if err != nil {
		return nil, err
	}
	table.Rows = [][]value.Value{{value.Float(0.44999999999999996)}}
	return table, nil
}

// It takes a dataset, since only a field may be either an integer or a double precision.
func TestAFloatStaysOneAboveDistinct(t *testing.T) {
	mustBeDouble := func(t *testing.T, clause string) {
		statement, err := parse.Query("SELECT (x * 100)::float8 FROM (SELECT DISTINCT price * 1.5 AS x FROM d ORDER BY 1 " + clause + ") t")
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
	t.Run("OFFSET", func(t *testing.T) { mustBeDouble(t, "OFFSET 1") })
}
