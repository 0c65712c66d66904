package query

import (
	"fmt"
	"strconv"
	"strings"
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
		// Each $i is another number at every turn.
		{"now", "WITH a AS (" + strings.Replace(bare, "v >= 0", "time < now() - interval '1 second' AND v >= 0", 1) + ") SELECT * FROM a"},
		{"quoted time", "WITH a AS (" + strings.Replace(bare, "v >= 0", "time > '1970-01-01T00:00:00.$iZ' AND v >= 0", 1) + ") SELECT * FROM a"},
		{"list", "SELECT count(*) FROM d WHERE v IN (SELECT generate_series(1, 1000))"},
		{"new", "WITH a AS (" + strings.Replace(bare, "v >= 0", "time < '1970-01-01' AND v >= $i", 1) + ") SELECT * FROM a"},
	} {
		b.Run(q.name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				a, err := c.try(Request{SQL: strings.Replace(q.text, "$i", strconv.Itoa(i), 1)})
				c.must(err)
				a.Release()
			}
		})
	}
}
