package ingest

import "time"

const (
	// No batch is held back during the first probeTime of each paceCycle. Cycles
	// follow the wall clock, so that all nodes probe together.
	paceCycle = 10 * time.Second
	probeTime = 500 * time.Millisecond
	// minProbed is how many batches a probe must see for waiting to be worth it.
	minProbed = 3
	// paceSlack keeps chance from passing for a slowdown.
	paceSlack = 8
)

// pace decides whether a dataset's batches may be held back to share blocks.
//
// Producers that send on a timer lose nothing by that, and the cluster saves a
// blob and a record for each batch that joins. But senders that wait for each
// receipt would be slowed by the whole wait. They can be told apart only by
// trying: if batches come at half the rate of the probe once they are held back,
// holding stops for the rest of the cycle.
type pace struct {
	cycle         time.Time
	probed, after int
	slowed        bool
	// overlapped is when a batch last came before another had been answered. One
	// sender that waits for its receipts never does that.
	overlapped time.Time
}

// arrive counts a batch, and reports whether it may be held back.
func (p *pace) arrive(now time.Time, overlaps bool) bool {
	if overlaps {
		p.overlapped = now
	}
	if cycle := now.Truncate(paceCycle); !cycle.Equal(p.cycle) {
		*p = pace{cycle: cycle, overlapped: p.overlapped}
	}
	held := now.Sub(p.cycle) - probeTime
	if held < 0 {
		p.probed++
		return false
	}
	p.after++
	if expected := p.probed * int(held) / int(probeTime); expected > 2*p.after+paceSlack {
		p.slowed = true
	}
	return !p.slowed && p.probed >= minProbed && now.Sub(p.overlapped) < paceCycle
}
