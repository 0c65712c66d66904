package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A hidden row shows that its event was deleted, so that a retry does not bring it back. When such a row leaves the
// live blocks, its mark stays in a tombstone for a key window. Only lookups read tombstones.
//
// A sample has no mark, and leaves its series' id and its time: see block.Traces.
//
// A compaction writes those of the rows that it drops. A block that a record removes unread is its own tombstone, until
// a StripTombstones swaps it for its marks. Ids belong to a dataset's incarnation, so a drop leaves none.
// The window goes by the shard's service, as a key's does, so it takes an EndTombstones to end it.

// A Tombstone is a block that has the marks of deleted events. It never changes.
type Tombstone struct {
	// Upload names a blob that IsUnstored if the marks could not be kept. Lookups that meet Times then fail.
	Upload
	// Times covers the events' times. The rows do not have them, unless the tombstone is whole.
	Times TimeRange
	// Deleted is when the last of the events was.
	Deleted logtypes.Time
	// WholeSince is the position that removed the block, as long as Upload is that block with all of its values. Otherwise it is zero.
	WholeSince logtypes.Position
	// DeletedAfter is set in a whole one whose block expired. It then stands only for the rows
	// of the deletes between there and WholeSince: see AsExpired. It needs cluster version 5.
	DeletedAfter logtypes.Position
}

// Tombstones returns the dataset's, in the order that they were made.
func (d *Dataset) Tombstones() []*Tombstone { return d.tombstones.all() }

// isProtecting reports whether something here keeps deleted events gone. That ages as a key does.
func (d *Dataset) isProtecting() bool { return len(d.Tombstones())+len(d.RecentRemovals()) > 0 }

// IsWhole reports whether the tombstone has yet to be stripped.
func (t *Tombstone) IsWhole() bool { return t.WholeSince != 0 }

// Times returns the range of the block's events.
func (u *Upload) Times() TimeRange { return TimeRange{int64(u.MinTime), int64(u.MaxTime)} }

// AsTombstone returns the whole tombstone that the block becomes if a record removes it.
func (b *Block) AsTombstone(at logtypes.Position, deleted logtypes.Time) *Tombstone {
	return &Tombstone{Upload: b.Upload, Times: b.Times(), Deleted: deleted, WholeSince: at}
}

// LeavesTraces reports whether a block's deleted rows need a tombstone.
func (d *Dataset) LeavesTraces(b *Block) bool {
	return b.HasIDs || b.IsSamples() && d.protection != nil
}

// bury disposes of a block that leaves without being rewritten. One that has expired needs a tombstone only if a delete may have rows in it.
func (c *Catalog) bury(d *Dataset, b *Block) {
	t, hasMatches := b.AsTombstone(c.Position, c.Time), b.Vector != nil && b.Vector.Rows > 0
	switch deletes := d.DeletesFor(b); {
	case !d.LeavesTraces(b):
		t = nil
	case !d.whollyExpired(b):
	case d.protection == nil || len(deletes) == 0 || !hasMatches && d.FirstUnsearched(b) == nil:
		t = nil
	case hasMatches:
		t.Deleted, t.DeletedAfter = deletes[len(deletes)-1].Time, b.Stamp
	default:
		t.Deleted, t.DeletedAfter = deletes[len(deletes)-1].Time, max(b.Stamp, b.SearchedThrough())
	}
	if t != nil {
		d.tombstones.set(append(d.Tombstones(), t))
	} else {
		c.Garbage = append(c.Garbage, Garbage{b.Blob, c.Position})
	}
}

// waitedFor reports whether a delete had yet to be applied to the tombstone's block when that expired.
func (t *Tombstone) waitedFor(p *Predicate) bool {
	return t.DeletedAfter != 0 && t.DeletedAfter < p.Position && p.Position < t.WholeSince
}

// deletesOf returns those that any of some tombstones waitedFor. postponeErasure keeps them.
func (d *Dataset) deletesOf(tombstones []*Tombstone) (deletes []Retired) {
	expired := without(tombstones, func(t *Tombstone) bool { return t.DeletedAfter == 0 })
	if len(expired) == 0 {
		return nil
	}
	deletes = slices.Clone(d.Retired)
	for _, p := range d.Deletes {
		deletes = append(deletes, Retired{Predicate: p})
	}
	return slices.DeleteFunc(deletes, func(r Retired) bool {
		return !slices.ContainsFunc(expired, func(t *Tombstone) bool { return t.waitedFor(&r.Predicate) })
	})
}

