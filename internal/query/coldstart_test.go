package query

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/tally"
)

// coldStage has a node that has just started, and so many events of a minute ago that a view of them is an investment. Its reads call the hook.
func coldStage(t *testing.T, hook func(context.Context, string) error) *loneStage {
	s := newLoneStage(t, 1)
	s.widen, s.readsFrom = nil, hookedStore{s.blobs, hook}
	s.restart()
	list, from := events(540_000, 0), s.clock.Load()-60*second
	for i := range list {
		list[i].time = from + int64(i/50)*int64(time.Millisecond)
	}
	_, err := s.compact(s.cluster.send(list).shard)
	s.must(err)
	return s
}

func coldAlert(n int) string {
	return fmt.Sprintf("SELECT count(*), sum(v + %d) FROM d WHERE time > now() - interval '2 minutes'", n)
}

func (s *loneStage) untilAlertsAreBuilt(alerts int) {
	s.eventually("the alerts are read from their views", func() bool {
		time.Sleep(time.Second)
		for n := range alerts {
			a, err := s.try(Request{SQL: coldAlert(n)})
			s.must(err)
			s.compareWithScan(coldAlert(n), a)
			if a.Stats.RowsScanned > 0 {
				return false
			}
		}
		return true
	})
}

func TestFirstAlertsScanAndAreThenFoldedFromOneReadOfTheirRows(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := coldStage(t, func(context.Context, string) error { return nil })
		const alerts = 3
		for n := range alerts {
			s.compare(coldAlert(n))
		}
		if active := s.nodes[0].views.Active(); active > 0 {
			t.Errorf("%d views were begun at first sight", active)
		}
		time.Sleep(time.Second)
		s.clock.Add(second)
		s.compare(coldAlert(0))
		if active := s.nodes[0].views.Active(); active != alerts {
			t.Errorf("%d views were begun when the first alert came again", active)
		}
		s.untilAlertsAreBuilt(alerts)
		if s.count(tally.Backfilled) == 0 || s.count(tally.PaneBuilt) > 0 {
			t.Errorf("%d segments were read into the flow, and %d panes were built from blocks", s.count(tally.Backfilled), s.count(tally.PaneBuilt))
		}
	})
}

func TestFirstAlertsGetViewsAfterTheirFillHasFailed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var failing atomic.Bool
		s := coldStage(t, func(context.Context, string) error {
			if failing.Load() {
				return errors.New("the blob nodes are down")
			}
			return nil
		})
		s.compare(coldAlert(0))
		_, err := s.compact(s.cluster.send(events(1, s.clock.Load()-60*second)).shard) // The node has yet to read the new block.
		s.must(err)
		failing.Store(true)
		time.Sleep(time.Second)
		s.clock.Add(second)
		if _, err := s.try(Request{SQL: coldAlert(0)}); err == nil {
			t.Fatal("the alert needed no block")
		}
		if s.nodes[0].views.Active() == 0 {
			t.Fatal("the set has not invested")
		}
		failing.Store(false)
		s.untilAlertsAreBuilt(1)
	})
}
