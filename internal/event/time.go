package event

import "time"

// endOfTime is the start of 2262, in seconds. Times must lie below it.
const endOfTime = 9214646400

func (p *parser) badTimeType() { p.fail("time must be an RFC 3339 string or a Unix number") }

func (p *parser) timeOutOfRange() bool {
	p.fail("time is outside the years 1970 to 2261")
	return false
}

// setTime takes n units, each of so many nanoseconds.
func (p *parser) setTime(n, unit int64) bool {
	if n < 0 || n >= endOfTime*1e9/unit {
		return p.timeOutOfRange()
	}
	p.values++
	p.time, p.timeSource = n*unit, fromTime
	return true
}

// setTimeInt tells a Unix time's unit by its size.
func (p *parser) setTimeInt(n int64) bool {
	switch {
	case n < 1e11:
		return p.setTime(n, 1e9)
	case n < 1e14:
		return p.setTime(n, 1e6)
	case n < 1e17:
		return p.setTime(n, 1e3)
	}
	return p.setTime(n, 1)
}

// setTimeNumber reads a valid JSON number digit by digit, since a float64 would
// lose the nanoseconds. What is finer than those is cut off.
func (p *parser) setTimeNumber(literal []byte) bool {
	const nanoDigits = 19
	if n, end := digitRun(literal, 0, 0); end == len(literal) && end <= nanoDigits {
		// Nineteen digits can wrap only to a negative number, which is refused.
		return p.setTimeInt(n)
	}
	d := p.split(literal)
	places := d.point
	switch {
	case len(d.digits) == 0:
		return p.setTime(0, 1)
	case d.negative || d.point > nanoDigits:
		return p.timeOutOfRange()
	case d.point <= 11:
		places += 9
	case d.point <= 14:
		places += 6
	case d.point <= 17:
		places += 3
	}
	if places > nanoDigits {
		return p.timeOutOfRange()
	}
	var n int64
	for i := range max(places, 0) {
		n *= 10
		if i < len(d.digits) {
			n += int64(d.digits[i] - '0')
		}
	}
	return p.setTime(n, 1)
}

func (p *parser) setTimeText(text []byte) bool {
	seconds, nanos, ok := p.clock.parse(text)
	if !ok {
		p.fail("time %.64q is not in RFC 3339 form", text)
		return false
	}
	if seconds < 0 || seconds >= endOfTime {
		return p.timeOutOfRange()
	}
	p.values++
	p.time, p.timeSource = seconds*1e9+nanos, fromTime
	return true
}

// clock reads RFC 3339, remembering the last date since most events share it.
type clock struct {
	date     [10]byte
	midnight int64
	known    bool
	// minute is how the last valid time began, and minuteStart what that comes to in UTC.
	// minuteInRange is set if every time in that minute is allowed.
	minute        [minuteBytes]byte
	minuteStart   int64
	minuteInRange bool
}

const minuteBytes = len("2006-01-02T15:04")

// nanosPerUnit is the worth of a fraction's last digit, by the number of its digits.
var nanosPerUnit = [...]int64{1e9, 1e8, 1e7, 1e6, 1e5, 1e4, 1e3, 1e2, 10, 1}

// twoDigits returns a number above any limit if they are not digits.
func twoDigits(s []byte) int64 {
	if !isDigit(s[0]) || !isDigit(s[1]) {
		return 10000
	}
	return int64(s[0]-'0')*10 + int64(s[1]-'0')
}

// parse counts a leap second as the next minute's first, as PostgreSQL does.
func (c *clock) parse(s []byte) (seconds, nanos int64, ok bool) {
	if len(s) < len("2006-01-02T15:04:05Z") || s[10] != 'T' && s[10] != 't' && s[10] != ' ' || s[13] != ':' || s[16] != ':' {
		return 0, 0, false
	}
	if date := [10]byte(s); !c.known || date != c.date {
		year, month, day := 100*twoDigits(s)+twoDigits(s[2:]), twoDigits(s[5:]), twoDigits(s[8:])
		t := time.Date(int(year), time.Month(month), int(day), 0, 0, 0, 0, time.UTC)
		if s[4] != '-' || s[7] != '-' || year > 9999 || month < 1 || month > 12 || int64(t.Day()) != day {
			return 0, 0, false
		}
		c.date, c.midnight, c.known = date, t.Unix(), true
	}
	hour, minute, second := twoDigits(s[11:]), twoDigits(s[14:]), twoDigits(s[17:])
	i := 19
	if s[i] == '.' {
		places := 0
		for i++; i < len(s) && isDigit(s[i]); i++ {
			if places < 9 {
				nanos, places = nanos*10+int64(s[i]-'0'), places+1
			}
		}
		if places == 0 {
			return 0, 0, false
		}
		nanos *= nanosPerUnit[places]
	}
	offset, ok := zoneOffset(s[i:])
	if !ok || hour >= 24 || minute >= 60 || second > 60 {
		return 0, 0, false
	}
	start := c.midnight + hour*3600 + minute*60
	c.minute, c.minuteStart, c.minuteInRange = [minuteBytes]byte(s), start, start >= 0 && start+60 <= endOfTime
	return start + second - offset, nanos, true
}

func zoneOffset(s []byte) (seconds int64, ok bool) {
	if len(s) == 1 {
		return 0, s[0] == 'Z' || s[0] == 'z'
	}
	if len(s) != len("+07:00") || s[0] != '+' && s[0] != '-' || s[3] != ':' {
		return 0, false
	}
	hours, minutes := twoDigits(s[1:]), twoDigits(s[4:])
	seconds = hours*3600 + minutes*60
	if s[0] == '-' {
		seconds = -seconds
	}
	return seconds, hours < 24 && minutes < 60
}
