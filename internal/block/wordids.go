package block

import (
	"regexp"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/words"
)

// The word index leaves out the digits of ids that have a filter of their own. This file tells whether a term may match those.

var uuidInText = regexp.MustCompile(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`)

// idsLack reports whether column i can't match a term by a token that it left out of the word index.
func (h *Header) idsLack(i int, e *entry, term words.Term, token string, get Get) (bool, error) {
	shape := shapeOfCode(e.shapeCode)
	if !e.mayEndID(token) {
		return true, nil
	}
	id := token
	if shape.uuid {
		// After a short prefix, what looks like a whole UUID can only be the id's own.
		const shortPrefix = 24
		id = uuidInText.FindString(string(term))
		if e.prefixBytes() > shortPrefix {
			id = ""
		}
	}
	if id == "" || len(token) == words.MaxTokenBytes {
		return false, nil
	}
	probe, _ := h.Probe(i, id)
	return probe.Ask(get)
}

// prefixBytes is the length of the prefix in a column of packed ids.
func (e *entry) prefixBytes() int { return e.textBytes/e.entries - shapeOfCode(e.shapeCode).chars() }

// mayEndID reports whether a token may hold some of the digits that follow the prefix in a column of packed ids.
func (e *entry) mayEndID(token string) bool {
	if len(token) == words.MaxTokenBytes {
		return true // It may have been cut.
	}
	shape, digits := shapeOfCode(e.shapeCode), len(token)-len(strings.TrimRight(token, "0123456789abcdef"))
	// The first digits make one token with the end of the prefix. A UUID has more groups.
	first := 2 * shape.bytes
	if shape.uuid {
		first = 8
	}
	isLaterGroup := shape.uuid && digits == len(token) && (digits == 4 || digits == 12)
	return isLaterGroup || digits >= first && len(token) <= first+e.prefixBytes()
}

// MayMatch reports whether a string in column i may match a term, by the header alone.
func (h *Header) MayMatch(i int, term words.Term) bool {
	e := h.entry(i)
	return e.mayMatch(term)
}

func (e *entry) mayMatch(term words.Term) bool {
	if e.kind != String || e.shapeCode == 0 || e.prefixBytes() > 0 {
		return e.kind == String
	}
	return !slices.ContainsFunc(term.WholeTokens(), func(token string) bool { return !e.mayEndID(token) })
}
