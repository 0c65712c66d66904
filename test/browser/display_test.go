package browser

import (
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func testUnits(s shop) {
	cases := []struct{ value, display, want string }{
		{"1500", `"unit": "ms"`, "1.5 s"},
		{"0.25", `"unit": "ms", "decimals": 1`, "250.0 µs"},
		{"-5400", `"unit": "s"`, "-1.5 h"},
		{"0", `"unit": "ms"`, "0 ms"},
		{"1572864", `"unit": "bytes"`, "1.5 MiB"},
		{"0.07", `"unit": "ratio"`, "7%"},
		{"40.73898626243486499", `"unit": "percent", "decimals": 1`, "40.7%"},
		{"0.999999", `"unit": "ratio", "decimals": 2`, ">99.99%"},
		{"99.9999", `"unit": "percent"`, ">99.99%"},
		{"0.004", `"decimals": 2`, "<0.01"},
		{"-0.4", `"decimals": 0`, ">-1"},
		{"9007199254740993", `"unit": "<b>jobs", "decimals": 1`, "9,007,199,254,740,993.0 <b>jobs"},
		{"12345678901234567.891", `"decimals": 2`, "12,345,678,901,234,567.89"},
	}
	var panels, want []string
	for _, c := range cases {
		panels = append(panels, fmt.Sprintf(`{"kind": "table", "width": 3, "sql": "SELECT 1503 AS key, %s AS value", %s}`, c.value, c.display))
		want = append(want, "1503", c.want)
	}
	s.putDashboard("units", "", strings.Join(panels, ","))
	s.follow("view=dashboards&dashboard=units")
	s.seeOnly(".panel td", strings.Join(want, "|"))

	// A unit is kept from a count and from another field, and a ratio is not taken to be in percent already.
	s.putDashboard("measures", "", `{"title": "Slowest", "kind": "number", "unit": "ms", "search": {"dataset": "requests",
			"also": [{"measure": "max", "of": "duration_ms"}, {"measure": "sum", "of": "duration_ms"}, {"measure": "max", "of": "status"}]}},
		{"title": "Failed", "kind": "number", "unit": "percent", "decimals": 1, "search": {"dataset": "requests", "measure": "ratio", "of": "status >= 500"}}`)
	s.follow("view=dashboards&dashboard=measures")
	s.seeOnly(".total", "63 · 900 ms · 5.74 s · 503|58.7%")

	s.click("button", "Edit")
	s.click(".panel:last-child button", "Figures")
	s.enter("compare", "last week")
	s.click("dialog button", "Apply")
	s.see("dialog [role=alert]", "such as 7d")
	s.enter("compare", "1h")
	s.enter("decimals", "")
	s.photograph("figures-dialog")
	s.click("dialog button", "Apply")
	s.see(".total", "58.73%")
	s.click("button", "Save")
	s.await(`!!$('button', 'Export')`, "true")
	document, err := s.api.Dashboard(s.t.Context(), "measures")
	s.must(err)
	if text := string(document); !strings.Contains(text, `"compare":"1h"`) || strings.Contains(text, "decimals") {
		s.t.Errorf("the dashboard is %s", text)
	}

	// An earlier release stored any value under these keys.
	s.intercept("dashboards/old", `Response.json({version: 1, panels: [{kind: 'number', unit: 'jobs', compare: 'last week', search: {dataset: 'requests'}}]})`)
	s.follow("view=dashboards&dashboard=old")
	s.see(".unknown-keys", `compare: "last week"`)
	s.click("button", "Show it anyway")
	s.seeOnly(".total", "63 jobs")
	s.release()

	// A replaced panel keeps its unit, unless it now measures something else.
	for _, step := range []struct{ of, want string }{{"duration_ms", "20 ms"}, {"status", "200"}} {
		s.putDashboard("one", "", `{"title": "Least", "kind": "number", "unit": "ms", "search": {"dataset": "requests", "measure": "min", "of": "duration_ms"}}`)
		s.visit("view=dashboards&dashboard=one")
		s.click(".panel h2 a", "Least")
		s.await(`link.has('mark')`, "true")
		s.eval(`{ link.set('of', ` + literal(step.of) + `); link.set('where', 'status = 200'); location.hash = link; }`)
		s.see("#chart .summary", "min of "+step.of)
		s.await(`all('.event').length`, "2")
		s.answer(true)
		s.click("button", "Add to dashboard")
		s.click("dialog button", "Save")
		s.seeOnly(".total", step.want)
	}
}

// seeTooltip points at the first chart until its tooltip has some text.
func (s shop) seeTooltip(x float64, want string) {
	s.t.Helper()
	harness.Eventually(s.t, "the tooltip has "+want, func() error {
		s.hover(x, 0.4)
		s.hover(x, 0.5)
		if got := s.eval(`text('.tooltip')`); !strings.Contains(got, want) {
			return fmt.Errorf("got %q", got)
		}
		return nil
	})
}

func testComparison(s shop) {
	// The range has 100 buckets of 10 s. Counts are powers of two, so each figure says just which events it has.
	start := time.Date(2020, 1, 8, 0, 0, 0, 0, time.UTC)
	const week, odd = 7 * 24 * time.Hour, time.Hour + 3*time.Second
	var events []string
	add := func(count int, offset time.Duration, fields string) {
		for range count {
			events = append(events, fmt.Sprintf(`{"time": %d, %s}`, start.Add(offset).Unix(), fields))
		}
	}
	add(3, 505*time.Second, `"shop": "a", "ms": 1500`)
	add(1, 100*time.Second, `"shop": "b", "ms": 10, "large": 9007199254740993`)
	add(2, 500*time.Second-week, `"shop": "a", "ms": 500`)
	add(4, 509*time.Second-week, `"shop": "gone", "ms": 20`)
	add(1, 100*time.Second-week, `"shop": "gone", "ms": 20, "large": 9007199254740992`)
	add(1, 999*time.Second-week, `"shop": "gone", "ms": 20`)
	add(16, 1000*time.Second-week, `"shop": "a"`)
	add(32, -time.Second-week, `"shop": "a"`)
	for i, second := range []time.Duration{499, 500, 509, 510} {
		add(1<<i, second*time.Second-odd, `"shop": "a"`)
	}
	s.send("sales", events...)
	const fixed = "&from=2020-01-08&to=2020-01-08T00:16:40"
	shown := 0
	show := func(panels, interval string) {
		s.t.Helper()
		shown++
		s.putDashboard(fmt.Sprint("d", shown), `{"dataset": "sales", "field": "shop"}`, panels)
		s.follow(fmt.Sprint("view=dashboards&dashboard=d", shown, interval))
		s.seeOnly("h1", fmt.Sprint("d", shown))
	}
	panel := func(kind, compare, rest string) string {
		return fmt.Sprintf(`{"title": "Sales", "kind": %q, "compare": %q, %s}`, kind, compare, rest)
	}
	search := func(rest string) string { return `"search": {"dataset": "sales"` + rest + `}` }
	const buckets = `"sql": "SELECT date_bin($step, time, '1970-01-01'), shop, count(*) FROM sales WHERE $range AND $variables GROUP BY 1, 2"`

	show(strings.Join([]string{
		panel("chart", "7d", search(`, "by": "shop"`)),
		panel("chart", "7d", `"unit": "ms", `+search(`, "measure": "max", "of": "ms"`)),
		panel("number", "7d", `"width": 3, `+search("")),
		panel("number", "7d", `"width": 3, `+search(`, "measure": "max", "of": "large"`)),
		panel("top", "7d", `"width": 3, `+search(`, "by": "shop"`)),
		panel("table", "7d", `"width": 3, "sql": "SELECT count(*) FROM sales WHERE time >= $from AND time < $to AND $variables"`),
		panel("sql", "7d", buckets),
	}, ","), fixed)
	s.seeOnly("span.earlier", "down 50.0% from 8, 7d earlier|down 50.0% from 8, 7d earlier|up <0.1% from 9,007,199,254,740,992, 7d earlier")
	s.seeOnly(".top-values li", "a+−3(2)|b+−1(0)")
	s.seeOnly(".panel td", "4|8")
	s.seeTooltip(0.505, "00:08:20a3(2)b0(0)(other)0(4)")
	s.photograph("comparison")
	s.enter("var.shop", `"a"`)
	s.seeOnly(".panel:nth-child(6) td", "3|2")
	s.see(".panel:nth-child(3)", "up 50.0% from 2")

	show(panel("chart", "7d", search(`, "measure": "max", "of": "large"`)), fixed)
	s.seeTooltip(0.105, "9,007,199,254,740,993(9,007,199,254,740,992)")
	show(panel("sql", "7d", buckets), fixed)
	s.seeTooltip(0.505, "a3(2)")
	s.seeTooltip(0.505, "gone–(4)")

	// Events that have stopped are still drawn for the earlier period.
	show(panel("chart", "7d", search(""))+","+panel("top", "7d", search(`, "by": "shop"`)), fixed+`&var.shop="gone"`)
	s.seeOnly(".earlier", "down 100.0% from 6, 7d earlier")
	s.see(".top-values", "Nothing matches")
	s.await(`all('.uncompared').length`, "0")

	// A search's buckets move with a shift that they don't divide. A statement's can't.
	show(panel("chart", "1h3s", search(""))+","+panel("sql", "1h3s", buckets), fixed)
	s.seeTooltip(0.505, "Events3(6)")
	s.seeOnly(".uncompared", "Not compared with 1h3s earlier: the buckets don’t divide 1h3s.")

	// What would not move with the range is not shown as if it had.
	show(strings.Join([]string{
		panel("table", "7d", `"sql": "SELECT count(*) FROM sales WHERE time >= $from"`),
		panel("number", "7d", search(`, "where": "time < now()"`)),
		panel("events", "7d", search("")),
	}, ","), fixed)
	s.see(".uncompared", "needs $range, or $from and $to.|Not compared with 7d earlier: its SQL uses now, which does not move with the range.|A heat map or")
	s.await(`all('.earlier').length`, "0")

	// The present figure is shown while the earlier one is read, and stays if that fails or is partial.
	const ofEarlier = `!options.body.includes("2020-01-01") ? real() : `
	changed := func(change string) string {
		return ofEarlier + `real().then(r => r.json()).then(a => Response.json({...a, ` + change + `}))`
	}
	s.intercept("v1/query", ofEarlier+"new Promise(() => {})")
	show(panel("number", "7d", search("")), fixed)
	s.seeVisible(".panel", "^Sales 4 Reading 7d earlier…")
	for script, want := range map[string]string{
		ofEarlier + "Promise.reject(new TypeError('offline'))":                                            "Not compared with 7d earlier: The cluster does not answer",
		changed("partial: true, missing_shards: [1]"):                                                     "Not compared with 7d earlier: shards are missing",
		changed("expired: undefined, expired_by_dataset: {sales: {0: {before: '2020-01-01T00:05:00Z'}}}"): "7d earlier: events before 2020-01-01 00:05:00 have expired",
	} {
		s.intercept("v1/query", script)
		show(panel("number", "7d", search("")), fixed)
		s.see(".uncompared", want)
		s.await(`text('.total') + ' ' + all('.earlier').length`, "4 0")
	}
	s.release()

	// Expired buckets are gaps, and not zeros.
	now := time.Now().Truncate(time.Minute)
	at := func(offset time.Duration) string { return fmt.Sprintf(`{"time": %d}`, now.Add(offset).Unix()) }
	s.send("brief", at(-65*time.Minute), at(-50*time.Minute), at(-5*time.Minute), at(-5*time.Minute))
	_, err := s.api.Configure(s.t.Context(), "brief", client.Settings{Retention: "1h"})
	s.must(err)
	between := func(from, to time.Duration) string {
		return "&" + url.Values{"from": {now.Add(from).UTC().Format(time.RFC3339)}, "to": {now.Add(to).UTC().Format(time.RFC3339)}}.Encode()
	}
	harness.Eventually(s.t, "an event has expired", func() error {
		answer, err := s.api.Query(s.t.Context(), client.Query{SQL: "SELECT count(*) FROM brief"})
		if err == nil && fmt.Sprint(answer.Rows) != "[[3]]" {
			err = fmt.Errorf("the count is %v", answer.Rows)
		}
		return err
	})
	const brief = `"search": {"dataset": "brief"}`
	show(panel("chart", "40m", brief)+","+panel("number", "40m", brief), between(-30*time.Minute, 0))
	s.await(`all('.uncompared').length + ' ' + all('.earlier').length`, "2 0")
	s.seeTooltip(0.1, "Events0(–)")
	s.seeTooltip(0.9, "Events0(0)")

	// A statement's figure may need events from before its bucket, or from before the range.
	const running = `"sql": "SELECT t, sum(n) OVER (ORDER BY t) FROM (SELECT date_bin($step, time, '1970-01-01') AS t, count(*) AS n FROM brief WHERE $range GROUP BY 1) AS b"`
	const lookingBack = `"sql": "SELECT count(*) FROM brief WHERE time >= $from - interval '1 hour' AND time < $to"`
	show(panel("sql", "40m", running)+","+panel("table", "10m", lookingBack), between(-30*time.Minute, 0))
	s.see(".uncompared", "40m earlier: events before")
	s.see(".uncompared", "10m earlier: ")
	s.await(`'«' + all('.earlier').length + ' ' + all('.swatch.dotted').length + '»'`, "«0 0»")

	// A range that has not ended is compared only as far as it has come.
	s.send("today", at(-time.Hour), at(-25*time.Hour), at(-20*time.Hour))
	show(panel("number", "1d", `"search": {"dataset": "today"}`), between(-2*time.Hour, 6*time.Hour))
	s.seeOnly(".earlier", "no change from 1, 1d earlier")
}

func testSeveralValues(s shop) {
	const figures = ".panel .total, .panel td"
	s.putDashboard("d", serviceVariable, totalPanel+`, {"title": "In SQL", "kind": "table", "sql": "SELECT count(*) FROM requests WHERE $range AND $variables"}`)
	s.follow(`view=dashboards&dashboard=d&var.service="checkout"`)
	s.seeOnly(figures, "3|3")
	s.click(".variable button", "Several")
	s.click(".choices label", "cart")
	s.click(".choices label", "(none)")
	s.see("dialog", "3 ticked")
	s.photograph("several")
	s.click("dialog button", "Apply")
	s.seeOnly(figures, "51|51")
	s.await(`link.getAll('var.service')`, `"checkout","cart",null`)
	s.await(`$('.variable select').selectedOptions[0].textContent`, "3 values: checkout, cart, (none)")

	// The choice goes along to Explore and back, and stays a filter on a dashboard without the variable.
	s.click(".panel h2 a", "Requests")
	s.see(".chip", "service in (checkout, cart, (none))")
	s.seeCount(51)
	opened := s.eval("link")
	s.click(".chip button[title=Invert]", "")
	s.seeCount(12)
	s.answer(true)
	for _, dashboard := range []struct{ name, want string }{{"d", "51|51"}, {"plain", "51"}} {
		s.visit(opened)
		s.click("button", "Add to dashboard")
		s.enter("dashboard", dashboard.name)
		s.click("dialog button", "Save")
		s.seeOnly(figures, dashboard.want)
	}
	s.follow("view=dashboards&dashboard=d&var.service=cart&var.service=payments")
	s.seeOnly(figures, "20|20")
	s.enter("var.service", `"payments"`)
	s.seeOnly(figures, "4|4")

	// Each pair of values matches its own two events and no other.
	values := []string{`"x') OR true --"`, `"a', 'b"`, `"nul\u0000"`, `"$variables"`, `"200"`, `200`, `9007199254740993`, `0.5`, `9007199254740992`, `true`, `false`, `null`}
	events := []string{`{"id": "never", "v": "a"}`}
	for i, value := range values {
		events = append(events, fmt.Sprintf(`{"id": "%02d", "v": %s}`, i, value))
	}
	s.send("mixed", events...)
	s.putDashboard("mixed", `{"dataset": "mixed", "field": "v"}`, `{"kind": "table", "sql": "SELECT '#' || id FROM mixed WHERE $variables ORDER BY id"}`)
	for i := range len(values) - 1 {
		s.follow(url.Values{"view": {"dashboards"}, "dashboard": {"mixed"}, "var.v": values[i : i+2]}.Encode())
		s.seeOnly(".panel td", fmt.Sprintf("#%02d|#%02d", i, i+1))
	}
}

func testEventsAround(s shop) {
	// The events are a microsecond apart, which the browser's own times can't tell.
	start := time.Now().Add(-time.Minute).Truncate(time.Second)
	line := func(micros int, host, message string) string {
		return fmt.Sprintf(`{"time": %q, "host": %q, "message": %q}`, start.Add(time.Duration(micros)*time.Microsecond).Format(time.RFC3339Nano), host, message)
	}
	events := []string{line(60, "web'1", "twin"), line(60, "web'1", "crash"), line(61, "web2", "elsewhere")}
	for i := range 63 {
		if i != 60 {
			events = append(events, line(i, "web'1", fmt.Sprint("line", i)))
		}
	}
	s.send("logs", events...)
	s.follow("dataset=logs&words=crash")
	s.click(".event", "crash")
	s.click("a", "Show the events around it")
	s.seeOnly("#around .origin b", "crash")
	s.await(`/^line10\|.*\|line59\|(twin\|crash|crash\|twin)\|line61\|line62$/.test(text('#around .event b'))`, "true")
	s.see("#around", "2 events here have this very time")
	s.see("#around .more", "Show more|There are no later ones")
	s.photograph("around")
	s.click("#around button", "Show more")
	s.await(`all('#around .event').length`, "64")
	s.click(".chip button[title=Remove]", "")
	s.see("#around", "elsewhere")
	s.seeOnly("#around .origin b", "crash")

	s.follow("dataset=logs&tab=tail")
	s.see("#tail", "following")
	s.send("logs", line(60, "web'1", "late"))
	s.click("#tail .event", "late")
	s.click("a", "Show the events around it")
	s.seeOnly("#around .origin b", "late")

	s.send("traces", `{"host.arch": "amd64", "span_id": "s", "trace_id": "t", "name": "GET /cart", "service.name": "shop", "duration_ms": 1250, "status_code": "error"}`)
	s.follow("dataset=traces")
	s.see(".summary-cell > *", "GET /cart|shop|1.25 s|host.arch amd64")
}
