package browser

import "fmt"

func testLiveTail(s shop) {
	s.visit("dataset=requests&where=status+%3D+418")
	s.click("button", "Live tail")
	s.see("#tail [role=status]", "following0 events")
	for batch := range 5 {
		events := []string{`{"status": 200}`}
		for n := range 500 {
			events = append(events, fmt.Sprintf(`{"time": "2001-01-01T00:00:00Z", "status": 418, "message": "<b>line %d</b>"}`, 500*batch+n))
		}
		s.send("requests", events...)
	}
	s.see("#tail [role=status]", "2,500 events")
	s.await(`String(new Set([...document.querySelectorAll('#tail tr.event b')].map((b) => b.textContent)).size)`, "2500")
	s.see("#tail tr.event", "<b>line 2499</b>")

	// An open event holds the list still, and what came meanwhile follows.
	s.click("#tail tr.event", "line 2499")
	s.see("#tail [role=status]", "paused")
	s.send("requests", `{"status": 418, "message": "meanwhile", "id": 9007199254740993}`)
	s.click("#tail tr.event", "line 2499")
	s.see("#tail tr.event", "9007199254740993")
	s.see("#tail [role=status]", "2,501 events")
}
