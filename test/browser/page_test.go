package browser

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// The parts share a browser, and so a token, and must run in this order. The last two kill nodes.
func TestPage(t *testing.T) {
	browser := startBrowser(t)
	c := harness.Start(t, "--demo", "--no-restart", "--shards", "8", "--replicas", "1", "--log", "3", "--blob", "1")
	browser.run("investigation", func(p tab) { testInvestigation(p, c) })
	browser.run("dashboards", func(p tab) { testDashboards(p, c) })
	browser.run("editor", func(p tab) { testEditor(p, c) })
	token := c.Tenant("acme")
	browser.run("tokens", func(p tab) { testTokens(p, c, token, c.Tenant("stranger")) })
	browser.run("figures", func(p tab) { testFigures(p, c, token) })
	browser.run("rules", func(p tab) { testRules(p, c, token) })
	browser.run("hostile", func(p tab) { testHostileEvents(p, c, token) })
	browser.run("cluster", func(p tab) { testCluster(p, c) })
	browser.run("partial", func(p tab) { testPartial(p, c, token) })
}

// From the demo's alert to the chart, the cause, the events and a trace.
func testInvestigation(p tab, c *harness.Cluster) {
	var address []byte
	harness.Eventually(p.t, "the demo prints a link", func() error {
		out, _ := os.ReadFile(c.LogPath("up"))
		address = regexp.MustCompile(`http://\S+/#view=alerts\S+`).Find(out)
		if address == nil {
			return fmt.Errorf("it says %s", out)
		}
		return nil
	})
	p.open(string(address))
	p.see("#history", "firing")
	p.see("#history", "service checkout")
	p.click("#backtest button", "the last hour")
	p.await(`all('.timeline .firing').length > 0 && all('.timeline .ok').length > 100`, "true")
	p.photograph("alert")

	p.await(`{ $('#history tr', 'firing')?.querySelector('.investigate')?.click(); return link.has('filter'); }`, "true")
	p.see(".chip", "status >= 500×|service = checkout")
	p.see("#chart", "complete")
	p.see("#below", "connection pool exhausted")
	p.hover(0.5, 0.5)
	p.see(".tooltip", "checkout")
	p.photograph("errors")

	// All the requests, and what sets the slow ones apart.
	p.click(".chip button[title=Remove]", "")
	p.await(`text('.chip') === 'service = checkout×'`, "true")
	p.click(".chip button[title=Remove]", "")
	p.await(`link.has('filter')`, "false")
	p.enter("range", "15m")
	p.await(`link.get('last')`, "15m")
	// That range moves with the clock, so fix one in which the earlier incident is from 0.40 to 0.53 of the way across.
	link, err := url.ParseQuery(p.eval("link"))
	p.must(err)
	from := firstIncident(p, c).Add(-6 * time.Minute).Truncate(time.Second)
	link.Del("last")
	link.Set("from", from.Format(time.RFC3339))
	link.Set("to", from.Add(15*time.Minute).Format(time.RFC3339))
	p.follow(link.Encode())
	p.await(`all('[name=by] option').length > 5`, "true")
	p.enter("measure", "heatmap")
	p.see("#chart .summary", "duration_ms")
	p.drag(0.38, 0.01, 0.56, 0.24)
	p.see(".difference", "checkout-3")
	p.await(`/2.4.0..(>?9\d|100)% vs <?\d%/.test(text('.difference'))`, "true")
	p.click(".field-name", "host")
	p.photograph("explore")
	p.click("header button", "Theme")
	p.photograph("explore-dark")
	p.click("header button", "Theme")

	p.with(".difference-value", "2.4.0", "e.querySelector('.include').click()")
	p.see(".chip", "version = 2.4.0")
	p.click("[role=tab]", "Events")
	p.enter("words", `"pool exhausted"`)
	p.click(".search-bar button", "Search")
	p.await(`link.get('words')`, "pool")
	p.await(`all('.event').length > 0 && all('.event').every(e => e.textContent.includes('pool exhausted'))`, "true")
	p.click(".event", "")
	p.see(".detail", "checkout-3")
	p.photograph("event")
	p.click("a", "Show the trace")
	p.see("#trace", "5 spans")
	p.click(".span", "wait for a connection")
	p.see("#trace .detail", "connection pool exhausted")
	p.photograph("trace")
}

