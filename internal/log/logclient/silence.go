package logclient

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// Silence may cause a cheap question, but never a repeat of work. To hang up is to send every waiting call and every
// subscription again, which would keep a slow node silent for longer. So a connection stays until there is proof of a better way:
//
//   - Another replica answers as the sequencer of a log that waits here. The node is then paused or dead, or has given its logs away.
//   - The node answers on a new connection, direct or through a relay, and still not on this one. The fault is then in the network.

const (
	// questionTries takes about a beat, after which the next question is asked.
	questionTries = 8
	// leastLead is how long the old connection has to follow a new one's answer.
	leastLead = 2 * beatInterval
)

// A silence lasts until its node speaks, or its connection ends. Client.mu guards it.
type silence struct {
	node      *node
	ctx       context.Context
	end       context.CancelFunc
	questions int
}

func (s *silence) isOver() bool { return s.ctx.Err() != nil }

func (n *node) endSilence() {
	if n.silence != nil {
		n.silence.end()
		n.silence = nil
	}
}

// hangUp ends the connection, so that all which waits on it is sent again.
func (n *node) hangUp(why error) {
	n.endSilence()
	n.watch.ended <- why
	n.watch = nil
}

// askAbout is called at each beat of a silence.
func (c *Client) askAbout(n *node) {
	s := n.silence
	if s == nil {
		s = &silence{node: n}
		s.ctx, s.end = context.WithCancel(c.ctx)
		n.silence = s
		c.goroutines.Go(func() { c.seekRoute(s) })
	}
	if c.impaired {
		for _, k := range n.pending {
			c.giveBack(k)
		}
	}
	if shard, ok := c.someLogAt(n); ok {
		// Each begins at another replica, since the first may be silent too.
		c.dispatch(&call{Request: protocol.Request{Op: protocol.OpCommitted, Shard: shard}, about: s, guesses: s.questions, unproven: true})
		s.questions++
	}
}

// someLogAt returns a random one of the logs whose calls wait at a node, or else of those whose next call would.
func (c *Client) someLogAt(n *node) (logtypes.Shard, bool) {
	for _, k := range n.pending {
		if k.Op != protocol.OpWitness && k.about == nil {
			return k.Shard, true
		}
	}
	for shard, sequencer := range c.sequencers {
		if sequencer == n {
			return shard, true
		}
	}
	return 0, false
}

func (s *silence) onAnswer(status protocol.Status) {
	if status == protocol.StatusOK && !s.isOver() {
		s.node.hangUp(errReplaced)
	}
}

// seekRoute replaces the silent connection if a new one does better.
func (c *Client) seekRoute(s *silence) {
	for ok := true; ok; ok = beat.Sleep(s.ctx, beatInterval) {
		r, err := c.connect(s.ctx, s.node)
		if err != nil {
			continue
		}
		took, answered := r.ping(s.ctx)
		leads := answered && beat.Sleep(s.ctx, max(c.cfg.RPC.Stretch(leastLead), 2*took))
		c.mu.Lock()
		if leads && !s.isOver() {
			s.node.next = r
			s.node.hangUp(errNewRoute)
		} else {
			r.Close()
		}
		c.mu.Unlock()
	}
}

// ping leaves the route closed unless it is answered.
func (r *route) ping(ctx context.Context) (took time.Duration, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*firstDialTimeout)
	defer cancel()
	keep, began := context.AfterFunc(ctx, func() { r.Close() }), time.Now()
	err := r.Send((&protocol.Request{Op: protocol.OpPing}).Append(nil))
	if err == nil {
		_, err = r.Recv()
	}
	return time.Since(began), keep() && err == nil
}
