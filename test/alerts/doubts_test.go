package alerts

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// These rules could mislead in daily use. Each must work, be refused, be unknown or draw a warning.
func TestNoRuleMisleadsInSilence(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--query", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--hurry")
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, test := range map[string]func(*testing.T, tenant, *receiver){
		"types": testValuesOfAnotherType, "retention": testWindowsPastRetention, "templates": testTemplates,
		"apply": func(t *testing.T, me tenant, hook *receiver) { testApplyWarns(t, c, me, hook) },
	} {
		parts.Run(name, func(t *testing.T) {
			test(t, newTenant(t, c, name), newReceiver(t))
		})
	}
}

func (me tenant) wantBadRule(rule client.Rule, code, mention string) {
	me.t.Helper()
	_, err := me.PutRule(me.t.Context(), rule)
	wantRefusal(me.t, err, 400, code, mention)
}

func testValuesOfAnotherType(t *testing.T, me tenant, hook *receiver) {
	me.send(fmt.Sprintf(`{"service": "pay", "success": false, "created": %d}`, time.Now().UnixMilli()))
	me.wantBadRule(client.Rule{Name: "never", SQL: "SELECT count(*) FROM d WHERE created > now() - interval '5 minutes'"}, "bad_query", "created")

	rule := client.Rule{Name: "r", Every: "1s", SQL: "SELECT service FROM d WHERE success = false GROUP BY 1", Notify: []client.Target{hook.target()}}
	me.put(rule)
	hook.await("firing service=pay")
	me.send(`{"service": "pay", "success": "false"}`)
	if status := me.awaitState("r", "unknown"); len(status.Alerts) != 1 || !strings.Contains(status.Error, "success") {
		t.Errorf("got %+v", status)
	}
	hook.awaitLatest("unknown")
	rule.SQL = "SELECT service FROM d WHERE try(success = false) GROUP BY 1"
	me.put(rule)
	me.awaitState("r", "firing")
	hook.await("firing service=pay")
}

// RUL1.
func testWindowsPastRetention(t *testing.T, me tenant, hook *receiver) {
	over := func(name, days string) client.Rule {
		return client.Rule{Name: name, Every: "1s", SQL: "SELECT count(*) AS n FROM d WHERE time > now() - interval '" + days + " days' HAVING count(*) > 500"}
	}
	me.send(fmt.Sprintf(`{"time": %d}`, time.Now().AddDate(0, 0, -20).Unix()))
	month := over("month", "30")
	month.Notify = []client.Target{hook.target()}
	me.put(month)
	_, err := me.Configure(t.Context(), "d", client.Settings{Retention: "336h"})
	me.must(err)
	me.wantBadRule(over("another", "30"), "bad_query", `window of 720h is longer than the retention of "d", which is 336h`)
	me.put(over("fortnight", "14"))
	me.put(client.Rule{Name: "ever", Every: "1s", SQL: "SELECT count(*) AS n FROM d HAVING count(*) > 500"})

	if change := hook.awaitLatest("unknown"); !strings.Contains(change.Error, "have expired") {
		t.Errorf("the webhook got %+v", change)
	}
	me.awaitState("fortnight", "ok")
	me.awaitState("ever", "ok")
}

// RUL2.
func testTemplates(t *testing.T, me tenant, hook *receiver) {
	me.send(`{"service": "pay", "n": 1234567, "http": {"route": "/cart"}}`, `{"service": "idle", "ms": 1}`)
	rule := client.Rule{
		Name: "r", Every: "1s", Notify: []client.Target{hook.target()},
		SQL:         `SELECT service, http.route AS "http.route", avg(ms) AS ms, sum(n) AS n FROM d WHERE service = 'pay' GROUP BY 1, 2`,
		Labels:      map[string]string{"team": "{{ $labels.service | toUpper }}"},
		Annotations: map[string]string{"summary": "{{ $labels.team }} {{ $labels.http.route }}: {{ $values.n | humanize }} of {{ $values.n }} in [{{ $value }}] ms"},
	}
	me.put(rule)
	change := hook.await("firing http.route=/cart service=pay team=PAY")
	if change.Annotations["summary"] != "PAY /cart: 1.235M of 1234567 in [] ms" || len(change.Annotations) != 1 || len(change.Values) != 1 {
		t.Errorf("the webhook got %+v", change)
	}

	rule.Annotations["summary"] = `{{ query "up" }}`
	me.wantBadRule(rule, "bad_request", `the template of the annotation "summary" can't work`)
	rule.Annotations, rule.Labels["team"] = nil, "{{ $labels.service | shout }}"
	me.wantBadRule(rule, "bad_request", `the template of the label "team" can't work`)
	rule.Labels, rule.Notify = nil, []client.Target{{Type: "pagerduty", URL: hook.url, RoutingKey: "${PD_KEY}"}}
	me.wantBadRule(rule, "bad_request", "does not expand")
}

func testApplyWarns(t *testing.T, c *harness.Cluster, me tenant, hook *receiver) {
	path := filepath.Join(t.TempDir(), "rules.yaml")
	me.must(os.WriteFile(path, []byte(`rules: [{name: r, every: 1h, sql: "`+positiveSums+`", notify: [{type: webhook, url: "${HOOK}/x"}]}]`), 0o600))
	apply := func(variable string, wanted ...string) {
		t.Helper()
		command := exec.Command(harness.Binary(t), "alert", "apply", path)
		command.Env = append(os.Environ(), "SHARDLOG_URL="+c.URL, "SHARDLOG_TOKEN="+me.token, "HOOK="+variable)
		out, err := command.CombinedOutput()
		for _, want := range wanted {
			if !strings.Contains(string(out), want) || (err == nil) != (variable != "") {
				t.Errorf("it does not print %q, or ends with %v:\n%s", want, err, out)
			}
		}
	}
	me.add("a", 1)
	apply("", "${HOOK}, which is not set")
	apply(hook.url, "r created", `warning: r: the rule's window on "d" is 30m, and "every" is 1h`)
	hook.await("firing service=a")
	apply(hook.url, "r unchanged")

	me.must(me.PutSilence(t.Context(), client.Silence{Name: "old", Match: map[string]string{"alertname": "r"}, Until: time.Now().Add(time.Hour)}))
	me.must(me.DeleteRule(t.Context(), "r"))
	apply(hook.url, "r created", `warning: r: the silence "old" keeps the rule's alerts from being sent until`)
}
