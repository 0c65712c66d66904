package query

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/place"
)

func TestANextOwnerIsWarmWhenItTakesOver(t *testing.T) {
	const text, want = "SELECT count(*), sum(v) FROM d", "[[10000 49995000]]"
	// A hedged request would have another node fetch the block.
	c := newCluster(t, 3, 1, withoutHedging)
	c.send(events(10000, 0))
	_, err := c.compact(0)
	c.must(err)
	move := func(o place.Override) {
		for _, n := range c.nodes {
			n.SetOverrides(place.Overrides{0: o})
		}
	}
	fetches := func(node int) int64 { return c.nodes[node].cache.Stats().Fetches }

	move(place.Override{First: "1", Next: "2"})
	c.expect(text, want)
	c.eventually("the next owner reads the block", func() bool { return fetches(2) > 0 && len(c.nodes[1].shadowing.running) == 0 })
	if fetches(0) > 0 || fetches(1) == 0 {
		t.Fatal("the shard was not served by its first node")
	}
	warm := fetches(2)
	move(place.Override{First: "2"})
	c.unplug[1]()
	c.expect(text, want)
	if fetches(2) != warm || fetches(0) > 0 {
		t.Errorf("the next owner had made %d reads, and has made %d now; the coordinator %d", warm, fetches(2), fetches(0))
	}
}
