package block

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/pool"
	"github.com/lanternwatch/shardlog/internal/base/words"
)

const (
	// maxTokens bounds a writer's memory. A block that has more gets no index.
	maxTokens = 1 << 23
	// tokenTextBytes is how much text is cut into tokens at a time.
	tokenTextBytes = 8 << 10
	recentBits     = 13
)

// tokenSet gathers the hashes of the tokens that words.Tokens gives for one output's strings, without most
// of the repeats. It works on many strings at a time, in passes that have no branch to mispredict.
type tokenSet struct {
	// hashes have the zone in which each was met in their low zoneBits.
	hashes, spare []uint64
	zone          int
	tooMany       bool
	// columnOf has, for each zone, that of its whole column. list has the listed columns that have zones, encoded.
	columnOf []uint16
	listed   int
	list     []byte
	// text is strings that wait, each with a space after it.
	text []byte
	// recent has short tokens themselves, by a hash that is cheaper than the filter's.
	recent [1 << recentBits][2]uint64

	marked []uint64
	edges  []uint32
}

var tokenSets pool.Of[tokenSet]

func newTokenSet() *tokenSet {
	s := tokenSets.Get()
	s.hashes, s.tooMany, s.text = s.hashes[:0], false, s.text[:0]
	s.zone, s.columnOf, s.listed, s.list = 0, append(s.columnOf[:0], 0), 0, s.list[:0]
	clear(s.recent[:])
	return s
}

// enter says in which zone the next strings are.
func (s *tokenSet) enter(zone int) {
	if zone != s.zone {
		s.flush()
		s.zone = zone
		clear(s.recent[:])
	}
}

func (s *tokenSet) release() {
	if 8*cap(s.hashes)+8*cap(s.spare) <= maxPooledBytes {
		tokenSets.Put(s)
	}
}

// addString adds the tokens of a string as it is seen, and as it is stored, which earlier builds search.
func (s *tokenSet) addString(text []byte) {
	s.add(text)
	if seen := words.Seen(unsafe.String(unsafe.SliceData(text), len(text))); seen != string(text) {
		s.add([]byte(seen))
	}
}

func (s *tokenSet) add(text []byte) {
	for len(text) > 0 && !s.tooMany {
		// A long string is cut after a token, of which only the start counts.
		end := min(len(text), tokenTextBytes)
		for end < len(text) && words.InToken(text[end]) {
			end++
		}
		s.text, text = append(append(s.text, text[:min(end, tokenTextBytes+words.MaxTokenBytes)]...), ' '), text[end:]
		if len(s.text) >= tokenTextBytes {
			s.flush()
		}
	}
}

func (s *tokenSet) flush() {
	whole := (len(s.text) + 63) &^ 63
	text := append(s.text, make([]byte, whole+16-len(s.text))...)
	s.marked = resize(s.marked, whole/64)
	lowerTokens(s.marked, text[:whole])
	n, before := 0, uint64(0)
	for i, word := range s.marked {
		s.marked[i], before = word^(word<<1|before), word>>63
		n += bits.OnesCount64(s.marked[i])
	}
	s.edges = listBits(s.edges, s.marked, n)
	for edges := range slices.Chunk(s.edges, 2*64) {
		for unmet := s.meet(text, edges); unmet != 0; unmet &= unmet - 1 {
			token := edges[len(edges)-2-2*bits.TrailingZeros64(unmet):]
			hash := xxh3.Hash(text[token[0]:min(token[1], token[0]+words.MaxTokenBytes)])
			s.hashes = append(s.hashes, hash>>zoneBits<<zoneBits|uint64(s.zone))
		}
	}
	s.text, s.tooMany = text[:0], len(s.hashes) > maxTokens
}

// lowerTokens marks the bytes that are in tokens, and puts those in lower case. The others may change too.
func lowerTokens(marked []uint64, text []byte) {
	clear(marked)
	for i := lowerVectors(marked, text); i < len(text); i++ {
		if words.InToken(text[i]) {
			marked[i>>6] |= 1 << (i & 63)
			text[i] |= 'a' - 'A' // a bit that digits have too
		}
	}
}

// tokenMasks keep the first n bytes of two words. The third is set if those may not be all.
var tokenMasks = func() (masks [17][4]uint64) {
	for n := range masks {
		masks[n] = [4]uint64{lowBits(8 * min(n, 8)), lowBits(8 * max(n-8, 0)), uint64(n / 16)}
	}
	return masks
}()

// meet takes the start and end of up to 64 tokens. It returns a bit for each that is not among the recent ones, the last token's lowest.
//
//go:noinline
func (s *tokenSet) meet(text []byte, edges []uint32) (unmet uint64) {
	for i := 1; i < len(edges); i += 2 {
		start, end := edges[i-1], edges[i]
		token, mask := (*[16]byte)(text[start:uint(start)+16]), &tokenMasks[min(end-start, 16)]
		a, b := binary.LittleEndian.Uint64(token[:])&mask[0], binary.LittleEndian.Uint64(token[8:])&mask[1]
		recent := &s.recent[(a+b*31)*0x9e3779b97f4a7c15>>(64-recentBits)]
		differs := recent[0] ^ a | (recent[1] ^ b) | mask[2]
		recent[0], recent[1] = a, b
		unmet = unmet<<1 | (differs|-differs)>>63
	}
	return unmet
}

// distinct estimates how many of the hashes differ, by linear counting.
func (s *tokenSet) distinct() int {
	s.marked = resize(s.marked, 1<<bits.Len(uint(len(s.hashes)/64)))
	clear(s.marked)
	marked, size := s.marked, 64*len(s.marked)
	for _, hash := range s.hashes {
		hash >>= zoneBits
		marked[hash>>6&uint64(len(marked)-1)] |= 1 << (hash & 63)
	}
	unset := size
	for _, word := range marked {
		unset -= bits.OnesCount64(word)
	}
	return min(int(float64(size)*math.Log(float64(size)/float64(max(unset, 1)))), len(s.hashes))
}
