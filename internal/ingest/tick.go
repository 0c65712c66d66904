package ingest

import (
	"slices"
	"sync/atomic"
	"time"
)

// Waking a blob or log node and its disk costs far more than a small block does. So the groups that wait all
// leave at once, in one call to each blob node and then one frame to each log node. Ticks follow the wall
// clock, so that all ingest nodes share those wake-ups and fsyncs too. See journal/one-tick.md.

const (
	// defaultTick leaves half of the 500 ms that an acknowledgement may take for the work.
	defaultTick = 250 * time.Millisecond
	// There are shortTicks to a tick. A sender that waits for its receipts and goes round many datasets
	// can't be told from thin streams on timers, so a short tick is no longer than the blob client's own wait.
	shortTicks = 25
	// Ticks come tickOffset after the wall clock's, when the requests that the port reads at that moment have joined their groups.
	tickOffset = 5 * time.Millisecond
	// A block waits up to convoyPatience for the others of its tick to be built.
	convoyPatience = 40 * time.Millisecond
	// While its partition is still saving earlier ones, a group stays for up to maxTicks, and grows. So load makes blocks fewer, never more.
	maxTicks = 4
	// If most of a tick's groups, and manySaves, are under thinBytes and behind an earlier block, all of them stay. Half of such a group's cost is that of
	// its block and of the calls that carry it, so a cluster that falls behind then catches up by itself, where it would otherwise have to refuse.
	// Larger groups cost by the event. To hold those would save little, and give the next tick twice the work.
	manySaves, thinBytes = 8, 64 << 10
	// Each small block adds smallPatience to convoyPatience, up to a tick, since a call costs far more than such a block.
	smallPatience = 3 * time.Millisecond
	// Among phasedNodes or more, storage nodes are awake anyway, and one tick for all would only be a rush on every
	// processor and link. So a stream whose groups are not thin has its ticks in one of so many phases, by its tenant.
	phasedNodes, phases = 16, 5
)

// convoy is blocks that are sent together, once the last of them is ready.
type convoy struct {
	unready  atomic.Int32
	patience time.Duration
}

// depart closes the groups, so that their blocks are built.
func (c *convoy) depart(groups []*group, due time.Time) {
	c.unready.Store(int32(len(groups)))
	for _, g := range groups {
		g.convoy = c
		g.close(due)
	}
}

// leaveBy is called once for each of its blocks, and says how long that may wait for the others.
func (c *convoy) leaveBy(now time.Time) time.Time {
	if c.unready.Add(-1) > 0 {
		return now.Add(c.patience)
	}
	return now
}

// departure is the groups that wait for one tick.
type departure struct {
	at     time.Time
	groups []*group
	// skipped counts the ticks just before it at which all groups stayed.
	skipped int
}

func sinceTick(now time.Time, period time.Duration) time.Duration {
	return (time.Duration(now.UnixNano()) - tickOffset) % period
}

// phaseAfter returns the phase for the stream of a group that has waited for its tick. It is the same on all nodes.
func (j *batcher) phaseAfter(g *group) time.Duration {
	if g.bytes < thinBytes || j.nodes.Load() < phasedNodes {
		return 0
	}
	const scatter = 0x9e3779b97f4a7c15
	return j.tick / phases * time.Duration(uint64(g.stream.tenant)*scatter>>32%phases)
}

// board has a group closed by the first tick of a kind after now. The batcher has no timer while no group waits.
func (j *batcher) board(g *group, until hold, now time.Time) *departure {
	period := j.tick
	if until == untilShortTick {
		period /= shortTicks
	}
	wait := period - sinceTick(now.Add(-g.stream.phase), period)
	for _, d := range j.departures {
		if d.at.Sub(now.Add(wait)).Abs() < j.tick/shortTicks/2 {
			d.groups = append(d.groups, g)
			return d
		}
	}
	d := &departure{at: now.Add(wait), groups: []*group{g}}
	j.departures = append(j.departures, d)
	time.AfterFunc(time.Until(d.at), func() { j.depart(d) })
	return d
}

func (j *batcher) depart(d *departure) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.departures = slices.DeleteFunc(j.departures, func(other *departure) bool { return other == d })
	now := time.Now()
	var leaving []*group
	skips := d.skipped < maxTicks-1 && countBehind(d.groups) >= max(manySaves, len(d.groups)/2+1)
	if skips {
		j.skippedTicks.Add(1)
	}
	for _, g := range d.groups {
		if g.hold == untilTick {
			g.stream.tick(now, &j.crowd)
			g.stream.phase = j.phaseAfter(g)
		}
		if g.partition.open != g { // It has left, and its leader reads it without the lock.
			continue
		}
		g.ticks++
		if g.hold != noHold && (skips || g.partition.saving >= busySaves && g.ticks < maxTicks) {
			if next := j.board(g, untilTick, later(now, d.at.Add(j.tick/shortTicks/2))); skips {
				next.skipped = d.skipped + 1
			}
		} else {
			leaving = append(leaving, g)
		}
	}
	(&convoy{patience: patienceOf(leaving)}).depart(leaving, d.at)
}

func patienceOf(groups []*group) time.Duration {
	bytes := 0
	for _, g := range groups {
		bytes += g.bytes
	}
	if bytes >= fullBytes {
		return convoyPatience
	}
	return min(convoyPatience+time.Duration(len(groups))*smallPatience, defaultTick)
}

// countBehind counts the thin groups whose partitions are still saving what an earlier tick has sent.
func countBehind(groups []*group) (count int) {
	for _, g := range groups {
		if g.partition.open == g && g.partition.saving > 0 && g.bytes < thinBytes {
			count++
		}
	}
	return count
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
