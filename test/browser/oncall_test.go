package browser

import (
	"errors"
	"fmt"
	"html"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/standin"
)

func TestFromAPageToItsTraceAndASilence(t *testing.T) {
	t.Parallel()
	// The cluster's port is not known before it starts, so the test puts it in the link.
	const publicURL = "https://shardlog.example"
	provider, slack, ctx := standin.NewIdentityProvider(t), standin.NewSlack(t), t.Context()
	c := harness.Start(t, append(provider.Flags(), "--public-url", publicURL, "--shards", "4", "--replicas", "1", "--log", "1", "--blob", "1")...)
	token := c.Tenant("shop")
	api := c.Client(token)
	awaitSlack := func(text string) {
		t.Helper()
		harness.Eventually(t, "Slack has "+text, func() error {
			if !strings.Contains(slack.Channel(), text) {
				return errors.New(slack.Channel())
			}
			return nil
		})
	}
	startBrowser(t).run("on-call", func(p tab) {
		c.Tenant("other")
		p.must(c.Admin().PutGroup(ctx, "shop", client.Group{Name: "on-call", Scopes: []string{"query", "edit", "admin"}}))
		p.must(c.Admin().PutGroup(ctx, "other", client.Group{Name: "on-call", Scopes: []string{"query"}}))
		began := time.Now().Add(-time.Minute)
		at := func(ms int) string {
			return began.Add(time.Duration(ms) * time.Millisecond).UTC().Format(time.RFC3339Nano)
		}
		send(p, c, token, "traces",
			fmt.Sprintf(`{"time": %q, "trace_id": "t", "span_id": "a", "name": "POST /pay", "service.name": "web", "duration_ms": 90, "status_code": "ok"}`, at(0)),
			fmt.Sprintf(`{"time": %q, "trace_id": "t", "span_id": "b", "parent_span_id": "a", "name": "charge", "service.name": "payments", "duration_ms": 50, "status_code": "error", `+
				`"events": [{"time": %[1]q, "name": "exception", "attributes": {"exception.type": "PoolError", "exception.message": "<b>none left</b>", "exception.stacktrace": "at take\nat charge"}}]}`, at(10)))
		send(p, c, token, "logs",
			fmt.Sprintf(`{"time": %q, "trace_id": "t", "span_id": "a", "service.name": "web", "body": "paying"}`, at(5)),
			fmt.Sprintf(`{"time": %q, "trace_id": "t", "span_id": "a", "service.name": "web", "body": "retrying"}`, at(20)),
			fmt.Sprintf(`{"time": %q, "trace_id": "t", "span_id": "b", "service.name": "payments", "body": "bank is down", "severity": "ERROR"}`, at(30)),
			fmt.Sprintf(`{"time": %q, "trace_id": "another", "span_id": "b", "body": "unrelated"}`, at(30)))
		_, err := api.PutRule(ctx, client.Rule{
			Name: "errors", Every: "1s", Notify: []client.Target{{Type: "slack", URL: slack.URL}}, Annotations: map[string]string{"summary": "{{ $labels.service }} has {{ $value }} errors"},
			SQL: `SELECT "service.name" AS service, count(*) AS n FROM traces WHERE status_code = 'error' AND time > now() - interval '1 hour' GROUP BY 1`,
		})
		p.must(err)
		awaitSlack("payments has 1 errors")
		link := regexp.MustCompile(`payments has 1 errors\n.*<` + publicURL + `(.*)\|`).FindStringSubmatch(slack.Channel())[1]

		provider.Expect("ada@example.com", "on-call")
		p.open(c.URL + "/?code=forged&state=forged")
		p.see("#sign-in [role=alert]", "did not begin")
		p.follow(html.UnescapeString(strings.TrimPrefix(link, "/#")))
		p.leaveBy("button", "single sign-on")
		p.click(".role", "shop")
		p.see("#me", "ada@example.com · shop")
		p.see("#linked", "service payments")
		p.photograph("linked")

		p.click("#linked a", "Investigate")
		p.click(".event", "charge")
		p.click("a", "Show the trace")
		p.seeOnly("#trace .summary b", "2 spans and 3 log records")
		p.await(`all('.span > .clip').map(e => e.style.paddingLeft + ' ' + e.textContent.trim()).join('|')`,
			"0px web POST /pay|16px web paying|16px payments charge error|32px payments bank is down ERROR|16px web retrying")
		p.seeOnly("#trace .exception", "PoolError: <b>none left</b>")
		p.click(".span", "charge")
		p.see("#trace .span-event", "at take\nat charge")
		p.photograph("trace-with-logs")

		p.follow(html.UnescapeString(strings.TrimPrefix(link, "/#")))
		p.click("#linked button", "Silence")
		p.enter("comment", "the bank knows")
		p.click("dialog button.primary", "Silence")
		p.see("#silences", "the bank knows")
		for _, state := range []string{"resolved", "firing, silenced"} {
			if state == "resolved" {
				_, err = api.Delete(ctx, "traces", "status_code = 'error'", "")
				p.must(err)
			} else {
				send(p, c, token, "traces", `{"service.name": "payments", "status_code": "error"}`, `{"service.name": "payments", "status_code": "error"}`)
			}
			p.see("#history", state)
		}
		awaitSlack("*resolved* errors")

		// An edit keeps a pause.
		p.click("#rule button", "Pause")
		p.see("#rule", "paused")
		p.click("#rule button", "Edit")
		p.enter("every", "2s")
		p.click("dialog button.primary", "Save")
		p.see("#rule", "pausedevery 2s")
		p.click("#rule button", "Resume")
		p.see("#rule", "firing")
		if channel := slack.Channel(); strings.Contains(channel, "has 2 errors") {
			t.Errorf("Slack has %s", channel)
		}
		p.click("#silences button", "End")
		awaitSlack("payments has 2 errors")

		p.click("nav a", "Team")
		p.await(`/delete_silence.*person="ada@example.com"/.test(text('#audit'))`, "true")
		p.click("button", "Add a token")
		p.enter("name", "grafana")
		p.enter("datasets", "logs")
		p.click("dialog label", "query")
		p.click("dialog button.primary", "Add")
		p.see("#tokens", "grafanaquery on logs")
		p.photograph("team")
		if names, err := c.Client(p.eval(`text('#secret')`)).Datasets(ctx); fmt.Sprint(names) != "[logs]" {
			t.Errorf("the new token has %v (%v)", names, err)
		}
		session := c.Client(p.eval(`localStorage.getItem('tenant-token')`))
		p.click("button", "Sign out")
		harness.Eventually(t, "the session has ended", func() error {
			_, err := session.Me(ctx)
			if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "unauthorized" {
				return fmt.Errorf("got %v", err)
			}
			return nil
		})
	})
}

