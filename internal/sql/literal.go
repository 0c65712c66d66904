package sql

import (
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// maxLiteralBytes bounds the work of reading a number, a time or an interval.
const maxLiteralBytes = 1024

// parseNumber reads a decimal number, or gives NULL. An integer stays exact.
func parseNumber(s string) value.Value {
	s = strings.TrimSpace(s)
	if s == "" || len(s) > maxLiteralBytes || strings.Trim(s, "0123456789+-.eE") != "" || strings.ContainsAny(s, "xX_") {
		return value.Null
	}
	if !strings.ContainsAny(s, ".eE") {
		if n, err := strconv.ParseInt(s, 10, 64); err == nil {
			return value.Int(n)
		}
		if n, ok := new(big.Int).SetString(s, 10); ok {
			return fromBig(n)
		}
	}
	f, err := strconv.ParseFloat(s, 64)
	if err != nil {
		return value.Null
	}
	return value.Float(f)
}

func parseBool(s string) value.Value {
	switch strings.ToLower(strings.TrimSpace(s)) {
	case "t", "true", "y", "yes", "on", "1":
		return value.Bool(true)
	case "f", "false", "n", "no", "off", "0":
		return value.Bool(false)
	}
	return value.Null
}

func isUTC(zone string) bool {
	switch strings.ToLower(zone) {
	case "utc", "etc/utc", "gmt", "z", "+00", "+00:00":
		return true
	}
	return false
}

var timePattern = regexp.MustCompile(`(?i)^(\d{4})-(\d\d?)-(\d\d?)` +
	`(?:(?:t| +)(\d\d?):(\d\d)(?::(\d\d)(?:\.(\d+))?)?)? *(?:z|utc|gmt|([+-])(\d\d?)(?::?(\d\d)(?::00)?)?)?$`)

// parseTime reads RFC 3339 and PostgreSQL's looser forms of it. The result may
// lie beyond what int64 nanoseconds can hold.
func parseTime(s string) (time.Time, bool) {
	if t, err := time.Parse(time.RFC3339Nano, s); err == nil {
		return t, true
	}
	s = strings.TrimSpace(s)
	if len(s) > maxLiteralBytes {
		return time.Time{}, false
	}
	switch strings.ToLower(s) {
	case "epoch":
		return time.Unix(0, 0), true
	case "infinity", "+infinity":
		return latest.Add(1), true
	case "-infinity":
		return earliest.Add(-1), true
	}
	match := timePattern.FindStringSubmatch(s)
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

// unit is a length of time, in one of an interval's two measures.
type unit struct{ months, nanos int64 }

var units = map[string]unit{
	"nanosecond": {nanos: 1}, "microsecond": {nanos: 1e3}, "millisecond": {nanos: 1e6},
	"second": {nanos: value.Second}, "minute": {nanos: value.Minute}, "hour": {nanos: value.Hour},
	"day": {nanos: value.Day}, "week": {nanos: 7 * value.Day},
	"month": {months: 1}, "quarter": {months: 3}, "year": {months: 12}, "decade": {months: 120},
}

var unitAbbreviations = map[string]string{
	"ns": "nanosecond", "us": "microsecond", "usec": "microsecond", "ms": "millisecond", "msec": "millisecond",
	"s": "second", "sec": "second", "m": "minute", "min": "minute", "h": "hour", "hr": "hour",
	"d": "day", "w": "week", "mon": "month", "qtr": "quarter", "y": "year", "yr": "year",
}

// unitName returns the singular, unabbreviated form of a unit's name.
func unitName(s string) string {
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

// parseInterval reads '1 day 2 hours', '1h30m', '02:30:00', '5 minutes ago' or
// 'PT5M', or gives NULL. A last number without a unit is seconds.
// PostgreSQL rounds a fraction of a year to whole months.
func parseInterval(s string) value.Value { return readInterval(s, CurrentDialect) }

// minutesAndSeconds is a time of two parts with a fraction, such as 5:30.5, which has no hours.
var minutesAndSeconds = regexp.MustCompile(`(^|[^\d:])(\d+:\d\d?\.\d+)`)

func readInterval(s string, d Dialect) value.Value {
	roundYears := d > DialectOriginal
	if len(s) > maxLiteralBytes {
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
	add := func(negative bool, number string, u unit) {
		// The zeros keep a leading 0 from meaning octal and a leading point valid.
		whole, fraction, _ := strings.Cut(number, ".")
		n, _ := new(big.Rat).SetString("0" + whole + "." + fraction + "0")
		if negative != ago {
			n.Neg(n)
		}
		termMonths := new(big.Rat).Mul(n, big.NewRat(u.months, 1))
		if roundYears && u.months >= 12 {
			termMonths.SetInt(roundRat(termMonths))
		}
		months.Add(months, termMonths)
		days.Add(days, truncRat(daysOf(fractionOf(termMonths))))
		days.Add(days, truncRat(new(big.Rat).Mul(n, big.NewRat(u.nanos/value.Day, 1))))
		nanos.Add(nanos, n.Mul(n, big.NewRat(u.nanos, 1)))
	}
	for {
		term := intervalTerm.FindStringSubmatch(s)
		if term == nil {
			return value.Null
		}
		s = s[len(term[0]):]
		u, known := units[unitName(term[6])]
		switch negative := term[1] == "-"; {
		case term[2] != "":
			for i, name := range [...]string{"hour", "minute", "second"} {
				add(negative, term[2+i], units[name])
			}
		case known:
			add(negative, term[5], u)
		case term[6] == "" && s == "":
			add(negative, term[5], units["second"])
		default:
			return value.Null
		}
		if s == "" {
			return withDays(intervalOf(months, nanos), days.Int64())
		}
	}
}
