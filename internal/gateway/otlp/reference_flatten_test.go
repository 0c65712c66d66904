package otlp

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"time"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	traces "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
)

const (
	maxNameBytes = 256
	// endOfTime is the start of 2262, in nanoseconds.
	endOfTime = 9214646400 * value.Second
	// maxWorkBytes bounds what is written, rejected records too. Each record repeats its
	// resource, so a small request can ask for any amount.
	maxWorkBytes = 2 * event.MaxBodyBytes
)

// The names that attributes never get, so that a field means one thing in every event.
var (
	logNames  = []string{"time", "body", "severity", "severity_number", "event_name", "trace_id", "span_id", "scope.name", "scope.version"}
	spanNames = []string{
		"time", "name", "kind", "duration_ms", "status_code", "status_message", "trace_id", "span_id", "parent_span_id",
		"trace_state", "events", "links", "scope.name", "scope.version",
	}
)

// flattener writes each record as a line of JSON. What it writes depends on the request alone.
type flattener struct {
	held *intake.Reservation
	out  []byte
	work int
	err  error // ends the request

	rejected    int
	firstReason string
	// ignored is the first thing in the request that was not understood.
	ignored error
	// identified is set by a span id, or by two different times finer than a millisecond that the lines may not show.
	identified bool
	fineTime   uint64

	// Of the record being written.
	start    int
	names    map[string]bool
	reserved []string
	maps     int    // that the value being flattened lies in
	reason   string // why it is rejected
}

func newFlattener(held *intake.Reservation) *flattener {
	return &flattener{held: held, names: map[string]bool{}}
}

func (f *flattener) addAll(request proto.Message, spelt form) error {
	logData, _ := request.(*logs.LogsData)
	for _, resource := range logData.GetResourceLogs() {
		for _, scope := range resource.ScopeLogs {
			for _, r := range scope.LogRecords {
				f.addLog(r)
				f.finish(r.Attributes, scope.Scope, resource.Resource.GetAttributes())
			}
		}
	}
	traceData, _ := request.(*traces.TracesData)
	for _, resource := range traceData.GetResourceSpans() {
		for _, scope := range resource.ScopeSpans {
			for _, s := range scope.Spans {
				f.addSpan(s)
				if spelt != jsonForm && len(s.TraceId) != traceIDBytes && len(s.SpanId) != spanIDBytes {
					f.reject("it has no trace id and no span id: " + signalAdvice)
				}
				f.finish(s.Attributes, scope.Scope, resource.Resource.GetAttributes())
			}
		}
	}
	return f.err
}

var severities = [...]string{"TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL"}

func (f *flattener) addLog(r *logs.LogRecord) {
	f.begin(logNames, repairNanos(cmp.Or(r.TimeUnixNano, r.ObservedTimeUnixNano)))
	f.noteIdentity(r.SpanId, repairNanos(r.ObservedTimeUnixNano))
	severity := r.SeverityText
	if n := int(r.SeverityNumber); n > 0 {
		f.scalar("severity_number", value.Int(int64(n)))
		if n <= 4*len(severities) {
			severity = cmp.Or(severity, severities[(n-1)/4])
		}
	}
	f.text("severity", severity)
	f.text("event_name", r.EventName)
	f.text("trace_id", idText(r.TraceId))
	f.text("span_id", idText(r.SpanId))
	f.flatten("", "body", r.Body)
}

var (
	spanKinds   = map[traces.Span_SpanKind]string{1: "internal", 2: "server", 3: "client", 4: "producer", 5: "consumer"}
	statusCodes = map[traces.Status_StatusCode]string{0: "unset", 1: "ok", 2: "error"}
)

func (f *flattener) addSpan(s *traces.Span) {
	if start := repairNanos(s.StartTimeUnixNano); start >= event.Year2000 {
		s.StartTimeUnixNano, s.EndTimeUnixNano = start, repairNanos(s.EndTimeUnixNano)
	}
	if f.ignored == nil && (statusCodes[s.Status.GetCode()] == "" || s.Kind != 0 && spanKinds[s.Kind] == "") {
		f.ignored = fmt.Errorf("a span's status code %d or kind %d is unknown", s.Status.GetCode(), s.Kind)
	}
	f.begin(spanNames, s.StartTimeUnixNano)
	f.noteIdentity(s.SpanId, s.EndTimeUnixNano)
	f.text("name", s.Name)
	f.text("kind", spanKinds[s.Kind])
	if s.StartTimeUnixNano != 0 && s.EndTimeUnixNano >= s.StartTimeUnixNano {
		f.scalar("duration_ms", value.Float(float64(s.EndTimeUnixNano-s.StartTimeUnixNano)/1e6))
	}
	f.text("status_code", statusCodes[s.Status.GetCode()])
	f.text("status_message", s.Status.GetMessage())
	f.text("trace_id", idText(s.TraceId))
	f.text("span_id", idText(s.SpanId))
	f.text("parent_span_id", idText(s.ParentSpanId))
	f.text("trace_state", s.TraceState)
	if len(s.Events) > 0 && f.key("events") {
		f.list('[', len(s.Events), ']', func(i int) {
			e := s.Events[i]
			f.part("time", time.Unix(0, int64(repairNanos(e.TimeUnixNano))).UTC().Format(time.RFC3339Nano), "name", e.Name, e.Attributes)
		})
	}
	if len(s.Links) > 0 && f.key("links") {
		f.list('[', len(s.Links), ']', func(i int) {
			l := s.Links[i]
			f.part("trace_id", idText(l.TraceId), "span_id", idText(l.SpanId), l.Attributes)
		})
	}
}

