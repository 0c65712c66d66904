package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

func (s *Metadata) code(c *codec.Codec) {
	s.Settings.code(c)
	s.Route.code(c)
	c.Flag(&s.Exists)
	codec.Number(c, &s.Span)
	codec.Number(c, &s.Converged)
	c.Flag(&s.Listed)
}

func (d *Dataset) code(c *codec.Codec) {
	d.Metadata.code(c)
	codec.ImmutableList(c, &d.Blocks, func(c *codec.Codec, p **Block) {
		b := codec.Pointee(c, p)
		codeUpload(c, &b.Upload)
		codec.Number(c, &b.ID)
		codec.Number(c, &b.Stamp)
		codec.Signed(c, &b.Added)
	})
	codec.List(c, &d.Deletes, codePredicate)
	codec.Number(c, &d.Expiry.Position)
	codec.Signed(c, &d.Expiry.Before)
	codeFields(c, &d.Fields)
	c.Flag(&d.FieldsTruncated)
	codec.Number(c, &d.RowsIngested)
	codec.Number(c, &d.fieldsSince)
	d.opened.code(c, codeAscending)
	codec.Number(c, &d.forgotten)
	d.hidden.codeEach(c, func(c *codec.Codec, h *hiddenBlock) {
		codec.Number(c, &h.id)
		codec.Number(c, &h.at)
	})
	if c.Decoding() && !c.Failed() {
		d.indexBlocks()
		d.nameBytes = nameBytes(d.Fields)
	}
}

// sections has what was added to a dataset's state since the first format.
func (d *Dataset) sections() []codec.Section {
	anyMeaning := slices.ContainsFunc(d.Deletes, func(p Predicate) bool { return p.Meaning.Dialect != 0 })
	all := append(d.Settings.sections(),
		codec.FlagSection(tagKeepFields, &d.keepsFields),
		codec.Optional(tagMeaning, anyMeaning, func(c *codec.Codec) {
			for i := range d.Deletes {
				codePredicateMeaning(c, &d.Deletes[i])
			}
		}),
		codec.Optional(tagRetired, len(d.Retired) > 0, func(c *codec.Codec) {
			codec.List(c, &d.Retired, func(c *codec.Codec, r *Retired) {
				codePredicate(c, &r.Predicate)
				codePredicateMeaning(c, &r.Predicate)
				codec.Number(c, &r.At)
			})
		}),
		codec.Optional(tagHastened, d.Hastened != 0, func(c *codec.Codec) { codec.Number(c, &d.Hastened) }),
		d.doubtedFieldsSection(), d.vintageSection(), d.historySection(), d.originSection(), d.hasIDsSection(), d.tombstonesSection(), d.deletedAfterSection(), d.protectionSection(), d.repeatedSection(), d.unlistedKeysSection(),
		codec.Optional(tagEmptiedBy, d.emptiedBy != 0, func(c *codec.Codec) { codec.Number(c, &d.emptiedBy) }),
	)
	all = append(all, d.summarySections()...)
	return codec.ByTag(append(slices.Concat(all, d.vectorSections(), d.sourceSections()), d.sliceSection()))
}

func codePredicate(c *codec.Codec, p *Predicate) {
	codec.Number(c, &p.Position)
	codec.Signed(c, &p.Time)
	c.Text(&p.Where)
	p.Covers.code(c)
}

func codePredicateMeaning(c *codec.Codec, p *Predicate) {
	p.Meaning.code(c)
	codec.Number(c, &p.Origin)
}

// perDataset is a section that holds the sections of each entry that has any.
func perDataset[T any](t codec.Tag, entries map[DatasetID]*T, sectionsOf func(*T) []codec.Section) codec.Section {
	var ids []DatasetID
	for id, entry := range entries {
		if codec.AnyPresent(sectionsOf(entry)) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, DatasetID.compare)
	return codec.Optional(t, len(ids) > 0, func(c *codec.Codec) {
		codec.List(c, &ids, func(c *codec.Codec, id *DatasetID) {
			id.code(c)
			entry := entries[*id]
			c.Require(entry != nil)
			if entry != nil {
				c.InnerSections(sectionsOf(entry)...)
			}
		})
	})

}

func (u *Upkeep) code(c *codec.Codec) {
	codec.Number(c, &u.Position)
	codec.Signed(c, &u.Time)
	codec.Number(c, &u.Changed)
	codec.Signed(c, &u.ChangedAt)
	codec.Number(c, &u.Records)
	codec.Number(c, &u.Floor)
	codec.Number(c, &u.OpenEra)
	codec.Signed(c, &u.Released)
	codec.Signed(c, &u.KeyWindow)
	codec.List(c, &u.Checkpoints, codeCheckpoint)
	codec.List(c, &u.Pins, func(c *codec.Codec, h *Hold) {
		h.Pin.code(c)
		codec.Number(c, &h.Renewed)
		codec.Signed(c, &h.Time)
	})
	codec.List(c, &u.Garbage, func(c *codec.Codec, g *Garbage) {
		codeBlob(c, &g.Blob)
		codec.Number(c, &g.Removed)
	})
}

