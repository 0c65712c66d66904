package agg

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/base/prefetch"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Interner gives a ref to each distinct value of some expressions. For groups,
// which must be numbered without gaps, a value in the dictionary gets a stub in
// own and that is its ref. For count(DISTINCT) it does not, and NULL gets NoRef.
type Interner struct {
	env      *Env
	exprs    []*sql.Expr
	distinct bool

	Own        dict.KeyTable
	Dictionary *dict.Dictionary // or nil
	shared     dict.KeyTable    // the dictionary's keys, as far as they have been needed
	// Stubs is, by number in the dictionary, one more than that of its stub in own.
	Stubs []uint32

	memo vector.Memo
	// firstBlock is set if own was empty when the current block began.
	firstBlock bool
}

// NewInterner returns an empty interner, which uses the node's dictionary if exprs are one field that has one.
func NewInterner(env *Env, exprs ...*sql.Expr) Interner {
	return Interner{env: env, exprs: exprs, Dictionary: env.Dictionaries.For(exprs...), memo: vector.NewMemo(exprs...)}
}

func (t *Interner) Size() int { return t.Own.Size() + 4*len(t.Stubs) }

func (t *Interner) Reset() {
	if t.Own.Len() > len(t.Stubs)/16 {
		clear(t.Stubs)
	} else {
		for number := range uint32(t.Own.Len()) {
			if ref, ok := dict.StubRef(t.Own.Key(number)); ok {
				t.Stubs[ref-dict.SharedRef] = 0
			}
		}
	}
	t.Own.Reset()
}

// spareStubs has slices of zeros, by the logarithm of their room. A partial of a
// few rows would otherwise spend its time clearing a word for all that a dictionary has.
var spareStubs [32]stubPool

// A stubPool holds on to a few through garbage collections. The runtime would return their pages, and each would fault again.
type stubPool struct {
	kept   [2]atomic.Pointer[[]uint32]
	others sync.Pool
}

const maxKeptStubs = 1 << 21

func (p *stubPool) get(capacity int) []uint32 {
	for i := range p.kept {
		if stubs := p.kept[i].Swap(nil); stubs != nil {
			return *stubs
		}
	}
	if stubs, ok := p.others.Get().(*[]uint32); ok {
		return *stubs
	}
	stubs := make([]uint32, capacity)
	clear(stubs) // A fresh page that is read before it is written faults twice.
	return stubs
}

func (p *stubPool) put(stubs []uint32) {
	for i := 0; i < len(p.kept) && cap(stubs) <= maxKeptStubs; i++ {
		if p.kept[i].CompareAndSwap(nil, &stubs) {
			return
		}
	}
	p.others.Put(&stubs)
}

// growStubs lengthens stubs to n. What lies beyond its length is always zero.
func (t *Interner) growStubs(n int) {
	if n > cap(t.Stubs) {
		class := bits.Len(uint(n - 1))
		t.Stubs = append(spareStubs[class].get(1 << class)[:0], t.Stubs...)
	}
	t.Stubs = t.Stubs[:n]
}

// Release gives up the stubs. Keys stay where they are, as a Result may share them.
func (t *Interner) Release() {
	if len(t.Stubs) > 0 {
		t.Reset()
		spareStubs[bits.Len(uint(cap(t.Stubs)-1))].put(t.Stubs)
	}
	*t = Interner{}
}

func (t *Interner) Bind() {
	t.memo.Forget()
	t.firstBlock = t.Own.Len() == 0
}

// Key returns the encoded values that a ref stands for.
func (t *Interner) Key(ref uint32) []byte {
	if ref < dict.SharedRef {
		key, isStub := t.Own.Key(ref), false
		ref, isStub = dict.StubRef(key)
		if !isStub {
			return key
		}
	}
	if int(ref-dict.SharedRef) >= t.shared.Len() {
		t.shared = t.Dictionary.Keys()
	}
	return t.shared.Key(ref - dict.SharedRef)
}

// refer sets refs for a batch of keys. allNew says that own has none of them.
func (t *Interner) refer(keys [][]byte, refs []uint32, allNew bool) {
	switch {
	case t.Dictionary != nil:
		t.Dictionary.Refer(keys, refs)
	case t.distinct:
		clear(refs[:len(keys)])
	default:
		t.Own.Intern(keys, refs, allNew)
		return
	}
	for i, key := range keys {
		if t.distinct && value.Kind(key[0]) == value.KindNull {
			refs[i] = dict.NoRef
		}
	}
	t.referOwn(keys, refs, allNew)
}

// referOwn sets those of refs that are zero. It overwrites keys.
func (t *Interner) referOwn(keys [][]byte, refs []uint32, allNew bool) {
	rest := keys[:0]
	for i, key := range keys {
		if refs[i] == 0 {
			rest = append(rest, key)
		}
	}
	if len(rest) == 0 {
		return
	}
	var ids [vector.BatchKeys]uint32
	t.Own.Intern(rest, ids[:], allNew)
	for i, next := 0, 0; i < len(keys); i++ {
		if refs[i] == 0 {
			refs[i] = ids[next]
			next++
		}
	}
}

