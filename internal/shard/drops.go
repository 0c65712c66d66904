package shard

import (
	"cmp"
	"crypto/sha256"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// After an accepted loss, and in a backup, a dataset's shards are from different moments. A drop may
// then be in some and not in others, and its repeat can't mend that: a home that has the drop does nothing,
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
	fresh.Version, fresh.LastDrop, fresh.DropKey, fresh.Doubts = s.Version, s.LastDrop, s.DropKey, s.Doubts
	return fresh
}

// Doubts says which calls the home shard may have forgotten, although events that came after them are left.
// Their repeats would look new and take those events, so unknown keys that may be that old are refused.
// Each is zero, or the latest time that such a call's UUIDv7 key can tell.
type Doubts struct {
	Deletes, Drops logtypes.Time
	// Batches is the reverse: the time of a delete or a drop that has survived, although batches from before it may be lost.
	// Sent again, they would land above it and bring its events back. So unknown UUIDv7 keys up to then are refused.
	Batches logtypes.Time
}

func (d Doubts) conflicts(batches []Batch) (out []Conflict) {
	for i, b := range batches {
		if d.Batches != 0 && b.Keyed && b.KeyTime != 0 && b.KeyTime <= d.Batches {
			out = append(out, Conflict{Batch: uint32(i), Clash: Outdated})
		}
	}
	return out
}

// Remembered sums up the deletes and drops of a dataset that a shard has receipts for. Each field is the highest of any.
type Remembered struct {
	Origin logtypes.Position
	Kept   logtypes.Time
	// Span is known only in the home.
	Span uint32
}

func (m *Machine) remembered(id DatasetID) (all Remembered) {
	mem, isHome := m.memories[id], m.catalog.isHome(id)
	for i := 0; mem != nil && i < len(mem.deletes.receipts); i++ {
		r := &mem.deletes.receipts[i]
		origin := logtypes.Position(r.Content)
		if isHome {
			origin, all.Span = r.Position, max(all.Span, uint32(r.Shard))
		}
		all.Origin, all.Kept = max(all.Origin, origin), max(all.Kept, r.Kept)
	}
	return all
}

func (r *Remembered) section() codec.Section {
	return codec.Optional(tagRemembered, *r != Remembered{}, func(c *codec.Codec) {
		codec.Number(c, &r.Origin)
		codec.Signed(c, &r.Kept)
		codec.Number(c, &r.Span)
	})

}

// Raise covers the calls up to now: deletes, and drops if the home has lost one of those.
//
// The home is not alone in knowing a delete's key (see Delete.ByKey). But a shard that joined the
// dataset afterwards never had the delete, and a checkpoint keeps no such keys. The last drop's key is in
// the settings, but there may have been others before it.
func (d *Doubts) Raise(now logtypes.Time, drops bool) {
	d.Deletes = max(d.Deletes, now.Add(maxKeyLead))
	if drops {
		d.Drops = d.Deletes
	}
}

// MayHaveJoined reports whether the part, which is so many shards after its home, may have joined the read set after
// the home had that route. A shard that takes batches by the route stays in the read set until a change has ended
// that, and takes no more until a second one.
func (p Part) MayHaveJoined(offset uint32, home Route) bool {
	change := p.Metadata.Route.Change
	return change > home.Change+1 || change > home.Change && offset >= uint32(home.To)
}

// Parts returns the shard's part of each dataset that it has had a share in.
func (m *Machine) Parts() (parts []Part) {
	for _, id := range m.catalog.Datasets() {
		if p := m.part(id); !p.IsNameOnly() {
			parts = append(parts, p)
		}
	}
	return parts
}

// IsNameOnly reports whether the shard only lists the dataset, or has been told that it is about to spread there.
func (p Part) IsNameOnly() bool {
	return !p.Metadata.Exists && p.Metadata.Route.Change == 0 && p.Metadata.Settings.Version == 0 && !p.HasBlocks
}

func (m *Machine) part(id DatasetID) Part {
	d := m.catalog.lookup(id)
	p := Part{Dataset: id, Metadata: d.Metadata, HasBlocks: len(d.Blocks) > 0, RowsIngested: d.RowsIngested}
	if mem := m.memories[id]; mem != nil && d.Settings.Dropping {
		_, p.Swept = mem.deletes.find(DeleteOfDrop(id, d.Settings.Version).Key)
	}
	return p
}

// clear does to a part that predates a drop what the drop's delete would have done.
func (c *Catalog) clear(d *Dataset) {
	c.removeHidden(d, func(*Block) bool { return true })
	d.forgetFields()
	d.Expiry = Expiry{}
	d.sources.drop(c.Time)
}

// noteCarriedDrop gives the home what the delete of the settings' last drop would have left there, had that been
// at a position. By its receipt, the repeat of an earlier delete keeps away from the next dataset.
func (m *Machine) noteCarriedDrop(id DatasetID, s Settings, at logtypes.Position) {
	mem := m.memory(id)
	key, content := DeleteOfDrop(id, s.LastDrop).identity()
	if _, known := mem.deletes.find(key); !known {
		hash, tail := content.ofDelete(Meaning{}, false)
		mem.deletes.add(Receipt{key, hash, tail, 1, at, m.catalog.Time})
		m.audit(id, AuditEntry{Action: AuditDrop, Caller: cmp.Or(m.catalog.lookup(id).Settings.DroppedBy, "recovery")})
	}
}

// recallDrop has the home know the key of the settings' last drop, for a whole window from now.
func (m *Machine) recallDrop(s Settings, now logtypes.Time) {
	if _, known := m.calls[s.DropKey]; !known && s.DropKey != (Key{}) {
		m.putCall(s.DropKey, callMemory{
			until: now.Add(callKeyWindow), position: max(m.catalog.Position, 1),
			content: xxh3.HashString(DropContent), hash: sha256.Sum256([]byte(DropContent)),
		})
	}
}
