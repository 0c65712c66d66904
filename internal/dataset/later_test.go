package dataset

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func plainStory(t *testing.T, tell func(*story)) {
	simtime.Test(t, func(t *testing.T) { tell(newStory(t)) })
}

// datedStory has UUIDv7s for keys, as has eachDatedRollback.
func datedStory(t *testing.T, tell func(*story)) {
	plainStory(t, func(s *story) {
		s.made = map[int]logtypes.Time{}
		tell(s)
	})
}

func eachDatedRollback(t *testing.T, tell func(s *story, goBack func(cut))) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.made = map[int]logtypes.Time{}
		tell(s, goBack)
	})
}

// undo makes a call, and has a rollback take it.
func (s *story) undo(call string, goBack func(cut)) int {
	before := s.now()
	n := s.do(call, 1)
	goBack(before)
	return n
}

func (s *story) endReplays() {
	must(0, s.cluster().EndReplays(s.t.Context(), writer.NamedEpoch(s.inEpoch())))
}

func (s *story) wantLeft(answer error, batches ...int) {
	s.t.Helper()
	if answer != nil || !slices.Equal(s.batches(), batches) {
		s.t.Errorf("the call got %v, and left %v, want %v", answer, s.batches(), batches)
	}
}

// wantRefused is for a call's repeat under its key.
func (s *story) wantRefused(n int) { s.t.Helper(); s.wantRefusal(n, writer.ErrEarlierEpoch) }

// wantExactRepeat is for a delete of all. It is refused under its key alone, and by its positions it takes just the earlier batches.
func (s *story) wantExactRepeat(n int) {
	s.t.Helper()
	s.wantRefused(n)
	later := after(n, s.batches())
	s.wantLeft(s.repeatByPositions(n), later...)
}

func (s *story) wantRefusal(n int, want error) {
	s.t.Helper()
	before := s.batches()
	if err := s.insist(n); err != want || !slices.Equal(s.batches(), before) {
		s.t.Errorf("the repeat of the %s got %v, and left %v of %v", s.calls[n], err, s.batches(), before)
	}
}

// KEE1.
func TestAReplayTakesNoRowOfAReplacementThatTheRecoveryFinished(t *testing.T) {
	datedStory(t, func(s *story) {
		s.do("batch", 1)
		s.widen(4)
		before := s.now()
		lost := s.do("delete", 1)
		s.refresh(2)
		s.lose(s.but(s.now(), 0, before))
		s.wantExactRepeat(lost)
	})
}

// KEE3.
func TestAReplayTakesNoBatchFromBeforeFinalize(t *testing.T) {
	datedStory(t, func(s *story) {
		upgrade := s.writeVersionTwo()
		s.do("batch", 1)
		lost := s.undo("delete", s.lose)
		s.do("batch", 1)
		upgrade()
		s.wantRefused(lost)
	})
}

func TestAReplayTakesNoBatchFromBetweenTwoRollbacks(t *testing.T) {
	datedStory(t, func(s *story) {
		s.do("batch", 1)
		lost := s.undo("delete", s.lose)
		s.do("batch", 1)
		s.undo("batch", s.lose)
		s.wantExactRepeat(lost)
	})
}

func TestASalvagedDeleteGetsItsReceipt(t *testing.T) {
	datedStory(t, func(s *story) {
		s.do("batch", 1)
		before := s.now()
		n := s.do("delete", 1)
		later := s.do("batch", 1)
		must(0, s.Blobs.Delete(s.t.Context(), storeCheckpoints(s.t.Context(), s.Client, s.Layout.Home(id))))
		s.lose(before)
		s.wantLeft(s.insist(n), later)
		s.wantLeft(s.repeatByPositions(n), later)
	})
}

// loseAPin has one of the dataset's partitions go back, at no cost to the dataset.
func (s *story) loseAPin(partition uint32) {
	before := s.now()
	must(s.Append(s.t.Context(), s.Layout.Partition(id, partition), &shard.Pin{Reader: "lost"}))
	s.lose(before)
}

