package engine

import (
	"encoding/binary"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/wire"
)

const (
	// A reply earns a translation if it has one key for this many in its dictionary.
	translationShare = 256
	// staleAfter is how many replies may come without one that uses a translation.
	staleAfter = 1 << 10
	// minTranslationBytes is the room for translations that any dictionary has.
	minTranslationBytes = 4 << 10
)

// translation gives, for each number in one node's dictionary, the same
// value's shared ref in another's, or zero if that is not known. Neither dictionary
// ever changes a number, so an entry is right for good. Losing one costs a hash.
type translation []atomic.Uint32

// translations is those into one dictionary, or out of it.
type translations struct {
	bytes atomic.Int64

	mu      sync.Mutex
	from    map[DictionaryID]keptTranslation
	replies uint64
}

type keptTranslation struct {
	refs     translation
	lastUsed uint64 // by replies
}

// get returns the translation for a reply of some keys from a dictionary of the
// given length. It may be shorter than that, or nil, so that all fit in room bytes.
func (ts *translations) get(id DictionaryID, length, keys int, room int64) translation {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.replies++
	refs := ts.from[id].refs
	if refs != nil {
		ts.from[id] = keptTranslation{refs, ts.replies}
	}
	if length <= len(refs) || keys < length/translationShare {
		return refs
	}
	maps.DeleteFunc(ts.from, func(_ DictionaryID, t keptTranslation) bool {
		stale := ts.replies-t.lastUsed > staleAfter
		if stale {
			ts.bytes.Add(-t.refs.size())
		}
		return stale
	})
	length += length / 4
	if ts.bytes.Load()+4*int64(length-len(refs)) > room {
		return refs
	}
	longer := make(translation, length)
	for i := range refs {
		if ref := refs[i].Load(); ref != 0 {
			longer[i].Store(ref)
		}
	}
	if ts.from == nil {
		ts.from = map[DictionaryID]keptTranslation{}
	}
	ts.from[id] = keptTranslation{longer, ts.replies}
	ts.bytes.Add(longer.size() - refs.size())
	return longer
}

func (d *Dictionary) translationRoom() int64 { return max(d.size.Load()/2, minTranslationBytes) }

// forget drops the translation from a dictionary that is gone.
func (ts *translations) forget(id DictionaryID) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.bytes.Add(-ts.from[id].refs.size())
	delete(ts.from, id)
}

func (t translation) size() int64 { return 4 * int64(len(t)) }

// numberList encodes each key's number in the writer's dictionary: as one more
// than its zigzag distance from the last, or as zero if it has none.
type numberList struct {
	data []byte
	last uint32
}

func (l *numberList) add(number uint32) {
	step := int32(number - l.last)
	l.data, l.last = binary.AppendUvarint(l.data, uint64(uint32(step<<1^step>>31))+1), number
}

func (l *numberList) skip(keys int) { l.data = append(l.data, make([]byte, keys)...) }

// appendOrigin writes what precedes spelled-out keys. The interner's view of its
// dictionary must cover the numbers.
func (t *interner) appendOrigin(dst []byte, numbers *numberList) []byte {
	dst = wire.AppendUvarint(dst, t.shared.len())
	if t.shared.len() == 0 {
		return dst
	}
	return wire.AppendBytes(append(dst, t.dictionary.id[:]...), numbers.data)
}

// origin is what appendOrigin wrote, for a reader that can use it.
type origin struct {
	refs    translation
	numbers wire.Reader
	last    uint32
}

// readOrigin returns one with no refs if the n keys that follow must all be hashed.
func (t *interner) readOrigin(in *input, n int) (o origin) {
	length := int(in.Uvarint32())
	if length == 0 {
		return o
	}
	var id DictionaryID
	copy(id[:], in.Raw(len(id)))
	o.numbers = *wire.NewReader(in.Bytes())
	if d := t.dictionary; d != nil && in.Err() == nil {
		o.refs = d.translations.get(id, length, n, d.translationRoom())
	}
	return o
}

// next reads the numbers of some keys, giving notFound for those that have none.
func (o *origin) next(numbers []uint32) {
	var steps [mergeBatch]uint64
	o.numbers.Uvarints(steps[:len(numbers)])
	for i := range numbers {
		if numbers[i] = notFound; steps[i] != 0 {
			zigzag := uint32(steps[i] - 1)
			o.last += zigzag>>1 ^ -(zigzag & 1)
			numbers[i] = o.last
		}
	}
}

// translate is referChecked that hashes only the keys that o does not know, and
// teaches it those. It overwrites keys.
func (t *interner) translate(in *input, o *origin, keys [][]byte, refs []uint32) {
	var numbers, places, found [mergeBatch]uint32
	if o.next(numbers[:len(keys)]); o.numbers.Err() != nil {
		in.Fail()
		return
	}
	for i, number := range numbers[:len(keys)] {
		if refs[i] = 0; int64(number) < int64(len(o.refs)) {
			refs[i] = o.refs[number].Load()
		}
	}
	unknown := keys[:0]
	for i, key := range keys {
		switch {
		case refs[i] != 0:
		case t.distinct && isNull(key):
			refs[i] = noRef
		default:
			places[len(unknown)], unknown = uint32(i), append(unknown, key)
		}
	}
	if len(unknown) == 0 || !t.referChecked(in, unknown, found[:], false) {
		return
	}
	for i, place := range places[:len(unknown)] {
		ref, number := found[i], numbers[place]
		if refs[place] = ref; ref >= sharedRef && ref != noRef && int64(number) < int64(len(o.refs)) {
			o.refs[number].Store(ref)
		}
	}
}
