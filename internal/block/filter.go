package block

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/crc32c"
	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// A kept column with many distinct strings is followed by a Bloom filter. All of
// a string's bits lie in one page with its own checksum, so that a search for an
// id reads one page of each block instead of megabytes.
const (
	filterPageBits  = 1024
	filterPageBytes = filterPageBits/8 + 4
	// These give about one false hit in a hundred.
	bitsPerEntry = 10
	bitsSet      = 6

	// A smaller column costs little more to read than a page does, and one with
	// few distinct strings is likely to have any that is asked for.
	minFilterEntries = 4096
	maxFilterRepeats = 16
)

func filterPages(effort Effort, entries, count int) int {
	if effort != Small || entries < minFilterEntries || entries*maxFilterRepeats < count {
		return 0
	}
	return pagesFor(entries)
}

func pagesFor(keys int) int { return (keys*bitsPerEntry + filterPageBits - 1) / filterPageBits }

// locate gives the page of a key with this hash, and a word from which to cut its bits.
func locate(hash uint64, pages int) (page int, picks uint64) {
	hi, _ := bits.Mul64(hash, uint64(pages))
	return int(hi), hash * 0x9e3779b97f4a7c15 >> 4
}

// pageChecksum also ties a page to its column and its place.
func pageChecksum(column uint32, page int, data []byte) uint32 {
	return crc32c.Update(column+uint32(page), data[:filterPageBits/8])
}

// putFilter takes its keys from packed if the column has a shape.
func (e *encoder) putFilter(column *entry, entries *intern.List, shape idShape, packed []byte) {
	filter := e.extend(column.filterPages * filterPageBytes)
	clear(filter)
	var scratch [256]uint64
	for first := 0; first < column.entries; first += len(scratch) {
		hashes := scratch[:min(len(scratch), column.entries-first)]
		for i := range hashes {
			if shape.bytes != 0 {
				hashes[i], packed = xxh3.Hash(packed[:shape.bytes]), packed[shape.bytes:]
			} else {
				hashes[i] = xxh3.Hash(entries.At(uint32(first + i)))
			}
		}
		setBits(filter, hashes)
	}
	sealPages(filter, column.checksum)
}

//go:noinline
func setBits(filter []byte, hashes []uint64) {
	pages := len(filter) / filterPageBytes
	for _, hash := range hashes {
		n, picks := locate(hash, pages)
		page := (*[filterPageBits / 8]byte)(filter[n*filterPageBytes : n*filterPageBytes+filterPageBits/8])
		set := func(bit uint64) {
			word := (*[4]byte)(page[bit/8&(filterPageBits/8-4):])
			binary.LittleEndian.PutUint32(word[:], binary.LittleEndian.Uint32(word[:])|1<<(bit%32))
		}
		// As many as bitsSet.
		set(picks)
		set(picks >> 10)
		set(picks >> 20)
		set(picks >> 30)
		set(picks >> 40)
		set(picks >> 50)
	}
}

func sealPages(filter []byte, seed uint32) {
	for n := range len(filter) / filterPageBytes {
		page := filter[n*filterPageBytes:]
		binary.LittleEndian.PutUint32(page[filterPageBits/8:], pageChecksum(seed, n, page))
	}
}

// Probe is a small read that may show that a column lacks a string.
type Probe struct {
	// Offset and Length are the range of the block that Absent needs.
	Offset, Length int64

	column uint32
	page   int
	picks  uint64
}

// Probe prepares to look for a string in column i, if that has a filter.
func (h *Header) Probe(i int, want string) (Probe, bool) {
	e := h.entry(i)
	if e.filterPages == 0 {
		return Probe{}, false
	}
	// A string that does not pack is not in the column, so any key will do for it.
	key := []byte(want)
	if shape := shapeOfCode(e.shapeCode); shape.bytes != 0 && len(key) >= shape.chars() {
		packed := make([]byte, shape.bytes)
		shape.pack(packed, key[len(key)-shape.chars():])
		key = packed
	}
	page, picks := locate(xxh3.Hash(key), e.filterPages)
	return Probe{int64(h.places[i].offset) + int64(e.length+page*filterPageBytes), filterPageBytes, e.checksum, page, picks}, true
}

// Ask is Absent for a reader that can go on without the filter: a damaged one tells nothing, and the column itself still can.
func (p Probe) Ask(get Get) (absent bool, err error) {
	data, err := get(p.Offset, p.Length)
	if err != nil {
		return false, err
	}
	absent, damage := p.Absent(data)
	return absent && damage == nil, nil
}

// Absent reports whether the string is certainly not in the column.
func (p Probe) Absent(data []byte) (bool, error) {
	if len(data) != filterPageBytes || pageChecksum(p.column, p.page, data) != binary.LittleEndian.Uint32(data[filterPageBits/8:]) {
		return false, damaged("a filter fails its checksum")
	}
	for range bitsSet {
		if data[p.picks%filterPageBits/8]>>(p.picks%8)&1 == 0 {
			return true, nil
		}
		p.picks /= filterPageBits
	}
	return false, nil
}
