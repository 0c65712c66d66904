package block

import (
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/intern"
	"github.com/lanternwatch/shardlog/internal/base/words"
)

// A large block that is kept ends with one Bloom filter of the tokens in all of its
// strings, so that a search for a rare word reads a page or two of most blocks.
//
// Packed ids that have a filter of their own give only their prefix to it. Nearly
// every event has such an id, and its digits would be most of the filter.
const (
	// A block with fewer rows costs little more to read than to probe.
	minWordFilterRows = 4096
	// mostProbes is how many of a term's tokens are tried.
	mostProbes = 4
	// wordFilterSeed starts the checksums of the filter's pages.
	wordFilterSeed = 0x776f7264
)

// addTokens is told of each String column as it is written.
func (e *encoder) addTokens(column *entry, entries *intern.List, shape idShape, packed []byte) {
	if e.effort != Small || e.rows < minWordFilterRows {
		return
	}
	if e.tokens == nil {
		e.tokens = newTokenSet()
	}
	switch {
	case shape.bytes == 0:
		start := uint32(0)
		for _, end := range entries.Ends {
			e.tokens.add(entries.Data[start:end])
			start = end
		}
	case column.filterPages > 0:
		e.tokens.add([]byte(shape.prefix))
	default:
		var spelled []byte
		for i := range column.entries {
			spelled = shape.spell(spelled[:0], packed[i*shape.bytes:(i+1)*shape.bytes])
			e.tokens.add(spelled)
		}
	}
}

// putWordFilter ends the body with the filter, and returns its pages.
func (o *output) putWordFilter() int {
	tokens := o.tokens
	if tokens == nil {
		return 0
	}
	o.tokens = nil
	defer tokens.release()
	tokens.flush()
	pages := pagesFor(tokens.distinct())
	if tokens.tooMany || len(o.directory)+len(o.marks)+len(o.body)+pages*filterPageBytes > MaxBytes-1024 {
		return 0
	}
	filter := o.extend(pages * filterPageBytes)
	clear(filter)
	setBits(filter, tokens.hashes)
	sealPages(filter, wordFilterSeed)
	return pages
}

// LacksTerm reports whether no string in the block can match a term, if a few small
// reads can tell. absent does one, and is to return what the probe's Absent does.
func (h *Header) LacksTerm(term words.Term, absent func(Probe) (bool, error)) (bool, error) {
	if h.wordPages == 0 {
		return false, nil
	}
	start := h.Bytes - int64(h.wordPages*filterPageBytes)
	tokens := term.WholeTokens()
	for _, token := range tokens[:min(len(tokens), mostProbes)] {
		page, picks := locate(xxh3.HashString(token), h.wordPages)
		lacks, err := absent(Probe{start + int64(page*filterPageBytes), filterPageBytes, wordFilterSeed, page, picks})
		for i := 1; lacks && err == nil && i < h.NumColumns(); i++ {
			lacks, err = h.idsLack(i, term, token, absent)
		}
		if lacks || err != nil {
			return lacks, err
		}
	}
	return false, nil
}

var uuidInText = regexp.MustCompile(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`)

// idsLack reports whether column i can't match a term by a token that it left out of the word filter.
func (h *Header) idsLack(i int, term words.Term, token string, absent func(Probe) (bool, error)) (bool, error) {
	e := h.entry(i)
	shape := shapeOfCode(e.shapeCode)
	if shape.bytes == 0 || e.filterPages == 0 || !e.mayEndID(token) {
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
	return absent(probe)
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
	if e.kind != String || e.shapeCode == 0 || e.prefixBytes() > 0 {
		return e.kind == String
	}
	return !slices.ContainsFunc(term.WholeTokens(), func(token string) bool { return !e.mayEndID(token) })
}
