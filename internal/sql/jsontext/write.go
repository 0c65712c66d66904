package jsontext

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Quote returns s as a canonical JSON string.
func Quote(s string) string {
	var out strings.Builder
	out.Grow(len(s) + 2)
	out.WriteByte('"')
	for i := range len(s) {
		c := s[i]
		if c >= ' ' && c != '"' && c != '\\' {
			out.WriteByte(c)
			continue
		}
		short := strings.IndexByte("\"\\\b\f\n\r\t", c)
		if short >= 0 {
			out.WriteByte('\\')
			out.WriteByte(`"\bfnrt`[short])
		} else {
			fmt.Fprintf(&out, `\u%04x`, c)
		}
	}
	out.WriteByte('"')
	return out.String()
}

// ArrayOf returns the array of the elements, which is canonical if they are.
func ArrayOf(elements []string) string { return "[" + strings.Join(elements, ", ") + "]" }

// Pair is an object's member.
type Pair struct{ Key, Value string }

// ObjectOf returns the object of the members, which is canonical if their values
// are. Of several with one key, the last counts. It reorders members.
func ObjectOf(members []Pair) string {
	slices.SortStableFunc(members, func(a, b Pair) int { return compareKeys(a.Key, b.Key) })
	var out strings.Builder
	out.WriteByte('{')
	for i, member := range members {
		if i+1 < len(members) && members[i+1].Key == member.Key {
			continue
		}
		if out.Len() > 1 {
			out.WriteString(", ")
		}
		out.WriteString(Quote(member.Key))
		out.WriteString(": ")
		out.WriteString(member.Value)
	}
	out.WriteByte('}')
	return out.String()
}

// compareKeys puts shorter keys first, as jsonb does.
func compareKeys(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b)) }

// Canonical returns text as PostgreSQL writes it. It fails if that is longer than MaxBytes.
func Canonical(text string) (canonical string, ok bool) {
	if len(text) > MaxBytes {
		return "", false
	}
	growth := MaxBytes
	canonical = rewrite(text, &growth)
	return canonical, growth >= 0 && len(canonical) <= MaxBytes
}

// rewrite takes from growth what numbers gain by losing their exponents, and leaves them alone once that is used up.
func rewrite(text string, growth *int) string {
	switch KindOf(text) {
	case Array:
		var out strings.Builder
		out.WriteByte('[')
		for element := range Elements(text) {
			if out.Len() > 1 {
				out.WriteString(", ")
			}
			out.WriteString(rewrite(element, growth))
		}
		out.WriteByte(']')
		return out.String()
	case Object:
		var members []Pair
		for key, member := range Members(text) {
			members = append(members, Pair{key, rewrite(member, growth)})
		}
		return ObjectOf(members)
	case String:
		if strings.Contains(text, `\`) {
			return Quote(Unquote(text))
		}
	case Number:
		return withoutExponent(text, growth)
	}
	return text
}

func withoutExponent(number string, growth *int) string {
	unsigned, negative := strings.CutPrefix(number, "-")
	mantissa, exponentText, hasExponent := strings.Cut(strings.ToLower(unsigned), "e")
	if hasExponent {
		// An exponent out of range is held at the limit, and so uses up the growth.
		exponent, _ := strconv.ParseInt(exponentText, 10, 32)
		*growth -= int(max(exponent, -exponent))
		if *growth < 0 {
			return number
		}
		mantissa = movePoint(mantissa, int(exponent))
	}
	if negative && strings.Trim(mantissa, "0.") != "" {
		return "-" + mantissa
	}
	return mantissa
}

func movePoint(mantissa string, places int) string {
	whole, fraction, _ := strings.Cut(mantissa, ".")
	point := len(whole) + places
	digits := strings.Repeat("0", max(0, -point)) + whole + fraction + strings.Repeat("0", max(0, places-len(fraction)))
	point = max(0, point)
	whole = cmp.Or(strings.TrimLeft(digits[:point], "0"), "0")
	if point == len(digits) {
		return whole
	}
	return whole + "." + digits[point:]
}

// WithoutNulls drops the members that are null from all the objects in a canonical text.
func WithoutNulls(text string) string {
	switch KindOf(text) {
	case Array:
		var elements []string
		for element := range Elements(text) {
			elements = append(elements, WithoutNulls(element))
		}
		return ArrayOf(elements)
	case Object:
		var members []Pair
		for key, member := range Members(text) {
			if member != "null" {
				members = append(members, Pair{key, WithoutNulls(member)})
			}
		}
		return ObjectOf(members)
	}
	return text
}

// Pretty indents a canonical text as jsonb_pretty does. It fails if that is longer than MaxBytes.
func Pretty(text string) (pretty string, ok bool) {
	var out strings.Builder
	depth := 0
	newLine := func() { out.WriteString("\n" + strings.Repeat("    ", depth)) }
	for i := 0; i < len(text) && out.Len() <= MaxBytes; i++ {
		switch c := text[i]; c {
		case '"':
			length := stringLength(text[i:])
			out.WriteString(text[i : i+length])
			i += length - 1
		case '[', '{':
			out.WriteByte(c)
			depth++
			if text[i+1] != ']' && text[i+1] != '}' {
				newLine()
			}
		case ']', '}':
			depth--
			newLine()
			out.WriteByte(c)
		case ',':
			out.WriteByte(c)
			newLine()
			i++ // past the space
		default:
			out.WriteByte(c)
		}
	}
	return out.String(), out.Len() <= MaxBytes
}
