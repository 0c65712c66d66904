package volume

import (
	"bytes"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
)

// A fragment is stored, scrubbed and erased as a copy is, and is deleted with its object.
// But no two nodes have the same ones, so they are indexed and tallied apart from the copies.

// FragmentTallies returns a snapshot of the tallies that are not empty. The digests of
// one group and scheme are equal if the slots have undamaged fragments of the same objects.
func (v *Volume) FragmentTallies() map[placement.GroupSlot]Tally {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return maps.Clone(v.fragmentTallies)
}

// countFragment runs under mu.
func (v *Volume) countFragment(f stripe.Fragment, at location, sign int) {
	key := placement.SlotOf(f)
	tally := v.fragmentTallies[key]
	tally.count(xxh3.HashStringSeed(f.Object, uint64(f.Sum)+1), at, sign)
	lazymap.Put(&v.fragmentTallies, key, tally)
	if tally.Copies+tally.Doubtful == 0 {
		delete(v.fragmentTallies, key)
	}
}

// Parts returns the copy and the fragments that are here of an object, as of one moment.
func (v *Volume) Parts(object string) (entries []Entry) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if at, ok := v.index.get(object); ok {
		entries = append(entries, at.entry(object))
	}
	return append(entries, v.fragmentsOf(object)...)
}

// fragmentsOf runs under mu.
func (v *Volume) fragmentsOf(object string) (entries []Entry) {
	if len(v.fragmentTallies) == 0 {
		return nil
	}
	prefix := object + stripe.Mark
	c, ok := v.index.fragments[placement.GroupOf(object)].seek(prefix)
	for ; ok && bytes.HasPrefix(c.name(), []byte(prefix)); ok = c.advance() {
		entries = append(entries, c.rest.location(0).entry(string(c.name())))
	}
	return entries
}

// isCodedFromOther reports whether there is a fragment of other bytes under an object's name.
func (v *Volume) isCodedFromOther(object string, sum checksum.Sum) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return slices.ContainsFunc(v.fragmentsOf(object), func(e Entry) bool {
		f, _ := stripe.Parse(e.Name)
		return f.Sum != sum
	})
}

// CopiesFrom returns the names of a group's copies of at least a size.
func (v *Volume) CopiesFrom(g placement.Group, size uint32) (names []string) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	for c, ok := v.index.groups[g].seek(""); ok; ok = c.advance() {
		if c.rest.location(0).size >= size {
			names = append(names, string(c.name()))
		}
	}
	return names
}
