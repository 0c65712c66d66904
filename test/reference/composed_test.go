package reference

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

var (
	compositions = flag.Int("compositions", 600, "how many statements to compose from arithmetic, for each seed")
	seeds        = flag.Uint64("seeds", 2, "how many seeds to compose them with, from -seed on")
)

const ledgerColumns = "id bigint, g bigint, n bigint, k bigint, start bigint, stop bigint, price float8"

// ledgerEvents has few different numbers, so that ties are common. start and stop are times in milliseconds.
func (r random) ledgerEvents() (events []Event) {
	for id := range 10 {
		start := 1799020800000 + r.IntN(20)
		events = append(events, Event{"id": id, "g": id % 2, "n": pick(r, 1, 2, 3, 7, 14, 29, 57, 115), "k": pick(r, 1, 2, 4, 5, 10),
			"start": start, "stop": start + pick(r, 1, 7, 100, 5000), "price": pick(r, 0.5, 0.25, 1.5, 7.125)})
		if r.IntN(10) == 0 {
			delete(events[id], pick(r, "n", "k", "price"))
		}
	}
	return events
}

// composer writes expressions over the numbers in a row.
type composer struct {
	random
	columns []string
}

// ledgerNumbers have no recurring decimal, and aggregate makes none, nor a total with both signs: testTies has those.
var ledgerNumbers = []string{"n", "k", "n / 10.0", "n * 0.1", "n / 100.0", "n * 0.07", "n * 100.0 / k", "n::numeric / k", "k / 1000.0",
	"stop / 1000.0 - start / 1000.0", "stop * 0.001 - start * 0.001", "n / 100.0 * 100"}

// deletedNumbers need no reference, and so can be anything.
var deletedNumbers = append([]string{"price", "price * 0.1", "n / 3.0", "n / k", "stop * 1000003 / 1e6", "start * 1000003 / 1e6",
	"sqrt(n * 0.01)", "sqrt(k / 100.0)", "power(0.1, k)", "log(10, k)", "div(n * 0.1, 0.1)", "gcd(n / 100.0 * 100, 7)", "length(to_char(n * 0.1, 'FM99.99'))"}, ledgerNumbers...)

func (c composer) constant() string {
	return pick(c.random, "0", "1", "2", "3", "7", "14", "0.1", "0.3", "0.7", "0.07", "0.001", "1.4", "2.9", "0.5")
}

func (c composer) number(depth int) string {
	if depth <= 0 {
		return "(" + pick(c.random, c.columns...) + ")"
	}
	x, y := c.number(depth-1), c.number(c.IntN(depth))
	return pick(c.random,
		"("+x+" + "+y+")", "("+x+" - "+y+")", "("+x+" - "+y+")", "("+x+" - "+c.constant()+")", "("+x+" + "+c.constant()+")",
		"("+x+" * "+pick(c.random, "10", "100", "1000", "0.1", "3", "1.5")+")", "("+x+" / "+pick(c.random, "10.0", "1e3", "0.1", "4.0")+")",
		"abs("+x+")", "greatest("+x+", "+y+")", "coalesce("+x+", "+y+")", "nullif("+x+" * 1.0, "+c.constant()+")",
		"CASE WHEN "+c.condition(depth-1)+" THEN "+x+" ELSE "+y+" END",
		x+"::numeric", x+"::numeric(20, 2)", "round("+x+"::numeric, 1)", "trunc("+x+" * 1.0, 2)", "("+x+" * 1.0 % 0.1)",
		pick(c.random, "floor", "ceil", "round", "sign")+"("+x+" * 1.0)", x+"::bigint",
	)
}

// double is a number that has met a double precision. Nothing adds those up, which the contract does otherwise than PostgreSQL.
func (c composer) double(depth int) string {
	x := c.number(depth)
	return pick(c.random, x+"::float8", "("+x+" - "+c.number(0)+"::float8)", "("+x+" * 10::float8)", "("+x+" - floor("+c.number(0)+"::float8))",
		"greatest("+x+", 0::float8)", "sqrt(abs("+x+")::float8)")
}

