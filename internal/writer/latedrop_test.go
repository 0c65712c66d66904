package writer

import (
	"context"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// loseADropThatIsToldLate drops the dataset, and pauses a node that is about to tell a second shard so, before it widens the
// next one. The home goes back to before, and the node wakes after the recovery. Batches follow, and a backup is restored.
func (s *story) loseADropThatIsToldLate(before cut) {
	s.do("drop", 1)
	var late []byte
	other := s.Layout.Partition(id, 1)
	paused, pause := context.WithCancel(s.t.Context())
	defer pause()
	s.logs.SetHook(func(_ context.Context, call logtest.Call) error {
		r, _ := shard.Decode(call.Record)
		if _, tells := r.(*shard.Adopt); !tells || call.Shard != other {
			return nil
		}
		late = call.Record
		pause()
		return log.ErrUnavailable
	})
	_, _ = s.Configure(paused, id, Change{Partitions: new(shard.Width(2))})
	s.lose(s.but(s.now(), 0, before))
	must(s.logs.Append(s.t.Context(), other, late))
	s.do("batch", 3)

	var machines []*shard.Machine
	for i := range logtypes.Shard(storyShards) {
		var q shard.AskSnapshot
		must(shard.Ask(s.t.Context(), s.logs, i, &q))
		machines = append(machines, shard.NewMachine(s.Layout, i))
		must(0, machines[i].Restore(q.Snapshot))
	}
	shard.StartHistory(machines)
	if got, want := len(machines[s.Layout.Home(id)].LiveBlocks()), len(s.batches()); got != want {
		s.t.Errorf("the restored cluster has %d of %d batches", got, want)
	}
}

// RN1.
func TestLateWordOfALostDropClearsNothing(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.do("batch", 3)
		s.loseADropThatIsToldLate(s.now())
	})
}

// No shard knows of the dataset at the recovery, so the round can't raise its version.
func TestLateWordOfALostDatasetsDropClearsNothing(t *testing.T) {
	isolate.ExpectFailure(t, "RN1", isolate.Limits{}, func(t *testing.T) {
		simtime.Test(t, func(t *testing.T) {
			s := newStory(t)
			before := s.now()
			s.do("batch", 3)
			s.loseADropThatIsToldLate(before)
		})
	})
}
