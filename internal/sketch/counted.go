package sketch

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// A cell is a register that can lose hashes again. From its top bit down it has the rank, how close
// the next lower rank comes, and how often the rank came. All ones in either of those means unknown.
// Without a rank the rest means nothing.
type cell uint32

const (
	rankShift, closenessShift = 26, 20

	closenessMask cell = 1<<rankShift - 1<<closenessShift
	timesMask     cell = 1<<closenessShift - 1
	unknown            = closenessMask | timesMask
)

var spareCells = sync.Pool{New: func() any { return new([registers]cell) }}

func cellOf(t tally) cell { return cell(t.token)<<rankShift | min(cell(t.times), timesMask) }

func (c cell) rank() uint8 { return uint8(c >> rankShift) }

// gap is how far the next lower rank lies below, or zero if that is unknown.
func (c cell) gap() uint8 { return uint8(^c & closenessMask >> closenessShift) }

// with returns the cell of both cells' hashes.
func (c cell) with(other cell) cell {
	high, low := max(c, other), min(c, other)
	gap := high>>rankShift - low>>rankShift
	level, ahead := high&^timesMask|min(c&timesMask+other&timesMask, timesMask), max(high, (high|closenessMask)-gap<<closenessShift)
	if gap == 0 {
		ahead = level
	}
	return ahead
}

// A change is what one more token does to a cell, unless that would lower it.
type change struct{ keep, add cell }

// changes is by how far the token's rank lies above the cell's.
var changes = func() (by [256]change) {
	by[0] = change{^cell(0), 1}
	for gap := cell(1); gap < 1<<rankBits; gap++ {
		closeness := closenessMask - gap<<closenessShift
		by[uint8(gap)], by[uint8(-gap)] = change{^unknown, gap<<rankShift | closeness | 1}, change{^closenessMask, closeness}
	}
	return by
}()

// count is with for one token, and quicker. A zero changes nothing.
func count(cells *[registers]cell, token Token) {
	c := &cells[token.register()]
	lead := uint8(token%(1<<rankBits)) - uint8(*c>>rankShift)
	if ^*c&timesMask|cell(lead) != 0 {
		*c = max(*c, *c&changes[lead].keep+changes[lead].add)
	}
}

// without takes out a token, or reports that there is no telling what is left.
func (c cell) without(t tally) (_ cell, ok bool) {
	gone, times, next := cellOf(t), c&timesMask, c.rank()-c.gap()
	switch {
	case gone.rank() > c.rank() || c.gap() > c.rank():
		return 0, false
	case gone.rank() < next:
		return c, true
	case gone.rank() < c.rank():
		return c | closenessMask, true
	case times == timesMask || times < gone&timesMask:
		return 0, false
	case times > gone&timesMask:
		return c - gone&timesMask, true
	}
	return cell(next)<<rankShift | unknown, next < c.rank()
}

// A note is all of a cell but its rank in a byte: the gap, and then the times, each zero if unknown. A cell that does not fit is escaped.
const (
	noteTimesBits = 5
	escaped       = 0xff
	escapeBytes   = 4
)

func (c cell) note() byte {
	gap, times := uint32(c.gap()), uint32(c&timesMask)
	if times == uint32(timesMask) {
		times = 0
	}
	note := gap<<noteTimesBits | times | times>>noteTimesBits<<8
	return byte(min(note, escaped) & -oneIf(c.rank() != 0))
}

var noted = func() (cells [256]cell) {
	for note := range cell(len(cells)) {
		gap, times := note>>noteTimesBits, note%(1<<noteTimesBits)
		if times == 0 {
			times = timesMask
		}
		cells[note] = closenessMask - gap<<closenessShift | times
	}
	return cells
}()

// noNotes stands for those of a sketch that was not counted.
var noNotes [registers]byte

// encodedCells is registers as they are written.
type encodedCells struct {
	ranks, notes *[registers]byte
	escapes      []byte
}

