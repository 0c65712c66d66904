package exact

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// BenchmarkBags fills and encodes a bag of log-normal durations, as a pane does, and unites eight of those, as a rollup does.
func BenchmarkBags(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, n := range []int{100, 3000, 100_000} {
		var keys [8][]int64
		var encoded [8][]byte
		for i := range len(keys) * n {
			keys[i/n] = append(keys[i/n], int64(30_000*math.Exp(rng.NormFloat64())))
		}
		measure := func(name string, do func()) {
			do()
			b.Run(fmt.Sprint(name, "/", n), func(b *testing.B) {
				for b.Loop() {
					do()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*n*len(keys)), "ns/value")
			})
		}
		measure("fill", func() {
			for i := range keys {
				var bags Bags
				bags.Grow(1)
				for some := range slices.Chunk(keys[i], 2048) {
					bags.AddAll(nil, 3, some)
				}
				encoded[i] = bags.Append(encoded[i][:0], 0)
			}
		})
		var united []byte
		measure("unite", func() {
			var bags Bags
			bags.Grow(1)
			for _, data := range encoded {
				bags.Merge(0, wire.NewReader(data), true)
			}
			united = bags.Append(united[:0], 0)
		})
	}
}
