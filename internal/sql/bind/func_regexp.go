package bind

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

func init() {
	withFlags := takes(tString, tString, tString)
	define("regexp_match", 2, 3, withFlags, func(t *Binder, args []*sql.Expr) *sql.Expr {
		flags := t.regexpFlags(args, 2, "i")
		return t.overMatches("regexp_match", args, flags, functions.StringArray, func(s string, found [][]int) value.Value {
			if found == nil {
				return value.Null
			}
			return value.String(functions.GroupsOf(s, found[0]))
		})
	})
	// This is what regexp_matches returns a row for each element of.
	define("regexp_matches_array", 2, 3, withFlags, func(t *Binder, args []*sql.Expr) *sql.Expr {
		flags := t.regexpFlags(args, 2, "gi")
		return t.overMatches("regexp_matches", args, flags, functions.StringArray, func(s string, found [][]int) value.Value {
			matches := make([]string, len(found))
			for i, match := range found {
				matches[i] = functions.GroupsOf(s, match)
			}
			return value.String(jsontext.ArrayOf(matches))
		})
	})
	define("regexp_split_to_array", 2, 3, withFlags, func(t *Binder, args []*sql.Expr) *sql.Expr {
		return t.overMatches("regexp_split", args, "g"+t.regexpFlags(args, 2, "i"), functions.StringArray, functions.SplitAtMatches)
	})
	define("regexp_count", 2, 4, takes(tString, tString, tNumber, tString), func(t *Binder, args []*sql.Expr) *sql.Expr {
		_, args[0] = t.splitAtStart(args, 2)
		return t.overMatches("regexp_count", args, "g"+t.regexpFlags(args, 3, "i"), sql.Declared{Kind: sql.Integer},
			func(_ string, found [][]int) value.Value { return value.Int(int64(len(found))) })
	})
	define("regexp_substr", 2, 6, takes(tString, tString, tNumber, tNumber, tString, tNumber), func(t *Binder, args []*sql.Expr) *sql.Expr {
		return t.nthMatch("regexp_substr", args, 4, sql.Declared{}, func(s string, at []int) value.Value {
			if at == nil {
				return value.Null
			}
			return value.String(s[at[0]:at[1]])
		})
	})
	define("regexp_instr", 2, 7, takes(tString, tString, tNumber, tNumber, tNumber, tString, tNumber), func(t *Binder, args []*sql.Expr) *sql.Expr {
		start, end := t.optionalCount(args, 2, 1), min(1, t.optionalCount(args, 4, 0))
		return t.nthMatch(fmt.Sprint("regexp_instr", end, "_", start), args, 5, sql.Declared{Kind: sql.Integer}, func(s string, at []int) value.Value {
			if at == nil {
				return value.Int(0)
			}
			return value.Int(int64(utf8.RuneCountInString(s[:at[end]]) + start))
		})
	})
}

// overMatches calls a function of the first match in args[0] of the pattern args[1], or with the flag g, of all.
func (b *builder) overMatches(name string, args []*sql.Expr, flags string, result sql.Declared, of func(s string, found [][]int) value.Value) *sql.Expr {
	name += "_" + flags
	t := tString
	if result.Kind == sql.Integer {
		t = tNumber
	}
	if args[1].IsNull() {
		return b.declare(b.null(t), result)
	}
	m := b.constantMatcher(name, flags, args[1])
	eval := func(s, _, _ value.Value) (value.Value, sql.Problem) {
		found, ok := m.Find(s.Str(), strings.Contains(flags, "g"))
		if !ok || result.Kind == sql.Array && max(len(s.Str()), functions.BytesInGroups(found)) > jsontext.MaxBytes {
			return value.Null, sql.PastLimit
		}
		return sql.WithinLimit(of(s.Str(), found))
	}
	f := functions.Limited(functions.TwoStrings, t, sql.Always(result), eval)
	f.PatternWork, f.PatternSteps = m.Steps, &m.Steps
	usesGroups := !strings.HasPrefix(name, "regexp_count") && !strings.HasPrefix(name, "regexp_split")
	return b.call(name, f, b.beforeMatching(args[0], m, usesGroups, strings.Contains(flags, "g")), args[1])
}

