package alerts

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/standin"
)

// onCall is a team that has each kind of target.
type onCall struct {
	tenant
	hook  *receiver
	slack *standin.Slack
	pager *standin.PagerDuty
	rule  client.Rule
}

func newOnCall(t *testing.T, c *harness.Cluster, name string) *onCall {
	me := &onCall{tenant: newTenant(t, c, name), hook: newReceiver(t), slack: standin.NewSlack(t), pager: standin.NewPagerDuty(t)}
	me.rule = client.Rule{
		Name: "r", Every: "1s", Annotations: map[string]string{"summary": "{{ $labels.service }} at {{ $value }}"},
		SQL:    "SELECT service, sum(n) AS total, count(*) AS events FROM d GROUP BY service HAVING sum(n) > 0",
		Notify: []client.Target{me.hook.target(), {Type: "slack", URL: me.slack.URL}, {Type: "pagerduty", URL: me.pager.URL, RoutingKey: standin.RoutingKey}},
	}
	return me
}

// awaitPages waits until PagerDuty has just these open, besides the rule's being unknown.
func (me *onCall) awaitPages(summaries ...string) (open []standin.Event) {
	me.t.Helper()
	harness.Eventually(me.t, fmt.Sprintf("PagerDuty has %q", summaries), func() error {
		open, _ = me.pager.Alerts()
		open = slices.DeleteFunc(open, func(e standin.Event) bool { return strings.HasPrefix(e.Payload.Summary, "r is unknown") })
		if !slices.EqualFunc(open, summaries, func(e standin.Event, summary string) bool { return e.Payload.Summary == summary }) {
			return fmt.Errorf("it has %.500s", fmt.Sprint(open))
		}
		return nil
	})
	return open
}

func (me *onCall) awaitSlack(text string) {
	me.t.Helper()
	harness.Eventually(me.t, "Slack has "+text, func() error {
		if channel := me.slack.Channel(); !strings.Contains(channel, text) {
			return fmt.Errorf("it has %.2000s", channel)
		}
		return nil
	})
}

func (me *onCall) awaitHistory(want string) {
	me.t.Helper()
	harness.Eventually(me.t, "the history is "+want, func() error {
		changes, err := me.RuleHistory(me.t.Context(), "r")
		changes = alertChanges(changes)
		for i, c := range changes {
			if c.Silenced {
				changes[i].State = "(" + c.State + ")"
			}
		}
		if got := summary(changes); got != want {
			return fmt.Errorf("it is %s (%v)", got, err)
		}
		return nil
	})
}

func (me *onCall) silence(name string, length time.Duration, match map[string]string) {
	me.t.Helper()
	me.must(me.PutSilence(me.t.Context(), client.Silence{Name: name, Match: match, Until: time.Now().Add(length)}))
}

func TestPaging(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--replicas", "1", "--log", "1", "--blob", "1", "--public-url", "https://shardlog.example/")
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, test := range map[string]func(*testing.T, *onCall){
		"messages": testMessages, "silences": testSilences, "unknown": testSilencedUnknown, "pauses": testPauses, "refusals": testRefusals,
	} {
		parts.Run(name, func(t *testing.T) {
			test(t, newOnCall(t, c, name))
		})
	}
}

func testMessages(t *testing.T, me *onCall) {
	me.slack.Limit(1)
	me.pager.Limit(1)
	me.put(me.rule)
	me.add("<!channel> & co", 7)
	firing := me.hook.await("firing service=<!channel> & co")
	link := fmt.Sprintf("https://shardlog.example/#view=alerts&rule=r&at=%s&seq=%d", firing.Now.Format(time.RFC3339), firing.Seq)
	if firing.URL != link || firing.Annotations["summary"] != "<!channel> & co at 7" {
		t.Errorf("the webhook got %+v", firing)
	}
	if page := me.awaitPages("<!channel> & co at 7")[0]; len(page.Links) != 1 || page.Links[0].Href != link {
		t.Errorf("PagerDuty got %+v", page)
	}
	me.awaitSlack("*firing* r service=\"&lt;!channel&gt; &amp; co\" total=7 events=1\n&lt;!channel&gt; &amp; co at 7\n")
	me.awaitSlack("<" + strings.ReplaceAll(link, "&", "&amp;") + "|")

	// No reply has the secrets, and what was read can be put back.
	status, err := me.Rule(t.Context(), "r")
	me.must(err)
	if shown, _ := json.Marshal(status); strings.Contains(string(shown), "hush") || strings.Contains(string(shown), standin.RoutingKey) {
		t.Errorf("the rule reads %s", shown)
	}
	status.Rule.Every = "2s"
	me.put(status.Rule)
	status.Rule.Notify[2].URL = me.hook.url
	_, err = me.PutRule(t.Context(), status.Rule)
	wantRefusal(t, err, http.StatusBadRequest, "bad_request", "redacted")

	me.add("<!channel> & co", -7)
	if end := me.hook.await("firing service=<!channel> & co, resolved service=<!channel> & co"); len(end.Values) > 0 || end.Annotations["summary"] != firing.Annotations["summary"] {
		t.Errorf("the webhook got %+v", end)
	}
	me.awaitPages()
	me.awaitSlack("*resolved* r")

	// The stand-ins fail the test if these are too much for them.
	var events []string
	for i := range 25 {
		events = append(events, fmt.Sprintf(`{"service": "%02d%s", "n": 1}`, i, strings.Repeat("é<", 5000)))
	}
	me.send(events...)
	me.awaitSlack("*firing* r service=24")
	me.must(me.DeleteRule(t.Context(), "r"))
	me.awaitSlack("*resolved* r service=24")
	harness.Eventually(t, "PagerDuty has opened and closed them all", func() error {
		if open, opened := me.pager.Alerts(); len(open) > 0 || opened < 26 {
			return fmt.Errorf("%d of %d are open", len(open), opened)
		}
		return nil
	})
}

