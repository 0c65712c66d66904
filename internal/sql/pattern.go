package sql

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/value"
)

// Limits on one pattern. Matching takes time in proportion to its steps times
// the length of the text.
const (
	maxPatternBytes = 16 << 10
	maxPatternSteps = 20_000
	bytesPerStep    = 128 // what a step is taken to cost in memory
)

// maxPatternWork bounds a text's length times the steps of all of a query's
// patterns, since a match can't be cancelled. It comes to a few seconds at worst.
const maxPatternWork = 1 << 28

var errPatternTooLarge = errors.New("it is too large")

// patternCompiler turns a pattern into the function that applies it, and says
// how many steps that has. The function's second argument is the pattern.
type patternCompiler func(pattern string) (eval evalFunc, steps int, err error)

// withPattern calls a function whose second argument is a pattern. A constant
// one is compiled once; any other for each row.
func (b *builder) withPattern(name string, f function, compile patternCompiler, args ...*Expr) *Expr {
	if pattern := args[1]; pattern.isText() {
		eval, steps, err := compile(pattern.Value.Str())
		if err != nil {
			b.fail("bad pattern %s: %s", abbreviate(pattern.String()), abbreviate(err.Error()))
		}
		b.spend(steps * bytesPerStep)
		if b.patternSteps == nil {
			b.patternSteps = new(int)
		}
		*b.patternSteps += steps
		if f.eval = eval; steps > 0 {
			f.patternSteps = b.patternSteps
		}
		return b.call(name, &f, args...)
	}
	if f.onNull != outOfRange && !args[1].isNull() {
		// A NULL from these could not be told from a bad pattern.
		b.fail("%s needs a constant pattern", name)
	}
	f.eval = func(s, pattern, c value.Value) value.Value {
		eval, steps, err := compile(pattern.Str())
		if err != nil || steps*len(s.Str()) > maxPatternWork {
			return value.Null
		}
		return eval(s, pattern, c)
	}
	return b.call(name, &f, args...)
}

func compileRegexp(pattern string) (*regexp.Regexp, int, error) {
	if len(pattern) > maxPatternBytes {
		return nil, 0, errPatternTooLarge
	}
	tree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, 0, err
	}
	steps := countSteps(tree)
	if steps > maxPatternSteps {
		return nil, 0, errPatternTooLarge
	}
	re, err := regexp.Compile(pattern)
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

// matches is ~, or with the flags "i", ~*.
func (b *builder) matches(s, pattern *Expr, flags string) *Expr {
	return b.withPattern("regexp_"+flags+"like", function{params: twoStrings, result: tBool}, func(pattern string) (evalFunc, int, error) {
		re, steps, err := compileRegexp(withFlags(pattern, flags))
		return func(s, _, _ value.Value) value.Value { return value.Bool(re.MatchString(s.Str())) }, steps, err
	}, s, pattern)
}

func withFlags(pattern, flags string) string {
	if strings.Contains(flags, "i") {
		return "(?i)" + pattern
	}
	return pattern
}

// regexpFlags returns those of the allowed flags that the optional argument at index i holds.
func (b *builder) regexpFlags(args []*Expr, i int, allowed string) (flags string) {
	if i >= len(args) {
		return ""
	}
	if !args[i].isText() || strings.Trim(args[i].Value.Str(), allowed) != "" {
		b.fail("the flags of this function must be a constant made of the letters %q", allowed)
	}
	for _, flag := range allowed {
		if strings.ContainsRune(args[i].Value.Str(), flag) {
			flags += string(flag)
		}
	}
	return flags
}

