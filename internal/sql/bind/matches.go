package bind

import (
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

func (b *builder) compileMatcher(flags, pattern string) (*functions.Matcher, error) {
	prefix := b.regexpPrefix(flags)
	re, steps, err := functions.CompileRegexp(prefix, pattern)
	if err != nil {
		return nil, err
	}
	m := &functions.Matcher{Regexp: re, Steps: steps, SetsAllGroups: b.inDelete}
	if steps*re.NumSubexp() > sql.MaxGroupSteps && !b.isStoredDelete() {
		return nil, functions.ErrTooManyGroups
	}
	if !b.inDelete { // whose steps decide which events it matches, and are few
		m.Steps *= 1 + re.NumSubexp()/sql.GroupsPerStep
	}
	if b.original {
		return m, nil
	}
	m.Tree, _, err = functions.ParseRegexp(prefix, pattern)
	if err != nil {
		return nil, err
	}
	const shortPatternSteps = 64
	m.ReadsAhead = steps > shortPatternSteps || functions.ReadsAhead(m.Tree)
	if functions.Contains(m.Tree, functions.IsLazy) {
		// In PostgreSQL the first quantifier decides whether the whole match is long or short.
		m.MayDiffer = functions.Contains(m.Tree, functions.IsGreedy)
		return m, nil
	}
	re.Longest()
	m.MayDiffer = re.NumSubexp() > 0 && functions.Contains(m.Tree, functions.PrefersShorter)
	return m, nil
}

// withMatcher calls a function whose second argument is a constant regular
// expression, and whose result depends on where that matches.
func (b *builder) withMatcher(name string, f sql.Function, flags string, apply func(m *functions.Matcher, s string, third value.Value) value.Value, args ...*sql.Expr) *sql.Expr {
	if isText(args[1]) {
		b.chargeClasses(args[1])
		m, err := b.compileMatcher(flags, args[1].Value.Str())
		if err == nil {
			usesGroups := len(args) < 3 || !isText(args[2]) || functions.GroupReference.MatchString(args[2].Value.Str())
			args = slices.Clone(args)
			all := strings.Contains(flags, "g") || strings.Contains(name, "replace_") // which is told which match to replace
			args[0] = b.beforeMatching(args[0], m, usesGroups, all)
		}
	}
	return b.withPattern(name, f, func(pattern string) (functions.CompiledPattern, error) {
		m, err := b.compileMatcher(flags, pattern)
		if err != nil {
			return functions.CompiledPattern{}, err
		}
		return functions.ByRegexp(m.Steps, func(s, _, third value.Value) value.Value { return apply(m, s.Str(), third) }), nil
	}, args...)
}
