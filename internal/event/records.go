package event

import (
	"cmp"
	"encoding/binary"
	"unicode/utf8"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/intern"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
)

// Decoder reads the body of a shipper's protocol, and neither changes nor keeps it.
type Decoder func(data []byte, to *Records) error

// Records takes a Decoder's events value by value. It adds them to a builder's columns, or else
// writes each as a line of JSON. Parsing those lines gives the same columns.
//
// The first failure sticks. Values may be given after it, and go nowhere.
type Records struct {
	Notes
	p    *parser
	err  error
	body Body
	names
	// source is what ReadFrom was given.
	source []byte

	// size is no more than the events take as lines, and recordStart is what it was before this record.
	size, recordStart int
	// held is the memory that has been used, and reserved what the body's Reserve has been told of.
	held, reserved int
	fields         int
	timeText       []byte
	scratch        []byte

	// emit is set if events become lines.
	emit func(line []byte) error
	line []byte
}

// Notes is what a decoder has to tell a sender. Only Lines keeps them: a body that has a
// record to reject, or a part to ignore, is a bad event to a Parser.
type Notes struct {
	// Rejected counts the records that were left out, and Reason is that of the first.
	Rejected int
	Reason   string
	// Ignored is the first thing that was not understood.
	Ignored string
	// FineTime is a time finer than a millisecond that the events' own times may not show. Identified is set by two such that differ, or by an id.
	Identified bool
	FineTime   uint64
}

// Add takes in notes on a later part of the request.
func (n *Notes) Add(later Notes) {
	*n = Notes{n.Rejected + later.Rejected, cmp.Or(n.Reason, later.Reason), cmp.Or(n.Ignored, later.Ignored), n.Identified || later.Identified, n.FineTime}
	n.NoteTime(later.FineTime)
}

// NoteTime takes a time in nanoseconds that an event has beside its own.
func (n *Notes) NoteTime(nanos uint64) {
	if !n.Identified && nanos >= 1e17 && nanos%1e6 != 0 {
		n.Identified, n.FineTime = n.FineTime != 0 && n.FineTime != nanos, nanos
	}
}

// Lines gives emit each event of a body as a line of JSON, which is good only during the call.
func Lines(body Body, emit func(line []byte) error) (Notes, error) {
	p := parsers.Get()
	p.start(nil)
	defer p.release()
	err := p.decode(body, emit)
	return p.records.Notes, err
}

func (p *parser) decode(body Body, emit func([]byte) error) error {
	r := &p.records
	r.Notes, r.p, r.err, r.body, r.emit = Notes{}, p, nil, body, emit
	r.size, r.held, r.reserved = 0, 0, 0
	p.lines = false
	if emit == nil { // so that no value is copied before there is room for it
		r.reserve(2 * len(body.Data))
	}
	r.nextRecord()
	err := body.Decoder(body.Data, r)
	r.flushNames()
	r.body, r.emit = Body{}, nil
	return cmp.Or(r.err, err)
}

// Err returns the first failure.
func (r *Records) Err() error { return r.err }

// Fail records a failure, unless there has been one.
func (r *Records) Fail(err error) { r.err = cmp.Or(r.err, err) }

func (r *Records) badEvent(reason string) {
	r.Fail(&Error{int(r.p.row-r.p.firstRow) + 1, reason})
}

// Hold counts memory before it is allocated, and reports whether it may be.
func (r *Records) Hold(bytes int) bool {
	r.held += bytes
	if r.held > r.reserved {
		r.reserve(r.held - r.reserved + min(r.held/2, reserveStep))
	}
	return r.err == nil
}

func (r *Records) reserve(bytes int) {
	r.reserved += bytes
	if r.body.Reserve != nil && r.err == nil {
		r.err = r.body.Reserve(bytes)
	}
}

// Extend returns buf with room for n more bytes. After a failure it returns it empty instead.
func (r *Records) Extend(buf []byte, n int) []byte {
	if cap(buf)-len(buf) >= n {
		return buf
	}
	return r.extend(buf, n)
}

func (r *Records) extend(buf []byte, n int) []byte {
	if len(buf)+n > MaxBodyBytes {
		r.Fail(ErrTooLarge)
	}
	size := len(buf) + n + min(len(buf), 16<<20) + 256
	if !r.Hold(size) {
		return buf[:0]
	}
	r.held -= cap(buf)
	return append(make([]byte, 0, size), buf...)
}

// scalarBytes is more than a number or a time takes as JSON, with the punctuation around it.
const scalarBytes = 48

// AppendQuoted appends valid text as a JSON string, by way of Extend.
func (r *Records) AppendQuoted(buf, text []byte) []byte {
	const longestEscape = len(`\u0000`)
	if r.body.MaxTextBytes > 0 {
		text = text[:min(len(text), r.body.MaxTextBytes+utf8.UTFMax)]
	}
	if cap(buf)-len(buf) < longestEscape*len(text)+scalarBytes {
		size := len(text) + scalarBytes
		for _, c := range text {
			if c < ' ' || c == '"' || c == '\\' {
				size += longestEscape - 1
			}
		}
		if r.emit == nil && size > MaxBodyBytes {
			r.badEvent("a string in it is too long")
		}
		buf = r.Extend(buf, size)
		if r.err != nil {
			return buf
		}
	}
	return value.AppendJSON(buf, value.String(unsafe.String(unsafe.SliceData(text), len(text))))
}