// loseUnderVersionOne has call 0 get its key, and then some partitions lose all, as that version recorded it.
func (s *story) loseUnderVersionOne(call string, partitions ...uint32) {
	s.made[0], s.calls = logtypes.TimeOf(time.Now()), []string{call}
	time.Sleep(time.Minute)
	for p := range uint32(storyShards) {
		at, records := s.Layout.Partition(id, p), []shard.Record{&shard.Spare{Now: logtypes.TimeOf(time.Now()), IsRollback: true}}
		if slices.Contains(partitions, p) {
			must(0, s.logs.Lose(at, 0))
			records = []shard.Record{&shard.Suspend{Round: 1}, records[0], &shard.Resume{Round: 1}}
		}
		for _, r := range records {
			must(0, s.Step(s.t.Context(), at, r))
		}
	}
}

// saveInSecond saves a batch in the second of two partitions.
func (s *story) saveInSecond() {
	s.nextKeyOf(1)
	must(0, s.try("batch"))
}

// KEE7.
func TestAGuardOfVersionOneRefusesADeleteWholeWhicheverShardLost(t *testing.T) {
	for loser := range uint32(3) {
		datedStory(t, func(s *story) {
			s.loseUnderVersionOne("delete", loser)
			s.widen(2)
			s.saveInSecond()
			s.wantRefusal(0, errReplayWithoutEpoch)
			if begun := must(s.Unerased(s.t.Context(), id)); len(begun) > 0 {
				s.t.Errorf("some shard has %v", begun)
			}
			s.do("delete", 1)
			s.wantLeft(nil)
		})
	}
}

func isCopyOfDelete(call logtest.Call) bool {
	r, _ := shard.Decode(call.Record)
	d, ok := r.(*shard.Delete)
	return ok && d.Origin != 0
}

func laterKey() string {
	time.Sleep(time.Minute)
	ms := time.Now().UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-000000000000", ms>>16, ms&0xffff)
}

func (s *story) forget(source int, key string) error {
	return s.ForgetSource(clocktest.Arrive(s.inEpoch(), key), id, sourceKey(source))
}

// KEE4.
func TestAKnownReplayForgetsNoSourceThatHasResumed(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		sendNext(s.t.Context(), s.Client, 0)
		sendNext(s.t.Context(), s.Client, 1)
		before, keys := s.now(), []string{laterKey(), laterKey()}
		must(0, cmp.Or(s.forget(0, keys[0]), s.forget(1, keys[1])))
		time.Sleep(time.Minute)
		goBack(before)
		sendNext(s.inEpoch(), s.Client, 0)
		if resumed, idle := s.forget(0, keys[0]), s.forget(1, keys[1]); resumed != writer.ErrEarlierEpoch || idle != writer.ErrEarlierEpoch {
			s.t.Fatalf("the replays got %v for the source that has resumed, and %v for the other", resumed, idle)
		}
		must(0, s.forget(0, laterKey()))
	})
}

// RIP3. The home has kept the delete, and the replay names no epoch.
func TestAfterThePeriodADeletesCopiesTakeNoLaterEvents(t *testing.T) {
	datedStory(t, func(s *story) {
		s.widen(2)
		s.do("batch", 8)
		before := s.now()
		kept := s.do("delete", 1)
		s.lose(s.but(s.now(), 1, before))
		time.Sleep(time.Minute)
		s.endReplays()
		s.do("batch", 8)
		s.wantExactRepeat(kept)
	})
}

// loseOpaqueDelete has a rollback take a delete under an opaque key from one of two partitions, and ends the period.
func (s *story) loseOpaqueDelete(partition uint32, goBack func(cut)) int {
	s.widen(2)
	s.do("batch", 8)
	time.Sleep(time.Minute)
	before := s.now()
	n := s.do("delete", 1)
	goBack(s.but(s.now(), partition, before))
	time.Sleep(time.Minute)
	s.endReplays()
	time.Sleep(time.Minute)
	return n
}

// SND6.
func TestAfterThePeriodADeleteThatAShardHasKeptTakesNoLaterEvents(t *testing.T) {
	for partition := range uint32(2) {
		eachRollback(t, func(s *story, goBack func(cut)) {
			kept := s.loseOpaqueDelete(partition, goBack)
			s.do("batch", 8)
			s.wantExactRepeat(kept)
			s.do("delete", 1)
			s.wantLeft(nil)
		})
	}
}

