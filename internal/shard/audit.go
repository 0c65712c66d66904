package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// A dataset's audit trail is in its home shard, whose verdict decides whether a delete or a
// change of settings happens. The record that makes the change also adds the entry, so neither
// exists without the other. Only a record that names its caller adds one: those of the
// autoscaler do not, nor do those of builds that kept no trail.
//
// An entry never holds a delete's condition, which must leave the disks with the events.

// A trail keeps its latest entries. Deletes and replacements are counted apart from the rest, so that a flood
// of them cannot push out a drop or a change of retention. Replicas must agree on these
// numbers, so they are part of the stored format.
const (
	maxAuditedDeletes = 500
	MaxAuditedOthers  = 100
)

// AuditAction is what a caller did to a dataset.
type AuditAction uint8

// The actions. Their numbers are stored.
const (
	AuditDelete AuditAction = iota
	AuditConfigure
	AuditDrop
	AuditReplace
	auditActions
)

// AuditEntry is one change that a tenant made to a dataset.
type AuditEntry struct {
	// Position is the record's, in the dataset's home shard. Time is its stamp, or its call's arrival if the stamp trailed.
	Position logtypes.Position
	Time     logtypes.Time
	Action   AuditAction
	// Caller is the id of the token that was used, and then the person whose session that is.
	Caller string
	// Settings and Width are those that an AuditConfigure put in force.
	Settings Settings
	Width    Width
}

type auditTrail struct {
	// Both lists are oldest first.
	deletes, others []AuditEntry
	// dropped counts the entries that have left them.
	dropped uint64
	// bytes is the sum of the entries' snapshotBytes.
	bytes int
}

// audit adds an entry for the record that is being applied, unless that names no caller.
func (m *Machine) audit(id DatasetID, entry AuditEntry) {
	if entry.Caller == "" {
		return
	}
	if m.audits[id] == nil {
		lazymap.Put(&m.audits, id, &auditTrail{})
	}
	trail := m.audits[id]
	entries, limit := &trail.others, MaxAuditedOthers
	if entry.Action == AuditDelete || entry.Action == AuditReplace {
		entries, limit = &trail.deletes, maxAuditedDeletes
	}
	entry.Position, entry.Time = m.catalog.Position, max(entry.Time, m.catalog.Time)
	*entries = append(*entries, entry)
	trail.bytes += entry.snapshotBytes()
	if len(*entries) > limit {
		trail.bytes -= (*entries)[0].snapshotBytes()
		*entries = (*entries)[1:]
		trail.dropped++
	}
}

func (r *Delete) auditEntry() AuditEntry {
	if r.ForgetFields {
		return AuditEntry{Time: r.Call.Latest, Action: AuditDrop, Caller: r.Caller}
	}
	return AuditEntry{Time: r.Call.Latest, Action: AuditDelete, Caller: r.Caller}
}

func (m *Machine) configure(r *Configure) Verdict {
	v := m.judgeCall(&r.Call, func() Verdict {
		if r.Settings.Version == m.catalog.lookup(r.Dataset).Settings.Version+1 && m.yields(&r.Call) {
			return void(Late)
		}
		if r.Settings.Dropping && m.predatesReplacement(r.Dataset, &r.Call) {
			return void(Late)
		}
		if outcome := m.guard.Judge(r.Epoch, r.Call.Date); outcome != Applied && r.Settings.Dropping {
			return void(outcome)
		}
		return r.apply(m.catalog)
	})
	if v.changedState() {
		m.audit(r.Dataset, AuditEntry{Time: r.Call.Latest, Action: AuditConfigure, Caller: r.Caller, Settings: r.Settings, Width: r.Width})
	}
	return v
}

func callerSection(caller *string) codec.Section {
	return codec.Optional(tagCaller, *caller != "", func(c *codec.Codec) { c.Text(caller) })
}

func codeAuditEntry(c *codec.Codec, e *AuditEntry) {
	codec.Number(c, &e.Position)
	codec.Signed(c, &e.Time)
	codec.Number(c, &e.Action)
	c.Require(e.Action < auditActions)
	c.Text(&e.Caller)
	if e.Action == AuditConfigure {
		e.Settings.code(c)
		e.Width.code(c)
		c.InnerSections(e.Settings.sections()...)
	}
}

