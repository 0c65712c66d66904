package browser

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/lanternwatch/shardlog/client"
)

// No save or delete may take a version that the page did not show.

func (s shop) wantInDashboard(name, want string) {
	s.t.Helper()
	if document, err := s.api.Dashboard(s.t.Context(), name); !strings.Contains(string(document), want) {
		s.t.Errorf("the dashboard %s lacks %s: %s (%v)", name, want, document, err)
	}
}

func testSavingAChangedPanel(s shop) {
	const panel = `{"title": %q, "kind": "number", "search": {"dataset": "requests", "where": %q}}`
	s.putDashboard("d", "", fmt.Sprintf(panel, "Errors", "status = 503"))
	s.follow("view=dashboards&dashboard=d")
	s.click(".panel h2 a", "Errors")
	s.seeCount(5)
	s.click("button", "Add to dashboard")
	s.answer(false)

	s.putDashboard("d", "", fmt.Sprintf(panel, "Renamed", "status = 503"))
	s.click("dialog button", "Save")
	s.await("asked", "Someone has changed this dashboard since you opened it. Add this panel beside theirs?")
	s.see("dialog", "Not saved")

	s.putDashboard("d", "", fmt.Sprintf(panel, "Errors", "status = 404"))
	s.click("dialog button:enabled", "Save")
	s.await("asked", "Someone has changed this dashboard since you opened it. Replace their version")
	s.see("dialog", "Not saved")
	s.wantInDashboard("d", "404")

	s.answer(true)
	s.click("dialog button:enabled", "Save")
	s.seeOnly(".total", "5")
}

// deleteAfter holds the screen's refreshes of a path, has another user make a change, presses a button, and declines to delete that.
func (s shop) deleteAfter(change func(), path, selector, button, noun string) {
	s.t.Helper()
	s.with(selector, button, "")
	// A screen has one refresh at a time, so once that is held, no reply can bring the change.
	s.eval(`{ window.pressed = false; window.held = new Promise(resolve => window.letGo = resolve); window.waiting = 0; }`)
	s.intercept(path, "pressed ? real() : (waiting++, held.then(real))")
	s.await("waiting > 0", "true")
	change()
	s.eval(`{ window.asked = []; window.confirm = question => (asked.push(question), !question.includes('Someone')); }`)
	s.with(selector, button, "pressed = true; e.click()")
	s.await("asked", "Someone has changed this "+noun+" since you opened it. Delete their version too?")
	s.see("[role=alert]", "Not deleted")
	s.release()
}

func testDeletesTakeOnlyWhatWasShown(s shop) {
	ctx := s.t.Context()
	s.putRule(client.Rule{Name: "r", SQL: "SELECT count(*) FROM requests"})
	s.silence("s", "r", time.Hour)
	s.follow("view=alerts&rule=r")
	s.deleteAfter(func() { s.putRule(client.Rule{Name: "r", SQL: "SELECT max(status) FROM requests"}) }, "alerts/r", "#rule button", "Delete", "rule")
	s.see("pre", "max(status)")
	s.visit("view=alerts")
	s.deleteAfter(func() { s.silence("s", "r", 48*time.Hour) }, "silences", "#silences button", "End", "silence")
	if left, err := s.api.Silences(ctx); len(left) != 1 {
		s.t.Errorf("the silences are %v (%v)", left, err)
	}

	// A document that the page can't draw is shown as text, so that it can be deleted knowingly.
	s.must(s.api.PutDashboard(ctx, "d", json.RawMessage(`{"of": "another program"}`)))
	s.follow("view=dashboards&dashboard=d")
	s.see("pre", "another program")
	s.deleteAfter(func() { s.putDashboard("d", "", totalPanel) }, "dashboards/d", "button", "Delete", "dashboard")
	s.seeOnly(".total", "63")

	setGroup := func(scope string) {
		s.must(s.cluster.Client(s.cluster.AdminToken).PutGroup(ctx, "unseen", client.Group{Name: "ops", Scopes: []string{scope}}))
	}
	setGroup("query")
	s.signInWith("unseen", "admin", "query")
	s.follow("view=team")
	s.deleteAfter(func() { setGroup("admin") }, "groups", "#groups button", "Remove", "group")
	s.answer(false)
	s.click("button", "Add a group")
	s.enter("name", "ops")
	s.click("dialog label", "query")
	s.click("dialog button", "Add")
	s.await("asked", "Replace the group “ops”?")
	s.see("#groups", "admin on all")
}

