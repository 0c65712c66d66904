package eventfile

import (
	"fmt"
	"math/bits"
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
	// bare counts the plain numbers without quotes, and figures the values for which isFigure holds.
	bare, figures int
	tally         tally
	// sumLine is the last line whose number was the sum of those above it.
	sumLine int
	// These are the first cells that were not plain numbers, not numeric, stand-ins for no value, padded with
	// spaces, a second spelling of a number, and a plain number with a point.
	notPlain, notNumeric, missing, spaced, respelt, pointed example
	spellings                                               map[float64]string
	// hasName is set once a cell has equalled the column's name, and hasWhole once a plain number other than 0 has had no point.
	hasName, hasWhole bool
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
	if isFigure(text) {
		p.figures++
	}
	if s&numeric == 0 {
		p.notNumeric.note(line, text)
	} else if p.tally.add(text) {
		p.sumLine = line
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
	if !quoted {
		p.bare++
	}
	if s&marked != 0 {
		p.pointed.note(line, text)
	} else if v != 0 {
		p.hasWhole = true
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
	// first is the row below the header.
	first, last row
	// totalsLine is that of the first row that is called a total, and sums up those above it.
	totalsLine int
	// runs is for a table of one column, with one for each of the separators.
	runs [len(separators)]separatorRun
}

func newSurvey(t *table, o Options) *survey {
	return &survey{table: t, options: o, profiles: make([]profile, len(t.names))}
}

func (s *survey) add(r row) {
	s.rows++
	if s.rows == 1 {
		s.first = row{r.line, slices.Clone(r.cells), r.raw}
	}
	s.last.line, s.last.cells = r.line, append(s.last.cells[:0], r.cells...)
	hasSum := false
	for i, c := range r.cells {
		p := &s.profiles[i]
		p.add(r.line, c)
		p.hasName = p.hasName || c.value() == s.table.names[i]
		hasSum = hasSum || p.sumLine == r.line
	}
	if hasSum && s.totalsLine == 0 && (s.rows > 2 && r.has(totalPhrase) || r.has(totalLabel)) && !s.isDated(r) {
		s.totalsLine = r.line
	}
	if len(r.cells) == 1 {
		for i := range s.runs {
			s.runs[i].add(r.cells[0], separators[i:i+1])
		}
	}
}

// checkTop refuses a table whose header is not its first row alone.
func (s *survey) checkTop(warn func(topic, format string, args ...any)) error {
	if err := s.checkTitle(); err != nil {
		return err
	}
	if name, unit, ok := s.secondHeader(); ok && len(s.profiles) > 1 {
		return fmt.Errorf("line %d: the row looks like units or a second header, since column %q has %.40q there and numbers below: remove it, or give --text %[2]q", unit.line, name, unit.text)
	}
	return s.checkHeader(warn)
}

// secondHeader finds a first row with no number in it, that has a word above a column of numbers.
func (s *survey) secondHeader() (name string, unit example, ok bool) {
	for i := range s.profiles {
		p := &s.profiles[i]
		if p.notPlain.line == s.first.line && p.values > 2 && p.count(plain) == p.values-1 && !slices.Contains(s.options.Text, s.table.names[i]) {
			name, unit, ok = s.table.names[i], p.notPlain, true
		}
	}
	return name, unit, ok && !strings.ContainsAny(s.first.raw, anyDigit)
}
