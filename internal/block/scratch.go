package block

// Scratch is memory for columns that are read once. Using it again and again spares the garbage
// collector, and stays in the processor's cache. The zero value is ready. It is for one goroutine.
type Scratch struct{ arena *arena }

// DecodePiece is Header.DecodePiece, except that the column and its strings are good only until Release.
func (s *Scratch) DecodePiece(h *Header, p Piece, data []byte) (*Column, error) {
	if s.arena == nil {
		s.arena = borrowArena()
	}
	e := h.entry(p.Column)
	return h.decode(&e, p.first, p.end, data, s.arena)
}

// Release takes back the memory of all columns so far.
func (s *Scratch) Release() {
	if s.arena != nil {
		s.arena.release()
		s.arena = nil
	}
}
