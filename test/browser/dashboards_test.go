package browser

import (
	"fmt"
	"strings"
)

const serviceVariable = `{"dataset": "requests", "field": "service"}`

func testSavingPanels(s shop) {
	// What is added is what the editor holds, and not what was last run.
	s.follow("view=sql&sql=SELECT count(*) FROM requests WHERE $range")
	s.seeOnly("#below td", "63")
	s.typeSQL(" and status>=500")
	s.click("button", "Add to dashboard")
	s.enter("dashboard", "errors")
	s.enter("title", "Errors")
	s.click("dialog button", "Save")
	s.seeOnly(".panel td", "37")

	// The same goes for a search that has been typed, and not yet run.
	typeAndClick := func(control string) {
		s.visit("dataset=requests")
		s.see("#fields", "service")
		s.enter("words", "status>=500")
		s.enter("where", "service IS NOT NULL")
		s.click("#chart .quiet", control)
	}
	typeAndClick("Add to dashboard")
	s.enter("dashboard", "typed")
	s.click("dialog button", "Save")
	s.seeOnly(".panel .summary b", "5 events")
	typeAndClick("Open as SQL")
	s.seeOnly("#below td:last-child", "5")
	typeAndClick("Create alert")
	s.seeOnly("form .summary b", "5 events")

	for i, added := range []struct{ search, kind, title, selector, figures string }{
		{"measure=p99&of=duration_ms&by=service", "number", "p99 of duration_ms", ".total", "900"},
		{"measure=heatmap&of=duration_ms&by=service", "number", "Events", ".total", "63"},
		{"measure=heatmap&of=duration_ms&by=service", "chart", "Heat map of duration_ms", ".summary", "duration_ms, with up to 32 events in a cell."},
		{"measure=max&of=duration_ms&by=level", "top", "max of duration_ms by level", ".top-values .muted", "900|30|20"},
		{"measure=max&of=duration_ms&words=connection", "events", "Latest events", ".event b", "connection pool exhausted"},
	} {
		s.visit("dataset=requests&" + added.search)
		s.click("button", "Add to dashboard")
		s.enter("dashboard", fmt.Sprint("d", i))
		s.enter("kind", added.kind)
		s.click("dialog button", "Save")
		s.seeOnly(".panel h2", added.title)
		s.seeOnly(".panel "+added.selector, added.figures)
	}

	// A panel that was saved under a false title says what its figure is.
	s.putDashboard("old", "", `{"title": "p99 by service", "kind": "number", "search": {"dataset": "requests", "measure": "p99", "of": "duration_ms", "by": "service"}},
		{"title": "Heat map of duration_ms", "kind": "number", "search": {"dataset": "requests", "measure": "heatmap", "of": "duration_ms"}}`)
	s.follow("view=dashboards&dashboard=old")
	s.seeOnly(".caption", "p99 of duration_ms, not split by service|Events")

	// A replaced panel keeps its kind, and still follows the variable.
	s.putDashboard("levels", serviceVariable, `{"title": "Levels", "kind": "top", "search": {"dataset": "requests", "by": "level"}}`)
	s.follow(`view=dashboards&dashboard=levels&var.service="checkout"`)
	s.seeOnly(".top-values .muted", "2|1")
	s.click(".panel h2 a", "Levels")
	s.seeCount(3)
	s.see("#fields", "service")
	s.enter("words", "status>=400")
	s.click(".search-bar button", "Search")
	s.seeCount(1)
	opened := s.eval("link")
	s.answer(true)
	s.click("button", "Add to dashboard")
	s.click("dialog button", "Save")
	s.seeOnly(".panel .top-values .muted", "1")
	s.enter("var.service", "")
	s.seeOnly(".panel .top-values .muted", "37|16|8")

	// A dashboard without that variable gets the figure that was on the screen.
	s.follow(opened)
	s.click("button", "Add to dashboard")
	s.enter("dashboard", "plain")
	s.click("dialog button", "Save")
	s.seeOnly(".panel .top-values .muted", "1")

	s.follow(opened)
	s.click("button", "Open as SQL")
	s.seeOnly("#below td:last-child", "1")
	s.await(`link.get('sql').includes('checkout')`, "false")

	s.follow("view=sql&sql=SELECT time - status * interval '1 second', max(duration_ms) FROM requests GROUP BY 1 ORDER BY 2")
	s.see(".legend", "max")
	s.click("button", "Add to dashboard")
	s.enter("dashboard", "rows")
	s.enter("title", "Rows")
	s.enter("kind", "table")
	s.click("dialog button", "Save")
	s.seeOnly(".panel td:last-child", "10|20|30|50|900")
}

