package sql

import (
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Events keep their other times, such as started_at, as strings. Those in RFC 3339
// form count as times wherever the expression around them calls for one.

// mayBeRFC3339 is a quick test that every RFC 3339 time passes.
func mayBeRFC3339(s string) bool {
	return len(s) >= len("2006-01-02T15:04:05Z") && len(s) <= maxLiteralBytes &&
		s[4] == '-' && s[7] == '-' && s[13] == ':' && s[16] == ':' && s[19] != ','
}

// parseRFC3339 reads the forms that an event's time may have: the T and the Z in
// either case, a space for the T, and a leap second as the next minute's first.
func parseRFC3339(s string) (time.Time, bool) {
	if !mayBeRFC3339(s) {
		return time.Time{}, false
	}
	if s[10] == ' ' || s[10] == 't' || s[len(s)-1] == 'z' {
		s = strings.ToUpper(s[:10] + "T" + s[11:])
	}
	var leap time.Duration
	if s[17:19] == "60" {
		s, leap = s[:17]+"59"+s[19:], time.Second
	}
	t, err := time.Parse(time.RFC3339Nano, s)
	return t.Add(leap), err == nil
}

var stringAsTime = converting(tTime, nil, func(v value.Value) value.Value {
	return fromText(v, tTime, func(s string) value.Value {
		if t, ok := parseRFC3339(s); ok {
			return fromGoTime(t)
		}
		return value.Null
	})
})

// asTime returns e for a place that calls for a time. If e may give strings, those
// in RFC 3339 form become times, and its other values NULL with a warning. A
// quoted literal is left to parseLiteral, which knows more forms.
func (b *builder) asTime(e *Expr) *Expr {
	if b.original || e.quoted || e.isNull() || e.Type != tAny && e.Type != tString {
		return e
	}
	b.expectTypes(e, TypesOf(tTime))
	return b.call("as_time", stringAsTime, e)
}

// timesCompareOtherwise reports whether two strings are both RFC 3339 times, of
// which the comparison op would not give the result that it gave of the strings.
func timesCompareOtherwise(op Op, a, b string, ofStrings bool) bool {
	if !mayBeRFC3339(a) || !mayBeRFC3339(b) {
		return false
	}
	if len(a) == len(b) && a[10] == b[10] && a[len(a)-1] == 'Z' && b[len(b)-1] == 'Z' {
		return false // Times that are written alike sort alike.
	}
	first, firstOK := parseRFC3339(a)
	second, secondOK := parseRFC3339(b)
	return firstOK && secondOK && op.holds(first.Compare(second)) != ofStrings
}
