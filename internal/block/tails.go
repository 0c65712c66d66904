package block

import "encoding/binary"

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
	for i, at := 0, 0; i < len(lengths) && len(prefix) >= max(least, 1); i++ {
		for string(text[at:][:len(prefix)]) != string(prefix) {
			prefix = prefix[:len(prefix)-1]
		}
		at += int(lengths[i])
	}
	if len(prefix) < least {
		return false
	}
	e.text = resize(e.text, len(text)+moveBytes)
	tails, from, to := e.text, len(prefix), 0
	for _, length := range lengths {
		n := int(length) - len(prefix)
		if n <= moveBytes && from+moveBytes <= len(text) {
			*(*[moveBytes]byte)(tails[to:]) = [moveBytes]byte(text[from:])
		} else {
			copy(tails[to:], text[from:from+n])
		}
		from, to = from+int(length), to+n
	}
	e.body = append(append(e.body, textTails, byte(len(prefix))), prefix...)
	e.putPlane(tails[:to], e.effort)
	return true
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