func (c composer) condition(depth int) string {
	x, op := c.number(depth), pick(c.random, " = ", " > ", " >= ", " < ")
	if c.IntN(5) == 0 {
		x = c.double(depth)
	}
	if c.IntN(8) == 0 {
		return x + " * 1.0 IN (" + c.constant() + ", " + c.constant() + ", " + c.constant() + ")"
	}
	return x + op + pick(c.random, c.constant(), c.constant(), c.number(0), c.number(depth))
}

func (c composer) aggregate(depth int) string {
	x := c.number(depth)
	return pick(c.random, "min("+x+")", "max("+x+")", "sum(abs("+x+"))", "avg(coalesce(abs("+x+"), 0))", "avg(coalesce(abs("+c.number(0)+"), 1))")
}

// relation returns a query with the columns id, g, x and y.
func (r random) relation(depth int) string {
	from, c := "ledger", composer{r, ledgerNumbers}
	if depth > 0 {
		from, c = "("+r.relation(depth-1)+") t", composer{r, []string{"x", "y"}}
	}
	term := func() string { return c.number(r.IntN(2)) }
	total := func() string { return c.aggregate(r.IntN(2)) }
	switch r.IntN(8) {
	case 0:
		return fmt.Sprintf("SELECT g AS id, g, %s AS x, %s AS y FROM %s GROUP BY g", total(), total(), from)
	case 1:
		return fmt.Sprintf("SELECT g AS id, g, %s AS x, %s AS y FROM %s GROUP BY g", composer{r, []string{total(), total()}}.number(1), total(), from)
	case 2:
		return fmt.Sprintf("SELECT id, g, %s AS x, %s OVER (PARTITION BY g) AS y FROM %s", term(), total(), from)
	case 3:
		x := term()
		return fmt.Sprintf("SELECT id, g, %s AS x, lag(%s) OVER (ORDER BY id) AS y FROM %s", x, x, from)
	case 4:
		return fmt.Sprintf("SELECT id, g, %s AS x, (SELECT %s FROM %s) AS y FROM %[3]s", term(), total(), from)
	case 5:
		return fmt.Sprintf("SELECT id, g, %s AS x, %s AS y FROM %s UNION ALL SELECT id + %d, g, %s, %s FROM %[3]s", term(), term(), from, 100<<depth, term(), term())
	}
	return fmt.Sprintf("SELECT id, g, %s AS x, %s AS y FROM %s%s", term(), term(), from, pick(r, "", " ORDER BY id LIMIT 100"))
}

func (r random) composition() string {
	from, c := "ledger", composer{r, ledgerNumbers}
	if r.IntN(4) > 0 {
		from, c = "("+r.relation(r.IntN(2))+") t", composer{r, []string{"x", "y"}}
	}
	x, over := c.number(r.IntN(3)), composer{r, []string{c.aggregate(0), c.aggregate(1)}}
	return pick(r,
		"SELECT id, "+x+" * 1e6 FROM "+from,
		"SELECT id, "+c.double(r.IntN(2))+" * 1e6 FROM "+from,
		"SELECT id FROM "+from+" WHERE "+c.condition(r.IntN(3)),
		"SELECT id FROM "+from+" WHERE "+c.condition(r.IntN(2)),
		"SELECT g, "+over.number(1+r.IntN(2))+" FROM "+from+" GROUP BY g",
		"SELECT g FROM "+from+" GROUP BY g HAVING "+over.condition(r.IntN(2)),
		"SELECT id FROM "+from+" WHERE "+x+" = (SELECT max("+x+") FROM "+from+")",
		"SELECT id FROM "+from+" WHERE "+x+" * 1.0 IN (SELECT "+c.number(1)+" * 1.0 FROM "+from+")",
		"SELECT count(*) FROM "+from+" GROUP BY "+x+" * 1.0",
		"SELECT count(DISTINCT "+x+") FROM "+from,
		"SELECT id, rank() OVER (ORDER BY "+x+") FROM "+from,
	)
}

