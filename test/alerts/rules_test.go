package alerts

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestHealthyCluster(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "8")
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, test := range map[string]func(*testing.T, *harness.Cluster, tenant){
		"life": lifeOfARule, "labels": labelsAndValues, "hold": holdsFor, "unusable": unusableAnswers, "refusals": refusals,
		"receivers": badReceivers, "dashboards": dashboards, "commands": commands, "alertmanager": realAlertmanager, "dropped": droppedTenant,
		"join": ruleOverTwoDatasets, "backlog": fullBacklog, "secrets": secretsOfTargets, "limit": changedLimit,
	} {
		parts.Run(name, func(t *testing.T) {
			test(t, c, newTenant(t, c, name))
		})
	}
}

func lifeOfARule(t *testing.T, _ *harness.Cluster, me tenant) {
	hook := newReceiver(t)
	rule := client.Rule{Name: "errors", SQL: positiveSums, Every: "1s", Notify: []client.Target{hook.target()}}
	me.put(rule)
	status := me.awaitState("errors", "ok")
	if status.For != "0s" || status.UnknownFields != "error" || len(status.Positions) != 1 || status.EvaluatedAt.IsZero() {
		t.Errorf("got %+v", status)
	}

	receipt := me.add("cart", 3)
	fired := hook.await("firing service=cart")
	if fired.Tenant != "life" || fired.Rule != "errors" || fired.Values["n"] != "3" || fired.Positions[receipt.Shard] < receipt.Position {
		t.Errorf("got %+v for the receipt %+v", fired, receipt)
	}
	me.add("cart", 4)
	me.put(rule)
	harness.Eventually(t, "GET has the latest value", func() error {
		if status := me.awaitState("errors", "firing"); status.Alerts[0].Values["n"] != "7" || !status.EvaluatedAt.After(fired.Now) {
			return fmt.Errorf("%+v", status)
		}
		return nil
	})
	_, err := me.Delete(t.Context(), "d", "service = 'cart'", "")
	me.must(err)
	hook.await("firing service=cart, resolved service=cart")
	me.add("pay", 1)
	hook.await("firing service=cart, resolved service=cart, firing service=pay")

	// A new definition keeps the alert.
	rule.Every, rule.SQL = "2s", positiveSums+" ORDER BY 1"
	me.put(rule)
	me.awaitState("errors", "firing")
	history, err := me.RuleHistory(t.Context(), "errors")
	if err != nil || !reflect.DeepEqual(alertChanges(history), alertChanges(hook.taken())) {
		t.Errorf("the history is %+v, %v; the webhook got %+v", history, err, hook.taken())
	}

	me.must(me.DeleteRule(t.Context(), "errors"))
	last := hook.await("firing service=cart, resolved service=cart, firing service=pay, resolved service=pay")
	if last.Reason != "deleted" || last.Positions != nil {
		t.Errorf("got %+v", last)
	}
	_, err = me.Rule(t.Context(), "errors")
	wantRefusal(t, err, 404, "not_found", "errors")
	wantRefusal(t, me.DeleteRule(t.Context(), "errors"), 404, "not_found", "errors")

	// Its namesake has a history of its own, and the receiver checks that seq goes on rising.
	me.put(rule)
	hook.await("firing service=cart, resolved service=cart, firing service=pay, resolved service=pay, firing service=pay")
	history, err = me.RuleHistory(t.Context(), "errors")
	if err != nil || summary(alertChanges(history)) != "firing service=pay" {
		t.Errorf("the history is %+v, %v", history, err)
	}
}

func labelsAndValues(t *testing.T, _ *harness.Cluster, me tenant) {
	hook := newReceiver(t)
	me.send(`{"status": 503, "n": 1.5, "team": "x"}`)
	me.put(client.Rule{Name: "typed", Every: "1s", Labels: map[string]string{"team": "ops"}, Notify: []client.Target{hook.target()},
		SQL: "SELECT status, service, team, count(*) > 0 AS seen, sum(n), 5 AS bound, max(time) FROM d WHERE status = 503 GROUP BY 1, 2, 3"})
	fired := hook.await("firing seen=true status=503 team=ops")
	if want := (map[string]json.Number{"sum": "1.5", "bound": "5"}); !reflect.DeepEqual(fired.Values, want) {
		t.Errorf("the values are %v", fired.Values)
	}
}

