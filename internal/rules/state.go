package rules

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// tenantState is what a directory shard keeps for one tenant.
type tenantState struct {
	rules      map[string]*ruleState
	dashboards map[string]Dashboard
	// touched is the highest Touched among the rules.
	touched logtypes.Position
	// removed is the last record that took a rule, a silence or a dashboard away. It
	// stands in for the Defined of every name that is absent.
	removed logtypes.Position
	// removedSeq is the highest Seq of a removed rule. New rules count on from it.
	removedSeq uint64

	silences Silences
	// silencesTouched is the last record that changed them.
	silencesTouched logtypes.Position
	// trail is the audit trail, and trailDropped counts the entries that have left it.
	trail        []AuditEntry
	trailDropped uint64

	// These are sums over the rules, and are not stored.
	ruleBytes uint64
	usage     Usage
}

// Usage is what a tenant's rules add up to, without the deleted ones.
type Usage struct{ Rules, Load uint64 }

func (t *tenantState) add(r *ruleState) {
	t.ruleBytes += r.size()
	if !r.Deleted() {
		t.usage.Rules++
		t.usage.Load += r.Load
	}
}

func (t *tenantState) subtract(r *ruleState) {
	t.ruleBytes -= r.size()
	if !r.Deleted() {
		t.usage.Rules--
		t.usage.Load -= r.Load
	}
}

// ruleState is a rule with its history and its undelivered changes.
type ruleState struct {
	Rule
	// changes ends at Seq. It has gaps only before the history, after ends that were kept for removed targets.
	changes []ChangeSet
	// ends is ordered by Seq, and has at most one for each alert. It is empty unless some target has a FirstEnd.
	ends []End

	// These are the sums of the sets' and the ends' sizes. They are not stored.
	changeBytes, endBytes uint64
}

// Sizes are estimates of memory. Verdicts depend on them, so they must never change.
const (
	itemBytes     = 64
	positionBytes = 16
	awaitedBytes  = 16
)

func (a Alert) size() uint64 {
	return uint64(itemBytes + len(a.Labels) + len(a.Values) + len(a.Latest))
}

func (s *ChangeSet) size() uint64 {
	size := 2*itemBytes + len(s.Positions)*positionBytes + len(s.Annotations) + len(s.Error)
	for _, c := range s.Changes {
		size += itemBytes + len(c.Labels) + len(c.Values)
	}
	return uint64(size)
}

func (r *ruleState) size() uint64 {
	size := uint64(4*itemBytes+len(r.Definition)+len(r.Positions)*positionBytes) + r.changeBytes + r.endBytes
	for _, a := range r.Alerts {
		size += a.size()
	}
	for _, t := range r.Targets {
		size += uint64(itemBytes + len(t.URL) + len(t.RoutingKey) + len(t.Awaited)*awaitedBytes + len(t.Resolves)*len(DedupKey{}))
	}
	return size
}

// addStarts dates the starts of the ends among some changes, which the rule's state must not reflect yet.
func (r *ruleState) addStarts(changes []Change) {
	for i, change := range changes {
		switch {
		case change.State == Resolved:
			j, _ := FindAlert(r.Alerts, change.Labels)
			changes[i].Start = r.Alerts[j].Started()
		case change.State.IsEnd():
			changes[i].Start, changes[i].Outage = r.outage().start, r.outage().name
		}
	}
}

func (r *ruleState) outage() outage {
	if len(r.changes) == 0 {
		return outage{}
	}
	return r.changes[len(r.changes)-1].outageAfter()
}

// record numbers a set of changes and keeps it.
func (r *ruleState) record(set ChangeSet) {
	if len(set.Changes) == 0 {
		return
	}
	set.First = r.Seq + 1
	r.Seq, r.Outage = set.Last(), set.outageAfter().name
	for _, t := range r.Targets {
		t.noteEnds(&set)
	}
	r.changes = append(r.changes, set)
	r.changeBytes += set.size()
}

// forget drops the changes up to a number. Of each set it keeps those from the first to the last of spared, which is sorted.
func (r *ruleState) forget(through uint64, spared []uint64) {
	var kept []ChangeSet
	for len(r.changes) > 0 && r.changes[0].First <= through {
		oldest := &r.changes[0]
		r.changeBytes -= oldest.size()
		from, _ := slices.BinarySearch(spared, oldest.First)
		if to, _ := slices.BinarySearch(spared, min(oldest.Last(), through)+1); from < to {
			part := oldest.after(spared[from] - 1)
			part.Changes = slices.Clone(part.Changes[:spared[to-1]+1-part.First])
			kept, r.changeBytes = append(kept, part), r.changeBytes+part.size()
		}
		if oldest.Last() > through {
			*oldest = oldest.after(through)
			oldest.Changes = slices.Clone(oldest.Changes)
			r.changeBytes += oldest.size()
			break
		}
		*oldest = ChangeSet{}
		r.changes = r.changes[1:]
	}
	r.changes = slices.Insert(r.changes, 0, kept...)
}

// beforeHistory returns the last change that the rule's history does not need.
func (r *Rule) beforeHistory() uint64 {
	return max(r.HistoryAfter, r.Seq-min(r.Seq, HistoryLength))
}
