package eventfile

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// An amount is a number, and the worth of its last digit.
type amount struct{ value, unit float64 }

// amountOf reads whatever a person takes for a number, with one decimal mark.
func amountOf(text string, mark byte) amount {
	a, inFraction := amount{unit: 1}, false
	for _, c := range []byte(text) {
		switch {
		case c-'0' < 10:
			a.value = 10*a.value + float64(c-'0')
			if inFraction {
				a.unit /= 10
			}
		case c == mark:
			inFraction = true
		case c|0x20 == 'e':
			v, _ := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64) // or else it counts for nothing
			return amount{value: v}
		}
	}
	a.value *= a.unit
	if (text[0]-'0' > 9 || text[len(text)-1] == '-') && strings.ContainsAny(text, "-−–(") {
		a.value = -a.value
	}
	return a
}

// isSum allows for the rounding of each term, whose errors mostly cancel.
func (a amount) isSum(sum float64, terms int) bool {
	size := math.Abs(a.value)
	return size > 0 && math.Abs(sum-a.value) <= 1e-6*size+min(a.unit*math.Sqrt(float64(terms)), size/10)
}

// A tally adds up a column with each decimal mark, since only the whole file shows which it has.
type tally struct {
	terms int
	sums  [2]float64
	first [2]amount
}

// add reports whether a number is the sum of those above it.
func (t *tally) add(text string) (isSum bool) {
	for i, mark := range []byte(".,") {
		a := amountOf(text, mark)
		if t.terms == 0 {
			t.first[i] = a
		}
		isSum = isSum || a.isSum(t.sums[i], t.terms)
		t.sums[i] += a.value
	}
	t.terms++
	return isSum
}

func (t *tally) beginsWithSum() bool {
	return t.terms > 2 && (t.first[0].isSum(t.sums[0]-t.first[0].value, t.terms-1) || t.first[1].isSum(t.sums[1]-t.first[1].value, t.terms-1))
}

const totalWords = `(grand |sub-?|sous-)?tota(ls?|le|al|lt|ux)|sum|overall|(gesamt|zwischen)?summe|(ins)?gesamt|(gesamt)?ergebnis|summa|suma|soma|somme|razem|celkem|toplam|итого|всего|[合总總小][计計]|합계`

var (
	totalLabel  = regexp.MustCompile(`(?i)^(` + totalWords + `) ?:?$`)
	totalPhrase = regexp.MustCompile(`(?i)^(` + totalWords + `)($|[ :(])| (` + totalWords + `):?$|^all$`)
)

func (r row) has(label *regexp.Regexp) bool {
	return slices.ContainsFunc(r.cells, func(c cell) bool { return label.MatchString(c.value()) })
}

// isDated reports whether a row has a time of its own, as the gauge "total" has beside "used" and "free".
func (s *survey) isDated(r row) bool {
	for i, c := range r.cells {
		if name := s.table.names[i]; (namesTheTime.MatchString(name) || slices.Contains(s.options.TimeField, name)) &&
			strings.ContainsAny(c.text, anyDigit) && !totalPhrase.MatchString(c.value()) {
			return true
		}
	}
	return false
}

// checkTotals refuses a row that sums up others. Some are known only once the table has ended.
func (s *survey) checkTotals(ended bool) error {
	line := s.totalsLine
	switch {
	case s.options.KeepTotals || len(s.profiles) == 1:
		return nil
	case line != 0:
	case ended && s.endsInTotals():
		line = s.last.line
	case ended && s.first.has(totalPhrase) && !s.isDated(s.first) && slices.ContainsFunc(s.profiles, func(p profile) bool { return p.tally.beginsWithSum() }):
		line = s.first.line
	default:
		return nil
	}
	return fmt.Errorf("line %d: the row has the totals of others, and is no event: remove it, or give --keep-totals if it is one", line)
}

// endsInTotals asks for two of three signs: a label, a sum, and a gap in a column that has no other.
func (s *survey) endsInTotals() bool {
	var hasSum, hasGap, hasOther bool
	for i, c := range s.last.cells {
		p := &s.profiles[i]
		isSum := p.sumLine == s.last.line
		hasSum, hasOther = hasSum || isSum, hasOther || c.filled() && !isSum
		hasGap = hasGap || !c.filled() && p.values == s.rows-1
	}
	if s.last.has(totalLabel) {
		return s.rows > 2 && (hasSum || hasGap && !s.isDated(s.last))
	}
	return s.rows > 3 && hasSum && hasGap && !hasOther
}