func ruleOverTwoDatasets(t *testing.T, _ *harness.Cluster, me tenant) {
	hook := newReceiver(t)
	limit, err := me.Send(t.Context(), "limits", client.Batch{Body: []byte(`{"status": 503, "most": 1}`)})
	me.must(err)
	me.put(client.Rule{Name: "over", Every: "1s", Notify: []client.Target{hook.target()},
		SQL: "WITH seen AS (SELECT status, count(*) AS n FROM d GROUP BY 1) SELECT s.status, n, most FROM seen s JOIN limits l ON s.status = l.status WHERE n > most"})
	events := me.send(`{"status": 503}`, `{"status": 503}`)
	fired := hook.await("firing status=503")
	if len(fired.Values) != 2 || fired.Positions[limit.Shard] < limit.Position || fired.Positions[events.Shard] < events.Position {
		t.Errorf("got %+v", fired)
	}
}

func holdsFor(t *testing.T, _ *harness.Cluster, me tenant) {
	hook := newReceiver(t)
	me.add("cart", 1)
	// The alert must not wait for the next period.
	put := time.Now()
	me.put(client.Rule{Name: "short", SQL: positiveSums, Every: "1h", For: "3s", Notify: []client.Target{hook.target()}})
	me.put(client.Rule{Name: "long", SQL: positiveSums, Every: "1s", For: "1d", Notify: []client.Target{hook.target()}})
	if status := me.awaitState("long", "pending"); status.For != "24h" || status.Alerts[0].State != "pending" {
		t.Errorf("got %+v", status)
	}
	if fired := hook.await("firing service=cart"); fired.Rule != "short" || fired.Now.Before(put.Add(3*time.Second)) {
		t.Errorf("got %+v", fired)
	}
	me.add("cart", -1)
	me.awaitState("long", "ok")
	if history, err := me.RuleHistory(t.Context(), "long"); err != nil || len(alertChanges(history)) > 0 {
		t.Errorf("an alert that was only pending has the history %+v, %v", history, err)
	}
}

func changedLimit(t *testing.T, c *harness.Cluster, me tenant) {
	me.send(`{"service": "a", "n": 1}`, `{"service": "b", "n": 1}`, `{"service": "c", "n": 1}`)
	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "1s"})
	me.awaitState("r", "firing")
	_, err := c.Admin().PutTenant(t.Context(), me.name, client.Limits{"alerts_per_rule": 2})
	me.must(err)
	harness.Eventually(t, "the rule goes by the lowered limit", func() error {
		if status := me.awaitState("r", "unknown"); !strings.Contains(status.Error, "alerts_per_rule") {
			return errors.New(status.Error)
		}
		return nil
	})
	_, err = c.Admin().PutTenant(t.Context(), me.name, client.Limits{"alerts_per_rule": 3})
	me.must(err)
	if status := me.awaitState("r", "firing"); len(status.Alerts) != 3 {
		t.Errorf("under the raised limit, got %+v", status)
	}
}

