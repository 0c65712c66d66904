package contract

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

func (c caller) sendOffsets(source string, from, to int) reply {
	c.t.Helper()
	return c.send("d", numbered(from, to-from), "Shardlog-Source", source, "Shardlog-Offsets", fmt.Sprint(from, "-", to))
}

func TestSources(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4")
	admin, me := caller{t, c.URL, c.AdminToken}, newTenant(t, c, "acme")
	only := func(scope string) caller {
		return me.as(decode[struct{ Token string }](admin.call("POST", "/v1/tenants/acme/tokens", `{"scopes": ["`+scope+`"]}`)).Token)
	}
	sender, reader, manager := only("ingest"), only("query"), only("manage")
	const name, path = "orders/3", "/v1/datasets/d/sources/orders%2F3"
	wantOffsets := func(r reply, want string) {
		t.Helper()
		if !strings.Contains(string(r.body), want) {
			t.Errorf("%s: got %s, want %s", r.what, r.body, want)
		}
	}

	sender.call("GET", path, "").refused(http.StatusNotFound, "not_found")
	for i, width := range []int{4, 2, 8, 1} {
		next := 10 * (i + 1)
		sender.sendOffsets(name, next-10, next).ok()
		me.call("PUT", "/v1/datasets/d", fmt.Sprintf(`{"partitions": %d}`, width), "Idempotency-Key", fmt.Sprint(i)).ok()
		overlap := sender.sendOffsets(name, next-5, next+5)
		overlap.refused(http.StatusConflict, "offset_mismatch")
		wantOffsets(overlap, fmt.Sprintf(`"first":0,"next":%d}}`, next))
	}
	me.wantRows("SELECT count(*), sum(n) FROM d", totals(40))
	me.call("POST", "/v1/datasets/d/deletes", `{"where": "true"}`).ok()
	sender.send("d", "", "Shardlog-Source", name, "Shardlog-Offsets", "40-45").ok()
	for _, asker := range []caller{sender, reader, sender.at(c.Node("ingest-1"))} {
		wantOffsets(asker.call("GET", path, ""), `{"first":0,"next":45}`)
		wantOffsets(asker.call("GET", "/v1/datasets/d/sources/"+name, ""), `{"first":0,"next":45}`)
	}
	wantOffsets(sender.call("GET", path+"?started=true", "").ok(), `"started":`)
	newTenant(t, c, "other").call("GET", path, "").refused(http.StatusNotFound, "not_found")
	manager.call("GET", path, "").refused(http.StatusForbidden, "forbidden")
	sender.call("DELETE", path, "").refused(http.StatusForbidden, "forbidden")

	for _, offsets := range []string{"", "45", "45-", "-46", "46-45", "45-45", "45-46-47", "45.0-46", "45-99999999999999999999"} {
		sender.send("d", "{}", "Shardlog-Source", name, "Shardlog-Offsets", offsets).refused(http.StatusBadRequest, "bad_request")
	}
	for _, source := range []string{"", "/", "/var/log", "a/../b", "a/", strings.Repeat("x", 513)} {
		sender.sendOffsets(source, 0, 1).refused(http.StatusBadRequest, "bad_request")
	}
	sender.send("d", "{}", "Shardlog-Source", name).refused(http.StatusBadRequest, "bad_request")
	sender.send("d", "{}", "Shardlog-Offsets", "45-46").refused(http.StatusBadRequest, "bad_request")
	sender.send("d", "{", "Shardlog-Source", name, "Shardlog-Offsets", "45-46").refused(http.StatusBadRequest, "bad_event")
	wantOffsets(sender.call("GET", path, ""), `{"first":0,"next":45}`)

	manager.call("DELETE", path, "").ok()
	manager.call("DELETE", path, "").refused(http.StatusNotFound, "not_found")
	// A node that stalls dates its requests from before that, and so perhaps from before the DELETE.
	harness.Eventually(t, "the source starts again", func() error { return sender.sendOffsets(name, 7, 9).err() })
	wantOffsets(sender.call("GET", path, ""), `{"first":7,"next":9}`)
	me.call("DELETE", "/v1/datasets/d", "", "Idempotency-Key", "drop").ok()
	sender.call("GET", path, "").refused(http.StatusNotFound, "not_found")
}
