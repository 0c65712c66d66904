package core

import (
	"errors"
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// The log gives two times, and docs/internals/time.md says what each may decide.
//
// A stamp is never ahead of most clocks, and never falls. It may trail by any amount without harm. Most clocks that stay
// wrong do take it ahead, so events and keys also go by clock.Witness. The agreed time is right to within a couple of seconds,
// or else unknown.
//
// Clocks that are ahead of the last stamp are wrong, or the cluster was off. A node that has kept the time since they
// were last right can rule out the second. Neither time then follows them, unless an operator says that they were put right.
//
// Both rest only on fresh readings of the voters' clocks. An old reading may be of a clock
// that has been put right since, and would make a majority with the next one that goes wrong.

const (
	// freshFor is how long a reading counts, from the sending of the frame that it answers.
	// Its arrival proves nothing, since frames wait in the sockets of a paused node.
	freshFor = 2 * time.Second
	// clocksAgreeWithin is how far apart two clocks may be and still both be right.
	clocksAgreeWithin = 2 * time.Second
	// maxStep is the largest leap of the clocks that stamps follow at once. A larger one
	// must first have stood for as long as it is large, or for longestDoubt.
	maxStep      = 5 * time.Second
	longestDoubt = 10 * time.Minute
	// maxKeptLeap is the largest that is followed at all by a node that has kept the time.
	maxKeptLeap = time.Minute
	// clocksSettleIn is how long machines that have just booted are given to set their clocks.
	clocksSettleIn = 2 * time.Minute
	// maxJump is how far this node's wall and steady clocks may move apart between two looks.
	maxJump = time.Second
)

// reading is what a peer's clock showed at some moment between asked and heard, by this node's steady clock.
type reading struct {
	clock        logtypes.Time
	asked, heard time.Duration
}

// clocks is what a node knows of the time.
type clocks struct {
	// wall and steady are the node's own, at the last look.
	wall   logtypes.Time
	steady time.Duration
	// jumpedAt is when they last moved apart. The node may have been frozen, so earlier readings are void.
	jumpedAt time.Duration
	// believed is a time that has been reached: the highest stamp, or majority's reading that
	// was no leap, carried on by the steady clock. It is zero if there has been none.
	believed logtypes.Time
	// kept means that believed does not trail: the clocks have agreed with it, and some steady clock has run ever since.
	kept bool
	// settled is how long they have agreed with it.
	settled time.Duration
	// leap is how far a majority's clocks are past believed, if that is doubted, and stood is for how long.
	leap, stood time.Duration
	// witness is the slot of a log whose voters are watched for leaps.
	witness int
}

// readClocks must come before any use of n.clocks.
func (n *Node) readClocks() {
	c := &n.clocks
	wall, steady := n.cfg.Clock(), time.Duration(n.now)*TickInterval
	if n.cfg.Steady != nil {
		steady = n.cfg.Steady()
	}
	steady++ // zero stands for none in a frame
	if (time.Duration(wall-c.wall)-(steady-c.steady)).Abs() > maxJump && c.steady != 0 {
		c.jumpedAt = steady
	}
	if c.believed != 0 {
		c.believed = c.believed.Add(steady - c.steady)
	}
	c.wall, c.steady = wall, steady
	n.self.reading = reading{wall, steady, steady}
}

func (c *clocks) isFresh(r reading) bool {
	return r.asked != 0 && r.asked >= c.jumpedAt && c.steady-r.asked <= freshFor
}

// shown returns what a fresh reading showed, or zero.
func (c *clocks) shown(r reading) logtypes.Time {
	if !c.isFresh(r) {
		return 0
	}
	return r.clock
}

// earliest and latest bound what the clock of a fresh reading shows now. They are zero for any other.
func (c *clocks) earliest(p *peer) logtypes.Time { return c.carried(p.reading, p.reading.heard) }
func (c *clocks) latest(p *peer) logtypes.Time   { return c.carried(p.reading, p.reading.asked) }

func (c *clocks) carried(r reading, from time.Duration) logtypes.Time {
	if !c.isFresh(r) {
		return 0
	}
	return r.clock.Add(c.steady - from)
}

func (c *clocks) believe(t logtypes.Time) { c.believed = max(c.believed, t) }

func (c *clocks) isLeap(t logtypes.Time) bool { return c.believed != 0 && t > c.believed.Add(maxStep) }

// refutes reports whether that much time is known not to have passed.
func (c *clocks) refutes(t logtypes.Time) bool { return c.kept && t > c.believed.Add(maxKeptLeap) }

// reachedBy returns a time that a majority's clocks have reached, or zero.
func (n *Node) reachedBy(m membership) logtypes.Time {
	return agreedByQuorum(m, func(p *peer) logtypes.Time { return n.clocks.shown(p.reading) })
}

// stampFor returns a time that is not ahead, even if most of the voters' clocks have just leapt.
func (n *Node) stampFor(m membership) logtypes.Time {
	n.readClocks()
	reached := n.reachedBy(m)
	if n.clocks.isLeap(reached) {
		return n.clocks.believed
	}
	return reached
}

// tickClocks follows the majority's clocks, and decides when a leap of theirs is to be believed. A
// leap is either a wrong time on most nodes, or the time for which all of them were switched off.
func (n *Node) tickClocks() {
	c := &n.clocks
	n.readClocks()
	reached := n.witnessedTime()
	if reached == 0 {
		return
	}
	if !c.isLeap(reached) {
		if reached.Add(maxStep) >= c.believed {
			c.settled += TickInterval
		}
		if c.settled >= clocksSettleIn || c.believed == 0 {
			n.NoteKept(reached)
		}
		c.leap, c.stood = 0, 0
		c.believe(reached)
		return
	}
	leap := time.Duration(reached - c.believed)
	if (leap - c.leap).Abs() > maxStep {
		c.leap, c.stood = leap, 0
		n.cfg.Logger.Warn(c.describeLeap())
	}
	c.stood += TickInterval
	if c.stood >= min(leap, longestDoubt) && !c.refutes(reached) {
		c.leap, c.stood = 0, 0
		c.believe(reached)
	}
}

// witnessedTime is reachedBy for some log here that has a majority in reach, or zero.
func (n *Node) witnessedTime() logtypes.Time {
	const triesPerTick = 64
	for range min(triesPerTick, len(n.replicas)) {
		if r := n.replicas[n.clocks.witness]; r != nil && r.latest.voters.has(n.self) {
			if reached := n.reachedBy(r.latest); reached != 0 && n.clocks.mayGoBy(reached, r.latest) {
				return reached
			}
		}
		n.clocks.witness = (n.clocks.witness + 1) % len(n.replicas)
	}
	return 0
}

// mayGoBy keeps a new cluster from taking its first time from one slow clock, while a voter is not
// yet heard. The right time would then be doubted as a leap, and stamps would trail for longestDoubt.
func (c *clocks) mayGoBy(reached logtypes.Time, m membership) bool {
	fresh := func(p *peer) bool { return c.isFresh(p.reading) }
	near := func(p *peer) bool { return fresh(p) && time.Duration(p.reading.clock-reached).Abs() <= maxStep }
	return c.believed != 0 || m.voters.count(fresh) == len(m.voters) || m.isQuorum(near)
}

// agreedTime returns what a majority of the voters' clocks show, or else why that is unknown.
func (s *sequencer) agreedTime() (now logtypes.Time, whyNot string) {
	s.node.readClocks()
	c, m := &s.node.clocks, s.latest
	// This node's own reading is the most exact, as long as it fits the others'.
	now = min(max(c.wall, agreedByQuorum(m, c.earliest)), agreedByQuorum(m, c.latest))
	agrees := func(p *peer) bool {
		return c.isFresh(p.reading) && c.earliest(p) <= now.Add(clocksAgreeWithin) && c.latest(p) >= now.Add(-clocksAgreeWithin)
	}
	switch {
	case !m.isQuorum(agrees):
		return 0, "no majority of the log nodes is in reach with clocks that agree"
	case c.refutes(now):
		return 0, describeRefuted(time.Duration(now - c.believed))
	case now.Add(clocksAgreeWithin) < s.commitTime:
		return 0, "the log nodes' clocks are behind the log's last stamp, " + s.commitTime.Std().Format(time.RFC3339)
	}
	return now, ""
}

// ClockWarning says if most clocks are far ahead of the stamps.
func (n *Node) ClockWarning() string {
	if n.clocks.leap < maxKeptLeap {
		return ""
	}
	return n.clocks.describeLeap()
}

func (c *clocks) describeLeap() string {
	if c.refutes(c.believed.Add(c.leap)) {
		return describeRefuted(c.leap)
	}
	return fmt.Sprintf("most log nodes' clocks are %v ahead of the last stamp. That is normal after the cluster was switched off. "+
		"If they are wrong, set them or stop the nodes within %v, or writes will be refused once they are set right",
		c.leap.Round(time.Second), (min(c.leap, longestDoubt) - c.stood).Round(time.Second))
}

func describeRefuted(leap time.Duration) string {
	return fmt.Sprintf("most log nodes' clocks have leapt ahead by %v, so the time is unknown: "+
		"set them, or if they are right now, run 'shardlog recover --confirm-time'", leap.Round(time.Second))
}

// confirmClocks takes an operator's word that most clocks are right, if they show about the planner's time.
func (n *Node) confirmClocks(planned logtypes.Time) error {
	n.readClocks()
	reached := n.witnessedTime()
	if !n.clocks.isLeap(reached) {
		return nil
	}
	if reached > planned.Add(maxClockLead) {
		return errors.New("most log nodes' clocks are ahead of the ingest node's: set the clocks first")
	}
	n.NoteKept(reached)
	return nil
}

// Kept is Reached, but zero if that may trail.
func (n *Node) Kept() logtypes.Time {
	if !n.clocks.kept {
		return 0
	}
	return n.Reached()
}

// NoteKept takes what Kept returned, in this run or an earlier one, plus the time that has passed since.
func (n *Node) NoteKept(t logtypes.Time) {
	n.NoteReached(t)
	n.clocks.kept = n.clocks.kept || t != 0 && !n.cfg.OneMachine
}

// Reached returns a time that has been reached, or zero.
func (n *Node) Reached() logtypes.Time {
	n.readClocks()
	return n.clocks.believed
}

// NoteReached takes what Reached returned, in this run or an earlier one, plus no more than the time that has passed since.
func (n *Node) NoteReached(t logtypes.Time) {
	n.readClocks()
	n.clocks.believe(t)
}
