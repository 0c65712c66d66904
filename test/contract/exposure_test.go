package contract

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/isolate"
	"github.com/lanternwatch/shardlog/test/standin"
)

var oneOfEachRole = []string{"--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--shards", "2"}

func TestWhatOutsidersLearnOfATenant(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, oneOfEachRole...)
	me := newTeam(t, c, "acme")
	me.query("SELECT sum(of_hidden) FROM hidden").ok()
	me.query("SELECT hidden FROM hidden_too").refused(http.StatusNotFound, "not_found")
	me.call("POST", "/hidden/_bulk", "{\"index\": {\"_id\": \"hidden\"}}\n{}\n").ok()
	me.call("GET", "/v1/hidden", "").refused(http.StatusNotFound, "not_found")

	// KN28.
	cpu := func(datasets ...string) float64 {
		return decode[client.Usage](me.as(me.issue([]string{"admin"}, datasets...).Token).call("GET", "/v1/tenants/acme/usage", "")).QueryCPUSeconds
	}
	if all, limited := cpu(), cpu("shown"); all == 0 || limited != 0 {
		t.Errorf("the tenant's queries took %v s, and a limited token is told of %v", all, limited)
	}

	// KN27.
	metrics := me.as("").call("GET", "/metrics", "")
	metrics.ok()
	for line := range strings.Lines(string(metrics.body)) {
		_, labels, _ := strings.Cut(line, "{")
		for _, secret := range []string{"acme", "hidden", me.tokenIDs["hidden"], "tenant=", "dataset="} {
			if strings.Contains(labels, secret) {
				t.Errorf("anyone can read %s", line)
			}
		}
	}
}

func TestACallOnAGroupThatHasSucceededIsNotRefusedForItsRate(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, oneOfEachRole...)
	me := newTeam(t, c, "acme")
	owner := me.as(me.issue([]string{"admin"}).Token)
	me.as(c.AdminToken).call("PUT", "/v1/tenants/acme", `{"definition_changes_per_minute": 1}`).ok()
	for range 3 {
		owner.call("PUT", "/v1/tenants/acme/groups/leads", `{"scopes": ["admin"]}`, "Idempotency-Key", "k").ok()
	}
}

func TestALeaversSessionEnds(t *testing.T) {
	t.Parallel()
	isolate.ExpectFailure(t, "KN23", isolate.Limits{}, func(t *testing.T) {
		provider := standin.NewIdentityProvider(t)
		c := harness.Start(t, append(provider.Flags(), oneOfEachRole...)...)
		me := newTeam(t, c, "acme")
		provider.Expect("ada@example.com", "hidden")
		token, _ := logIn(t, c)
		provider.Expect("ada@example.com")
		time.Sleep(5 * time.Second) // which a revocation may take
		me.as(token).query("SELECT count(*) FROM hidden").refused(http.StatusUnauthorized, "unauthorized")
	})
}

func TestAClientSendsNoTokenToWhoeverTakesAStoppedClustersPort(t *testing.T) {
	t.Parallel()
	isolate.ExpectFailure(t, "NA1", isolate.Limits{}, func(t *testing.T) {
		c := harness.Start(t, oneOfEachRole...)
		admin := c.Admin()
		c.Stop()
		listener, err := net.Listen("tcp", strings.TrimPrefix(c.URL, "http://"))
		if err != nil {
			t.Skip(err)
		}
		other := httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.Header.Get("Authorization"), c.AdminToken) {
				t.Error("it was sent the token")
			}
			_, _ = w.Write([]byte("{}")) // the client may have left
		})}}
		other.Start()
		defer other.Close()
		_, _ = admin.Audit(t.Context(), "") // only what it sends matters
	})
}
