package eventfile

import (
	"fmt"
	"math"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// example is a cell to name in a message. Its line is 0 if there is none.
type example struct {
	line int
	text string
}

func (e *example) note(line int, text string) {
	if e.line == 0 {
		*e = example{line, text}
	}
}

func (e example) String() string { return fmt.Sprintf("%.40q on line %d", e.text, e.line) }

// profile is what a column's cells have been.
type profile struct {
	// values counts the cells that are neither empty nor missing, and counts those of each shape.
	values int
	counts [shapes]int
	// bare counts the plain numbers without quotes, and sum adds up all plain numbers.
	bare int
	sum  float64
	// These are the first cells that were not plain numbers, not numeric, stand-ins for no value, padded with
	// spaces, and a second spelling of a number.
	notPlain, notNumeric, missing, spaced, respelt example
	spellings                                      map[float64]string
	// hasName is set once a cell has equalled the column's name.
	hasName bool
}

func (p *profile) count(s shape) int { return p.counts[bits.TrailingZeros16(uint16(s))] }
func (p *profile) all(s shape) bool  { return p.values > 0 && p.count(s) == p.values }
func (p *profile) any(s shape) bool  { return p.count(s) > 0 }

func (p *profile) add(line int, c cell) {
	text := strings.TrimSpace(c.value())
	if text == "" {
		return
	}
	if !c.quoted && (c.text[0] == ' ' || c.text[len(c.text)-1] == ' ') {
		p.spaced.note(line, c.text)
	}
	s := plainShape(text)
	// Once a column is text for certain, its other shapes don't matter, and they are dear to tell.
	if s == 0 && p.values == p.count(numeric)+p.count(boolean)+p.count(letterT)+p.count(letterF) {
		s = shapeOf(text)
	}
	if s == missing {
		p.missing.note(line, text)
		return
	}
	p.values++
	for rest := uint16(s); rest != 0; rest &= rest - 1 {
		p.counts[bits.TrailingZeros16(rest)]++
	}
	if s&numeric == 0 {
		p.notNumeric.note(line, text)
	}
	if s&plain == 0 || s&doubtful != 0 {
		p.notPlain.note(line, text)
	} else {
		p.addNumber(line, text, s, c.quoted)
	}
}

func (p *profile) addNumber(line int, text string, s shape, quoted bool) {
	const mostSpellings = 1024           // versions are few, and measurements many
	v, _ := strconv.ParseFloat(text, 64) // too many digits give an infinity
	p.sum += v
	if !quoted {
		p.bare++
	}
	if s&marked == 0 || len(p.spellings) == mostSpellings {
		return
	}
	if p.spellings == nil {
		p.spellings = map[float64]string{}
	}
	if first, seen := p.spellings[v]; !seen {
		p.spellings[v] = strings.Clone(text)
	} else if first != text {
		p.respelt.note(line, text)
	}
}

// survey gathers what decides the types of a table's columns.
type survey struct {
	table    *table
	options  Options
	profiles []profile
	rows     int
	// firstLine and firstHasDigits describe the first row below the header.
	firstLine      int
	firstHasDigits bool
	last           row
}

func newSurvey(t *table, o Options) *survey {
	return &survey{table: t, options: o, profiles: make([]profile, len(t.names))}
}

func (s *survey) add(r row) {
	s.rows++
	if s.rows == 1 {
		s.firstLine, s.firstHasDigits = r.line, strings.ContainsAny(r.raw, "0123456789")
	}
	s.last.line, s.last.cells = r.line, append(s.last.cells[:0], r.cells...)
	for i, c := range r.cells {
		p := &s.profiles[i]
		p.add(r.line, c)
		p.hasName = p.hasName || c.value() == s.table.names[i]
	}
}

// checkLayout refuses a whole table in which a row is no event, or the header is not the first.
func (s *survey) checkLayout() error {
	if err := s.checkHeader(); err != nil {
		return err
	}
	if len(s.profiles) == 1 {
		if p := &s.profiles[0]; s.options.Separator == "" && len(s.options.Text) == 0 && s.rows > 1 {
			for _, separator := range []string{";", "\t"} {
				if n := strings.Count(p.notPlain.text, separator); n > 0 && p.notPlain.line == s.firstLine && !s.last.cells[0].quoted && n == strings.Count(s.last.cells[0].text, separator) {
					return fmt.Errorf("the header names one column, but the rows seem to have the separator %q: remove any title above the header, or give --separator ,", separator)
				}
			}
		}
		return nil
	}
	if s.endsInTotals() {
		return fmt.Errorf("line %d: the last row has the totals of the others, and is no event: remove it", s.last.line)
	}
	if name, unit, ok := s.secondHeader(); ok {
		return fmt.Errorf("line %d: the row looks like units or a second header, since column %q has %.40q there and numbers below: remove it, or give --text %[2]q", unit.line, name, unit.text)
	}
	return nil
}

var totalLabel = regexp.MustCompile(`(?i)^((grand )?totals?|sum):?$`)

func (s *survey) endsInTotals() bool {
	if s.rows < 3 || !slices.ContainsFunc(s.last.cells, func(c cell) bool { return totalLabel.MatchString(c.value()) }) {
		return false
	}
	for i, c := range s.last.cells {
		if v, err := strconv.ParseFloat(c.value(), 64); err == nil && v != 0 && math.Abs(s.profiles[i].sum-2*v) < 1e-6*math.Abs(v) {
			return true
		}
	}
	return false
}

// secondHeader finds a first row with no number in it, that has a word above a column of numbers.
func (s *survey) secondHeader() (name string, unit example, ok bool) {
	for i := range s.profiles {
		p := &s.profiles[i]
		if p.notPlain.line == s.firstLine && p.values > 2 && p.count(plain) == p.values-1 && !slices.Contains(s.options.Text, s.table.names[i]) {
			name, unit, ok = s.table.names[i], p.notPlain, true
		}
	}
	return name, unit, ok && !s.firstHasDigits
}