// Repaired returns text, or if that is not UTF-8 a copy that RepairUTF8 has been through, which is good until the next call.
func (r *Records) Repaired(text []byte) []byte {
	if isUTF8(text) {
		return text
	}
	r.scratch = r.Extend(r.scratch[:0], len(text))
	if r.err == nil {
		r.scratch = append(r.scratch, text...)
		RepairUTF8(r.scratch)
	}
	return r.scratch
}

// maxStagedTextBytes bounds a Name's staged strings, which are counted only once they are added to its field.
const maxStagedTextBytes = 128

// isUTF8 spares a short text the library's loop over its last bytes, whose end is mispredicted.
func isUTF8(text []byte) bool {
	if len(text) < 8 || len(text) > maxStagedTextBytes {
		return utf8.Valid(text)
	}
	all := binary.LittleEndian.Uint64(text[len(text)-8:])
	for rest := text; len(rest) > 8; rest = rest[8:] {
		all |= binary.LittleEndian.Uint64(rest)
	}
	return all&0x8080808080808080 == 0 || utf8.Valid(text)
}

// RepairUTF8 puts a question mark for each byte that is not UTF-8, and so keeps lengths. Shippers
// copy such bytes from log files, and would not send a request again that was refused for them.
func RepairUTF8(text []byte) {
	for len(text) > 0 {
		c, n := utf8.DecodeRune(text)
		if c == utf8.RuneError && n == 1 {
			text[0] = '?'
		}
		text = text[n:]
	}
}

// Fields counts the values of this record, with its time and its nulls.
func (r *Records) Fields() int { return r.fields }

// take marks a name as this record's, and reports whether its value can go straight to its column.
// If not, it must be given to addJSON, so that the parser's rules for it are written once.
func (r *Records) take(n *Name) bool {
	n.record = r.record
	r.fields++
	r.size += len(n.text) + len(`"":0,`)
	if n.field == nil || r.p.aliased {
		return false
	}
	r.p.values++
	return true
}

// findField is the rest of take, which is small enough to be inlined without it.
func (r *Records) findField(n *Name) bool {
	p := r.p
	if r.emit != nil || r.keyOf(n) == 0 || p.aliased || p.keys[n.key].timeSource != fromArrival || string(n.text) == DisplacedTimeField {
		return false
	}
	n.field = p.fieldFor(n.key)
	if n.field == nil {
		r.badEvent(p.reason)
	}
	return n.field != nil
}

// keyOf returns zero after a failure.
func (r *Records) keyOf(n *Name) keyID {
	if r.err != nil {
		return 0
	}
	if n.key == 0 {
		n.key = r.p.child(0, n.text)
	}
	if n.key == 0 {
		r.badEvent(r.p.reason)
	}
	return n.key
}

func (r *Records) addJSON(n *Name, text []byte) {
	p := r.p
	if r.emit != nil {
		r.line = r.Extend(append(r.AppendQuoted(r.line, n.text), ':'), len(text)+scalarBytes)
		if r.err == nil {
			r.line = append(append(r.line, text...), ',')
		}
	} else if id := r.keyOf(n); id != 0 {
		r.flush(n)
		if text[0] == '{' { // its names may be those of other fields
			r.flushNames()
		}
		p.data, p.keys[id].seen = text, p.row+1
		if p.value(0, id, &p.keys[id], 1) < 0 {
			r.badEvent(p.reason)
		}
		if text[0] == '{' {
			p.flushAll()
		}
	}
}

// Text adds a string, which it repairs as RepairUTF8 does. Like the other methods for values, it needs a name that is not Taken, and is not `time`.
func (r *Records) Text(n *Name, text []byte) {
	r.size += len(text) - 1
	if !r.take(n) && !r.findField(n) {
		r.textAsJSON(n, text)
		return
	}
	if len(text) <= intern.MaxShort && cap(text) >= 16 && n.kind == shortTexts {
		wide := (*[16]byte)(text[:16])
		if short := intern.ShortOf(binary.LittleEndian.Uint64(wide[:8]), binary.LittleEndian.Uint64(wide[8:]), len(text)); short.IsASCII() {
			n.stage.shorts[n.staged%stageValues] = short
			r.noteStaged(n)
			return
		}
	}
	if at, inSource := r.placeOf(text); n.kind == anyTexts && inSource && len(text) <= maxStagedTextBytes && isUTF8(text) {
		n.stage.numbers[n.staged%stageValues] = int64(at+len(text))<<32 | int64(at)
		r.noteStaged(n)
		return
	}
	r.flush(n)
	before := n.field.TextBytes()
	n.field.AddText(r.p.row, r.Repaired(text))
	r.held += 2 * (n.field.TextBytes() - before)
	if len(text) <= intern.MaxShort {
		r.expect(n, shortTexts)
	} else if n.kind != anyTexts {
		r.expect(n, anyTexts)
	}
}

