package logclient

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

const (
	// Silence is counted in beats and not by the clock, so that a client that
	// was itself paused does not blame the node.
	beatInterval   = 250 * time.Millisecond
	pingAfterBeats = 2
	// From silentAfterBeats on, the client looks for a better way: see silence.go.
	silentAfterBeats = 6
	// goneAfterBeats bounds what piles up for a node that nothing replaces.
	goneAfterBeats = 40
	// A node that owes nothing but subscriptions is pinged after so many rests.
	// The control log's gets less, because a revoked token must soon be known.
	pingAfterRests        = 5
	controlPingAfterRests = 2
	// notListening stands in for the count of quiet beats while the client is the slow one.
	notListening = -1 << 30
)

// These are the reasons to hang up.
var (
	errSilent   = errors.New("it has gone silent")
	errReplaced = errors.New("it is silent, and another node orders its logs")
	errNewRoute = errors.New("it answers only on a new connection")
)

// watch is the silence of one connection.
type watch struct {
	// quiet counts the beats for which a reply has been due.
	quiet atomic.Int32
	// idle counts those for which only subscriptions have waited. c.mu guards it.
	idle int
	// ended takes the one reason to hang up.
	ended chan error
}

func (w *watch) await(ctx context.Context) error {
	select {
	case why := <-w.ended:
		return why
	case <-ctx.Done():
		return ctx.Err()
	}
}

// keepTime is the client's one timer, however many connections it has. Rests end
// together, so that all the subscriptions at one node share a frame.
func (c *Client) keepTime() {
	restBeats := int(c.cfg.Rest / beatInterval)
	for beats := 1; ; beats++ {
		select {
		case <-beat.After(beatInterval):
		case <-c.ctx.Done():
			return
		}
		c.mu.Lock()
		listens := beats%int(c.cfg.RPC.Stretch(beatInterval)/beatInterval) == 0
		for _, n := range c.nodes {
			if n.watch != nil && listens {
				c.listen(n, restBeats)
			}
		}
		if beats%max(restBeats, 1) == 0 {
			rested := c.resting
			c.resting = map[*call]struct{}{} // one that finds no node comes straight back
			for k := range rested {
				c.dispatch(k)
			}
		}
		c.mu.Unlock()
	}
}

// listen pings a node that is being waited on, and asks about it if it stays silent.
func (c *Client) listen(n *node, restBeats int) {
	w, quiet := n.watch, int32(0)
	switch {
	case n.unanswered || len(n.pending) > n.follows:
		quiet = w.quiet.Add(1)
	case n.follows > 0:
		rests := pingAfterRests
		if slices.ContainsFunc(c.subscribed[logtypes.Control], func(k *call) bool { return k.at == n }) {
			rests = controlPingAfterRests
		}
		w.idle++
		if w.idle >= max(rests*restBeats, pingAfterBeats) {
			w.quiet.Add(pingAfterBeats)
			n.enqueue(&protocol.Request{Op: protocol.OpPing})
		}
	}
	if quiet == pingAfterBeats {
		n.enqueue(&protocol.Request{Op: protocol.OpPing})
	}
	if quiet >= goneAfterBeats {
		n.hangUp(errSilent)
	} else if quiet >= silentAfterBeats {
		c.askAbout(n)
	}
}
