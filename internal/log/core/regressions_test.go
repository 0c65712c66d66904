package core

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// The simulator found some of these once in tens of thousands of seeds. A seed means
// another history whenever anything changes, so each has its moment set up by hand.

func TestARetirementIsObeyedUnlessALaterAttemptHasBegun(t *testing.T) {
	for name, c := range map[string]struct {
		ownEpoch epoch
		serial   uint64
		retires  bool
	}{
		"a late one, to a replica that is a learner again": {ownEpoch: 5, serial: 9},
		"a current one": {ownEpoch: 5, serial: 10, retires: true},
		"to a replica that has since campaigned for nothing": {ownEpoch: 8, serial: 1, retires: true},
	} {
		a := newAlone(t, logtest.NewChain)
		a.append(0, []byte("a"))
		r, sequencer := a.replicas[1], a.peer(placement.IDOf("b"))
		r.raiseEpoch(c.ownEpoch)
		r.attempt = 10
		r.receive(sequencer, &message{
			kind: msgRetire, epoch: 5, serial: c.serial, pos: 100, body: membership{pos: 100, voters: voters{sequencer}}.append(nil),
		})
		if r.uninitialized != c.retires {
			t.Errorf("%s: retired is %v", name, r.uninitialized)
		}
	}
}

func TestANodeNoticesThatItsOldestFileIsGone(t *testing.T) {
	a := newAlone(t, logtest.NewChain)
	a.Node.cfg.Tuning.ChunkBytes = 1
	a.append(0, []byte("in a chunk"))
	a.append(0, []byte("in a chunk"))
	a.restart()
	a.each((*replica).checkpoint)
	a.converge()
	names, err := a.cfg.Dir.List()
	a.must(err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") })
	for _, name := range names[:len(names)-1] {
		a.must(a.cfg.Dir.Remove(name))
	}
	a.restart()
	if a.LogStatus(0).Sound {
		t.Errorf("the replica passes for whole: %+v", a.Status())
	}
}

func TestASnapshotGoesOverEntriesThatAFollowerWithGapsMatches(t *testing.T) {
	a := newAlone(t, logtest.NewChain)
	a.append(0, []byte("a"))
	s := a.replicas[1].seq
	f := s.addFollower(a.peer(placement.IDOf("b")))
	for range 2 { // the first starts the snapshot, and the second comes while it is under way
		s.receive(f.peer, &message{kind: msgAck, serial: f.attempt, pos: s.end(), flags: flagYes | flagHasGaps})
	}
	if f.snapshot == nil || f.sent != s.trimmed {
		t.Errorf("the snapshot would lack the entries through %d, and so be refused and sent again for ever", f.sent)
	}
}

// tooSlow fails the test if its state is encoded anywhere but in the background.
type tooSlow struct {
	large
	t *testing.T
}

func (m *tooSlow) Snapshot(dst []byte) []byte {
	m.t.Error("a snapshot was taken while the node waited")
	return dst
}

func (m *tooSlow) Inspect([]byte) ([]byte, error) { return m.Snapshot(nil), nil }

func (m *tooSlow) InspectLater([]byte) func() []byte {
	appendSnapshot := m.Freeze()
	return func() []byte { return appendSnapshot(nil) }
}

func TestALargeStateIsEncodedForOthersWhileTheNodeGoesOn(t *testing.T) {
	a := newAlone(t, func(logtypes.Shard) log.Machine { return &tooSlow{t: t} })
	before := a.append(0, []byte("a"))
	a.diskHangs = true

	s := a.replicas[1].seq
	f := s.addFollower(a.peer(placement.IDOf("b")))
	s.startSnapshot(f)
	if s.feed(f) != feedWaits {
		t.Error("a peer's snapshot does not wait for the background")
	}
	s.dropFollower(f)

	session := NewSession(a)
	a.replies = nil
	for range maxSlowInspections + 1 {
		a.must(a.Serve(session, (&protocol.Request{Op: protocol.OpInspect}).Append(nil)))
	}
	a.converge()
	if len(a.replies) != 1 || a.replies[0].Status != protocol.StatusBusy || a.append(0, []byte("b")).Status != protocol.StatusOK {
		t.Fatalf("while answers are being built, the replies are %+v", a.replies)
	}
	a.diskHangs, a.replies = false, nil
	a.converge()
	isAsOfBefore := func(p protocol.Reply) bool {
		return p.Position == before.Position && slices.Equal(p.Payload, before.Payload)
	}
	if len(a.replies) != maxSlowInspections || !isAsOfBefore(a.replies[0]) {
		t.Errorf("the answers are %+v", a.replies)
	}
}
