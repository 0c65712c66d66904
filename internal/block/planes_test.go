package block

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// skewed returns integers of a width, and a stream of them in planes.
func skewed(n, width int) ([]int64, []byte) {
	random, vals := rand.New(rand.NewPCG(1, 2)), make([]int64, n)
	for i := range vals {
		vals[i] = random.Int64N(1<<width) >> (random.IntN(4) * width / 4)
	}
	e := newEncoder(Small)
	e.body = append(e.body, markPlanes, byte(width))
	for shift := 0; shift < width; shift += 8 {
		plane := make([]byte, n)
		for i, v := range vals {
			plane[i] = byte(v >> shift)
		}
		e.putPlane(plane, Small)
	}
	return vals, e.body
}

func TestPlanesOfEveryWidthAndLength(t *testing.T) {
	d := new(decoder) // Shared, so that its scratch space is dirty.
	for _, n := range []int{chunkBytes + 3, 1, 7, 8, 9, 300} {
		for width := 32; width > 0; width-- {
			vals, data := skewed(n, width)
			out, top := make([]uint32, n), uint64(slices.Max(vals))
			d.cursor = cursor{data: data}
			fillUints(d, out, max(top, 1))
			if d.failed() || !slices.EqualFunc(out, vals, func(a uint32, b int64) bool { return int64(a) == b }) {
				t.Fatalf("%d integers of %d bits came back changed", n, width)
			}
			clear(out)
			d.cursor = cursor{data: data}
			if fillUints(d, out, max(top, 2)-1); top > 1 && !d.failed() {
				t.Fatalf("%d integers of %d bits: one above the span was taken", n, width)
			}
		}
	}
}

func BenchmarkPlanes(b *testing.B) {
	const n, width = 1 << 20, 22
	_, data := skewed(n, width)
	for d := new(decoder); b.Loop(); {
		d.cursor = cursor{data: data}
		d.uints(n, 1<<width-1)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/n, "ns/value")
}
