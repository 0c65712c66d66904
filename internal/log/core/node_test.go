package core

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/log/wal"
)

// The protocol between nodes is tested in package sim. These tests need one node.

type alone struct {
	*Node
	t       testing.TB
	cfg     Config
	replies []protocol.Reply
	// background is the work that the node has handed out. It stays undone while diskHangs is set.
	background []func() func()
	diskHangs  bool
}

func newAlone(t testing.TB, machine func(logtypes.Shard) log.Machine) *alone {
	rng := rand.New(rand.NewPCG(1, 1))
	a := &alone{t: t, cfg: Config{
		Name: "a", Cluster: log.Cluster{Shards: 2, Replicas: 1, Founders: []log.Member{{Name: "a"}}},
		Tuning: DefaultTuning(true), Dir: disk.NewFake(rng), Machine: machine, Rand: rng,
		Send: func(Destination, []byte) {}, Clock: func() logtypes.Time { return 1 }, Logger: slog.New(slog.DiscardHandler),
	}}
	a.cfg.Background = func(work func() func()) { a.background = append(a.background, work) }
	a.must(Format(a.cfg))
	a.restart()
	return a
}

func (a *alone) must(err error) {
	a.t.Helper()
	if err != nil {
		a.t.Fatal(err)
	}
}

func (a *alone) restart() {
	var err error
	a.Node, err = Open(a.cfg)
	a.must(err)
	a.SetMembers(a.cfg.Cluster.Founders, 0)
	a.run(second)
}

func (a *alone) run(ticks Ticks) {
	for range ticks {
		a.Tick()
		a.converge()
	}
}

func (a *alone) converge() {
	for {
		a.Flush()
		batch := a.Write()
		switch {
		case batch != nil:
			a.must(batch.Write())
			a.Synced()
		case len(a.background) > 0 && !a.diskHangs:
			work := a.background[0]
			a.background = a.background[1:]
			work()()
		default:
			a.Flush()
			return
		}
	}
}

func (a *alone) Backlog() int { return 0 }

func (a *alone) Send(frame []byte) {
	var err error
	a.replies, err = protocol.ParseReplies(a.replies, frame)
	a.must(err)
}

func (a *alone) call(q protocol.Request) protocol.Reply {
	a.replies = nil
	a.must(a.Serve(NewSession(a), q.Append(nil)))
	a.converge()
	return a.replies[0]
}

func (a *alone) append(shard logtypes.Shard, record []byte) protocol.Reply {
	return a.call(protocol.Request{Op: protocol.OpAppend, Shard: shard, Payload: record})
}

// oldBuild cannot apply the record "new".
type oldBuild struct{ logtest.Chain }

func (m *oldBuild) Apply(pos logtypes.Position, at logtypes.Time, record []byte) ([]byte, error) {
	if string(record) == "new" {
		return nil, errors.New("unknown record")
	}
	return m.Chain.Apply(pos, at, record)
}

func TestUnreadableRecordStopsOnlyItsLog(t *testing.T) {
	a := newAlone(t, func(logtypes.Shard) log.Machine { return &oldBuild{} })
	if got := a.append(0, []byte("new")).Status; got != protocol.StatusUnknown {
		t.Errorf("the record got status %d", got)
	}
	a.run(5 * second)
	if a.call(protocol.Request{Op: protocol.OpCommitted}).Status == protocol.StatusOK {
		t.Error("the log answered from before the record")
	}
	if a.append(1, []byte("old")).Status != protocol.StatusOK || !strings.Contains(a.Status().Why, "cannot apply") {
		t.Errorf("status is %+v", a.Status())
	}
	a.cfg.Machine = logtest.NewChain
	a.restart()
	page := a.call(protocol.Request{Op: protocol.OpRead, MaxBytes: 100})
	if entries, _ := protocol.ParseEntries(page.Payload); len(entries) != 1 {
		t.Errorf("a newer build read %v", entries)
	}
}

func TestLongLogTakesBoundedMemory(t *testing.T) {
	a := newAlone(t, logtest.NewChain)
	const records = 5000
	for range records {
		a.append(0, make([]byte, 1000))
	}
	for range 2 {
		if a.cachedBytes > a.cfg.Tuning.ChunkBytes {
			t.Errorf("%d bytes are in memory", a.cachedBytes)
		}
		var chain logtest.Chain
		for after, read := logtypes.Position(0), 0; read < records; {
			page := a.call(protocol.Request{Op: protocol.OpRead, Position: after, MaxBytes: 100_000})
			entries, err := protocol.ParseEntries(page.Payload)
			if err != nil || len(entries) == 0 {
				t.Fatalf("after %d: status %d, %v", after, page.Status, err)
			}
			for _, e := range entries {
				chain = chain.Then(e.Position, e.Time, e.Record)
				if chain != logtest.ParseChain(e.Verdict) {
					t.Fatalf("wrong verdict at %d", e.Position)
				}
			}
			after, read = page.Position, read+len(entries)
		}
		a.restart()
	}
}

