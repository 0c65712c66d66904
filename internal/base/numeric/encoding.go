package numeric

import (
	"bytes"
	"math/big"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// Encode appends twice the scale, plus one if d is negative, and then the magnitude of the coefficient as big-endian bytes with their length.
func (d Decimal) Encode(dst []byte) []byte {
	head := 2 * d.Scale()
	if d.negative {
		head++
	}
	dst = wire.AppendUvarint(dst, head)
	if d.large != nil {
		return wire.AppendBytes(dst, d.large.Bytes())
	}
	magnitude := d.small.bytes()
	return wire.AppendBytes(dst, bytes.TrimLeft(magnitude[:], "\x00"))
}

// Read reads what Encode wrote. It allows for sums of squares of numbers that are InRange, and for nothing much longer.
func Read(r *wire.Reader) Decimal {
	head, magnitude := r.Uvarint(), r.Bytes()
	if head/2 > 2*MaxScale || len(magnitude) > MaxScale+MaxWholeDigits {
		r.Fail()
		return Decimal{}
	}
	var d Decimal
	if scratch := [16]byte{}; len(magnitude) <= len(scratch) {
		copy(scratch[len(scratch)-len(magnitude):], magnitude)
		d = Decimal{small: fromBytes(scratch), scale: int32(head / 2)}
	} else {
		d = FromBig(new(big.Int).SetBytes(magnitude), int(head/2))
	}
	if head%2 == 1 {
		return d.Neg()
	}
	return d
}

// HeapBytes is about the memory that d refers to.
func (d Decimal) HeapBytes() int {
	if d.large == nil {
		return 0
	}
	return 64 + 8*len(d.large.Bits())
}
