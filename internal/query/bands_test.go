package query

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/query/views/tally"
)

func TestABurnRateRuleIsServedByViews(t *testing.T) {
	t.Parallel()
	const text = `SELECT service, count(*) FILTER (WHERE status >= 500) / count(*),
		count(*) FILTER (WHERE status >= 500 AND time > now() - interval '5 seconds') / count(*) FILTER (WHERE time > now() - interval '5 seconds')` +
		alertWindow + " GROUP BY 1"
	s := withAlerts(t, text)
	s.eventually("each band has one view", func() bool { return s.nodes[0].views.Active() == 2 })
	for range 10 {
		s.stream(100)
		s.eraseSome()
		s.compare(text)
	}
	if active := s.nodes[0].views.Active(); active > 2 {
		t.Errorf("%d views are maintained", active)
	}
	s.expectEvents(tally.ServedInBands, tally.Served)
}

// The events lie on the very times that the queries compare with, and a nanosecond to each side.
func TestBandsAddUpToThePlainAnswer(t *testing.T) {
	t.Parallel()
	s := newFlowStage(t, 1, 1)
	first := s.clock.Load() - 10*second
	var list []event
	for i := range int64(300) {
		list = append(list, event{first + i%4*second + i%3 - 1, i % 50, i})
	}
	s.send(list)
	for i := range 200 {
		bound := func() string {
			return fmt.Sprint("time ", []string{"<", "<=", ">", ">="}[s.rng.IntN(4)], " ", stamp(first+s.rng.Int64N(5)*second))
		}
		text := []string{
			"SELECT count(*) FILTER (WHERE %s), sum(ms) FILTER (WHERE status >= 500 AND %s), count(*) FILTER (WHERE NOT %s OR ms > 3) FROM d",
			"SELECT %s, count(DISTINCT who) FILTER (WHERE %s) FROM d WHERE %s GROUP BY 1",
			"SELECT who, sum((%s)::int * v), max(CASE WHEN %s THEN status END), count(%s) FROM d GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
			"SELECT date_trunc('second', time), median(ms) FILTER (WHERE %s), bool_or(%s), min(time) FILTER (WHERE (%s) IN (true)) FROM d GROUP BY 1",
			"SELECT array_agg(v ORDER BY time, v) FILTER (WHERE %s AND k = 1), avg(ms * (%s)::int) FROM d WHERE %s OR k = 1",
		}[i%5]
		s.clock.Add(1)
		s.compare(fmt.Sprintf(text, bound(), bound(), bound()))
	}
	s.expectEvents(tally.ServedInBands)
}

func TestSummariesAnswerEachBand(t *testing.T) {
	t.Parallel()
	s, in := settledStage(t)
	middle := stamp(int64(s.snapshot(in).Summaries[0].Times.To))
	text := "SELECT status, sum(bytes), sum(bytes) FILTER (WHERE time >= " + middle + ") FROM d GROUP BY 1"
	if a := s.answer(text); a.Stats.RowsScanned > 0 {
		t.Errorf("%d rows were scanned", a.Stats.RowsScanned)
	}
	a, err := s.try(Request{SQL: "EXPLAIN " + text})
	s.must(err)
	if got := fmt.Sprint(a.Rows); !strings.Contains(got, "Band 2 of 2") || !strings.Contains(got, "Summaries: used for about") {
		t.Errorf("EXPLAIN gave %s", got)
	}
}
