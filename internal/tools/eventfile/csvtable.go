package eventfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/event"
)

// table gives a CSV file's rows, each with one cell for each name.
type table struct {
	rows  *rowScanner
	names []string
	// header is empty if the names came from an option.
	header row
}

func openTable(text io.Reader, o Options, isRegular bool) (*table, error) {
	rows, err := newRowScanner(text, o.Separator)
	if err != nil {
		return nil, err
	}
	rows.quotesAreText, rows.quotes = o.Quotes == "none", quoteCheck{trusted: o.Quotes == "csv", canWait: isRegular, width: len(o.Columns)}
	t := &table{rows: rows, names: o.Columns}
	if len(t.names) == 0 {
		if err := t.readNames(o.Header); err != nil {
			return nil, err
		}
	}
	seen := map[string]bool{}
	for _, name := range t.names {
		if seen[name] {
			return nil, fmt.Errorf("two columns are called %q: if the file has no header, name the columns with --columns", name)
		}
		seen[name] = true
	}
	for _, name := range o.Text {
		if !seen[name] {
			return nil, fmt.Errorf("there is no column %q", name)
		}
	}
	return t, nil
}

func (t *table) readNames(trusted bool) (err error) {
	t.header, err = t.rows.next()
	if err == io.EOF {
		return errors.New("the file is empty, and its first row must name the fields")
	} else if err != nil {
		return err
	}
	t.header.cells = slices.Clone(t.header.cells) // the scanner reuses them
	for i, c := range t.header.cells {
		name := strings.TrimSpace(c.text)
		if _, err := event.ParseTime(appendString(nil, name)); !trusted && (err == nil || shapeOf(name)&plain != 0) {
			return t.notAHeader(fmt.Sprintf("it has %q", name))
		}
		t.names = append(t.names, cmp.Or(name, fmt.Sprintf("column_%d", i+1)))
	}
	return nil
}

// next skips repeats of the header, which files that were joined have, and rules.
func (t *table) next() (row, error) {
	r, err := t.rows.next()
	for err == nil && len(t.names) > 1 && (r.raw == t.header.raw || isRule(r)) {
		r, err = t.rows.next()
	}
	if err != nil {
		return r, err
	}
	// One cell too many, even an empty one, may come from a separator in a text, which has moved all that follow.
	if len(r.cells) != len(t.names) {
		return r, fmt.Errorf("line %d: the row has %d cells separated by %q, but the header names %d columns (%.60s): "+
			"check its quotes (--quotes none makes them text), and that no title stands above the header", r.line, len(r.cells), t.rows.separator, len(t.names), strings.Join(t.names, ", "))
	}
	return r, nil
}

// isRule reports whether a row has only dashes, as some tools write below the header.
func isRule(r row) bool {
	return !slices.ContainsFunc(r.cells, func(c cell) bool { return strings.Trim(c.text, "- ") != "" })
}

// each visits so many rows at most, or all if that is negative.
func (t *table) each(most int64, visit func(row) error) error {
	for ; most != 0; most-- {
		r, err := t.next()
		if err == io.EOF {
			break
		}
		if err == nil {
			err = visit(r)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
