package composite

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/reference"
)

var (
	seed    = flag.Uint64("seed", 1, "of the generated statements")
	queries = flag.Int("queries", 1000, "how many statements to generate")
)

// grammar writes statements that nest every kind of step. Each relation has the
// columns k, v and s, so that any can stand for any other. Whatever depends on an
// order is ordered by all of its inputs, so that PostgreSQL's result is the only right one.
type grammar struct {
	*rand.Rand
	aliases int
	named   []string // the WITH queries in scope
}

func (g *grammar) one(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g *grammar) alias() string {
	g.aliases++
	return fmt.Sprint("r", g.aliases)
}

func (g *grammar) of(aliases []string, columns ...string) string {
	return g.one(aliases...) + "." + g.one(columns...)
}

func (g *grammar) number(depth int, in ...string) string {
	switch g.IntN(12) {
	case 0:
		return fmt.Sprintf("(%s %s %s)", g.of(in, "k", "v"), g.one("+", "-"), g.of(in, "k", "v"))
	case 1:
		return fmt.Sprintf("coalesce(%s, %d)", g.of(in, "k", "v"), g.IntN(4))
	case 2:
		return fmt.Sprintf("CASE WHEN %s THEN %s ELSE %d END", g.condition(depth-1, in...), g.of(in, "k", "v"), g.IntN(4))
	case 3:
		return fmt.Sprintf("(%s::int8 %s 2)", g.of(in, "k", "v"), g.one("/", "%"))
	case 4:
		if depth > 0 {
			a := g.alias()
			return fmt.Sprintf("(SELECT %s FROM %s %s%s)", g.aggregate(a), g.relation(depth-1), a, g.correlation(depth-1, a, in))
		}
	}
	return g.of(in, "k", "v")
}

func (g *grammar) text(in ...string) string {
	return fmt.Sprintf(g.one("%s", "%s", "%s", "coalesce(%s, 'a')", "upper(%s)"), g.of(in, "s"))
}

// correlation returns a subquery's WHERE, which mostly reads the outer query.
func (g *grammar) correlation(depth int, inner string, outer []string) string {
	switch g.IntN(5) {
	case 0:
		return ""
	case 1:
		return " WHERE " + g.condition(depth, inner)
	case 2:
		return " WHERE " + g.condition(depth, append([]string{inner}, outer...)...)
	}
	return " WHERE " + g.link([]string{inner}, outer)
}

// link returns a condition between two sides.
func (g *grammar) link(left, right []string) string {
	equal := fmt.Sprintf("%s = %s", g.number(0, left...), g.number(0, right...))
	switch g.IntN(7) {
	case 0:
		return fmt.Sprintf("%s = %s AND %s", g.text(left...), g.text(right...), equal)
	case 1:
		return fmt.Sprintf("%s AND %s %s %s", equal, g.of(left, "v"), g.one("<", "<=", ">", ">=", "<>"), g.of(right, "v"))
	case 2:
		return fmt.Sprintf("%s BETWEEN %s AND %[2]s + 1", g.of(left, "v"), g.of(right, "v"))
	case 3:
		return equal + " AND " + g.condition(0, left...)
	case 4:
		return equal + " AND " + g.condition(0, right...)
	}
	return equal
}

func (g *grammar) condition(depth int, in ...string) string {
	a := g.alias()
	switch choice := g.IntN(12); {
	case choice == 0:
		return fmt.Sprintf("%s IS %s", g.of(in, "k", "v", "s"), g.one("NULL", "NOT NULL"))
	case choice == 1:
		return fmt.Sprintf("%s %s '%s'", g.text(in...), g.one("=", "<>", "<"), g.one("a", "b", "1"))
	case depth <= 0:
	case choice == 2:
		return fmt.Sprintf("(%s %s %s)", g.condition(depth-1, in...), g.one("AND", "OR"), g.condition(depth-1, in...))
	case choice == 3:
		return fmt.Sprintf("%sEXISTS (SELECT 1 FROM %s %s%s)", g.one("", "NOT "), g.relation(depth-1), a, g.correlation(depth-1, a, in))
	case choice == 4:
		return fmt.Sprintf("%s %s (SELECT %s FROM %s %s%s)", g.number(0, in...), g.one("IN", "IN", "NOT IN", "< ANY", ">= ALL"), g.number(0, a), g.relation(depth-1), a, g.correlation(depth-1, a, in))
	case choice == 5:
		return fmt.Sprintf("%s %s (SELECT %s.s FROM %s %[3]s WHERE %[5]s)", g.text(in...), g.one("IN", "NOT IN"), a, g.relation(depth-1), g.condition(0, a))
	case choice == 6:
		return fmt.Sprintf("(%s, %s) %s (SELECT %s.k, %[4]s.s FROM %s %[4]s)", g.of(in, "k"), g.of(in, "s"), g.one("IN", "NOT IN"), a, g.relation(depth-1))
	}
	return fmt.Sprintf("%s %s %d", g.number(depth-1, in...), g.one("=", "<>", "<", ">", ">="), g.IntN(6))
}

