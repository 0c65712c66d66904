package block

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// HashRows returns a hash of the names and values in each row from first on, apart from its
// time. The order of its fields makes no difference, nor does the way in which a number was spelt.
func (b *Builder) HashRows(first int) []xxh3.Uint128 {
	sums := make([]xxh3.Uint128, b.Rows()-first)
	var scratch [9]byte
	for id, f := range b.fields[:b.Fields()] {
		seed := xxh3.Hash(b.names.At(uint32(id)))
		add := func(rows []uint32, value func(i int) []byte) {
			for i := len(rows) - 1; i >= 0 && int(rows[i]) >= first; i-- {
				hash, sum := xxh3.Hash128Seed(value(i), seed), &sums[int(rows[i])-first]
				sum.Hi, sum.Lo = sum.Hi+hash.Hi, sum.Lo+hash.Lo
			}
			seed = xxh3.HashSeed(nil, seed) // each type has its own
		}
		add(f.textRows, f.text)
		for _, n := range [...]*numbers{&f.numbers, &f.bools} {
			add(n.rows, func(i int) []byte { return n.appendCanonical(scratch[:0], i) })
		}
	}
	return sums
}

// TextRows returns the rows in which a field has a string, ascending. They are read-only.
func (b *Builder) TextRows(name string) []uint32 {
	for id, f := range b.fields[:b.Fields()] {
		if string(b.names.At(uint32(id))) == name {
			return f.textRows
		}
	}
	return nil
}

func (t *fieldTexts) text(i int) []byte {
	if t.direct {
		return t.entries.At(uint32(i))
	}
	return t.entries.At(t.codes[i])
}

func (n *numbers) appendCanonical(dst []byte, i int) []byte {
	v, scale := n.vals[i], n.scales[i]
	if scale != 0 {
		f := toFloat(v, scale)
		v, scale = floatKey(f), rawScale
		if whole, ok := wholeNumber(f); ok {
			v, scale = whole, 0
		}
	}
	return append(binary.LittleEndian.AppendUint64(dst, uint64(v)), scale)
}
