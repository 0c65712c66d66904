package query

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/tally"
)

// FLO3: these blocks are small as they are stored, and have few rows.
func TestLongTextIsTakenInALittleAtATime(t *testing.T) {
	t.Parallel()
	const text = "SELECT count(*), sum(v) FROM d WHERE time > now() - interval '5 minutes' AND trace LIKE '%7 failed%'"
	s := newFlowStage(t, 1, 1, func(cfg *Config) { cfg.MemoryBytes = 64 << 20 })
	s.widen = func(e event, fields map[string]any) {
		fields["trace"] = fmt.Sprint(e.time, e.v, " failed", strings.Repeat(" at Filter.doFilter", 200))
	}
	s.stream(10)
	s.within(2*time.Minute, "an advance has too much text", func() bool {
		for range 8 { // A busy node gives a small window its view only after some runs.
			s.clock.Add(1)
			s.readsNoBlock(text)
		}
		for range 4 {
			s.stream(300)
		}
		s.compare(text)
		return s.count(tally.IntakeCut) > 0
	})
}

func TestAViewForgetsTheWarningsOfDeletedRows(t *testing.T) {
	t.Parallel()
	const window = " FROM d WHERE time > now() - interval '10 minutes'"
	texts := []string{"SELECT sum(odd)" + window, "SELECT count(*)" + window + " AND odd > 5", "SELECT max(odd)" + window,
		"SELECT odd % 2, count(*)" + window + " GROUP BY 1", "SELECT count(*) FILTER (WHERE odd > 5), median(odd)" + window}
	s := newFlowStage(t, 1, 1)
	s.widen = func(e event, fields map[string]any) {
		fields["odd"], fields["account"] = e.v, e.k
		if e.k == 3 {
			fields["odd"] = "503"
		}
	}
	for range 60 {
		s.stream(100)
	}
	for _, text := range texts {
		s.within(2*time.Minute, "a view serves "+text, func() bool {
			s.clock.Add(1)
			return s.compare(text)
		})
	}
	for _, warned := range []bool{true, false} {
		for _, text := range texts {
			a, err := s.try(Request{SQL: text})
			s.must(err)
			if strings.Contains(fmt.Sprint(a.Warnings), "of the wrong type") != warned {
				t.Errorf("%s has the warnings %q", text, a.Warnings)
			}
		}
		s.erase("account = 3", func(e event) bool { return e.k == 3 })
	}
}
