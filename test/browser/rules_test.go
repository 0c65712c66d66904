package browser

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

const lastHour = "time > now() - interval '1 hour'"

func testConflicts(s shop) {
	ctx := s.t.Context()
	counting := func(status int) string {
		return fmt.Sprint("SELECT count(*) AS n FROM requests WHERE status = ", status)
	}
	wantSaved := func(sql string) {
		s.t.Helper()
		if rule, err := s.api.Rule(ctx, "r"); rule.SQL != sql {
			s.t.Fatalf("the rule is %q (%v), and should be %q", rule.SQL, err, sql)
		}
	}
	save := func(agrees bool, question string) {
		s.t.Helper()
		s.answer(agrees)
		s.click("button:enabled", "Save")
		s.await("window.asked", question)
	}
	s.putRule(client.Rule{Name: "r", SQL: counting(503)})
	s.follow("view=alerts&rule=r")
	s.click("button", "Edit")
	s.enter("sql", counting(404))
	s.putRule(client.Rule{Name: "r", SQL: counting(429)})
	s.seeOnly("#alerts .pair", "n 8") // The page behind the form has the change, and the form must not count that as seen.
	save(false, "Someone has changed this rule")
	s.see("dialog", "Not saved")
	wantSaved(counting(429))
	save(true, "Someone has changed this rule")
	s.seeOnly("#alerts .pair", "n 16")
	s.await(`!$('dialog') && !!$('#rule')`, "true")

	s.click("button", "Edit")
	s.enter("sql", counting(200))
	s.must(s.api.DeleteRule(ctx, "r"))
	s.see("main > [role=alert]", "no alert rule")
	save(false, "Someone has deleted this rule")
	wantSaved("")
	save(true, "Someone has deleted this rule")
	s.seeOnly("#alerts .pair", "n 2")

	s.follow("view=new-alert&dataset=requests")
	s.enter("threshold", "1")
	s.enter("name", "r")
	s.answer(false)
	s.click("button", "Create")
	s.await("window.asked", "Replace the rule “r”?")
	wantSaved(counting(200))
	s.answer(true)

	panel := func(title string) string {
		return fmt.Sprintf(`{"title": %q, "kind": "number", "search": {"dataset": "requests"}}`, title)
	}
	s.putDashboard("d", "", panel("Mine"))
	s.follow("view=dashboards&dashboard=d")
	s.click("button", "Edit")
	s.enter("width", "12")
	s.putDashboard("d", "", panel("Theirs"))
	s.click("button", "Refresh")
	save(false, "Someone has changed this dashboard")
	s.click("nav a", "Alerts")
	s.await("window.asked", "lose your changes")
	s.await(`link.get('dashboard') + $('[name=width]').value`, "d12")
	s.click("button", "Discard")
	s.seeOnly(".panel h2", "Theirs")
}

