package eventfile

import (
	"fmt"
	"slices"
	"strings"
)

// A separatorRun finds consecutive cells that would be rows of one width, by a separator that the first line lacks.
type separatorRun struct{ each, length, longest int }

func (r *separatorRun) add(c cell, separator string) {
	n := strings.Count(c.text, separator)
	if n != r.each {
		r.each, r.length = n, 0
	}
	if n > 0 && !c.quoted {
		r.length++
		r.longest = max(r.longest, r.length)
	}
}

// checkTitle refuses a first row of one text, above rows of several cells.
func (s *survey) checkTitle() error {
	for i, run := range s.runs {
		if s.options.Separator == "" && len(s.options.Text) == 0 && run.longest > 1 && 3*run.longest >= s.rows {
			return fmt.Errorf("the header names one column, but the rows seem to have the separator %q: remove any title above the header, or give --separator ,", separators[i:i+1])
		}
	}
	header := s.table.header
	if !s.options.Header && len(header.cells) > 1 && !slices.ContainsFunc(header.cells[1:], cell.filled) &&
		slices.ContainsFunc(s.profiles[1:], func(p profile) bool { return p.values > 0 }) {
		return fmt.Errorf("line %d: %.40q looks like a title, since the other columns have no names: remove it, or give --header or --columns", header.line, s.table.names[0])
	}
	return nil
}