// SND6. The later batches are from before the rollback.
func TestAfterThePeriodADeleteThatAShardHasKeptSparesShardsThatJoinedLater(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.widen(2)
		s.do("batch", 8)
		before := s.now()
		kept := s.do("delete", 1)
		time.Sleep(5 * time.Second)
		s.widen(4)
		s.do("batch", 12)
		goBack(s.but(s.now(), 0, before))
		time.Sleep(time.Minute)
		s.endReplays()
		time.Sleep(time.Minute)
		s.wantExactRepeat(kept)
	})
}

// SND6. The shard that has kept it has left the read set.
func TestAfterThePeriodADeleteIsKnownByAShardThatHasLeft(t *testing.T) {
	plainStory(t, func(s *story) {
		kept := s.loseOpaqueDelete(0, s.lose)
		s.widen(1)
		s.erase(1)
		must(0, s.Narrow(s.t.Context(), id, must(s.Metadata(s.t.Context(), id))))
		if span := must(s.Metadata(s.t.Context(), id)).Span; span != 1 {
			s.t.Fatalf("the span is %d", span)
		}
		s.do("batch", 1)
		s.wantExactRepeat(kept)
	})
}

func TestAfterThePeriodADeleteThatAShardHasKeptIsFinishedByItsPositions(t *testing.T) {
	for partition := range uint32(2) {
		eachRollback(t, func(s *story, goBack func(cut)) {
			kept := s.loseOpaqueDelete(partition, goBack)
			if len(s.batches()) == 0 {
				s.t.Fatal("the rollback has brought no batch back")
			}
			s.wantExactRepeat(kept)
			later := s.do("batch", 1)
			s.wantLeft(s.repeatByPositions(kept), later)
		})
	}
}

// SND6. Only a checkpoint has kept the delete, and the salvage has renewed its receipt.
func TestAfterThePeriodASalvagedDeleteTakesNoLaterEvents(t *testing.T) {
	for salvaged := range uint32(2) {
		plainStory(t, func(s *story) {
			s.widen(2)
			s.do("batch", 8)
			before := s.now()
			kept := s.do("delete", 1)
			must(0, s.Blobs.Delete(s.t.Context(), storeCheckpoints(s.t.Context(), s.Client, s.Layout.Partition(id, salvaged))))
			time.Sleep(10 * time.Minute)
			s.lose(before)
			time.Sleep(time.Minute)
			s.endReplays()
			time.Sleep(time.Minute)
			s.do("batch", 8)
			s.wantExactRepeat(kept)
		})
	}
}

// serveFor has every shard count that much service, and forget what it may.
func (s *story) serveFor(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Minute) {
		for at := range logtypes.Shard(storyShards) {
			must(s.Append(s.t.Context(), at, &shard.Heartbeat{Witnessed: s.Clock.Witnessed(), KeyWindow: s.KeyWindow}))
			must(s.Append(s.t.Context(), at, &shard.Release{Grace: time.Minute}))
		}
	}
}

// The other shard remembers the key for twice as long as the home.
func TestAfterThePeriodAKeyThatHasHadItsWindowIsFreeForANewDelete(t *testing.T) {
	plainStory(t, func(s *story) {
		s.widen(2)
		s.do("batch", 8)
		hourly := s.do("delete", 1)
		s.loseAPin(0)
		s.endReplays()
		s.serveFor(90 * time.Minute)
		s.do("batch", 8)
		s.wantLeft(s.insist(hourly))

		s.serveFor(time.Hour)
		home := shard.AskFirstTry{Dataset: id, KeyWindow: s.KeyWindow}
		must(shard.Ask(s.t.Context(), s.logs, s.Layout.Home(id), &home))
		if home.Extent != 0 {
			s.t.Errorf("two windows after the period, each delete still asks %d shards", home.Extent)
		}
	})
}

// losePromptDelete is loseOpaqueDelete for one that follows its events by a moment. It also returns a batch that it does not match.
func (s *story) losePromptDelete(partition uint32, goBack func(cut)) (kept, other int) {
	s.widen(2)
	other = s.do("batch of b", 1)
	s.do("batch of a", 8)
	time.Sleep(10 * time.Millisecond)
	before := s.now()
	kept = s.do("delete of a", 1)
	goBack(s.but(s.now(), partition, before))
	time.Sleep(time.Minute)
	s.endReplays()
	time.Sleep(time.Minute)
	if len(s.batches()) == 1 {
		s.t.Fatal("the rollback has brought no batch back")
	}
	return kept, other
}

