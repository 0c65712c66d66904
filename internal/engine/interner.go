package engine

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// A stub is a key that stands for a dictionary's: stubMark, which starts no
// value, and then a shared ref.
const (
	stubMark  = 0xff
	stubBytes = 5
)

func stubRef(key []byte) (ref uint32, ok bool) {
	if len(key) != stubBytes || key[0] != stubMark {
		return 0, false
	}
	return binary.LittleEndian.Uint32(key[1:]), true
}

// interner gives a ref to each distinct value of some expressions. For groups,
// which must be numbered without gaps, a value in the dictionary gets a stub in
// own and that is its ref. For count(DISTINCT) it does not, and NULL gets noRef.
type interner struct {
	partial  *Partial
	exprs    []*sql.Expr
	distinct bool

	own        keyTable
	dictionary *Dictionary // or nil
	shared     keyTable    // the dictionary's keys, as far as they have been needed
	// stubs is, by number in the dictionary, one more than that of its stub in own.
	stubs []uint32

	memo memo
	// firstBlock is set if own was empty when the current block began.
	firstBlock bool
}

func newInterner(p *Partial, exprs ...*sql.Expr) interner {
	return interner{partial: p, exprs: exprs, dictionary: p.shared.dictionaryFor(exprs), memo: newMemo(exprs...)}
}

func (t *interner) size() int { return t.own.size() + 4*len(t.stubs) }

func (t *interner) reset() {
	if t.own.len() > len(t.stubs)/16 {
		clear(t.stubs)
	} else {
		for number := range uint32(t.own.len()) {
			if ref, ok := stubRef(t.own.key(number)); ok {
				t.stubs[ref-sharedRef] = 0
			}
		}
	}
	t.own.reset()
}

// spareStubs has slices of zeros, by the logarithm of their room. A partial of a
// few rows would otherwise spend its time clearing a word for all that a dictionary has.
var spareStubs [32]sync.Pool

// growStubs lengthens stubs to n. What lies beyond its length is always zero.
func (t *interner) growStubs(n int) {
	if n > cap(t.stubs) {
		class := bits.Len(uint(n - 1))
		longer, _ := spareStubs[class].Get().([]uint32)
		if longer == nil {
			longer = make([]uint32, 1<<class)
		}
		t.stubs = append(longer[:0], t.stubs...)
	}
	t.stubs = t.stubs[:n]
}

// release gives up the stubs. Keys stay where they are, as a Result may share them.
func (t *interner) release() {
	if len(t.stubs) > 0 {
		t.reset()
		spareStubs[bits.Len(uint(cap(t.stubs)-1))].Put(t.stubs) //lint:ignore SA6002 The slice's header is nothing beside it.
	}
	*t = interner{}
}

func (t *interner) bind() {
	t.memo.forget()
	t.firstBlock = t.own.len() == 0
}

// key returns the encoded values that a ref stands for.
func (t *interner) key(ref uint32) []byte {
	if ref < sharedRef {
		key, isStub := t.own.key(ref), false
		if ref, isStub = stubRef(key); !isStub {
			return key
		}
	}
	if int(ref-sharedRef) >= t.shared.len() {
		t.shared = t.dictionary.keys()
	}
	return t.shared.key(ref - sharedRef)
}

// refer sets refs for a batch of keys. allNew says that own has none of them.
func (t *interner) refer(keys [][]byte, refs []uint32, allNew bool) {
	switch {
	case t.dictionary != nil:
		t.dictionary.refer(keys, refs)
	case t.distinct:
		clear(refs[:len(keys)])
	default:
		t.own.intern(keys, refs, allNew)
		return
	}
	for i, key := range keys {
		if t.distinct && value.Kind(key[0]) == value.KindNull {
			refs[i] = noRef
		}
	}
	t.referOwn(keys, refs, allNew)
}

// referOwn sets those of refs that are zero. It overwrites keys.
func (t *interner) referOwn(keys [][]byte, refs []uint32, allNew bool) {
	rest := keys[:0]
	for i, key := range keys {
		if refs[i] == 0 {
			rest = append(rest, key)
		}
	}
	if len(rest) == 0 {
		return
	}
	var ids [batchKeys]uint32
	t.own.intern(rest, ids[:], allNew)
	for i, next := 0, 0; i < len(keys); i++ {
		if refs[i] == 0 {
			refs[i] = ids[next]
			next++
		}
	}
}

