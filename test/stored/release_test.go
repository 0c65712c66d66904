package stored

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/fixture"
	"github.com/lanternwatch/shardlog/test/harness"
)

const (
	storedDashboard = `{"panels":[{"sql":"SELECT count(*) FROM requests"}]}`
	// In this release's dialect a quoted number matches the number too.
	quotedDelete = "uid = '7'"
)

// releaseMemo has the replies that a stored cluster must go on giving, as JSON.
type releaseMemo struct {
	Token   string
	Replies map[string]string
}

// replies repeats the writes under their keys, and reads back all that is kept beside events.
func replies(t *testing.T, c *harness.Cluster, token string) map[string]string {
	ctx, api := t.Context(), c.Client(token)
	got := map[string]string{}
	note := func(what string, reply any) { got[what] = string(must(json.Marshal(reply))) }
	for n := range batches {
		note(fmt.Sprint("batch ", n), must(api.Send(ctx, "requests", batch(n))))
	}
	note("delete", must(api.Delete(ctx, "requests", quotedDelete, "delete")))
	note("answer", must(api.Query(ctx, client.Query{SQL: "SELECT uid, count(*), sum(ms) FROM requests GROUP BY 1 ORDER BY 1"})).Rows)
	dataset := must(api.Describe(ctx, "requests"))
	note("settings", dataset.Settings)
	note("fields", dataset.Fields)
	note("rule", must(api.Rule(ctx, "many")).Rule)
	note("first change", must(api.RuleHistory(ctx, "many"))[0])
	note("dashboard", must(api.Dashboard(ctx, "overview")))
	note("limits", must(c.Admin().Tenants(ctx))[0].Limits)
	note("tokens", must(c.Admin().Tokens(ctx, "acme")))
	return got
}

// writeRelease leaves what bc6673b could not: a rule that fires, a dashboard, limits, a named token,
// a bound on erasure, and a delete in the newer dialect that is not yet erased.
func writeRelease(t *testing.T, dir string) {
	ctx := t.Context()
	c := harness.StartIn(t, dir, "--shards=4", "--hurry", "--no-restart", keyWindow)
	token := c.Tenant("acme")
	api := c.Client(token)
	must(c.Admin().PutTenant(ctx, "acme", client.Limits{"datasets": 7}))
	must(c.Admin().IssueToken(ctx, "acme", client.TokenSpec{Scopes: []string{client.ScopeQuery}, Name: "grafana"}))
	must(api.Configure(ctx, "requests", client.Settings{Partitions: 4, Autoscale: new(false), EraseWithin: "48h"}))
	for n := range batches {
		must(api.Send(ctx, "requests", batch(n)))
	}
	must(api.PutRule(ctx, client.Rule{Name: "many", SQL: "SELECT name, count(*) AS n FROM requests WHERE uid = 1 GROUP BY 1", Every: "1s"}))
	if err := api.PutDashboard(ctx, "overview", json.RawMessage(storedDashboard)); err != nil {
		t.Fatal(err)
	}
	harness.Eventually(t, "the rule has fired, blocks are collected and logs trimmed", func() error {
		fired := len(must(api.RuleHistory(ctx, "many"))) > 0
		if !fired || c.Metric("shardlog_blobs_collected_total") < 8 || c.Metric("shardlog_log_trimmed_records_total") < 20 {
			return errors.New("not yet")
		}
		return nil
	})
	c.Node("compactor-1").Kill()
	must(api.Delete(ctx, "requests", quotedDelete, "delete"))
	m := releaseMemo{token, replies(t, c, token)}
	c.Stop()
	pack(t, dir, m)
}

func TestClusterStoredByTheFirstRelease(t *testing.T) {
	dir := fixture.Dir(t, "cluster-0.1.0", func(dir string) { writeRelease(t, dir) })
	var m releaseMemo
	err := json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "memo.json"))), &m)
	if err != nil || len(m.Replies) <= batches {
		t.Fatalf("the memo has %d replies: %v", len(m.Replies), err)
	}
	c := harness.StartIn(t, dir, "--hurry", keyWindow)
	wantSame := func(when string) {
		t.Helper()
		got := replies(t, c, m.Token)
		for what, want := range m.Replies {
			if got[what] != want {
				t.Errorf("%s, the %s is %s, want %s", when, what, got[what], want)
			}
		}
	}
	wantSame("as stored")

	harness.Eventually(t, "this build has erased the stored delete", func() error {
		if left := must(c.Client(m.Token).Unerased(t.Context(), "requests")); len(left) > 0 {
			return fmt.Errorf("%v is left", left)
		}
		return nil
	})
	c.Stop()
	c.Up()
	wantSame("after erasure and a restart")
}
