package sql

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/base/substring"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/automaton"
)

// Limits on one pattern. Matching takes time in proportion to its steps times
// the length of the text.
const (
	maxPatternBytes    = 16 << 10
	maxPatternSteps    = 20_000
	compileWorkPerStep = 1000
	bytesPerStep       = 128 // what a step is taken to cost in memory
)

// maxPatternWork bounds a text's length times the steps of all of a query's
// patterns. It comes to a few seconds at worst.
const maxPatternWork = 1 << 28

const (
	// maxUnbrokenPatternWork is that bound for one match in a query that can't stop halfway.
	maxUnbrokenPatternWork = 1 << 26
	// longMatchWork is the meter's work from which a match that can stop halfway is made to.
	longMatchWork = 1 << 25
	// compileSteps is what compiling a pattern is taken to cost.
	compileSteps = 1 << 12
)

var errPatternTooLarge = errors.New("it is too large")

// compiledPattern is a pattern that is ready to apply.
type compiledPattern struct {
	eval evalFunc                      // whose second argument is the pattern
	long func(s string, m *Meter) bool // as function.matchLong
	// match is eval, for a pattern that only tests its text.
	match func(s string) bool
	// steps measures its size, and work what each byte of text may take, in steps of Go's regexp.
	steps, work int
	// cost is the work in the units of a delete's cost, or 0 if a delete may always use it.
	cost int
}

type patternCompiler func(pattern string) (compiledPattern, error)

// byRegexp describes a pattern of so many steps that Go's regexp applies.
func byRegexp(steps int, eval evalFunc) compiledPattern {
	return compiledPattern{eval: eval, steps: steps, work: steps, cost: steps * regexpStepCost}
}

// withPattern calls a function whose second argument is a pattern. A constant
// one is compiled once; any other for each row.
func (b *builder) withPattern(name string, f function, compile patternCompiler, args ...*Expr) *Expr {
	isRegexp := name != "like" && name != "ilike"
	if pattern := args[1]; pattern.isText() {
		if isRegexp {
			b.chargeClasses(pattern)
		}
		compiled, err := compile(pattern.Value.Str())
		if err != nil {
			b.failPattern(pattern, err)
		}
		b.spend(compiled.steps * bytesPerStep)
		if b.patternSteps == nil {
			b.patternSteps = new(int)
		}
		*b.patternSteps += compiled.work
		f.eval, f.patternCost = compiled.eval, compiled.cost
		f.patternWork, f.matchLong, f.match = compiled.work, compiled.long, compiled.match
		b.work(compiled.steps * compileWorkPerStep)
		// A constant is matched while planning, before any cost has been checked.
		if compiled.work > 0 && (!b.inExactDelete() || args[0].isConst()) {
			f.patternSteps = b.patternSteps
		}
		return b.call(name, &f, args...)
	}
	if f.onNull != outOfRange && !args[1].isNull() {
		// A NULL from these could not be told from a bad pattern.
		b.fail("%s needs a constant pattern", name)
	}
	f.compilesEachRow = true
	mostWork := maxUnbrokenPatternWork
	if b.inDelete {
		mostWork = maxPatternWork
	}
	f.parsesClasses = isRegexp && !b.inDelete
	f.evalChecked = func(s, pattern, c value.Value) (value.Value, problem) {
		compiled, err := compile(pattern.Str())
		switch {
		case errors.Is(err, errPatternTooLarge) || err == nil && compiled.work*len(s.Str()) > mostWork:
			return value.Null, pastLimit
		case err != nil:
			return value.Null, unsuitableValue
		}
		return compiled.eval(s, pattern, c), noProblem
	}
	return b.call(name, &f, args...)
}

// postgresAnchors are PostgreSQL's own ways to write the ends of a word or of a string.
var postgresAnchors = regexp.MustCompile(`\\[mMyYZ]|\[:[<>]:\]`)

func (b *builder) failPattern(pattern *Expr, err error) {
	advice := ""
	if postgresAnchors.MatchString(err.Error()) {
		advice = `; patterns have RE2's syntax, where \b is the edge of a word and \z the end of the string`
	}
	b.fail("bad pattern %s: %s%s", abbreviate(pattern.String()), abbreviate(err.Error()), advice)
}

