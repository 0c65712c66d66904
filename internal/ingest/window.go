package ingest

import "time"

// A node bounds its batches in progress, and not their rate. A bound on the rate that falls whenever work is late falls to
// nothing if the lateness has another cause, such as the refusals themselves. A window keeps the node at work whatever the
// cause, and the longer its batches wait, the more of them share a block. See journal/fleet-collapse.md.
//
// The window is as wide as memory allows. Only while the node is short of processors is it narrowed,
// to what the node answers in longestQueue. Slow storage does not start this, since refusing would not speed that up.

const (
	longestQueue = 2 * time.Second
	// leastWindow senders that wait for their receipts may queue, which harms nobody.
	leastWindow = 256
	// With under leastPerTenant batches for each, blocks would shrink, and the rate that the window follows would fall with them.
	leastPerTenant = 32
	// A tick is late if most of its blocks are built over lateBuild after they were due, while leastWindow batches are in progress.
	lateBuild = 200 * time.Millisecond
	// The shortage begins after behindTicks late ticks, and ends after as many that were not.
	// A tick that is several times too late counts that often, up to mostPerTick, so that one stall is not enough.
	behindTicks, mostPerTick = 8, 3
	// The window narrows by at most this factor in a tick, which gives a node that has just started time to show its rate.
	narrowing = 0.9
	// rateTicks is about how many ticks the rate is a mean of.
	rateTicks = 8
)

// window is guarded by overload.mu.
type window struct {
	// width is between leastWindow and widest, unless that is less.
	width, widest int
	// rate is how many batches a second have been answered lately.
	rate float64

	// ends is when the present tick does. The next four are that tick's, and lag sums how long after they were due its blocks were built.
	ends                   time.Time
	answered, onTime, late int
	lag                    time.Duration
	behind                 int
	isShort                bool
}

// noteBuilt is for a block that has had to wait for nothing but processors.
func (w *window) noteBuilt(sinceDue time.Duration, inProgress int) {
	w.lag += sinceDue
	if sinceDue > lateBuild && inProgress >= min(leastWindow, w.width/2) {
		w.late++
	} else {
		w.onTime++
	}
}

// advance ends the present tick if it is over.
func (w *window) advance(now time.Time, inProgress, tenants int) {
	if now.Before(w.ends) {
		return
	}
	ticks := int(1 + min(now.Sub(w.ends)/defaultTick, rateTicks-1)) // A starved node may notice several at once.
	w.rate += (float64(w.answered)/defaultTick.Seconds() - float64(ticks)*w.rate) / rateTicks
	switch blocks := w.late + w.onTime; {
	case w.late > w.onTime:
		w.behind = min(w.behind+min(max(int(w.lag/time.Duration(blocks)/lateBuild), 1), mostPerTick), behindTicks)
	case blocks > 0 || inProgress == 0: // A tick that has built nothing says little.
		w.behind = max(w.behind-ticks, 0)
	}
	w.isShort = w.behind == behindTicks || w.isShort && w.behind > 0
	if w.isShort {
		narrowest := narrowing * float64(min(w.width, 2*inProgress))
		w.width = min(max(int(w.rate*longestQueue.Seconds()), int(narrowest), leastWindow, leastPerTenant*tenants), w.widest)
	} else {
		w.width = min(2*w.width, w.widest)
	}
	w.ends, w.answered, w.onTime, w.late, w.lag = now.Add(defaultTick-sinceTick(now, defaultTick)), 0, 0, 0, 0
}
