package block

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// PrefixBytes is how much of a block's start HeaderBytes needs.
const PrefixBytes = 16

const (
	magic   = "SLB"
	version = 2
	// versionWithWords differs only in that it ends with a word filter. It is no longer written.
	versionWithWords = 3
	// versionWithLayout may be clustered or of a bucket, and may end with a word index.
	versionWithLayout = 4
	// versionWithMarks has a layout too, and its last column holds the rows' marks. It needs cluster version 4.
	versionWithMarks = 5
	// versionOfSamples has its rows by series, and no marks. It needs cluster version 4.
	versionOfSamples = 6

	// kindBits is the part of an entry's kind byte that is not its shift.
	kindBits = 3

	maxColumns     = 2 + MaxFields*int(numKinds-1)
	minEntryBytes  = 10
	maxHeaderBytes = MaxBytes / 4

	// A column's values and text may number at most freeExpansion, plus
	// maxExpansion for each of its bytes. Writers pad to keep to that, so that a
	// few hostile bytes cannot make a reader allocate much.
	freeExpansion = 1 << 14
	maxExpansion  = 256
)

// Header is a block's directory. It is immutable, safe to share, and keeps no
// reference to the bytes that it was read from.
type Header struct {
	Rows int
	// Bytes is the length of the whole block.
	Bytes int64
	// MinTime and MaxTime are both inclusive.
	MinTime, MaxTime int64
	// Sorted is set if time never falls from one row to the next.
	Sorted bool
	// Bucket is set if the block has only such rows.
	Bucket Bucket
	// Series is zero unless the block is of samples. Keys then covers the keys of its series.
	Series int
	Keys   KeyRange
	// TextBytes is the sum of the columns' TextBytes, and LargestTextBytes the greatest of them.
	TextBytes, LargestTextBytes int64

	// Entries stay encoded: a query wants a few of several hundred.
	raw    []byte
	places []place
	// hasMarks is set if the array of places goes on with the column of marks.
	hasMarks bool
	// tags has a byte of hash for each name. A small block is seldom in the
	// processor's cache, and a search of the names would miss it at every step.
	tags []byte
	// samples[i] is the time of row (i+1) << sampleShift, if the block is sorted.
	samples     []int64
	sampleShift uint8
	stripes     []stripe
	runs        []runList
	// largestProse is the most TextBytes of a column that is not packed.
	largestProse int

	// wordStarts has the offset of each page of the word index, and its end.
	wordStarts []uint32
	zoned      []zonedColumn
	zones      int
}

// place locates a column's entry in the header, and its bytes in the block.
type place struct{ entry, offset uint32 }

// ColumnInfo describes a column without reading it.
type ColumnInfo struct {
	Name string
	Kind Kind
	// Count is how many rows have a value, and is at least one.
	Count int
	// Offset and Length are the range of the block that Decode needs.
	Offset, Length int64
	// MinInt and MaxInt bound a Time, Bool or Int column, inclusive.
	MinInt, MaxInt int64
	// MinFloat and MaxFloat bound a Float column, inclusive.
	MinFloat, MaxFloat float64
	// Entries is the length of a String column's Dict, and TextBytes the length
	// of its strings spelled out.
	Entries, TextBytes int
}

// entry is a column's line in the header.
type entry struct {
	name          []byte
	kind          Kind
	count, length int
	// checksum is the first page's.
	checksum uint32

	// shift is zero if the column is a single page. Otherwise a page has 1<<shift
	// rows or 1<<dictShift entries, and table has a line for each.
	shift, dictShift uint8
	table            []byte

	// Numbers are base plus a code of at most span. Times are then multiplied
	// by 10^scale and floats divided by it, unless scale is rawScale.
	scale uint8
	base  int64
	span  uint64

	entries, textBytes int
	// shapeCode is zero unless the strings are packed ids.
	shapeCode int
	// filterPages is the length of the filter that follows the column.
	filterPages int
}

func (e *entry) append(dst []byte) []byte {
	dst = append(appendName(dst, e.name), byte(e.kind)|e.shift<<kindBits)
	dst = binary.AppendUvarint(dst, uint64(e.count))
	dst = binary.AppendUvarint(dst, uint64(e.length))
	if e.shift == 0 {
		dst = binary.LittleEndian.AppendUint32(dst, e.checksum)
	} else {
		dst = append(binary.AppendUvarint(append(dst, e.dictShift), uint64(e.pages())), e.table...)
	}
	if e.kind == String {
		dst = binary.AppendUvarint(dst, uint64(e.entries))
		dst = binary.AppendUvarint(dst, uint64(e.textBytes))
		return binary.AppendUvarint(append(dst, byte(e.shapeCode)), uint64(e.filterPages))
	}
	dst = append(dst, e.scale)
	dst = binary.AppendVarint(dst, e.base)
	return binary.AppendUvarint(dst, e.span)
}

