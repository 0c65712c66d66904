package otel

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/event"
)

// usualPairs takes attributes for as long as they have a scalar value and are spelt as exporters do, and reports whether there
// were any. It ends after the last of them. The text between their names and values is most of a request.
func (t *transcoder) usualPairs(f *field) bool {
	if !t.usualPair(f, t.At) {
		return false
	}
	for t.At < len(t.text) && t.text[t.At] == ',' && t.usualPair(f, t.At+1) {
	}
	return true
}

// usualPair changes nothing unless it takes the pair.
func (t *transcoder) usualPair(f *field, at int) bool {
	const opening, middle, window = `{"key":"`, `","value":{"`, 32
	text := t.text
	if at < 0 || at+window > len(text) || string(text[at:][:len(opening)]) != opening {
		return false
	}
	key := text[at+len(opening):]
	key = key[:event.PlainRun(key)]
	at += len(opening) + len(key)
	if len(key) >= 0x80 || at+len(middle)+window > len(text) || string(text[at:][:len(middle)]) != middle {
		return false
	}
	at += len(middle)
	from, before, kind := t.At, len(t.out), (*[window]byte)(text[at:])
	t.out = append(append(append(t.out, byte(f.number<<3|2), 0, pairKey<<3|2, byte(len(key))), key...), pairValue<<3|2, 0)
	valueStart := len(t.out)
	switch {
	case string(kind[:len(stringName)]) == stringName:
		t.At = at + len(stringName)
		t.out = appendBytes(append(t.out, stringValue<<3|2), t.String())
	case string(kind[:len(intName)]) == intName:
		t.At = at + len(intName)
		t.scalar(anyValue.byNumber[intValue])
	case string(kind[:len(doubleName)]) == doubleName:
		t.At = at + len(doubleName)
		t.scalar(anyValue.byNumber[doubleValue])
	case string(kind[:len(boolName)]) == boolName:
		t.At = at + len(boolName)
		t.scalar(anyValue.byNumber[boolValue])
	}
	if len(t.out) == valueStart || t.At < 0 || t.At+2 > len(text) || string(text[t.At:][:2]) != "}}" {
		t.At, t.out = from, t.out[:before]
		return false
	}
	t.At += 2
	t.putLength(valueStart)
	t.putLength(before + 2)
	t.messages += 2
	return true
}

// These follow the quote that begins a value's type.
const stringName, intName, doubleName, boolName = `stringValue":`, `intValue":`, `doubleValue":`, `boolValue":`

func appendBytes(dst, content []byte) []byte {
	if len(content) < 0x80 {
		return append(append(dst, byte(len(content))), content...)
	}
	return protowire.AppendBytes(dst, content)
}