func testSilences(t *testing.T, me *onCall) {
	me.put(me.rule)
	me.add("told", 1)
	me.hook.await("firing service=told")
	me.silence("all", time.Hour, map[string]string{"alertname": "r", "absent": ""})
	me.silence("held", time.Hour, map[string]string{"service": "held"})
	me.silence("other", time.Hour, map[string]string{"alertname": "another"})
	me.send(`{"service": "brief", "n": 1}`, `{"service": "held", "n": 1}`, `{"service": "lasting", "n": 1}`)
	history := "firing service=told, (firing) service=brief, (firing) service=held, (firing) service=lasting"
	me.awaitHistory(history)
	me.send(`{"service": "brief", "n": -1}`, `{"service": "told", "n": -1}`, `{"service": "lasting", "n": 1}`)
	history += ", (resolved) service=brief, resolved service=told"
	me.awaitHistory(history)

	// The end of a silence does not wait for the rule's period.
	me.rule.Every = "24h"
	me.put(me.rule)
	if alerts := me.awaitState("r", "firing").Alerts; len(alerts) != 2 || !alerts[0].Silenced {
		t.Errorf("the alerts are %+v", alerts)
	}
	me.must(me.DeleteSilence(t.Context(), "all"))
	sent := "firing service=told, resolved service=told, firing service=lasting"
	if released := me.hook.await(sent); released.Reason != "silence_ended" || released.Values["total"] != "2" {
		t.Errorf("the webhook got %+v", released)
	}
	me.awaitPages("lasting at 2")
	me.silence("held", 2*time.Second, map[string]string{"service": "held"})
	me.hook.await(sent + ", firing service=held")
	me.awaitPages("held at 1", "lasting at 2")
	if left, err := me.Silences(t.Context()); err != nil || len(left) != 1 {
		t.Errorf("the silences are %v (%v)", left, err)
	}
	me.must(me.DeleteRule(t.Context(), "r"))
	me.awaitPages()
	me.awaitSlack("*resolved* r service=lasting")
	if channel := me.slack.Channel(); strings.Contains(channel, "brief") {
		t.Errorf("Slack has %s", channel)
	}
}

func testSilencedUnknown(t *testing.T, me *onCall) {
	me.silence("s", time.Hour, map[string]string{"alertname": "r"})
	me.rule.SQL = "SELECT n FROM d WHERE n > 0"
	me.put(me.rule)
	me.send(`{"n": 1}`, `{"n": 2}`) // two rows with the same labels
	harness.Eventually(t, "unknown is recorded", func() error {
		changes, err := me.RuleHistory(t.Context(), "r")
		if len(changes) == 0 || !strings.Contains(changes[len(changes)-1].Error, "same labels") {
			return fmt.Errorf("%v (%v)", changes, err)
		}
		return nil
	})
	if taken := me.hook.taken(); len(taken) > 0 {
		t.Errorf("the webhook got %+v", taken)
	}
	me.must(me.DeleteSilence(t.Context(), "s"))
	if released := me.hook.awaitLatest("unknown"); released.Reason != "silence_ended" {
		t.Errorf("the webhook got %+v", released)
	}
	me.silence("s", time.Hour, map[string]string{"alertname": "r"})
	me.rule.SQL = "SELECT n FROM d WHERE n > 2"
	me.put(me.rule)
	me.hook.awaitLatest("known")
	me.awaitSlack("*known* r")
	harness.Eventually(t, "PagerDuty has opened and closed it", func() error {
		if open, opened := me.pager.Alerts(); len(open) > 0 || opened == 0 {
			return fmt.Errorf("%d of %d are open", len(open), opened)
		}
		return nil
	})
}

