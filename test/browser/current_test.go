package browser

import (
	"time"

	"github.com/lanternwatch/shardlog/client"
)

// No screen may show an old figure or state as the present one.

const totalPanel = `{"title": "Requests", "kind": "number", "search": {"dataset": "requests"}}`

func testOldFiguresNeverPassForNew(s shop) {
	s.putDashboard("d", serviceVariable, totalPanel)
	s.follow("view=dashboards&dashboard=d")
	s.seeOnly(".total", "63")
	s.see(".variable", "checkout")
	s.hold("query")
	s.enter("var.service", `"checkout"`)
	s.await("link", "checkout")
	s.enter("range", "1h")
	s.seeVisible(".panel", "^Requests Loading…$")
	s.see(".variable", "loading choices")
	s.photographAsItIs("loading")
	s.release()
	s.seeOnly(".total", "3")

	// A refresh that hangs marks the figure, and a second one does not take the mark away.
	s.visit("dataset=requests&live=off")
	s.seeCount(63)
	s.hold("query")
	s.click("button", "Refresh")
	s.seeVisible("#chart", "63 events.* not current as of .* not current: as of")
	s.click("button", "Refresh")
	s.eval(`{ window.drawn = false; requestAnimationFrame(() => setTimeout(() => drawn = true)); }`)
	s.await("drawn", "true")
	if s.eval(`document.querySelector('#chart .age.warn') && !document.querySelector('#chart .dot.good')`) != "true" {
		s.t.Error("after a second refresh, the old figure is not marked")
	}
	s.photographAsItIs("not-current")
	s.release()
	s.see("#chart .dot.good", "complete")
}

func (s shop) silence(name, rule string, length time.Duration) {
	s.t.Helper()
	err := s.api.PutSilence(s.t.Context(), client.Silence{Name: name, Match: map[string]string{"alertname": rule}, Until: time.Now().Add(length)})
	s.must(err)
}

func testSilencesThatCannotBeRead(s shop) {
	s.putRule(client.Rule{Name: "r", SQL: "SELECT count(*) FROM requests"})
	s.silence("s", "r", time.Hour)
	s.follow("view=alerts")
	s.see("#rules td .badge", "firing, silenced")
	s.photograph("silenced")
	s.fail("silences")
	s.seeVisible("#rules", "^No answer")
	s.release()
	s.see("#rules td .badge", "firing, silenced")
	s.hold("silences")
	s.see("#rules .age", "not current")
}

func testAHungTailAndList(s shop) {
	s.visit("dataset=requests&tab=tail")
	s.see("#tail [role=status]", "following")
	s.hold("tail")
	s.see("#tail [role=status]", "not current: as of")
	s.release()

	s.follow("view=dashboards")
	s.see("main", "none yet")
	s.putDashboard("later", "", totalPanel)
	s.see("main td", "later")
}

func testADashboardThatFailedToLoad(s shop) {
	s.putDashboard("d", "", totalPanel)
	s.fail("dashboards/d")
	s.follow("view=dashboards&dashboard=d&live=off")
	s.see("[role=alert]", "No answer")
	s.await(`'«' + !!$('button', 'Delete')`, "«false")
	s.release()
	s.seeOnly(".total", "63")

	// An open dashboard follows its definition.
	s.putDashboard("d", "", totalPanel+","+totalPanel)
	s.seeOnly(".total", "63|63")
}
