package eventfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/event"
)

// cell is one value of a CSV file, without its quotes.
type cell struct {
	text   string
	quoted bool
}

// value leaves out the padding of a cell without quotes. It is empty for \N, which is how databases write NULL.
func (c cell) value() string {
	if c.quoted {
		return c.text
	}
	if text := strings.Trim(c.text, " "); text != `\N` {
		return text
	}
	return ""
}

func (c cell) filled() bool { return strings.TrimSpace(c.text) != "" }

type row struct {
	// line is where it begins.
	line  int
	cells []cell
	// raw is the cells' text, each followed by a byte that UTF-8 lacks.
	raw string
}

// rowScanner splits CSV into cells. encoding/csv won't do: it does not say which cells were quoted,
// which tells text from padding and "\N" from NULL, and it takes no CR for a line end.
type rowScanner struct {
	lines *lineReader
	// separator is zero until the first row has shown it.
	separator     byte
	quotesAreText bool
	quotes        quoteCheck
	text          []byte
	ends          []int
	cells         []cell
}

const separators = ",;\t|"

func newRowScanner(in io.Reader, separator string) (*rowScanner, error) {
	s := &rowScanner{lines: newLineReader(in)}
	switch {
	case separator == "tab" || separator == `\t`:
		s.separator = '\t'
	case len(separator) == 1 && separator != `"`:
		s.separator = separator[0]
	case separator != "":
		return nil, fmt.Errorf("--separator %q must be one ASCII character, or tab", separator)
	}
	return s, nil
}

// next skips rows with nothing in them. The cells are good until the next call.
func (s *rowScanner) next() (row, error) {
	for {
		line, err := s.nextLine()
		if err == io.EOF {
			return row{}, cmp.Or(s.quotes.finish(), err)
		} else if err != nil {
			return row{}, err
		}
		line = bytes.TrimPrefix(line, []byte(byteOrderMark))
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		if s.separator == 0 {
			if named, ok := bytes.CutPrefix(trimLineEnd(line), []byte("sep=")); ok && len(named) == 1 { // Excel's hint
				s.separator = named[0]
				continue
			}
			s.separator = commonestSeparator(line)
		}
		r, err := s.split(line)
		if err != nil {
			return r, err
		}
		if slices.ContainsFunc(r.cells, cell.filled) {
			return r, s.quotes.endRow(r, s.lines.number, s.separator)
		}
	}
}

func (s *rowScanner) nextLine() ([]byte, error) {
	line, err := s.lines.next()
	switch {
	case err != nil:
		return nil, err
	case s.lines.number == 1 && bytes.IndexByte(line, 0) >= 0:
		return nil, errNUL
	case !utf8.Valid(line):
		return nil, atLine(s.lines.number, errNotUTF8)
	}
	return line, nil
}

func commonestSeparator(line []byte) byte {
	var counts [256]int
	quoted := false
	for _, c := range line {
		quoted = quoted != (c == '"')
		if !quoted {
			counts[c]++
		}
	}
	return slices.MaxFunc([]byte(separators), func(a, b byte) int { return counts[a] - counts[b] })
}

func (s *rowScanner) skipPadding(text []byte) []byte {
	for len(text) > 0 && text[0] == ' ' && s.separator != ' ' {
		text = text[1:]
	}
	return text
}

func (s *rowScanner) split(rest []byte) (r row, err error) {
	r.line, s.quotes.text = s.lines.number, s.quotes.text[:0]
	s.quotes.addLine(rest)
	s.text, s.ends, s.cells = s.text[:0], s.ends[:0], s.cells[:0]
	for more := true; more; {
		inside, quoted := bytes.CutPrefix(s.skipPadding(rest), []byte(`"`))
		quoted = quoted && !s.quotesAreText
		if quoted {
			rest, err = s.unquote(inside)
			if err != nil {
				return r, err
			}
		}
		var bare []byte
		bare, rest, more = bytes.Cut(rest, []byte{s.separator})
		if !more {
			bare = trimLineEnd(bare)
		}
		if quoted && len(bare) > 0 {
			return r, fmt.Errorf(`line %d: %.20q follows the quote that ends a cell: a quote inside a cell is written "". %s`, s.lines.number, bare, adviseNoQuotes)
		}
		s.text = append(append(s.text, bare...), 0xff)
		s.ends, s.cells = append(s.ends, len(s.text)-1), append(s.cells, cell{quoted: quoted})
	}
	r.raw, r.cells = string(s.text), s.cells
	start := 0
	for i, end := range s.ends {
		r.cells[i].text, start = r.raw[start:end], end+1
	}
	return r, nil
}

// unquote adds a quoted cell to s.text, reading more lines if it must, and returns what follows it.
func (s *rowScanner) unquote(rest []byte) ([]byte, error) {
	opened := s.lines.number
	for {
		text, after, found := bytes.Cut(rest, []byte(`"`))
		if !found {
			text = trimLineEnd(text)
		}
		s.text = append(s.text, text...)
		switch {
		case !found:
			s.text = append(s.text, '\n') // whichever system saved the file
			var err error
			rest, err = s.nextLine()
			if err == io.EOF || len(s.text) > event.MaxBodyBytes {
				return nil, atLine(opened, errors.New("a quote is never closed. "+adviseNoQuotes))
			} else if err != nil {
				return nil, err
			}
			s.quotes.addLine(rest)
		case len(after) > 0 && after[0] == '"':
			s.text, rest = append(s.text, '"'), after[1:]
		default:
			return s.skipPadding(after), nil
		}
	}
}