func testSeveralMeasures(s shop) {
	s.enter("by", "level")
	s.enter("by-2", "status")
	s.seeOnly("#chart .legend .clip", "error|500|error|503|info|200|info|404|warn|429")
	s.seeCount(63)
	s.click("button", "+ measure")
	s.enter("measure-2", "p99")
	s.enter("percentile-2", "80.5")
	s.see("#chart .summary", "p80.5 of duration_ms")
	s.click("button", "+ measure")
	s.enter("measure-3", "ratio")
	s.see("#chart [role=alert]", "needs a condition")
	s.enter("condition-3", "duration_ms > 800 -- slow")
	s.see("#chart .summary", "Share with duration_ms > 800")
	s.photograph("measures")

	s.click("button", "Add to dashboard")
	s.enter("dashboard", "d")
	s.enter("kind", "top")
	s.click("dialog button.primary", "Save")
	s.seeOnly(".top-values .muted", "32|50|0|16|10|0|8|30|0|5|900|0.2|2|20|0")
	s.click(".panel h2 a", "Events, p80.5")
	s.enter("percentile-2", "79.9")
	s.see("#chart .summary", "p79.9")
	s.click("button", "Open as SQL")
	s.see("#below tbody", `error"503"57000.2`)

	s.follow("view=new-alert&dataset=requests&measure=ratio&of=duration_ms>800&by=level&then_by=status")
	s.enter("window", "1h")
	s.enter("threshold", "0.1")
	s.enter("name", "slow")
	s.click("button", "Create")
	s.seeOnly("#alerts .pair", "level error|status \"503\"|value 0.2")

	s.putRule(client.Rule{Name: "tail", SQL: "SELECT percentile_disc(0.999) WITHIN GROUP (ORDER BY duration_ms) AS ms FROM requests"})
	s.follow("view=alerts&rule=tail")
	s.see("#recent h2", "p99.9 of duration_ms")
}

func testDefinitions(s shop) {
	derived := map[string]string{"pace": "CASE WHEN duration_ms > 500 THEN 'slow' ELSE 'quick' END"}
	_, err := s.api.Configure(s.t.Context(), "requests", client.Settings{Derived: &derived, Weight: new("duration_ms")})
	s.must(err)
	s.follow("dataset=requests&words=pace:slow&column=pace")
	s.see("#chart .summary", "3,700")
	s.see("#chart .footnote", "weighted")
	s.seeOnly(".event td:last-child", "slow|slow|slow|slow|slow")
}
