package shard

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A delete waits days for erasure. So that its rows are searched for once, and not by
// every reader, a compactor saves them beside each block: a deletion vector, as in
// Delta Lake. A delete of a long history is first announced, so that the vectors are
// there by the time that it takes effect.
//
// Vectors only save work. The delete's condition stays the truth, and a reader that
// has no vector for a delete, or can't read it, searches for itself.

// AnnouncementLasts is how long an announcement is kept for a delete that does not come.
const AnnouncementLasts = 30 * time.Second

// Vector locates a block's deletion vector, which lists rows by the ticket of the delete
// that matches them. For each delete of the block whose Ticket is at most Through, it has
// every matching row that no earlier delete hides, and no row that does not match.
type Vector struct {
	Through logtypes.Position
	// Rows counts the rows listed. If there are none, the rest is zero.
	Rows uint32
	// Latest is the highest ticket that has any rows.
	Latest         logtypes.Position
	Blob           BlobID
	Offset, Length uint32
}

// Ticket is the position from which a search could know of the delete.
func (p *Predicate) Ticket() logtypes.Position { return cmp.Or(p.Announced, p.Position) }

// SearchedThrough is the highest ticket that b's vector covers.
func (b *Block) SearchedThrough() logtypes.Position {
	if b.Vector == nil {
		return 0
	}
	return b.Vector.Through
}

// FirstUnsearched returns the first of b's deletes that its vector does not cover, or nil.
func (d *Dataset) FirstUnsearched(b *Block) *Predicate {
	through := b.SearchedThrough()
	i := sort.Search(len(d.Deletes), func(i int) bool { return d.Deletes[i].Position > max(b.Stamp, through) })
	for ; i < len(d.Deletes); i++ {
		if d.Deletes[i].Ticket() > through {
			return &d.Deletes[i]
		}
	}
	return nil
}

// AwaitsSearch reports whether a delete has been announced, and b is yet to be searched
// for it. Fresh blocks are left out: they are small, and are about to be merged.
func (d *Dataset) AwaitsSearch(b *Block) bool {
	return d.Announcement != nil && b.Level > 0 && b.SearchedThrough() < d.Announcement.Position
}

// Announce asks for a search ahead of a delete. It hides nothing, and binds nobody. The
// next Delete with the same condition takes the announcement's position as its ticket.
//
// Outcomes: Applied, Busy, Stale.
type Announce struct {
	Dataset DatasetID
	Where   string
	Meaning Meaning
}

func (r *Announce) code(c *codec.Codec) {
	r.Dataset.code(c)
	c.Text(&r.Where)
	r.Meaning.code(c)
}

func (r *Announce) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	switch {
	case len(d.Blocks) == 0:
		return void(Stale)
	case d.Announcement != nil:
		return void(Busy)
	}
	d.Announcement = &Predicate{Position: c.Position, Time: c.Time, Where: r.Where, Meaning: r.Meaning}
	return c.commit(r.Dataset, d)
}

// takeAnnouncement returns the position at which r was announced, or zero.
func (d *Dataset) takeAnnouncement(r *Delete) logtypes.Position {
	a := d.Announcement
	if a == nil || r.Before != 0 || a.Where != r.Where || a.Meaning.Dialect != r.Meaning.Dialect || !maps.Equal(a.Meaning.Resolved, r.Meaning.Resolved) {
		return 0
	}
	d.Announcement = nil
	return a.Position
}

func (c *Catalog) dropOldAnnouncements() {
	var ids []DatasetID
	for id, d := range c.datasets {
		if d.Announcement != nil && c.Time >= d.Announcement.Time.Add(AnnouncementLasts) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, DatasetID.compare) // The order of the garbage is part of the state.
	for _, id := range ids {
		d := c.datasets[id]
		d.Announcement = nil
		c.dropCorrectionsAhead(d)
		c.commit(id, d)
		c.noteTextDropped()
	}
}

// Searched gives blocks new vectors. Its writer knew every delete and announcement up to Through.
//
// Outcomes: Applied, Stale, EraClosed.
type Searched struct {
	Dataset DatasetID
	Through logtypes.Position
	// Blob holds the vectors that have changed. It is zero if none has.
	Blob   BlobID
	Blocks []SearchedBlock
}

// SearchedBlock is the result for one block.
type SearchedBlock struct {
	ID BlockID
	// From is the Through of the vector that the search began from. If the block has
	// another by now, it keeps that.
	From logtypes.Position
	// The rest is as in Vector. Unless Changed, the old vector's rows are all that there are.
	Changed              bool
	Rows, Offset, Length uint32
	Latest               logtypes.Position
}

