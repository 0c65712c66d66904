package lokipush

import (
	"bytes"
	"slices"
	"strconv"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/event"
)

// maxLevels is far more than an event may have, so that a value which is too deep costs only its entry.
const maxLevels = 10_000

var (
	errNotStreams = apierr.New(apierr.BadRequest, `the body must be {"streams": [{"stream": {…}, "values": [["NANOSECONDS", "LINE"]]}]}`)
	errBadEntry   = apierr.New(apierr.BadRequest, `an entry must be ["NANOSECONDS", "LINE"], with an object of metadata or without`)
	// ErrGivenTwice refuses a request of which a part would otherwise be lost.
	ErrGivenTwice = apierr.New(apierr.BadRequest, `"streams", "stream" or "values" is given twice in one object`)
)

type jsonDecoder struct {
	*decoder
	in       event.Scanner
	data     []byte
	metadata []field
	// unescaped has the texts of the present labels and metadata that had escapes.
	unescaped []byte
	// unknown is the first name in a stream that is not known, and lacking is set by a stream without labels or entries.
	// Together they refuse the request, since what seems to be missing may be under that name.
	unknown []byte
	lacking bool
}

// JSON is the event.Decoder of {"streams": [{"stream": {labels}, "values": [["nanoseconds", "line", {metadata}]]}]}.
// As in Loki, the case of those three names makes no difference.
func JSON(data []byte, to *event.Records) error {
	d := &jsonDecoder{decoder: newDecoder(to), in: event.NewScanner(data), data: data}
	defer d.in.Close()
	d.ReadFrom(data, d.request)
	return d.Err()
}

func (d *jsonDecoder) request() {
	in, found := &d.in, false
	for more := in.Open('{'); more && d.Err() == nil; more = in.Next('}') {
		switch {
		case !bytes.EqualFold(in.Key(), []byte("streams")):
			in.Raw(maxLevels)
		case found:
			d.Fail(ErrGivenTwice)
			return
		case !in.Null():
			found = true
			for more := in.Open('['); more && d.Err() == nil; more = in.Next(']') {
				d.stream()
			}
		}
	}
	in.End()
	if in.Failed() || !found {
		d.Fail(errNotStreams)
	}
	if d.lacking && d.unknown != nil {
		d.refuseName(d.unknown)
	}
}

func (d *jsonDecoder) refuseName(name []byte) {
	d.Fail(apierr.New(apierr.BadRequest, `a stream has "stream" and "values", and no %.64q`, name))
}

func (d *jsonDecoder) stream() {
	in := &d.in
	d.labels, d.unescaped = d.labels[:0], d.unescaped[:0]
	// Entries that come before the labels are passed over, and read from entriesAt once the stream has ended.
	var hasLabels, hasValues bool
	entriesAt, entries := 0, 0
	for more := !in.Null() && in.Open('{'); more && d.Err() == nil; more = in.Next('}') {
		name := in.Key()
		isLabels, isValues := bytes.EqualFold(name, []byte("stream")), bytes.EqualFold(name, []byte("values"))
		switch {
		case isLabels && hasLabels || isValues && hasValues:
			d.Fail(ErrGivenTwice)
		case isLabels:
			d.ofLabel = d.NewMark()
			hasLabels, d.labels = true, d.fields(d.labels, false)
		case isValues && hasLabels:
			hasValues, entries = true, d.entries()
		case isValues:
			hasValues, entriesAt = true, in.At
			in.Raw(maxLevels)
		case bytes.EqualFold(name, []byte("entries")): // an older form of the request
			d.refuseName([]byte("entries"))
		default:
			if d.unknown == nil {
				d.unknown = append([]byte{}, name[:min(len(name), 256)]...)
			}
			in.Raw(maxLevels)
		}
	}
	if end := in.At; entriesAt > 0 && !in.Failed() {
		in.At = entriesAt
		entries = d.entries()
		if !in.Failed() {
			in.At = end
		}
	}
	d.lacking = d.lacking || len(d.labels) == 0 || entries == 0
}

