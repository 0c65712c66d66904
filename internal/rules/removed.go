package rules

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// A target that is removed stays until all that it was told of has ended. It gets those ends, and nothing else that is new.

// AwaitedEnd is the end of something that held when a target was removed.
type AwaitedEnd struct {
	// Subject is a hash of the alert's labels, so that it is no copy of them. For the rule's being unknown it is zero.
	Subject uint64
	// Seq is zero until the end has been recorded.
	Seq uint64
}

func (c Change) subject() uint64 {
	if c.State != Firing && c.State != Resolved {
		return 0
	}
	return xxh3.HashString(c.Labels)
}

// unended lists what the rule's targets are told of, and has not ended.
func (r *Rule) unended() (awaited []AwaitedEnd) {
	if r.Error != "" && !r.UnknownSilenced {
		awaited = append(awaited, AwaitedEnd{})
	}
	for _, a := range r.Alerts {
		if a.Firing && !a.Silenced {
			awaited = append(awaited, AwaitedEnd{Subject: Change{State: Firing, Labels: a.Labels}.subject()})
		}
	}
	slices.SortFunc(awaited, func(a, b AwaitedEnd) int { return cmp.Compare(a.Subject, b.Subject) })
	return awaited
}

// awaited returns nil unless the change is about something that held when the target was removed.
func (t Target) awaited(c Change) *AwaitedEnd {
	i, found := slices.BinarySearchFunc(t.Awaited, c.subject(), func(a AwaitedEnd, subject uint64) int { return cmp.Compare(a.Subject, subject) })
	if !found {
		return nil
	}
	return &t.Awaited[i]
}

// Gets reports whether a change that it has not taken yet is for the target.
func (t Target) Gets(seq uint64, c Change) bool {
	if c.Silenced || c.Erased() { // it may have been erased while the target was off the list
		return false
	}
	if c.State.IsEnd() && !t.MayKnow(c.For) || !c.State.IsEnd() && c.For > Everyone && t.Added < c.For {
		return false
	}
	if !t.Removed || seq <= t.Until {
		return true
	}
	a := t.awaited(c)
	return a != nil && a.Seq == seq
}

// Owes reports whether some target has yet to get a change.
func (r *Rule) Owes(seq uint64, c Change) bool {
	return slices.ContainsFunc(r.Targets, func(t Target) bool { return seq > t.Delivered && t.Gets(seq, c) })
}

func (t Target) onlyAwaitsEnds() bool { return len(t.Awaited) > 0 && t.Delivered >= t.Until }

// BeforeBacklog is TakenByAll without the targets that only await ends. Those ends are kept singly.
func (r *Rule) BeforeBacklog() uint64 {
	return r.takenByAllBut(func(t Target) bool { return t.OnlyOwedRepeats() || t.onlyAwaitsEnds() })
}

// awaitedEnds returns, in order, the numbers of the ends that removed targets have yet to take.
func (r *Rule) awaitedEnds() (numbers []uint64) {
	for _, t := range r.Targets {
		for _, a := range t.Awaited {
			if a.Seq > t.Delivered {
				numbers = append(numbers, a.Seq)
			}
		}
	}
	slices.Sort(numbers)
	return numbers
}

// Undelivered counts the changes that a target has yet to take.
func (r *Rule) Undelivered(t Target) uint64 {
	if !t.Removed {
		return r.Seq - t.Delivered
	}
	count := t.Until - min(t.Until, t.Delivered)
	for _, a := range t.Awaited {
		if a.Seq > t.Delivered {
			count++
		}
	}
	return count
}

// hasTakenAll reports whether a target will never be owed another change.
func (t Target) hasTakenAll() bool {
	return t.Removed && t.Delivered >= t.Until && !slices.ContainsFunc(t.Awaited, func(a AwaitedEnd) bool { return a.Seq == 0 || a.Seq > t.Delivered })
}

// noteEnds numbers those of a set's changes that the target awaits.
func (t Target) noteEnds(set *ChangeSet) {
	for i := 0; i < len(set.Changes) && len(t.Awaited) > 0; i++ {
		if a := t.awaited(set.Changes[i]); a != nil && a.Seq == 0 && set.Changes[i].State.IsEnd() {
			a.Seq = set.First + uint64(i)
		}
	}
}

// passOver moves a target that only awaits ends past the other changes, up to the latest, so that none is kept for it.
func (t *Target) passOver(latest uint64) {
	if !t.onlyAwaitsEnds() || t.hasTakenAll() {
		return
	}
	for _, a := range t.Awaited {
		if a.Seq > t.Delivered {
			latest = min(latest, a.Seq-1)
		}
	}
	t.Delivered = latest
}
