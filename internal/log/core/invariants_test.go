package core

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// breakLog spoils the memory of log 0, and lets the node find that.
func (a *alone) breakLog() {
	r := a.replicas[1]
	r.epoch = 0
	a.run(Ticks(len(a.replicas)))
}

func (a *alone) expectRecords(want int) {
	a.t.Helper()
	page := a.call(protocol.Request{Op: protocol.OpRead, MaxBytes: 4 << 20})
	if entries, _ := protocol.ParseEntries(page.Payload); len(entries) != want {
		a.t.Fatalf("read %d of %d records, with status %d: %+v", len(entries), want, page.Status, a.Status())
	}
	a.must(a.CheckInvariants())
}

// KN37.
func TestABrokenReplicaStopsAloneAndResumesFromItsDisk(t *testing.T) {
	a := newAlone(t, logtest.NewChain)
	const records = 20 // some of them in chunks
	for range records {
		a.append(0, make([]byte, 64<<10))
	}
	expectStopped := func() {
		t.Helper()
		a.space.rewriteWanted = true
		a.run(5 * second)
		if a.append(0, []byte("x")).Status == protocol.StatusOK || !strings.Contains(a.Status().Why, "no entry is from a later epoch") {
			t.Fatalf("the broken replica goes on: %+v", a.Status())
		}
		if a.append(1, []byte("x")).Status != protocol.StatusOK {
			t.Fatal("another log has stopped")
		}
	}

	a.diskHangs = true
	a.breakLog()
	expectStopped()
	a.diskHangs = false
	a.run(5 * second)
	a.expectRecords(records)

	a.breakLog()
	expectStopped()
	a.run(restBetweenStops)
	a.expectRecords(records)
	a.restart()
	a.expectRecords(records)
}

func TestABrokenStateIsNotRewritten(t *testing.T) {
	for phase := range second {
		a := newAlone(t, logtest.NewChain)
		a.append(0, []byte("x"))
		a.run(phase)
		r := a.replicas[1]
		r.trimmed, a.space.rewriteWanted = r.commit.pos+1000, true
		a.run(5 * second)
		a.expectRecords(1)
		a.restart()
		a.expectRecords(1)
	}
}
