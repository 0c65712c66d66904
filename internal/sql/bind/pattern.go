package bind

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/automaton"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// withPattern calls a function whose second argument is a pattern. A constant
// one is compiled once; any other for each row.
func (b *builder) withPattern(name string, f sql.Function, compile functions.PatternCompiler, args ...*sql.Expr) *sql.Expr {
	isRegexp := name != "like" && name != "ilike"
	if pattern := args[1]; isText(pattern) {
		if isRegexp {
			b.chargeClasses(pattern)
		}
		compiled, err := compile(pattern.Value.Str())
		if err != nil {
			b.failPattern(pattern, err)
		}
		b.spend(compiled.Steps * functions.BytesPerStep)
		if b.patternSteps == nil {
			b.patternSteps = new(int)
		}
		*b.patternSteps += compiled.Work
		f.Eval, f.PatternCost = compiled.Eval, compiled.Cost
		f.PatternWork, f.MatchLong, f.Match, f.Sieve = compiled.Work, compiled.Long, compiled.Match, compiled.Sieve
		b.Work(compiled.Steps * functions.CompileWorkPerStep)
		// A constant is matched while planning, before any cost has been checked.
		if compiled.Work > 0 && (!b.inExactDelete() || args[0].IsConst()) {
			f.PatternSteps = b.patternSteps
		}
		return b.call(name, &f, args...)
	}
	if f.OnNull != sql.NullIsOutOfRange && !args[1].IsNull() {
		// A NULL from these could not be told from a bad pattern.
		b.Fail("%s needs a constant pattern", name)
	}
	f.CompilesEachRow = true
	mostWork := sql.MaxUnbrokenPatternWork
	if b.inDelete {
		mostWork = sql.MaxPatternWork
	}
	f.ParsesClasses = isRegexp && !b.inDelete
	f.EvalChecked = func(s, pattern, c value.Value) (value.Value, sql.Problem) {
		compiled, err := compile(pattern.Str())
		switch {
		case errors.Is(err, functions.ErrPatternTooLarge) || err == nil && compiled.Work*len(s.Str()) > mostWork:
			return value.Null, sql.PastLimit
		case err != nil:
			return value.Null, sql.UnsuitableValue
		}
		return compiled.Eval(s, pattern, c), sql.NoProblem
	}
	return b.call(name, &f, args...)
}