func (b *builder) constantMatcher(function, flags string, pattern *sql.Expr) *functions.Matcher {
	if !isText(pattern) {
		b.Fail("%s needs a constant pattern", function)
	}
	b.chargeClasses(pattern)
	m, err := b.compileMatcher(flags, pattern.Value.Str())
	if err != nil {
		b.failPattern(pattern, err)
	}
	b.spend(m.Steps * functions.BytesPerStep)
	b.Work(m.Steps * functions.CompileWorkPerStep)
	return m
}

// splitAtStart cuts the subject, args[0], before the position that the optional argument at index i gives.
func (b *builder) splitAtStart(args []*sql.Expr, i int) (before, rest *sql.Expr) {
	start := b.optionalCount(args, i, 1)
	switch {
	case start == 1:
		return b.constant(value.String("")), args[0]
	case start == 0:
		b.Fail("positions in a string count from 1")
	case !args[1].IsNull():
		// The search is over the rest alone, which may be empty because the position is past the end.
		tree := b.constantMatcher("this function", "", args[1]).Tree
		if tree == nil || functions.Contains(tree, functions.LooksBehind) || functions.MatchesEmpty(tree, syntax.EmptyEndLine|syntax.EmptyEndText) {
			b.Fail("a pattern that has ^ or \\b, or may match nothing, can only be searched for from position 1; use substr")
		}
	}
	return b.call("left", functions.Strings["left"], args[0], b.constant(value.Int(int64(start-1)))),
		b.call("substr", functions.Strings["substr"], args[0], b.constant(value.Int(int64(start))))
}

// optionalCount returns the constant whole number at index i, or absent.
func (b *builder) optionalCount(args []*sql.Expr, i, absent int) int {
	if i >= len(args) {
		return absent
	}
	n, isWhole := functions.Count(b.Coerce(args[i], tNumber, "this function").Value)
	if !isWhole || n < 0 {
		b.Fail("argument %d of this function must be a constant whole number", i+1)
	}
	return n
}

// nthMatch reads the arguments that regexp_substr and regexp_instr share. of gets
// the start and the end of the wanted group of the wanted match, or nil.
func (b *builder) nthMatch(name string, args []*sql.Expr, flagsAt int, result sql.Declared, of func(s string, at []int) value.Value) *sql.Expr {
	_, args[0] = b.splitAtStart(args, 2)
	nth, flags, group := b.optionalCount(args, 3, 1), b.regexpFlags(args, flagsAt, "i"), b.optionalCount(args, flagsAt+1, 0)
	if nth < 1 {
		b.Fail("%s counts matches from 1", name)
	}
	if nth > 1 {
		flags = "g" + flags
	}
	return b.overMatches(fmt.Sprintf("%s_%d_%d", name, nth, group), args, flags, result, func(s string, found [][]int) value.Value {
		if nth > len(found) {
			return of(s, nil)
		}
		match := found[nth-1]
		if group == 1 && len(match) == 2 {
			return of(s, match) // A pattern without groups is its own first group.
		}
		if 2*group >= len(match) || match[2*group] < 0 {
			return of(s, nil)
		}
		return of(s, match[2*group:])
	})
}

// similarTo is SIMILAR TO, with its pattern and any escape character.
func (b *builder) similarTo(s *sql.Expr, args []*sql.Expr) *sql.Expr {
	if len(args) != 1 || !isText(args[0]) || len(args[0].Value.Str()) > functions.MaxPatternBytes {
		b.Fail("SIMILAR TO needs a constant pattern, and takes no ESCAPE")
	}
	b.checkSimilar(args[0].Value.Str())
	var pattern strings.Builder
	escaped, inBrackets := false, false
	for _, r := range args[0].Value.Str() {
		switch {
		case escaped || inBrackets && r != '\\':
			inBrackets = inBrackets && (escaped || r != ']' || strings.HasSuffix(pattern.String(), ":"))
			escaped = false
			pattern.WriteRune(r)
		case r == '%':
			pattern.WriteString(".*")
		case r == '_':
			pattern.WriteByte('.')
		case r == '.' || r == '^' || r == '$':
			pattern.WriteString(regexp.QuoteMeta(string(r)))
		default:
			escaped, inBrackets = r == '\\', inBrackets || r == '['
			pattern.WriteRune(r)
		}
	}
	return b.matches(s, b.constant(value.String("^(?:"+pattern.String()+")$")), "")
}
