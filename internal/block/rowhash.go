package block

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A Speller returns the text that stands for a string's or an array's value, or nil if that is the text itself. time is its row's.
type Speller func(name, text []byte, isArray bool, time int64) []byte

// HashRows returns two hashes of the names and values in each row from first on, apart from its time. The order of its fields
// makes no difference, nor does the way in which a number was spelt. asSpelt takes texts as they are, and byValue as spell has them.
func (b *Builder) HashRows(first int, spell Speller) (asSpelt, byValue []xxh3.Uint128) {
	asSpelt, byValue = make([]xxh3.Uint128, b.Rows()-first), make([]xxh3.Uint128, b.Rows()-first)
	add := func(to []xxh3.Uint128, row uint32, hash xxh3.Uint128) {
		sum := &to[int(row)-first]
		sum.Hi, sum.Lo = sum.Hi+hash.Hi, sum.Lo+hash.Lo
	}
	var scratch [9]byte
	for id, f := range b.fields[:b.Fields()] {
		name, arrays := b.names.At(uint32(id)), f.arrayRows
		seed := xxh3.Hash(name)
		for i := len(f.textRows) - 1; i >= 0 && int(f.textRows[i]) >= first; i-- {
			row, text := f.textRows[i], f.text(i)
			isArray := len(arrays) > 0 && arrays[len(arrays)-1] == row
			if isArray {
				arrays = arrays[:len(arrays)-1]
			}
			hash := xxh3.Hash128Seed(text, seed)
			add(asSpelt, row, hash)
			if other := spell(name, text, isArray, b.times[row]); other != nil {
				hash = xxh3.Hash128Seed(other, seed)
			}
			add(byValue, row, hash)
		}
		for _, n := range [...]*numbers{&f.numbers, &f.bools} {
			seed = xxh3.HashSeed(nil, seed) // each type has its own
			for i := len(n.rows) - 1; i >= 0 && int(n.rows[i]) >= first; i-- {
				hash := xxh3.Hash128Seed(n.appendCanonical(scratch[:0], i), seed)
				add(asSpelt, n.rows[i], hash)
				add(byValue, n.rows[i], hash)
			}
		}
	}
	return asSpelt, byValue
}

// NoteArray says that a row's text is a JSON array, and no string. Only HashRows tells them apart.
func (f *Field) NoteArray(row uint32) { f.arrayRows = append(f.arrayRows, row) }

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
