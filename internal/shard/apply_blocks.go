package shard

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/order"
)

// maxPendingDeletes bounds the conditions that a query must apply to a block.
const maxPendingDeletes = 1024

// admit is the part of a Data verdict that comes before keys.
func (r *Data) admit(c *Catalog, d *Dataset) Outcome {
	for i := range r.Batches {
		if !c.accepts(r.Dataset, d, r.Batches[i].Key) {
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
	d.Exists = c.isHome(r.Dataset)
	d.RowsIngested += uint64(r.Block.Rows)
	d.addFields(r.Fields)
	d.fieldsSince = cmp.Or(d.fieldsSince, c.Position)
	c.addBlock(d, r.Block, c.Position)
	c.KeyWindow = r.KeyWindow
	c.commit(r.Dataset, d)
	return Verdict{FieldsSince: d.fieldsSince}
}

// addBlock may append in place, since no snapshot reaches past the old length.
func (c *Catalog) addBlock(d *Dataset, u Upload, stamp order.Position) {
	c.lastBlock++
	d.Blocks = append(d.Blocks, &Block{Upload: u, ID: c.lastBlock, Stamp: stamp, Added: c.Time})
}

// removeBlocks turns the blocks that drop picks into garbage, and returns them.
func (c *Catalog) removeBlocks(d *Dataset, drop func(*Block) bool) (removed []*Block) {
	d.Blocks = without(d.Blocks, func(b *Block) bool {
		if !drop(b) {
			return false
		}
		removed, c.Garbage = append(removed, b), append(c.Garbage, Garbage{b.Blob, c.Position})
		return true
	})
	return removed
}

func (c *Catalog) removeHidden(d *Dataset) {
	if removed := c.removeBlocks(d, d.whollyHidden); len(removed) > 0 {
		d.hidden = slices.Clone(d.hidden)
		for _, b := range removed {
			d.hidden = append(d.hidden, hiddenBlock{b.ID, c.Position})
		}
		slices.SortFunc(d.hidden, func(a, b hiddenBlock) int { return cmp.Compare(a.id, b.id) })
	}
	d.tidy()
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
	live, taken := 0, false
	for _, id := range r.Inputs {
		switch b := d.Block(id); {
		case b != nil:
			live++
			v.Raced = v.Raced || d.Expiry.Position > r.Stamp && b.MinTime < d.Expiry.Before
		case d.wasHidden(id):
			v.Raced = true
		default:
			taken = true
		}
	}
	switch {
	case taken || live == 0:
		// With no live input the shard may have left the read set as empty.
		v.Outcome = InputGone
	case d.forgotten > r.Stamp:
		v.Outcome = DeleteForgotten
	default:
		c.removeBlocks(d, func(b *Block) bool { return b.ID >= r.Inputs[0] && contains(r.Inputs, b.ID) })
		for _, u := range r.Outputs {
			c.addBlock(d, u, r.Stamp)
		}
		if slices.ContainsFunc(d.Blocks[len(d.Blocks)-len(r.Outputs):], d.whollyHidden) {
			c.removeHidden(d)
		}
		d.tidy()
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
	d.tidy()
	return c.commit(r.Dataset, d)
}

func (r *Delete) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	switch first := r.Origin == 0; {
	case first != c.isHome(r.Dataset):
		return void(Stale)
	case first && !d.Exists:
		return void(NoDataset)
	case first && len(d.Deletes) >= maxPendingDeletes && r.Covers != Always:
		// Only the home shard may say no: the others must finish what it began.
		return void(Busy)
	}
	d.Deletes = append(d.Deletes, Predicate{c.Position, c.Time, r.Where, r.Covers})
	c.removeHidden(d)
	c.commit(r.Dataset, d)
	return Verdict{Span: d.Span}
}

func (r *Expire) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	before := c.Time.Add(-d.Settings.Retention)
	// After retention is lengthened, Before may not fall, and repeating the old
	// one could hide late events that the user now wants: see Reexpire.
	if d.Settings.Retention == 0 || before <= d.Expiry.Before {
		return void(Stale)
	}
	d.Expiry = Expiry{c.Position, before}
	c.removeHidden(d)
	return c.commit(r.Dataset, d)
}

func (r *Reexpire) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	kept := Interval{c.Time.Add(-d.Settings.Retention), d.Expiry.Before}
	unread := func(b *Block) bool { return !contains(r.Clear, b.ID) }
	if d.Settings.Retention == 0 || d.Expiry.Position == 0 || r.Kept.From > kept.From || r.Kept.To < kept.To ||
		slices.ContainsFunc(d.Stragglers(kept), unread) {
		return void(Stale)
	}
	d.Expiry.Position = c.Position
	c.removeHidden(d)
	return c.commit(r.Dataset, d)
}

func (r *Purge) apply(c *Catalog) Verdict {
	d := c.datasets[r.Dataset]
	if d == nil {
		return void(Stale)
	}
	c.removeBlocks(d, func(*Block) bool { return true })
	c.commit(r.Dataset, d)
	delete(c.datasets, r.Dataset)
	return Verdict{}
}

func contains[T cmp.Ordered](sorted []T, v T) bool {
	_, ok := slices.BinarySearch(sorted, v)
	return ok
}
