package dict

import (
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
	data, bounds := strings.Plain()
	short := 0
	for ; short < len(entries) && data != nil; short++ {
		start := bounds[entries[short]]
		n := bounds[entries[short]+1] - start
		switch {
		case n <= tagBytes && int(start)+12 <= len(data):
			tags[short] = tagOfText((*[12]byte)(data[start:start+12]), n)
		case short == 0 && n > tagBytes:
			short, data = -1, nil // Most likely the others are long too.
		default:
			tags[short] = slot{rest: 1<<32 - 1} // No key has that tag.
		}
	}
	d.mu.RLock()
	d.values.findTags(tags[:short], refs)
	d.mu.RUnlock()

	var open, places [vector.BatchKeys]uint32
	n := 0
	for i, entry := range entries {
		found := i < short && refs[i] != NotFound
		refs[i] = (refs[i] | SharedRef) * uint32(vector.OneIf(found))
		open[n%vector.BatchKeys], places[n%vector.BatchKeys] = entry, uint32(i)
		n += vector.OneIf(!found)
	}
	if n == 0 {
		return
	}
	encoded, keys := scratch.EncodeEntries(strings, open[:n])
	d.Refer(keys, scratch.IDs[:])
	for i, at := range encoded {
		refs[places[at]] = scratch.IDs[i]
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