func (b *builder) failPattern(pattern *sql.Expr, err error) {
	advice := ""
	if functions.PostgresAnchors.MatchString(err.Error()) {
		advice = `; patterns have RE2's syntax, where \b is the edge of a word and \z the end of the string`
	}
	b.Fail("bad pattern %s: %s%s", sql.Abbreviate(pattern.String()), sql.Abbreviate(err.Error()), advice)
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

// matches is ~, or with the flags "i", ~*.
func (b *builder) matches(s, pattern *sql.Expr, flags string) *sql.Expr {
	constant := isText(pattern)
	prefix, mayUseNFA, exact := b.regexpPrefix(flags), !b.original && constant, b.inExactDelete()
	return b.withPattern("regexp_"+flags+"like", sql.Function{Params: functions.TwoStrings, Result: tBool}, func(pattern string) (functions.CompiledPattern, error) {
		tree, steps, err := functions.ParseRegexp(prefix, pattern)
		if err != nil {
			return functions.CompiledPattern{}, err
		}
		re, err := regexp.Compile(prefix + pattern)
		if err != nil {
			return functions.CompiledPattern{}, err
		}
		var nfa *automaton.NFA
		if mayUseNFA && (exact || steps > functions.FewSteps) {
			nfa = automaton.Compile(tree)
		}
		compiled := functions.ByRegexp(steps, nil)
		compiled.Match = re.MatchString
		compiled.Long = func(s string, m *sql.Meter) bool { return re.MatchReader(m.Runes(s, compiled.Cost)) }
		spending := func(m *sql.Meter) func(bytes int) bool {
			return func(bytes int) bool { return m.Spend(bytes * compiled.Cost) }
		}
		if nfa != nil && nfa.Cost() <= compiled.Cost {
			compiled.Match, compiled.Work, compiled.Cost = nfa.Match, nfa.Cost()/sql.RegexpStepCost+1, nfa.Cost()
			compiled.Long = func(s string, m *sql.Meter) bool { return nfa.MatchWhile(s, spending(m)) }
		}
		if constant { // Any other pattern meets only one text.
			matcher, slow, slowLong := automaton.NewMatcher(tree, steps), compiled.Match, compiled.Long
			compiled.Match, compiled.Sieve = func(s string) bool { return matcher.Match(s, slow) }, matcher.Sieve()
			compiled.Long = func(s string, m *sql.Meter) bool {
				return matcher.MatchWhile(s, spending(m), func(s string) bool { return slowLong(s, m) })
			}
		}
		compiled.Eval = functions.MatchedBy(compiled.Match)
		return compiled, nil
	}, s, pattern)
}

// regexpFlags returns those of the allowed flags that the optional argument at index i holds.
func (b *builder) regexpFlags(args []*sql.Expr, i int, allowed string) (flags string) {
	if i >= len(args) {
		return ""
	}
	given := args[i].Value.Str()
	if !isText(args[i]) || strings.Trim(given, allowed+"csnm") != "" {
		b.Fail("the flags of this function must be a constant made of the letters %q", allowed+"csnm")
	}
	// n, or m, has ^ and $ match at each line, and keeps . from matching a newline.
	if strings.LastIndexAny(given, "nm") > strings.LastIndexByte(given, 's') {
		if !isText(args[1]) || strings.Contains(args[1].Value.Str(), "[^") {
			b.Fail("the flags n and m need a constant pattern without [^, which here would still match a newline")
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
func (b *builder) firstMatch(s, pattern *sql.Expr) *sql.Expr {
	f := sql.Function{Params: functions.TwoStrings, Result: tString, OnNull: sql.NullIsPlain}
	return b.withMatcher("substring", f, "", func(m *functions.Matcher, s string, _ value.Value) value.Value {
		at, group := m.FindStringSubmatchIndex(s), 2*min(m.NumSubexp(), 1)
		if at == nil || at[group] < 0 {
			return value.Null
		}
		return value.String(s[at[group]:at[group+1]])
	}, s, pattern)
}

// regexpReplaceFrom is regexp_replace(s, pattern, replacement, start, nth, flags). An nth of 0 stands for all.
func (b *builder) regexpReplaceFrom(args []*sql.Expr) *sql.Expr {
	flags := b.regexpFlags(args, 5, "gi")
	nth := b.optionalCount(args, 4, 1)
	before, rest := b.splitAtStart(args, 3)
	f := sql.Function{Params: takes(tString, tString, tString), Result: tString, OnNull: sql.NullIsTooLarge}
	replaced := b.withMatcher(fmt.Sprint("regexp_", flags, "replace_", nth), f, flags, func(m *functions.Matcher, s string, with value.Value) value.Value {
		return functions.ReplaceMatches(m, s, with.Str(), nth)
	}, rest, args[1], args[2])
	return b.concatenation(before, replaced)
}

func (b *builder) regexpReplace(args []*sql.Expr) *sql.Expr {
	if len(args) > 4 || len(args) == 4 && args[3].Type == tNumber && !args[3].IsNull() {
		return b.regexpReplaceFrom(args)
	}
	flags := b.regexpFlags(args, 3, "gi")
	nth := 1
	if strings.Contains(flags, "g") {
		nth = 0
	}
	f := sql.Function{Params: takes(tString, tString, tString), Result: tString, OnNull: sql.NullIsTooLarge}
	return b.withMatcher("regexp_"+flags+"replace", f, flags, func(m *functions.Matcher, s string, with value.Value) value.Value {
		return functions.ReplaceMatches(m, s, with.Str(), nth)
	}, args[:3]...)
}

// like is LIKE, or with fold ILIKE. escape is one character, or none.
func (b *builder) like(s, pattern *sql.Expr, escape string, fold bool) *sql.Expr {
	name := "like"
	if fold {
		name = "ilike"
	}
	f := sql.Function{Params: takes(tString, tString, tString), Result: tBool}
	original := b.original
	var folding func(rune) rune
	if fold && b.earlier {
		folding = functions.FoldThroughUpper
	} else if fold {
		folding = functions.FoldCase
	}
	return b.withPattern(name, f, func(pattern string) (functions.CompiledPattern, error) {
		match, sieve, err := functions.CompileLike(pattern, escape, folding)
		compiled := functions.CompiledPattern{Eval: functions.MatchedBy(match), Match: match, Sieve: sieve}
		// Without _, it is a search for substrings.
		if strings.Contains(pattern, "_") {
			compiled.Steps, compiled.Work = len(pattern), len(pattern)/(64*sql.RegexpStepCost)*2+1
		}
		if original {
			compiled.Work = compiled.Steps
		}
		return compiled, err
	}, s, pattern, b.constant(value.String(escape)))
}

// isStoredDelete reports whether the text was accepted earlier, and so can't be refused.
func (b *builder) isStoredDelete() bool { return b.inDelete && b.meter == nil }

// chargeClasses comes before a constant regular expression is parsed.
func (b *builder) chargeClasses(pattern *sql.Expr) {
	if b.isStoredDelete() {
		return
	}
	work := sql.ClassWork(pattern.Value.Str())
	if work > sql.MaxClassWork {
		b.failPattern(pattern, functions.ErrLargeClasses)
	}
	b.Work(work * sql.WorkPerClassUnit)
}
