package logclient

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/log"
)

// A frame wakes a log node, which then wakes its peers. That costs far more than the calls in it, so calls travel together where they can.

const (
	// Bursts leave at the multiples of burstEvery on the wall clock. So all clients' records
	// reach the log nodes together, and share the frames between those and their fsyncs.
	burstEvery = log.BurstEvery
	// Past promptCalls within clumpLasts, as in a call to many shards, the rest leave together at its end.
	promptCalls, clumpLasts = 4, time.Millisecond
)

// pace is what decides when calls leave. Client.mu guards it.
type pace struct {
	clumpBegan time.Time
	clumpCalls int
	// These are set while calls wait for the end of a burst or of a clump.
	inBurst, inClump bool
}

// sendInTime has a call sent that a node has just taken, together with those to its witnesses.
func (c *Client) sendInTime(k *call) {
	p, now := &c.pace, time.Now()
	if k.inBurst {
		c.flushAfter(&p.inBurst, burstEvery-time.Duration(now.UnixNano())%burstEvery)
		return
	}
	if now.Sub(p.clumpBegan) >= clumpLasts {
		p.clumpBegan, p.clumpCalls = now, 0
	}
	p.clumpCalls++
	if p.clumpCalls > promptCalls {
		c.flushAfter(&p.inClump, clumpLasts-now.Sub(p.clumpBegan))
	} else {
		k.at.flush()
		k.inquiry.flush()
	}
}

// flushAfter sets a timer for all nodes' calls, unless that one is set.
func (c *Client) flushAfter(isSet *bool, wait time.Duration) {
	if *isSet {
		return
	}
	*isSet = true
	time.AfterFunc(wait, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		*isSet = false
		for _, n := range c.nodes {
			if len(n.frames) > 0 {
				n.flush()
			}
		}
	})
}
