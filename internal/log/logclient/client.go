// Package logclient reaches the replicated log over the network. It finds each
// log's sequencer, batches concurrent calls into frames, and routes around
// nodes that are dead, paused or cut off.
package logclient

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/topology"
)

// Config describes the logs to reach.
type Config struct {
	Cluster log.Cluster
	// RPC holds the cluster's credentials and the way to dial.
	RPC rpc.Config
	// Rest is the longest that a subscription which has caught up waits before
	// it asks for more, unless another call shows that its log has moved on.
	// Without it, each record costs a round trip to each of its followers.
	Rest time.Duration
	// Crowd is about how many clients the logs have. The more, the more patient each
	// is with a control log that has no sequencer, which their tries would keep so.
	Crowd int
	// ControlApart gives the control log connections of its own, so that its calls queue behind no shard's.
	ControlApart bool
}

// Client implements log.Log, with one connection to each log node that it uses.
type Client struct {
	cfg     Config
	logger  *slog.Logger
	retries prometheus.Counter
	proofs  proofCounters
	pages   *pageQueue
	// control, unless it is nil, makes the calls to the control log.
	control *Client
	// timeFailures counts the calls of Time that have failed in a row.
	timeFailures  atomic.Uint32
	usesWitnesses atomic.Bool
	// starting is the latest of the calls that wait to be dispatched.
	starting atomic.Pointer[call]

	ctx        context.Context // ends on Close
	close      func()
	goroutines sync.WaitGroup

	mu         sync.Mutex // guards the rest, and every node and call
	nodes      map[placement.NodeID]*node
	sequencers map[logtypes.Shard]*node // as last seen
	// witnesses has the followers that each log's sequencer last named.
	witnesses  map[logtypes.Shard][]*node
	subscribed map[logtypes.Shard][]*call
	resting    map[*call]struct{} // subscriptions that are at no node
	// witnessesSilentAt is when a read last gave up waiting for them.
	witnessesSilentAt time.Time
	impaired          bool // see SetImpaired
	lastID            uint64
	pace              pace
	rule              topology.Rule
	candidates        []placement.Node // scratch
}

var _ log.Log = (*Client)(nil)

// New returns a client. It dials when it is first used.
func New(cfg Config, logger *slog.Logger, metrics prometheus.Registerer) *Client {
	c := &Client{
		cfg: cfg, logger: logger, pages: newPageQueue(),
		nodes: map[placement.NodeID]*node{}, sequencers: map[logtypes.Shard]*node{},
		witnesses: map[logtypes.Shard][]*node{}, proofs: newProofCounters(metrics),
		subscribed: map[logtypes.Shard][]*call{}, resting: map[*call]struct{}{},
		retries: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "shardlog_log_client_retries_total", Help: "Calls to the log that had to be sent again.",
		}),
	}
	if metrics != nil {
		_ = metrics.Register(c.retries) // a second client in one process goes uncounted
	}
	if cfg.ControlApart {
		cfg.ControlApart = false
		c.control = New(cfg, logger, nil)
		c.control.retries = c.retries
	}
	c.ctx, c.close = context.WithCancel(context.Background())
	c.SetMembers(cfg.Cluster.Founders)
	c.goroutines.Go(c.keepTime)
	for range max(2, runtime.GOMAXPROCS(0)) {
		c.goroutines.Go(c.deliverPages)
	}
	return c
}

// SetMembers replaces the list of log nodes.
func (c *Client) SetMembers(members []log.Member) {
	if c.control != nil {
		c.control.SetMembers(members)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		n.listed = false
	}
	for _, m := range members {
		n := c.node(placement.IDOf(m.Name))
		n.addr, n.host, n.zone, n.listed = m.Addr, m.Host, m.Zone, true
	}
	clear(c.witnesses)
	c.rule = log.RuleFor(members, max(1, c.cfg.Cluster.Replicas))
}

// Close ends every call and subscription. It must not be called from one.
func (c *Client) Close() error {
	c.mu.Lock()
	c.close()
	for _, n := range c.nodes {
		if n.next != nil {
			n.next.Close()
		}
	}
	c.mu.Unlock()
	c.pages.close()
	c.goroutines.Wait()
	if c.control != nil {
		return c.control.Close()
	}
	return nil
}

