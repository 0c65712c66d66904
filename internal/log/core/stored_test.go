package core

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// The disk has log 0 after an accepted loss, and log 1 given up.
func TestStoredGenerations(t *testing.T) {
	a := newAlone(t, logtest.NewChain)
	to := recovery.EntryID{Epoch: recovery.FirstEpoch(7), Position: logtypes.StartOfHistory(3)}
	a.useFolder(fixture.Dir(t, "generations", func(path string) {
		a.useFolder(path)
		a.must(Format(a.cfg))
		a.restart()
		a.append(0, []byte("kept"))
		a.append(1, []byte("given up"))
		a.must(a.Recover(recovery.Orders{Incarnation: a.Survey().Incarnation, Restarts: []recovery.Restart{{Shard: 0, To: to}}}))
		a.replicas[2].leaveGeneration(epoch(to.Epoch))
		a.replicas[2].giveUp()
		a.run(second)
		a.must(a.Close())
	}))
	a.restart()
	defer a.Close()

	if r := a.replicas[1]; r.origin == nil || *r.origin != (entryID{1, 2}) || r.trimmed != to.Position || r.epoch.generation() != 7 {
		t.Errorf("log 0 has the origin %v and %+v", r.origin, a.LogStatus(0))
	}
	if state := a.call(protocol.Request{Op: protocol.OpInspect}); logtest.ParseChain(state.Payload) != logtest.Chain(0).Then(2, 1, []byte("kept")) {
		t.Errorf("log 0 has lost its state: %+v", state)
	}
	if got := a.LogStatus(1); !got.GivenUp || got.Last != 2 || a.Status().GivenUp != 1 {
		t.Errorf("log 1 has %+v", got)
	}
}

func (a *alone) useFolder(path string) {
	var err error
	a.cfg.Dir, err = disk.OpenDir(path)
	a.must(err)
}

// The disk has a state in parts, and then a checkpoint with the entries that came while it was encoded.
func TestStoredStateInParts(t *testing.T) {
	a := newAlone(t, newLarge)
	a.useFolder(fixture.Dir(t, "parts", func(path string) {
		a.useFolder(path)
		a.must(Format(a.cfg))
		a.restart()
		a.rewriteBesideAppends()
		a.must(a.Close())
	}))
	a.restart()
	defer a.Close()

	want := logtest.Chain(0).Then(2, 1, []byte("before")).Then(3, 1, []byte("meanwhile"))
	if state := a.call(protocol.Request{Op: protocol.OpInspect}); logtest.ParseChain(state.Payload) != want {
		t.Errorf("log 0 has lost its state: %+v", state)
	}
}

// Log 0 names the holder of a pledge after a checkpoint, and log 1 has ceased to.
func TestStoredPledge(t *testing.T) {
	a, holder := newAlone(t, logtest.NewChain), run{node: 0x0102030405060709, process: 0x0a0b0c0d}
	a.useFolder(fixture.Dir(t, "pledge", func(path string) {
		a.useFolder(path)
		a.must(Format(a.cfg))
		a.restart()
		for _, r := range a.replicas[1:3] {
			r.pledgedTo = holder
			r.checkpoint()
		}
		a.replicas[2].storePledge()
		a.run(1)
		a.must(a.Close())
	}))
	n, err := Open(a.cfg)
	a.must(err)
	defer n.Close()

	if first, second := n.replicas[1].pledgedTo, n.replicas[2].pledgedTo; first != holder || second != (run{}) {
		t.Errorf("the logs name %+v and %+v", first, second)
	}
}
