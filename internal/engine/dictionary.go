package engine

import (
	"crypto/rand"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// A ref stands for a value: its number in a partial's own table, or sharedRef
// plus its number in a Dictionary, or noRef for a NULL that is to be skipped.
const (
	sharedRef = 1 << 31
	noRef     = sharedRef | 1<<30

	maxSharedKeyBytes  = 256
	maxDictionaryBytes = 1 << 30
	maxDictionaryKeys  = maxDictionaryBytes / 8
)

// Dictionary numbers the values of one field for all of a node's queries, so
// that a value is hashed once per block and not once per block and query, and
// so that cached results can be merged as numbers. It is safe for concurrent use.
//
// A value either has a number, for good, or never will: once a dictionary is
// closed it takes no more, and partials keep the other values themselves. So
// using one, or which one, never changes an answer.
type Dictionary struct {
	serial uint64
	id     DictionaryID
	limit  int
	size   atomic.Int64
	closed atomic.Bool

	mu     sync.RWMutex
	values lexicon

	lineage        *lineage
	previous, next atomic.Pointer[Dictionary] // See renewal.go.

	// translations are of other nodes' numbers, and outward into them.
	translations, outward translations
	learning              atomic.Bool
}

var dictionarySerials atomic.Uint64

// NewDictionary returns a dictionary that closes itself at about limit bytes.
func NewDictionary(limit int64) *Dictionary {
	d := &Dictionary{serial: dictionarySerials.Add(1), limit: int(min(limit, maxDictionaryBytes))}
	d.lineage = &lineage{serial: d.serial, recipes: map[sql.Fingerprint]weak.Pointer[recipe]{}}
	_, _ = rand.Read(d.id[:]) // It never fails.
	return d
}

// Size is the memory that d holds, in bytes. Translations to and from other nodes'
// dictionaries can each add half to what its values take, even after it has closed.
func (d *Dictionary) Size() int64 {
	return d.size.Load() + d.translations.bytes.Load() + d.outward.bytes.Load()
}

// Close stops d from growing. Partials can go on using it.
func (d *Dictionary) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed.Store(true)
}

// Closed reports whether d has stopped growing.
func (d *Dictionary) Closed() bool { return d.closed.Load() }

// refer sets refs to the keys' shared refs, or to zero for those that get none.
func (d *Dictionary) refer(keys [][]byte, refs []uint32) {
	d.mu.RLock()
	missing, closed := d.values.find(keys, refs), d.Closed()
	d.mu.RUnlock()
	if missing > 0 && !closed {
		d.add(keys, refs)
	}
	for i, id := range refs[:len(keys)] {
		refs[i] = (id | sharedRef) * uint32(oneIf(id != notFound))
	}
}

// find returns a key's number, if it has one. d may be nil.
func (d *Dictionary) find(key []byte) (number uint32, ok bool) {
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
	var batch [batchKeys][]byte
	var batchIDs [batchKeys]uint32
	wanted := func(i int) bool { return ids[i] == notFound && len(keys[i]) <= maxSharedKeyBytes }
	rest := batch[:0]
	for i, key := range keys {
		if wanted(i) {
			rest = append(rest, key)
		}
	}
	d.mu.Lock()
	if t := &d.values; d.Closed() {
		t.find(rest, batchIDs[:]) // Some may have got in since we looked.
	} else {
		t.intern(rest, batchIDs[:])
		d.size.Store(int64(t.size()))
		d.closed.Store(t.size() >= d.limit)
	}
	d.mu.Unlock()
	for i, next := 0, 0; i < len(keys); i++ {
		if wanted(i) {
			ids[i] = batchIDs[next]
			next++
		}
	}
}

func (d *Dictionary) length() int {
	keys := d.keys()
	return keys.len()
}

// keys returns the keys so far, for reading by number. They never move or change.
func (d *Dictionary) keys() keyTable {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return keyTable{data: d.values.list.data, starts: d.values.list.starts}
}

// DictionaryID tells a dictionary from all others, on any node and at any time.
type DictionaryID [16]byte
