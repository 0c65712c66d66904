package otel

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/pool"
	"github.com/lanternwatch/shardlog/internal/event"
)

// No exporter sends a request again after a 400. So whatever one record can hold must cost
// that record at most, or whoever gets a value into a log line can make its neighbours vanish.

// maxJSONNesting is in messages. It is more than any value takes that is within an event's levels, both
// in the maps that become its name and in itself. What lies deeper is cut off, and the decoder rejects its record for the levels that are left.
const maxJSONNesting = 2 * maxNesting

// transcoder writes OTLP's JSON as protobuf, in one pass.
type transcoder struct {
	event.Scanner
	to *event.Records
	// ignored is the first thing that was not understood.
	ignored        string
	text, out      []byte
	messages, kept int
}

// LogsJSON is Logs for a request in JSON.
func LogsJSON(text []byte, to *event.Records) error { return decodeJSON(text, to, logsData, Logs) }

// SpansJSON is Spans for a request in JSON. Its names show that it is of spans, so those need no ids.
func SpansJSON(text []byte, to *event.Records) error {
	return decodeJSON(text, to, tracesData, func(data []byte, to *event.Records) error { return decodeSpans(data, to, false) })
}

var transcoded pool.Of[[]byte]

// decodeJSON leaves out the records that can't be read, and passes over unknown names, as OTLP says to.
func decodeJSON(text []byte, to *event.Records, request *message, decode event.Decoder) error {
	const maxPooledBytes = 16 << 20
	if !to.Hold(len(text)) { // the protobuf is seldom half as long
		return to.Err()
	}
	room := transcoded.Get()
	*room = slices.Grow(*room, len(text))
	if cap(*room) <= maxPooledBytes {
		defer transcoded.Put(room)
	}
	t := &transcoder{Scanner: event.NewScanner(text), to: to, text: text, out: *room}
	defer t.Close()
	t.members(request, 1)
	t.End()
	switch {
	case t.messages > MaxMessages:
		return ErrTooLarge
	case t.Failed():
		return apierr.New(apierr.BadRequest, "%s: %.200s", ErrMalformed.Message, t.Reason())
	case t.kept == 0 && to.Rejected > 0:
		return apierr.New(apierr.BadRequest, "%s: its first record is rejected because %s", ErrMalformed.Message, to.Reason)
	case t.ignored != "":
		to.Ignore(t.ignored)
	}
	return decode(t.out, to)
}

func (t *transcoder) count() {
	t.messages++
	if t.messages > MaxMessages {
		t.Fail("too many messages")
	}
}

func (t *transcoder) members(m *message, depth int) {
	t.count()
	var seen uint32
	chosen := false
	for more := t.Open('{'); more; more = t.Next('}') {
		f := t.field(m)
		if f == nil {
			t.Raw(maxJSONNesting)
			continue
		}
		if seen&(1<<f.number) != 0 {
			t.Fail("the name %q is given twice", f.JSONName())
		}
		seen |= 1 << f.number
		switch {
		case t.Null():
		case f.exclusive && chosen:
			t.Fail("a value has %q and another type too", f.JSONName())
		case f.repeated:
			for more := t.Open('['); more; more = t.Next(']') {
				t.item(f, depth)
			}
		default:
			chosen = f.exclusive
			t.value(f, depth)
		}
	}
}

// field reads a name, and returns nil if it is unknown.
func (t *transcoder) field(m *message) *field {
	if t.Peek() == '"' && t.At+1 < len(t.text) {
		first := t.text[t.At+1]
		for _, f := range m.fields {
			if f.literal[1] == first && t.Take(f.literal) {
				return f
			}
		}
	}
	name := t.Key()
	for _, f := range m.fields {
		if string(name) == f.JSONName() || string(name) == f.TextName() {
			return f
		}
	}
	if t.ignored == "" {
		t.ignored = fmt.Sprintf("unknown field %.100q", name)
	}
	return nil
}

func (t *transcoder) item(f *field, depth int) {
	if f.message == keyValue && t.usualPairs(f) {
		return
	}
	switch c := t.Peek(); {
	case f.message == nil:
		t.count()
	case (f.message == logRecord || f.message == span) && (c == '{' || c == '['):
		t.record(f, depth)
		return
	}
	t.value(f, depth)
}

// record leaves out one that can't be read, provided that its end can be found.
func (t *transcoder) record(f *field, depth int) {
	start, written, ignored := t.At, len(t.out), t.ignored
	t.value(f, depth)
	if !t.Failed() {
		t.kept++
	} else if end := afterBrackets(t.text, start); end > 0 && t.messages <= MaxMessages {
		t.At, t.out, t.ignored = end, t.out[:written], ignored
		t.to.Reject("it can't be read: " + t.Reason())
	}
}

// afterBrackets returns the end of the object or array at start, going by its brackets and quotes alone, or else -1.
func afterBrackets(text []byte, start int) int {
	for i, depth := start, 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			for i++; i < len(text) && text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
		case '{', '[':
			depth++
		case '}', ']':
			depth--
			if depth == 0 {
				return i + 1
			}
		}
	}
	return -1
}

func (t *transcoder) tag(f *field) {
	if tag := protowire.EncodeTag(f.number, f.wire); tag < 0x80 {
		t.out = append(t.out, byte(tag))
	} else {
		t.out = protowire.AppendVarint(t.out, tag)
	}
}

func (t *transcoder) value(f *field, depth int) {
	if f.message == nil {
		t.scalar(f)
		return
	}
	t.tag(f)
	t.out = append(t.out, 0)
	start := len(t.out)
	if depth < maxJSONNesting || t.Peek() != '{' {
		t.members(f.message, depth+1)
	} else if end := afterBrackets(t.text, t.At); end > 0 {
		t.At = end
	} else {
		t.Fail("%s", tooDeep)
	}
	t.putLength(start)
}

// putLength gives a message that began at start its length, for which one byte was left.
func (t *transcoder) putLength(start int) {
	t.out[start-1] = byte(len(t.out) - start)
	if len(t.out)-start >= 0x80 {
		t.putLongLength(start)
	}
}

func (t *transcoder) putLongLength(start int) {
	length := len(t.out) - start
	more := protowire.SizeVarint(uint64(length)) - 1
	t.out = append(t.out, make([]byte, more)...)
	copy(t.out[start+more:], t.out[start:])
	protowire.AppendVarint(t.out[:start-1], uint64(length))
}
