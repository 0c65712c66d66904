package query

import (
	"fmt"
	"testing"
)

// BenchmarkSlidingWindow repeats a panel over 3M to 4M rows in four sorted blocks
// and 100 fresh ones, moving its start a little each time.
func BenchmarkSlidingWindow(b *testing.B) {
	const large = 1 << 20
	c := newCluster(b, 1, 1)
	for i := range int64(4) {
		c.send(events(large, i*large))
	}
	for i := range int64(100) {
		c.send(events(500, 4*large+i*500))
	}
	for _, uncached := range []bool{false, true} {
		b.Run(fmt.Sprint("uncached=", uncached), func(b *testing.B) {
			for from := int64(0); b.Loop(); from = (from + 9973) % large {
				_, err := c.try(Request{SQL: "SELECT k, count(*), avg(v) FROM d WHERE time >= " + stamp(from) + " GROUP BY k", NoResultCache: uncached})
				c.must(err)
			}
		})
	}
}

// BenchmarkWrapped compares a repeating aggregation with the same inside a WITH or under a window.
func BenchmarkWrapped(b *testing.B) {
	const bare = "SELECT k, count(*) AS n, sum(v) AS total FROM d WHERE v >= 0 GROUP BY k"
	c := newCluster(b, 2, 8)
	c.must(c.resize(4))
	for range 40 {
		c.send(events(5000, 0))
	}
	for _, q := range []struct{ name, text string }{
		{"bare", bare},
		{"with", "WITH a AS (" + bare + ") SELECT * FROM a"},
		{"window", "SELECT k, n - lag(n) OVER (ORDER BY k), total FROM (" + bare + ") a"},
		{"two scans", "SELECT k, n, total FROM (" + bare + ") a WHERE n > (SELECT count(*) / 100 FROM d)"},
	} {
		b.Run(q.name, func(b *testing.B) {
			for b.Loop() {
				a, err := c.try(Request{SQL: q.text})
				c.must(err)
				a.Release()
			}
		})
	}
}
