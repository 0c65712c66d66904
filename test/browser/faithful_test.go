package browser

import (
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/client"
)

// skipAhead makes the page take an hour to have passed, until its next reply.
func (s shop) skipAhead(then string) {
	s.eval(`{ const real = Date.now; Date.now = () => real() + 3600e3; ` + then + ` }`)
}

func testANewQuestionMovesTheRange(s shop) {
	const count = "view=sql&sql=SELECT count(*) FROM requests WHERE $range"
	s.follow(count)
	s.seeOnly("#below td", "63")
	s.skipAhead("location.hash = " + literal(count+" AND status > 0"))
	s.seeOnly("#below td", "0")

	s.visit("dataset=requests&live=off")
	s.seeCount(63)
	s.see("#below", "complete")
	s.see("#fields", "service")
	s.skipAhead("location.hash = 'dataset=requests&live=off&words=pool'")
	s.seeCount(0)
}

func testBoundsTakeTheFieldsType(s shop) {
	s.send("requests", `{"version": "2.4.0"}`, `{"version": "2.3.9"}`)
	for words, want := range map[string]int{"duration_ms>.5": 63, "version>=2.4": 1, `status>="500"`: 37} {
		s.visit("dataset=requests&words=" + url.QueryEscape(words))
		s.seeCount(want)
	}
}

func testReplacingAPanel(s shop) {
	const panel = `{"title": %q, "kind": "number", "search": {"dataset": "requests", %s}}`
	s.putDashboard("d", "", strings.Join([]string{fmt.Sprintf(panel, "Traffic", `"where": "status = 503"`), fmt.Sprintf(panel, "Traffic", `"where": "status = 404"`),
		fmt.Sprintf(panel, "p99 of duration_ms", `"measure": "p99", "of": "duration_ms"`)}, ","))
	s.follow("view=dashboards&dashboard=d")
	s.answer(true)
	replace := func(place int, key, value, totals string) {
		s.click(fmt.Sprintf(".panel:nth-child(%d) h2 a", place), "")
		s.see("#fields", "service")
		s.eval(fmt.Sprintf("{ link.set(%q, %q); location.hash = link; }", key, value))
		s.await(fmt.Sprintf("$('[name=%s]').value", key), value)
		s.click("button", "Add to dashboard")
		s.click("dialog button", "Save")
		s.seeOnly(".total", totals)
	}
	replace(2, "where", "status = 429", "5|8|900")
	replace(3, "measure", "p50", "5|8|50")
	s.seeOnly(".panel h2", "Traffic|Traffic|p50 of duration_ms")
}

func testDeletingAChangedDashboard(s shop) {
	const panel = `{"title": "Requests", "kind": "number", "search": {"dataset": "requests"}}`
	s.putDashboard("d", "", panel)
	s.follow("view=dashboards&dashboard=d")
	s.click("button", "Edit")
	s.putDashboard("d", "", panel+","+panel)
	s.answer(true)
	s.click("button", "Delete")
	s.await("asked", "Someone has changed")
}

func testARulesPage(s shop) {
	const ratio = "count(*) FILTER (WHERE (status >= 500)) / nullif(count(*), 0)::float8"
	s.putRule(client.Rule{Name: "errors", SQL: "SELECT service, " + ratio + " AS value FROM requests GROUP BY 1 HAVING " + ratio + " > 0.5"})
	s.follow("view=alerts&rule=errors")
	s.see("#recent h2", "Share with status >= 500")
	s.seeOnly("#alerts .badge", "firing|firing")

	// The alert of the events that have no service.
	s.eval(`all('#alerts tbody tr').find(row => !row.textContent.includes('payments')).querySelector('.silence').click()`)
	s.click("dialog button", "Silence")
	s.await(`all('#alerts .badge').map(e => e.textContent).sort().join('|') === 'firing|firing, silenced'`, "true")

	s.click("#rule button", "Edit")
	s.enter("sql", "SELECT 1")
	s.answer(false)
	s.follow("view=alerts")
	s.await("asked", "lose your changes")
}

func testATailOutlastsACut(s shop) {
	_, err := s.api.Configure(s.t.Context(), "requests", client.Settings{Derived: &map[string]string{"secs": "duration_ms / 1000.0"}})
	s.must(err)
	s.visit("dataset=requests&tab=tail&column=secs&words=service:pay*")
	s.see("#tail .notice", "only Events shows secs")
	s.see("#tail [role=status]", "following0 events")
	s.send("requests", `{"service": "payments"}`)
	s.see("#tail [role=status]", "1 event")
	s.eval(`{ window.real = fetch; window.cut = []; window.fetch = async path => { cut.push(path); throw new TypeError('offline'); }; }`)
	s.send("requests", `{"service": "pay_outs"}`)
	s.await(`cut.filter(path => String(path).endsWith('/requests')).length > 1`, "true") // Its fields are checked again.
	s.eval(`{ window.fetch = real; }`)
	s.see("#tail [role=status]", "following2 events")
}

func testATraceFindsItsLogs(s shop) {
	s.send("traces", `{"trace_id": "t", "span_id": "s", "name": "pay", "duration_ms": 5}`)
	s.send("requests", `{"trace_id": "t", "span_id": "s", "message": "paid"}`)
	s.follow("view=trace&dataset=traces&trace=t&at=" + time.Now().UTC().Format(time.RFC3339))
	s.see("#trace", "1 span and 1 log record")
}
