// Package dict is dictionary encoding: it gives encoded values dense numbers.
//
// A KeyTable belongs to one partial result. A Dictionary is shared by all of a node's queries
// of one field, so that their results merge as numbers. An IDMap gives a dictionary's values
// their numbers on another node, and is filled by an IDLookup.
package dict

import (
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A ref stands for a value: its number in a partial's own table, or SharedRef
// plus its number in a Dictionary, or NoRef for a NULL that is to be skipped.
const (
	SharedRef = 1 << 31
	NoRef     = SharedRef | 1<<30

	maxSharedKeyBytes  = 256
	maxDictionaryBytes = 1 << 30
	MaxDictionaryKeys  = maxDictionaryBytes / 8
)

// Dictionary numbers the values of one field for all of a node's queries, so
// that a value is hashed once per block and not once per block and query, and
// so that cached results can be merged as numbers. It is safe for concurrent use.
//
// A value either has a number, for good, or never will: once a dictionary is
// closed it takes no more, and partials keep the other values themselves. So
// using one, or which one, never changes an answer.
type Dictionary struct {
	Serial uint64
	ID     DictionaryID
	limit  int
	size   atomic.Int64
	closed atomic.Bool
	// allowance is nil unless it shares one.
	allowance *Allowance

	mu     sync.RWMutex
	values stringTable
	// listed is values.list as of the latest addition, for readers that take no lock.
	listed atomic.Pointer[KeyTable]

	// hashes has those of the first so many values. It only grows, under hashing.
	hashing   sync.Mutex
	hashes    []uint32
	hashBytes atomic.Int64

	// idMaps give this dictionary's values their numbers on other nodes.
	idMaps   idMaps
	learning atomic.Bool
}

var dictionarySerials atomic.Uint64

// NewDictionary returns a dictionary that closes itself at about limit bytes.
func NewDictionary(limit int64) *Dictionary {
	d := &Dictionary{Serial: dictionarySerials.Add(1), limit: int(min(limit, maxDictionaryBytes))}
	_, _ = rand.Read(d.ID[:]) // It never fails.
	d.listed.Store(new(KeyTable))
	return d
}

// Allowance bounds many dictionaries together. They are handed out while they are empty, and
// one query can fill a thousand before their owner next adds them up.
type Allowance struct {
	Limit int64
	// Used rises as the dictionaries grow. Their owner lowers it when it drops one.
	Used atomic.Int64
}

// NewDictionary returns one that also closes when it would grow while the allowance is spent.
func (a *Allowance) NewDictionary(limit int64) *Dictionary {
	d := NewDictionary(limit)
	d.allowance = a
	return d
}

// Size is the memory that d holds, in bytes. Maps to other nodes'
// dictionaries can add half to what its values take, even after it has closed.
func (d *Dictionary) Size() int64 {
	return d.size.Load() + d.idMaps.bytes.Load() + d.hashBytes.Load()
}

// Close stops d from growing. Partials can go on using it.
func (d *Dictionary) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed.Store(true)
}

// Closed reports whether d has stopped growing.
func (d *Dictionary) Closed() bool { return d.closed.Load() }

// Refer sets refs to the keys' shared refs, or to zero for those that get none.
func (d *Dictionary) Refer(keys [][]byte, refs []uint32) {
	d.mu.RLock()
	missing, closed := d.values.find(keys, refs), d.Closed()
	d.mu.RUnlock()
	if missing > 0 && !closed {
		d.add(keys, refs)
	}
	for i, id := range refs[:len(keys)] {
		refs[i] = sharedRef(id)
	}
}

// sharedRef returns zero for NotFound.
func sharedRef(id uint32) uint32 { return (id | SharedRef) * uint32(vector.OneIf(id != NotFound)) }

// Find returns a key's number, if it has one. d may be nil.
func (d *Dictionary) Find(key []byte) (number uint32, ok bool) {
	if d == nil {
		return 0, false
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	var id [1]uint32
	ok = d.values.find([][]byte{key}, id[:]) == 0
	return id[0], ok
}

// add numbers the keys that were not found, if it may.
func (d *Dictionary) add(keys [][]byte, ids []uint32) {
	var batch [vector.BatchKeys][]byte
	var batchIDs [vector.BatchKeys]uint32
	wanted := func(i int) bool { return ids[i] == NotFound && len(keys[i]) <= maxSharedKeyBytes }
	rest := batch[:0]
	for i, key := range keys {
		if wanted(i) {
			rest = append(rest, key)
		}
	}
	d.extend(func() { d.values.intern(rest, batchIDs[:]) }, func() { d.values.find(rest, batchIDs[:]) })
	for i, next := 0, 0; i < len(keys); i++ {
		if wanted(i) {
			ids[i] = batchIDs[next]
			next++
		}
	}
}

// extend calls intern under the lock. If d is closed it calls find instead, since some keys may have got in since the caller looked.
func (d *Dictionary) extend(intern, find func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.allowance != nil && d.allowance.Used.Load() > d.allowance.Limit {
		d.closed.Store(true)
	}
	if d.Closed() {
		find()
		return
	}
	intern()
	t := &d.values
	d.listed.Store(&KeyTable{Data: t.list.Data, Starts: t.list.Starts})
	if before := d.size.Swap(int64(t.size())); d.allowance != nil {
		d.allowance.Used.Add(int64(t.size()) - before)
	}
	d.closed.Store(t.size() >= d.limit)
}

// Len is how many values have numbers.
func (d *Dictionary) Len() int { return d.listed.Load().Len() }

// Keys returns the keys so far, for reading by number. They never move or change.
func (d *Dictionary) Keys() KeyTable { return *d.listed.Load() }

// Hashes returns that of each key so far, by its number. They are kept, so every call must give the same function.
func (d *Dictionary) Hashes(hash func(key []byte) uint32) []uint32 {
	d.hashing.Lock()
	defer d.hashing.Unlock()
	keys := d.Keys()
	d.hashes = slices.Grow(d.hashes, keys.Len()-len(d.hashes))
	for id := len(d.hashes); id < keys.Len(); id++ {
		d.hashes = append(d.hashes, hash(keys.Key(uint32(id))))
	}
	d.hashBytes.Store(4 * int64(cap(d.hashes)))
	return d.hashes
}

// DictionaryID tells a dictionary from all others, on any node and at any time.
type DictionaryID [16]byte

// BySlot is the dictionaries that a plan runs with, by the slots of their fields.
type BySlot struct {
	slots []int
	used  []*Dictionary
}

// Add gives a slot a dictionary.
func (b *BySlot) Add(slot int, d *Dictionary) {
	b.slots, b.used = append(b.slots, slot), append(b.used, d)
}

// For returns the dictionary of expressions that are just one field, or nil.
func (b *BySlot) For(exprs ...*sql.Expr) *Dictionary {
	if len(exprs) != 1 || exprs[0].Op != sql.OpSlot {
		return nil
	}
	if i := slices.Index(b.slots, exprs[0].Slot); i >= 0 {
		return b.used[i]
	}
	return nil
}
