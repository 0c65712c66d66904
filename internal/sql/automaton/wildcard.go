package automaton

import (
	"slices"
	"unicode/utf8"
)

// The wildcards among the characters given to NewWildcard.
const (
	AnyCharacter rune = -1 // the _ of LIKE
	AnyRun       rune = -2 // the % of LIKE
)

// Wildcard matches whole texts against a pattern of characters and wildcards, by
// the shift-and method: bit i of its state says that the text so far matches the
// first i characters of the pattern. Each character of text costs a step for every
// 64 of the pattern. It is immutable.
type Wildcard struct {
	length int // of the pattern, not counting AnyRun
	// These masks have bit i set if the pattern's character i-1 accepts a character.
	ascii  [utf8.RuneSelf][]uint64
	others map[rune][]uint64
	any    []uint64 // for the characters that the pattern does not name
	// runs has bit i set if an AnyRun follows the first i characters.
	runs []uint64
}

// NewWildcard compiles a pattern.
func NewWildcard(pattern []rune) *Wildcard {
	words := len(pattern)/64 + 1
	w := &Wildcard{others: map[rune][]uint64{}, any: make([]uint64, words), runs: make([]uint64, words)}
	for _, r := range pattern {
		if r == AnyRun {
			setBit(w.runs, w.length)
			continue
		}
		w.length++
		if r == AnyCharacter {
			setBit(w.any, w.length)
		}
	}
	for i, r := range slices.DeleteFunc(slices.Clone(pattern), func(r rune) bool { return r == AnyRun }) {
		if r == AnyCharacter {
			continue
		}
		if w.others[r] == nil {
			w.others[r] = slices.Clone(w.any)
		}
		setBit(w.others[r], i+1)
	}
	for r := range w.ascii {
		w.ascii[r] = w.maskOf(rune(r))
	}
	return w
}

func (w *Wildcard) maskOf(r rune) []uint64 {
	if mask, named := w.others[r]; named {
		return mask
	}
	return w.any
}

// Match reports whether the whole of text matches.
func (w *Wildcard) Match(text string) bool {
	var short [2]uint64
	state := append(short[:0], make([]uint64, len(w.runs))...)
	state[0] = 1
	for _, r := range text {
		var mask []uint64
		if r < utf8.RuneSelf {
			mask = w.ascii[r]
		} else {
			mask = w.maskOf(r)
		}
		var carry, alive uint64
		for i, word := range state {
			state[i] = (word<<1|carry)&mask[i] | word&w.runs[i]
			carry, alive = word>>63, alive|state[i]
		}
		if alive == 0 {
			return false
		}
	}
	return state[w.length/64]>>(w.length%64)&1 != 0
}
