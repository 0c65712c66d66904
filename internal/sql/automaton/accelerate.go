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

// Accelerate returns a test that agrees with match, which applies a pattern of so many steps. It looks for the
// pattern's literals first, and goes over to a DFA once there has been text enough to pay for it. It is safe for concurrent use.
// The sieve has the best of those literals.
func Accelerate(pattern *syntax.Regexp, steps int, match func(string) bool) (test func(string) bool, sieve substring.Sieve) {
	choices := choicesOf(pattern)
	if len(choices) > 0 {
		sieve = substring.Sieve{Literals: choices[0], Folds: true}
	}
	if steps > maxDFASteps {
		return func(text string) bool { return !rulesOut(choices, text) && match(text) }, sieve
	}
	var built atomic.Pointer[dfa]
	var bytesLeft atomic.Int64
	bytesLeft.Store(bytesBeforeDFA)
	return func(text string) bool {
		if rulesOut(choices, text) {
			return false
		}
		if d := built.Load(); d != nil {
			return d.match(text)
		}
		if bytes := int64(len(text)) + 1; bytesLeft.Load() > 0 {
			if left := bytesLeft.Add(-bytes); left <= 0 && left+bytes > 0 {
				if nfa := Compile(pattern); nfa != nil {
					built.Store(determinize(nfa, entriesPerStep*steps))
				}
			}
		}
		return match(text)
	}, sieve
}
