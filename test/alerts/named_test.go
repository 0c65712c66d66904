package alerts

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// guarded returns a named target that reaches the receiver only with its header.
func (r *receiver) guarded(name, secret string) client.Target {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if got := request.Header.Get("Authorization"); got != secret {
			r.t.Errorf("a call came with the header %q", got)
		}
		r.ServeHTTP(w, request)
	}))
	r.t.Cleanup(server.Close)
	return client.Target{Name: name, Type: "webhook", URL: server.URL, Headers: &map[string]string{"authorization": secret}}
}

func (me tenant) putTarget(target client.Target) client.Target {
	me.t.Helper()
	saved, err := me.PutTarget(me.t.Context(), target)
	me.must(err)
	return saved
}

func namedTargets(t *testing.T, c *harness.Cluster, me tenant) {
	ctx, old, next := t.Context(), newReceiver(t), newReceiver(t)
	wantNoSecret := func(reply any, err error) {
		t.Helper()
		if text, _ := json.Marshal(reply); err != nil || strings.Contains(string(text), "SECRET") {
			t.Fatalf("got %s, %v", text, err)
		}
	}
	rule := client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Notify: []client.Target{{Name: "oncall"}}}
	first := old.guarded("oncall", "Bearer SECRET1")
	wantNoSecret(me.CheckTarget(ctx, first))
	_, err := me.PutRule(ctx, rule)
	wantRefusal(t, err, http.StatusBadRequest, "bad_request", `"oncall", which does not exist`)
	read := me.putTarget(first)
	me.put(rule)
	me.putTarget(read) // which keeps the secret
	me.add("cart", 1)
	old.await("firing service=cart")
	wantRefusal(t, me.DeleteTarget(ctx, "oncall"), http.StatusConflict, "conflict", `["r"]`)

	// A placeholder takes its secret to no other name, address or rule.
	renamed, moved, own := read, read, read
	renamed.Name, moved.URL, own.Name = "other", next.url, ""
	for target, mention := range map[client.Target]string{
		renamed: "whole URL", moved: "whole URL",
		{Name: "x", Type: "webhook", URL: c.URL}:                                  "cannot notify",
		{Name: "x", Type: "webhook", URL: next.url + "/${KEY}"}:                   "variable",
		{Name: "x", Type: "slack", URL: next.url, Headers: first.Headers}:         `has "headers"`,
		{Name: "x", Type: "webhook", URL: "http://a:b@x", Headers: first.Headers}: "both credentials",
	} {
		_, err := me.PutTarget(ctx, target)
		wantRefusal(t, err, http.StatusBadRequest, "bad_request", mention)
	}
	for target, mention := range map[client.Target]string{own: "whole URL", first: `either a "name"`} {
		_, err = me.PutRule(ctx, client.Rule{Name: "r", SQL: positiveSums, Notify: []client.Target{target}})
		wantRefusal(t, err, http.StatusBadRequest, "bad_request", mention)
	}

	next.status.Store(http.StatusBadGateway)
	wantNoSecret(me.PutTarget(ctx, next.guarded("oncall", "Bearer SECRET2")))
	harness.Eventually(t, "the new address is behind", func() error {
		behind := me.awaitState("r", "firing").Undelivered
		if !slices.ContainsFunc(behind, func(b client.Backlog) bool { return b.Name == "oncall" && strings.Contains(b.Error, "502") }) {
			return fmt.Errorf("%+v", behind)
		}
		return nil
	})
	wantNoSecret(me.Rules(ctx))
	wantNoSecret(me.Targets(ctx))
	next.status.Store(http.StatusOK)
	if told := next.await("firing service=cart"); told.Reason != "target_added" {
		t.Errorf("got %+v", told)
	}

	token, err := c.Admin().IssueToken(ctx, me.name, client.TokenSpec{Scopes: []string{"query", "edit"}, Datasets: []string{"other"}})
	me.must(err)
	limited := c.Client(token.Token)
	_, err = limited.PutTarget(ctx, first)
	wantRefusal(t, err, http.StatusForbidden, "forbidden", "limited")
	wantRefusal(t, limited.DeleteTarget(ctx, "oncall"), http.StatusForbidden, "forbidden", "limited")
	for want, by := range []*client.Client{limited, me.Client} {
		if seen, err := by.Target(ctx, "oncall"); err != nil || len(seen.Rules) != want {
			t.Errorf("got %+v, %v, want %d rules", seen, err, want)
		}
	}

	me.must(me.DeleteRule(ctx, "r"))
	me.must(me.DeleteTarget(ctx, "oncall"))
	old.await("firing service=cart, resolved service=cart")
	next.await("firing service=cart, resolved service=cart")
	_, err = me.Target(ctx, "oncall")
	wantRefusal(t, err, http.StatusNotFound, "not_found", "oncall")
}

// namedTargetsThroughKills changes the target of an alert that only keep_firing_for keeps, just after its evaluator and a log node have died.
func namedTargetsThroughKills(t *testing.T, c *harness.Cluster, me tenant) {
	old, next := newReceiver(t), newReceiver(t)
	for _, hook := range []*receiver{old, next} {
		hook.faulted.Store(true)
		hook.logLost.Store(true)
	}
	me.putTarget(old.guarded("oncall", "one"))
	rule := client.Rule{Name: "kept", SQL: positiveSums, Every: "1s", KeepFiringFor: "30d", Notify: []client.Target{{Name: "oncall"}}}
	me.add("k", 1)
	me.put(rule)
	old.await("firing service=k")
	me.add("k", -1)
	harness.Eventually(t, "the alert fires without its row", func() error {
		if alerts := me.awaitState("kept", "firing").Alerts; len(alerts[0].Values) > 0 {
			return fmt.Errorf("%+v", alerts)
		}
		return nil
	})

	first, _ := rankedEvaluators(t, c)
	first.Kill()
	c.Node("log-1").Kill()
	me.putTarget(next.guarded("oncall", "two"))
	next.await("firing service=k")
	c.Kill()
	c.Up()
	me.Client = c.Client(me.token)
	me.awaitState("kept", "firing")
	old.await("firing service=k")

	rule.KeepFiringFor = "1s"
	me.put(rule)
	old.await("firing service=k, resolved service=k")
	next.await("firing service=k, resolved service=k")
}
