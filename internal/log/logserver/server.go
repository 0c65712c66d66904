// Package logserver runs one log node on real sockets, disks and clocks.
package logserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/internal/log/wal"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

const (
	// These bound how long a flush is put off for the sake of batching.
	maxInputsPerFlush, maxFlushDelay = 32, 5 * time.Millisecond

	freeSpaceEvery = 250 * time.Millisecond
	fullDiskRetry  = 200 * time.Millisecond
)

// Config describes one log node.
type Config struct {
	// Name is this node's name among the members.
	Name    string
	Cluster log.Cluster
	// MemberList is every node that may hold a log now, founder or not. It stands in
	// until SetMembers. Nil means the founders.
	MemberList []log.Member
	// RPC holds the cluster's credentials and the way to dial.
	RPC rpc.Config
	// Listener accepts peers and clients. Run closes it.
	Listener net.Listener
	// Dir holds the write-ahead log and nothing else.
	Dir disk.Dir
	// FolderVersion returns the cluster version that a build must speak to start on the folder. Nil means the latest.
	FolderVersion func() version.Cluster
	// Machine returns the empty state of a log, logtypes.Control included.
	Machine func(logtypes.Shard) log.Machine
	// Clock is the wall clock that stamps records. Nil means time.Now.
	Clock func() time.Time
	// Hurry replaces dead replicas and reclaims space within seconds.
	Hurry bool
	// OneMachine is as in core.Config.
	OneMachine bool
	// AskClients, if set, is as in core.Config, and returns within seconds.
	AskClients func(logNodes []string) (map[logtypes.Shard]logtypes.Position, []recovery.Survey)
}

// Status is a node's view of itself, for operators.
type Status = core.Status

// Format creates a founder's logs in an empty folder, once in the life of a
// cluster. Nodes that join later start on an empty folder without it.
func Format(dir disk.Dir, cluster log.Cluster, name string) error {
	return FormatWith(dir, cluster, name, nil)
}

// FormatWith is Format for logs that start from a given state.
func FormatWith(dir disk.Dir, cluster log.Cluster, name string, initial func(logtypes.Shard) log.Initial) error {
	// Opening clears what an earlier log left in the reserve, which would otherwise pass for a part of the new one.
	overflow, err := wal.OpenOverflow(dir)
	if err != nil {
		return err
	}
	defer overflow.Close()
	return core.FormatWith(core.Config{Name: name, Cluster: cluster, Dir: dir, Tuning: core.DefaultTuning(false)}, initial)
}

// UseFewThreads is for a process that is only a log node. The node works under one
// lock, so further threads only wake each other, and let each garbage collection
// take every core from the machine's other nodes. The runtime's own setting wins.
func UseFewThreads() {
	if cores := runtime.GOMAXPROCS(0); os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(max(2, cores/4), 4))
	}
}

// Server is one log node.
type Server struct {
	cfg     Config
	logger  *slog.Logger
	batches chan *wal.Batch // the node has at most one out
	fsyncs  prometheus.Histogram

	readiness   readiness
	statusCache statusCache
	reserve     reserve
	measuring   sync.Mutex // keeps an older reading of the free space from replacing a newer one
	outgrowing  sync.Mutex // is held for a reading that can't wait for the next

	turnstile     turnstile
	queued        atomic.Int32 // goroutines waiting for mu, or at the turnstile
	mu            sync.Mutex
	node          *core.Node
	inputs        int // since the last flush
	firstInputAt  time.Time
	pacer         pacer
	writeTimer    *time.Timer
	writeTimerSet bool
	delays        delayMeter
	writeBegan    time.Time // zero while no batch is out
	background    sync.WaitGroup
	// running is Run's context, and is nil before it starts.
	running context.Context
	links   map[placement.NodeID]*link
	linksWG sync.WaitGroup
}

