package backup

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/launch"
	"github.com/lanternwatch/shardlog/internal/node"
	"github.com/lanternwatch/shardlog/test/harness"
)

// agelessKeys hides that the test's keys are a year old by the cluster's clocks.
type agelessKeys struct{}

func (agelessKeys) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Idempotency-Key", "key "+r.Header.Get("Idempotency-Key"))
	return http.DefaultTransport.RoundTrip(r)
}

// K3. The cluster's stamps are a year ahead, as if its clocks had been for longer than a leap is doubted.
func TestARewoundBackupIsTheWayBackFromTheFuture(t *testing.T) {
	t.Parallel()
	c, to := harness.Start(t, "--shards", "2", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--no-restart", "--hurry"), t.TempDir()
	file, err := cluster.Load(filepath.Join(c.Dir, launch.TopologyName))
	must(t, err)
	for _, n := range c.Nodes {
		n.Kill()
	}
	for _, n := range file.Nodes {
		c.Node(n.Name).Wipe()
		must(t, node.Format(file, n))
		c.Node(n.Name).Start("--clock-offset=8760h")
	}
	for _, n := range c.Nodes {
		n.AwaitReady()
	}
	admin, err := client.New(client.Config{URLs: []string{c.URL}, Token: c.AdminToken, HTTPClient: &http.Client{Transport: agelessKeys{}}})
	must(t, err)
	_, err = admin.PutTenant(t.Context(), "acme", nil)
	must(t, err)
	issued, err := admin.CreateToken(t.Context(), "acme", client.ScopeIngest, client.ScopeQuery, client.ScopeManage)
	must(t, err)
	api, ahead := admin.WithToken(issued.Token), time.Now().Add(8760*time.Hour)
	_, err = api.Configure(t.Context(), "d", client.Settings{Retention: "24h"})
	must(t, err)
	_, err = api.Send(t.Context(), "d", client.Batch{Body: fmt.Appendf(nil, `{"time": %d}`, ahead.Unix())})
	must(t, err)
	harness.Eventually(t, "retention is in force", func() error {
		if answer, err := api.Query(t.Context(), client.Query{SQL: "SELECT count(*) FROM d"}); err != nil || len(answer.Expired) == 0 {
			return fmt.Errorf("no expiry yet: %v", err)
		}
		return nil
	})

	succeed(t, "backup", "--cluster", c.Dir, "--to", to, "--rewind")
	c.Kill()
	dir := filepath.Join(t.TempDir(), "restored")
	succeed(t, "restore", "--from", to, "--dir", dir)
	api = harness.StartIn(t, dir, "--hurry").Client(issued.Token)
	_, err = api.Send(t.Context(), "d", client.Batch{Body: []byte("{}")})
	must(t, err)
	answer, err := api.Query(t.Context(), client.Query{SQL: "SELECT count(*) FROM d"})
	must(t, err)
	for _, expiry := range answer.Expired {
		if time.Since(expiry.Before) < 23*time.Hour {
			t.Errorf("events before %v are expired", expiry.Before)
		}
	}
	if fmt.Sprint(answer.Rows) != "[[2]]" {
		t.Errorf("the count is %v", answer.Rows)
	}
}