// signInWith takes the scopes in alphabetical order.
func (s shop) signInWith(tenant string, scopes ...string) {
	s.t.Helper()
	token, err := s.cluster.Client(s.cluster.AdminToken).CreateToken(s.t.Context(), tenant, scopes...)
	s.must(err)
	s.answer(true)
	s.follow("view=dashboards&token=" + token.Token)
	s.await(`'«' + $('#me')?.title.split(' on ')[0].split(', ').sort() + '»'`, "«"+strings.Join(scopes, ",")+"»")
}

func testUnknownKeysAreMarked(s shop) {
	const misspelt = `{"title": "Errors", "kind": "number", "search": {"dataset": "requests", "filter": [{"field": "status", "op": "=", "value": 503}]}}`
	const stored = `{"version": 1, "owner": "ops", "variables": [{"dataset": "requests", "field": "service", "default": "cart"}], "panels": [` + misspelt + `,
		{"title": "Typed", "kind": "number", "search": {"dataset": "requests", "filters": [{"field": "status", "op": "=", "value": 503, "not": "true"}]}},
		{"title": "Older", "kind": "number", "search": {"dataset": "requests", "where": "status = 404", "fields": []}}]}`
	if err := s.api.PutDashboard(s.t.Context(), "d", json.RawMessage(stored)); err == nil || !strings.Contains(err.Error(), `"filter"`) {
		s.t.Errorf("a misspelt key got %v", err)
	}

	// Only an earlier release would store this document.
	s.putDashboard("d", "", "")
	s.intercept("dashboards/d", `real().then(reply => options.method === 'GET' ? new Response(`+literal(stored)+`, reply) : reply)`)
	s.follow("view=dashboards&dashboard=d")
	s.seeOnly(".total", "16")
	s.see(".panel:first-child", "a key that the page doesn’t know: “search.filter”")
	s.see(".panel:nth-child(2)", "“search.filters[0].not” must be a boolean")
	s.see(".unknown-keys", "The variable “service” has a key that the page doesn’t know: “default”")
	s.photograph("unknown-keys")
	s.click("button", "Show it anyway")
	s.seeOnly(".total", "63|16")
	s.see(".panel:first-child", "“search.filter”")

	s.click("button", "Edit")
	s.click("button", "Save")
	s.see("[role=alert]", "Not saved. The panel “Errors” has a key")
	s.click("button", "Remove unknown keys")
	s.click("button", "requests ×")
	s.await(`all('.unknown-keys').length === 0`, "true")
	s.release()
	s.click("button", "Save")
	s.with("button", "Export", "")
	s.wantInDashboard("d", `"owner":"ops"`)
	s.wantInDashboard("d", `"search":{"dataset":"requests"}`)

	s.follow("view=dashboards")
	s.click("button", "Import")
	s.enter("name", "copy")
	for text, want := range map[string]string{
		`{"version": 1, "panels": [` + misspelt + `]}`: "“search.filter”",
		"{\n\"version\": 1,}":                          "This is not valid JSON at line 2",
	} {
		s.enter("json", text)
		s.click("dialog button:enabled", "Save")
		s.see("dialog [role=alert]", want)
	}
}