// AsExpired takes a tombstone with a DeletedAfter, of an AskBlocks.Found. It returns its block, without an ID, and a dataset
// in which that has the deletes that it had when it expired.
func (d *Dataset) AsExpired(t *Tombstone) (*Block, *Dataset) {
	then := &Dataset{Expiry: Expiry{t.WholeSince, t.MaxTime + 1}}
	for _, r := range d.Retired {
		if t.waitedFor(&r.Predicate) {
			then.Deletes = append(then.Deletes, r.Predicate)
		}
	}
	return &Block{Upload: t.Upload, Stamp: t.DeletedAfter}, then
}

// addTombstones may append in place, as addBlock does.
func (d *Dataset) addTombstones(marks []Upload, times TimeRange, deleted logtypes.Time) {
	for _, u := range marks {
		d.tombstones.set(append(d.Tombstones(), &Tombstone{Upload: u, Times: times, Deleted: deleted}))
	}
}

// addTombstones must precede the removal of the inputs, of which some are live.
func (r *Compaction) addTombstones(d *Dataset) {
	if len(r.Tombstones) == 0 {
		return
	}
	var times TimeRanges
	for _, id := range r.Inputs {
		if b := d.Block(id); b != nil { // The others are tombstones already, or have expired.
			times.Add(b.Times(), 1)
		}
	}
	var deleted logtypes.Time
	for _, p := range d.Deletes {
		if p.Position <= r.Stamp {
			deleted = p.Time
		}
	}
	d.addTombstones(r.Tombstones, times[0], deleted)
}

// dropTombstones turns those that drop picks into garbage.
func (c *Catalog) dropTombstones(d *Dataset, drop func(*Tombstone) bool) {
	c.postponeErasure(d)
	d.tombstones.set(without(d.Tombstones(), func(t *Tombstone) bool {
		isDropped := drop(t)
		if isDropped && !t.Blob.IsUnstored() {
			c.Garbage = append(c.Garbage, Garbage{t.Blob, c.Position})
		}
		return isDropped
	}))
}

func (c *Catalog) dropAllTombstones(d *Dataset) {
	c.dropTombstones(d, func(*Tombstone) bool { return true })
}

// EndTombstones drops the tombstones and the removals of what was deleted before a time, which is
// from an AskForgotten.Horizon. It also erases the removals' conditions that are due. It needs cluster version 4.
//
// Outcomes: Applied, Stale.
type EndTombstones struct {
	Dataset DatasetID
	Before  logtypes.Time
}

func (r *EndTombstones) apply(c *Catalog) Verdict {
	d, hasEnded := c.lookup(r.Dataset), func(t *Tombstone) bool { return t.Deleted < r.Before }
	if !c.endRemovals(d, r.Before) && !slices.ContainsFunc(d.Tombstones(), hasEnded) {
		return void(Stale)
	}
	c.dropTombstones(d, hasEnded)
	return c.commit(r.Dataset, d)
}

func (r *EndTombstones) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Signed(c, &r.Before)
}

// postponeErasure keeps the deletes whose rows may be in a whole tombstone above the floor, so that none counts as erased.
// It must follow every rise of the floor.
func (c *Catalog) postponeErasure(d *Dataset) {
	oldest := slices.IndexFunc(d.Tombstones(), (*Tombstone).IsWhole)
	if oldest < 0 {
		return
	}
	d.Retired = slices.Clone(d.Retired)
	for i := range d.Retired {
		if r := &d.Retired[i]; r.At >= d.Tombstones()[oldest].WholeSince {
			r.At = max(c.Position, c.Floor+1)
		}
	}
}

// StripTombstones swaps whole tombstones for their marks. It needs cluster version 4.
//
// Outcomes: Applied, InputGone, EraClosed, OldList.
type StripTombstones struct {
	Dataset DatasetID
	Inputs  []BlobID
	Outputs []Upload
	// Lost says that the marks could not be read, or not be stored. There are then no Outputs.
	Lost bool
	// Joins says that the inputs are stripped already, and small. It needs cluster version 5.
	Joins bool
	// ListVersion is as in Data.
	ListVersion logtypes.Position
}

