package value

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// String returns v as AppendText writes it.
func (v Value) String() string {
	if v.Kind() == KindString {
		return v.s
	}
	var buf [40]byte
	return string(AppendText(buf[:0], v))
}

// MarshalJSON returns v as AppendJSON writes it.
func (v Value) MarshalJSON() ([]byte, error) { return AppendJSON(nil, v), nil }

// AppendJSON appends v as it appears in an answer's rows.
func AppendJSON(dst []byte, v Value) []byte {
	switch v.Kind() {
	case KindNull:
		return append(dst, "null"...)
	case KindString:
		return appendQuoted(dst, v.s)
	case KindTime, KindInterval:
		return append(AppendText(append(dst, '"'), v), '"')
	}
	return AppendText(dst, v)
}

// AppendText appends v without quotes: integers and numerics in full but for zeros at the end of
// a fraction, floats with the fewest digits that read back the same, times in RFC 3339, intervals as PostgreSQL
// writes them.
func AppendText(dst []byte, v Value) []byte {
	switch v.Kind() {
	case KindNull:
		return append(dst, "NULL"...)
	case KindBool:
		return strconv.AppendBool(dst, v.n != 0)
	case KindInt:
		return strconv.AppendInt(dst, v.n, 10)
	case KindFloat:
		// Past int64 the exponent tells readers that this is not an exact integer.
		f, format := v.Float(), byte('f')
		if abs := math.Abs(f); abs < 1e-6 || abs >= 0x1p63 {
			format = 'e'
		}
		return strconv.AppendFloat(dst, f, format, -1, 64)
	case KindNumeric:
		return v.Decimal().AppendTrimmed(dst)
	case KindTime:
		return time.Unix(0, v.n).UTC().AppendFormat(dst, time.RFC3339Nano)
	case KindInterval:
		return append(dst, formatInterval(v)...)
	}
	return append(dst, v.s...)
}

func formatInterval(v Value) string {
	var parts []string
	sign := "" // a positive part has a plus if the part before it is negative
	for i, n := range [...]int64{int64(v.months / 12), int64(v.months % 12), v.Days()} {
		if n == 0 {
			continue
		}
		part := fmt.Sprintf("%d %s", n, [...]string{"year", "mon", "day"}[i])
		if n != 1 {
			part += "s"
		}
		if n > 0 {
			part, sign = sign+part, ""
		} else {
			sign = "+"
		}
		parts = append(parts, part)
	}
	if rest := v.Clock(); rest != 0 || parts == nil {
		if rest < 0 {
			sign, rest = "-", -rest
		}
		clock := fmt.Sprintf("%s%02d:%02d:%02d.%09d", sign, rest/Hour, rest/Minute%60, rest/Second%60, rest%Second)
		parts = append(parts, strings.TrimSuffix(strings.TrimRight(clock, "0"), "."))
	}
	return strings.Join(parts, " ")
}

func appendQuoted(dst []byte, s string) []byte {
	const hex = "0123456789abcdef"
	if !utf8.ValidString(s) {
		s = strings.ToValidUTF8(s, "\uFFFD")
	}
	dst = append(dst, '"')
	start := 0
	for i := range len(s) {
		c := s[i]
		if c >= ' ' && c != '"' && c != '\\' {
			continue
		}
		dst = append(dst, s[start:i]...)
		start = i + 1
		switch c {
		case '"', '\\':
			dst = append(dst, '\\', c)
		case '\n':
			dst = append(dst, `\n`...)
		case '\t':
			dst = append(dst, `\t`...)
		default:
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
	}
	return append(append(dst, s[start:]...), '"')
}
