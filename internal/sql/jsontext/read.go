// Package jsontext computes with JSON as text, with the meaning of PostgreSQL's
// jsonb. It builds no tree, so memory stays in proportion to the text.
//
// Unless it says otherwise, a function takes text that is Valid and has no space
// around it. Text is canonical if it is written as PostgreSQL writes a jsonb.
package jsontext

import (
	"encoding/json"
	"iter"
	"strconv"
	"strings"
)

// Limits. Nested values are read once for each level above them, so the work is
// bounded by the product of the two.
const (
	MaxBytes = 4 << 20
	MaxDepth = 64
)

// Kind is a JSON value's type. Kinds are declared in the order in which jsonb sorts.
type Kind uint8

// The kinds.
const (
	Null Kind = iota
	String
	Number
	Boolean
	Array
	Object
)

// String returns the name that jsonb_typeof gives.
func (k Kind) String() string {
	return [...]string{"null", "string", "number", "boolean", "array", "object"}[k]
}

// KindOf returns the type of a value.
func KindOf(text string) Kind {
	if text == "" {
		return Null
	}
	switch text[0] {
	case 'n':
		return Null
	case '"':
		return String
	case 't', 'f':
		return Boolean
	case '[':
		return Array
	case '{':
		return Object
	}
	return Number
}

const space = " \t\r\n"

// Trim removes the space that JSON allows around any text.
func Trim(text string) string { return strings.Trim(text, space) }

// Valid reports whether any text is JSON that is nested at most MaxDepth deep.
func Valid(text string) bool {
	if !json.Valid([]byte(text)) {
		return false
	}
	_, depth := measure(Trim(text))
	return depth <= MaxDepth
}

// measure returns the length of the value that text starts with, and how deep it is nested.
func measure(text string) (length, deepest int) {
	switch text[0] {
	case '"':
		return stringLength(text), 0
	case '[', '{':
	default:
		end := strings.IndexAny(text, ",]}"+space)
		if end < 0 {
			return len(text), 0
		}
		return end, 0
	}
	depth := 0
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			i += stringLength(text[i:]) - 1
		case '[', '{':
			depth++
			deepest = max(deepest, depth)
		case ']', '}':
			depth--
			if depth == 0 {
				return i + 1, deepest
			}
		}
	}
	return len(text), deepest
}

func stringLength(text string) int {
	for i := 1; i < len(text); i++ {
		switch text[i] {
		case '\\':
			i++
		case '"':
			return i + 1
		}
	}
	return len(text)
}

// next cuts the next key or value from the inside of an array or an object. It returns "" at the end.
func next(inside string) (item, rest string) {
	inside = strings.TrimLeft(inside, ",:"+space)
	if inside == "" || inside[0] == ']' || inside[0] == '}' {
		return "", ""
	}
	length, _ := measure(inside)
	return inside[:length], inside[length:]
}

// Elements yields those of an array, and nothing for any other value.
func Elements(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		if KindOf(text) != Array {
			return
		}
		element, rest := next(text[1:])
		for element != "" && yield(element) {
			element, rest = next(rest)
		}
	}
}

// Members yields the unquoted keys and the values of an object, and nothing for any other value.
func Members(text string) iter.Seq2[string, string] {
	return func(yield func(key, member string) bool) {
		if KindOf(text) != Object {
			return
		}
		for key, rest := next(text[1:]); key != ""; key, rest = next(rest) {
			var member string
			member, rest = next(rest)
			if !yield(Unquote(key), member) {
				return
			}
		}
	}
}

// Length counts an array's elements or an object's members.
func Length(text string) int {
	n := 0
	for range Elements(text) {
		n++
	}
	for range Members(text) {
		n++
	}
	return n
}

// Member returns an object's value for a key, or "". Of several, the last counts.
func Member(text, key string) (found string) {
	for name, member := range Members(text) {
		if name == key {
			found = member
		}
	}
	return found
}

// Element returns an array's element, or "". Indexes count from 0, or back from -1.
func Element(text string, index int) string {
	if index < 0 {
		index += Length(text)
	}
	for element := range Elements(text) {
		if index == 0 {
			return element
		}
		index--
	}
	return ""
}

// Step follows one step of a path, which is an index in an array and a key elsewhere. It returns "" if it leads nowhere.
func Step(text, step string) string {
	if KindOf(text) != Array {
		return Member(text, step)
	}
	index, err := strconv.Atoi(step)
	if err != nil {
		return ""
	}
	return Element(text, index)
}

// Unquote returns a JSON string's characters.
func Unquote(text string) string {
	if !strings.Contains(text, `\`) {
		return text[1 : len(text)-1]
	}
	var s string
	_ = json.Unmarshal([]byte(text), &s) // text is valid
	return s
}
