package otel

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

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
	scratch := transcoded.Get()
	*scratch = slices.Grow(*scratch, len(text))
	if cap(*scratch) <= maxPooledBytes {
		defer transcoded.Put(scratch)
	}
	t := &transcoder{Scanner: event.NewScanner(text), to: to, text: text, out: *scratch}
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
	if t.Open('{') {
		t.moreMembers(m, depth, 0)
	}
}

// moreMembers begins at a name. seen has a bit for the number of each field so far.
func (t *transcoder) moreMembers(m *message, depth int, seen uint32) {
	chosen := false
	for more := true; more; more = t.Next('}') {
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
			if f.kind == protoreflect.DoubleKind && !f.repeated && !f.HasPresence() { // It would pass for zero.
				t.Fail("%q is null, so %s", f.JSONName(), noValue)
			}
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
	if t.Peek() == '"' && len(t.text)-t.At >= literalBytes {
		text := (*[literalBytes]byte)(t.text[t.At:])
		for _, f := range m.fields {
			if f.literal.begins(text) {
				t.At += f.literal.length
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
	if f.message == keyValue && depth+1 < maxJSONNesting && t.usualPairs(f, depth) {
		return
	}
	switch c := t.Peek(); {
	case f.message == nil:
		t.count()
		f = cmp.Or(f.unpacked, f)
	case f.message.isRecord && (c == '{' || c == '['):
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
	if f.message == anyValue && depth < maxJSONNesting && t.usualAnyValue(f) {
		return
	}
	t.tag(f)
	start := t.leaveLength()
	if depth < maxJSONNesting || t.Peek() != '{' {
		t.members(f.message, depth+1)
	} else if end := afterBrackets(t.text, t.At); end > 0 {
		t.At = end
	} else {
		t.Fail("%s", tooDeep)
	}
	t.putLength(start)
}

// leaveLength leaves two bytes for the length of a message that begins after them. Protobuf
// allows that for a short one too, and so hardly any has to be moved once its length is known.
func (t *transcoder) leaveLength() (start int) {
	t.out = append(t.out, 0, 0)
	return len(t.out)
}

func (t *transcoder) putLength(start int) {
	length := len(t.out) - start
	t.out[start-2], t.out[start-1] = byte(length)|0x80, byte(length>>7)
	if length >= 1<<14 {
		more := protowire.SizeVarint(uint64(length)) - 2
		t.out = append(t.out, make([]byte, more)...)
		copy(t.out[start+more:], t.out[start:])
		protowire.AppendVarint(t.out[:start-2], uint64(length))
	}
}