// readCells reports false if r has failed.
func readCells(r *wire.Reader, counted bool) (e encodedCells, ok bool) {
	ranks, notes := r.Raw(registers), noNotes[:]
	if counted {
		notes, e.escapes = r.Raw(registers), r.Bytes()
	}
	if r.Err() != nil {
		return e, false
	}
	e.ranks, e.notes = (*[registers]byte)(ranks), (*[registers]byte)(notes)
	return e, true
}

func escapeBytesOf(notes []byte) int { return escapeBytes * bytes.Count(notes, []byte{escaped}) }

// eachEscaped yields the registers that are.
func eachEscaped(notes *[registers]byte) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := 0; i < registers; i += 8 {
			// Only a byte of all ones has its top bit, and carries into that.
			const lows = 0x7f7f7f7f7f7f7f7f
			word := binary.LittleEndian.Uint64(notes[i:])
			for found := word & (word&lows + lows/0x7f) &^ lows; found != 0; found &= found - 1 {
				if !yield(i + bits.TrailingZeros64(found)/8) {
					return
				}
			}
		}
	}
}

func split(cells *[registers]cell, ranks, notes *[registers]byte) {
	if hasVectors {
		splitVectors(cells, ranks, notes)
		return
	}
	for i, c := range cells {
		ranks[i], notes[i] = c.rank(), c.note()
	}
}

func appendCells(dst []byte, cells *[registers]cell) []byte {
	start := len(dst)
	dst = slices.Grow(dst, 2*registers)[:start+2*registers]
	notes := (*[registers]byte)(dst[start+registers:])
	split(cells, (*[registers]byte)(dst[start:]), notes)
	dst = wire.AppendUvarint(dst, escapeBytesOf(notes[:]))
	for i := range eachEscaped(notes) {
		dst = wire.AppendUint32(dst, uint32(cells[i]&unknown))
	}
	return dst
}

// mergeNoted leaves out the registers that are escaped.
func mergeNoted(cells *[registers]cell, ranks, notes *[registers]byte) {
	if hasVectors {
		mergeVectors(cells, ranks, notes)
		return
	}
	for i, note := range notes {
		if note != escaped {
			cells[i] = cells[i].with(cell(ranks[i])<<rankShift | noted[note])
		}
	}
}

// mergeInto reports false if the encoding is malformed.
func (e *encodedCells) mergeInto(cells *[registers]cell) bool {
	var seen uint64
	for i := 0; i < registers; i += 8 {
		seen |= binary.LittleEndian.Uint64(e.ranks[i:])
	}
	if seen&aboveRanks != 0 || len(e.escapes) != escapeBytesOf(e.notes[:]) {
		return false
	}
	mergeNoted(cells, e.ranks, e.notes)
	escapes := e.escapes
	for i := range eachEscaped(e.notes) {
		cells[i] = cells[i].with(cell(e.ranks[i])<<rankShift | cell(binary.LittleEndian.Uint32(escapes))&unknown)
		escapes = escapes[escapeBytes:]
	}
	return true
}

// remove changes the encoding in place, or reports that there is no telling what is left.
func (e *encodedCells) remove(t tally) bool {
	i := t.token.register()
	was, escape := noted[e.notes[i]], []byte(nil)
	if e.notes[i] == escaped {
		escape = e.escapes[escapeBytesOf(e.notes[:i]):]
		was = cell(binary.LittleEndian.Uint32(escape))
	}
	was |= cell(e.ranks[i]) << rankShift
	left, ok := was.without(t)
	switch {
	case !ok || left == was:
		return ok
	case escape != nil:
		binary.LittleEndian.PutUint32(escape, uint32(left&unknown))
	default:
		e.notes[i] = left.note()
	}
	e.ranks[i] = left.rank()
	return true
}

// showsManyTokens reports whether over maxTokens must have gone in, so that a new sketch of them would have registers too.
func (e *encodedCells) showsManyTokens() bool {
	tokens := registers - bytes.Count(e.ranks[:], []byte{0})
	for i := 0; i < registers && tokens <= maxTokens; i++ {
		if gap := noted[e.notes[i]].gap(); gap > 0 && gap < e.ranks[i] && e.notes[i] != escaped {
			tokens++
		}
	}
	return tokens > maxTokens
}
