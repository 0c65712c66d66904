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
