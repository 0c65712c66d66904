package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// The bounds of Settings.EraseWithin.
const (
	DefaultEraseWithin = 168 * time.Hour
	MinEraseWithin     = 10 * time.Minute
)

// Retired is a delete that no live block needs any more. The blocks that had its
// rows are garbage, and it is kept until their bytes have left the disks.
type Retired struct {
	Predicate
	At logtypes.Position
}

// Hasten makes the erasure of the deletes so far due now, because there are too many.
//
// Outcomes: Applied, Stale.
type Hasten struct {
	Dataset DatasetID
	// WholeTenant extends that to the tenant's other datasets in the shard.
	WholeTenant bool
}

func (r *Hasten) code(c *codec.Codec) {
	r.Dataset.code(c)
	c.Flag(&r.WholeTenant)
}

func (r *Hasten) apply(c *Catalog) Verdict {
	verdict := void(Stale)
	for id, d := range c.datasets {
		if (id == r.Dataset || r.WholeTenant && id.Tenant == r.Dataset.Tenant) && d.canHasten() {
			d.Hastened = c.Position
			verdict = c.commit(id, d)
		}
	}
	return verdict
}

// canHasten is false while an earlier Hasten is being acted on. Another would have the
// blocks that are done rewritten again, for the sake of a few more deletes.
func (d *Dataset) canHasten() bool { return len(d.Deletes) > 0 && d.Deletes[0].Position > d.Hastened }

// retireDeletes takes out of Deletes those that every live block has had applied.
func (d *Dataset) retireDeletes(at logtypes.Position) {
	if len(d.Deletes) == 0 {
		return
	}
	oldest := at
	for _, b := range d.Blocks {
		oldest = min(oldest, b.Stamp)
	}
	for len(d.Deletes) > 0 && d.Deletes[0].Position <= oldest {
		p := d.Deletes[0]
		d.forgotten, d.Deletes = p.Position, d.Deletes[1:]
		if p.Meaning.Dialect != 0 {
			p.Announced, p.Before, p.Repeat, p.BeforeHistory = 0, 0, false, 0 // nothing is searched for it any more
			d.Retired = append(d.Retired, Retired{p, at})
		}
	}
}

// dropRetired forgets the deletes whose blocks have been collected. That counts as a
// change, so that checkpoints without their text take the place of those with it.
func (c *Catalog) dropRetired(id DatasetID, d *Dataset, collected logtypes.Position) {
	if len(d.Retired) > 0 && d.Retired[0].At <= collected {
		d.Retired = without(d.Retired, func(r Retired) bool { return r.At <= collected })
		c.commit(id, d)
		c.noteTextDropped()
	}
}

// noteTextDropped is for a record that takes a delete's text out of the state. The
// log's own files still have it, in records and in snapshots: see [Machine.Obsolete].
func (c *Catalog) noteTextDropped() {
	c.textDropped, c.textBound = c.Position, DefaultEraseWithin
	for _, d := range c.datasets {
		c.textBound = min(c.textBound, d.Settings.ErasureBound())
	}
}

// hastenText is for a record that may have dropped the text of a dataset whose settings are gone.
func (c *Catalog) hastenText() {
	if c.textDropped == c.Position {
		c.textBound, c.textHastened = MinEraseWithin, c.Time
	}
}

// Obsolete implements log.Eraser. The log gets a tenth of the shortest erase_within in
// the shard, which is part of what the compactor leaves for the steps after its own.
//
// A deleted rule's records have its alerts' labels, which came from events, so they must go too.
// They count only up to the floor, so that they never keep the log waiting for a trim.
func (m *Machine) Obsolete() (through logtypes.Position, within time.Duration) {
	c := m.catalog
	through = max(c.textDropped, min(m.rules.LastRemoval(), c.Floor))
	if c.textHastened != 0 && c.Time < c.textHastened.Add(MinEraseWithin) { // a later record must not put that off
		return through, MinEraseWithin / 10
	}
	return through, cmp.Or(c.textBound, DefaultEraseWithin) / 10
}

// Load is what deletes that await erasure take up in a shard.
type Load struct {
	// Count is of one dataset's deletes, and Bytes is of all of its tenant's.
	Count, Bytes uint64
}

// Bytes is about what a delete takes up in the state.
func (p *Predicate) Bytes() uint64 {
	const fixed = 64
	bytes := fixed + len(p.Where)
	for written, field := range p.Meaning.Resolved {
		bytes += len(written) + len(field)
	}
	return uint64(bytes)
}

// AskDeleteLoad asks what a dataset's deletes take up in a shard.
type AskDeleteLoad struct {
	Dataset DatasetID
	// Covers is that of a delete which is about to be written.
	Covers Interval
	// WithoutCollected leaves out of Unerased.Count the deletes whose blocks have been collected. It needs cluster version 3.
	WithoutCollected bool

	// Unerased is of all that await erasure, and Waiting of those which Hasten would bring forward.
	Unerased, Waiting Load
	// Rows counts the dataset's, and Latest is the time of its last pending delete or announcement.
	Rows   uint64
	Latest logtypes.Time
	// Unblocks is set if that delete would remove, unread, a block that the oldest pending delete waits for.
	Unblocks bool
}

func (q *AskDeleteLoad) ask(c *codec.Codec) {
	q.Dataset.code(c)
	q.Covers.code(c)
	c.Sections(codec.FlagSection(tagWithoutCollected, &q.WithoutCollected))
}

func (q *AskDeleteLoad) answer(m *Machine) {
	own := m.catalog.lookup(q.Dataset)
	q.Rows = own.Rows()
	if len(own.Deletes) > 0 {
		q.Latest = own.Deletes[len(own.Deletes)-1].Time
		q.Unblocks = slices.ContainsFunc(own.Blocks, func(b *Block) bool { return b.Stamp < own.Deletes[0].Position && q.Covers.covers(&b.Upload) })
	}
	if own.Announcement != nil {
		q.Latest = max(q.Latest, own.Announcement.Time)
	}
	for id, d := range m.catalog.datasets {
		if id.Tenant != q.Dataset.Tenant {
			continue
		}
		var pending Load
		for i := range d.Deletes {
			pending.Bytes += d.Deletes[i].Bytes()
		}
		for i := range d.Retired {
			q.Unerased.Bytes += d.Retired[i].Bytes()
		}
		q.Unerased.Bytes += d.removalBytes()
		if id == q.Dataset {
			pending.Count = uint64(len(d.Deletes))
			q.Unerased.Count = uint64(len(d.Deletes) + len(d.Retired))
			if q.WithoutCollected {
				collected := m.catalog.CollectedThrough()
				for _, r := range d.Retired {
					if r.At <= collected {
						q.Unerased.Count--
					}
				}
			}
		}
		q.Unerased.Bytes += pending.Bytes
		if d.canHasten() {
			q.Waiting.Count += pending.Count
			q.Waiting.Bytes += pending.Bytes
		}
	}
}

func (q *AskDeleteLoad) reply(c *codec.Codec) {
	for _, load := range []*Load{&q.Unerased, &q.Waiting} {
		codec.Number(c, &load.Count)
		codec.Number(c, &load.Bytes)
	}
	codec.Number(c, &q.Rows)
	codec.Signed(c, &q.Latest)
	c.Flag(&q.Unblocks)
}
