package event

import (
	"bytes"
	"io"
	"time"

	"github.com/lanternwatch/shardlog/internal/event/ipc"
)

// ArrowToJSON reads an Arrow stream of any length, up to its end marker, and gives emit each row as
// the JSON that means the same. The row is good only during the call. A fault of the stream is an *Error.
// Before the first row, describe is given the columns.
func ArrowToJSON(stream io.Reader, describe func([]*ipc.Column), emit func(row []byte) error) error {
	w := &arrowWalk{parser: new(parser), mostDecompressed: maxUnfoldedBytes}
	return w.spellAll(ipc.NewStreamReader(stream, w), describe, emit)
}

// ArrowFileToJSON is ArrowToJSON for an Arrow file.
func ArrowFileToJSON(file *io.SectionReader, describe func([]*ipc.Column), emit func(row []byte) error) error {
	w := &arrowWalk{parser: new(parser), mostDecompressed: maxUnfoldedBytes}
	return w.spellAll(ipc.NewFileReader(file, w), describe, emit)
}

func (w *arrowWalk) spellAll(r *ipc.Reader, describe func([]*ipc.Column), emit func(row []byte) error) error {
	for {
		var batch *ipc.Array
		w.decompressed = 0
		if err := w.step(func() { batch = w.next(r) }); err != nil || batch == nil {
			return err
		}
		if w.row == 0 {
			describe(batch.Column.Children)
		}
		for i := range batch.Len {
			w.held, w.reserved, w.visits, w.texts = 0, 0, 0, 0 // nothing of a row is kept
			if err := w.step(func() { w.spellRow(batch, i) }); err != nil {
				return err
			}
			if err := emit(w.text); err != nil {
				return err
			}
			w.row++
		}
	}
}

func (w *arrowWalk) spellRow(batch *ipc.Array, i int) {
	w.text = append(w.text[:0], '{')
	for _, c := range batch.Children {
		a, at := c.Resolve(i)
		if a == nil {
			continue
		}
		if len(w.text) > 1 {
			w.text = append(w.text, ',')
		}
		ok := w.validText(c.Name) && w.appendQuoted(c.Name)
		w.text = append(w.text, ':')
		// As a number, a span in a time's place would pass for a Unix time.
		if a.Span != ipc.NoSpan && timeSourceOf(bytes.ToLower(c.Name)) != fromArrival {
			ok = ok && w.appendQuoted(spanText(a, at))
		} else {
			ok = ok && w.appendJSON(a, at, 1)
		}
		if !ok {
			return
		}
	}
	w.text = append(w.text, '}')
}

func spanText(a *ipc.Array, i int) []byte {
	span := time.Duration(a.Int(i) * a.Unit)
	if a.Span == ipc.TimeOfDay {
		return time.Time{}.Add(span).AppendFormat(nil, "15:04:05.999999999")
	}
	return []byte(span.String())
}
