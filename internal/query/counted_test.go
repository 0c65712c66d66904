package query

import (
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/internal/query/views/tally"
)

// A delete by k says nothing of the values that these count, and its rows hold their extremes.
var countedQueries = []string{
	"SELECT k % 2, count(DISTINCT v), min(v % 10), max(v % 10) FROM d GROUP BY 1 ORDER BY 1",
	"SELECT approx_count_distinct(v * 1000 + k) FROM d",
}

func TestDeletesSpoilNoPaneThatWasBuiltWithHelp(t *testing.T) {
	withHistory(t, func(t *testing.T, h *longHistory, _ bool) {
		for k := range 3 {
			h.delete(fmt.Sprint("k = ", k))
			for _, text := range countedQueries {
				want := h.ask(tenant, text)
				h.dropCaches()
				h.eventually("panes alone serve "+text, func() bool {
					got, err := h.owner.Query(t.Context(), tenant, Request{SQL: text, Timeout: MaxTimeout})
					h.must(err)
					got.Release()
					h.wantSame(text, got, want)
					return got.Stats.RowsScanned == 0
				})
			}
		}
		h.eventually("a pane is repaired", func() bool { return h.owner.views.Count(tally.PaneRepaired) > 0 })
		if n := h.owner.views.Count(tally.PaneSpoiled); n > 0 {
			t.Errorf("%d panes were spoiled", n)
		}
	})
}

func TestADeleteSpoilsNoSlice(t *testing.T) {
	t.Parallel()
	h := newSavedHistory(t, countedQueries[0])
	h.loseViews()
	_, err := h.deleteKey(3)
	h.must(err)
	h.scanAll()
	h.untilServed(h.texts[0], h.answers[0], 0)
	if h.count(tally.SliceRepaired) == 0 || h.count(tally.SliceUnusable) > 0 {
		t.Errorf("%d saved results were repaired, and %d given up", h.count(tally.SliceRepaired), h.count(tally.SliceUnusable))
	}
}
