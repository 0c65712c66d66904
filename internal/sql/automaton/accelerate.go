package automaton

import (
	"regexp/syntax"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/base/substring"
)

const (
	// A DFA takes about as long to build as Go's regexp takes over so many bytes.
	bytesBeforeDFA = 8 << 10
	// A pattern of up to maxDFASteps gets one, unless it would have over entriesPerStep for each of those.
	maxDFASteps, entriesPerStep = 512, 128
)

// A Matcher applies a pattern, and agrees with the slower ways that it is given. It looks for the pattern's literals
// first, and goes over to a DFA once there has been text enough to pay for it. It is safe for concurrent use.
type Matcher struct {
	pattern   *syntax.Regexp
	steps     int
	choices   []choice
	tail      int // see tailBytes
	built     atomic.Pointer[dfa]
	bytesLeft atomic.Int64 // before the DFA is built
}

// NewMatcher returns the matcher of a pattern of so many steps.
func NewMatcher(pattern *syntax.Regexp, steps int) *Matcher {
	m := &Matcher{pattern: pattern, steps: steps, choices: choicesOf(pattern), tail: tailBytes(pattern)}
	if steps <= maxDFASteps {
		m.bytesLeft.Store(bytesBeforeDFA)
	}
	return m
}

// Sieve has the best of the pattern's literals.
func (m *Matcher) Sieve() substring.Sieve {
	if len(m.choices) == 0 {
		return substring.Sieve{}
	}
	return substring.Sieve{Literals: m.choices[0], Folds: true}
}

// Match reports whether the pattern matches anywhere in text. While there is no DFA, slow decides that.
func (m *Matcher) Match(text string, slow func(string) bool) bool {
	text = m.tailOf(text)
	if rulesOut(m.choices, text) {
		return false
	}
	if d := m.dfaFor(text); d != nil {
		return d.match(text)
	}
	return slow(text)
}

// MatchWhile is Match for a long text. The DFA calls proceed as NFA.MatchWhile does.
func (m *Matcher) MatchWhile(text string, proceed func(bytes int) bool, slow func(string) bool) bool {
	text = m.tailOf(text)
	if d := m.dfaFor(text); d != nil {
		return d.matchWhile(text, proceed)
	}
	return slow(text)
}

// tailOf returns the part of a text that decides the match.
func (m *Matcher) tailOf(text string) string {
	if m.tail > 0 && len(text) > m.tail {
		return text[len(text)-m.tail:]
	}
	return text
}

// dfaFor counts a text toward the building of the DFA, and returns the DFA if there is one.
func (m *Matcher) dfaFor(text string) *dfa {
	if bytes := int64(len(text)) + 1; m.bytesLeft.Load() > 0 {
		if left := m.bytesLeft.Add(-bytes); left <= 0 && left+bytes > 0 {
			if nfa := Compile(m.pattern); nfa != nil {
				m.built.Store(determinize(nfa, entriesPerStep*m.steps))
			}
		}
	}
	return m.built.Load()
}
