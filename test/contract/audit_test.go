package contract

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestTheAuditLogOutlivesEveryProcess(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--shards", "2")
	me := newTenant(t, c, "acme")
	admin := me.as(c.AdminToken)
	earlier := len(decode[client.AuditLog](admin.call("GET", "/v1/audit", "")).Entries)
	me.call("GET", "/v1/audit", "").refused(403, "forbidden")

	admin.call("PUT", "/v1/tenants/other", `{"datasets": 7}`).ok()
	token := decode[client.Token](admin.call("POST", "/v1/tenants/other/tokens", `{"scopes": ["query"], "name": "grafana"}`))
	admin.call("DELETE", "/v1/tenants/other/tokens/"+token.ID, "").ok()
	admin.call("DELETE", "/v1/tenants/other/tokens/"+token.ID, "").refused(404, "not_found")
	me.send("d", numbered(0, 7)).ok()
	usage, _ := admin.shardlog(0, "", "tenant", "usage")
	if lines := strings.Split(usage, "\n"); len(lines) != 5 || !slices.Equal(strings.Fields(lines[2])[:3], []string{"acme", "1", "7"}) {
		t.Errorf("the usage is\n%s", usage)
	}
	myToken := "token=" + decode[struct{ Tokens []client.Token }](admin.call("GET", "/v1/tenants/acme/tokens", "")).Tokens[0].ID
	for range 2 { // Repeats change nothing, and so have no entry.
		me.call("PUT", "/v1/datasets/d", `{"partitions": 2, "retention": "30d", "erase_within": "1h"}`).ok()
		me.remove("n = 31337", "Idempotency-Key", "k").ok()
	}
	me.remove("nosuch = 1").refused(400, "bad_query")
	me.post("/v1/datasets/d/deletes", object{"where": "n = 1", "dry_run": true}).ok()
	me.call("DELETE", "/v1/datasets/d", "").ok()
	admin.call("DELETE", "/v1/tenants/other", "").ok()
	admin.call("PUT", "/v1/cluster/nodes/extra", `{"role": "compactor", "host": "h", "http": "127.0.0.1:1"}`).ok()
	admin.call("DELETE", "/v1/cluster/nodes/extra", "").ok()

	c.Kill()
	c.Up()
	var log client.AuditLog
	harness.Eventually(t, "every shard is read", func() (err error) {
		log, err = c.Admin().Audit(t.Context(), "")
		if err != nil {
			t.Fatal(err)
		}
		if len(log.MissingShards) > 0 {
			return fmt.Errorf("%v are not", log.MissingShards)
		}
		return nil
	})
	var got []string
	for _, e := range log.Entries[earlier:] {
		got = append(got, fmt.Sprint(e.Action, " ", e.Subject, " ", e.Detail))
	}
	want := []string{
		"put_tenant other datasets=7",
		"create_token other id=" + token.ID + ` scopes=[query] name="grafana"`,
		"revoke_token other id=" + token.ID,
		"put_dataset acme dataset=d " + myToken + " partitions=2 autoscale=true retention=720h erase_within=1h",
		"delete_events acme dataset=d " + myToken,
		"drop_dataset acme dataset=d " + myToken,
		"drop_tenant other ",
		"set_node extra status=active role=compactor host=h",
		"set_node extra status=removed role=compactor host=h",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	own, _ := me.shardlog(0, "", "audit", "acme", "--cluster", c.Dir)
	if strings.Count(own, "dataset=d") != 3 || strings.Contains(own, "extra") {
		t.Errorf("the command printed\n%s", own)
	}
	out, _ := me.shardlog(0, "", "audit", "extra", "--cluster", c.Dir)
	if strings.Count(out, "set_node") != 2 || strings.Contains(out, "other") {
		t.Errorf("the command printed\n%s", out)
	}
}
