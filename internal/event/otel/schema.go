// Package otel decodes OpenTelemetry's logs and spans into events, and its metrics into samples. docs/reference/otlp.md says what fields they get. It does no I/O.
package otel

import (
	"strings"

	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	metrics "go.opentelemetry.io/proto/otlp/metrics/v1"
	traces "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// message is one of OTLP's types, as tables that are quicker to consult than its descriptor.
type message struct {
	byNumber [fieldNumbers]*field
	fields   []*field
	// isRecord is set for what is left out alone if it can't be read: a log record, a span or a data point.
	isRecord bool
}

// fieldNumbers is above the number of every field of OTLP. compile panics if a new version of it has a higher one.
const fieldNumbers = 18

type field struct {
	protoreflect.FieldDescriptor
	number              protowire.Number
	kind                protoreflect.Kind
	wire                protowire.Type
	repeated, exclusive bool // the latter is for the members of AnyValue
	message             *message
	// unpacked is set in a list of numbers, which has two encodings. The field itself is the packed one.
	unpacked *field
	// literal is how it usually begins in JSON, from the opening quote through the colon.
	literal literal
	// idBytes is the length of a trace id or a span id, and zero for other fields.
	idBytes int
}

const traceIDBytes, spanIDBytes = 16, 8

var (
	types = map[protoreflect.FullName]*message{}
	// These have the same encoding as the export requests, whose own package would link in all of gRPC.
	logsData    = compile(new(logs.LogsData).ProtoReflect().Descriptor())
	tracesData  = compile(new(traces.TracesData).ProtoReflect().Descriptor())
	metricsData = compile(new(metrics.MetricsData).ProtoReflect().Descriptor())

	metricType = metricsData.inner(1).inner(2).inner(2)
	logRecord  = logsData.inner(1).inner(2).inner(2)
	span       = tracesData.inner(1).inner(2).inner(2)
	keyValue   = logRecord.inner(logAttributes)
	anyValue   = keyValue.inner(pairValue)
)

// The numbers of the fields that are read.
const (
	// A request has groups by resource, and those have groups by scope. Each has a description and members.
	requestGroups                                  = 1
	groupDescription, groupMembers, groupSchemaURL = 1, 2, 3
	resourceAttributes                             = 1
	scopeName, scopeVersion, scopeAttributes       = 1, 2, 3

	logTime, logSeverityNumber, logSeverityText, logBody, logAttributes = 1, 2, 3, 5, 6
	logTraceID, logSpanID, logObservedTime, logEventName                = 9, 10, 11, 12

	spanTraceID, spanID, spanTraceState, spanParentID, spanName, spanKind = 1, 2, 3, 4, 5, 6
	spanStart, spanEnd, spanAttributes, spanEvents, spanLinks, spanStatus = 7, 8, 9, 11, 13, 15
	statusMessage, statusCode                                             = 2, 3
	eventTime, eventName, eventAttributes                                 = 1, 2, 3
	linkTraceID, linkSpanID, linkAttributes                               = 1, 2, 4

	pairKey, pairValue = 1, 2
	listValues         = 1

	stringValue, boolValue, intValue, doubleValue, arrayValue, mapValue, bytesValue = 1, 2, 3, 4, 5, 6, 7
)

func (m *message) inner(number int) *message { return m.byNumber[number].message }

func compile(d protoreflect.MessageDescriptor) *message {
	if m := types[d.FullName()]; m != nil {
		return m
	}
	m := &message{isRecord: d.Name() == "LogRecord" || d.Name() == "Span" || strings.HasSuffix(string(d.Name()), "DataPoint")}
	types[d.FullName()] = m
	for i := range d.Fields().Len() {
		fd := d.Fields().Get(i)
		f := &field{FieldDescriptor: fd, number: fd.Number(), kind: fd.Kind(), repeated: fd.IsList(), exclusive: d.Name() == "AnyValue", literal: literalOf(`"` + fd.JSONName() + `":`)}
		switch f.kind {
		case protoreflect.MessageKind:
			f.wire, f.message = protowire.BytesType, compile(fd.Message())
		case protoreflect.StringKind, protoreflect.BytesKind:
			f.wire = protowire.BytesType
		case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
			f.wire = protowire.Fixed64Type
		case protoreflect.Fixed32Kind:
			f.wire = protowire.Fixed32Type
		}
		if fd.IsPacked() {
			f.unpacked, f.wire = new(*f), protowire.BytesType
		}
		if fd.Name() == "trace_id" {
			f.idBytes = traceIDBytes
		} else if strings.HasSuffix(string(fd.Name()), "span_id") {
			f.idBytes = spanIDBytes
		}
		m.byNumber[f.number], m.fields = f, append(m.fields, f)
	}
	return m
}
