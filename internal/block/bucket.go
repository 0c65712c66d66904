package block

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Rows can be parted between blocks by a hash of one field, so that a search for one of its values passes over all but one of
// them. The hash is stored data: were it to change, a delete would miss rows. TestBucketsArePinned holds it still.

// MaxBucketBits bounds Buckets.Bits.
const MaxBucketBits = 10

// Buckets parts rows by a field's strings and whole numbers, 1<<Bits ways. Rows that have neither go apart from all those.
type Buckets struct {
	Field string
	Bits  uint8
}

// Bucket is one of some Buckets, or zero.
type Bucket struct {
	Buckets
	// number is zero for the rows that are not hashed.
	number uint32
}

func (b Buckets) ofHash(hash uint64) uint32 { return 1 + uint32(hash>>(64-b.Bits)) }

func (b Buckets) ofText(text []byte) uint32 { return b.ofHash(xxh3.Hash(text)) }

func (b Buckets) ofWhole(n int64) uint32 {
	return b.ofHash(xxh3.HashSeed(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), uint64(n)), 1))
}

// MayHaveText is false if no row of the bucket has that string in the field.
func (b Bucket) MayHaveText(field, text string) bool {
	return b.Field == "" || b.Field != field || b.number == b.ofHash(xxh3.HashString(text))
}

// MayHaveWhole is MayHaveText for a whole number, whichever kind of column it would be in.
func (b Bucket) MayHaveWhole(field string, n int64) bool {
	return b.Field == "" || b.Field != field || b.number == b.ofWhole(n)
}

// commonBucket returns the bucket that all the inputs are of, or zero.
func (m *Merge) commonBucket() Bucket {
	for _, in := range m.inputs {
		if in.Block.Bucket != m.inputs[0].Block.Bucket {
			return Bucket{}
		}
	}
	return m.inputs[0].Block.Bucket
}

func (m *Merge) partByBucket(maxRows int) (shapes []shape, err error) {
	by := m.Layout.Buckets
	if by.Bits > MaxBucketBits || len(by.Field) > MaxNameBytes {
		return nil, tooLarge("%d bits of buckets of %q", by.Bits, by.Field)
	}
	hashed := func(e *entry) bool { return e.kind == Int || e.kind == Float || e.kind == String }
	numbers, err := m.numberRows(by.Field, hashed, func(c *Column, dst []uint32) {
		for i := 0; i < c.Count && c.Kind != String; i++ {
			n, whole := int64(0), true
			if c.Kind == Int {
				n = c.Int(i)
			} else {
				n, whole = wholeNumber(c.Float(i))
			}
			dst[i] = 0
			if whole {
				dst[i] = by.ofWhole(n)
			}
		}
		if c.Kind == String {
			numberStrings(dst, c, &m.scratch.recode, by.ofText)
		}
	})
	if err != nil {
		return nil, err
	}
	m.sortBy(numbers, 0, len(m.origins))
	rows := make([]int, 1+1<<by.Bits)
	for _, origin := range m.origins {
		rows[numbers[origin]]++
	}
	for number, n := range rows {
		shapes = appendShapes(shapes, n, maxRows, Bucket{by, uint32(number)})
	}
	return shapes, nil
}

func (b Bucket) append(dst []byte) []byte {
	dst = appendName(dst, []byte(b.Field))
	if b.Field == "" {
		return dst
	}
	return binary.AppendUvarint(append(dst, b.Bits), uint64(b.number))
}

func (b *Bucket) read(c *cursor) {
	b.Field = string(c.name())
	if b.Field != "" {
		b.Bits = uint8(c.count(MaxBucketBits))
		b.number = uint32(c.count(1 << b.Bits))
	}
}
