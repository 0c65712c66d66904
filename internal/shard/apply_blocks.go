package shard

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// admit is the part of a Data verdict that comes before keys.
func (r *Data) admit(c *Catalog, d *Dataset) Outcome {
	for i := range r.Batches {
		if r.Replaces == nil && !c.accepts(r.Dataset, d, r.Batches[i].Key) || r.Replaces != nil && !c.isHome(r.Dataset) {
			return WrongShard
		}
	}
	if r.FieldsSince != 0 && r.FieldsSince != d.fieldsSince {
		return StaleFields
	}
	return Applied
}

func (r *Data) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	if o := r.admit(c, d); o != Applied {
		return void(o)
	}
	if r.Replaces != nil {
		c.beginGeneration(d, r.Replaces, r.Block)
	}
	d.Exists = c.isHome(r.Dataset)
	c.ingest(d, r.Block, r.Fields)
	added := d.Blocks[len(d.Blocks)-1]
	added.Vintage, added.HasIDs = r.vintage(), r.HasIDs
	if r.Screened != nil && d.protection == nil { // so that it hears of the delete of a node whose view is stale too
		d.protection = &protection{}
	}
	c.advanceSources(d, r.Batches)
	c.KeyWindow = r.KeyWindow
	c.commit(r.Dataset, d)
	return Verdict{FieldsSince: d.fieldsSince, Emptied: r.Replaces != nil}
}

func (r *Data) vintage() Vintage { return *cmp.Or(r.Vintage, &Vintage{}) }

func (c *Catalog) ingest(d *Dataset, u Upload, fields []Field) {
	d.RowsIngested += uint64(u.Rows)
	d.addFields(fields)
	d.fieldsSince = cmp.Or(d.fieldsSince, c.Position)
	c.addBlock(d, u, c.Position)
	c.report(Effect{Kind: BlockAdded, Block: d.Blocks[len(d.Blocks)-1], Dependencies: Dependencies{Uses: ClaimName{Blob: u.Blob}}})
}

// addBlock may append in place, since no snapshot reaches past the old length.
func (c *Catalog) addBlock(d *Dataset, u Upload, stamp logtypes.Position) {
	c.lastBlock++
	d.Blocks = append(d.Blocks, &Block{Upload: u, ID: c.lastBlock, Stamp: stamp, Added: c.Time, History: c.history})
}

// removeBlocks buries the blocks that drop picks, and returns them.
func (c *Catalog) removeBlocks(d *Dataset, drop func(*Block) bool) (removed []*Block) {
	d.Blocks = without(d.Blocks, func(b *Block) bool {
		if !drop(b) {
			return false
		}
		removed = append(removed, b)
		c.bury(d, b)
		return true
	})
	c.reportRemoved(d, removed)
	c.releaseDerived(d, removed)
	c.dropSummariesOf(d, removed)
	return removed
}

// releaseDerived must follow every removal of blocks. What was worked out from them goes with them.
func (c *Catalog) releaseDerived(d *Dataset, removed []*Block) {
	c.releaseVectors(d, removed, BlobID{})
	c.dropSlicesOf(d, removed)
}

// removeListed turns into garbage those of some ascending IDs that are live. It looks at
// few of the other blocks, each of which would be a miss in the processor's cache.
func (c *Catalog) removeListed(d *Dataset, ids []BlockID) []*Block {
	kept, removed, rest := make([]*Block, 0, len(d.Blocks)), make([]*Block, 0, len(ids)), d.Blocks
	for _, id := range ids {
		at, live := 0, len(rest) > 0 && rest[0].ID == id // Inputs are mostly neighbours.
		if !live {
			at, live = slices.BinarySearchFunc(rest, id, compareBlock)
		}
		if live {
			kept, removed = append(kept, rest[:at]...), append(removed, rest[at])
			c.Garbage = append(c.Garbage, Garbage{rest[at].Blob, c.Position})
			rest = rest[at+1:]
		}
	}
	d.Blocks = append(kept, rest...)
	c.releaseDerived(d, removed)
	return removed
}

// removeHidden takes out the blocks that a record has left without a visible row. No
// live block is wholly hidden between records, so hides need only look at what is new.
func (c *Catalog) removeHidden(d *Dataset, hides func(*Block) bool) {
	if removed := c.removeBlocks(d, hides); len(removed) > 0 {
		hidden := slices.Clone(d.hidden.all())
		for _, b := range removed {
			hidden = append(hidden, hiddenBlock{b.ID, c.Position})
		}
		slices.SortFunc(hidden, func(a, b hiddenBlock) int { return cmp.Compare(a.id, b.id) })
		d.hidden.set(hidden)
	}
	c.tidy(d)
}

