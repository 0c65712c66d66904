package shard

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// formatVersion leads every record and encoded state: see format_doc.go.
const formatVersion = 1

// ErrTooNew means that a later build wrote this.
var ErrTooNew = codec.ErrTooNew

// open reads the version and the kind, and returns a blank of that kind.
func open[T any](b []byte) (m T, body []byte, err error) {
	if len(b) < 2 {
		return m, nil, wire.ErrMalformed
	}
	if b[0] != formatVersion || kinds[b[1]].blank == nil {
		return m, nil, fmt.Errorf("version %d, kind %d: %w", b[0], b[1], ErrTooNew)
	}
	m, ok := wrapped(kinds[b[1]].blank()).(T)
	if !ok {
		return m, nil, wire.ErrMalformed
	}
	return m, b[2:], nil
}

// Encode returns the bytes to append to the log.
func Encode(r Record) []byte {
	return codec.Encode(append(make([]byte, 0, 160), formatVersion, byte(kindOf(r))), r.code)
}

// Decode reads a record, and refuses one that breaks its type's rules.
func Decode(b []byte) (Record, error) {
	if len(b) >= 2 && kind(b[1]) == kindOfDelete {
		return decodeDelete(b)
	}
	return decode(b)
}

func decode(b []byte) (Record, error) {
	r, body, err := open[Record](b)
	if err != nil {
		return nil, fmt.Errorf("shard record: %w", err)
	}
	if err := codec.Decode(body, r.code); err != nil {
		return nil, fmt.Errorf("%T: %w", r, err)
	}
	return r, nil
}

func (v Verdict) encode() []byte { return codec.Encode(make([]byte, 0, 16), v.code) }

func (r *Data) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.List(c, &r.Batches, func(c *codec.Codec, b *Batch) {
		c.Raw(b.Key[:])
		c.Flag(&b.Keyed)
		codec.Signed(c, &b.KeyTime)
		codec.Number(c, &b.Content)
	})
	codeUpload(c, &r.Block)
	codec.Signed(c, &r.KeyWindow)
	codeFields(c, &r.Fields)
	codec.Number(c, &r.FieldsSince)
	c.Require(len(r.Batches) > 0 && r.KeyWindow > 0)
	dated := slices.ContainsFunc(r.Batches, func(b Batch) bool { return b.Date.Earliest != 0 })
	tailed := slices.ContainsFunc(r.Batches, func(b Batch) bool { return !b.Tail.IsZero() })
	c.Sections(codec.Optional(tagDates, dated, func(c *codec.Codec) {
		for i := range r.Batches {
			r.Batches[i].Date.Code(c)
		}
	}),
		listSection(&r.ListVersion), codec.Optional(tagWholeHash, tailed, func(c *codec.Codec) {
			for i := range r.Batches {
				c.Raw(r.Batches[i].Tail[:])
			}
		}), codec.FlagSection(tagHasIDs, &r.HasIDs), r.screenedSection(), r.Clearance.section(),
		witnessedSection(&r.Witnessed),
		codec.Optional(tagSources, slices.ContainsFunc(r.Batches, hasOffsets), r.codeOffsets),
		codec.Optional(tagReplacement, r.Replaces != nil, func(c *codec.Codec) { codec.Pointee(c, &r.Replaces).code(c) }),
		triesSection(r.Batches),
		codec.FlagSection(tagFinalized, &r.Finalized),
		codec.Optional(tagVintage, r.Vintage != nil, func(c *codec.Codec) { codec.Pointee(c, &r.Vintage).code(c) }),
		r.marksSection(), versionSection(&r.Version),
	)
	c.Require(distinctKeys(r.Batches))
}

func distinctKeys(batches []Batch) bool {
	if len(batches) < 2 {
		return true
	}
	seen := make(map[Key]bool, len(batches))
	for _, b := range batches {
		if seen[b.Key] && b.Source == nil {
			return false
		}
		seen[b.Key] = true
	}
	return true
}

