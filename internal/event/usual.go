package event

import (
	"encoding/binary"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/intern"
)

// window holds a comma, a key of up to 32 bytes and 16 bytes of value, however the
// masked indexes below fall, so that they need no bounds checks.
type window [96]byte

func (w *window) word(at int) uint64 { return binary.LittleEndian.Uint64(w[at&63:][:8]) }

// usualMembers is the hot loop. From the end of the value of key last, it takes
// members for as long as the key is a guessed one that has a field and the value
// is a plain scalar. It returns the last key that it took, and the end of its
// value. It never fails: all else, errors too, is left to the general code.
func (p *parser) usualMembers(last keyID, i int) (keyID, int) {
	data, keys, row := p.data, p.keys, p.row
	for k := &keys[last]; i+len(window{}) <= len(data); p.values++ {
		w, at := (*window)(data[i:i+len(window{})]), 1
		if w[0] != ',' {
			break
		}
		if w[1] == ' ' {
			at = 2
		}
		a, b, g := w.word(at), w.word(at+8), &k.next
		id := g[0]
		if k = &keys[id]; !k.startsWith(a, b) {
			if id = g[1]; !keys[id].startsWith(a, b) {
				break
			}
			k = &keys[id]
		}
		f, length := k.field, int(k.length)
		if f == nil || k.seen > row ||
			length > 16 && (length > 32 || string(w[at:at+length]) != string(p.spellings[k.at:k.at+k.length])) {
			break
		}
		if at += length; w[at&63] == ' ' {
			at++
		}
		switch c := w[at&63]; {
		case c == '"':
			a, b = w.word(at+1), w.word(at+9)
			n := bits.TrailingZeros64(unplain(a)) >> 3
			n += bits.TrailingZeros64(unplain(b)) >> 3 & -(n >> 3)
			if n <= intern.MaxShort && w[(at+1+n)&63] == '"' {
				i += at + n + 2
				f.AddShort(row, intern.ShortOf(a, b, n))
				break
			}
			end := plainRun(data, i+at+1+n)
			if end == len(data) || data[end] != '"' {
				return last, i
			}
			f.AddText(row, data[i+at+1:end])
			i = end + 1
		case isDigit(c):
			v, places, n := shortNumber(w, at)
			if n == 0 {
				return last, i
			}
			i += at + n
			f.AddDecimal(row, v, places)
		case uint32(w.word(at)) == 't'|'r'<<8|'u'<<16|'e'<<24:
			i += at + len("true")
			f.AddBool(row, true)
		case w.word(at)<<24>>24 == 'f'|'a'<<8|'l'<<16|'s'<<24|'e'<<32:
			i += at + len("false")
			f.AddBool(row, false)
		default:
			return last, i
		}
		k.seen, last = row+1, id
	}
	return last, i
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
