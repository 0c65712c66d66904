// Package clock tells a node the time without trusting its wall clock, and dates
// the requests that reach it. docs/internals/time.md explains the rules.
package clock

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

const (
	askEvery = time.Second
	// A node that knows the time rests after a failure, so as not to add to the log's trouble.
	restAfterFailure = 5 * time.Second
	retryAfter       = 50 * time.Millisecond
	// slowestReply is the longest that an answer may take and still say what time it is.
	slowestReply = time.Second
	// carryFor is how long the steady clock carries an answer on.
	carryFor = time.Hour
	// closeEnough is how far the wall clock may be off and be left uncorrected.
	closeEnough = 250 * time.Millisecond
	// maxJump is how far the wall and steady clocks may move apart. After more, either the
	// wall clock was set or the machine was frozen, and the node can't tell which.
	maxJump = time.Second
	// timeout is how long a call waits for the time to become known.
	timeout = 10 * time.Second
)

// Clock follows the time that a majority of the log nodes agree on. It is safe for concurrent use.
type Clock struct {
	// Witness is kept up by the node's view of the control log.
	Witness Witness

	local func() time.Time
	ask   func(context.Context) (logtypes.Time, error)
	last  atomic.Pointer[answer]

	mu      sync.Mutex
	failure error
	// learnt is closed and replaced at each answer.
	learnt chan struct{}
}

// answer is the wall clock's error, as it was at one moment.
type answer struct {
	steady time.Time
	wall   logtypes.Time
	offset time.Duration
}

// New returns a clock that knows no time until Run has had an answer from ask. local is the node's wall clock.
func New(local func() time.Time, ask func(context.Context) (logtypes.Time, error)) *Clock {
	return &Clock{local: local, ask: ask, learnt: make(chan struct{}), failure: errors.New("it has yet to ask")}
}

// Run asks for the time until ctx ends.
func (c *Clock) Run(ctx context.Context) error {
	for {
		rest := askEvery
		if err := c.refresh(ctx); err != nil {
			rest = restAfterFailure
		}
		for waited := time.Duration(0); waited < rest; waited += askEvery {
			next := beat.After(askEvery)
			if _, known := c.Known(); !known {
				next, rest = time.After(retryAfter), 0
			}
			select {
			case <-next:
			case <-ctx.Done():
				return nil
			}
		}
	}
}

func (c *Clock) refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, slowestReply)
	defer cancel()
	began, sent := time.Now(), logtypes.TimeOf(c.local())
	agreed, err := c.ask(ctx)
	a := answer{steady: time.Now(), wall: logtypes.TimeOf(c.local())}
	if err == nil && (time.Since(began) > slowestReply || time.Duration(a.wall-sent).Abs() > slowestReply) {
		err = errors.New("the log answered too slowly")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.failure = err
		return err
	}
	if agreed < sent.Add(-closeEnough) || agreed > a.wall.Add(closeEnough) {
		a.offset = time.Duration(agreed - (sent + (a.wall-sent)/2))
	}
	c.last.Store(&a)
	c.failure = errors.New("its own clock has jumped, or it was paused for long")
	close(c.learnt)
	c.learnt = make(chan struct{})
	return nil
}

// Ask asks the log for the agreed time. It needs no Run, and carries on no earlier answer.
func (c *Clock) Ask(ctx context.Context) (logtypes.Time, error) { return c.ask(ctx) }

// Wall returns the node's own clock, which may be wrong.
func (c *Clock) Wall() logtypes.Time { return logtypes.TimeOf(c.local()) }

// Witnessed returns the witnessed time for a record: 1 while that is unknown. A nil Clock gives zero, as earlier builds did.
func (c *Clock) Witnessed() logtypes.Time {
	if c == nil {
		return 0
	}
	return max(c.Witness.Now(), 1)
}

// WhyUnwitnessed tells an operator what Unwitnessed can come from. No node knows which it was.
const WhyUnwitnessed = "no log node has a record of that time passing. Their machines may have been off, " +
	"the record may have been lost with a disk or in a copy of a folder, or their clocks may have leapt"

// Unwitnessed returns how far the agreed time is past the witnessed time, and so how late
// events expire. It is zero if either is unknown, or if the gap is too small to matter.
func (c *Clock) Unwitnessed() time.Duration {
	if c == nil {
		return 0
	}
	now, known := c.Known()
	witnessed := c.Witness.Now()
	if gap := time.Duration(now - witnessed); known && witnessed != 0 && gap >= time.Minute {
		return gap.Round(time.Second)
	}
	return 0
}

// Known returns the agreed time, if the node knows it.
func (c *Clock) Known() (now logtypes.Time, known bool) {
	a := c.last.Load()
	if a == nil {
		return 0, false
	}
	// The steady clock is read on both sides, so that a stall in between is not taken for a jump.
	least, wall, most := time.Since(a.steady), logtypes.TimeOf(c.local()), time.Since(a.steady)
	if passed := time.Duration(wall - a.wall); passed < least-maxJump || passed > most+maxJump || least > carryFor {
		return 0, false
	}
	return wall.Add(a.offset), true
}

// Now returns the agreed time. If that stays unknown for some seconds, the error is apierr.Unavailable.
func (c *Clock) Now(ctx context.Context) (logtypes.Time, error) {
	if now, known := c.Known(); known {
		return now, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		c.mu.Lock()
		learnt := c.learnt
		c.mu.Unlock()
		if now, known := c.Known(); known {
			return now, nil
		}
		select {
		case <-learnt:
		case <-ctx.Done():
			return 0, c.unknown()
		}
	}
}

// Estimate is the best guess at the time, for pacing work. No answer may rest on it.
func (c *Clock) Estimate() time.Time {
	if now, known := c.Known(); known {
		return now.Std()
	}
	if a := c.last.Load(); a != nil {
		return a.wall.Add(a.offset + time.Since(a.steady)).Std()
	}
	return c.local()
}

// Ready returns nil if the time is known.
func (c *Clock) Ready() error {
	if _, known := c.Known(); known {
		return nil
	}
	return c.unknown()
}

func (c *Clock) unknown() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return apierr.New(apierr.Unavailable, "this node does not know the time, which it takes from the log nodes: %v", c.failure)
}
