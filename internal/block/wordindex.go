package block

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/crc32c"
	"github.com/lanternwatch/shardlog/internal/base/intern"
	"github.com/lanternwatch/shardlog/internal/base/words"
)

// A large block that is kept ends with an index of the tokens in all of its strings. It maps a hash of each to the zones
// that have it, so a search for a rare word reads one page of it, and a few pages of one column.
//
// Zone zero is all the columns that have little text. Each other column is a zone, and if its strings
// are in the order of their rows, further zones part those. A token that is in many of them is entered under the column.
//
// Packed ids that have a filter of their own give only their prefix. Nearly
// every event has such an id, and its digits would be most of the index.
const (
	// A block with fewer rows costs little more to read than to probe.
	minIndexedRows = 4096
	// zoneFactor is how many times pageBytes of text a zone has at least.
	zoneFactor = 40
	// maxZonesOfToken is the most parts of one column under which a token is entered.
	maxZonesOfToken = 8
	// While the index is built, a hash has its zone in place of so many low bits.
	zoneBits = 12

	// There is about one token for each slot. So a token that the block lacks finds another's entry once in 1<<checkBits.
	checkBits     = 6
	pageSlotsBits = 10
	pageSlots     = 1 << pageSlotsBits
	// A page has entries in its first seenMarks places if it has the tokens of words.Seen. Earlier builds take those
	// for tokens, and one of their pages in 2^60 has them all by chance.
	seenMarks = 10
	// wordSeed starts the checksums of the pages.
	wordSeed = 0x776f7264
)

// zonedColumn is one that has zones of its own.
type zonedColumn struct {
	column int
	// first is the zone of all of it. Unless shift is zero, one follows for each 1<<shift rows.
	first int
	shift uint8
}

func zonesOf(shift uint8, rows int) int {
	if shift == 0 {
		return 1
	}
	return 2 + (rows-1)>>shift
}

// addTokens is told of each String column as it is written.
func (e *encoder) addTokens(column *entry, rows []uint32, entries *intern.List, t *texts) {
	if e.effort != Small || e.rows < minIndexedRows {
		return
	}
	if e.tokens == nil {
		e.tokens = newTokenSet()
	}
	set, shift := e.tokens, uint8(0)
	if t.shape.bytes != 0 && column.filterPages > 0 && !strings.Contains(t.shape.prefix, "\x1b") {
		set.enter(0)
		set.add([]byte(t.shape.prefix))
		return
	}
	if column.direct() && column.shift != 0 && column.textBytes >= 2*zoneFactor*pageBytes {
		shift = max(column.shift, shiftFor(e.rows, column.textBytes, zoneFactor*pageBytes*3/4))
	}
	first := len(set.columnOf)
	if column.textBytes < textPageFactor*pageBytes || first+zonesOf(shift, e.rows) > 1<<zoneBits {
		first, shift = 0, 0
	} else {
		set.columnOf = append(set.columnOf, slices.Repeat([]uint16{uint16(first)}, zonesOf(shift, e.rows))...)
		set.listed, set.list = set.listed+1, append(appendName(set.list, column.name), shift)
	}
	set.enter(first)
	var spelled []byte
	for i := range column.entries {
		if shift != 0 && column.count == e.rows {
			set.enter(first + 1 + i>>shift)
		} else if shift != 0 {
			set.enter(first + 1 + int(rows[i]>>shift))
		}
		if w := t.shape.bytes; w != 0 {
			spelled = t.shape.spell(spelled[:0], t.packed[i*w:][:w])
			set.addString(spelled)
		} else {
			set.addString(entries.At(uint32(i)))
		}
	}
}

// placeOf returns a token's slot, followed by its check bits.
func placeOf(hash uint64, pages int) uint64 {
	place, _ := bits.Mul64(hash>>zoneBits<<zoneBits, uint64(pages)<<(pageSlotsBits+checkBits))
	return place
}

