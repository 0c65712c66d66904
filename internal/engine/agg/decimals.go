package agg

import (
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// decimalSums is the part of each group's sum that package exact does not take: numerics, and
// integers past int64. It takes no memory until there is one, so a sum of a field does not pay for it.
type decimalSums struct {
	sums      []decimalSum
	longBytes int
}

type decimalSum struct {
	total numeric.Decimal
	count uint64
}

func (d *decimalSums) reset() {
	clear(d.sums)
	d.sums, d.longBytes = d.sums[:0], 0
}

func (d *decimalSums) size() int { return len(d.sums)*int(unsafe.Sizeof(decimalSum{})) + d.longBytes }

func (d *decimalSums) of(g uint32) decimalSum {
	if int(g) < len(d.sums) {
		return d.sums[g]
	}
	return decimalSum{}
}

// add takes the total of so many numbers.
func (d *decimalSums) add(g uint32, total numeric.Decimal, count uint64) {
	d.sums = Extend(d.sums, int(g)+1)
	sum := &d.sums[g]
	d.longBytes -= sum.total.HeapBytes()
	sum.total, sum.count = sum.total.Add(total), sum.count+count
	d.longBytes += sum.total.HeapBytes()
}

// append writes the count, the place among the written groups and the total of each that has any, and then a zero.
func (d *decimalSums) append(dst []byte, how Encoding) []byte {
	place := 0
	for g := range how.Groups(len(d.sums)) {
		if sum := d.of(g); sum.count > 0 {
			dst = sum.total.Encode(wire.AppendUvarint(wire.AppendUvarint(dst, sum.count), place))
		}
		place++
	}
	return append(dst, 0)
}

func (d *decimalSums) merge(in *Input, ids []uint32) {
	for count := in.Uvarint(); count > 0; count = in.Uvarint() {
		place, total := in.Uvarint(), numeric.Read(&in.Reader)
		if place >= uint64(len(ids)) {
			in.Fail()
			return
		}
		d.add(ids[place], total, count)
	}
}