// dashboards are ordinary statements, which no tie may have refused. Their quotients recur.
var dashboards = []string{
	"SELECT g FROM calls GROUP BY g HAVING avg(ms) > 200", "SELECT g FROM calls GROUP BY g HAVING avg(ms) / 1000 >= 0.2",
	"SELECT g FROM calls GROUP BY g HAVING avg(errors) * 100 > 140", "SELECT g FROM calls GROUP BY g HAVING sum(errors) * 100.0 / sum(total) > 5",
	"SELECT id FROM calls WHERE errors * 100.0 / total > 5", "SELECT g, sum(bytes) / 1e6, sum(bytes / 1e6), max(bytes / 1024.0 / 1024) FROM calls GROUP BY g",
	"SELECT g, round(avg(ms), 1), round(avg(ms) / 1000, 3), round(sum(ms / 1000.0), 2), round(avg(ms / 1000.0), 3) FROM calls GROUP BY g",
	"SELECT id, round(errors * 1.0 / total * 100, 1), round(ms * 0.001, 2) FROM calls",
	"WITH r AS (SELECT g, sum(errors) * 1.0 / sum(total) AS q FROM calls GROUP BY g) SELECT g, round(q * 100, 1), round(q, 2) FROM r WHERE q > 0.05",
	"WITH r AS (SELECT g, sum(errors) * 1.0 / sum(total) AS q FROM calls GROUP BY g) SELECT g FROM r WHERE q * 100 >= 7",
	"WITH r AS (SELECT g, count(*) FILTER (WHERE errors > 0) * 1.0 / count(*) * 100 AS q FROM calls GROUP BY g) SELECT g FROM r WHERE q >= 50",
	"WITH r AS (SELECT g, avg(errors) AS q FROM calls GROUP BY g) SELECT g FROM r WHERE q = (SELECT max(q) FROM r)",
	"WITH r AS (SELECT g, sum(ms / 1000.0) AS q FROM calls GROUP BY g) SELECT g FROM r WHERE q = (SELECT max(q) FROM r)",
	"WITH r AS (SELECT g, avg(errors) AS q FROM calls GROUP BY g) SELECT g, q - lag(q) OVER (ORDER BY g), q > lag(q) OVER (ORDER BY g) FROM r",
	"SELECT g, avg(errors) - avg(avg(errors)) OVER (), rank() OVER (ORDER BY sum(ms / 1000.0)) FROM calls GROUP BY g",
	"SELECT id FROM calls WHERE ms / 3.0 = (SELECT max(ms / 3.0) FROM calls)", "SELECT id FROM calls WHERE ms * 0.07 = (SELECT min(ms * 0.07) FROM calls)",
	"SELECT id FROM calls WHERE ms / 3.0 IN (SELECT max(ms / 3.0) FROM calls GROUP BY g)", "SELECT id FROM calls WHERE ms > (SELECT avg(ms) FROM calls)",
	"SELECT id FROM calls WHERE ms > (SELECT avg(ms) + stddev(ms) FROM calls)", "SELECT id FROM calls WHERE ms * 2 > 2 * (SELECT avg(ms) FROM calls)",
	"SELECT id FROM (SELECT id, ms / 7.0 AS x, max(ms / 7.0) OVER (PARTITION BY g) AS most FROM calls) t WHERE x = most",
	"SELECT id FROM calls ORDER BY errors * 1.0 / total DESC, id LIMIT 20", "SELECT g FROM calls GROUP BY g ORDER BY sum(ms / 1000.0), g LIMIT 20",
	"SELECT id FROM calls ORDER BY id LIMIT (SELECT count(*) * 0.1 FROM calls)",
	"SELECT g, max(extract(epoch FROM time)) - min(extract(epoch FROM time)), max(start / 1000.0) - min(start / 1000.0) FROM calls GROUP BY g",
	"SELECT g, round(max(cost * 1.5 - 0.3)::numeric, 2), round(min(cost / 2)::numeric, 2), round((max(cost * 0.5) * 10)::numeric, 1) FROM calls GROUP BY g",
	"SELECT id, round(x::numeric, 2) FROM (SELECT id, cost * 1.5 - price AS x FROM calls ORDER BY id LIMIT 1000) t",
	"SELECT g, round(avg(cost)::numeric, 2), round(sum(cost * 0.5)::numeric, 2), round(avg(cost)::numeric * 100) FROM calls GROUP BY g",
	"SELECT g, round(avg(price)::numeric, 1), floor(avg(price)), sum(price * 1.5) FROM calls GROUP BY g HAVING avg(price) > 1.25",
}

