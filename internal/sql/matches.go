package sql

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// matcher finds where a regular expression matches, by PostgreSQL's rules. The
// syntax is RE2's, but the two also choose differently among possible matches:
// RE2 takes the first alternative that works, and PostgreSQL the longest match.
type matcher struct {
	*regexp.Regexp
	tree  *syntax.Regexp // nil in DialectOriginal, which keeps RE2's rules
	steps int
	// mayDiffer says that PostgreSQL might choose another match, or other groups.
	mayDiffer bool
	// readsAhead says that a search may read far past the match that it finds.
	readsAhead bool
	// setsAllGroups keeps the meaning of deletes, for which all the groups of some empty matches are empty strings.
	setsAllGroups bool
}

func (b *builder) compileMatcher(flags, pattern string) (*matcher, error) {
	prefix := b.regexpPrefix(flags)
	re, steps, err := compileRegexp(prefix, pattern)
	if err != nil {
		return nil, err
	}
	m := &matcher{Regexp: re, steps: steps, setsAllGroups: b.inDelete}
	if steps*re.NumSubexp() > maxGroupSteps && !b.isStoredDelete() {
		return nil, errTooManyGroups
	}
	if !b.inDelete { // whose steps decide which events it matches, and are few
		m.steps *= 1 + re.NumSubexp()/groupsPerStep
	}
	if b.original {
		return m, nil
	}
	m.tree, _, err = parseRegexp(prefix, pattern)
	if err != nil {
		return nil, err
	}
	const shortPatternSteps = 64
	m.readsAhead = steps > shortPatternSteps || readsAhead(m.tree)
	if contains(m.tree, isLazy) {
		// In PostgreSQL the first quantifier decides whether the whole match is long or short.
		m.mayDiffer = contains(m.tree, isGreedy)
		return m, nil
	}
	re.Longest()
	m.mayDiffer = re.NumSubexp() > 0 && contains(m.tree, prefersShorter)
	return m, nil
}

var groupReference = regexp.MustCompile(`\\[1-9]`)

// withMatcher calls a function whose second argument is a constant regular
// expression, and whose result depends on where that matches.
func (b *builder) withMatcher(name string, f function, flags string, apply func(m *matcher, s string, third value.Value) value.Value, args ...*Expr) *Expr {
	if args[1].isText() {
		b.chargeClasses(args[1])
		m, err := b.compileMatcher(flags, args[1].Value.Str())
		if err == nil {
			usesGroups := len(args) < 3 || !args[2].isText() || groupReference.MatchString(args[2].Value.Str())
			args = slices.Clone(args)
			all := strings.Contains(flags, "g") || strings.Contains(name, "replace_") // which is told which match to replace
			args[0] = b.beforeMatching(args[0], m, usesGroups, all)
		}
	}
	return b.withPattern(name, f, func(pattern string) (compiledPattern, error) {
		m, err := b.compileMatcher(flags, pattern)
		if err != nil {
			return compiledPattern{}, err
		}
		return byRegexp(m.steps, func(s, _, third value.Value) value.Value { return apply(m, s.Str(), third) }), nil
	}, args...)
}

func contains(re *syntax.Regexp, test func(*syntax.Regexp) bool) bool {
	return test(re) || slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return contains(sub, test) })
}

// readsAhead reports whether re repeats anything without a bound, other than one last character.
func readsAhead(re *syntax.Regexp) bool {
	hasNoBound := func(re *syntax.Regexp) bool { return contains(re, isUnbounded) }
	switch {
	case re.Op == syntax.OpCapture, re.Op == syntax.OpConcat && len(re.Sub) > 0:
		last := len(re.Sub) - 1
		return slices.ContainsFunc(re.Sub[:last], hasNoBound) || readsAhead(re.Sub[last])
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

func isLazy(re *syntax.Regexp) bool { return isQuantifier(re) && re.Flags&syntax.NonGreedy != 0 }

func isGreedy(re *syntax.Regexp) bool {
	return isQuantifier(re) && !isLazy(re) || re.Op == syntax.OpAlternate
}

// prefersShorter finds alternatives such as a|ab, which the parser has turned into a(?:|b).
func prefersShorter(re *syntax.Regexp) bool {
	return re.Op == syntax.OpAlternate && re.Sub[0].Op == syntax.OpEmptyMatch
}

var otherMatch = &caveat{
	name:    "any_match",
	applies: func(v, _ value.Value) bool { return v.Kind() == value.KindString },
	sentence: "a pattern applied to %s mixes greedy and lazy parts, or has an alternative that begins another. " +
		"RE2 and PostgreSQL may choose different matches: use one kind of quantifier, and put the longer alternative first",
}

// find returns the first match or all, each as FindStringSubmatchIndex does. It
// fails if there are too many to hold, or to find in under a second.
func (m *matcher) find(s string, all bool) (found [][]int, ok bool) {
	if !all {
		return m.FindAllStringSubmatchIndex(s, 1), true
	}
	most := 1 + maxReplacements/(m.NumSubexp()+1)
	// Finding each match may read all the rest of s.
	if m.tree == nil {
		most = min(most, 1+maxPatternWork/(m.steps*len(s)+1))
	} else if m.readsAhead {
		most = min(most, 1+maxUnbrokenPatternWork/(m.steps*len(s)+1))
	}
	found = m.FindAllStringSubmatchIndex(s, most)
	if len(found) == most {
		return nil, false
	}
	if m.tree == nil {
		return found, true
	}
	return m.withAdjacentEmpty(s, found), true
}

// withAdjacentEmpty adds the empty matches that directly follow another match,
// which RE2 skips. So .* matches 'abc' twice, the second time at its end.
func (m *matcher) withAdjacentEmpty(s string, found [][]int) [][]int {
	complete := make([][]int, 0, len(found))
	for i, match := range found {
		complete = append(complete, match)
		end := match[1]
		if end == match[0] || i+1 < len(found) && found[i+1][0] == end || !matchesEmpty(m.tree, contextAt(s, end)) {
			continue
		}
		empty := slices.Repeat([]int{end}, len(match))
		if !m.setsAllGroups && m.NumSubexp() > 0 {
			empty = slices.Repeat([]int{-1}, len(match))
			empty[0], empty[1] = end, end
			setEmptyGroups(empty, m.tree, contextAt(s, end))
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
		if !matchesEmpty(sub, context) {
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

func matchesEmpty(re *syntax.Regexp, context syntax.EmptyOp) bool {
	switch re.Op {
	case syntax.OpEmptyMatch, syntax.OpStar, syntax.OpQuest:
		return true
	case syntax.OpRepeat:
		return re.Min == 0 || matchesEmpty(re.Sub[0], context)
	case syntax.OpPlus, syntax.OpCapture, syntax.OpConcat:
		return !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !matchesEmpty(sub, context) })
	case syntax.OpAlternate:
		return slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return matchesEmpty(sub, context) })
	}
	return context&anchors[re.Op] != 0
}
