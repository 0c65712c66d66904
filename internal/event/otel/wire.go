package otel

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/protobuf"
)

const (
	// MaxMessages bounds those of a request, and the strings in its lists.
	MaxMessages = 2 << 20
	// maxNesting is in messages, of which a level of an attribute takes up to three. What lies deeper, and is not used, is not checked.
	maxNesting = 8 + 3*event.MaxDepth
	// maxWork bounds the bytes that are visited, of rejected records too. Each record repeats its
	// resource, so a small request can ask for any amount.
	maxWork = 2 * event.MaxBodyBytes

	// SignalAdvice is for a request that seems to be another signal's.
	SignalAdvice = "send logs to /v1/logs, spans to /v1/traces and metrics to /v1/metrics"
)

var (
	// ErrTooLarge refuses a request that is too large for any node.
	ErrTooLarge = apierr.New(apierr.TooLarge, "a request may be %d MiB, decompressed and as events, and have %d messages: send smaller batches",
		event.MaxBodyBytes>>20, MaxMessages)
	// ErrMalformed refuses what is not protobuf.
	ErrMalformed = apierr.New(apierr.BadRequest, "the body is not an OTLP request")
)

// part is a field of a message. For a repeated one, bytes runs from the tag of its first item through its last item.
type part struct {
	bytes  []byte
	number uint64
}

func (d *decoder) spend(work int) {
	d.work += work
	if d.work > maxWork {
		d.Fail(ErrTooLarge)
	}
}

// checkSize is for the end of a record or a group. Within a record, messages also counts those that it shares with others.
func (d *decoder) checkSize() {
	if d.work > maxWork || d.messages > MaxMessages {
		d.Fail(ErrTooLarge)
	}
}

// known returns a tag's field, or nil for one to pass over. It refuses a field of a quite different
// type, which protobuf would pass over too: the signals' requests are alike down to their records.
func (d *decoder) known(m *message, tag protobuf.Tag) *field {
	if tag.Number() >= fieldNumbers {
		return nil
	}
	f := m.byNumber[tag.Number()]
	if f != nil && f.wire != tag.Type() {
		return d.mistyped(f, tag)
	}
	return f
}

func (d *decoder) mistyped(f *field, tag protobuf.Tag) *field {
	if f.unpacked != nil && f.unpacked.wire == tag.Type() {
		return f.unpacked
	}
	if f.wire == protowire.BytesType || tag.Type() == protowire.BytesType {
		d.Fail(apierr.New(apierr.BadRequest, "field %d is not a %s: %s", f.number, f.FullName(), SignalAdvice))
	}
	return nil
}

// split puts a message's fields into zeroed parts, by their numbers, and returns the number of the last. By protobuf's
// rules a field that comes again replaces the earlier one, unless it is a message: those are merged, which joining their bytes does.
// The caller must read or check each message that it is given.
func (d *decoder) split(m *message, data []byte, parts []part) (last protowire.Number) {
	d.messages++
	rest, last := d.splitUsual(m, data, parts)
	for len(rest) > 0 {
		tag, number, content, after := protobuf.Next(rest)
		if tag == 0 || tag.Number() > protowire.MaxValidNumber {
			d.Fail(ErrMalformed)
			break
		}
		f := d.known(m, tag)
		if f != nil && f.repeated && tag < 0x80 && f.wire == protowire.BytesType {
			after = protobuf.SkipRun(after, byte(tag))
		}
		whole := rest[:len(rest)-len(after)]
		rest = after
		if f == nil {
			d.spend(len(whole))
			continue
		}
		if f.exclusive && last != 0 && last != f.number {
			d.discard(m.byNumber[last], parts[last].bytes)
			parts[last] = part{}
		}
		last = f.number
		switch p := &parts[last]; {
		case f.repeated && p.bytes == nil:
			p.bytes = whole
		case f.repeated:
			p.bytes = p.bytes[:cap(p.bytes)-cap(whole)+len(whole)]
		case f.message != nil && len(p.bytes) > 0:
			p.bytes = d.join(f, p.bytes, content)
		default:
			d.work++
			*p = part{content, number}
		}
	}
	return last
}

