package browser

import (
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func testRefreshWhileReading(s shop) {
	s.putRule(client.Rule{Name: "teapots", SQL: "SELECT count(*) FROM requests WHERE status = 418 HAVING count(*) > 0"})
	s.follow("view=alerts")
	s.see("#rules td .badge", "ok")
	s.with("#rules a", "teapots", "getSelection().selectAllChildren(e)")
	s.send("requests", `{"status": 418}`)
	s.see("#rules td .badge", "firing")
	s.await("getSelection()", "teapots")
	s.eval("getSelection().empty()")

	// While replies are held up, the state is marked as old.
	s.hold("")
	s.see("#rules .age", "not current: as of")
	s.release()
	s.await(`!$('.age') && text('#rules')`, "firing")

	s.putDashboard("d", "", `{"title": "Requests", "kind": "number", "search": {"dataset": "requests"}}, {"title": "Latest", "kind": "events", "search": {"dataset": "requests"}}`)
	s.follow("view=dashboards&dashboard=d")
	s.seeOnly(".total", "64")
	s.click(".event", "")
	s.seeOnly(".live", "Paused")
	s.see(".panel:first-child .age", "paused: as of")
	s.send("requests", `{"status": 418}`)
	s.photograph("paused")
	s.click(".event[aria-expanded=true]", "")
	s.seeOnly(".total", "65")
	s.await(`!$('.age') && text('.live')`, "Live")
}

func TestTheClusterScreenSaysWhenItsFiguresAreOld(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := harness.Start(t, "--shards", "4", "--no-restart")
	browser.run("cluster", func(p tab) {
		p.open(c.URL + "/#view=cluster")
		p.enter("token", c.AdminToken)
		p.click("button", "Sign in")
		p.await(`!$('.age') && /ready(\d+) of \1/.test(text('#tiles'))`, "true")
		for _, n := range c.Role("log")[:2] {
			n.Pause()
			defer n.Resume()
		}
		p.see(".age", "not current: as of")
		p.photograph("old-figures")
		p.see("#nodes", "not ready")
	})
}
