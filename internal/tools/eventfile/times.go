package eventfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ncruces/go-strftime"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
)

// TimeNames are the fields that give an event its time, best first.
var TimeNames = [...]string{block.TimeField, "@timestamp", "timestamp"}

// timeReader finds each event's time where an ingest node would not look, and stops a file whose
// times would be lost. Unlike a shipper's batch, a file can be sent again with an option.
type timeReader struct {
	fields []string
	// none is set if the events are to have the time of arrival.
	none   bool
	format string
	warn   func(topic, format string, args ...any)
	// onePass is set if events are sent as they are read, so that a refusal at the end would come too late.
	onePass bool
	// horizon is later than any event is likely to be.
	horizon int64
	// isExport is set if the events have been saved before, so that their times are settled.
	isExport bool

	// rewrote is set once any event has been changed.
	rewrote        bool
	dated, undated int
	out            []byte
}

func newTimeReader(o Options, onePass bool, warn func(topic, format string, args ...any)) *timeReader {
	return &timeReader{fields: o.TimeField, none: slices.Equal(o.TimeField, []string{"none"}), format: o.TimeFormat,
		onePass: onePass, warn: warn, horizon: time.Now().AddDate(1, 0, 0).UnixNano()}
}

// candidate is a member that may hold an event's time.
type candidate struct {
	name  string
	value []byte
}

// resolve returns the event, changed if an ingest node would not give it the right time as it is.
func (t *timeReader) resolve(object []byte) ([]byte, error) {
	switch {
	case t.none:
		return t.rewrite(object, nil, "")
	case len(t.fields) > 0:
		return t.fromFields(object)
	}
	var found [len(TimeNames)]candidate
	err := event.Members(object, func(name, value []byte) {
		for i, known := range TimeNames {
			switch {
			case len(name) != len(known) || isAbsent(value):
			case string(name) == known:
				found[i] = candidate{known, value}
			case found[i].value == nil && bytes.EqualFold(name, []byte(known)):
				found[i] = candidate{string(name), value}
			}
		}
	})
	if err != nil {
		return nil, err
	}
	best, nanos, err := t.choose(t.contenders(found))
	switch {
	case err != nil && (found[0].name == block.TimeField || best.value != nil):
		return nil, err
	case err != nil:
		return object, t.loseTime(err)
	case best.value == nil:
		return object, t.loseTime(t.withoutTime(object))
	case nanos < event.Year2000 && best.value[0] != '"' && t.format == "":
		t.warn("1970", "time %s is taken for a Unix time, in %d: if it is none, give --time-field FIELD, or --time-field none", best.value, time.Unix(0, nanos).UTC().Year())
	}
	t.dated++
	if slices.Contains(TimeNames[:], best.name) && t.format == "" && (nanos >= event.Year2000 || !t.isExport) {
		return object, nil
	}
	return t.rewrite(object, &nanos, best.name)
}

// contenders lets a `time` that is written as a date give way to no field that a node would pass over, and in an export to none.
func (t *timeReader) contenders(found [len(TimeNames)]candidate) [len(TimeNames)]candidate {
	own := found[0]
	for i, c := range found {
		if i > 0 && c.value != nil && (t.isExport || c.name != TimeNames[i]) && own.name == block.TimeField && own.value[0] == '"' {
			if _, err := t.parse(own.value); err == nil {
				found[i] = candidate{}
			}
		}
	}
	return found
}

// loseTime is for an event that would get the time of arrival although it seems to have its own.
// A pipe goes on, since it may be a live log, for which that time is nearly right.
func (t *timeReader) loseTime(refusal error) error {
	if refusal != nil && t.onePass {
		t.warn("arrival", "events get the time of arrival: %v", refusal)
		return nil
	}
	return refusal
}

func isAbsent(value []byte) bool { return string(value) == "null" || string(value) == "{}" }

var looksDated = regexp.MustCompile(`\b(19|20)\d\d\b.*\d|\d.*\b(19|20)\d\d\b|\b\d\d?[-/.]\d\d?[-/.]\d\d\b|\d:\d\d|^"?(19|20)\d\d[01]\d[0-3]\d`)

// choose follows the rule of package event: the first time from 2000 on, or else the first time.
func (t *timeReader) choose(found [len(TimeNames)]candidate) (best candidate, nanos int64, fault error) {
	for _, c := range found {
		if c.value == nil {
			continue
		}
		n, err := t.parse(c.value)
		_, ambiguous := err.(digitsError)
		switch {
		case err == nil && n >= event.Year2000:
			return c, n, nil
		case ambiguous && n >= event.Year2000: // a node would take it
			return c, 0, adviseOn(c.name, err)
		case best.value != nil || fault != nil:
		case err == nil && (c.name == block.TimeField || c.value[0] == '"' || t.format != ""):
			best, nanos = c, n
		case err != nil && (c.name == block.TimeField || ambiguous || t.format != "" || looksDated.Match(c.value)):
			fault = adviseOn(c.name, err)
		}
	}
	return best, nanos, fault
}

