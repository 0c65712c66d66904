package formatting

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

var readableCodes = []string{"YYYY", "YY", "MM", "MON", "MONTH", "DD", "DY", "DAY", "HH24", "HH12", "HH", "MI", "SS", "MS", "US", "AM", "PM", "TZH", "TZM"}

// CheckReadable returns an error if Parse does not know one of the template's codes.
func (f *Time) CheckReadable() error {
	for _, item := range f.items {
		if item.code != nil && (item.suffix != "" || !slices.Contains(readableCodes, strings.ToUpper(item.code.name))) {
			return fmt.Errorf("the code %s%s can't be read; these can: %s", item.code.name, item.suffix, strings.Join(readableCodes, ", "))
		}
	}
	return nil
}

// reader holds the parts of a time that have been read so far.
type reader struct {
	rest                                          string
	year, month, day, hour, minute, second, nanos int
	twelveHours, afternoon                        bool
	offsetSign, offsetHours, offsetMinutes        int
}

// Parse reads a time, and returns its wall clock as if in UTC, and its offset. It
// is stricter than PostgreSQL: text must have everything that the template has.
func (f *Time) Parse(text string) (wallClock time.Time, offset time.Duration, ok bool) {
	r := reader{rest: text, year: 1, month: 1, day: 1, offsetSign: 1}
	for _, item := range f.items {
		if item.code == nil {
			r.rest, ok = strings.CutPrefix(r.rest, item.text)
		} else {
			r.rest = strings.TrimLeft(r.rest, " ")
			ok = r.read(item.code)
		}
		if !ok {
			return time.Time{}, 0, false
		}
	}
	ok = r.hour < 24 && r.minute < 60 && r.second < 60 && r.offsetHours < 16 && r.offsetMinutes < 60
	if r.twelveHours {
		ok = ok && r.hour >= 1 && r.hour <= 12
		r.hour %= 12
	}
	if r.afternoon {
		r.hour += 12
	}
	wallClock = time.Date(r.year, time.Month(r.month), r.day, r.hour, r.minute, r.second, r.nanos, time.UTC)
	offset = time.Duration(r.offsetSign*(r.offsetHours*60+r.offsetMinutes)) * time.Minute
	return wallClock, offset, ok && wallClock.Day() == r.day && int(wallClock.Month()) == r.month && (r.rest == "" || !isDigit(r.rest[0]))
}

// FitsOnlyLoosely reports whether Parse fails for want of the template's separators or of its end,
// after reading some part of a time. PostgreSQL asks for neither.
func (f *Time) FitsOnlyLoosely(text string) bool {
	if _, _, ok := f.Parse(text); ok {
		return false
	}
	isSeparator := func(c rune) bool { return !unicode.IsLetter(c) && !unicode.IsDigit(c) }
	r, loose, began := reader{rest: text}, false, false
	for _, item := range f.items {
		rest, found := strings.CutPrefix(r.rest, item.text)
		switch {
		case r.rest == "":
			return began
		case item.code != nil:
			r.rest, began = strings.TrimLeft(r.rest, " "), true
			if !r.read(item.code) {
				return false
			}
		case found:
			r.rest = rest
		default:
			r.rest, loose = strings.TrimLeftFunc(r.rest, isSeparator), true
		}
	}
	return loose
}

func (r *reader) read(code *timeCode) bool {
	switch name := strings.ToUpper(code.name); name {
	case "YYYY":
		return r.digits(&r.year, 4) == 4
	case "YY":
		ok := r.digits(&r.year, 2) == 2
		r.year = 1970 + (r.year+30)%100
		return ok
	case "MON", "MONTH":
		r.month = 1 + r.word(12, func(i int) string { return code.word(time.Date(2000, time.Month(i+1), 1, 0, 0, 0, 0, time.UTC)) })
		return r.month > 0
	case "DY", "DAY":
		return r.word(7, func(i int) string { return code.word(time.Date(2000, 1, i+1, 0, 0, 0, 0, time.UTC)) }) >= 0
	case "AM", "PM":
		half := r.word(2, func(i int) string { return [...]string{"AM", "PM"}[i] })
		r.twelveHours, r.afternoon = true, half == 1
		return half >= 0
	case "MS", "US":
		n := r.digits(&r.nanos, code.width)
		for range 9 - n {
			r.nanos *= 10
		}
		return n > 0
	case "TZH":
		sign := r.word(2, func(i int) string { return "+-"[i : i+1] })
		r.offsetSign = 1 - 2*sign
		return sign >= 0 && r.digits(&r.offsetHours, 2) > 0
	default:
		r.twelveHours = r.twelveHours || name == "HH" || name == "HH12"
		return r.digits(r.part(name), 2) > 0
	}
}

func (r *reader) part(code string) *int {
	switch code {
	case "MM":
		return &r.month
	case "DD":
		return &r.day
	case "MI":
		return &r.minute
	case "SS":
		return &r.second
	case "TZM":
		return &r.offsetMinutes
	}
	return &r.hour
}

func isDigit(c byte) bool { return c >= '0' && c <= '9' }

// digits reads a number of up to most digits, and returns how many it had.
func (r *reader) digits(into *int, most int) int {
	n := 0
	for n < min(most, len(r.rest)) && isDigit(r.rest[n]) {
		n++
	}
	*into, _ = strconv.Atoi(r.rest[:n])
	r.rest = r.rest[n:]
	return n
}

// word reads one of n words in any case, and returns its number or -1.
func (r *reader) word(n int, words func(int) string) int {
	for i := range n {
		word := words(i)
		if len(r.rest) >= len(word) && strings.EqualFold(r.rest[:len(word)], word) {
			r.rest = r.rest[len(word):]
			return i
		}
	}
	return -1
}
