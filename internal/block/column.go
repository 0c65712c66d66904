package block

import (
	"sync/atomic"
	"unsafe"
)

// Column is a decoded column. It is immutable, safe to share, and keeps no
// reference to the bytes that it was decoded from.
//
// Values are stored without gaps: value i belongs to the i-th row that has one.
// When Present is nil every row has one, and i is the row.
//
//	Time    Base + Codes[i]*Step
//	Bool    Codes[i] == 1
//	Int     Base + Codes[i], wrapping, since a code may be above MaxInt64
//	Float   Floats[i], or if that is nil, float64(Base+Codes[i]) / Divisor
//	String  Dict.At(Codes[i]), or if Direct, Dict.At(i)
type Column struct {
	Kind Kind
	// Rows is the block's, and Count is how many of them have a value here.
	Rows, Count int
	Present     *Presence

	// Codes has Count entries, none above MaxCode, unless the column is Direct
	// or has Floats.
	Codes   Uints
	MaxCode uint64
	Base    int64
	// Step is 1 except in Time.
	Step int64
	// Divisor is a power of ten. Base+code is at most 2^53 in size, so the
	// division gives exactly the value that was written.
	Divisor float64
	Floats  []float64

	// Dict has no string twice and is in no order, unless Direct is set: then it
	// is simply the values.
	Dict   Strings
	Direct bool

	notes, hashes atomic.Pointer[notes]
	// A slice keeps its notes in noted, from number firstNote on.
	noted     *Column
	firstNote int
	// noteCapacity is how many notes a column keeps that has no strings of its own.
	noteCapacity int
}

// Index returns the number of row's value, if it has one.
func (c *Column) Index(row int) (i int, ok bool) {
	if c.Present == nil {
		return row, true
	}
	return c.Present.Index(row)
}

// Int returns value i of a Time or Int column.
func (c *Column) Int(i int) int64 { return c.Base + int64(c.Codes.At(i))*c.Step }

// Bool returns value i of a Bool column.
func (c *Column) Bool(i int) bool { return c.Codes.U8[i] == 1 }

// Float returns value i of a Float column.
func (c *Column) Float(i int) float64 {
	if c.Floats != nil {
		return c.Floats[i]
	}
	return float64(c.Base+int64(c.Codes.At(i))) / c.Divisor
}

// Text returns value i of a String column.
func (c *Column) Text(i int) string {
	if c.Direct {
		return c.Dict.At(i)
	}
	return c.Dict.At(int(c.Codes.At(i)))
}

// Value returns value i as a bool, int64, float64 or string. A whole number
// within int64 is always an int64, and so is a time.
func (c *Column) Value(i int) any {
	switch c.Kind {
	case Bool:
		return c.Bool(i)
	case Float:
		f := c.Float(i)
		if n, ok := wholeNumber(f); ok {
			return n
		}
		return f
	case String:
		return c.Text(i)
	}
	return c.Int(i)
}

// Size is the memory that the column holds, in bytes.
func (c *Column) Size() int {
	return int(unsafe.Sizeof(*c)) + c.Present.size() + c.Codes.size() + 8*cap(c.Floats) + c.Dict.size() + c.notesSize()
}

func wholeNumber(f float64) (int64, bool) {
	if f < -(1<<63) || f >= 1<<63 {
		return 0, false
	}
	n := int64(f)
	return n, float64(n) == f
}

// Uint is the types that codes come in, for writing a kernel once.
type Uint interface {
	uint8 | uint16 | uint32 | uint64
}

// Uints is unsigned integers in the narrowest type that holds them. At most one
// of the slices is not nil.
type Uints struct {
	U8  []uint8
	U16 []uint16
	U32 []uint32
	U64 []uint64
}

// Len is the number of integers.
func (u *Uints) Len() int { return len(u.U8) + len(u.U16) + len(u.U32) + len(u.U64) }

// At returns integer i.
func (u *Uints) At(i int) uint64 {
	switch {
	case u.U8 != nil:
		return uint64(u.U8[i])
	case u.U16 != nil:
		return uint64(u.U16[i])
	case u.U32 != nil:
		return uint64(u.U32[i])
	}
	return u.U64[i]
}

func (u *Uints) size() int { return cap(u.U8) + 2*cap(u.U16) + 4*cap(u.U32) + 8*cap(u.U64) }
