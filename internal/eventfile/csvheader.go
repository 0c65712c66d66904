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
		if p.all(numeric) || p.all(boolean) || notTime == nil && plainShape(s.last.cells[i].value()) == 0 {
			return true
		}
	}
	return false
}

// valueForm matches what hardly names a column: a date or an IP address, a path, a URL, an e-mail address, a UUID, a boolean.
var valueForm = regexp.MustCompile(`^\d+[-/.:]\d+[-/.:]\d|^/\w|^\w+://|^[\w.+-]+@[\w-]+\.\w|^[[:xdigit:]]{8}-[[:xdigit:]]{4}-|^(?i:true|false)$`)

// checkHeader refuses a first row that is like the rows below it.
func (s *survey) checkHeader() error {
	if s.rows == 0 || s.headerIsSure() {
		return nil
	}
	var repeated []string
	for i, name := range s.table.names {
		if below := s.last.cells[i].value(); valueForm.MatchString(name) && valueForm.MatchString(below) {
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
	return nil
}

// warnOfHeader quotes a first row that may be an event, so that it is never lost in silence.
func (s *survey) warnOfHeader(warn func(topic, format string, args ...any)) {
	if !s.headerIsSure() {
		warn("header", "line %d (%.80q) is taken for the header, so neither it nor a row that equals it is sent. Nothing in the file shows that it is one: "+
			"give --header if it is, and otherwise name the columns with --columns", s.table.header.line, strings.Join(s.table.names, ", "))
	}
}
