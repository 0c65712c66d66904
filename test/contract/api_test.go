package contract

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// TestAPI shares one healthy cluster, with a tenant for each part.
func TestAPI(t *testing.T) {
	t.Parallel()
	checkAPI(t, harness.Start(t, "--ingest", "2", "--hurry"))
}

func TestAPIOnARealS3Server(t *testing.T) {
	checkAPI(t, harness.Start(t, "--ingest", "2", "--hurry", "--blob-store", harness.StartS3(t).URL("api")))
}

func checkAPI(t *testing.T, c *harness.Cluster) {
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, test := range map[string]func(*testing.T, *harness.Cluster, caller){
		"tokens": testTokens, "isolation": testIsolation, "roles": testRoles, "formats": testFormats,
		"values": testValues, "bad_events": testBadEvents, "keys": testKeys, "settings": testSettings,
		"answers": testAnswers, "deletes": testDeletes, "retention": testRetention, "lengthened": testLengthenedRetention, "drops": testDrops,
		"unasked": testNothingIsIgnored, "which_cluster": testWhichCluster,
		"bulk": testElasticsearchBulk, "loki": testLokiPush,
		"limits": testLimits, "insight": testInsight, "shared_rate": testSharedRate, "commands": testCommands,
	} {
		parts.Run(name, func(t *testing.T) {
			test(t, c, newTenant(t, c, name))
		})
	}
}

func testTokens(t *testing.T, c *harness.Cluster, me caller) {
	admin := me.as(c.AdminToken)
	me.send("d", numbered(0, 3)).ok()
	me.as("").query(totalsSQL).refused(401, "unauthorized")
	me.as("slt_wrong").query(totalsSQL).refused(401, "unauthorized")
	me.as("slt_wrong").call("PUT", "/v1/tenants/x", "{}").refused(401, "unauthorized")
	me.call("PUT", "/v1/tenants/x", "{}").refused(403, "forbidden")
	admin.query(totalsSQL).refused(403, "forbidden")
	admin.call("PUT", "/v1/tenants/Upper", "{}").refused(400, "bad_request")
	admin.call("POST", "/v1/tenants/nobody/tokens", `{"scopes": ["query"]}`).refused(404, "not_found")
	admin.call("POST", "/v1/tenants/tokens/tokens", `{"scopes": ["root"]}`).refused(400, "bad_request")

	token := decode[client.Token](admin.call("POST", "/v1/tenants/tokens/tokens", `{"scopes": ["query"]}`))
	reader := me.as(token.Token)
	for _, n := range c.Role("query") {
		reader.at(n).wantRows(totalsSQL, totals(3))
	}
	reader.send("d", "{}").refused(403, "forbidden")
	reader.call("PUT", "/v1/datasets/d", "{}").refused(403, "forbidden")
	reader.call("POST", "/v1/datasets/d/deletes", `{"where": "true"}`).refused(403, "forbidden")
	reader.call("DELETE", "/v1/datasets/d", "").refused(403, "forbidden")

	list := string(admin.call("GET", "/v1/tenants/tokens/tokens", "").ok().body)
	if !strings.Contains(list, token.ID) || strings.Contains(list, token.Token) {
		t.Errorf("the list should have the id and not the token: %s", list)
	}
	admin.call("DELETE", "/v1/tenants/tokens/tokens/"+token.ID, "").ok()
	for _, n := range c.Role("query") {
		awaitStatus(t, 401, func() reply { return reader.at(n).query(totalsSQL) })
	}
	me.wantRows(totalsSQL, totals(3))
}

func awaitStatus(t *testing.T, status int, try func() reply) (r reply) {
	t.Helper()
	harness.Eventually(t, fmt.Sprint("a call gets ", status), func() error {
		r = try()
		if r.status != status {
			return fmt.Errorf("%s: got %d %s", r.what, r.status, r.body)
		}
		return nil
	})
	return r
}

