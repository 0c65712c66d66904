package logtypes

import "time"

// Date says when one try of a request reached the cluster, by the agreed time. It goes into
// the request's records, so that a try which was held up can't strike after its repeat.
// The zero Date is that of the records of earlier builds, and is never late.
type Date struct {
	// The request arrived whole at some time from Earliest to Latest.
	Earliest Time `json:"earliest"`
	Latest   Time `json:"latest"`
	// Life is how long after Earliest it may take effect.
	Life time.Duration `json:"life"`
}

const (
	// RepeatAfter is how much later than a try's Earliest another call must have arrived to be a
	// possible repeat. Calls that are closer are concurrent, and may take effect in either order.
	RepeatAfter = 2 * time.Second
	// agreedError allows for the error in two nodes' agreed time.
	agreedError = 4 * time.Second
)

// IsLate reports whether a record with that stamp comes after the request's life.
func (d Date) IsLate(stamp Time) bool { return d.Earliest != 0 && stamp > d.Earliest.Add(d.Life) }

// Lapsed returns a date that is late at any stamp. Its try can get an earlier try's verdict, and do nothing else.
func (d Date) Lapsed() Date {
	d.Earliest = 1
	return d
}

// WindowStart returns when the window of a key starts, if this try is the first to be saved.
//
// The try arrived within one Life of Earliest, so every other that is within the window is dated
// at most that and the window later, and is late one more Life on. So the stamp that forgets the
// key also voids all of its tries, however far that stamp trails the time.
func (d Date) WindowStart(stamp Time) Time {
	if d.Earliest == 0 {
		return stamp
	}
	return max(stamp, d.Earliest.Add(2*d.Life+agreedError))
}

// IsOvertaken reports whether a call that arrived at other may be this one's repeat, or have followed that.
func (d Date) IsOvertaken(other Time) bool {
	return d.Earliest != 0 && other > d.Earliest.Add(RepeatAfter)
}

// Precedes reports whether other comes after this request's life. An arrival that does so, and was
// recorded while the request was alive, was dated by clocks that were wrong. It must not keep all calls
// out until that time comes. Only the sender can tell that its request was alive, since stamps may trail.
func (d Date) Precedes(other Time) bool { return other > d.Latest.Add(d.Life+agreedError) }

// Outset is what the node of a try without a key knew when it first heard from the log. It tells
// which of the try's twins, the calls that ask the same of the same thing, may be its repeat.
// The zero Outset takes no twin for that.
type Outset struct {
	// Reached is a position at or above that of every call that was answered before the try arrived.
	Reached Position `json:"reached"`
	// Earliest is that of the try's Date, before any wait moved it.
	Earliest Time `json:"earliest"`
	// HeldUp says that the try was no longer new by then, so a repeat may lie below Reached.
	HeldUp bool `json:"held_up,omitempty"`
}

// Yields reports whether a try must not change anything, since a twin may be its repeat. Once that
// has been answered, whatever is left to change is the work of a later call. The last twin has the
// given position and arrival, and the last call of any content on the same thing arrived, or ended a wait, at other.
func (o Outset) Yields(position Position, arrived, other Time) bool {
	switch {
	case o.Earliest == 0:
		return false
	case position > o.Reached: // it was answered after this try had arrived, whatever the clocks say
		return true
	case arrived <= o.Earliest:
		return false
	}
	// The twin may have come just before this try, from a caller that sets something, changes it and
	// sets it back. That is let through, but it gets no allowance for a wait.
	return o.HeldUp || other > o.Earliest.Add(RepeatAfter)
}

// Aspects is a set of the parts of one thing that calls can set apart from each other, such as a dataset's settings.
type Aspects uint64

const (
	// Existence is set by every call. The other bits are the caller's to assign.
	Existence Aspects = 1
	// AllAspects are changed by a call that creates, replaces or removes the thing.
	AllAspects = ^Aspects(0)
)