func testInvestigate(s shop) {
	s.send("owners", `{"service": "payments", "team": "money"}`)
	for _, c := range []struct {
		sql, alert string
		events     int
		leftOut    string
	}{
		{`SELECT "service" AS svc, count(*) n FROM requests WHERE status >= 500 AND ` + lastHour + ` GROUP BY 1`, "checkout", 1, ""},
		{`SELECT service, count(*) AS n FROM requests WHERE status >= 500 AND ` + lastHour + ` GROUP BY service`, "n 32", 32, ""},
		{`SELECT r.level service, count(*) AS n FROM requests r WHERE r.time BETWEEN now() - interval '1 hour' AND now() -- AND false
			AND (r.status BETWEEN 200 AND 299 OR r.status = 503) GROUP BY r.level`, "info", 2, ""},
		{`SELECT upper(level) AS l, status > 500 AS bad, count(*) AS n FROM requests WHERE status = 500 OR status = 503 GROUP BY l, 2`, `bad "true"`, 5, ""},
		{`SELECT service, count(*) FILTER (WHERE status >= 500) / count(*) AS rate FROM requests WHERE ` + lastHour + ` GROUP BY 1`, "checkout", 1, ""},
		{`SELECT service::text, max(time), sum(CASE WHEN status >= 500 THEN 1 ELSE 0 END) FROM requests GROUP BY service`, "checkout", 1, ""},
		{`SELECT service, avg(status), count(*) FILTER (WHERE status >= 500) AS errors FROM requests GROUP BY 1`, "checkout", 3, ""},
		{`SELECT service, count(*) FILTER (WHERE status >= 500) AS errors FROM requests GROUP BY 1 HAVING count(*) > 1`, "checkout", 3, ""},
		{`SELECT service, avg(status) FILTER (WHERE status < 500), count(*) FILTER (WHERE status >= 500) FROM requests GROUP BY 1`, "checkout", 2, ""},
		// DRV6
		{`SELECT service, count(*) AS n, count(*) FILTER (WHERE status >= 500) AS errors FROM requests GROUP BY 1 HAVING n > 1`, "checkout", 3, ""},
		{`SELECT service, count(*) AS n, count(*) FILTER (WHERE status >= 500) AS errors FROM requests GROUP BY 1 HAVING errors > 0`, "checkout", 1, ""},
		{`SELECT * FROM (SELECT service, count(*) AS n, count(*) FILTER (WHERE status >= 500) AS errors FROM requests GROUP BY 1) x WHERE x.n > 1`, "checkout", 3, ""},
		{`SELECT service, avg(status) FILTER (WHERE status >= 500) AS bad, avg(status) AS mean FROM requests GROUP BY 1 HAVING mean > 1`, "checkout", 3, ""},
		{`SELECT service, avg(status) FILTER (WHERE status >= 500) FROM requests GROUP BY 1 HAVING percentile_cont(0.9) WITHIN GROUP (ORDER BY status) > 1`, "checkout", 3, ""},
		{`SELECT service, count(*) FROM requests GROUP BY 1 HAVING count(*) > 1 OR count(*) FILTER (WHERE status >= 500) > 100`, "checkout", 3, ""},
		{`WITH e AS (SELECT service AS s, count(*) AS n FROM requests WHERE level <> 'error' AND ` + lastHour + ` GROUP BY 1)
			SELECT s AS name, n FROM e WHERE n > 0`, "checkout", 2, ""},
		{`SELECT team, level, count(*) AS n FROM requests r JOIN owners o USING (service) WHERE status = 503 AND team <> 'x' GROUP BY 1, 2`,
			"money", 5, "team <> 'x'; its other tables and subqueries; the label team"},
	} {
		s.t.Log(c.sql)
		name := client.NewKey()
		s.putRule(client.Rule{Name: name, SQL: c.sql, Labels: map[string]string{"host": "pager"}})
		s.visit("view=alerts&rule=" + name)
		s.with("#alerts tr:has(.investigate)", c.alert, "e.querySelector('.investigate').click()")
		if !strings.Contains(c.sql, "avg(") { // which the chart shows in place of a count
			s.seeCount(c.events)
		}
		s.await(`'«' + all('tr.event').length + '»'`, fmt.Sprint("«", c.events, "»"))
		if c.leftOut == "" {
			s.seeOnly(".explore > .notice", "")
		} else {
			s.see(".explore > .notice", c.leftOut)
			s.photograph("left-out")
		}
		s.must(s.api.DeleteRule(s.t.Context(), name))
	}
}

