package sketch

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

const (
	// 2^14 registers give a standard error of 1.04/128, or 0.81%.
	indexBits = 14
	registers = 1 << indexBits
	maxRank   = 64 - indexBits + 1

	tokenBits = 31
	rankBits  = 6
	// aboveRanks has the bits of eight registers that no rank has.
	aboveRanks = 0xc0c0c0c0c0c0c0c0
	// maxTokens is about where a set of tokens gets as large as the registers.
	maxTokens = registers / 8
	// Registers can't show that they have a few more than that, so a Counted sketch keeps its tokens a little longer.
	maxCountedTokens = maxTokens + maxTokens/8
)

// Distinct is a HyperLogLog sketch of 64-bit hashes. Up to maxTokens it keeps a
// set of shortened hashes instead, which is smaller and all but exact. The zero
// value is empty.
type Distinct struct {
	// Counted, if set while it is empty, gives it cells in place of ranks, so that AppendWithout can nearly always tell.
	Counted bool
	ranks   *[registers]uint8
	cells   *[registers]cell
	// tokens is an open hash table, at most about half full.
	tokens []tally
	// count is that of the tokens, or over maxCountedTokens once there are registers.
	count  int
	tables []tally
}

// tally is a token and how often it came, so that it can be taken out again. At
// its highest, times stands for that many or more.
type tally struct {
	token Token
	times uint32
}

const tallyBytes = 8

// Token is a hash cut to 31 bits without losing its register or its rank: the
// top bits of the hash, then the rank. It is never zero.
type Token uint32

// TokenOf shortens a hash.
func TokenOf(hash uint64) Token {
	rank := bits.LeadingZeros64(hash<<indexBits|1<<(indexBits-1)) + 1
	return Token(hash>>(64-tokenBits))&^(1<<rankBits-1) | Token(rank)
}

func (t Token) register() int { return int(t >> (tokenBits - indexBits) % registers) }

func (d *Distinct) hasRegisters() bool { return d.count > maxCountedTokens }

func mostTokens(counted bool) int {
	if counted {
		return maxCountedTokens
	}
	return maxTokens
}

// Reset empties the sketch, and keeps the memory of one that has no registers.
func (d *Distinct) Reset() {
	if d.cells != nil {
		spareCells.Put(d.cells)
	}
	*d = Distinct{Counted: d.Counted, tables: d.tables[:0]}
}

// Add counts a token, and returns by how many bytes the sketch grew.
func (d *Distinct) Add(token Token) int {
	return d.add(tally{token, 1})
}

// AddTimes is Add for a token that came several times. math.MaxUint32 stands for any number, and then it can't be taken out again.
func (d *Distinct) AddTimes(token Token, times uint32) int { return d.add(tally{token, times}) }

// AddAll counts tokens[i], unless it is zero, in sketches[groups[i]], or in the
// first if groups is nil. All or none must be Counted. It returns by how many bytes they grew.
func AddAll(sketches []Distinct, groups, tokens []uint32) (grown int) {
	if groups == nil && sketches[0].ranks != nil {
		ranks := sketches[0].ranks
		for _, token := range tokens {
			raise(ranks, Token(token))
		}
		return 0
	}
	if groups == nil && sketches[0].cells != nil {
		cells := sketches[0].cells
		for _, token := range tokens {
			count(cells, Token(token))
		}
		return 0
	}
	if groups != nil && len(sketches) <= len(tokens) && !slices.ContainsFunc(sketches, func(d Distinct) bool { return !d.hasRegisters() }) {
		raiseAll(sketches, groups, tokens)
		return 0
	}
	for ; len(tokens) > 0; tokens = tokens[min(len(tokens), batchRows):] {
		some, in := tokens[:min(len(tokens), batchRows)], allInFirst[:]
		if groups != nil {
			in, groups = groups[:len(some)], groups[len(some):]
		}
		grown += addBatch(sketches, in[:len(some)], some)
	}
	return grown
}