func (r *Compaction) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Stamp)
	codeAscending(c, &r.Inputs)
	codec.List(c, &r.Outputs, codeUpload)
	c.Sections(listSection(&r.ListVersion), r.tombstonesSection(),
		codec.Optional(tagRepeated, r.Renews != 0, func(c *codec.Codec) { codec.Number(c, &r.Renews) }))
}

func (r *Restamp) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Stamp)
	codeAscending(c, &r.Blocks)
}

func (r *Delete) code(c *codec.Codec) {
	r.Dataset.code(c)
	c.Text(&r.Where)
	r.Covers.code(c)
	c.Raw(r.Key[:])
	codec.Signed(c, &r.KeyTime)
	codec.Signed(c, &r.KeyWindow)
	codec.Number(c, &r.Origin)
	c.Sections(
		codec.FlagSection(tagForgetFields, &r.ForgetFields), r.Meaning.section(), callerSection(&r.Caller),
		callSection(&r.Call), // and no more of it: a delete has a key and a hash of its own
		codec.Optional(tagDrop, r.DropVersion != 0, func(c *codec.Codec) { codec.Number(c, &r.DropVersion) }),
		seenSection(&r.Call),
		codec.Optional(tagLastDrop, r.LastDrop != 0, func(c *codec.Codec) { codec.Number(c, &r.LastDrop) }),
		codec.FlagSection(tagWholeHash, &r.WholeHash), codec.FlagSection(tagByKey, &r.ByKey),
		codec.Optional(tagUnlessAfter, r.UnlessAfter != 0, func(c *codec.Codec) { codec.Number(c, &r.UnlessAfter) }),
		timeSection(tagV1Rollbacks, &r.UnlessResumed), codec.FlagSection(tagProtection, &r.Protects),
		codec.Optional(tagRepeated, len(r.Unmatched) > 0, r.Unmatched.code),
		codec.FlagSection(tagRenewsSpan, &r.RenewsSpan), r.Epoch.section(),
		codec.Optional(tagReplacement, r.VoidFrom != 0, func(c *codec.Codec) { codec.Number(c, &r.VoidFrom) }),
		codec.Optional(tagLineage, r.Repeat, func(c *codec.Codec) {
			c.Flag(&r.Repeat)
			codec.Number(c, &r.BeforeHistory)
		}),
		codec.Optional(tagVintage, r.Before != 0, func(c *codec.Codec) {
			codec.Number(c, &r.Before)
			codec.Signed(c, &r.Acknowledged)
		}),
	)
}

func (m *Meaning) section() codec.Section { return codec.Optional(tagMeaning, m.Dialect != 0, m.code) }

func (m *Meaning) code(c *codec.Codec) {
	codec.Number(c, &m.Dialect)
	codec.Table(c, &m.Resolved, strings.Compare, func(c *codec.Codec, written, field *string) {
		c.Text(written)
		c.Text(field)
	})
}

func (r *Configure) code(c *codec.Codec) {
	r.Dataset.code(c)
	r.Settings.code(c)
	r.Width.code(c)
	c.Sections(codec.ByTag(append(append(r.Settings.sections(), callSections(&r.Call)...), callerSection(&r.Caller), r.Epoch.section()))...)
}

func (r *Adopt) code(c *codec.Codec) {
	r.codeFixed(c)
	c.Sections(r.Settings.sections()...)
}

func (r *Adopt) codeFixed(c *codec.Codec) {
	r.Dataset.code(c)
	r.Settings.code(c)
	r.Route.code(c)
}

func (r *Open) code(c *codec.Codec) {
	r.codeFixed(c)
	codec.Number(c, &r.Giver)
	codec.List(c, &r.Receipts, idempotency.CodeReceipt)
	codec.Signed(c, &r.Horizon)
	c.Flag(&r.Last)
	c.Require(r.Route.Changing())
	cursor := codec.Optional(tagCursor, r.Cursor != 0, func(c *codec.Codec) { codec.Number(c, &r.Cursor) })
	c.Sections(codec.ByTag(append(r.Settings.sections(), cursor, reachedSection(&r.Reached), keylessSection(&r.Keyless), r.Forgotten.section()))...)
}

