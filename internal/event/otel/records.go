package otel

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/event"
)

// endOfTime is the start of 2262, in nanoseconds.
const endOfTime = 9214646400 * value.Second

// decoder makes an event of each record. What it makes depends on the request alone.
type decoder struct {
	*event.Records
	messages, work int
	// needsIDs is set if a span without ids is taken for another signal's record.
	needsIDs bool
	// sortsKeys is set if a map's text must not depend on the order of its keys.
	sortsKeys bool
	// schemaURL is that of the group which eachGroup has last begun to visit.
	schemaURL []byte

	// reserved marks the names that attributes never get, so that a field means one thing in every event.
	reserved uint32
	pairs    event.Pairs
	names    struct {
		scopeName, scopeVersion, traceID, spanID                                                 *event.Name
		body, severity, severityNumber, eventName                                                *event.Name
		name, kind, duration, statusCode, statusMessage, parentSpanID, traceState, events, links *event.Name
	}

	// These are of the record being read: the maps that the value being flattened lies in, and why it is rejected.
	maps   int
	reason string
	text   []byte
}

// Logs is the event.Decoder of a request with logs.
func Logs(data []byte, to *event.Records) error {
	d := newDecoder(to)
	n := &d.names
	n.body, n.severity, n.severityNumber, n.eventName = d.reserve("body"), d.reserve("severity"), d.reserve("severity_number"), d.reserve("event_name")
	return d.request(logsData, data)
}

// Spans is the event.Decoder of a request with spans.
func Spans(data []byte, to *event.Records) error { return decodeSpans(data, to, true) }

func decodeSpans(data []byte, to *event.Records, needsIDs bool) error {
	d := newDecoder(to)
	d.needsIDs = needsIDs
	n := &d.names
	n.name, n.kind, n.duration, n.events, n.links = d.reserve("name"), d.reserve("kind"), d.reserve("duration_ms"), d.reserve("events"), d.reserve("links")
	n.statusCode, n.statusMessage = d.reserve("status_code"), d.reserve("status_message")
	n.parentSpanID, n.traceState = d.reserve("parent_span_id"), d.reserve("trace_state")
	return d.request(tracesData, data)
}

func newDecoder(to *event.Records) *decoder {
	d := &decoder{Records: to, reserved: to.NewMark()}
	d.pairs = event.Pairs{Typed: true, Barred: [2]uint32{d.reserved, d.reserved}}
	n := &d.names
	d.reserve("time")
	n.scopeName, n.scopeVersion, n.traceID, n.spanID = d.reserve("scope.name"), d.reserve("scope.version"), d.reserve("trace_id"), d.reserve("span_id")
	return d
}

func (d *decoder) reserve(name string) *event.Name {
	n := d.Name(nil, []byte(name))
	n.Mark = d.reserved
	return n
}

// eachGroup visits the groups in a repeated field with their descriptions, which are resources or scopes, and their members.
func (d *decoder) eachGroup(of *field, groups []byte, visit func(description *[fieldNumbers]part, members []byte)) {
	for len(groups) > 0 && d.Err() == nil {
		var data []byte
		var group, description [fieldNumbers]part
		data, groups = d.nextItem(groups, of.number)
		d.split(of.message, data, group[:])
		if data := group[groupDescription].bytes; data != nil {
			// It is read with each of its records, of which there may be none.
			m := of.message.inner(groupDescription)
			messages := d.messages + d.check(m, data, maxNesting)
			d.split(m, data, description[:])
			d.messages = messages
		}
		d.checkSize()
		d.schemaURL = group[groupSchemaURL].bytes
		visit(&description, group[groupMembers].bytes)
	}
}

func (d *decoder) request(m *message, data []byte) error {
	d.ReadFrom(data, func() { d.groups(m, data) })
	return d.Err()
}

func (d *decoder) groups(m *message, data []byte) {
	var parts [fieldNumbers]part
	d.split(m, data, parts[:])
	byResource := m.byNumber[requestGroups]
	byScope := byResource.message.byNumber[groupMembers]
	d.eachGroup(byResource, parts[requestGroups].bytes, func(resource *[fieldNumbers]part, scopes []byte) {
		d.eachGroup(byScope, scopes, func(scope *[fieldNumbers]part, records []byte) {
			for len(records) > 0 && d.Err() == nil {
				data, records = d.nextItem(records, groupMembers)
				d.record(byScope.message.inner(groupMembers), data, scope, resource)
			}
		})
	})
}

