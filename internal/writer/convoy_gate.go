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
	// A delete waits for gateWait at most.
	gateWait, gatePoll = 5 * time.Second, 100 * time.Millisecond
)

var errTooManyCopies = apierr.New(apierr.OverLimit,
	"the dataset's deletes are coming faster than its shards can take them: send this one again shortly, or join conditions with OR").After(2 * time.Second)

type gate struct {
	// passed counts the deletes that have gone through, and have not ended. Some may have yet to join the convoy.
	passed     int
	isRefusing bool
}

// speed is the calls that a convoy has had answered while it was held up, and the time that took. Both fade within seconds.
type speed struct{ answers, seconds float64 }

func (s *speed) note(answers int, took time.Duration) {
	kept := math.Exp(-took.Seconds())
	s.answers, s.seconds = kept*s.answers+float64(answers), kept*s.seconds+took.Seconds()
}

// fits reports whether a further delete's copies would take under three quarters of its time, at the speed so far.
func (all *convoys) fits(ctx context.Context) bool {
	const leastEvidence = 0.25 // seconds
	v := &all.on[copying]
	if !v.isHeldUp || v.speed.seconds < leastEvidence {
		return true
	}
	patience := longestLap
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)*3/4)
	}
	// The next stop has waited longest, and so has every rider, repeats included. The one just left may be missing from ahead.
	riders := max(all.gate.passed, v.ahead[0].calls/stopShards) + 1
	calls := riders * stopShards * (len(v.ahead) + 1)
	return float64(calls)*v.speed.seconds <= patience.Seconds()*v.speed.answers
}

// A Pass is one new delete's way through its dataset's gate.
type Pass struct {
	traffic *traffic
	dataset shard.DatasetID
	// through is set once the gate counts it.
	through *gate
}

// NewPass returns one that must be ended once the delete has.
func (c *Client) NewPass(id shard.DatasetID) *Pass { return &Pass{traffic: &c.traffic, dataset: id} }

// Check comes before the delete's checks, and refuses it if earlier ones have waited in vain.
func (p *Pass) Check(ctx context.Context) error {
	p.traffic.Lock()
	defer p.traffic.Unlock()
	if all := p.traffic.of[p.dataset]; all != nil && all.gate.isRefusing && !all.fits(ctx) {
		return errTooManyCopies
	}
	return nil
}

// Await comes after those checks. It returns once the delete's copies can be made in time, or refuses it.
func (p *Pass) Await(ctx context.Context) error {
	for waited := time.Duration(0); ; waited += gatePoll {
		if passed, err := p.try(ctx, waited); passed || err != nil {
			return err
		}
		if !beat.Sleep(ctx, gatePoll) {
			return ctx.Err()
		}
	}
}

func (p *Pass) try(ctx context.Context, waited time.Duration) (passed bool, _ error) {
	p.traffic.Lock()
	defer p.traffic.Unlock()
	all := p.traffic.of[p.dataset]
	if all == nil {
		return true, nil
	}
	g := &all.gate
	if all.fits(ctx) {
		g.passed, g.isRefusing, p.through = g.passed+1, g.isRefusing && waited > 0, g
		return true, nil
	}
	deadline, hasDeadline := ctx.Deadline()
	if g.isRefusing || waited >= gateWait || hasDeadline && time.Until(deadline) < waited+2*gatePoll { // that leaves time to record a refusal
		g.isRefusing = true
		return false, errTooManyCopies
	}
	return false, nil
}

// End takes the delete out of the gate's count.
func (p *Pass) End() {
	p.traffic.Lock()
	defer p.traffic.Unlock()
	if p.through != nil {
		p.through.passed--
	}
}
