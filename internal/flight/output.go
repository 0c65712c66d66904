package flight

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// maxQueuedBytes bounds the output that waits for its destination.
const maxQueuedBytes = 1 << 20

// Output is a process's log output. Write never waits for the destination, which may be a file on a hung
// disk or a pipe that nobody reads. Lines are logged under locks, so one blocked write would stop every request.
//
// When the queue is full, later lines are dropped until the destination takes output again, and a line then gives their number.
type Output struct {
	to io.Writer

	mu      sync.Mutex
	queued  []byte
	dropped int
	// drained is nil while nothing is being written, and is closed when the queue has been emptied.
	drained chan struct{}
}

// NewOutput returns an Output that writes to a destination in the background. Call Flush before the process exits.
func NewOutput(to io.Writer) *Output { return &Output{to: to} }

// Write queues one whole line, and never fails.
func (o *Output) Write(line []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.dropped > 0 || len(o.queued) >= maxQueuedBytes {
		o.dropped++
	} else {
		o.queued = append(o.queued, line...)
	}
	if o.drained == nil {
		o.drained = make(chan struct{})
		go o.drain()
	}
	return len(line), nil
}

func (o *Output) drain() {
	for lines := o.take(); len(lines) > 0; lines = o.take() {
		_, _ = o.to.Write(lines) // There is nowhere to report a failure.
	}
}

// take empties the queue. If it returns nothing, the caller must stop draining.
func (o *Output) take() []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	lines := o.queued
	if o.dropped > 0 {
		lines = fmt.Appendf(lines, "time=%s level=WARN msg=\"output was blocked, so lines were dropped\" lines=%d\n",
			time.Now().Format("2006-01-02T15:04:05.000Z07:00"), o.dropped)
	}
	o.queued, o.dropped = nil, 0
	if len(lines) == 0 {
		close(o.drained)
		o.drained = nil
	}
	return lines
}

// Flush waits until all queued lines are written, or until the timeout.
func (o *Output) Flush(timeout time.Duration) {
	o.mu.Lock()
	drained := o.drained
	o.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(timeout):
	}
}
