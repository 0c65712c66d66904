package core

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/internal/log/wal"
)

// TickInterval is how often to call Node.Tick.
const TickInterval = 50 * time.Millisecond

// Ticks is the node's only measure of elapsed time. A node that is starved of
// CPU misses ticks, and so does not blame its peers for its own silence.
type Ticks int64

const second = Ticks(time.Second / TickInterval)

const (
	heartbeatEvery = second / 10
	// suspectAfter is how long a peer may leave our frames unanswered.
	suspectAfter = second * 14 / 10
	// suspectFounderAfter takes its place while a cluster's logs are being founded.
	suspectFounderAfter = 6 * second
	// stalledAfter is how long one batch may take before peers are told, unless theirs are slow too: see pace.go.
	stalledAfter = 2 * second
	// retryAfter is the first wait for an answer. It doubles up to maxRetryAfter.
	retryAfter    = second / 5
	maxRetryAfter = 2 * second
	// staggerBy separates the campaigns of a log's replicas, favourite first.
	staggerBy = second / 5
	// favouriteTries is how many times the others let their timers pass in a log's first election: about four seconds.
	favouriteTries = 4
	// readIndexTimeout ends a client's wait for a quorum, so that it looks elsewhere.
	readIndexTimeout = 3 * second
	transferTimeout  = second / 2
	// holdFor is how long trimmed entries are kept for a follower that makes no progress.
	holdFor = 30 * second
)

const (
	// maxBacklogBytes bounds what waits for the disk.
	maxBacklogBytes = 32 << 20
	// maxHeldBytes bounds the messages to one peer that wait for one batch.
	maxHeldBytes = 8 << 20
	// These two bound the entries that wait for a majority.
	maxLogUncommittedBytes  = 16 << 20
	maxNodeUncommittedBytes = 128 << 20
	// maxSessionRequests bounds the unanswered requests of one client.
	maxSessionRequests   = 1 << 18
	maxPageBytes         = 4 << 20
	maxRewriteShareBytes = 4 << 20
	maxLearners          = 256
)

// Tuning holds the sizes and periods that tests shrink. None affects safety.
type Tuning struct {
	SegmentBytes int64
	// ChunkBytes is the size of the runs in which entries leave memory and travel. A larger state is encoded in the background.
	ChunkBytes int
	// CacheBytes is the memory for committed entries, over all logs.
	CacheBytes int
	// WindowBytes bounds what is in flight to one peer or client.
	WindowBytes int
	// HeadroomBytes is the free space below which records are refused.
	HeadroomBytes int64
	// BusySlackBytes and QuietSlackBytes are the garbage that is not worth reclaiming.
	BusySlackBytes, QuietSlackBytes int64
	// QuietAfter is the period over which few writes make a node quiet.
	QuietAfter Ticks
	// EraseWithin shortens the time that a log.Eraser allows.
	EraseWithin Ticks
	// SweepEvery is how often each replica's placement is looked at.
	SweepEvery Ticks
	// AuditEvery is the number of sweeps between a follower's checks on its sequencer.
	AuditEvery int
	// SteadyAfter is how long a node must be up before it is given work.
	SteadyAfter Ticks
	// ReplaceAfter is how long a node may be silent before its replicas move.
	ReplaceAfter Ticks
	// GoneAfter is how long a node may be suspected before its peers exchange pledges.
	GoneAfter Ticks
	// SlowFor is how long a node orders no logs after it was last much slower than its peers.
	SlowFor Ticks
	// UnhurriedFor is how long such entries may wait for others: see unhurried.go.
	UnhurriedFor Ticks
}

// DefaultTuning returns production settings, or hurried ones.
func DefaultTuning(hurry bool) Tuning {
	t := Tuning{
		SegmentBytes: 32 << 20, ChunkBytes: 256 << 10, CacheBytes: 64 << 20, WindowBytes: 4 << 20,
		HeadroomBytes: 8 << 20, BusySlackBytes: 128 << 20, QuietSlackBytes: 1 << 20, QuietAfter: 20 * second,
		EraseWithin: 3600 * second, SweepEvery: 2 * second, AuditEvery: 30, SteadyAfter: 5 * second, ReplaceAfter: 120 * second,
		GoneAfter: 8 * second, SlowFor: 30 * second, UnhurriedFor: second * 15 / 100,
	}
	if hurry {
		t.BusySlackBytes, t.QuietSlackBytes, t.QuietAfter = 2<<20, 64<<10, 2*second
		t.EraseWithin, t.SlowFor, t.UnhurriedFor = 3*second, 5*second, 1
		t.SweepEvery, t.AuditEvery, t.SteadyAfter, t.ReplaceAfter = second, 5, 2*second, 5*second
	}
	return t
}

// Destination is the peer that a frame is for.
type Destination struct {
	ID   placement.NodeID
	Addr string
	// Silent means that it has not been answering, so a new connection may help.
	Silent bool
}

// Config describes a node and hands it everything that touches the world.
type Config struct {
	Name    string
	Cluster log.Cluster
	// MemberList is every node that may hold a log now, founder or not. It stands in
	// until SetMembers, and must come from outside Dir, which may be an old copy.
	// Nil means the founders.
	MemberList []log.Member
	Tuning     Tuning
	Dir        disk.Dir
	Machine    func(logtypes.Shard) log.Machine
	// OneMachine means that all log nodes share one. Its steady clock may stop while it is suspended, and no other would tell.
	OneMachine bool
	// AskClients, if set, returns the highest position of each log that its clients have seen,
	// and surveys of those log nodes, taken afterwards. It is called in the background: see seen.go.
	AskClients func(logNodes []string) (map[logtypes.Shard]logtypes.Position, []recovery.Survey)
	// Send passes a frame to a peer, or loses it. It must not block, and owns the frame.
	Send func(to Destination, frame []byte)
	// Background runs work without holding up the node, and then runs what that returns as an input to the node.
	Background func(work func() (finish func()))
	// Clock is the wall clock. It is used for stamps and may be wrong.
	Clock func() logtypes.Time
	// Steady is a monotonic clock that is not negative, and goes on while the process is paused. Nil counts ticks.
	Steady func() time.Duration
	Rand   *rand.Rand
	Logger *slog.Logger
}

func (c *Config) walOptions() wal.Options {
	return wal.Options{Dir: c.Dir, Owner: xxh3.HashString(c.Cluster.ID), SegmentBytes: c.Tuning.SegmentBytes}
}

func checkCluster(c log.Cluster) error {
	if c.Shards < 1 || c.Replicas < 1 || c.Replicas%2 == 0 || c.Replicas > maxVoters-1 {
		return fmt.Errorf("a cluster needs at least one shard and 1, 3, 5 or 7 replicas, not %d and %d", c.Shards, c.Replicas)
	}
	if len(c.Founders) < c.Replicas {
		return fmt.Errorf("%d replicas need as many log nodes, not %d", c.Replicas, len(c.Founders))
	}
	return nil
}
