package dataset

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// atEachStepOfARepeatedDrop loses the drop of a dataset with two partitions, and stops its repeat at each step in turn.
// The test calls resume, with nil to let the repeat go on or with the error for all its further steps, and gets its result.
func atEachStepOfARepeatedDrop(t *testing.T, test func(s *story, resume func(error) error)) {
	for name, goBack := range map[string]func(*story, cut){"loss": (*story).lose, "restore": (*story).restore} {
		for step, stopped := 0, true; stopped; step++ {
			simtime.Test(t, func(t *testing.T) {
				s := newStory(t)
				s.widen(2)
				before := s.now()
				n := s.do("drop", 1)
				goBack(s, before)
				w, wake := &wide{t: t, logs: s.logs, first: New(writer.New(s.Config))}, make(chan struct{})
				var result chan error
				var fate error
				stopped, result = w.stopAt(step, fmt.Sprint(n), drop, func() error { <-wake; return fate })
				test(s, func(err error) error {
					fate = err
					close(wake)
					return <-result
				})
				if t.Failed() {
					t.Fatalf("that was after a %s, from step %d", name, step)
				}
			})
		}
	}
}

// nextKeyOf makes the story's next key one that belongs to a partition, of two.
func (s *story) nextKeyOf(partition uint32) {
	for s.Layout.Owner(id, shard.KeyOf(fmt.Sprint(len(s.calls))), 2) != s.Layout.Partition(id, partition) {
		s.calls = append(s.calls, "a key of the other partition")
	}
}

// checkBatchesStay saves a batch under a key of each partition, and finishes whatever is unfinished.
func (s *story) checkBatchesStay() {
	var want []int
	for partition := range uint32(2) {
		s.nextKeyOf(1 - partition)
		want = append(want, s.do("batch", 1))
	}
	if m := must(s.Converge(s.t.Context(), id)); m.Settings.BarsBatches || !slices.Equal(s.batches(), want) {
		s.t.Errorf("of the batches %v, %v are left, under %+v", want, s.batches(), m.Settings)
	}
}

// CK2, case 6. The first batch since a loss or a restore goes to one partition, at each step of a lost drop's repeat.
// If the batch counts as first the repeat must be refused, and if not the batch begins the next dataset. Either way it stays.
func TestTheRepeatOfADropSparesABatchThatOvertakesIt(t *testing.T) {
	for partition := range uint32(2) {
		atEachStepOfARepeatedDrop(t, func(s *story, resume func(error) error) {
			s.nextKeyOf(partition)
			s.do("batch", 1)
			err := resume(nil)
			if len(s.batches()) != 1 || err != nil && !needsEpoch(err) {
				s.t.Errorf("in partition %d the repeat got %v, and left %v", partition, err, s.batches())
			}
			if m := must(s.Metadata(s.t.Context(), id)); m.Settings.BarsBatches || err != nil && m.Route.To != 2 {
				s.t.Errorf("in partition %d the repeat got %v, and left %+v", partition, err, m)
			}
		})
	}
}

func TestBatchesGoOnIfTheRepeatOfADropDies(t *testing.T) {
	for _, widens := range []bool{false, true} {
		atEachStepOfARepeatedDrop(t, func(s *story, resume func(error) error) {
			_ = resume(log.ErrUnavailable)
			if widens {
				s.widen(4)
			}
			s.checkBatchesStay()
		})
	}
}

// Each partition goes back to any record since the bar went up, after which it was lifted or its drop was made.
// Only an earlier build puts one up.
func TestBatchesGoOnAfterASetbackInTheRepeatOfADrop(t *testing.T) {
	const records = 11 // more positions than either shard uses
	for _, lifted := range []bool{false, true} {
		for kept := range logtypes.Position(records * records) {
			eachRollback(t, func(s *story, goBack func(cut)) {
				ctx := s.t.Context()
				s.widen(2)
				before, m := s.now(), must(s.Metadata(ctx, id))
				m.Settings.BarsBatches = true
				m.Settings.Version++
				must(s.Append(ctx, s.Layout.Home(id), &shard.Configure{Dataset: id, Settings: m.Settings, Width: m.Route.To}))
				must(s.Converge(ctx, id))
				if lifted {
					must(0, s.clearFlag(ctx, id, func(s *shard.Settings) *bool { return &s.BarsBatches }))
				} else {
					s.do("drop", 1)
				}
				to := s.now()
				for partition, n := range []logtypes.Position{kept / records, kept % records} {
					at := s.Layout.Partition(id, uint32(partition))
					if to[at] >= before[at]+records {
						s.t.Fatalf("shard %d got %d records", at, to[at]-before[at])
					}
					to[at] = min(to[at], before[at]+n)
				}
				goBack(to)
				s.checkBatchesStay()
			})
		}
	}
}

// An earlier build put a bar up, and died before or after it had converged that. A batch that meets it calls clearFlag.
func TestAShardThatIsDownKeepsNoBarUpInTheOthers(t *testing.T) {
	for _, converged := range []bool{true, false} {
		simtime.Test(t, func(t *testing.T) {
			s, ctx := newStory(t), t.Context()
			s.widen(2)
			m := must(s.Metadata(ctx, id))
			m.Settings.BarsBatches = true
			m.Settings.Version++
			must(s.Append(ctx, s.Layout.Home(id), &shard.Configure{Dataset: id, Settings: m.Settings, Width: m.Route.To}))
			if converged {
				must(s.Converge(ctx, id))
			}
			s.logs.SetHook(func(_ context.Context, call logtest.Call) error {
				if call.Shard == s.Layout.Partition(id, 1) {
					return log.ErrUnavailable
				}
				return nil
			})
			if s.clearFlag(ctx, id, func(s *shard.Settings) *bool { return &s.BarsBatches }) == nil {
				t.Error("the shard's failure went unreported")
			}
			s.nextKeyOf(0)
			s.do("batch", 1)
		})
	}
}

func TestTheSecondRepeatOfADropLeavesTheNextDatasetAlone(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.widen(2)
		before := s.now()
		n := s.do("drop", 1)
		goBack(before)
		must(0, s.insist(n))
		clear(s.named) // the home recognizes it now
		s.widen(4)
		want := must(s.Metadata(s.t.Context(), id))
		must(0, s.repeat(n))
		if got := must(s.Metadata(s.t.Context(), id)); got != want {
			s.t.Errorf("%+v became %+v", want, got)
		}
	})
}
