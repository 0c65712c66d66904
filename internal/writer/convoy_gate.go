package writer

import (
	"context"
	"math"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Once a delete is in its home shard it must reach all the others. So one whose copies the logs could not take in time
// stays out. It waits a little, in case the load passes. Once that has been in vain, later ones are refused as they arrive.

const (
	// longestLap is the most that a delete may expect its copies to take, whatever its timeout.
	longestLap = 20 * time.Second
	// A delete waits for gateWait at most. Those that have waited go on gatePoll apart, so that the estimate keeps up with them.
	gateWait, gatePoll = 5 * time.Second, 100 * time.Millisecond
)

var errTooManyCopies = apierr.New(apierr.OverLimit,
	"the dataset's deletes are coming faster than its shards can take them: send this one again shortly, or join conditions with OR").After(2 * time.Second)

type gate struct {
	isRefusing bool
	// openedAt is when a delete last went on after a wait.
	openedAt time.Time
}

// speed is the calls that a convoy has had answered while it was held up, and the time that took. Both fade within seconds.
type speed struct{ answers, seconds float64 }

func (s *speed) note(answers int, took time.Duration) {
	kept := math.Exp(-took.Seconds())
	s.answers, s.seconds = kept*s.answers+float64(answers), kept*s.seconds+took.Seconds()
}

// fits reports whether a further rider's lap would take under three quarters of its time, at the speed so far.
func (v *convoy) fits(ctx context.Context) bool {
	const leastEvidence = 0.25 // seconds
	if !v.isHeldUp || v.speed.seconds < leastEvidence {
		return true
	}
	patience := longestLap
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)*3/4)
	}
	// The next stop has waited longest, and so has every rider.
	calls := (v.ahead[0].calls + stopShards) * len(v.ahead)
	return float64(calls)*v.speed.seconds <= patience.Seconds()*v.speed.answers
}

// CheckCopying comes before a new delete's checks, and refuses it if earlier ones have waited in vain.
func (c *Client) CheckCopying(ctx context.Context, id shard.DatasetID) error {
	c.traffic.Lock()
	defer c.traffic.Unlock()
	if all := c.traffic.of[id]; all != nil && all.gate.isRefusing && !all.on[copying].fits(ctx) {
		return errTooManyCopies
	}
	return nil
}

// AwaitCopying comes after those checks. It returns once the delete's copies can be made in time, or refuses it.
func (c *Client) AwaitCopying(ctx context.Context, id shard.DatasetID) error {
	for waited := time.Duration(0); ; waited += gatePoll {
		if passed, err := c.traffic.tryGate(ctx, id, waited); passed || err != nil {
			return err
		}
		if !beat.Sleep(ctx, gatePoll) {
			return ctx.Err()
		}
	}
}

func (t *traffic) tryGate(ctx context.Context, id shard.DatasetID, waited time.Duration) (passed bool, _ error) {
	t.Lock()
	defer t.Unlock()
	all := t.of[id]
	if all == nil {
		return true, nil
	}
	g, fits := &all.gate, all.on[copying].fits(ctx)
	deadline, hasDeadline := ctx.Deadline()
	isOver := waited >= gateWait || hasDeadline && time.Until(deadline) < waited+2*gatePoll // it leaves time to record a refusal
	switch {
	case fits && waited == 0:
		g.isRefusing = false
		return true, nil
	case fits && time.Since(g.openedAt) >= gatePoll:
		g.openedAt = time.Now()
		return true, nil
	case isOver || g.isRefusing && !fits:
		g.isRefusing = true
		return false, errTooManyCopies
	}
	return false, nil
}
