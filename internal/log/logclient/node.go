package logclient

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

const (
	// Silence is counted in beats and not by the clock, so that a client that
	// was itself paused does not blame the node.
	beatInterval     = 250 * time.Millisecond
	pingAfterBeats   = 2
	silentAfterBeats = 6
	// firstDialTimeout is short because calls are waiting on it.
	firstDialTimeout = silentAfterBeats * beatInterval
	maxRedialAfter   = 400 * time.Millisecond
	frameBytes       = 1 << 20
)

var errSilent = errors.New("it has gone silent")

// node is one log node, and the calls that wait on it.
type node struct {
	addr, host string
	listed     bool
	running    bool // has a goroutine
	// down keeps calls away until the node has answered a ping.
	down bool
	// unanswered means that something was sent since the node last spoke. It
	// exposes a paused node even if every caller gives up before the beats run out.
	unanswered bool
	pending    map[uint64]*call
	frames     [][]byte // bounded by the pending calls
	spare      []byte
	ready      chan struct{}
}

func (c *Client) node(id placement.NodeID) *node {
	n := c.nodes[id]
	if n == nil {
		n = &node{pending: map[uint64]*call{}, ready: make(chan struct{}, 1)}
		c.nodes[id] = n
	}
	return n
}

func (n *node) enqueue(q *protocol.Request) {
	n.unanswered = true
	if len(n.frames) == 0 {
		select {
		case n.ready <- struct{}{}:
		default:
		}
	}
	if len(n.frames) == 0 || len(n.frames[len(n.frames)-1]) >= frameBytes {
		n.frames, n.spare = append(n.frames, n.spare[:0]), nil
	}
	last := &n.frames[len(n.frames)-1]
	*last = q.Append(*last)
}

// run keeps the node connected until it leaves the list of members.
func (c *Client) run(n *node) {
	for wait := 10 * time.Millisecond; ; wait = min(2*wait, maxRedialAfter) {
		connected, err := c.converse(n)
		c.mu.Lock()
		if !n.down && c.ctx.Err() == nil {
			c.logger.Info("lost a log node", "addr", n.addr, "error", err)
			wait = 10 * time.Millisecond
		}
		c.fail(n, connected, err)
		c.mu.Unlock()

		select {
		case <-time.After(wait):
		case <-c.ctx.Done():
			return
		}
		c.mu.Lock()
		gone := !n.listed && wait == maxRedialAfter
		if gone { // until a hint names it again
			n.running, n.down = false, false
			for shard, sequencer := range c.sequencers {
				if sequencer == n {
					delete(c.sequencers, shard)
				}
			}
		}
		c.mu.Unlock()
		if gone {
			return
		}
	}
}

func (c *Client) fail(n *node, connected bool, err error) {
	n.down, n.frames = true, nil
	why := n.addr + ": " + err.Error()
	for id, k := range n.pending {
		delete(n.pending, id)
		k.at, k.resent = nil, k.resent || connected
		c.retry(k, why)
	}
}

// converse uses one connection until it fails.
func (c *Client) converse(n *node) (connected bool, err error) {
	c.mu.Lock()
	addr, timeout := n.addr, firstDialTimeout
	if n.down {
		timeout *= 2
	}
	n.enqueue(&protocol.Request{Op: protocol.OpPing})
	c.mu.Unlock()

	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	conn, err := rpc.Dial(ctx, c.cfg.RPC, addr, protocol.Service)
	cancel()
	if err != nil {
		return false, err
	}
	group, ctx := errgroup.WithContext(c.ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	var quietBeats atomic.Int32
	group.Go(func() error { return c.send(ctx, n, conn) })
	group.Go(func() error { return c.receive(n, conn, &quietBeats) })
	group.Go(func() error { return c.watch(ctx, n, &quietBeats) })
	return true, group.Wait()
}

func (c *Client) send(ctx context.Context, n *node, conn *rpc.Conn) error {
	for spare := []byte(nil); ; {
		c.mu.Lock()
		frames := n.frames
		if n.frames = nil; spare != nil {
			n.spare, spare = spare, nil
		}
		c.mu.Unlock()
		for _, frame := range frames {
			if err := conn.Send(frame); err != nil {
				return err
			}
			if cap(frame) < frameBytes {
				spare = frame
			}
		}
		select {
		case <-n.ready:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *Client) receive(n *node, conn *rpc.Conn, quietBeats *atomic.Int32) error {
	var buf []byte
	var replies []protocol.Reply
	for {
		frame, err := conn.RecvInto(buf)
		if err != nil {
			return err
		}
		if replies, err = protocol.ParseReplies(replies[:0], frame); err != nil {
			return err
		}
		c.mu.Lock()
		n.down, n.unanswered = false, false
		for i := range replies {
			c.onReply(n, &replies[i])
		}
		c.mu.Unlock()
		if clear(replies); cap(frame) <= frameBytes {
			buf = frame
		}
		quietBeats.Store(notListening)
		c.pages.waitForRoom()
		quietBeats.Store(0)
	}
}

// notListening stands in for the count of quiet beats while the client is the slow one.
const notListening = -1 << 30

// watch pings a node that is being waited on, and fails if it stays silent.
func (c *Client) watch(ctx context.Context, n *node, quietBeats *atomic.Int32) error {
	ticker := time.NewTicker(beatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		c.mu.Lock()
		var quiet int32
		if len(n.pending) > 0 || n.unanswered {
			quiet = quietBeats.Add(1)
		}
		if quiet == pingAfterBeats {
			n.enqueue(&protocol.Request{Op: protocol.OpPing})
		}
		c.mu.Unlock()
		if quiet >= silentAfterBeats {
			return errSilent
		}
	}
}
