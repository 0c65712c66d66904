package contract

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

func testNothingIsIgnored(_ *testing.T, c *harness.Cluster, me caller) {
	me.send("d", numbered(0, 10)).ok()
	admin := me.as(c.AdminToken)
	for _, r := range []reply{
		me.call("DELETE", "/v1/datasets/d", `{"where": "n = 1"}`),
		me.call("DELETE", "/v1/datasets/d", `n = 1`),
		me.call("DELETE", "/v1/datasets/d?where=n%3D1", ""),
		me.call("DELETE", "/v1/datasets/d?where=n;1", ""),
		me.call("POST", "/v1/datasets/d/deletes?dry_run=true", `{"where": "true"}`),
		me.call("POST", "/v1/datasets/d/deletes", `{"where": "n = 1", "where": "true"}`),
		me.call("POST", "/v1/datasets/d/deletes", `{"where": "n = 1", "WHERE": "true"}`),
		me.call("POST", "/v1/datasets/d/deletes", `{"where": "true", "dry_run": true, "dry_run": false}`),
		me.call("POST", "/v1/datasets/d/events?key=k", `{"n": 1}`, "Content-Type", "application/json"),
		me.call("GET", "/v1/datasets/d", `{"where": "n = 1"}`),
		admin.call("DELETE", "/v1/tenants/unasked", `{"dataset": "other"}`),
		admin.call("DELETE", "/v1/tenants/unasked?dataset=other", ""),
		admin.call("POST", "/v1/cluster/nodes/nobody/drain", `{"dry_run": true}`),
		admin.call("DELETE", "/v1/cluster/nodes/nobody?force=false&force=true", ""),
	} {
		r.refused(400, "bad_request")
	}
	for _, path := range []string{"/v1/tenants/unasked/tokens/..", "/v1/tenants/unasked/.", "/v1/tenants//unasked"} {
		admin.call("DELETE", path, "").refused(404, "not_found")
		admin.at(c.Role("ingest")[0]).call("DELETE", path, "").refused(404, "not_found")
	}
	me.wantRows(totalsSQL, totals(10))
	me.call("DELETE", "/v1/datasets/d", "{}").ok()
}

func runWith(t *testing.T, env []string, args ...string) (string, error) {
	cmd := exec.CommandContext(t.Context(), harness.Binary(t), args...)
	cmd.Env = append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func testWhichCluster(t *testing.T, c *harness.Cluster, me caller) {
	const elsewhere = "http://127.0.0.1:1"
	me.send("d", numbered(0, 10)).ok()
	here := "SHARDLOG_CLUSTER=" + c.Dir
	for _, try := range []struct{ env, flags []string }{
		{[]string{here}, []string{"--url", elsewhere, "--token", "another's"}},
		{[]string{here}, []string{"--token", "another's"}},
		{[]string{here, "SHARDLOG_URL=" + elsewhere}, nil},
		{nil, []string{"--cluster", c.Dir, "--url", elsewhere}},
	} {
		if out, err := runWith(t, try.env, append([]string{"tenant", "drop", "which_cluster", "--retry-for=1ms"}, try.flags...)...); err == nil {
			t.Errorf("%q with %q dropped the tenant: %s", try.flags, try.env, out)
		}
	}
	for _, try := range []struct{ env, flags []string }{
		{[]string{"SHARDLOG_URL=" + elsewhere}, []string{"--cluster", c.Dir}},
		{[]string{here, "SHARDLOG_URL=" + c.URL}, nil},
		{[]string{here}, []string{"--url", c.URL}},
	} {
		if out, err := runWith(t, try.env, append([]string{"tenant", "list", "--retry-for", harness.Patience.String()}, try.flags...)...); err != nil {
			t.Errorf("%q with %q: %s", try.flags, try.env, out)
		}
	}
	me.shardlog(1, `{"n": 10}`, "send", "d", "--text", "n")
	me.wantRows(totalsSQL, totals(10))
}

func TestUpRefusesWhatItWouldIgnore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	planned := filepath.Join(dir, "cluster.json")
	if out, err := runWith(t, nil, "plan", "--cluster", planned, "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--dir", dir); err != nil {
		t.Fatal(out)
	}
	// No cluster has no shards, so that an 'up' which is not refused still ends.
	if out, _ := runWith(t, nil, "up", "--dir", dir, "--listen", "127.0.0.1:0", "--shards=0"); !strings.Contains(out, "not written by 'up'") {
		t.Errorf("up said %q", out)
	}
	if err := os.Rename(planned, filepath.Join(dir, "topology.json")); err != nil {
		t.Fatal(err)
	}
	for _, flag := range []string{"--replicas=5", "--key-window=24h", "--query=7"} {
		if out, _ := runWith(t, nil, "up", "--dir", dir, "--listen", "127.0.0.1:0", flag); !strings.Contains(out, "was founded with") {
			t.Errorf("up %s said %q", flag, out)
		}
	}
}
