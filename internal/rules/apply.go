package rules

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// maxTargets bounds a rule's targets, with the removed ones that are still owed changes or repeats.
const maxTargets = 64

// tenant returns a tenant's state, or a blank one that is not yet in the machine.
func (m *Machine) tenant(id logtypes.TenantID) *tenantState {
	if t := m.tenants[id]; t != nil {
		return t
	}
	return &tenantState{}
}

// update changes a rule, drops what it no longer needs, and keeps the tenant's totals.
func (m *Machine) update(at Entry, t *tenantState, rule *ruleState, change func()) {
	if t.rules[rule.ID.Name] != nil {
		t.subtract(rule)
	}
	change()
	rule.Touched, t.touched = at.Position, at.Position
	lazymap.Put(&m.tenants, rule.ID.Tenant, t)

	for i := range rule.Targets {
		rule.Targets[i].passOver(rule.Seq)
	}
	rule.Targets = slices.DeleteFunc(rule.Targets, func(target Target) bool { return target.hasTakenAll() && !target.OnlyOwedRepeats() })
	if rule.Deleted() && len(rule.Targets) == 0 {
		delete(t.rules, rule.ID.Name)
		t.removed, t.removedSeq = at.Position, max(t.removedSeq, rule.Seq)
		return
	}
	rule.dropUnowed()
	lazymap.Put(&t.rules, rule.ID.Name, rule)
	t.add(rule)
}

// dropUnowed drops the ends and the changes that neither a target nor the history needs.
func (r *ruleState) dropUnowed() {
	if !r.owesEnds() {
		r.ends, r.endBytes = nil, 0
	}
	r.forget(min(r.beforeHistory(), r.BeforeBacklog()), r.awaitedEnds())
}

// admits reports whether a tenant has room for an evaluation that adds some bytes to a rule.
//
// A rule whose undelivered changes reach back beyond its history may use only the first three
// quarters of the limit. The rest is kept for the other rules, which a dead receiver so cannot
// silence. Alerts that were let in may always resolve. But a rule with such a backlog stays
// unknown once it is, or it could turn known and unknown without end.
func (t *tenantState) admits(r *Evaluation, rule *ruleState, grow uint64) bool {
	addsAlerts := len(r.Set) > 0
	if !r.KeepUndelivered {
		return t.freeCapacity(grow, r.MaxBytes) || !addsAlerts
	}
	forBacklogs := r.MaxBytes - r.MaxBytes/4
	if rule.isBacklogged() {
		return t.ruleBytes+grow <= forBacklogs || !addsAlerts && rule.Error == ""
	}
	if t.ruleBytes+grow <= r.MaxBytes || !addsAlerts {
		return true
	}
	// Ends may have taken the backlogs past their share.
	for _, other := range t.rules {
		if !other.isBacklogged() {
			grow += other.size()
		}
	}
	return r.CapsBacklogs && forBacklogs+grow <= r.MaxBytes
}

func (r *Rule) isBacklogged() bool { return r.BeforeBacklog() < r.beforeHistory() }

// freeCapacity judges the evaluations of earlier builds. It reports whether a tenant's rules may
// grow by some bytes. If that takes it, it gives up the oldest undelivered changes of the
// rules that have the most. The sender finds the gap, and counts those changes as lost.
func (t *tenantState) freeCapacity(grow, limit uint64) bool {
	if t.ruleBytes+grow <= limit {
		return true
	}
	var backlogged []*ruleState
	var spare uint64
	for _, rule := range t.rules {
		if bytes := rule.backlogBytes(); bytes > 0 {
			backlogged = append(backlogged, rule)
			spare += bytes
		}
	}
	if t.ruleBytes-spare+grow > limit {
		return false
	}
	slices.SortFunc(backlogged, func(a, b *ruleState) int {
		return cmp.Or(cmp.Compare(b.changeBytes, a.changeBytes), cmp.Compare(a.ID.Name, b.ID.Name))
	})
	// Free a little more than is needed, so that the next records need not search again.
	goal := limit - limit/64
	for _, rule := range backlogged {
		for t.ruleBytes+grow > goal && len(rule.changes) > 0 && rule.changes[0].Last() <= rule.beforeHistory() {
			t.ruleBytes -= rule.changes[0].size()
			rule.forget(rule.changes[0].Last(), nil)
		}
	}
	return true
}

