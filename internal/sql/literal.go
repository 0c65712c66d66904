package sql

import (
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

// MaxLiteralBytes bounds the work of reading a number, a time or an interval.
const MaxLiteralBytes = 1024

// ParseNumber reads a decimal number, or gives NULL. An integer stays exact.
func ParseNumber(s string) value.Value {
	s = strings.TrimSpace(s)
	if s == "" || len(s) > MaxLiteralBytes || strings.Trim(s, "0123456789+-.eE") != "" || strings.ContainsAny(s, "xX_") {
		return value.Null
	}
	if !strings.ContainsAny(s, ".eE") {
		if n, err := strconv.ParseInt(s, 10, 64); err == nil {
			return value.Int(n)
		}
		if n, ok := new(big.Int).SetString(s, 10); ok {
			return FromBig(n)
		}
	}
	f, err := strconv.ParseFloat(s, 64)
	if err != nil {
		return value.Null
	}
	return value.Float(f)
}

func ParseBool(s string) value.Value {
	switch strings.ToLower(strings.TrimSpace(s)) {
	case "t", "true", "y", "yes", "on", "1":
		return value.Bool(true)
	case "f", "false", "n", "no", "off", "0":
		return value.Bool(false)
	}
	return value.Null
}

var TimePattern = regexp.MustCompile(`(?i)^(\d{4})-(\d\d?)-(\d\d?)` +
	`(?:(?:t| +)(\d\d?):(\d\d)(?::(\d\d)(?:\.(\d+))?)?)? *(?:z|utc|gmt|([+-])(\d\d?)(?::?(\d\d)(?::00)?)?)?$`)

// ParseTime reads RFC 3339 and PostgreSQL's looser forms of it. The result may
// lie beyond what int64 nanoseconds can hold.
func ParseTime(s string) (time.Time, bool) {
	if t, err := time.Parse(time.RFC3339Nano, s); err == nil {
		return t, true
	}
	s = strings.TrimSpace(s)
	if len(s) > MaxLiteralBytes {
		return time.Time{}, false
	}
	switch strings.ToLower(s) {
	case "epoch":
		return time.Unix(0, 0), true
	case "infinity", "+infinity":
		return Latest.Add(1), true
	case "-infinity":
		return earliest.Add(-1), true
	}
	match := TimePattern.FindStringSubmatch(s)
	if match == nil {
		return time.Time{}, false
	}
	match[7] = (match[7] + "000000000")[:9]
	var n [11]int
	for i, digits := range match {
		if digits != "" && i != 0 && i != 8 {
			n[i], _ = strconv.Atoi(digits)
		}
	}
	date := time.Date(n[1], time.Month(n[2]), n[3], 0, 0, 0, 0, time.UTC)
	clock := time.Duration(n[4]*value.Hour + n[5]*value.Minute + n[6]*value.Second + n[7])
	offset := time.Duration(n[9]*value.Hour + n[10]*value.Minute)
	if match[8] == "-" {
		offset = -offset
	}
	valid := int(date.Month()) == n[2] && date.Day() == n[3] && n[5] < 60 && n[6] <= 60 && clock <= value.Day && n[9] < 24 && n[10] < 60
	return date.Add(clock - offset), valid
}

// Unit is a length of time, in one of an interval's two measures.
type Unit struct{ Months, Nanos int64 }

var Units = map[string]Unit{
	"nanosecond": {Nanos: 1}, "microsecond": {Nanos: 1e3}, "millisecond": {Nanos: 1e6},
	"second": {Nanos: value.Second}, "minute": {Nanos: value.Minute}, "hour": {Nanos: value.Hour},
	"day": {Nanos: value.Day}, "week": {Nanos: 7 * value.Day},
	"month": {Months: 1}, "quarter": {Months: 3}, "year": {Months: 12}, "decade": {Months: 120},
}

var unitAbbreviations = map[string]string{
	"ns": "nanosecond", "us": "microsecond", "usec": "microsecond", "ms": "millisecond", "msec": "millisecond",
	"s": "second", "sec": "second", "m": "minute", "min": "minute", "h": "hour", "hr": "hour",
	"d": "day", "w": "week", "mon": "month", "qtr": "quarter", "y": "year", "yr": "year",
}

// UnitName returns the singular, unabbreviated form of a unit's name.
func UnitName(s string) string {
	s = strings.ToLower(s)
	if len(s) > 2 {
		s = strings.TrimSuffix(s, "s")
	}
	if name, ok := unitAbbreviations[s]; ok {
		return name
	}
	return s
}

var (
	intervalTerm = regexp.MustCompile(`^([+-]?) *(?:(\d+):(\d\d?)(?::(\d\d?(?:\.\d+)?))?|(\d+\.?\d*|\.\d+) *([a-z]*))[ ,]*`)
	isoInterval  = regexp.MustCompile(`^p((?:-?[\d.]+[ymwd])*)(?:t((?:-?[\d.]+[hms])+))?$`)
)

// ParseInterval reads '1 day 2 hours', '1h30m', '02:30:00', '5 minutes ago' or
// 'PT5M', or gives NULL. A last number without a unit is seconds.
// PostgreSQL rounds a fraction of a year to whole months.
func ParseInterval(s string) value.Value { return ReadInterval(s, CurrentDialect) }

// minutesAndSeconds is a time of two parts with a fraction, such as 5:30.5, which has no hours.
var minutesAndSeconds = regexp.MustCompile(`(^|[^\d:])(\d+:\d\d?\.\d+)`)

func ReadInterval(s string, d Dialect) value.Value {
	roundYears := d > DialectOriginal
	if len(s) > MaxLiteralBytes {
		return value.Null
	}
	s = strings.ToLower(strings.Join(strings.Fields(s), " "))
	if d >= DialectStrict {
		s = minutesAndSeconds.ReplaceAllString(s, "${1}0:$2")
	}
	if iso := isoInterval.FindStringSubmatch(s); iso != nil {
		s = strings.ReplaceAll(iso[1], "m", "mon") + iso[2]
	}
	s, ago := strings.CutSuffix(strings.TrimLeft(s, "@ "), " ago")
	months, days, nanos := new(big.Rat), new(big.Int), new(big.Rat)
	add := func(negative bool, number string, u Unit) {
		// The zeros keep a leading 0 from meaning octal and a leading point valid.
		whole, fraction, _ := strings.Cut(number, ".")
		n, _ := new(big.Rat).SetString("0" + whole + "." + fraction + "0")
		if negative != ago {
			n.Neg(n)
		}
		termMonths := new(big.Rat).Mul(n, big.NewRat(u.Months, 1))
		if roundYears && u.Months >= 12 {
			termMonths.SetInt(RoundRat(termMonths))
		}
		months.Add(months, termMonths)
		days.Add(days, TruncRat(daysOf(FractionOf(termMonths))))
		days.Add(days, TruncRat(new(big.Rat).Mul(n, big.NewRat(u.Nanos/value.Day, 1))))
		nanos.Add(nanos, n.Mul(n, big.NewRat(u.Nanos, 1)))
	}
	for {
		term := intervalTerm.FindStringSubmatch(s)
		if term == nil {
			return value.Null
		}
		s = s[len(term[0]):]
		u, known := Units[UnitName(term[6])]
		switch negative := term[1] == "-"; {
		case term[2] != "":
			for i, name := range [...]string{"hour", "minute", "second"} {
				add(negative, term[2+i], Units[name])
			}
		case known:
			add(negative, term[5], u)
		case term[6] == "" && s == "":
			add(negative, term[5], Units["second"])
		default:
			return value.Null
		}
		if s == "" {
			return WithDays(intervalOf(months, nanos), days.Int64())
		}
	}
}

func ParseInstant(s string) value.Value {
	t, ok := ParseTime(s)
	if !ok {
		return value.Null
	}
	return FromGoTime(t)
}

func FromText(v value.Value, to value.Type, parse func(string) value.Value) value.Value {
	switch v.Type() {
	case to:
		return v
	case tString:
		return parse(v.Str())
	}
	return value.Null
}

// IsTime reports whether v is a time, or a string that reads as one within the range that can be computed with.
func IsTime(v value.Value) bool { return !FromText(v, tTime, ParseInstant).IsNull() }

var offsetSuffix = regexp.MustCompile(`^(.*:\d\d(?:\.\d+)?|\d+-\d+-\d+) *[+-]\d\d?(?::?\d\d(?::00)?)?$`)

func WithoutOffset(s string) string {
	if len(s) > MaxLiteralBytes || strings.HasSuffix(s, "Z") {
		return s
	}
	match := offsetSuffix.FindStringSubmatch(strings.TrimSpace(s))
	if match == nil {
		return s
	}
	return match[1]
}

// Every time is kept as nanoseconds in UTC. A local time is a Timestamp whose
// nanoseconds are what the zone's clocks show.

// ZoneOf returns the zone that a name or an interval stands for, or nil.
func ZoneOf(v value.Value) *zone.Zone {
	const longestName = 64
	switch {
	case v.Kind() == value.KindString && len(v.Str()) <= longestName:
		return zone.Load(v.Str())
	case v.Kind() == value.KindInterval && v.Months() == 0 && v.Days() == 0:
		return zone.Fixed(int(v.Nanos() / value.Second))
	}
	return nil
}

// CutZone splits a literal such as '2027-01-04 09:00 Europe/Berlin'.
func CutZone(text string) (local, name string, ok bool) {
	space := strings.LastIndexByte(text, ' ')
	local, name = text[:max(0, space)], text[space+1:]
	t, isTime := ParseTime(local)
	isBare := isTime && WithoutOffset(local) == local && !strings.ContainsAny(local, "zZ") && !FromGoTime(t).IsNull()
	return local, name, isBare && !strings.ContainsAny(name, "0123456789") && ZoneOf(value.String(name)) != nil
}

// ParseExactly reads a number with all of its digits and places, or gives NULL.
func ParseExactly(text string) value.Value {
	text = strings.TrimSpace(text)
	d, ok := numeric.Parse(text)
	switch {
	case !ok:
		return value.Null
	case strings.ContainsAny(text, ".eE"):
		return value.Numeric(d)
	}
	return integerOf(d)
}

// Events keep their other times, such as started_at, as strings. Those in RFC 3339
// form count as times wherever the expression around them calls for one.

// MayBeRFC3339 is a quick test that every RFC 3339 time passes.
func MayBeRFC3339(s string) bool {
	return len(s) >= len("2006-01-02T15:04:05Z") && len(s) <= MaxLiteralBytes &&
		s[4] == '-' && s[7] == '-' && s[13] == ':' && s[16] == ':' && s[19] != ','
}

// ParseRFC3339 reads the forms that an event's time may have: the T and the Z in
// either case, a space for the T, and a leap second as the next minute's first.
func ParseRFC3339(s string) (time.Time, bool) {
	if !MayBeRFC3339(s) {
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

// TimeInString returns the time that a string plainly holds: a full ISO date, alone or before a time
// of day. A cast reads more, such as 2026-3-1 and 2026-03-21-01, but those may well be ids.
func TimeInString(s string) (time.Time, bool) {
	const date = len(time.DateOnly)
	if len(s) < date || s[4] != '-' || s[7] != '-' || len(s) > date && (!strings.Contains("Tt ", s[date:date+1]) || !strings.Contains(s, ":")) {
		return time.Time{}, false
	}
	return ParseTime(s)
}
