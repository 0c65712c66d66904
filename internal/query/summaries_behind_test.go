package query

import "testing"

func TestPanelsShareOneSearchForADeleteThatSummariesAreBehind(t *testing.T) {
	t.Parallel()
	s, in := settledStage(t)
	counts, blocks := &s.nodes[0].scanner.Summaries, int64(len(s.snapshot(in).Blocks))
	for key := range int64(2) {
		_, err := s.deleteKey(3 + key)
		s.must(err)
		before := counts.Searched.Load()
		for _, panel := range []string{"SELECT status, count(*) FROM d GROUP BY 1", "SELECT service, sum(bytes) FROM d GROUP BY 1", "SELECT avg(bytes) FROM d WHERE service = 'cart'"} {
			if a := s.answer(panel); a.Stats.RowsScanned > 0 {
				t.Errorf("%s scanned %d rows", panel, a.Stats.RowsScanned)
			}
		}
		if searched := counts.Searched.Load() - before; searched != blocks {
			t.Errorf("three panels searched %d blocks %d times", blocks, searched)
		}
	}
}
