package agg

import (
	"iter"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/exact"
)

// valueCounts is how many rows each group has of each value of a count(DISTINCT), which tells when a value loses
// its last. They are kept only for a Counted plan, and only while values and groups are few.
type valueCounts struct {
	exact.Occurrences
	// whole says that every row so far has been counted.
	whole   bool
	pairs   []uint32 // scratch
	encoded []byte   // scratch
}

// A pair is a group and a ref. From the top bit down it has the group plus one, whether the ref is shared, and its number.
const (
	valueBits = 14
	maxValues = 1 << valueBits
	maxGroups = 1<<(31-valueBits) - 1
	maxPairs  = 1 << 18
)

// pairOf returns zero if the two don't fit.
func pairOf(group, ref uint32) uint32 {
	if group >= maxGroups || ref&^dict.SharedRef >= maxValues {
		return 0
	}
	return (group+1)<<(valueBits+1) | ref/dict.SharedRef<<valueBits | ref%maxValues
}

func (v *valueCounts) restart(counted bool) {
	v.Reset()
	v.whole = counted
}

func (v *valueCounts) giveUp() { *v = valueCounts{} }

// of returns a group's rows with a value that it has, or exact.Countless if that is unknown.
func (v *valueCounts) of(group, ref uint32) uint32 {
	if !v.whole {
		return exact.Countless
	}
	return v.Times(pairOf(group, ref))
}

// addRows counts those whose refs are first more than ids. If groups is nil, they are all in group sole.
func (v *valueCounts) addRows(groups []uint32, sole, first uint32, ids []uint32) {
	if !v.whole {
		return
	}
	v.pairs = append(v.pairs[:0], ids...)
	pairs, anyID, anyGroup, kind := v.pairs, uint32(0), uint32(0), first/dict.SharedRef<<valueBits
	for i, id := range pairs {
		if i < len(groups) {
			sole = groups[i]
		}
		pairs[i], anyID, anyGroup = (sole+1)<<(valueBits+1)|kind|id, anyID|id, anyGroup|(sole+1)
	}
	if anyID >= maxValues || anyGroup > maxGroups || v.Len() > maxPairs {
		v.giveUp()
		return
	}
	v.AddAll(pairs)
}

// encodedSets is those of a count(DISTINCT), from the first on.
type encodedSets struct {
	wire.Reader
	groups int
	// withShared says that each group has a second, of the dictionary's numbers.
	withShared bool
}

// all yields each group's values in the order of their counts: as their places, or as shared refs.
func (e encodedSets) all(scratch *[]uint32) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		firsts := []uint32{0, dict.SharedRef}[:1+vector.OneIf(e.withShared)]
		for i := range e.groups * len(firsts) {
			group, first := i/len(firsts), firsts[i%len(firsts)]
			*scratch = exact.ReadSet((*scratch)[:0], &e.Reader, dict.SharedRef)
			for _, id := range *scratch {
				if !yield(group, first+id) {
					return
				}
			}
		}
	}
}

// readCounts returns none if the rows were not counted.
func readCounts(in *Input) *wire.Reader {
	if !in.Counted {
		return new(wire.Reader)
	}
	return wire.NewReader(in.Bytes())
}

// refOf returns the state's ref for a value of an encoding, given those for its places.
func refOf(value uint32, refs []uint32) uint32 {
	if int(value) < len(refs) {
		return refs[value]
	}
	return value
}

// append is given the sets that were just written, and no refs if those are their places.
func (v *valueCounts) append(dst []byte, sets encodedSets, refs []uint32) []byte {
	v.encoded = v.encoded[:0]
	for group, value := range sets.all(&v.pairs) {
		v.encoded = wire.AppendUvarint(v.encoded, v.of(uint32(group), refOf(value, refs)))
	}
	return wire.AppendBytes(dst, v.encoded)
}

// merge is given the sets that were just merged, and the state's groups and refs for theirs.
func (v *valueCounts) merge(in *Input, sets encodedSets, groups, refs []uint32) {
	counts := readCounts(in)
	if !v.whole || in.Err() != nil {
		return
	}
	v.Reserve(min(counts.Len(), maxPairs))
	for group, value := range sets.all(&v.pairs) {
		pair, times := pairOf(groups[group], refOf(value, refs)), counts.Uvarint32()
		if pair == 0 || times == 0 || v.Len() > maxPairs {
			v.giveUp()
			return
		}
		v.Add(pair, times)
	}
}

// subtractFrom is for the counts of the rows that are gone. It returns an encoding's counts less those,
// and which of its own pairs have rows left, or reports that there is no telling.
func (v *valueCounts) subtractFrom(counts *wire.Reader, sets encodedSets, losses []Loss, refs []uint32) (rest []byte, staying exact.Occurrences, ok bool) {
	if counts.Len() == 0 || !v.whole {
		return nil, staying, false
	}
	met := 0
	rest = make([]byte, 0, counts.Len())
	for group, value := range sets.all(&v.pairs) {
		for len(losses) > 0 && losses[0].Group < group {
			losses = losses[1:]
		}
		var pair uint32
		if len(losses) > 0 && losses[0].Group == group {
			pair = pairOf(losses[0].Gone, refOf(value, refs))
		}
		times, gone := counts.Uvarint32(), v.Times(pair)
		met += vector.OneIf(gone > 0 && gone <= times && times != exact.Countless)
		if gone < times {
			rest = wire.AppendUvarint(rest, times-gone)
		}
		if gone > 0 && gone < times {
			staying.Add(pair, 1)
		}
	}
	if met != v.Len() {
		return nil, exact.Occurrences{}, false
	}
	return rest, staying, true
}