func (r *Converge) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Version)
}

func (r *Narrow) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Change)
	codec.Number(c, &r.Span)
	c.Sections(codec.Optional(tagFields, len(r.Fields) > 0, func(c *codec.Codec) { codeFields(c, &r.Fields) }),
		codec.Optional(tagSettingsVersion, r.Version != 0, func(c *codec.Codec) { codec.Number(c, &r.Version) }))
}

func (r *Drop) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Version)
}

func (r *Expire) code(c *codec.Codec) {
	r.Dataset.code(c)
	c.Sections(codec.FlagSection(tagKeepFields, &r.KeepFields), codec.FlagSection(tagUnlessUnreconciled, &r.UnlessUnreconciled), witnessedSection(&r.Witnessed))
}

func (r *Enlist) code(c *codec.Codec) { r.Dataset.code(c) }
func (*Mark) code(*codec.Codec)       {}
func (r *Collected) code(c *codec.Codec) {
	codec.Number(c, &r.Through)
	except := codec.Optional(tagExcept, len(r.Except) > 0, func(c *codec.Codec) {
		codec.List(c, &r.Except, func(c *codec.Codec, id *DatasetID) { id.code(c) })
	})
	c.Sections(codec.FlagSection(tagKeepRetired, &r.KeepRetired), except, codec.FlagSection(tagAfterDrop, &r.AfterDrop))
}

func (r *Purge) code(c *codec.Codec) {
	r.Dataset.code(c)
	c.Sections(codec.FlagSection(tagPurged, &r.Noted))
}

func (r *Reexpire) code(c *codec.Codec) {
	r.Dataset.code(c)
	r.Kept.code(c)
	codeAscending(c, &r.Clear)
	c.Sections(codec.FlagSection(tagKeepFields, &r.KeepFields), codec.FlagSection(tagUnlessUnreconciled, &r.UnlessUnreconciled), witnessedSection(&r.Witnessed))
}

func (r *Checkpoint) code(c *codec.Codec) {
	codeCheckpoint(c, r)
	c.Sections(listSection(&r.ListVersion), receiptFilesSection(&r.Files))
}

func (r *Pin) code(c *codec.Codec) {
	c.Text(&r.Reader)
	codec.Number(c, &r.Position)
}

func (r *Evict) code(c *codec.Codec) {
	c.Text(&r.Reader)
	codec.Number(c, &r.Renewed)
}

func (r *Release) code(c *codec.Codec) {
	codec.Signed(c, &r.Grace)
	c.Require(r.Grace >= 0)
	c.Sections(witnessedSection(&r.Witnessed))
}

func (d *DatasetID) code(c *codec.Codec) {
	codec.Number(c, &d.Tenant)
	c.Text(&d.Name)
}

func (w *Width) code(c *codec.Codec) {
	codec.Number(c, w)
	c.Require(w.Valid())
}

func (i *Interval) code(c *codec.Codec) {
	codec.Signed(c, &i.From)
	codec.Signed(c, &i.To)
}

func (s *Settings) code(c *codec.Codec) {
	codec.Number(c, &s.Version)
	codec.Signed(c, &s.Retention)
	c.Flag(&s.Autoscale)
	s.Requested.code(c)
	c.Require(s.Retention >= 0)
}

