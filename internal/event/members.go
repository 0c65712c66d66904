package event

import (
	"encoding/binary"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// windowBytes is more than a separator, a key of up to 32 bytes and 32 bytes of value, with their spaces.
const windowBytes = 96

// window lets the masked indexes below go without bounds checks.
type window [windowBytes]byte

func (w *window) word(at int) uint64 { return binary.LittleEndian.Uint64(w[at&63:][:8]) }

// run is how far the hot loop has got in an object.
type run struct {
	// at is the end of the value of key last. If first is set, it is the opening brace, and last the object's own key.
	at    int
	last  keyID
	first bool
	// next, unless it is zero, is the guessed key that the next member begins with, and valueAt where its
	// value does. The event has not had that key.
	next    keyID
	valueAt int
	// taken counts the members that were staged.
	taken int
}

// stageMembersPortably is the hot loop, and says what the assembly that replaces it on amd64 does.
// It stages members for as long as the key is a guessed one, and the value is plain and of the kind
// that the key's stage takes. It never fails: all else, errors too, is left to its caller.
func stageMembersPortably(r *run, data []byte, keys []key, row uint32) {
	for r.next = 0; r.at+windowBytes <= len(data); r.next = 0 {
		w, at := (*window)(data[r.at:]), 1
		g, separator := &keys[r.last].next, byte(',')
		if r.first {
			g, separator = &keys[r.last].first, '{'
		}
		if w[0] != separator {
			return
		}
		if w[1] == ' ' {
			at++
		}
		try := 0
		for !keys[g[try]].beginsAt(w, at) {
			try++
			if try == len(g) {
				return
			}
		}
		id := g[try]
		k := &keys[id]
		if k.seen > row || k.length > maxStagedKeyBytes {
			return
		}
		at += int(k.length)
		if w[at&63] == ' ' {
			at++
		}
		r.next, r.valueAt = id, r.at+at
		if k.kind == noStage || k.staged == stageValues {
			return
		}
		length := k.stageValue(data, w, r.at, at)
		if length == 0 {
			return
		}
		k.stage.rows[k.staged%stageValues] = row
		k.staged++
		k.seen = row + 1
		r.at, r.last, r.first = r.valueAt+length, id, false
		r.taken++
	}
}

func (k *key) beginsAt(w *window, at int) bool {
	return k.startsWith(w.word(at), w.word(at+8)) &&
		(k.length <= 16 || string(w[at:][:min(k.length, maxStagedKeyBytes)]) == string(k.head[:min(k.length, maxStagedKeyBytes)]))
}

// stageValue writes the value at w[at] to the stage's next place, and returns its length, or else zero. w is data from start on.
func (k *key) stageValue(data []byte, w *window, start, at int) (length int) {
	s, i, word := k.stage, k.staged%stageValues, w.word(at)
	switch {
	case k.kind == shortTexts && byte(word) == '"':
		a, b := w.word(at+1), w.word(at+9)
		n := bits.TrailingZeros64(unplain(a)) >> 3
		n += bits.TrailingZeros64(unplain(b)) >> 3 & -(n >> 3)
		if n <= intern.MaxShort && w[(at+1+n)&63] == '"' {
			s.shorts[i] = intern.ShortOf(a, b, n)
			return n + 2
		}
	case k.kind == anyTexts && byte(word) == '"':
		from := start + at + 1
		if end := plainRun(data, from); end < len(data) && data[end] == '"' {
			s.numbers[i] = int64(end)<<32 | int64(from)
			return end - from + 2
		}
	case k.kind == decimals && isDigit(byte(word)):
		s.numbers[i], s.places[i], length = shortNumber(w, at)
	case k.kind == booleans && uint32(word) == 't'|'r'<<8|'u'<<16|'e'<<24:
		s.numbers[i], length = 1, len("true")
	case k.kind == booleans && word<<24>>24 == 'f'|'a'<<8|'l'<<16|'s'<<24|'e'<<32:
		s.numbers[i], length = 0, len("false")
	}
	return length
}

// shortNumber reads up to seven digits on each side of a point, without a branch on
// how many there are. For any other number it returns a length of zero.
func shortNumber(w *window, at int) (v int64, places uint8, length int) {
	v, n := leadingDigits(w.word(at))
	if n == 8 || w[at&63] == '0' && n > 1 {
		return 0, 0, 0
	}
	if w[(at+n)&63] == '.' {
		fraction, m := leadingDigits(w.word(at + n + 1))
		if m == 0 || m == 8 {
			return 0, 0, 0
		}
		v, places, n = v*tens[m&7]+fraction, uint8(m), n+1+m
	}
	if w[(at+n)&63]|0x20 == 'e' {
		return 0, 0, 0
	}
	return v, places, n
}

// ShortNumber reads digits / 10^places, if text begins with a JSON number that has no sign, no exponent and
// up to seven digits on each side of a point. Otherwise length is zero. The text must go on for 96 bytes.
func ShortNumber(text []byte) (digits int64, places uint8, length int) {
	if !isDigit(text[0]) {
		return 0, 0, 0
	}
	return shortNumber((*window)(text), 0)
}

// leadingDigits returns the value of the digits that a word starts with, if any, and their count.
func leadingDigits(w uint64) (v int64, n int) {
	const ones = 0x0101010101010101
	w ^= '0' * ones
	n = bits.TrailingZeros64((w|(w+0x76*ones))&(0x80*ones)) >> 3
	w = (w << ((64 - 8*n) & 63) * 2561) >> 8 & 0x00ff00ff00ff00ff
	w = (w * 6553601) >> 16 & 0x0000ffff0000ffff
	return int64(w * 42949672960001 >> 32), n
}

var tens = [8]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7}
