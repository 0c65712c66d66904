package event

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"time"
)

// This file is the one reader of events' times, whichever way they come in. All are nanoseconds since 1970.

const (
	// endOfTime is the start of 2262, in seconds. Times must lie below it.
	endOfTime = 9214646400
	// Year2000 divides times from look-alikes: a smaller number is more likely a duration, an uptime or a counter.
	Year2000 = 946684800e9
)

var (
	errTimeType  = errors.New("time must be an RFC 3339 string or a Unix number")
	errTimeRange = errors.New("time is outside the years 1970 to 2261")
	// errTimeForm costs nothing to return. explainTime makes a message of it.
	errTimeForm = errors.New("time is not in RFC 3339 form")
)

// ParseTime reads a JSON value as an event's `time` is read.
func ParseTime(value []byte) (int64, error) {
	p := scannerOf(value)
	defer p.release()
	nanos, end, err := p.timeAt(0)
	if end != len(value) {
		return 0, errTimeType
	}
	return nanos, explainTime(err, bytes.Trim(value, `"`))
}

var timeOfDay = regexp.MustCompile(`^\d\d?:\d\d(:[\d.,]+)?( ?[AaPp][Mm])?$`)

func explainTime(err error, text []byte) error {
	switch {
	case err != errTimeForm:
		return err
	case timeOfDay.Match(text):
		return fmt.Errorf("time %.64q is a time of day, with no date", text)
	}
	return fmt.Errorf("time %.64q is not in RFC 3339 form, such as 2027-01-06T09:00:00Z, nor a Unix time from 2000 on", text)
}

// scaleTime takes n units, each of so many nanoseconds.
func scaleTime(n, unit int64) (int64, error) {
	if n < 0 || n >= endOfTime*1e9/unit {
		return 0, errTimeRange
	}
	return n * unit, nil
}

// unixNanos reads a Unix time in seconds, ms, µs or ns, which it tells apart by size.
func unixNanos(n int64) (int64, error) {
	switch {
	case n < 1e11:
		return scaleTime(n, 1e9)
	case n < 1e14:
		return scaleTime(n, 1e6)
	case n < 1e17:
		return scaleTime(n, 1e3)
	}
	return scaleTime(n, 1)
}

// RepairNanos corrects a Unix time that should be in nanoseconds, but is from 2000 on only in a coarser unit.
func RepairNanos(n int64) int64 {
	if nanos, err := unixNanos(n); err == nil && nanos >= Year2000 {
		return nanos
	}
	return n
}

// numberTime reads a valid JSON number digit by digit, since a float64 would
// lose the nanoseconds. What is finer than those is cut off.
func (p *parser) numberTime(literal []byte) (int64, error) {
	const nanoDigits = 19
	if n, end := digitRun(literal, 0, 0); end == len(literal) && end <= nanoDigits {
		// Nineteen digits can wrap only to a negative number, which is refused.
		return unixNanos(n)
	}
	d := p.split(literal)
	places := d.point
	switch {
	case len(d.digits) == 0:
		return 0, nil
	case d.negative || d.point > nanoDigits:
		return 0, errTimeRange
	case d.point <= 11:
		places += 9
	case d.point <= 14:
		places += 6
	case d.point <= 17:
		places += 3
	}
	if places > nanoDigits {
		return 0, errTimeRange
	}
	var n int64
	for i := range max(places, 0) {
		n *= 10
		if i < len(d.digits) {
			n += int64(d.digits[i] - '0')
		}
	}
	return scaleTime(n, 1)
}

// textTime reads a date and time, or a Unix time from 2000 on.
func (p *parser) textTime(text []byte) (int64, error) {
	text = bytes.TrimSpace(text)
	if seconds, nanos, ok := p.clock.parse(text); ok {
		whole, err := scaleTime(seconds, 1e9)
		return whole + nanos, err
	}
	_, end := digitRun(text, 0, 0)
	if end > 0 && end < len(text) && text[end] == '.' {
		_, end = digitRun(text, end+1, 0)
	}
	if end > 0 && end == len(text) {
		if nanos, err := p.numberTime(text); err == nil && nanos >= Year2000 {
			return nanos, nil
		}
	}
	return 0, errTimeForm
}

// clock reads RFC 3339 and its near relatives, remembering the last date since most events share it.
type clock struct {
	date     [dateBytes]byte
	midnight int64
	known    bool
	// minute is how the last valid time began, and minuteStart what that comes to in UTC.
	// minuteUsual is set if every time in that minute is allowed, and from 2000 on.
	minute      [minuteBytes]byte
	minuteStart int64
	minuteUsual bool
}