// splitUsual begins split. It goes on for as long as fields are short, and come in the order of their numbers.
func (d *decoder) splitUsual(m *message, data []byte, parts []part) (rest []byte, last protowire.Number) {
	for len(data) > 1 && data[0] < 0x80 {
		number := protowire.Number(data[0] >> 3)
		f, end := m.byNumber[number], 0
		if f == nil || number <= last || f.exclusive || f.wire != protowire.Type(data[0]&7) {
			break
		}
		switch p := &parts[number]; {
		case f.wire == protowire.BytesType && f.repeated:
			end = len(data) - len(protobuf.SkipRun(data, data[0]))
			if end > 0 {
				p.bytes = data[:end]
			}
		case f.wire == protowire.BytesType:
			if from, to := protobuf.Short(data); to <= len(data) {
				p.bytes, end = data[from:to], to
			}
		case f.wire == protowire.Fixed64Type && len(data) > 8:
			p.number, end = binary.LittleEndian.Uint64(data[1:]), 9
		case f.wire == protowire.VarintType && data[1] < 0x80:
			p.number, end = uint64(data[1]), 2
		}
		if end == 0 {
			break
		}
		d.work++
		data, last = data[end:], number
	}
	return data, last
}

// discard checks a field that will not be read as it is.
func (d *decoder) discard(f *field, content []byte) {
	d.spend(len(content))
	if f.message != nil {
		d.check(f.message, content, maxNesting)
	}
}

func (d *decoder) join(f *field, first, second []byte) []byte {
	d.discard(f, first)
	d.discard(f, second)
	if !d.Hold(len(first) + len(second)) {
		return nil
	}
	return append(append(make([]byte, 0, len(first)+len(second)), first...), second...)
}

// check refuses a message for all that reading it would, and returns how many messages it is.
func (d *decoder) check(m *message, data []byte, depth int) (messages int) {
	for len(data) > 0 && d.Err() == nil {
		tag, _, content, rest := protobuf.Next(data)
		if tag == 0 || tag.Number() > protowire.MaxValidNumber {
			d.Fail(ErrMalformed)
		}
		if f := d.known(m, tag); f != nil && f.message != nil && depth > 1 {
			messages += d.check(f.message, content, depth-1)
		} else if f != nil && f.repeated {
			messages++
		}
		data = rest
	}
	return messages + 1
}

// nextItem takes the first item off a repeated field that split has found.
func (d *decoder) nextItem(items []byte, number protowire.Number) (item, rest []byte) {
	if start, end := protobuf.Short(items); end <= len(items) && items[0] == byte(number<<3)|byte(protowire.BytesType) {
		return items[start:end], items[end:]
	}
	for {
		tag, _, content, rest := protobuf.Next(items)
		if tag.Number() == number || len(rest) == 0 {
			return content, rest
		}
		d.work += len(items) - len(rest)
		items = rest
	}
}

// datum is an AnyValue. Its kind is the number of its field, or zero if it is empty.
type datum struct {
	kind protowire.Number
	part
}

// pair reads a KeyValue.
func (d *decoder) pair(data []byte, v *datum) (key []byte) {
	if key, content, ok := protobuf.ShortPair(data); ok {
		d.messages++
		d.value(content, v)
		return key
	}
	return d.unusualPair(data, v)
}

func (d *decoder) unusualPair(data []byte, v *datum) (key []byte) {
	var parts [fieldNumbers]part
	d.split(keyValue, data, parts[:])
	d.value(parts[pairValue].bytes, v)
	return parts[pairKey].bytes
}

func (d *decoder) value(data []byte, v *datum) {
	if len(data) > 1 {
		d.messages++
		switch data[0] {
		case stringValue<<3 | 2, arrayValue<<3 | 2, mapValue<<3 | 2:
			if start, end := protobuf.Short(data); end == len(data) {
				v.kind, v.bytes = protowire.Number(data[0]>>3), data[start:]
				return
			}
		case boolValue << 3, intValue << 3:
			if number, n := protowire.ConsumeVarint(data[1:]); 1+n == len(data) {
				v.kind, v.number = protowire.Number(data[0]>>3), number
				return
			}
		case doubleValue<<3 | 1:
			if len(data) == 9 {
				v.kind, v.number = doubleValue, binary.LittleEndian.Uint64(data[1:])
				return
			}
		}
		d.messages--
	}
	*v = datum{}
	if data != nil {
		d.unusualValue(data, v)
	}
}

func (d *decoder) unusualValue(data []byte, v *datum) {
	var parts [fieldNumbers]part
	v.kind = d.split(anyValue, data, parts[:])
	v.part = parts[v.kind]
}
