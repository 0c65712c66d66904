package block

// StoredBytes is how much of the block column i takes, with its filter.
func (h *Header) StoredBytes(i int) int64 {
	e := h.entry(i)
	return int64(e.length + e.filterPages*filterPageBytes)
}