func (d *jsonDecoder) entries() (count int) {
	d.startStream()
	for more := !d.in.Null() && d.in.Open('['); more && d.Err() == nil; more = d.in.Next(']') {
		if !d.entry() && !d.in.Failed() {
			d.Fail(errBadEntry)
		}
		count++
	}
	return count
}

func (d *jsonDecoder) entry() bool {
	in := &d.in
	if in.Null() || !in.Open('[') {
		return false
	}
	at := jsonTime(in.Raw(maxLevels))
	if !in.Next(']') || in.Peek() != '"' {
		return false
	}
	d.Text(d.body, in.String())
	if in.Next(']') {
		if c := in.Peek(); c != '{' && c != 'n' {
			return false
		}
		ofLabels := len(d.unescaped)
		d.metadata = d.fields(d.metadata[:0], true)
		d.AddProposed()
		for i := range d.metadata {
			f := &d.metadata[i]
			f.name = d.metadataName(f.name)
			d.add(f)
		}
		d.unescaped = d.unescaped[:ofLabels]
		if in.Next(']') {
			return false
		}
	}
	if !in.Failed() {
		d.endEntry(at)
	}
	return true
}

// jsonTime leaves what is no time as the text that was sent. That is a bad event, and so the entry is salvaged.
func jsonTime(sent []byte) value.Value {
	text := bytes.Trim(sent, `"`)
	if n, plain := event.PlainInteger(text); plain {
		return timeOf(n)
	}
	if n, err := strconv.ParseInt(string(text), 10, 64); err == nil && n >= 0 {
		return timeOf(n)
	}
	if nanos, err := event.ParseTime(sent); err == nil && nanos >= event.Year2000 {
		return value.Time(nanos)
	}
	return value.String(string(text))
}

// fields appends the members of an object, or of null. It keeps values that are not strings, which some shippers send, as they are.
// If it may propose, it leaves out those that it has proposed.
func (d *jsonDecoder) fields(list []field, mayPropose bool) []field {
	in, seen, start := &d.in, d.NewMark(), d.in.At
	contested := false
	for more := !in.Null() && in.Open('{'); more; more = in.Next('}') {
		if mayPropose && d.ProposeMembers(in, seen, [2]uint32{d.reserved, d.ofLabel}) {
			continue
		}
		var f field
		if key, text, ok := in.PlainMember(); ok {
			f = field{name: d.Name(nil, key), value: text}
		} else {
			f = d.field()
		}
		if in.Failed() || len(list) == cap(list) && !d.Hold(3*len(list)*int(unsafe.Sizeof(f))) {
			return list[:0]
		}
		if mark := f.name.Mark; mark == seen || mark == d.reserved || mark == d.ofLabel {
			contested = true
		} else {
			f.name.Mark = seen
		}
		list = append(list, f)
	}
	if contested && mayPropose && !in.Failed() {
		d.DropProposed()
		in.At = start
		return d.fields(list[:0], false)
	}
	if contested { // The last of equal names counts, and the order of the others must not decide what they are called.
		slices.Reverse(list)
		slices.SortStableFunc(list, func(a, b field) int { return bytes.Compare(a.name.Bytes(), b.name.Bytes()) })
		list = slices.CompactFunc(list, func(a, b field) bool { return a.name == b.name })
	}
	return list
}

func (d *jsonDecoder) field() field {
	in := &d.in
	f := field{name: d.Name(nil, in.Key())}
	if in.Peek() != '"' {
		f.value, f.isJSON = d.onOneLine(in.Raw(maxLevels)), true
		return f
	}
	start := in.At
	f.value = in.String()
	if !in.Failed() && len(f.value) != in.At-start-len(`""`) { // it had escapes, and so will not last
		d.unescaped = d.Extend(d.unescaped, len(f.value))
		if from := len(d.unescaped); d.Err() == nil {
			d.unescaped = append(d.unescaped, f.value...)
			f.value = d.unescaped[from:]
		}
	}
	return f
}

// onOneLine drops newlines, which outside a string are only white space.
func (d *jsonDecoder) onOneLine(text []byte) []byte {
	if bytes.IndexByte(text, '\n') >= 0 && d.Hold(len(text)) {
		return bytes.ReplaceAll(text, []byte("\n"), nil)
	}
	return text
}
