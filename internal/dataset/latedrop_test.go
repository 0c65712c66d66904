package dataset

import (
	"context"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// loseADropThatIsToldLate drops the dataset, and pauses the node that widens the next one at its first record of a kind for the
// second shard. The home goes back to before, and the node wakes after the recovery. Batches follow, and a backup is restored.
func (s *story) loseADropThatIsToldLate(before cut, kind shard.Record) {
	s.do("drop", 1)
	var late []byte
	other := s.Layout.Partition(id, 1)
	paused, pause := context.WithCancel(s.t.Context())
	defer pause()
	s.logs.SetHook(func(_ context.Context, call logtest.Call) error {
		r, _ := shard.Decode(call.Record)
		if reflect.TypeOf(r) != reflect.TypeOf(kind) || call.Shard != other {
			return nil
		}
		late = call.Record
		pause()
		return log.ErrUnavailable
	})
	_, _ = s.Configure(paused, id, Change{Partitions: new(shard.Width(2))})
	s.lose(s.but(s.now(), 0, before))
	must(s.logs.Append(s.t.Context(), other, late))
	s.checkARestoreKeepsNewBatches(fmt.Sprintf("a late %T", kind))
}

func (s *story) checkARestoreKeepsNewBatches(after string) {
	s.do("batch", 3)

	var machines []*shard.Machine
	for i := range logtypes.Shard(storyShards) {
		var q shard.AskSnapshot
		must(shard.Ask(s.t.Context(), s.logs, i, &q))
		machines = append(machines, shard.NewMachine(s.Layout, i))
		must(0, machines[i].Restore(q.Snapshot))
	}
	rollback.Restore(machines, shard.Restoration{Epoch: 1, KeyWindow: time.Hour, KeepsLineage: true})
	if got, want := len(machines[s.Layout.Home(id)].LiveBlocks()), len(s.batches()); got != want {
		s.t.Errorf("after %s, the restored cluster has %d of %d batches", after, got, want)
	}
}

// RN1.
func TestLateWordOfALostDropClearsNothing(t *testing.T) {
	for _, kind := range []shard.Record{&shard.Adopt{}, &shard.Open{}} {
		for _, homeKeepsDataset := range []bool{true, false} {
			simtime.Test(t, func(t *testing.T) {
				s := newStory(t)
				before := s.now()
				s.do("batch", 3)
				if homeKeepsDataset {
					before = s.now()
				}
				s.loseADropThatIsToldLate(before, kind)
			})
		}
	}
}

// RS1. Two nodes have read the home, and pause before they widen the dataset. The home loses it altogether, so no round
// finds it. The first to wake leaves the name in the second shard, which the other must not take for a trace from before the loss.
func TestLateWordOfALostDropFromTwoNodesClearsNothing(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s, ctx := newStory(t), t.Context()
		before := s.now()
		s.do("batch", 3)
		s.do("drop", 1)
		seen := must(s.Metadata(ctx, id))
		s.lose(s.but(s.now(), 0, before))
		for range 2 {
			must(0, s.prepareShards(ctx, id, seen, 2))
		}
		s.checkARestoreKeepsNewBatches("two late widenings")
	})
}

// SC1. The node that widens a dataset pauses at each record for the second shard, and the home loses the dataset altogether.
// The node wakes after the recovery, and the name is used again. There may have been a drop, and the directory may have gone back too.
func TestLateSettingsOfALostDatasetDoNotReachTheNext(t *testing.T) {
	for variant := range 8 {
		for step, paused := 0, true; paused; step++ {
			simtime.Test(t, func(t *testing.T) {
				s, ctx := newStory(t), t.Context()
				s.interrupts = false
				dropped, loseDirectory, createdByABatch := variant&1 != 0, variant&2 != 0, variant&4 != 0
				before, other := s.now(), s.Layout.Partition(id, 1)
				if dropped {
					s.do("batch", 1)
					s.do("drop", 1)
				}
				late := s.pauseAtRecord(other, step, Change{Partitions: new(shard.Width(2)), Retention: new(time.Hour)})
				paused = late != nil
				if !paused {
					return
				}
				to := s.but(s.now(), 0, before)
				if directory := s.Layout.Directory(id.Tenant); loseDirectory && directory != other {
					to[directory] = before[directory]
				}
				s.lose(to)
				must(s.logs.Append(ctx, other, late))

				want := Change{Partitions: new(shard.Width(2)), Retention: new(1000 * time.Hour)}
				if createdByABatch {
					// A second recovery gives the home the latest settings that any shard has.
					s.do("batch", 1)
					kept := s.now()
					s.do("batch", 1)
					s.lose(s.but(s.now(), 0, kept))
					want.Retention = nil
				}
				home := must(s.Configure(ctx, id, want)).Settings
				there := shard.AskMetadata{Dataset: id}
				must(shard.Ask(ctx, s.logs, other, &there))
				if got := there.Metadata.Settings; got != home || got.Retention == time.Hour {
					t.Errorf("variant %d, record %d: the home keeps events for %v, and the second shard for %v", variant, step, home.Retention, got.Retention)
				}
			})
		}
	}
}

// pauseAtRecord makes a change up to its nth record for a shard. It returns that record, if there is one.
func (s *story) pauseAtRecord(to logtypes.Shard, n int, change Change) (late []byte) {
	paused, pause := context.WithCancel(s.t.Context())
	defer pause()
	s.logs.SetHook(func(_ context.Context, call logtest.Call) error {
		if call.Method != "Append" || call.Shard != to || call.Done {
			return nil
		}
		n--
		if n >= 0 {
			return nil
		}
		late = call.Record
		pause()
		return log.ErrUnavailable
	})
	_, _ = s.Configure(paused, id, change)
	s.logs.SetHook(nil)
	return late
}
