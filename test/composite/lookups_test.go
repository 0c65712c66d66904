package composite

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// Customer n has n rows in the table, so the join repeats its events as a weight of n would.
func TestAggregatesBelowAJoinEqualPlainOnes(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, "--log", "1", "--blob", "1", "--replicas", "1", "--hurry")
	token, rng := cluster.Tenant("acme"), rand.New(rand.NewPCG(1, 1))
	a := asker{T: t, api: cluster.Client(token)}
	var table strings.Builder
	for id := range 7 {
		table.WriteString(strings.Repeat(fmt.Sprintf(`{"id": %d, "plan": %d}`+"\n", id, id/2), id))
	}
	post(t, cluster, token, "customers", table.String()+`{"id": 9, "plan": 9}`)
	weights := map[string]string{"plain": "", "plain_joined": "customer", "sampled": "rate", "sampled_joined": "rate * customer"}
	for name, weight := range weights {
		settings := client.Settings{Partitions: 4}
		if weight != "" {
			settings.Derived, settings.Weight = &map[string]string{"w": weight}, new("w")
		}
		if _, err := a.api.Configure(t.Context(), name, settings); err != nil {
			t.Fatal(err)
		}
	}
	for range 8 {
		var events strings.Builder
		for range 1000 {
			customer := rng.IntN(7)
			mixed := []string{`"n/a"`, "true", "null", "3", "2.5"}[rng.IntN(2+customer/2)]
			fmt.Fprintf(&events, `{"time": %d, "customer": %d, "rate": %d, "ms": %.2f, "n": %d, "who": "u%d", "mixed": %s}`+"\n",
				time.Now().Add(-time.Duration(rng.Int64N(1e12))).UnixNano(), customer, 1+9*rng.IntN(3), rng.ExpFloat64()*50, rng.IntN(300), rng.IntN(3000), mixed)
		}
		for name := range weights {
			post(t, cluster, token, name, events.String())
		}
	}
	for _, aggregates := range []string{
		"percentile_disc(0.99) WITHIN GROUP (ORDER BY e.ms), percentile_disc(0.3) WITHIN GROUP (ORDER BY e.ms DESC), median(e.n), avg(e.ms)",
		"percentile_cont(ARRAY[0.5, 0.77]) WITHIN GROUP (ORDER BY e.ms) FILTER (WHERE e.n > 100), approx_percentile(e.ms, 0.9)",
		"percentile_disc(0.5) WITHIN GROUP (ORDER BY e.time), percentile_disc(0.5) WITHIN GROUP (ORDER BY e.n / 1000.0)",
		"percentile_disc(0.5) WITHIN GROUP (ORDER BY e.mixed), median(e.mixed)",
		"count(DISTINCT e.who), count(DISTINCT e.customer), approx_count_distinct(e.who), count(DISTINCT e.mixed), mode() WITHIN GROUP (ORDER BY e.n)",
		"stddev(e.ms), var_pop(e.n), corr(e.ms, e.n), median(e.ms) FILTER (WHERE e.n < 0)",
	} {
		for _, name := range []string{"plain", "sampled"} {
			const rest = "e.time > now() - interval '1 hour' GROUP BY 1 ORDER BY 1"
			joined := "SELECT c.plan, " + aggregates + " FROM " + name + " e JOIN customers c ON c.id = e.customer WHERE " + rest
			want, answer := a.ask("SELECT div(customer, 2), " + aggregates + " FROM " + name + "_joined e WHERE customer > 0 AND " + rest)
			if plan, _ := a.ask("EXPLAIN " + joined); answer == nil || !strings.Contains(plan, `GROUP BY t."customer"]`) {
				t.Fatalf("the plan is %s, and the plain answer %s", plan, want)
			}
			for range 4 { // The later ones may come from views.
				a.expect(joined, want)
			}
		}
	}
	a.expect("SELECT median(e.ms), count(DISTINCT e.who), count(DISTINCT coalesce(e.who, '')) FROM customers c LEFT JOIN plain e ON c.id = e.customer WHERE c.id = 9", "[[<nil> 0 1]]")
	if n := cluster.Metric("shardlog_query_view_events_total", `event="audit_mismatch"`); n > 0 {
		t.Errorf("%v views differed from scans", n)
	}
}

// BenchmarkLookups compares aggregates by customer with the same by a table's plan, and with weights.
func BenchmarkLookups(b *testing.B) {
	for _, customers := range []uint64{100, 30_000} {
		b.Run(fmt.Sprint(customers), func(b *testing.B) {
			cluster := harness.Start(b)
			token, sizes := cluster.Tenant("acme"), rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.05, 1, customers-1)
			api := cluster.Client(token)
			var body []byte
			for id := range customers {
				body = fmt.Appendf(body, `{"id": "c%d", "plan": "p%d"}`+"\n", id, id%4)
			}
			post(b, cluster, token, "customers", string(body))
			if _, err := api.Configure(b.Context(), "sampled", client.Settings{Weight: new("rate")}); err != nil {
				b.Fatal(err)
			}
			for range 100 {
				body = body[:0]
				for range 50_000 {
					body = fmt.Appendf(body, `{"time": %d, "customer": "c%d", "ms": %.3f, "who": %d, "rate": %v}`+"\n", time.Now().Add(-rand.N(10*time.Minute)).UnixNano(),
						sizes.Uint64(), math.Exp(3+rand.NormFloat64()), rand.N(100_000), math.Pow10(rand.N(3)))
				}
				post(b, cluster, token, "plain", string(body))
				post(b, cluster, token, "sampled", string(body))
			}
			for _, aggregate := range []string{"percentile_disc(0.99) WITHIN GROUP (ORDER BY e.ms)", "approx_percentile(e.ms, 0.99)", "count(DISTINCT e.who)"} {
				for _, turn := range [][2]string{{"first", "e.customer <> $since"}, {"repeated", "e.time > now() - interval '1 hour'"}} {
					b.Run(aggregate[:strings.Index(aggregate, "(")]+"/"+turn[0], func(b *testing.B) {
						text := func(key, from string) string {
							return "SELECT " + key + ", " + aggregate + " FROM " + from + " WHERE " + turn[1] + " GROUP BY 1"
						}
						compare(b, api, []string{"customer", "plan", "weighted"}, []string{
							text("customer", "plain e"), text("c.plan", "plain e JOIN customers c ON c.id = e.customer"), text("customer", "sampled e")})
					})
				}
			}
		})
	}
}