func (cat *Catalog) code(c *codec.Codec) {
	cat.codeFixed(c)
	c.Sections(cat.sections()...)
}

// sections has what was added to the catalog since the first format.
func (cat *Catalog) sections() []codec.Section {
	return []codec.Section{
		perDataset(tagDatasets, cat.datasets, (*Dataset).sections),
		codec.Optional(tagTextDropped, cat.textDropped != 0, func(c *codec.Codec) {
			codec.Number(c, &cat.textDropped)
			codec.Signed(c, &cat.textBound)
		}),
		receiptFilesSection(&cat.ReceiptFiles),
		codec.Optional(tagHolds, len(cat.holds) > 0, func(c *codec.Codec) { codeHolds(c, &cat.holds) }),
		codec.Optional(tagLineage, cat.history != 0, func(c *codec.Codec) { codec.Number(c, &cat.history) }),
		holdTimesSection(&cat.holds),
		timeSection(tagAfterDrop, &cat.textHastened),
		codec.Optional(tagPurged, len(cat.purged) > 0, func(c *codec.Codec) {
			codec.Table(c, &cat.purged, cmp.Compare, func(c *codec.Codec, tenant *TenantID, at *logtypes.Time) {
				codec.Number(c, tenant)
				codec.Signed(c, at)
			})
		}),
	}
}

func (cat *Catalog) codeFixed(c *codec.Codec) {
	version, shard, shards := uint8(formatVersion), cat.shard, cat.layout.Shards
	codec.Number(c, &version)
	codec.Number(c, &shard)
	codec.Number(c, &shards)
	c.Require(version == formatVersion && shard == cat.shard && shards == cat.layout.Shards)
	cat.Upkeep.code(c)
	codec.Number(c, &cat.lastBlock)
	codec.Table(c, &cat.datasets, DatasetID.compare, func(c *codec.Codec, id *DatasetID, d **Dataset) {
		id.code(c)
		codec.Pointee(c, d).code(c)
	})
}

func (m *memory) code(c *codec.Codec) { m.codeWith(c, (*idempotency.Table).Code) }

func (m *memory) codeWith(c *codec.Codec, codeKeys func(*idempotency.Table, *codec.Codec)) {
	codeKeys(&m.batches, c)
	codec.Signed(c, &m.horizon)
	codeKeys(&m.deletes, c)
	codec.Signed(c, &m.deleteHorizon)
	codec.Signed(c, &m.deleteWindow)
	codec.Number(c, &m.lostOrigin)
}

func (m *Machine) code(c *codec.Codec) {
	m.catalog.codeFixed(c)
	codec.Table(c, &m.memories, DatasetID.compare, func(c *codec.Codec, id *DatasetID, mem **memory) {
		id.code(c)
		codec.Pointee(c, mem).code(c)
	})
	codec.Table(c, &m.uploads, compareBlobs, func(c *codec.Codec, name *BlobID, first *firstVerdict) {
		codeBlob(c, name)
		codec.Number(c, &first.position)
		c.Bytes(&first.verdict)
	})
	codec.List(c, &m.marks, codeCheckpoint)
	all := append(m.catalog.sections(), perDataset(tagMemories, m.memories, (*memory).sections))
	all = append(all, codec.Optional(tagTenants, !m.rules.IsEmpty(), m.rules.Code), codec.Optional(tagAudits, len(m.audits) > 0, m.codeAudits))
	all = append(all, listSection(&m.requiredList), versionSection(&m.version), m.rules.SilencesAndTrails())
	all = append(all, m.calls.Sections(tagCall, tagWholeHash)...)
	all = append(append(all, m.serviceSection(), m.stalledCalls.section(), m.pastTablesSection()), m.rollbackSections()...)
	c.Sections(codec.ByTag(all)...)
}

func (m *memory) sections() []codec.Section {
	return []codec.Section{codec.Optional(tagMeaning, len(m.meanings) > 0, func(c *codec.Codec) {
		codec.Table(c, &m.meanings, func(a, b Key) int { return bytes.Compare(a[:], b[:]) }, func(c *codec.Codec, key *Key, meaning *Meaning) {
			c.Raw(key[:])
			meaning.code(c)
		})
	}),
		reachedSection(&m.reached), keylessSection(&m.keyless), timeSection(tagV1Rollbacks, &m.resumed), extentSection(&m.extent), m.plainSection(), m.stalled.section(), m.claims.whole.section(tagClaims), m.claims.thinned.section(tagThinnedClaims),
		m.forgotten.section(), m.forgotten.claimsSection(), m.claims.roomSection()}
}

func compareBlobs(a, b BlobID) int {
	return cmp.Or(cmp.Compare(a.Era, b.Era), bytes.Compare(a.Unique[:], b.Unique[:]))
}
