package logclient

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

const (
	// firstDialTimeout is short because calls are waiting on it.
	firstDialTimeout = silentAfterBeats * beatInterval
	maxRedialAfter   = 400 * time.Millisecond
	tryDirectEvery   = 10 * time.Second
	frameBytes       = 1 << 20
	// Each dial that runs out of time lets the next take twice as long, up to dialPerClient for each of the crowd. A
	// busy node would otherwise find in its queue only connections that have been given up, and more with each round.
	dialPerClient = 50 * time.Millisecond
)

// node is one log node, and the calls that wait on it.
type node struct {
	id               placement.NodeID
	addr, host, zone string
	listed           bool
	running          bool // has a goroutine
	// down keeps calls away until the node has answered a ping.
	down bool
	// lateDial is how long the last dial was allowed, if it ran out of that.
	lateDial time.Duration
	// relay is a node that has sent a call here since this one was last dialled in vain. It hears this one, so it can pass calls on.
	relay *node
	// slowUntil is how long other nodes are asked first, since this one has said that it is slow.
	slowUntil time.Time
	// lateAt is when its testimony was last late.
	lateAt time.Time
	// unanswered means that something was sent since the node last spoke. It
	// exposes a paused node even if every caller gives up before the beats run out.
	unanswered bool
	pending    map[uint64]*call
	debts      []*debt
	follows    int      // how many of pending are subscriptions
	watch      *watch   // nil while there is no connection
	silence    *silence // nil unless it is silent
	next       *route   // to use in place of a silent one
	frames     [][]byte // bounded by the pending calls
	spare      []byte
	ready      chan struct{}
}

func (c *Client) node(id placement.NodeID) *node {
	n := c.nodes[id]
	if n == nil {
		n = &node{id: id, pending: map[uint64]*call{}, ready: make(chan struct{}, 1)}
		c.nodes[id] = n
	}
	return n
}

// take makes a call pending here, and release undoes that.
func (n *node) take(k *call) {
	n.pending[k.ID], k.at = k, n
	if k.Op == protocol.OpFollow {
		n.follows++
	}
	n.add(&k.Request)
}

func (n *node) release(k *call) {
	delete(n.pending, k.ID)
	k.at = nil
	if k.Op == protocol.OpFollow {
		n.follows--
	}
}

func (n *node) enqueue(q *protocol.Request) {
	n.add(q)
	n.flush()
}

// flush has what was added sent.
func (n *node) flush() {
	select {
	case n.ready <- struct{}{}:
	default:
	}
}

func (n *node) add(q *protocol.Request) {
	n.unanswered = true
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
	n.down, n.frames, n.watch = true, nil, nil
	n.endSilence()
	n.forgiveDebts()
	why := n.addr + ": " + err.Error()
	for _, k := range n.pending {
		n.release(k)
		k.resent = k.resent || connected
		c.retry(k, why)
	}
}

// A route is a connection to a node. If it passes through another, detour says why.
type route struct {
	*rpc.Conn
	addr   string
	detour error
}

// connect dials a node, or else its relay.
func (c *Client) connect(parent context.Context, n *node) (*route, error) {
	c.mu.Lock()
	addr, timeout := n.addr, firstDialTimeout
	if n.down || n.silence != nil {
		timeout = max(2*timeout, min(2*n.lateDial, time.Duration(c.cfg.Crowd)*dialPerClient))
	}
	c.mu.Unlock()

	ctx, cancel := context.WithTimeout(parent, timeout)
	defer cancel()
	dialling := c.cfg.RPC
	if timeout > 2*firstDialTimeout {
		dialling.DeadAfter = timeout
	}
	began := time.Now()
	conn, err := rpc.Dial(ctx, dialling, addr, protocol.Service)
	c.mu.Lock()
	n.lateDial = 0
	if errors.Is(err, rpc.ErrNoHandshake) && time.Since(began) >= timeout {
		n.lateDial = timeout
	}
	c.mu.Unlock()
	if err != nil && parent.Err() == nil {
		conn = c.dialRelay(parent, n)
	}
	if conn == nil {
		return nil, err
	}
	return &route{conn, addr, err}, nil
}

// converse uses one connection until it fails.
func (c *Client) converse(n *node) (connected bool, err error) {
	c.mu.Lock()
	r := n.next
	n.next = nil
	n.enqueue(&protocol.Request{Op: protocol.OpPing})
	c.mu.Unlock()
	if r == nil {
		r, err = c.connect(c.ctx, n)
	}
	if err != nil {
		return false, err
	}
	conn := r.Conn
	group, ctx := errgroup.WithContext(c.ctx)
	if r.detour != nil {
		c.logger.Warn("cannot reach a log node, so another passes on the calls", "addr", r.addr, "error", r.detour)
		group.Go(func() error { return c.awaitDirectRoute(ctx, r.addr) })
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	w := &watch{ended: make(chan error, 1)}
	c.mu.Lock()
	n.watch = w
	c.mu.Unlock()
	group.Go(func() error { return c.send(ctx, n, conn) })
	group.Go(func() error { return c.receive(n, conn, w) })
	group.Go(func() error { return w.await(ctx) })
	return true, group.Wait()
}

// dialRelay returns a connection to n through another node, or nil.
func (c *Client) dialRelay(ctx context.Context, n *node) *rpc.Conn {
	c.mu.Lock()
	var addr string
	if n.relay != nil {
		addr, n.relay = n.relay.addr, nil
	}
	c.mu.Unlock()
	if addr == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*firstDialTimeout)
	defer cancel()
	conn, err := rpc.Dial(ctx, c.cfg.RPC, addr, protocol.RelayService)
	if err != nil {
		return nil
	}
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	err = conn.Send(protocol.Hint{ID: n.id}.Append(nil))
	if err == nil {
		_, err = conn.Recv()
	}
	if !keep() || err != nil {
		return nil // and closed
	}
	return conn
}

var errDirectRoute = errors.New("it can be reached without a relay again")

func (c *Client) awaitDirectRoute(ctx context.Context, addr string) error {
	for beat.Sleep(ctx, tryDirectEvery) {
		if conn, err := rpc.Dial(ctx, c.cfg.RPC, addr, protocol.Service); err == nil {
			conn.Close()
			return errDirectRoute
		}
	}
	return ctx.Err()
}

func (c *Client) send(ctx context.Context, n *node, conn *rpc.Conn) error {
	for spare := []byte(nil); ; {
		c.mu.Lock()
		frames := n.frames
		n.frames = nil
		if spare != nil {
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

func (c *Client) receive(n *node, conn *rpc.Conn, w *watch) error {
	var buf []byte
	var replies []protocol.Reply
	for {
		frame, err := conn.RecvInto(buf)
		if err != nil {
			return err
		}
		replies, err = protocol.ParseReplies(replies[:0], frame)
		if err != nil {
			return err
		}
		c.mu.Lock()
		n.down, n.unanswered, w.idle = false, false, 0
		w.quiet.Store(notListening)
		n.endSilence()
		for i := range replies {
			c.onReply(n, &replies[i])
		}
		c.mu.Unlock()
		clear(replies)
		if cap(frame) <= frameBytes {
			buf = frame
		}
		c.pages.waitForCapacity()
		w.quiet.Store(0)
	}
}
