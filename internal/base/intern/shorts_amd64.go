package intern

// internUntilFull numbers strings up to the first for which something would have to grow.
func (t *Table) internUntilFull(ids []uint32, strings []Short) int {
	capacity := min(len(t.slots)/3-len(t.keys), cap(t.keys)-len(t.keys), cap(t.Ends)-len(t.Ends), (cap(t.Data)-len(t.Data))/16)
	return internShorts(t, ids, strings, capacity)
}

// internShorts is internShort for each string, in half the instructions. It adds at most room of them.
//
//go:noescape
func internShorts(t *Table, ids []uint32, strings []Short, capacity int) int
