// Package block is the column format: it builds, reads and merges immutable
// blocks of events. It does no I/O. format_doc.go has the bytes.
//
// A block is a header followed by columns. ReadHeader needs only the header,
// which says where each column lies, and Header.Decode turns one column's bytes
// into an immutable Column. A field has one column for each Kind of value that
// it holds, and a row has a value in at most one of them.
//
// A large column is cut into pages, so that a reader can take only a range of
// times (Header.PageRuns), a few rows (Picker) or one string's rows (Header.Search).
package block

import (
	"errors"
	"fmt"
)

const (
	// MaxRows bounds a block. It is above what the largest request can hold.
	MaxRows = 1 << 25
	// MaxFields bounds the distinct field names in a block.
	MaxFields = 1 << 14
	// MaxNameBytes bounds a field's name.
	MaxNameBytes = 256
	// MaxTextBytes bounds the distinct strings of one column, once decoded.
	MaxTextBytes = 1 << 28
	// MaxBytes bounds an encoded block.
	MaxBytes = 1 << 28

	// TimeField is the name of the column that every block has.
	TimeField = "time"
	// TimeColumn is that column's index.
	TimeColumn = 0
)

// Kind is the type of a column's values.
type Kind uint8

// Numbers compare by value, so how they are split between Int and Float means
// nothing, and differs from block to block.
const (
	// Time is nanoseconds since 1970. Only TimeColumn has it, in every row.
	Time Kind = iota
	// Bool is false or true.
	Bool
	// Int is whole numbers within int64.
	Int
	// Float is finite numbers, never -0. Whole numbers up to 2^53 may be among
	// them, so that a field of 1.5, 2 and 2.5 is a single column. Larger whole
	// numbers are here only if int64 cannot hold them.
	Float
	// String is valid UTF-8.
	String

	numKinds
)

func (k Kind) String() string {
	if k >= numKinds {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{"time", "bool", "int", "float", "string"}[k]
}

// Effort trades the CPU spent on encoding against size.
type Effort uint8

const (
	// Fast suits a block that will soon be merged again.
	Fast Effort = iota
	// Small suits a block that will be kept.
	Small
)

// ErrDamaged means that the bytes are not what was written. Read another copy.
var ErrDamaged = errors.New("block damaged")

// ErrTooLarge means that the events would pass one of a block's bounds. Put
// fewer of them together.
var ErrTooLarge = errors.New("too much for one block")

func tooLarge(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrTooLarge, fmt.Sprintf(format, args...))
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// Block is a whole block in memory.
type Block struct {
	*Header
	data []byte
}

// Open reads the header of a whole block, and keeps data.
func Open(data []byte) (*Block, error) {
	h, err := ReadHeader(data)
	if err != nil {
		return nil, err
	}
	if h.Bytes != int64(len(data)) {
		return nil, damaged("%d bytes where the header says %d", len(data), h.Bytes)
	}
	return &Block{h, data}, nil
}

// Data returns the block's bytes, which are read-only.
func (b *Block) Data() []byte { return b.data }

// Get is the Get of a block that is in memory.
func (b *Block) Get(offset, length int64) ([]byte, error) { return b.data[offset:][:length], nil }

// Column decodes column i, anew on each call.
func (b *Block) Column(i int) (*Column, error) { return b.column(i, nil) }

func (b *Block) column(i int, a *arena) (*Column, error) {
	e := b.entry(i)
	return b.decode(&e, 0, e.pages(), b.data[b.places[i].offset:][:e.length], a)
}
