package query

import "testing"

// A node works ahead of a query that repeats, so its cache is not empty after a
// compaction. But what it keeps must level off while the same rows are rewritten,
// and once they are deleted nothing may be left: no block, result or bundle. The
// query keeps coming all along, so nothing goes for being idle.
func TestARepeatingQueryKeepsNothingOfBlocksThatLeftTheLiveSet(t *testing.T) {
	const text = "SELECT v, count(*) FROM d GROUP BY v ORDER BY v LIMIT 1"
	const blocks, rewrites = 8, 4 // enough to be worth merging
	c := newCluster(t, 1, 1)
	type bytes struct{ cached, ahead int64 }
	kept := func(rows string) bytes {
		c.expect(text, rows)
		return bytes{c.nodes[0].cache.Stats().MemoryBytes, c.nodes[0].ahead.Stats().Bytes}
	}
	s := c.send(events(1, 0)).shard
	rewrite := func() {
		_, err := c.compactInto(s, blocks)
		c.must(err)
	}
	bare := kept("[[0 1]]").ahead // what it takes to remember the query

	c.send(events(16_000, 0)[1:])
	rewrite()
	var level bytes
	c.eventually("results are merged", func() bool {
		now := c.nodes[0].ahead.Stats()
		merged := now.Merged > 0 && now.Bytes == level.ahead
		level = kept("[[0 1]]")
		return merged && level.cached > 0 && level.ahead > bare
	})
	for range rewrites {
		before := c.nodes[0].ahead.Stats().Rehearsals
		rewrite()
		c.eventually("what is kept is back at its level", func() bool {
			rehearsed, now := c.nodes[0].ahead.Stats().Rehearsals > before, kept("[[0 1]]")
			return rehearsed && now.ahead > bare && now.ahead < level.ahead*3/2 && now.cached < level.cached*3/2
		})
	}
	for k := range int64(10) {
		_, err := c.deleteKey(k)
		c.must(err)
	}
	rewrite()
	c.eventually("nothing is kept", func() bool { return kept("[]") == bytes{0, bare} })
}