// New reads the node's disk.
func New(cfg Config, logger *slog.Logger, metrics prometheus.Registerer) (*Server, error) {
	if cfg.Clock == nil {
		cfg.Clock = time.Now
	}
	if cfg.FolderVersion == nil {
		cfg.FolderVersion = version.Latest
	}
	dir, err := wal.OpenOverflow(cfg.Dir)
	if err != nil {
		return nil, fmt.Errorf("open the log: %w", err)
	}
	cfg.Dir = dir
	s := &Server{cfg: cfg, logger: logger, batches: make(chan *wal.Batch, 1), links: map[placement.NodeID]*link{}}
	s.reserve.dir, s.reserve.mayOverflow = dir, func() bool { return cfg.FolderVersion() >= version.V4 }
	s.writeTimer = time.AfterFunc(math.MaxInt64, func() { s.with(func(*core.Node) { s.writeTimerSet = false }) })
	started := time.Now()
	s.node, err = core.Open(core.Config{
		Name: cfg.Name, Cluster: cfg.Cluster, MemberList: cfg.MemberList, Tuning: core.DefaultTuning(cfg.Hurry), Dir: cfg.Dir,
		Machine: cfg.Machine, Send: s.sendToPeer, Background: s.inBackground, Logger: logger,
		OneMachine: cfg.OneMachine, AskClients: cfg.AskClients,
		Clock:  func() logtypes.Time { return logtypes.TimeOf(cfg.Clock()) },
		Steady: func() time.Duration { return time.Since(started) },
		Rand:   rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the log: %w", err), dir.Close())
	}
	return s, s.registerMetrics(metrics)
}

// with gives the node one input. Whoever finds nobody else waiting flushes for
// all, so batches grow with the load, and a lone request waits for no other goroutine.
func (s *Server) with(input func(*core.Node)) {
	s.queued.Add(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queued.Add(-1)
	input(s.node)
	s.reserve.wantedNow.Store(s.reserve.wantedBy(s.node))
	s.reserve.inFlight.Store(s.node.InFlight())
	now := time.Now()
	s.inputs++
	if s.inputs == 1 {
		s.firstInputAt = now
	}
	if s.inputs < maxInputsPerFlush && now.Sub(s.firstInputAt) < maxFlushDelay && s.queued.Load() > 0 || s.running == nil {
		return
	}
	s.inputs = 0
	switch s.pacer.next(now, s.node.Unwritten()) {
	case write:
		if batch := s.node.Write(); batch != nil {
			s.writeBegan = time.Now()
			s.batches <- batch
		}
	case offer:
		s.node.Offer()
	}
	s.node.Flush()
	s.pacer.left = s.node.Unwritten()
	if s.pacer.left > 0 && !s.writeTimerSet {
		s.writeTimerSet = true
		s.writeTimer.Reset(time.Until(s.pacer.due()))
	}
}

// withFrame is with, for an input that the node may have to write, and twice over. It holds the room for that first.
func (s *Server) withFrame(frame []byte, input func(*core.Node)) {
	if s.reserve.isOutgrown() {
		s.outgrowing.Lock()
		if s.reserve.isOutgrown() { // every connection finds that at once
			s.measureFreeSpace()
		}
		s.outgrowing.Unlock()
	}
	room := 2 * int64(len(frame))
	s.reserve.arriving.Add(room)
	defer s.reserve.arriving.Add(-room)
	s.reserve.cover()
	s.with(input)
}

// Run serves until ctx ends or the disk fails.
func (s *Server) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	_ = s.reserve.startOverflowing(0) // each reading of the free space tries again
	s.reserve.open(s.reserveWanted())
	defer s.reserve.close()
	s.measureFreeSpace()
	s.with(func(*core.Node) { s.running = ctx })
	server := rpc.NewServer(s.cfg.RPC, s.logger)
	server.HandleConn(peerService, s.servePeer)
	server.HandleConn(protocol.Service, s.serveClient)
	server.HandleConn(protocol.RelayService, s.serveRelay)
	group.Go(func() error { return server.Serve(ctx, s.cfg.Listener) })
	group.Go(func() error { return s.writeBatches(ctx) })
	group.Go(func() error { return every(ctx, core.TickInterval, func() { s.with(s.tick) }) })
	group.Go(func() error { return every(ctx, freeSpaceEvery, s.measureFreeSpace) })
	group.Go(func() error { return every(ctx, 10*time.Second, s.explainWaiting) })
	group.Go(func() error { return every(ctx, readinessEvery, func() { _ = s.Ready() }) })
	group.Go(func() error { return s.scrub(ctx) })
	err := group.Wait()
	s.with(func(*core.Node) { s.running = nil })
	s.linksWG.Wait()
	s.background.Wait()
	return errors.Join(err, s.node.Close(), s.reserve.dir.Close())
}

func (s *Server) tick(n *core.Node) {
	n.Tick()
	s.turnstile.reassure()
	if delay, due := s.delays.noteTick(time.Now(), s.writeBegan); due {
		n.ReportDelay(delay)
	}
}

func (s *Server) synced(n *core.Node) {
	s.delays.noteWrite(time.Since(s.writeBegan))
	s.writeBegan = time.Time{}
	n.Synced()
}

// inBackground is called under the lock. The node bounds how much it has under way.
func (s *Server) inBackground(work func() (finish func())) {
	s.background.Go(func() {
		finish := work()
		s.with(func(*core.Node) { finish() })
	})
}

func every(ctx context.Context, period time.Duration, do func()) error {
	beat.Next(ctx, min(period, freeSpaceEvery))
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			do()
		}
	}
}

func (s *Server) writeBatches(ctx context.Context) error {
	var wasFull bool
	noteFull := func() {
		if !wasFull {
			wasFull = true
			s.measureFreeSpace() // at once, since whatever the node accepts from now on comes out of the reserve
		}
	}
	s.reserve.dir.OnFull = noteFull
	for {
		var batch *wal.Batch
		select {
		case <-ctx.Done():
			return nil
		case batch = <-s.batches:
		}
		start := time.Now()
		s.reserve.noteBatch(batch.Bytes())
		wasFull = false
		err := batch.Write()
		if errors.Is(err, disk.ErrFull) {
			noteFull()
			err = s.write(batch)
		}
		if errors.Is(err, disk.ErrFull) {
			s.logger.Error("the log's disk is full; waiting for room", "error", err)
		}
		for errors.Is(err, disk.ErrFull) {
			if !beat.Sleep(ctx, fullDiskRetry) {
				return nil
			}
			err = s.write(batch)
		}
		if err != nil {
			return err
		}
		if batch.RemovesAFile() {
			s.reserve.takeBack()
		}
		s.fsyncs.Observe(time.Since(start).Seconds())
		if wasFull { // between batches the reading is exact, and a rewrite decides by it whether to go on
			s.withFreeSpace(s.synced)
		} else {
			s.with(s.synced)
		}
	}
}