func adviseOn(field string, err error) error {
	return fmt.Errorf("field %q: %w. Say how it is written with --time-format, or name another field, or none, with --time-field", field, err)
}

// digitsError is for digits that spell a date, and make no likely Unix time.
type digitsError struct{ digits, format string }

func (e digitsError) Error() string {
	return fmt.Sprintf("time %s may be a date (--time-format %s) or a Unix time (--time-format unix)", e.digits, e.format)
}

func (t *timeReader) parse(value []byte) (int64, error) {
	switch t.format {
	case "":
	case "unix":
		return event.ParseTime([]byte(textOf(value)))
	default:
		at, err := parseAs(t.format, textOf(value))
		if err != nil {
			return 0, err
		}
		return event.ParseTime(appendTime(nil, at))
	}
	nanos, err := event.ParseTime(value)
	if err == nil && nanos >= event.Year2000 && nanos < t.horizon {
		return nanos, nil
	}
	const layout, format = "20060102150405", "%Y%m%d%H%M%S"
	if digits := textOf(value); len(digits) >= 8 && len(digits) <= len(layout) && len(digits)%2 == 0 {
		if at, err := time.Parse(layout[:len(digits)], digits); err == nil && at.Year() >= 1970 && at.Unix() < t.horizon/1e9 {
			return nanos, digitsError{digits, format[:len(digits)-2]}
		}
	}
	return nanos, err
}

// parseAs goes by an offset where there is one. It hides UTC and GMT from Go's parser, which lets
// the word UTC win over an offset, looks other names up in the local zone, and takes unknown ones for UTC.
func parseAs(format, text string) (time.Time, error) {
	for word, asWord := range zoneAsWord {
		if strings.Contains(text, word) {
			if at, err := strftime.Parse(asWord.Replace(format), text); err == nil {
				return at, nil
			}
		}
	}
	at, err := strftime.Parse(format, text)
	if err == nil && at.Location() != time.UTC && !strings.Contains(format, "%z") && !strings.Contains(format, "%:z") {
		err = fmt.Errorf("the zone of %q may stand for several offsets", text)
	}
	return at, err
}

// zoneAsWord rewrites a format so that it expects a plain word for the zone's name.
var zoneAsWord = map[string]*strings.Replacer{
	"UTC": strings.NewReplacer("%%", "%%", "%Z", "UTC", "%+", "%a %b %e %T UTC %Y"),
	"GMT": strings.NewReplacer("%%", "%%", "%Z", "GMT", "%+", "%a %b %e %T GMT %Y"),
}

// textOf undoes the quoting of a JSON string, and returns any other value as it is.
func textOf(value []byte) (text string) {
	if value[0] != '"' || bytes.IndexByte(value, '\\') < 0 {
		return string(bytes.Trim(value, `"`))
	}
	_ = json.Unmarshal(value, &text) // it has been scanned
	return text
}

func appendTime(dst []byte, at time.Time) []byte {
	return append(at.UTC().AppendFormat(append(dst, '"'), time.RFC3339Nano), '"')
}

func (t *timeReader) fromFields(object []byte) ([]byte, error) {
	var value []byte
	for _, field := range t.fields {
		part, err := lookUp(object, field)
		switch {
		case err != nil:
			return nil, err
		case part == nil && t.onePass && t.dated == 0:
			return nil, fmt.Errorf("the first event has no field %q, which --time-field names", field)
		case part == nil:
			t.undated++
			return t.rewrite(object, nil, "")
		case value != nil:
			part = appendString(nil, textOf(value)+" "+textOf(part))
		}
		value = part
	}
	name := strings.Join(t.fields, ",")
	nanos, err := t.parse(value)
	if err != nil {
		return nil, adviseOn(name, err)
	}
	t.dated++
	return t.rewrite(object, &nanos, name)
}

// lookUp returns the value with a dotted name, or nil. The name's case matters only between two that match.
func lookUp(object []byte, field string) (found []byte, err error) {
	err = event.Members(object, func(name, value []byte) {
		switch n := len(name); {
		case n > len(field) || !bytes.EqualFold(name, []byte(field[:n])) || isAbsent(value):
		case n == len(field) && (found == nil || string(name) == field):
			found = value
		case found == nil && field[n] == '.' && value[0] == '{':
			found, _ = lookUp(value, field[n+1:]) // it has been scanned
		}
	})
	return found, err
}

