package httpserver

import (
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/socket"
)

// A sender whose batches linger loses nothing if they are read a little late. So after such a batch, its
// connection's next request waits for a tick, and the node takes all that have come in one wake-up.

// coalesceFor is the time between ticks.
const coalesceFor = 25 * time.Millisecond

// NewCoalescingListener is NewListener for a port that takes batches. Call stopCoalescing before
// the server shuts down, which would take a connection with an unread request for an idle one.
func NewCoalescingListener(tcp *net.TCPListener, config *tls.Config) (l net.Listener, stopCoalescing func(), err error) {
	poller, err := socket.NewPoller(coalesceFor)
	if err != nil {
		return nil, nil, err
	}
	return headerListener{newDatingListener(tcp, poller), config}, poller.StopCoalescing, nil
}

// coalescing decides that for one connection. It is nil if the listener does not coalesce.
type coalescing struct {
	conn socket.Coalescer

	mu sync.Mutex
	// lingered is about the last request to end.
	lingered bool
	// bodyReads counts those in progress. The rest of a request never waits, or an upload would move one window a tick.
	bodyReads int
}

func (c *coalescing) change(change func()) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.conn.SetCoalescing(c.lingered && c.bodyReads == 0)
}

func (c *coalescing) addBodyReads(n int) { c.change(func() { c.bodyReads += n }) }

func (c *coalescing) endRequest(lingered bool) { c.change(func() { c.lingered = lingered }) }

func (c *coalescing) lastLingered() bool {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lingered
}

// delay is how long a request may have waited for its tick.
func (c *coalescing) delay() time.Duration {
	if c == nil {
		return 0
	}
	return coalesceFor
}

// NoteLinger implements ingest.Sender.
func (x *exchange) NoteLinger(mayLinger bool) { x.lingered.Store(mayLinger) }