func testVariables(s shop) {
	s.send("logs", `{"service": "checkout"}`, `{"service": "mailer"}`, `{"service": "mailer"}`, `{"service": "mailer"}`, `{"service": "mailer"}`)
	panels := []string{`{"title": "Built", "kind": "number", "search": {"dataset": "logs"}}`}
	for _, sql := range []string{
		`SELECT count(*) FROM logs WHERE $range AND $variables`,
		`SELECT count(*) FILTER (WHERE $variables) /* FROM /* logs */ ' */ FROM "requests" r WHERE extract(year FROM time) IS DISTINCT FROM 1`,
		`SELECT (SELECT count(*) FROM requests WHERE $variables) * 100 + (SELECT count(*) FROM logs WHERE $variables)`,
		`WITH logs AS (SELECT service FROM requests) SELECT count(*) FROM logs WHERE $variables`,
		`SELECT count(*) FROM logs l RIGHT JOIN requests AS r ON r.service = l.service WHERE $variables`,
		`SELECT sum(n) FROM (SELECT count(*) AS n FROM logs WHERE $variables UNION ALL SELECT count(*) FROM requests WHERE $variables) t`,
		`SELECT count(*) FROM requests -- $variables`,
	} {
		panels = append(panels, fmt.Sprintf(`{"title": "SQL %d", "kind": "sql", "width": 3, "sql": %s}`, len(panels), literal(sql)))
	}
	const figures, unfiltered = ".panel .total, .panel td", ".panel:has(.unfiltered) h2"
	s.putDashboard("one", serviceVariable, strings.Join(panels, ","))
	s.follow("view=dashboards&dashboard=one")
	s.seeOnly(figures, "5|5|63|6305|63|63|68|63")
	s.enter("var.service", `"checkout"`)
	s.seeOnly(figures, "5|5|3|305|3|3|8|63")
	s.seeOnly(unfiltered, "Built|SQL 1|SQL 7")
	s.photograph("variables")

	s.putDashboard("both", serviceVariable+`, {"dataset": "logs", "field": "service"}`, strings.Join(panels, ","))
	s.follow(`view=dashboards&dashboard=both&var.service="checkout"`)
	s.seeOnly(figures, "1|1|3|301|3|3|4|63")
	s.seeOnly(unfiltered, "SQL 7")
	s.seeOnly(".variable option", "All|(none)|cart|checkout|mailer|pay_outs|payments")
}

func testDamagedDashboard(s shop) {
	const bad = `{"title": "Slow", "kind": "chart", "search": {"dataset": "requests", "measure": "median", "of": "duration_ms"}}`
	s.putDashboard("d", `{"field": ""}`, bad+`, null, {"kind": "pie"}, {"kind": "top", "search": {}},
		{"kind": "number", "search": {"dataset": "requests", "filters": [{"field": "status"}]}},
		{"kind": "number", "search": {"dataset": "requests", "words": "pool OR"}},
		{"title": "All", "kind": "number", "search": {"dataset": "requests"}}`)
	s.follow("view=dashboards&dashboard=d")
	s.seeOnly(".total", "63")
	s.see(".panel:first-child [role=alert]", "not “median”")
	s.await(`all('.panel [role=alert]').length`, "6")
	s.photograph("damaged")
	s.click("button", "Edit")
	s.click(".panel:nth-child(2) button[title=Remove]", "")
	s.click("button", "Save")
	s.await(`!!$('button', 'Export') && all('.panel').length`, "6")
	document, err := s.api.Dashboard(s.t.Context(), "d")
	s.must(err)
	if !strings.Contains(string(document), `"measure":"median"`) {
		s.t.Errorf("the panel that can't be read was not kept: %s", document)
	}

	s.follow("view=dashboards")
	s.click("button", "Import")
	s.enter("name", "copy")
	s.enter("json", string(document))
	s.click("dialog button", "Save")
	s.see("dialog", "“Slow” can’t be read")
}