// RET2.
func TestAfterThePeriodADeleteIsFinishedThoughItsEventsCameJustBeforeIt(t *testing.T) {
	for partition := range uint32(2) {
		eachRollback(t, func(s *story, goBack func(cut)) {
			kept, other := s.losePromptDelete(partition, goBack)
			left := []int{other}
			for range 8 {
				left = append(left, s.do("batch of b", 1))
			}
			s.wantLeft(s.repeatByPositions(kept), left...)
		})
	}
}

// The later batches are in shards that never had the delete.
func TestAfterThePeriodADeleteSparesEventsThatCameJustAfterIt(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.widen(2)
		s.do("batch", 8)
		time.Sleep(time.Minute)
		before, began := s.now(), time.Now()
		kept := s.do("delete", 1)
		time.Sleep(10 * time.Millisecond)
		s.widen(4)
		s.do("batch", 12)
		if took := time.Since(began); took >= clock.UnnoticedStall {
			s.t.Fatalf("the batches came %v later", took)
		}
		goBack(s.but(s.now(), 0, before))
		time.Sleep(time.Minute)
		s.endReplays()
		time.Sleep(time.Minute)
		s.wantExactRepeat(kept)
	})
}

// STL1. Its key would age meanwhile, and it would then take later events.
func TestAfterThePeriodAFinishedDeletesRepeatNeedsNoShardThatItsDatasetHasLeft(t *testing.T) {
	plainStory(t, func(s *story) {
		s.widen(4)
		s.do("batch", 8)
		before := s.now()
		s.do("batch", 8)
		s.lose(s.but(s.now(), 0, before))
		time.Sleep(time.Minute)
		s.endReplays()
		time.Sleep(time.Minute)
		s.do("drop", 1)
		s.do("batch", 1)
		s.widen(2)
		finished := s.do("delete", 1)
		later := s.do("batch", 1)
		s.logs.SetHook(func(_ context.Context, call logtest.Call) error {
			if call.Shard == s.Layout.Partition(id, 3) {
				return log.ErrUnavailable
			}
			return nil
		})
		err := s.insist(finished)
		s.logs.SetHook(nil)
		s.wantLeft(err, later)
	})
}

// RET3.
func TestAfterThePeriodANewDeleteNeedsNoShardThatItsDatasetHasLeft(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.loseOpaqueDelete(0, goBack)
		s.do("drop", 1)
		s.do("batch", 1)
		s.logs.SetHook(func(_ context.Context, call logtest.Call) error {
			if call.Shard == s.Layout.Partition(id, 1) {
				return log.ErrUnavailable
			}
			return nil
		})
		s.do("delete", 1)
	})
}

// KEE7. The home alone decides, so a batch that comes between the home's record and a copy can't stop the delete halfway.
func TestAGuardOfVersionOneStopsNoDeleteHalfway(t *testing.T) {
	datedStory(t, func(s *story) {
		s.loseUnderVersionOne("delete", 0)
		s.widen(2)
		s.logs.SetHook(func(_ context.Context, call logtest.Call) error {
			if isCopyOfDelete(call) {
				s.logs.SetHook(nil)
				s.saveInSecond()
			}
			return nil
		})
		s.wantRefusal(0, errReplayWithoutEpoch)
		s.logs.SetHook(nil)
		if begun := must(s.Unerased(s.t.Context(), id)); len(begun) > 0 {
			s.t.Errorf("some shard has %v", begun)
		}
		s.do("delete", 1)
		s.wantLeft(nil)
	})
}

// KEE2. An equal delete came a minute before, and a matching batch in between. Only the positions tell the two deletes apart.
func TestAnEqualDeleteIsNotTakenForTheOneThatIsRepeated(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.widen(2)
		first := s.do("delete", 1)
		s.do("batch", 8)
		between := s.batches()
		time.Sleep(time.Minute)
		second := s.undo("delete", goBack)
		later := s.do("batch", 1)
		s.wantLeft(s.repeatByPositions(first), append(between, later)...)
		s.wantLeft(s.repeatByPositions(second), later)
	})
}
