// Package substring finds one string in another, 32 places at a time, in its own case or in any of ASCII's.
package substring

import (
	"encoding/binary"
	"strings"
	"unicode/utf8"
	"unsafe"
)

// caseBit is all that an ASCII letter differs by from its other case.
const caseBit = 0x20

// Index is strings.Index, and several times quicker on a line of text.
func Index(s, sub string) int {
	for from, misses := 0, 0; ; from, misses = from+1, misses+1 {
		// A text in which nearly every place looks like a match would take quadratic time.
		const mostMisses = 16
		find := candidate
		if misses == mostMisses {
			find = strings.Index
		}
		skipped := find(s[from:], sub)
		if skipped < 0 {
			return -1
		}
		from += skipped
		if s[from:from+len(sub)] == sub {
			return from
		}
	}
}

// IndexFold is Index for a sub in lower case, whose ASCII letters may be in either case in s.
func IndexFold(s, sub string) int {
	for from, compared := 0, 0; ; from++ {
		if compared > 4*len(s) { // Likewise.
			if skipped := strings.Index(lower(s[from:]), sub); skipped >= 0 {
				return from + skipped
			}
			return -1
		}
		skipped := candidate(s[from:], sub)
		if skipped < 0 {
			return -1
		}
		from, compared = from+skipped, compared+len(sub)
		if EqualFold(s[from:from+len(sub)], sub) {
			return from
		}
	}
}

// EqualFold reports whether s is lowered once its ASCII letters are in lower case.
func EqualFold(s, lowered string) bool {
	if len(s) != len(lowered) {
		return false
	}
	for i := range len(s) {
		if lowerByte(s[i]) != lowered[i] {
			return false
		}
	}
	return true
}

func lowerByte(c byte) byte {
	if c-'A' <= 'Z'-'A' {
		return c | caseBit
	}
	return c
}

func lower(s string) string {
	lowered := []byte(s)
	for i, c := range lowered {
		lowered[i] = lowerByte(c)
	}
	return string(lowered)
}

// IsASCII reports whether s has no other characters.
func IsASCII(s string) bool {
	text := unsafe.Slice(unsafe.StringData(s), len(s))
	var bits uint64
	if len(text) < 8 {
		for _, c := range text {
			bits |= uint64(c)
		}
		return bits < 0x80
	}
	bits = binary.LittleEndian.Uint64(text[len(text)-8:])
	bits |= binary.LittleEndian.Uint64(text)
	// The first and last eight bytes are done, so the whole aligned words between them are enough.
	text = text[-uintptr(unsafe.Pointer(&text[0]))%8:]
	if len(text) >= 8 {
		for _, word := range unsafe.Slice((*uint64)(unsafe.Pointer(&text[0])), len(text)/8) {
			bits |= word
		}
	}
	return bits&0x8080808080808080 == 0
}

// MayFoldToASCII reports whether s may have a character that Unicode folds to an ASCII letter, which
// IndexFold would miss. They are İ, ı, ſ and the Kelvin sign.
func MayFoldToASCII(s string) bool { return indexFolding(s) >= 0 }

// indexFolding returns a place within the first character that may be one of those, or -1.
func indexFolding(s string) int {
	places := len(s) - 1
	if hasVectors && places >= vectorBytes {
		return foldingByVectors(unsafe.StringData(s), places)
	}
	for i := range max(places, 0) {
		if pair := s[i : i+2]; pair[0] >= utf8.RuneSelf && (pair[0] == "İ"[0] || pair == "ſ" || pair == "\u212a"[1:]) {
			return i
		}
	}
	return -1
}

// candidate returns the first place at which sub's first, middle and last bytes are in s, but for caseBit, or -1.
func candidate(s, sub string) int {
	places, last := len(s)-len(sub)+1, len(sub)-1
	if last < 0 {
		return 0
	}
	if hasVectors && places >= vectorBytes {
		return candidateByVectors(unsafe.StringData(s), places, unsafe.StringData(sub), last)
	}
	for i := range max(places, 0) {
		if ((s[i]^sub[0])|(s[i+last]^sub[last]))&^caseBit == 0 && (s[i+last/2]^sub[last/2])&^caseBit == 0 {
			return i
		}
	}
	return -1
}

const vectorBytes = 32
