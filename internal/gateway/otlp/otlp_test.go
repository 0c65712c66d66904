package otlp

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	resource "go.opentelemetry.io/proto/otlp/resource/v1"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/eventtest"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const asJSON, asProtobuf = "application/json", "application/x-protobuf"

// sink fails the test if it is given lines that ingest would refuse.
type sink struct {
	intake.Ingester
	t           testing.TB
	events, key string
	err         error
}

func (s *sink) Ingest(_ context.Context, _ ingest.Tenant, r ingest.Request) (ingest.Receipt, error) {
	data, _ := io.ReadAll(r.Body)
	if r.Format != event.NDJSON { // ingest is the first to read a request as it was sent
		var err error
		data, err = asIngestWould(ingest.BodyOf(r.Format, r.Text))
		if err != nil {
			return ingest.Receipt{}, err
		}
	}
	if err := event.Parse(new(block.Builder), event.Body{Data: data}); err != nil {
		s.t.Errorf("%v in %.500s", err, data)
	}
	if bytes.Contains(data, bytes.Repeat([]byte("L"), 3<<20)) {
		return ingest.Receipt{}, apierr.New(apierr.QuotaExceeded, "value_bytes")
	}
	s.events, s.key = string(data), r.Key
	return ingest.Receipt{Shard: 3, Position: 9}, s.err
}

// asIngestWould refuses a body, or else returns its events as lines.
func asIngestWould(body event.Body) ([]byte, error) {
	err := event.Parse(new(block.Builder), body)
	if _, bad := errors.AsType[*event.Error](err); bad {
		return nil, apierr.New(apierr.BadEvent, "%w", err)
	} else if errors.Is(err, event.ErrTooLarge) {
		return nil, apierr.New(apierr.TooLarge, "%w", err)
	} else if err != nil {
		return nil, err
	}
	lines, _, err := eventtest.Lines(body)
	return lines, err
}

func (*sink) Confirm(context.Context, ingest.Tenant, ingest.Repeat) ([]writer.Fate, error) {
	return nil, nil
}

func (*sink) HasEarlierReceipts(context.Context, ingest.Tenant, string) (bool, error) {
	return false, nil
}

func (*sink) ProlongKey(context.Context, ingest.Tenant, []string, string) {}

func (*sink) Recall(context.Context, ingest.Tenant, string, string) (ingest.Recalled, error) {
	return ingest.Recalled{}, nil
}

func (*sink) RecallByMarks(context.Context, ingest.Tenant, string, string, []ingest.OwnTime) (ingest.Receipt, error) {
	return ingest.Receipt{}, nil
}

func (s *sink) post(signal int, contentType, encoding string, body []byte) *httptest.ResponseRecorder {
	s.events = ""
	w, r := httptest.NewRecorder(), httptest.NewRequest("POST", "/", bytes.NewReader(body))
	r.Header.Set("Content-Type", contentType)
	r.Header.Set("Content-Encoding", encoding)
	receiver := intake.New(s, 1<<20, nil, nil)
	if outcome, err := Export(receiver, Signals[signal], r, ingest.Tenant{ID: 1}, quota.Limits{}); err != nil {
		WriteError(w, r, err)
	} else {
		outcome.ServeHTTP(w, r)
	}
	if receiver.Reserved() != 0 {
		s.t.Errorf("%d bytes are still held", receiver.Reserved())
	}
	return w
}

const someLogs = `{"unknown":1,"resourceLogs":[{"resource":{"attributes":[
	{"key":"service.name","value":{"stringValue":"cart"}},{"key":"n","value":{"intValue":1}}]},
 "scopeLogs":[{"scope":{"name":"lib"},"logRecords":[
	{"timeUnixNano":"1767225600000000001","severityNumber":17,"traceId":"5B8EFFF798038103D269B633813FC60C","spanId":"eee19b7ec3c1b174",
	 "body":{"stringValue":"bad ` + "\xff" + `"},"attributes":[
		{"key":"n","value":{"intValue":"9223372036854775807"}},{"key":"time","value":{"doubleValue":"NaN"}},
		{"key":"http","value":{"kvlistValue":{"values":[{"key":"ok","value":{"boolValue":true}}]}}},
		{"key":"list","value":{"arrayValue":{"values":[{"doubleValue":0.5},{"bytesValue":"AQI="},{}]}}}]},
	{"timeUnixNano":"18446744073709551615"},
	{"observedTimeUnixNano":5,"body":{"kvlistValue":{"values":[{"key":"a","value":{"intValue":2}}]}}}]}]}]}`

