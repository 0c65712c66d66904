package writer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// holdStamps keeps the stamps at a time, as after a stop or a restore.
func (s *story) holdStamps(at time.Time) { s.logs.SetClock(func() time.Time { return at }) }

// LST5.
func TestAReplayTakesNoSurvivingBatchWhoseStampTrailed(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.made = map[int]logtypes.Time{}
		s.do("batch", 1)
		s.holdStamps(time.Now())
		before := s.now()
		lost := s.do("delete", 1)
		s.widen(4)
		s.do("batch", 24)
		s.lose(s.but(s.now(), 0, before))
		s.wantRefused(lost, errTakesLater)
		s.acknowledged[lost] = s.made[lost]
		s.wantRefused(lost, errMixed)
	})
}

func TestAReplayTakesEarlierBatchesWhoseStampsTrailed(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.made = map[int]logtypes.Time{}
		s.widen(4)
		s.holdStamps(time.Now())
		s.do("batch", 12)
		before := s.now()
		lost := s.do("delete", 1)
		goBack(before)
		if err := s.insist(lost); err != nil || len(s.batches()) != 0 {
			s.t.Errorf("the repeat got %v, and left %v", err, s.batches())
		}
	})
}

func TestAReplayTakesNoFinishedReplacementWhoseStampTrailed(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.made = map[int]logtypes.Time{}
		s.do("batch", 1)
		s.widen(4)
		s.holdStamps(time.Now())
		before := s.now()
		lost := s.do("delete", 1)
		s.refresh(2)
		s.lose(s.but(s.now(), 0, before))
		s.wantRefused(lost, errTakesLater)
	})
}

// LST4.
func TestAReplayTakesNoBatchFromBeforeFinalizeWhoseStampTrailed(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.made = map[int]logtypes.Time{}
		s.ClusterVersion = func() version.Cluster { return version.V3 - 1 }
		s.do("batch", 1)
		before, then := s.now(), time.Now()
		lost := s.do("delete", 1)
		goBack(before)
		s.holdStamps(then)
		s.do("batch", 1)
		s.ClusterVersion = version.Latest
		s.wantRefused(lost, errTakesLater)
	})
}

// LST2.
func TestAReplayForgetsNoSourceThatResumedWhileStampsTrailed(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		sendNext(s.t.Context(), s.Client, 0)
		before, then := s.now(), time.Now()
		s.holdStamps(then)
		time.Sleep(time.Minute)
		ms := time.Now().UnixMilli()
		forget := func() error {
			key := fmt.Sprintf("%08x-%04x-7000-8000-000000000000", ms>>16, ms&0xffff)
			return s.ForgetSource(clocktest.Arrive(s.inEpoch(), key), id, sourceKey(0))
		}
		must(0, forget())
		time.Sleep(time.Minute)
		goBack(before)
		s.holdStamps(then)
		sendNext(s.inEpoch(), s.Client, 0)
		if err := forget(); err != errForgetsLater {
			s.t.Errorf("the replay got %v", err)
		}
	})
}

func TestAReplayIsRefusedAfterAPeriodThatEndedWhileStampsTrailed(t *testing.T) {
	var spared bool
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.made = map[int]logtypes.Time{}
		s.do("batch", 1)
		before, then := s.now(), time.Now()
		lost := s.do("delete", 1)
		s.restore(before)
		s.holdStamps(then)
		later := s.do("batch", 1)
		must(0, s.cluster().EndReplays(t.Context(), NamedEpoch(s.inEpoch())))
		if err := s.repeat(lost); err != nil && err != errTakesLater {
			t.Fatal(err)
		}
		spared = slices.Contains(s.batches(), later)
	})
	isolate.ExpectFailure(t, "LST3", isolate.Limits{}, func(t *testing.T) {
		if !spared {
			t.Error("the replay under its UUIDv7 took a later batch")
		}
	})
}