// backlogBytes is the size of the sets that are kept only because they are undelivered.
func (r *ruleState) backlogBytes() uint64 {
	bytes := r.changeBytes
	for i := len(r.changes) - 1; i >= 0 && r.changes[i].Last() > r.beforeHistory(); i-- {
		bytes -= r.changes[i].size()
	}
	return bytes
}

func (r *PutRule) judge(m *Machine, at Entry) Outcome {
	t := m.tenant(r.Rule.Tenant)
	rule := t.rules[r.Rule.Name]
	if rule == nil {
		rule = &ruleState{Rule: Rule{ID: r.Rule, Defined: t.removed, Seq: t.removedSeq, HistoryAfter: t.removedSeq}}
	}
	if rule.Defined > r.Seen || rule.Definition == r.Definition {
		return Stale
	}
	if at.Overtaken {
		return Late
	}
	m.update(at, t, rule, func() {
		if r.TellsTargets {
			rule.NoteRollback(at.Position)
		}
		rule.TenantName, rule.Definition, rule.Load = r.TenantName, r.Definition, r.Load
		rule.Defined, rule.DefinedAt, rule.Version = at.Position, at.Time, at.Position
		if rule.Deleted() {
			rule.resolveAll(at, r.WithStarts, r.MarksEnds)
		}
		for i, a := range rule.Alerts {
			if !a.Firing && r.Resumed != 0 {
				rule.Alerts[i].Since = r.Resumed
			}
			rule.Alerts[i].Lapse.Since = 0
		}
		for i, t := range rule.Targets {
			if r.MarksEnds && t.Removed && slices.Contains(r.Addresses, t.Address) {
				rule.Targets[i].Returned = !t.hasTakenAll()
			}
		}
		added := rule.retarget(r.Addresses, r.KeepsEnds)
		if r.TellsTargets && len(added) > 0 {
			for _, address := range added {
				rule.target(address).Added = at.Position
			}
			rule.markUntold(at.Position)
		}
	})
	t.audit(at, RuleObject, r.Rule.Name, r.Definition == "")
	return Applied
}

// resolveAll ends what a deleted rule has told its targets, and its history.
func (r *ruleState) resolveAll(at Entry, withStarts, marksEnds bool) {
	set := ChangeSet{Recorded: at.Time, Now: at.Time, Deleted: true}
	for _, a := range r.Alerts {
		if a.Firing {
			set.Changes = append(set.Changes, a.end(marksEnds))
		}
	}
	if r.Error != "" {
		set.Changes = append(set.Changes, r.endOfUnknown(Withdrawn, marksEnds))
	}
	if withStarts {
		r.addStarts(set.Changes)
	}
	r.record(set)
	r.HistoryAfter = r.Seq
	r.Alerts, r.Error, r.UnknownSilenced, r.UnknownUntold, r.Now, r.Positions = nil, "", false, 0, 0, nil
}

// retarget starts new addresses at the next change, and ends those that are left out
// at the latest. It returns the addresses that were not listed before.
func (r *Rule) retarget(addresses []Address, keepsEnds bool) (added []Address) {
	for i := range r.Targets {
		target := &r.Targets[i]
		listed := slices.Contains(addresses, target.Address)
		if listed && target.OnlyOwedRepeats() {
			target.Delivered = r.Seq // it is as new
		}
		if !target.Removed {
			target.Until = r.Seq
		} else if listed {
			added = append(added, target.Address)
		}
		if listed {
			target.Awaited = nil
		} else if !target.Removed && keepsEnds {
			target.Awaited = r.unended()
		}
		target.Removed = !listed
	}
	for _, address := range addresses {
		if !slices.ContainsFunc(r.Targets, func(t Target) bool { return t.Address == address }) {
			r.Targets, added = append(r.Targets, Target{Address: address, Delivered: r.Seq}), append(added, address)
		}
	}
	r.dropExcess(Target.OnlyOwedRepeats)
	r.dropExcess(func(t Target) bool { return t.Removed })
	return added
}

// HasRoomFor reports whether the rule can take some addresses and give up no target. It may be nil.
func (r *Rule) HasRoomFor(addresses []Address) bool {
	isOld := func(a Address) bool { return r.target(a) != nil }
	return r == nil || len(r.Targets)+len(slices.DeleteFunc(slices.Clone(addresses), isOld)) <= maxTargets
}

// dropExcess drops the oldest targets of some kind, while there are more than maxTargets.
func (r *Rule) dropExcess(mayGo func(Target) bool) {
	excess := len(r.Targets) - maxTargets
	r.Targets = slices.DeleteFunc(r.Targets, func(t Target) bool {
		if !mayGo(t) || excess <= 0 {
			return false
		}
		excess--
		return true
	})
}