// raiseAll is for groups that have registers.
func raiseAll(sketches []Distinct, groups, tokens []uint32) {
	if len(tokens) == 0 || !sketches[0].Counted {
		for i, g := range groups[:len(tokens)] {
			raise(sketches[g].ranks, Token(tokens[i]))
		}
		return
	}
	for i, g := range groups[:len(tokens)] {
		count(sketches[g].cells, Token(tokens[i]))
	}
}

const batchRows = 256

var allInFirst [batchRows]uint32

// addBatch sorts its rows by what they take, since no branch on that could be predicted.
func addBatch(sketches []Distinct, groups, tokens []uint32) (grown int) {
	var small [batchRows]uint8
	var largeGroups, largeTokens [batchRows]uint32
	var nLarge, nSmall, nNew uint
	for i, token := range tokens {
		isLarge := oneIf(sketches[groups[i]].hasRegisters())
		largeGroups[nLarge%batchRows], largeTokens[nLarge%batchRows], small[nSmall%batchRows] = groups[i], token, uint8(i)
		nLarge, nSmall = nLarge+uint(isLarge), nSmall+uint(oneIf(token != 0)&^isLarge)
	}
	raiseAll(sketches, largeGroups[:nLarge], largeTokens[:nLarge])
	for _, i := range small[:nSmall] {
		small[nNew%batchRows] = i
		nNew += uint(1 - countAgain(sketches[groups[i]].tokens, Token(tokens[i])))
	}
	for _, i := range small[:nNew] {
		grown += sketches[groups[i]].add(tally{Token(tokens[i]), 1})
	}
	return grown
}

// raise gives a token's register its rank, if that is higher. A zero changes nothing. The max of two bytes would compile to a branch.
func raise(ranks *[registers]uint8, token Token) {
	r := &ranks[token>>(tokenBits-indexBits)%registers]
	lead := int32(*r) - int32(token%(1<<rankBits))
	*r -= uint8(lead & (lead >> 31))
}

// countAgain counts a token that is in the first or second slot where it belongs, and then returns one.
func countAgain(table []tally, token Token) uint32 {
	if len(table) == 0 {
		return 0
	}
	at, mask := uint32(token>>rankBits), uint32(len(table)-1)
	slot := &table[(at+oneIf(table[at&mask].token != token))&mask]
	found := oneIf(slot.token == token) & oneIf(slot.times != math.MaxUint32)
	slot.times += found
	return found
}

func oneIf(b bool) uint32 {
	if b {
		return 1
	}
	return 0
}

func (d *Distinct) add(t tally) int {
	if d.ranks != nil {
		raise(d.ranks, t.token)
		return 0
	}
	if d.cells != nil {
		c := &d.cells[t.token.register()]
		*c = c.with(cellOf(t))
		return 0
	}
	slot := d.find(t.token)
	switch {
	case slot != nil && slot.token != 0:
		slot.times = uint32(min(uint64(slot.times)+uint64(t.times), math.MaxUint32))
	case d.count == mostTokens(d.Counted):
		return d.grow(true) + d.add(t)
	case 2*d.count == len(d.tokens) && d.count < maxTokens:
		return d.grow(false) + d.add(t)
	default:
		*slot = t
		d.count++
	}
	return 0
}

// find returns a token's slot, or the empty one where it belongs, or nil if there is no table.
func (d *Distinct) find(token Token) *tally {
	for at := token >> rankBits; len(d.tokens) > 0; at++ {
		if slot := &d.tokens[at&Token(len(d.tokens)-1)]; slot.token == token || slot.token == 0 {
			return slot
		}
	}
	return nil
}

func (d *Distinct) grow(toRegisters bool) int {
	old, before := d.tokens, tallyBytes*len(d.tables)
	if toRegisters {
		size := d.makeRegisters()
		for _, t := range old {
			d.add(t)
		}
		return size - before
	}
	// A table lies after its forerunners, so that Reset can keep them all.
	n := max(4*len(old), 16)
	d.tables = append(d.tables, make([]tally, n)...)
	d.tokens = d.tables[len(d.tables)-n:]
	for _, t := range old {
		if t.token != 0 {
			*d.find(t.token) = t
		}
	}
	return tallyBytes*len(d.tables) - before
}

