package shard

import (
	"cmp"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// After an accepted loss, and in a backup, a dataset's shards are from different moments. A drop may
// then be in some and not in others, and its repeat can't repair that: a home that has the drop does nothing,
// and one that lacks it would drop the next dataset of that name. So whoever makes the shards consistent
// finishes the last drop that any of them knows of, and gives its key back to the home.
//
// No position is needed to tell which events that drop takes. A shard's settings have the drop before the shard
// takes a batch of the next dataset, so a shard whose settings are from before the drop has nothing else.

// DropContent is what a drop asks for, as in NewCall.
const DropContent = "drop"

// DeleteOfDrop returns the delete of the drop that began at a version.
func DeleteOfDrop(id DatasetID, version uint64) *Delete {
	return &Delete{
		Dataset: id, Where: "true", Covers: Always, ForgetFields: true, DropVersion: version,
		Key: KeyOf(fmt.Sprint("\x00drop ", version)), // no header can hold that key
	}
}

// Predates reports whether all that the part holds is from before a drop. latest has
// the highest version of the settings in any shard.
//
// Only the home takes batches during a drop. Once it has had the drop's delete, they are the next dataset's.
func (p Part) Predates(latest Settings) bool {
	s := p.Metadata.Settings
	return s.Version < latest.LastDrop || s.Dropping && !p.Swept
}

// AfterDrop returns the settings that a finished drop leaves, with s's version.
func (s Settings) AfterDrop() Settings {
	fresh := DefaultSettings
	fresh.Version, fresh.LastDrop, fresh.DropKey, fresh.doubts, fresh.Generation = s.Version, s.LastDrop, s.DropKey, s.doubts, s.Generation
	return fresh
}

// deleteSpan returns the most shards that any delete or drop which the home remembers went to. It is zero in other shards.
func (m *Machine) deleteSpan(id DatasetID) (span uint32) {
	if mem := m.memories[id]; mem != nil && m.catalog.isHome(id) {
		for r := range mem.deletes.All() {
			span = max(span, uint32(r.Shard))
		}
	}
	return span
}

// IsNameOnly reports whether the shard only lists the dataset, or has been told that it is about to spread there.
func (p Part) IsNameOnly() bool {
	return !p.Metadata.Exists && p.Metadata.Route.Change == 0 && p.Metadata.Settings.Version == 0 && !p.HasBlocks
}

func (m *Machine) part(id DatasetID) Part {
	d := m.catalog.lookup(id)
	p := Part{Dataset: id, Metadata: d.Metadata, HasBlocks: len(d.Blocks) > 0}
	if mem := m.memories[id]; mem != nil && d.Settings.Dropping {
		_, p.Swept = mem.deletes.Find(DeleteOfDrop(id, d.Settings.Version).Key)
	}
	return p
}

// clear does to a part that predates a drop what the drop's delete would have done.
func (c *Catalog) clear(d *Dataset) {
	c.removeAllBlocks(d)
	c.dropAllTombstones(d)
	c.endRemovals(d, Always.To)
	d.forgetFields()
	c.setExpiry(d, Expiry{})
	d.sourceTable().drop(c.Time)
	d.origin = nil
}

// noteCarriedDrop gives the home what the delete of the settings' last drop would have left there, had that been
// at a position. By its receipt, the repeat of an earlier delete keeps away from the next dataset.
func (m *Machine) noteCarriedDrop(id DatasetID, s Settings, at logtypes.Position) {
	mem := m.memory(id)
	key, content := DeleteOfDrop(id, s.LastDrop).identity()
	if _, known := mem.deletes.Find(key); !known {
		hash, tail := deleteContent(content, Meaning{}, false)
		mem.deletes.Add(Receipt{Key: key, Content: hash, Tail: tail, Shard: 1, Position: at, Kept: m.catalog.Time})
		m.audit(id, AuditEntry{Action: AuditDrop, Caller: cmp.Or(m.catalog.lookup(id).Settings.DroppedBy, "recovery")})
	}
}

// recallDrop has the home know the key of the settings' last drop, for a whole window from now.
func (m *Machine) recallDrop(s Settings, now logtypes.Time) {
	call := idempotency.NewCall(idempotency.Date{Earliest: 1}, "", "any", DropContent)
	call.Key = s.DropKey
	if call.Key != (Key{}) && !m.calls.Recall(&call).Known {
		m.calls.RecordKey(m.now(), &call, now, max(m.catalog.Position, 1))
	}
}