// readStart reads an entry as far as its count.
func (e *entry) readStart(c *cursor) {
	e.name = c.name()
	kind := c.byte()
	e.kind, e.shift = Kind(kind&(1<<kindBits-1)), kind>>kindBits
	e.count = c.count(MaxRows)
}

func (e *entry) read(c *cursor) {
	*e = entry{}
	e.readStart(c)
	e.length = c.count(MaxBytes)
	if e.shift == 0 {
		e.checksum = c.uint32()
	} else {
		e.dictShift = c.byte()
		e.table = c.take(tableBytes * c.count(maxPages))
		if len(e.table) > 0 {
			e.checksum = binary.LittleEndian.Uint32(e.table[4:])
		}
	}
	if e.kind == String {
		e.entries = c.count(e.count)
		e.textBytes = c.count(MaxTextBytes)
		e.shapeCode = c.count(uuidCode)
		e.filterPages = c.count(e.entries)
		return
	}
	e.scale = c.byte()
	e.base = c.varint()
	e.span = c.uvarint()
}

func (e *entry) top() int64 { return e.base + int64(e.span) }

func (e *entry) minLength() int {
	return (e.count + e.textBytes - freeExpansion + maxExpansion - 1) / maxExpansion
}

// valid reports whether every value that the entry allows is one of its kind.
func (e *entry) valid(rows int) bool {
	if e.count == 0 || e.count > rows || e.length < e.minLength() || e.top() < e.base || e.shift != 0 && !e.validPages(rows) {
		return false
	}
	switch e.kind {
	case Time:
		return e.count == rows && e.scale <= maxTimeScale &&
			e.base >= math.MinInt64/intPowers[e.scale] && e.top() <= math.MaxInt64/intPowers[e.scale]
	case Bool:
		return e.scale == 0 && e.base >= 0 && e.top() <= 1
	case Int:
		return e.scale == 0
	case Float:
		if e.scale == rawScale {
			return e.base >= floatKey(-math.MaxFloat64) && e.top() <= floatKey(math.MaxFloat64)
		}
		return e.scale <= MaxScale && e.base >= -maxExact && e.top() <= maxExact
	}
	return e.kind == String && e.entries > 0
}

// HeaderBytes returns the length of the header, given at least PrefixBytes of
// the block's start.
func HeaderBytes(prefix []byte) (int, error) {
	if len(prefix) < PrefixBytes || string(prefix[:3]) != magic {
		return 0, damaged("not a block")
	}
	if prefix[3] < version || prefix[3] > versionOfSamples {
		return 0, damaged("format version %d, and this build reads %d to %d", prefix[3], version, versionOfSamples)
	}
	n := int(binary.LittleEndian.Uint32(prefix[8:]))
	if n <= PrefixBytes || n > maxHeaderBytes {
		return 0, damaged("header of %d bytes", n)
	}
	return n, nil
}

// ReadHeader verifies and reads the header at the start of data, which may go
// on past it.
func ReadHeader(data []byte) (*Header, error) {
	n, err := HeaderBytes(data)
	if err != nil {
		return nil, err
	}
	if n > len(data) {
		return nil, damaged("header cut short")
	}
	if checksum(data[8:n]) != binary.LittleEndian.Uint32(data[4:]) {
		return nil, damaged("header fails its checksum")
	}
	h := &Header{Rows: int(binary.LittleEndian.Uint32(data[12:])), Bytes: int64(n), raw: slices.Clone(data[:n])}
	c := cursor{data: h.raw, at: PrefixBytes}
	h.sampleShift = uint8(c.count(maxShift))
	h.Sorted = h.sampleShift != 0
	h.places = make([]place, c.count(min(maxColumns, n/minEntryBytes)))
	h.readEntries(&c)
	if data[3] == versionWithMarks && !c.failed() {
		h.hideMarks(&c)
	}
	if h.Sorted && !c.failed() {
		h.readSamples(&c)
	}
	if data[3] == versionWithWords && !c.failed() {
		h.Bytes += int64(c.count(int(MaxBytes-h.Bytes)/filterPageBytes) * filterPageBytes) // its word filter, which is not read
	}
	if data[3] >= versionWithLayout && !c.failed() {
		h.readStripes(&c)
		h.readRuns(&c)
		h.Bucket.read(&c)
		h.readWordIndex(&c)
	}
	if data[3] == versionOfSamples && !c.failed() {
		h.readSeries(&c)
	}
	if c.at != len(c.data) {
		c.fail("bytes left over")
	}
	if c.failed() {
		return nil, damaged("header: %s", c.failure)
	}
	info := h.Info(TimeColumn)
	h.MinTime, h.MaxTime = info.MinInt, info.MaxInt
	return h, nil
}

