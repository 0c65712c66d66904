package shard

import (
	"fmt"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A reader that keeps anything derived from a dataset follows effects, and never looks at the kind of a record.
// The functions that change a dataset's rows report the effects, so a new kind of record reports them too.
// TestOnlyKnownFunctionsChangeRows fails if other code changes the rows.

// An EffectKind says how a record changed a dataset's rows in one shard.
type EffectKind uint8

// A reader must treat a kind that it does not know as DatasetReset.
const (
	// DatasetReset means that the rows changed in a way that no other effect describes. Readers must discard what they derived from them.
	DatasetReset EffectKind = iota
	// BlockAdded means that Block brought new rows. The outputs of a compaction bring none.
	BlockAdded
	// RowsDeleted means that Delete hides the matching rows of all earlier blocks.
	RowsDeleted
	// RowsExpired means that Dataset.Expiry may hide more rows.
	RowsExpired
	// BlockSearched means that Block has a new deletion vector. Its visible rows are the same.
	BlockSearched
	// RowsUnchanged means that only settings, keys, sources or the arrangement of blocks changed.
	RowsUnchanged
)

// An Effect is one change that a record made to one dataset.
type Effect struct {
	Dataset DatasetID
	Kind    EffectKind
	// Block is set for BlockAdded and BlockSearched.
	Block *Block
	// Delete is set for RowsDeleted. Origin is then the position of the delete in the dataset's home shard.
	Delete *Predicate
	Origin logtypes.Position
	Dependencies
}

// Dependencies tie a record to records in other shards. A backup that has the record must have those too.
type Dependencies struct {
	// Needs has the last position, by shard, that the record builds on.
	Needs map[logtypes.Shard]logtypes.Position
	// Makes lists the claims that the record makes. Uses is the claim that it waited for, if its batch has event ids.
	Makes []ClaimName
	Uses  ClaimName
}

// A ClaimName identifies a claim by its block, or by its batch's key if the batch has no block.
type ClaimName struct {
	Blob BlobID
	Key  Key
}

// effectList collects the effects of the record that is being replayed.
type effectList struct {
	effects []Effect
	// committed counts the effects whose Dataset is set.
	committed int
}

// ReplayEffects is Replay, and also returns the record's effects in order. Every dataset that the record changed has at least one.
func (c *Catalog) ReplayEffects(e logtypes.Entry) (Record, []Effect, error) {
	var list effectList
	c.reported = &list
	record, err := c.Replay(e)
	c.reported = nil
	if err == nil && list.committed < len(list.effects) {
		err = fmt.Errorf("%w: the %T at %d changed a dataset and did not commit it", ErrDiverged, record, e.Position)
	}
	return record, list.effects, err
}

// report notes an effect on the dataset that the next commit stores.
func (c *Catalog) report(e Effect) {
	if c.reported != nil {
		c.reported.effects = append(c.reported.effects, e)
	}
}

// commitEffects assigns the effects reported since the last commit to a dataset.
func (c *Catalog) commitEffects(id DatasetID) {
	list := c.reported
	if list == nil {
		return
	}
	if list.committed == len(list.effects) {
		c.report(Effect{Kind: RowsUnchanged})
	}
	for ; list.committed < len(list.effects); list.committed++ {
		list.effects[list.committed].Dataset = id
	}
}

// reportDependencies gives them an effect of their own.
func (c *Catalog) reportDependencies(id DatasetID, d Dependencies) {
	c.report(Effect{Kind: RowsUnchanged, Dependencies: d})
	c.commitEffects(id)
}

// addDelete hides the rows that match a predicate. Origin is zero in the dataset's home shard.
func (c *Catalog) addDelete(d *Dataset, p Predicate, origin logtypes.Position) {
	d.Deletes = append(d.Deletes, p)
	if origin == 0 {
		origin = c.Position
	}
	c.report(Effect{Kind: RowsDeleted, Delete: &p, Origin: origin})
}

// setExpiry counts a lower limit as a reset, because readers may still hold rows that only the old limit hid.
func (c *Catalog) setExpiry(d *Dataset, e Expiry) {
	switch old := d.Expiry; {
	case old.Position != 0 && (e.Position == 0 || e.Before < old.Before):
		c.report(Effect{Kind: DatasetReset})
	case e != old:
		c.report(Effect{Kind: RowsExpired})
	}
	if e != d.Expiry {
		c.dropSummaries(d, func(s *Summary) bool { return s.Times.From < max(e.Before, d.Expiry.Before) })
	}
	d.Expiry = e
}

// removeAllBlocks empties a dataset's part in this shard.
func (c *Catalog) removeAllBlocks(d *Dataset) {
	c.report(Effect{Kind: DatasetReset})
	c.removeHidden(d, func(*Block) bool { return true })
}

// reportRemoved reports a reset if any of the blocks still had a visible row.
func (c *Catalog) reportRemoved(d *Dataset, removed []*Block) {
	for i := 0; c.reported != nil && i < len(removed); i++ {
		if !d.WhollyHidden(removed[i]) {
			c.report(Effect{Kind: DatasetReset})
			return
		}
	}
}

func (r *Claim) names() (names []ClaimName) {
	for _, b := range r.Batches {
		name := ClaimName{Blob: b.Blob}
		if b.Blob == (BlobID{}) {
			name.Key = b.Key
		}
		if len(names) == 0 || names[len(names)-1] != name {
			names = append(names, name)
		}
	}
	return names
}

// lastBatches returns the position, by shard, of the last batch of any source that the record hands over.
func (r *TakeSources) lastBatches() map[logtypes.Shard]logtypes.Position {
	positions := map[logtypes.Shard]logtypes.Position{}
	for _, source := range r.Sources {
		last := source.Last()
		positions[last.Shard] = max(positions[last.Shard], last.Position)
	}
	return positions
}