const someSpans = `{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"5b8efff798038103d269b633813fc60c","spanId":"eee19b7ec3c1b174",
	"parentSpanId":"0000000000000000","name":"GET","kind":2,"startTimeUnixNano":"1767225600000000000","endTimeUnixNano":"1767225600001500000",
	"status":{"code":2,"message":"no"},"attributes":[{"key":"name","value":{"stringValue":"x"}}],
	"events":[{"timeUnixNano":"1767225600001000000","name":"e","attributes":[{"key":"k","value":{"intValue":1}}]}],
	"links":[{"spanId":"00000000000000ff"}]}]}]}]}`

func TestMapping(t *testing.T) {
	s := &sink{t: t}
	w := s.post(0, asJSON, "", []byte(someLogs))
	want := `{"time":1767225600000000001,"severity_number":17,"severity":"ERROR","trace_id":"5b8efff798038103d269b633813fc60c",` +
		`"span_id":"eee19b7ec3c1b174","body":"bad ?","scope.name":"lib","n":9223372036854775807,"attributes.time":"NaN","http.ok":true,` +
		`"list":[0.5,"AQI=",null],"service.name":"cart","resource.n":1}` + "\n" +
		`{"time":"1970-01-01T00:00:00.000000005Z","body.a":2,"scope.name":"lib","service.name":"cart","n":1}` + "\n"
	if s.events != want || !strings.Contains(w.Body.String(), `"rejectedLogRecords":"1"`) || w.Header().Get("Shardlog-Position") != "9" {
		t.Errorf("got %s\n%s", w.Body, s.events)
	}
	w = s.post(1, asJSON, "", []byte(someSpans))
	want = `{"time":1767225600000000000,"name":"GET","kind":"server","duration_ms":1.5,"status_code":"error","status_message":"no",` +
		`"trace_id":"5b8efff798038103d269b633813fc60c","span_id":"eee19b7ec3c1b174",` +
		`"events":[{"time":"2026-01-01T00:00:00.001Z","name":"e","attributes":{"k":1}}],` +
		`"links":[{"trace_id":"","span_id":"00000000000000ff","attributes":{}}],"attributes.name":"x"}` + "\n"
	if s.events != want || w.Body.String() != "{}" {
		t.Errorf("got %s\n%s", w.Body, s.events)
	}
}

func gzipped(data []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	w.Write(data)
	w.Close()
	return out.Bytes()
}

func TestAKeyGoesByTheDecompressedBytes(t *testing.T) {
	s := &sink{t: t}
	key := func(encoding string, body []byte) string {
		s.key = ""
		s.post(0, asJSON, encoding, body)
		return s.key
	}
	z, _ := zstd.NewWriter(nil)
	plain := []byte(someLogs)
	if k := key("", plain); k == "" || k != key("gzip", gzipped(plain)) || k != key("zstd", z.EncodeAll(plain, nil)) || k == key("", append(plain, ' ')) {
		t.Error("keys do not follow the bytes")
	}
}

func TestPassingFailuresAreRetried(t *testing.T) {
	for err, want := range map[error]int{
		errors.New("anything"): 503, apierr.New(apierr.Internal, ""): 503, apierr.New(apierr.Timeout, ""): 503, apierr.New(apierr.RequestTimeout, ""): 503,
		apierr.New(apierr.OverLimit, ""): 429, apierr.New(apierr.BadEvent, ""): 400, apierr.New(apierr.KeyReused, ""): 200,
	} {
		w := (&sink{t: t, err: err}).post(0, asJSON, "", []byte(someLogs))
		if w.Code != want || (w.Header().Get("Retry-After") != "") != (want > 400) {
			t.Errorf("%v: got %d %v", err, w.Code, w.Header())
		}
	}
}

