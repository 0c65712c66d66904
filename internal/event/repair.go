package event

import (
	"bytes"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// RepairJSON blanks a byte order mark, and repairs stray bytes and surrogates, all in place. It reports whether it had to.
func RepairJSON(text []byte) (repaired bool) {
	if bytes.HasPrefix(text, []byte(ByteOrderMark)) {
		copy(text, "   ")
		repaired = true
	}
	if !utf8.Valid(text) {
		RepairUTF8(text)
		repaired = true
	}
	for at := loneSurrogate(text); at >= 0; at = loneSurrogate(text) {
		text, repaired = text[at+copy(text[at:], `\ufffd`):], true
	}
	return repaired
}

// NeedsRepair reports whether text has stray bytes or surrogates.
func NeedsRepair(text []byte) bool { return !utf8.Valid(text) || loneSurrogate(text) >= 0 }

// ByteOrderMark begins the text files that some editors save.
const ByteOrderMark = "\uFEFF"

// loneSurrogate returns the index of the first escape in JSON that is half of a surrogate pair, or -1.
// JavaScript writes those when it cuts a string inside an emoji.
func loneSurrogate(text []byte) int {
	const width = len(`\ud83d`)
	unit := func(at int) rune {
		if at+width > len(text) || text[at] != '\\' || text[at+1] != 'u' {
			return 0
		}
		n, _ := strconv.ParseUint(string(text[at+2:at+width]), 16, 16) // zero is no surrogate
		return rune(n)
	}
	for i := 0; i < len(text); i += 2 {
		next := bytes.IndexByte(text[i:], '\\')
		if next < 0 {
			break
		}
		i += next
		switch first := unit(i); {
		case !utf16.IsSurrogate(first):
		case utf16.DecodeRune(first, unit(i+width)) != utf8.RuneError:
			i += width
		default:
			return i
		}
	}
	return -1
}
