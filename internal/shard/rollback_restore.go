package shard

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// A restore changes a backup's snapshots directly, before any log has them: see rollback.Restore.

// Parts returns the shard's part of each dataset that it has heard of, or has keys of, in no order.
func (m *Machine) Parts() (parts []Part) {
	for id := range m.catalog.datasets {
		parts = append(parts, m.part(id))
	}
	for id := range m.memories {
		if !m.catalog.Has(id) {
			parts = append(parts, m.part(id))
		}
	}
	return parts
}

// ReconcileSnapshot does for a history that is to begin at start what the records do in a log. now is the latest stamp
// in the backup. It leaves the shard only the receipts of its own keys, since no old position can be lost again.
func (m *Machine) ReconcileSnapshot(r *Reconcile, sources *ReconcileSources, start logtypes.Position, now logtypes.Time) {
	c, mem := m.catalog, m.memory(r.Dataset)
	if c.isHome(r.Dataset) && r.Clear {
		m.noteCarriedDrop(r.Dataset, r.Metadata.Settings, start)
		m.recallDrop(r.Metadata.Settings, now)
	}
	// No copy of a delete is on its way, so the home's loss matters only if one from it is here.
	m.reconciliation.addHomeLosses(without(r.HomeLosses, func(l Loss) bool {
		return c.isHome(r.Dataset) || !mem.deletes.Any(func(d Receipt) bool { return logtypes.Position(d.Content) > l.Kept })
	}))
	m.recallLostDeletes(r, now)
	r.apply(c)
	sources.apply(c)
	c.Changed = max(c.Changed, 1) // also in a shard that has had no record

	latest := map[Key]Receipt{}
	for _, receipt := range append(slices.Collect(mem.batches.All()), r.Receipts...) {
		isOwn := c.layout.Owner(r.Dataset, receipt.Key, r.Metadata.Route.To) == c.shard
		if isOwn && !r.forgets(receipt) && receipt.Kept >= latest[receipt.Key].Kept {
			latest[receipt.Key] = receipt
		}
	}
	mem.batches, mem.horizon, mem.keyless, mem.extent = idempotency.Table{}, r.Horizon, r.Keyless, max(mem.extent, r.Extent)
	oldestFirst := func(a, b Receipt) int { return cmp.Or(cmp.Compare(a.Kept, b.Kept), bytes.Compare(a.Key[:], b.Key[:])) }
	for _, receipt := range slices.SortedFunc(maps.Values(latest), oldestFirst) {
		if receipt.Shard != c.shard && m.service.Started() {
			receipt.Kept = max(receipt.Kept, now) // as in a handover: this shard's service has not aged it
		}
		mem.batches.Add(receipt)
	}
}

// EnlistInSnapshot does what an Enlist does in a log.
func (m *Machine) EnlistInSnapshot(id DatasetID) {
	(&Enlist{Dataset: id}).apply(m.catalog)
	m.catalog.Changed = max(m.catalog.Changed, 1)
}

// A Restoration is what all shards are told of one restore.
type Restoration struct {
	Epoch     Epoch
	KeyWindow time.Duration
	// Time is when the restore was made, or zero if that is not known.
	Time logtypes.Time
	// KeepsLineage needs cluster version 4: see rollback_lineage.go.
	KeepsLineage bool
	// FlagsBlocks is set if the cluster is founded at version 5 or later, and so has no NoteFinalized of that version to come.
	FlagsBlocks bool
}

// StartHistory begins an epoch, and drops all that refers to the old cluster's readers, or to blobs that a backup lacks.
// With a floor and no checkpoint, readers ask the log for the catalog until retention writes one.
func (m *Machine) StartHistory(start logtypes.Position, r Restoration) {
	c := m.catalog
	if r.KeepsLineage {
		m.keepLineage(start)
	}
	c.Position, c.Floor = start, start
	if c.Changed != 0 {
		c.Changed = start
	}
	c.Checkpoints, c.Pins, c.Garbage, c.holds = nil, nil, nil, nil
	c.textDropped, c.textBound, c.ReceiptFiles = 0, 0, nil
	for _, d := range c.datasets {
		d.Slices = nil // Retired stays, since an erasure also forgets the names of fields
		d.hidden.set(nil)
		d.forgetSummaries()
		c.postponeErasure(d)
		for i, b := range d.Blocks {
			bare := *b
			bare.Vector = nil // compactors search again
			d.Blocks[i] = &bare
		}
	}
	if r.FlagsBlocks && m.version < version.V5 {
		c.flagOlderBlocks()
	}
	m.boundPlain()
	m.uploads, m.marks, m.pastTables = nil, nil, nil
	m.requiredList = 0                                                                                // the new cluster numbers its lists afresh
	homeLosses := slices.SortedFunc(slices.Values(m.reconciliation.homeLosses), func(a, b Loss) int { // they were added in no fixed order
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Kept, b.Kept), cmp.Compare(a.Resumed, b.Resumed))
	})
	m.rollbacks = rollbacks{reconciliation: Reconciliation{homeLosses: homeLosses}, lineage: m.lineage}
	m.beginEpoch(r.Epoch, 0, r.KeyWindow)
	m.epochBegunBy, m.hasLostKeys = r.Time, r.KeepsLineage
}

