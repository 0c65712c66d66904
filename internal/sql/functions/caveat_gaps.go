package functions

import (
	"math"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/formatting"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// WidthCaveats are for the functions whose result in PostgreSQL may depend on whether an integer has 32 or 64 bits.
var WidthCaveats = map[string]*sql.Caveat{
	"shift_left": shiftCaveat("maybe_shifted_out", func(n, by int64) bool {
		shifted := n << by
		return shifted>>by != n || n == int64(int32(n)) && shifted != int64(int32(shifted))
	}),
	"shift_right": shiftCaveat("maybe_shifted_round", func(_, _ int64) bool { return false }),
	"to_hex": {
		Name:     "maybe_negative",
		Applies:  func(v, _ value.Value) bool { return isWholeWithin(v, math.MinInt64, -1) },
		Sentence: "%s is negative, and PostgreSQL's to_hex of it depends on the width of its type. Mask it first, as in x & 4294967295",
	},
}

func shiftCaveat(name string, overflows func(n, by int64) bool) *sql.Caveat {
	return &sql.Caveat{
		Name: name,
		Applies: func(n, by value.Value) bool {
			return n.Kind() == value.KindInt && by.Kind() == value.KindInt && (!isWholeWithin(by, 0, 31) || overflows(n.Int(), by.Int()))
		},
		Sentence: "%s is shifted by or past 32 bits, where PostgreSQL's result depends on the width of its type. Multiply by a power of two, or use div",
	}
}

var NegativeSpan = &sql.Caveat{
	Name:     "maybe_negative_span",
	Applies:  func(v, _ value.Value) bool { return v.Kind() == value.KindInterval && (v.Days() < 0 || v.Clock() < 0) },
	Sentence: "%s is negative, and PostgreSQL's to_char gives each part a sign of its own. Negate it, or cast it to text",
}

var NullInJSONArray = &sql.Caveat{
	Name:     "maybe_json_null",
	Applies:  func(v, _ value.Value) bool { return v.Str() == "null" },
	Sentence: "%s is JSON's null, which an array here can't tell from NULL. Use jsonb_agg or jsonb_build_array, or nullif(x, 'null')",
}

var otherTimeForms = regexp.MustCompile(`(?i)^\s*(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?` +
	`(?:\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.]\d\d|\d{8}(?:$|[ t])|` + // 2027/1/4, 1/4/27, 20270104
	`(?:\d+[-/ ])?(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-/ ]+\d|\d\d?:\d\d(?::[\d.]+)? ?[ap]m)`) // 4 Jan 2027, Jan 4, 9:30 PM

var OtherTimeForm = &sql.Caveat{
	Name: "maybe_other_form",
	Applies: func(v, _ value.Value) bool {
		s := v.Str()
		if v.Kind() != value.KindString || len(s) > sql.MaxLiteralBytes || sql.MayBeRFC3339(s) && s[len(s)-1] == 'Z' {
			return false
		}
		// What has the ISO form and names no time, as February 30 does, is an error in PostgreSQL too.
		return !sql.TimePattern.MatchString(s) && otherTimeForms.MatchString(s) && sql.ParseInstant(s).IsNull()
	},
	Sentence: "%s holds a time in a form that PostgreSQL may read, and a cast here does not. Use to_timestamp with a template, or AT TIME ZONE for a zone's name",
}

// LooseTemplate is for to_timestamp and to_date, which in PostgreSQL take any separator, and text that ends early.
func LooseTemplate(template *formatting.Time) *sql.Caveat {
	return &sql.Caveat{
		Name: "maybe_other_template",
		Applies: func(v, _ value.Value) bool {
			return v.Kind() == value.KindString && template.FitsOnlyLoosely(v.Str())
		},
		Sentence: "%s holds a time that has other separators than the template, or ends before it does. Choose a template for each form, with CASE",
	}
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

func WithAlternativesReversed(tree *syntax.Regexp) *syntax.Regexp {
	return rewritten(tree, func(re *syntax.Regexp) *syntax.Regexp {
		if re.Op == syntax.OpAlternate {
			slices.Reverse(re.Sub)
		}
		return re
	})
}

func MustRepeatGroup(re *syntax.Regexp) bool {
	return (re.Op == syntax.OpPlus || re.Op == syntax.OpRepeat && re.Min > 0 && re.Max != 1) && Contains(re, isGroup)
}

func withoutGroups(tree *syntax.Regexp) *syntax.Regexp {
	return rewritten(tree, func(re *syntax.Regexp) *syntax.Regexp {
		if isGroup(re) {
			return re.Sub[0]
		}
		return re
	})
}

// WithLastRoundsApart writes (x)+ as x*(x).
func WithLastRoundsApart(re *syntax.Regexp) *syntax.Regexp {
	made := *re
	made.Sub = make([]*syntax.Regexp, len(re.Sub))
	for i, sub := range re.Sub {
		made.Sub[i] = WithLastRoundsApart(sub)
	}
	if !MustRepeatGroup(re) {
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

// RepeatsOptionalGroup finds a repetition whose last round, which alone counts in PostgreSQL, may skip a group or be empty.
func RepeatsOptionalGroup(re *syntax.Regexp) bool {
	if !isUnbounded(re) && (re.Op != syntax.OpRepeat || re.Max < 2) || !Contains(re, isGroup) {
		return false
	}
	maySkipGroup := func(part *syntax.Regexp) bool {
		maySkip := part.Op == syntax.OpAlternate || isQuantifier(part) && part.Op != syntax.OpPlus && part.Min == 0
		return maySkip && Contains(part, isGroup)
	}
	return MatchesEmpty(re.Sub[0], 0) || Contains(re.Sub[0], maySkipGroup)
}

var OtherRepeatedGroup = &sql.Caveat{
	Name:    "any_repeated_group",
	Applies: OtherMatch.Applies,
	Sentence: "a pattern applied to %s repeats a group, and RE2 and PostgreSQL may report different rounds of it. " +
		"Write (?:...) inside the repetition, and put the group round it",
}

var (
	NamedClass = regexp.MustCompile(`\[:\^?[a-z]+:\]`)
	// OddBrackets finds where similarTo would mistake the end of a set, or the markers that only substring uses.
	OddBrackets = regexp.MustCompile(`:\]|\[\^?\]|\\"`)
)

// rareForm is for the strings that match a pattern, and that parse does not read.
func rareForm(name, pattern string, parse func(string) value.Value, advice string) *sql.Caveat {
	form := regexp.MustCompile(`(?i)^\s*(?:` + pattern + `)`)
	return &sql.Caveat{
		Name: "maybe_rare_" + name,
		Applies: func(v, _ value.Value) bool {
			s := v.Str()
			return v.Kind() == value.KindString && len(s) <= sql.MaxLiteralBytes && form.MatchString(s) && (parse == nil || parse(s).IsNull())
		},
		Sentence: "%s is cast to " + name + ", and holds a form that PostgreSQL reads and that is not read so here. " + advice,
	}
}

// RareForms are by the name of the type that is cast to.
var RareForms = map[string]*sql.Caveat{
	"bool":  rareForm("bool", `(?:tru?|fa|fals?|ye|of)\s*$`, nil, "Compare it as text"),
	"time":  rareForm("time", `(?:t?\d{4}(?:\d\d(?:\.\d+)?)?(?:\s*(?:z|[+-][\d:]+))?|t\d\d?:[\d:.]+|allballs)\s*$`, nil, "Use to_timestamp with a template"),
	"date":  rareForm("date", `.*[ t](?:24:00|23:59:60)`, nil, "For 24:00 or a leap second, cast left(x, 10)"),
	"array": rareForm("array", `\{\s*\{|\[-?\d+:-?\d+\].*=`, nil, "Arrays have one dimension and start at 1; use jsonb"),
	"interval": rareForm("interval", `[+-]?\d+(?:-\d\d?(?:\s|$)|\s+[+-]?\d+:\d)|p(?:\d{4}-?\d\d|t\d\d:?\d\d)|`+
		`[+-]?[\d.]+\s*(?:c|cent|centur(?:y|ies)|decs?|mils?|millenni(?:a|um)|[mu]seconds?)\b`, sql.ParseInterval, "Write each part with its unit, as in 1 day 02:03"),
}

var EndOfDay = &sql.Caveat{
	Name:     "maybe_end_of_day",
	Applies:  func(v, _ value.Value) bool { return v.Kind() == value.KindInterval && v.Nanos() == value.Day },
	Sentence: "%s is 24:00, which a second cast to time would make 00:00. Leave that cast out",
}

// HasMixedParts reports whether a fraction of an interval has parts that PostgreSQL carries over in a way of its own.
func HasMixedParts(span value.Value) bool {
	return span.Kind() == value.KindInterval && (span.Months() != 0 || span.Days() != 0 && span.Clock() != 0 && span.Days() < 0 != (span.Clock() < 0))
}

// otherScaling compares f's result with that of PostgreSQL's interval_mul or interval_div, which round the days to six places.
func otherScaling(op sql.Op, f *sql.Function) *sql.Caveat {
	return &sql.Caveat{
		Name: "maybe_other_" + sql.DecimalNames[op],
		Applies: func(by, span value.Value) bool {
			if !HasMixedParts(span) || !by.IsNumber() || by.Float() == 0 {
				return false
			}
			scaled := func(n int64) float64 { return sql.FloatArithmetic(op, float64(n), by.Float()) }
			sixPlaces := func(x float64) float64 { return math.RoundToEven(x*1e6) / 1e6 }
			months, monthsLeft := math.Modf(scaled(int64(span.Months())))
			days, daysLeft := math.Modf(scaled(span.Days()))
			moreDays, moreLeft := math.Modf(sixPlaces(monthsLeft * 30))
			seconds := sixPlaces((daysLeft + moreLeft) * 86400)
			days += moreDays + math.Trunc(seconds/86400)
			nanos := scaled(span.Clock()) + math.Mod(seconds, 86400)*1e9
			ours := f.Eval(span, by, value.Null)
			return !ours.IsNull() && (float64(ours.Months()) != months || float64(ours.Days()) != days || math.Abs(float64(ours.Clock())-nanos) > 1000)
		},
		Sentence: "%s scales an interval with months or mixed signs, which PostgreSQL would split otherwise into days and hours. Scale extract(epoch FROM x) instead",
	}
}

var OtherProduct, OtherQuotient = otherScaling(sql.OpMul, MultiplyInterval), otherScaling(sql.OpDiv, DivideInterval)

// UncheckedPath is for #- and jsonb_set. PostgreSQL checks a step only when it gets there, and none in an empty array.
var UncheckedPath = &sql.Caveat{
	Name: "maybe_unchecked_path",
	Applies: func(whole, path value.Value) bool {
		if whole.Str() != "[]" && !strings.Contains(path.Str(), "null") || whole.IsNull() || path.IsNull() || jsontext.KindOf(whole.Str()) < jsontext.Array {
			return false
		}
		_, found := changeAtPath(whole.Str(), path.Str(), "", false)
		return found == sql.UnsuitableValue
	},
	Sentence: "a path into %s has a step that is NULL, or that is no index of an empty array. Test the value with jsonb_typeof first",
}

// IsLazyOnlyInPostgres finds x{2,2}?, which there makes a whole match as short as it can be. It can't be told from x{2}?, which does not.
func IsLazyOnlyInPostgres(re *syntax.Regexp) bool {
	return re.Op == syntax.OpRepeat && re.Min == re.Max && re.Flags&syntax.NonGreedy != 0
}

// MostRivals returns the length of the longest list of alternatives in which three may match at one place, or 0.
func MostRivals(re *syntax.Regexp) (most int) {
	starts, open, alike := map[rune]int{}, 0, 0
	for _, sub := range re.Sub {
		most = max(most, MostRivals(sub))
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

func WithAlternativeFirst(tree *syntax.Regexp, i int) *syntax.Regexp {
	return rewritten(tree, func(re *syntax.Regexp) *syntax.Regexp {
		if re.Op == syntax.OpAlternate && i < len(re.Sub) {
			re.Sub[0], re.Sub[i] = re.Sub[i], re.Sub[0]
		}
		return re
	})
}