// putWordIndex ends the body with the index, and returns what the header says of it, or nil if there is none.
func (e *encoder) putWordIndex() (directory []byte) {
	set := e.tokens
	if set == nil {
		return nil
	}
	e.tokens = nil
	defer set.release()
	set.flush()
	if set.tooMany {
		return nil
	}
	pages := set.distinct()/pageSlots + 1
	for i, hash := range set.hashes {
		set.hashes[i] = placeOf(hash, pages)<<zoneBits | hash&(1<<zoneBits-1)
	}
	for page := range pages {
		for mark := range seenMarks {
			set.hashes = append(set.hashes, uint64(page<<(pageSlotsBits+checkBits)|mark)<<zoneBits)
		}
	}
	// The sort is stable, so each token's zones stay in order, but for zone zero.
	set.hashes, set.spare = radixSort(set.hashes, set.spare, zoneBits, bits.Len(uint(pages-1))+pageSlotsBits+checkBits)
	entries, width := set.thinned(), bits.Len(uint(len(set.columnOf)-1))
	directory = append(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(pages)), uint64(set.listed)), set.list...)
	begin := len(e.body)
	for page := range pages {
		n := sort.Search(len(entries), func(i int) bool { return entries[i]>>(zoneBits+checkBits+pageSlotsBits) > uint64(page) })
		start := len(e.body)
		e.putWordPage(entries[:n], width)
		e.body = binary.LittleEndian.AppendUint32(e.body, crc32c.Update(wordSeed+uint32(page), e.body[start:]))
		directory, entries = binary.AppendUvarint(directory, uint64(len(e.body)-start)), entries[n:]
	}
	if len(e.directory)+len(e.samples)+len(e.runs)+len(directory)+len(e.body) > MaxBytes-1024 {
		e.body = e.body[:begin]
		return nil
	}
	return directory
}

// putWordPage is Elias-Fano coding: entry i sets bit slot + i, and its check bits and zone are packed after that.
func (e *encoder) putWordPage(entries []uint64, width int) {
	e.body = binary.AppendUvarint(e.body, uint64(len(entries)))
	e.codes, e.lengths = resize(e.codes, len(entries)), resize(e.lengths, len(entries))
	for i, entry := range entries {
		e.lengths[i] = uint32(entry>>(zoneBits+checkBits)%pageSlots) + uint32(i)
		e.codes[i] = uint32(entry>>zoneBits%(1<<checkBits)<<width | entry%(1<<zoneBits))
	}
	e.plane = resize(e.plane, (pageSlots+len(entries)+63)/64*8)
	fillBitmap(e.plane, e.lengths, 0)
	e.body = append(e.body, e.plane[:(pageSlots+len(entries)+7)/8]...)
	putPacked(e, e.codes, 0, checkBits+width)
}

// thinned drops the repeats among the sorted entries, and puts a column in place of many of its parts.
func (s *tokenSet) thinned() []uint64 {
	const zones = 1<<zoneBits - 1
	kept, from := s.hashes[:0], 0 // where those of this place and column begin
	for _, entry := range s.hashes {
		column := entry&^zones | uint64(s.columnOf[entry&zones])
		switch {
		case len(kept) == 0 || kept[from]&^zones|uint64(s.columnOf[kept[from]&zones]) != column:
			kept, from = append(kept, entry), len(kept)
		case kept[from] == column || kept[len(kept)-1] == entry:
		case len(kept)-from == maxZonesOfToken:
			kept = append(kept[:from], column)
		default:
			kept = append(kept, entry)
		}
	}
	return kept
}

func (h *Header) readWordIndex(c *cursor) {
	pages := c.count(len(c.data) - c.at)
	if pages == 0 {
		return
	}
	h.zoned, h.zones = make([]zonedColumn, c.count(len(h.places))), 1
	for i := range h.zoned {
		z := zonedColumn{h.readTextColumn(c), h.zones, uint8(c.count(maxShift))}
		h.zoned[i], h.zones = z, h.zones+zonesOf(z.shift, h.Rows)
		if h.zones > 1<<zoneBits || z.shift != 0 && z.shift < minShift {
			c.fail("impossible zones")
			return
		}
	}
	h.wordStarts = make([]uint32, pages+1)
	for page := range pages {
		h.wordStarts[page] = uint32(h.Bytes)
		h.Bytes += int64(c.count(int(MaxBytes - h.Bytes)))
	}
	h.wordStarts[pages] = uint32(h.Bytes)
}

