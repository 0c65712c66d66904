package exact

import (
	"cmp"
	"math"
	"math/big"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

const (
	// wideScale makes every float64 an integer: the smallest is 2^-1074.
	wideScale = 1074
	digitBits = 32
	// wideDigits covers the largest float64 added 2^64 times.
	wideDigits = (wideScale+1024+64)/digitBits + 1
	// carryEvery keeps a digit, which grows by at most 2^32 a time, within int64.
	carryEvery = 1 << 30
)

// wide sums any float64 values exactly, as one long integer in units of
// 2^-1074. Digits are signed and have room to spare, so carries can wait.
type wide struct {
	digits    [wideDigits]int64
	uncarried int
}

func (w *wide) addFloat(x float64) {
	b := math.Float64bits(x)
	mantissa, shift := b&(1<<52-1), uint(b>>52&0x7ff)
	if shift > 0 { // not subnormal
		mantissa |= 1 << 52
		shift--
	}
	w.add(int64(b)>>63|1, mantissa, shift)
}

func (w *wide) addInt128(n int128, shift uint) {
	w.add(1, n.lo, shift)
	if int64(n.hi) < 0 {
		w.add(-1, -n.hi, shift+64)
	} else {
		w.add(1, n.hi, shift+64)
	}
}

// add adds sign * mantissa * 2^shift units.
func (w *wide) add(sign int64, mantissa uint64, shift uint) {
	d, shift := w.digits[shift/digitBits:], shift%digitBits
	d[0] += sign * int64(uint32(mantissa<<shift))
	d[1] += sign * int64(uint32(mantissa>>(digitBits-shift)))
	d[2] += sign * int64(mantissa>>(2*digitBits-shift))
	w.added()
}

func (w *wide) added() {
	w.uncarried++
	if w.uncarried == carryEvery {
		w.carry()
	}
}

// carry brings every digit within int32, so that a small negative sum has as
// few digits as a small positive one.
func (w *wide) carry() {
	for i := range wideDigits - 1 {
		kept := int64(int32(w.digits[i]))
		w.digits[i+1] += (w.digits[i] - kept) >> digitBits
		w.digits[i] = kept
	}
	w.uncarried = 0
}

// float rounds w to the nearest float64, and leaves it as its magnitude.
func (w *wide) float() float64 {
	w.carry()
	top := wideDigits - 1
	for top > 2 && w.digits[top] == 0 {
		top--
	}
	// The first digit that is not zero outweighs all those after it.
	sign := int64(cmp.Or(cmp.Compare(w.digits[top], 0), cmp.Compare(w.digits[top-1], 0), cmp.Compare(w.digits[top-2], 0)))
	var carry int64
	for i := range w.digits[:top+1] {
		d := sign*w.digits[i] + carry
		w.digits[i], carry = int64(uint32(d)), d>>digitBits
	}
	for top > 2 && w.digits[top] == 0 {
		top--
	}
	var below uint64
	for _, d := range w.digits[:top-2] {
		below |= uint64(d)
	}
	hi, mid := uint64(w.digits[top]), uint64(w.digits[top-1])<<digitBits|uint64(w.digits[top-2])
	return float64(sign) * round(hi, mid, below, digitBits*top-wideScale)
}

func (w *wide) big() *big.Int {
	var n, digit big.Int
	for i := wideDigits - 1; i >= 0; i-- {
		n.Add(n.Lsh(&n, digitBits), digit.SetInt64(w.digits[i]))
	}
	return &n
}

func (w *wide) append(dst []byte) []byte {
	w.carry()
	first, end := 0, wideDigits
	for end > 0 && w.digits[end-1] == 0 {
		end--
	}
	for first < end && w.digits[first] == 0 {
		first++
	}
	dst = append(dst, byte(first), byte(end))
	for _, d := range w.digits[first:end] {
		dst = wire.AppendUint32(dst, uint32(d))
	}
	return dst
}

func (w *wide) merge(r *wire.Reader) {
	first, end := int(r.Byte()), int(r.Byte())
	if first > end || end > wideDigits {
		r.Fail()
		return
	}
	for i := first; i < end; i++ {
		w.digits[i] += int64(int32(r.Uint32()))
	}
	w.added()
}
