package elastic

import (
	"bytes"

	"github.com/klauspost/compress/s2"

	"github.com/lanternwatch/shardlog/internal/gateway/intake"
)

// A slice has at most so many bytes, unless it is one item, and so many items.
// To change them would save some items of a resend twice, and others not at all.
const sliceBytes, sliceItems = 2 << 20, 8192

// mostSlices bounds the slices of a body. A slice that was cut for its size may be
// short, but with the next item it has over sliceBytes, and so each byte counts at most twice.
func mostSlices(bytes, items int) int { return 2*bytes/sliceBytes + items/sliceItems + 1 }

// slicer cuts a body between its items as it is skimmed, and keeps the slices compressed.
type slicer struct {
	memory *intake.Reservation
	packed [][]byte
	// open is the text since. Its first whole bytes are so many items.
	open         []byte
	whole, items int
	// err says why it has given up, and kept nothing.
	err error
}

func (s *slicer) write(text []byte) {
	if s.err != nil {
		return
	}
	open, err := s.memory.Extend(s.open, len(text))
	if err != nil {
		s.giveUp(err)
		return
	}
	s.open = append(open, text...)
}

func (s *slicer) endItem() {
	if s.items > 0 && (len(s.open) > sliceBytes || s.items == sliceItems) {
		s.cut(s.whole)
	}
	s.whole, s.items = len(s.open), s.items+1
}

func (s *slicer) cut(end int) {
	if s.err != nil {
		return
	}
	scratch := 2 * s2.MaxEncodedLen(end)
	if err := s.memory.Grow(scratch); err != nil {
		s.giveUp(err)
		return
	}
	packed := pack(s.open[:end])
	s.memory.Adjust(len(packed) - scratch)
	s.packed, s.open, s.items = append(s.packed, packed), append(s.open[:0], s.open[end:]...), 0
}

func (s *slicer) packedBytes() (size int) {
	for _, packed := range s.packed {
		size += len(packed)
	}
	return size
}

func (s *slicer) giveUp(err error) {
	s.memory.Adjust(-cap(s.open) - s.packedBytes())
	*s = slicer{memory: s.memory, err: err}
}

func pack(text []byte) []byte { return bytes.Clone(s2.Encode(nil, text)) }

func unpack(packed []byte) []byte {
	text, err := s2.Decode(nil, packed)
	if err != nil {
		panic("elastic: a slice has changed in memory")
	}
	return text
}
