package rules

import (
	"cmp"
	"fmt"
	"slices"
)

// CheckInvariants returns the first that does not hold. Each is stated beside its field.
func (m *Machine) CheckInvariants() error {
	for id, t := range m.tenants {
		var sums tenantState
		for _, r := range t.rules {
			if err := cmp.Or(r.check(), r.checkLists()); err != nil {
				return err
			}
			sums.add(r)
		}
		if sums.ruleBytes != t.ruleBytes || sums.usage != t.usage {
			return fmt.Errorf("tenant %d: its totals are not those of its rules", id)
		}
	}
	return nil
}

func (r *Rule) broken(what string) error { return fmt.Errorf("rule %v: %s", r.ID, what) }

// check has the invariants that are cheap. Every reader of a rule runs it, so that a broken one makes no
// call to a target. Replicas do not: they would all stop at the same record, and at every restart.
func (r *Rule) check() error {
	switch {
	case r.Defined > r.Version || r.Version > r.Touched:
		return r.broken("its positions are out of order")
	case r.HistoryAfter > r.Seq:
		return r.broken("its history begins after its last change")
	case r.Deleted() && (len(r.Alerts) > 0 || len(r.Targets) == 0):
		return r.broken("it is deleted, and has alerts or no targets")
	case len(r.Targets) > maxTargets:
		return r.broken("it has too many targets")
	}
	for _, t := range r.Targets {
		if t.FirstEnd > t.Delivered || t.Delivered > r.Seq || t.FirstEnd != 0 && t.RepeatUntil == 0 || r.Deleted() && !t.Removed {
			return r.broken("a target is owed what it can't be")
		}
	}
	return nil
}

func (r *ruleState) checkLists() error {
	var changeBytes, endBytes uint64
	next := r.Seq + 1
	for _, set := range slices.Backward(r.changes) {
		if set.Last() >= next || set.Last()+1 < next && next-1 > r.beforeHistory() {
			return r.broken("its changes have a gap")
		}
		next, changeBytes = set.First, changeBytes+set.size()
	}
	for i, e := range r.ends {
		if !r.owesEnds() || e.Seq > r.Seq || i > 0 && r.ends[i-1].Seq >= e.Seq {
			return r.broken("an end is out of order, or is owed to nobody")
		}
		endBytes += e.size()
	}
	if changeBytes != r.changeBytes || endBytes != r.endBytes {
		return r.broken("its sizes are not those of its lists")
	}
	return nil
}
