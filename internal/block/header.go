package block

import "errors"

// PrefixBytes is how much of a block's start HeaderBytes needs.
const PrefixBytes = 16

// Header is a block's directory. It is immutable, safe to share, and keeps no
// reference to the bytes that it was read from.
type Header struct {
	Rows int
	// Bytes is the length of the whole block.
	Bytes int64
	// MinTime and MaxTime are both inclusive.
	MinTime, MaxTime int64
	// Sorted is set if time never falls from one row to the next.
	Sorted bool
}

// ColumnInfo describes a column without reading it.
type ColumnInfo struct {
	Name string
	Kind Kind
	// Count is how many rows have a value, and is at least one.
	Count int
	// Offset and Length are the range of the block that Decode needs.
	Offset, Length int64
	// MinInt and MaxInt bound a Time, Bool or Int column, inclusive.
	MinInt, MaxInt int64
	// MinFloat and MaxFloat bound a Float column, inclusive.
	MinFloat, MaxFloat float64
}

// HeaderBytes returns the length of the header, given at least PrefixBytes of
// the block's start.
func HeaderBytes(prefix []byte) (int, error) { return 0, errors.ErrUnsupported }

// ReadHeader verifies and reads the header at the start of data, which may go
// on past it.
func ReadHeader(data []byte) (*Header, error) { return nil, errors.ErrUnsupported }

// NumColumns counts the columns: time, then the others by name and kind.
func (h *Header) NumColumns() int { return 0 }

// Info describes column i.
func (h *Header) Info(i int) ColumnInfo { return ColumnInfo{} }

// Find returns the columns [first, end) that hold a field, at most one of each
// kind. The range is empty if no row has the field.
func (h *Header) Find(name string) (first, end int) { return 0, 0 }

// Size is the memory that the header holds, in bytes.
func (h *Header) Size() int { return 0 }

// Decode verifies and decodes column i, given exactly the range that Info names.
func (h *Header) Decode(i int, data []byte) (*Column, error) { return nil, errors.ErrUnsupported }
