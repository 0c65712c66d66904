package kafka

import (
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func bodyOf(format string, value []byte) []byte {
	return readMessages(format, []*kgo.Record{{Topic: "t", Offset: 7, Timestamp: time.UnixMilli(1_800_000_000_123), Value: value}}, batchBytes).body
}

func TestMessagesBecomeEvents(t *testing.T) {
	const dated, place = `{"time":1800000000123`, `"kafka.topic":"t","kafka.partition":0,"kafka.offset":7`
	inProtobuf, _ := proto.Marshal(&logs.LogsData{ResourceLogs: []*logs.ResourceLogs{{ScopeLogs: []*logs.ScopeLogs{{LogRecords: []*logs.LogRecord{
		{Body: &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: "hi"}}},
	}}}}}})
	logOf := func(body string) string {
		return `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": "` + body + `"}}]}]}]}`
	}
	// Each line of a body must have its part.
	for _, tc := range []struct {
		format, value string
		parts         []string
	}{
		{"json", `{"a": 1}`, []string{dated + `,"a": 1}`}},
		{"json", "\uFEFF { } \r\n", []string{dated + `}`}},
		// CON4
		{"json", `{"time":null,"a":1}`, []string{dated + `,"a":1}`}},
		{"json", `{"t\u0069me": { }}`, []string{dated + `}`}},
		{"json", `{"@timestamp": null}`, []string{dated}},
		{"json", `{"timestamp": {"seconds": 12}}`, []string{dated + `,"timestamp": {"seconds": 12}}`}},
		{"json", `[{"timestamp": 0}, {"timestamp": "Sep 21 14:13:20"}]`, []string{dated, dated}},
		// CON5
		{"json", `{}{"n":2} [{"n":3}]`, []string{dated + `}`, dated + `,"n":2}`, dated + `,"n":3}`}},
		{"json", `{"n":1} x`, []string{`"n":1}`, place + `,"body":"x"`}},
		// CON16
		{"otlp-logs", "\uFEFF" + logOf("\xff"+`\ud83d`), []string{"\"body\":\"?\uFFFD\"}"}},
		{"otlp-logs", "\n" + logOf("hi"), []string{dated + `,"body":"hi"}`}},
		{"json", `{"a": 1, "@timestamp": 1700000000}`, []string{`{"a": 1, "@timestamp": 1700000000}`}},
		{"json", "{\n  \"a\": 12345678901234567890\n}", []string{dated + `,"a":12345678901234567890}`}},
		{"json", "{\"a\": 1}\n[{\"a\": 2}, {\"a\": 3, \"a\": 3}]", []string{`"a":1`, `"a":2`, place + `,"body":"{\"a\":3,\"a\":3}"`}},
		{"json", "{\"a\": 1}\n{", []string{`"a":1}`, place + `,"body":"{"`}},
		// SHP6
		{"json", `[{"n":1},null,{"n":2}]`, []string{`"n":1}`, `"body":"null"`, `"n":2}`}},
		{"json", `{"s":"\ud800"} {"n":1} {"n":2}`, []string{place, `"n":1}`, `"n":2}`}},
		{"json", `{"n":1} {"v":NaN} null {"s":"\"}"}`, []string{`"n":1}`, `NaN}"`, `"body":"null"`, `,"s":"\"}"}`}},
		{"json", "[{\"v\":\nNaN}, {\"n\":[1,2]}, {\"n\"", []string{`"shardlog.error":"invalid JSON`, `"n":[1,2]}`, place}},
		{"json", "{\"cut\": [\n{\"n\":1}\n", []string{place}},
		{"json", `[INFO] {"n":1}`, []string{`"body":"[INFO] {`}},
		{"json", `2027-01-08 {"n":1}`, []string{`"body":"2027-01-08 {`}},
		// DRV8
		{"json", "null\nnull\n{\n\"n\":1}", []string{place, `"n":1}`}},
		{"json", "null\n[{\"n\":1}]\nNaN\r\n{\"n\":2}", []string{place, `"n":1}`, `"body":"NaN"`, `"n":2}`}},
		{"json", "panic: [oops\n[INFO] at:\n\tmain\n{\"n\":1}\nerror:\n{\"n\":2}", []string{place, `"n":1}`, place, `"n":2}`}},
		{"json", "{\"n\":1}}\n{\"n\":2}", []string{`"n":1}`, `"body":"}"`, `"n":2}`}},
		{"json", "{\"x\":\"cut:\n{\"n\":1}\n{\"x\":1,\n{\"n\":2}", []string{place, `"n":1}`, place, `"n":2}`}},
		{"json", "{\"x\":\n{\"n\":1}\n{\"n\":2}", []string{place, `"n":2}`}},
		{"json", "{\"x\":[\n{\"n\":1}\n{\"n\":2},\n{\"n\":3}\n{\"n\":4}\n]}", []string{place}},
		{"json", "panic: oops\n  {\"n\":1}\n\t{\"n\":2}", []string{place, `"n":1}`, `"n":2}`}},
		{"json", "  {\"x\":\"cut\n  {\"n\":1}\n  [{\"n\":2}]", []string{place, `"n":1}`, `"n":2}`}},
		{"json", "{\"x\":[\n  {\n    \"n\":1\n  }\n  {\n    \"n\":2\n  }\n]}", []string{place}},
		{"json", `{"time": "soon"}`, []string{dated + `,"shardlog.error":`}},
		{"json", `[1]`, []string{"must be a JSON object"}},
		{"json", "\x00\x00\x00\x00\x01\xff", []string{`"shardlog.base64":"AAAAAAH/"`}},
		{"json", "", []string{"has no event"}},
		{"lines", "two\n\"lines\"\xff\r\n", []string{dated + `,"body":"two\n\"lines\"`}},
		{"otlp-logs", string(inProtobuf), []string{dated + `,"body":"hi"}`}},
		{"otlp-logs", `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": "hi"}}, {"timeUnixNano": "soon"}]}]}]}`, []string{`"body":"hi"`, "left out"}},
		{"otlp-logs", `{"a": 1}`, []string{place}},
		{"otlp-traces", `{"resourceSpans": [{"scopeSpans": [{"spans": [{"name": "GET", "startTimeUnixNano": "1700000000000000000"}]}]}]}`, []string{`"name":"GET"`}},
		{"otlp-traces", string(inProtobuf), []string{place}},
	} {
		body := string(bodyOf(tc.format, []byte(tc.value)))
		lines := strings.Split(strings.TrimSuffix(body, "\n"), "\n")
		for i, part := range tc.parts {
			if len(lines) != len(tc.parts) || !strings.Contains(lines[i], part) {
				t.Errorf("%s %q gave\n%swant %q", tc.format, tc.value, body, tc.parts)
			}
		}
	}
}

// FuzzMessages checks that every message gives an event, and none a batch that a cluster would refuse.
func FuzzMessages(f *testing.F) {
	for _, seed := range []string{`{"a": [1]}`, "[{},\n{\"time\": null}]", "\n\x06\x12\x04\x12\x02\x10\x01", `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{}]}]}]}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		for format := range formats {
			body := bodyOf(format, value)
			if err := event.Parse(new(block.Builder), event.Body{Data: body}); err != nil || len(body) == 0 {
				t.Errorf("as %s it gives %q: %v", format, body, err)
			}
		}
	})
}

// A build that named a source otherwise would feed its topic in again.
func TestStoredSources(t *testing.T) {
	f, at := &feed{Options: Options{Topic: "orders"}}, bounds{id: [16]byte{1, 15: 0xab}}.start()
	at.epoch, at.accepted = 3, 40
	fixture.Lines(t, "sources.txt", []string{f.topicSource(), f.partitionSource(12), at.metadata()})
}