func (g *grammar) aggregate(in ...string) string {
	call := g.one("count(*)", "count(%s)", "sum(%s)", "min(%s)", "max(%s)", "count(DISTINCT %s)", "percentile_disc(0.5) WITHIN GROUP (ORDER BY %s)")
	call = strings.Replace(call, "%s", g.of(in[:1], "k", "v"), 1)
	if g.IntN(4) == 0 {
		call += " FILTER (WHERE " + g.condition(0, in[0]) + ")"
	}
	return call
}

func (g *grammar) window(a string) string {
	partition := g.one("", "PARTITION BY "+a+".k ", "PARTITION BY "+a+".s ")
	direction := g.one("", " DESC", " NULLS FIRST", " DESC NULLS LAST")
	total, byValue := fmt.Sprintf("ORDER BY %s.v%s, %[1]s.k, %[1]s.s", a, direction), "ORDER BY "+a+".v"+direction
	edges := []string{"UNBOUNDED PRECEDING", "3 PRECEDING", "1 PRECEDING", "CURRENT ROW", "1 FOLLOWING", "2 FOLLOWING", "UNBOUNDED FOLLOWING"}
	first := g.IntN(len(edges) - 1)
	last := max(1, first+g.IntN(len(edges)-first))
	frame := fmt.Sprintf(" BETWEEN %s AND %s%s", edges[first], edges[last], g.one("", "", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"))
	aggregate := fmt.Sprintf("%s(%s)%s", g.one("sum", "count", "min", "max"), g.of([]string{a}, "k", "v"), g.one("", "", " FILTER (WHERE "+a+".s > 'a')"))
	switch g.IntN(6) {
	case 0:
		return fmt.Sprintf("%s OVER (%s%s)", g.one("rank()", "dense_rank()", aggregate), partition, g.one("", byValue))
	case 1:
		return fmt.Sprintf("%s OVER (%s%s)", strings.ReplaceAll(g.one("row_number()", "ntile(3)", "lag(@.v)", "lead(@.k, 2, @.v)", "lag(@.k, -1)"), "@", a), partition, total)
	case 2:
		return fmt.Sprintf("%s OVER (%s%s %s%s)", strings.ReplaceAll(g.one("first_value(@.k)", "last_value(@.k)", "nth_value(@.k, 2)"), "@", a), partition, total, g.one("ROWS", "GROUPS"), frame)
	case 3:
		return fmt.Sprintf("%s OVER (%s%s ROWS%s)", aggregate, partition, total, frame)
	}
	return fmt.Sprintf("%s OVER (%s%s %s%s)", aggregate, partition, byValue, g.one("RANGE", "GROUPS"), frame)
}

// from returns a FROM clause and its aliases.
func (g *grammar) from(depth int) (string, []string) {
	in := []string{g.alias()}
	text := g.relation(depth) + " " + in[0]
	for len(in) < 3 && g.IntN(3) == 0 {
		a := g.alias()
		switch kind := g.one("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "LATERAL"); kind {
		case "LATERAL":
			inner := g.alias()
			text += fmt.Sprintf(" %s LATERAL (SELECT %s.* FROM %s %[2]s WHERE %[4]s%s) %s ON true", g.one("JOIN", "LEFT JOIN"), inner, g.relation(depth), g.link([]string{inner}, in),
				g.one("", " ORDER BY k, v, s LIMIT 2"), a)
		case "FULL JOIN":
			text += fmt.Sprintf(" FULL JOIN %s %s ON %s = %s", g.relation(depth), a, g.of(in, "k", "v"), g.of([]string{a}, "k", "v"))
		default:
			text += fmt.Sprintf(" %s %s %s ON %s", kind, g.relation(depth), a, g.link(in, []string{a}))
		}
		in = append(in, a)
	}
	if g.IntN(2) == 0 {
		text += " WHERE " + g.condition(depth, in...)
	}
	return text, in
}

func (g *grammar) relation(depth int) string {
	if depth <= 0 || g.IntN(3) == 0 {
		return g.one(append([]string{"(SELECT k, v, s FROM p)", "(SELECT k, v, s FROM q)", "(SELECT k, v, s FROM q WHERE v > 3)"}, g.named...)...)
	}
	return "(" + g.query(depth-1) + ")"
}

func (g *grammar) query(depth int) string {
	switch g.IntN(10) {
	case 0:
		return fmt.Sprintf("(%s) %s%s (%s)", g.query(depth-1), g.one("UNION", "UNION", "INTERSECT", "EXCEPT"), g.one("", " ALL"), g.query(depth-1))
	case 1:
		name, body, outer := g.alias(), g.query(depth-1), g.named
		g.named = append(outer[:len(outer):len(outer)], name, name)
		defer func() { g.named = outer }()
		return fmt.Sprintf("WITH %s AS (%s) SELECT * FROM (%s) %s", name, body, g.query(depth), g.alias())
	case 4:
		a := g.alias()
		return fmt.Sprintf("SELECT k, v + n AS v, s FROM (SELECT *, row_number() OVER (PARTITION BY %s ORDER BY v%s, k, s) AS n FROM %s %s) %[4]s WHERE n = 1",
			g.one("k", "s", "k % 2, s"), g.one("", " DESC", " DESC NULLS LAST"), g.relation(depth), a)
	case 2, 3:
		a := g.alias()
		return fmt.Sprintf("SELECT %s.k, %s AS v, %[1]s.s FROM %[3]s %[1]s", a, g.window(a), g.relation(depth))
	}
	from, in := g.from(depth)
	limit := g.one("", "", "", " ORDER BY 1, 2 DESC, 3 LIMIT 7", " ORDER BY 2, 1, 3 OFFSET 3", " ORDER BY 1 FETCH FIRST 2 ROWS WITH TIES")
	switch g.IntN(6) {
	case 0, 1:
		keys := g.one("1, 3", "1, 3", "ROLLUP (1, 3)", "CUBE (1, 3)", "GROUPING SETS (1, 3)")
		if keys != "1, 3" {
			limit = "" // PostgreSQL 15 does not sort by a key that WHERE makes constant, though a grouping set makes it NULL.
		}
		return fmt.Sprintf("SELECT %s AS k, %s AS v, %s AS s FROM %s GROUP BY %s%s%s", g.one(g.of(in, "k"), "coalesce("+g.of(in, "v")+", 0)"), g.aggregate(in...), g.text(in...), from,
			keys, g.one("", "", " HAVING count(*) > 1"), limit)
	case 2:
		return fmt.Sprintf("SELECT %s AS k, %s AS v, min(%s) AS s FROM %s", g.aggregate(in...), g.aggregate(in[len(in)-1]), g.text(in...), from)
	case 3:
		return fmt.Sprintf("SELECT DISTINCT ON (1) %s AS k, %s AS v, %s AS s FROM %s ORDER BY 1, 2 DESC, 3", g.of(in, "k"), g.number(depth, in...), g.text(in...), from)
	}
	return fmt.Sprintf("SELECT %s%s AS k, %s AS v, %s AS s FROM %s%s", g.one("", "", "DISTINCT "), g.number(depth, in...), g.number(depth, in...), g.text(in...), from, limit)
}

func testGenerated(t *testing.T, pair *reference.Pair) {
	g := &grammar{Rand: rand.New(rand.NewPCG(*seed, 0))}
	data := &generator{Rand: g.Rand}
	for _, name := range []string{"p", "q"} {
		var events []reference.Event
		for range 14 {
			events = append(events, reference.Event{"time": start, "k": data.sometimes(6, g.IntN(4)), "v": data.sometimes(6, g.IntN(9)), "s": data.sometimes(6, g.one("a", "b", "1"))})
		}
		pair.Load(t, name, "time timestamptz, k bigint, s text, v bigint", events)
	}
	pair.Exec(t, "SET jit = off")
	verdicts, withRows := map[reference.Verdict]int{}, 0
	for i := range *queries {
		text := g.query(g.IntN(3))
		outcome := pair.Compare(t, reference.Query{SQL: text})
		// The second run keeps its plan, and the third uses that.
		for again := 0; again < 2 && i%8 == 0 && outcome.Verdict == reference.Agrees; again++ {
			outcome = pair.Compare(t, reference.Query{SQL: text})
		}
		verdicts[outcome.Verdict]++
		switch outcome.Verdict {
		case reference.Agrees:
			withRows += oneIf(len(outcome.Answer.Rows) > 0)
		case reference.NoReference:
		default:
			t.Errorf("%s\n%v", text, outcome)
		}
	}
	t.Logf("%v; %d of those that agree have rows", verdicts, withRows)
	if withRows < *queries*2/3 {
		t.Error("too few statements show anything")
	}
}
