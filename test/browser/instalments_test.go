package browser

import (
	"fmt"
	"time"
)

// inInstalments stands in for a slow scan. A request that asks for instalments gets the real answer's newest row at once, and the rest of
// the reply when the test calls finish, with the last line or with nothing.
const inInstalments = `!JSON.parse(options.body).instalments ? real() : real().then(async reply => {
	const whole = JSON.parse((await reply.text()).trim().split('\n').pop());
	const newest = whole.rows.toSorted().at(-1);
	const line = value => new TextEncoder().encode(JSON.stringify(value) + '\n');
	const body = new ReadableStream({start(stream) {
		const first = line({since: newest[0], instalment: {...whole, rows: [newest]}});
		stream.enqueue(first.slice(0, 20));
		stream.enqueue(first.slice(20));
		window.finish = last => { if (last) stream.enqueue(line(last === 'whole' ? whole : last)); stream.close(); };
	}});
	return new Response(body, {headers: {'Content-Type': 'application/x-ndjson'}});
})`

func testInstalments(s shop) {
	s.send("requests", fmt.Sprintf(`{"time": %d}`, time.Now().Add(-10*time.Minute).Unix()))
	// A panel is still loading while it shows an instalment, so the usual helpers would pass over it.
	const panel = `document.querySelector('.panel')?.textContent`
	const replaced = `!document.querySelector('.newest') && text('.panel')`
	open := func(name, definition string) {
		s.putDashboard(name, "", definition)
		s.follow("view=dashboards&dashboard=" + name)
		s.await(`document.querySelector('.panel h2')?.textContent`, name)
		s.await(panel, "Only the events since")
	}
	const chart = `{"title": %q, "kind": "chart", "search": {"dataset": "requests"}}`
	s.follow("view=alerts")
	s.intercept("v1/query", inInstalments)

	open("whole", fmt.Sprintf(chart, "whole"))
	s.await(panel, "at least 63 events")
	s.await(`!document.querySelector('.panel .dot.good')`, "true")
	s.photographAsItIs("newest-first")
	s.eval(`finish('whole')`)
	s.await(replaced+` && text('.panel .summary b')`, "64 events")

	// An instalment never stays on the screen in place of an answer that did not come.
	open("failed", fmt.Sprintf(chart, "failed"))
	s.eval(`finish({error: {code: 'timeout', message: 'out of time'}})`)
	s.await(`!$('.panel .summary') && `+replaced, "No answer: out of time")

	open("cut", `{"title": "cut", "kind": "table", "sql": "SELECT date_trunc('minute', time), count(*) FROM requests GROUP BY 1"}`)
	s.await(panel, "1 row")
	s.eval(`finish()`)
	s.await(`!$('.panel .summary') && `+replaced, "broke off")
}