// Number sets refOf for each row, and reports whether the scan may go on.
func (t *Interner) Number(s *vector.Scanner, rows vector.Selection, refOf *vector.PerRow) bool {
	c := t.notedColumn(s)
	if c == nil {
		return t.numberByMemo(s, rows, refOf, true)
	}
	ok := t.numberByNotes(s, c, rows, refOf)
	s.Alike = false
	if ok {
		t.UseStubs(refOf[:], rows)
	}
	return ok
}

// notedColumn returns the column whose notes keep its strings' refs for every
// query, unless there is none or it has so few that the memo is quicker.
func (t *Interner) notedColumn(s *vector.Scanner) *block.Column {
	if t.Dictionary == nil || !s.Load(t.exprs[0].Slots) {
		return nil
	}
	for _, c := range s.Fields[t.exprs[0].Slot].Parts() {
		if t.numbered(c) || c.HasNotes() && c.Dict.Len() > min(s.RowCount()/32+1, 4096) {
			return c
		}
	}
	return nil
}

// numbered reports whether a column's codes are the dictionary's numbers.
func (t *Interner) numbered(c *block.Column) bool { return c.Dict.Numberer() == t.Dictionary }

func (t *Interner) numberByNotes(s *vector.Scanner, c *block.Column, rows vector.Selection, refOf *vector.PerRow) bool {
	if t.numbered(c) {
		l := s.Locate(c, rows)
		for i, code := range s.NarrowCodes(l) {
			refOf[l.Rows[i]%vector.ChunkRows] = code | dict.SharedRef
		}
		return len(l.Rows) == len(rows) || t.numberByMemo(s, s.Without(rows, l.Rows), refOf, false)
	}
	notes := c.Notes(t.Dictionary.Serial)
	refer := t.Dictionary.ReferStrings
	if t.Dictionary.Closed() {
		refer = nil // Whatever it refused would be looked up twice.
	}
	unknown := readOrWriteNotes(s, c, notes, rows, refOf, refer)
	// What is left has no string here, or one that the dictionary may not take.
	if len(unknown) == 0 || !t.numberByMemo(s, unknown, refOf, false) {
		return s.Err == nil
	}
	l := s.Locate(c, unknown)
	for i, code := range s.CodesOf(l) {
		if ref := refOf[l.Rows[i]%vector.ChunkRows]; ref >= dict.SharedRef && notes[code].Load() == 0 {
			notes[code].Store(ref)
		}
	}
	return true
}

func (t *Interner) numberByMemo(s *vector.Scanner, rows vector.Selection, refOf *vector.PerRow, useStubs bool) bool {
	t.memo.MaySetOthers = useStubs // Otherwise the rows are those that notes have left over.
	return t.memo.Classify(s, rows, refOf, func(fresh vector.Selection) {
		allNew := t.firstBlock && t.memo.Distinguishes(s, t.exprs)
		for len(fresh) > 0 && s.Err == nil {
			keys := s.EncodeKeys(t.exprs, fresh)
			t.refer(keys, s.Keys.IDs[:], allNew)
			for i, r := range fresh[:len(keys)] {
				refOf[r%vector.ChunkRows] = s.Keys.IDs[i]
			}
			if useStubs {
				t.UseStubs(refOf[:], fresh[:len(keys)])
			}
			fresh = fresh[len(keys):]
			if len(s.Keys.Data) >= vector.BatchBytes && !t.env.Charge(0) {
				s.Err = t.env.Err
			}
		}
	})
}

// UseStubs replaces the rows' shared refs by their stubs, if refs are groups.
func (t *Interner) UseStubs(refOf []uint32, rows vector.Selection) {
	if t.Dictionary == nil || t.distinct {
		return
	}
	var ids [stubBatch]uint32
	var lacking [stubBatch]uint16
	for rows := range slices.Chunk(rows, stubBatch) {
		for i, r := range rows {
			ids[i%stubBatch] = refOf[r] - dict.SharedRef
		}
		prefetch.Each(t.Stubs, ids[:len(rows)])
		for _, r := range lookUpStubs(t.Stubs, ids[:len(rows)], refOf, rows, &lacking) {
			refOf[r] = t.stubOf(refOf[r])
		}
	}
}

const stubBatch = 256

// lookUpStubs replaces the refs that have a stub, given their numbers in the dictionary, and returns the other rows. It does not branch on which they are.
//
//go:noinline
func lookUpStubs(stubs, ids, refOf []uint32, rows vector.Selection, lacking *[stubBatch]uint16) vector.Selection {
	var n uint
	for i, r := range rows[:len(ids)] {
		var stub uint32
		if id := ids[i]; uint(id) < uint(len(stubs)) {
			stub = stubs[id]
		}
		lacks := uint32(vector.OneIf(stub == 0))
		refOf[r], lacking[n%stubBatch] = stub-1+(refOf[r]+1)&-lacks, r
		n += uint(lacks)
	}
	return lacking[:n]
}

