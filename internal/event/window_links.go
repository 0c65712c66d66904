package event

import (
	"bytes"
	"slices"
)

// link is the exact text that has led from one value to the next: any closing braces, a
// separator, the key, its colon, and white space. It was checked when it was first met.
type link struct {
	// head is its first bytes, and headBits has a bit for each of those.
	head     [32]byte
	headBits uint32
	length   uint32
	// to is zero if the link ends the line.
	to keyID
	// text is set if the head does not hold it all.
	text []byte
}

func reusedLinks(links []link) []link {
	const usualLinks = 16
	if cap(links) > usualLinks {
		return nil
	}
	clear(links)
	return links[:0]
}

// follow passes cursors on from a key to their next ones. It overwrites them.
func (p *parser) follow(id keyID, cursors []cursor, inside bool) bool {
	w := &p.window
	k := w.key(id)
	links := &k.after
	if inside {
		links = &k.inside
	}
	for i, lastTaken := 0, windowRows; len(cursors) > 0; i++ {
		if i == len(*links) {
			l, ok := p.learnLink(id, cursors[0].at(), inside)
			if !ok {
				return false
			}
			*links = append(*links, l)
		}
		w.passes++
		if w.passes > windowRows+6*len(p.keys) {
			return false
		}
		l := &(*links)[i]
		next := w.key(l.to)
		before := len(next.waiting)
		next.waiting = slices.Grow(next.waiting, len(cursors))
		taken := l.partition(p.data, cursors, next.waiting[before:before+len(cursors)])
		cursors = cursors[:len(cursors)-taken]
		if taken > 0 && l.to != 0 {
			next.waiting, next.unsorted, next.rank = next.waiting[:before+taken], before > 0, max(next.rank, k.rank+1)
			if before == 0 {
				w.due = append(w.due, l.to)
			}
		}
		if taken > lastTaken { // The commonest should be tried first.
			(*links)[i-1], *l = *l, (*links)[i-1]
		} else {
			lastTaken = taken
		}
	}
	return true
}

// partition puts the cursors that are at the link into taken, moved past it, and counts
// them. The others stay at the front of cursors. Both keep their order.
func (l *link) partition(data []byte, cursors, taken []cursor) (n int) {
	if l.text == nil {
		return partitionByHead(l, &data[0], cursors, &taken[0])
	}
	for i, c := range cursors {
		if bytes.HasPrefix(data[c.at():], l.text) {
			taken[n] = c + cursor(l.length)
			n++
		} else {
			cursors[i-n] = c
		}
	}
	return n
}

func (p *parser) learnLink(id keyID, from int, inside bool) (l link, ok bool) {
	var end int
	l.to, end = p.nextValue(id, from, inside)
	if end < 0 || end-from > maxSpelling || len(p.keys) > maxWindowKeys {
		return l, false
	}
	l.length, l.headBits = uint32(end-from), 1<<copy(l.head[:], p.data[from:end])-1
	if end-from > len(l.head) {
		l.text = bytes.Clone(p.data[from:end])
	}
	return l, true
}

// nextValue reads a link. It returns the next key and the start of its value, or zero and the start of the next line.
func (p *parser) nextValue(id keyID, i int, inside bool) (keyID, int) {
	parent := p.keys[id].parent
	if inside {
		parent, i = id, i+1
	}
	for i = p.skipSpace(i); p.at(i) == '}'; parent = p.keys[parent].parent {
		i, inside = p.skipSpace(i+1), false
		if parent == 0 && p.at(i) == '\n' {
			return 0, i + 1
		} else if parent == 0 {
			return 0, -1
		}
	}
	if !inside {
		if p.at(i) != ',' {
			return 0, -1
		}
		i = p.skipSpace(i + 1)
	}
	text, i := p.keyText(i)
	if i < 0 {
		return 0, -1
	}
	if next := p.child(parent, text); next != 0 {
		return next, p.skipSpace(i)
	}
	return 0, -1
}