// number sets refOf for each row, and reports whether the scan may go on.
func (t *interner) number(s *scanner, rows selection, refOf *perRow) bool {
	c := t.notedColumn(s)
	if c == nil {
		return t.numberByMemo(s, rows, refOf, true)
	}
	ok := t.numberByNotes(s, c, rows, refOf)
	if s.alike = false; ok {
		t.useStubs(refOf[:], rows)
	}
	return ok
}

// notedColumn returns the column whose notes keep its strings' refs for every
// query, unless there is none or it has so few that the memo is quicker.
func (t *interner) notedColumn(s *scanner) *block.Column {
	if t.dictionary == nil || !s.load(t.exprs[0].Slots) {
		return nil
	}
	for _, c := range s.fields[t.exprs[0].Slot].parts() {
		if c.HasNotes() && c.Dict.Len() > min(s.rows()/32+1, 4096) {
			return c
		}
	}
	return nil
}

func (t *interner) numberByNotes(s *scanner, c *block.Column, rows selection, refOf *perRow) bool {
	notes := c.Notes(t.dictionary.serial)
	if c.Present != nil {
		clear(refOf[rows[0] : rows[len(rows)-1]+1])
	}
	unknown := s.readNotes(notes, s.locate(c, rows), rows, refOf)
	if len(unknown) == 0 || !t.numberByMemo(s, unknown, refOf, false) {
		return s.err == nil
	}
	l := s.locate(c, unknown)
	for i, code := range s.codesOf(l) {
		if ref := refOf[l.rows[i]%chunkRows]; ref >= sharedRef && notes[code].Load() == 0 {
			notes[code].Store(ref)
		}
	}
	return true
}

// readNotes sets refOf for the located rows, and returns those of all the rows
// for which it is still zero.
func (s *scanner) readNotes(notes []atomic.Uint32, l located, rows selection, refOf *perRow) selection {
	all := uint32(sharedRef * oneIf(len(l.rows) == len(rows)))
	for i, code := range s.codesOf(l)[:len(l.rows)] {
		ref := notes[code].Load()
		refOf[l.rows[i]%chunkRows] = ref
		all &= ref
	}
	if all != 0 {
		return nil
	}
	unknown, n := s.buffer(), 0
	for _, r := range rows {
		unknown[n%chunkRows] = r
		n += oneIf(refOf[r%chunkRows] == 0)
	}
	return unknown[:n]
}

func (t *interner) numberByMemo(s *scanner, rows selection, refOf *perRow, useStubs bool) bool {
	return t.memo.classify(s, rows, refOf, func(fresh selection) {
		allNew := t.firstBlock && t.memo.distinguishes(s, t.exprs)
		for len(fresh) > 0 && s.err == nil {
			keys := s.encodeKeys(t.exprs, fresh)
			t.refer(keys, s.keys.ids[:], allNew)
			for i, r := range fresh[:len(keys)] {
				refOf[r%chunkRows] = s.keys.ids[i]
			}
			if useStubs {
				t.useStubs(refOf[:], fresh[:len(keys)])
			}
			fresh = fresh[len(keys):]
			if len(s.keys.data) >= batchBytes && !t.partial.charge(0) {
				s.err = t.partial.err
			}
		}
	})
}

// useStubs replaces the rows' shared refs by their stubs, if refs are groups.
func (t *interner) useStubs(refOf []uint32, rows selection) {
	if t.dictionary == nil || t.distinct {
		return
	}
	stubs := t.stubs
	if len(stubs) > 4*cachedSlots { // as keyTable.warm does
		var sum uint32
		for _, r := range rows {
			sum += stubs[min(int(refOf[r]-sharedRef), len(stubs)-1)]
		}
		t.own.touched = uint64(sum)
	}
	for _, r := range rows {
		ref := &refOf[r]
		if id := *ref - sharedRef; int(id) < len(stubs) && stubs[id] != 0 {
			*ref = stubs[id] - 1
		} else {
			*ref = t.addStub(*ref)
			stubs = t.stubs
		}
	}
}

func (t *interner) addStub(ref uint32) uint32 {
	if ref < sharedRef {
		return ref
	}
	number := t.own.addStub(ref)
	if int(ref-sharedRef) >= len(t.stubs) {
		t.shared = t.dictionary.keys()
		t.growStubs(t.shared.len())
	}
	t.stubs[ref-sharedRef] = number + 1
	return number
}

