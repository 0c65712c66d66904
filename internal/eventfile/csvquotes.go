package eventfile

import (
	"bytes"
	"fmt"
	"strings"
)

const adviseNoQuotes = "If quotes are ordinary text in this file, give --quotes none"

// A quoteCheck tells a cell of several lines from rows that lie between two stray quotes, as in a TSV that has no quoting.
type quoteCheck struct {
	// trusted turns it off. canWait says that no row is sent before the last is read.
	trusted, canWait bool
	// width is the number of cells in a row. Of the present row's lines, likeRows would have that many if quotes were text.
	width, lines, likeRows int
	// proven is set once a cell has needed its quotes. Until then, doubt is about the first row that can be read in both ways.
	proven bool
	doubt  error
}

func (q *quoteCheck) addLine(line []byte, separator byte) {
	if len(bytes.TrimSpace(line)) == 0 {
		return
	}
	cells := bytes.Count(line, []byte{separator}) + 1
	if q.width == 0 {
		q.width = cells
	}
	q.lines++
	if cells == q.width {
		q.likeRows++
	}
}

func (q *quoteCheck) endRow(r row, lastLine int, separator byte) error {
	// plainlyRows is how many separators, all just where rows would have them, a text does not have by chance.
	const plainlyRows = 8
	lines, likeRows, width := q.lines, q.likeRows, q.width
	q.width = len(r.cells)
	isClear, needQuotes := lines == 1 || 2*likeRows <= lines, "\"\n"+string(rune(separator))
	if !isClear {
		needQuotes = `"`
	}
	for i := 0; i < len(r.cells) && !q.proven; i++ {
		q.proven = r.cells[i].quoted && strings.ContainsAny(r.cells[i].text, needQuotes)
	}
	if q.trusted || isClear {
		return nil
	}
	doubt := fmt.Errorf("line %d: a quote begins a cell that ends only on line %d, and those lines look like rows of their own. %s, and if that is one cell, --quotes csv", r.line, lastLine, adviseNoQuotes)
	if likeRows*(width-1) >= plainlyRows && likeRows > 2 || !q.proven && !q.canWait {
		return doubt
	}
	if q.doubt == nil {
		q.doubt = doubt
	}
	return nil
}

// finish follows the last row.
func (q *quoteCheck) finish() error {
	if q.proven {
		return nil
	}
	return q.doubt
}
