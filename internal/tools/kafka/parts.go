package kafka

import (
	"bytes"
	"encoding/json"
	"iter"
	"slices"
	"strings"
)

// jsonParts cuts a message into what are meant as its events. It goes by brackets, quotes and lines alone,
// since a decoder can't go on after a fault. What has no clear end is one part up to the next fresh line.
func jsonParts(message []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var text []byte
		for len(text)+len(message) > 0 {
			if len(text) == 0 {
				next := freshLine(message)
				text, message = bytes.TrimSpace(message[:next]), message[next:]
				continue
			}
			end := len(text)
			if text[0] == '{' || text[0] == '[' {
				end = min(indexOutside(text, "}]")+1, end)
			} else if scalar := json.NewDecoder(bytes.NewReader(text)); scalar.Decode(new(json.RawMessage)) == nil && opens(text[scalar.InputOffset():]) {
				end = int(scalar.InputOffset())
			}
			parts := elements(text[:end])
			if !slices.ContainsFunc(parts, opens) && !json.Valid(text[:end]) { // a line of text, such as `[INFO] {"a":1}`
				parts, end = [][]byte{text}, len(text)
			}
			for _, part := range parts {
				if !yield(part) {
					return
				}
			}
			text = bytes.TrimSpace(text[end:])
		}
	}
}

// freshLine finds the next line that begins with an event, and can't be a value within what precedes it, or else the end.
func freshLine(text []byte) int {
	var open []byte
	quoted, wantsValue := false, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\n':
			if !wantsValue && beginsEvent(text[i+1:], slices.Contains(open, '[')) {
				return i + 1
			}
			quoted = false
		case c == '"':
			quoted, wantsValue = !quoted, false
		case quoted && c == '\\' && !bytes.HasPrefix(text[i+1:], []byte("\n")):
			i++
		case quoted || c <= ' ':
		case c == '{' || c == '[':
			open, wantsValue = append(open, c), c == '['
		case c == '}' || c == ']':
			open, wantsValue = open[:max(len(open)-1, 0)], false
		default:
			wantsValue = len(open) > 0 && (c == ':' || c == ',' && open[len(open)-1] == '[')
		}
	}
	return len(text)
}

// beginsEvent reports whether a line begins with an event. A list may only lack a comma, so a line does not count
// if it is followed as an element is, or if it is indented within a list.
func beginsEvent(text []byte, inList bool) bool {
	if !inList {
		text = bytes.TrimLeft(text, " \t")
	}
	if !bytes.HasPrefix(text, []byte("{")) && !(bytes.HasPrefix(text, []byte("[")) && opens(text[1:])) {
		return false
	}
	line, rest, _ := bytes.Cut(text, []byte("\n"))
	line, rest = bytes.TrimSpace(line), bytes.TrimSpace(rest)
	element, hasComma := bytes.CutSuffix(line, []byte(","))
	isFollowed := hasComma || len(rest) > 0 && (rest[0] == ',' || rest[0] == ']')
	return !isFollowed || !json.Valid(element)
}

func opens(text []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) }

// elements returns those of an array that is empty or has an object, and any other value whole.
func elements(value []byte) (parts [][]byte) {
	rest, isArray := bytes.CutPrefix(value, []byte("["))
	if !isArray {
		return [][]byte{value}
	}
	for rest = bytes.TrimSuffix(rest, []byte("]")); len(rest) > 0; {
		comma := indexOutside(rest, ",")
		if part := bytes.TrimSpace(rest[:comma]); len(part) > 0 {
			parts = append(parts, part)
		}
		rest = rest[min(comma+1, len(rest)):]
	}
	if slices.ContainsFunc(parts, opens) || len(parts) == 0 && json.Valid(value) {
		return parts
	}
	return [][]byte{value}
}

// indexOutside finds the first of some marks that is in no string and leaves no bracket open, or else the end.
func indexOutside(text []byte, marks string) int {
	depth, quoted := 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case quoted:
		case c == '{' || c == '[':
			depth++
		case c == '}' || c == ']':
			depth--
		}
		if !quoted && depth == 0 && strings.IndexByte(marks, text[i]) >= 0 {
			return i
		}
	}
	return len(text)
}