func testPauses(t *testing.T, me *onCall) {
	me.put(me.rule)
	me.add("a", 1)
	me.hook.await("firing service=a")
	me.rule.Paused = true
	me.put(me.rule)
	me.send(`{"service": "a", "n": -1}`, `{"service": "b", "n": 1}`)

	// Once another rule has seen two later batches, this one would have too.
	witness := newReceiver(t)
	me.put(client.Rule{Name: "witness", SQL: positiveSums, Every: "1s", Notify: []client.Target{witness.target()}})
	witness.await("firing service=b")
	me.add("c", 1)
	witness.await("firing service=b, firing service=c")
	if status := me.awaitState("r", "paused"); len(status.Alerts) != 1 || status.Alerts[0].Labels["service"] != "a" || status.Error != "" {
		t.Errorf("the rule is %+v", status)
	}
	me.rule.Paused = false
	me.put(me.rule)
	me.hook.await("firing service=a, resolved service=a, firing service=b, firing service=c")

	me.must(me.DropDataset(t.Context(), "d"))
	me.rule.Paused = true
	me.put(me.rule)
	me.awaitState("r", "paused")
}

func testRefusals(t *testing.T, me *onCall) {
	soon, match := time.Now().Add(time.Hour), map[string]string{"a": "b"}
	for mention, silence := range map[string]client.Silence{
		`"match"`: {Name: "s", Until: soon}, `needs "until"`: {Name: "s", Match: match}, "has passed": {Name: "s", Match: match, Until: soon.AddDate(-1, 0, 0)},
		"366 days": {Name: "s", Match: match, Until: soon.AddDate(500, 0, 0)}, "name": {Name: "-", Match: match, Until: soon},
		"bytes": {Name: "s", Match: match, Until: soon, Comment: strings.Repeat("x", 5000)},
	} {
		wantRefusal(t, me.PutSilence(t.Context(), silence), http.StatusBadRequest, "bad_request", mention)
	}
	wantRefusal(t, me.DeleteSilence(t.Context(), "s"), http.StatusNotFound, "not_found", "no silence")
	for mention, target := range map[string]client.Target{
		"needs a": {Type: "pagerduty", URL: me.pager.URL}, "only a": {Type: "slack", URL: me.slack.URL, RoutingKey: "k"}, `"url"`: {Type: "slack"},
	} {
		_, err := me.CheckRule(t.Context(), client.Rule{Name: "r", SQL: positiveSums, Notify: []client.Target{target}})
		wantRefusal(t, err, http.StatusBadRequest, "bad_request", mention)
	}
	_, err := me.CheckRule(t.Context(), client.Rule{Name: "r", SQL: "SELECT 1 FROM nosuch", Paused: true})
	me.must(err) // TEA16: its query is not run
	_, err = me.CheckRule(t.Context(), client.Rule{Name: "r", SQL: "SELEC", Paused: true})
	wantRefusal(t, err, http.StatusBadRequest, "bad_query", "SELEC")
	checked, err := me.CheckRule(t.Context(), me.rule)
	if rules, listErr := me.Rules(t.Context()); err != nil || listErr != nil || checked.For != "0s" || len(rules) > 0 {
		t.Errorf("a dry run gave %+v (%v), and left %v (%v)", checked, err, rules, listErr)
	}
}

func TestPagesAndSilencesOutlastTheirNodes(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--no-restart")
	me := newOnCall(t, c, "acme")
	me.put(me.rule)
	me.silence("s", time.Hour, map[string]string{"service": "held"})
	me.send(`{"service": "held", "n": 1}`, `{"service": "told", "n": 1}`)
	me.awaitPages("told at 1")

	c.Kill()
	c.Up()
	me.Client = c.Client(me.token)
	first, second := rankedEvaluators(t, c)
	awaitSoleEvaluator(t, first, second)
	// The first evaluator is paused with a page in hand, which the second delivers and ends.
	me.pager.Limit(1 << 30)
	me.add("late", 1)
	me.hook.await("firing service=told, firing service=late")
	first.Pause()
	me.pager.Limit(0)
	me.must(me.DeleteSilence(t.Context(), "s"))
	me.awaitPages("held at 1", "late at 1", "told at 1")
	me.send(`{"service": "held", "n": -1}`, `{"service": "late", "n": -1}`, `{"service": "told", "n": -1}`)
	me.awaitPages()
	first.Resume()
	awaitSoleEvaluator(t, first, second)
	me.add("last", 1)
	me.awaitPages("last at 1")
	me.hook.await("firing service=told, firing service=late, firing service=held, resolved service=held, resolved service=late, resolved service=told, firing service=last")
}

// U1.
func TestATargetThatIsAddedWhileAnAlertFiresGetsIt(t *testing.T) {
	t.Parallel()
	me := newOnCall(t, harness.Start(t, "--shards", "2", "--query", "1", "--replicas", "1", "--log", "1", "--blob", "1"), "acme")
	all := me.rule.Notify
	me.rule.Notify = all[:1]
	me.add("a", 1)
	me.put(me.rule)
	me.hook.await("firing service=a")

	late := newReceiver(t)
	me.rule.Notify = append(all, late.target())
	me.put(me.rule)
	me.awaitPages("a at 1")
	me.awaitSlack("a at 1")
	if change := late.await("firing service=a"); change.Reason != "target_added" || len(change.Positions) == 0 {
		t.Errorf("the new webhook got %+v", change)
	}
	me.add("a", -1)
	me.awaitPages()
	me.hook.await("firing service=a, resolved service=a")
	late.await("firing service=a, resolved service=a")
}
