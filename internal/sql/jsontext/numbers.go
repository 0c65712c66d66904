package jsontext

import (
	"iter"
	"strings"
)

// numbers yields where each number in a text starts and ends.
func numbers(text string) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for i := 0; i < len(text); {
			c := text[i]
			if c != '"' && c != '-' && (c < '0' || c > '9') {
				i++
				continue
			}
			length, _ := measure(text[i:])
			if c != '"' && !yield(i, i+length) {
				return
			}
			i += length
		}
	}
}

// Reduced drops the zeros that end a fraction from a canonical text. Two values
// are equal just if their reduced texts are.
func Reduced(text string) string {
	var out strings.Builder
	copied := 0
	for start, end := range numbers(text) {
		number := text[start:end]
		if !strings.HasSuffix(number, "0") || !strings.Contains(number, ".") {
			continue
		}
		out.WriteString(text[copied:start])
		out.WriteString(strings.TrimSuffix(strings.TrimRight(number, "0"), "."))
		copied = end
	}
	if copied == 0 {
		return text
	}
	out.WriteString(text[copied:])
	return out.String()
}

// HasRewrittenNumber reports whether a text has a number that is not canonical.
func HasRewrittenNumber(text string) bool {
	for start, end := range numbers(text) {
		number := text[start:end]
		if strings.ContainsAny(number, "eE") || number[0] == '-' && strings.Trim(number, "-0.") == "" {
			return true
		}
	}
	return false
}
