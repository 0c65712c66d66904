package contract

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func basic(token string) []string {
	return []string{"Authorization", "Basic " + base64.StdEncoding.EncodeToString([]byte("anyone:"+token))}
}

// bulk returns "errors" and each item's action and status.
func (c caller) bulk(path, body string, headers ...string) string {
	c.t.Helper()
	r := c.call("POST", path, body, append([]string{"Content-Type", "application/vnd.elasticsearch+x-ndjson; compatible-with=8"}, headers...)...)
	reply := decode[struct {
		Errors bool
		Items  []map[string]struct {
			Status int
			Error  *struct{ Type, Reason string }
		}
	}](r)
	summary := fmt.Sprint(reply.Errors)
	for _, item := range reply.Items {
		for action, outcome := range item {
			summary += fmt.Sprintf(", %s %d", action, outcome.Status)
			if (outcome.Error != nil) != (outcome.Status != 201) {
				c.t.Errorf("%s: got %s", r.what, r.body)
			}
		}
	}
	return summary
}

func testElasticsearchBulk(t *testing.T, c *harness.Cluster, me caller) {
	_, err := c.Admin().PutTenant(t.Context(), "bulk", client.Limits{"value_bytes": 100})
	if err != nil {
		t.Fatal(err)
	}
	// A node that meets a new token catches up with the control log, and so has the limit too.
	me = me.as(c.Tenant("bulk"))
	for _, n := range c.Role("ingest") {
		me.at(n).call("POST", "/_bulk", "").refused(400, "bad_request")
	}
	body := strings.Join([]string{
		`{"index": {"_id": "1"}}`, `{"n": 1, "@timestamp": "2026-05-01T00:00:00Z"}`,
		`{"create": {"_index": "other", "_id": "1"}}`, `{"n": 2}`, ``,
		`{"delete": {"_id": "1"}}`,
		`{"update": {"_id": "1"}}`, `{"doc": {"n": 4}}`,
		`{"index": {}}`, `{"n": 8, "n": 8}`,
		`{"index": {}}`, `{"n": 16} {"n": 16}`,
		`{"index": {}}`, ``,
		`{"index": {"_index": "No Name"}}`, `{"n": 32}`,
		`{"index": {}}`, `{"n": 64, "s": "` + strings.Repeat("x", 200) + `"}`,
		`{"index": {"_id": "1"}}`, `{"n": 128}` + "\r",
	}, "\n")
	const want = "true, index 201, create 201, delete 400, update 400, index 400, index 400, index 400, index 400, index 422, index 201"
	// A resend, to any node and with any kind of credential, gets the same items and counts once.
	for _, got := range []string{
		me.bulk("/app-8.1/_bulk", body),
		me.at(c.Node("ingest-1")).bulk("/app-8.1/_bulk?refresh=false", body, basic(me.token)...),
		me.at(c.Node("ingest-2")).bulk("/app-8.1/_bulk", body, "Authorization", "ApiKey "+base64.StdEncoding.EncodeToString([]byte("id:"+me.token))),
	} {
		if got != want {
			t.Errorf("got %s", got)
		}
	}
	me.wantRows(`SELECT count(*), sum(n), min(time) FROM "app-8.1"`, `[[2,129,"2026-05-01T00:00:00Z"]]`)
	me.wantRows(`SELECT count(*), sum(n) FROM other`, `[[1,2]]`)
	if n := c.Metric("shardlog_shipper_duplicates_total", `protocol="elasticsearch"`); n != 4 {
		t.Errorf("%v duplicates were counted", n)
	}
	const one = "{\"index\": {\"_index\": \"other\"}}\n{\"n\": 1}\n"
	for _, key := range []string{"a", "b"} {
		if got := me.bulk("/_bulk", one, "Idempotency-Key", key); got != "false, index 201" {
			t.Errorf("got %s", got)
		}
	}
	me.call("POST", "/_bulk", one+`{"n": 1}`).refused(400, "bad_request")
	me.call("POST", "/_bulk", "").refused(400, "bad_request")
	me.call("POST", "/_bulk", one, basic("wrong")...).refused(401, "unauthorized")
	me.wantRows(`SELECT count(*) FROM other`, `[[3]]`)

	for _, at := range []caller{me, me.at(c.Node("ingest-1")), me.at(c.Node("query-1"))} {
		for _, probe := range []string{"GET /", "HEAD /", "GET /_cluster/health", "GET /_license", "HEAD /_index_template/filebeat", "PUT /_template/x"} {
			method, path, _ := strings.Cut(probe, " ")
			if r := at.call(method, path, "").ok(); r.header.Get("X-Elastic-Product") != "Elasticsearch" {
				t.Errorf("%s: got %v %s", r.what, r.header, r.body)
			}
		}
	}
	if page := me.call("GET", "/", "", "Accept", "text/html,*/*").ok(); !strings.Contains(page.header.Get("Content-Type"), "html") {
		t.Errorf("a browser gets %s", page.body)
	}
}

// fromWinston is a request that winston-loki 6.1.7 sent as protobuf.
const fromWinston = "XvBdClwKGHtsZXZlbD0iaW5mbyIsam9iPSJhcGkifRJACgwIguLv2QYQgLGs0gMSMGhlbGxvICJ3b3JsZCIgeyJ1c2VyIjoidTciLCJuIjozLCJsZXZlbCI6ImluZm8ifQ=="