// makeRegisters leaves the sketch just empty ones, and returns their bytes.
func (d *Distinct) makeRegisters() int {
	*d = Distinct{Counted: d.Counted, count: maxCountedTokens + 1}
	if !d.Counted {
		d.ranks = new([registers]uint8)
		return registers
	}
	d.cells = spareCells.Get().(*[registers]cell)
	clear(d.cells[:])
	return 4 * registers
}

// plain returns what the sketch would be if it were not Counted.
func (d *Distinct) plain() *Distinct {
	if !d.Counted || d.count <= maxTokens {
		return d
	}
	plain := new(Distinct)
	plain.makeRegisters()
	if d.cells != nil {
		split(d.cells, plain.ranks, new([registers]byte))
	}
	for _, t := range d.tokens {
		plain.add(t)
	}
	return plain
}

// Estimate returns about how many distinct hashes were added. It uses Otmar
// Ertl's improved raw estimator (2017), which needs no table of corrections.
func (d *Distinct) Estimate() int64 {
	d = d.plain()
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
	d = d.plain()
	if d.ranks != nil {
		return append(wire.AppendUvarint(dst, maxTokens+1), d.ranks[:]...)
	}
	return d.appendTokens(dst)
}

func (d *Distinct) appendTokens(dst []byte) []byte {
	dst = wire.AppendUvarint(dst, d.count)
	for _, t := range d.tokens {
		if t.token != 0 {
			dst = t.append(dst)
		}
	}
	return dst
}

// AppendCounted is Append that keeps what a Counted sketch has besides.
func (d *Distinct) AppendCounted(dst []byte) []byte {
	if d.hasRegisters() {
		return appendCells(wire.AppendUvarint(dst, d.count), d.cells)
	}
	return d.appendTokens(dst)
}

func (t tally) append(dst []byte) []byte {
	return wire.AppendUvarint(wire.AppendUint32(dst, uint32(t.token)), t.times)
}

func readTally(r *wire.Reader) tally { return tally{Token(r.Uint32()), r.Uvarint32()} }

// Merge adds a sketch that Append wrote, and returns by how many bytes d grew.
func (d *Distinct) Merge(r *wire.Reader) int { return d.merge(r, false) }

// MergeCounted is Merge for what AppendCounted wrote.
func (d *Distinct) MergeCounted(r *wire.Reader) int { return d.merge(r, true) }

func (d *Distinct) merge(r *wire.Reader, counted bool) (grown int) {
	n := int(r.Uvarint32())
	if n <= mostTokens(counted) {
		for range n {
			t := readTally(r)
			if rank := t.token % (1 << rankBits); rank == 0 || rank > maxRank || t.token>>tokenBits != 0 || t.times == 0 {
				r.Fail()
				break
			}
			grown += d.add(t)
		}
		return grown
	}
	other, ok := readCells(r, counted)
	if !ok {
		return 0
	}
	if !d.hasRegisters() {
		grown = d.grow(true)
	}
	if d.cells != nil {
		if !other.mergeInto(d.cells) {
			r.Fail()
		}
		return grown
	}
	// Eight registers at a time. Ranks are below 64, so a byte's top bit is free
	// to catch the borrow that tells which is larger.
	const tops = 0x8080808080808080
	var seen uint64
	for i := 0; i < registers; i += 8 {
		a, b := binary.LittleEndian.Uint64(d.ranks[i:]), binary.LittleEndian.Uint64(other.ranks[i:])
		keep := ((a | tops) - b) & tops >> 7 * 0xff
		binary.LittleEndian.PutUint64(d.ranks[i:], a&keep|b&^keep)
		seen |= b
	}
	if seen&aboveRanks != 0 {
		r.Fail()
	}
	return grown
}