// record adds the attributes last, of which the most specific keep their own names.
func (d *decoder) record(m *message, data []byte, scope, resource *[fieldNumbers]part) {
	var parts [fieldNumbers]part
	before, own := d.messages, protowire.Number(logAttributes)
	d.reason = ""
	d.split(m, data, parts[:])
	if m == span {
		d.span(&parts)
		own = spanAttributes
	} else {
		d.log(&parts)
	}
	d.ownText(d.names.scopeName, scope[scopeName].bytes)
	d.ownText(d.names.scopeVersion, scope[scopeVersion].bytes)
	d.attributes("attributes.", parts[own].bytes, own)
	messages := d.messages
	d.attributes("scope.attributes.", scope[scopeAttributes].bytes, scopeAttributes)
	d.attributes("resource.", resource[resourceAttributes].bytes, resourceAttributes)
	d.messages = messages
	if d.reason == "" {
		d.End()
	} else {
		d.Reject(d.reason)
		d.messages = before + d.check(m, data, maxNesting-3) // since not all of it was read
	}
	d.checkSize()
}

func (d *decoder) reject(reason string) { d.reason = cmp.Or(d.reason, reason) }

// going reports whether more of the record should be read.
func (d *decoder) going() bool { return d.reason == "" && d.Err() == nil }

// ownText and ownID are small enough to be inlined, since most are absent.
func (d *decoder) ownText(n *event.Name, text []byte) {
	if len(text) > 0 {
		d.addText(n, text)
	}
}

func (d *decoder) ownID(n *event.Name, id []byte) {
	if len(id) > 0 {
		d.addID(n, id)
	}
}

func (d *decoder) addText(n *event.Name, text []byte) {
	if d.hasCapacity() {
		d.work += len(text)
		d.Text(n, text)
	}
}

func (d *decoder) addID(n *event.Name, id []byte) {
	d.text = d.text[:0]
	d.appendID(id)
	d.ownText(n, d.text)
}

func isID(id []byte) bool { return slices.ContainsFunc(id, func(b byte) bool { return b != 0 }) }

// appendID writes nothing for an id of zeros, which stands for none.
func (d *decoder) appendID(id []byte) {
	if isID(id) && d.ensureCapacity(2*len(id)) {
		for ; len(id) >= 4; id = id[4:] {
			d.text = binary.BigEndian.AppendUint64(d.text, hexDigits(binary.BigEndian.Uint32(id)))
		}
		d.text = hex.AppendEncode(d.text, id)
	}
}

// hexDigits gives each four bits a byte, and adds to each what makes it a digit or a letter.
func hexDigits(n uint32) uint64 {
	const ones = 0x0101010101010101
	w := uint64(n)
	w = (w | w<<16) & 0x0000ffff0000ffff
	w = (w | w<<8) & 0x00ff00ff00ff00ff
	w = (w | w<<4) & (0x0f * ones)
	return w + '0'*ones + (w+6*ones)>>4&ones*('a'-'9'-1)
}

func repairNanos(n uint64) uint64 { return uint64(event.RepairNanos(int64(n))) }

func (d *decoder) begin(nanos, otherNanos uint64, spanID []byte) {
	d.Identified = d.Identified || isID(spanID)
	d.NoteTime(otherNanos)
	switch {
	case nanos >= endOfTime:
		d.reject("its time is past the year 2261")
	case nanos >= 1e17:
		d.Time(value.Int(int64(nanos)))
	case nanos > 0: // as a number, it would be taken for a coarser unit
		d.Time(value.Time(int64(nanos)))
	}
}

func texts(all ...string) (out [][]byte) {
	for _, s := range all {
		out = append(out, append(make([]byte, 0, 16), s...)) // with room for Records.Text to read it in two words
	}
	return out
}

var (
	severities  = texts("TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL")
	spanKinds   = texts("", "internal", "server", "client", "producer", "consumer")
	statusCodes = texts("unset", "ok", "error")
)

