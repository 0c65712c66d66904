package dict

import (
	"slices"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/pool"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// This file numbers the strings of columns, and makes a Dictionary a block.Numberer.

// ReferStrings is Refer for some entries of a column's strings, at most BatchKeys. Those of 128 bytes or more get no ref.
func (d *Dictionary) ReferStrings(scratch *vector.KeyBatch, strings *block.Strings, entries, refs []uint32) {
	var tags [vector.BatchKeys]slot
	var places [vector.BatchKeys]uint8
	short := tagTexts(strings, entries, &tags, &places)
	d.referTexts(tags[:short], scratch.IDs[:short])
	if short == len(entries) {
		copy(refs, scratch.IDs[:short])
		return
	}
	for i, at := range places[:short] {
		refs[at] = scratch.IDs[i]
	}
	var long [vector.BatchKeys]uint32
	longPlaces := places[short:len(entries)]
	for i, at := range longPlaces {
		long[i], refs[at] = entries[at], 0
	}
	encoded, keys := scratch.EncodeEntries(strings, long[:len(longPlaces)])
	d.Refer(keys, scratch.IDs[:])
	for i, at := range encoded {
		refs[longPlaces[at]] = scratch.IDs[i]
	}
}

// tagTexts sets the tags of those entries that are short and plain, and returns how many they are. places gets their
// places among the entries, and then those of the others. Both keep their order, so values are numbered as they come.
func tagTexts(strings *block.Strings, entries []uint32, tags *[vector.BatchKeys]slot, places *[vector.BatchKeys]uint8) (short int) {
	data, bounds := strings.Plain()
	long := len(entries)
	for i, entry := range entries {
		if bounds == nil || bounds[entry+1]-bounds[entry] > tagBytes {
			long--
			places[long%vector.BatchKeys] = uint8(i)
			continue
		}
		text, n := data[bounds[entry]:], bounds[entry+1]-bounds[entry]
		if len(text) <= tagBytes {
			var padded [tagBytes + 1]byte
			copy(padded[:], text)
			tags[short%vector.BatchKeys] = tagOfText(&padded, n)
		} else {
			tags[short%vector.BatchKeys] = tagOfText((*[tagBytes + 1]byte)(text), n)
		}
		places[short%vector.BatchKeys] = uint8(i)
		short++
	}
	slices.Reverse(places[short:len(entries)])
	return short
}

// referTexts is Refer for the tags of short strings, which it overwrites.
func (d *Dictionary) referTexts(tags []slot, refs []uint32) {
	d.mu.RLock()
	d.values.findTags(tags, refs)
	closed := d.Closed()
	d.mu.RUnlock()
	var places [vector.BatchKeys]uint8
	missing := 0
	for i, id := range refs {
		refs[i], tags[missing], places[missing%vector.BatchKeys] = sharedRef(id), tags[i], uint8(i)
		missing += vector.OneIf(id == NotFound)
	}
	if missing == 0 || closed {
		return
	}
	var ids [vector.BatchKeys]uint32
	d.extend(func() { d.values.internTexts(tags[:missing], ids[:]) }, func() { d.values.findTags(tags[:missing], ids[:]) })
	for i, at := range places[:missing] {
		refs[at] = sharedRef(ids[i])
	}
}

var keyBatches pool.Of[vector.KeyBatch]

// NumberStrings gives up once half of d's room is taken, and leaves the rest to the values that queries select.
func (d *Dictionary) NumberStrings(strings *block.Strings, entries, numbers []uint32) bool {
	if d.Closed() || d.size.Load() > int64(d.limit/2) || d.allowance != nil && d.allowance.Used.Load() > d.allowance.Limit/2 {
		return false
	}
	scratch := keyBatches.Get()
	defer keyBatches.Put(scratch)
	all := uint32(SharedRef)
	for from := 0; from < len(entries) && all != 0; from += vector.BatchKeys {
		to := min(from+vector.BatchKeys, len(entries))
		d.ReferStrings(scratch, strings, entries[from:to], numbers[from:to])
		for i, ref := range numbers[from:to] {
			numbers[from+i], all = ref&^SharedRef, all&ref
		}
	}
	return all != 0
}

// StringAt returns the string that NumberStrings gave a number, or an empty one if it gave none that.
func (d *Dictionary) StringAt(number int) string {
	key := d.listed.Load().Key(uint32(number))
	if len(key) <= 2 || value.Kind(key[0]) != value.KindString || key[1] >= 0x80 {
		return ""
	}
	return unsafe.String(&key[2], len(key)-2)
}

// Warm makes StringAt quick for some numbers.
func (d *Dictionary) Warm(numbers []uint32) { d.listed.Load().warmKeys(numbers) }

// FindString returns a string's number, if it has one.
func (d *Dictionary) FindString(text string) (number uint32, ok bool) {
	return d.Find(value.AppendBinary(nil, value.String(text)))
}
