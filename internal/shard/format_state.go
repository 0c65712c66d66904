package shard

import (
	"bytes"
	"cmp"
)

func (s *Standing) code(c *codec) {
	s.Settings.code(c)
	s.Route.code(c)
	c.flag(&s.Exists)
	number(c, &s.Span)
	number(c, &s.Settled)
	c.flag(&s.Listed)
}

func (d *Dataset) code(c *codec) {
	d.Standing.code(c)
	list(c, &d.Blocks, func(c *codec, p **Block) {
		b := pointee(c, p)
		codeUpload(c, &b.Upload)
		number(c, &b.ID)
		number(c, &b.Stamp)
		signed(c, &b.Added)
	})
	list(c, &d.Deletes, func(c *codec, p *Predicate) {
		number(c, &p.Position)
		signed(c, &p.Time)
		c.text(&p.Where)
		p.Covers.code(c)
	})
	number(c, &d.Expiry.Position)
	signed(c, &d.Expiry.Before)
	codeFields(c, &d.Fields)
	c.flag(&d.FieldsTruncated)
	number(c, &d.RowsIngested)
	number(c, &d.fieldsSince)
	codeAscending(c, &d.opened)
	number(c, &d.forgotten)
	list(c, &d.hidden, func(c *codec, h *hiddenBlock) {
		number(c, &h.id)
		number(c, &h.at)
	})
}

func (u *Upkeep) code(c *codec) {
	number(c, &u.Position)
	signed(c, &u.Time)
	number(c, &u.Changed)
	signed(c, &u.ChangedAt)
	number(c, &u.Records)
	number(c, &u.Floor)
	number(c, &u.OpenEra)
	signed(c, &u.Released)
	signed(c, &u.KeyWindow)
	list(c, &u.Checkpoints, codeCheckpoint)
	list(c, &u.Pins, func(c *codec, h *Hold) {
		h.Pin.code(c)
		number(c, &h.Renewed)
		signed(c, &h.Time)
	})
	list(c, &u.Garbage, func(c *codec, g *Garbage) {
		codeBlob(c, &g.Blob)
		number(c, &g.Removed)
	})
}

func (cat *Catalog) code(c *codec) {
	version, shard, shards := uint8(formatVersion), cat.shard, cat.layout.Shards
	number(c, &version)
	number(c, &shard)
	number(c, &shards)
	c.require(version == formatVersion && shard == cat.shard && shards == cat.layout.Shards)
	cat.Upkeep.code(c)
	number(c, &cat.lastBlock)
	table(c, &cat.datasets, DatasetID.compare, func(c *codec, id *DatasetID, d **Dataset) {
		id.code(c)
		pointee(c, d).code(c)
	})
}

func (t *keyTable) code(c *codec) {
	number(c, &t.first)
	list(c, &t.receipts, codeReceipt)
	if c.decoding && len(t.receipts) > 0 {
		t.index = make(map[Key]uint64, len(t.receipts))
		for i, r := range t.receipts {
			t.index[r.Key] = t.first + uint64(i)
			t.sum += r.hash(t.first + uint64(i))
		}
	}
}

func (m *memory) code(c *codec) { m.codeWith(c, (*keyTable).code) }

func (m *memory) codeWith(c *codec, codeKeys func(*keyTable, *codec)) {
	codeKeys(&m.batches, c)
	signed(c, &m.horizon)
	codeKeys(&m.deletes, c)
	signed(c, &m.deleteHorizon)
	signed(c, &m.deleteWindow)
	number(c, &m.lostOrigin)
}

func (m *Machine) code(c *codec) {
	m.catalog.code(c)
	table(c, &m.memories, DatasetID.compare, func(c *codec, id *DatasetID, mem **memory) {
		id.code(c)
		pointee(c, mem).code(c)
	})
	table(c, &m.uploads, compareBlobs, func(c *codec, name *BlobID, first *firstVerdict) {
		codeBlob(c, name)
		number(c, &first.position)
		c.bytes(&first.verdict)
	})
	list(c, &m.marks, codeCheckpoint)
}

func compareBlobs(a, b BlobID) int {
	return cmp.Or(cmp.Compare(a.Era, b.Era), bytes.Compare(a.Unique[:], b.Unique[:]))
}
