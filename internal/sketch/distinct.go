package sketch

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/wire"
)

const (
	// 2^14 registers give a standard error of 1.04/128, or 0.81%.
	indexBits = 14
	registers = 1 << indexBits
	maxRank   = 64 - indexBits + 1

	tokenBits = 31
	rankBits  = 6
	// maxTokens is where a set of tokens gets as large as the registers.
	maxTokens = registers / 8
)

// Distinct is a HyperLogLog sketch of 64-bit hashes. Up to maxTokens it keeps a
// set of shortened hashes instead, which is smaller and all but exact. The zero
// value is empty.
type Distinct struct {
	ranks *[registers]uint8
	// tokens is an open hash table at most half full.
	tokens []Token
	count  int
	tables []Token
}

// Token is a hash cut to 31 bits without losing its register or its rank: the
// top bits of the hash, then the rank. It is never zero.
type Token uint32

// TokenOf shortens a hash.
func TokenOf(hash uint64) Token {
	rank := bits.LeadingZeros64(hash<<indexBits|1<<(indexBits-1)) + 1
	return Token(hash>>(64-tokenBits))&^(1<<rankBits-1) | Token(rank)
}

// Reset empties the sketch, and keeps the memory of one that has no registers.
func (d *Distinct) Reset() {
	*d = Distinct{tables: d.tables[:0]}
}

// Add counts a token, and returns by how many bytes the sketch grew.
func (d *Distinct) Add(token Token) int {
	if d.ranks != nil {
		r := &d.ranks[token>>(tokenBits-indexBits)%registers]
		*r = max(*r, uint8(token%(1<<rankBits)))
		return 0
	}
	mask := Token(len(d.tokens) - 1)
	at := token >> rankBits
	for ; len(d.tokens) > 0 && d.tokens[at&mask] != 0; at++ {
		if d.tokens[at&mask] == token {
			return 0
		}
	}
	if 2*d.count == len(d.tokens) {
		return d.grow(d.count == maxTokens) + d.Add(token)
	}
	d.tokens[at&mask] = token
	d.count++
	return 0
}

func (d *Distinct) grow(toRegisters bool) int {
	old, before := d.tokens, 4*len(d.tables)
	if toRegisters {
		*d = Distinct{ranks: new([registers]uint8)}
	} else {
		// A table lies after its forerunners, so that Reset can keep them all.
		n := max(4*len(old), 16)
		d.tables = append(d.tables, make([]Token, n)...)
		d.tokens, d.count = d.tables[len(d.tables)-n:], 0
	}
	for _, token := range old {
		if token != 0 {
			d.Add(token)
		}
	}
	if toRegisters {
		return registers - before
	}
	return 4*len(d.tables) - before
}

// Estimate returns about how many distinct hashes were added. It uses Otmar
// Ertl's improved raw estimator (2017), which needs no table of corrections.
func (d *Distinct) Estimate() int64 {
	if d.ranks == nil {
		return int64(d.count)
	}
	var withRank [1 << rankBits]int
	for _, r := range d.ranks {
		withRank[r%(1<<rankBits)]++
	}
	// Ertl's term for full registers matters only near 2^64 values.
	z := 0.0
	for rank := maxRank; rank >= 1; rank-- {
		z = (z + float64(withRank[rank])) / 2
	}
	if withRank[0] == registers {
		return 0
	}
	z += float64(registers * sigma(float64(withRank[0])/registers))
	// Registers are used only once more than maxTokens have been seen.
	return int64(min(max(math.Round(registers*registers/(2*math.Ln2)/z), maxTokens+1), 1<<62))
}

// sigma is x + x^2 + 2x^4 + 4x^8 + ..., for x below one.
func sigma(x float64) float64 {
	sum := x
	for weight := 1.0; ; weight *= 2 {
		x *= x
		// The conversion forbids a fused multiply-add, which only some CPUs have.
		next := sum + float64(x*weight)
		if next == sum {
			return sum
		}
		sum = next
	}
}

// Append encodes the sketch.
func (d *Distinct) Append(dst []byte) []byte {
	if d.ranks != nil {
		return append(wire.AppendUvarint(dst, maxTokens+1), d.ranks[:]...)
	}
	dst = wire.AppendUvarint(dst, d.count)
	for _, token := range d.tokens {
		if token != 0 {
			dst = wire.AppendUint32(dst, uint32(token))
		}
	}
	return dst
}

// Merge adds a sketch that Append wrote, and returns by how many bytes d grew.
func (d *Distinct) Merge(r *wire.Reader) (grown int) {
	n := int(r.Uvarint32())
	if n <= maxTokens {
		for b := r.Raw(4 * n); len(b) > 0; b = b[4:] {
			token := Token(binary.LittleEndian.Uint32(b))
			if rank := token % (1 << rankBits); rank == 0 || rank > maxRank || token>>tokenBits != 0 {
				r.Fail()
				break
			}
			grown += d.Add(token)
		}
		return grown
	}
	other := r.Raw(registers)
	if len(other) != registers {
		return 0
	}
	if d.ranks == nil {
		grown = d.grow(true)
	}
	// Eight registers at a time. Ranks are below 64, so a byte's top bit is free
	// to catch the borrow that tells which is larger.
	const tops = 0x8080808080808080
	var seen uint64
	for i := 0; i < registers; i += 8 {
		a, b := binary.LittleEndian.Uint64(d.ranks[i:]), binary.LittleEndian.Uint64(other[i:])
		keep := ((a | tops) - b) & tops >> 7 * 0xff
		binary.LittleEndian.PutUint64(d.ranks[i:], a&keep|b&^keep)
		seen |= b
	}
	if seen&(tops|tops>>1) != 0 {
		r.Fail()
	}
	return grown
}
