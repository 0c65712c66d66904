// Package template expands a rule's labels and annotations. They are in Prometheus's template language, without its queries.
// On top of that, a name may have dots, $values has an alert's values by name, and a value that is printed as it is keeps its digits.
package template

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

// MaxQuotedBytes bounds what the templates of one message bring in, since a label may be far larger than its name.
const MaxQuotedBytes = 32 << 10

// Budget is what the templates of one message, or the labels of one row, have used between them. The zero value is ready.
type Budget struct{ quoted, work int }

// quote clips what is brought in, of a text of which some bytes are the template's own.
func (b *Budget) quote(text string, own int) string {
	text = Clip(text, own+MaxQuotedBytes-b.quoted)
	b.quoted += max(0, len(text)-own)
	return text
}

// A Pair is a label, or a value as JSON writes it.
type Pair struct{ Name, Text string }

// Data is what a template may quote.
type Data struct {
	Labels []Pair
	// Values are in the order of their columns. The first has no text if it is NULL.
	Values []Pair
	Now    time.Time
}

// TextOf returns nothing for a name that is absent.
func TextOf(pairs []Pair, name string) string {
	if i := slices.IndexFunc(pairs, func(p Pair) bool { return p.Name == name }); i >= 0 {
		return pairs[i].Text
	}
	return ""
}

// placeholder matches {{ $labels.NAME }}, {{ $values.NAME }} and {{ $value }}. NAME need not be one that Go's templates allow.
var placeholder = regexp.MustCompile(`\{\{\s*\$(?:(labels|values)\.([^{}\s|]+)|value)\s*\}\}`)

// HasActions reports whether a text is a template at all.
func HasActions(text string) bool { return strings.Contains(text, "{{") }

// HasOnlyPlaceholders reports whether Fill expands all of a text.
func HasOnlyPlaceholders(text string) bool {
	return !HasActions(placeholder.ReplaceAllString(text, " "))
}

// Fill replaces a text's placeholders, and leaves the rest as it is.
func Fill(text string, data Data, budget *Budget) string {
	return placeholder.ReplaceAllStringFunc(text, func(found string) (quoted string) {
		switch parts := placeholder.FindStringSubmatch(found); {
		case parts[1] == "labels":
			quoted = TextOf(data.Labels, parts[2])
		case parts[1] == "values":
			quoted = TextOf(data.Values, parts[2])
		case len(data.Values) > 0:
			quoted = data.Values[0].Text
		}
		return budget.quote(quoted, 0)
	})
}

// Clip shortens a text to so many bytes, and marks the cut if there is room for that.
func Clip(text string, bytes int) string {
	const mark = "…"
	switch {
	case len(text) <= bytes:
		return text
	case bytes < len(mark):
		return ""
	}
	return strings.ToValidUTF8(text[:bytes-len(mark)], "") + mark
}