func (r *Records) noteStaged(n *Name) {
	if n.noteStaged(r.p.row) {
		r.addStaged(n)
	}
}

// noteStaged counts the value that has been written to the stage's next place.
func (n *Name) noteStaged(row uint32) (full bool) {
	n.stage.rows[n.staged%stageValues] = row
	n.staged++
	return n.staged == stageValues
}

func (r *Records) textAsJSON(n *Name, text []byte) {
	if r.emit != nil {
		r.line = append(r.AppendQuoted(append(r.AppendQuoted(r.line, n.text), ':'), r.Repaired(text)), ',')
	} else {
		r.line = r.AppendQuoted(r.line[:0], r.Repaired(text))
		r.addJSON(n, r.line)
	}
}

func (r *Records) scalarAsJSON(n *Name, v value.Value) {
	r.scratch = value.AppendJSON(r.scratch[:0], v)
	r.addJSON(n, r.scratch)
}

// Int adds an integer.
func (r *Records) Int(n *Name, v int64) {
	if r.take(n) || r.findField(n) {
		r.flush(n)
		n.field.AddInt(r.p.row, v)
		r.expect(n, decimals)
	} else {
		r.scalarAsJSON(n, value.Int(v))
	}
}

// Float adds a finite number.
func (r *Records) Float(n *Name, v float64) {
	if r.take(n) || r.findField(n) {
		r.flush(n)
		n.field.AddFloat(r.p.row, v)
		r.expect(n, floats)
	} else {
		r.scalarAsJSON(n, value.Float(v))
	}
}

// Bool adds a boolean.
func (r *Records) Bool(n *Name, v bool) {
	if r.take(n) || r.findField(n) {
		r.flush(n)
		n.field.AddBool(r.p.row, v)
		r.expect(n, booleans)
	} else {
		r.scalarAsJSON(n, value.Bool(v))
	}
}

// List adds an array, as valid JSON that is not nested too deeply.
func (r *Records) List(n *Name, text []byte) {
	if r.emit != nil {
		r.JSON(n, text)
		return
	}
	r.Text(n, text)
	if r.err == nil {
		r.p.keys[n.key].field.NoteArray(r.p.row)
	}
}

// JSON adds any valid JSON value that has no newline.
func (r *Records) JSON(n *Name, text []byte) {
	n.record = r.record
	r.fields++
	r.size += len(n.text) + len(`"":,`) + len(text)
	if r.emit == nil {
		r.Hold(2 * len(text))
	}
	r.addJSON(n, text)
}

// Time gives the record its `time`, which is read as that of any event is: an integer, a time or a string.
func (r *Records) Time(v value.Value) {
	p := r.p
	r.fields++
	r.size += len(`"time":0,`)
	if r.emit == nil && v.Kind() != value.KindString && v.Int() >= Year2000 && v.Int() < endOfTime*1e9 {
		p.takeTime(v.Int(), nil)
		return
	}
	if v.Kind() == value.KindString {
		r.timeText = r.AppendQuoted(r.timeText[:0], []byte(v.Str()))
	} else {
		r.timeText = value.AppendJSON(r.timeText[:0], v)
	}
	if r.emit != nil {
		r.addJSON(timeName, r.timeText)
	} else if r.err == nil {
		p.data = r.timeText
		p.timeValue(0)
	}
}

var timeName = &Name{text: []byte(block.TimeField)}

// End makes an event of the values since the last.
func (r *Records) End() {
	const bytesPerRow = 16
	p := r.p
	r.size += len("{\n")
	switch {
	case r.err != nil:
	case r.size > MaxBodyBytes:
		r.err = ErrTooLarge
	case r.emit != nil:
		r.err = r.emit(append(r.line[:max(1, len(r.line)-1)], "}\n"...))
	case r.Hold(bytesPerRow + valueBytes*p.values):
		if p.doubtful.given {
			p.data = r.timeText
		}
		if p.doubtful.given && !p.resolveTimeValue() || !p.endEvent() {
			r.badEvent(p.reason)
		}
	}
	r.nextRecord()
}

// Reject leaves out the values since the last End.
func (r *Records) Reject(reason string) {
	if r.emit == nil {
		r.badEvent(reason)
	}
	r.Rejected, r.Reason, r.size = r.Rejected+1, cmp.Or(r.Reason, reason), r.recordStart
	r.nextRecord()
}

// Ignore notes something that was not understood.
func (r *Records) Ignore(what string) {
	if r.emit == nil {
		r.badEvent(what)
	}
	r.Ignored = cmp.Or(r.Ignored, what)
}

func (r *Records) nextRecord() {
	r.record++
	r.fields, r.recordStart, r.last = 0, r.size, &r.start
	if r.emit != nil {
		r.line = append(r.line[:0], '{')
	}
}
