package replay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A snapshot in use needs its blocks, and nothing else of its shard. For a while the reader's
// pin stays behind it, which costs no record but holds up collection and trimming for every
// tenant of the shard. After that the reader names the snapshot's blobs that have become garbage
// in a shard.Postpone record, and advances its pin. So a long query or export delays only the
// erasure of the dataset that it reads.

const (
	// pinHeldFor is how long a snapshot holds the pin itself.
	pinHeldFor      = 30 * time.Second
	hurryPinHeldFor = 2 * time.Second
	// maxPostponed bounds the blobs in one record.
	maxPostponed = 8192
)

// hold is what a snapshot needs until it is released.
type hold struct {
	// position, which the follower's lock guards, is the last at which the snapshot's blocks are known to be live.
	position logtypes.Position
	taken    time.Time
	// pinsLater, which the follower's lock guards, is set by Snapshot.PinLaterBlocks.
	pinsLater bool
	// datasets has the snapshot's own, and then the siblings that it may yet be asked for.
	datasets []heldDataset
}

type heldDataset struct {
	id     shard.DatasetID
	blocks []*shard.Block
	// firstDelete is the position from which deletes may have rows in those blocks.
	firstDelete logtypes.Position
}

func (h *hold) add(id shard.DatasetID, d *shard.Dataset) {
	held := heldDataset{id: id, blocks: d.Blocks, firstDelete: h.position + 1}
	if len(d.Deletes) > 0 {
		held.firstDelete = d.Deletes[0].Position
	}
	h.datasets = append(h.datasets, held)
}

// PinLaterBlocks is for a caller that will also read the blocks which are added after the
// snapshot. The pin then stays behind it for as long as it is in use, so that must be bounded.
func (s *Snapshot) PinLaterBlocks() {
	s.from.mu.Lock()
	defer s.from.mu.Unlock()
	s.hold.pinsLater = true
}

func (f *follower) release(h *hold) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := slices.Index(f.holds, h); i >= 0 {
		f.holds = slices.Delete(f.holds, i, i+1)
	}
}

// pinTarget is how far a pin can advance at one moment.
type pinTarget struct {
	// safe is behind every snapshot in use.
	safe logtypes.Position
	// wanted is behind all but the old ones, whose garbage must be postponed first.
	wanted logtypes.Position
	old    []*hold
	// garbage has all that was removed up to wanted, and not yet collected.
	garbage []shard.Garbage
}

// pinTarget needs f.mu. Snapshots that are taken later are at or above f.through, or are
// siblings of one that is counted here.
func (f *follower) pinTarget() pinTarget {
	heldFor := pinHeldFor
	if f.reader.cfg.Hurry {
		heldFor = hurryPinHeldFor
	}
	t := pinTarget{safe: f.through, wanted: f.through}
	for _, h := range f.holds {
		// While no dataset has changed since a snapshot, its blocks are all still live and none
		// has been added, so it needs no more than one taken now. If it held the pin back all the same,
		// an idle shard would never rest: renewals of the pin call for a checkpoint, which calls for renewals.
		if f.catalog != nil && f.catalog.Changed <= h.position {
			h.position = max(h.position, f.through)
		}
		t.safe = min(t.safe, h.position)
		if f.catalog == nil || h.pinsLater || time.Since(h.taken) < heldFor {
			t.wanted = min(t.wanted, h.position)
		} else {
			t.old = append(t.old, h)
		}
	}
	if f.catalog != nil {
		t.garbage = f.catalog.Garbage
	}
	return t
}

// postponements returns the records that must be applied before the pin goes to t.wanted.
func (t pinTarget) postponements() (records []*shard.Postpone) {
	if t.wanted == t.safe {
		return nil
	}
	// Later garbage is still behind the pin afterwards.
	exposed := map[shard.BlobID]bool{}
	for _, g := range t.garbage {
		if t.safe < g.Removed && g.Removed <= t.wanted {
			exposed[g.Blob] = true
		}
	}
	filling := map[shard.DatasetID]*shard.Postpone{}
	keep := func(d heldDataset, blob shard.BlobID) {
		if !exposed[blob] {
			return
		}
		delete(exposed, blob)
		record := filling[d.id]
		if record == nil || len(record.Blobs) == maxPostponed {
			record = &shard.Postpone{Dataset: d.id, FirstDelete: d.firstDelete}
			filling[d.id], records = record, append(records, record)
		}
		record.Blobs, record.FirstDelete = append(record.Blobs, blob), min(record.FirstDelete, d.firstDelete)
	}
	// The oldest goes first, since a blob that several need is named only once.
	slices.SortFunc(t.old, func(a, b *hold) int { return cmp.Compare(a.position, b.position) })
	for _, h := range slices.Compact(t.old) {
		for _, d := range h.datasets {
			for _, b := range d.blocks {
				keep(d, b.Blob)
				if b.Vector != nil {
					keep(d, b.Vector.Blob)
				}
			}
		}
	}
	return records
}

// postpone returns where the pin may go.
func (f *follower) postpone(ctx context.Context, t pinTarget) logtypes.Position {
	for _, record := range t.postponements() {
		limited, cancel := context.WithTimeout(ctx, pinTimeout)
		_, err := f.reader.cfg.Log.Append(limited, f.shard, shard.Encode(record))
		cancel()
		if err != nil {
			return t.safe
		}
	}
	return t.wanted
}
