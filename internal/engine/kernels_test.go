package engine

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
)

func TestKeepCodesAtEveryWidthAndLength(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 5))
	s := new(scanner)
	for range 4000 {
		n, first := 1+rng.IntN(pick(rng, 200, chunkRows)), rng.IntN(70)
		top := pick[uint64](rng, math.MaxUint8, math.MaxUint16, math.MaxUint32, math.MaxUint64)
		draw := func() uint64 { return pick(rng, 0, top, top/2, top/2+1, rng.Uint64()&top) }
		c := &block.Column{MaxCode: top}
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
		rows, r := allRows[:n], codeRange{draw(), draw(), rng.IntN(2) == 0}
		if rng.IntN(3) == 0 {
			rows = slices.DeleteFunc(slices.Clone(rows), func(uint16) bool { return rng.IntN(9) == 0 })
		}
		want := slices.DeleteFunc(slices.Clone(rows), func(row uint16) bool {
			code := c.Codes.At(first + int(row))
			return (r.lo <= code && code <= r.hi) == r.outside
		})
		s.taken = 0
		if got := s.keepCodes(located{c, rows, rows, first}, r); !slices.Equal(got, want) {
			t.Fatalf("%d codes up to %d in %+v: got %v, want %v", n, top, r, got, want)
		}
	}
}
