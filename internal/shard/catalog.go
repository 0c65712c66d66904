package shard

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// ErrDiverged means that a reader's state differs from the log's. Discard the
// catalog, and answer nothing from it.
var ErrDiverged = errors.New("replay diverged from the log")

// Garbage is a blob that nothing at or above Removed refers to.
type Garbage struct {
	Blob    BlobID
	Removed logtypes.Position
}

// Hold is a reader's pin.
type Hold struct {
	Pin
	Renewed logtypes.Position // the record that set it
	Time    logtypes.Time     // and that record's time
}

// Upkeep is the part of a catalog that trimming and collection work from. A
// copy is a snapshot, as with [Dataset].
type Upkeep struct {
	// Position and Time are those of the last record.
	Position logtypes.Position
	Time     logtypes.Time
	// Changed is the last record that touched a dataset. Upkeep's own records
	// leave it alone, so an idle shard comes to rest.
	Changed   logtypes.Position
	ChangedAt logtypes.Time
	// Records counts all records, void ones too.
	Records uint64
	// Floor is how far the log may be trimmed and garbage deleted. It never
	// passes a pin or the second newest checkpoint.
	Floor logtypes.Position
	// OpenEra is the lowest era whose blobs can still be added.
	OpenEra Era
	// Released is the time of the last Release, which also forgets old keys.
	Released    logtypes.Time
	KeyWindow   time.Duration
	Checkpoints []Checkpoint // oldest first
	Pins        []Hold       // by Reader
	Garbage     []Garbage
	// ReceiptFiles are those that the newest checkpoint needs. Each dataset's are oldest first.
	ReceiptFiles []ReceiptFile
}

// Reachable is the floor that a Release would set now.
func (u *Upkeep) Reachable() logtypes.Position {
	floor := u.Covered()
	for _, p := range u.Pins {
		floor = min(floor, p.Position)
	}
	return max(floor, u.Floor)
}

// CollectedThrough is the position up to which all garbage has been deleted.
func (u *Upkeep) CollectedThrough() logtypes.Position {
	through := u.Floor
	for _, g := range u.Garbage {
		through = min(through, g.Removed-1)
	}
	return through
}

// Covered is the second newest checkpoint's position: a reader can do without
// the records up to it, even if the newest turns out to be damaged.
func (u *Upkeep) Covered() logtypes.Position {
	if len(u.Checkpoints) < 2 {
		return 0
	}
	return u.Checkpoints[len(u.Checkpoints)-2].At
}

// Catalog is the state that readers derive from one shard's log. It is not safe
// for concurrent use, but the copies that it hands out are.
type Catalog struct {
	Upkeep
	layout    Layout
	shard     logtypes.Shard
	lastBlock BlockID
	// brokenByCommit is the first invariant that a changed dataset broke. It is no part of the state.
	brokenByCommit string
	datasets       map[DatasetID]*Dataset
	// textDropped is the last record that took a delete's text out of the state, and
	// textBound the shortest erase_within that the shard had then.
	textDropped logtypes.Position
	textBound   time.Duration
	// textHastened is the time of the last such record that followed a drop.
	textHastened logtypes.Time
	// purged says when the shard last gave up a dataset of each dropped tenant. The control log may lose that drop.
	purged map[TenantID]logtypes.Time
	// history is that of the log's positions since its last rollback under cluster version 4, or zero.
	history uint64
	// holds are ascending, and do not overlap.
	holds []CollectionHold
	// reported is set only during ReplayEffects. It is no part of the state.
	reported *effectList
}

// NewCatalog returns the state before a shard's first record.
func NewCatalog(layout Layout, shard logtypes.Shard) *Catalog {
	return &Catalog{layout: layout, shard: shard}
}

// Dataset returns a snapshot. A dataset that the shard has not heard of has no
// blocks, and does not exist.
func (c *Catalog) Dataset(id DatasetID) Dataset {
	d := *c.lookup(id)
	d.sources = nil
	return d
}

// Has reports whether the shard has heard of a dataset.
func (c *Catalog) Has(id DatasetID) bool { return c.datasets[id] != nil }

// Datasets lists, in order, the datasets that the shard has heard of.
func (c *Catalog) Datasets() []DatasetID {
	return slices.SortedFunc(maps.Keys(c.datasets), DatasetID.compare)
}

// DatasetsWith lists, in order, those for which has holds.
func (c *Catalog) DatasetsWith(has func(*Dataset) bool) (ids []DatasetID) {
	for id, d := range c.datasets {
		if has(d) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, DatasetID.compare)
	return ids
}

// PurgedTenants returns the tenants of which the shard has given up a dataset, and when.
func (c *Catalog) PurgedTenants() map[TenantID]logtypes.Time { return maps.Clone(c.purged) }

// PurgedAt returns a tenant's entry in PurgedTenants, or zero.
func (c *Catalog) PurgedAt(t TenantID) logtypes.Time { return c.purged[t] }

// Orphans returns those of the given blobs that nothing refers to or ever can.
func (c *Catalog) Orphans(blobs []BlobID) []BlobID { return c.unnamed(blobs, c.OpenEra) }

// Unnamed returns those of the blobs that the catalog does not name, whether or not their eras are closed.
func (c *Catalog) Unnamed(blobs []BlobID) []BlobID { return c.unnamed(blobs, math.MaxUint32) }

