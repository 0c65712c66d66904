package dict

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/exact"
)

// IDLookup is the values that an encoding spelled out for want of their numbers in
// the reader's dictionary. Leaving it unlearned costs only time.
type IDLookup struct {
	// Field is whose values they are.
	Field string

	from    *Dictionary
	to      DictionaryID
	refs    IDMap
	Numbers []uint32 // in from
}

// Learn has ask put questions to the reader's Dictionary.Answer, until one fails.
// A dictionary takes one id lookup at a time, and drops the others.
func (l *IDLookup) Learn(ask func(question []byte) (answer []byte, err error)) error {
	if !l.from.learning.CompareAndSwap(false, true) {
		return nil
	}
	defer l.from.learning.Store(false)
	keys := l.from.Keys()
	for numbers := range slices.Chunk(l.Numbers, lookupKeys) {
		question := wire.AppendUvarint(slices.Clone(l.to[:]), len(numbers))
		for _, number := range numbers {
			question = wire.AppendBytes(question, keys.Key(number))
		}
		answer, err := ask(question)
		if err != nil {
			return err
		}
		if len(answer) != 4*len(numbers) {
			return ErrMalformed
		}
		r := wire.NewReader(answer)
		for _, number := range numbers {
			learn(&l.refs[number], r.Uint32())
		}
	}
	return nil
}

func learn(entry *atomic.Uint32, ref uint32) {
	if ref < SharedRef || ref >= NoRef {
		ref = refused
	}
	entry.Store(ref)
}

// Answer numbers the values in a question from IDLookup.Learn. It fails if that was
// meant for another dictionary.
func (d *Dictionary) Answer(question []byte) ([]byte, error) {
	in := wire.NewReader(question)
	if string(in.Raw(len(d.ID))) != string(d.ID[:]) {
		return nil, ErrMalformed
	}
	n := in.Count(2)
	answer := make([]byte, 0, 4*n)
	var batch [vector.BatchKeys][]byte
	var refs [vector.BatchKeys]uint32
	for ; n > 0; n -= len(batch) {
		keys := batch[:min(n, len(batch))]
		ReadKeys(in, keys)
		if slices.ContainsFunc(keys, func(key []byte) bool { return !HoldsValues(key, 1) }) {
			return nil, ErrMalformed
		}
		d.Refer(keys, refs[:])
		for _, ref := range refs[:len(keys)] {
			answer = wire.AppendUint32(answer, ref)
		}
	}
	return answer, in.Done()
}

const (
	// refused is in an id map for a value that will never have a number there.
	refused = 1
	// lookupKeys is the most keys in one call of an id lookup.
	lookupKeys = 1 << 15
)

// NewIDLookup returns a lookup of the values in some sets of d's numbers that refs does not know. It
// returns nil if they are fewer than least, or if another lookup is under way.
func (d *Dictionary) NewIDLookup(field string, to DictionaryID, refs IDMap, spelled *exact.Sets, least int) *IDLookup {
	if d.learning.Load() {
		return nil
	}
	l := &IDLookup{Field: field, from: d, to: to, refs: refs}
	used, _ := spelled.Union()
	for i, word := range used {
		for ; word != 0; word &= word - 1 {
			if number := 64*i + bits.TrailingZeros64(word); number < len(refs) && refs[number].Load() == 0 {
				l.Numbers = append(l.Numbers, uint32(number))
			}
		}
	}
	if len(l.Numbers) < least {
		return nil
	}
	return l
}

// IDMapTo returns what is known of the numbers that another dictionary gives d's values,
// or nil if a reply of so many keys is not worth a map.
func (d *Dictionary) IDMapTo(to DictionaryID, keys int) IDMap {
	return d.idMaps.get(to, d.Len(), keys, d.idMapCapacity())
}
