package eventfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lanternwatch/shardlog/internal/event"
)

var (
	errNotUTF8 = errors.New("the text is not UTF-8: name its encoding, as in --encoding windows-1252")
	errNUL     = errors.New("the text has NUL bytes, so it may be UTF-16: name its encoding, as in --encoding utf-16le, or save it as UTF-8")
	errTooLong = fmt.Errorf("it is longer than %d MiB", event.MaxBodyBytes>>20)
)

func atLine(line int, err error) error { return fmt.Errorf("line %d: %w", line, err) }

// decode honours a byte order mark, and otherwise the name. With neither, it passes the bytes on,
// and the readers refuse those that are not UTF-8, since they know the line.
func decode(in io.Reader, name string) (*bufio.Reader, error) {
	named := encoding.Nop
	if name != "" {
		var err error
		named, err = htmlindex.Get(name)
		if err != nil {
			return nil, fmt.Errorf("--encoding %q is not known: try windows-1252, latin1, utf-16le, shift_jis or gbk", name)
		}
	}
	return bufio.NewReaderSize(transform.NewReader(in, unicode.BOMOverride(named.NewDecoder())), bufferBytes), nil
}

// lineReader takes LF, CR LF and CR for line ends.
type lineReader struct {
	scanner *bufio.Scanner
	// number is that of the last line given.
	number int
	// keepCR makes a CR without an LF a part of its line.
	keepCR bool
	// hadLF is set once a line has ended in one.
	hadLF bool
}

func newLineReader(in io.Reader) *lineReader {
	r := &lineReader{scanner: bufio.NewScanner(in)}
	r.scanner.Buffer(make([]byte, bufferBytes), event.MaxBodyBytes)
	searched := 0 // so that a long line is not searched again at each read
	r.scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		n := r.lineLength(data[searched:])
		switch {
		case n > 0:
			n += searched
		case atEOF && len(data) > 0 && r.scanner.Err() == nil:
			n = len(data)
		default:
			searched = max(len(data)-1, 0)
			return 0, nil, nil
		}
		searched = 0
		return n, data[:n], nil
	})
	return r
}

// lineLength returns 0 if the first line may go on past data.
func (r *lineReader) lineLength(data []byte) int {
	n := bytes.IndexByte(data, '\n') + 1
	if n > 0 {
		data = data[:n]
	}
	if cr := bytes.IndexByte(data, '\r') + 1; cr > 0 && cr < len(data) && data[cr] != '\n' && !r.keepCR {
		return cr
	}
	return n
}

// next returns a line with its end, good until the next call, or io.EOF.
func (r *lineReader) next() ([]byte, error) {
	if r.scanner.Scan() {
		r.number++
		r.hadLF = r.hadLF || bytes.HasSuffix(r.scanner.Bytes(), []byte("\n"))
		return r.scanner.Bytes(), nil
	}
	switch err := r.scanner.Err(); err {
	case nil:
		return nil, io.EOF
	case bufio.ErrTooLong:
		return nil, atLine(r.number+1, errTooLong)
	default:
		return nil, atLine(r.number+1, err)
	}
}

// each visits the lines that are not blank, without their ends.
func (r *lineReader) each(visit func(line []byte) error) error {
	for {
		line, err := r.next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		if err := visit(trimLineEnd(line)); err != nil {
			return atLine(r.number, err)
		}
	}
}

func trimLineEnd(line []byte) []byte {
	return bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))
}

// beginsAsUTF16 reports whether a line's first character has a NUL byte.
func beginsAsUTF16(line []byte) bool { return bytes.IndexByte(line[:min(len(line), 2)], 0) >= 0 }

// readLines makes each line that is not blank the body of an event.
func (f *File) readLines(in io.Reader, emit func(Event) error) error {
	lines := newLineReader(in)
	lines.keepCR = true // progress bars write those
	var json []byte
	return lines.each(func(line []byte) error {
		switch {
		case lines.number == 1 && beginsAsUTF16(line):
			return errNUL
		case !lines.hadLF && bytes.IndexByte(line, '\r') > 0:
			return errors.New(`the text has CRs and no LF, and a CR alone ends no line, since progress bars write those: if they are line ends, change them with tr '\r' '\n'`)
		case utf8.Valid(line):
		case f.regular:
			return errNotUTF8
		default: // a live log can't be sent again
			f.warn("encoding", "line %d: %v. Its stray bytes become U+FFFD", lines.number, errNotUTF8)
		}
		json = append(appendString(append(json[:0], `{"body":`...), string(line)), '}')
		return emit(Event{JSON: json, Raw: line})
	})
}
