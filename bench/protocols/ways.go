package main

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	resource "go.opentelemetry.io/proto/otlp/resource/v1"
	traces "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// way is a protocol with the compression that its senders mostly use.
type way struct {
	name, path, contentType, encoding string
	encode                            func([]record) []byte
}

const (
	nativePath = "/v1/datasets/DATASET/events"
	lokiPath   = "/loki/api/v1/push"

	linesType, jsonType, protobufType, grpcType = "application/x-ndjson", "application/json", "application/x-protobuf", "application/grpc"
)

var ways = []way{
	{"ndjson-gzip", nativePath, linesType, "gzip", linesAfter("")},
	{"ndjson-zstd", nativePath, linesType, "zstd", linesAfter("")},
	{"ndjson-plain", nativePath, linesType, "", linesAfter("")},
	{"ndjson-spans", nativePath, linesType, "gzip", spansAsLines},
	{"otlp-logs", "/v1/logs", protobufType, "gzip", func(r []record) []byte { return must(proto.Marshal(otlpLogs(r))) }},
	{"otlp-spans-grpc", "/opentelemetry.proto.collector.trace.v1.TraceService/Export", grpcType, "gzip", otlpSpans},
	{"otlp-json", "/v1/logs", jsonType, "gzip", otlpJSON},
	{"loki", lokiPath, protobufType, "snappy", lokiProtobuf},
	{"loki-json", lokiPath, jsonType, "gzip", lokiJSON},
	{"bulk", "/DATASET/_bulk", linesType, "gzip", linesAfter(`{"create":{}}` + "\n")},
	{"arrow", nativePath, "application/vnd.apache.arrow.stream", "zstd", arrowStream},
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var zstdWriter = must(zstd.NewWriter(nil))

func (w way) body(records []record) []byte {
	body := w.encode(records)
	switch w.encoding {
	case "zstd":
		body = zstdWriter.EncodeAll(body, nil)
	case "snappy":
		body = snappy.Encode(nil, body)
	case "gzip":
		var out bytes.Buffer
		z := gzip.NewWriter(&out)
		must(z.Write(body))
		must(0, z.Close())
		body = out.Bytes()
	}
	if w.contentType == grpcType {
		body = append(binary.BigEndian.AppendUint32([]byte{1}, uint32(len(body))), body...)
	}
	return body
}

func (r record) members() []member {
	return slices.Concat([]member{{"time", r.time}}, r.origin, []member{{"body", r.message}}, r.fields)
}

func appendJSON(dst []byte, v any) []byte {
	members, isObject := v.([]member)
	if !isObject {
		return append(dst, must(json.Marshal(v))...)
	}
	dst = append(dst, '{')
	for _, m := range members {
		dst = append(appendJSON(append(dst, `"`+m.name+`":`...), m.value), ',')
	}
	return append(bytes.TrimSuffix(dst, []byte(",")), '}')
}

func linesAfter(action string) func([]record) []byte {
	return func(records []record) (body []byte) {
		for _, r := range records {
			body = append(appendJSON(append(body, action...), r.members()), '\n')
		}
		return body
	}
}

// byOrigin yields the runs of records that share one.
func byOrigin(records []record) iter.Seq[[]record] {
	return func(yield func([]record) bool) {
		for from, to := 0, 1; from < len(records); to++ {
			if to == len(records) || &records[to].origin[0] != &records[from].origin[0] {
				if !yield(records[from:to]) {
					return
				}
				from = to
			}
		}
	}
}

func anyValue(v any) *common.AnyValue {
	out := new(common.AnyValue)
	switch v := v.(type) {
	case string:
		out.Value = &common.AnyValue_StringValue{StringValue: v}
	case int64:
		out.Value = &common.AnyValue_IntValue{IntValue: v}
	case float64:
		out.Value = &common.AnyValue_DoubleValue{DoubleValue: v}
	case bool:
		out.Value = &common.AnyValue_BoolValue{BoolValue: v}
	case []member:
		out.Value = &common.AnyValue_KvlistValue{KvlistValue: &common.KeyValueList{Values: attributes(v)}}
	case []string:
		list := new(common.ArrayValue)
		for _, item := range v {
			list.Values = append(list.Values, anyValue(item))
		}
		out.Value = &common.AnyValue_ArrayValue{ArrayValue: list}
	}
	return out
}

func attributes(members []member) (list []*common.KeyValue) {
	for _, m := range members {
		list = append(list, &common.KeyValue{Key: m.name, Value: anyValue(m.value)})
	}
	return list
}

func otlpLogs(records []record) *logs.LogsData {
	request := new(logs.LogsData)
	for run := range byOrigin(records) {
		scope := new(logs.ScopeLogs)
		for _, r := range run {
			scope.LogRecords = append(scope.LogRecords, &logs.LogRecord{TimeUnixNano: uint64(r.time.UnixNano()), Body: anyValue(r.message), Attributes: attributes(r.fields)})
		}
		request.ResourceLogs = append(request.ResourceLogs,
			&logs.ResourceLogs{Resource: &resource.Resource{Attributes: attributes(run[0].origin)}, ScopeLogs: []*logs.ScopeLogs{scope}})
	}
	return request
}

func otlpJSON(records []record) []byte {
	var out bytes.Buffer
	must(0, json.Compact(&out, must(protojson.Marshal(otlpLogs(records)))))
	return out.Bytes()
}

// spanOf gives an event the four more fields that a span must have: two ids, a duration and a status.
func spanOf(run []record, i int) *traces.Span {
	const scatter = 0x9e3779b97f4a7c15
	r := run[i]
	start, trace := uint64(r.time.UnixNano()), uint64(run[i/10*10].time.UnixNano())*scatter
	return &traces.Span{
		TraceId: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, trace), trace*scatter), SpanId: binary.BigEndian.AppendUint64(nil, start*scatter),
		StartTimeUnixNano: start, EndTimeUnixNano: start + uint64(len(r.message))*1e5, Name: r.message, Attributes: attributes(r.fields),
	}
}

