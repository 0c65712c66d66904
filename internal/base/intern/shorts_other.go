//go:build !amd64

package intern

// internUntilFull numbers strings up to the first that is new, or not in its first slot.
func (t *Table) internUntilFull(ids []uint32, strings []Short) int {
	for i, s := range strings {
		id := t.slots[key(s).hash()&t.mask] - 1
		if uint(id) >= uint(len(t.keys)) || t.keys[id] != key(s) {
			return i
		}
		ids[i] = id
	}
	return len(strings)
}