// write draws on the reserve if it must. It begins with the batch's own blocks, since other programs may take any more.
func (s *Server) write(batch *wal.Batch) error {
	err := batch.Write()
	step := min(int64(batch.Bytes())&^(blockBytes-1)+blockBytes, reserveStep)
	for errors.Is(err, disk.ErrFull) && s.reserve.release(step) {
		err, step = batch.Write(), min(2*step, reserveStep)
	}
	return err
}

func (s *Server) reserveWanted() (bytes int64) {
	s.with(func(n *core.Node) { bytes = s.reserve.wantedBy(n) })
	return bytes
}

func (s *Server) measureFreeSpace() { s.withFreeSpace(func(*core.Node) {}) }

// withFreeSpace adjusts the reserve, and gives the node an input together with a new reading of its room.
func (s *Server) withFreeSpace(input func(*core.Node)) {
	s.measuring.Lock()
	defer s.measuring.Unlock()
	free, held, err := s.reserve.adjust(s.reserveWanted())
	s.with(func(n *core.Node) {
		input(n)
		if err == nil {
			n.SetFreeSpace(free)
			n.SetReserve(held)
		}
	})
}

func (s *Server) explainWaiting() {
	if status, _ := s.recentStatus(); status.Why != "" {
		s.logger.Warn("replicas are waiting", "count", status.Waiting, "why", status.Why)
	}
}

// scrub rereads the files now and then. Otherwise damage to records that are
// also in memory would lie unseen until a restart, while other copies decay too.
func (s *Server) scrub(ctx context.Context) error {
	period, pause := time.Hour, time.Second
	if s.cfg.Hurry {
		period, pause = 5*time.Second, 200*time.Millisecond
	}
	for beat.Sleep(ctx, period) {
		var extents []wal.Extent
		s.with(func(n *core.Node) { extents = n.Extents() })
		for _, extent := range extents {
			if err := wal.Verify(s.cfg.Dir, extent); errors.Is(err, wal.ErrDamaged) {
				s.with(func(n *core.Node) { n.OnDamage(extent) })
				break
			}
			if !beat.Sleep(ctx, pause) {
				break
			}
		}
	}
	return nil
}

// Problem returns why this node refuses new records, or nil.
func (s *Server) Problem() error {
	switch status, _ := s.recentStatus(); {
	case status.DiskFull:
		return errors.New("its disk is full, so it takes only the records that free space: make room, drop data or shorten retention")
	case status.Unreconciled > 0:
		return fmt.Errorf("%d shards wait to be reconciled after an accepted loss: run 'shardlog recover'", status.Unreconciled)
	}
	return nil
}

// Warning says if most clocks are far ahead of the stamps.
func (s *Server) Warning() (warning string) {
	s.with(func(n *core.Node) { warning = n.ClockWarning() })
	return warning
}

// Kept is Reached, but zero if that may trail.
func (s *Server) Kept() (t logtypes.Time) {
	s.with(func(n *core.Node) { t = n.Kept() })
	return t
}

// NoteKept lets a new process refute a leap of the clocks. See core.Node.NoteKept.
func (s *Server) NoteKept(t logtypes.Time) { s.with(func(n *core.Node) { n.NoteKept(t) }) }

// Reached returns a time that has been reached, or zero.
func (s *Server) Reached() (t logtypes.Time) {
	s.with(func(n *core.Node) { t = n.Reached() })
	return t
}

// NoteReached spares the stamps from trailing after a stop or a sleep. See core.Node.NoteReached.
func (s *Server) NoteReached(t logtypes.Time) { s.with(func(n *core.Node) { n.NoteReached(t) }) }

// SetMembers replaces the list of log nodes. Replicas move off a node that is
// draining or left out. Until the first call the node is not ready, and takes no new
// replica. The list must have been read since the process started, and its version
// is the position of its last change in the control log.
func (s *Server) SetMembers(members []log.Member, version logtypes.Position) {
	s.with(func(n *core.Node) { n.SetMembers(members, version) })
}

// Status reports the node's state.
func (s *Server) Status() (status Status) {
	s.with(func(n *core.Node) { status = n.Status() })
	return status
}

// Survey describes every replica, or only some logs', for a recovery plan.
func (s *Server) Survey(only ...logtypes.Shard) (survey recovery.Survey) {
	s.with(func(n *core.Node) { survey = n.Survey(only...) })
	return survey
}

// Recover carries out a recovery plan's orders.
func (s *Server) Recover(orders recovery.Orders) (err error) {
	s.with(func(n *core.Node) { err = n.Recover(orders) })
	return err
}