func unusableAnswers(t *testing.T, c *harness.Cluster, me tenant) {
	// A change takes a moment to reach every node, so this tenant has its limit from the start.
	_, err := c.Admin().PutTenant(t.Context(), "two_alerts", client.Limits{"alerts_per_rule": 2})
	me.must(err)
	me = newTenant(t, c, "two_alerts")
	startFiring := func(rule string) *receiver {
		hook := newReceiver(t)
		me.add("a", 1)
		me.put(client.Rule{Name: rule, SQL: "SELECT service, n FROM d WHERE n > 0", Every: "1s", Notify: []client.Target{hook.target()}})
		hook.await("firing service=a")
		return hook
	}
	hook := startFiring("rows")
	for mention, events := range map[string][]string{
		"same labels":     {`{"service": "a", "n": 2}`},
		"alerts_per_rule": {`{"service": "b", "n": 2}`, `{"service": "c", "n": 2}`},
	} {
		// A busy machine can make the rule unknown first, for want of any answer. Such a try is made again.
		harness.Eventually(t, "the rule is unknown because of "+mention, func() error {
			me.send(events...)
			harness.Eventually(t, "GET says why", func() error {
				status := me.awaitState("rows", "unknown")
				if !strings.Contains(status.Error, mention) {
					return errors.New(status.Error)
				}
				if len(status.Alerts) != 1 || status.Alerts[0].State != "firing" {
					t.Errorf("got %+v", status)
				}
				return nil
			})
			reason := hook.awaitLatest("unknown").Error
			_, err = me.Delete(t.Context(), "d", "n = 2", "")
			me.must(err)
			hook.awaitLatest("known")
			if strings.HasPrefix(reason, "no whole answer") {
				return errors.New(reason)
			}
			if !strings.Contains(reason, mention) {
				t.Errorf("the webhook got %q", reason)
			}
			return nil
		})
	}
	hook.await("firing service=a")
	// A dataset that has gone is not an empty one.
	rule := "rows"
	harness.Eventually(t, "the webhook hears that the dataset has gone", func() error {
		me.must(me.DropDataset(t.Context(), "d"))
		reason := hook.awaitLatest("unknown").Error
		harness.Eventually(t, "GET says that the dataset has gone", func() error {
			status := me.awaitState(rule, "unknown")
			if !strings.Contains(status.Error, "dataset") {
				return errors.New(status.Error)
			}
			return nil
		})
		hook.await("firing service=a")
		if strings.Contains(reason, "dataset") {
			return nil
		}
		if !strings.HasPrefix(reason, "no whole answer") {
			t.Fatalf("the webhook got %q", reason)
		}
		// A busy machine made the rule unknown first, and only the first reason is sent. A new rule starts afresh.
		rule += "-again"
		hook = startFiring(rule)
		return errors.New(reason)
	})
}

func refusals(t *testing.T, c *harness.Cluster, me tenant) {
	refuse := func(rule client.Rule, status int, code, mention string) {
		t.Helper()
		_, err := me.PutRule(t.Context(), rule)
		wantRefusal(t, err, status, code, mention)
	}
	refuse(client.Rule{Name: "r", SQL: "SELEC"}, 400, "bad_query", "")
	refuse(client.Rule{Name: "r", SQL: "SELECT 1 FROM nosuch"}, 404, "not_found", "nosuch")
	refuse(client.Rule{Name: "r", SQL: "SELECT 1 FROM d WHERE statsu = 500"}, 400, "bad_query", "status")
	refuse(client.Rule{Name: "r", SQL: positiveSums, Every: "500ms"}, 400, "bad_request", "every")
	refuse(client.Rule{Name: "r r", SQL: positiveSums}, 400, "bad_request", "name")
	refuse(client.Rule{Name: "r", SQL: positiveSums + strings.Repeat(" ", 40<<10)}, 422, "quota_exceeded", "alert_rule_bytes")
	query := c.Node("query-1")
	for _, url := range []string{"http://169.254.169.254/", "file:///etc/passwd", c.URL, query.HTTP, "http://" + query.Postgres, c.Node("log-1").HTTP} {
		refuse(client.Rule{Name: "r", SQL: positiveSums, Notify: []client.Target{{Type: "webhook", URL: url}}}, 400, "bad_request", "")
	}
	if rules, err := me.Rules(t.Context()); err != nil || len(rules) != 0 {
		t.Errorf("refused rules left %+v, %v", rules, err)
	}

	me.put(client.Rule{Name: "r", SQL: "SELECT 1 FROM d WHERE statsu = 500", UnknownFields: "null"})
	if status := me.awaitState("r", "ok"); len(status.Warnings) != 1 {
		t.Errorf("got %+v", status)
	}
	_, err := c.Client(c.Tenant("stranger")).Rule(t.Context(), "r")
	wantRefusal(t, err, 404, "not_found", "")

	_, err = c.Admin().PutTenant(t.Context(), me.name, client.Limits{"alert_rules": 1, "alert_evaluations_per_minute": 30})
	me.must(err)
	refuse(client.Rule{Name: "second", SQL: positiveSums}, 422, "quota_exceeded", "alert_rules")
	refuse(client.Rule{Name: "r", SQL: positiveSums, Every: "1s"}, 422, "quota_exceeded", "alert_evaluations_per_minute")
	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "2s"})
}

