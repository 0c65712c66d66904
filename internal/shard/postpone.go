package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Postpone makes some garbage count as removed by this record, so that it is collected only
// once every pin has passed the record. A reader that uses one dataset's snapshot for long
// can then advance its pin, and holds up no other dataset's collection.
//
// The reader's pin must still be below the blobs' removal when the record is applied, or
// they may be gone already. It may advance only after that, and must postpone them again each time.
//
// Outcomes: Applied, Stale.
type Postpone struct {
	Dataset DatasetID
	// FirstDelete is the position from which the dataset's deletes may have rows in the blobs.
	FirstDelete logtypes.Position
	Blobs       []BlobID
}

func (r *Postpone) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.FirstDelete)
	codec.List(c, &r.Blobs, codeBlob)
}

func (r *Postpone) apply(c *Catalog) Verdict {
	needed := make(map[BlobID]bool, len(r.Blobs))
	for _, b := range r.Blobs {
		needed[b] = true
	}
	var postponed []Garbage
	rest := without(c.Garbage, func(g Garbage) bool {
		// Garbage at or below the floor may be in the middle of being deleted.
		postpone := needed[g.Blob] && g.Removed > c.Floor
		if postpone {
			postponed = append(postponed, Garbage{g.Blob, c.Position})
		}
		return postpone
	})
	if len(postponed) == 0 {
		return void(Stale)
	}
	c.Garbage = append(rest, postponed...)

	// A delete counts as erased once the garbage of its time is collected. These blobs may
	// have its rows, so it must wait as long as they do.
	if d := c.datasets[r.Dataset]; d != nil {
		d.Retired = slices.Clone(d.Retired)
		for i := range d.Retired {
			if d.Retired[i].Position >= r.FirstDelete {
				d.Retired[i].At = c.Position
			}
		}
	}
	// Upkeep must go on until the floor has passed this record.
	c.Changed, c.ChangedAt = c.Position, c.Time
	return Verdict{}
}