// firstIncident returns the time of the demo's first request on the bad release.
func firstIncident(p tab, c *harness.Cluster) time.Time {
	answer, err := c.Client(p.eval(`localStorage.getItem('tenant-token')`)).Query(p.t.Context(), client.Query{SQL: "SELECT min(time) FROM requests WHERE version = '2.4.0'"})
	p.must(err)
	began, err := time.Parse(time.RFC3339Nano, fmt.Sprint(answer.Rows[0][0]))
	p.must(err)
	return began
}

func testDashboards(p tab, c *harness.Cluster) {
	p.open(c.URL + "/#view=dashboards") // A new tab is signed in.
	p.click("a", "shop")
	p.await(`all('.panel .dot.good').length`, "11")
	p.photograph("dashboard")
	const total = `$('.panel .total').textContent`
	p.await(total+" !== "+literal(p.eval(total)), "true") // It is live.

	p.enter("var.service", `"cart"`)
	p.await(`text('.panel:nth-child(5) .legend') === 'cart+−'`, "true")
	p.await(`all('.panel .dot.good').length`, "11")
	p.drag(0.3, 0.5, 0.6, 0.5)
	p.await(`link.has('from') && link.get('var.service')`, "cart")

	p.click(".panel h2 a", "Error rate")
	p.see(".chip", "service = cart")
	p.eval("history.back()")

	p.click("button", "Edit")
	p.click(".panel-editor button[title=Remove]", "")
	p.photograph("dashboard-edit")
	p.click("button", "Save")
	p.await(`!!$('button', 'Export') && all('.panel').length`, "10")

	p.eval(`{ URL.createObjectURL = blob => (blob.text().then(text => window.exported = text), '#'); HTMLAnchorElement.prototype.click = () => {}; }`)
	p.click("button", "Export")
	p.await(`window.exported`, "panels")
	p.follow("view=dashboards")
	p.click("button", "Import")
	p.enter("name", "copy")
	p.enter("json", `{"panels": 1}`)
	p.click("dialog button", "Save")
	p.see("dialog", "not a dashboard")
	p.enter("json", p.eval("window.exported"))
	p.click("dialog button", "Save")
	p.see("h1", "copy")
	p.await(`all('.panel .dot.good').length`, "10")

	p.follow("dataset=requests&by=region")
	p.click("button", "Add to dashboard")
	p.enter("dashboard", "copy")
	p.photograph("dialog")
	p.click("dialog button", "Save")
	p.see(".panel:nth-child(11)", "Events by region")
	p.see(".panel:nth-child(11) .legend", "eu-west")
}

// endlessSQL would run until its time is up.
const endlessSQL = `SELECT count(*) FROM generate_series(1, 9000000) i WHERE length(md5(repeat(i::text, 20000))) = 0`

func testEditor(p tab, c *harness.Cluster) {
	const editor = `$('#editor')?.shadowRoot?`
	p.open(c.URL + "/#dataset=requests&by=service")
	p.click("button", "Open as SQL")
	p.see(".legend", "checkout")
	p.await(editor+".querySelector('.cm-content')?.textContent", "$range")
	p.photograph("sql")

	p.follow("view=sql")
	p.await(editor+".querySelector('.cm-content')?.textContent === ''", "true")
	p.eval(editor + ".querySelector('.cm-content').focus()")
	p.press("SELECT 1 AS one FROM requests WHERE durat")
	p.await(editor+".querySelector('.cm-tooltip-autocomplete')?.textContent", "duration_ms")
	p.press("ion_ms > 0 LIMIT 1")
	p.click("button", "Run")
	p.see("#below th", "one")

	p.follow("view=sql&sql=SELECT nonsense FROM")
	p.see("#below", "No answer: syntax")
	p.await(`!$('#below table')`, "true")
	p.click("[role=tab]", "History")
	p.see(".past", "AS one")

	p.eval(fmt.Sprintf(`{ fetch('v1/query', {method: 'POST', headers: {Authorization: 'Bearer ' + localStorage.getItem('tenant-token')},
		body: JSON.stringify({sql: %s, timeout: '5m'})}).then(reply => window.outcome = reply.status); }`, literal(endlessSQL)))
	p.click("[role=tab]", "Running")
	p.with("#below tr", "md5", "e.querySelector('button').click()")
	p.await(`window.outcome`, "409")
}

