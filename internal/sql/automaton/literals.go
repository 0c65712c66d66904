package automaton

import (
	"cmp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/substring"
)

// A choice is ASCII strings in lower case, one of which every text that matches a pattern has, in some case.
type choice []string

const (
	// Looking for a string takes about a tenth as long as a DFA does. A single byte is in most texts.
	maxLiterals, minLiteralBytes = 8, 2
	maxChoices                   = 2
)

// worth is greater for a choice that is likely to rule more out for its cost.
func (c choice) worth() int {
	return 2*len(slices.MinFunc(c, func(a, b string) int { return len(a) - len(b) })) - len(c)
}

// choicesOf returns the best few of a pattern's.
func choicesOf(re *syntax.Regexp) (choices []choice) {
	switch re.Op {
	case syntax.OpLiteral:
		for run := range strings.FieldsFuncSeq(string(re.Rune), func(r rune) bool { return r >= utf8.RuneSelf }) {
			if len(run) >= minLiteralBytes {
				choices = append(choices, choice{strings.ToLower(run)})
			}
		}
	case syntax.OpRepeat:
		if re.Min > 0 {
			return choicesOf(re.Sub[0])
		}
	case syntax.OpCapture, syntax.OpPlus, syntax.OpConcat:
		for _, sub := range re.Sub {
			choices = append(choices, choicesOf(sub)...)
		}
	case syntax.OpAlternate:
		var either choice
		for _, sub := range re.Sub {
			own := choicesOf(sub)
			if len(own) == 0 || len(either)+len(own[0]) > maxLiterals {
				return nil
			}
			either = append(either, own[0]...)
		}
		return []choice{either}
	}
	slices.SortStableFunc(choices, func(a, b choice) int { return cmp.Compare(b.worth(), a.worth()) })
	return choices[:min(len(choices), maxChoices)]
}

// rulesOut reports whether the text lacks all the strings of one of the choices.
func rulesOut(choices []choice, text string) bool {
	for _, c := range choices {
		if !slices.ContainsFunc(c, func(literal string) bool { return substring.IndexFold(text, literal) >= 0 }) {
			return !substring.MayFoldToASCII(text)
		}
	}
	return false
}
