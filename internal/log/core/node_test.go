package core

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/order"
)

// The protocol between nodes is tested in package sim. These tests need one node.

type alone struct {
	*Node
	t       testing.TB
	cfg     Config
	replies []protocol.Reply
}

func newAlone(t testing.TB, machine func(order.Shard) log.Machine) *alone {
	rng := rand.New(rand.NewPCG(1, 1))
	a := &alone{t: t, cfg: Config{
		Name: "a", Cluster: log.Cluster{Shards: 2, Replicas: 1, Founders: []log.Member{{Name: "a"}}},
		Tuning: DefaultTuning(true), Dir: disk.NewFake(rng), Machine: machine, Rand: rng,
		Send: func(Destination, []byte) {}, Clock: func() order.Time { return 1 }, Logger: slog.New(slog.DiscardHandler),
	}}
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
	a.run(second)
}

func (a *alone) run(ticks Ticks) {
	for range ticks {
		a.Tick()
		a.settle()
	}
}

func (a *alone) settle() {
	for a.Flush(); a.Unwritten() > 0; a.Flush() {
		if batch := a.Write(); batch != nil {
			a.must(batch.Write())
			a.Synced()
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
	a.settle()
	return a.replies[0]
}

func (a *alone) append(shard order.Shard, record []byte) protocol.Reply {
	return a.call(protocol.Request{Op: protocol.OpAppend, Shard: shard, Payload: record})
}

// oldBuild cannot apply the record "new".
type oldBuild struct{ logtest.Chain }

func (m *oldBuild) Apply(pos order.Position, at order.Time, record []byte) ([]byte, error) {
	if string(record) == "new" {
		return nil, errors.New("unknown record")
	}
	return m.Chain.Apply(pos, at, record)
}

func TestUnreadableRecordStopsOnlyItsLog(t *testing.T) {
	a := newAlone(t, func(order.Shard) log.Machine { return &oldBuild{} })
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
		for after, read := order.Position(0), 0; read < records; {
			page := a.call(protocol.Request{Op: protocol.OpRead, Position: after, MaxBytes: 100_000})
			entries, err := protocol.ParseEntries(page.Payload)
			if err != nil || len(entries) == 0 {
				t.Fatalf("after %d: status %d, %v", after, page.Status, err)
			}
			for _, e := range entries {
				if chain = chain.Then(e.Position, e.Time, e.Record); chain != logtest.ParseChain(e.Verdict) {
					t.Fatalf("wrong verdict at %d", e.Position)
				}
			}
			after, read = page.Position, read+len(entries)
		}
		a.restart()
	}
}

func TestTrimsDoNotCauseSnapshots(t *testing.T) {
	a := newAlone(t, logtest.NewChain)
	for range 100 {
		pos := a.append(0, []byte("a")).Position
		a.call(protocol.Request{Op: protocol.OpTrim, Position: pos})
		a.run(second)
	}
	if c := a.Status().Counters; c.Reclaims > 0 || c.Trimmed < 100 {
		t.Errorf("counters are %+v", c)
	}
}

func FuzzFramesNeverPanic(f *testing.F) {
	f.Add((&protocol.Request{Op: protocol.OpRead, Position: 1 << 60}).Append(nil))
	for kind := msgProbe; kind <= msgNotSequencer; kind++ {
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
