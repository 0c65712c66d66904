// Package blobserver runs one node of the blob service.
//
// A node stores whatever a client sends it and serves whatever it has; clients
// do the replicating. In the background each node compares its copies with its
// peers', fetches what it lacks, and hands on what belongs elsewhere. Objects
// never change, so none of this needs agreement. See docs/internals/blob-service.md.
package blobserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// Config describes one blob node.
type Config struct {
	// Name is this node's name among the members.
	Name string
	// Addr is where peers reach this node. It is needed only to hand off copies after the node has been removed.
	Addr string
	// Dir holds this node's copies. It may be empty, or an old copy of itself.
	Dir disk.Dir
	// Listener is where calls arrive. Run closes it.
	Listener net.Listener
	RPC      rpc.Config
	// Members is the founding list. The node only refers readers by it: it takes, drops
	// and fetches no copy until SetMembers is called.
	Members  []blob.Member
	Replicas int
	// Hurry makes repair, scrubbing and erasing come round within seconds.
	Hurry bool
	// Coding replaces the copies of cold objects by Reed-Solomon fragments, where there are hosts enough. That halves
	// their disk, but they are then read over the network. What is coded is kept up without it. See journal/erasure-coding.md.
	Coding bool
	// Now, time.Now by default, decides only when an object counts as cold.
	Now func() time.Time
	// Pace overrides the defaults that Hurry picks, where it is not zero.
	Pace Pace
	// MemoryBytes is the budget of the process, 8 GiB by default. It bounds the copies being read and fetched.
	MemoryBytes int64
	// Load, if set, tells how busy the machine is, from 0 to 1. Repair yields when that is high.
	Load func() float64
	// OwnsProcess lets the node tune the garbage collector, unless GOGC is set.
	OwnsProcess bool
}

// Pace decides when background work is done, never whether it is safe.
type Pace struct {
	// CompareEvery is the pause between comparisons with one peer.
	CompareEvery time.Duration
	// RebuildAfter is how long a peer may be away before others stand in for it.
	RebuildAfter time.Duration
	// EraseAfter is how long the bytes of a deleted object may stay on disk.
	EraseAfter time.Duration
	// ScrubEvery is the pause between passes over all copies.
	ScrubEvery time.Duration
	// RepairBytesPerSecond bounds what this node fetches from its peers.
	RepairBytesPerSecond int
	// ScrubBytesPerSecond is what the scrub reads, unless a pass would then take over two weeks.
	ScrubBytesPerSecond int
	// CodeAfter and CodeFromBytes are the age and the size from which an object is coded.
	CodeAfter     time.Duration
	CodeFromBytes uint32
}

var (
	usualPace   = Pace{10 * time.Second, 5 * time.Minute, 5 * time.Minute, 10 * time.Minute, 128 << 20, 16 << 20, time.Hour, 512 << 10}
	hurriedPace = Pace{500 * time.Millisecond, 5 * time.Second, 3 * time.Second, time.Second, 512 << 20, 128 << 20, 2 * time.Second, 2 << 10}
)

func (c Config) pace() Pace {
	p, d := c.Pace, usualPace
	if c.Hurry {
		d = hurriedPace
	}
	return Pace{
		CompareEvery:         cmp.Or(p.CompareEvery, d.CompareEvery),
		RebuildAfter:         cmp.Or(p.RebuildAfter, d.RebuildAfter),
		EraseAfter:           cmp.Or(p.EraseAfter, d.EraseAfter),
		ScrubEvery:           cmp.Or(p.ScrubEvery, d.ScrubEvery),
		RepairBytesPerSecond: cmp.Or(p.RepairBytesPerSecond, d.RepairBytesPerSecond),
		ScrubBytesPerSecond:  cmp.Or(p.ScrubBytesPerSecond, d.ScrubBytesPerSecond),
		CodeAfter:            cmp.Or(p.CodeAfter, d.CodeAfter),
		CodeFromBytes:        cmp.Or(p.CodeFromBytes, d.CodeFromBytes),
	}
}

// Server is one blob node.
type Server struct {
	// outOfTurn is a moving share of the reads, out of wholeShare, that another home would get first.
	outOfTurn shares

	cfg     Config
	pace    Pace
	logger  *slog.Logger
	metrics *metrics
	volume  *volume.Volume
	peers   *peers
	pool    *rpc.Pool // open while Run runs
	fetcher fetcher
	coder   coder

	standing *standing
	deletes  deleteFence
	claims   *claims
	// handOffNow cuts the pause before the next hand-off short. handedOffFrom is when the last whole one began.
	handOffNow    chan struct{}
	handedOffFrom atomic.Pointer[time.Time]
	// rationedAt is when a copy was last left out for want of room.
	rationedAt atomic.Pointer[time.Time]

	smallPuts, largePuts, mediumReads, largeReads gate

	recent   recent
	arrivals *arrivals
	// erasing is held during a call to erase.
	erasing chan struct{}
}

