package vector

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
)

func TestCodeKernelsAtEveryWidthAndLength(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 5))
	s := new(Scanner)
	defer func(was bool) { hasWideVectors = was }(hasWideVectors)
	for round := range 8000 {
		hasWideVectors = hasWideVectors && round < 4000
		n, first := 1+rng.IntN(oneOf(rng, 200, ChunkRows)), rng.IntN(70)
		top := oneOf[uint64](rng, math.MaxUint8, math.MaxUint16, math.MaxUint32, math.MaxUint64)
		draw := func() uint64 { return oneOf(rng, 0, top, top/2, top/2+1, rng.Uint64()&top) }
		c := &block.Column{Kind: block.Int, MaxCode: top}
		for range first + n {
			switch codes := &c.Codes; top {
			case math.MaxUint8:
				codes.U8 = append(codes.U8, uint8(draw()))
			case math.MaxUint16:
				codes.U16 = append(codes.U16, uint16(draw()))
			case math.MaxUint32:
				codes.U32 = append(codes.U32, uint32(draw()))
			default:
				codes.U64 = append(codes.U64, draw())
			}
		}
		rows, r := AllRows[:n], CodeRange{draw(), draw(), rng.IntN(2) == 0}
		if rng.IntN(3) == 0 {
			dropped := oneOf(rng, 1, 1, 5, 8)
			rows = slices.DeleteFunc(slices.Clone(rows), func(uint16) bool { return rng.IntN(9) < dropped })
		}
		want := slices.DeleteFunc(slices.Clone(rows), func(row uint16) bool {
			code := c.Codes.At(first + int(row))
			return (r.lo <= code && code <= r.hi) == r.outside
		})
		c.Base = int64(rng.Uint64())
		for i, got := range s.IntsOf(Located{c, rows, rows, first}) {
			if want := c.Base + int64(c.Codes.At(first+int(rows[i]))); got != want {
				t.Fatalf("value %d of %d with codes up to %d is %d, want %d", i, n, top, got, want)
			}
		}
		s.Taken = 0
		if got := s.KeepCodes(Located{c, rows, rows, first}, r); !slices.Equal(got, want) {
			t.Fatalf("%d codes up to %d in %+v: got %v, want %v", n, top, r, got, want)
		}
	}
}

func TestVectorKernelsDoAsPlainLoops(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 5))
	defer func(was bool) { hasWideVectors = was }(hasWideVectors)
	for round := range 1000 {
		hasWideVectors = hasWideVectors && round < 700
		n, table := rng.IntN(oneOf(rng, 200, ChunkRows+1)), make([]uint32, 1+rng.IntN(64))
		for i := range table {
			table[i] = uint32(rng.IntN(50)) * oneOf[uint32](rng, 1, 1<<26)
		}
		groups, narrow, digits := make([]uint32, n), make([]uint16, n), make([]int64, n)
		wantEntries, wantFloats, wantCounts, divisor := make([]uint32, n), make([]float64, n), make([]uint64, len(table)), math.Pow10(rng.IntN(12))
		for i := range n {
			g := rng.IntN(len(table))
			groups[i], narrow[i], digits[i] = uint32(g), uint16(g), int64(rng.Uint64())>>(10+rng.IntN(54))
			wantEntries[i], wantFloats[i] = table[g]-1, float64(digits[i])/divisor
			wantCounts[g]++
		}
		wide, short, floats, counts := make([]uint32, n), make([]uint32, n), make([]float64, n), make([]uint64, len(table))
		nonzero := !slices.Contains(wantEntries, math.MaxUint32)
		if Gather(wide, table, groups, 1) != nonzero || Gather(short, table, narrow, 1) != nonzero || !slices.Equal(wide, wantEntries) || !slices.Equal(short, wantEntries) {
			t.Fatalf("gathered %v and %v, want %v", wide, short, wantEntries)
		}
		quotients(floats, digits, divisor)
		CountFew(counts, groups)
		if !slices.Equal(floats, wantFloats) || !slices.Equal(counts, wantCounts) {
			t.Fatalf("got %v and %v, want %v and %v", floats, counts, wantFloats, wantCounts)
		}
	}
}

func TestGatherPanicsPastTheTable(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("an index past the table's end went unnoticed")
		}
	}()
	indexes := make([]uint32, 64)
	indexes[21] = 8
	Gather(make([]uint32, 64), make([]uint32, 16)[:8], indexes, 0)
}

func oneOf[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }
