package rules

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Record is a change that anyone may append. [Machine.Apply] says whether it counts.
type Record interface {
	// Code encodes or decodes it. call has the sections of the request that made it, which only some records keep.
	Code(c *codec.Codec, call []codec.Section)
	judge(*Machine, Entry) Outcome
}

// PutRule creates or replaces a rule, or deletes it if Definition is empty. A new
// definition keeps the alerts. Deleting resolves those that fire.
//
// Outcomes: Applied, Stale.
type PutRule struct {
	Rule       ID
	TenantName string
	// Seen is a position at which the writer read the rule. The record is void if the
	// definition has changed since, so a late copy cannot undo a later call.
	Seen       logtypes.Position
	Definition string
	Addresses  []Address
	Load       uint64
	// WithStarts is as in Evaluation.
	WithStarts bool
	// Resumed, if set, is when a paused rule runs again. Its pending alerts wait from then.
	Resumed logtypes.Time
	// KeepsEnds has the targets that it removes stay for the ends of what they were told. It takes cluster version 3.
	KeepsEnds bool
	// TellsTargets has the targets that it adds told of what holds: see untold.go. It takes cluster version 4.
	TellsTargets bool
	// MarksEnds is as in Evaluation.
	MarksEnds bool
}

// Evaluation records an answer that changes a rule's alerts, or that the rule is unknown.
// It counts only if the rule is still at Version. So of several nodes that evaluate one
// rule, one records each change, and the others read the rule again.
//
// Outcomes: Applied, Stale, OverQuota.
type Evaluation struct {
	Rule    ID
	Version logtypes.Position
	// Now is the answer's now(). The record is void if the log's clock is past Deadline,
	// so that a writer which was paused does not announce what is long over.
	Now, Deadline logtypes.Time
	// Error makes the rule unknown. Positions, Set and Gone are then empty.
	Error     string
	Positions []ShardPosition
	// Set adds or replaces alerts, and Gone has the labels of those to remove. Both are
	// ordered by labels. An alert that fires can only be removed, unless it is silenced.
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
	// WithValues has the ends of alerts carry their values, for annotations that quote those.
	WithValues bool
	// Noticed says that targets have had a notice of Error. They are owed its end, so no silence applies.
	Noticed bool

	// The rest take cluster version 3.

	// Outage, beside Error, is as in Change.
	Outage uint64
	// Muted silences whatever begins.
	Muted bool
	// CapsBacklogs has other rules' undelivered changes count as at most three quarters of MaxBytes.
	CapsBacklogs bool
	// Erasure says that there is no answer: the alerts in Gone end because their labels are to be erased, and nothing else changes.
	Erasure bool
	// OnlyValues says that the answer changes no alert. Those in Set only bring their Latest.
	OnlyValues bool

	// The rest take cluster version 4.

	// NextOutage becomes the rule's. Only a record that has it notes a rollback, and gives the alerts that fire their Start.
	NextOutage uint64
	// Unverified, beside Erasure, says that the events of those alerts may remain.
	Unverified bool
	// Kept has the Labels and the Lapse of all alerts that an answer leaves firing without their rows. It is ordered by labels.
	Kept []Alert

	// MarksEnds keeps ends from the targets that were never told of their beginnings. It takes cluster version 5.
	MarksEnds bool
}

// Delivered says that an address has taken a rule's changes up to Seq. Numbers are
// never used twice under one name, so a late copy does no harm.
//
// Outcomes: Applied, Stale.
type Delivered struct {
	Rule    ID
	Address Address
	Seq     uint64
	// RepeatFor, if set, has the ends among those changes stay owed for so long: see ends.go.
	// That counts from Now or from the record's stamp, whichever is later, since either may trail.
	RepeatFor time.Duration
	Now       logtypes.Time
	// Unresolved has the keys of the ends among those changes that PagerDuty has not taken. It takes cluster version 4.
	Unresolved []DedupKey
}

// PutDashboard creates or replaces a dashboard, or deletes it if Document is empty.
//
// Outcomes: Applied, Stale.
type PutDashboard struct {
	Tenant logtypes.TenantID
	Name   string
	// Seen is as in PutRule.
	Seen     logtypes.Position
	Document string
}

// PurgeTenant forgets the rules and dashboards of a tenant that was dropped.
//
// Outcomes: Applied, Stale.
type PurgeTenant struct {
	Tenant logtypes.TenantID
	// KeepsEnds spares the deleted rules' targets that are owed only repeats and resolves. It takes cluster version 4.
	KeepsEnds bool
}
