package ingest

import (
	"cmp"
	"math"
	"time"
)

const (
	// No batch is held back during the first probeTime of each probeCycle. Cycles
	// follow the wall clock, so that all nodes probe together.
	probeCycle = 10 * time.Second
	probeTime  = 500 * time.Millisecond
	// While holding does no harm, only one cycle in probeEvery has a probe: it is
	// the one in the middle of each minute, away from the alerts.
	probeEvery = 6
	// minProbed is how many batches a probe must see for waiting to be worth it.
	minProbed = 3
	// probeSlack keeps chance from passing for a slowdown.
	probeSlack = 4
	// probeLateness does the same for batches that are on their way, or wait to be read. They
	// would be a large part of those that are expected just after a probe.
	probeLateness = 75 * time.Millisecond
	// A stall of this node or of the senders looks like a slowdown, but their batches then all come at once.
	// So one slowdown in a cycle is forgiven if it is made up for within catchUpTime.
	catchUpTime = 100 * time.Millisecond
	// A pause of the senders is no slowdown, and a probe that falls in one sees nothing. So after one, a node probes anew.
	// That probe is its own, so it may end once it has had ampleProbed batches in leastProbeTime or more.
	pause          = time.Second
	ampleProbed    = 50
	leastProbeTime = 100 * time.Millisecond
)

// lingerProbe decides whether a dataset's batches may be held back to share blocks.
//
// Producers that send on a timer lose nothing by that, and the cluster saves a
// blob and a record for each batch that joins. But senders that wait for each
// receipt would be slowed by the whole wait. They can be told apart only by
// trying: if batches come clearly slower than in the probe once they are held back,
// holding stops for the rest of the cycle.
type lingerProbe struct {
	cycle time.Time
	// probedFrom is the cycle's start, or when the first batch came after a pause.
	probedFrom    time.Time
	probed, after int
	// probing is set if this cycle has a probe, and otherwise probed is an earlier one's. Either took probeTook.
	probing     bool
	probeTook   time.Duration
	slowed      bool
	firstSlowed time.Time
	forgiven    bool
	last        time.Time // arrival
	// overlapped is when a batch last came before another had been answered. One
	// sender that waits for its receipts never does that.
	overlapped time.Time
}

// arrive counts a batch, and reports whether it may be held back.
func (p *lingerProbe) arrive(now time.Time, overlaps bool) bool {
	if overlaps {
		p.overlapped = now
	}
	if cycle := now.Truncate(probeCycle); !cycle.Equal(p.cycle) {
		p.begin(cycle, now)
	}
	if !overlaps && now.Sub(p.last) > pause {
		p.probedFrom, p.probed, p.after, p.probing, p.probeTook = now, 0, 0, true, probeTime
	}
	p.last = now
	held := now.Sub(p.probedFrom)
	if p.probing && !p.probedFrom.Equal(p.cycle) && p.probed >= ampleProbed && held >= leastProbeTime {
		p.probeTook = min(p.probeTook, held)
	}
	if p.probing {
		held -= p.probeTook
	}
	if held < 0 {
		p.probed++
		return false
	}
	p.after++
	if p.probed < minProbed {
		return false
	}
	// A probe that saw more batches is less a matter of chance.
	expected := float64(p.probed) * float64(held-probeLateness) / float64(p.probeTook)
	switch {
	case expected*max(0.5, 0.9-2/math.Sqrt(float64(p.probed))) > float64(p.after+probeSlack):
		p.slowed, p.firstSlowed = true, cmp.Or(p.firstSlowed, now)
	case p.slowed && !p.forgiven && float64(p.after) >= expected && now.Sub(p.firstSlowed) < catchUpTime:
		p.slowed, p.forgiven = false, true
	}
	return !p.slowed && now.Sub(p.overlapped) < probeCycle
}

func (p *lingerProbe) begin(cycle, now time.Time) {
	next := lingerProbe{cycle: cycle, probedFrom: cycle, overlapped: p.overlapped, last: p.last, probing: true, probeTook: probeTime}
	if cycle.Sub(p.cycle) != probeCycle {
		next.probedFrom = now
	}
	wentWell := cycle.Sub(p.probedFrom) == probeCycle && !p.slowed && p.probed >= minProbed
	// An old probe says nothing about senders that have since grown in number.
	steady := p.after <= 2*p.probed*int(probeCycle/probeTime)
	if wentWell && steady && cycle.Unix()/int64(probeCycle/time.Second)%probeEvery != probeEvery/2 {
		next.probed, next.probing = p.probed, false
	}
	*p = next
}