func testDashboards(t *testing.T, pair *Pair, r random) {
	var events []Event
	for id := range 600 {
		events = append(events, Event{"id": id, "g": r.IntN(150), "ms": 195 + 5*r.IntN(3), "errors": pick(r, 0, 1, 2, 7), "total": pick(r, 20, 30, 100, 400),
			"bytes": r.IntN(1e7), "start": 1799020800000 + r.IntN(9), "price": pick(r, 0.25, 1.5, 2.25), "cost": float64(10*r.IntN(90)+1+r.IntN(9)) / 100,
			"time": fmt.Sprintf("2027-01-04T09:00:00.%06dZ", r.IntN(50))})
	}
	pair.Load(t, "calls", "id bigint, time timestamptz, g bigint, ms bigint, errors bigint, total bigint, bytes bigint, start bigint, price float8, cost float8", events)
	for _, statement := range dashboards {
		pair.MustAgree(t, statement)
	}
}

// testCompositions allows no difference, with or without a warning, and no refusal.
func testCompositions(t *testing.T, pair *Pair) {
	for s := *seed; s < *seed+*seeds; s++ {
		r := random{rand.New(rand.NewPCG(s, 5))}
		name, events := fmt.Sprint("ledger", s), r.ledgerEvents()
		pair.Load(t, name, ledgerColumns, events)
		counts := map[Verdict]int{}
		for range *compositions {
			statement := strings.ReplaceAll(r.composition(), "ledger", name)
			outcome := pair.Compare(t, Query{SQL: statement, AllDigits: true})
			counts[outcome.Verdict]++
			if outcome.Verdict != Agrees && outcome.Verdict != NoReference {
				t.Errorf("%s\n\t%s", statement, outcome)
			} else if *verbose && outcome.Verdict != Agrees {
				t.Logf("%s\n\t%s", statement, outcome)
			}
		}
		t.Log(s, counts)
		if counts[Agrees] < *compositions*80/100 {
			t.Errorf("seed %d: too few statements agree: %v", s, counts)
		}
		for range *compositions * 4 {
			deleteMustMatchItsDryRun(t, composer{r, deletedNumbers}.condition(r.IntN(4)), events)
		}
	}
}

// deleteMustMatchItsDryRun evaluates a condition in both ways, for each event that the query is not refused for.
func deleteMustMatchItsDryRun(t *testing.T, where string, events []Event) {
	condition, err := planner.NewCondition(t.Context(), sql.CurrentDialect, where, nil)
	if err != nil {
		return
	}
	statement, err := parse.Query("SELECT count(*) FROM ledger WHERE " + where)
	if err != nil {
		t.Fatal(err)
	}
	plan, err := planner.Plan(statement, nil, 0)
	if err != nil || plan.Filter == nil || condition.Filter == nil {
		return
	}
	for _, e := range events {
		var raised sql.Warnings
		counted := plan.Filter.Eval(rowOf(plan.Fields, e), &raised).Bool()
		deleted := condition.Filter.Eval(rowOf(condition.Fields, e), new(sql.Warnings)).Bool()
		if counted != deleted && (plan.Refusal(raised) == nil || !condition.MayLoseDigits) {
			t.Errorf("%s\n\tof %v is %t in a dry run, and %t in a delete", where, e, counted, deleted)
			return
		}
	}
}
