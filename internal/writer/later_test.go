package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
)

func (s *story) wantRefused(n int, want error) {
	s.t.Helper()
	before := s.batches()
	if err := s.insist(n); err != want || !slices.Equal(s.batches(), before) {
		s.t.Errorf("the repeat of the %s got %v, and left %v of %v", s.calls[n], err, s.batches(), before)
	}
}

// KEE1.
func TestAReplayTakesNoRowOfAReplacementThatTheRecoveryFinished(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.made = map[int]logtypes.Time{}
		s.do("batch", 1)
		s.widen(4)
		before := s.now()
		lost := s.do("delete", 1)
		s.refresh(2)
		s.lose(s.but(s.now(), 0, before))
		s.wantRefused(lost, errTakesLater)
	})
}

// KEE3.
func TestAReplayTakesNoBatchFromBeforeFinalize(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.made = map[int]logtypes.Time{}
		s.ClusterVersion = func() version.Cluster { return version.V3 - 1 }
		s.do("batch", 1)
		before := s.now()
		lost := s.do("delete", 1)
		s.lose(before)
		s.do("batch", 1)
		s.ClusterVersion = version.Latest
		s.wantRefused(lost, errTakesLater)
	})
}

func TestAReplayTakesNoBatchFromBetweenTwoRollbacks(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.made = map[int]logtypes.Time{}
		s.do("batch", 1)
		before := s.now()
		lost := s.do("delete", 1)
		s.lose(before)
		s.do("batch", 1)
		between := s.now()
		s.do("batch", 1)
		s.lose(between)
		s.wantRefused(lost, errTakesLater)
	})
}

func TestASalvagedDeleteIsRepeatedWithItsTime(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.made = map[int]logtypes.Time{}
		s.do("batch", 1)
		before := s.now()
		n := s.do("delete", 1)
		s.acknowledged[n] = logtypes.TimeOf(time.Now())
		later := s.do("batch", 1)
		must(0, s.Blobs.Delete(t.Context(), storeCheckpoints(t.Context(), s.Client, s.Layout.Home(id))))
		s.lose(before)
		if err := s.insist(n); err != nil || !slices.Equal(s.batches(), []int{later}) {
			t.Errorf("the repeat got %v, and left %v", err, s.batches())
		}
	})
}
