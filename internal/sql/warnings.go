package sql

import "fmt"

// Warnings is the set of places in a plan where a value was of the wrong type,
// or out of range, and counted as NULL. Sets are merged with |. A set raised by
// the scan part means the same to every plan with the same Fingerprint.
type Warnings uint64

// TooLarge is raised when a function would have built a string past its limit,
// or matched patterns for too long. The NULL that it gave instead is not an
// answer: fail the query as too large.
const TooLarge Warnings = 1 << 63

// maxSites is the number of bits left for places. Any further places share the last.
const maxSites = 63

// site is an expression or an aggregate that can raise a warning.
type site interface{ String() string }

// Explain returns a sentence for each warning in w.
func (p *Plan) Explain(w Warnings) []string {
	var sentences []string
	for i, s := range p.sites {
		if w&(1<<i) == 0 {
			continue
		}
		where := abbreviate(s.String())
		if i == maxSites-1 {
			where = "this query"
		}
		sentences = append(sentences, fmt.Sprintf("values of the wrong type or out of range counted as NULL in %s", where))
	}
	return sentences
}

// abbreviate shortens SQL for a message.
func abbreviate(s string) string {
	const most = 120
	for i := range s {
		if i >= most {
			return s[:i] + "…"
		}
	}
	return s
}