func TestAColdReadHoldsUpNothingElse(t *testing.T) {
	a := newAlone(t, logtest.NewChain)
	a.Node.cfg.Tuning.ChunkBytes = 1
	const readers = 3 * maxChunkReads
	for range readers + 1 {
		a.append(0, []byte("cold"))
	}
	a.diskHangs = true
	session := NewSession(a)
	for after := range logtypes.Position(readers) {
		a.must(a.Serve(session, (&protocol.Request{Op: protocol.OpRead, Position: after, MaxBytes: 1}).Append(nil)))
	}
	a.space.rewriteWanted = true
	a.run(2 * second)
	if a.append(0, []byte("hot")).Status != protocol.StatusOK || len(a.replies) != 1 || len(a.background) > maxChunkReads {
		t.Fatalf("with %d reads under way, the replies are %v", len(a.background), a.replies)
	}
	a.diskHangs, a.replies = false, nil
	a.run(5 * second)
	if len(a.replies) != readers || slices.ContainsFunc(a.replies, func(r protocol.Reply) bool { return r.Status != protocol.StatusOK }) {
		t.Errorf("%d reads got %v", readers, a.replies)
	}
	if a.Status().Counters.Rewrites == 0 {
		t.Error("the rewrite never ended")
	}
}

// large is a machine that calls itself too large to be encoded on the spot.
type large struct{ logtest.Chain }

func newLarge(logtypes.Shard) log.Machine { return &large{} }

func (*large) SnapshotBytes() int { return 1 << 30 }

func (m *large) Freeze() func([]byte) []byte {
	frozen := m.Chain
	return frozen.Snapshot
}

// rewriteBesideAppends has log 0 take a record and a trim while its state is being encoded, and returns its state in the end.
func (a *alone) rewriteBesideAppends() logtest.Chain {
	a.Node.cfg.Tuning.ChunkBytes = 1
	a.append(0, []byte("before"))
	a.space.rewriteWanted = true
	for a.replicas[1].frozen == nil {
		a.Tick()
		a.diskHangs = false
		for len(a.background) > 0 {
			work := a.background[0]
			a.background = a.background[1:]
			work()()
		}
		a.diskHangs = true
		a.converge()
	}
	appended := a.append(0, []byte("meanwhile"))
	a.call(protocol.Request{Op: protocol.OpTrim, Position: appended.Position})
	a.diskHangs = false
	a.run(second)
	if appended.Status != protocol.StatusOK || a.Status().Counters.Rewrites != 1 {
		a.t.Fatalf("the append got %+v, and the status is %+v", appended, a.Status())
	}
	return logtest.ParseChain(appended.Payload)
}

func TestALargeStateIsWrittenBesideAppends(t *testing.T) {
	a := newAlone(t, newLarge)
	want := a.rewriteBesideAppends()
	a.restart()
	if got := a.call(protocol.Request{Op: protocol.OpInspect}); logtest.ParseChain(got.Payload) != want {
		t.Errorf("after a restart the state is %+v", got)
	}
}

// padded has a snapshot of a mebibyte, and calls it far larger.
type padded struct{ large }

func (m *padded) Snapshot(dst []byte) []byte {
	return m.Chain.Snapshot(append(dst, make([]byte, 1<<20)...))
}

func (m *padded) Restore(snapshot []byte) error { return m.Chain.Restore(snapshot[1<<20:]) }

// largestRecord is a wal.Replayer.
type largestRecord int

func (*largestRecord) Lost(logtypes.Shard) {}
func (*largestRecord) LostAny()            {}
func (l *largestRecord) Record(_ logtypes.Shard, _ wal.Ref, body []byte) error {
	*l = max(*l, largestRecord(len(body)))
	return nil
}

func TestAHugeStateIsNeverOneRecord(t *testing.T) {
	a := newAlone(t, func(logtypes.Shard) log.Machine { return &padded{} })
	want := a.append(0, []byte("a")).Payload
	a.replicas[1].checkpoint() // as after a snapshot from a peer
	a.converge()
	var largest largestRecord
	_, err := wal.Open(a.cfg.walOptions(), &largest)
	a.must(err)
	a.restart()
	if got := a.call(protocol.Request{Op: protocol.OpInspect}).Payload; int(largest) > a.cfg.Tuning.ChunkBytes || !slices.Equal(got, want) {
		t.Errorf("the largest record has %d bytes, and the state is %x", largest, got)
	}
}

func TestTrimsDoNotCauseSnapshots(t *testing.T) {
	a := newAlone(t, logtest.NewChain)
	for range 100 {
		pos := a.append(0, []byte("a")).Position
		a.call(protocol.Request{Op: protocol.OpTrim, Position: pos})
		a.run(second)
	}
	if c := a.Status().Counters; c.Rewrites > 0 || c.Trimmed < 100 {
		t.Errorf("counters are %+v", c)
	}
}

func FuzzFramesNeverPanic(f *testing.F) {
	f.Add((&protocol.Request{Op: protocol.OpRead, Position: 1 << 60}).Append(nil))
	for kind := msgProbe; kind <= lastMessageKind; kind++ {
		f.Add((&message{kind: kind, epoch: 2, body: appendEntries(nil, []entry{trimEntry(1)})}).append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		a := newAlone(t, logtest.NewChain)
		_ = a.Serve(NewSession(a), data)
		other := a.peer(placement.IDOf("b"))
		other.incarnation = 1
		_ = a.Receive(other.id, data)
		_ = a.Receive(other.id, append(a.appendHeader(nil, other), data...))
		a.run(second)
	})
}

// FNC7.
func TestTheControlLogIsNoBacklogOfRetentionWorkers(t *testing.T) {
	a := newAlone(t, func(logtypes.Shard) log.Machine { return new(logtest.Chain) })
	a.append(0, []byte("batch"))
	before := a.Status().Retained
	for range 10 {
		a.append(logtypes.Control, []byte("claim"))
	}
	if s := a.Status(); before == 0 || s.Retained != before || s.RetainedControl < 10 {
		t.Errorf("the shards had %d records, and now the status is %+v", before, s)
	}
}
