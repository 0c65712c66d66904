package intake

import (
	"bytes"

	"github.com/klauspost/compress/s2"
)

// pageBytes is small, since a page may be decompressed for each copy from it.
const pageBytes = 4 << 10

// history keeps all that a block of snappy has given, compressed anew page by page, for as long as there is memory.
type history struct {
	memory *Reservation // nil once it has given up
	pages  [][]byte
	held   int
	// text is the page before opened.
	text, scratch []byte
	opened        int64
}

func (h *history) add(page []byte) {
	const overhead = 48
	if h.memory == nil {
		return
	}
	h.scratch = s2.Encode(h.scratch[:cap(h.scratch)], page)
	if h.memory.Grow(len(h.scratch)+overhead) != nil {
		h.memory.Adjust(-h.held)
		*h = history{}
		return
	}
	h.pages, h.held = append(h.pages, bytes.Clone(h.scratch)), h.held+len(h.scratch)+overhead
}

// from returns the text from that place to the end of its page.
func (h *history) from(place int64) (_ []byte, err error) {
	if h.memory == nil {
		return nil, errBeyondWindow
	}
	if page := place / pageBytes; page+1 != h.opened {
		h.text, err = s2.Decode(h.text, h.pages[page])
		if err != nil {
			return nil, err
		}
		h.opened = page + 1
	}
	return h.text[place%pageBytes:], nil
}