// regexpPrefix returns what goes before a pattern to give it the flags, and the
// dialect's meaning of a dot.
func (b *builder) regexpPrefix(flags string) string {
	prefix := "(?s)"
	if b.original {
		prefix = ""
	}
	if strings.Contains(flags, "i") {
		prefix += "(?i)"
	}
	if strings.Contains(flags, "n") {
		prefix += "(?m-s)"
	}
	return prefix
}

// parseRegexp also returns the pattern's steps.
func parseRegexp(prefix, pattern string) (*syntax.Regexp, int, error) {
	// The flag for the dot does not count, so that the limit is the same in every dialect.
	if len(strings.TrimPrefix(prefix, "(?s)"))+len(pattern) > maxPatternBytes {
		return nil, 0, errPatternTooLarge
	}
	tree, err := syntax.Parse(prefix+pattern, syntax.Perl)
	if err != nil {
		return nil, 0, err
	}
	steps := countSteps(tree)
	if steps > maxPatternSteps {
		return nil, 0, errPatternTooLarge
	}
	return tree, steps, nil
}

func compileRegexp(prefix, pattern string) (*regexp.Regexp, int, error) {
	_, steps, err := parseRegexp(prefix, pattern)
	if err != nil {
		return nil, 0, err
	}
	re, err := regexp.Compile(prefix + pattern)
	return re, steps, err
}

// countSteps estimates the size of the program that re compiles to.
func countSteps(re *syntax.Regexp) int {
	steps := 1 + len(re.Rune)/32
	if re.Op == syntax.OpLiteral {
		steps = len(re.Rune)
	}
	for _, sub := range re.Sub {
		steps += countSteps(sub)
	}
	if re.Op == syntax.OpRepeat {
		steps *= max(1, re.Min, re.Max)
	}
	return min(steps, maxPatternSteps+1)
}

// fewSteps is the size up to which a query leaves a pattern to Go's regexp, which
// is quicker to compile and skips ahead to a literal prefix.
const fewSteps = 64

// matches is ~, or with the flags "i", ~*.
func (b *builder) matches(s, pattern *Expr, flags string) *Expr {
	constant := pattern.isText()
	prefix, mayUseNFA, exact := b.regexpPrefix(flags), !b.original && constant, b.inExactDelete()
	return b.withPattern("regexp_"+flags+"like", function{params: twoStrings, result: tBool}, func(pattern string) (compiledPattern, error) {
		tree, steps, err := parseRegexp(prefix, pattern)
		if err != nil {
			return compiledPattern{}, err
		}
		re, err := regexp.Compile(prefix + pattern)
		if err != nil {
			return compiledPattern{}, err
		}
		quicker := func(match func(string) bool) func(string) bool {
			if !constant {
				return match // It meets only one text.
			}
			return automaton.Accelerate(tree, steps, match)
		}
		var nfa *automaton.NFA
		if mayUseNFA && (exact || steps > fewSteps) {
			nfa = automaton.Compile(tree)
		}
		if nfa == nil || nfa.Cost() > steps*regexpStepCost {
			match := quicker(re.MatchString)
			compiled := byRegexp(steps, matchedBy(match))
			compiled.match = match
			compiled.long = func(s string, m *Meter) bool { return re.MatchReader(m.runes(s, compiled.cost)) }
			return compiled, nil
		}
		match := quicker(nfa.Match)
		long := func(s string, m *Meter) bool {
			return nfa.MatchWhile(s, func(bytes int) bool { return m.Spend(bytes * nfa.Cost()) })
		}
		return compiledPattern{eval: matchedBy(match), match: match, long: long, steps: steps, work: nfa.Cost()/regexpStepCost + 1, cost: nfa.Cost()}, nil
	}, s, pattern)
}

// matchedBy makes the function that applies a test to its first argument.
func matchedBy(match func(string) bool) evalFunc {
	return func(s, _, _ value.Value) value.Value { return value.Bool(match(s.Str())) }
}

