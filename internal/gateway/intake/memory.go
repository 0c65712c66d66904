package intake

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
)

// On an idle node one request may take mostShares times the budget, and leastRequestBytes on any, as far as the ceiling allows.
const mostShares, leastRequestBytes = 3, 96 << 20

// limitsFor is for the requests that ingest does not count yet.
func limitsFor(bytes int, ceiling *memory.Ceiling) memory.Limits {
	request := max(mostShares*bytes, leastRequestBytes)
	if ceiling != nil {
		request = min(request, ceiling.RequestBytes())
	}
	return memory.Limits{Total: bytes, Request: request, Ceiling: ceiling}
}

// RequestBytes is the most that one request may hold.
func (in *Intake) RequestBytes() int { return in.requestBytes }

// Reservation is one request's memory, with ways to read into it.
type Reservation struct {
	*memory.Reservation
	texts [][]byte // from ingest's pools
}

// Borrow returns an empty buffer with room for n bytes.
func (h *Reservation) Borrow(n int) ([]byte, error) {
	buffer, err := ingest.Borrow(h.Reservation, n)
	if err == nil {
		h.texts = append(h.texts, buffer)
	}
	return buffer, err
}

// Release also ends the life of what was borrowed or decompressed.
func (h *Reservation) Release() { h.ReleaseTo(0) }

// ReleaseTo is Release, but goes on counting so many bytes of other things.
func (h *Reservation) ReleaseTo(bytes int) {
	h.recycle(0)
	h.ShrinkTo(bytes)
}

// KeepOnlySent is Release for all but what Read returned, which must have come first.
func (h *Reservation) KeepOnlySent() {
	h.recycle(1)
	h.ShrinkTo(cap(h.texts[0]))
}

func (h *Reservation) recycle(from int) {
	for _, text := range h.texts[from:] {
		ingest.Recycle(text)
	}
	h.texts = slices.Delete(h.texts, from, len(h.texts))
}

// mostGrowth is how much room a buffer may get at once beyond its needs.
const mostGrowth = 16 << 20

// Extend returns buf with room for n more bytes, and counts that first.
func (h *Reservation) Extend(buf []byte, n int) ([]byte, error) {
	if cap(buf)-len(buf) >= n {
		return buf, nil
	}
	size := len(buf) + max(n, min(len(buf), mostGrowth))
	// Both are held while the one is copied to the other.
	if err := h.Grow(size); err != nil {
		return buf, err
	}
	defer h.Adjust(-cap(buf))
	return append(make([]byte, 0, size), buf...), nil
}