func testIsolation(t *testing.T, c *harness.Cluster, me caller) {
	other := newTenant(t, c, "isolation_other")
	me.sendKeyed("d", "same", `{"n": 1, "secret": "x"}`).ok()
	other.query(totalsSQL).refused(404, "not_found")
	other.call("GET", "/v1/datasets/d", "").refused(404, "not_found")
	other.call("POST", "/v1/datasets/d/deletes", `{"where": "true"}`).refused(404, "not_found")
	if other.sendKeyed("d", "same", `{"n": 2}`).receipt().Duplicate {
		t.Error("a key crossed tenants")
	}
	for range 3 { // the same text again and again, so that caches take part
		for _, n := range c.Role("query") {
			me.at(n).wantRows("SELECT sum(n), count(secret) FROM d", "[[1,1]]")
			other.at(n).wantRows("SELECT sum(n), count(secret) FROM d", "[[2,0]]")
		}
	}
	other.call("POST", "/v1/datasets/d/deletes", `{"where": "true"}`).ok()
	me.wantRows(totalsSQL, "[[1,1]]")
}

func testRoles(t *testing.T, c *harness.Cluster, me caller) {
	me.send("d", numbered(0, 1)).ok()
	for _, n := range c.Nodes {
		anyone := me.at(n).as("")
		anyone.call("GET", "/healthz", "").ok()
		anyone.call("GET", "/readyz", "").ok()
		if rss, err := n.Metric("process_resident_memory_bytes"); rss == 0 {
			t.Errorf("%s reports no memory: %v", n.Name, err)
		}
		anyone.call("GET", "/debug/pprof/heap", "").refused(401, "unauthorized")
		anyone.as(c.AdminToken).call("GET", "/debug/pprof/heap", "").ok()
		if n.Role != "ingest" {
			me.at(n).send("d", "{}").refused(404, "not_found")
		}
		if n.Role != "query" {
			me.at(n).query(totalsSQL).refused(404, "not_found")
		}
	}
	me.call("GET", "/v2/nothing", "").refused(404, "not_found")
	for _, name := range []string{"compactions", "log_trimmed_records", "blobs_collected", "checkpoints", "replayed_records"} {
		name = "shardlog_" + name + "_total"
		if !slices.ContainsFunc(c.Nodes, func(n *harness.Node) bool {
			return bytes.Contains(me.at(n).call("GET", "/metrics", "").ok().body, []byte("\n"+name))
		}) {
			t.Errorf("no node has %s", name)
		}
	}
}

func gzipped(s string) string {
	var b bytes.Buffer
	w, _ := gzip.NewWriterLevel(&b, gzip.BestSpeed)
	w.Write([]byte(s))
	w.Close()
	return b.String()
}

func zstded(s string) string { return string(zstd.EncodeTo(nil, []byte(s))) }

func arrowStream(t *testing.T, values ...int16) string {
	schema := arrow.NewSchema([]arrow.Field{{Name: "n", Type: arrow.PrimitiveTypes.Int16}}, nil)
	b := array.NewRecordBuilder(memory.DefaultAllocator, schema)
	b.Field(0).(*array.Int16Builder).AppendValues(values, nil)
	var out bytes.Buffer
	w := ipc.NewWriter(&out, ipc.WithSchema(schema))
	if err := w.Write(b.NewRecordBatch()); err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	return out.String()
}

func testFormats(t *testing.T, _ *harness.Cluster, me caller) {
	me.send("d", "\n{\"n\": 0}\r\n\n{\"n\": 1}").ok()
	me.send("d", `{"n": 2}`, "Content-Type", "application/json; charset=utf-8").ok()
	me.send("d", "[{\"n\": 3},\n {\"n\": 4}]", "Content-Type", client.JSON).ok()
	me.send("d", gzipped(numbered(5, 2)), "Content-Encoding", "gzip").ok()
	me.send("d", zstded(numbered(7, 2)), "Content-Encoding", "zstd").ok()
	if r := me.send("d", arrowStream(t, 9, 10, 11), "Content-Type", client.Arrow).receipt(); r.Events != 3 || r.Duplicate {
		t.Errorf("got %+v", r)
	}
	me.send("d", "{}", "Content-Type", "text/csv").refused(415, "unsupported_media_type")
	me.send("d", "{}", "Content-Encoding", "br").refused(415, "unsupported_media_type")
	me.send("D", "{}").refused(400, "bad_request")
	me.wantRows(totalsSQL, totals(12))
}

