package eventfile

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/event"
)

// readJSON reads NDJSON, or else JSON objects and arrays of them laid out in
// any way. The first line tells which.
func readJSON(in *bufio.Reader, emit func([]byte) error) error {
	blankLines := 0
	for begins(in, " ") || begins(in, "\t") || begins(in, "\r") || begins(in, "\n") {
		if c, _ := in.ReadByte(); c == '\n' { // it was peeked
			blankLines++
		}
	}
	if begins(in, "[") {
		return readDocuments(in, blankLines, true, emit)
	}
	first, err := in.ReadBytes('\n')
	switch {
	case err != nil && err != io.EOF:
		return err
	case len(first) == 0:
		return nil
	case beginsAsUTF16(first):
		return errNUL
	case first[0] != '{':
		return fmt.Errorf("line %d: %.40q is not a JSON object: for other formats, give --format csv or --format lines", blankLines+1, trimLineEnd(first))
	}
	all := io.MultiReader(bytes.NewReader(first), in)
	if !json.Valid(first) {
		if line := bytes.TrimSpace(first); bytes.HasSuffix(line, []byte("}")) && bytes.Count(line, []byte("{")) == 1 {
			// It is one bad event, of which the parser can say more than the decoder, as of Python's NaN.
			if err := event.Members(line, func(_, _ []byte) {}); err != nil {
				return atLine(blankLines+1, err)
			}
		}
		return readDocuments(all, blankLines, false, emit)
	}
	lines := newLineReader(all)
	lines.number = blankLines
	return lines.each(func(line []byte) error {
		if !utf8.Valid(line) {
			return errNotUTF8
		}
		return emit(bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark))))
	})
}

// byteOrderMark turns up inside a file that was joined from several.
const byteOrderMark = event.ByteOrderMark

// documents reads JSON values that may span lines.
type documents struct {
	*json.Decoder
	// uncounted is the input from the offset counted on, which lies in that line.
	uncounted bytes.Buffer
	counted   int64
	line      int
	compact   bytes.Buffer
}

func readDocuments(in io.Reader, linesBefore int, inArrays bool, emit func([]byte) error) error {
	d := &documents{line: linesBefore + 1}
	d.Decoder = json.NewDecoder(io.TeeReader(in, &d.uncounted))
	next := d.object
	if inArrays {
		next = d.array
	}
	for {
		if err := next(emit); err == io.EOF {
			return nil
		} else if err != nil {
			return atLine(d.line, err)
		}
	}
}

// countTo moves line on to an offset in the input.
func (d *documents) countTo(offset int64) {
	passed := d.uncounted.Next(int(max(offset-d.counted, 0)))
	d.line += bytes.Count(passed, []byte("\n"))
	d.counted += int64(len(passed))
}

// locate moves line on to the decoder's fault. The offsets in its errors leave out the tokens that it has read.
func (d *documents) locate(err error) error {
	d.countTo(d.InputOffset())
	if _, ok := errors.AsType[*json.SyntaxError](err); !ok {
		return err
	}
	again := json.NewDecoder(bytes.NewReader(d.uncounted.Bytes())).Decode(new(json.RawMessage))
	if bad, ok := errors.AsType[*json.SyntaxError](again); ok {
		d.countTo(d.counted + bad.Offset - 1)
	}
	return fmt.Errorf("invalid JSON: %w", err)
}

func (d *documents) object(emit func([]byte) error) error {
	var object json.RawMessage
	if err := d.Decode(&object); err != nil {
		return d.locate(err)
	}
	d.countTo(d.InputOffset() - int64(len(object)))
	if !utf8.Valid(object) {
		return errNotUTF8
	}
	if bytes.IndexByte(object, '\n') >= 0 {
		d.compact.Reset()
		_ = json.Compact(&d.compact, object) // it has been decoded
		object = d.compact.Bytes()
	}
	return emit(object)
}

func (d *documents) array(emit func([]byte) error) error {
	open, err := d.Token()
	if err == nil && open != json.Delim('[') {
		err = errors.New("only another array may follow an array of events")
	}
	if err != nil {
		return d.locate(err)
	}
	for err == nil && d.More() {
		err = d.object(emit)
	}
	if err == nil {
		_, err = d.Token()
		err = d.locate(err)
	}
	if err == io.EOF {
		return errors.New("the file ends inside an array")
	}
	return err
}