// regexpFlags returns those of the allowed flags that the optional argument at index i holds.
func (b *builder) regexpFlags(args []*Expr, i int, allowed string) (flags string) {
	if i >= len(args) {
		return ""
	}
	given := args[i].Value.Str()
	if !args[i].isText() || strings.Trim(given, allowed+"csnm") != "" {
		b.fail("the flags of this function must be a constant made of the letters %q", allowed+"csnm")
	}
	// n, or m, has ^ and $ match at each line, and keeps . from matching a newline.
	if strings.LastIndexAny(given, "nm") > strings.LastIndexByte(given, 's') {
		if !args[1].isText() || strings.Contains(args[1].Value.Str(), "[^") {
			b.fail("the flags n and m need a constant pattern without [^, which here would still match a newline")
		}
		flags = "n"
	}
	// c and s ask for the defaults. Of c and i, the last counts.
	if strings.LastIndexByte(given, 'c') > strings.LastIndexByte(given, 'i') {
		given = strings.ReplaceAll(given, "i", "")
	}
	for _, flag := range allowed {
		if strings.ContainsRune(given, flag) {
			flags += string(flag)
		}
	}
	return flags
}

// firstMatch is substring(s FROM pattern): the first group, or without one the whole match.
func (b *builder) firstMatch(s, pattern *Expr) *Expr {
	f := function{params: twoStrings, result: tString, onNull: justNull}
	return b.withMatcher("substring", f, "", func(m *matcher, s string, _ value.Value) value.Value {
		at, group := m.FindStringSubmatchIndex(s), 2*min(m.NumSubexp(), 1)
		if at == nil || at[group] < 0 {
			return value.Null
		}
		return value.String(s[at[group]:at[group+1]])
	}, s, pattern)
}

// regexpReplaceFrom is regexp_replace(s, pattern, replacement, start, nth, flags). An nth of 0 stands for all.
func (b *builder) regexpReplaceFrom(args []*Expr) *Expr {
	flags := b.regexpFlags(args, 5, "gi")
	nth := b.optionalCount(args, 4, 1)
	before, rest := b.splitAtStart(args, 3)
	f := function{params: takes(tString, tString, tString), result: tString, onNull: tooLarge}
	replaced := b.withMatcher(fmt.Sprint("regexp_", flags, "replace_", nth), f, flags, func(m *matcher, s string, with value.Value) value.Value {
		return replaceMatches(m, s, with.Str(), nth)
	}, rest, args[1], args[2])
	return b.concatenation(before, replaced)
}

func (b *builder) regexpReplace(args []*Expr) *Expr {
	if len(args) > 4 || len(args) == 4 && args[3].Type == tNumber && !args[3].isNull() {
		return b.regexpReplaceFrom(args)
	}
	flags := b.regexpFlags(args, 3, "gi")
	nth := 1
	if strings.Contains(flags, "g") {
		nth = 0
	}
	f := function{params: takes(tString, tString, tString), result: tString, onNull: tooLarge}
	return b.withMatcher("regexp_"+flags+"replace", f, flags, func(m *matcher, s string, with value.Value) value.Value {
		return replaceMatches(m, s, with.Str(), nth)
	}, args[:3]...)
}

// maxReplacements bounds the matches that regexp_replace holds at once, times their groups.
const maxReplacements = 1 << 18

