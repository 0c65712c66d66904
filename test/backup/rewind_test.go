package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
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

// startAYearAhead returns a cluster whose stamps are, as if its clocks had been for longer than a leap is doubted, and a tenant's client and token.
func startAYearAhead(t *testing.T) (*harness.Cluster, *client.Client, string) {
	c := harness.Start(t, "--shards", "2", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--no-restart", "--hurry")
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
	return c, admin.WithToken(issued.Token), issued.Token
}

func restoreRewound(t *testing.T, c *harness.Cluster) *harness.Cluster {
	to := t.TempDir()
	succeed(t, "backup", "--cluster", c.Dir, "--to", to, "--rewind")
	c.Kill()
	dir := filepath.Join(t.TempDir(), "restored")
	succeed(t, "restore", "--from", to, "--dir", dir)
	return harness.StartIn(t, dir, "--hurry")
}

// K3.
func TestARewoundBackupIsTheWayBackFromTheFuture(t *testing.T) {
	t.Parallel()
	c, api, token := startAYearAhead(t)
	ahead := time.Now().Add(8760 * time.Hour)
	_, err := api.Configure(t.Context(), "d", client.Settings{Retention: "24h"})
	must(t, err)
	_, err = api.Send(t.Context(), "d", client.Batch{Body: fmt.Appendf(nil, `{"time": %d}`, ahead.Unix())})
	must(t, err)
	harness.Eventually(t, "retention is in force", func() error {
		if answer, err := api.Query(t.Context(), client.Query{SQL: "SELECT count(*) FROM d"}); err != nil || len(answer.Expired) == 0 {
			return fmt.Errorf("no expiry yet: %v", err)
		}
		return nil
	})

	api = restoreRewound(t, c).Client(token)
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

// OPR2, OPR3.
func TestARewindTakesTokensAndTheAuditLogBack(t *testing.T) {
	t.Parallel()
	c, api, _ := startAYearAhead(t)
	issued, err := api.WithToken(c.AdminToken).IssueToken(t.Context(), "acme", client.TokenSpec{Scopes: []string{client.ScopeAdmin}, ExpiresIn: "24h"})
	must(t, err)
	api = restoreRewound(t, c).Client(issued.Token)
	me, err := api.Me(t.Context())
	must(t, err)
	if me.Expires.IsZero() || time.Until(me.Expires) > 24*time.Hour {
		t.Errorf("a token of 24h ends at %v", me.Expires)
	}
	audit, err := api.Audit(t.Context(), "")
	must(t, err)
	if len(audit.Entries) == 0 || slices.ContainsFunc(audit.Entries, func(e client.AuditEntry) bool { return time.Until(e.Time) > time.Hour }) {
		t.Errorf("the audit log is %v", audit.Entries)
	}
}

// RUN2.
func TestADeleteReachesLabelsFromBeforeARewind(t *testing.T) {
	t.Parallel()
	c, api, token := startAYearAhead(t)
	_, err := api.Send(t.Context(), "d", client.Batch{Body: []byte(`{"who": "ada", "n": 1}` + "\n" + `{"who": "bob", "n": 0}`)})
	must(t, err)
	_, err = api.PutRule(t.Context(), client.Rule{Name: "r", SQL: "SELECT who FROM d WHERE n > 0", Every: "1s"})
	must(t, err)
	awaitLabels := func(want string) {
		harness.Eventually(t, "the history has the labels "+want, func() error {
			history, err := api.RuleHistory(t.Context(), "r")
			got := ""
			for _, change := range history {
				got += change.Labels["who"]
			}
			if got != want {
				return fmt.Errorf("it has %q: %v", got, err)
			}
			return nil
		})
	}
	awaitLabels("ada")
	c = restoreRewound(t, c)
	succeed(t, "recover", "--cluster", c.Dir, "--end-replays")
	api = c.Client(token)
	_, err = api.Delete(t.Context(), "d", "who = 'ada'", "")
	must(t, err)
	awaitLabels("[erased][erased]")
}

// RUN2.
func TestAnEndAfterARewindResolvesItsIncident(t *testing.T) {
	t.Parallel()
	var keys sync.Map // by action
	pagerDuty := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var event map[string]any
		if json.NewDecoder(r.Body).Decode(&event) == nil {
			keys.LoadOrStore(event["event_action"], event["dedup_key"])
		}
	}))
	defer pagerDuty.Close()
	firstKey := func(action string) (key any) {
		harness.Eventually(t, "PagerDuty gets a "+action, func() error {
			key, _ = keys.Load(action)
			if key == nil {
				return fmt.Errorf("it has no %s", action)
			}
			return nil
		})
		return key
	}
	c, api, token := startAYearAhead(t)
	_, err := api.Send(t.Context(), "d", client.Batch{Body: []byte(`{"who": "ada"}`)})
	must(t, err)
	_, err = api.PutRule(t.Context(), client.Rule{Name: "r", SQL: "SELECT who FROM d", Every: "1h",
		Notify: []client.Target{{Type: "pagerduty", URL: pagerDuty.URL, RoutingKey: strings.Repeat("k", 32)}}})
	must(t, err)
	opened := firstKey("trigger")
	must(t, restoreRewound(t, c).Client(token).DeleteRule(t.Context(), "r"))
	if resolved := firstKey("resolve"); resolved != opened {
		t.Errorf("%v was opened, and %v resolved", opened, resolved)
	}
}