func testValues(t *testing.T, _ *harness.Cluster, me caller) {
	me.send("d", `{"time": "2027-01-04T10:00:00.123456789+01:00", "v": 200, "big": 9223372036854775807, "f": 1e100, "http": {"status": 1.0}}
		{"time": 1799053201, "v": "200", "big": 9223372036854775807, "f": 1.5, "tags": [1,"a"]}
		{"time": 1799053202500, "v": true, "big": 1, "f": -1e100, "userId": null, "empty": {}}`).ok()
	me.wantRows("SELECT time FROM d ORDER BY time", `[["2027-01-04T09:00:00.123456789Z"],["2027-01-04T09:00:01Z"],["2027-01-04T09:00:02.5Z"]]`)
	me.wantRows("SELECT v, count(*) FROM d GROUP BY 1 ORDER BY 1", `[[true,1],[200,1],["200",1]]`)
	me.wantRows(`SELECT sum(big), sum(f), max(http.status), max(tags), count("userId") FROM d`, `[[18446744073709551615,1.5,1,"[1,\"a\"]",0]]`)
	me.wantRows("SELECT date_bin('1 minute', time, '1970-01-01'), 7/2, 1/0 FROM d LIMIT 1", `[["2027-01-04T09:00:00Z",3.5,null]]`)
	if a := me.query("SELECT sum(v) FROM d").answer(); len(a.Warnings) == 0 {
		t.Error("no warning about values of the wrong type")
	}
	me.send("huge", "{\"x\": 1.7e308}\n{\"x\": 1.7e308}").ok()
	me.query("SELECT sum(x) FROM huge").refused(422, "numeric_overflow")
}

func testBadEvents(t *testing.T, _ *harness.Cluster, me caller) {
	var wide []string
	for i := range 1025 {
		wide = append(wide, fmt.Sprintf(`"f%d": 1`, i))
	}
	for _, bad := range []string{
		`{"n": `, `7`, `{"n": NaN}`, `{"n": 1e999}`, "{\"s\": \"\xff\"}", `{"a": 1, "a": 2}`, `{"a.b": 1, "a": {"b": 2}}`,
		`{"time": "yesterday"}`, `{"time": "1969-12-31T23:59:59Z"}`, `{"time": "2262-06-01T00:00:00Z"}`,
		strings.Repeat(`{"a":`, 40) + "1" + strings.Repeat("}", 40), "{" + strings.Join(wide, ",") + "}", `{"` + strings.Repeat("x", 257) + `": 1}`,
	} {
		if e := me.send("d", numbered(0, 2)+bad).refused(400, "bad_event"); !strings.Contains(e.Message, "line 3") {
			t.Errorf("%.40s: %q does not name the line", bad, e.Message)
		}
	}
	me.send("d", "\n\n").refused(400, "bad_event")
	me.send("d", "[]", "Content-Type", client.JSON).refused(400, "bad_event")
	me.query(totalsSQL).refused(404, "not_found") // a refusal changes nothing, not even this
}

func uuidAt(at time.Time) string {
	ms := at.UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-000000000000", ms>>16, ms&0xffff)
}

