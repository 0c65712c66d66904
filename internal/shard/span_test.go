package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/fixture"
)

// repeatAfterNarrowing has the same delete made without a key every 40 s, the first in four shards. It returns their spans.
func repeatAfterNarrowing(h *storedHistory, template Delete) (spans []uint32) {
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	configure := func(version uint64, w Width) {
		h.add(home, Applied, &Configure{Dataset: id, Settings: Settings{Version: version, Requested: w}, Width: w})
		h.add(home, Applied, &Converge{Dataset: id, Version: version})
	}
	configure(1, 4)
	for n := range 4 {
		r := template
		r.Dataset, r.Where, r.Covers, r.Key, r.KeyWindow = id, "true", Always, KeyOf(fmt.Sprint(n)), window
		r.Call = NewCall(h.dated(0), id.Tenant, "delete", "requests true", "", "")
		spans = append(spans, h.add(home, Applied, &r).Span)
		if n == 0 {
			configure(2, 1)
			h.add(home, Applied, &Narrow{Dataset: id, Change: 2, Span: 1, Version: 2})
		}
		h.now = h.now.Add(40 * time.Second)
	}
	h.add(home, Applied, &Mark{})
	return spans
}

// TN1. The stored history was written by a build from before Delete.RenewsSpan.
func TestStoredHistoryOfAnInheritedSpan(t *testing.T) {
	h := newStoredHistory(t)
	if got := fmt.Sprint(repeatAfterNarrowing(h, Delete{})); got != "[4 4 1 1]" {
		t.Errorf("the spans are %s", got)
	}
	fixture.Lines(t, "inherited-span.history", h.lines)
}

// TH1.
func TestStoredHistoryOfARenewedSpan(t *testing.T) {
	h := newStoredHistory(t)
	if got := fmt.Sprint(repeatAfterNarrowing(h, Delete{RenewsSpan: true})); got != "[4 4 4 4]" {
		t.Errorf("the spans are %s", got)
	}
	fixture.Lines(t, "renewed-span.history", h.lines)
}