// New reads the node's disk. The registerer may be nil.
func New(cfg Config, logger *slog.Logger, registerer prometheus.Registerer) (*Server, error) {
	if err := placement.Check(cfg.Members, cfg.Replicas); err != nil {
		return nil, err
	}
	if cfg.tunesGC() {
		debug.SetGCPercent(leastGCPercent) // for loading the index
	}
	formatted, err := checkIdentity(cfg.Dir, cfg.RPC.Cluster, cfg.Name)
	if err != nil {
		return nil, err
	}
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	cfg.Members, cfg.MemoryBytes = slices.Clone(cfg.Members), cmp.Or(cfg.MemoryBytes, 8<<30)
	s := &Server{cfg: cfg, pace: cfg.pace(), logger: logger, handOffNow: make(chan struct{}, 1), erasing: make(chan struct{}, 1)}
	s.handedOffFrom.Store(new(time.Time))
	s.volume, err = volume.Open(volume.Config{Dir: cfg.Dir, EraseAfter: s.pace.EraseAfter}, logger)
	if err != nil {
		return nil, err
	}
	s.peers = newPeers(cfg.Name, placement.New(cfg.Members, cfg.Replicas), !formatted, s.pace, logger)
	s.standing = &standing{self: cfg.Name, volume: s.volume}
	s.claims, s.arrivals = loadClaims(cfg.Dir), loadArrivals(cfg.Dir)
	memory := cfg.MemoryBytes
	s.fetcher = newFetcher(newYieldingRate(s.pace.RepairBytesPerSecond, cfg.Load), min(memory/8, 128<<20))
	s.smallPuts, s.largePuts = newGate(64<<20), newGate(512<<20) // their memory is bounded as they arrive
	s.mediumReads, s.largeReads = newGate(memory/16), newGate(min(memory/5, 1<<30))
	s.recent.limit = (memory - 256<<20) / 4 // a small budget is needed for the rest
	s.coder.now = make(chan struct{}, 1)
	s.coder.inUse.Store(len(s.volume.FragmentTallies()) > 0)
	s.metrics = newMetrics(s, registerer)
	logger.Info("opened the blob volume", "copies", s.volume.Stats().Copies, "formatted", formatted)
	return s, nil
}

// Run serves until ctx ends. A disk error fails the calls that it touches, and
// does not stop the node. Run may be called once.
func (s *Server) Run(ctx context.Context) error {
	s.pool = rpc.NewPool(s.cfg.RPC)
	defer s.pool.Close()
	tasks, ctx := errgroup.WithContext(ctx)
	checked := make(chan struct{})
	tasks.Go(func() error { return s.newRPCServer().Serve(ctx, s.cfg.Listener) })
	tasks.Go(func() error { s.scrub(ctx, checked); return nil })
	tasks.Go(func() error { s.repair(ctx, checked); return nil })
	tasks.Go(func() error { s.code(ctx, checked); return nil })
	tasks.Go(func() error { s.recheck(ctx); return nil })
	tasks.Go(func() error { s.handOff(ctx); return nil })
	tasks.Go(func() error { s.upkeep(ctx); return nil })
	if s.cfg.tunesGC() {
		tasks.Go(func() error { s.tuneGC(ctx); return nil })
	}
	err := tasks.Wait()
	if s.coder.reader != nil {
		s.coder.reader.Close()
	}
	if closeErr := s.volume.Close(); closeErr != nil {
		s.logger.Warn("recent deletes may have to be repeated", "error", closeErr)
	}
	return err
}

// Ready returns nil once this node and each peer that it can reach have given
// each other what they lacked. It is about this node's start: Status.Unsafe says
// whether the next node may be taken down. Puts and gets are served before that.
func (s *Server) Ready() error {
	err := s.peers.ready()
	switch {
	case err != nil:
	case !s.coder.inUse.Load(): // its peers would have said so by now
		s.coder.filled.Store(true)
	case !s.coder.filled.Load():
		return errors.New("waiting for its fragments to be compared and rebuilt")
	}
	return err
}

// Problem returns why this node cannot take new copies, or nil. It still serves those that it has.
func (s *Server) Problem() error {
	err := s.volume.CheckSteadyCapacity()
	if err != nil {
		return fmt.Errorf("has no room for new copies (add a blob node, drop data or shorten retention): %w", err)
	}
	return nil
}

// SetMembers gives the node a list of blob nodes that was read from the control log since
// the process started. Copies move off a node that is draining or left out, and those
// that it cannot hand on are rebuilt.
func (s *Server) SetMembers(members []blob.Member, version logtypes.Position) {
	s.peers.setMembers(members, func() { s.standing.set(protocol.Members{Version: version, List: slices.Clone(members)}) })
	s.coder.hurry()
}

// hurry begins the next comparisons, hand-off and round now.
func (s *Server) hurry() {
	s.peers.hurry()
	s.coder.hurry()
	select {
	case s.handOffNow <- struct{}{}:
	default:
	}
}

func (s *Server) upkeep(ctx context.Context) {
	for beat.Sleep(ctx, min(time.Second, s.pace.EraseAfter/4)) {
		s.recent.trim(time.Now())
		s.volume.HoldDeletes(s.peers.anyBehind())
		if err := s.volume.Upkeep(ctx); err != nil && ctx.Err() == nil {
			s.logger.Warn("cannot reclaim space", "error", err)
		}
	}
}
