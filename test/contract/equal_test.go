package contract

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func stamped(n int) string {
	return fmt.Sprintf(`{"index": {}}`+"\n"+`{"@timestamp": "2027-01-08T08:00:00.001001Z", "n": %d}`+"\n", n)
}

// SHP1.
func TestASyslogDaemonsEqualRequestsAreNew(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--shards", "2", "--ingest", "2")
	me := newTenant(t, c, "acme")
	later := strings.Replace(stamped(1), "001001Z", "001002Z", 1)
	for i, r := range []struct {
		agent, via, body string
		reconnects       bool
		want             string
	}{
		{"syslog-ng", "", stamped(1) + stamped(1), false, "[[6]]"},
		{"syslog-ng", "", stamped(1), false, "[[3]]"},
		{"syslog-ng", "", stamped(1) + "{\"index\": {}}\n{\"a\"}\n", false, "[[6]]"},
		{"syslog-ng", "", stamped(1) + later, false, "[[6]]"},
		{"syslog-ng", "", stamped(1), true, "[[3]]"},
		{"syslog-ng", "1.1 balancer", stamped(1), false, "[[3]]"},
		{"Filebeat", "", stamped(1) + stamped(1), false, "[[2]]"},
	} {
		for j, url := range []string{c.URL, c.Node("ingest-1").HTTP} {
			name, address := fmt.Sprintf("d%d_%d", i, j), strings.TrimPrefix(url, "http://")
			var conn net.Conn
			for range 3 {
				if conn == nil || r.reconnects {
					var err error
					conn, err = net.Dial("tcp", address)
					if err != nil {
						t.Fatal(err)
					}
					defer conn.Close()
				}
				request, _ := http.NewRequest("POST", url+"/"+name+"/_bulk", strings.NewReader(r.body))
				request.Header = http.Header{"User-Agent": {r.agent}, "Authorization": {"Bearer " + me.token}}
				if r.via != "" {
					request.Header.Set("Via", r.via)
				}
				if err := request.Write(conn); err != nil {
					t.Fatal(err)
				}
				reply, err := http.ReadResponse(bufio.NewReader(conn), request)
				if err != nil {
					t.Fatal(err)
				}
				if text, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusOK {
					t.Fatalf("%s: got %d %s", name, reply.StatusCode, text)
				}
			}
			me.wantRows("SELECT count(*) FROM "+name, r.want)
		}
	}
}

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
	equalLogs := func(times string) string {
		return `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{` + times + `}, {` + times + `}]}]}]}`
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
		// SHP1
		{"/v1/logs", equalLogs(`"timeUnixNano": "1800000000000000001"`), "", `"rejectedLogRecords":"2"`},
		{"/v1/logs", equalLogs(`"timeUnixNano": "1800000000000000000", "observedTimeUnixNano": "1800000000000000001"`), "", `"rejectedLogRecords":"2"`},
		{"/NAME/_bulk", stamped(1) + stamped(1), "", `"status":409`},
		{"/NAME/_bulk", stamped(1) + stamped(2), "", ""},
		{push, `{"streams": [{"stream": {"job": "j"}, "values": [["1800000000000000001", "a"], ["1800000000000000001", "a"]]}]}`, "", "400 bad_request"},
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
