package writer

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/clock"
)

// pace times the appends of a call that needs several in a row, and would have to begin again if it were cut short.
type pace struct {
	cancel context.CancelCauseFunc

	mu      sync.Mutex
	longest time.Duration
	until   time.Time // when it counts as stuck
}

type paceKey struct{}

// withPace returns a context that outlasts ctx's deadline while its appends keep being answered, for at most the life of a request.
func withPace(ctx context.Context) (context.Context, *pace) {
	end, cancel := context.WithCancelCause(context.Background())
	p, last := &pace{cancel: cancel}, time.Now().Add(clock.MaxLife)
	go func() {
		select {
		case <-end.Done():
		case <-ctx.Done():
			for errors.Is(ctx.Err(), context.DeadlineExceeded) && p.isMoving() && time.Now().Before(last) && beat.Sleep(end, 100*time.Millisecond) {
			}
			cancel(ctx.Err())
		}
	}()
	return pacedContext{context.WithValue(context.WithoutCancel(ctx), paceKey{}, p), end}, p
}

// pacedContext ends with its parent's error, so that a timeout is still told from a cancellation.
type pacedContext struct {
	context.Context
	end context.Context
}

func (c pacedContext) Done() <-chan struct{} { return c.end.Done() }
func (c pacedContext) Err() error            { return context.Cause(c.end) }

func (p *pace) stop() { p.cancel(nil) }

func (p *pace) noteAppend(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.longest = max(p.longest, took)
	p.until = time.Now().Add(time.Second + 3*p.longest)
}

// allow gives the next append that long.
func (p *pace) allow(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.until = time.Now().Add(d)
}

func (p *pace) slowest() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.longest
}

func (p *pace) isMoving() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Now().Before(p.until)
}
