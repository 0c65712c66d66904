package query

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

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

func TestLargeResultsCrossNodesAbridgedAndAreStillExact(t *testing.T) {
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
		for _, kind := range []string{"leaders", "windows", "numbers"} {
			if c.counted(func(m *metrics) prometheus.Counter { return m.shortcuts.WithLabelValues(kind) }) == 0 {
				t.Errorf("%d nodes never used %s", nodes, kind)
			}
		}
		if c.counted(func(m *metrics) prometheus.Counter { return m.doubts.WithLabelValues("groups") }) == 0 {
			t.Errorf("%d nodes never had a doubt", nodes)
		}
	}
}
