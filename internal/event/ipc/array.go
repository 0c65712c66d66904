package ipc

import (
	"math"
	"math/big"
	"slices"
)

// Array is a column's values in one batch. Call Resolve first, and read what it
// returns with the method for its Type.
type Array struct {
	*Column
	Len      int
	Children []*Array

	validity, values []byte
	// data is the bytes of Text: one buffer, or several behind views.
	data    [][]byte
	indexes bool
}

// Resolve looks through dictionaries to where value i is, or returns nil for null.
func (a *Array) Resolve(i int) (*Array, int) {
	if uint(i) >= uint(a.Len) {
		panic(outOfRange)
	}
	if len(a.validity) > 0 && a.validity[i>>3]>>(i&7)&1 == 0 {
		return nil, 0
	}
	if a.indexes {
		return a.lookUp(i)
	}
	if a.Type == Null {
		return nil, 0
	}
	return a, i
}

func (a *Array) lookUp(i int) (*Array, int) {
	width := a.index.width
	index := signed(cut(a.values, i*width, width))
	if a.index.Type == Uint && width < 8 {
		index &= 1<<(8*width) - 1
	}
	d, at := a.dictionary, int(index)
	part, _ := slices.BinarySearch(d.ends, at+1)
	if part > 0 {
		at -= d.ends[part-1]
	}
	return d.parts[part].Resolve(at)
}

// Bool reads a Bool.
func (a *Array) Bool(i int) bool { return a.values[i>>3]>>(i&7)&1 == 1 }

// Bytes reads Bytes.
func (a *Array) Bytes(i int) []byte { return cut(a.values, i*a.width, a.width) }

// Int reads an Int, Timestamp or Date.
func (a *Array) Int(i int) int64 { return signed(a.Bytes(i)) }

// Uint reads a Uint.
func (a *Array) Uint(i int) uint64 { return uint64(a.Int(i)) & (1<<(8*a.width) - 1) }

// Float reads a Float.
func (a *Array) Float(i int) float64 {
	bits := a.Uint(i)
	switch a.width {
	case 8:
		return math.Float64frombits(bits)
	case 4:
		return float64(math.Float32frombits(uint32(bits)))
	}
	return Float16(uint16(bits))
}

// Float16 reads IEEE 754's half precision.
func Float16(bits uint16) float64 {
	sign, exponent, fraction := 1-2*float64(bits>>15), int(bits>>10&31), float64(bits&1023)
	switch exponent {
	case 0:
		return sign * math.Ldexp(fraction, -24)
	case 31:
		if fraction != 0 {
			return math.NaN()
		}
		return sign * math.Inf(1)
	}
	return sign * math.Ldexp(1024+fraction, exponent-25)
}

// Unscaled reads a Decimal, without its point.
func (a *Array) Unscaled(i int) *big.Int {
	b := slices.Clone(a.Bytes(i))
	slices.Reverse(b)
	n := new(big.Int).SetBytes(b)
	if b[0] >= 0x80 {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
	}
	return n
}

// Text reads Text, which may not be valid UTF-8.
func (a *Array) Text(i int) []byte {
	const viewBytes, inlineBytes = 16, 12
	if a.width != 0 {
		return a.data[0][a.Int(i):a.Int(i+1)]
	}
	view := cut(a.values, i*viewBytes, viewBytes)
	n := int(le.Uint32(view))
	if n <= inlineBytes {
		return view[4 : 4+n]
	}
	return cut(a.data[le.Uint32(view[8:])], int(le.Uint32(view[12:])), n)
}

// Items reads a List or Map: it is [from, to) of the only child.
func (a *Array) Items(i int) (from, to int) {
	if a.width == 0 {
		return i * a.fixed, (i + 1) * a.fixed
	}
	from, to = int(a.Int(i)), int(a.Int(i+1))
	if to < from {
		panic(outOfRange)
	}
	return from, to
}
