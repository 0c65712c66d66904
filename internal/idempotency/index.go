package idempotency

import (
	"hash/maphash"
	"math"
)

// A table finds keys by chains, as LZ77 finds matches: each bucket names its latest receipt, and each receipt the
// one before it in its bucket. Receipts leave oldest first, so a chain simply ends where it reaches a forgotten one.

// A link is a receipt's number, less index.base, plus one. Zero stands for none.
type link uint32

// index has the starts of the chains.
type index struct {
	base uint64
	// buckets number a power of two.
	buckets []link
}

// An index is built for chains of at most shortChain receipts on average, and again once they pass longChain.
const shortChain, longChain = 3, 4

// seed keeps senders from choosing keys that share a chain. Nothing that replicas compare depends on it.
var seed = maphash.MakeSeed()

func (x *index) bucket(key Key) *link {
	return &x.buckets[maphash.Comparable(seed, key)&uint64(len(x.buckets)-1)]
}

// latest returns the number of a key's latest receipt.
func (t *Table) latest(key Key) (n uint64, ok bool) {
	if len(t.index.buckets) == 0 {
		return 0, false
	}
	for l, above := *t.index.bucket(key), t.end(); t.index.base+uint64(l) > t.first; above = n {
		n = t.index.base + uint64(l) - 1
		if n >= above { // a restart builds the index again
			panic("idempotency: a chain of a table's index does not lead backwards")
		}
		found, next := t.keyAndLink(n)
		if found == key {
			return n, true
		}
		l = *next
	}
	return 0, false
}

// enter makes receipt n the latest of its bucket, and returns its link.
func (x *index) enter(key Key, n uint64) link {
	bucket := x.bucket(key)
	before := *bucket
	*bucket = link(n - x.base + 1)
	return before
}

// fitIndex builds the index again if it does not suit the table with one more receipt.
func (t *Table) fitIndex() {
	size, count := len(t.index.buckets), t.Len()+1
	if count <= size*longChain && count >= size/2 && t.end()-t.index.base < math.MaxUint32 {
		return
	}
	for size = 1; size*shortChain < count; {
		size *= 2
	}
	t.index = index{base: t.first, buckets: make([]link, size)}
	for n, end := t.Numbers(); n < end; n++ {
		key, l := t.keyAndLink(n)
		*l = t.index.enter(key, n)
	}
}