// Anyone can send a link with a token, so it replaces another only with the user's consent.
func testTokens(p tab, c *harness.Cluster, mine, theirs string) {
	p.open(c.URL)
	p.click("button", "Sign out")
	p.await(`localStorage.getItem('tenant-token') + ' ' + localStorage.getItem('sql-history')`, "null null")
	p.enter("token", "slt_wrong")
	p.click("button", "Sign in")
	p.await(`text('#sign-in [role=alert]') !== ''`, "true")
	p.enter("token", mine)
	p.click("button", "Sign in")
	p.await(`!$('#sign-in')`, "true")
	for _, step := range []struct {
		offered  string
		consents bool
		asks     int
		held     string
	}{
		{offered: theirs, asks: 1, held: mine},
		{offered: mine, held: mine},
		{offered: theirs, consents: true, asks: 1, held: theirs},
		{offered: mine, consents: true, asks: 1, held: mine},
	} {
		p.eval(fmt.Sprintf(`{ window.asks = 0; window.confirm = () => (window.asks++, %t); location.hash = 'token=%s'; }`, step.consents, step.offered))
		p.await(`location.href.includes('slt_')`, "false")
		if got, want := p.eval(`[window.asks, localStorage.getItem('tenant-token')]`), fmt.Sprintf("%d,%s", step.asks, step.held); got != want {
			p.t.Fatalf("after %+v, the questions asked and the token held are %s", step, got)
		}
	}
}

func send(p tab, c *harness.Cluster, token, dataset string, events ...string) {
	p.t.Helper()
	_, err := c.Client(token).Send(p.t.Context(), dataset, client.Batch{Body: []byte(strings.Join(events, "\n"))})
	p.must(err)
}

// Ranges, filters and the back button, over events whose counts are known.
func testFigures(p tab, c *harness.Cluster, token string) {
	start := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	var events []string
	for i := range 1000 { // one a second
		events = append(events, fmt.Sprintf(`{"time": %d, "n": %d, "user": "u%d", "text": "word%d"}`, start.Unix()+int64(i), i, i%100, i%2))
	}
	send(p, c, token, "counted", events...)
	const count = "#chart .summary b"
	p.open(c.URL + "/#dataset=counted&by=user")
	p.see("#chart", "Nothing matches")
	p.enter("range", "edit")
	p.enter("from", "2020-01-01")
	p.enter("to", "2020-01-01 00:16:40")
	p.click("dialog button", "Apply")
	p.see(count, "1,000 events")
	p.await(`all('.legend li').length + text('.legend li:last-child')`, "9(other)")

	p.drag(0.205, 0.5, 0.495, 0.5) // The buckets are 10 s wide.
	p.await(`link.get('from') + ' ' + link.get('to')`, "2020-01-01T00:03:20Z 2020-01-01T00:08:20Z")
	p.see(count, "300 events")
	p.see("#fields", "text")
	p.enter("words", "-word0 n:>=300")
	p.click(".search-bar button", "Search")
	p.see(count, "100 events")
	p.with("#fields .top-values li", "u1", "e.querySelector('.exclude').click()")
	p.see(count, "98 events")
	for _, earlier := range []string{"100 events", "300 events", "1,000 events"} {
		p.eval("history.back()")
		p.see(count, earlier)
	}
	p.await(`$('[name=words]').value === ''`, "true")

	p.click("[role=tab]", "What differs")
	p.see("#below", "Drag across a spike")
	p.drag(0.905, 0.5, 0.995, 0.5)
	p.see("#below .summary", "100 selected events 900 others")
	p.await(`all('.difference').length + text('.difference h3')`, "1n+") // Users and words are spread evenly.
	p.enter("words", "usr:u1")
	p.click(".search-bar button", "Search")
	p.see(".search-bar", "usr:u1 is searched for as text")

	p.follow(`dataset=counted&filter={"field":"n"}`)
	p.see("main", "A filter is damaged")
	p.follow("dataset=counted&last=1h")
	p.eval(`{ navigator.clipboard.writeText = async address => window.shared = address; }`)
	p.click("button", "Copy link")
	p.await("window.shared", "from=")
	if shared := p.eval("window.shared"); strings.Contains(shared, "last=") || strings.Contains(shared, "slt_") {
		p.t.Errorf("the link to share is %s", shared)
	}
}

