package dict

import (
	"maps"
	"sync"
	"sync/atomic"
)

const (
	// A reply earns an id map if it has one key for this many in its dictionary.
	idMapShare = 256
	// staleAfter is how many replies may come without one that uses an id map.
	staleAfter = 1 << 10
	// minIDMapBytes is the room for id maps that any dictionary has.
	minIDMapBytes = 4 << 10
)

// IDMap gives, for each number in one node's dictionary, the same
// value's shared ref in another's, or zero if that is not known. Neither dictionary
// ever changes a number, so an entry is right for good. Losing one costs a hash.
type IDMap []atomic.Uint32

// idMaps is one dictionary's, by the dictionary that they map to.
type idMaps struct {
	bytes atomic.Int64

	mu      sync.Mutex
	from    map[DictionaryID]keptIDMap
	replies uint64
}

type keptIDMap struct {
	refs     IDMap
	lastUsed uint64 // by replies
}

// get returns the id map for a reply of some keys from a dictionary of the
// given length. It may be shorter than that, or nil, so that all fit in room bytes.
func (ts *idMaps) get(id DictionaryID, length, keys int, capacity int64) IDMap {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.replies++
	refs := ts.from[id].refs
	if refs != nil {
		ts.from[id] = keptIDMap{refs, ts.replies}
	}
	if length <= len(refs) || keys < length/idMapShare {
		return refs
	}
	maps.DeleteFunc(ts.from, func(_ DictionaryID, t keptIDMap) bool {
		stale := ts.replies-t.lastUsed > staleAfter
		if stale {
			ts.bytes.Add(-t.refs.size())
		}
		return stale
	})
	length += length / 4
	if ts.bytes.Load()+4*int64(length-len(refs)) > capacity {
		return refs
	}
	longer := make(IDMap, length)
	for i := range refs {
		if ref := refs[i].Load(); ref != 0 {
			longer[i].Store(ref)
		}
	}
	if ts.from == nil {
		ts.from = map[DictionaryID]keptIDMap{}
	}
	ts.from[id] = keptIDMap{longer, ts.replies}
	ts.bytes.Add(longer.size() - refs.size())
	return longer
}

func (d *Dictionary) idMapCapacity() int64 { return max(d.size.Load()/2, minIDMapBytes) }

func (t IDMap) size() int64 { return 4 * int64(len(t)) }

// Apply replaces numbers by their id maps, and moves those that have none to unknown.
func (t IDMap) Apply(numbers, unknown []uint32) (known, _ []uint32) {
	n := 0
	for _, number := range numbers {
		var ref uint32
		if int(number) < len(t) {
			ref = t[number].Load()
		}
		if ref < SharedRef {
			unknown = append(unknown, number)
			continue
		}
		numbers[n] = ref - SharedRef
		n++
	}
	return numbers[:n], unknown
}
