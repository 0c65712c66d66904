package functions

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/base/substring"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/words"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/automaton"
)

// Limits on one pattern. Matching takes time in proportion to its steps times
// the length of the text.
const (
	MaxPatternBytes    = 16 << 10
	MaxPatternSteps    = 20_000
	CompileWorkPerStep = 1000
	BytesPerStep       = 128 // what a step is taken to cost in memory
)

var ErrPatternTooLarge = errors.New("it is too large")

// CompiledPattern is a pattern that is ready to apply.
type CompiledPattern struct {
	Eval sql.EvalFunc                      // whose second argument is the pattern
	Long func(s string, m *sql.Meter) bool // as function.MatchLong
	// Match is eval, for a pattern that only tests its text.
	Match func(s string) bool
	Sieve substring.Sieve
	// Steps measures its size, and work what each byte of text may take, in steps of Go's regexp.
	Steps, Work int
	// Cost is the work in the units of a delete's cost, or 0 if a delete may always use it.
	Cost int
}

type PatternCompiler func(pattern string) (CompiledPattern, error)

// ByRegexp describes a pattern of so many steps that Go's regexp applies.
func ByRegexp(steps int, eval sql.EvalFunc) CompiledPattern {
	return CompiledPattern{Eval: eval, Steps: steps, Work: steps, Cost: steps * sql.RegexpStepCost}
}

// PostgresAnchors are PostgreSQL's own ways to write the ends of a word or of a string.
var PostgresAnchors = regexp.MustCompile(`\\[mMyYZ]|\[:[<>]:\]`)

// ParseRegexp also returns the pattern's steps.
func ParseRegexp(prefix, pattern string) (*syntax.Regexp, int, error) {
	// The flag for the dot does not count, so that the limit is the same in every dialect.
	if len(strings.TrimPrefix(prefix, "(?s)"))+len(pattern) > MaxPatternBytes {
		return nil, 0, ErrPatternTooLarge
	}
	tree, err := syntax.Parse(prefix+pattern, syntax.Perl)
	if err != nil {
		return nil, 0, err
	}
	steps := CountSteps(tree)
	if steps > MaxPatternSteps {
		return nil, 0, ErrPatternTooLarge
	}
	return tree, steps, nil
}

func CompileRegexp(prefix, pattern string) (*regexp.Regexp, int, error) {
	_, steps, err := ParseRegexp(prefix, pattern)
	if err != nil {
		return nil, 0, err
	}
	re, err := regexp.Compile(prefix + pattern)
	return re, steps, err
}

// CountSteps estimates the size of the program that re compiles to.
func CountSteps(re *syntax.Regexp) int {
	steps := 1 + len(re.Rune)/32
	if re.Op == syntax.OpLiteral {
		steps = len(re.Rune)
	}
	for _, sub := range re.Sub {
		steps += CountSteps(sub)
	}
	if re.Op == syntax.OpRepeat {
		steps *= max(1, re.Min, re.Max)
	}
	return min(steps, MaxPatternSteps+1)
}

// FewSteps is the size up to which a query leaves a pattern to Go's regexp, which
// is quicker to compile and skips ahead to a literal prefix.
const FewSteps = 64

// MatchedBy makes the function that applies a test to its first argument.
func MatchedBy(match func(string) bool) sql.EvalFunc {
	return func(s, _, _ value.Value) value.Value { return value.Bool(match(s.Str())) }
}

// maxReplacements bounds the matches that regexp_replace holds at once, times their groups.
const maxReplacements = 1 << 18

// ReplaceMatches replaces the nth match, or if that is 0, all. In with, \1 to \9 are groups and \& is the match.
func ReplaceMatches(m *Matcher, s, with string, nth int) value.Value {
	found, ok := m.Find(s, nth != 1)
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

// FoldCase folds as Unicode does, which keeps the dotless ı apart from i though its upper case is I.
func FoldCase(r rune) rune {
	if r == 'ı' {
		return r
	}
	return FoldThroughUpper(r)
}

// FoldThroughUpper goes through upper case so that σ and ς, say, end up alike.
func FoldThroughUpper(r rune) rune {
	return unicode.ToLower(unicode.ToUpper(r))
}

// CompileLike takes a nil fold if case matters.
func CompileLike(pattern, escape string, fold func(rune) rune) (match func(string) bool, sieve substring.Sieve, err error) {
	if len(pattern) > MaxPatternBytes {
		return nil, sieve, ErrPatternTooLarge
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
		return nil, sieve, errors.New("it ends with the escape character")
	}
	parts = append(parts, part.String())
	sieve = substring.SieveFor(string(characters), fold != nil) // Wildcards are not ASCII.
	exact := func(s string) bool { return matchParts(s, parts, substring.Index) }
	if hasAny {
		exact = automaton.NewWildcard(characters).Match
	}
	if fold == nil {
		return exact, sieve, nil
	}
	plain := !hasAny && substring.IsASCII(pattern)
	return func(s string) bool {
		if plain && !substring.MayFoldToASCII(s) {
			return matchParts(s, parts, substring.IndexFold)
		}
		return exact(strings.Map(fold, s))
	}, sieve, nil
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

var (
	ErrTooManyGroups = errors.New("it has too many groups for its size: write (?:...) for those that are not used")
	ErrLargeClasses  = errors.New("it has too many large classes of characters")
)

var AnyFieldMatches = &sql.Function{Params: takes(tAny, tString), Result: tBool, AcceptsNull: true,
	Eval: func(matches, _, _ value.Value) value.Value { return value.Bool(matches.Bool()) }}

func TextMatches(term words.Term) *sql.Function {
	match, sieve := term.Matcher().Match, substring.SieveFor(strings.TrimSuffix(string(term), "*"), false)
	return &sql.Function{Params: takes(tAny, tString), Result: tBool, Match: match, Sieve: sieve, Eval: func(text, _, _ value.Value) value.Value {
		return value.Bool(text.Kind() == value.KindString && match(text.Str()))
	}}
}
