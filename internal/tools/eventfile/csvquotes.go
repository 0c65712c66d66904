package eventfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

const adviseNoQuotes = "If quotes are ordinary text in this file, give --quotes none"

// A quoteCheck tells a cell of several lines from rows that lie between two stray quotes, as in a TSV that has no quoting.
type quoteCheck struct {
	// trusted turns it off. canWait says that no row is sent before the last is read.
	trusted, canWait bool
	// width is the number of cells in a row. text has the present row as it is written.
	width int
	text  []byte
	// proven is set once a cell has surely been in quotes. Until then, doubt is about the first row that can be read in both ways.
	proven bool
	doubt  error
}

func (q *quoteCheck) addLine(line []byte) {
	if len(bytes.TrimSpace(line)) > 0 {
		q.text = append(append(q.text, trimLineEnd(line)...), '\n')
	}
}

func (q *quoteCheck) endRow(r row, lastLine int, separator byte) error {
	// plainlyRows is how many separators, all just where rows would have them, a text does not have by chance.
	const plainlyRows = 8
	width := q.width
	q.width = len(r.cells)
	if q.trusted {
		return nil
	}
	var rows [][]string
	if lastLine > r.line && slices.ContainsFunc(r.cells, cell.mayHoldRows) {
		rows = asRows(string(q.text), separator, width)
	}
	if rows == nil {
		q.proven = q.proven || slices.ContainsFunc(r.cells, func(c cell) bool { return c.quoted && c.text != "" })
		return nil
	}
	isEscaped := slices.ContainsFunc(r.cells, func(c cell) bool { return c.quoted && hasQuotedWord(c.text, separator) })
	q.proven = q.proven || isEscaped
	doubt := fmt.Errorf("line %d: a quote begins a cell that ends only on line %d, and those lines look like rows of their own. %s, and if that is one cell, --quotes csv", r.line, lastLine, adviseNoQuotes)
	if len(rows)*(len(rows[0])-1) >= plainlyRows && len(rows) > 2 || anyAlike(rows) && !isEscaped || !q.proven && !q.canWait {
		return doubt
	}
	if q.doubt == nil {
		q.doubt = doubt
	}
	return nil
}

func (c cell) mayHoldRows() bool {
	return strings.Contains(c.text, "\n") && !json.Valid([]byte(c.text))
}

// hasQuotedWord reports whether a cell has a pair of escaped quotes, which empty cells of other rows would not give it.
func hasQuotedWord(text string, separator byte) bool {
	pieces := strings.FieldsFunc(text, func(c rune) bool { return c == '\n' || c == rune(separator) })
	return slices.ContainsFunc(pieces, func(piece string) bool { return strings.Count(piece, `"`) > 1 })
}

// asRows returns the lines that would be whole rows if quotes were text, if most would. Before the first row, width is zero.
func asRows(text string, separator byte, width int) (rows [][]string) {
	lines := 0
	for line := range strings.Lines(text) {
		cells := strings.Split(line, string(rune(separator)))
		lines, width = lines+1, cmp.Or(width, len(cells))
		if len(cells) == width {
			rows = append(rows, cells)
		}
	}
	if lines == 1 || 2*len(rows) <= lines {
		return nil
	}
	return rows
}

// anyAlike reports whether a later row has its numbers and its words where the first has.
func anyAlike(rows [][]string) bool {
	return slices.ContainsFunc(rows[1:], func(later []string) bool { return slices.EqualFunc(rows[0], later, mayShareColumn) })
}

func mayShareColumn(a, b string) bool {
	a, b = strings.TrimSpace(a), strings.TrimSpace(b)
	isEmpty := func(text string) bool { return text == "" || text == `""` || text == `\N` || shapeOf(text) == missing }
	isEnclosed := func(text string) bool { return len(text) > 1 && text[0] == '"' && text[len(text)-1] == '"' }
	isStray := func(text string) bool { return strings.Count(text, `"`)%2 == 1 }
	switch {
	case isEmpty(a) || isEmpty(b):
		return true
	case isEnclosed(a) != isEnclosed(b):
		return false
	case isStray(a) && isStray(b):
		return true
	}
	return isValue(strings.Trim(a, `"`)) == isValue(strings.Trim(b, `"`))
}

// isValue reports whether a text is a number or a time, and not words.
func isValue(text string) bool {
	return isFigure(text) && strings.Trim(text, anyDigit+"+-.,:/ TZ") == ""
}

// finish follows the last row.
func (q *quoteCheck) finish() error {
	if q.proven {
		return nil
	}
	return q.doubt
}
