package leaf

import (
	"context"
	"slices"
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

// confirmations are the questions to one log, or to one list of logs. They are numbered from 1.
type confirmations[Answer any] struct {
	mu      sync.Mutex
	running int
	// asked is the last that has begun, and lastEnded says that it is over.
	asked     uint64
	lastEnded bool
	// answered is the last to begin of those that succeeded, and answer is what it got.
	answered uint64
	answer   Answer
	// slowFrom is when the log counts as slow, unless it answers quickly before then.
	slowFrom time.Time
	ended    chan struct{} // if anyone waits: closed when any is over
}

// confirm returns a position that covers all that was committed before the call.
func (l *Leaf) confirm(ctx context.Context, s logtypes.Shard) (logtypes.Position, error) {
	entry, known := l.confirmations.Load(s)
	if !known {
		entry, _ = l.confirmations.LoadOrStore(s, new(confirmations[logtypes.Position]))
	}
	return entry.(*confirmations[logtypes.Position]).ask(ctx, func() (logtypes.Position, error) { return l.cfg.Log.Committed(ctx, s) })
}

// polls are the questions to one list of logs.
type polls struct {
	shards []logtypes.Shard
	confirmations[[]logtypes.Position]
}

type pollKey struct {
	first  logtypes.Shard
	shards int
}

// poll is confirm for many shards, which it keeps. The result, which is shared, is as from log.Log.Poll, or else empty.
func (l *Leaf) poll(ctx context.Context, shards []logtypes.Shard) []logtypes.Position {
	if len(shards) == 0 {
		return nil
	}
	key := pollKey{shards[0], len(shards)}
	c, known := l.polls.Get(key)
	if !known || !slices.Equal(c.shards, shards) {
		c = &polls{shards: shards}
		l.polls.Put(key, c, len(shards))
	}
	// One that was cut short is not shared, since others may have more time.
	positions, _ := c.ask(ctx, func() ([]logtypes.Position, error) { return l.cfg.Log.Poll(ctx, shards), ctx.Err() })
	return positions
}

// ask returns the answer to a question that began after the call: this one, or another caller's.
func (c *confirmations[Answer]) ask(ctx context.Context, question func() (Answer, error)) (Answer, error) {
	number, answer, err := c.await(ctx)
	if number == 0 {
		return answer, err
	}
	began := time.Now()
	answer, err = question()
	c.end(number, began, answer, err)
	return answer, err
}

// await returns the number of a question that the caller must ask and end, or else zero and the outcome.
func (c *confirmations[Answer]) await(ctx context.Context) (number uint64, none Answer, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for stale := c.asked; c.answered <= stale; {
		now := time.Now()
		if c.running == 0 {
			c.slowFrom = now.Add(slowQuestion)
		}
		if coming := c.asked > stale && !c.lastEnded; !coming && (c.running < maxSlowQuestions || now.Before(c.slowFrom)) {
			c.running, c.asked, c.lastEnded = c.running+1, c.asked+1, false
			return c.asked, none, nil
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
			return 0, none, ctx.Err()
		}
	}
	return 0, c.answer, nil
}

func (c *confirmations[Answer]) end(number uint64, began time.Time, answer Answer, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running, c.lastEnded = c.running-1, c.lastEnded || number == c.asked
	if err == nil && number > c.answered {
		c.answered, c.answer = number, answer
	}
	if now := time.Now(); err == nil && now.Sub(began) < slowQuestion {
		c.slowFrom = now.Add(slowQuestion)
	}
	if c.ended != nil {
		close(c.ended)
		c.ended = nil
	}
}
