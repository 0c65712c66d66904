package core

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

func TestAnUnhurriedRecordWaitsOnlyWhileOthersKeepComing(t *testing.T) {
	a := newAlone(t, logtest.NewChain)
	a.Node.cfg.Tuning = DefaultTuning(false)
	session := NewSession(a)
	callsForWrite := func(unhurried bool, bytes int) bool {
		a.must(a.Serve(session, (&protocol.Request{Op: protocol.OpAppend, Unhurried: unhurried, Payload: make([]byte, bytes)}).Append(nil)))
		return a.Unwritten() > 0
	}
	for range 2 {
		if !callsForWrite(true, 1) {
			t.Fatal("it waits on a node that has no others")
		}
		a.converge()
	}
	for what, ends := range map[string]func() bool{
		"another record": func() bool { return callsForWrite(false, 1) },
		"many bytes":     func() bool { return callsForWrite(true, maxUnhurriedBytes) },
		"time": func() bool {
			for range a.Node.cfg.Tuning.UnhurriedFor {
				a.Tick()
			}
			return a.Unwritten() > 0
		},
	} {
		a.append(1, []byte("hurried"))
		a.replies = nil
		if callsForWrite(true, 1) || !ends() {
			t.Errorf("it does not wait, or not until %s", what)
		}
		a.converge()
		if len(a.replies) == 0 || a.replies[0].Status != protocol.StatusOK {
			t.Errorf("after %s, the replies are %v", what, a.replies)
		}
	}
}
