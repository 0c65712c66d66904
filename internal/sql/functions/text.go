package functions

import (
	"crypto/md5"
	"encoding/hex"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/substring"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// ExactConcatenate is || in a delete, where checkCost bounds the result's length.
var ExactConcatenate = &sql.Function{Params: takes(tAny, tAny), Result: tString,
	Eval: func(a, b, _ value.Value) value.Value { return value.String(sql.TextOf(a) + sql.TextOf(b)) }}

// maxBuiltBytes bounds a string that a function builds, unless its input was longer still.
const maxBuiltBytes = 1 << 20

// fits reports whether a string of the given size may be built from input.
func fits(size int, input string) bool { return size <= max(maxBuiltBytes, len(input)) }

var (
	OneString  = takes(tString)
	TwoStrings = takes(tString, tString)
	space      = []value.Value{value.String(" ")}
)

var Strings = map[string]*sql.Function{
	"lower":   overStrings(strings.ToLower),
	"upper":   overStrings(strings.ToUpper),
	"initcap": overStrings(initcap),
	"reverse": overStrings(func(s string) string {
		runes := []rune(s)
		slices.Reverse(runes)
		return string(runes)
	}),
	"md5": overStrings(func(s string) string {
		sum := md5.Sum([]byte(s))
		return hex.EncodeToString(sum[:])
	}),
	"length":       measuring(countCharacters),
	"octet_length": measuring(func(s string) int { return len(s) }),
	"ascii": measuring(func(s string) int {
		for _, r := range s {
			return int(r)
		}
		return 0
	}),
	"chr": {Params: takes(tNumber), Result: tString, Eval: func(a, _, _ value.Value) value.Value {
		if n, ok := Count(a); ok && n > 0 && utf8.ValidRune(rune(n)) {
			return value.String(string(rune(n)))
		}
		return value.Null
	}},
	"btrim": trimming(strings.Trim),
	"ltrim": trimming(strings.TrimLeft),
	"rtrim": trimming(strings.TrimRight),
	"starts_with": {Params: TwoStrings, Result: tBool, Eval: func(s, prefix, _ value.Value) value.Value {
		return value.Bool(strings.HasPrefix(s.Str(), prefix.Str()))
	}},
	"ends_with": {Params: TwoStrings, Result: tBool, Eval: func(s, suffix, _ value.Value) value.Value {
		return value.Bool(strings.HasSuffix(s.Str(), suffix.Str()))
	}},
	"strpos": {Params: TwoStrings, Result: tNumber, Declares: AlwaysInteger, Eval: func(s, part, _ value.Value) value.Value {
		before, _, found := strings.Cut(s.Str(), part.Str())
		if !found {
			return value.Int(0)
		}
		return value.Int(int64(utf8.RuneCountInString(before)) + 1)
	}},
	"substr": {Params: takes(tString, tNumber, tNumber), Optional: []value.Value{value.Int(math.MaxInt64)}, Result: tString, Eval: substr},
	"left": cutting(func(s string, n int) string {
		if n < 0 {
			n += utf8.RuneCountInString(s)
		}
		return s[:runeOffset(s, n)]
	}),
	"right": cutting(func(s string, n int) string {
		if n < 0 {
			return s[runeOffset(s, -n):]
		}
		return s[runeOffset(s, utf8.RuneCountInString(s)-n):]
	}),
	"split_part": {Params: takes(tString, tString, tNumber), Result: tString, Eval: splitPart},
	"replace":    {Params: takes(tString, tString, tString), Result: tString, OnNull: sql.NullIsTooLarge, Eval: replace},
	"translate":  {Params: takes(tString, tString, tString), Result: tString, Eval: translate},
	"repeat": {Params: takes(tString, tNumber), Result: tString, OnNull: sql.NullIsTooLarge, Eval: func(s, times, _ value.Value) value.Value {
		n := roughCount(times)
		if !fits(n*len(s.Str()), s.Str()) {
			return value.Null
		}
		return value.String(strings.Repeat(s.Str(), n))
	}},
	"lpad": padding(func(s, fill string) string { return fill + s }),
	"rpad": padding(func(s, fill string) string { return s + fill }),
	"typeof": {Params: takes(tAny), Result: tString, Eval: func(a, _, _ value.Value) value.Value {
		return value.String(a.Type().String())
	}},
	"bit_length": measuring(func(s string) int { return 8 * len(s) }),
	"to_hex": {Params: takes(tNumber), Result: tString, Eval: func(n, _, _ value.Value) value.Value {
		if n.Kind() != value.KindInt || n.Int() < 0 {
			return value.Null // PostgreSQL's digits for a negative number depend on its width.
		}
		return value.String(strconv.FormatInt(n.Int(), 16))
	}},
}

// Concatenate is ||, which writes out values of every type as casting to text does.
var Concatenate = Concatenating(sql.TextOf)

func Concatenating(text func(value.Value) string) *sql.Function {
	eval := func(a, b, _ value.Value) value.Value {
		// A little may be added to even the longest of an event's strings.
		left, right := text(a), text(b)
		if !fits(len(left)+len(right), "") && min(len(left), len(right)) > 1024 {
			return value.Null
		}
		return value.String(left + right)
	}
	return &sql.Function{Params: takes(tAny, tAny), Result: tString, OnNull: sql.NullIsTooLarge, Eval: eval}
}

func overStrings(f func(string) string) *sql.Function {
	return &sql.Function{Params: OneString, Result: tString, Eval: func(s, _, _ value.Value) value.Value {
		return value.String(f(s.Str()))
	}}
}

func measuring(f func(string) int) *sql.Function {
	return &sql.Function{Params: OneString, Result: tNumber, Declares: AlwaysInteger, Eval: func(s, _, _ value.Value) value.Value {
		return value.Int(int64(f(s.Str())))
	}}
}

// MaxCharacterSet bounds the sets given to trim and translate, which are
// searched once for each character of the input.
const MaxCharacterSet = 1024

func trimming(f func(s, cutset string) string) *sql.Function {
	return &sql.Function{Params: TwoStrings, Optional: space, Result: tString, Eval: func(s, cutset, _ value.Value) value.Value {
		if len(cutset.Str()) > MaxCharacterSet {
			return value.Null
		}
		return value.String(f(s.Str(), cutset.Str()))
	}}
}

func cutting(f func(s string, n int) string) *sql.Function {
	return &sql.Function{Params: takes(tString, tNumber), Result: tString, Eval: func(s, length, _ value.Value) value.Value {
		if n, ok := Count(length); ok {
			return value.String(f(s.Str(), n))
		}
		return value.Null
	}}
}

func padding(attach func(s, fill string) string) *sql.Function {
	eval := func(a, length, with value.Value) value.Value {
		s, n, fill := a.Str(), roughCount(length), with.Str()
		missing := n - utf8.RuneCountInString(s)
		if missing <= 0 || fill == "" {
			return value.String(s[:runeOffset(s, n)])
		}
		perFill := utf8.RuneCountInString(fill)
		if !fits(len(s)+missing/perFill*len(fill), "") {
			return value.Null
		}
		return value.String(attach(s, strings.Repeat(fill, missing/perFill)+fill[:runeOffset(fill, missing%perFill)]))
	}
	return &sql.Function{Params: takes(tString, tNumber, tString), Optional: space, Result: tString, OnNull: sql.NullIsTooLarge, Eval: eval}
}

// Count returns a whole number, held within a range that no string's length
// reaches and where sums and products can't overflow.
func Count(v value.Value) (int, bool) {
	return int(max(-math.MaxInt32, min(v.Int(), math.MaxInt32))), v.Kind() == value.KindInt
}

// roughCount returns any number as a count from zero up.
func roughCount(v value.Value) int { return int(max(0, min(math.Round(v.Float()), math.MaxInt32))) }

// runeOffset returns the length in bytes of the first n characters of s.
func runeOffset(s string, n int) int {
	for i := range s {
		if n <= 0 {
			return i
		}
		n--
	}
	return len(s)
}

func substr(a, start, length value.Value) value.Value {
	first, ok := Count(start)
	if !ok || length.Kind() != value.KindInt || length.Int() < 0 {
		return value.Null
	}
	// Positions before the first character use up some of the length.
	if start.Int() < 1 {
		length = value.Int(max(length.Int()+start.Int(), 1) - 1)
	}
	n, _ := Count(length)
	s := a.Str()[runeOffset(a.Str(), first-1):]
	if n < len(s) {
		s = s[:runeOffset(s, n)]
	}
	return value.String(s)
}

func splitPart(a, b, c value.Value) value.Value {
	s, separator := a.Str(), b.Str()
	n, ok := Count(c)
	switch {
	case !ok || n == 0:
		return value.Null
	case separator == "" && (n == 1 || n == -1):
		return a
	case separator == "":
		return value.String("")
	case n < 0:
		n += strings.Count(s, separator) + 2
	}
	for part := range strings.SplitSeq(s, separator) {
		n--
		if n == 0 {
			return value.String(part)
		}
	}
	return value.String("")
}

func replace(a, b, c value.Value) value.Value {
	s, from, to := a.Str(), b.Str(), c.Str()
	if from == "" {
		return a
	}
	if growth := len(to) - len(from); growth > 0 && !fits(len(s)+growth*strings.Count(s, from), s) {
		return value.Null
	}
	return value.String(strings.ReplaceAll(s, from, to))
}

func translate(s, b, c value.Value) value.Value {
	if max(len(b.Str()), len(c.Str())) > MaxCharacterSet {
		return value.Null
	}
	from, to := []rune(b.Str()), []rune(c.Str())
	index := func(r rune) int { return slices.Index(from, r) }
	if len(from)*len(s.Str()) > 1<<16 && len(from) > 16 { // a search for each character would take too long
		places := make(map[rune]int, len(from))
		for i, r := range slices.Backward(from) {
			places[r] = i + 1
		}
		index = func(r rune) int { return places[r] - 1 }
	}
	return value.String(strings.Map(func(r rune) rune {
		switch i := index(r); {
		case i < 0:
			return r
		case i < len(to):
			return to[i]
		}
		return -1
	}, s.Str()))
}

func initcap(s string) string {
	inWord := false
	return strings.Map(func(r rune) rune {
		first := !inWord
		inWord = unicode.IsLetter(r) || unicode.IsDigit(r)
		if first {
			return unicode.ToUpper(r)
		}
		return unicode.ToLower(r)
	}, s)
}

var QuoteLiteral = &sql.Function{Params: OneString, Result: tString, OnNull: sql.NullIsTooLarge, Eval: func(v, _, _ value.Value) value.Value {
	if !fits(len(v.Str()), "") {
		return value.Null
	}
	quoted := "'" + strings.NewReplacer("'", "''", `\`, `\\`).Replace(v.Str()) + "'"
	if strings.Contains(quoted, `\`) {
		quoted = "E" + quoted
	}
	return value.String(quoted)
}}

var FormatSpecifier = regexp.MustCompile(`^%(?:([1-9]\d{0,3})\$)?(-?)([1-9]\d{0,3})?([sLI])`)

func countCharacters(s string) int {
	if substring.IsASCII(s) {
		return len(s)
	}
	return utf8.RuneCountInString(s)
}