func encodeLogs(shared []*common.KeyValue, records ...*logs.LogRecord) []byte {
	data, _ := proto.Marshal(&logs.LogsData{ResourceLogs: []*logs.ResourceLogs{{
		Resource: &resource.Resource{Attributes: shared}, ScopeLogs: []*logs.ScopeLogs{{LogRecords: records}},
	}}})
	return data
}

func attribute(key, text string) *common.KeyValue {
	return &common.KeyValue{Key: key, Value: &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: text}}}
}

func nested(depth int) *logs.LogRecord {
	v := &common.AnyValue{Value: &common.AnyValue_DoubleValue{DoubleValue: math.Inf(1)}}
	for range depth {
		v = &common.AnyValue{Value: &common.AnyValue_ArrayValue{ArrayValue: &common.ArrayValue{Values: []*common.AnyValue{v}}}}
	}
	return &logs.LogRecord{Body: v}
}

func TestHostileRequests(t *testing.T) {
	s := &sink{t: t}
	check := func(name string, status, events int, contentType, encoding string, body []byte) {
		t.Helper()
		if w := s.post(0, contentType, encoding, body); w.Code != status || strings.Count(s.events, "\n") != events {
			t.Errorf("%s: got %d %q and %.200q", name, w.Code, w.Body, s.events)
		}
	}
	wide := func(n int) *logs.LogRecord {
		r := new(logs.LogRecord)
		for i := range n {
			r.Attributes = append(r.Attributes, attribute(fmt.Sprint(i), ""))
		}
		return r
	}
	named := func(n int) *logs.LogRecord {
		return &logs.LogRecord{Attributes: []*common.KeyValue{attribute(strings.Repeat("n", n), ""), attribute("", "")}}
	}
	check("empty", 200, 0, asProtobuf, "", nil)
	check("empty JSON", 200, 0, asJSON, "", []byte("{}"))
	check("at the limits", 200, 3, asProtobuf, "", encodeLogs(nil, wide(1024), named(256), nested(31)))
	check("past them", 200, 1, asProtobuf, "", encodeLogs(nil, wide(1025), named(257), nested(32), wide(0)))
	check("not UTF-8", 200, 1, asProtobuf, "", bytes.Replace(encodeLogs([]*common.KeyValue{attribute("k", "XX")}, wide(0)), []byte("XX"), []byte("\xff\xfe"), 1))
	check("deep", 200, 1, asProtobuf, "", encodeLogs(nil, nested(2000), wide(0)))
	check("cut short", 400, 0, asProtobuf, "", encodeLogs(nil, wide(3))[:9])
	check("not gzip", 400, 0, asProtobuf, "gzip", []byte("plain text, and long enough"))
	check("another type", 415, 0, "text/plain", "", nil)
	check("a gzip bomb", 413, 0, asProtobuf, "gzip", bytes.Repeat(gzipped(make([]byte, 1<<20)), 1000))
	check("tiny messages", 413, 0, asProtobuf, "", bytes.Repeat([]byte{0x0a, 0}, maxMessages+1))
	check("tiny objects", 413, 0, asJSON, "", []byte(`{"resourceLogs":[`+strings.Repeat("{},", maxMessages)+"{}]}"))
	check("a huge shared resource", 413, 0, asProtobuf, "",
		encodeLogs([]*common.KeyValue{attribute("k", strings.Repeat("x", 1<<20))}, make([]*logs.LogRecord, 100_000)...))
}

