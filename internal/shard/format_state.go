package shard

import (
	"bytes"
	"cmp"
	"slices"
)

func (s *Metadata) code(c *codec) {
	s.Settings.code(c)
	s.Route.code(c)
	c.flag(&s.Exists)
	number(c, &s.Span)
	number(c, &s.Settled)
	c.flag(&s.Listed)
}

func (d *Dataset) code(c *codec) {
	d.Metadata.code(c)
	immutableList(c, &d.Blocks, func(c *codec, p **Block) {
		b := pointee(c, p)
		codeUpload(c, &b.Upload)
		number(c, &b.ID)
		number(c, &b.Stamp)
		signed(c, &b.Added)
	})
	list(c, &d.Deletes, codePredicate)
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
	if c.decoding && c.in.Err() == nil {
		d.indexBlocks()
	}
}

// sections has what was added to a dataset's state since the first format.
func (d *Dataset) sections() []section {
	anyMeaning := slices.ContainsFunc(d.Deletes, func(p Predicate) bool { return p.Meaning.Dialect != 0 })
	all := append(d.Settings.sections(),
		flagSection(tagKeepFields, &d.keepsFields),
		section{tagMeaning, anyMeaning, func(c *codec) {
			for i := range d.Deletes {
				codePredicateMeaning(c, &d.Deletes[i])
			}
		}},
		section{tagRetired, len(d.Retired) > 0, func(c *codec) {
			list(c, &d.Retired, func(c *codec, r *Retired) {
				codePredicate(c, &r.Predicate)
				codePredicateMeaning(c, &r.Predicate)
				number(c, &r.At)
			})
		}},
		section{tagHastened, d.Hastened != 0, func(c *codec) { number(c, &d.Hastened) }},
	)
	return byTag(append(append(all, d.vectorSections()...), d.sliceSection()))
}

func codePredicate(c *codec, p *Predicate) {
	number(c, &p.Position)
	signed(c, &p.Time)
	c.text(&p.Where)
	p.Covers.code(c)
}

func codePredicateMeaning(c *codec, p *Predicate) {
	p.Meaning.code(c)
	number(c, &p.Origin)
}

// perDataset is a section that holds the sections of each entry that has any.
func perDataset[T any](t tag, entries map[DatasetID]*T, sectionsOf func(*T) []section) section {
	var ids []DatasetID
	for id, entry := range entries {
		if anyPresent(sectionsOf(entry)) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, DatasetID.compare)
	return section{t, len(ids) > 0, func(c *codec) {
		list(c, &ids, func(c *codec, id *DatasetID) {
			id.code(c)
			entry := entries[*id]
			c.require(entry != nil)
			if entry != nil {
				c.innerSections(sectionsOf(entry)...)
			}
		})
	}}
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
	cat.codeFixed(c)
	c.sections(cat.sections()...)
}

// sections has what was added to the catalog since the first format.
func (cat *Catalog) sections() []section {
	return []section{
		perDataset(tagDatasets, cat.datasets, (*Dataset).sections),
		{tagTextDropped, cat.textDropped != 0, func(c *codec) {
			number(c, &cat.textDropped)
			signed(c, &cat.textBound)
		}},
	}
}

func (cat *Catalog) codeFixed(c *codec) {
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
	immutableList(c, &t.receipts, codeReceipt)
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
	m.catalog.codeFixed(c)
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
	all := append(m.catalog.sections(), perDataset(tagMemories, m.memories, (*memory).sections))
	all = append(all, section{tagTenants, len(m.tenants) > 0, m.codeTenants}, section{tagAudits, len(m.audits) > 0, m.codeAudits})
	all = append(all, m.reconciliation.section(), m.salvageSection(), lossesSection(&m.reconciliation.homeLosses), m.callsSection(), m.callHashesSection(), listSection(&m.requiredList), m.sparing.section())
	all = append(all, section{tagSetbacks, len(m.setbacks) > 0, m.setbacks.code}, m.sparing.searchSection(), m.sparing.datasetSection())
	c.sections(byTag(all)...)
}

func (m *memory) sections() []section {
	return []section{{tagMeaning, len(m.meanings) > 0, func(c *codec) {
		table(c, &m.meanings, func(a, b Key) int { return bytes.Compare(a[:], b[:]) }, func(c *codec, key *Key, meaning *Meaning) {
			c.raw(key[:])
			meaning.code(c)
		})
	}}, reachedSection(&m.reached), keylessSection(&m.keyless), timeSection(tagSetbacks, &m.resumed)}
}

func compareBlobs(a, b BlobID) int {
	return cmp.Or(cmp.Compare(a.Era, b.Era), bytes.Compare(a.Unique[:], b.Unique[:]))
}
