package rpc

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// link is the caller's end of a multiplexed connection.
type link struct {
	addr string
	in   frameReader
	out  *sender
	// silentTicks counts the watchdog's ticks for which a frame was awaited and
	// none came. Ticks, unlike the clock, don't run on while this process is
	// paused, so waking up doesn't condemn every peer.
	silentTicks atomic.Int32

	mu        sync.Mutex
	lastID    uint64
	calls     map[uint64]*call
	idleTicks int
	err       error // why the link is closed
}

type call struct {
	done  chan struct{}
	reply incoming // the reader's until done
	code  Code
	err   error
}

func newLink(addr string, c *Conn) *link {
	return &link{addr: addr, in: c.in, out: newSender(c.nc, stallTimeout), calls: map[uint64]*call{}}
}

func (l *link) call(ctx context.Context, method string, req [][]byte) ([]byte, error) {
	h := header{kind: kindCall, method: methodID(method)}
	if deadline, ok := ctx.Deadline(); ok {
		h.timeoutMS = uint32(min(max(time.Until(deadline).Milliseconds(), 0)+1, math.MaxUint32))
	}
	c := &call{done: make(chan struct{})}
	var err error
	h.id, err = l.begin(c)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	l.out.send(h, req, nil)
	select {
	case <-c.done:
	case <-ctx.Done():
		if l.take(h.id) != nil {
			l.out.abandon(h.id)
			l.out.send(header{kind: kindCancel, id: h.id}, nil, nil)
		}
		return nil, ctx.Err()
	}
	if c.err != nil {
		return nil, c.err
	}
	if c.code != 0 {
		l.out.abandon(h.id) // refused, perhaps before all of it was sent
		return nil, &Error{Code: c.code, Message: string(c.reply.data)}
	}
	return c.reply.data, nil
}

func (l *link) begin(c *call) (uint64, error) {
	backlog := l.out.queuedBytes()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return 0, l.err
	}
	if len(l.calls) >= maxCalls || backlog > maxBacklogBytes {
		return 0, Errorf(CodeBusy, "too many calls waiting on %s", l.addr)
	}
	l.lastID++
	l.calls[l.lastID] = c
	l.idleTicks = 0
	return l.lastID, nil
}

// take removes a call. Whoever gets it decides how it ends.
func (l *link) take(id uint64) *call {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.calls[id]
	delete(l.calls, id)
	return c
}

func (l *link) read() {
	for {
		if err := l.readFrame(); err != nil {
			l.close(unreachable(l.addr, err))
			return
		}
	}
}

func (l *link) readFrame() error {
	h, err := l.in.header(MaxMessageBytes)
	if err != nil {
		return err
	}
	l.silentTicks.Store(0)
	if h.kind != kindReply && h.kind != kindMore && h.kind != kindPong {
		return fmt.Errorf("%w: kind %d", ErrBadFrame, h.kind)
	}
	l.mu.Lock()
	c := l.calls[h.id]
	l.mu.Unlock()
	if c == nil {
		return l.in.skip(h)
	}
	if h.kind == kindReply {
		c.code, c.reply = h.code, incoming{data: make([]byte, h.total)}
	}
	whole, err := c.reply.read(l.in, h)
	if whole && l.take(h.id) != nil {
		close(c.done)
	}
	return err
}

func (l *link) close(reason error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closeLocked(reason)
}

func (l *link) closeLocked(reason error) {
	if l.err != nil {
		return
	}
	l.err = reason
	for _, c := range l.calls {
		c.err = reason
		close(c.done)
	}
	l.calls = nil
	l.out.close()
}

func (l *link) closed() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err
}

// tick pings a peer that owes an answer, and closes a link that is dead or
// idle. It reports whether the peer has just been given up for dead.
func (l *link) tick(idleLimit int) (dead bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return false
	}
	l.idleTicks++
	// Calls that time out sooner than a tick must still expose a silent peer.
	if len(l.calls) == 0 && l.idleTicks > 1 && l.silentTicks.Load() == 0 {
		if l.idleTicks > idleLimit {
			l.closeLocked(unreachable(l.addr, errIdle))
		}
		return false
	}
	switch silent := l.silentTicks.Add(1); {
	case silent > ticksToDeath:
		l.closeLocked(unreachable(l.addr, errSilent))
		return true
	case silent == 2:
		l.out.send(header{kind: kindPing}, nil, nil)
	}
	return false
}