func TestOneOddRecordCostsOnlyItself(t *testing.T) {
	const good = `{"body":{"stringValue":"good \\ud83d \ud83d\ude00 [{"}}`
	nest := func(open, end string, n int) string {
		return `{"body":` + strings.Repeat(open, n) + `{"intValue":1}` + strings.Repeat(end, n) + "}"
	}
	const inMap, inArray = `{"kvlistValue":{"values":[{"key":"k","value":`, `{"arrayValue":{"values":[`
	for odd, saved := range map[string]string{
		nest(inMap, "}]}}", 31): "k.k", nest(inMap, "}]}}", 32): "", nest(inMap, "}]}}", 40): "", nest(inMap, "}]}}", 5000): "",
		nest(inArray, "]}}", 31): "[[", nest(inArray, "]}}", 50): "", nest(inArray, "]}}", 20000): "",
		`{"body":{"stringValue":"cut \ud83d"}}`: "cut \ufffd", `{"body":{"stringValue":"\ude00\ud83d\ud83d\ude00"}}`: "\ufffd\ufffd😀",
		`{"body":{"intValue": 10000000000000000000}}`: `"body":1`, `{"body":{"intValue":-1e+21}}`: `"body":-1`,
		`{"traceId":"not an id"}`: "", `{"spanId":"abcdefgh0123zzzz"}`: "", `{"timeUnixNano":-5}`: "", `{"body":{"bytesValue":{"0":1}}}`: "",
		`{"body":{"stringValue":"` + strings.Repeat("L", 3<<20) + `"}}`: "",
	} {
		for _, records := range [][]string{{odd, good, good}, {good, odd, good}, {good, good, odd}} {
			s := &sink{t: t}
			w := s.post(0, asJSON, "", []byte(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[`+strings.Join(records, " , ")+`]}]}]}`))
			rejected := strings.Contains(w.Body.String(), `"rejectedLogRecords":"1"`)
			if w.Code != 200 || strings.Count(s.events, `good \\ud83d 😀`) != 2 || !strings.Contains(s.events, saved) || rejected != (saved == "") {
				t.Errorf("beside %.80s: got %d %s and %.300s", odd, w.Code, w.Body, s.events)
			}
		}
	}
	for _, depth := range []int{32, 33, 34, 40, 3000} {
		v := attribute("k", "deep")
		for range depth {
			v = &common.KeyValue{Key: "k", Value: &common.AnyValue{Value: &common.AnyValue_KvlistValue{KvlistValue: &common.KeyValueList{Values: []*common.KeyValue{v}}}}}
		}
		s := &sink{t: t}
		w := s.post(0, asProtobuf, "", encodeLogs(nil, nested(0), &logs.LogRecord{Attributes: []*common.KeyValue{v}}))
		if w.Code != 200 || strings.Count(s.events, "\n") != 1 || !strings.Contains(w.Body.String(), "too deeply") {
			t.Errorf("beside a map of %d levels: got %d %q and %.300s", depth, w.Code, w.Body, s.events)
		}
	}
}

func TestNoAttributeIsDropped(t *testing.T) {
	s := &sink{t: t}
	own := []*common.KeyValue{attribute("k", "1"), attribute("resource.k", "2")}
	s.post(0, asProtobuf, "", encodeLogs([]*common.KeyValue{attribute("k", "3"), attribute("k", "4")}, &logs.LogRecord{Attributes: own}))
	if s.events != `{"k":"1","resource.k":"2","resource.k_2":"3","resource.k_3":"4"}`+"\n" {
		t.Errorf("got %s", s.events)
	}
}

// Whatever is accepted must be a batch that ingest accepts too.
func FuzzExport(f *testing.F) {
	f.Add(false, true, []byte(someLogs))
	f.Add(true, true, []byte(someSpans))
	f.Add(false, false, encodeLogs([]*common.KeyValue{attribute("a", "b"), attribute("a.b", "c"), attribute("time.x", "")}, nested(3)))
	f.Fuzz(func(t *testing.T, spans, inJSON bool, body []byte) {
		(&sink{t: t}).post(map[bool]int{true: 1}[spans], map[bool]string{true: asJSON, false: asProtobuf}[inJSON], "", body)
	})
}

func TestStringsInListsAreCountedBeforeTheyAreDecoded(t *testing.T) {
	if n := countListedStrings([]byte(`{"a": "b", "c\"," : ["d", "\\", {"e": "f"}, "" ]}`)); n != 3 {
		t.Errorf("counted %d of 3", n)
	}
	body := `{"resourceLogs":[{"resource":{"entityRefs":[{"idKeys":[` + strings.Repeat(`"",`, maxMessages) + `""]}]}}]}`
	if reply := (&sink{t: t}).post(0, "application/json", "", []byte(body)); reply.Code != 413 {
		t.Errorf("got %d", reply.Code)
	}
}
