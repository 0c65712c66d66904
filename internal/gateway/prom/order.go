package prom

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/query/series"
)

// seriesOrder sorts series by their labels. One metric's series have long labels that are mostly alike, so comparing
// them whole took a sixth of a rule's time. This passes over what a group shares once, and sorts by the next eight bytes.
type seriesOrder struct {
	// texts has each series' names and values, each ended by a zero, in pages.
	texts [][]byte
	page  []byte
	// hasZeros says that some label has a zero byte of its own.
	hasZeros bool
}

type sortEntry struct {
	word   uint64
	series int
}

func (o *seriesOrder) add(labels []series.Label) {
	const largestPage = 256 << 10
	size := 0
	for _, l := range labels {
		size += len(l.Name) + len(l.Value) + 2
	}
	if cap(o.page)-len(o.page) < size {
		o.page = make([]byte, 0, max(size, min(2*cap(o.page), largestPage)))
	}
	for _, l := range labels {
		o.page = append(append(append(append(o.page, l.Name...), 0), l.Value...), 0)
	}
	o.texts = append(o.texts, o.page[len(o.page)-size:])
	o.hasZeros = o.hasZeros || bytes.Count(o.texts[len(o.texts)-1], []byte{0}) > 2*len(labels)
}

// sorted returns the series' numbers. Their order is that of labels.Compare, unless hasZeros is set.
func (o *seriesOrder) sorted() []sortEntry {
	entries := make([]sortEntry, len(o.texts))
	for i := range entries {
		entries[i].series = i
	}
	o.sort(entries, 0)
	return entries
}

// wordAt pads a text with zeros.
func wordAt(text []byte, at int) uint64 {
	if at+8 <= len(text) {
		return binary.BigEndian.Uint64(text[at:])
	}
	var padded [8]byte
	copy(padded[:], text[min(at, len(text)):])
	return binary.BigEndian.Uint64(padded[:])
}

// sort takes entries whose texts are the same before a place.
func (o *seriesOrder) sort(entries []sortEntry, at int) {
	if len(entries) < 2 {
		return
	}
	first, longest := o.texts[entries[0].series], 0
	for _, e := range entries {
		longest = max(longest, len(o.texts[e.series]))
	}
	shared := longest
	for _, e := range entries[1:] {
		text := o.texts[e.series]
		for i := at; i < shared; i += 8 {
			if differing := wordAt(text, i) ^ wordAt(first, i); differing != 0 {
				shared = min(shared, i+bits.LeadingZeros64(differing)/8)
			}
		}
	}
	if shared >= longest {
		return
	}
	for i := range entries {
		entries[i].word = wordAt(o.texts[entries[i].series], shared)
	}
	slices.SortFunc(entries, func(a, b sortEntry) int { return cmp.Compare(a.word, b.word) })
	for len(entries) > 0 {
		n := 1
		for n < len(entries) && entries[n].word == entries[0].word {
			n++
		}
		o.sort(entries[:n], shared+8)
		entries = entries[n:]
	}
}