// of returns the client that makes a log's calls.
func (c *Client) of(shard logtypes.Shard) *Client {
	if shard == logtypes.Control && c.control != nil {
		return c.control
	}
	return c
}

// do returns a reply with StatusOK, or an error.
func (c *Client) do(ctx context.Context, q protocol.Request) (*call, error) {
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", log.ErrUnavailable, err)
	}
	c = c.of(q.Shard)
	q.Unhurried = log.IsUnhurried(ctx)
	k := &call{Request: q, done: make(chan struct{}), inBurst: (q.Op == protocol.OpAppend || q.Op == protocol.OpInspect) && log.IsInBurst(ctx)}
	c.start(k)
	select { // not on c.ctx too: thousands of callers would contend for its channel
	case <-k.done:
		return k, k.err()
	case <-ctx.Done():
	}
	cause := ctx.Err()
	if why := c.abandon(k); why != "" {
		return nil, fmt.Errorf("%w: %s: %s: %w", log.ErrUnavailable, nameOf(q.Shard), why, cause)
	}
	return nil, fmt.Errorf("%w: %s: %w", log.ErrUnavailable, nameOf(q.Shard), cause)
}

func nameOf(shard logtypes.Shard) string {
	if shard == logtypes.Control {
		return "the control log"
	}
	return fmt.Sprintf("shard %d", shard)
}

// Append implements log.Log.
func (c *Client) Append(ctx context.Context, shard logtypes.Shard, record []byte) (log.Appended, error) {
	k, err := c.doWithPayload(ctx, protocol.OpAppend, shard, record)
	if err != nil {
		return log.Appended{}, err
	}
	return log.Appended{Position: k.reply.Position, Time: k.reply.Time, Verdict: k.reply.Payload, Resent: k.resent}, nil
}

func (c *Client) doWithPayload(ctx context.Context, op protocol.Op, shard logtypes.Shard, payload []byte) (*call, error) {
	if len(payload) > log.MaxRecordBytes {
		return nil, fmt.Errorf("%w: %d bytes is past the limit of %d", log.ErrRefused, len(payload), log.MaxRecordBytes)
	}
	return c.do(ctx, protocol.Request{Op: op, Shard: shard, Position: log.SeenIn(ctx), Payload: payload})
}

// Committed implements log.Log.
func (c *Client) Committed(ctx context.Context, shard logtypes.Shard) (logtypes.Position, error) {
	k, err := c.do(ctx, protocol.Request{Op: protocol.OpCommitted, Shard: shard})
	if err != nil {
		return 0, err
	}
	return k.reply.Position, nil
}

// Inspect implements log.Log.
func (c *Client) Inspect(ctx context.Context, shard logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	k, err := c.doWithPayload(ctx, protocol.OpInspect, shard, question)
	if err != nil {
		return nil, 0, err
	}
	return k.reply.Payload, k.reply.Position, nil
}

// Read implements log.Log. A page that is not full reaches at least as far as Committed would.
func (c *Client) Read(ctx context.Context, shard logtypes.Shard, after logtypes.Position, maxBytes int) (log.Page, error) {
	limit := uint32(min(max(maxBytes, 1), log.MaxRecordBytes))
	k, err := c.do(ctx, protocol.Request{Op: protocol.OpRead, Shard: shard, Position: after, MaxBytes: limit})
	if err != nil {
		return log.Page{}, err
	}
	return k.page()
}

// Trim implements log.Log.
func (c *Client) Trim(ctx context.Context, shard logtypes.Shard, through logtypes.Position) error {
	_, err := c.do(ctx, protocol.Request{Op: protocol.OpTrim, Shard: shard, Position: through})
	return err
}

// Time returns the time that a majority of one log's replicas agreed on at some moment during the call.
// It asks the control log, and after a failure others, so that no single log is needed.
func (c *Client) Time(ctx context.Context) (logtypes.Time, error) {
	shard := logtypes.Control
	if c.timeFailures.Load()%2 == 1 {
		shard = logtypes.Shard(rand.IntN(c.cfg.Cluster.Shards))
	}
	k, err := c.do(ctx, protocol.Request{Op: protocol.OpTime, Shard: shard})
	if err != nil {
		c.timeFailures.Add(1)
		return 0, err
	}
	c.timeFailures.Store(0)
	return k.reply.Time, nil
}
