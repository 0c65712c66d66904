package substring

import (
	"strings"
	"unicode/utf8"
)

// A Sieve rules out most of the texts that can't match a pattern, in one search over many of them. The zero Sieve is of no use.
type Sieve struct {
	// Literals are ASCII in lower case, and not empty. A text that matches has one of them, in some case.
	Literals []string
	// Folds says that it may instead have a character that Unicode folds to ASCII.
	Folds bool
}

// SieveFor returns one for the texts that have some string's runs of ASCII.
func SieveFor(s string, folds bool) Sieve {
	longest := ""
	for run := range strings.FieldsFuncSeq(s, func(r rune) bool { return r >= utf8.RuneSelf }) {
		if len(run) > len(longest) {
			longest = run
		}
	}
	if len(longest) < 2 { // A single byte is in most texts.
		return Sieve{}
	}
	return Sieve{[]string{lower(longest)}, folds}
}

// Sift sets may[i] to false only if the text from bounds[i] to bounds[i+1] can't match. It takes time in proportion to the texts' length.
func (s Sieve) Sift(may []bool, texts string, bounds []uint32) {
	clear(may)
	texts = texts[:bounds[len(may)]]
	for _, literal := range s.Literals {
		mark(may, texts, bounds, literal[:min(len(literal), vectorBytes)], candidate)
	}
	if s.Folds {
		mark(may, texts, bounds, "", func(s, _ string) int { return indexFolding(s) })
	}
}

// mark marks each text that has literal at a place that find gives, or has many places at which it isn't.
func mark(may []bool, texts string, bounds []uint32, literal string, find func(s, literal string) int) {
	const mostMisses = 8
	for i, at, misses := 0, int(bounds[0]), 0; ; {
		skipped := find(texts[at:], literal)
		if skipped < 0 {
			return
		}
		for at += skipped; int(bounds[i+1]) <= at; i++ {
			misses = 0
		}
		if may[i] || misses == mostMisses || EqualFold(texts[at:at+len(literal)], literal) {
			may[i], at = true, int(bounds[i+1])
		} else {
			at, misses = at+1, misses+1
		}
	}
}
