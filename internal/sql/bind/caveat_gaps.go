package bind

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// These caveats mark the values for which PostgreSQL has a result that is not computed here.
// Released dialects accepted deletes that can meet such values, and those keep their meaning.

// withQueryCaveat is withCaveat outside deletes. A new delete is first run as a query, and refused with it.
func (b *builder) withQueryCaveat(e *sql.Expr, c *sql.Caveat, other ...*sql.Expr) *sql.Expr {
	if b.omitsCaveats() {
		b.hasGaps = true
		return e
	}
	return b.checking(e, c, other)
}

func (b *builder) omitsCaveats() bool { return b.isSilent() && !b.inGuard }

// failUnlessStored refuses a query or a new delete. A delete that is in a log was accepted before.
func (b *builder) failUnlessStored(format string, args ...any) {
	if !b.isStoredDelete() {
		b.Fail(format, args...)
	}
}

// callPlain calls a function from the tables.
func (b *builder) callPlain(name string, f *sql.Function, args ...*sql.Expr) *sql.Expr {
	c := functions.WidthCaveats[name]
	switch {
	case c == nil || len(args) != len(f.Params):
	case b.omitsCaveats():
		b.hasGaps = true
	default:
		numbers := sql.Map(args, func(arg *sql.Expr) *sql.Expr { return b.Coerce(arg, tNumber, name) })
		args = append([]*sql.Expr{b.withQueryCaveat(numbers[0], c, numbers[1:]...)}, numbers[1:]...)
	}
	return b.call(name, f, args...)
}

// beforeTimeCast is for what is cast to a timestamp, a date or a time of day. A quoted literal may have those forms.
func (b *builder) beforeTimeCast(e *sql.Expr) *sql.Expr {
	if e.IsConst() || e.Type != tAny && e.Type != tString || e.Temporal {
		return e
	}
	return b.withQueryCaveat(e, functions.OtherTimeForm)
}

// beforeMatching returns the subject of a pattern whose match is used, or with all, its later matches too.
func (b *builder) beforeMatching(subject *sql.Expr, m *functions.Matcher, usesGroups, all bool) *sql.Expr {
	if m.MayDiffer {
		return b.withCaveat(subject, functions.OtherMatch)
	}
	if m.Tree != nil && functions.Contains(m.Tree, functions.IsLazyOnlyInPostgres) && functions.Contains(m.Tree, functions.IsGreedy) {
		return b.withQueryCaveat(subject, functions.OtherMatch)
	}
	if m.Tree == nil || !usesGroups || m.NumSubexp() == 0 {
		return subject
	}
	if b.omitsCaveats() {
		b.hasGaps = true
		return subject
	}
	if functions.Contains(m.Tree, functions.RepeatsOptionalGroup) {
		return b.withQueryCaveat(subject, functions.OtherRepeatedGroup)
	}
	if functions.Contains(m.Tree, func(re *syntax.Regexp) bool { return re.Op == syntax.OpAlternate }) {
		// Of the alternatives that give the longest match, RE2 takes the first, and PostgreSQL
		// the longest. They agree unless the opposite order of alternatives takes a group further.
		noShorter := func(ours, other []int) bool { return slices.Compare(ours, other) >= 0 }
		subject = b.checkedAgainst(subject, m, all, *functions.OtherMatch, functions.WithAlternativesReversed(m.Tree), noShorter)
		for i := range functions.MostRivals(m.Tree) - 2 { // The longest may be neither the first nor the last.
			c := *functions.OtherMatch
			c.Name = fmt.Sprint(c.Name, i)
			subject = b.checkedAgainst(subject, m, all, c, functions.WithAlternativeFirst(m.Tree, i+1), noShorter)
		}
	}
	if functions.Contains(m.Tree, functions.MustRepeatGroup) {
		// PostgreSQL takes x+ for x*x, so the last round, whose groups count, is as short as it can be.
		subject = b.checkedAgainst(subject, m, all, *functions.OtherRepeatedGroup, functions.WithLastRoundsApart(m.Tree), slices.Equal)
	}
	return subject
}

// checkedAgainst applies c to the values in which m and a variant of it find groups that do not agree.
func (b *builder) checkedAgainst(subject *sql.Expr, m *functions.Matcher, all bool, c sql.Caveat, variant *syntax.Regexp, agree func(ours, other []int) bool) *sql.Expr {
	other := *m
	other.Steps = max(m.Steps, functions.CountSteps(variant))
	if other.Steps > functions.MaxPatternSteps {
		return b.withQueryCaveat(subject, &c)
	}
	b.spend(other.Steps * functions.BytesPerStep)
	b.Work(other.Steps * functions.CompileWorkPerStep)
	var err error
	other.Regexp, err = regexp.Compile(variant.String())
	if err != nil {
		return b.withQueryCaveat(subject, &c)
	}
	if !functions.Contains(m.Tree, functions.IsLazy) {
		other.Longest()
	}
	c.Name = fmt.Sprint(c.Name, "_checked_", all)
	c.Applies = func(v, _ value.Value) bool {
		if other.Steps*len(v.Str()) > sql.MaxUnbrokenPatternWork {
			return true
		}
		ours, _ := m.Find(v.Str(), all)
		theirs, _ := other.Find(v.Str(), all)
		return !slices.EqualFunc(ours, theirs, agree)
	}
	return b.withQueryCaveat(subject, &c, b.constant(value.String(m.String())))
}

// checkSimilar refuses the patterns of SIMILAR TO that similarTo would not translate rightly.
func (b *builder) checkSimilar(pattern string) {
	if functions.OddBrackets.MatchString(functions.NamedClass.ReplaceAllString(pattern, "x")) {
		b.failUnlessStored(`in SIMILAR TO, a set may not end with : or begin with ], and \" is not supported; reorder the set, or use ~`)
	}
}

// withGap is withQueryCaveat, but leaves constants as they are if c does not apply to them.
func (b *builder) withGap(e *sql.Expr, c *sql.Caveat, other *sql.Expr) *sql.Expr {
	if e.IsConst() && other.IsConst() && (e.IsNull() || other.IsNull() || !c.Applies(e.Value, other.Value)) {
		return e
	}
	return b.withQueryCaveat(e, c, other)
}

// beforeCast is for what is cast to the type of that name. A literal of any rare form but a date's is refused when it is read.
func (b *builder) beforeCast(e *sql.Expr, name string) *sql.Expr {
	switch c := functions.RareForms[name]; {
	case name == "time" && e.Declared.Kind == sql.TimeOfDay && (!e.IsConst() || functions.EndOfDay.Applies(e.Value, value.Null)):
		return b.withQueryCaveat(e, functions.EndOfDay)
	case c == nil || e.Type != tAny && e.Type != tString || e.Temporal || e.IsStructured():
	case !e.IsConst():
		return b.withQueryCaveat(e, c)
	case name == "date" && c.Applies(e.Value, value.Null):
		b.failUnlessStored(c.Sentence, sql.Abbreviate(e.String()))
	}
	return e
}

// beforeScaling returns the number that an interval is multiplied or divided by.
func (b *builder) beforeScaling(span, by *sql.Expr, c *sql.Caveat) *sql.Expr {
	if span.IsConst() && !functions.HasMixedParts(span.Value) || c == functions.OtherProduct && by.DeclaredType().Kind == sql.Integer {
		return by
	}
	return b.withGap(by, c, span)
}
