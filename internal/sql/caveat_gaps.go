package sql

import (
	"fmt"
	"math"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/formatting"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// These caveats mark the values for which PostgreSQL has a result that is not computed here.
// Released dialects accepted deletes that can meet such values, and those keep their meaning.

// withQueryCaveat is withCaveat outside deletes. A new delete is first run as a query, and refused with it.
func (b *builder) withQueryCaveat(e *Expr, c *caveat, other ...*Expr) *Expr {
	if b.inDelete {
		b.hasGaps = true
		return e
	}
	return b.withCaveat(e, c, other...)
}

// failUnlessStored refuses a query or a new delete. A delete that is in a log was accepted before.
func (b *builder) failUnlessStored(format string, args ...any) {
	if !b.isStoredDelete() {
		b.fail(format, args...)
	}
}

// widthCaveats are for the functions whose result in PostgreSQL may depend on whether an integer has 32 or 64 bits.
var widthCaveats = map[string]*caveat{
	"shift_left": shiftCaveat("maybe_shifted_out", func(n, by int64) bool {
		shifted := n << by
		return shifted>>by != n || n == int64(int32(n)) && shifted != int64(int32(shifted))
	}),
	"shift_right": shiftCaveat("maybe_shifted_round", func(_, _ int64) bool { return false }),
	"to_hex": {
		name:     "maybe_negative",
		applies:  func(v, _ value.Value) bool { return isWholeWithin(v, math.MinInt64, -1) },
		sentence: "%s is negative, and PostgreSQL's to_hex of it depends on the width of its type. Mask it first, as in x & 4294967295",
	},
}

func shiftCaveat(name string, overflows func(n, by int64) bool) *caveat {
	return &caveat{
		name: name,
		applies: func(n, by value.Value) bool {
			return n.Kind() == value.KindInt && by.Kind() == value.KindInt && (!isWholeWithin(by, 0, 31) || overflows(n.Int(), by.Int()))
		},
		sentence: "%s is shifted by or past 32 bits, where PostgreSQL's result depends on the width of its type. Multiply by a power of two, or use div",
	}
}

// callPlain calls a function from the tables.
func (b *builder) callPlain(name string, f *function, args ...*Expr) *Expr {
	c := widthCaveats[name]
	switch {
	case c == nil || len(args) != len(f.params):
	case b.inDelete:
		b.hasGaps = true
	default:
		numbers := make([]*Expr, len(args))
		for i, arg := range args {
			numbers[i] = b.coerce(arg, tNumber, name)
		}
		args = append([]*Expr{b.withCaveat(numbers[0], c, numbers[1:]...)}, numbers[1:]...)
	}
	return b.call(name, f, args...)
}

var negativeSpan = &caveat{
	name:     "maybe_negative_span",
	applies:  func(v, _ value.Value) bool { return v.Kind() == value.KindInterval && (v.Days() < 0 || v.Clock() < 0) },
	sentence: "%s is negative, and PostgreSQL's to_char gives each part a sign of its own. Negate it, or cast it to text",
}

var nullInJSONArray = &caveat{
	name:     "maybe_json_null",
	applies:  func(v, _ value.Value) bool { return v.Str() == "null" },
	sentence: "%s is JSON's null, which an array here can't tell from NULL. Use jsonb_agg or jsonb_build_array, or nullif(x, 'null')",
}

var otherTimeForms = regexp.MustCompile(`(?i)^\s*(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?` +
	`(?:\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.]\d\d|\d{8}(?:$|[ t])|` + // 2027/1/4, 1/4/27, 20270104
	`(?:\d+[-/ ])?(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-/ ]+\d|\d\d?:\d\d(?::[\d.]+)? ?[ap]m)`) // 4 Jan 2027, Jan 4, 9:30 PM

var otherTimeForm = &caveat{
	name: "maybe_other_form",
	applies: func(v, _ value.Value) bool {
		s := v.Str()
		if v.Kind() != value.KindString || len(s) > maxLiteralBytes || mayBeRFC3339(s) && s[len(s)-1] == 'Z' {
			return false
		}
		// What has the ISO form and names no time, as February 30 does, is an error in PostgreSQL too.
		return !timePattern.MatchString(s) && otherTimeForms.MatchString(s) && parseInstant(s).IsNull()
	},
	sentence: "%s holds a time in a form that PostgreSQL may read, and a cast here does not. Use to_timestamp with a template, or AT TIME ZONE for a zone's name",
}

// looseTemplate is for to_timestamp and to_date, which in PostgreSQL take any separator, and text that ends early.
func looseTemplate(template *formatting.Time) *caveat {
	return &caveat{
		name: "maybe_other_template",
		applies: func(v, _ value.Value) bool {
			return v.Kind() == value.KindString && template.FitsOnlyLoosely(v.Str())
		},
		sentence: "%s holds a time that has other separators than the template, or ends before it does. Choose a template for each form, with CASE",
	}
}

// beforeTimeCast is for what is cast to a timestamp, a date or a time of day. A quoted literal may have those forms.
func (b *builder) beforeTimeCast(e *Expr) *Expr {
	if e.isConst() || e.Type != tAny && e.Type != tString || e.temporal {
		return e
	}
	return b.withQueryCaveat(e, otherTimeForm)
}

// beforeMatching returns the subject of a pattern whose match is used, or with all, its later matches too.
func (b *builder) beforeMatching(subject *Expr, m *matcher, usesGroups, all bool) *Expr {
	if m.mayDiffer {
		return b.withCaveat(subject, otherMatch)
	}
	if m.tree != nil && contains(m.tree, isLazyOnlyInPostgres) && contains(m.tree, isGreedy) {
		return b.withQueryCaveat(subject, otherMatch)
	}
	if m.tree == nil || !usesGroups || m.NumSubexp() == 0 {
		return subject
	}
	if b.inDelete {
		b.hasGaps = true
		return subject
	}
	if contains(m.tree, repeatsOptionalGroup) {
		return b.withCaveat(subject, otherRepeatedGroup)
	}
	if contains(m.tree, func(re *syntax.Regexp) bool { return re.Op == syntax.OpAlternate }) {
		// Of the alternatives that give the longest match, RE2 takes the first, and PostgreSQL
		// the longest. They agree unless the opposite order of alternatives takes a group further.
		noShorter := func(ours, other []int) bool { return slices.Compare(ours, other) >= 0 }
		subject = b.checkedAgainst(subject, m, all, *otherMatch, withAlternativesReversed(m.tree), noShorter)
		for i := range mostRivals(m.tree) - 2 { // The longest may be neither the first nor the last.
			c := *otherMatch
			c.name = fmt.Sprint(c.name, i)
			subject = b.checkedAgainst(subject, m, all, c, withAlternativeFirst(m.tree, i+1), noShorter)
		}
	}
	if contains(m.tree, mustRepeatGroup) {
		// PostgreSQL takes x+ for x*x, so the last round, whose groups count, is as short as it can be.
		subject = b.checkedAgainst(subject, m, all, *otherRepeatedGroup, withLastRoundsApart(m.tree), slices.Equal)
	}
	return subject
}

// checkedAgainst applies c to the values in which m and a variant of it find groups that do not agree.
func (b *builder) checkedAgainst(subject *Expr, m *matcher, all bool, c caveat, variant *syntax.Regexp, agree func(ours, other []int) bool) *Expr {
	other := *m
	other.steps = max(m.steps, countSteps(variant))
	if other.steps > maxPatternSteps {
		return b.withCaveat(subject, &c)
	}
	b.spend(other.steps * bytesPerStep)
	b.work(other.steps * compileWorkPerStep)
	var err error
	other.Regexp, err = regexp.Compile(variant.String())
	if err != nil {
		return b.withCaveat(subject, &c)
	}
	if !contains(m.tree, isLazy) {
		other.Longest()
	}
	c.name = fmt.Sprint(c.name, "_checked_", all)
	c.applies = func(v, _ value.Value) bool {
		if other.steps*len(v.Str()) > maxUnbrokenPatternWork {
			return true
		}
		ours, _ := m.find(v.Str(), all)
		theirs, _ := other.find(v.Str(), all)
		return !slices.EqualFunc(ours, theirs, agree)
	}
	return b.withCaveat(subject, &c, b.constant(value.String(m.String())))
}

// rewritten returns a copy of re, in which change has had each node, innermost first.
func rewritten(re *syntax.Regexp, change func(*syntax.Regexp) *syntax.Regexp) *syntax.Regexp {
	made := *re
	made.Sub = make([]*syntax.Regexp, len(re.Sub))
	for i, sub := range re.Sub {
		made.Sub[i] = rewritten(sub, change)
	}
	return change(&made)
}

func withAlternativesReversed(tree *syntax.Regexp) *syntax.Regexp {
	return rewritten(tree, func(re *syntax.Regexp) *syntax.Regexp {
		if re.Op == syntax.OpAlternate {
			slices.Reverse(re.Sub)
		}
		return re
	})
}

func mustRepeatGroup(re *syntax.Regexp) bool {
	return (re.Op == syntax.OpPlus || re.Op == syntax.OpRepeat && re.Min > 0 && re.Max != 1) && contains(re, isGroup)
}

func withoutGroups(tree *syntax.Regexp) *syntax.Regexp {
	return rewritten(tree, func(re *syntax.Regexp) *syntax.Regexp {
		if isGroup(re) {
			return re.Sub[0]
		}
		return re
	})
}

// withLastRoundsApart writes (x)+ as x*(x).
func withLastRoundsApart(re *syntax.Regexp) *syntax.Regexp {
	made := *re
	made.Sub = make([]*syntax.Regexp, len(re.Sub))
	for i, sub := range re.Sub {
		made.Sub[i] = withLastRoundsApart(sub)
	}
	if !mustRepeatGroup(re) {
		return &made
	}
	earlier := withoutGroups(re) // of the original, or nested repetitions would double the size each
	if re.Op == syntax.OpPlus {
		earlier.Op = syntax.OpStar
	} else {
		earlier.Min, earlier.Max = re.Min-1, max(re.Max-1, -1)
	}
	return &syntax.Regexp{Op: syntax.OpConcat, Sub: []*syntax.Regexp{earlier, made.Sub[0]}}
}

func isGroup(re *syntax.Regexp) bool { return re.Op == syntax.OpCapture }

// repeatsOptionalGroup finds a repetition whose last round, which alone counts in PostgreSQL, may skip a group or be empty.
func repeatsOptionalGroup(re *syntax.Regexp) bool {
	if !isUnbounded(re) && (re.Op != syntax.OpRepeat || re.Max < 2) || !contains(re, isGroup) {
		return false
	}
	maySkipGroup := func(part *syntax.Regexp) bool {
		maySkip := part.Op == syntax.OpAlternate || isQuantifier(part) && part.Op != syntax.OpPlus && part.Min == 0
		return maySkip && contains(part, isGroup)
	}
	return matchesEmpty(re.Sub[0], 0) || contains(re.Sub[0], maySkipGroup)
}

var otherRepeatedGroup = &caveat{
	name:    "any_repeated_group",
	applies: otherMatch.applies,
	sentence: "a pattern applied to %s repeats a group, and RE2 and PostgreSQL may report different rounds of it. " +
		"Write (?:...) inside the repetition, and put the group round it",
}

var (
	namedClass = regexp.MustCompile(`\[:\^?[a-z]+:\]`)
	// oddBrackets finds where similarTo would mistake the end of a set, or the markers that only substring uses.
	oddBrackets = regexp.MustCompile(`:\]|\[\^?\]|\\"`)
)

// checkSimilar refuses the patterns of SIMILAR TO that similarTo would not translate rightly.
func (b *builder) checkSimilar(pattern string) {
	if oddBrackets.MatchString(namedClass.ReplaceAllString(pattern, "x")) {
		b.failUnlessStored(`in SIMILAR TO, a set may not end with : or begin with ], and \" is not supported; reorder the set, or use ~`)
	}
}

// withGap is withQueryCaveat, but leaves constants as they are if c does not apply to them.
func (b *builder) withGap(e *Expr, c *caveat, other *Expr) *Expr {
	if e.isConst() && other.isConst() && (e.isNull() || other.isNull() || !c.applies(e.Value, other.Value)) {
		return e
	}
	return b.withQueryCaveat(e, c, other)
}

// rareForm is for the strings that match a pattern, and that parse does not read.
func rareForm(name, pattern string, parse func(string) value.Value, advice string) *caveat {
	form := regexp.MustCompile(`(?i)^\s*(?:` + pattern + `)`)
	return &caveat{
		name: "maybe_rare_" + name,
		applies: func(v, _ value.Value) bool {
			s := v.Str()
			return v.Kind() == value.KindString && len(s) <= maxLiteralBytes && form.MatchString(s) && (parse == nil || parse(s).IsNull())
		},
		sentence: "%s is cast to " + name + ", and holds a form that PostgreSQL reads and that is not read so here. " + advice,
	}
}

// rareForms are by the name of the type that is cast to.
var rareForms = map[string]*caveat{
	"bool":  rareForm("bool", `(?:tru?|fa|fals?|ye|of)\s*$`, nil, "Compare it as text"),
	"time":  rareForm("time", `(?:t?\d{4}(?:\d\d(?:\.\d+)?)?(?:\s*(?:z|[+-][\d:]+))?|t\d\d?:[\d:.]+|allballs)\s*$`, nil, "Use to_timestamp with a template"),
	"date":  rareForm("date", `.*[ t](?:24:00|23:59:60)`, nil, "For 24:00 or a leap second, cast left(x, 10)"),
	"array": rareForm("array", `\{\s*\{|\[-?\d+:-?\d+\].*=`, nil, "Arrays have one dimension and start at 1; use jsonb"),
	"interval": rareForm("interval", `[+-]?\d+(?:-\d\d?(?:\s|$)|\s+[+-]?\d+:\d)|p(?:\d{4}-?\d\d|t\d\d:?\d\d)|`+
		`[+-]?[\d.]+\s*(?:c|cent|centur(?:y|ies)|decs?|mils?|millenni(?:a|um)|[mu]seconds?)\b`, parseInterval, "Write each part with its unit, as in 1 day 02:03"),
}

// beforeCast is for what is cast to the type of that name. A literal of any rare form but a date's is refused when it is read.
func (b *builder) beforeCast(e *Expr, name string) *Expr {
	switch c := rareForms[name]; {
	case name == "time" && e.Declared.Kind == TimeOfDay && (!e.isConst() || endOfDay.applies(e.Value, value.Null)):
		return b.withQueryCaveat(e, endOfDay)
	case c == nil || e.Type != tAny && e.Type != tString || e.temporal || e.isStructured():
	case !e.isConst():
		return b.withQueryCaveat(e, c)
	case name == "date" && c.applies(e.Value, value.Null):
		b.failUnlessStored(c.sentence, abbreviate(e.String()))
	}
	return e
}

var endOfDay = &caveat{
	name:     "maybe_end_of_day",
	applies:  func(v, _ value.Value) bool { return v.Kind() == value.KindInterval && v.Nanos() == value.Day },
	sentence: "%s is 24:00, which a second cast to time would make 00:00. Leave that cast out",
}

// hasMixedParts reports whether a fraction of an interval has parts that PostgreSQL carries over in a way of its own.
func hasMixedParts(span value.Value) bool {
	return span.Kind() == value.KindInterval && (span.Months() != 0 || span.Days() != 0 && span.Clock() != 0 && span.Days() < 0 != (span.Clock() < 0))
}

// otherScaling compares f's result with that of PostgreSQL's interval_mul or interval_div, which round the days to six places.
func otherScaling(op Op, f *function) *caveat {
	return &caveat{
		name: "maybe_other_" + decimalNames[op],
		applies: func(by, span value.Value) bool {
			if !hasMixedParts(span) || !by.IsNumber() || by.Float() == 0 {
				return false
			}
			scaled := func(n int64) float64 { return floatArithmetic(op, float64(n), by.Float()) }
			sixPlaces := func(x float64) float64 { return math.RoundToEven(x*1e6) / 1e6 }
			months, monthsLeft := math.Modf(scaled(int64(span.Months())))
			days, daysLeft := math.Modf(scaled(span.Days()))
			moreDays, moreLeft := math.Modf(sixPlaces(monthsLeft * 30))
			seconds := sixPlaces((daysLeft + moreLeft) * 86400)
			days += moreDays + math.Trunc(seconds/86400)
			nanos := scaled(span.Clock()) + math.Mod(seconds, 86400)*1e9
			ours := f.eval(span, by, value.Null)
			return !ours.IsNull() && (float64(ours.Months()) != months || float64(ours.Days()) != days || math.Abs(float64(ours.Clock())-nanos) > 1000)
		},
		sentence: "%s scales an interval with months or mixed signs, which PostgreSQL would split otherwise into days and hours. Scale extract(epoch FROM x) instead",
	}
}

var otherProduct, otherQuotient = otherScaling(OpMul, multiplyInterval), otherScaling(OpDiv, divideInterval)

// beforeScaling returns the number that an interval is multiplied or divided by.
func (b *builder) beforeScaling(span, by *Expr, c *caveat) *Expr {
	if span.isConst() && !hasMixedParts(span.Value) || c == otherProduct && by.declared().Kind == Integer {
		return by
	}
	return b.withGap(by, c, span)
}

// uncheckedPath is for #- and jsonb_set. PostgreSQL checks a step only when it gets there, and none in an empty array.
var uncheckedPath = &caveat{
	name: "maybe_unchecked_path",
	applies: func(whole, path value.Value) bool {
		if whole.Str() != "[]" && !strings.Contains(path.Str(), "null") || whole.IsNull() || path.IsNull() || jsontext.KindOf(whole.Str()) < jsontext.Array {
			return false
		}
		_, found := changeAtPath(whole.Str(), path.Str(), "", false)
		return found == unsuitableValue
	},
	sentence: "a path into %s has a step that is NULL, or that is no index of an empty array. Test the value with jsonb_typeof first",
}

// isLazyOnlyInPostgres finds x{2,2}?, which there makes a whole match as short as it can be. It can't be told from x{2}?, which does not.
func isLazyOnlyInPostgres(re *syntax.Regexp) bool {
	return re.Op == syntax.OpRepeat && re.Min == re.Max && re.Flags&syntax.NonGreedy != 0
}

// mostRivals returns the length of the longest list of alternatives in which three may match at one place, or 0.
func mostRivals(re *syntax.Regexp) (most int) {
	starts, open, alike := map[rune]int{}, 0, 0
	for _, sub := range re.Sub {
		most = max(most, mostRivals(sub))
		for sub.Op == syntax.OpConcat || sub.Op == syntax.OpCapture {
			sub = sub.Sub[0]
		}
		if sub.Op != syntax.OpLiteral {
			open++
			continue
		}
		first := unicode.ToLower(sub.Rune[0])
		starts[first]++
		alike = max(alike, starts[first])
	}
	if re.Op == syntax.OpAlternate && open+alike >= 3 {
		most = max(most, len(re.Sub))
	}
	return most
}

func withAlternativeFirst(tree *syntax.Regexp, i int) *syntax.Regexp {
	return rewritten(tree, func(re *syntax.Regexp) *syntax.Regexp {
		if re.Op == syntax.OpAlternate && i < len(re.Sub) {
			re.Sub[0], re.Sub[i] = re.Sub[i], re.Sub[0]
		}
		return re
	})
}
