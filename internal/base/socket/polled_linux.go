package socket

import (
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// polledConn is a TCP connection that waits through a Poller.
type polledConn struct {
	poller        *Poller
	fd            int
	local, remote net.Addr
	io            rawConn

	mu               sync.Mutex
	reading, writing direction
	// armed has the events that each of the poller's sets waits for. One may just have come, and then notify is due.
	armed      [2]uint32
	coalescing bool
	// onHangUp may be nil. Once it has been set, the prompt set goes on watching for that, which spares two calls for each request.
	onHangUp              func()
	watchesHangUp, hungUp bool
	// users counts the calls that may use fd, which is closed after the last of them.
	users  int
	closed bool
}

// direction is a connection's reading or its writing.
type direction struct {
	turn     sync.Mutex
	deadline time.Time
	waiting  bool
	wake     chan struct{}
}

func (d *direction) signal() {
	if d.waiting {
		d.waiting = false
		d.wake <- struct{}{}
	}
}

func newPolledConn(p *Poller, fd int, local, remote net.Addr) *polledConn {
	c := &polledConn{poller: p, fd: fd, local: local, remote: remote}
	c.reading.wake, c.writing.wake = make(chan struct{}, 1), make(chan struct{}, 1)
	c.io = rawConn{c, (*polledSocket)(c)}
	return c
}

// repeat calls try until it is done, and in between waits for the socket.
func (c *polledConn) repeat(d *direction, try func(fd uintptr) (done bool)) error {
	d.turn.Lock()
	defer d.turn.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		switch {
		case c.closed:
			return net.ErrClosed
		case !d.deadline.IsZero() && time.Until(d.deadline) <= 0:
			return os.ErrDeadlineExceeded
		case c.use(try):
			return nil
		case !c.closed:
			if err := c.wait(d); err != nil {
				return err
			}
		}
	}
}

// use and wait need mu, and let go of it meanwhile.
func (c *polledConn) use(try func(fd uintptr) bool) bool {
	c.users++
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		c.users--
		c.releaseIfDone()
	}()
	return try(uintptr(c.fd))
}

// wait returns once something may have changed. Input that came before it is not missed, since epoll looks when it arms.
func (c *polledConn) wait(d *direction) error {
	d.waiting = true
	if err := c.arm(); err != nil {
		d.waiting = false
		return err
	}
	if !d.deadline.IsZero() {
		defer time.AfterFunc(time.Until(d.deadline), func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			d.signal()
		}).Stop()
	}
	c.mu.Unlock()
	<-d.wake
	c.mu.Lock()
	return nil
}

func (c *polledConn) arm() error {
	var wanted [2]uint32
	if c.writing.waiting {
		wanted[prompt] = unix.EPOLLOUT
	}
	if c.reading.waiting && c.coalescing {
		wanted[coalesced] = unix.EPOLLIN
	} else if c.reading.waiting {
		wanted[prompt] |= unix.EPOLLIN
	}
	if c.watchesHangUp && !c.hungUp {
		wanted[prompt] |= unix.EPOLLRDHUP
	}
	for set, events := range wanted {
		if events != c.armed[set] {
			if err := c.poller.control(set, unix.EPOLL_CTL_MOD, c.fd, events); err != nil {
				return os.NewSyscallError("epoll_ctl", err)
			}
			c.armed[set] = events
		}
	}
	return nil
}

// notify is called after an event in a set, which has disarmed the connection there.
func (c *polledConn) notify(set int, events uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.armed[set] = 0
	c.hungUp = c.hungUp || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	c.reading.signal()
	c.writing.signal()
	c.reviewHangUp()
}

func (c *polledConn) OnHangUp(call func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.onHangUp, c.watchesHangUp = call, true
	c.reviewHangUp()
}

func (c *polledConn) reviewHangUp() {
	if c.onHangUp != nil && (c.hungUp || c.closed || c.arm() != nil) {
		c.onHangUp()
		c.onHangUp = nil
	}
}

func (c *polledConn) SetCoalescing(on bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.coalescing = on
	if c.reading.waiting && c.arm() != nil {
		c.reading.signal() // It meets the error itself.
	}
}

func (c *polledConn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return c.io.failure("close", net.ErrClosed, nil)
	}
	c.closed = true
	c.reading.signal()
	c.writing.signal()
	c.reviewHangUp()
	c.releaseIfDone()
	return nil
}

func (c *polledConn) releaseIfDone() {
	if c.closed && c.users == 0 {
		c.poller.remove(c)
	}
}

func (c *polledConn) setDeadline(t time.Time, directions ...*direction) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return c.io.failure("set", net.ErrClosed, nil)
	}
	for _, d := range directions {
		if !d.deadline.Equal(t) {
			d.deadline = t
			d.signal()
		}
	}
	return nil
}

func (c *polledConn) SetDeadline(t time.Time) error      { return c.setDeadline(t, &c.reading, &c.writing) }
func (c *polledConn) SetReadDeadline(t time.Time) error  { return c.setDeadline(t, &c.reading) }
func (c *polledConn) SetWriteDeadline(t time.Time) error { return c.setDeadline(t, &c.writing) }

func (c *polledConn) Read(p []byte) (int, error)            { return c.io.Read(p) }
func (c *polledConn) Write(p []byte) (int, error)           { return c.io.Write(p) }
func (c *polledConn) LocalAddr() net.Addr                   { return c.local }
func (c *polledConn) RemoteAddr() net.Addr                  { return c.remote }
func (c *polledConn) SyscallConn() (syscall.RawConn, error) { return c.io.raw, nil }

func (c *polledConn) CloseWrite() error {
	return c.call("shutdown", func(fd int) error { return unix.Shutdown(fd, unix.SHUT_WR) })
}

func (c *polledConn) SetLinger(seconds int) error {
	var linger unix.Linger
	if seconds >= 0 {
		linger = unix.Linger{Onoff: 1, Linger: int32(seconds)}
	}
	return c.call("setsockopt", func(fd int) error { return unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &linger) })
}

func (c *polledConn) call(op string, do func(fd int) error) (err error) {
	closedErr := c.io.raw.Control(func(fd uintptr) { err = do(int(fd)) })
	return c.io.failure(op, closedErr, err)
}

// polledSocket is a polledConn as a syscall.RawConn.
type polledSocket polledConn

func (s *polledSocket) Read(try func(uintptr) bool) error {
	return (*polledConn)(s).repeat(&s.reading, try)
}

func (s *polledSocket) Write(try func(uintptr) bool) error {
	return (*polledConn)(s).repeat(&s.writing, try)
}

func (s *polledSocket) Control(do func(uintptr)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return net.ErrClosed
	}
	(*polledConn)(s).use(func(fd uintptr) bool { do(fd); return true })
	return nil
}
