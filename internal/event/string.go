package event

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"unicode/utf16"
	"unicode/utf8"
)

// unplain sets the top bit of the lowest byte that would end a plainRun. A borrow
// can raise a false flag, but only above a true one. Flipping one bit puts the
// quote just above the control characters.
func unplain(w uint64) uint64 {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	return (w | (w ^ 2*ones - 0x21*ones) | (w ^ '\\'*ones - ones)) & highs
}

// plainRun returns the index of the first byte from i on that is a quote, a
// backslash, a control character or not ASCII, or else len(data).
func plainRun(data []byte, i int) int {
	for ; i+8 <= len(data); i += 8 {
		if flags := unplain(binary.LittleEndian.Uint64(data[i : i+8])); flags != 0 {
			return i + bits.TrailingZeros64(flags)>>3
		}
	}
	for ; i < len(data); i++ {
		if c := data[i]; c == '"' || c == '\\' || c < ' ' || c >= utf8.RuneSelf {
			break
		}
	}
	return i
}

// IsPlain reports whether all of a text is a plainRun. It may read, and ignore, bytes within its capacity.
func IsPlain(text []byte) bool {
	return plainRun(text[:min(cap(text), (len(text)+7)&^7)], 0) >= len(text)
}

// PlainBytes returns how many of a word's first bytes stand for themselves in a JSON string, and are ASCII.
func PlainBytes(word uint64) int { return bits.TrailingZeros64(unplain(word)) >> 3 }

// string reads from the opening quote. The text is valid until the next call.
func (p *parser) string(quote int) (text []byte, end int) {
	i := plainRun(p.data, quote+1)
	if p.at(i) == '"' {
		return p.data[quote+1 : i], i + 1
	}
	return p.unusualString(quote+1, i)
}

func (p *parser) unusualString(from, i int) (text []byte, end int) {
	p.text = p.text[:0]
	for ; ; i = plainRun(p.data, i) {
		switch c := p.at(i); {
		case c == '"' && len(p.text) == 0:
			return p.data[from:i], i + 1
		case c == '"':
			p.text = append(p.text, p.data[from:i]...)
			return p.text, i + 1
		case c == '\\':
			p.text = append(p.text, p.data[from:i]...)
			i = p.escape(i)
			if i < 0 {
				return nil, i
			}
			from = i
		case c < ' ':
			return nil, p.expected("the closing quote of a string", i)
		default:
			for p.at(i) >= utf8.RuneSelf {
				_, size := utf8.DecodeRune(p.data[i:])
				if size == 1 {
					return nil, p.fail("invalid UTF-8")
				}
				i += size
			}
		}
	}
}

var escapes = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// escape appends at least one byte to p.text, unless it fails.
func (p *parser) escape(i int) int {
	if c := escapes[p.at(i+1)]; c != 0 {
		p.text = append(p.text, c)
		return i + 2
	}
	r := p.codeUnit(i)
	if r < 0 {
		return p.fail("invalid JSON: bad escape in a string")
	}
	if utf16.IsSurrogate(r) {
		i += 6
		r = utf16.DecodeRune(r, p.codeUnit(i))
		if r == utf8.RuneError {
			return p.fail("invalid UTF-8: half of a surrogate pair")
		}
	}
	p.text = utf8.AppendRune(p.text, r)
	return i + 6
}

// codeUnit reads \uXXXX, or returns -1.
func (p *parser) codeUnit(i int) rune {
	var unit [2]byte
	if i+6 > len(p.data) || p.data[i] != '\\' || p.data[i+1] != 'u' {
		return -1
	}
	if _, err := hex.Decode(unit[:], p.data[i+2:i+6]); err != nil {
		return -1
	}
	return rune(binary.BigEndian.Uint16(unit[:]))
}