func testKeys(t *testing.T, c *harness.Cluster, me caller) {
	me.call("PUT", "/v1/datasets/d", `{"partitions": 4}`).ok()
	ingest, body := c.Role("ingest"), numbered(0, 10)
	replies := make([]reply, 8)
	var tries sync.WaitGroup
	for i := range replies {
		tries.Go(func() { replies[i] = me.at(ingest[i%2]).sendKeyed("d", "k", body) })
	}
	tries.Wait()
	replies = append(replies, me.send("d", gzipped(body), "Idempotency-Key", "k", "Content-Encoding", "gzip"))
	me.call("PUT", "/v1/datasets/d", `{"partitions": 32}`).ok()
	replies = append(replies, me.sendKeyed("d", "k", body))
	first, fresh := replies[0].receipt(), 0
	for _, r := range replies {
		got := r.receipt()
		if got.Shard != first.Shard || got.Position != first.Position || got.Events != 10 {
			t.Errorf("one try got %+v and another %+v", first, got)
		}
		if !got.Duplicate {
			fresh++
		}
	}
	if fresh > 1 {
		t.Errorf("%d tries were not duplicates", fresh)
	}
	me.sendKeyed("d", "k", numbered(0, 11)).refused(422, "key_reused")
	me.sendKeyed("d", strings.Repeat("k", 129), body).refused(400, "bad_request")
	me.sendKeyed("d", uuidAt(time.Now().Add(-24*time.Hour)), body).refused(422, "key_expired")
	me.sendKeyed("d", uuidAt(time.Now().Add(10*time.Minute)), body).refused(422, "key_expired")
	me.wantRows(totalsSQL, totals(10))
	if me.sendKeyed("elsewhere", "k", body).receipt().Duplicate {
		t.Error("a key crossed datasets")
	}
	me.send("d", body).ok()
	me.send("d", body).ok()
	me.wantRows("SELECT count(*) FROM d", "[[30]]")
}

func testSettings(t *testing.T, _ *harness.Cluster, me caller) {
	want := func(r reply, settings string) {
		t.Helper()
		if got, _ := json.Marshal(decode[client.Settings](r)); string(got) != settings {
			t.Errorf("%s: got %s, want %s", r.what, got, settings)
		}
	}
	put := func(body string) reply { return me.call("PUT", "/v1/datasets/d", body) }
	me.send("d", `{"a": 1}`+"\n"+`{"a": "x"}`).ok()
	want(me.call("GET", "/v1/datasets/d", ""), `{"partitions":1,"retention":"forever","autoscale":true,"erase_within":"168h"}`)
	want(put(`{"partitions": 8}`), `{"partitions":8,"retention":"forever","autoscale":true,"erase_within":"168h"}`)
	want(put(`{"retention": "336h", "autoscale": false}`), `{"partitions":8,"retention":"336h","autoscale":false,"erase_within":"168h"}`)
	want(put(`{}`), `{"partitions":8,"retention":"336h","autoscale":false,"erase_within":"168h"}`)
	for _, bad := range []string{`{"partitions": 3}`, `{"partitions": 0}`, `{"partitions": -1}`, `{"partitions": 16384}`, `{"partitions": 4294967297}`,
		`{"retention": "soon"}`, `{"retention": "-1h"}`, `{"retention": "0s"}`, `{"partition": 4}`, `{"autoscale": "no"}`, `[]`, `{}{}`} {
		put(bad).refused(400, "bad_request")
	}
	d := decode[client.Dataset](me.call("GET", "/v1/datasets/d", ""))
	if len(d.Shards) != 8 || d.Blocks != 1 || d.Bytes == 0 || !strings.Contains(fmt.Sprint(d.Fields), "{a [number string]}") {
		t.Errorf("got %+v", d)
	}
	if read := slices.Sorted(maps.Keys(me.query("SELECT count(*) FROM d").answer().Positions)); !slices.Equal(read, d.Shards) {
		t.Errorf("a query read shards %v, and the dataset lists %v", read, d.Shards)
	}
	want(put(`{"partitions": 2, "retention": "forever"}`), `{"partitions":2,"retention":"forever","autoscale":false,"erase_within":"168h"}`)
	me.wantRows("SELECT count(*) FROM d", "[[2]]")
}