// Rewind takes a snapshot whose stamps followed clocks that were ahead back to the true time, before
// StartHistory. A running log can't do that, since its readers rely on stamps that never fall.
//
// Events keep their times. Those that were expired too early return if their blocks still hold them.
// There are none unless the cluster's witnessed time, which is zero if it kept none, was ahead too.
// all has the backup's machines, by shard.
func (m *Machine) Rewind(now, witnessed logtypes.Time, all []*Machine) {
	c := m.catalog
	if c.Time <= now {
		return
	}
	back := func(times ...*logtypes.Time) {
		for _, t := range times {
			*t = min(*t, now)
		}
	}
	stamp := c.Time
	tooEarly := stamp - now // at most
	if witnessed != 0 && witnessed <= now {
		tooEarly = 0
	}
	back(&c.Time, &c.ChangedAt, &c.Released, &c.textHastened)
	m.calls.Rewind(now)
	m.service.Rewind(now)
	m.stalledCalls.rewind(now)
	c.OpenEra = min(c.OpenEra, EraOf(now))
	for id, d := range c.datasets {
		rightly := all[c.layout.Home(id)].rightlyExpired(id, d, stamp, now)
		d.Expiry.Before = min(d.Expiry.Before, max(rightly, d.Expiry.Before-tooEarly, 0), now)
		d.Announcement = nil
		d.sourceTable().rewind()
		back(&d.sourceTable().dropped, &d.Settings.doubts.batches)
		for i, b := range d.Blocks {
			rewound := *b
			back(&rewound.Added, &rewound.Vintage.Earliest, &rewound.Vintage.Latest, &rewound.Vintage.Arrived)
			d.Blocks[i] = &rewound
		}
		for i, t := range d.Tombstones() {
			rewound := *t
			back(&rewound.Deleted)
			d.Tombstones()[i] = &rewound
		}
		if d.protection != nil {
			back(&d.protection.removed)
		}
		for i := range d.RecentRemovals() {
			r := &d.RecentRemovals()[i]
			back(&r.Stamp, &r.Time, &r.Taken.To)
		}
		for i := range d.Retired {
			back(&d.Retired[i].Time)
		}
		for i := range d.Deletes {
			back(&d.Deletes[i].Time)
		}
	}
	for _, mem := range m.memories {
		// Keys from before now may have been forgotten, so those that tell their age stay refused.
		back(&mem.horizon, &mem.deleteHorizon, &mem.reached, &mem.keyless, &mem.lastPlain, &mem.filledAt, &mem.forgotten.timelessKept)
		mem.stalled.rewind(now)
		mem.claims.rewind(now)
	}
	for i := range m.reconciliation.Salvaged {
		back(&m.reconciliation.Salvaged[i].KeylessUntil)
	}
	for _, trail := range m.audits {
		for _, entries := range [][]AuditEntry{trail.deletes, trail.others} {
			for i := range entries {
				back(&entries[i].Time)
			}
		}
	}
	m.rules.Rewind(now, back)
}

// RewindPurges keeps the purges in their order with the tenants of a control state that is rewound to now. Those that are later than their tenants stay.
func (m *Machine) RewindPurges(now logtypes.Time, isLater func(TenantID, logtypes.Time) bool) {
	for tenant, at := range m.catalog.purged {
		if !isLater(tenant, at) {
			m.catalog.purged[tenant] = min(at, now)
		}
	}
}

// settingsLag is how long the other shards are taken to go by settings that the home has changed, unless their expiry shows more.
const settingsLag = time.Minute

// rightlyExpired returns the time below which d's retentions, present and past, may have expired events by the true time.
// stamp is the last of d's shard. m is the home, whose audit trail may or may not have been rewound.
func (m *Machine) rightlyExpired(id DatasetID, d *Dataset, stamp, now logtypes.Time) logtypes.Time {
	shortest, reach := d.Settings.Retention, now.Add(-d.Settings.Retention)
	add := func(retention time.Duration, until logtypes.Time) {
		if d.Expiry.Before > stamp.Add(-shortest) { // no later retention can have made the expiry
			until = now
		}
		shortest, reach = min(shortest, retention), max(reach, until.Add(-retention))
	}
	entries, until := cmp.Or(m.audits[id], &auditTrail{}).others, now
	for _, e := range slices.Backward(entries) {
		if e.Action == AuditDrop {
			return reach
		}
		if e.Settings.Retention != 0 {
			add(e.Settings.Retention, until)
		}
		until = min(e.Time.Add(settingsLag), now)
	}
	if len(entries) == MaxAuditedOthers {
		add(0, until) // what has left the trail may have been of any length
	}
	return reach
}
