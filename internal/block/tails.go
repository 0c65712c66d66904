package block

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

// readTails fills text, which has spareText beyond it. No string is shorter than shortest.
func (d *decoder) readTails(text []byte, bounds []uint32, shortest int) {
	prefix := d.take(int(d.byte()))
	if len(prefix) > shortest {
		d.fail("prefix too long")
		return
	}
	total := len(text) - len(prefix)*(len(bounds)-1)
	d.tails = resize(d.tails, total+moveBytes)
	d.readPlane(d.tails[:total])
	var start [moveBytes]byte
	copy(start[:], prefix)
	text, tails, from, to := text[:cap(text)], d.tails, 0, 0
	for i := 1; i < len(bounds); i++ {
		n := int(bounds[i]-bounds[i-1]) - len(prefix)
		if n <= moveBytes && len(prefix) <= moveBytes {
			*(*[moveBytes]byte)(text[to:]) = start
			*(*[moveBytes]byte)(text[to+len(prefix):]) = [moveBytes]byte(tails[from:])
		} else {
			copy(text[to+copy(text[to:], prefix):], tails[from:from+n])
		}
		from, to = from+n, to+len(prefix)+n
	}
}
