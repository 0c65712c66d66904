package query

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func (c *cluster) counted(of func(*metrics) prometheus.Counter) (sum float64) {
	for _, n := range c.nodes {
		var m dto.Metric
		c.must(of(n.metrics).Write(&m))
		sum += m.GetCounter().GetValue()
	}
	return sum
}

func TestLargeResultsCrossNodesPrunedAndAreStillExact(t *testing.T) {
	for _, nodes := range []int{4, 56} { // The second goes through relays.
		c := newCluster(t, nodes, 512)
		c.must(c.resize(map[int]shard.Width{4: 8, 56: 512}[nodes]))
		rng := rand.New(rand.NewPCG(1, 1))
		keys := rand.NewZipf(rng, 1.1, 1, 2000)
		var all []event
		send := func(n int, make func() event) {
			list := slices.Repeat([]event{{}}, n)
			for i := range list {
				list[i] = make()
			}
			c.send(list)
			all = append(all, list...)
		}
		check := func() {
			t.Helper()
			sums, values := map[int64]int64{}, []int64{}
			for _, e := range all {
				sums[e.k] += e.v
				values = append(values, e.v)
			}
			var top [][]int64
			for k, sum := range sums {
				top = append(top, []int64{k, sum})
			}
			slices.SortFunc(top, func(a, b []int64) int { return slices.Compare([]int64{b[1], a[0]}, []int64{a[1], b[0]}) })
			slices.Sort(values)
			for range 2 {
				c.expect("SELECT k, sum(v) FROM d GROUP BY k ORDER BY 2 DESC LIMIT 3", fmt.Sprint(top[:3]))
				c.expect("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY v) FROM d", fmt.Sprintf("[[%d]]", values[(len(values)-1)/2]))
				c.expect("SELECT count(DISTINCT k) FROM d", fmt.Sprintf("[[%d]]", len(sums)))
			}
		}
		for range 40 {
			send(1000, func() event { return event{1, int64(keys.Uint64()), rng.Int64N(1000)} })
		}
		for _, s := range c.layout.ReadSet(c.id, 8) {
			_, err := c.compact(s)
			c.must(err)
		}
		check()
		// One shard now has a leader that is small elsewhere, and a median of its own.
		send(20_000, func() event { return event{1, 900, 5000 + rng.Int64N(1000)} })
		send(20_000, func() event { return event{1, 901, 5000 + rng.Int64N(1000)} })
		check()
		c.unplug[1]()
		check()
		for _, kind := range []string{"candidates", "windows", "numbers"} {
			if c.counted(func(m *metrics) prometheus.Counter { return m.shortcuts.WithLabelValues(kind) }) == 0 {
				t.Errorf("%d nodes never used %s", nodes, kind)
			}
		}
		if c.counted(func(m *metrics) prometheus.Counter { return m.pruningRetries.WithLabelValues("groups") }) == 0 {
			t.Errorf("%d nodes never had a doubt", nodes)
		}
	}
}

func TestALedOrPrunedQueryLeavesOutJustTheShardThatIsLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 64)
	c.must(c.resize(8))
	lost, saved := c.layout.ReadSet(c.id, 8)[3], map[logtypes.Shard][]event{}
	for first := int64(0); len(saved) < 8; first += 50 {
		list := events(100, 0)
		for i := range list {
			list[i].k, list[i].v = 1000/int64(i+1), first+int64(i)
		}
		to := c.send(list).shard
		saved[to] = append(saved[to], list...)
	}
	const text = "SELECT count(DISTINCT v), percentile_disc(1) WITHIN GROUP (ORDER BY v) FROM d"
	for round := range 4 { // The first ones leave numbers learned.
		if round == 3 {
			c.silence(lost)
			delete(saved, lost)
		}
		var values []int64
		for _, list := range saved {
			for _, e := range list {
				values = append(values, e.v)
			}
		}
		values = slices.Compact(slices.Sorted(slices.Values(values)))
		a, err := c.nodes[round].Query(t.Context(), tenant, Request{SQL: text, AllowPartial: true})
		c.must(err)
		if want := fmt.Sprintf("[[%d %d]]", len(values), values[len(values)-1]); fmt.Sprint(a.Rows) != want || len(a.Positions) != len(saved) {
			t.Errorf("round %d gave %v from %d shards, want %s", round, a.Rows, len(a.Positions), want)
		}
	}
}