// rewrite gives an event a time, unless that is nil. It keeps every value, but for the one that
// the time was read from if that is called time too.
func (t *timeReader) rewrite(object []byte, nanos *int64, from string) ([]byte, error) {
	t.rewrote, t.out = true, append(t.out[:0], '{')
	if nanos != nil {
		t.out = appendTime(append(t.out, `"time":`...), time.Unix(0, *nanos))
	}
	var consumed []byte
	if strings.EqualFold(from, block.TimeField) {
		consumed, _ = lookUp(object, from) // it has been scanned
	}
	err := event.Members(object, func(name, value []byte) {
		if consumed != nil && &value[0] == &consumed[0] {
			return
		}
		kept := string(name)
		if kept == block.TimeField {
			kept = event.DisplacedTimeField
		} else if nanos != nil && *nanos < event.Year2000 && slices.Contains(TimeNames[:], kept) {
			if rival, err := event.ParseTime(value); err == nil && rival >= event.Year2000 {
				t.warn("rival", "where %q would take the place of a time before 2000, it is saved as \"shardlog.%[1]s\"", kept)
				kept = "shardlog." + kept
			}
		}
		t.out = append(append(appendString(appendComma(t.out), kept), ':'), value...)
	})
	t.out = append(t.out, '}')
	return t.out, err
}

var (
	namesTheTime = regexp.MustCompile(`(?i)^[_@$]*((event|log|asc|local|utc|unix|epoch|realtime)[-_ ]?)?(date|time|date[-_/ ]?time|time[-_ ]?stamp|ts|epoch)` +
		`([-_ ]?\(?(utc|gmt|local|iso(8601)?|unix|epoch|generated|millis?|micros?|unix_?nano)\)?)*$`)
	// isDate matches a JSON string that is a date in some form, and perhaps a time of day.
	isDate = regexp.MustCompile(`(?i)^"\[?(\pL{2,9}\.?,? )?(\d\d?[-/.]\d\d?[-/.](19|20)\d\d|\d\d?/\d\d?/\d\d|\d\d?[-.]\d\d?[-.]\d\d,? \d\d?:|` +
		`(19|20)\d\d([-/.年]\d\d?[-/.月]\d\d?日?|[01]\d[0-3]\d[T _-]\d{4})|(\d\d?\.?[-/ ])?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\pL{0,6}\.?[-/ ]+(\d\d?,? )?((19|20)\d\d|\d\d?:)|\\?/Date\()` +
		`([^\pL]|\b\pL{2,4}\b|[TZ])*$`)
)

// withoutTime looks through a sample of the events that have no time, for one under another name.
func (t *timeReader) withoutTime(object []byte) error {
	const first, thenEvery = 100, 101
	t.undated++
	if t.undated > first && t.undated%thenEvery != 0 || t.dated > 0 {
		return nil
	}
	return t.findTime("", object)
}

func (t *timeReader) findTime(parent string, object []byte) (refusal error) {
	_ = event.Members(object, func(key, value []byte) { // it has been scanned
		name := parent + string(key)
		if value[0] == '{' {
			refusal = cmp.Or(refusal, t.findTime(name+".", value))
		}
		nanos, err := t.parse(value)
		isTime := err == nil && nanos >= event.Year2000 && nanos < t.horizon
		_, inDigits := err.(digitsError)
		switch {
		case refusal != nil:
		case namesTheTime.Match(key) && (isTime || inDigits || value[0] == '"' && looksDated.Match(value)):
			refusal = fmt.Errorf("no field is called time, but %q has %.40s: give --time-field %[1]q, or --time-field none for the time of arrival", name, value)
		case isTime || err == nil && value[0] == '"' && nanos < t.horizon:
			t.warn("arrival", "events get the time of arrival, though %q has times: --time-field %[1]q takes those", name)
		case inDigits || isDate.Match(value):
			t.warn("arrival", "events get the time of arrival, though %q has %.40s: --time-field %[1]q with --time-format takes such times", name, value)
		case slices.Contains(TimeNames[:], strings.ToLower(name)) || namesTheTime.Match(key) && looksDated.Match(value):
			t.warn("arrival", "events get the time of arrival, since %q has %.40s, which is not a time", name, value)
		}
	})
	return refusal
}

// finish comes after the last event.
func (t *timeReader) finish() error {
	switch {
	case t.undated == 0:
	case t.dated > 0:
		t.warn("undated", "%d of the events have no time, and get the time of arrival", t.undated)
	case len(t.fields) > 0:
		return fmt.Errorf("there is no field %q, which --time-field names", strings.Join(t.fields, ","))
	}
	return nil
}