func (r *StripTombstones) apply(c *Catalog) Verdict {
	d, named := c.lookup(r.Dataset), make(map[BlobID]bool, len(r.Inputs))
	for _, blob := range r.Inputs {
		named[blob] = true
	}
	isInput := func(t *Tombstone) bool { return t.IsWhole() != r.Joins && named[t.Blob] }
	inputs := without(d.Tombstones(), func(t *Tombstone) bool { return !isInput(t) })
	if len(inputs) != len(r.Inputs) {
		return void(InputGone)
	}
	c.dropTombstones(d, isInput)
	var times TimeRanges
	var deleted logtypes.Time
	for _, t := range inputs {
		times.Add(t.Times, 1)
		deleted = max(deleted, t.Deleted)
		if r.Lost {
			d.tombstones.set(append(d.Tombstones(), t.lost()))
		}
	}
	d.addTombstones(r.Outputs, times[0], deleted)
	return c.commit(r.Dataset, d)
}

func (r *StripTombstones) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.List(c, &r.Inputs, codeBlob)
	codec.List(c, &r.Outputs, codeUpload)
	c.Flag(&r.Lost)
	codec.Number(c, &r.ListVersion)
	c.Sections(codec.FlagSection(tagJoins, &r.Joins))
	c.Require(len(r.Inputs) > 0 && !(r.Lost && len(r.Outputs) > 0))
}

// lost returns what stands for a tombstone whose marks are gone.
func (t *Tombstone) lost() *Tombstone {
	return &Tombstone{Upload: Upload{Blob: t.Blob.Unstored(), Rows: t.Rows}, Times: t.Times, Deleted: t.Deleted}
}

// StoredTombstones returns the blobs of all the datasets' tombstones.
func (m *Machine) StoredTombstones() (blobs []BlobID) {
	for _, d := range m.catalog.datasets {
		blobs = append(blobs, BlobsOf(d.storedTombstones())...)
	}
	return blobs
}

// WithoutMarksOf returns a copy of the state, for a backup, in which the marks of some tombstones could not be kept.
func (m *Machine) WithoutMarksOf(lost map[BlobID]bool) (*Machine, error) {
	copied := NewMachine(m.catalog.layout, m.catalog.shard)
	if err := copied.Restore(m.Snapshot(nil)); err != nil {
		return nil, err
	}
	for _, d := range copied.catalog.datasets {
		for i, t := range d.Tombstones() {
			if lost[t.Blob] {
				d.Tombstones()[i] = t.lost()
			}
		}
	}
	return copied, nil
}

// storedTombstones returns the blobs of a dataset's tombstones.
func (d *Dataset) storedTombstones() (uploads []Upload) {
	for _, t := range d.Tombstones() {
		if !t.Blob.IsUnstored() {
			uploads = append(uploads, t.Upload)
		}
	}
	return uploads
}

func (r *Compaction) tombstonesSection() codec.Section {
	return codec.Optional(tagTombstones, len(r.Tombstones) > 0, func(c *codec.Codec) { codec.List(c, &r.Tombstones, codeUpload) })
}

func (d *Dataset) tombstonesSection() codec.Section {
	return codec.Optional(tagTombstones, len(d.Tombstones()) > 0, func(c *codec.Codec) {
		all := d.Tombstones()
		codec.List(c, &all, func(c *codec.Codec, p **Tombstone) {
			t := codec.Pointee(c, p)
			codeUpload(c, &t.Upload)
			codec.Signed(c, &t.Times.First)
			codec.Signed(c, &t.Times.Last)
			codec.Signed(c, &t.Deleted)
			codec.Number(c, &t.WholeSince)
		})
		if c.Decoding() {
			d.tombstones.set(all)
		}
	})
}

// deletedAfterSection follows tombstonesSection.
func (d *Dataset) deletedAfterSection() codec.Section {
	return codec.Optional(tagDeletedAfter, slices.ContainsFunc(d.Tombstones(), func(t *Tombstone) bool { return t.DeletedAfter != 0 }), func(c *codec.Codec) {
		for _, t := range d.Tombstones() {
			codec.Number(c, &t.DeletedAfter)
		}
	})
}

func (d *Dataset) hasIDsSection() codec.Section {
	return codec.Optional(tagHasIDs, slices.ContainsFunc(d.Blocks, func(b *Block) bool { return b.HasIDs }), func(c *codec.Codec) {
		for _, b := range d.Blocks {
			c.Flag(&b.HasIDs)
		}
	})
}