func testRules(p tab, c *harness.Cluster, token string) {
	send(p, c, token, "jobs", `{"queue": "mail"}`, `{"queue": "mail"}`, `{"queue": "print"}`)
	p.open(c.URL + "/#dataset=jobs&by=queue")
	p.click("a", "Create alert")
	p.enter("window", "1h")
	p.enter("threshold", "1")
	p.enter("every", "1s")
	p.enter("name", "backlog")
	p.see(".legend", "mail")
	p.click("#backtest button", "the last day")
	p.see("#backtest", "rows at 1 of 120 times") // The events are later than all other evaluations.
	p.photograph("new-alert")
	p.click("button", "Create")
	p.see("#rule", "firing")
	p.await(`all('#alerts tbody tr').length + text('#alerts .pair')`, "1queue mail|value 2")

	p.click("button", "Edit")
	p.enter("sql", "SELECT queue FROM jobs WHERE false")
	p.click("dialog button", "Save")
	p.see("#history", "resolved")
	p.click("nav a", "Alerts")
	p.see("#rules", "okbacklog")
	p.click("a", "backlog")
	p.eval(`window.confirm = () => true`)
	p.click("button", "Delete")
	p.see("#rules", "no rules")
}

func testHostileEvents(p tab, c *harness.Cluster, token string) {
	const markup = `"'></td></option></textarea><img src=x onerror=window.hit=1><script>window.hit=1</script>`
	send(p, c, token, "hostile", fmt.Sprintf(`{%s: %[1]s, "__proto__": "x", "": 1, "a\u0000": 1, "trace_id": %[1]s}`, literal(markup)))
	harmless := func(where string) {
		p.t.Helper()
		p.see(where, markup)
		if got := p.eval(`[window.hit, document.querySelectorAll('main img, main script').length]`); got != ",0" {
			p.t.Fatalf("text became markup in %s: %s", where, got)
		}
	}
	p.open(c.URL + "/#dataset=hostile")
	p.enter("by", markup)
	p.click(".event", "")
	p.click(".field-name", "<img")
	for _, where := range []string{"#fields", "[name=by]", ".legend", ".top-values", ".event", ".detail dt", ".detail dd"} {
		harmless(where)
	}
	p.see(".detail", "__proto__")
	p.photograph("hostile")
	p.follow(url.Values{"view": {"sql"}, "sql": {"SELECT 1 FROM hostile WHERE time > '" + strings.ReplaceAll(markup, "'", "''") + "'"}}.Encode())
	p.see("#below [role=alert]", "<img src=x")
	p.follow(url.Values{"view": {"sql"}, "sql": {`SELECT "` + strings.ReplaceAll(markup, `"`, `""`) + `" FROM hostile`}}.Encode())
	harmless("#below th")
	harmless("#below td")

	// Spans that are each other's parents.
	send(p, c, token, "cycle", `{"trace_id": "t", "span_id": "a", "parent_span_id": "b"}`, `{"trace_id": "t", "span_id": "b", "parent_span_id": "a"}`)
	p.follow("view=trace&dataset=cycle&trace=t")
	p.see("#trace", "2 spans")

	// Each value, when it is clicked or chosen, must match its own event and no other.
	values := []string{`"x' OR true --"`, `"\\' OR true --"`, `"*/ OR true /* $$"`, `"nul\u0000' OR true --"`, `"$range\n"`,
		`9007199254740993`, `9007199254740992`, `200`, `"200"`, `true`, `null`}
	var events []string
	for i, value := range values {
		events = append(events, fmt.Sprintf(`{"id": "#%d#", "v\"": %s}`, i, value))
	}
	send(p, c, token, "values", events...)
	p.must(c.Client(token).PutDashboard(p.t.Context(), "values", json.RawMessage(`{"version": 1, "variables": [{"dataset": "values", "field": "v\""}],
		"panels": [{"kind": "sql", "sql": "SELECT string_agg(id, ''), '$variables' /* $variables */ FROM \"values\" WHERE $variables -- $variables"}]}`)))
	// Values that differ only in type or in their last digit are series of their own, and so is NULL.
	for hidden, want := range map[string]string{
		"1, 3, 4":                      `(none)|true|x' OR true --|"200"|200|9007199254740992|9007199254740993`,
		"0, 1, 2, 4, 5, 6, 7, 10":      "nul\x00' OR true --|true",
		"0, 1, 2, 3, 4, 5, 6, 7, 8, 9": "(none)",
	} {
		p.follow(url.Values{"dataset": {"values"}, "by": {`v"`}, "where": {"trim(id, '#')::int NOT IN (" + hidden + ")"}}.Encode())
		for name := range strings.SplitSeq(want, "|") {
			p.await(`all('.legend .clip').some(e => e.textContent === `+literal(name)+`)`, "true")
		}
		p.await(`text('#chart').includes('(other)')`, "false")
	}
	for i, value := range values {
		id := fmt.Sprintf("#%d#", i)
		p.follow(url.Values{"view": {"dashboards"}, "dashboard": {"values"}, `var.v"`: {value}}.Encode())
		p.await(`text('.panel td') === `+literal(id+"|$variables"), "true")
		if value == "null" {
			continue
		}
		p.follow("dataset=values")
		p.click(".event", id)
		p.with(".detail > div", `v"`, "e.querySelector('.include').click()")
		p.await(`all('.event').length === 1 && text('.event')`, id)
		p.click(".chip button[title=Invert]", "")
		p.await(fmt.Sprintf(`all('.event').length === %d && !text('.event').includes(%q)`, len(values)-1, id), "true")
	}

	p.follow("view=alerts&rule=..")
	p.see("main", "is not a name")
	p.await(`problems.length`, "0")
	if got := p.eval(`{ window.problems.push = () => {}; try { $('main').innerHTML = '<b>'; } catch (e) { return e.name; } }`); got != "TypeError" {
		p.t.Error("the policy lets scripts write markup")
	}
}

