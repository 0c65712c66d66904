package otel

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/event"
)

// Most of a request is attributes, spelt in the one way that exporters do. This file takes
// those a word at a time. It never fails: all else, errors too, is left to the general code.

var (
	pairOpening, pairMiddle = literalOf(`{"key":"`), literalOf(`","value":{"`)
	// These follow the quote that begins a value's type.
	stringName, intName, doubleName, boolName = literalOf(`stringValue":"`), literalOf(`intValue":`), literalOf(`doubleValue":`), literalOf(`boolValue":`)
)

// maxShortBytes is the most that a length of one byte covers.
const maxShortBytes = 0x7f

// A window is indexed by bytes, which need no bounds checks. It has room for the longest spelling after any of those.
type window [256 + 64]byte

func (w *window) word(at int) uint64 { return binary.LittleEndian.Uint64(w[at&0xff:]) }

func (w *window) at(i int) byte { return w[i&0xff] }

// has takes a literal of up to 16 bytes.
func (w *window) has(at int, l *literal) bool {
	return (w.word(at)^l.words[0])&l.masks[0]|(w.word(at+8)^l.words[1])&l.masks[1] == 0
}

// literalBytes is more than any of OTLP's names takes, with its quotes and its colon.
const literalBytes = 32

// literal is a text that is compared by words, without a call.
type literal struct {
	words, masks [literalBytes / 8]uint64
	length       int
}

func literalOf(text string) literal {
	l := literal{length: len(text)}
	for i := range len(text) {
		l.words[i/8] |= uint64(text[i]) << (i % 8 * 8)
		l.masks[i/8] |= 0xff << (i % 8 * 8)
	}
	return l
}

func (l *literal) begins(text *[literalBytes]byte) bool {
	for i, mask := range &l.masks {
		if binary.LittleEndian.Uint64(text[8*i:])&mask != l.words[i] {
			return false
		}
	}
	return true
}

// windows returns the text from at on, and the room after the output.
func (t *transcoder) windows(at int) (in, out *window, ok bool) {
	if at < 0 || len(t.text)-at < len(in) || cap(t.out)-len(t.out) < len(out) {
		return nil, nil, false
	}
	return (*window)(t.text[at : at+len(in)]), (*window)(t.out[len(t.out) : len(t.out)+len(out)]), true
}

// usualPairs takes attributes while it can, and reports whether there were any. It ends after the last of them.
func (t *transcoder) usualPairs(f *field, depth int) (some bool) {
	const maxKeyBytes = 96
	for at := t.At; ; at, some = t.At+1, true {
		in, out, ok := t.windows(at)
		if !ok || some && t.text[at-1] != ',' || !in.has(0, &pairOpening) {
			return some
		}
		keyBytes := copyPlain(out, 4, in, pairOpening.length, maxKeyBytes)
		if !in.has(pairOpening.length+keyBytes, &pairMiddle) || keyBytes > maxKeyBytes {
			return some
		}
		from, to := pairOpening.length+keyBytes+pairMiddle.length, 4+keyBytes+2
		out[0], out[2], out[3], out[(to-2)&0xff] = byte(f.number<<3|2), pairKey<<3|2, byte(keyBytes), pairValue<<3|2
		if end, written := usualValue(out, to, in, from); written > 0 && written-2 <= maxShortBytes && in.at(end) == '}' && in.at(end+1) == '}' {
			out[1], out[(to-1)&0xff] = byte(written-2), byte(written-to)
			t.At, t.out, t.messages = at+end+2, t.out[:len(t.out)+written], t.messages+2
			continue
		}
		t.tag(f)
		start := t.leaveLength()
		t.At, t.out = at+from-len(`{"`), append(append(t.out, pairKey<<3|2, byte(keyBytes)), in[pairOpening.length:][:keyBytes]...)
		t.count()
		t.value(keyValue.byNumber[pairValue], depth+1)
		if t.Next('}') {
			t.moreMembers(keyValue, depth+1, 1<<pairKey|1<<pairValue)
		}
		t.putLength(start)
		if t.Failed() {
			return true
		}
	}
}

// usualAnyValue takes a scalar that is a body or an item of an array, and changes nothing if it does not.
func (t *transcoder) usualAnyValue(f *field) bool {
	in, out, ok := t.windows(t.At)
	if !ok || in[0] != '{' || in[1] != '"' {
		return false
	}
	end, written := usualValue(out, 2, in, 2)
	if written == 0 || written-2 > maxShortBytes || in.at(end) != '}' {
		return false
	}
	out[0], out[1] = byte(f.number<<3|2), byte(written-2)
	t.At, t.out, t.messages = t.At+end+1, t.out[:len(t.out)+written], t.messages+1
	return true
}

// copyPlain copies the bytes that stand for themselves in a string, and counts them. It gives up at a little over most.
func copyPlain(out *window, to int, in *window, from, most int) (n int) {
	for ; n <= most; n += 8 {
		word := in.word(from + n)
		binary.LittleEndian.PutUint64(out[(to+n)&0xff:], word)
		if plain := event.PlainBytes(word); plain < 8 {
			return n + plain
		}
	}
	return n
}

// usualValue writes an AnyValue's field. It returns where that ends in both windows, or zeros.
func usualValue(out *window, to int, in *window, from int) (end, written int) {
	field := out[to&0xff:][:1+binary.MaxVarintLen64]
	switch {
	case in.has(from, &stringName):
		from += stringName.length
		if n := copyPlain(out, to+2, in, from, maxShortBytes-to); n <= maxShortBytes-to && in.at(from+n) == '"' {
			field[0], field[1] = stringValue<<3|2, byte(n)
			return from + n + 1, to + 2 + n
		}
	case in.has(from, &intName):
		from += intName.length
		quotes := int(protowire.EncodeBool(in.at(from) == '"'))
		digits, places, n := event.ShortNumber(in[from+quotes:])
		end = from + quotes + n
		if n > 0 && places == 0 && (quotes == 0 || in.at(end) == '"') {
			field[0] = intValue << 3
			return end + quotes, to + 1 + putSmallVarint(field[1:], uint32(digits))
		}
	case in.has(from, &doubleName):
		from += doubleName.length
		if digits, places, n := event.ShortNumber(in[from:]); n > 0 { // Both operands are exact, so the quotient is rounded rightly.
			field[0] = doubleValue<<3 | 1
			binary.LittleEndian.PutUint64(field[1:], math.Float64bits(float64(digits)/math.Pow10(int(places))))
			return from + n, to + 9
		}
	case in.has(from, &boolName):
		from += boolName.length
		if yes, no := protowire.EncodeBool(uint32(in.word(from)) == trueWord), protowire.EncodeBool(in.word(from)<<24>>24 == falseWord); yes|no != 0 {
			field[0], field[1] = boolValue<<3, byte(yes)
			return from + len("true") + int(no), to + 2
		}
	}
	return 0, 0
}

const trueWord, falseWord = 't' | 'r'<<8 | 'u'<<16 | 'e'<<24, 'f' | 'a'<<8 | 'l'<<16 | 's'<<24 | 'e'<<32

// putSmallVarint takes up to 28 bits, without a branch on how many there are.
func putSmallVarint(to []byte, v uint32) (size int) {
	size = protowire.SizeVarint(uint64(v))
	binary.LittleEndian.PutUint32(to, v&0x7f|v<<1&0x7f00|v<<2&0x7f0000|v<<3&0x7f000000|0x808080>>(32-8*size))
	return size
}
