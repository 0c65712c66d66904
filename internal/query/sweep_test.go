package query

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// newBusyPast returns a stage with one shard whose blocks have a minute of events, up to some seconds ago.
func newBusyPast(t *testing.T) *savedHistory {
	h := &savedHistory{stage: newStage(t, 1)}
	list, start := make([]event, 30_000), h.clock.Load()-80*second
	for i := range list {
		list[i] = event{start + int64(i)*60*second/int64(len(list)), h.rng.Int64N(200), h.rng.Int64N(1000)}
	}
	h.shard = h.send(list).shard
	_, err := h.compactInto(h.shard, 12)
	h.must(err)
	return h
}

// A slice is made of what the first build left, whatever has happened to the blocks in between.
func TestSlicesOfASweepsResultsGiveThePlainAnswer(t *testing.T) {
	lateBlock := func(h *savedHistory) {
		list := events(2000, 0)
		for i := range list {
			list[i].time = h.clock.Load() - 30*second - h.rng.Int64N(40*second)
		}
		h.send(list)
		now := h.snapshot(h.shard)
		h.rewrite(h.shard, now.Position, &now.Dataset, func(b *shard.Block) bool { return b.Level == 0 })
	}
	for name, c := range map[string]struct {
		change func(*savedHistory)
		spares bool
	}{
		"nothing":     {func(*savedHistory) {}, true},
		"late events": {lateBlock, true},
		"a delete":    {func(h *savedHistory) { _, err := h.deleteKey(3); h.must(err) }, false},
		"new blocks":  {func(h *savedHistory) { _, err := h.compactInto(h.shard, 7); h.must(err) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newBusyPast(t)
			for _, text := range stageQueries[:3] {
				h.texts = append(h.texts, fmt.Sprintf(text, "time > now() - interval '30 minutes'"))
			}
			h.scanAll()
			h.askAll()
			h.clock.Add(-second - 1) // A query with an earlier now() gets a view, but is no further run. So nothing is saved yet.
			h.askAll()
			h.within(time.Minute, "the views are built", func() bool {
				return !slices.ContainsFunc(h.texts, func(text string) bool {
					a, err := h.try(Request{SQL: text})
					h.must(err)
					return a.Stats.BlocksCached == 0 || a.Stats.RowsScanned > 0
				})
			})
			c.change(h)
			h.scanAll()
			h.within(time.Minute, "a slice is saved", func() bool {
				h.askAll()
				return len(h.snapshot(h.shard).Slices) > 0
			})
			if spared := h.count(tally.RemnantSaved); c.spares && spared == 0 {
				t.Error("the blocks were scanned again")
			}
			h.loseViews()
			h.askAll()
			h.within(time.Minute, "a slice is read", func() bool { h.askAll(); return h.count(tally.SliceRead) > 0 })
			h.askAll()
			h.expectEvents(tally.PaneSwept)
		})
	}
}

func TestANewPanelIsSweptFromKeptRowsWithTheLateOnes(t *testing.T) {
	t.Parallel()
	s := withAlerts(t, "SELECT sum(v), count(DISTINCT who) FROM d WHERE time > now() - interval '3 minutes'")
	for i := 0; s.count(tally.PaneSweptFromFlow) < 20; i++ {
		if i == 100 {
			t.Fatal("too few panes were swept from the flow")
		}
		for range 10 {
			s.stream(600)
			s.compare("SELECT sum(v), count(DISTINCT who) FROM d WHERE time > now() - interval '3 minutes'")
		}
		text := fmt.Sprintf("SELECT count(DISTINCT who), sum(v), count(*) FROM d WHERE time > now() - interval '30 minutes' AND v <> %d", i)
		s.within(time.Minute, "a view serves "+text, func() bool {
			s.clock.Add(1)
			return s.compare(text)
		})
	}
}

// Deletes undo the builds that are under way, but not for ever.
func TestAViewIsBuiltDespiteAStreamOfDeletes(t *testing.T) {
	t.Parallel()
	h := newBusyPast(t)
	h.blobs.SetHook(func(_ context.Context, op blobtest.Op, _ string) error {
		if op == blobtest.Get { // So no step that reads a block ends without one.
			_, _ = h.deleteKey(-1)
		}
		return nil
	})
	const text = "SELECT count(*) FROM d WHERE time > now() - interval '30 minutes' AND v >= 0"
	h.within(time.Minute, "the view is built", func() bool {
		h.clock.Add(1)
		a := h.expect(text, "[[30000]]")
		return a.Stats.BlocksCached > 0 && a.Stats.RowsScanned == 0
	})
}
