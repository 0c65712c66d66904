package functions

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// Matcher finds where a regular expression matches, by PostgreSQL's rules. The
// syntax is RE2's, but the two also choose differently among possible matches:
// RE2 takes the first alternative that works, and PostgreSQL the longest match.
type Matcher struct {
	*regexp.Regexp
	Tree  *syntax.Regexp // nil in DialectOriginal, which keeps RE2's rules
	Steps int
	// MayDiffer says that PostgreSQL might choose another match, or other groups.
	MayDiffer bool
	// ReadsAhead says that a search may read far past the match that it finds.
	ReadsAhead bool
	// SetsAllGroups keeps the meaning of deletes, for which all the groups of some empty matches are empty strings.
	SetsAllGroups bool
}

var GroupReference = regexp.MustCompile(`\\[1-9]`)

func Contains(re *syntax.Regexp, test func(*syntax.Regexp) bool) bool {
	return test(re) || slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return Contains(sub, test) })
}

// ReadsAhead reports whether re repeats anything without a bound, other than one last character.
func ReadsAhead(re *syntax.Regexp) bool {
	hasNoBound := func(re *syntax.Regexp) bool { return Contains(re, isUnbounded) }
	switch {
	case re.Op == syntax.OpCapture, re.Op == syntax.OpConcat && len(re.Sub) > 0:
		last := len(re.Sub) - 1
		return slices.ContainsFunc(re.Sub[:last], hasNoBound) || ReadsAhead(re.Sub[last])
	case isUnbounded(re):
		return len(re.Sub[0].Sub) > 0
	}
	return hasNoBound(re)
}

func isUnbounded(re *syntax.Regexp) bool {
	return re.Op == syntax.OpStar || re.Op == syntax.OpPlus || re.Op == syntax.OpRepeat && re.Max < 0
}

func isQuantifier(re *syntax.Regexp) bool {
	return re.Op == syntax.OpStar || re.Op == syntax.OpPlus || re.Op == syntax.OpQuest || re.Op == syntax.OpRepeat && re.Min != re.Max
}

func IsLazy(re *syntax.Regexp) bool { return isQuantifier(re) && re.Flags&syntax.NonGreedy != 0 }

func IsGreedy(re *syntax.Regexp) bool {
	return isQuantifier(re) && !IsLazy(re) || re.Op == syntax.OpAlternate
}

// PrefersShorter finds alternatives such as a|ab, which the parser has turned into a(?:|b).
func PrefersShorter(re *syntax.Regexp) bool {
	return re.Op == syntax.OpAlternate && re.Sub[0].Op == syntax.OpEmptyMatch
}

var OtherMatch = &sql.Caveat{
	Name:    "any_match",
	Applies: func(v, _ value.Value) bool { return v.Kind() == value.KindString },
	Sentence: "a pattern applied to %s mixes greedy and lazy parts, or has an alternative that begins another. " +
		"RE2 and PostgreSQL may choose different matches: use one kind of quantifier, and put the longer alternative first",
}

// Find returns the first match or all, each as FindStringSubmatchIndex does. It
// fails if there are too many to hold, or to find in under a second.
func (m *Matcher) Find(s string, all bool) (found [][]int, ok bool) {
	if !all {
		return m.FindAllStringSubmatchIndex(s, 1), true
	}
	most := 1 + maxReplacements/(m.NumSubexp()+1)
	// Finding each match may read all the rest of s.
	if m.Tree == nil {
		most = min(most, 1+sql.MaxPatternWork/(m.Steps*len(s)+1))
	} else if m.ReadsAhead {
		most = min(most, 1+sql.MaxUnbrokenPatternWork/(m.Steps*len(s)+1))
	}
	found = m.FindAllStringSubmatchIndex(s, most)
	if len(found) == most {
		return nil, false
	}
	if m.Tree == nil {
		return found, true
	}
	return m.withAdjacentEmpty(s, found), true
}

