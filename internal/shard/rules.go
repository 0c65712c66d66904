package shard

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A tenant's alert rules and dashboards live in its directory shard. Like keys, they
// are in the [Machine] and not in the [Catalog], so readers of the shard do not hold
// them and checkpoints do not rewrite them. Whoever needs them asks the log.

// HistoryLength is how many changes a rule keeps after they were delivered.
const HistoryLength = 100

// RuleID names an alert rule across the cluster.
type RuleID struct {
	Tenant TenantID
	Name   string
}

// Rule is an alert rule's recorded state, without its changes.
type Rule struct {
	ID         RuleID
	TenantName string
	// Definition is opaque to the shard. It is empty in a deleted rule, which stays
	// until its targets have taken all of its changes and are owed no repeats.
	Definition string
	// Load is how many evaluations an hour the definition asks for.
	Load uint64
	// Defined is the last record that changed Definition, and DefinedAt its time.
	Defined   logtypes.Position
	DefinedAt logtypes.Time
	// Version is the last record that changed Definition or recorded an evaluation.
	Version logtypes.Position
	// Touched is the last record that changed anything, deliveries included.
	Touched logtypes.Position

	// Error says why the rule is unknown. It is empty while the rule is known.
	Error string
	// UnknownLabels are those under which that was announced, and will be ended.
	UnknownLabels string
	// Now and Positions are those of the last whole answer that was recorded.
	Now       logtypes.Time
	Positions []ShardPosition
	Alerts    []Alert // by Labels

	// Seq numbers the latest change. Changes are numbered without gaps.
	Seq uint64
	// HistoryAfter is the last change of an earlier rule of the same name.
	HistoryAfter uint64
	Targets      []Target
}

// Deleted reports whether the rule stays only for its deliveries and repeats.
func (r *Rule) Deleted() bool { return r.Definition == "" }

// ShardPosition is an item of an answer's positions. Lists are ordered by Shard.
type ShardPosition struct {
	Shard    logtypes.Shard
	Position logtypes.Position
}

// Alert is a row of a rule's answer that is pending or firing.
type Alert struct {
	// Labels identify the alert within its rule. They and Values are JSON objects.
	// Values are those of the answer that last changed the alert.
	Labels, Values string
	// Since is the now() of the answer at which the alert entered its state.
	Since  logtypes.Time
	Firing bool
}

// Address is where a rule's changes go.
type Address struct{ Type, URL string }

// Target is an address, and how far it has got through the rule's changes.
type Target struct {
	Address
	// Delivered is the last change that the address has taken, or was given up on.
	Delivered uint64
	// A target that is Removed from its rule is still owed the changes up to Until.
	Removed bool
	Until   uint64
	// Until RepeatUntil the target is owed repeats of the ends that it has taken, from number
	// FirstEnd on: see ends.go. FirstEnd is at most Delivered, and is zero if RepeatUntil is.
	RepeatUntil logtypes.Time
	FirstEnd    uint64
}

// target returns nil if the rule has none at that address.
func (r *Rule) target(address Address) *Target {
	i := slices.IndexFunc(r.Targets, func(t Target) bool { return t.Address == address })
	if i < 0 {
		return nil
	}
	return &r.Targets[i]
}

// Owed returns the last change that a target is to get.
func (r *Rule) Owed(t Target) uint64 {
	if t.Removed {
		return t.Until
	}
	return r.Seq
}

// ChangeState is what a change says.
type ChangeState uint8

// The states. Their numbers are stored.
const (
	Firing ChangeState = iota
	Resolved
	Unknown
	Known
	// Withdrawn ends Unknown without an answer, because the rule was deleted.
	Withdrawn
	changeStates
)

func (s ChangeState) String() string {
	return [changeStates]string{"firing", "resolved", "unknown", "known", "withdrawn"}[s]
}

// IsEnd reports whether the state ends an alert, or a rule's being unknown.
func (s ChangeState) IsEnd() bool { return s != Firing && s != Unknown }

// Change is one notification. Labels are the alert's, or else the rule's own.
type Change struct {
	State          ChangeState
	Labels, Values string
	// Start is, in an end, the now() at which what it ends began. It is zero without WithStarts.
	Start logtypes.Time
}

// ChangeSet is the changes that one record made, with what they have in common.
type ChangeSet struct {
	// First is the number of Changes[0].
	First uint64
	// Recorded is the record's time.
	Recorded    logtypes.Time
	Now         logtypes.Time
	Positions   []ShardPosition
	Annotations string
	Error       string
	// Deleted says that the changes come from deleting the rule, not from an answer.
	Deleted bool
	Changes []Change
}

// Last returns the number of the set's last change.
func (s *ChangeSet) Last() uint64 { return s.First + uint64(len(s.Changes)) - 1 }

// after returns the part of the set above a number, which must be below Last.
func (s ChangeSet) after(seq uint64) ChangeSet {
	if seq >= s.First {
		s.Changes = s.Changes[seq+1-s.First:]
		s.First = seq + 1
	}
	return s
}

// Dashboard is a JSON document that the shard keeps and does not read.
type Dashboard struct {
	Document  string
	Defined   logtypes.Position
	DefinedAt logtypes.Time
}

// PutRule creates or replaces a rule, or deletes it if Definition is empty. A new
// definition keeps the alerts. Deleting resolves those that fire.
//
// Outcomes: Applied, Stale.
type PutRule struct {
	Rule       RuleID
	TenantName string
	// Seen is a position at which the writer read the rule. The record is void if the
	// definition has changed since, so a late copy cannot undo a later call.
	Seen       logtypes.Position
	Definition string
	Addresses  []Address
	Load       uint64
	Call       Call
	// WithStarts is as in Evaluation.
	WithStarts bool
}