// unnamed returns those of the blobs, from before an era, that the catalog does not name.
func (c *Catalog) unnamed(blobs []BlobID, before Era) []BlobID {
	if len(blobs) == 0 {
		return nil
	}
	suspects := make(map[BlobID]bool, len(blobs))
	for _, b := range blobs {
		suspects[b] = b.Era < before
	}
	// A log node serves nothing else meanwhile. The blobs are a page of a sorted listing, so
	// nearly all that the catalog names is of other eras, which is quicker to see than to look up.
	first, last := slices.MinFunc(blobs, compareBlobs).Era, slices.MaxFunc(blobs, compareBlobs).Era
	acquit := func(b *BlobID) {
		if first <= b.Era && b.Era <= last {
			delete(suspects, *b)
		}
	}
	for _, d := range c.datasets {
		for _, b := range d.Blocks {
			acquit(&b.Blob)
			if b.Vector != nil {
				acquit(&b.Vector.Blob)
			}
		}
		for _, t := range d.Tombstones() {
			acquit(&t.Blob)
		}
		for _, s := range d.Slices {
			delete(suspects, s.Blob)
		}
		for _, s := range d.Summaries {
			s.EachBlob(func(b BlobID) { acquit(&b) })
		}
	}
	for i := range c.Garbage {
		acquit(&c.Garbage[i].Blob)
	}
	for _, p := range c.Checkpoints {
		delete(suspects, p.Blob)
	}
	for i := range c.ReceiptFiles {
		acquit(&c.ReceiptFiles[i].Blob)
	}
	return slices.DeleteFunc(slices.Clone(blobs), func(b BlobID) bool { return !suspects[b] })
}

// Replay applies the next entry, and returns its record if that changed
// anything. After an error the catalog must be discarded.
func (c *Catalog) Replay(e logtypes.Entry) (Record, error) {
	if e.Position <= c.Position {
		return nil, fmt.Errorf("%w: position %d after %d", ErrDiverged, e.Position, c.Position)
	}
	theirs, err := DecodeVerdict(e.Verdict)
	if err != nil {
		return nil, err
	}
	c.advance(e.Position, e.Time)
	if !theirs.changedState() {
		return nil, nil
	}
	record, err := Decode(e.Record)
	if err != nil {
		return nil, err
	}
	if ours := record.apply(c); ours.Outcome != Applied || ours.Digest != theirs.Digest {
		return nil, fmt.Errorf("%w: shard %d, %T at %d", ErrDiverged, c.shard, record, e.Position)
	}
	if err := c.assertInvariants(); err != nil {
		return nil, err
	}
	return record, nil
}

// Encode returns the catalog in its stored form. Right after a Mark, that is a checkpoint.
func (c *Catalog) Encode() ([]byte, Digest) {
	const bytesPerBlock = 64 // a little more than most take
	blocks := 0
	for _, d := range c.datasets {
		blocks += len(d.Blocks)
	}
	encoded := codec.Encode(make([]byte, 0, (blocks+len(c.Garbage))*bytesPerBlock), c.code)
	return encoded, digestOf(encoded)
}

// LoadCatalog decodes a catalog, which must have the digest. A checkpoint's trailer may follow it.
func LoadCatalog(layout Layout, shard logtypes.Shard, encoded []byte, digest Digest) (*Catalog, error) {
	encoded, _ = SplitCheckpoint(encoded)
	if digestOf(encoded) != digest {
		return nil, errors.New("encoded catalog does not match its digest")
	}
	c := NewCatalog(layout, shard)
	if err := codec.Decode(encoded, c.code); err != nil {
		return nil, fmt.Errorf("encoded catalog: %w", err)
	}
	return c, nil
}

func (c *Catalog) advance(pos logtypes.Position, at logtypes.Time) {
	c.Position, c.Time = pos, at
	c.Records++
}

// lookup returns the dataset, or a blank one that is not yet in the catalog.
func (c *Catalog) lookup(id DatasetID) *Dataset {
	if d := c.datasets[id]; d != nil {
		return d
	}
	return newDataset()
}

// commit stores a dataset that a record has changed.
func (c *Catalog) commit(id DatasetID, d *Dataset) Verdict {
	if c.datasets == nil {
		c.datasets = map[DatasetID]*Dataset{}
	}
	d.indexBlocks()
	c.datasets[id] = d
	c.commitEffects(id)
	c.brokenByCommit = cmp.Or(c.brokenByCommit, d.brokenCheapInvariant(c, id))
	c.Changed, c.ChangedAt = c.Position, c.Time
	return Verdict{}
}

func (c *Catalog) isHome(id DatasetID) bool { return c.layout.Home(id) == c.shard }

// without returns s less the elements that drop picks, leaving s as it is.
// It asks about each element once, in order.
func without[T any](s []T, drop func(T) bool) []T {
	first := slices.IndexFunc(s, drop)
	if first < 0 {
		return s
	}
	kept := append(make([]T, 0, len(s)), s[:first]...)
	for _, v := range s[first+1:] {
		if !drop(v) {
			kept = append(kept, v)
		}
	}
	if len(kept) < cap(kept)/4 {
		return slices.Clone(kept)
	}
	return kept
}
