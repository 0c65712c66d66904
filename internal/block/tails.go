package block

import (
	"encoding/binary"
	"math/bits"
)

// Short strings with a common start, such as "user-231448", give a compressor one
// match each and nothing else. It is smaller and several times quicker, both ways,
// to store that start once, and the tails back to back.
const (
	maxPrefix   = 255
	maxMeanTail = 9
	// moveBytes is what one instruction moves. Shorter strings are moved with what follows them.
	moveBytes = 16
)

// putTails writes the strings of text, unless their tails are too long.
func (e *encoder) putTails(text []byte, lengths []uint32, shortest int) bool {
	prefix, least := text[:min(shortest, maxPrefix)], len(text)/len(lengths)-maxMeanTail
	var head [8]byte
	copy(head[:], prefix)
	for i, at := 0, 0; i < len(lengths) && len(prefix) >= max(least, 1); i++ {
		if len(prefix) <= len(head) && at+len(head) <= len(text) {
			differing := binary.LittleEndian.Uint64(text[at:]) ^ binary.LittleEndian.Uint64(head[:])
			if same := bits.TrailingZeros64(differing) / 8; same < len(prefix) {
				prefix = prefix[:same]
			}
		} else {
			for string(text[at:][:len(prefix)]) != string(prefix) {
				prefix = prefix[:len(prefix)-1]
			}
		}
		at += int(lengths[i])
	}
	if len(prefix) < least {
		return false
	}
	e.text = resize(e.text, len(text)+moveBytes)
	e.body = append(append(e.body, textTails, byte(len(prefix))), prefix...)
	e.putPlane(cutTails(e.text, text, lengths, uint(len(prefix))), e.effort)
	return true
}

// cutTails copies each string but for its first bytes to tails, which has moveBytes to spare.
//
//go:noinline
func cutTails(tails, text []byte, lengths []uint32, skip uint) []byte {
	from, to, le := skip, uint(0), binary.LittleEndian
	for _, length := range lengths {
		n := uint(length) - skip
		if n <= moveBytes && from+moveBytes <= uint(len(text)) {
			out, in := (*[moveBytes]byte)(tails[to:to+moveBytes]), (*[moveBytes]byte)(text[from:from+moveBytes])
			le.PutUint64(out[:], le.Uint64(in[:]))
			le.PutUint64(out[8:], le.Uint64(in[8:]))
		} else {
			copy(tails[to:], text[from:from+n])
		}
		from, to = from+uint(length), to+n
	}
	return tails[:to]
}

// readTails fills text, which has spareText beyond it, and whose strings have the given lengths.
func (d *decoder) readTails(text []byte, bounds []uint32, shortest, longest int) {
	prefix := d.take(int(d.byte()))
	if len(prefix) > shortest {
		d.fail("prefix too long")
		return
	}
	total := len(text) - len(prefix)*(len(bounds)-1)
	d.tails = resize(d.tails, total+moveBytes)
	d.readPlane(d.tails[:total])
	if len(prefix) <= moveBytes && longest-len(prefix) <= moveBytes {
		joinShort(text[:cap(text)], prefix, d.tails, bounds)
		return
	}
	tails := d.tails
	for i := 1; i < len(bounds); i++ {
		s := text[bounds[i-1]-bounds[0] : bounds[i]-bounds[0]]
		tails = tails[copy(s[copy(s, prefix):], tails):]
	}
}

// joinShort moves two words for each prefix and each tail, and lets the next overwrite what was too much.
//
//go:noinline
func joinShort(text, prefix, tails []byte, bounds []uint32) {
	var start [moveBytes]byte
	n, le := uint(copy(start[:], prefix)), binary.LittleEndian
	a, b, first, from := le.Uint64(start[:]), le.Uint64(start[8:]), bounds[0], uint(0)
	for _, bound := range bounds[:len(bounds)-1] {
		to := uint(bound - first)
		out, in := (*[2 * moveBytes]byte)(text[to:to+2*moveBytes]), (*[moveBytes]byte)(tails[to-from:to-from+moveBytes])
		le.PutUint64(out[:], a)
		le.PutUint64(out[8:], b)
		le.PutUint64(out[n:], le.Uint64(in[:]))
		le.PutUint64(out[n+8:], le.Uint64(in[8:]))
		from += n
	}
}
