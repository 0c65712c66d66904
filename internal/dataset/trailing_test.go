package dataset

import (
	"strconv"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// holdStamps keeps the stamps at a time, as after a stop or a restore.
func (s *story) holdStamps(at time.Time) { s.logs.SetClock(func() time.Time { return at }) }

// LST5.
func TestAReplayTakesNoSurvivingBatchWhoseStampTrailed(t *testing.T) {
	datedStory(t, func(s *story) {
		s.do("batch", 1)
		s.holdStamps(time.Now())
		before := s.now()
		lost := s.do("delete", 1)
		s.widen(4)
		s.do("batch", 24)
		s.lose(s.but(s.now(), 0, before))
		s.wantExactRepeat(lost)
	})
}

func TestAReplayTakesEarlierBatchesWhoseStampsTrailed(t *testing.T) {
	eachDatedRollback(t, func(s *story, goBack func(cut)) {
		s.widen(4)
		s.holdStamps(time.Now())
		s.do("batch", 12)
		lost := s.undo("delete", goBack)
		s.wantExactRepeat(lost)
	})
}

func TestAReplayTakesNoFinishedReplacementWhoseStampTrailed(t *testing.T) {
	datedStory(t, func(s *story) {
		s.do("batch", 1)
		s.widen(4)
		s.holdStamps(time.Now())
		before := s.now()
		lost := s.do("delete", 1)
		s.refresh(2)
		s.lose(s.but(s.now(), 0, before))
		s.wantExactRepeat(lost)
	})
}

// LST4.
func TestAReplayTakesNoBatchFromBeforeFinalizeWhoseStampTrailed(t *testing.T) {
	eachDatedRollback(t, func(s *story, goBack func(cut)) {
		upgrade := s.writeVersionTwo()
		s.do("batch", 1)
		before, then := s.now(), time.Now()
		lost := s.do("delete", 1)
		goBack(before)
		s.holdStamps(then)
		s.do("batch", 1)
		upgrade()
		s.wantRefused(lost)
	})
}

// LST2.
func TestAReplayForgetsNoSourceThatResumedWhileStampsTrailed(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		sendNext(s.t.Context(), s.Client, 0)
		before, then := s.now(), time.Now()
		s.holdStamps(then)
		key := laterKey()
		must(0, s.forget(0, key))
		time.Sleep(time.Minute)
		goBack(before)
		s.holdStamps(then)
		sendNext(s.inEpoch(), s.Client, 0)
		if err := s.forget(0, key); err != writer.ErrEarlierEpoch {
			s.t.Errorf("the replay got %v", err)
		}
	})
}

// LST3. The replay names no epoch.
func TestAReplayIsRefusedAfterAPeriodThatEndedWhileStampsTrailed(t *testing.T) {
	for _, call := range []string{"delete", "drop", "replacement"} {
		eachDatedRollback(t, func(s *story, goBack func(cut)) {
			s.do("batch", 1)
			then := time.Now()
			lost := s.undo(call, goBack)
			s.holdStamps(then)
			s.do("batch", 1)
			s.endReplays()
			s.wantRefused(lost)
			s.do(call, 1)
		})
	}
}

// loseDeleteJustBefore has the home lose a delete and what came a second later, while stamps trail by two.
func (s *story) loseDeleteJustBefore(follow func()) int {
	s.logs.SetClock(func() time.Time { return time.Now().Add(-2 * time.Second) })
	s.do("batch", 1)
	before := s.now()
	lost := s.do("delete", 1)
	s.widen(4)
	time.Sleep(time.Second)
	follow()
	s.lose(s.but(s.now(), 0, before))
	return lost
}

// saveAtOnce gives every shard some batches, and lets no time pass.
func (s *story) saveAtOnce() {
	for range 24 {
		s.calls = append(s.calls, "batch")
		ctx, b := clocktest.Arrive(s.t.Context(), ""), sevenRows()
		b.Upload.Rows, b.Batches = uint32(len(s.calls)), []shard.Batch{{Key: shard.KeyOf(strconv.Itoa(len(s.calls))), Date: must(s.Date(ctx))}}
		must(s.Save(ctx, id, must(s.Route(ctx, id, b.Batches[0].Key)), b))
	}
}

func TestAReplayTakesNoBatchWhoseStampTrailedALittle(t *testing.T) {
	datedStory(t, func(s *story) {
		s.wantExactRepeat(s.loseDeleteJustBefore(s.saveAtOnce))
	})
}

func TestAReplayTakesNoFinishedReplacementWhoseStampTrailedALittle(t *testing.T) {
	datedStory(t, func(s *story) {
		s.wantExactRepeat(s.loseDeleteJustBefore(func() {
			s.made[1] = logtypes.TimeOf(time.Now().Add(9 * time.Second)) // refresh waits for ten
			s.refresh(2)
		}))
	})
}

// LST5.
func TestAReplayTakesNoBatchFromBeforeFinalizeWhoseStampTrailedALittle(t *testing.T) {
	datedStory(t, func(s *story) {
		upgrade := s.writeVersionTwo()
		lost := s.loseDeleteJustBefore(s.saveAtOnce)
		upgrade()
		s.wantRefused(lost)
	})
}

// LST3. Cluster version 2 dated neither the epoch nor the end of its period.
func TestAReplayIsRefusedAfterAPeriodThatEndedBeforeFinalize(t *testing.T) {
	datedStory(t, func(s *story) {
		upgrade := s.writeVersionTwo()
		s.do("batch", 1)
		s.holdStamps(time.Now())
		lost := s.undo("delete", s.lose)
		s.do("batch", 1)
		s.endReplays()
		upgrade()
		s.wantRefused(lost)
		s.do("delete", 1)
	})
}
