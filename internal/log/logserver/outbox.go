package logserver

import (
	"context"
	"sync"
)

// maxOutboxBytes is far above the node's window, so it is reached only when
// the other end has stopped reading.
const maxOutboxBytes = 64 << 20

// An outbox takes frames from the node, which must not wait for a socket.
type outbox struct {
	ready  chan struct{}
	mu     sync.Mutex
	frames [][]byte
	bytes  int // until they have been sent
}

func newOutbox() *outbox { return &outbox{ready: make(chan struct{}, 1)} }

// put reports whether there was room.
func (o *outbox) put(frame []byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.bytes > maxOutboxBytes {
		return false
	}
	o.frames, o.bytes = append(o.frames, frame), o.bytes+len(frame)
	select {
	case o.ready <- struct{}{}:
	default:
	}
	return true
}

func (o *outbox) backlog() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.bytes
}

// pass gives all the frames that are there to send, which may be nil to drop
// them. It returns the backlog at its highest.
func (o *outbox) pass(send func([][]byte) error) (peak int, err error) {
	o.mu.Lock()
	frames, bytes := o.frames, o.bytes
	o.frames = nil
	o.mu.Unlock()
	if send != nil && len(frames) > 0 {
		err = send(frames)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	peak = o.bytes
	o.bytes -= bytes
	return peak, err
}

// wait reports whether there may be frames, and false once ctx has ended.
func (o *outbox) wait(ctx context.Context) bool {
	select {
	case <-o.ready:
		return true
	case <-ctx.Done():
		return false
	}
}
