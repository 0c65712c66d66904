package eventfile

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"
)

const allRows = -1

// readCSV reads a regular file twice, since a column's type depends on all of its cells.
func (f *File) readCSV(text io.Reader, emit func(Event) error) error {
	t, err := openTable(text, f.options, f.regular)
	if err != nil {
		return err
	}
	if !f.regular {
		return f.streamCSV(t, emit)
	}
	if f.columns == nil {
		s, err := f.survey(allRows)
		if err != nil {
			return err
		}
		if err := cmp.Or(s.checkTotals(true), s.checkTop(f.warn)); err != nil {
			return err
		}
		columns, err := s.decide(f.warn)
		if err != nil {
			return err
		}
		f.columns = columns
	}
	w := rowWriter{names: t.header.raw, columns: f.columns, emit: emit}
	return t.each(allRows, w.write)
}

func (f *File) survey(rows int64) (*survey, error) {
	in, err := f.open(nil)
	if err != nil {
		return nil, err
	}
	text, err := decode(in, f.options.Encoding)
	if err != nil {
		return nil, err
	}
	t, err := openTable(text, f.options, f.regular)
	if err != nil {
		return nil, err
	}
	s := newSurvey(t, f.options)
	return s, t.each(rows, func(r row) error { s.add(r); return nil })
}

// CheckTypesSince is for a file that Each has read whole, and that was sent when it had so many
// events. It fails if a CSV column had another type then, since the saved events keep theirs.
func (f *File) CheckTypesSince(events int64) error {
	if f.columns == nil {
		return nil
	}
	s, err := f.survey(events)
	if err != nil {
		return err
	}
	before, _ := s.decide(func(string, string, ...any) {}) // if that part alone is refused, it was never sent alone
	for i, was := range before {
		if now := f.columns[i]; s.retyped(i, was, now) {
			return fmt.Errorf("column %q has %s in the first %d rows, which are saved, and the later rows make it %s. Nothing was sent. "+
				"Mend those rows, or give --text %[1]q to save them as text beside the earlier values", now.name, was.kind, events, now.kind)
		}
	}
	return nil
}

// A pipe's rows are held for this long, or up to this size, so that types rest on many and a live stream still flows.
const windowWait, windowBytes = time.Second, 16 << 20

// streamCSV types each window of rows by all the rows so far.
func (f *File) streamCSV(t *table, emit func(Event) error) error {
	s, w := newSurvey(t, f.options), rowWriter{names: t.header.raw, emit: emit}
	rows, stop := make(chan row, 1024), make(chan struct{})
	defer close(stop)
	var readErr error
	go func() {
		defer close(rows)
		readErr = t.each(allRows, func(r row) error {
			r.cells = slices.Clone(r.cells)
			select {
			case rows <- r:
				return nil
			case <-stop:
				return io.ErrClosedPipe
			}
		})
	}()
	for {
		window, ended := nextWindow(rows)
		if ended && readErr != nil && s.rows == 0 {
			return readErr
		}
		if err := f.sendWindow(s, &w, window, ended && readErr == nil); err != nil {
			return err
		}
		if ended {
			return readErr
		}
	}
}

func nextWindow(rows <-chan row) (window []row, ended bool) {
	const cellBytes = 24
	var due <-chan time.Time
	for size := 0; size < windowBytes; {
		select {
		case r, ok := <-rows:
			if !ok {
				return window, true
			}
			if due == nil {
				due = time.After(windowWait)
			}
			window, size = append(window, r), size+len(r.raw)+cellBytes*len(r.cells)
		case <-due:
			return window, false
		}
	}
	return window, false
}

func (f *File) sendWindow(s *survey, w *rowWriter, window []row, ended bool) error {
	earlier := survey{profiles: slices.Clone(s.profiles)}
	for _, r := range window {
		s.add(r)
	}
	if err := s.checkTotals(ended); err != nil {
		return err
	}
	if w.columns == nil {
		if err := s.checkTop(f.warn); err != nil {
			return err
		}
	}
	columns, err := s.decide(f.warn)
	if err != nil {
		return err
	}
	for i, was := range w.columns {
		if now := columns[i]; earlier.retyped(i, was, now) {
			return fmt.Errorf("column %q was sent as %s, and the rows from line %d on make it %s, so they are not sent. "+
				"--text %[1]q or --decimal settles its type from the start, and so does naming a file", now.name, was.kind, window[0].line, now.kind)
		}
	}
	w.columns = columns
	for _, r := range window {
		if err := w.write(r); err != nil {
			return err
		}
	}
	return nil
}

// rowWriter makes events of rows.
type rowWriter struct {
	// names is the header's raw form, until it has led the first event's.
	names   string
	columns []column
	emit    func(Event) error
	event   Event
}

func (w *rowWriter) write(r row) error {
	json := append(w.event.JSON[:0], '{')
	for i, c := range r.cells {
		json = w.columns[i].appendMember(json, c)
	}
	raw := append(append(w.event.Raw[:0], w.names...), r.raw[:len(r.raw)-1]...)
	w.event, w.names = Event{JSON: append(json, '}'), Raw: raw, NameBytes: len(w.names)}, ""
	if err := w.emit(w.event); err != nil {
		return atLine(r.line, err)
	}
	return nil
}