// zonesWith returns the zones that may have a token, perhaps with repeats. If the page is damaged or lacks its marks, that is not known.
func (h *Header) zonesWith(token string, get Get) (zones []int, known bool, err error) {
	place := placeOf(xxh3.HashString(token), len(h.wordStarts)-1)
	page := place >> (pageSlotsBits + checkBits)
	data, err := get(int64(h.wordStarts[page]), int64(h.wordStarts[page+1]-h.wordStarts[page]))
	end := len(data) - 4
	if err != nil || end < 0 || crc32c.Update(wordSeed+uint32(page), data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, false, err
	}
	d := &decoder{cursor: cursor{data: data[:end]}}
	n, width := d.count(end*8/checkBits), bits.Len(uint(h.zones-1))
	bitmap := d.take((pageSlots + n + 7) / 8)
	if d.failed() || countBits(bitmap) != n {
		return nil, false, nil
	}
	rest := make([]uint32, n)
	readPacked(d, rest, d.byte())
	slot, check, i := int(place>>checkBits%pageSlots), uint32(place%(1<<checkBits)), 0
	marks := uint64(0)
	for at, set := range bitmap {
		for ; set != 0; set, i = set&(set-1), i+1 {
			own := 8*at + bits.TrailingZeros8(set) - i
			if own == 0 && rest[i]>>width < seenMarks {
				marks |= 1 << (rest[i] >> width)
			}
			if own == slot && rest[i]>>width == check {
				zones = append(zones, int(rest[i]&(1<<width-1)))
			}
		}
	}
	return zones, !d.failed() && marks == 1<<seenMarks-1, nil
}

// rowsIn returns the rows of a column that some zones have.
func (z zonedColumn) rowsIn(h *Header, zones []int) (spans []Span) {
	for _, zone := range zones {
		switch part := zone - z.first - 1; {
		case zone == z.first:
			return []Span{h.All()}
		case part >= 0 && part < zonesOf(z.shift, h.Rows)-1:
			spans = append(spans, Span{part << z.shift, min((part+1)<<z.shift, h.Rows)})
		}
	}
	return h.Union(spans, 0)
}

// Hits is where a term may match: only in those ascending columns, and in each only in its Rows.
type Hits struct {
	Columns []int
	Rows    [][]Span
}

// mostProbes is how many of a term's tokens are tried.
const mostProbes = 4

// HasWords reports whether FindTerm has anything to read.
func (h *Header) HasWords() bool { return h.wordStarts != nil }

// FindTerm makes a few small reads. What it finds damaged tells it nothing.
func (h *Header) FindTerm(term words.Term, get Get) (hits Hits, err error) {
	// A matching string has all the tokens, so each narrows every column's rows.
	all, rows := []Span{h.All()}, make([][]Span, h.NumColumns())
	var entries []entry // of the columns of ids that have filters
	var ids []int
	for i := range rows {
		e := h.entry(i)
		if e.mayMatch(term) {
			rows[i] = all
		}
		if rows[i] != nil && e.shapeCode != 0 && e.filterPages > 0 {
			entries, ids = append(entries, e), append(ids, i)
		}
	}
	tokens := term.WholeTokens()
	for _, token := range tokens[:min(len(tokens), mostProbes)] {
		if !h.HasWords() || !slices.ContainsFunc(rows, func(spans []Span) bool { return spans != nil }) {
			break
		}
		zones, known, err := h.zonesWith(token, get)
		if err != nil {
			return Hits{}, err
		}
		if !known {
			continue
		}
		next := make([][]Span, len(rows))
		if slices.Contains(zones, 0) {
			copy(next, rows)
		}
		for _, z := range h.zoned {
			next[z.column] = Intersect(rows[z.column], z.rowsIn(h, zones))
		}
		for n, i := range ids {
			if next[i] != nil || rows[i] == nil {
				continue
			}
			lacks, err := h.idsLack(i, &entries[n], term, token, get)
			if err != nil {
				return Hits{}, err
			}
			if !lacks {
				next[i] = rows[i]
			}
		}
		rows = next
	}
	for i, spans := range rows {
		if spans != nil {
			hits.Columns, hits.Rows = append(hits.Columns, i), append(hits.Rows, spans)
		}
	}
	return hits, nil
}
