package sql

import (
	"cmp"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Collation is an order of strings. Whatever sorts or picks among an expression's values goes by its Collation.
type Collation uint8

const (
	// ByText goes by bytes.
	ByText Collation = iota
	// ByContent is for a field's strings, which are also how an event's times and arrays are kept. Times go by
	// their instants, and stand among text where their TimeSortText would. Arrays go by their elements, just after "[".
	ByContent
)

// Collation is ByText for what a cast or a function has made text, and for a field that has lookalikes.
func (e *Expr) Collation() Collation {
	if (e.MayHoldArray() || e.OfField) && !e.ByBytes {
		return ByContent
	}
	return ByText
}

// Content is a set of what strings hold. A comparison of two that hold different things goes by their text.
type Content uint8

const (
	PlainText Content = 1 << iota
	timeText
	arrayText
)

func ContentOf(v value.Value) Content {
	if HoldsArray(v) {
		return arrayText
	}
	if _, isTime := timeToSort(v.Str()); isTime {
		return timeText
	}
	return PlainText
}

// Compare is value.Compare, by which two spellings of one time or array tie.
func (c Collation) Compare(a, b value.Value) (order int, ok bool) {
	if c.decides(a, b) {
		return compareContents(a, b), true
	}
	return value.Compare(a, b)
}

// Order is value.Order, with the ties of Compare.
func (c Collation) Order(a, b value.Value) int {
	if c.decides(a, b) {
		return compareContents(a, b)
	}
	return value.Order(a, b)
}

// OrderForms is value.OrderForms, so it tells spellings apart.
func (c Collation) OrderForms(a, b value.Value) int {
	if c.decides(a, b) {
		if order := compareContents(a, b); order != 0 {
			return order
		}
	}
	return value.OrderForms(a, b)
}

func (c Collation) decides(a, b value.Value) bool {
	return c == ByContent && a.Kind() == value.KindString && b.Kind() == value.KindString
}

func compareContents(a, b value.Value) int {
	x, y := a.Str(), b.Str()
	if strings.HasPrefix(x, "[") && strings.HasPrefix(y, "[") && x != y {
		switch first, second := HoldsArray(a), HoldsArray(b); {
		case first && second:
			return CompareArrays(x, y)
		case first:
			return cmp.Or(strings.Compare("[", y), 1)
		case second:
			return cmp.Or(strings.Compare(x, "["), -1)
		}
	}
	if !mayBeTime(x) && !mayBeTime(y) || writtenAlike(x, y) {
		return strings.Compare(x, y)
	}
	first, isFirst := timeToSort(x)
	second, isSecond := timeToSort(y)
	switch {
	case isFirst && isSecond:
		return first.Compare(second)
	case isFirst:
		x = sortTextOf(first)
	case isSecond:
		y = sortTextOf(second)
	}
	return strings.Compare(x, y)
}

// TimeSortText returns the text by which a string that is no array sorts under ByContent.
func TimeSortText(s string) string {
	if t, isTime := timeToSort(s); isTime {
		return sortTextOf(t)
	}
	return s
}

func sortTextOf(t time.Time) string {
	// A bare date stands before all text that begins with it.
	text := strings.TrimSuffix(t.UTC().Format("2006-01-02T15:04:05.000000000"), "T00:00:00.000000000")
	if t.UTC().Year() > 9999 { // by its offset
		return "9999-13" + text
	}
	return text
}

func mayBeTime(s string) bool {
	const longest = 64
	return len(s) >= len(time.DateOnly) && len(s) <= longest && s[4] == '-' && s[7] == '-'
}

// timeToSort is TimeInString, but quick for a line of a log that only begins with a time.
func timeToSort(s string) (time.Time, bool) {
	if !mayBeTime(s) || !strings.Contains("0123456789ZzCcTt ", s[len(s)-1:]) {
		return time.Time{}, false
	}
	return TimeInString(s)
}

// writtenAlike reports whether two strings differ only in digits that come before any offset. Such times sort as their text does.
func writtenAlike(a, b string) bool {
	if len(a) != len(b) {
		return false
	}
	for i := range len(a) {
		switch {
		case i > len(time.DateOnly) && (a[i] == '+' || a[i] == '-'):
			return a[i:] == b[i:]
		case a[i] != b[i] && (a[i]-'0' > 9 || b[i]-'0' > 9):
			return false
		}
	}
	return true
}

// misordering returns the warnings for two strings that e has compared as text, and that ByContent would give the opposite result.
func (e *Expr) misordering(a, b value.Value) Warnings {
	if e.Args[0].ByBytes || e.Args[1].ByBytes {
		return 0
	}
	shared, ofFields := ContentOf(a)&ContentOf(b), e.Args[0].Type == tAny && e.Args[1].Type == tAny
	return TimesAsStrings.When(shared == timeText) | misordered.When(ofFields && shared != 0)
}

// ContentOrder compares two strings by OrderOfPair.
var ContentOrder = &Function{Params: takes(value.TypeString, value.TypeString), Result: value.TypeNumber,
	Eval: func(a, b, _ value.Value) value.Value { return value.Int(int64(OrderOfPair(a, b))) }}
