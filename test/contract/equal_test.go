package contract

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestEqualRequestsAreNeverDroppedInSilence(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--shards", "2", "--ingest", "2")
	me := newTenant(t, c, "acme")
	logs := func(more string) string {
		return `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": "a"}}, {"body": {"stringValue": "b"}` + more + `}]}]}]}`
	}
	spans := func(more string) string {
		return `{"resourceSpans": [{"scopeSpans": [{"spans": [{"name": "a"}, {"name": "b"` + more + `}]}]}]}`
	}
	bulk := func(action, document string) string {
		return "{\"index\": {}}\n{}\n{\"create\": {" + action + "}}\n{" + document + "}\n"
	}
	loki := func(nanos string) string {
		return `{"streams": [{"stream": {"job": "j"}, "values": [["1800000000000000000", "a"], ["` + nanos + `", "b"]]}]}`
	}
	const push, span, badItem = "/loki/api/v1/push", `, "spanId": "0102030405060708"`, "{\"index\": {}}\n{\"a\"}\n"
	// Each request has two good events. told is in the reply to its repeat, or empty if that is sure to be a retry.
	for i, r := range []struct{ path, body, key, told string }{
		{"/v1/logs", logs(""), "", `"rejectedLogRecords":"2"`},
		{"/v1/logs", logs(`, "timeUnixNano": "1800000000000000000"}, {"body": 7`), "", `"rejectedLogRecords":"3"`},
		{"/v1/logs", logs(`, "timeUnixNano": "1800000000001000000"`), "", `"rejectedLogRecords":"2"`},
		{"/v1/logs", logs(`, "timeUnixNano": "1800000000001001000"`), "", ""},
		{"/v1/logs", logs(`, "timeUnixNano": "1800000000000000000", "observedTimeUnixNano": "1800000000000000001"`), "", ""},
		{"/v1/logs", logs(span), "", ""},
		{"/v1/logs", logs(""), "k", ""},
		{"/v1/traces", spans(""), "", `"rejectedSpans":"2"`},
		{"/v1/traces", spans(span), "", ""},
		{"/NAME/_bulk", bulk("", ""), "", `"status":409`},
		{"/NAME/_bulk", bulk(`"_id": null`, `"@timestamp": "2027-01-08T08:00:00.000Z"`) + badItem, "", `"status":409`},
		{"/NAME/_bulk", bulk("", `"@timestamp": "2027-01-08T08:00:00.001Z"`) + badItem, "", `"status":409`},
		{"/NAME/_bulk", bulk("", `"@timestamp": "2027-01-08T08:00:00.001001Z"`) + badItem, "", ""},
		{"/NAME/_bulk", bulk(`"_id": "1"`, ""), "", ""},
		{"/NAME/_bulk", bulk("", ""), "k", ""},
		{push, loki("1800000001000000000"), "", "400 bad_request"},
		{push, loki("1800000001000000001"), "", ""},
		{push, loki("1800000001000000000"), "k", ""},
	} {
		for _, setting := range []string{"refuse", "keep"} {
			name := fmt.Sprint(setting, i)
			headers := []string{"Content-Type", "application/json", "Shardlog-Dataset", name}
			if r.key != "" {
				headers = append(headers, "Idempotency-Key", r.key)
			}
			send := func() string {
				reply := me.call("POST", strings.Replace(r.path, "NAME", name, 1), r.body, headers...)
				return fmt.Sprintf("%d %s", reply.status, reply.body)
			}
			if setting == "keep" {
				me.call("PUT", "/v1/datasets/"+name, `{"equal_requests": "keep"}`).ok()
			}
			first := send()
			var repeats sync.WaitGroup
			for range 3 {
				repeats.Go(func() {
					got := send()
					if told := r.told != "" && setting == "refuse"; !told && got != first || told && !(strings.Contains(got, r.told) && strings.Contains(got, "not saved again")) {
						t.Errorf("%s: the first request got %s, and its repeat %s", name, first, got)
					}
				})
			}
			repeats.Wait()
			want := "[[2]]"
			if r.told != "" && setting == "keep" {
				want = "[[8]]"
			}
			me.wantRows("SELECT count(*) FROM "+name, want)
			if got := decode[client.Settings](me.call("GET", "/v1/datasets/"+name, "")).EqualRequests; (got == "keep") != (setting == "keep") {
				t.Errorf("%s has the setting %q", name, got)
			}
		}
	}

	me.call("PUT", "/v1/datasets/kept", `{"equal_requests": "always"}`).refused(400, "bad_request")
	me.call("PUT", "/v1/datasets/kept", `{"equal_requests": "keep"}`).ok()
	for _, want := range []string{"[{{201}} {{201}}]", "[{{201}} {{409}}]"} {
		reply := me.call("POST", "/kept/_bulk", "{\"index\": {}}\n{}\n{\"index\": {\"_index\": \"refused\"}}\n{}\n")
		if got := fmt.Sprint(decode[struct {
			Items []struct{ Index struct{ Status int } }
		}](reply).Items); got != want {
			t.Errorf("a request to both kinds of dataset got %s, want %s", got, want)
		}
	}
	me.wantRows("SELECT count(*) FROM kept", "[[2]]")
	me.wantRows("SELECT count(*) FROM refused", "[[1]]")
}