func (h *Header) readEntries(c *cursor) {
	var e entry
	var lastName []byte
	var lastKind Kind
	h.tags = make([]byte, len(h.places))
	for i := 0; i < len(h.places) && !c.failed(); i++ {
		h.places[i] = place{uint32(c.at), uint32(h.Bytes)}
		e.read(c)
		h.Bytes += int64(e.length + e.filterPages*filterPageBytes)
		if !isMarkName(e.name) {
			h.TextBytes += int64(e.textBytes)
			h.LargestTextBytes = max(h.LargestTextBytes, int64(e.textBytes))
		}
		if e.shapeCode == 0 {
			h.largestProse = max(h.largestProse, e.textBytes)
		}
		h.tags[i] = nameTag(viewString(e.name))
		isTime := i == TimeColumn
		if !e.valid(h.Rows) || h.Bytes > MaxBytes || isTime != (e.kind == Time) || isTime != (string(e.name) == TimeField) {
			c.fail("impossible column")
		}
		if i > 1 && string(e.name) <= string(lastName) && (string(e.name) != string(lastName) || e.kind <= lastKind) {
			c.fail("columns out of order")
		}
		lastName, lastKind = e.name, e.kind
	}
	if len(h.places) == 0 {
		c.fail("no columns")
	}
}

func (h *Header) readSamples(c *cursor) {
	n := (h.Rows - 1) >> h.sampleShift
	if h.sampleShift < minShift || n > len(c.data)-c.at {
		c.fail("impossible samples of time")
		return
	}
	if n == 0 {
		return
	}
	e, code := h.entry(TimeColumn), uint64(0)
	h.samples = make([]int64, n)
	for i := range h.samples {
		step := c.uvarint()
		if step > e.span-code {
			c.fail("impossible samples of time")
			return
		}
		code += step
		h.samples[i] = (e.base + int64(code)) * intPowers[e.scale]
	}
}

// IsIndexed reports whether RowsWith or FindTerm may tell anything.
func (h *Header) IsIndexed() bool { return len(h.runs) > 0 || h.Bucket.Field != "" || h.HasWords() }

// NumColumns counts the columns: time, then the others by name and kind.
func (h *Header) NumColumns() int { return len(h.places) }

func (h *Header) entry(i int) (e entry) {
	e.read(&cursor{data: h.raw, at: int(h.places[i].entry)})
	return e
}

func (h *Header) name(i int) string {
	if entry := h.raw[h.places[i].entry:]; entry[0] < 0x80 {
		return viewString(entry[1:][:entry[0]])
	}
	c := cursor{data: h.raw, at: int(h.places[i].entry)}
	return viewString(c.name())
}

// Info describes column i. Its Name shares the header's memory.
func (h *Header) Info(i int) ColumnInfo {
	e := h.entry(i)
	info := ColumnInfo{
		Name: viewString(e.name), Kind: e.kind, Count: e.count,
		Offset: int64(h.places[i].offset), Length: int64(e.length),
		Entries: e.entries, TextBytes: e.textBytes,
	}
	if e.kind == Float {
		info.MinFloat, info.MaxFloat = toFloat(e.base, e.scale), toFloat(e.top(), e.scale)
	} else {
		info.MinInt, info.MaxInt = e.base*intPowers[e.scale], e.top()*intPowers[e.scale]
	}
	return info
}

// Find returns the columns [first, end) that hold a field, at most one of each
// kind. The range is empty if no row has the field.
func (h *Header) Find(name string) (first, end int) {
	if name == TimeField {
		return TimeColumn, TimeColumn + 1
	}
	if len(h.tags) > maxTagged {
		first = 1 + sort.Search(len(h.places)-1, func(i int) bool { return h.name(i+1) >= name })
	} else {
		for tag := nameTag(name); first == 0 || first < len(h.tags) && h.name(first) != name; {
			skip := bytes.IndexByte(h.tags[first+1:], tag)
			first += 1 + skip
			if skip < 0 {
				return len(h.tags), len(h.tags)
			}
		}
	}
	for end = first; end < len(h.places) && h.tags[end] == h.tags[first] && h.name(end) == name; {
		end++
	}
	return first, end
}

// FindPrefix returns the columns [first, end) of the fields whose names begin with prefix, time aside.
func (h *Header) FindPrefix(prefix string) (first, end int) {
	first = 1 + sort.Search(len(h.places)-1, func(i int) bool { return h.name(i+1) >= prefix })
	return first, first + sort.Search(len(h.places)-first, func(i int) bool { return !strings.HasPrefix(h.name(first+i), prefix) })
}

// maxTagged is the most columns among which looking through the tags is quicker than a search.
const maxTagged = 1024

func nameTag(name string) byte { return byte(xxh3.HashString(name)) }

// Size is the memory that the header holds, in bytes.
func (h *Header) Size() int {
	return int(unsafe.Sizeof(*h)) + cap(h.raw) + 9*cap(h.places) + 8*cap(h.samples) + 24*cap(h.stripes) + 32*cap(h.runs) + 4*cap(h.wordStarts) + 24*cap(h.zoned)
}

// viewString is for bytes that will never change again.
func viewString(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