// A rule's chart and Investigate follow its SQL, wherever that is edited.
func testEditedRule(s shop) {
	byLevel := func(where string) string {
		return "SELECT level, count(*) AS n FROM requests WHERE " + where + " AND " + lastHour + " GROUP BY 1"
	}
	edit := func(sql string) {
		s.click("button", "Edit")
		s.enter("sql", sql)
		s.click("dialog button", "Save")
		s.await(`!$('dialog')`, "true")
	}
	const charted = "#recent .summary b"
	s.follow(`view=new-alert&dataset=requests&by=service&filter={"field":"status","op":">=","value":500}`)
	s.enter("window", "1h")
	s.enter("threshold", "0")
	s.enter("every", "1s")
	s.enter("name", "r")
	s.click("button", "Create")
	s.seeOnly(charted, "37 events")
	edit(byLevel("status < 500"))
	s.seeOnly(charted, "26 events")
	s.photograph("edited-rule")
	s.with("#alerts tr:has(.investigate)", "info", "e.querySelector('.investigate').click()")
	s.seeCount(18)

	s.must(s.api.EditRule(s.t.Context(), "r", func(rule *client.Rule) error {
		rule.SQL = `SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY duration_ms) FROM requests WHERE service = 'cart'`
		return nil
	}))
	s.follow("view=alerts&rule=r")
	s.see("#recent", "p90 of duration_ms in the last 15 minutesrequests · service = cart")

	// An annotation holds until the statement asks about other events.
	var password atomic.Value
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var change client.Change
		if json.NewDecoder(r.Body).Decode(&change) == nil && change.Labels["level"] == "warn" {
			_, sent, _ := r.BasicAuth()
			password.Store(sent)
		}
	}))
	defer hook.Close()
	targets := []client.Target{{Type: "webhook", URL: "http://me:hunter2@" + hook.Listener.Addr().String()}}
	s.putRule(client.Rule{Name: "annotated", SQL: byLevel("status = 503"), Notify: targets, Annotations: map[string]string{"explore": "dataset=requests&words=pool"}})
	s.follow("view=alerts&rule=annotated")
	s.seeOnly(charted, "5 events")
	s.see("#alerts", "Annotated search")
	edit(byLevel("status = 503") + " HAVING count(*) > 1")
	s.see("pre", "HAVING")
	s.seeOnly(charted, "5 events")
	s.see("#alerts", "Annotated search")
	edit(byLevel("status = 429"))
	s.seeOnly(charted, "8 events")
	s.await(`all('a').some(e => e.textContent === 'Annotated search')`, "false")
	harness.Eventually(s.t, "the edited rule's target has kept the password that the page never saw", func() error {
		if got := password.Load(); got != "hunter2" {
			return fmt.Errorf("it was sent %v", got)
		}
		return nil
	})
}

// Earlier pages gave each rule an annotation, which an edit through the API leaves behind.
func testAnOutdatedAnnotation(s shop) {
	s.putRule(client.Rule{
		Name: "r", SQL: "SELECT count(*) AS n FROM requests WHERE status = 429",
		Annotations: map[string]string{"explore": "dataset=requests&words=pool"},
	})
	s.follow("view=alerts&rule=r")
	s.seeOnly("#recent .summary b", "8 events")
	s.click("#alerts a", "Investigate")
	s.seeCount(8)
	s.visit("view=alerts&rule=r")
	s.click("#alerts a", "Annotated search")
	s.seeCount(33)
}

func testPausingKeepsTheFigures(s shop) {
	s.putRule(client.Rule{Name: "r", SQL: "SELECT count(*) AS n FROM requests"})
	s.follow("view=alerts&rule=r")
	s.seeOnly("#alerts .pair", "n 63")
	s.send("requests", `{"status": 200}`)
	s.seeOnly("#alerts .pair", "n 64")
	before, err := s.api.Rule(s.t.Context(), "r")
	s.must(err)
	s.click("#rule button", "Pause")
	s.seeOnly("#rule .badge", "paused")
	s.seeOnly("#alerts .pair", "n 64")
	after, err := s.api.Rule(s.t.Context(), "r")
	s.must(err)
	if after.EvaluatedAt.Before(before.EvaluatedAt) {
		s.t.Fatalf("the last whole answer went back from %v to %v", before.EvaluatedAt, after.EvaluatedAt)
	}
}
