package ingest

import (
	"math"
	"time"
)

// Producers that send on a timer lose nothing when their batches wait for the tick. Senders that wait for
// each receipt would be slowed to one batch a tick. They show themselves by their timing: their batches
// come just after their receipts, and then nothing comes until the next tick. So waiting is the rule, and a stream
// that shows this pattern skips the wait for a while. A wrong guess costs time or work, and nothing else.

// A hold is how long a batch waits for others.
type hold uint8

const (
	noHold hold = iota
	// untilShortTick is for a batch that will probably have its block to itself, but can share calls and fsyncs.
	untilShortTick
	untilTick
)

const (
	// A batch that comes within followWithin of a receipt may be that sender's next.
	followWithin = 100 * time.Millisecond
	// One that comes within atOnce probably is.
	atOnce = 10 * time.Millisecond
	// One that comes within followWithin of a tick and awayFor of a receipt may be from a sender that has waited at another node.
	awayFor = 600 * time.Millisecond
	// A tick before which only such batches came is evidence that their senders wait, and any other batch wipes that out.
	// Evidence is in bits: how unlikely it is that so many batches all came so soon, where none counts as sooner than soonest.
	// From enoughEvidence on, the stream is not held for about promptFor.
	soonest        = 25 * time.Millisecond
	enoughEvidence = 16
	promptFor      = 10 * time.Second
	// That ends early if it falls silent, or has spareSenders more than twice as many batches in progress as it had senders.
	spareSenders = 16
	// On a node that is not crowded, a stream that begins after a pause is not held for firstPromptFor.
	pause, firstPromptFor = time.Second, 250 * time.Millisecond
	// A stream has several senders for sharedFor after two of its batches were last in progress at once.
	sharedFor = 10 * time.Second
	// A node is crowded while crowdBatches in a second come on their own schedule, and find others in progress.
	crowdBatches = 10
)

// senders is what a stream's timing says of those who send it.
type senders struct {
	unanswered                           int
	arrived, answered, overlapped, tried time.Time
	// followers counts the batches that have followed a receipt since the last tick, and is negative if another has come.
	// slowest is the longest that any of them took.
	followers int
	slowest   time.Duration
	evidence  float64
	// promptUntil ends the time in which up to promptSenders batches are not held.
	promptUntil   time.Time
	promptSenders int
	// wasHeld is set if the last batch came outside that time.
	wasHeld bool
	trial   trial
	// phase is how much later than the node's its ticks come.
	phase time.Duration
}

// arrive counts a batch, and says how long to hold it. The batch must then be counted by answer.
func (s *senders) arrive(now time.Time, tick time.Duration, node *crowd) hold {
	toTick := tick - sinceTick(now.Add(-s.phase), tick)
	sinceReceipt, overlaps := now.Sub(s.answered), s.unanswered > 0
	took := sinceReceipt
	if sinceReceipt <= awayFor && (!overlaps || s.arrived.After(now.Add(toTick-tick))) { // none of its own left on the last tick
		took = min(took, tick-toTick)
	}
	follows := took <= followWithin
	crowded := node.arrive(now, sinceReceipt > atOnce)
	if s.trial.arrive(now, sinceReceipt) {
		s.promptUntil = endOfPrompt(now)
	}
	s.unanswered, s.arrived = s.unanswered+1, now
	switch {
	case overlaps:
		s.overlapped = now
		if s.unanswered > s.promptSenders {
			s.promptUntil = time.Time{}
		}
	case sinceReceipt > pause && !crowded:
		if s.wasHeld || s.promptUntil.Before(now.Add(firstPromptFor)) { // The silence before a tick may only have been this pause.
			s.promptUntil = now.Add(firstPromptFor)
		}
		s.followers, s.evidence, s.promptSenders = 0, enoughEvidence, fullBatches
	case !follows:
		s.promptUntil = time.Time{}
	}
	s.wasHeld = !now.Before(s.promptUntil)
	switch {
	case !s.wasHeld:
		return noHold
	case !follows:
		s.followers, s.evidence = -1, 0
	case s.followers == 0:
		s.followers, s.slowest = 1, max(took, soonest)
	case s.followers > 0:
		s.followers, s.slowest = s.followers+1, max(took, s.slowest)
	}
	if now.Sub(s.overlapped) < sharedFor {
		return untilTick
	}
	s.followers = 0
	if follows && !crowded || sinceReceipt <= atOnce {
		s.evidence = enoughEvidence // If a second sender joins this one, a single tick will do.
	}
	switch {
	case !crowded || sinceReceipt <= atOnce:
	case sinceReceipt < toTick && now.Sub(s.tried) >= sharedFor:
		// Producers that take even turns look like one sender, until a batch of theirs waits for longer than a turn.
		s.tried = now
		return untilTick
	case sinceReceipt > followWithin:
		return untilShortTick
	}
	return noHold
}

func (s *senders) answer(now time.Time, batches int, node *crowd) {
	s.unanswered, s.answered = s.unanswered-batches, now
	node.unanswered -= batches
}

// tick follows each tick that some of the stream's batches have waited for.
func (s *senders) tick(now time.Time, node *crowd) {
	switch {
	case s.followers < 0:
		s.followers = 0
	case s.followers > 0 && now.Sub(s.arrived) >= followWithin:
		s.evidence += float64(s.followers) * math.Log2(float64(defaultTick)/float64(s.slowest))
		if s.evidence >= enoughEvidence {
			s.promptUntil, s.promptSenders = endOfPrompt(now), 2*s.followers+spareSenders
		}
		s.followers = 0
	}
	if !now.Before(s.promptUntil) && s.trial.tick(now, node) {
		s.promptUntil, s.promptSenders = s.trial.ends, 2*int(s.trial.usual)+spareSenders
	}
}

// endOfPrompt is the same on all nodes, so that senders which go from one to another are held only once.
func endOfPrompt(now time.Time) time.Time { return now.Add(promptFor * 3 / 2).Truncate(promptFor) }

// crowd tells whether a node's streams are many enough to gain by leaving together. No lone sender can make it so.
type crowd struct {
	unanswered int
	// count is of the second from since on.
	count        int
	since, until time.Time
	lastTrial    time.Time
}

// arrive counts a batch, and reports whether the node is crowded.
func (c *crowd) arrive(now time.Time, onOwnSchedule bool) bool {
	if now.Sub(c.since) >= time.Second {
		c.count, c.since = 0, now
	}
	if onOwnSchedule && c.unanswered > 0 {
		c.count++
	}
	if c.count >= crowdBatches {
		c.until = now.Add(2 * time.Second)
	}
	c.unanswered++
	return now.Before(c.until)
}