func (r *Evaluation) judge(m *Machine, at Entry) Outcome {
	t := m.tenant(r.Rule.Tenant)
	rule := t.rules[r.Rule.Name]
	if rule == nil || rule.Deleted() || rule.Version != r.Version {
		return Stale
	}
	if at.Time > r.Deadline {
		return Stale
	}
	// next is the rule as the record leaves it. It shares its targets with the state, and changes none.
	next := rule.Rule
	if r.NextOutage != 0 {
		next.NoteRollback(at.Position)
		next.NextOutage = r.NextOutage
	}
	next.Version = at.Position
	set := ChangeSet{Recorded: at.Time, Now: r.Now, Positions: r.Positions, Annotations: r.Annotations, Error: r.Error}
	now, silences := max(r.Now, at.Time), t.silences
	if r.Muted {
		silences = Muting
	}
	silencedUntil := silences.untilUnder
	if r.NextOutage != 0 {
		silencedUntil = silences.Until
	}
	outcome := Applied
	switch {
	case r.Erasure:
		next.Alerts, set.Changes, _ = r.ApplyTo(next.Alerts) // only Set can be refused
		rule.addStarts(set.Changes)
		set.Erasure, set.Unverified, set.during = true, r.Unverified, rule.outage()
	case r.Error != "":
		outcome = r.judgeUnknown(rule, &next, &set, !r.Noticed && silencedUntil(r.Rule.Name, r.Labels) > now)
	default:
		outcome = r.judgeAnswer(t, rule, &next, &set, silencedUntil, now)
	}
	if outcome != Applied {
		return outcome
	}
	m.update(at, t, rule, func() {
		rule.Rule = next
		rule.record(set)
	})
	return Applied
}

// judgeUnknown fills in next and set. It is not held to the quota, since this is how a rule says that it has met it.
func (r *Evaluation) judgeUnknown(rule *ruleState, next *Rule, set *ChangeSet, silenced bool) Outcome {
	if next.Error != "" && (silenced || !next.IsUnknownWithheld()) {
		return Stale
	}
	change := Change{State: Unknown, Labels: r.Labels, Silenced: silenced, Released: next.IsUnknownWithheld(), Outage: r.Outage}
	if next.UnknownUntold != 0 { // it is the stretch that the other targets know
		change.For, change.Labels, change.Start, change.Outage = next.UnknownUntold, next.UnknownLabels, rule.outage().start, rule.outage().name
	}
	set.Changes = []Change{change}
	next.Error, next.UnknownLabels, next.UnknownSilenced, next.UnknownUntold = r.Error, change.Labels, silenced, 0
	return Applied
}

// judgeAnswer fills in next and set.
func (r *Evaluation) judgeAnswer(
	t *tenantState, rule *ruleState, next *Rule, set *ChangeSet, silencedUntil matcher, now logtypes.Time,
) Outcome {
	if goesBack(rule.Positions, r.Positions) {
		return Stale
	}
	if rule.Error != "" {
		set.Changes = []Change{next.endOfUnknown(Known, r.MarksEnds)}
	}
	alerts, changes, ok := r.ApplyTo(next.Alerts)
	if !ok {
		return Stale
	}
	set.Changes = append(set.Changes, rule.silence(changes, alerts, silencedUntil, now)...)
	if r.WithStarts {
		rule.addStarts(set.Changes)
	}
	grow := set.size()
	for _, a := range r.Set {
		grow += a.size()
	}
	if !t.admits(r, rule, grow) {
		return OverQuota
	}
	for i, a := range alerts {
		if a.Firing && r.NextOutage != 0 {
			alerts[i].Start = a.Started()
		}
		if !r.OnlyValues {
			alerts[i].Lapse = LapseOf(r.Kept, a.Labels)
		}
	}
	next.Error, next.UnknownSilenced, next.UnknownUntold, next.Now, next.Positions, next.Alerts = "", false, 0, r.Now, r.Positions, alerts
	return Applied
}

// goesBack reports whether any shard is at a lower position in next than in last.
func goesBack(last, next []ShardPosition) bool {
	for len(last) > 0 && len(next) > 0 {
		switch {
		case last[0].Shard < next[0].Shard:
			last = last[1:]
		case last[0].Shard == next[0].Shard && next[0].Position < last[0].Position:
			return true
		default:
			next = next[1:]
		}
	}
	return false
}

