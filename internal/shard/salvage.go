package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// The copy that a log goes on from after an accepted loss may be so far behind that it names
// blocks which have been merged and collected since. Their events are then in blocks that only the
// lost records named. But nothing is collected before a checkpoint covers it, so the blob store
// has a catalog that names those. A round of reconciliation takes such a dataset from there.
//
// A checkpoint has no keys, so the batches that it adds can't be told from new ones if they are
// sent again. That is why only the datasets that could not otherwise be read are salvaged.

// Salvaged says that a dataset was taken from the checkpoint at a position that the log has lost.
type Salvaged struct {
	Dataset DatasetID
	At      logtypes.Position
	// KeylessUntil is the checkpoint's time if it added batches, whose keys are unknown. Otherwise it is zero.
	KeylessUntil logtypes.Time
}

// Salvage carries a part of what [Catalog.Salvage] returned. The last part makes it take effect.
// Only an unreconciled shard takes it, and that has no readers, so none ever replays one.
//
// Outcomes: Applied, Stale.
type Salvage struct {
	Round  uint64
	Offset uint64
	Part   []byte
	// Digest is zero except in the last part.
	Digest Digest
}

// AskSurvivor is AskCatalog for a round of reconciliation. An unreconciled shard answers it.
type AskSurvivor struct{ AskCatalog }

func (*Salvage) kind() kind             { return kindSalvage }
func (*AskSurvivor) kind() kind         { return kindAskSurvivor }
func (*Salvage) apply(*Catalog) Verdict { return Verdict{} }

func (r *Salvage) code(c *codec) {
	number(c, &r.Round)
	number(c, &r.Offset)
	c.bytes(&r.Part)
	c.raw(r.Digest[:])
}

// MayBeCheckpoint tells most other blobs from checkpoints by their first byte.
func MayBeCheckpoint(first byte) bool { return first == formatVersion }

// LostCheckpoint decodes a blob if it is a checkpoint of the records that follow l.Kept, and otherwise returns nil.
func (l Loss) LostCheckpoint(layout Layout, blob []byte) *Catalog {
	c, err := LoadCatalog(layout, l.Shard, blob, digestOf(blob))
	if err != nil || c.Position <= l.Kept || c.Position.History() != l.Kept.History() {
		return nil
	}
	return c
}

// Salvage encodes what a later checkpoint has of the datasets in which c names a block that
// has gone, and that the checkpoint does without. It returns nil if there is no such dataset.
func (c *Catalog) Salvage(later *Catalog, gone map[BlobID]bool) ([]byte, Digest) {
	excerpt := NewCatalog(c.layout, c.shard)
	excerpt.Position, excerpt.Time, excerpt.datasets = later.Position, later.Time, map[DatasetID]*Dataset{}
	for id, d := range c.datasets {
		live := later.lookup(id).blobs()
		if slices.ContainsFunc(d.Blocks, func(b *Block) bool { return gone[b.Blob] && !live[b.Blob] }) {
			excerpt.datasets[id] = later.lookup(id)
		}
	}
	if len(excerpt.datasets) == 0 {
		return nil, Digest{}
	}
	return excerpt.Encode()
}

func (d *Dataset) blobs() map[BlobID]bool {
	blobs := make(map[BlobID]bool, len(d.Blocks))
	for _, b := range d.Blocks {
		blobs[b.Blob] = true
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
	for _, id := range later.Datasets() {
		if state.SalvagedAt(id) < later.Position {
			m.adopt(id, later)
		}
	}
	return Applied
}

// adopt replaces a dataset with a later catalog's. Its blocks get new ids, since the log may have
// kept uncommitted records that gave out the same ones. What goes by the old ids is worked out again.
func (m *Machine) adopt(id DatasetID, later *Catalog) {
	c := m.catalog
	old, d := c.lookup(id), later.datasets[id]
	salvaged := Salvaged{Dataset: id, At: later.Position}
	if d.RowsIngested > old.RowsIngested {
		salvaged.KeylessUntil = later.Time
	}
	m.reconciliation.Salvaged = append(m.reconciliation.Salvaged, salvaged)

	// The blobs that only the old state named are left to the search for orphans.
	live := d.blobs()
	c.Garbage = without(c.Garbage, func(g Garbage) bool { return live[g.Blob] })
	d.hidden, d.Retired, d.Slices, d.zones = nil, nil, nil, nil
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

// keyless returns conflicts for the batches that a salvaged checkpoint may hold, going by their keys'
// times. It is for batches whose keys are not remembered. Saving one could count it twice.
func (r *Reconciliation) keyless(data *Data) (out []Conflict) {
	var until logtypes.Time
	for _, s := range r.Salvaged {
		if s.Dataset == data.Dataset {
			until = max(until, s.KeylessUntil)
		}
	}
	for i, b := range data.Batches {
		if b.Keyed && b.KeyTime != 0 && b.KeyTime <= until {
			out = append(out, Conflict{Batch: uint32(i), Clash: Expired})
		}
	}
	return out
}

func (m *Machine) salvageSection() section {
	r := &m.reconciliation
	return section{tagSalvage, len(r.Salvaged) > 0 || len(m.salvage) > 0, func(c *codec) {
		list(c, &r.Salvaged, codeSalvaged)
		c.bytes(&m.salvage)
	}}
}

func codeSalvaged(c *codec, s *Salvaged) {
	s.Dataset.code(c)
	number(c, &s.At)
	signed(c, &s.KeylessUntil)
}
