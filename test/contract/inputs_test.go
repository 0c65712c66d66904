package contract

import (
	"bytes"
	"compress/flate"
	"fmt"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	traces "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// wrapped puts protobuf inside fields of those numbers, innermost first.
func wrapped(message []byte, numbers ...protowire.Number) []byte {
	for _, n := range numbers {
		message = protowire.AppendBytes(protowire.AppendTag(nil, n, protowire.BytesType), message)
	}
	return message
}

func TestSendersMistakesAreMendedOrNamed(t *testing.T) {
	t.Parallel()
	me := newTenant(t, startSmallest(t), "acme")
	const at, bulk, push, asProtobuf = `"2026-01-06T09:00:00Z"`, "/NAME/_bulk", "/loki/api/v1/push", "Content-Type: application/x-protobuf"
	document := func(members string) string { return "{\"create\":{}}\n{" + members + "}\n" }
	entries := func(values string) string { return `{"streams":[{"stream":{"job":"j"},"values":[` + values + `]}]}` }
	record := func(members string) string {
		return `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{` + members + `}]}]}]}`
	}
	span := func(members string) string {
		return `{"resourceSpans":[{"scopeSpans":[{"spans":[{` + members + `}]}]}]}`
	}
	request := func(record proto.Message) string {
		encoded, _ := proto.Marshal(record)
		return string(wrapped(encoded, 2, 2, 1))
	}
	text := &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: "disk full"}}
	var deflated bytes.Buffer
	w, _ := flate.NewWriter(&deflated, flate.BestCompression)
	fmt.Fprint(w, entries(`["1767690000000000000","paid"]`))
	w.Close()

	// A case without columns must save nothing.
	for i, c := range []struct{ path, header, body, reply, columns, rows string }{
		{bulk, "", document(`"@timestamp":` + at + `,"time":0.042`), `"errors":false`, "time, shardlog.time", `[[` + at + `,0.042]]`},
		{bulk, "", document(`"@timestamp":` + at + `,"time":"09:00:00"`), `"errors":false`, "time, shardlog.time", `[[` + at + `,"09:00:00"]]`},
		{bulk, "", "\uFEFF" + document(`"@timestamp":"1767690000000","id":12345678901234567891`), `"errors":false`, "time, id", `[[` + at + `,"12345678901234567891"]]`},
		{bulk, "", document("\"m\":\"caf\xe9\"") + document(`"m":"cut \ud83d"`), `"errors":false`, "m", "[[\"caf?\"],[\"cut \ufffd\"]]"},
		{"/v1/datasets/NAME/events", "", "\xff\xfe{\x00}\x00", "UTF-16", "", ""},

		{push, "", entries(`["1767690000000","ms"],["1767690000","s"],[1767690000.0,"float"],[` + at + `,"text"]`), "204", "DISTINCT time", `[[` + at + `]]`},
		{push, asProtobuf, string(snappy.Encode(nil, wrapped(protowire.AppendVarint([]byte{8}, 1767690000000), 1, 2, 1))), "204", "time", `[[` + at + `]]`},
		{push, "", entries(`["1767690000000000000","good"],["noon","odd"]`), "204", "max(shardlog.rest)", `[["{\"time\":\"noon\"}"]]`},
		{push, "Content-Encoding: deflate", deflated.String(), "204", "body", `[["paid"]]`},
		{push, "", `{"streams":[{"labels":{"job":"j"},"values":[["1","x"]]}]}`, `400 bad_request: a stream has "stream" and "values", and no "labels"`, "", ""},
		{push, "", `{"streams":[{"stream":{"job":"j"},"value":[["1","x"]]}]}`, `no "value"`, "", ""},

		{"/v1/logs", "", "\uFEFF" + record(`"timeUnixNano":"1767690000000"`), "200 {}", "time", `[[` + at + `]]`},
		{"/v1/logs", "", record(`"severityNumber":"warn","body":{"intValue":"12345678901234567891"}`), "200 {}", "severity, body", `[["WARN","12345678901234567891"]]`},
		{"/v1/logs", "", record(`"timeUnixNanos":"1767690000000000000"`), "timeUnixNanos", "count(*)", `[[1]]`},
		{"/v1/logs", "", span(`"name":"pay"`), "resourceSpans", "", ""},
		{"/v1/logs", asProtobuf, request(&traces.Span{TraceId: make([]byte, 16)}), "spans to /v1/traces", "", ""},
		{"/v1/traces", asProtobuf, request(&logs.LogRecord{TimeUnixNano: 1, Body: text}), "logs to /v1/logs", "", ""},
		{"/v1/traces", asProtobuf, request(&logs.LogRecord{Body: text}), "no span id", "", ""},
		{"/v1/traces", "", span(`"startTimeUnixNano":1767690000000,"endTimeUnixNano":1767690000250`), "200 {}", "time, duration_ms", `[[` + at + `,250]]`},
		{"/v1/traces", "", span(`"kind":"SERVER","status":{"code":"ERROR"}`), "200 {}", "kind, status_code", `[["server","error"]]`},
		{"/v1/traces", "", span(`"status":{"code":"FAILED"}`), "FAILED", "count(*)", `[[1]]`},
		{"/v1/traces", "", span(`"status":{"code":500}`), "status code 500", "count(*)", `[[1]]`},
	} {
		name := fmt.Sprint("case", i)
		headers := []string{"Shardlog-Dataset", name, "Content-Type", "application/json"}
		if c.header != "" {
			headers = append(headers, strings.Split(c.header, ": ")...)
		}
		r := me.call("POST", strings.Replace(c.path, "NAME", name, 1), c.body, headers...)
		if got := fmt.Sprintf("%d %s", r.status, r.body); !strings.Contains(got, c.reply) {
			t.Errorf("%q: got %s, want %s", c.body, got, c.reply)
		}
		if c.columns == "" {
			me.call("GET", "/v1/datasets/"+name, "").refused(404, "not_found")
		} else {
			me.wantRows("SELECT "+c.columns+" FROM "+name+" ORDER BY 1", c.rows)
		}
	}
}

func TestSendReadsTheCSVThatSQLWrites(t *testing.T) {
	t.Parallel()
	me := newTenant(t, startSmallest(t), "acme")
	me.send("first", `{"time":"2026-01-06T09:00:00.5Z","p":1e-8,"s":" a,\"b\"\n","ok":true,"v":"1.10"}`+"\n"+`{"time":1767690001,"p":0.5,"v":"1.10.2"}`).ok()
	written, _ := me.shardlog(0, "", "sql", "-f", "csv", "SELECT * FROM first")
	me.shardlog(0, written, "send", "second", "-f", "csv")
	me.wantRows("SELECT * FROM second ORDER BY time", me.query("SELECT * FROM first ORDER BY time").rows())
}
