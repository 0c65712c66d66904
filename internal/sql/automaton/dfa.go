package automaton

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"
)

// dfa matches as the NFA that it was made from does, with one lookup for each character.
type dfa struct {
	alphabet *alphabet
	// next has a row for each state, which is known by its place there. A row has the state that each
	// class of characters leads to, and lastly the one that the end of the text does.
	next         []uint16
	ascii        [utf8.RuneSelf]uint16
	start, width uint16
}

// Two states end a match early, and have no rows.
const (
	failed = iota
	matched
	firstState
)

func (d *dfa) match(text string) bool {
	state, _ := d.read(uint(d.start), text, 0, len(text))
	return d.matchesAtEnd(state)
}

// matchWhile is to match what NFA.MatchWhile is to NFA.Match.
func (d *dfa) matchWhile(text string, proceed func(bytes int) bool) bool {
	state := uint(d.start)
	for at := 0; at < len(text) && state >= firstState; {
		from := at
		state, at = d.read(state, text, at, min(at+stretch, len(text)))
		if !proceed(at - from) {
			return false
		}
	}
	return d.matchesAtEnd(state)
}

// read follows the characters that begin from at and before end. It returns the state and the place that it reached.
func (d *dfa) read(state uint, text string, at, end int) (uint, int) {
	next, part := d.next, text[:end]
	for at < len(part) && state >= firstState {
		if c := part[at]; c < utf8.RuneSelf {
			state = uint(next[state+uint(d.ascii[c])])
			at++
			continue
		}
		r, size := utf8.DecodeRuneInString(text[at:])
		state, at = uint(next[state+uint(d.alphabet.classOf(r))]), at+size
	}
	return state, at
}

func (d *dfa) matchesAtEnd(state uint) bool {
	return state == matched || state != failed && d.next[state+uint(d.width)-1] == matched
}

// determinize is the subset construction. It returns nil if the table would have over so many entries, or 65,535.
func determinize(n *NFA, mostEntries int) *dfa {
	type subset struct {
		consumed []uint64
		before   context
	}
	words, width := len(n.accepts[0]), len(n.accepts)+1
	var subsets []subset
	var key []byte
	places := map[string]int{}
	placeOf := func(consumed []uint64, before context) uint16 {
		// Most patterns can't tell one context from another.
		before = context(slices.Index(n.moves[:], n.moves[before]))
		key, _ = binary.Append(append(key[:0], byte(before)), binary.LittleEndian, consumed) // It fails only for other types.
		place, known := places[string(key)]
		if !known {
			place = firstState + len(subsets)*width
			places[string(key)], subsets = place, append(subsets, subset{slices.Clone(consumed), before})
		}
		return uint16(place)
	}
	waiting, consumed := make([]uint64, words), make([]uint64, words)
	d := &dfa{alphabet: new(n.alphabet), next: make([]uint16, firstState), start: placeOf(consumed, atEdge), width: uint16(width)}
	for i := 0; i < len(subsets); i++ {
		if firstState+len(subsets)*width > min(mostEntries, 1<<16-1) {
			return nil
		}
		from := subsets[i]
		for class, accepted := range n.accepts {
			to, after := uint16(matched), n.alphabet.context[class]
			if !n.moves[from.before][after].advance(from.consumed, waiting) {
				for w := range consumed {
					consumed[w] = waiting[w] & accepted[w]
				}
				to = placeOf(consumed, after)
			}
			d.next = append(d.next, to)
		}
		d.next = append(d.next, failed)
		if n.moves[from.before][atEdge].advance(from.consumed, waiting) {
			d.next[len(d.next)-1] = matched
		}
	}
	for c, class := range n.alphabet.ascii {
		d.ascii[c] = uint16(class)
	}
	d.failEarly()
	return d
}

// failEarly cuts off the states from which no text leads to a match, as is so once a pattern with ^ has missed its start.
func (d *dfa) failEarly() {
	width := int(d.width)
	sources := map[uint16][]uint16{}
	for state := firstState; state < len(d.next); state += width {
		for _, to := range slices.Compact(slices.Sorted(slices.Values(d.next[state:][:width]))) {
			sources[to] = append(sources[to], uint16(state))
		}
	}
	hopeful := make([]bool, len(d.next))
	for open := []uint16{matched}; len(open) > 0; open = open[1:] {
		if state := open[0]; !hopeful[state] {
			hopeful[state], open = true, append(open, sources[state]...)
		}
	}
	for i, to := range d.next {
		if !hopeful[to] {
			d.next[i] = failed
		}
	}
}
