package words

import (
	"encoding/json"
	"strings"
)

// maxJSONDepth bounds how often JSON is looked for within a string of JSON.
const maxJSONDepth = 3

const controlSequence = "\x1b["

// Seen returns text as a person sees it: without a terminal's colour codes and, if it is a JSON
// array or object, with the characters that its escapes stand for. Its tokens are stored, so it may never change.
func Seen(text string) string { return seen(text, maxJSONDepth) }

func seen(text string, depth int) string {
	if depth == 0 || text == "" || text[0] != '[' && text[0] != '{' || !strings.Contains(text, `\`) || !json.Valid([]byte(text)) {
		return withoutColours(text)
	}
	var out strings.Builder
	for {
		start := strings.IndexByte(text, '"')
		if start < 0 {
			return out.String() + text
		}
		end := start + 1
		for ; text[end] != '"'; end++ {
			if text[end] == '\\' {
				end++
			}
		}
		content := text[start+1 : end]
		if strings.Contains(content, `\`) {
			_ = json.Unmarshal([]byte(text[start:end+1]), &content) // It is valid.
		}
		out.WriteString(text[:start+1] + seen(content, depth-1) + `"`)
		text = text[end+1:]
	}
}

func withoutColours(text string) string {
	before, rest, found := strings.Cut(text, controlSequence)
	if !found {
		return text
	}
	out := []byte(before)
	for part := range strings.SplitSeq(rest, controlSequence) {
		if final := strings.TrimLeft(part, "0123456789;:?"); final != "" && lowered[final[0]] != 0 {
			out = append(out, final[1:]...)
		} else {
			out = append(append(out, controlSequence...), part...)
		}
	}
	return string(out)
}