// stubOf makes one if need be. A ref that is not shared stands for itself.
func (t *Interner) stubOf(ref uint32) uint32 {
	if ref < dict.SharedRef {
		return ref
	}
	if id := int(ref - dict.SharedRef); id < len(t.Stubs) && t.Stubs[id] != 0 {
		return t.Stubs[id] - 1
	}
	number := t.Own.AddStub(ref)
	if int(ref-dict.SharedRef) >= len(t.Stubs) {
		t.shared = t.Dictionary.Keys()
		t.growStubs(t.shared.Len())
	}
	t.Stubs[ref-dict.SharedRef] = number + 1
	return number
}

// Append encodes the keys in own.
func (t *Interner) Append(dst []byte, how Encoding) []byte {
	if how.Only != nil {
		dst = wire.AppendUvarint(dst, len(how.Only))
		for _, ref := range how.Only {
			dst = wire.AppendBytes(dst, t.Key(ref))
		}
		return dst
	}
	dst = wire.AppendUvarint(dst, t.Own.Len())
	if !how.Shared && len(t.Stubs) > 0 {
		return t.appendSpelledOut(dst)
	}
	// States follow, and growing for them would copy the keys again.
	return append(slices.Grow(dst, len(t.Own.Data)+stateBytes*t.Own.Len()), t.Own.Data...)
}

// stateBytes is a guess at what a group's aggregates take when encoded.
const stateBytes = 5

// appendSpelledOut looks keys up a batch at a time, so that the cache misses overlap.
func (t *Interner) appendSpelledOut(dst []byte) []byte {
	t.shared = t.Dictionary.Keys()
	data, n := t.shared.Data, t.Own.Len()
	dst = slices.Grow(dst, n*(len(data)/max(t.shared.Len(), 1)+1+stateBytes))
	var starts [vector.BatchKeys]uint32
	for from := 0; from < n; from += vector.BatchKeys {
		batch := starts[:min(vector.BatchKeys, n-from)]
		for i := range batch {
			ref, _ := dict.StubRef(t.Own.Key(uint32(from + i)))
			batch[i] = ref &^ dict.SharedRef
		}
		for i, id := range batch {
			batch[i] = t.shared.Starts[id]
		}
		for _, start := range batch {
			t.Own.Touched += uint64(data[start])
		}
		for i := range batch {
			dst = wire.AppendBytes(dst, t.Key(uint32(from+i)))
		}
	}
	return dst
}

// mergeBatch is how many keys of another partial are looked up together.
const mergeBatch = vector.BatchKeys / 2

// Merge reads the keys that append wrote and returns their refs in refs[:0], or
// nil if the partial or the input has failed.
func (t *Interner) Merge(in *Input, refs []uint32) []uint32 {
	n := in.Count(1)
	refs = slices.Grow(refs[:0], n)[:n]
	allNew := in.Trusted && t.Own.Len() == 0
	var batch [mergeBatch][]byte
	for done := 0; done < n; done += len(batch) {
		keys := batch[:min(len(batch), n-done)]
		dict.ReadKeys(&in.Reader, keys)
		switch {
		case in.Err() != nil:
		case !in.Shared || t.Dictionary == nil:
			t.referChecked(in, keys, refs[done:], allNew)
		default:
			// The writer had our dictionary, so what is not a stub is not in it.
			for i, key := range keys {
				refs[done+i], _ = dict.StubRef(key)
			}
			t.referOwn(keys, refs[done:], allNew)
		}
		if in.Err() != nil {
			return nil
		}
		t.UseStubs(refs[done:], vector.AllRows[:len(keys)])
		if done%4096 == 4096-len(batch) && !t.env.Charge(0) {
			return nil
		}
	}
	return refs
}

// referChecked is refer for keys from in, which it fails if they are malformed.
func (t *Interner) referChecked(in *Input, keys [][]byte, refs []uint32, allNew bool) {
	for i := 0; !in.Trusted && i < len(keys); i++ {
		if !dict.HoldsValues(keys[i], len(t.exprs)) {
			in.Fail()
			return
		}
	}
	t.refer(keys, refs, allNew)
}

// Stubbed returns a bitmap, in whole pages, of the dictionary's numbers that have a stub. others
// are the groups that are no stub, and never nil. Few may have one, so stubs is not read through.
func (t *Interner) Stubbed(pageWidth int) (present []uint64, others []uint32) {
	present, others = make([]uint64, (len(t.Stubs)+pageWidth-1)/pageWidth*(pageWidth/64)), []uint32{}
	for id := range uint32(t.Own.Len()) {
		ref, isStub := dict.StubRef(t.Own.Key(id))
		if number := ref - dict.SharedRef; isStub {
			present[number/64] |= 1 << (number % 64)
		} else {
			others = append(others, id)
		}
	}
	return present, others
}