// A compaction can commit past deletes above its stamp, because they hide the
// same rows in its outputs as they did in its inputs. That needs every such
// delete to be still known, and every input's rows to be in no other block.
func (r *Compaction) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	if r.Stamp >= c.Position {
		return void(Stale)
	}
	v := Verdict{Raced: len(d.Deletes) > 0 && d.Deletes[len(d.Deletes)-1].Position > r.Stamp}
	live, taken, hasIDs := 0, false, false
	for _, id := range r.Inputs {
		switch b := d.Block(id); {
		case b != nil:
			live, hasIDs = live+1, hasIDs || b.HasIDs
			v.Raced = v.Raced || d.Expiry.Position > r.Stamp && b.MinTime < d.Expiry.Before
		case d.wasHidden(id):
			v.Raced = true
		default:
			taken = true
		}
	}
	vintage, sameEpoch := d.vintageOf(r.Inputs)
	history, sameHistory := d.historyOf(r.Inputs)
	switch {
	case !sameEpoch || !sameHistory || r.Renews != 0 && (len(r.Outputs) == 0 || r.Renews > c.history):
		v.Outcome = Stale
	case taken || live == 0:
		// With no live input the shard may have left the read set as empty.
		v.Outcome = InputGone
	case d.forgotten > r.Stamp:
		v.Outcome = DeleteForgotten
	default:
		r.addTombstones(d)
		inputs := c.removeListed(d, r.Inputs)
		for _, u := range r.Outputs {
			c.addBlock(d, u, r.Stamp)
			output := d.Blocks[len(d.Blocks)-1]
			output.Vintage, output.History, output.HasIDs = vintage, history, hasIDs
		}
		if r.Renews != 0 {
			d.Blocks[len(d.Blocks)-1].History = r.Renews
		}
		c.relistSummaries(d, r, inputs, d.Blocks[len(d.Blocks)-len(r.Outputs):])
		if slices.ContainsFunc(d.Blocks[len(d.Blocks)-len(r.Outputs):], d.WhollyHidden) {
			firstOutput := d.Blocks[len(d.Blocks)-len(r.Outputs)].ID
			c.removeHidden(d, func(b *Block) bool { return b.ID >= firstOutput && d.WhollyHidden(b) })
		}
		c.tidy(d)
		c.commit(r.Dataset, d)
	}
	return v
}

func (r *Restamp) apply(c *Catalog) Verdict {
	if r.Stamp >= c.Position {
		return void(Stale)
	}
	d := c.lookup(r.Dataset)
	blocks, changed := slices.Clone(d.Blocks), false
	for _, id := range r.Blocks {
		if i, ok := d.find(id); ok && blocks[i].Stamp < r.Stamp {
			b := *blocks[i]
			b.Stamp = r.Stamp
			blocks[i], changed = &b, true
		}
	}
	if !changed {
		return void(Stale)
	}
	d.Blocks = blocks
	c.tidy(d)
	return c.commit(r.Dataset, d)
}

// expiryTime is a time that has surely been reached. Stamps follow clocks that stay wrong, and the witnessed time does not.
func (c *Catalog) expiryTime(witnessed logtypes.Time) logtypes.Time {
	return min(c.Time, cmp.Or(witnessed, c.Time))
}

func (r *Expire) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	before := c.expiryTime(r.Witnessed).Add(-d.Settings.Retention)
	// After retention is lengthened, Before may not fall, and repeating the old
	// one could hide late events that the user now wants: see Reexpire.
	// During a drop, an expiry would be left to the next dataset of that name.
	if d.Settings.RetentionInForce() == 0 || before <= d.Expiry.Before || d.Settings.Dropping {
		return void(Stale)
	}
	c.setExpiry(d, Expiry{c.Position, before})
	d.keepsFields = d.keepsFields || r.KeepFields
	c.removeHidden(d, d.whollyExpired)
	return c.commit(r.Dataset, d)
}

func (r *Reexpire) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	kept := Interval{c.expiryTime(r.Witnessed).Add(-d.Settings.Retention), d.Expiry.Before}
	unread := func(b *Block) bool { return !contains(r.Clear, b.ID) }
	if d.Settings.RetentionInForce() == 0 || d.Expiry.Position == 0 || r.Kept.From > kept.From || r.Kept.To < kept.To ||
		slices.ContainsFunc(d.Stragglers(kept), unread) {
		return void(Stale)
	}
	c.setExpiry(d, Expiry{c.Position, d.Expiry.Before})
	d.keepsFields = d.keepsFields || r.KeepFields
	c.removeHidden(d, d.whollyExpired)
	return c.commit(r.Dataset, d)
}

func (r *Purge) apply(c *Catalog) Verdict {
	d := c.datasets[r.Dataset]
	if d == nil {
		return void(Stale)
	}
	c.report(Effect{Kind: DatasetReset})
	c.removeBlocks(d, func(*Block) bool { return true })
	c.dropAllTombstones(d)
	c.endRemovals(d, Always.To)
	c.commit(r.Dataset, d)
	delete(c.datasets, r.Dataset)
	if len(d.Retired) > 0 || d.Announcement != nil || slices.ContainsFunc(d.Deletes, func(p Predicate) bool { return p.Meaning.Dialect != 0 }) {
		c.noteTextDropped()
	}
	if r.Noted {
		lazymap.Put(&c.purged, r.Dataset.Tenant, c.Time)
		c.hastenText()
	}
	return Verdict{}
}

func contains[T cmp.Ordered](sorted []T, v T) bool {
	_, ok := slices.BinarySearch(sorted, v)
	return ok
}
