package engine

import (
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// Only this package imports those below it. These are the parts of them that its callers meet.
type (
	// Block is what a scan reads.
	Block = vector.Block
	// Columns gives a block's decoded columns by index.
	Columns = vector.Columns
	// RowSet is some of a block's rows.
	RowSet = vector.RowSet
	// Needle is a string to look for in a column, or a term to look for in AnyColumn.
	Needle = vector.Needle
	// Dictionary numbers the values of one field for all of a node's queries.
	Dictionary = dict.Dictionary
	// DictionaryAllowance bounds many dictionaries together.
	DictionaryAllowance = dict.Allowance
	// IDLookup asks another node for its numbers of some values.
	IDLookup = dict.IDLookup
	// Ask is what the reader of an encoded partial can make do with.
	Ask = agg.Ask
	// Budget is charged for the memory that a partial has in use.
	Budget = agg.Budget
	// Shortcuts is a set of the ways in which a partial has been spared work.
	Shortcuts = agg.Shortcuts
	// PercentileSearch finds one group's exact percentile from the histograms of successive passes.
	PercentileSearch = agg.PercentileSearch
	// Union merges the states that a scan below a join gives.
	Union = agg.Union
	// States is one aggregate's state in each of some Classes.
	States = agg.States
)

// AnyColumn is the Column of a Needle that any string may match.
const AnyColumn = vector.AnyColumn

// Their functions and variables, under the same names.
var (
	NewDictionary       = dict.NewDictionary
	ErrMalformed        = dict.ErrMalformed
	ReadAsk             = agg.ReadAsk
	NewPercentileSearch = agg.NewPercentileSearch
	NewUnion            = agg.NewUnion
	ReadStates          = agg.ReadStates
	StoredAs            = agg.StoredAs
	TakesClasses        = agg.TakesClasses
	ShortcutNames       = agg.ShortcutNames
	ErrStateTooLarge    = agg.ErrStateTooLarge
)
