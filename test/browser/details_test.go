package browser

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"

	"github.com/chromedp/chromedp"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func sqlLink(sql string) string { return url.Values{"view": {"sql"}, "sql": {sql}}.Encode() }

func testValuesAndTimes(s shop) {
	s.enter("range", "edit")
	for _, wrong := range []string{"2026-11-31", "2026-02-29 10:00", "2026-11-30 25:00"} {
		s.enter("from", wrong)
		s.click("dialog button:enabled", "Apply")
		s.see("dialog", "no such time as “"+wrong)
	}
	s.enter("from", "2024-02-29 00:30 +01:00")
	s.click("dialog button:enabled", "Apply")
	s.await(`link.get('from')`, "2024-02-28T23:30:00Z")
	s.follow("dataset=requests&from=2026-11-31&to=2026-12-05")
	s.see("main [role=alert]", "The link needs a time")

	// Digits that a double can't hold are shown as they came.
	s.follow(sqlLink("SELECT 1 / 3.0, 12345678901234567890.5, 9007199254740993.0000, 123456789012345678901234567890 FROM requests LIMIT 1"))
	s.await(`/^0\.3{20}\|12345678901234567890\.5\|9007199254740993(\.0+)?\|123456789012345678901234567890$/.test(text('#below td'))`, "true")

	s.follow(sqlLink("SELECT repeat('long ', 200) || 'end' FROM requests LIMIT 1"))
	s.click("#below td", "…")
	s.see("#below td", "long end")
	s.photograph("long-value")

	s.follow("dataset=requests&measure=heatmap&of=duration_ms")
	s.click("button", "Open as SQL")
	s.await(`all('#below td:last-child').map(e => e.textContent).sort((a, b) => a - b) + '.'`, "1,2,4,8,16,32.")

	s.send("logs", `{"trace_id": "t", "span_id": "a", "body": "card declined"}`, `{"trace_id": "t", "span_id": "a", "body": "gave up"}`)
	s.follow("view=trace&dataset=logs&trace=t&from=2020-01-01&to=2100-01-01")
	s.seeOnly("#trace .summary b", "2 log records")
	s.see(".span", "card declined")

	// The page's own statements draw no warning about a field that holds arrays.
	var spans []string
	for i := range 60 {
		spans = append(spans, fmt.Sprintf(`{"time": "2020-01-01T00:00:%02dZ", "events": [{"name": "exception %d"}]}`, i, i/20))
	}
	s.send("spans", spans...)
	s.follow("dataset=spans&by=events&from=2020-01-01&to=2020-01-01T00:01&tab=compare&selection=1577836800000~1577836820000")
	s.see(".difference", "exception 0")
	s.see("#fields .top-values", "exception 2")
	s.seeCount(60)
	s.seeOnly(".notice", "")
	s.click(".difference .include", "")
	s.seeCount(20)
	s.seeOnly(".notice", "")
}

func testStumbles(s shop) {
	var events []string
	for i := range 40 {
		events = append(events, fmt.Sprintf(`{"queue": "q%d"}`, i))
	}
	s.send("jobs", events...)
	s.click("button", "Refresh")
	s.seeOnly("[name=dataset] option", "jobs|requests")

	s.follow("view=new-alert&dataset=jobs&by=queue")
	s.see(".summary", "Only the top 8")
	s.await(`all('.legend li').length + ' ' + text('.legend').includes('(other)')`, "8 false")

	// A second backtest sees the events that came after the first.
	s.enter("window", "1h")
	s.enter("threshold", "1")
	s.click("#backtest button", "the last day")
	s.see("#backtest", "rows at 0 of")
	s.send("jobs", events[0])
	s.click("#backtest button", "the last day")
	s.see("#backtest", "rows at 1 of")

	s.answer(true)
	s.follow(sqlLink(endlessSQL))
	s.click("[role=tab]", "Running")
	s.with("#below tr:has(button)", "md5", "e.querySelector('button').click()")
	s.click("[role=tab]", "Answer")
	s.see("#below [role=alert]", "cancel")

	s.typeSQL(" and true")
	s.answer(false)
	s.click("nav a", "Alerts")
	s.await(`window.asked + ' ' + link.get('view')`, "lose your changes? sql")
	s.answer(true)
	s.click("nav a", "Alerts")
	s.see("#rules", "no rules")

	s.must(chromedp.Do(s.ctx, chromedp.EmulateViewport(375, 700)))
	s.putRule(client.Rule{Name: "errors", SQL: "SELECT service, message, count(*) AS n FROM requests WHERE status = 503 GROUP BY 1, 2"})
	s.follow("view=alerts&rule=errors")
	s.see("#alerts .investigate", "Investigate")
	s.await(`all('#alerts .investigate, #alerts .pair').every(e => e.getBoundingClientRect().right <= 375)`, "true")
	s.photograph("phone")

	// The command on the sign-in page makes a token that works, also when it is pasted with quotes.
	s.click("button", "Sign out")
	s.see("#sign-in", "token create")
	command := regexp.MustCompile(`“shardlog (token create [^”]*)”`).FindStringSubmatch(s.eval(`text('#sign-in')`))[1]
	args := strings.Fields(strings.NewReplacer("TENANT", "stumbles", "DIR", s.cluster.Dir).Replace(command))
	create := exec.CommandContext(s.t.Context(), harness.Binary(s.t), args...)
	create.Stderr = os.Stderr
	out, err := create.Output()
	s.must(err)
	token := strings.TrimSpace(string(out))
	s.enter("token", token+"…")
	s.click("button", "Sign in")
	s.see("#sign-in [role=alert]", "not a token")
	s.enter("token", "“"+token+"” ")
	s.click("button", "Sign in")
	s.see("#rule", "firing")
}
