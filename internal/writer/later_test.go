package writer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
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

// failDelete makes a delete that reaches no shard, and notes the time of that answer.
func (s *story) failDelete() int {
	time.Sleep(time.Minute)
	n := len(s.calls)
	s.calls, s.acknowledged[n] = append(s.calls, "delete"), logtypes.TimeOf(time.Now())
	if s.made != nil {
		s.made[n] = s.acknowledged[n]
	}
	time.Sleep(time.Minute)
	return n
}

// loseAPin has one of the dataset's partitions go back, at no cost to the dataset.
func (s *story) loseAPin(partition uint32) {
	before := s.now()
	must(s.Append(s.t.Context(), s.Layout.Partition(id, partition), &shard.Pin{Reader: "lost"}))
	s.lose(before)
}

// KEE2.
func TestADeleteThatHadFailedStrikesInShardsThatLostNothing(t *testing.T) {
	for _, how := range []string{"its UUIDv7", "its opaque key", "a new UUIDv7", "a further try"} {
		for partition := range uint32(2) {
			simtime.Test(t, func(t *testing.T) {
				s := newStory(t)
				s.made = map[int]logtypes.Time{}
				s.widen(4)
				s.do("batch", 24)
				s.do("delete of bob", 1)
				failed := s.failDelete()
				s.loseAPin(partition)
				s.do("batch", 12)
				want := after(failed, s.batches())
				switch how {
				case "its opaque key":
					s.made[failed] = 0
				case "a new UUIDv7":
					s.made[failed] = logtypes.TimeOf(time.Now())
				case "a further try":
					s.logs.SetHook(func(_ context.Context, call logtest.Call) error {
						r, _ := shard.Decode(call.Record)
						if d, ok := r.(*shard.Delete); ok && d.Origin != 0 {
							return log.ErrUnavailable
						}
						return nil
					})
					if s.insist(failed) == nil {
						t.Fatal("the copies were not held up")
					}
					s.logs.SetHook(nil)
					s.acknowledged[failed] = 0
				}
				if err := s.insist(failed); err != nil || !slices.Equal(s.batches(), want) {
					t.Errorf("with %s it got %v, and left %v", how, err, s.batches())
				}
			})
		}
	}
}

// KEE2. The shards that lost nothing went on taking batches.
func TestADeleteThatHadFailedIsRefusedIfItWouldTakeBatchesOfTheOutage(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.made = map[int]logtypes.Time{}
		s.do("batch", 1)
		failed := s.failDelete()
		s.do("batch", 1)
		s.loseAPin(1)
		s.wantRefused(failed, errMixed)
	})
}

func TestARepeatUnderANewKeySparesShardsThatHadTheDelete(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.made = map[int]logtypes.Time{}
		s.do("batch of ann", 1)
		s.do("delete of ann", 1)
		answered := logtypes.TimeOf(time.Now())
		later := s.do("batch of ann", 1)
		s.loseAPin(1)
		s.acknowledged[later+1] = answered
		s.do("delete of ann", 1)
		if !slices.Equal(s.batches(), []int{later}) {
			t.Errorf("the batches are %v", s.batches())
		}
	})
}

// KEE7.
func TestAGuardOfVersionOneRefusesADeleteWhole(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.made, s.calls = map[int]logtypes.Time{0: logtypes.TimeOf(time.Now())}, []string{"delete"}
		time.Sleep(time.Minute)
		home := s.Layout.Home(id)
		must(0, s.logs.Lose(home, 0))
		for _, r := range []shard.Record{&shard.Suspend{Round: 1}, &shard.Resume{Round: 1}} {
			must(0, s.step(t.Context(), home, r))
		}
		s.widen(2)
		must(0, s.step(t.Context(), s.Layout.Partition(id, 1), &shard.Spare{Now: logtypes.TimeOf(time.Now()), IsRollback: true}))
		s.do("batch", 8)
		s.wantRefused(0, errReplayWithoutEpoch)
		s.do("delete", 1)
		if len(s.batches()) != 0 {
			t.Errorf("a new delete has left %v", s.batches())
		}
	})
}

// KEE4.
func TestAKnownReplayForgetsNoSourceThatHasResumed(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		newKey := func() string {
			time.Sleep(time.Minute)
			ms := time.Now().UnixMilli()
			return fmt.Sprintf("%08x-%04x-7000-8000-000000000000", ms>>16, ms&0xffff)
		}
		forget := func(source int, key string) error {
			return s.ForgetSource(clocktest.Arrive(s.inEpoch(), key), id, sourceKey(source))
		}
		sendNext(s.t.Context(), s.Client, 0)
		sendNext(s.t.Context(), s.Client, 1)
		before, keys := s.now(), []string{newKey(), newKey()}
		must(0, cmp.Or(forget(0, keys[0]), forget(1, keys[1])))
		time.Sleep(time.Minute)
		goBack(before)
		sendNext(s.inEpoch(), s.Client, 0)
		if resumed, idle := forget(0, keys[0]), forget(1, keys[1]); !apierr.Is(resumed, apierr.Conflict) || idle != nil {
			s.t.Fatalf("the replays got %v for the source that has resumed, and %v for the other", resumed, idle)
		}
		must(0, forget(0, newKey()))
	})
}