// sections has the settings that came later. They end whatever holds the others.
func (s *Settings) sections() []codec.Section {
	return []codec.Section{codec.Optional(tagEraseWithin, s.EraseWithin != 0, func(c *codec.Codec) {
		codec.Signed(c, &s.EraseWithin)
		c.Require(s.EraseWithin > 0)
	}),
		codec.Optional(tagDrop, s.LastDrop != 0, func(c *codec.Codec) {
			codec.Number(c, &s.LastDrop)
			c.Flag(&s.Dropping)
			c.Text(&s.DroppedBy)
		}),
		codec.Optional(tagDropKey, s.DropKey != Key{}, func(c *codec.Codec) {
			c.Raw(s.DropKey[:])
		}),
		codec.Optional(tagDoubts, s.doubts.deletes != 0 || s.doubts.drops != 0, func(c *codec.Codec) {
			codec.Signed(c, &s.doubts.deletes)
			codec.Signed(c, &s.doubts.drops)
		}),
		codec.FlagSection(tagRetentionHeld, &s.RetentionHeld), timeSection(tagDoubtedBatches, &s.doubts.batches),
		codec.FlagSection(tagBarsBatches, &s.BarsBatches),
		codec.FlagSection(tagKeepsEqual, &s.KeepsEqual),
		codec.Optional(tagDefinitions, s.Definitions != Definitions{}, func(c *codec.Codec) {
			c.Text(&s.Definitions.Derived)
			c.Text(&s.Definitions.Weight)
		}),
		codec.Optional(tagReplacement, s.Generation != 0, func(c *codec.Codec) { codec.Number(c, &s.Generation) }),
		codec.Optional(tagFenceLease, s.FenceLease != 0, func(c *codec.Codec) {
			codec.Signed(c, &s.FenceLease)
			c.Require(s.FenceLease > 0)
		}),
		codec.Optional(tagTable, s.Table != TableNote{}, s.Table.code)}
}

func reachedSection(t *logtypes.Time) codec.Section {
	return codec.Optional(tagReached, *t != 0, func(c *codec.Codec) { codec.Signed(c, t) })
}

func (r *Route) code(c *codec.Codec) {
	codec.Number(c, &r.Change)
	r.From.code(c)
	r.To.code(c)
}

func codeBlob(c *codec.Codec, b *BlobID) {
	codec.Number(c, &b.Era)
	c.Raw(b.Unique[:])
}

func codeUpload(c *codec.Codec, u *Upload) {
	codeBlob(c, &u.Blob)
	codec.Number(c, &u.Rows)
	codec.Number(c, &u.Bytes)
	codec.Number(c, &u.HeaderBytes)
	codec.Signed(c, &u.MinTime)
	codec.Signed(c, &u.MaxTime)
	codeLevel(c, u)
	c.Require(u.Rows > 0 && u.MinTime <= u.MaxTime)
}

func codeCheckpoint(c *codec.Codec, p *Checkpoint) {
	codec.Number(c, &p.At)
	codeBlob(c, &p.Blob)
	c.Raw(p.Digest[:])
	codec.Number(c, &p.Records)
}

func codeFields(c *codec.Codec, fields *[]Field) {
	codec.List(c, fields, func(c *codec.Codec, f *Field) {
		c.Text(&f.Name)
		codec.Number(c, &f.Types)
	})
	for i := 1; c.Decoding() && i < len(*fields); i++ {
		c.Require((*fields)[i-1].Name < (*fields)[i].Name)
	}
}

// codeAscending codes a strictly rising list by its steps.
func codeAscending[T BlockID | logtypes.Shard | logtypes.Position](c *codec.Codec, p *[]T) {
	var previous T
	codec.List(c, p, func(c *codec.Codec, v *T) {
		step := *v - previous
		codec.Number(c, &step)
		if c.Decoding() {
			*v = previous + step
		}
		previous = *v
	})
	if c.Decoding() {
		c.Require(slices.IsSorted(*p) && len(slices.Compact(slices.Clone(*p))) == len(*p))
	}
}

func timeSection(t codec.Tag, at *logtypes.Time) codec.Section {
	return codec.Optional(t, *at != 0, func(c *codec.Codec) { codec.Signed(c, at) })
}
