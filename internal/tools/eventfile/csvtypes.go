package eventfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/block"
)

// decide gives each column the one type that all of its cells have. It warns where a user
// might have expected another, and fails where numbers could be read in two ways.
func (s *survey) decide(warn func(topic, format string, args ...any)) ([]column, error) {
	columns := make([]column, len(s.profiles))
	mark, hasFractions := s.decimalMark()
	quotesText := slices.ContainsFunc(s.profiles, func(p profile) bool { return p.bare > 0 })
	for i, name := range s.table.names {
		c, p := &columns[i], &s.profiles[i]
		*c = column{name, keyOf(name), exactText}
		if slices.Contains(s.options.Text, name) {
			continue
		}
		var ok bool
		c.kind, ok = p.kind(name, mark, quotesText)
		if !ok {
			return nil, p.ambiguity(name)
		}
		if c.kind == numbers && mark == 0 && !hasFractions && p.any(marked) && p.all(withComma) {
			if err := s.checkPoints(p, name, warn); err != nil {
				return nil, err
			}
		}
		if doubt := s.doubt(p, c); doubt != "" {
			warn("column "+name, "column %q %s", name, doubt)
		}
	}
	return columns, nil
}

// checkPoints is for a column all of whose points may group thousands. They are likely to where the
// comma seems to be taken, or if 12.500 stands beside 987, which would be 987.000 if those were decimals.
func (s *survey) checkPoints(p *profile, name string, warn func(topic, format string, args ...any)) error {
	separator, isUneven := s.table.rows.separator, p.any(padded) && p.hasWhole
	switch {
	case separator == ';' || isUneven:
		return fmt.Errorf("column %q has %v, which may have a decimal point or a thousands separator: give --decimal point, --decimal comma or --text %[1]q", name, p.pointed)
	case separator != ',':
		warn("column "+name, "column %q has %v, which is read as a fraction: if its point groups thousands, give --decimal comma", name, p.pointed)
	}
	return nil
}

// decimalMark returns withPoint or withComma if the option or the file's own numbers say how 1,234 is meant.
// hasFractions says that a column has a point that groups no thousands.
func (s *survey) decimalMark() (mark shape, hasFractions bool) {
	var point, grouped, comma bool
	for i := range s.profiles {
		p := &s.profiles[i]
		onlyPoint := p.all(withPoint) && !p.all(withComma) && !namesVersion.MatchString(s.table.names[i])
		point, grouped = point || onlyPoint, grouped || onlyPoint && strings.Contains(p.notPlain.text, ",")
		comma = comma || p.all(withComma) && !p.all(withPoint)
	}
	switch {
	case s.options.Decimal == "point":
		return withPoint, point
	// Spreadsheets separate by semicolons where the comma is taken. Elsewhere 1,2 may be a list.
	case s.options.Decimal == "comma" || comma && !point && s.table.rows.separator == ';':
		return withComma, point
	case grouped && !comma:
		return withPoint, point
	}
	return 0, point
}

var namesVersion = regexp.MustCompile(`(^|[^A-Za-z])(?i:version|ver|release)$|[a-z]Version$`)

// kind fails for numbers that it can't be sure of. quotesText says that the file has numbers without quotes.
func (p *profile) kind(name string, mark shape, quotesText bool) (k kind, ok bool) {
	switch {
	case p.all(boolean) || p.any(letterT) && p.any(letterF) && p.count(letterT)+p.count(letterF) == p.values:
		return booleans, true
	case !p.all(numeric) || p.any(doubtful) && !p.any(measured):
		return texts, true
	case p.any(marked) && namesVersion.MatchString(name) || p.any(padded) && p.all(plain) && p.bare == 0 && (quotesText || p.respelt.line != 0):
		return texts, true // 1.10 is not 1.1
	case p.all(withComma) && mark == withComma:
		return commaNumbers, true
	case p.all(plain):
		return numbers, true
	case p.all(withPoint) && (mark == withPoint || !p.all(withComma) || !p.any(marked)):
		return pointNumbers, true
	}
	// Where none is a number as it stands, as with 12% or $5, they are text.
	return texts, !p.any(withPoint) && !p.any(withComma)
}

func (p *profile) ambiguity(name string) error {
	if p.all(withComma) {
		return fmt.Errorf("column %q has %v, which may have a decimal comma or a thousands separator: give --decimal comma, --decimal point or --text %[1]q", name, p.notPlain)
	}
	return fmt.Errorf("column %q has numbers, but %v is not a finite number written like -1234.5: mend it, or give --text %[1]q", name, p.notPlain)
}

// doubt completes a sentence about a column, or is empty.
func (s *survey) doubt(p *profile, c *column) string {
	odd := cmp.Or(p.notNumeric, p.notPlain)
	switch {
	case strings.EqualFold(c.name, block.TimeField):
	case c.kind == texts && odd.line != 0 && 2*(p.count(plain)-p.count(doubtful)) >= p.values:
		return fmt.Sprintf("is sent as text, numbers and all, since it has %v", odd)
	case c.kind == texts && odd.line == 0 && p.values > 0:
		return "is sent as text, since its name or its quotes suggest versions, of which 1.10 is not 1.1"
	case c.kind == texts && (p.all(numeric) && !p.any(plain) || numberWithUnit.MatchString(odd.text)):
		return fmt.Sprintf("is sent as text, since %v is not written like -1234.5", odd)
	case c.kind == texts && p.spaced.line != 0 && !strings.Contains(s.table.header.raw, "\xff "):
		return fmt.Sprintf("loses the spaces around %v: --text keeps them", p.spaced)
	case c.kind == texts:
	case p.missing.line != 0:
		return fmt.Sprintf("has %s, so %v is taken for no value: --text keeps it", c.kind, p.missing)
	case c.kind == pointNumbers && strings.Contains(p.notPlain.text, ","):
		return fmt.Sprintf("is read as %s, such as %v: --text keeps it text", c.kind, p.notPlain)
	case p.respelt.line != 0:
		return fmt.Sprintf("is read as numbers, so %v equals one that is spelt otherwise: --text keeps them apart", p.respelt)
	}
	return ""
}

// retyped reports whether the surveyed cells of a column have other values as one type than as the other.
func (s *survey) retyped(i int, was, now column) bool {
	p := &s.profiles[i]
	if was.kind == now.kind || p.values == 0 && p.missing.line == 0 {
		return false
	}
	if was.kind == texts || now.kind == texts {
		return true
	}
	return p.any(marked) && (was.kind == commaNumbers || now.kind == commaNumbers)
}
