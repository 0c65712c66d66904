package httpserver

import (
	"errors"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/socket"
	"github.com/lanternwatch/shardlog/internal/clock"
)

// While a process stands still, the kernel goes on taking connections and requests for it. Their
// senders give up and go elsewhere, and when the process wakes the requests look new. So whatever
// comes on a connection that was open or waiting to be accepted during a stall is dated from before
// that stall, until the socket or the queue has been seen empty. No timer could say when that is,
// since a node that wakes onto a busy core may take any time over its backlog.

// pulseEvery must be well below clock.UnnoticedStall.
const pulseEvery = 250 * time.Millisecond

// A stretch is a time during which the process ran without a stall.
type stretch struct {
	// ended is nil while it lasts.
	ended atomic.Pointer[time.Time]
}

// datingListener accepts datedConns.
type datingListener struct {
	*net.TCPListener
	poller    *socket.Poller // may be nil
	closed    chan struct{}
	closeOnce sync.Once
	// drained is the last stretch in which the accept queue was seen empty. It belongs to Accept.
	drained *stretch
	// These are when the accept queue was last seen long, and a sender to have left it, if ever: see crowd.go.
	crowdedAt, abandonedAt atomic.Pointer[time.Time]

	mu      sync.Mutex
	pulsed  time.Time
	current *stretch
	open    map[*datedConn]struct{}
	// hasOld is set while some connection may be from an earlier stretch.
	hasOld bool
}

func newDatingListener(tcp *net.TCPListener, poller *socket.Poller) *datingListener {
	l := &datingListener{TCPListener: tcp, poller: poller, closed: make(chan struct{}), pulsed: time.Now(), current: new(stretch), open: map[*datedConn]struct{}{}}
	l.drained = l.current
	go l.watch()
	return l
}

// pulse notes that the process is running, and returns the stretch that it is in. Whoever
// relies on a stretch calls it first, since any goroutine may be the first to wake.
func (l *datingListener) pulse() *stretch {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if clock.Age(l.pulsed) > clock.UnnoticedStall {
		l.current.ended.Store(new(l.pulsed))
		l.current, l.hasOld = new(stretch), true
		_ = l.SetDeadline(now) // has Accept look at the queue, unless that is closed
	}
	l.pulsed = now
	return l.current
}

// watch clears what has nothing waiting after a stall, so that later requests are not taken for old.
func (l *datingListener) watch() {
	for {
		select {
		case <-beat.After(pulseEvery):
		case <-l.closed:
			return
		}
		current := l.pulse()
		var open []*datedConn
		l.mu.Lock()
		if l.hasOld {
			open, l.hasOld = slices.Collect(maps.Keys(l.open)), false
		}
		l.mu.Unlock()
		if left := slices.DeleteFunc(open, func(c *datedConn) bool { return c.renewIfQuiet(current) }); len(left) > 0 {
			l.mu.Lock()
			l.hasOld = true
			l.mu.Unlock()
		}
	}
}

func (l *datingListener) Accept() (net.Conn, error) {
	for {
		if current := l.pulse(); current != l.drained && isEmpty(l.TCPListener) {
			l.drained = current
		}
		accepted, err := l.AcceptTCP()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			_ = l.SetDeadline(time.Time{}) // if it is closed, the next try says so
			continue
		}
		if err != nil {
			return nil, err
		}
		if l.isAbandoned(accepted) {
			accepted.Close()
			continue
		}
		var tcp socket.TCP = accepted
		if l.poller != nil {
			tcp = l.poller.Adopt(accepted)
		}
		raw, err := tcp.SyscallConn()
		if err != nil {
			return nil, errors.Join(err, tcp.Close())
		}
		c := &datedConn{Conn: socket.Wrap(tcp), tcp: tcp, raw: raw, listener: l, since: l.drained, quiet: true}
		if adopted, ok := tcp.(socket.Coalescer); ok {
			c.coalescing = &coalescing{conn: adopted}
		}
		l.mu.Lock()
		l.open[c], l.hasOld = struct{}{}, l.hasOld || c.since != l.current
		l.mu.Unlock()
		return c, nil
	}
}

func (l *datingListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	if l.poller != nil {
		l.poller.Close()
	}
	return l.TCPListener.Close()
}

// isEmpty reports whether a socket has nothing to read or to accept.
func isEmpty(socket syscall.Conn) (empty bool) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // a closed one does not count as empty
			ready, err := 0, error(unix.EINTR)
			for err == unix.EINTR {
				ready, err = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			}
			empty = ready == 0 && err == nil
		})
	}
	return empty
}

// datedConn is a TCP connection that knows whether what it reads may have waited through a stall.
type datedConn struct {
	net.Conn
	tcp        socket.TCP
	raw        syscall.RawConn
	listener   *datingListener
	coalescing *coalescing

	mu sync.Mutex
	// since is the earliest stretch in which the next request can have arrived.
	since *stretch
	// quiet is set between requests, until a byte is read. waiting is set while a read has found nothing.
	quiet, waiting bool
}

// Read takes bytes from the kernel under the lock, so that renewIfQuiet misses none in between.
func (c *datedConn) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	failure := c.raw.Read(func(fd uintptr) (done bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		n, err = socket.Read(fd, p)
		for err == syscall.EINTR {
			n, err = socket.Read(fd, p)
		}
		c.waiting = err == syscall.EAGAIN
		c.quiet = c.quiet && c.waiting
		return !c.waiting
	})
	if op, ok := errors.AsType[*net.OpError](failure); ok {
		op.Op = "read" // net/http tells a client's hanging up by this
	}
	switch {
	case failure != nil:
		c.mu.Lock()
		defer c.mu.Unlock()
		c.waiting = false
		return 0, failure
	case err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", err)}
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (c *datedConn) setQuiet(quiet bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.quiet = quiet
}

// renewIfQuiet reports whether the connection is now of the current stretch.
func (c *datedConn) renewIfQuiet(current *stretch) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.since != current && current.ended.Load() == nil && c.quiet && c.waiting && isEmpty(c.tcp) {
		c.since = current
	}
	return c.since == current
}

// renewIfEmpty is renewIfQuiet for the connection's own reader, which must have no request in a buffer.
func (c *datedConn) renewIfEmpty() bool {
	current := c.listener.pulse()
	c.mu.Lock()
	defer c.mu.Unlock()
	if isEmpty(c.tcp) {
		c.since = current
	}
	return c.since == current
}

// stalledAt returns the start of the first stall that a request on this connection may have waited through, or nil.
func (c *datedConn) stalledAt() *time.Time {
	if c == nil {
		return nil
	}
	c.listener.pulse()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.since.ended.Load()
}

func (c *datedConn) CloseWrite() error { return c.tcp.CloseWrite() }

func (c *datedConn) Close() error {
	c.listener.mu.Lock()
	delete(c.listener.open, c)
	c.listener.mu.Unlock()
	return c.Conn.Close()
}
