package shard

import (
	"cmp"
	"fmt"
	"slices"
)

// CheckInvariants returns the first invariant that the state breaks. They hold after every
// record. The check is for tests: it reads the whole state, and every replica would stop at the same record, for good.
// Readers assert a few that take constant time, and those on garbage before each checkpoint: see assertInvariants and CheckGarbage.
//
// Two more span shards, and the model checks those: at most one shard accepts a key, and it has
// every receipt for that key; and every live block lies in its dataset's read set.
func (m *Machine) CheckInvariants() error {
	if err := m.rules.CheckInvariants(); err != nil {
		return err
	}
	c := m.catalog
	if broken := cmp.Or(c.brokenPositions(), c.brokenInvariant(), m.brokenRollbackInvariant()); broken != "" {
		return fmt.Errorf("shard %d breaks the invariant that %s", c.shard, broken)
	}
	for id, d := range c.datasets {
		if broken := cmp.Or(d.brokenCheapInvariant(c, id), d.brokenInvariant(c, id)); broken != "" {
			return fmt.Errorf("dataset %v in shard %d breaks the invariant that %s", id, c.shard, broken)
		}
	}
	for id, mem := range m.memories {
		if !mem.batches.IsIndexed() || !mem.deletes.IsIndexed() || !mem.claims.isIndexed() {
			return fmt.Errorf("the keys of dataset %v in shard %d differ from their index or their digest", id, c.shard)
		}
	}
	return nil
}

// CheckGarbage precedes a checkpoint, which lets the garbage be collected. It fails if that would take a blob that is still needed.
func (c *Catalog) CheckGarbage() error {
	if broken := c.brokenInvariant(); broken != "" {
		return fmt.Errorf("at %d, shard %d breaks the invariant that %s", c.Position, c.shard, broken)
	}
	return nil
}

// assertInvariants follows each record that a reader applies. It has only those that every release has kept.
// Those on routes are as cheap, but rest on what a record's writer knew, so a stored record might break them.
func (c *Catalog) assertInvariants() error {
	if broken := cmp.Or(c.brokenPositions(), c.brokenByCommit); broken != "" {
		return fmt.Errorf("%w: at %d, shard %d breaks the invariant that %s", ErrDiverged, c.Position, c.shard, broken)
	}
	return nil
}

func (c *Catalog) brokenPositions() string {
	if c.Floor > c.Position || c.Changed > c.Position {
		return "no position in the state is ahead of the last record"
	}
	return ""
}

func (d *Dataset) brokenCheapInvariant(c *Catalog, id DatasetID) string {
	switch n := len(d.Blocks); {
	case d.Exists && !c.isHome(id):
		return "only the home shard says that a dataset exists"
	case n > 0 && d.Blocks[n-1].ID > c.lastBlock, n > 1 && d.Blocks[n-1].ID <= d.Blocks[n-2].ID:
		return "the newest block has a fresh id"
	}
	return ""
}

func (c *Catalog) brokenInvariant() string {
	garbage := make(map[BlobID]bool, len(c.Garbage))
	for _, g := range c.Garbage {
		garbage[g.Blob] = true
	}
	if slices.ContainsFunc(c.ReceiptFiles, func(f ReceiptFile) bool { return garbage[f.Blob] }) {
		return "no receipt file that the newest checkpoint needs is garbage"
	}
	for _, d := range c.datasets {
		for _, t := range d.Tombstones() {
			if garbage[t.Blob] {
				return "no tombstone is garbage"
			}
			if t.IsWhole() && slices.ContainsFunc(d.Retired, func(r Retired) bool { return t.WholeSince <= r.At && r.At <= c.Floor }) {
				return "no delete can count as erased while a tombstone may have its rows"
			}
		}
		for _, b := range d.Blocks {
			if garbage[b.Blob] || b.Vector != nil && garbage[b.Vector.Blob] {
				return "no blob that a live block needs is garbage"
			}
		}
		if broken := d.brokenSummaryInvariant(garbage); broken != "" {
			return broken
		}
	}
	return ""
}

func (d *Dataset) brokenInvariant(c *Catalog, id DatasetID) string {
	switch {
	case c.isHome(id) && d.Span < c.layout.Span(max(d.Route.From, d.Route.To)):
		return "the read set has every shard that may take a batch"
	case c.isHome(id) && d.Route.Changing() && !d.Converging():
		return "a change of width is settled only once its keys have moved"
	case len(d.opened.all()) > 0 && !d.Route.Changing():
		return "givers are listed only during a change of width"
	case !slices.IsSortedFunc(d.Fields, func(a, b Field) int { return compareField(a, b.Name) }) || len(d.Fields) > MaxFields:
		return "fields are sorted by name, and bounded"
	}
	for i, p := range d.Deletes {
		if p.Position <= d.forgotten || i > 0 && p.Position <= d.Deletes[i-1].Position {
			return "deletes are kept in order, and forgotten oldest first"
		}
	}
	for i, b := range d.Blocks {
		switch {
		case b.ID > c.lastBlock || i > 0 && b.ID <= d.Blocks[i-1].ID:
			return "blocks are in the order of their ids, which are never reused"
		case b.Stamp < d.forgotten:
			return "a delete is forgotten only once every live block has had it applied"
		case d.WhollyHidden(b):
			return "no live block is wholly hidden"
		}
	}
	return ""
}