func testAnswers(t *testing.T, c *harness.Cluster, me caller) {
	me.call("PUT", "/v1/datasets/d", `{"partitions": 16}`).ok()
	me.wantRows(totalsSQL, "[[0,null]]")
	me.wantRows("SELECT n FROM d", "[]")
	seen := map[int]uint64{}
	for i := range 40 {
		r := me.send("d", numbered(5*i, 5)).receipt()
		seen[r.Shard] = max(seen[r.Shard], r.Position)
		reply := me.at(c.Role("query")[i%2]).query(totalsSQL)
		if got := reply.rows(); got != totals(5*i+5) {
			t.Fatalf("after batch %d: got %s", i, got)
		}
		positions := reply.answer().Positions
		for shard, pos := range seen {
			if positions[shard] < pos {
				t.Fatalf("shard %d went back from %d to %d", shard, pos, positions[shard])
			}
		}
		seen = positions
	}
	r := me.query("SELECT max(nosuch) AS m, now() FROM d")
	for key, v := range decode[map[string]any](r) {
		if v == nil {
			t.Errorf("%s is null", key)
		}
	}
	if a := r.answer(); a.Partial || a.Columns[0].Name != "m" || a.Columns[1].Type != "time" || !strings.Contains(fmt.Sprint(a.Warnings), "nosuch") {
		t.Errorf("got %s", r.body)
	}
	for _, bad := range []string{"", "SELEC 1", "DROP TABLE d", "SELECT n, count(*) FROM d", "WITH RECURSIVE r AS (SELECT 1 UNION SELECT * FROM r) SELECT * FROM r"} {
		me.query(bad).refused(400, "bad_query")
	}
	me.call("POST", "/v1/query", `{"sql": "SELECT n FROM d", "timeout": "soon"}`).refused(400, "bad_request")
	me.call("POST", "/v1/query", `{"sql": "SELECT n FROM d", "timeout": "1ns"}`).refused(504, "timeout")
}

func testDeletes(t *testing.T, _ *harness.Cluster, me caller) {
	remove := func(key, where string) reply {
		return me.call("POST", "/v1/datasets/d/deletes", fmt.Sprintf(`{"where": %q}`, where), "Idempotency-Key", key)
	}
	remove("k", "n >= 50").refused(404, "not_found")
	me.call("PUT", "/v1/datasets/d", `{"partitions": 4}`).ok()
	for i := range 10 {
		me.sendKeyed("d", fmt.Sprint(i), numbered(10*i, 10)).ok()
	}
	me.wantRows(totalsSQL, totals(100))
	first := remove("9", "n >= 50").ok()
	if n := len(decode[client.Answer](first).Positions); n != 4 {
		t.Errorf("the delete went to %d shards", n)
	}
	if !me.sendKeyed("d", "9", numbered(90, 10)).receipt().Duplicate {
		t.Error("a deleted batch was saved again")
	}
	me.wantRows(totalsSQL, totals(50))
	me.send("d", numbered(50, 10)).ok()
	if again := remove("9", "n >= 50").ok(); !bytes.Equal(again.body, first.body) {
		t.Errorf("a repeat got %s after %s", again.body, first.body)
	}
	remove("9", "n >= 5").refused(422, "key_reused")
	for _, bad := range []string{"time < now()", "n >", "count(*) > 1", "true; DROP TABLE d"} {
		remove("bad", bad).refused(400, "bad_query")
	}
	me.call("POST", "/v1/datasets/d/deletes", `{}`).refused(400, "bad_request")
	me.wantRows(totalsSQL, totals(60))
}

func testRetention(t *testing.T, _ *harness.Cluster, me caller) {
	me.call("PUT", "/v1/datasets/d", `{"retention": "1h"}`).ok()
	saved := me.send("d", numbered(0, 3)+`{"time": "2020-01-01T00:00:00Z", "n": 100}`).receipt()
	harness.Eventually(t, "the old event expires", func() error {
		r := me.query(totalsSQL)
		expired := r.answer().Expired[saved.Shard].Position > saved.Position
		if want := map[bool]string{true: totals(3), false: "[[4,103]]"}[expired]; r.rows() != want {
			t.Fatalf("got %s, want %s", r.body, want)
		}
		if !expired {
			return fmt.Errorf("got %s", r.body)
		}
		return nil
	})
}