// PAG6.
func testASilenceOfAnyLength(s shop) {
	s.putRule(client.Rule{Name: "r", SQL: "SELECT count(*) AS n FROM requests"})
	s.follow("view=alerts&rule=r")
	for text, want := range map[string]time.Duration{"1h": time.Hour, "1h 30m": 90 * time.Minute} {
		s.click("#rule .silence", "")
		s.enter("length", "soon")
		s.click("dialog button", "Silence")
		s.see("dialog [role=alert]", "not a length of time")
		s.enter("length", text)
		s.photograph("silence")
		before := time.Now()
		s.click("dialog button:enabled", "Silence")
		s.see("#silences", "alertname")
		made, err := s.api.Silences(s.t.Context())
		s.must(err)
		const clockError = 10 * time.Second
		if began := made[0].Until.Add(-want); began.Before(before.Add(-clockError)) || began.After(time.Now().Add(clockError)) {
			s.t.Errorf("a silence for %s, made at %v, lasts until %v", text, before, made[0].Until)
		}
		s.click("#silences button", "End")
		s.await(`!document.querySelector('#silences')`, "true")
	}
}

func testWarningsAreShown(s shop) {
	// A silence may be left from a deleted rule of the same name.
	s.silence("left", "r", time.Hour)
	s.follow("view=new-alert&dataset=requests")
	s.enter("threshold", "1")
	s.enter("name", "r")
	s.see("pre", "> 1")
	s.answer(false)
	s.click("button", "Create")
	s.await("asked", "from being sent until")
	s.see("[role=alert]", "Not saved")
	if _, err := s.api.Rule(s.t.Context(), "r"); err == nil {
		s.t.Error("the rule was saved, though the user declined")
	}
	s.answer(true)
	s.click("button:enabled", "Create")
	s.see("#rule .badge", "silenced")

	s.send("requests", `{"status": "failed"}`)
	s.putDashboard("d", "", `{"title": "Mean", "kind": "number", "search": {"dataset": "requests", "measure": "avg", "of": "status"}}`)
	s.follow("view=dashboards&dashboard=d")
	s.see(".panel .notice.warn", "status")
}

func testFormsAreNotLostUnasked(s shop) {
	s.putRule(client.Rule{Name: "r", SQL: "SELECT count(*) AS n FROM requests"})
	s.follow("view=alerts&rule=r")
	s.click("#rule button", "Edit")
	s.enter("sql", "SELECT 1")
	s.answer(false)
	for times := 1; times <= 2; times++ {
		s.with("dialog[open]", "", "")
		s.press(kb.Escape)
		s.await("asked.length", fmt.Sprint(times))
	}
	s.await(`$('dialog[open] [name=sql]')?.value`, "SELECT 1")
	s.answer(true)
	s.press(kb.Escape)
	s.await(`!$('dialog')`, "true")

	s.follow("view=new-alert&dataset=requests")
	s.enter("threshold", "7")
	s.see("pre", "> 7")
	s.answer(false)
	s.click("nav a", "Dashboards")
	s.await("asked", "lose your changes")
	s.click("button", "Sign out")
	s.await("asked.length", "2")
	s.await(`link.get('view') + $('[name=threshold]').value`, "new-alert7")
}

func testAReaderIsOfferedNoChanges(s shop) {
	s.putRule(client.Rule{Name: "r", SQL: "SELECT count(*) AS n FROM requests"})
	s.silence("s", "r", time.Hour)
	s.putDashboard("d", "", totalPanel)
	s.signInWith("reader", "query")
	for _, screen := range []struct{ fragment, selector, text string }{
		{"view=alerts&rule=r", "#alerts", "firing"},
		{"view=dashboards", "main td a", "d"},
		{"view=dashboards&dashboard=d", ".total", "63"},
		{"dataset=requests", "#chart", "63 events"},
		{"view=sql", "h1", "SQL"},
	} {
		s.follow(screen.fragment)
		s.see(screen.selector, screen.text)
		const changes = `/^(Silence|Pause|Edit|Delete|End|Import|Add to dashboard|Create alert)$/`
		if offered := s.eval(`all('button, a').map(e => e.textContent).filter(text => ` + changes + `.test(text))`); offered != "" {
			s.t.Errorf("%s offers %s", screen.fragment, offered)
		}
	}
}