// nameOf returns nil for a number that has no name.
func nameOf(names [][]byte, number int32) []byte {
	if number < 0 || int(number) >= len(names) {
		return nil
	}
	return names[number]
}

func (d *decoder) log(r *[fieldNumbers]part) {
	n, observed := &d.names, r[logObservedTime].number
	d.begin(repairNanos(cmp.Or(r[logTime].number, observed)), repairNanos(observed), r[logSpanID].bytes)
	severity := r[logSeverityText].bytes
	if number := int32(r[logSeverityNumber].number); number > 0 {
		d.Int(n.severityNumber, int64(number))
		if len(severity) == 0 {
			severity = nameOf(severities, (number-1)/4)
		}
	}
	d.ownText(n.severity, severity)
	d.ownText(n.eventName, r[logEventName].bytes)
	d.ownID(n.traceID, r[logTraceID].bytes)
	d.ownID(n.spanID, r[logSpanID].bytes)
	var body datum
	d.value(r[logBody].bytes, &body)
	if body.kind == mapValue {
		d.flatten("", n.body, body.bytes)
	} else if body.kind != 0 && d.hasCapacity() {
		d.add(n.body, &body)
	}
}

func (d *decoder) span(s *[fieldNumbers]part) {
	var status [fieldNumbers]part
	if data := s[spanStatus].bytes; data != nil {
		d.split(span.inner(spanStatus), data, status[:])
	}
	n, start, end := &d.names, s[spanStart].number, s[spanEnd].number
	if repaired := repairNanos(start); repaired >= event.Year2000 {
		start, end = repaired, repairNanos(end)
	}
	code, kind := int32(status[statusCode].number), int32(s[spanKind].number)
	if (nameOf(statusCodes, code) == nil || nameOf(spanKinds, kind) == nil) && d.Ignored == "" {
		d.Ignore(fmt.Sprintf("a span's status code %d or kind %d is unknown", code, kind))
	}
	d.begin(start, end, s[spanID].bytes)
	d.ownText(n.name, s[spanName].bytes)
	d.ownText(n.kind, nameOf(spanKinds, kind))
	if start != 0 && end >= start {
		d.Float(n.duration, float64(end-start)/1e6)
	}
	d.ownText(n.statusCode, nameOf(statusCodes, code))
	d.ownText(n.statusMessage, status[statusMessage].bytes)
	d.ownID(n.traceID, s[spanTraceID].bytes)
	d.ownID(n.spanID, s[spanID].bytes)
	d.ownID(n.parentSpanID, s[spanParentID].bytes)
	d.ownText(n.traceState, s[spanTraceState].bytes)
	d.spanList(n.events, s[spanEvents].bytes, spanEvents)
	d.spanList(n.links, s[spanLinks].bytes, spanLinks)
	if d.needsIDs && len(s[spanTraceID].bytes) != traceIDBytes && len(s[spanID].bytes) != spanIDBytes {
		d.reject("it has no trace id and no span id: " + SignalAdvice)
	}
}

// spanList adds a span's events or its links.
func (d *decoder) spanList(n *event.Name, items []byte, number protowire.Number) {
	if len(items) == 0 {
		return
	}
	d.text = d.text[:0]
	d.appendItems("[]", items, number, func(data []byte) {
		var p [fieldNumbers]part
		d.split(span.inner(int(number)), data, p[:])
		attributes := protowire.Number(linkAttributes)
		if number == spanEvents {
			attributes = eventAttributes
			d.appendRaw(`{"time":"`)
			if d.ensureCapacity(len(time.RFC3339Nano)) {
				d.text = time.Unix(0, int64(repairNanos(p[eventTime].number))).UTC().AppendFormat(d.text, time.RFC3339Nano)
			}
			d.appendRaw(`","name":`)
			d.appendString(p[eventName].bytes)
		} else {
			d.appendRaw(`{"trace_id":"`)
			d.appendID(p[linkTraceID].bytes)
			d.appendRaw(`","span_id":"`)
			d.appendID(p[linkSpanID].bytes)
			d.appendRaw(`"`)
		}
		d.appendRaw(`,"attributes":`)
		d.appendObject(p[attributes].bytes, attributes, 4)
		d.appendRaw("}")
	})
	if d.going() {
		d.List(n, d.text)
	}
}