func repairNanos(n uint64) uint64 { return uint64(event.RepairNanos(int64(n))) }

func (f *flattener) noteIdentity(spanID []byte, nanos uint64) {
	f.identified = f.identified || idText(spanID) != ""
	if nanos >= 1e17 && nanos%1e6 != 0 {
		f.fineTime = cmp.Or(f.fineTime, nanos)
		f.identified = f.identified || f.fineTime != nanos
	}
}

// part writes a span's event or link.
func (f *flattener) part(name1, text1, name2, text2 string, attributes []*common.KeyValue) {
	f.raw(`{"` + name1 + `":`)
	f.write(value.String(text1))
	f.raw(`,"` + name2 + `":`)
	f.write(value.String(text2))
	f.raw(`,"attributes":`)
	f.object(attributes, 4)
	f.raw("}")
}

// idText is empty for an id of zeros, which stands for none.
func idText(id []byte) string {
	if !slices.ContainsFunc(id, func(b byte) bool { return b != 0 }) {
		return ""
	}
	return hex.EncodeToString(id)
}

func (f *flattener) begin(reserved []string, nanos uint64) {
	clear(f.names)
	f.start, f.reserved, f.reason = len(f.out), reserved, ""
	f.raw("{")
	switch {
	case nanos >= endOfTime:
		f.reject("its time is past the year 2261")
	case nanos >= 1e17:
		f.scalar("time", value.Int(int64(nanos)))
	case nanos > 0: // as a number, it would be taken for a coarser unit
		f.scalar("time", value.Time(int64(nanos)))
	}
}

// finish adds the attributes, of which the most specific keep their own names.
func (f *flattener) finish(own []*common.KeyValue, scope *common.InstrumentationScope, resource []*common.KeyValue) {
	f.text("scope.name", scope.GetName())
	f.text("scope.version", scope.GetVersion())
	f.attributes("attributes.", "", own)
	f.attributes("scope.attributes.", "", scope.GetAttributes())
	f.attributes("resource.", "", resource)
	f.raw("}\n")
	if f.reason != "" {
		f.out = f.out[:f.start]
		f.noteRejected(1, f.reason)
	}
}

func (f *flattener) noteRejected(records int, reason string) {
	f.rejected += records
	f.firstReason = cmp.Or(f.firstReason, "a record was rejected because "+reason)
}

func (f *flattener) attributes(fallback, prefix string, list []*common.KeyValue) {
	for _, a := range list {
		if !f.ensureCapacity(0) {
			return
		}
		f.work += len(prefix) + len(a.Key) + 1
		f.flatten(fallback, prefix+a.Key, a.Value)
	}
}

// flatten gives a map's values dotted names. A name that is taken gets fallback
// before it. If that is taken too, it also gets a number after it.
func (f *flattener) flatten(fallback, name string, v *common.AnyValue) {
	if v.GetValue() == nil {
		return
	}
	if inner := v.GetKvlistValue(); inner != nil && len(name) <= maxNameBytes {
		f.maps++
		f.checkLevel(f.maps + 1)
		f.attributes(fallback, name+".", inner.Values)
		f.maps--
		return
	}
	if name == "" || f.names[name] || slices.Contains(f.reserved, name) {
		name = fallback + name
	}
	for taken, n := name, 2; f.names[name]; n++ {
		name = taken + "_" + strconv.Itoa(n)
		f.work += len(name)
	}
	if f.key(name) {
		f.anyValue(v, 2)
	}
}

func (f *flattener) reject(reason string) { f.reason = cmp.Or(f.reason, reason) }

var (
	tooManyFields = fmt.Sprintf("it has more than %d fields", event.MaxEventFields)
	nameTooLong   = "a name is longer than " + strconv.Itoa(maxNameBytes) + " bytes"
)

// key starts a field, unless the record is rejected.
func (f *flattener) key(name string) bool {
	if len(name) > maxNameBytes {
		f.reject(nameTooLong)
	} else if len(f.names) == event.MaxEventFields {
		f.reject(tooManyFields)
	}
	if !f.ensureCapacity(0) {
		return false
	}
	if len(f.names) > 0 {
		f.raw(",")
	}
	f.names[name] = true
	f.write(value.String(name))
	f.raw(":")
	return true
}

func (f *flattener) scalar(name string, v value.Value) {
	if f.key(name) {
		f.write(v)
	}
}

func (f *flattener) text(name, text string) {
	if text != "" {
		f.scalar(name, value.String(text))
	}
}