func (m *Machine) codeAudits(c *codec.Codec) {
	codec.Table(c, &m.audits, DatasetID.compare, func(c *codec.Codec, id *DatasetID, p **auditTrail) {
		id.code(c)
		trail := codec.Pointee(c, p)
		codec.List(c, &trail.deletes, codeAuditEntry)
		codec.List(c, &trail.others, codeAuditEntry)
		codec.Number(c, &trail.dropped)
		if c.Decoding() {
			for _, e := range slices.Concat(trail.deletes, trail.others) {
				trail.bytes += e.snapshotBytes()
			}
		}
	})
}

// DatasetAuditEntry is an entry, with the dataset whose trail has it.
type DatasetAuditEntry struct {
	Dataset DatasetID
	AuditEntry
	// Object is set for a change of a rule, a silence or a dashboard. Dataset then has only its tenant, and there is no Action.
	Object *rules.AuditEntry
}

// AskAudit asks for the latest entries of the datasets whose home is the shard, and of the tenants whose directory it is.
type AskAudit struct {
	// Tenant, unless zero, leaves out the other tenants.
	Tenant TenantID
	// Entries are the latest Limit of those from the time Since on.
	Since logtypes.Time
	Limit uint64

	Entries []DatasetAuditEntry // oldest first
	// Total counts all the entries that those datasets have ever had.
	Total uint64
}

func (q *AskAudit) ask(c *codec.Codec) {
	codec.Number(c, &q.Tenant)
	codec.Signed(c, &q.Since)
	codec.Number(c, &q.Limit)
}

func (q *AskAudit) answer(m *Machine) {
	for id, trail := range m.audits {
		if q.Tenant != 0 && id.Tenant != q.Tenant {
			continue
		}
		q.Total += trail.dropped + uint64(len(trail.deletes)+len(trail.others))
		for _, entries := range [][]AuditEntry{trail.deletes, trail.others} {
			for _, e := range entries {
				if e.Time >= q.Since {
					q.Entries = append(q.Entries, DatasetAuditEntry{Dataset: id, AuditEntry: e})
				}
			}
		}
	}
	for tenant, trail := range m.rules.AuditTrails {
		if q.Tenant != 0 && tenant != q.Tenant {
			continue
		}
		q.Total += trail.Dropped + uint64(len(trail.Entries))
		for _, e := range trail.Entries {
			if e.Time >= q.Since {
				q.Entries = append(q.Entries, DatasetAuditEntry{DatasetID{Tenant: tenant}, AuditEntry{Position: e.Position, Time: e.Time, Caller: e.Caller}, &e})
			}
		}
	}
	slices.SortFunc(q.Entries, func(a, b DatasetAuditEntry) int { return cmp.Compare(a.Position, b.Position) })
	excess := uint64(len(q.Entries)) - min(q.Limit, uint64(len(q.Entries)))
	q.Entries = q.Entries[excess:]
}

func (q *AskAudit) reply(c *codec.Codec) {
	codec.List(c, &q.Entries, func(c *codec.Codec, e *DatasetAuditEntry) {
		codec.Number(c, &e.Dataset.Tenant)
		c.Text(&e.Dataset.Name)
		codeAuditEntry(c, &e.AuditEntry)
		if e.Dataset.Name == "" {
			codec.Pointee(c, &e.Object).Code(c)
		}
	})
	codec.Number(c, &q.Total)
}

// AskDeleteTimes asks a dataset's home shard when its events were deleted, or it was dropped.
// Unlike AskUnerased, it also finds the deletes whose rows are long gone.
type AskDeleteTimes struct {
	Dataset DatasetID

	Times []logtypes.Time // ascending
	// Truncated says that there may have been more, at any time before the first of Times.
	Truncated   bool
	EraseWithin time.Duration
}

func (q *AskDeleteTimes) ask(c *codec.Codec) { q.Dataset.code(c) }

func (q *AskDeleteTimes) answer(m *Machine) {
	q.EraseWithin = m.catalog.lookup(q.Dataset).Settings.ErasureBound()
	trail := m.audits[q.Dataset]
	if trail == nil {
		return
	}
	q.Truncated = len(trail.deletes) == maxAuditedDeletes
	for _, e := range slices.Concat(trail.deletes, trail.others) {
		olderThanAGap := q.Truncated && e.Time < trail.deletes[0].Time
		if e.Action != AuditConfigure && !olderThanAGap {
			q.Times = append(q.Times, e.Time)
		}
	}
	slices.Sort(q.Times)
}

func (q *AskDeleteTimes) reply(c *codec.Codec) {
	codec.List(c, &q.Times, codec.Signed)
	c.Flag(&q.Truncated)
	codec.Signed(c, &q.EraseWithin)
}
