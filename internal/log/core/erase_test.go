package core

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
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