func badReceivers(t *testing.T, _ *harness.Cluster, me tenant) {
	good, failing, elsewhere := newReceiver(t), newReceiver(t), newReceiver(t)
	failing.status.Store(http.StatusInternalServerError)
	hanging := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	redirecting := httptest.NewServer(http.RedirectHandler(elsewhere.url, http.StatusTemporaryRedirect))
	t.Cleanup(func() { hanging.Listener.Close(); hanging.CloseClientConnections(); redirecting.Close() })

	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Notify: []client.Target{
		{Type: "webhook", URL: hanging.URL}, {Type: "webhook", URL: redirecting.URL}, failing.target(), good.target(),
	}})
	me.add("a", 1)
	good.await("firing service=a")
	me.add("b", 1)
	good.await("firing service=a, firing service=b")
	harness.Eventually(t, "GET shows the failures", func() error {
		status := me.awaitState("r", "firing")
		if len(status.Undelivered) != 3 || !strings.Contains(status.Undelivered[2].Error, "500") || failing.tries.Load() < 2 {
			return fmt.Errorf("%+v", status.Undelivered)
		}
		return nil
	})
	me.must(me.DeleteRule(t.Context(), "r"))
	const all = "firing service=a, firing service=b, resolved service=a, resolved service=b"
	good.await(all)
	failing.status.Store(http.StatusOK)
	failing.await(all)
	if elsewhere.tries.Load() > 0 {
		t.Error("a redirect was followed")
	}
}

func droppedTenant(t *testing.T, c *harness.Cluster, me tenant) {
	hook := newReceiver(t)
	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Notify: []client.Target{hook.target()}})
	me.add("a", 1)
	hook.await("firing service=a")
	me.must(me.PutDashboard(t.Context(), "main", json.RawMessage(`{}`)))
	me.must(c.Admin().DropTenant(t.Context(), me.name))
	hook.await("firing service=a, resolved service=a")
	namesake := newTenant(t, c, me.name)
	rules, rulesErr := namesake.Rules(t.Context())
	boards, boardsErr := namesake.Dashboards(t.Context())
	if err := errors.Join(rulesErr, boardsErr); err != nil || len(rules)+len(boards) > 0 {
		t.Errorf("a new tenant sees %v and %v of its namesake (%v)", rules, boards, err)
	}
}

func dashboards(t *testing.T, c *harness.Cluster, me tenant) {
	const document = `{"title":"<b>","panels":[{"sql":"SELECT 1"}],"n":12345678901234567890}`
	me.must(me.PutDashboard(t.Context(), "main", json.RawMessage(`{"old": true}`)))
	me.must(me.PutDashboard(t.Context(), "main", json.RawMessage(document)))
	got, err := me.Dashboard(t.Context(), "main")
	if err != nil || strings.NewReplacer(`\u003c`, "<", `\u003e`, ">").Replace(string(got)) != document {
		t.Errorf("got %s, %v", got, err)
	}
	wantRefusal(t, me.PutDashboard(t.Context(), "list", json.RawMessage(`[]`)), 400, "bad_request", "object")
	large := json.RawMessage(`{"x": "` + strings.Repeat("x", 200<<10) + `"}`)
	wantRefusal(t, me.PutDashboard(t.Context(), "large", large), 422, "quota_exceeded", "dashboard_bytes")
	_, err = c.Admin().PutTenant(t.Context(), me.name, client.Limits{"dashboards": 1})
	me.must(err)
	wantRefusal(t, me.PutDashboard(t.Context(), "second", json.RawMessage(`{}`)), 422, "quota_exceeded", "dashboards")
	if listed, err := me.Dashboards(t.Context()); err != nil || len(listed) != 1 || listed[0].Name != "main" {
		t.Errorf("got %+v, %v", listed, err)
	}
	me.must(me.DeleteDashboard(t.Context(), "main"))
	_, err = me.Dashboard(t.Context(), "main")
	wantRefusal(t, err, 404, "not_found", "main")
}

