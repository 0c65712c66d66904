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
// given position and arrival, and the last call of any content on the same thing arrived at other.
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
