package query

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/query/views"
)

const burstQuery = "SELECT k % 3, count(*), sum(v) FROM d GROUP BY 1 ORDER BY 1"

// newBurstStage returns one whose view covers more rows than a repair searches in one step.
func newBurstStage(t *testing.T) *stage {
	s, list := newStage(t, 1), make([]event, 90_000)
	for i := range list {
		list[i] = event{historyStart + int64(i)*second/1000, s.rng.Int64N(2000), s.rng.Int64N(1000)}
	}
	_, err := s.compactInto(s.send(list).shard, 12)
	s.must(err)
	s.untilPanesServe(burstQuery)
	return s
}

func (s *stage) untilPanesServe(text string) {
	s.within(time.Minute, "panes alone serve "+text, func() bool {
		s.clock.Add(1)
		a, err := s.try(Request{SQL: text})
		s.must(err)
		return a.Stats.RowsScanned == 0 || s.count(views.AuditMismatch) > 0
	})
}

// deleteDuringARepair sends deletes while the repair of another reads its first blocks, until the two have shared the rest.
func (s *stage) deleteDuringARepair() {
	const repairTurn = 250 * time.Millisecond
	before := s.count(views.SearchShared)
	s.within(2*time.Minute, "two repairs share a search", func() bool {
		var deleted atomic.Bool
		first, next, done := s.rng.Int64N(2000), s.rng.Int64N(2000), make(chan error, 1)
		s.dropCaches()
		s.blobs.SetHook(func(_ context.Context, op blobtest.Op, _ string) error {
			if op == blobtest.Get && !deleted.Swap(true) {
				_, err := s.deleteKey(next)
				done <- err
				time.Sleep(repairTurn)
			}
			return nil
		})
		_, err := s.deleteKey(first)
		s.must(err)
		s.untilPanesServe(burstQuery)
		if deleted.Swap(true) {
			s.must(<-done)
		}
		s.untilPanesServe(burstQuery)
		return s.count(views.SearchShared) > before
	})
}

func TestRepairsThatShareASearchEachTakeTheirOwnRows(t *testing.T) {
	t.Parallel()
	s := newBurstStage(t)
	for range 3 {
		s.deleteDuringARepair()
		s.compare(burstQuery)
	}
	s.expectEvents(views.Served)
}
