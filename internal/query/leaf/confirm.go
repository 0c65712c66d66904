package leaf

import (
	"context"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Each request asks the logs of all its shards where they end. When those are slow, requests overlap, and their
// questions would make the logs slower still. So a slow log has only maxSlowQuestions at once, and the
// requests that come meanwhile share the next. None uses the answer to one that was asked before it came.

const (
	maxSlowQuestions = 2
	slowQuestion     = 50 * time.Millisecond
)

// confirmations are the questions to one log, which are numbered from 1.
type confirmations struct {
	mu      sync.Mutex
	running int
	// asked is the last that has begun, and lastEnded says that it is over.
	asked     uint64
	lastEnded bool
	// answered is the last to begin of those that succeeded, and position its answer.
	answered uint64
	position logtypes.Position
	// slowFrom is when the log counts as slow, unless it answers quickly before then.
	slowFrom time.Time
	ended    chan struct{} // if anyone waits: closed when any is over
}

// confirm returns a position that covers all that was committed before the call.
func (l *Leaf) confirm(ctx context.Context, s logtypes.Shard) (logtypes.Position, error) {
	entry, known := l.confirmations.Load(s)
	if !known {
		entry, _ = l.confirmations.LoadOrStore(s, new(confirmations))
	}
	c := entry.(*confirmations)
	number, position, err := c.await(ctx)
	if number == 0 {
		return position, err
	}
	began := time.Now()
	position, err = l.cfg.Log.Committed(ctx, s)
	c.end(number, began, position, err)
	return position, err
}

// await returns the number of a question that the caller must ask and end, or else zero and the outcome.
func (c *confirmations) await(ctx context.Context) (number uint64, _ logtypes.Position, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for stale := c.asked; c.answered <= stale; {
		now := time.Now()
		if c.running == 0 {
			c.slowFrom = now.Add(slowQuestion)
		}
		if coming := c.asked > stale && !c.lastEnded; !coming && (c.running < maxSlowQuestions || now.Before(c.slowFrom)) {
			c.running, c.asked, c.lastEnded = c.running+1, c.asked+1, false
			return c.asked, 0, nil
		}
		if c.ended == nil {
			c.ended = make(chan struct{})
		}
		ended := c.ended
		c.mu.Unlock()
		select {
		case <-ended:
		case <-ctx.Done():
		}
		c.mu.Lock()
		if ctx.Err() != nil {
			return 0, 0, ctx.Err()
		}
	}
	return 0, c.position, nil
}

func (c *confirmations) end(number uint64, began time.Time, position logtypes.Position, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running, c.lastEnded = c.running-1, c.lastEnded || number == c.asked
	if err == nil && number > c.answered {
		c.answered, c.position = number, position
	}
	if now := time.Now(); err == nil && now.Sub(began) < slowQuestion {
		c.slowFrom = now.Add(slowQuestion)
	}
	if c.ended != nil {
		close(c.ended)
		c.ended = nil
	}
}