// replaceMatches replaces the nth match, or if that is 0, all. In with, \1 to \9 are groups and \& is the match.
func replaceMatches(m *matcher, s, with string, nth int) value.Value {
	found, ok := m.find(s, nth != 1)
	if nth > 1 {
		found = found[min(nth-1, len(found)):min(nth, len(found))]
	}
	if !ok || len(found)*len(with) > 16*maxBuiltBytes {
		return value.Null
	}
	var out []byte
	done := 0
	for _, at := range found {
		out, done = append(out, s[done:at[0]]...), at[1]
		for i := 0; i < len(with); i++ {
			escape := -1
			if with[i] == '\\' && i+1 < len(with) {
				escape = strings.IndexByte(`&123456789\`, with[i+1])
			}
			switch {
			case escape < 0 || escape == 10:
				out = append(out, with[i])
			case 2*escape < len(at) && at[2*escape] >= 0:
				out = append(out, s[at[2*escape]:at[2*escape+1]]...)
			}
			if escape >= 0 {
				i++
			}
			if !fits(len(out), s) {
				return value.Null
			}
		}
	}
	return value.String(string(out) + s[done:])
}

// like is LIKE, or with fold ILIKE. escape is one character, or none.
func (b *builder) like(s, pattern *Expr, escape string, fold bool) *Expr {
	name := "like"
	if fold {
		name = "ilike"
	}
	f := function{params: takes(tString, tString, tString), result: tBool}
	original := b.original
	var folding func(rune) rune
	if fold && b.earlier {
		folding = foldThroughUpper
	} else if fold {
		folding = foldCase
	}
	return b.withPattern(name, f, func(pattern string) (compiledPattern, error) {
		match, err := compileLike(pattern, escape, folding)
		compiled := compiledPattern{eval: matchedBy(match), match: match}
		// Without _, it is a search for substrings.
		if strings.Contains(pattern, "_") {
			compiled.steps, compiled.work = len(pattern), len(pattern)/(64*regexpStepCost)*2+1
		}
		if original {
			compiled.work = compiled.steps
		}
		return compiled, err
	}, s, pattern, b.constant(value.String(escape)))
}

// foldCase folds as Unicode does, which keeps the dotless ı apart from i though its upper case is I.
func foldCase(r rune) rune {
	if r == 'ı' {
		return r
	}
	return foldThroughUpper(r)
}

// foldThroughUpper goes through upper case so that σ and ς, say, end up alike.
func foldThroughUpper(r rune) rune {
	return unicode.ToLower(unicode.ToUpper(r))
}

// compileLike takes a nil fold if case matters.
func compileLike(pattern, escape string, fold func(rune) rune) (func(string) bool, error) {
	if len(pattern) > maxPatternBytes {
		return nil, errPatternTooLarge
	}
	var (
		parts           []string // the text between one % and the next
		part            strings.Builder
		characters      []rune
		escaped, hasAny bool
	)
	for _, r := range pattern {
		switch {
		case !escaped && string(r) == escape:
			escaped = true
		case !escaped && r == '%':
			parts = append(parts, part.String())
			part.Reset()
			characters = append(characters, automaton.AnyRun)
		case !escaped && r == '_':
			hasAny = true
			characters = append(characters, automaton.AnyCharacter)
		default:
			escaped = false
			if fold != nil {
				r = fold(r)
			}
			part.WriteRune(r)
			characters = append(characters, r)
		}
	}
	if escaped {
		return nil, errors.New("it ends with the escape character")
	}
	parts = append(parts, part.String())
	match := func(s string) bool { return matchParts(s, parts, substring.Index) }
	if hasAny {
		match = automaton.NewWildcard(characters).Match
	}
	if fold == nil {
		return match, nil
	}
	plain := !hasAny && substring.IsASCII(pattern)
	return func(s string) bool {
		if plain && !substring.MayFoldToASCII(s) {
			return matchParts(s, parts, substring.IndexFold)
		}
		return match(strings.Map(fold, s))
	}, nil
}

// matchParts reports whether s is the parts in order, with anything between them.
func matchParts(s string, parts []string, index func(s, sub string) int) bool {
	first, last := parts[0], parts[len(parts)-1]
	if len(parts) == 1 {
		return len(s) == len(first) && index(s, first) == 0
	}
	end := len(s) - len(last)
	if end < len(first) || first != "" && index(s[:len(first)], first) != 0 || last != "" && index(s[end:], last) != 0 {
		return false
	}
	s = s[len(first):end]
	for _, part := range parts[1 : len(parts)-1] {
		at := index(s, part)
		if at < 0 {
			return false
		}
		s = s[at+len(part):]
	}
	return true
}

// A TextTest is what a condition comes to if its first argument is a string of up to MaxBytes. It then raises no warning.
type TextTest struct {
	Match    func(string) bool
	MaxBytes int
	// WorkPerByte is what to charge a Meter.
	WorkPerByte int
}

// TextTest returns the test of a constant pattern or a term. Such a condition is NULL if its first argument is.
func (e *Expr) TextTest() (TextTest, bool) {
	if e.Op != OpCall || e.fn.match == nil {
		return TextTest{}, false
	}
	work := byteWork + e.fn.patternWork*regexpStepCost
	most := min(longArgumentBytes, longMatchWork/work)
	if steps := e.fn.patternSteps; steps != nil {
		most = min(most, maxPatternWork / *steps)
	}
	return TextTest{e.fn.match, most, work}, true
}