func (r *Searched) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Through)
	codeBlob(c, &r.Blob)
	codec.List(c, &r.Blocks, func(c *codec.Codec, b *SearchedBlock) {
		codec.Number(c, &b.ID)
		codec.Number(c, &b.From)
		c.Flag(&b.Changed)
		codec.Number(c, &b.Rows)
		codec.Number(c, &b.Offset)
		codec.Number(c, &b.Length)
		codec.Number(c, &b.Latest)
		c.Require(b.From < r.Through && (b.Rows == 0 || r.Blob != BlobID{}))
	})
}

func (r *Searched) apply(c *Catalog) Verdict {
	if r.Through >= c.Position {
		return void(Stale)
	}
	d := c.lookup(r.Dataset)
	blocks := slices.Clone(d.Blocks)
	var replaced []*Block
	for _, result := range r.Blocks {
		i, live := d.find(result.ID)
		if !live || blocks[i].SearchedThrough() != result.From {
			continue
		}
		b, v := *blocks[i], Vector{}
		switch {
		case result.Changed && result.Rows > 0:
			v = Vector{Rows: result.Rows, Latest: result.Latest, Blob: r.Blob, Offset: result.Offset, Length: result.Length}
		case !result.Changed && b.Vector != nil:
			v = *b.Vector
		}
		v.Through, b.Vector = r.Through, &v
		replaced, blocks[i] = append(replaced, blocks[i]), &b
		c.report(Effect{Kind: BlockSearched, Block: &b})
	}
	if len(replaced) == 0 {
		return void(Stale)
	}
	d.Blocks = blocks
	c.releaseVectors(d, replaced, r.Blob)
	return c.commit(r.Dataset, d)
}

// releaseVectors turns into garbage the blobs of the former blocks' vectors, and one
// more, unless a live block still has its vector there. Blocks share such blobs.
func (c *Catalog) releaseVectors(d *Dataset, former []*Block, also BlobID) {
	var unused []BlobID
	if also != (BlobID{}) {
		unused = append(unused, also)
	}
	for _, b := range former {
		if b.Vector != nil && b.Vector.Rows > 0 {
			unused = append(unused, b.Vector.Blob)
		}
	}
	if len(unused) == 0 {
		return
	}
	slices.SortFunc(unused, compareBlobs)
	unused = slices.Compact(unused)
	used := make([]bool, len(unused))
	for _, b := range d.Blocks {
		if b.Vector == nil {
			continue
		}
		if i, found := slices.BinarySearchFunc(unused, b.Vector.Blob, compareBlobs); found {
			used[i] = true
		}
	}
	for i, blob := range unused {
		if !used[i] {
			c.Garbage = append(c.Garbage, Garbage{blob, c.Position})
		}
	}
}

// vectorSections has a dataset's state for searches.
func (d *Dataset) vectorSections() []codec.Section {
	anyVector := slices.ContainsFunc(d.Blocks, func(b *Block) bool { return b.Vector != nil })
	anyAnnounced := slices.ContainsFunc(d.Deletes, func(p Predicate) bool { return p.Announced != 0 })
	return []codec.Section{
		codec.Optional(tagVectors, anyVector, func(c *codec.Codec) {
			for _, b := range d.Blocks {
				present := b.Vector != nil
				c.Flag(&present)
				if present {
					codec.Pointee(c, &b.Vector).code(c)
				}
			}
		}),
		codec.Optional(tagTickets, anyAnnounced, func(c *codec.Codec) {
			for i := range d.Deletes {
				codec.Number(c, &d.Deletes[i].Announced)
			}
		}),
		codec.Optional(tagAnnouncement, d.Announcement != nil, func(c *codec.Codec) {
			p := codec.Pointee(c, &d.Announcement)
			codePredicate(c, p)
			p.Meaning.code(c)
		}),
	}
}

func (v *Vector) code(c *codec.Codec) {
	codec.Number(c, &v.Through)
	codec.Number(c, &v.Rows)
	if v.Rows > 0 {
		codec.Number(c, &v.Latest)
		codeBlob(c, &v.Blob)
		codec.Number(c, &v.Offset)
		codec.Number(c, &v.Length)
	}
}

// AskSearch asks how far the search for an announced delete has come.
type AskSearch struct {
	Dataset DatasetID

	// Left counts the rows of the blocks that await it, and of the summaries that await their correction for it.
	Left uint64
}

func (q *AskSearch) ask(c *codec.Codec)   { q.Dataset.code(c) }
func (q *AskSearch) reply(c *codec.Codec) { codec.Number(c, &q.Left) }

func (q *AskSearch) answer(m *Machine) {
	d := m.catalog.lookup(q.Dataset)
	for _, b := range d.Blocks {
		if d.AwaitsSearch(b) {
			q.Left += uint64(b.Rows)
		}
	}
	for _, s := range d.Summaries {
		if d.AwaitsCorrection(s) {
			q.Left += max(s.Rows, 1)
		}
	}
}
