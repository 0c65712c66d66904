package socket

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller coalesces the wake-ups of connections whose input can wait, as a network card does interrupts.
// A process that wakes for each request finds its caches cold each time, and that is most of
// what a small request costs. The runtime's own poller can't leave a socket out, so this one takes them over.
//
// A waiting connection is armed, for one event, in one of two epoll sets. The runtime watches the prompt
// set. The coalesced set is read once a tick for as long as it has events, and otherwise is itself armed in the prompt one.
type Poller struct {
	period  time.Duration
	sets    [2]int
	watched *os.File // has the prompt set
	stopped atomic.Bool

	mu    sync.Mutex
	conns map[int32]*polledConn // by descriptor, and nil once the poller has ended
	tick  *time.Timer
	// closing is set once it is to end with its last connection.
	closing bool
}

// These index Poller.sets.
const prompt, coalesced = 0, 1

// mostEvents are taken in one call.
const mostEvents = 64

// NewPoller returns a poller that ticks at the multiples of period on the wall clock. Close it.
func NewPoller(period time.Duration) (*Poller, error) {
	p := &Poller{period: period, conns: map[int32]*polledConn{}}
	var errs [4]error
	p.sets[prompt], errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.sets[coalesced], errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	errs[2] = unix.SetNonblock(p.sets[prompt], true) // which has the runtime watch it
	errs[3] = p.control(prompt, unix.EPOLL_CTL_ADD, p.sets[coalesced], unix.EPOLLIN)
	for _, err := range errs {
		if err != nil {
			unix.Close(p.sets[prompt])
			unix.Close(p.sets[coalesced])
			return nil, os.NewSyscallError("epoll", err)
		}
	}
	p.watched = os.NewFile(uintptr(p.sets[prompt]), "epoll")
	p.tick = time.AfterFunc(time.Hour, p.readCoalesced)
	p.tick.Stop()
	raw, err := p.watched.SyscallConn()
	if err == nil {
		err = p.watched.SetDeadline(time.Time{}) // which fails unless it is watched
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	go raw.Read(func(uintptr) bool { // until it is closed
		p.deliver(prompt)
		return false
	})
	return p, nil
}

// control arms a descriptor for one of these events, or disarms it if there are none.
func (p *Poller) control(set, op, fd int, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLONESHOT, Fd: int32(fd)}
	if _, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.sets[set]), uintptr(op), uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// deliver empties a set, and reports whether it had events.
func (p *Poller) deliver(set int) (found bool) {
	var ready [mostEvents]*polledConn
	var events [mostEvents]unix.EpollEvent
	for n := len(ready); n == len(ready); found = found || n > 0 {
		n = p.take(set, &ready, &events)
		for i, c := range ready[:n] {
			if c != nil {
				c.notify(set, events[i].Events)
			}
		}
	}
	return found
}

// take reads some events, and gives the connection of each that has one.
func (p *Poller) take(set int, ready *[mostEvents]*polledConn, events *[mostEvents]unix.EpollEvent) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		return 0
	}
	n, errno := uintptr(0), unix.EINTR
	for errno == unix.EINTR {
		n, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.sets[set]), uintptr(unsafe.Pointer(events)), uintptr(len(events)), 0, 0, 0)
	}
	if errno != 0 {
		panic(os.NewSyscallError("epoll_pwait", errno)) // Only bad arguments are left as a cause.
	}
	for i, event := range events[:n] {
		ready[i] = p.conns[event.Fd]
		if int(event.Fd) == p.sets[coalesced] {
			p.tick.Reset(0)
		}
	}
	return int(n)
}

func (p *Poller) readCoalesced() {
	found := p.deliver(coalesced)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		return
	}
	if found && !p.stopped.Load() || p.control(prompt, unix.EPOLL_CTL_MOD, p.sets[coalesced], unix.EPOLLIN) != nil {
		p.tick.Reset(p.period - time.Duration(time.Now().UnixNano())%p.period)
	}
}

// StopCoalescing has all input read at once from now on.
func (p *Poller) StopCoalescing() {
	p.stopped.Store(true)
	p.readCoalesced()
}

// Adopt takes conn's socket over. If the process has no descriptor to spare for that, it returns conn.
func (p *Poller) Adopt(conn *net.TCPConn) TCP {
	fd := -1
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(own uintptr) { fd, _ = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	}
	if fd < 0 {
		return conn
	}
	c := newPolledConn(p, fd, conn.LocalAddr(), conn.RemoteAddr())
	if !p.add(c) {
		p.remove(c)
		return conn
	}
	conn.Close() // which takes it out of the runtime's poller
	return c
}

func (p *Poller) add(c *polledConn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closing {
		return false
	}
	p.conns[int32(c.fd)] = c
	return p.control(prompt, unix.EPOLL_CTL_ADD, c.fd, 0) == nil && p.control(coalesced, unix.EPOLL_CTL_ADD, c.fd, 0) == nil
}

// remove closes a connection's descriptor.
func (p *Poller) remove(c *polledConn) {
	defer unix.Close(c.fd)
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.conns, int32(c.fd))
	p.endIfDone()
}

// Close leaves the connections open. The poller ends with the last of them.
func (p *Poller) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closing = true
	p.endIfDone()
}

func (p *Poller) endIfDone() {
	if p.closing && p.conns != nil && len(p.conns) == 0 {
		p.conns = nil
		p.tick.Stop()
		unix.Close(p.sets[coalesced])
		go p.watched.Close() // That waits for its reader, which may be waiting for mu.
	}
}