func testLengthenedRetention(t *testing.T, _ *harness.Cluster, me caller) {
	aged := func(n int, age time.Duration) string {
		return fmt.Sprintf(`{"time": %d, "n": %d}`+"\n", time.Now().Add(-age).Unix(), n)
	}
	awaitExpiry := func(body, want string) (before any) {
		saved := me.send("d", body).receipt()
		harness.Eventually(t, "a retention delete", func() error {
			r := me.query(totalsSQL)
			expired := r.answer().Expired[saved.Shard]
			before = expired.Before
			if expired.Position < saved.Position {
				return fmt.Errorf("got %s", r.body)
			}
			if r.rows() != want {
				t.Fatalf("got %s, want %s", r.body, want)
			}
			return nil
		})
		return before
	}
	me.call("PUT", "/v1/datasets/d", `{"retention": "1h"}`).ok()
	awaitExpiry(aged(1, 0)+aged(100, 2*time.Hour), "[[1,1]]")
	me.call("PUT", "/v1/datasets/d", `{"retention": "48h"}`).ok()
	first := awaitExpiry(aged(2, 0)+aged(100, 50*time.Hour), "[[2,3]]")
	if second := awaitExpiry(aged(100, 60*time.Hour), "[[2,3]]"); second != first {
		t.Errorf("before went from %v to %v", first, second)
	}

	// No delete can take the oldest of these without the one that is now kept, until that is past retention too.
	const left = 6 * time.Second
	lastKept := time.Now().Add(left - time.Second)
	saved := me.send("d", aged(4, 0)+aged(8, 48*time.Hour-left)+aged(100, 50*time.Hour)).receipt()
	for r := me.query(totalsSQL); time.Now().Before(lastKept); r = me.query(totalsSQL) {
		if r.answer().Expired[saved.Shard].Position > saved.Position {
			t.Fatalf("an event that retention keeps was taken: %s", r.body)
		}
		time.Sleep(100 * time.Millisecond)
	}
	awaitExpiry(aged(100, 50*time.Hour), "[[3,7]]")
}

func testDrops(t *testing.T, c *harness.Cluster, me caller) {
	wantList := func(who caller, want string) {
		t.Helper()
		if got := strings.TrimSpace(string(who.call("GET", "/v1/datasets", "").ok().body)); got != `{"datasets":`+want+`}` {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	me.send("d", numbered(100, 5)).ok()
	me.send("e", numbered(0, 5)).ok()
	wantList(me, `["d","e"]`)
	me.call("DELETE", "/v1/datasets/d", "").ok()
	me.query(totalsSQL).refused(404, "not_found")
	wantList(me, `["e"]`)
	me.send("d", numbered(0, 2)).ok()
	me.wantRows(totalsSQL, totals(2))

	me.as(c.AdminToken).call("DELETE", "/v1/tenants/drops", "").ok()
	awaitStatus(t, 401, func() reply { return me.query(totalsSQL) })
	namesake := newTenant(t, c, "drops")
	namesake.query(totalsSQL).refused(404, "not_found")
	wantList(namesake, `[]`)
}

func testLimits(t *testing.T, c *harness.Cluster, me caller) {
	me = me.at(c.Role("ingest")[0])
	me.as(c.AdminToken).call("PUT", "/v1/tenants/limits", `{"events_per_second": -1}`).refused(400, "bad_request")
	me.as(c.AdminToken).call("PUT", "/v1/tenants/limits", `{"events_per_second": 10}`).ok()
	saved := -100
	awaitStatus(t, 429, func() reply { saved += 100; return me.send("d", numbered(saved, 100)) }).refused(429, "over_limit")
	if saved > 0 {
		me.at(c.Role("query")[0]).wantRows(totalsSQL, totals(saved))
	}
}
