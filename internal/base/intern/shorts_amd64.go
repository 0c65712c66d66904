package intern

// internWhileRoom numbers strings up to the first for which something would have to grow.
func (t *Table) internWhileRoom(ids []uint32, strings []Short) int {
	room := min(len(t.slots)/3-len(t.keys), cap(t.keys)-len(t.keys), cap(t.Ends)-len(t.Ends), (cap(t.Data)-len(t.Data))/16)
	return internShorts(t, ids, strings, room)
}

// internShorts is internShort for each string, in half the instructions. It adds at most room of them.
//
//go:noescape
func internShorts(t *Table, ids []uint32, strings []Short, room int) int
