package automaton

import (
	"regexp/syntax"
	"unicode/utf8"
)

// maxTail is the most characters that a match may have for tailBytes to count them.
const maxTail = 1 << 12

// tailBytes returns how many of a text's last bytes decide whether the pattern matches, or 0 if it may need them all.
// A match that must end with the text, and has at most n characters, lies within the last n.
// One more character is kept for ^ and \b to look at, so a character that the cut breaks has no part in the result.
func tailBytes(pattern *syntax.Regexp) int {
	if n := longestMatch(pattern); n <= maxTail && endsWithText(pattern) {
		return (n + 1) * utf8.UTFMax
	}
	return 0
}

// endsWithText reports whether every match is sure to end where the text does.
func endsWithText(re *syntax.Regexp) bool {
	if re.Op == syntax.OpConcat && len(re.Sub) > 0 || re.Op == syntax.OpCapture {
		return endsWithText(re.Sub[len(re.Sub)-1])
	}
	return re.Op == syntax.OpEndText
}

// longestMatch returns the most characters that a match can have, or more than maxTail.
func longestMatch(re *syntax.Regexp) (n int) {
	const many = maxTail + 1
	switch re.Op {
	case syntax.OpEmptyMatch, syntax.OpBeginLine, syntax.OpEndLine, syntax.OpBeginText, syntax.OpEndText, syntax.OpWordBoundary, syntax.OpNoWordBoundary:
		return 0
	case syntax.OpLiteral:
		return min(len(re.Rune), many)
	case syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return 1
	case syntax.OpRepeat:
		if re.Max >= 0 {
			return min(re.Max*longestMatch(re.Sub[0]), many)
		}
	case syntax.OpAlternate:
		for _, sub := range re.Sub {
			n = max(n, longestMatch(sub))
		}
		return n
	case syntax.OpCapture, syntax.OpQuest, syntax.OpConcat:
		for _, sub := range re.Sub {
			n = min(n+longestMatch(sub), many)
		}
		return n
	}
	return many
}
