package otlp

import (
	"encoding/base64"
	"encoding/hex"
	"errors"

	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	traces "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

const traceIDBytes, spanIDBytes = 16, 8

// readHexIDs corrects the one way in which OTLP's JSON is not protobuf's: its ids
// are hex. They were read as base64, which loses nothing of 16 or 32 hex digits.
// An id that really was base64 has its right length already, and is left alone.
func readHexIDs(request proto.Message) (err error) {
	fix := func(length int, ids ...*[]byte) {
		for _, id := range ids {
			if len(*id) == 0 || len(*id) == length {
				continue
			}
			var bad error
			*id, bad = hex.DecodeString(base64.StdEncoding.EncodeToString(*id))
			if bad != nil {
				err = errors.New("a trace or span id is not hex")
			}
		}
	}
	logData, _ := request.(*logs.LogsData)
	for _, resource := range logData.GetResourceLogs() {
		for _, scope := range resource.ScopeLogs {
			for _, r := range scope.LogRecords {
				fix(traceIDBytes, &r.TraceId)
				fix(spanIDBytes, &r.SpanId)
			}
		}
	}
	traceData, _ := request.(*traces.TracesData)
	for _, resource := range traceData.GetResourceSpans() {
		for _, scope := range resource.ScopeSpans {
			for _, s := range scope.Spans {
				fix(traceIDBytes, &s.TraceId)
				fix(spanIDBytes, &s.SpanId, &s.ParentSpanId)
				for _, link := range s.Links {
					fix(traceIDBytes, &link.TraceId)
					fix(spanIDBytes, &link.SpanId)
				}
			}
		}
	}
	return err
}