func commands(t *testing.T, c *harness.Cluster, me tenant) {
	run := func(succeeds bool, args []string, wanted ...string) {
		t.Helper()
		command := exec.Command(harness.Binary(t), append([]string{"alert"}, args...)...)
		command.Env = append(os.Environ(), "SHARDLOG_URL="+c.URL, "SHARDLOG_TOKEN="+me.token)
		out, err := command.CombinedOutput()
		if (err == nil) != succeeds {
			t.Errorf("%v: %v\n%s", args, err, out)
		}
		for _, want := range wanted {
			if !strings.Contains(string(out), want) {
				t.Errorf("%v does not print %q:\n%s", args, want, out)
			}
		}
	}
	file := func(text string) string {
		path := filepath.Join(t.TempDir(), "rules.yaml")
		me.must(os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	rules := file("rules:\n  - name: errors\n    every: 10m\n    labels: {tier: 1}\n    sql: >\n      " + positiveSums + "\n")
	me.send(fmt.Sprintf(`{"service": "past", "n": 5, "time": %d}`, time.Now().Add(-3*time.Hour).Unix()))
	me.add("present", 1)
	me.put(client.Rule{Name: "stray", SQL: positiveSums})

	// The old event fires and resolves. The new one would fire all day, if later events were not left out.
	run(true, []string{"test", rules}, "3 changes in 145 evaluations", `firing    {service="past", tier="1"}`, `resolved  {service="past", tier="1"}`, "{n=5}")
	// TEA3. An interval is no label.
	run(true, []string{"test", "--over", "10m", file(`rules: [{name: quiet, for: 3s, sql: "SELECT service, now() - max(time) AS quiet FROM d WHERE service = 'past' GROUP BY 1"}]`)},
		"1 changes", `{service="past"}`)
	run(true, []string{"apply", rules}, "errors created")
	run(true, []string{"apply", "--prune", rules}, "errors unchanged", "stray deleted")
	me.awaitState("errors", "firing")
	run(true, []string{"list"}, "errors", "firing", `service="present"`)
	run(true, []string{"history", "errors"}, "firing")
	run(true, []string{"test", "errors", "--over", "1h"}, "1 changes in 7 evaluations")
	run(false, []string{"apply", file("rules: [{name: a, sql: SELECT 1, evry: 1s}]")}, "evry")
	run(false, []string{"apply", "--prune", file("rules: [{name: a, sql: SELEC}]")}, "a: bad_query")
	run(true, []string{"delete", "errors"})

	// ALR8.
	both := file("rules: [{name: both, sql: SELECT DISTINCT service FROM d}]")
	for _, limit := range []string{"alert_state_bytes", "alerts_per_rule"} {
		limits := client.Limits{"alert_state_bytes": 0}
		limits[limit] = 1
		_, err := c.Admin().PutTenant(t.Context(), me.name, limits)
		me.must(err)
		for _, n := range c.Role("query") {
			api, err := client.New(client.Config{URLs: []string{n.HTTP}, Token: me.token})
			me.must(err)
			harness.Eventually(t, n.Name+" knows the limit", func() error {
				if token, err := api.Me(t.Context()); token.Limits[limit] != 1 {
					return fmt.Errorf("%+v, %v", token, err)
				}
				return nil
			})
		}
		run(true, []string{"test", "--over", "1m", both}, "unknown", limit)
	}
}
