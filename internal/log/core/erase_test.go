package core

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
)

type erasingMachine struct {
	log.Machine
	obsolete logtypes.Position
}

func (m *erasingMachine) Obsolete() (logtypes.Position, time.Duration) { return m.obsolete, 0 }

// One tenant can keep a shard's obsolete position ahead of its trim point, by making rule after rule.
func TestErasureDoesNotWaitForLaterRecordsToBeTrimmed(t *testing.T) {
	machine, r := &erasingMachine{}, &replica{}
	r.machine = machine
	for _, step := range []struct{ obsolete, trimmed, erased, want logtypes.Position }{
		{obsolete: 10, trimmed: 5, want: 0},
		{obsolete: 20, trimmed: 9, want: 0},
		{obsolete: 30, trimmed: 15, want: 10},
		{obsolete: 40, trimmed: 25, erased: 10, want: 0},
		{obsolete: 50, trimmed: 45, erased: 10, want: 40},
		{obsolete: 50, trimmed: 55, erased: 10, want: 50},
		{obsolete: 50, trimmed: 55, erased: 50, want: 0},
	} {
		machine.obsolete, r.trimmed, r.erased = step.obsolete, step.trimmed, step.erased
		if got, _ := r.erasable(); got != step.want {
			t.Errorf("%+v: erasable through %d", step, got)
		}
	}
}

func TestARetiredReplicasRecordsLeaveTheFiles(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		a := newAlone(t, func(shard logtypes.Shard) log.Machine { return &erasingMachine{Machine: logtest.NewChain(shard)} })
		a.append(0, []byte("a delete's condition"))
		a.run(second)
		a.replicas[1].raiseEpoch(9) // which also writes down the commit point
		a.replicas[1].becomeUninitialized(state{})
		a.converge()
		if restarts {
			a.restart()
		}
		a.run(a.cfg.Tuning.EraseWithin + 2*second)
		names, err := a.cfg.Dir.List()
		a.must(err)
		for _, name := range names {
			file, err := a.cfg.Dir.Open(name)
			a.must(err)
			if content, _ := io.ReadAll(io.NewSectionReader(file, 0, 1<<20)); bytes.Contains(content, []byte("condition")) {
				t.Errorf("restart %v: %s still has the record", restarts, name)
			}
		}
	}
}