// withAdjacentEmpty adds the empty matches that directly follow another match,
// which RE2 skips. So .* matches 'abc' twice, the second time at its end.
func (m *Matcher) withAdjacentEmpty(s string, found [][]int) [][]int {
	complete := make([][]int, 0, len(found))
	for i, match := range found {
		complete = append(complete, match)
		end := match[1]
		if end == match[0] || i+1 < len(found) && found[i+1][0] == end || !MatchesEmpty(m.Tree, contextAt(s, end)) {
			continue
		}
		empty := slices.Repeat([]int{end}, len(match))
		if !m.SetsAllGroups && m.NumSubexp() > 0 {
			empty = slices.Repeat([]int{-1}, len(match))
			empty[0], empty[1] = end, end
			setEmptyGroups(empty, m.Tree, contextAt(s, end))
		}
		complete = append(complete, empty)
	}
	return complete
}

// setEmptyGroups fills in the groups that take part when re matches the empty string.
func setEmptyGroups(match []int, re *syntax.Regexp, context syntax.EmptyOp) {
	if re.Op == syntax.OpCapture {
		match[2*re.Cap], match[2*re.Cap+1] = match[0], match[0]
	}
	for _, sub := range re.Sub {
		if !MatchesEmpty(sub, context) {
			continue
		}
		setEmptyGroups(match, sub, context)
		if re.Op == syntax.OpAlternate {
			return
		}
	}
}

// contextAt says which of ^, $ and \b hold at an offset above zero.
func contextAt(s string, offset int) syntax.EmptyOp {
	before, _ := utf8.DecodeLastRuneInString(s[:offset])
	after := rune(-1)
	if offset < len(s) {
		after, _ = utf8.DecodeRuneInString(s[offset:])
	}
	return syntax.EmptyOpContext(before, after)
}

var anchors = map[syntax.Op]syntax.EmptyOp{
	syntax.OpBeginLine: syntax.EmptyBeginLine, syntax.OpEndLine: syntax.EmptyEndLine,
	syntax.OpBeginText: syntax.EmptyBeginText, syntax.OpEndText: syntax.EmptyEndText,
	syntax.OpWordBoundary: syntax.EmptyWordBoundary, syntax.OpNoWordBoundary: syntax.EmptyNoWordBoundary,
}

func MatchesEmpty(re *syntax.Regexp, context syntax.EmptyOp) bool {
	switch re.Op {
	case syntax.OpEmptyMatch, syntax.OpStar, syntax.OpQuest:
		return true
	case syntax.OpRepeat:
		return re.Min == 0 || MatchesEmpty(re.Sub[0], context)
	case syntax.OpPlus, syntax.OpCapture, syntax.OpConcat:
		return !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !MatchesEmpty(sub, context) })
	case syntax.OpAlternate:
		return slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return MatchesEmpty(sub, context) })
	}
	return context&anchors[re.Op] != 0
}

var StringArray = sql.Declared{Kind: sql.Array, ElementType: tString}

func BytesInGroups(found [][]int) (bytes int) {
	for _, match := range found {
		for i := 2; i < len(match); i += 2 {
			bytes += match[i+1] - match[i]
		}
	}
	return bytes
}

// GroupsOf returns the array of a match's groups, or without any, of the whole match.
func GroupsOf(s string, match []int) string {
	if len(match) > 2 {
		match = match[2:]
	}
	var groups []string
	for ; len(match) > 0; match = match[2:] {
		group := "null"
		if match[0] >= 0 {
			group = jsontext.Quote(s[match[0]:match[1]])
		}
		groups = append(groups, group)
	}
	return jsontext.ArrayOf(groups)
}

// SplitAtMatches ignores an empty match at either end, or just after another match.
func SplitAtMatches(s string, found [][]int) value.Value {
	var parts []string
	done := 0
	for _, match := range found {
		if match[0] < len(s) && match[1] > done {
			parts, done = append(parts, jsontext.Quote(s[done:match[0]])), match[1]
		}
	}
	return value.String(jsontext.ArrayOf(append(parts, jsontext.Quote(s[done:]))))
}

func LooksBehind(re *syntax.Regexp) bool {
	return anchors[re.Op]&^(syntax.EmptyEndLine|syntax.EmptyEndText) != 0
}
