package logserver

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/logclient"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/log/wal"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// keepsReserve makes the reserve take room on a fake disk, which counts only the files that have names.
type keepsReserve struct{ *disk.Fake }

func (d keepsReserve) Remove(name string) error {
	if name == unnamedReserve {
		return nil
	}
	return d.Fake.Remove(name)
}

// triagedChain takes records of one byte for removals.
type triagedChain struct{ logtest.Chain }

func (*triagedChain) Purpose(record []byte) logtypes.Purpose {
	if len(record) == 1 {
		return logtypes.Removes
	}
	return logtypes.Adds
}

// lone is a log of one node.
type lone struct {
	*Server
	t      *testing.T
	ctx    context.Context
	dir    keepsReserve
	client *logclient.Client
}

func newLone(t *testing.T, hurry bool, machine func() log.Machine) *lone {
	return startLone(t, nil, Config{Hurry: hurry}, machine)
}

func beforeFinalize() version.Cluster { return version.V3 }

// startLone fills in the rest of cfg. Without a disk, it formats a new one.
func startLone(t *testing.T, dir *disk.Fake, cfg Config, machine func() log.Machine) *lone {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	t.Cleanup(cancel)
	l := &lone{t: t, ctx: ctx, dir: keepsReserve{cmp.Or(dir, disk.NewFake(rand.New(rand.NewPCG(1, 1))))}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	l.must(err)
	logger := slog.New(slog.DiscardHandler)
	credentials := rpc.Config{Cluster: "test", Secret: "the test cluster's secret"}
	cluster := log.Cluster{Shards: 1, Replicas: 1, Founders: []log.Member{{Name: "a", Addr: listener.Addr().String(), Host: "a"}}}
	if dir == nil {
		l.must(Format(l.dir, cluster, "a"))
	}
	cfg.Name, cfg.Cluster, cfg.RPC, cfg.Listener, cfg.Dir = "a", cluster, credentials, listener, l.dir
	cfg.Machine = func(logtypes.Shard) log.Machine { return machine() }
	l.Server, err = New(cfg, logger, prometheus.NewRegistry())
	l.must(err)
	running.Go(func() { _ = l.Run(ctx) })
	l.await("the node has its reserve, as it does before it serves", func() bool { return l.reserve.wanted.Load() > 0 })
	l.client = logclient.New(logclient.Config{Cluster: cluster, RPC: credentials}, logger, nil)
	t.Cleanup(func() { l.client.Close() })
	return l
}

func (l *lone) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *lone) await(what string, done func() bool) {
	l.t.Helper()
	for ; !done(); time.Sleep(20 * time.Millisecond) {
		if l.ctx.Err() != nil {
			l.t.Fatalf("gave up waiting until %s: %+v", what, l.Status())
		}
	}
}

// replies is a core.Client.
type replies chan protocol.Reply

func (replies) Backlog() int { return 0 }

func (c replies) Send(frame []byte) {
	parsed, _ := protocol.ParseReplies(nil, frame)
	for _, reply := range parsed {
		c <- reply
	}
}

// appendOnce has the log take a record exactly once, and calls accepted, if set, before it is written.
// A logclient sends a record again if the reply is slow, so the log's size would depend on the machine's speed.
func (l *lone) appendOnce(bytes int, accepted func()) {
	l.t.Helper()
	frame := (&protocol.Request{Op: protocol.OpAppend, Payload: make([]byte, bytes)}).Append(nil)
	l.await("a record is taken", func() bool {
		reply := make(replies, 1)
		var err error
		l.withFrame(frame, func(n *core.Node) {
			before := n.Unwritten()
			err = n.Serve(core.NewSession(reply), frame)
			if accepted != nil && n.Unwritten() >= before+bytes {
				accepted()
			}
		})
		l.must(err)
		select {
		case r := <-reply:
			return r.Status == protocol.StatusOK
		case <-l.ctx.Done():
			return false
		}
	})
}

func (l *lone) takeTheLastByte() { l.dir.SetCapacity(l.dir.Used()) }

const bulk = 2 << 20

func (l *lone) removeAndBeFreed(ctx context.Context) {
	l.t.Helper()
	removal, err := l.client.Append(ctx, 0, []byte{1})
	l.must(err)
	l.must(l.client.Trim(ctx, 0, removal.Position))
	l.await("the room is free", func() bool { return l.Status().DiskBytes < bulk/2 && !l.Status().Rewriting })
}

func newTriagedChain() log.Machine { return new(triagedChain) }

func TestALogIsFreedAfterAnotherProgramTookTheLastByte(t *testing.T) {
	t.Parallel()
	l := newLone(t, true, newTriagedChain)
	for _, bytes := range []int{bulk, 2, 2} { // the small ones wait behind all that is written for the first
		l.appendOnce(bytes, nil)
	}
	l.takeTheLastByte()
	l.await("the node says that its disk is full", func() bool { return l.Problem() != nil })
	l.removeAndBeFreed(l.ctx)
}

func TestWritesInFlightLeaveTheRoomForRemovals(t *testing.T) {
	t.Parallel()
	l := newLone(t, true, newTriagedChain)
	l.appendOnce(bulk, nil)
	l.measureFreeSpace()
	l.appendOnce(bulk, l.takeTheLastByte)
	l.measureFreeSpace()
	l.removeAndBeFreed(l.ctx)
}

