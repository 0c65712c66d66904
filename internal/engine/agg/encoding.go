package agg

import (
	"iter"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
)

// Encoding is how a partial is written.
type Encoding struct {
	// WithoutBags leaves out the numbers of exact percentiles, for a reader that
	// can take them from the partial itself and so save sorting them.
	WithoutBags bool
	// RunsApart saves sorting a few numbers into many, and leaves a percentile two runs to search.
	RunsApart bool
	// RunsAsTheyAre merges none, for a reader that searches them only once.
	RunsAsTheyAre bool
	// Shared lets values be written as their numbers in the partial's dictionaries.
	Shared bool
	// Only, unless it is nil, has the groups to write. If shared is set, none may
	// be in a dictionary, unless the keys are written apart.
	Only []uint32
	// Pruned adds what has been left out, here or before. ask may allow more to
	// be, except from the groups in whole.
	Pruned bool
	Ask    Ask
	Whole  map[uint32]bool
	// Numbered adds sets in another node's numbers.
	Numbered bool
	// Counted adds what the states of a Counted plan have besides.
	Counted bool
	// Spread, if set, calls work for each number below n, perhaps side by side.
	Spread func(n int, work func(i int))
}

// Groups yields those to write, out of n.
func (how *Encoding) Groups(n int) iter.Seq[uint32] {
	only := how.Only
	if only != nil {
		n = len(only)
	}
	return func(yield func(uint32) bool) {
		for i := range uint32(n) {
			if only != nil {
				i = only[i]
			}
			if !yield(i) {
				return
			}
		}
	}
}

// Input is an encoded partial that is being merged.
type Input struct {
	wire.Reader
	// Trusted bytes came from Encode in this process. Others are also put
	// through the checks that cost more than merging does.
	Trusted                           bool
	Shared, Pruned, Numbered, Counted bool // as in encoding
	// From has the bags that were left out, if they were.
	From *Env
}

// value reads what value.AppendBinary wrote. A string may share the input's memory.
func (in *Input) value() value.Value {
	v, rest, ok := dict.ReadValue(in.Rest())
	if !ok {
		in.Fail()
		return value.Null
	}
	in.Reader = *wire.NewReader(rest)
	return v
}