// Named leaves out the existence that a call sets only by the way.
func (a Aspects) Named() Aspects {
	if a == AllAspects {
		return a
	}
	return a &^ Existence
}

// Keyless sums up the last calls without a key on one thing.
//
// Each may have been a repeat, whose first try a node holds for too short a time to notice. That
// try would look like a new call, and undo a change that came in between. So such a change waits
// until RepeatAfter has passed since they arrived. It then overtakes all their earlier tries.
type Keyless struct {
	// Arrived is the latest arrival among them, before any wait.
	Arrived Time    `json:"arrived"`
	Sets    Aspects `json:"sets"`
}

// With adds a call without a key. A wait has moved both ends of its date, but not its outset.
func (k Keyless) With(d Date, o Outset, sets Aspects) Keyless {
	arrived := d.Latest - (d.Earliest - o.Earliest)
	if arrived >= k.Arrived.Add(RepeatAfter) || d.Precedes(k.Arrived) {
		return Keyless{arrived, sets}
	}
	return Keyless{max(arrived, k.Arrived), k.Sets | sets}
}

// Wait returns how long after its arrival a call must wait before it changes some aspects. k must have been read
// after that arrival. Calls that are recorded later are concurrent with this one, and so can't keep it waiting.
// The last call of any kind on the thing arrived at other. A try that this has overtaken must not gain by a wait.
func (k Keyless) Wait(d Date, changes Aspects, other Time) time.Duration {
	if k.Sets&changes == 0 || d.Precedes(k.Arrived) || d.IsOvertaken(other) && !d.Precedes(other) {
		return 0
	}
	return min(max(time.Duration(k.Arrived.Add(RepeatAfter)-d.Latest), 0), RepeatAfter)
}

// LastChange is the last call that changed a thing, as opposed to finding it as it wanted.
type LastChange struct {
	// At is the latest time at which such a call arrived, or ended its wait for Keyless.
	At       Time     `json:"at"`
	Position Position `json:"position"`
	Sets     Aspects  `json:"sets"`
	// Passed, unless zero, are calls without a key that were recorded while a change was under way, so that it did not
	// wait for them. Their first tries may still undo it, which is in order, since it was concurrent with them. But a later
	// call that finds its job done by that change must not be undone. So it waits for them, and then counts as a change.
	Passed Keyless `json:"passed,omitzero"`
}

// Then returns the last change once a call of that date has made one. k is what was recorded before that call.
func (c LastChange) Then(d Date, at Position, sets Aspects, k Keyless) LastChange {
	next := LastChange{At: max(c.At, d.Latest), Position: at, Sets: sets}
	k.Sets &= sets.Named()
	for _, passed := range []Keyless{c.Passed, k} {
		if passed.Sets != 0 && passed.Arrived.Add(RepeatAfter) > next.At && !d.Precedes(passed.Arrived) {
			next.Passed = Keyless{max(next.Passed.Arrived, passed.Arrived), next.Passed.Sets | passed.Sets}
		}
	}
	return next
}

// IsUnsafeFor reports whether a call that finds its job done must wait for Passed, and count as a change.
func (c LastChange) IsUnsafeFor(sets Aspects) bool { return c.Passed.Sets&sets.Named() != 0 }

// Other returns the time to give to Outset.Yields, if the last call of any kind arrived at last. The end of a wait
// counts only there, so that it overtakes no try that has no twin. And a try that has waited itself
// heeds only changes, since calls that changed nothing are bound to have come meanwhile.
func (c LastChange) Other(last Time, waited time.Duration) Time {
	if waited > 0 {
		return c.At
	}
	return max(last, c.At)
}

// Covers reports whether a try that must yield may succeed without effect. Calls that have waited wake together,
// and would otherwise refuse each other. The change was made while the try was under way, and has set
// all that it sets. So nobody can tell that the try did not take effect just before.
func (c LastChange) Covers(o Outset, sets Aspects) bool {
	return sets != 0 && o.Earliest != 0 && c.Position > o.Reached && sets&^c.Sets == 0
}