func TestAWriteThatFindsTheDiskFullStopsFurtherRecords(t *testing.T) {
	t.Parallel()
	l := newLone(t, false, newTriagedChain)
	l.appendOnce(2, nil)
	l.appendOnce(100<<10, l.takeTheLastByte)
	if l.Problem() == nil {
		t.Error("the node goes on taking records, at the reserve's cost")
	}
}

func TestASuddenBurstLeavesTheRoomForRemovals(t *testing.T) {
	t.Parallel()
	l := newLone(t, true, newTriagedChain)
	l.appendOnce(2, nil)
	l.appendOnce(bulk, l.takeTheLastByte)
	l.removeAndBeFreed(l.ctx)
}

func TestABurstOnASmallDiskLeavesTheRoomForRemovals(t *testing.T) {
	t.Parallel()
	l := newLone(t, true, newTriagedChain)
	l.dir.SetCapacity(40 << 20)
	l.appendOnce(log.MaxRecordBytes, l.takeTheLastByte)
	l.removeAndBeFreed(l.ctx)
}

// TJ1. The other program takes whatever a rewrite leaves free.
func TestTheReserveTakesBackWhatARewriteFrees(t *testing.T) {
	t.Parallel()
	l := newLone(t, true, newTriagedChain)
	l.appendOnce(2, nil)
	l.appendOnce(200<<10, l.takeTheLastByte)
	l.removeAndBeFreed(l.ctx)
	l.await("the reserve is whole again", func() bool { return l.reserve.bytes.Load() > l.reserveWanted()-reserveStep/4 })
}

// keptForRoot is a disk whose room does not show as free.
type keptForRoot struct{ disk.Dir }

func (keptForRoot) Space() (disk.Space, error) { return disk.Space{Capacity: 1 << 30}, nil }

func unnamedOn(t *testing.T, dir disk.Dir) *reserve {
	overflow, err := wal.OpenOverflow(dir)
	if err != nil {
		t.Fatal(err)
	}
	return &reserve{dir: overflow, mayOverflow: func() bool { return false }}
}

// LED7.
func TestAStartTakesTheReserveBackFromRootsBlocks(t *testing.T) {
	const wanted = 5 << 20
	for room, want := range map[int64]int64{2 * wanted: wanted, wanted / 2: 0} {
		fake := disk.NewFake(rand.New(rand.NewPCG(1, 1)))
		fake.SetCapacity(room)
		r := unnamedOn(t, keptForRoot{keepsReserve{fake}})
		r.open(wanted)
		if r.bytes.Load() != want || fake.Used() != want {
			t.Errorf("with room for %d bytes, the reserve counts %d and takes %d", room, r.bytes.Load(), fake.Used())
		}
	}
}

// slowToShrink is a file that lets something else happen before it is truncated.
type slowToShrink struct {
	disk.File
	meanwhile func()
}

func (f slowToShrink) Truncate(size int64) error {
	f.meanwhile()
	return f.File.Truncate(size)
}

// CI10.
func TestAFrameThatArrivesWhileTheReserveShrinksGetsItsRoom(t *testing.T) {
	fake := disk.NewFake(rand.New(rand.NewPCG(1, 1)))
	fake.SetCapacity(40 << 20)
	r, covered := unnamedOn(t, keepsReserve{fake}), make(chan struct{})
	r.open(20 << 20)
	r.file = slowToShrink{r.file, func() {
		r.arriving.Add(10 << 20)
		go func() { r.cover(); close(covered) }()
		select {
		case <-covered:
		case <-time.After(100 * time.Millisecond):
		}
	}}
	_, _, err := r.adjust(5 << 20)
	<-covered
	if err != nil || r.bytes.Load() < r.needed() {
		t.Errorf("the reserve has %d of %d bytes: %v", r.bytes.Load(), r.needed(), err)
	}
}

// DSK4.
func TestAProgramThatKeepsWritingGetsLittleOfTheReserve(t *testing.T) {
	t.Parallel()
	l := startLone(t, nil, Config{FolderVersion: beforeFinalize}, newTriagedChain)
	l.appendOnce(2, nil)
	for range 40 {
		l.takeTheLastByte()
		l.appendOnce(1, nil)
		if held := l.reserve.bytes.Load(); held < l.reserveWanted()-2*reserveStep {
			t.Fatalf("a few short removals left %d bytes of the reserve", held)
		}
	}
}

// DSK4. Another program has taken all that the reserve gave up, and is then stopped and its files removed.
func TestALogWhoseReserveWasTakenHealsOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	l := startLone(t, nil, Config{FolderVersion: beforeFinalize}, newTriagedChain)
	l.appendOnce(2, nil)
	for l.takeTheLastByte(); l.reserve.release(reserveStep); {
		l.takeTheLastByte()
	}
	l.await("the node says that its disk is full", func() bool { return l.Problem() != nil })
	l.dir.SetCapacity(l.dir.Used() + 64<<20)
	l.appendOnce(1, nil)
	l.await("the node is whole again", func() bool { return l.Problem() == nil && l.reserve.bytes.Load() >= l.reserveWanted()-reserveStep })
}