func testCluster(p tab, c *harness.Cluster) {
	p.open(c.URL)
	p.click("nav a", "Cluster")
	p.see("#sign-in", "admin")
	p.enter("token", c.AdminToken)
	p.click("button", "Sign in")
	p.see("#tiles", fmt.Sprintf("%d of %[1]d", len(c.Nodes)))
	p.await(`/Ingest rate[1-9].*Replay lag\d.*Short copies\d.*Compaction debt\d/.test(text('#tiles'))`, "true")
	p.await(`/demo2[1-9]/.test(text('#tenants'))`, "true")
	p.await(`/put_datasetdemodataset=traces token=.*create_tokendemo/.test(text('#audit'))`, "true")
	p.with("#tenants tr", "demo", "e.querySelector('button').click()")
	p.see("#audit h2", "of demo")
	p.await(`text('#audit').includes('retention=24h') && !text('#audit').includes('acme')`, "true")
	p.eval(fmt.Sprintf(`{ fetch('v1/query', {method: 'POST', headers: {Authorization: 'Bearer ' + %s},
		body: JSON.stringify({sql: %s, timeout: '5m'})}).then(reply => window.outcome = reply.status); }`, literal(c.Tenant("demo")), literal(endlessSQL)))
	p.await(`{ all('#queries tr').find(e => /^running.*md5/.test(e.textContent))?.querySelector('button').click(); return window.outcome; }`, "409")
	p.await(`JSON.stringify(localStorage).includes(`+literal(c.AdminToken)+`)`, "false")
	c.Node("query-2").Kill()
	p.see("#nodes tbody tr", "query-2query-2not ready")
	p.photograph("cluster")
}

// Each log has one replica here, so a dead log node takes some shards with it.
func testPartial(p tab, c *harness.Cluster, token string) {
	api, err := client.New(client.Config{URLs: []string{c.URL}, Token: token, RetryFor: time.Second})
	p.must(err)
	for i := range 12 { // some will have their home on a node that lives
		_, err := c.Client(token).Configure(p.t.Context(), fmt.Sprint("wide", i), client.Settings{Partitions: 8})
		p.must(err)
		for range 24 {
			send(p, c, token, fmt.Sprint("wide", i), `{"text": "here"}`)
		}
	}
	p.open(c.URL)
	for _, n := range c.Role("log") {
		n.Kill()
		for i := range 12 {
			answer, err := api.Query(p.t.Context(), client.Query{SQL: fmt.Sprint("SELECT count(*) FROM wide", i), AllowPartial: true})
			if err == nil && answer.Partial && fmt.Sprint(answer.Rows[0][0]) != "0" {
				p.follow(fmt.Sprint("dataset=wide", i))
				p.see("#chart .summary", fmt.Sprintf("at least %v event", answer.Rows[0][0]))
				p.see("#fields .field", "text")
				p.photograph("partial")
				p.follow(fmt.Sprint("words=absent&dataset=wide", i))
				for _, panel := range []string{"#chart", "#below"} {
					p.see(panel, fmt.Sprint("Partial answer. Events are missing from these shards: ", answer.MissingShards[0]))
					p.see(panel, "Unknown")
				}
				p.await(`/complete|0 events/.test(text('main'))`, "false")
				testFailedRefresh(p, c)
				return
			}
		}
	}
	p.t.Error("no answer was partial")
}

// What a live page shows must go once it can't be refreshed.
func testFailedRefresh(p tab, c *harness.Cluster) {
	c.Node("query-1").Kill()
	p.see("#chart", "No answer")
	p.see("#below", "No answer")
	p.await(`all('.answer').length`, "0")
}
