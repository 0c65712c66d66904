package vector

import (
	"github.com/lanternwatch/shardlog/internal/base/words"
	"github.com/lanternwatch/shardlog/internal/block"
)

// Block is what a scan reads.
type Block struct {
	Header *block.Header
	// Columns is asked for a column only once a row needs it.
	Columns Columns
	// Rows, unless it is zero, is the only rows that Columns' columns hold, as
	// Header.Between gives them for a scan's range. Hide does not take it.
	Rows block.Span
	// Chosen says that Rows may be fewer, since no row is left out that could pass the filter or raise a warning.
	Chosen bool
	// Only, unless it is zero, is the rows to scan of a block that is not sorted, as Columns counts them.
	Only block.Span
	// Hidden is the rows that deletes and retention have removed.
	Hidden RowSet
	// Absent is strings that are known not to be in their columns. It only spares
	// reading, and changes no result.
	Absent []Needle
	// Hits has, for some terms of a search, the only columns that may match them. It too changes no result.
	Hits map[words.Term][]int
	// Notes may be nil.
	Notes Notes
}

// Notes keeps immutable values that were worked out from one block, for as long as it cares to.
type Notes interface {
	// Note returns nil if there is none under the key.
	Note(key [32]byte) any
	KeepNote(key [32]byte, note any, bytes int)
}

// Columns gives a block's decoded columns by index. *block.Block is one.
type Columns interface {
	Column(i int) (*block.Column, error)
}

// Needle is a string to look for in a column, or a term to look for in AnyColumn.
type Needle struct {
	Column int
	Text   string
	// Field, if set, is the only one in which a term counts.
	Field string
}
