package idempotency

import (
	"hash/maphash"
	"math/bits"
)

// index has the number of each key's latest receipt, and nothing else. A map would repeat the keys, and so take more
// memory than the receipts. This is a hash table like Folly's F14, with four bytes to a slot and a cache line to a bucket.
type index struct {
	buckets []bucket
	// A slot has the bits of a receipt's number that are in numberMask, and some of its key's hash in the others.
	numberMask uint32
	used       int
}

type bucket struct {
	// slots are zero while they are free.
	slots [15]uint32
	// passed counts the keys that found this bucket full, and went on to the next.
	passed uint32
}

// An index is built for builtLoad receipts to a bucket, and again when they pass mostLoad or fall below leastLoad.
const leastLoad, builtLoad, mostLoad = 3, 10, 12

// seed keeps senders from choosing keys that share a bucket. Nothing that replicas compare depends on it.
var seed = maphash.MakeSeed()

// place returns the first bucket for a key, and the key's part of a slot, which is never zero.
func (x *index) place(key Key) (home int, tag uint32) {
	hash := maphash.Comparable(seed, key)
	high, _ := bits.Mul64(hash, uint64(len(x.buckets)))
	return int(high), uint32(hash)&^x.numberMask | 1<<31
}

func (x *index) next(at int) int {
	if at+1 == len(x.buckets) {
		return 0
	}
	return at + 1
}

// insert is for a key that the index lacks.
func (x *index) insert(key Key, n uint64) {
	x.used++
	for at, tag := x.place(key); ; at = x.next(at) {
		b := &x.buckets[at]
		for i := range b.slots {
			if b.slots[i] == 0 {
				b.slots[i] = tag | uint32(n)&x.numberMask
				return
			}
		}
		b.passed++
	}
}

// remove frees a key's slot, which is in the given bucket.
func (x *index) remove(key Key, found int, slot *uint32) {
	*slot, x.used = 0, x.used-1
	for at, _ := x.place(key); at != found; at = x.next(at) {
		x.buckets[at].passed--
	}
}

// lookUp returns the number of a key's latest receipt, with its bucket and its slot. That is nil if there is none.
func (t *Table) lookUp(key Key) (n uint64, at int, slot *uint32) {
	x := &t.index
	at, tag := x.place(key)
	for range x.buckets {
		b := &x.buckets[at]
		for i, s := range &b.slots {
			if s&^x.numberMask != tag {
				continue
			}
			n = t.first + uint64((s-uint32(t.first))&x.numberMask)
			if t.keyAt(n) == key {
				return n, at, &b.slots[i]
			}
		}
		if b.passed == 0 {
			break
		}
		at = x.next(at)
	}
	return 0, 0, nil
}

// fitIndex builds the index again if it does not suit the table with one more receipt.
func (t *Table) fitIndex() {
	size, count := len(t.index.buckets), t.Len()+1
	if count <= size*mostLoad && count >= (size-1)*leastLoad {
		return
	}
	size, hasReplaced := count/builtLoad+1, t.index.used < t.Len()
	t.index = index{buckets: make([]bucket, size), numberMask: 1<<bits.Len(uint(size*mostLoad)) - 1}
	for n, end := t.Numbers(); n < end; n++ {
		if hasReplaced {
			t.unindex(t.keyAt(n))
		}
		t.index.insert(t.keyAt(n), n)
	}
}

// unindex takes a key out of the index, if it is there.
func (t *Table) unindex(key Key) {
	if _, at, slot := t.lookUp(key); slot != nil {
		t.index.remove(key, at, slot)
	}
}