// Evaluation records an answer that changes a rule's alerts, or that the rule is unknown.
// It counts only if the rule is still at Version. So of several nodes that evaluate one
// rule, one records each change, and the others read the rule again.
//
// Outcomes: Applied, Stale, OverQuota.
type Evaluation struct {
	Rule    RuleID
	Version logtypes.Position
	// Now is the answer's now(). The record is void if the log's clock is past Deadline,
	// so that a writer which was paused does not announce what is long over.
	Now, Deadline logtypes.Time
	// Error makes the rule unknown. Positions, Set and Gone are then empty.
	Error     string
	Positions []ShardPosition
	// Set adds or replaces alerts, and Gone has the labels of those to remove. Both are
	// ordered by labels. An alert that fires can only be removed.
	Set  []Alert
	Gone []string
	// Labels and Annotations are the rule's own, for the changes to carry.
	Labels, Annotations string
	// MaxBytes bounds the tenant's rules, with their alerts and changes. It comes with the
	// record, since the shard does not know the tenant's limits.
	MaxBytes uint64
	// KeepUndelivered has the record refused when there is no room for it. Without it, which
	// only earlier builds wrote, undelivered changes are given up to make room.
	KeepUndelivered bool
	// WithStarts has ends carry their starts. Only earlier builds leave it out.
	WithStarts bool
}

// Delivered says that an address has taken a rule's changes up to Seq. Numbers are
// never used twice under one name, so a late copy does no harm.
//
// Outcomes: Applied, Stale.
type Delivered struct {
	Rule    RuleID
	Address Address
	Seq     uint64
	// RepeatFor, if set, has the ends among those changes stay owed for so long: see ends.go.
	// That counts from Now or from the record's stamp, whichever is later, since either may trail.
	RepeatFor time.Duration
	Now       logtypes.Time
}

// PutDashboard creates or replaces a dashboard, or deletes it if Document is empty.
//
// Outcomes: Applied, Stale.
type PutDashboard struct {
	Tenant TenantID
	Name   string
	// Seen is as in PutRule.
	Seen     logtypes.Position
	Document string
	Call     Call
}

// PurgeTenant forgets the rules and dashboards of a tenant that was dropped.
//
// Outcomes: Applied, Stale.
type PurgeTenant struct{ Tenant TenantID }

// tenantRecord is a record that the Machine judges against a tenant's rules and
// dashboards. Readers take the verdict on trust.
type tenantRecord interface {
	judge(*Machine) Outcome
}

// noteChange has retention checkpoint and trim a shard that holds no dataset.
func (c *Catalog) noteChange() Verdict {
	c.Changed, c.ChangedAt = c.Position, c.Time
	return Verdict{}
}

func (*PutRule) apply(c *Catalog) Verdict      { return c.noteChange() }
func (*Evaluation) apply(c *Catalog) Verdict   { return c.noteChange() }
func (*Delivered) apply(c *Catalog) Verdict    { return c.noteChange() }
func (*PutDashboard) apply(c *Catalog) Verdict { return c.noteChange() }
func (*PurgeTenant) apply(c *Catalog) Verdict  { return c.noteChange() }

// tenantState is what a directory shard keeps for one tenant.
type tenantState struct {
	rules      map[string]*ruleState
	dashboards map[string]Dashboard
	// touched is the highest Touched among the rules.
	touched logtypes.Position
	// removed is the last record that took a rule or a dashboard out of its map. It
	// stands in for the Defined of every name that is absent.
	removed logtypes.Position
	// removedSeq is the highest Seq of a removed rule. New rules count on from it.
	removedSeq uint64

	// These are sums over the rules, and are not stored.
	ruleBytes uint64
	usage     RuleUsage
}

// RuleUsage is what a tenant's rules add up to, without the deleted ones.
type RuleUsage struct{ Rules, Load uint64 }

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
	// changes ends at Seq, and has no gaps.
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
)

func (a Alert) size() uint64 { return uint64(itemBytes + len(a.Labels) + len(a.Values)) }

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
		size += uint64(itemBytes + len(t.URL))
	}
	return size
}

// addStarts dates the starts of the ends among some changes, which the rule's state must not reflect yet.
func (r *ruleState) addStarts(changes []Change) {
	for i, change := range changes {
		switch {
		case change.State == Resolved:
			j, _ := FindAlert(r.Alerts, change.Labels)
			changes[i].Start = r.Alerts[j].Since
		case change.State.IsEnd() && len(r.changes) > 0:
			changes[i].Start = r.changes[len(r.changes)-1].Now // no change follows Unknown but its end
		}
	}
}

// record numbers a set of changes and keeps it.
func (r *ruleState) record(set ChangeSet) {
	if len(set.Changes) == 0 {
		return
	}
	set.First = r.Seq + 1
	r.Seq = set.Last()
	r.changes = append(r.changes, set)
	r.changeBytes += set.size()
}

// forget drops the changes up to a number.
func (r *ruleState) forget(through uint64) {
	for len(r.changes) > 0 && r.changes[0].First <= through {
		oldest := &r.changes[0]
		r.changeBytes -= oldest.size()
		if oldest.Last() > through {
			*oldest = oldest.after(through)
			oldest.Changes = slices.Clone(oldest.Changes)
			r.changeBytes += oldest.size()
			return
		}
		*oldest = ChangeSet{}
		r.changes = r.changes[1:]
	}
}

// beforeHistory returns the last change that the rule's history does not need.
func (r *Rule) beforeHistory() uint64 {
	return max(r.HistoryAfter, r.Seq-min(r.Seq, HistoryLength))
}
