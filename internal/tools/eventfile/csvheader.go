package eventfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/event"
)

func (t *table) notAHeader(reason string) error {
	return fmt.Errorf("line %d: the first row looks like data, not a header, since %s: name the columns with --columns, or give --header if those are their names", t.header.line, reason)
}

// headerIsSure reports whether the first row is known to be no event: by an option, by the name of a time, or by a word above values that are no words.
func (s *survey) headerIsSure() bool {
	o := s.options
	if o.Header || len(o.Columns) > 0 {
		return true
	}
	for i, name := range s.table.names {
		if slices.Contains(o.Text, name) || slices.Contains(o.TimeField, name) || slices.Contains(TimeNames[:], strings.ToLower(name)) {
			return true
		}
		if strings.TrimSpace(s.table.header.cells[i].value()) == "" || shapeOf(name) != 0 || s.rows == 0 {
			continue
		}
		p := &s.profiles[i]
		_, notTime := event.ParseTime(appendString(nil, s.last.cells[i].value()))
		hasForm := isFigure(s.first.cells[i].value()) && 2*p.figures >= p.values && !p.hasName || valueForm.MatchString(s.first.cells[i].value()) && valueForm.MatchString(s.last.cells[i].value())
		if hasForm && !strings.ContainsAny(name, anyDigit+"/@") && !valueForm.MatchString(name) {
			return true
		}
		if p.all(numeric) || p.all(boolean) || notTime == nil && plainShape(s.last.cells[i].value()) == 0 {
			return true
		}
	}
	return false
}

// valueForm matches what hardly names a column: a date or an IP address, a path, a URL, an e-mail address, a UUID, a boolean.
var valueForm = regexp.MustCompile(`^\d+[-/.:]\d+[-/.:]\d|^/\w|^\w+://|^[\w.+-]+@[\w-]+\.\w|^[[:xdigit:]]{8}-[[:xdigit:]]{4}-|^(?i:true|false)$`)

// checkHeader refuses a first row that may be an event.
func (s *survey) checkHeader(warn func(topic, format string, args ...any)) error {
	if s.headerIsSure() {
		return nil
	}
	var repeated []string
	for i, c := range s.last.cells {
		name := s.table.names[i]
		if below := c.value(); valueForm.MatchString(name) && valueForm.MatchString(below) {
			return s.table.notAHeader(fmt.Sprintf("it has %.40q above %.40q", name, below))
		}
		if s.profiles[i].hasName {
			repeated = append(repeated, name)
		}
	}
	// One is not enough: a column called error may well hold that word.
	if len(repeated) > 1 && 2*len(repeated) > len(s.table.names) {
		return s.table.notAHeader(fmt.Sprintf("%.40q and %.40q are also values in their columns", repeated[0], repeated[1]))
	}
	if s.hasUsualNames() {
		return nil
	}
	if s.rows == 0 && !slices.ContainsFunc(s.table.names, valueForm.MatchString) { // as a report is on a quiet day
		warn("header", "nothing is sent, since its only row (%.80q) is taken for the header: if that is an event, name the columns with --columns", strings.Join(s.table.names, ", "))
		return nil
	}
	return fmt.Errorf("line %d: nothing shows whether %.80q is the header or an event: give --header if it names the columns, and otherwise name them with --columns",
		s.table.header.line, strings.Join(s.table.names, ", "))
}

var (
	// usualName matches what ends in a word for a kind of value, and keyName what nothing but a column is called.
	usualName = regexp.MustCompile(`(?i)(^|[ _.])(id|key|code|name|title|label|description|comment|text|message|body|value|count|amount|price|type|kind|category|group|level|severity|` +
		`status|state|tier|plan|role|user|username|customer|owner|team|department|company|email|phone|address|city|country|region|zone|host|hostname|service|env|product|method|path|url|ip|version)$`)
	keyName = regexp.MustCompile(`^\pL+((?i:[ _](id|name|code))|\p{Ll}(Id|ID|Name|Code))$`)
)

func (s *survey) hasUsualNames() bool {
	usual := 0
	for i, name := range s.table.names {
		switch {
		case s.profiles[i].hasName:
		case s.rows > 0 && keyName.MatchString(s.first.cells[i].value()): // it lists columns
		case keyName.MatchString(name):
			usual += 2
		case usualName.MatchString(name) && (s.rows == 0 || !usualName.MatchString(s.first.cells[i].value())):
			usual++
		}
	}
	return 2*usual > len(s.table.names)
}