// FindAlert looks for labels in a list that is ordered by them.
func FindAlert(alerts []Alert, labels string) (int, bool) {
	return slices.BinarySearchFunc(alerts, labels, func(a Alert, labels string) int { return cmp.Compare(a.Labels, labels) })
}

// LapseOf returns that of an alert in such a list, or zero.
func LapseOf(alerts []Alert, labels string) Lapse {
	if i, found := FindAlert(alerts, labels); found {
		return alerts[i].Lapse
	}
	return Lapse{}
}

// ApplyTo returns the alerts after an evaluation, and the changes that this makes. The
// changes follow from the recorded alerts and not from what the writer believed, so
// that firing and resolved alternate whatever is appended.
func (r *Evaluation) ApplyTo(before []Alert) (after []Alert, changes []Change, ok bool) {
	for _, a := range before {
		_, gone := slices.BinarySearch(r.Gone, a.Labels)
		i, replaced := FindAlert(r.Set, a.Labels)
		if !r.Erasure {
			a.Latest = ""
		}
		switch {
		case replaced && r.OnlyValues:
			a.Latest = r.Set[i].Latest
			after = append(after, a)
		case a.Firing && replaced && (!a.IsWithheld() || !r.Set[i].Firing):
			return nil, nil, false
		case a.Firing && gone && !replaced:
			end := a.end(r.MarksEnds)
			if r.WithValues {
				end.Values = a.Values
			}
			changes = append(changes, end)
		case !gone && !replaced:
			after = append(after, a)
		}
	}
	if r.OnlyValues {
		return after, changes, true
	}
	for _, a := range r.Set {
		change := Change{State: Firing, Labels: a.Labels, Values: a.Values}
		if i, known := FindAlert(before, a.Labels); known && before[i].IsWithheld() {
			a.Since, a.Start = before[i].Since, before[i].Start
			change.Released, change.Start, change.For = true, a.Started(), before[i].Untold
			if change.For != 0 {
				a.Values = before[i].Values // which its end quotes
			}
		}
		a.Silenced, a.Untold = false, 0
		after = append(after, a)
		if a.Firing {
			changes = append(changes, change)
		}
	}
	slices.SortFunc(after, func(a, b Alert) int { return cmp.Compare(a.Labels, b.Labels) })
	return after, changes, true
}

func (r *Delivered) judge(m *Machine, at Entry) Outcome {
	t := m.tenant(r.Rule.Tenant)
	rule := t.rules[r.Rule.Name]
	if rule == nil {
		return Stale
	}
	target := rule.target(r.Address)
	if target == nil || r.Seq <= target.Delivered || r.Seq > rule.Seq {
		return Stale
	}
	m.update(at, t, rule, func() {
		if r.RepeatFor > 0 {
			rule.oweEnds(target, r.Seq, max(r.Now, at.Time).Add(r.RepeatFor))
		}
		target.Delivered, target.Resolves = r.Seq, append(target.Resolves, r.Unresolved...)
	})
	return Applied
}

func (r *PutDashboard) judge(m *Machine, at Entry) Outcome {
	t := m.tenant(r.Tenant)
	old, exists := t.dashboards[r.Name]
	if !exists {
		old.Defined = t.removed
	}
	if old.Defined > r.Seen || old.Document == r.Document {
		return Stale
	}
	if at.Overtaken {
		return Late
	}
	t.audit(at, DashboardObject, r.Name, r.Document == "")
	if r.Document == "" {
		delete(t.dashboards, r.Name)
		t.removed = at.Position
		return Applied
	}
	lazymap.Put(&t.dashboards, r.Name, Dashboard{r.Document, at.Position, at.Time})
	lazymap.Put(&m.tenants, r.Tenant, t)
	return Applied
}

func (r *PurgeTenant) judge(m *Machine, at Entry) Outcome {
	t := m.tenants[r.Tenant]
	if t == nil {
		return Stale
	}
	left := &tenantState{touched: at.Position, removed: at.Position, removedSeq: t.removedSeq, silencesTouched: at.Position}
	for name, rule := range t.rules {
		rule.Targets = slices.DeleteFunc(rule.Targets, func(target Target) bool { return !target.OnlyOwedRepeats() })
		if r.KeepsEnds && rule.Deleted() && len(rule.Targets) > 0 {
			rule.dropUnowed()
			lazymap.Put(&left.rules, name, rule)
			left.add(rule)
		}
	}
	m.tenants[r.Tenant] = left
	if len(left.rules) == 0 {
		delete(m.tenants, r.Tenant)
	}
	return Applied
}