// firstMatch is substring(s FROM pattern): the first group, or without one the whole match.
func (b *builder) firstMatch(s, pattern *Expr) *Expr {
	return b.withPattern("substring", function{params: twoStrings, result: tString, onNull: justNull}, func(pattern string) (evalFunc, int, error) {
		re, steps, err := compileRegexp(pattern)
		return func(s, _, _ value.Value) value.Value {
			at, group := re.FindStringSubmatchIndex(s.Str()), 2*min(re.NumSubexp(), 1)
			if at == nil || at[group] < 0 {
				return value.Null
			}
			return value.String(s.Str()[at[group]:at[group+1]])
		}, steps, err
	}, s, pattern)
}

func (b *builder) regexpReplace(args []*Expr) *Expr {
	flags := b.regexpFlags(args, 3, "gi")
	all := strings.Contains(flags, "g")
	f := function{params: takes(tString, tString, tString), result: tString, onNull: tooLarge}
	return b.withPattern("regexp_"+flags+"replace", f, func(pattern string) (evalFunc, int, error) {
		re, steps, err := compileRegexp(withFlags(pattern, flags))
		return func(s, _, with value.Value) value.Value { return replaceMatches(re, steps, s.Str(), with.Str(), all) }, steps, err
	}, args[:3]...)
}

// maxReplacements bounds the matches that regexp_replace holds at once, times their groups.
const maxReplacements = 1 << 18

// replaceMatches replaces the first match or all. In with, \1 to \9 are groups and \& is the match.
func replaceMatches(re *regexp.Regexp, steps int, s, with string, all bool) value.Value {
	most := 1
	if all {
		// Finding each match may read all the rest of s.
		most += min(maxReplacements/(re.NumSubexp()+1), maxPatternWork/(steps*len(s)+1))
	}
	found := re.FindAllStringSubmatchIndex(s, most)
	if all && len(found) == most || len(found)*len(with) > 16*maxBuiltBytes {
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
	return b.withPattern(name, f, func(pattern string) (evalFunc, int, error) {
		match, err := compileLike(pattern, escape, fold)
		steps := 0 // without _, it is a search for substrings
		if strings.Contains(pattern, "_") {
			steps = len(pattern)
		}
		return func(s, _, _ value.Value) value.Value {
			if fold {
				return value.Bool(match(strings.Map(foldCase, s.Str())))
			}
			return value.Bool(match(s.Str()))
		}, steps, err
	}, s, pattern, b.constant(value.String(escape)))
}

// foldCase goes through upper case so that σ and ς, say, end up alike.
func foldCase(r rune) rune {
	return unicode.ToLower(unicode.ToUpper(r))
}

func compileLike(pattern, escape string, fold bool) (func(string) bool, error) {
	if len(pattern) > maxPatternBytes {
		return nil, errPatternTooLarge
	}
	var (
		parts            []string // the text between one % and the next
		part, expression strings.Builder
		escaped, hasAny  bool
	)
	for _, r := range pattern {
		switch {
		case !escaped && string(r) == escape:
			escaped = true
		case !escaped && r == '%':
			parts = append(parts, part.String())
			part.Reset()
			expression.WriteString(".*")
		case !escaped && r == '_':
			hasAny = true
			expression.WriteByte('.')
		default:
			if escaped = false; fold {
				r = foldCase(r)
			}
			part.WriteRune(r)
			expression.WriteString(regexp.QuoteMeta(string(r)))
		}
	}
	if escaped {
		return nil, errors.New("it ends with the escape character")
	}
	if hasAny {
		re, err := regexp.Compile(`(?s)^` + expression.String() + `$`)
		return re.MatchString, err
	}
	parts = append(parts, part.String())
	return func(s string) bool { return matchParts(s, parts) }, nil
}

// matchParts reports whether s is the parts in order, with anything between them.
func matchParts(s string, parts []string) bool {
	last := len(parts) - 1
	if last == 0 {
		return s == parts[0]
	}
	s, ok := strings.CutPrefix(s, parts[0])
	for i := 1; ok && i < last; i++ {
		_, s, ok = strings.Cut(s, parts[i])
	}
	return ok && strings.HasSuffix(s, parts[last])
}
