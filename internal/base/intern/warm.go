package intern

// Warm reads what interning the strings will. In a table that is not in the processor's cache the misses
// then overlap, which they can't in a loop that branches on each. The sum keeps the compiler from dropping the reads.
//
//go:noinline
func (t *Table) Warm(strings []Short) (sum uint64) {
	if len(t.keys) == 0 {
		return 0
	}
	var found [256]uint32
	for len(strings) > 0 {
		ids := found[:min(len(strings), len(found))]
		for i := range ids {
			ids[i] = t.slots[key(strings[i]).hash()&t.mask]
		}
		for _, id := range ids {
			sum += t.keys[id-(id|-id)>>31].a
		}
		strings = strings[len(ids):]
	}
	return sum
}
