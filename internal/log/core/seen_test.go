package core

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// FNC3. A log may be ready to resume long after the node first asked.
func TestClientsAreAskedAgainAndNoAnswerIsForgotten(t *testing.T) {
	a := newAlone(t, func(logtypes.Shard) log.Machine { return new(logtest.Chain) })
	var answer map[logtypes.Shard]logtypes.Position
	a.cfg.AskClients = func([]string) (map[logtypes.Shard]logtypes.Position, []recovery.Survey) { return answer, nil }
	a.restart()
	for _, answer = range []map[logtypes.Shard]logtypes.Position{{0: 100}, {0: 50}, nil} {
		a.run(2 * second)
		if !a.awaitsClients() {
			t.Fatal("an old answer still counts")
		}
		a.converge()
		if a.awaitsClients() || a.seen.positions[0] != 100 {
			t.Fatalf("after %v, the node has %+v", answer, a.seen)
		}
	}
}

// REV2.
func TestNoLogResumesWhileOneIsOnOldDisks(t *testing.T) {
	const elsewhere logtypes.Shard = 7
	holding := func(node string, last logtypes.Position) recovery.Survey {
		voters := recovery.Voters{Position: last, Names: []string{node}}
		r := recovery.Replica{Shard: elsewhere, State: recovery.Recovering, Last: recovery.EntryID{Epoch: 1, Position: last}, Committed: voters}
		return recovery.Survey{Node: node, Replicas: []recovery.Replica{r}}
	}
	for _, vouched := range []bool{false, true} {
		a := newAlone(t, func(logtypes.Shard) log.Machine { return new(logtest.Chain) })
		surveys := []recovery.Survey{holding("b", 50)}
		a.cfg.AskClients = func([]string) (map[logtypes.Shard]logtypes.Position, []recovery.Survey) {
			return map[logtypes.Shard]logtypes.Position{elsewhere: 100}, surveys
		}
		wantResumed := func(when string, logs int) {
			for range 10 {
				a.run(second)
			}
			if s := a.Status(); s.Sequencers != logs {
				t.Fatalf("%s, the status is %+v", when, s)
			}
		}
		a.restart()
		wantResumed("beside an old disk", 0)
		surveys = nil
		wantResumed("once that is silent", 0)
		if vouched {
			a.vouch(recovery.Orders{})
		} else { // the log had only moved
			surveys = []recovery.Survey{holding("b", 50), holding("c", 100)}
		}
		wantResumed("in the end", 3)
	}
}

// All disks were rolled back. But c is silent and b's is empty, so a may only have been behind.
func TestALogWithoutAnIntactMajorityShowsOldDisks(t *testing.T) {
	old := recovery.Replica{State: recovery.Recovering, Last: recovery.EntryID{Epoch: 1, Position: 50}, Committed: recovery.Voters{Position: 1, Names: []string{"a", "b", "c"}}}
	surveys := []recovery.Survey{{Node: "a", Replicas: []recovery.Replica{old}}, {Node: "b"}, {Node: "c", Silence: "down"}}
	isolate.ExpectFailure(t, "OLD1", isolate.Limits{}, func(t *testing.T) {
		if len(recovery.OnOldDisks(surveys, map[logtypes.Shard]logtypes.Position{0: 100}, nil)) == 0 {
			t.Error("the idle logs may resume")
		}
	})
}

// RIP4. Log 0 has gone on with c alone after an accepted loss. The control log has lost nothing, and all of its voters answer.
func TestALogThatWasLeftBehindMakesNoOtherSeemLossy(t *testing.T) {
	surveys := []recovery.Survey{{Node: "c", Silence: "down"}}
	for _, node := range []string{"a", "b"} {
		behind := recovery.Replica{State: recovery.Recovering, Last: recovery.EntryID{Epoch: 1, Position: 50}, Committed: recovery.Voters{Position: 1, Names: []string{"a", "b", "c"}}}
		whole := behind
		whole.Shard, whole.Committed.Names = logtypes.Control, []string{"a", "b"}
		surveys = append(surveys, recovery.Survey{Node: node, Replicas: []recovery.Replica{behind, whole}})
	}
	seen := recovery.Seen{Positions: map[logtypes.Shard]logtypes.Position{0: 1 << 40}}
	waiting := recovery.NewPlan(surveys, 1, 3, seen, time.Now()).Waiting
	if len(waiting) != 2 || waiting[0].Need != recovery.NeedsVouching || waiting[1].Need != recovery.NeedsLoss {
		t.Errorf("the plan has %+v", waiting)
	}

	// OLD1. The same disks are old copies, which the control log shows by itself.
	seen.Positions[logtypes.Control] = 51
	if old := recovery.OnOldDisks(surveys, seen.Positions, nil); len(old) != 1 || old[0] != logtypes.Control {
		t.Errorf("the logs on old disks are %v", old)
	}
	if first := recovery.NewPlan(surveys, 1, 3, seen, time.Now()).Waiting[0]; first.Need != recovery.NeedsLoss {
		t.Errorf("on old disks, the plan has %+v", first)
	}
}

// RIP4. Log 0 has gone on elsewhere after an accepted loss. Vouching covers a whole node, and must not resume that log.
func TestALogThatWasGivenUpStaysSoAndHoldsBackNoOther(t *testing.T) {
	a := newAlone(t, func(logtypes.Shard) log.Machine { return new(logtest.Chain) })
	a.cfg.AskClients = func([]string) (map[logtypes.Shard]logtypes.Position, []recovery.Survey) {
		return map[logtypes.Shard]logtypes.Position{0: logtypes.StartOfHistory(9)}, []recovery.Survey{a.Survey()}
	}
	a.restart()
	for _, when := range []string{"by themselves", "after vouching"} {
		for range 10 {
			a.run(second)
		}
		for _, r := range a.Survey().Replicas {
			if r.Serving == (r.Shard == 0) {
				t.Errorf("%s, log %d serves: %v", when, r.Shard, r.Serving)
			}
		}
		a.vouch(recovery.Orders{})
	}
}