// append encodes the keys in own.
func (t *interner) append(dst []byte, how encoding) []byte {
	if how.only != nil {
		if dst = wire.AppendUvarint(dst, len(how.only)); !how.shared {
			dst = append(dst, 0) // So few keys need no origin.
		}
		for _, ref := range how.only {
			dst = wire.AppendBytes(dst, t.key(ref))
		}
		return dst
	}
	dst = wire.AppendUvarint(dst, t.own.len())
	if !how.shared && len(t.stubs) > 0 {
		return t.appendSpelledOut(dst)
	}
	if !how.shared {
		dst = append(dst, 0) // The keys have no origin.
	}
	if len(t.stubs) > 0 { // A stub takes a fraction of the time that its bytes of key would.
		t.partial.inPlace += (stubBytes - 1) * t.own.len()
	}
	// States follow, and growing for them would copy the keys again.
	return append(slices.Grow(dst, len(t.own.data)+stateBytes*t.own.len()), t.own.data...)
}

// stateBytes is a guess at what a group's aggregates take when encoded.
const stateBytes = 5

// appendSpelledOut looks keys up a batch at a time, so that the cache misses overlap.
func (t *interner) appendSpelledOut(dst []byte) []byte {
	t.shared = t.dictionary.keys()
	data, n := t.shared.data, t.own.len()
	numbers := numberList{data: make([]byte, 0, 3*n)}
	for number := range uint32(n) {
		if ref, ok := stubRef(t.own.key(number)); ok {
			numbers.add(ref - sharedRef)
		} else {
			numbers.skip(1)
		}
	}
	dst = slices.Grow(dst, len(numbers.data)+n*(len(data)/max(t.shared.len(), 1)+1+stateBytes))
	dst = t.appendOrigin(dst, &numbers)
	var starts [batchKeys]uint32
	for from := 0; from < n; from += batchKeys {
		batch := starts[:min(batchKeys, n-from)]
		for i := range batch {
			ref, _ := stubRef(t.own.key(uint32(from + i)))
			batch[i] = ref &^ sharedRef
		}
		for i, id := range batch {
			batch[i] = t.shared.starts[id]
		}
		for _, start := range batch {
			t.own.touched += uint64(data[start])
		}
		for i := range batch {
			dst = wire.AppendBytes(dst, t.key(uint32(from+i)))
		}
	}
	return dst
}

// mergeBatch is how many keys of another partial are looked up together.
const mergeBatch = batchKeys / 2

// merge reads the keys that append wrote and returns their refs in refs[:0], or
// nil if the partial or the input has failed.
func (t *interner) merge(in *input, refs []uint32) []uint32 {
	n := in.Count(1)
	refs = slices.Grow(refs[:0], n)[:n]
	var from origin
	if !in.shared {
		from = t.readOrigin(in, n)
	}
	allNew := in.trusted && t.own.len() == 0
	var batch [mergeBatch][]byte
	for done := 0; done < n; done += len(batch) {
		keys := batch[:min(len(batch), n-done)]
		in.keys(keys)
		switch {
		case in.Err() != nil:
		case from.refs != nil:
			t.translate(in, &from, keys, refs[done:])
		case !in.shared || t.dictionary == nil:
			t.referChecked(in, keys, refs[done:], allNew)
		default:
			// The writer had our dictionary, so what is not a stub is not in it.
			for i, key := range keys {
				refs[done+i], _ = stubRef(key)
			}
			t.referOwn(keys, refs[done:], allNew)
		}
		if in.Err() != nil {
			return nil
		}
		t.useStubs(refs[done:], allRows[:len(keys)])
		if done%4096 == 4096-len(batch) && !t.partial.charge(0) {
			return nil
		}
	}
	return refs
}

// referChecked is refer for keys from in, which it fails if they are malformed.
func (t *interner) referChecked(in *input, keys [][]byte, refs []uint32, allNew bool) (ok bool) {
	for i := 0; !in.trusted && i < len(keys); i++ {
		if !holdsValues(keys[i], len(t.exprs)) {
			in.Fail()
			return false
		}
	}
	t.refer(keys, refs, allNew)
	return true
}
