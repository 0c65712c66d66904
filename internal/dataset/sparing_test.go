package dataset

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func TestAFinishedRepeatIsAnsweredAfterThePeriod(t *testing.T) {
	for _, width := range []shard.Width{1, 2} {
		for _, next := range []string{"batch", "drop"} {
			eachRollback(t, func(s *story, goBack func(cut)) {
				s.made = map[int]logtypes.Time{}
				s.widen(width)
				s.do("batch", 6)
				before := s.now()
				lost := s.do("delete", 1)
				goBack(before)
				s.do("batch", 6)
				must(0, s.repeatByPositions(lost))
				s.endReplays()
				s.widen(4)
				s.do(next, 1)
				s.do("batch", 6)
				want := s.batches()
				if err := s.repeatByPositions(lost); err != nil || !slices.Equal(s.batches(), want) {
					s.t.Errorf("at width %d, after a %s, it got %v, and left %v of %v", width, next, err, s.batches(), want)
				}
			})
		}
	}
}

// RCV4.
func TestARepeatInAShardThatLostNothingRefusesNoOtherBatch(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.do("batch of ann", 1)
		kept := s.do("delete of ann", 1)
		before := s.now()
		must(s.Append(t.Context(), s.Layout.Partition(id, 1), &shard.Pin{Reader: "lost"}))
		s.lose(before)
		must(0, s.repeatByPositions(kept))
		if n := s.do("batch of bob", 1); s.named[n] != 0 {
			t.Error("a batch that no delete matches needed the epoch")
		}
		if n := s.do("batch of ann", 1); s.named[n] == 0 {
			t.Error("a batch that the delete matches needed no epoch")
		}
	})
}

// RCV5.
func TestACallFromAfterARestoreIsNoReplay(t *testing.T) {
	for _, call := range []string{"delete", "drop", "replacement"} {
		simtime.Test(t, func(t *testing.T) { wantOvertakenCallTaken(newStory(t), (*story).restore, call) })
	}
}

func TestACallFromAfterALossIsNoReplay(t *testing.T) {
	for _, call := range []string{"delete", "drop", "replacement"} {
		simtime.Test(t, func(t *testing.T) { wantOvertakenCallTaken(newStory(t), (*story).lose, call) })
	}
}

// wantOvertakenCallTaken makes a call's key after a rollback, but before the first batch that follows that.
func wantOvertakenCallTaken(s *story, goBack func(*story, cut), call string) {
	s.made = map[int]logtypes.Time{}
	s.do("batch", 1)
	before := s.now()
	s.do("batch", 1)
	goBack(s, before)
	time.Sleep(time.Minute)
	n := len(s.calls)
	s.calls, s.made[n] = append(s.calls, call), logtypes.TimeOf(time.Now())
	s.do("batch", 1)
	s.named[n] = writer.NamedEpoch(s.inEpoch())
	if err := s.repeat(n); err != nil {
		s.t.Errorf("the %s got %v", call, err)
	}
}

// RCV3.
func TestALostDeleteIsRepeatedOverMergedBlocksOfVersionTwo(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		ctx, home := s.t.Context(), s.Layout.Home(id)
		s.made = map[int]logtypes.Time{}
		upgrade := s.writeVersionTwo()
		s.do("batch", 2)
		upgrade()
		before := s.now()
		lost := s.do("delete", 1)
		goBack(before)
		time.Sleep(time.Minute)
		blocks := s.catalog(ctx, home).Dataset(id).Blocks
		output := shard.Upload{Blob: must(s.NewBlob(ctx, home, 0)), Rows: 1}
		must(0, s.Step(ctx, home, &shard.Compaction{Dataset: id, Stamp: s.now()[home], Inputs: []shard.BlockID{blocks[0].ID, blocks[1].ID}, Outputs: []shard.Upload{output}}))
		if err := s.repeatByPositions(lost); err != nil || len(s.batches()) != 0 {
			s.t.Errorf("the repeat got %v, and left %v", err, s.batches())
		}
	})
}

// RCV1.
func TestFinishingALostDeletesRepeatSparesLaterEvents(t *testing.T) {
	for _, endsPeriod := range []bool{false, true} {
		eachRollback(t, func(s *story, goBack func(cut)) {
			s.widen(4)
			s.do("batch", 24)
			lost := s.undo("delete", goBack)
			s.do("batch", 24)
			s.logs.SetHook(func(_ context.Context, call logtest.Call) error {
				if isCopyOfDelete(call) {
					return log.ErrUnavailable
				}
				return nil
			})
			if s.repeatByPositions(lost) == nil {
				s.t.Fatal("the copies were not held up")
			}
			s.logs.SetHook(nil)
			if endsPeriod {
				s.endReplays()
				s.do("batch", 8)
			}
			later := after(lost, s.batches())
			for range 2 {
				s.wantLeft(s.repeatByPositions(lost), later...)
			}
		})
	}
}

// Cluster version 3 began a repeat by time in the home. A copy without its Before would take the later batches.
func TestARepeatByTimeFromBeforeTheUpgradeIsNotFinishedByItsKey(t *testing.T) {
	plainStory(t, func(s *story) {
		s.widen(2)
		s.undo("batch", s.restore)
		s.do("batch", 8)
		n, epoch := len(s.calls), writer.NamedEpoch(s.inEpoch())
		s.calls = append(s.calls, "delete")
		must(0, s.Step(s.t.Context(), s.Layout.Home(id), &shard.Delete{
			Dataset: id, Where: "true", Meaning: shard.Meaning{Dialect: 5}, Key: shard.KeyOf(s.keyOf(n)), KeyWindow: s.KeyWindow, WholeHash: true, Epoch: epoch, Before: epoch,
		}))
		s.wantRefused(n)
	})
}
