package shard

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// The copy that a log goes on from after an accepted loss may be so far behind that it names
// blocks which have been merged and collected since. Their events are then in blocks that only the
// lost records named. But nothing is collected before a checkpoint covers it, so the blob store
// has a catalog that names those. A round of reconciliation takes such a dataset from there.
//
// A checkpoint has only the latest keys (see checkpoint_keys.go). If those don't reach back to the
// copy, some of the batches that it adds can't be told from new ones when they are sent again.
// Until their keys would have been forgotten anyway, all of the dataset's shards then refuse every
// unknown key that may be one of them. That is why only the datasets that could not otherwise be
// read whole are salvaged: see plan.Dataset.Salvages.

// Salvaged says that a dataset was taken from the checkpoint at a position that the log has lost.
type Salvaged struct {
	Dataset DatasetID
	At      logtypes.Position
	// KeylessUntil is the checkpoint's time if it added batches whose keys may be unknown. Otherwise it is zero.
	KeylessUntil logtypes.Time
}

// Salvage carries a part of what [Catalog.Salvage] returned, followed by the checkpoint's
// trailer. The last part makes it take effect.
// Only an unreconciled shard takes it, and that has no readers, so none ever replays one.
//
// Outcomes: Applied, Stale.
type Salvage struct {
	Round  uint64
	Offset uint64
	Part   []byte
	// Digest is zero except in the last part.
	Digest Digest
	// KeepRetired lets the erasures that were under way finish. Only cluster version 2 leaves it out.
	KeepRetired bool
}

// AskSurvivor is AskCatalog for a round of reconciliation. An unreconciled shard answers it.
type AskSurvivor struct{ AskCatalog }

func (*Salvage) apply(*Catalog) Verdict { return Verdict{} }

func (r *Salvage) code(c *codec.Codec) {
	codec.Number(c, &r.Round)
	codec.Number(c, &r.Offset)
	c.Bytes(&r.Part)
	c.Raw(r.Digest[:])
	c.Sections(codec.FlagSection(tagKeepRetired, &r.KeepRetired))
}

// MayBeCheckpoint tells most other blobs from checkpoints by their first byte.
func MayBeCheckpoint(first byte) bool { return first == formatVersion }

// LostCheckpoint decodes a blob if it is a checkpoint of the records that follow l.Kept, and otherwise returns nil.
func (l Loss) LostCheckpoint(layout Layout, blob []byte) *Catalog {
	image, _ := SplitCheckpoint(blob)
	c, err := LoadCatalog(layout, l.Shard, image, digestOf(image))
	if err != nil || c.Position <= l.Kept || c.Position.History() != l.Kept.History() {
		return nil
	}
	return c
}

// Salvage encodes what a checkpoint has of some datasets.
func (c *Catalog) Salvage(ids []DatasetID) ([]byte, Digest) {
	excerpt := NewCatalog(c.layout, c.shard)
	excerpt.Position, excerpt.Time, excerpt.datasets = c.Position, c.Time, map[DatasetID]*Dataset{}
	for _, id := range ids {
		excerpt.datasets[id] = c.lookup(id)
	}
	excerpt.purged = c.purged
	return excerpt.Encode()
}

// Uncollectable returns the garbage that nobody may delete as long as c is the newest checkpoint: see Upkeep.Covered.
func (c *Catalog) Uncollectable() map[BlobID]bool {
	covered, blobs := c.Floor, map[BlobID]bool{}
	for _, earlier := range c.Checkpoints {
		covered = max(covered, earlier.At)
	}
	for _, g := range c.Garbage {
		if g.Removed > covered {
			blobs[g.Blob] = true
		}
	}
	return blobs
}

func (d *Dataset) blobs() map[BlobID]bool {
	blobs := make(map[BlobID]bool, len(d.Blocks))
	for _, b := range d.Blocks {
		blobs[b.Blob] = true
	}
	for _, t := range d.Tombstones() {
		blobs[t.Blob] = true
	}
	return blobs
}

func (r *Salvage) judgeRound(m *Machine) Outcome {
	state := &m.reconciliation
	switch have := uint64(len(m.salvage)); {
	case !state.inRound(r.Round) || !state.Unreconciled || r.Offset > have:
		return Stale
	case r.Offset < have: // a repeat
		return Applied
	}
	m.salvage = append(m.salvage, r.Part...)
	if r.Digest == (Digest{}) {
		return Applied
	}
	later, err := LoadCatalog(m.catalog.layout, m.catalog.shard, m.salvage, r.Digest)
	if err != nil {
		return Stale
	}
	for tenant, at := range later.purged {
		lazymap.Put(&m.catalog.purged, tenant, at)
	}
	keys := keysIn(m.salvage)
	for _, id := range later.Datasets() {
		if state.SalvagedAt(id) < later.Position {
			if !r.KeepRetired {
				later.datasets[id].Retired = nil
			}
			m.adopt(id, later, m.adoptKeys(id, keys))
		}
	}
	return Applied
}