const dateBytes, minuteBytes = len("2006-01-02"), len("2006-01-02T15:04")

// nanosPerUnit is the worth of a fraction's last digit, by the number of its digits.
var nanosPerUnit = [...]int64{1e9, 1e8, 1e7, 1e6, 1e5, 1e4, 1e3, 1e2, 10, 1}

// twoDigits returns a number above any limit if they are not digits.
func twoDigits(s []byte) int64 {
	if len(s) < 2 || !isDigit(s[0]) || !isDigit(s[1]) {
		return 10000
	}
	return int64(s[0]-'0')*10 + int64(s[1]-'0')
}

// parse takes the year first, so that no day can pass for a month. The zone, the seconds and the
// time of day may be left out. It counts a leap second as the next minute's first, as PostgreSQL does.
func (c *clock) parse(s []byte) (seconds, nanos int64, ok bool) {
	if len(s) < dateBytes || !c.setDate([dateBytes]byte(s)) {
		return 0, 0, false
	}
	if len(s) == dateBytes {
		return c.midnight, 0, true
	}
	if len(s) < minuteBytes || s[10] != 'T' && s[10] != 't' && s[10] != ' ' || s[13] != ':' {
		return 0, 0, false
	}
	hour, minute, second, rest := twoDigits(s[11:]), twoDigits(s[14:]), int64(0), s[minuteBytes:]
	if len(rest) >= len(":05") && rest[0] == ':' {
		second = twoDigits(rest[1:])
		nanos, rest = cutFraction(rest[3:])
	}
	offset, ok := zoneOffset(rest)
	if !ok || hour >= 24 || minute >= 60 || second > 60 {
		return 0, 0, false
	}
	start := c.midnight + hour*3600 + minute*60
	c.minute, c.minuteStart, c.minuteUsual = [minuteBytes]byte(s), start, start >= Year2000/1e9 && start+60 <= endOfTime
	return start + second - offset, nanos, true
}

func (c *clock) setDate(s [dateBytes]byte) bool {
	if c.known && s == c.date {
		return true
	}
	year, month, day := 100*twoDigits(s[:])+twoDigits(s[2:]), twoDigits(s[5:]), twoDigits(s[8:])
	if s[4] != '-' && s[4] != '/' || s[7] != s[4] || year > 9999 || month < 1 || month > 12 {
		return false
	}
	t := time.Date(int(year), time.Month(month), int(day), 0, 0, 0, 0, time.UTC)
	if int64(t.Day()) != day {
		return false
	}
	c.date, c.midnight, c.known = s, t.Unix(), true
	return true
}

// cutFraction reads a fraction of a second, if s begins with one. ISO 8601 allows a comma, which log4j and Python write.
func cutFraction(s []byte) (nanos int64, rest []byte) {
	if len(s) < 2 || s[0] != '.' && s[0] != ',' || !isDigit(s[1]) {
		return 0, s
	}
	i, places := 1, 0
	for ; i < len(s) && isDigit(s[i]); i++ {
		if places < 9 {
			nanos, places = nanos*10+int64(s[i]-'0'), places+1
		}
	}
	return nanos * nanosPerUnit[places], s[i:]
}

// zoneOffset takes no zone for UTC. It refuses names such as CST, which several zones share,
// except after an offset, where Go prints one.
func zoneOffset(s []byte) (seconds int64, ok bool) {
	s = bytes.TrimPrefix(s, []byte(" "))
	switch string(s) {
	case "", "Z", "z", "UTC", "GMT":
		return 0, true
	}
	if s[0] != '+' && s[0] != '-' {
		return 0, false
	}
	if !isDigit(s[len(s)-1]) {
		s, ok = bytes.CutSuffix(bytes.TrimRight(s, "ABCDEFGHIJKLMNOPQRSTUVWXYZ"), []byte(" "))
		if !ok {
			return 0, false
		}
	}
	hours, minutes := twoDigits(s[1:]), int64(0)
	switch {
	case len(s) == len("+07"):
	case len(s) == len("+0700") || len(s) == len("+07:00") && s[3] == ':':
		minutes = twoDigits(s[len(s)-2:])
	default:
		return 0, false
	}
	seconds = hours*3600 + minutes*60
	if s[0] == '-' {
		seconds = -seconds
	}
	return seconds, hours < 24 && minutes < 60
}
