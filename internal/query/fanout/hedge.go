package fanout

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/grow"
)

const (
	// checkEvery is Peers.checkPeriod on a node that is not starved.
	checkEvery = 50 * time.Millisecond
	// The period grows with a try's age, up to longestCheck.
	checksPerAge, longestCheck = 4, time.Second
	// A node that is merely busy often keeps a try waiting for less than earlyUntil.
	// A hedge that begins sooner is a gamble, made only with allowance to spare.
	earlyUntil = 250 * time.Millisecond
)

// hedgedTry is a try, and perhaps a second one for the same shards.
type hedgedTry[R any] struct {
	*gather[R]
	try  Try
	past history // with try's node

	first, second chan outcome[R] // second is nil until it starts
	began, hedged time.Time
	// paid is set if the second try came out of the allowance for hedging.
	paid bool
	// postponed is set while the try is slow, but could not be hedged early.
	postponed bool
}

// resolve accounts for all of try's shards, with other nodes' help if need be.
func (g *gather[R]) resolve(ctx context.Context, try Try, past history, slow <-chan struct{}) outcome[R] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // Stops the loser.
	r := &hedgedTry[R]{gather: g, try: try, past: past.with(try.Node), first: make(chan outcome[R], 1), began: time.Now()}
	go func() {
		grow.Stack()
		reply, failed, err := g.Ask(ctx, try)
		r.first <- outcome[R]{Result[R]{[]R{reply}, failed}, err}
	}()

	period := g.peers.checkPeriod()
	check := time.NewTicker(period)
	defer check.Stop()
	var fallback *outcome[R]  // a second try that fell short
	var unheard time.Duration // in whole checks, so that this node's own stalls do not count
	for {
		select {
		case o := <-r.first:
			if o.complete() {
				g.peers.replied(try.Node)
			}
			return r.afterFirst(ctx, o, fallback)
		case o := <-r.second:
			if o.complete() {
				// A narrow win shows only that both nodes are busy.
				g.peers.hedgeWon(try.Node, r.began, r.paid && time.Since(r.hedged) < r.hedged.Sub(r.began)/2)
				return o
			}
			fallback = &o
		case <-slow:
			slow, r.postponed = nil, r.early()
			r.hedgeIfAffordable(ctx)
		case due := <-check.C:
			pulse := g.peers.pulse(try.Node, sched.Lateness(due))
			unheard += period
			if pulse == beating {
				unheard = 0
			}
			// Brief silence is reason to ask another node, but not to refuse.
			switch lost := pulse == silent && unheard >= try.ReadTimeout; {
			case pulse == silent && r.second == nil && r.hasRival():
				r.hedge(ctx)
			case lost && fallback != nil:
				return *fallback
			case lost && r.second == nil:
				return outcome[R]{Result: Result[R]{Missing: try.Shards}}
			case pulse == quiet && slowFactor*g.Usual < earlyUntil:
				r.hedgeIfAffordable(ctx)
			case r.postponed && !r.early():
				r.postponed = false
				r.hedgeIfAffordable(ctx)
			}
			if next := r.nextCheck(pulse, time.Since(r.began)); next != period {
				period = next
				check.Reset(period)
			}
		case <-ctx.Done():
			return outcome[R]{err: context.Cause(ctx)}
		}
	}
}

// nextCheck spaces the checks of a long try on a node that is alive. A thousand queries that wait
// for their views would otherwise keep the builds from the processors.
func (r *hedgedTry[R]) nextCheck(last pulse, age time.Duration) time.Duration {
	if last != beating {
		return r.peers.checkPeriod()
	}
	return max(r.peers.checkPeriod(), min(age/checksPerAge, longestCheck))
}

func (r *hedgedTry[R]) hasRival() bool { return r.choose(r.try.Shards[0], r.past) != nil }

func (r *hedgedTry[R]) early() bool { return time.Since(r.began) < earlyUntil }

func (r *hedgedTry[R]) hedgeIfAffordable(ctx context.Context) {
	if r.second == nil && r.hasRival() && r.peers.spend(r.early()) {
		r.paid = true
		r.hedge(ctx)
	}
}

func (r *hedgedTry[R]) hedge(ctx context.Context) {
	r.peers.hedges.Add(1)
	r.second, r.hedged = make(chan outcome[R], 1), time.Now()
	past := r.past
	past.hedged, past.hedgedAfter = true, r.hedged.Sub(r.began)
	go func() {
		result, err := r.elsewhere(ctx, r.try.Shards, past)
		r.second <- outcome[R]{result, err}
	}()
}

// afterFirst decides, given the first try's outcome and the second's if it is in.
func (r *hedgedTry[R]) afterFirst(ctx context.Context, first outcome[R], second *outcome[R]) outcome[R] {
	if ctx.Err() != nil {
		return outcome[R]{err: context.Cause(ctx)}
	}
	_, cordoned := errors.AsType[Cordon](first.err)
	noReply := cordoned || errors.Is(first.err, ErrUnsuited) || errors.Is(first.err, ErrNodeFailed)
	if first.complete() || first.err != nil && !noReply {
		return first
	}
	if cordoned {
		r.peers.Heard(r.try.Node, first.err)
	} else if errors.Is(first.err, ErrNodeFailed) {
		r.peers.failed(r.try.Node)
	}
	if r.second != nil {
		if second == nil {
			o := <-r.second
			second = &o
		}
		if noReply || second.err == nil && len(second.Missing) < len(first.Missing) {
			return *second
		}
		return first
	}
	if noReply {
		result, err := r.elsewhere(ctx, r.try.Shards, r.past)
		return outcome[R]{result, err}
	}
	if r.try.Relay || r.past.unreadable {
		return first // Two nodes have given these shards up.
	}
	r.past.unreadable = true
	rest, err := r.elsewhere(ctx, first.Missing, r.past)
	if err == nil && len(rest.Missing) == 0 {
		r.peers.shun(r.try.Node) // Others can read what it cannot.
	}
	rest.Replies = append(rest.Replies, first.Replies...)
	return outcome[R]{rest, err}
}