// adoptKeys adds a dataset's receipts from the records that were lost, and reports whether those are all.
func (m *Machine) adoptKeys(id DatasetID, all map[DatasetID]recentKeys) (complete bool) {
	keys, ok := all[id]
	if !ok {
		return false
	}
	mem, losses := m.memory(id), m.reconciliation.Losses
	kept := losses[len(losses)-1].Kept
	mem.horizon = max(mem.horizon, keys.horizon)
	for _, receipt := range keys.receipts {
		if receipt.Position > kept {
			receipt.Kept = max(receipt.Kept, m.catalog.Time)
			mem.batches.Add(receipt)
		}
	}
	m.adoptCalls(id, keys.calls, kept)
	return keys.after <= kept
}

// adopt replaces a dataset with a later catalog's. Its blocks get new ids, since the log may have
// kept uncommitted records that gave out the same ones. What goes by the old ids is worked out again.
func (m *Machine) adopt(id DatasetID, later *Catalog, hasKeys bool) {
	c := m.catalog
	old, d := c.lookup(id), later.datasets[id]
	salvaged := Salvaged{Dataset: id, At: later.Position}
	if !hasKeys && len(d.Blocks) > 0 && d.RowsIngested > old.RowsIngested {
		salvaged.KeylessUntil = later.Time
	}
	m.reconciliation.Salvaged = append(m.reconciliation.Salvaged, salvaged)
	if mem := m.memories[id]; mem != nil && mem.lastPlain != 0 && d.RowsIngested > old.RowsIngested {
		mem.lastPlain = later.Time
	}

	m.forgetRetired(c.Position)

	// The blobs that only the old state named are left to the search for orphans.
	live := d.blobs()
	c.Garbage = without(c.Garbage, func(g Garbage) bool { return live[g.Blob] })
	d.Slices = nil
	d.hidden.set(nil)
	d.zones.set(nil)
	d.forgetSummaries()
	d.Listed = d.Listed || old.Listed
	for _, b := range d.Blocks {
		c.lastBlock++
		b.ID, b.Vector = c.lastBlock, nil
	}
	c.noteTextDropped()
	c.commit(id, d)
}

// SalvagedAt returns the position of the last checkpoint that a dataset was taken from, or zero.
func (r *Reconciliation) SalvagedAt(id DatasetID) (at logtypes.Position) {
	for _, s := range r.Salvaged {
		if s.Dataset == id {
			at = max(at, s.At)
		}
	}
	return at
}

// LossesOf returns the shard's losses, less the records that a dataset has got back.
func (r *Reconciliation) LossesOf(id DatasetID) []Loss {
	losses := slices.Clone(r.Losses)
	for i, l := range losses {
		for _, s := range r.Salvaged {
			if s.Dataset == id && l.Kept < s.At && s.At < l.Resumed {
				losses[i].Kept = max(losses[i].Kept, s.At)
			}
		}
	}
	return losses
}

// KeylessUntil returns the time of the last checkpoint that gave a dataset batches without their keys, or zero.
func (r *Reconciliation) KeylessUntil(id DatasetID) (until logtypes.Time) {
	for _, s := range r.Salvaged {
		if s.Dataset == id {
			until = max(until, s.KeylessUntil)
		}
	}
	return until
}

// keyless is what memory.keyless must become in all of a dataset's shards, by what this one knows.
// A key's window may start after its batch was saved (see windowStart), but by no more than maxKeyLead.
func (m *Machine) keyless(id DatasetID) (kept logtypes.Time) {
	if until := m.reconciliation.KeylessUntil(id); until != 0 {
		kept = until.Add(maxKeyLead)
	}
	if mem := m.memories[id]; mem != nil {
		kept = max(kept, mem.keyless)
	}
	return kept
}

// mayLackReceipt reports whether an unknown key, within the window, may be that of a batch that is here.
func (m *Machine) mayLackReceipt(mem *memory, keyTime logtypes.Time, window time.Duration) bool {
	return mem.keyless != 0 && max(keyTime, m.aged(mem, window)) <= mem.keyless
}

// keyless is the part of that rule which a Salvage record brings by itself, without a Reconcile
// record's section. Stored histories replay by it.
func (r *Reconciliation) keyless(data *Data) (out []Conflict) {
	until := r.KeylessUntil(data.Dataset)
	for i, b := range data.Batches {
		if b.Keyed && b.KeyTime != 0 && b.KeyTime <= until {
			out = append(out, Conflict{Batch: uint32(i), Clash: Expired})
		}
	}
	return out
}

func (m *Machine) salvageSection() codec.Section {
	r := &m.reconciliation
	return codec.Optional(tagSalvage, len(r.Salvaged) > 0 || len(m.salvage) > 0, func(c *codec.Codec) {
		codec.List(c, &r.Salvaged, codeSalvaged)
		c.Bytes(&m.salvage)
	})

}

func keylessSection(t *logtypes.Time) codec.Section {
	return codec.Optional(tagKeyless, *t != 0, func(c *codec.Codec) { codec.Signed(c, t) })
}

func codeSalvaged(c *codec.Codec, s *Salvaged) {
	s.Dataset.code(c)
	codec.Number(c, &s.At)
	codec.Signed(c, &s.KeylessUntil)
}

// LacksReplacement reports whether this part gave up its events for a replacement that a rollback then took from the home.
func (d *Dataset) LacksReplacement() bool {
	return d.emptiedBy > max(d.Settings.Generation, d.Settings.LastDrop)
}
