package rules

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// HistoryLength is how many changes a rule keeps after they were delivered.
const HistoryLength = 100

// ID names an alert rule across the cluster.
type ID struct {
	Tenant logtypes.TenantID
	Name   string
}

// Rule is an alert rule's recorded state, without its changes.
type Rule struct {
	ID         ID
	TenantName string
	// Definition is opaque to the machine. It is empty in a deleted rule, which stays
	// until its targets have taken all of its changes and are owed no repeats.
	Definition string
	// Load is how many evaluations an hour the definition asks for.
	Load uint64
	// Defined is the last record that changed Definition, and DefinedAt its time.
	Defined   logtypes.Position
	DefinedAt logtypes.Time
	// Version is the last record that changed Definition or recorded an evaluation.
	Version logtypes.Position
	// Touched is the last record that changed anything, deliveries included. Defined <= Version <= Touched.
	Touched logtypes.Position

	// Error says why the rule is unknown. It is empty while the rule is known.
	Error string
	// UnknownLabels are those under which that was announced, and will be ended.
	UnknownLabels string
	// UnknownSilenced says that no target has been told of that.
	UnknownSilenced bool
	// UnknownUntold marks the targets that may not know of that: see untold.go.
	UnknownUntold logtypes.Position
	// Untold says that the log has gone back, and that people have yet to be told again of what fires. Only cluster version 3 sets it.
	Untold bool
	// NextOutage, if set, is the UpcomingOutage.
	NextOutage uint64
	// RollCalls counts roll calls and their answers, which alternate.
	RollCalls uint64
	// Outage is that of the change which announced it. A snapshot has it only among the changes.
	Outage uint64
	// Now and Positions are those of the last whole answer that was recorded.
	Now       logtypes.Time
	Positions []ShardPosition
	Alerts    []Alert // by Labels; none in a deleted rule

	// Seq numbers the latest change. Changes are numbered without gaps.
	Seq uint64
	// HistoryAfter is the last change of an earlier rule of the same name. It is at most Seq.
	HistoryAfter uint64
	// Targets are at most maxTargets. A deleted rule has some, and all of them are Removed.
	Targets []Target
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
	// Latest, if set, has its values at the rule's Now.
	Latest string
	// Since is the now() of the answer at which the alert entered its state.
	Since  logtypes.Time
	Firing bool
	// Silenced says that it fires, and that no target has been told.
	Silenced bool
	// Untold marks the targets that may not know that it fires: see untold.go.
	Untold logtypes.Position
	// Start, from cluster version 4, is the Since at which it began to fire. PagerDuty knows it by that, so no rewind moves it.
	Start logtypes.Time
	// Lapse, from cluster version 4, is set while it fires without its row.
	Lapse Lapse
}

// A Lapse is the stretch for which a firing alert has been in no answer.
type Lapse struct {
	// Since is the now() from which keep_firing_for counts. An edit of the rule makes it zero, and the next answer then sets it.
	Since logtypes.Time
	// LastSeen is the now() of the last answer that is known to have had the row.
	LastSeen logtypes.Time
}

// Started returns the time by which targets know an alert that fires.
func (a Alert) Started() logtypes.Time { return cmp.Or(a.Start, a.Since) }

// Address is where a rule's changes go.
type Address struct {
	Type, URL string
	// RoutingKey is stored only with the type PagerDuty.
	RoutingKey string
}

// PagerDuty is a type of address. The machine tells no others apart.
const PagerDuty = "pagerduty"

// Target is an address, and how far it has got through the rule's changes.
type Target struct {
	Address
	// Delivered is the last change that the address has taken, or was given up on. It only rises, and is at most Seq.
	Delivered uint64
	// A target that is Removed from its rule is still owed the changes up to Until.
	Removed bool
	Until   uint64
	// Awaited has the later ends that it is owed too, by Subject: see removed.go.
	Awaited []AwaitedEnd
	// Until RepeatUntil the target is owed repeats of the ends that it has taken, from number
	// FirstEnd on: see ends.go. FirstEnd is at most Delivered, and is zero if RepeatUntil is.
	RepeatUntil logtypes.Time
	FirstEnd    uint64
	// Added is the record that last listed it anew, or zero before cluster version 4.
	Added logtypes.Position
	// Returned says that it had been removed then, and was still owed something. It takes cluster version 5.
	Returned bool
	// Resolves has the keys of the ends that were given up as changes, and that it is still owed: see resolves.go.
	Resolves []DedupKey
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
	if !t.Removed {
		return r.Seq
	}
	last := t.Until
	for _, a := range t.Awaited {
		last = max(last, a.Seq)
	}
	return last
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
	// A firing that is Released, or was rewound, has it too.
	Start logtypes.Time
	// Outage, if set, names one stretch of a rule's being unknown, in its beginning and its end.
	Outage uint64
	// A Silenced change is not sent. A Released one repeats a silenced beginning, whose silence has ended.
	Silenced, Released bool
	// For, if set, makes it a Released one that repeats a beginning which was sent. It goes only to the targets with that mark.
	// An end that has it goes only to the others, from cluster version 5.
	For logtypes.Position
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
	// Erasure is as in Evaluation. Only such a set can come between Unknown and its end, so it passes on what that end needs.
	Erasure bool
	// Unverified, beside Erasure, is as in Evaluation.
	Unverified bool
	during     outage
	Changes    []Change
}

// outage is the Now and the Outage of a change to Unknown.
type outage struct {
	start logtypes.Time
	name  uint64
}

// outageAfter returns the outage that holds after the set, or nothing.
func (s *ChangeSet) outageAfter() outage {
	if n := len(s.Changes); n > 0 && s.Changes[n-1].State == Unknown {
		return outage{cmp.Or(s.Changes[n-1].Start, s.Now), s.Changes[n-1].Outage}
	}
	return s.during
}

// rewind keeps the names that targets know: a change's id is made of Recorded, and a firing's key at PagerDuty of its start.
func (s *ChangeSet) rewind(now logtypes.Time) {
	for i, change := range s.Changes {
		if s.Now > now && change.State == Firing && change.Start == 0 {
			s.Changes[i].Start = s.Now
		}
	}
	s.Now = min(s.Now, now)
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