func testLokiPush(t *testing.T, c *harness.Cluster, me caller) {
	push := func(want int, contentType, body string, headers ...string) {
		t.Helper()
		r := me.call("POST", "/loki/api/v1/push", body, append([]string{"Content-Type", contentType}, headers...)...)
		if r.status != want {
			t.Errorf("%s: got %d %s, want %d", r.what, r.status, r.body, want)
		}
	}
	packed, _ := base64.StdEncoding.DecodeString(fromWinston)
	push(204, "application/x-protobuf", string(packed), basic(me.token)...)
	repeat := me.call("POST", "/loki/api/v1/push", string(packed), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
	if repeat.status != 400 || !strings.Contains(string(repeat.body), "not saved again") { // Its time is a whole millisecond.
		t.Errorf("its repeat got %d %s", repeat.status, repeat.body)
	}
	me.wantRows("SELECT count(*), min(job), min(level), min(substr(body, 1, 13)), min(time) FROM logs",
		`[[1,"api","info","hello \"world\"","2027-01-04T19:20:34.978Z"]]`)

	// A retry may have its streams in another order. One that repeats a stream is another request.
	const streamA, streamB = "\n\x12\n\x07{s=\"a\"}\x12\x07\n\x02\x08\x01\x12\x01x", "\n\x12\n\x07{s=\"b\"}\x12\x07\n\x02\x08\x01\x12\x01x"
	for i, request := range []string{streamA + streamB, streamB + streamA, streamA + streamB + streamB} {
		push([]int{204, 400, 204}[i], "application/x-protobuf", string(snappy.Encode(nil, []byte(request))), "Shardlog-Dataset", "retried")
	}
	me.wantRows("SELECT s, count(*) FROM retried GROUP BY 1 ORDER BY 1", `[["a",2],["b",3]]`)

	const streams = `{"streams": [{"stream": {"job": "a", "time": "x"}, "values": [
		["1700000000000000001", "one` + "\xff" + `"], ["5", "two\n", {"job": "b", "deep": {"n":
		2}}]]}, {"stream": {}, "values": []}]}`
	push(204, client.JSON, streams, "Shardlog-Dataset", "app.logs")
	push(204, client.JSON, string(snappy.Encode(nil, []byte(streams))), "Shardlog-Dataset", "app.logs", "Content-Encoding", "snappy")
	push(204, client.JSON, `{"streams": []}`)
	for _, bad := range []string{`{}`, `{"streams": [{"values": [["now", "x"]]}]}`, `{"streams": [{"entries": []}]}`} {
		push(400, client.JSON, bad, "Shardlog-Dataset", "app.logs")
	}
	push(400, "application/x-protobuf", "not snappy")
	push(401, client.JSON, streams, basic("wrong")...)
	me.wantRows(`SELECT time, body, job, labels.time, metadata.job, deep.n FROM "app.logs" ORDER BY time`,
		`[["1970-01-01T00:00:00.000000005Z","two\n","a","x","b",2],["2023-11-14T22:13:20.000000001Z","one?","a","x",null,null]]`)

	// A shipper drops a request that is refused, so an odd entry may not cost the others. Each is kept.
	odd := `{"streams": [{"stream": {"job": "j", "labels.time": "1", "time": "2"}, "values": [["1", "good"], ["-1", "early"], ["1.5e18", "float"],
		["1", "cut \ud83d"], ["1", "long name", {"` + strings.Repeat("n", 300) + `": "v"}], ["1", "twice", {"a.b": 1, "a": {"b": 2}}],
		["1", "deep", {"d": ` + strings.Repeat("[", 40) + strings.Repeat("]", 40) + `}], ["1", "` + strings.Repeat("x", 3<<20) + `"]]}]}`
	for range 2 {
		push(204, client.JSON, odd, "Shardlog-Dataset", "odd")
	}
	me.wantRows(`SELECT count(*), count(job), count(shardlog.error), count(shardlog.rest), max(length(body)), count(labels.time_2) FROM odd`,
		`[[8,8,6,5,2097152,8]]`)

	var wide []string
	for i := range 9 { // More names than a batch may have.
		var names []string
		for j := range 1000 {
			names = append(names, fmt.Sprintf(`"f%d_%d": "v"`, i, j))
		}
		wide = append(wide, `["1", "wide", {`+strings.Join(names, ",")+`}]`)
	}
	push(204, client.JSON, `{"streams": [{"stream": {"job": "j"}, "values": [`+strings.Join(wide, ",")+`, ["1", "plain"]]}]}`, "Shardlog-Dataset", "wide")
	me.wantRows(`SELECT count(*), count(job), count(shardlog.error), count(shardlog.rest) FROM wide`, `[[10,10,1,1]]`)

	// Each entry repeats its stream's labels, so a small request can stand for any amount.
	bomb := `{"streams": [{"stream": {"a": "` + strings.Repeat("x", 1<<20) + `"}, "values": [` + strings.Repeat(`["1",""],`, 1000) + `["1",""]]}]}`
	for _, via := range []caller{me.at(c.Node("ingest-1")), me} {
		harness.Eventually(t, "a node answers the request", func() error {
			refusal := via.call("POST", "/loki/api/v1/push", bomb, "Content-Type", client.JSON)
			// On a busy machine the proxy can give up on a node that is at such work.
			if refusal.status == 503 && strings.Contains(string(refusal.body), "the node has stopped answering") {
				return fmt.Errorf("%s", refusal.body)
			}
			if refusal.status != 413 {
				t.Errorf("%s at %s: got %d %s", refusal.what, via.url, refusal.status, refusal.body)
			}
			return nil
		})
	}
	me.call("GET", "/ready", "").ok()

	settings := decode[client.Settings](me.call("PUT", "/v1/datasets/app.logs", `{"retention": "30d"}`))
	if settings.Retention != "720h" {
		t.Errorf("got %+v", settings)
	}
}
