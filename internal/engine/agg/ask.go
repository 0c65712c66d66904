package agg

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
)

// maxWholeGroups bounds the groups that a reader may ask for by name.
const maxWholeGroups = 4096

// Ask is what the reader of an encoded partial can make do with. The zero Ask
// gets all of it, in a form that any partial of the plan can merge.
type Ask struct {
	// Pruned lets the writer leave out what it judges not to matter to the
	// answer: the groups far behind in a top N, and the numbers far from a
	// percentile. It says how much that may come to, and Finish checks.
	Pruned bool
	// Share is about how much of the query's rows the writer has, from 0 to 1.
	Share float64
	// Whole has the keys of groups that are not to be pruned all the same.
	Whole [][]byte
	// Numbering has, by aggregate, the dictionary whose numbers may stand for the
	// values that it counts, or zero.
	Numbering []dict.DictionaryID
}

// Append encodes the ask.
func (a *Ask) Append(dst []byte) []byte {
	dst = wire.AppendUvarint(wire.AppendUint64(wire.AppendBool(dst, a.Pruned), math.Float64bits(a.Share)), len(a.Whole))
	for _, key := range a.Whole {
		dst = wire.AppendBytes(dst, key)
	}
	dst = wire.AppendUvarint(dst, len(a.Numbering))
	for _, id := range a.Numbering {
		dst = append(dst, id[:]...)
	}
	return dst
}

// ReadAsk reads what Append wrote, and shares its memory.
func ReadAsk(r *wire.Reader) Ask {
	a := Ask{Pruned: r.Bool(), Share: math.Float64frombits(r.Uint64())}
	if !(a.Share >= 0 && a.Share <= 1) {
		r.Fail()
	}
	for range r.Count(1) {
		a.Whole = append(a.Whole, r.Bytes())
	}
	a.Numbering = make([]dict.DictionaryID, r.Count(len(dict.DictionaryID{})))
	for i := range a.Numbering {
		copy(a.Numbering[i][:], r.Raw(len(dict.DictionaryID{})))
	}
	return a
}

// Unproven gathers the groups whose values are not known well enough.
type Unproven struct {
	Groups map[uint32]struct{}
	// Hopeless is set if groups that nobody has named may matter too.
	Hopeless bool
}

func (d *Unproven) Add(group uint32) {
	d.Hopeless = d.Hopeless || len(d.Groups) == maxWholeGroups
	if d.Hopeless {
		return
	}
	if d.Groups == nil {
		d.Groups = map[uint32]struct{}{}
	}
	d.Groups[group] = struct{}{}
}
