// Package formatting implements the templates of PostgreSQL's to_char and
// to_timestamp. A template is compiled once. Letters that it has no code for are
// an error, since PostgreSQL might give them a meaning.
package formatting

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// timeCode is one of the codes in a template for times.
type timeCode struct {
	name string
	// width is the digits of a number, or the length that a word is padded to.
	width  int
	number func(time.Time) int
	word   func(time.Time) string
}

func isoYear(t time.Time) int    { year, _ := t.ISOWeek(); return year }
func isoWeek(t time.Time) int    { _, week := t.ISOWeek(); return week }
func isoWeekday(t time.Time) int { return (int(t.Weekday())+6)%7 + 1 }
func hour12(t time.Time) int     { return (t.Hour()+11)%12 + 1 }

func secondOfDay(t time.Time) int { return t.Hour()*3600 + t.Minute()*60 + t.Second() }

func layout(text string) func(time.Time) string {
	return func(t time.Time) string { return t.Format(text) }
}

func constant(text string) func(time.Time) string { return func(time.Time) string { return text } }

// timeCodes is sorted so that a code comes before any that it starts with.
var timeCodes = allTimeCodes()

func allTimeCodes() []timeCode {
	var codes []timeCode
	number := func(name string, width int, of func(time.Time) int) {
		codes = append(codes, timeCode{name: name, width: width, number: of}, timeCode{name: strings.ToLower(name), width: width, number: of})
	}
	word := func(name string, width int, of func(time.Time) string) {
		codes = append(codes, timeCode{name: name, width: width, word: of})
		for _, inCase := range []func(string) string{strings.ToUpper, strings.ToLower} {
			codes = append(codes, timeCode{name: inCase(name), width: width, word: func(t time.Time) string { return inCase(of(t)) }})
		}
	}
	for digits, modulus := 1, 10; digits <= 4; digits, modulus = digits+1, modulus*10 {
		number("YYYY"[:digits], digits, func(t time.Time) int { return t.Year() % modulus })
		number("IYYY"[:digits], digits, func(t time.Time) int { return isoYear(t) % modulus })
	}
	for digits, unit := 1, 100_000_000; digits <= 6; digits, unit = digits+1, unit/10 {
		number("FF"+strconv.Itoa(digits), digits, func(t time.Time) int { return t.Nanosecond() / unit })
	}
	number("MS", 3, func(t time.Time) int { return t.Nanosecond() / 1e6 })
	number("US", 6, func(t time.Time) int { return t.Nanosecond() / 1e3 })
	number("SS", 2, time.Time.Second)
	number("SSSS", 0, secondOfDay)
	number("SSSSS", 0, secondOfDay)
	number("MI", 2, time.Time.Minute)
	number("HH24", 2, time.Time.Hour)
	number("HH12", 2, hour12)
	number("HH", 2, hour12)
	number("D", 1, func(t time.Time) int { return int(t.Weekday()) + 1 })
	number("ID", 1, isoWeekday)
	number("DD", 2, time.Time.Day)
	number("DDD", 3, time.Time.YearDay)
	number("IDDD", 3, func(t time.Time) int { return (isoWeek(t)-1)*7 + isoWeekday(t) })
	number("W", 1, func(t time.Time) int { return (t.Day()-1)/7 + 1 })
	number("WW", 2, func(t time.Time) int { return (t.YearDay()-1)/7 + 1 })
	number("IW", 2, isoWeek)
	number("MM", 2, func(t time.Time) int { return int(t.Month()) })
	number("Q", 1, func(t time.Time) int { return (int(t.Month()) + 2) / 3 })
	word("Month", 9, layout("January"))
	word("Mon", 0, layout("Jan"))
	word("Day", 9, layout("Monday"))
	word("Dy", 0, layout("Mon"))
	word("AM", 0, layout("PM"))
	word("PM", 0, layout("PM"))
	word("TZ", 0, layout("MST"))
	word("TZH", 0, constant("+00"))
	word("TZM", 0, constant("00"))
	word("OF", 0, constant("+00"))
	slices.SortStableFunc(codes, func(a, b timeCode) int { return len(b.name) - len(a.name) })
	return codes
}

// timeItem is a code with its modifiers, or plain text.
type timeItem struct {
	code     *timeCode
	unpadded bool   // FM
	suffix   string // TH or th
	text     string
}

// Time is a compiled template for times.
type Time struct{ items []timeItem }

