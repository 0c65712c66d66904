package alerts

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/standin"
)

// scrape writes one sample, which is later than all before it, and past by any node's clock and a rule's default offset.
// Its labels are pairs of a name and a value.
func (me tenant) scrape(c *harness.Cluster, metric string, v float64, pairs ...string) {
	me.t.Helper()
	time.Sleep(time.Millisecond)
	sample := standin.Sample{Labels: map[string]string{"__name__": metric}, Millis: time.Now().Add(-25 * time.Second).UnixMilli(), Value: v}
	for i := 0; i < len(pairs); i += 2 {
		sample.Labels[pairs[i]] = pairs[i+1]
	}
	harness.Eventually(me.t, "the sample is saved", func() error { return standin.WriteSamples(me.t.Context(), c.URL, me.token, "", sample) })
}

func TestRulesInPromQL(t *testing.T) {
	t.Parallel()
	// The condition of a delete of samples stays for the key window, which --hurry does not shorten.
	c := harness.Start(t, "--shards", "4", "--hurry", "--key-window", "12s", "--query", "1", "--log", "1", "--blob", "1", "--replicas", "1")
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, test := range map[string]func(*testing.T, *harness.Cluster, tenant){
		"file": prometheusRuleFile, "refusals": refusalsOfPromQL, "erasure": erasureOfSeries, "limited": silenceByALimitedToken,
		"hidden": hiddenLabelOfASeries,
	} {
		parts.Run(name, func(t *testing.T) {
			test(t, c, newTenant(t, c, name))
		})
	}
}

const prometheusRules = `
groups:
  - name: disks
    interval: 1s
    rules:
      - {record: "job:used:max", expr: max(used)}
      - alert: Full (>80%)
        expr: used > 0.8
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.disk }} is {{ $value | humanizePercentage }} full"}
      - {alert: Full (>80%), expr: used > 0.95, labels: {severity: page}}
      - {alert: Broken, expr: "used >"}
`

func prometheusRuleFile(t *testing.T, c *harness.Cluster, me tenant) {
	address, _ := startAlertmanager(t, "127.0.0.1:0")
	hook, file := newReceiver(t), filepath.Join(t.TempDir(), "rules.yml")
	me.must(os.WriteFile(file, []byte(prometheusRules), 0o600))
	apply := c.Run(t, me.token, "alert", "apply", file, "--notify", "alertmanager=http://"+address, "--notify", "webhook="+hook.url)
	apply.Exits(1)
	apply.Says(`job:used:max: recording rules are not supported`)
	apply.Says(`Broken: .*parse error`)
	if out := string(apply.Stdout()); out != "Full_80_2ead created\nFull_80_2ead_2 created\n" {
		t.Errorf("it printed %q", out)
	}
	me.awaitState("Full_80_2ead", "ok") // before the dataset exists

	me.scrape(c, "used", 0.9, "disk", "sda")
	const ticket = "alertname=Full (>80%) disk=sda severity=ticket shardlog_rule=Full_80_2ead"
	change := hook.await("firing " + ticket)
	if change.Values["value"] != "0.9" || change.Annotations["summary"] != "sda is 90% full" || len(change.Positions) == 0 {
		t.Errorf("got %+v", change)
	}
	awaitActive(t, address, ticket+" tenant=file")

	me.must(me.PutSilence(t.Context(), client.Silence{Name: "s", Match: map[string]string{"alertname": "Full (>80%)"}, Until: time.Now().Add(time.Hour)}))
	me.scrape(c, "used", 0.99, "disk", "sda")
	if status := me.awaitState("Full_80_2ead_2", "firing"); !status.Alerts[0].Silenced {
		t.Errorf("got %+v", status)
	}
	me.scrape(c, "used", 0.1, "disk", "sda")
	hook.await("firing " + ticket + ", resolved " + ticket)
	awaitActive(t, address)

	me.scrape(c, "used", 0.85, "disk", "sdb")
	me.awaitState("Full_80_2ead", "firing")
	test := c.Run(t, me.token, "alert", "test", "Full_80_2ead", "--over", "2s")
	test.Exits(0)
	if out := string(test.Stdout()); !strings.Contains(out, `disk="sdb"`) || !strings.Contains(out, "value=0.85") {
		t.Errorf("it printed %s", out)
	}
}

func refusalsOfPromQL(t *testing.T, c *harness.Cluster, me tenant) {
	me.scrape(c, "up", 1, "user", "secret", "n", "1")
	me.scrape(c, "up", 1, "user", "secret", "n", "2")
	_, err := me.Configure(t.Context(), "metrics", client.Settings{Retention: "1d"})
	me.must(err)
	for mention, rule := range map[string]client.Rule{
		"longer than the retention":   {PromQL: "rate(up[2d])"},
		"window of 25h":               {PromQL: "rate(up[1h])", QueryOffset: "1d"},
		"needs an instant vector":     {PromQL: "up[1m]"},
		"reads ALERTS":                {PromQL: `count({__name__="ALERTS"}) > 1`},
		"parse error":                 {PromQL: "up{", Paused: true},
		`match group {user="…"} on t`: {PromQL: "up + on (user) up"},
	} {
		rule.Name = "r"
		_, err := me.PutRule(t.Context(), rule)
		wantRefusal(t, err, http.StatusBadRequest, "bad_query", mention)
	}
	if saved, err := me.PutRule(t.Context(), client.Rule{Name: "day", PromQL: "rate(up[1d])", Every: "1d"}); err != nil || saved.PutWarnings != nil {
		t.Errorf("a window as long as the retention and the period: %v, %v", err, saved.PutWarnings)
	}
	me.put(client.Rule{Name: "quoted", PromQL: `sum by (ALERTS) (up{n="ALERTS"})`})
	me.scrape(c, "ALERTS", 1)
	me.put(client.Rule{Name: "sent", PromQL: "ALERTS"})
	me.put(client.Rule{Name: "scalar", PromQL: "1 / 0"})
	if alerts := me.awaitState("scalar", "firing").Alerts; len(alerts) != 1 || len(alerts[0].Labels)+len(alerts[0].Values) != 0 {
		t.Errorf("got %+v", alerts)
	}
}

