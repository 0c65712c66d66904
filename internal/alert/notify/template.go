package notify

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// Annotations are recorded as they were written, and expanded as a change is read. So they hold no
// copy of a label that erasure would have to find.

// placeholder matches {{ $labels.NAME }}, {{ $values.NAME }} and {{ $value }}. Any other text stays as it is.
var placeholder = regexp.MustCompile(`\{\{\s*\$(?:(labels|values)\.([^{}\s|]+)|value)\s*\}\}`)

// maxQuotedBytes bounds what the placeholders of one change bring in, since a label may be far larger than its name.
const maxQuotedBytes = 32 << 10

// QuotesValues reports whether annotations may have a placeholder for a value.
func QuotesValues(annotationsJSON string) bool { return strings.Contains(annotationsJSON, "$value") }

// A pair is a member of a JSON object of strings and numbers.
type pair struct{ name, text string }

// pairsOf lists them in their order.
func pairsOf(objectJSON string) (pairs []pair) {
	decoder := json.NewDecoder(strings.NewReader(objectJSON))
	decoder.UseNumber()
	for _, err := decoder.Token(); err == nil && decoder.More(); {
		var name, text json.Token
		name, err = decoder.Token()
		if err == nil {
			text, err = decoder.Token()
			pairs = append(pairs, pair{fmt.Sprint(name), fmt.Sprint(text)})
		}
	}
	return pairs
}

func (m Message) labels() []pair { return pairsOf(PlainLabels(m.change.Labels)) }

func textOf(pairs []pair, name string) string {
	if i := slices.IndexFunc(pairs, func(p pair) bool { return p.name == name }); i >= 0 {
		return pairs[i].text
	}
	return ""
}

// annotations returns the rule's, expanded. A label or a value that the change lacks is empty.
func (m Message) annotations() (annotations map[string]string) {
	_ = json.Unmarshal([]byte(m.set.Annotations), &annotations) // they are strings, or empty
	if !strings.Contains(m.set.Annotations, "{{") {
		return annotations
	}
	labels, values, capacity := m.labels(), pairsOf(m.change.Values), maxQuotedBytes
	for _, name := range slices.Sorted(maps.Keys(annotations)) {
		annotations[name] = placeholder.ReplaceAllStringFunc(annotations[name], func(found string) (text string) {
			switch parts := placeholder.FindStringSubmatch(found); {
			case parts[1] == "labels":
				text = textOf(labels, parts[2])
			case parts[1] == "values":
				text = textOf(values, parts[2])
			case len(values) > 0:
				text = values[0].text
			}
			text = clip(text, capacity)
			capacity -= len(text)
			return text
		})
	}
	return annotations
}

// clip shortens a text to so many bytes, and marks the cut if there is room for that.
func clip(text string, bytes int) string {
	const mark = "…"
	switch {
	case len(text) <= bytes:
		return text
	case bytes < len(mark):
		return ""
	}
	return strings.ToValidUTF8(text[:bytes-len(mark)], "") + mark
}