// CompileTime compiles a template such as YYYY-MM-DD HH24:MI.
func CompileTime(template string) (*Time, error) {
	compiled := &Time{}
	for rest := template; rest != ""; {
		var item timeItem
		start := rest
		if strings.HasPrefix(rest, "FM") || strings.HasPrefix(rest, "fm") {
			item.unpadded, rest = true, rest[2:]
		}
		i := slices.IndexFunc(timeCodes, func(code timeCode) bool { return strings.HasPrefix(rest, code.name) })
		switch {
		case i >= 0 && !strings.HasPrefix(strings.ToUpper(rest), "Y,YYY"):
			item.code, rest = &timeCodes[i], rest[len(timeCodes[i].name):]
			if strings.HasPrefix(rest, "TH") || strings.HasPrefix(rest, "th") {
				item.suffix, rest = rest[:2], rest[2:]
			}
		case item.unpadded || isLetter(rest[0]):
			return nil, unknownCode(start)
		default:
			item.text, rest = plainText(rest)
		}
		compiled.items = append(compiled.items, item)
	}
	return compiled, nil
}

func isLetter(c byte) bool { return c|0x20 >= 'a' && c|0x20 <= 'z' }

func unknownCode(at string) error {
	return fmt.Errorf("the code at %.20q is not supported; put plain text in double quotes", at)
}

// plainText cuts one character, or some text in double quotes, from the front of a template.
func plainText(template string) (text, rest string) {
	if strings.HasPrefix(template, `\"`) {
		return `"`, template[2:]
	}
	if template[0] != '"' {
		_, size := utf8.DecodeRuneInString(template)
		return template[:size], template[size:]
	}
	var out strings.Builder
	for i := 1; i < len(template); i++ {
		if template[i] == '"' {
			return out.String(), template[i+1:]
		}
		if template[i] == '\\' && i+1 < len(template) {
			i++
		}
		out.WriteByte(template[i])
	}
	return out.String(), ""
}

// Format writes a time, which is in UTC. Without hasZone, TZ writes nothing.
func (f *Time) Format(t time.Time, hasZone bool) string {
	var out []byte
	for _, item := range f.items {
		code := item.code
		if code == nil {
			out = append(out, item.text...)
			continue
		}
		width := code.width
		if item.unpadded && !isFraction(code) {
			width = 0
		}
		switch {
		case code.number != nil:
			out = fmt.Appendf(out, "%0*d%s", width, code.number(t), ordinal(code.number(t), item.suffix))
		case hasZone || !strings.EqualFold(code.name, "TZ"):
			out = fmt.Appendf(out, "%-*s", width, code.word(t))
		}
	}
	return string(out)
}

// FormatInterval writes days and a length of time that are not negative. It fails
// if the template has other codes than DD, HH24, MI, SS and fractions of a second.
func (f *Time) FormatInterval(days int, clock time.Duration) (string, error) {
	var out strings.Builder
	for _, item := range f.items {
		if item.code != nil {
			code := *item.code
			switch name := strings.ToUpper(code.name); {
			case name == "DD":
				code.number = func(time.Time) int { return days }
			case name == "HH24":
				code.number = func(time.Time) int { return int(clock / time.Hour) }
			case name != "MI" && name != "SS" && !isFraction(&code):
				return "", fmt.Errorf("the code %s is not supported for an interval", code.name)
			}
			item.code = &code
		}
		out.WriteString((&Time{items: []timeItem{item}}).Format(time.Unix(0, int64(clock)).UTC(), false))
	}
	return out.String(), nil
}

func isFraction(code *timeCode) bool {
	name := strings.ToUpper(code.name)
	return name == "MS" || name == "US" || strings.HasPrefix(name, "FF")
}

// ordinal returns the ending of 1st or 2nd in the case of the suffix, if there is one.
func ordinal(n int, suffix string) string {
	if suffix == "" || n%10 == 0 || n%10 > 3 || n%100/10 == 1 {
		return suffix
	}
	ending := [...]string{1: "st", 2: "nd", 3: "rd"}[n%10]
	if suffix == "TH" {
		return strings.ToUpper(ending)
	}
	return ending
}

// Step returns the length of the buckets in which Format's result does not change, or 0.
func (f *Time) Step() time.Duration {
	step := 24 * time.Hour
	for _, item := range f.items {
		if item.code == nil {
			continue
		}
		switch name := strings.ToUpper(item.code.name); {
		case isFraction(item.code):
			return 0
		case strings.HasPrefix(name, "SS"):
			step = min(step, time.Second)
		case name == "MI":
			step = min(step, time.Minute)
		case strings.HasPrefix(name, "HH") || name == "AM" || name == "PM":
			step = min(step, time.Hour)
		}
	}
	return step
}