// spansAsLines has those fields too, and so is the yardstick for spans.
func spansAsLines(records []record) []byte {
	var wider []record
	for run := range byOrigin(records) {
		for i, r := range run {
			s := spanOf(run, i)
			r.fields = append([]member{{"trace_id", hex.EncodeToString(s.TraceId)}, {"span_id", hex.EncodeToString(s.SpanId)},
				{"duration_ms", float64(s.EndTimeUnixNano-s.StartTimeUnixNano) / 1e6}, {"status_code", "unset"}}, r.fields...)
			wider = append(wider, r)
		}
	}
	return linesAfter("")(wider)
}

func otlpSpans(records []record) []byte {
	request := new(traces.TracesData)
	for run := range byOrigin(records) {
		scope := new(traces.ScopeSpans)
		for i := range run {
			scope.Spans = append(scope.Spans, spanOf(run, i))
		}
		request.ResourceSpans = append(request.ResourceSpans,
			&traces.ResourceSpans{Resource: &resource.Resource{Attributes: attributes(run[0].origin)}, ScopeSpans: []*traces.ScopeSpans{scope}})
	}
	return must(proto.Marshal(request))
}

// asTexts gives fields as Loki's structured metadata has them: flat, and all strings.
func asTexts(prefix string, members []member) (flat []member) {
	for _, m := range members {
		switch v := m.value.(type) {
		case []member:
			flat = append(flat, asTexts(prefix+m.name+".", v)...)
		case string:
			flat = append(flat, member{prefix + m.name, v})
		default:
			flat = append(flat, member{prefix + m.name, string(appendJSON(nil, v))})
		}
	}
	return flat
}

func lokiProtobuf(records []record) (body []byte) {
	field := func(dst []byte, number protowire.Number, content []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(dst, number, protowire.BytesType), content)
	}
	for run := range byOrigin(records) {
		var labels []string
		for _, m := range run[0].origin {
			labels = append(labels, fmt.Sprintf("%s=%q", m.name, m.value))
		}
		stream := field(nil, 1, []byte("{"+strings.Join(labels, ", ")+"}"))
		for _, r := range run {
			at := binary.AppendUvarint(append(binary.AppendUvarint([]byte{1 << 3}, uint64(r.time.Unix())), 2<<3), uint64(r.time.Nanosecond()))
			entry := field(field(nil, 1, at), 2, []byte(r.message))
			for _, m := range asTexts("", r.fields) {
				entry = field(entry, 3, field(field(nil, 1, []byte(m.name)), 2, []byte(m.value.(string))))
			}
			stream = field(stream, 2, entry)
		}
		body = field(body, 1, stream)
	}
	return body
}

func lokiJSON(records []record) []byte {
	type stream struct {
		Labels json.RawMessage `json:"stream"`
		Values [][3]any        `json:"values"`
	}
	var streams []stream
	for run := range byOrigin(records) {
		s := stream{Labels: appendJSON(nil, run[0].origin)}
		for _, r := range run {
			s.Values = append(s.Values, [3]any{fmt.Sprint(r.time.UnixNano()), r.message, json.RawMessage(appendJSON(nil, asTexts("", r.fields)))})
		}
		streams = append(streams, s)
	}
	return must(json.Marshal(map[string][]stream{"streams": streams}))
}

// arrowFields returns the columns that some objects have between them.
func arrowFields(objects [][]member) (fields []arrow.Field) {
	values := map[string][]any{}
	for _, object := range objects {
		for _, m := range object {
			if values[m.name] == nil {
				fields = append(fields, arrow.Field{Name: m.name, Nullable: true})
			}
			values[m.name] = append(values[m.name], m.value)
		}
	}
	for i, f := range fields {
		fields[i].Type = arrowType(values[f.Name])
	}
	return fields
}

func arrowType(values []any) arrow.DataType {
	switch values[0].(type) {
	case string:
		return arrow.BinaryTypes.String
	case int64:
		return arrow.PrimitiveTypes.Int64
	case float64:
		return arrow.PrimitiveTypes.Float64
	case bool:
		return arrow.FixedWidthTypes.Boolean
	case time.Time:
		return arrow.FixedWidthTypes.Timestamp_us
	case []string:
		return arrow.ListOf(arrow.BinaryTypes.String)
	}
	var objects [][]member
	for _, v := range values {
		objects = append(objects, v.([]member))
	}
	return arrow.StructOf(arrowFields(objects)...)
}

func arrowStream(records []record) []byte {
	var objects [][]member
	for _, r := range records {
		objects = append(objects, r.members())
	}
	schema := arrow.NewSchema(arrowFields(objects), nil)
	batch, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, bytes.NewReader(linesAfter("")(records)), array.WithMultipleDocs())
	defer must(batch, err).Release()
	var out bytes.Buffer
	w := ipc.NewWriter(&out, ipc.WithSchema(schema))
	must(0, w.Write(batch))
	must(0, w.Close())
	return out.Bytes()
}
