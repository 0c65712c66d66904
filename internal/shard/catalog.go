package shard

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
)

// ErrDiverged means that a reader's state differs from the log's. Discard the
// catalog, and answer nothing from it.
var ErrDiverged = errors.New("replay diverged from the log")

// Garbage is a blob that nothing at or above Removed refers to.
type Garbage struct {
	Blob    BlobID
	Removed order.Position
}

// Hold is a reader's pin.
type Hold struct {
	Pin
	Renewed order.Position // the record that set it
	Time    order.Time     // and that record's time
}

// Upkeep is the part of a catalog that trimming and collection work from. A
// copy is a snapshot, as with [Dataset].
type Upkeep struct {
	// Position and Time are those of the last record.
	Position order.Position
	Time     order.Time
	// Changed is the last record that touched a dataset. Upkeep's own records
	// leave it alone, so an idle shard comes to rest.
	Changed   order.Position
	ChangedAt order.Time
	// Records counts all records, void ones too.
	Records uint64
	// Floor is how far the log may be trimmed and garbage deleted. It never
	// passes a pin or the second newest checkpoint.
	Floor order.Position
	// OpenEra is the lowest era whose blobs can still be added.
	OpenEra Era
	// Released is the time of the last Release, which also forgets old keys.
	Released    order.Time
	KeyWindow   time.Duration
	Checkpoints []Checkpoint // oldest first
	Pins        []Hold       // by Reader
	Garbage     []Garbage
}

// Reachable is the floor that a Release would set now.
func (u *Upkeep) Reachable() order.Position {
	floor := u.Covered()
	for _, p := range u.Pins {
		floor = min(floor, p.Position)
	}
	return max(floor, u.Floor)
}

// Covered is the second newest checkpoint's position: a reader can do without
// the records up to it, even if the newest turns out to be damaged.
func (u *Upkeep) Covered() order.Position {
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
	shard     order.Shard
	lastBlock BlockID
	datasets  map[DatasetID]*Dataset
}

// NewCatalog returns the state before a shard's first record.
func NewCatalog(layout Layout, shard order.Shard) *Catalog {
	return &Catalog{layout: layout, shard: shard}
}

// Dataset returns a snapshot. A dataset that the shard has not heard of has no
// blocks, and does not exist.
func (c *Catalog) Dataset(id DatasetID) Dataset { return *c.lookup(id) }

// Datasets lists, in order, the datasets that the shard has heard of.
func (c *Catalog) Datasets() []DatasetID {
	return slices.SortedFunc(maps.Keys(c.datasets), DatasetID.compare)
}

// Orphans returns those of the given blobs that nothing refers to or ever can.
func (c *Catalog) Orphans(blobs []BlobID) []BlobID {
	suspects := make(map[BlobID]bool, len(blobs))
	for _, b := range blobs {
		suspects[b] = b.Era < c.OpenEra
	}
	for _, d := range c.datasets {
		for _, b := range d.Blocks {
			delete(suspects, b.Blob)
		}
	}
	for _, g := range c.Garbage {
		delete(suspects, g.Blob)
	}
	for _, p := range c.Checkpoints {
		delete(suspects, p.Blob)
	}
	return slices.DeleteFunc(slices.Clone(blobs), func(b BlobID) bool { return !suspects[b] })
}

// Replay applies the next entry, and returns its record if that changed
// anything. After an error the catalog must be discarded.
func (c *Catalog) Replay(e order.Entry) (Record, error) {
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
	return record, nil
}

// Image encodes the catalog. Right after a Mark, that is a checkpoint.
func (c *Catalog) Image() ([]byte, Digest) {
	const bytesPerBlock = 64 // a little more than most take
	blocks := 0
	for _, d := range c.datasets {
		blocks += len(d.Blocks)
	}
	image := encode(make([]byte, 0, (blocks+len(c.Garbage))*bytesPerBlock), c.code)
	return image, digestOf(image)
}

// LoadCatalog decodes an image, which must have the digest.
func LoadCatalog(layout Layout, shard order.Shard, image []byte, digest Digest) (*Catalog, error) {
	if digestOf(image) != digest {
		return nil, errors.New("catalog image does not match its digest")
	}
	c := NewCatalog(layout, shard)
	if err := decode(image, c.code); err != nil {
		return nil, fmt.Errorf("catalog image: %w", err)
	}
	return c, nil
}

func (c *Catalog) advance(pos order.Position, at order.Time) {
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
	c.datasets[id] = d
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
