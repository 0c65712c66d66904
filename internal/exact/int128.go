package exact

import (
	"math/big"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// int128 is in two's complement.
type int128 struct{ lo, hi uint64 }

func (a *int128) add(v int64) { a.add128(int128{uint64(v), uint64(v >> 63)}) }

// plus is add for a number that should stay in registers.
func (a int128) plus(v int64) int128 {
	lo, carry := bits.Add64(a.lo, uint64(v), 0)
	hi, _ := bits.Add64(a.hi, uint64(v>>63), carry)
	return int128{lo, hi}
}

func (a *int128) add128(b int128) {
	lo, carry := bits.Add64(a.lo, b.lo, 0)
	hi, _ := bits.Add64(a.hi, b.hi, carry)
	a.lo, a.hi = lo, hi
}

func (a *int128) subtract(b int128) {
	a.add128(int128{^b.lo, ^b.hi})
	a.add(1)
}

func (a int128) fitsInt64() bool { return int64(a.hi) == int64(a.lo)>>63 }

func (a int128) big() *big.Int {
	n := big.NewInt(int64(a.hi))
	return n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(a.lo))
}

func (a int128) append(dst []byte) []byte {
	return wire.AppendVarint(wire.AppendUint64(dst, a.lo), int64(a.hi))
}

func readInt128(r *wire.Reader) int128 { return int128{r.Uint64(), uint64(r.Varint())} }
