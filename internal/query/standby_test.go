package query

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/query/ahead"
)

func TestAStandbyPreparesForAllQueriesOnceAFewComeToIt(t *testing.T) {
	const early, late = "SELECT count(*) FROM d", "SELECT sum(k) FROM d"
	c := newCluster(t, 2, 1)
	_, err := c.compact(c.send(events(1000, 0)).shard)
	c.must(err)
	for range 2 {
		c.expect(early, "[[1000]]")
		c.expect(late, "[[4500]]")
	}
	first := 0
	if len(c.nodes[1].cache.Groups()) > 0 {
		first = 1
	}
	standby := c.nodes[1-first]
	var told ahead.Stats
	c.eventually("the standby has looked at both queries", func() bool {
		told = standby.ahead.Stats()
		return told.Habits == 2 && told.Rehearsals >= 2
	})
	if n := standby.cache.Stats().Fetches; n > 0 {
		t.Fatalf("it fetched %d times for small queries that another node serves", n)
	}

	c.unplug[first]()
	c.nodes[0] = standby
	c.expect(early, "[[1000]]")
	one := standby.ahead.Stats().Bytes - told.Bytes
	c.eventually("the other query has its result too", func() bool {
		c.expect(early, "[[1000]]")
		return standby.ahead.Stats().Bytes >= told.Bytes+2*one
	})
	if a := c.expect(late, "[[4500]]"); one <= 0 || a.Stats.RowsScanned > 0 {
		t.Errorf("a result takes %d bytes, and the other query scanned %d rows", one, a.Stats.RowsScanned)
	}
}