func erasureOfSeries(t *testing.T, c *harness.Cluster, me tenant) {
	const secret = "grace@example.org"
	me.scrape(c, "debt", 1, "user", secret, "plan", "gold")
	me.scrape(c, "debt", 1, "user", "bob", "plan", "gold")
	const renamed = `sum by (who, plan) (label_replace(debt, "who", "mr-$1", "user", "(.*)")) > 0`
	me.put(client.Rule{Name: "plain", PromQL: "debt > 0", Every: "1s"})
	me.put(client.Rule{Name: "computed", PromQL: renamed, Every: "1s"})
	me.put(client.Rule{Name: "kept", PromQL: "debt > 0", Every: "1s", KeepFiringFor: "30d"})
	histories := func(pattern string) {
		for rule, label := range map[string]string{"plain": "user=", "computed": "who=mr-", "kept": "user="} {
			me.awaitHistory(rule, strings.NewReplacer("SECRET", label+secret, "ERASED", strings.TrimSuffix(label, "mr-")+"[erased]", "BOB", label+"bob").Replace(pattern))
		}
	}
	histories("firing plan=gold BOB, firing plan=gold SECRET")
	_, err := me.Delete(t.Context(), "metrics", `"user" = '`+secret+`'`, "")
	me.must(err)
	histories("firing plan=gold BOB, firing plan=gold ERASED, resolved plan=gold ERASED")
	awaitErased(t, c, secret)
}

// PUB6.
func hiddenLabelOfASeries(t *testing.T, c *harness.Cluster, me tenant) {
	const secret = "hopper.example.org:9100"
	hook := newReceiver(t)
	me.scrape(c, "up", 0, "instance", secret, "job", "shop")
	me.scrape(c, "up", 1, "instance", "other", "job", "shop")
	me.put(client.Rule{
		Name: "r", PromQL: "up == 0", Every: "1s", Notify: []client.Target{hook.target()},
		Labels: map[string]string{"instance": "{{ $labels.job }}"}, Annotations: map[string]string{"summary": "{{ $labels.instance }} is down"},
	})
	if change := hook.await("firing instance=shop job=shop"); change.Annotations["summary"] != secret+" is down" || len(change.Values) != 1 {
		t.Errorf("got %+v", change)
	}
	_, err := me.Delete(t.Context(), "metrics", `instance = '`+secret+`'`, "")
	me.must(err)
	awaitErased(t, c, secret)
}

func TestARuleInPromQLIsUnknownWhileAShardIsMissing(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "8", "--no-restart", "--query", "1", "--blob", "1", "--replicas", "1")
	// Only a tenant whose rule's log is on another node shows anything, and which those are is random.
	var tenants []tenant
	for i := range 24 {
		me := newTenant(t, c, fmt.Sprint("t", i))
		_, err := me.Configure(t.Context(), "metrics", client.Settings{Partitions: 8})
		me.must(err)
		me.scrape(c, "up", 1)
		me.put(client.Rule{Name: "r", PromQL: "up == 0", Every: "1s"})
		tenants = append(tenants, me)
	}
	for _, me := range tenants {
		me.awaitState("r", "ok")
	}
	c.Node("log-3").Kill()

	ctx, partial := t.Context(), make(chan tenant, len(tenants))
	for _, me := range tenants {
		go func() {
			answer, err := me.Query(ctx, client.Query{SQL: "SELECT count(*) FROM metrics", AllowPartial: true})
			if err == nil && answer.Partial {
				if _, err := me.RuleHistory(ctx, "r"); err == nil {
					partial <- me
				}
			}
		}()
	}
	select {
	case me := <-partial:
		me.awaitState("r", "unknown")
		for range len(partial) {
			(<-partial).awaitState("r", "unknown")
		}
		c.Node("log-3").Start()
		me.awaitState("r", "ok")
	case <-time.After(harness.Patience):
		t.Fatal("no tenant had a partial answer")
	}
}

func silenceByALimitedToken(t *testing.T, c *harness.Cluster, me tenant) {
	issue := c.Run(t, c.AdminToken, "token", "create", me.name, "--scopes", "query,edit", "--datasets", "d")
	issue.Exits(0)
	limited := c.Client(strings.TrimSpace(string(issue.Stdout())))
	_, err := limited.PutRule(t.Context(), client.Rule{Name: "Down", PromQL: "up == 0"})
	wantRefusal(t, err, http.StatusNotFound, "not_found", "metrics")
	_, err = limited.PutRule(t.Context(), client.Rule{Name: "Down", SQL: positiveSums})
	me.must(err)
	silence := client.Silence{Name: "s", Match: map[string]string{"alertname": "Down"}, Until: time.Now().Add(time.Hour)}
	me.must(limited.PutSilence(t.Context(), silence))
	me.must(limited.DeleteSilence(t.Context(), "s"))

	me.put(client.Rule{Name: "hidden", PromQL: "up == 0", Labels: map[string]string{"alertname": "Down"}})
	wantRefusal(t, limited.PutSilence(t.Context(), silence), http.StatusForbidden, "forbidden", "alertname")
}
