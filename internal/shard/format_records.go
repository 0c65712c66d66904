package shard

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// formatVersion leads every record and encoded state: see docs/formats/shard.md.
const formatVersion = 1

// ErrTooNew means that a later build wrote this. Skipping it could give a wrong
// answer, so the reader must stop until it is upgraded.
var ErrTooNew = errors.New("written in a newer format: upgrade this node")

type kind uint8

// These numbers are stored, so add only at the end of each group.
const (
	kindData kind = iota + 1
	kindCompaction
	kindRestamp
	kindDelete
	kindExpire
	kindConfigure
	kindAdopt
	kindOpen
	kindSettle
	kindNarrow
	kindDrop
	kindEnlist
	kindPurge
	kindMark
	kindCheckpoint
	kindPin
	kindEvict
	kindRelease
	kindCollected
	kindReexpire
	kindHasten
	kindPutRule
	kindEvaluation
	kindDelivered
	kindPutDashboard
	kindPurgeTenant
	kindAnnounce
	kindSearched
	kindEraseLabels
	kindSuspend
	kindReconcile
	kindResume
	kindPostpone
	kindSaveSlice
	kindSalvage
	kindNoteCall
	kindRequireList
	kindSpare
	kindWatch
)

const (
	kindAskMetadata kind = iota + 128
	kindAskHandover
	kindAskListed
	kindAskStart
	kindAskCatalog
	kindAskOrphans
	kindAskBacklog
	kindAskFields
	kindAskDelete
	kindAskUnerased
	kindAskDeleteLoad
	kindAskRules
	kindAskRule
	kindAskDashboards
	kindAskSearch
	kindAskSnapshot
	kindAskAudit
	kindAskDeleteTimes
	kindAskRoutes
	kindAskStrayReceipts
	kindAskSurvivor
	kindAskCall
	kindAskRecentKeys
	kindAskSpared
	kindAskRequiredList
)

func (*Data) kind() kind        { return kindData }
func (*Compaction) kind() kind  { return kindCompaction }
func (*Restamp) kind() kind     { return kindRestamp }
func (*Delete) kind() kind      { return kindDelete }
func (*Expire) kind() kind      { return kindExpire }
func (*Reexpire) kind() kind    { return kindReexpire }
func (*Configure) kind() kind   { return kindConfigure }
func (*Adopt) kind() kind       { return kindAdopt }
func (*Open) kind() kind        { return kindOpen }
func (*Settle) kind() kind      { return kindSettle }
func (*Narrow) kind() kind      { return kindNarrow }
func (*Drop) kind() kind        { return kindDrop }
func (*Enlist) kind() kind      { return kindEnlist }
func (*Purge) kind() kind       { return kindPurge }
func (*Mark) kind() kind        { return kindMark }
func (*Checkpoint) kind() kind  { return kindCheckpoint }
func (*Pin) kind() kind         { return kindPin }
func (*Evict) kind() kind       { return kindEvict }
func (*Release) kind() kind     { return kindRelease }
func (*Collected) kind() kind   { return kindCollected }
func (*AskMetadata) kind() kind { return kindAskMetadata }
func (*AskHandover) kind() kind { return kindAskHandover }
func (*AskListed) kind() kind   { return kindAskListed }
func (*AskStart) kind() kind    { return kindAskStart }
func (*AskCatalog) kind() kind  { return kindAskCatalog }
func (*AskBacklog) kind() kind  { return kindAskBacklog }
func (*AskOrphans) kind() kind  { return kindAskOrphans }
func (*AskFields) kind() kind   { return kindAskFields }
func (*AskDelete) kind() kind   { return kindAskDelete }
func (*AskUnerased) kind() kind { return kindAskUnerased }

type message interface{ kind() kind }

func blank[T any, P interface {
	*T
	message
}]() message {
	return P(new(T))
}

var blanks = func() (byKind [256]func() message) {
	for _, f := range []func() message{
		blank[AskHoldings], blank[AskReceipt], blank[AskLacking], blank[AskProgress], blank[AskFieldBytes], blank[AskRoom], blank[Postpone], blank[NoteCall], blank[AskCall], blank[AskKeyless],
		blank[Data], blank[Compaction], blank[Restamp], blank[Delete], blank[Expire], blank[Configure],
		blank[Adopt], blank[Open], blank[Settle], blank[Narrow], blank[Drop], blank[Enlist], blank[Purge],
		blank[Mark], blank[Checkpoint], blank[Pin], blank[Evict], blank[Release], blank[Collected], blank[Reexpire],
		blank[AskMetadata], blank[AskHandover], blank[AskListed], blank[AskStart], blank[AskCatalog], blank[AskOrphans],
		blank[AskBacklog], blank[AskFields], blank[AskDelete], blank[AskUnerased],
		blank[Hasten], blank[AskDeleteLoad],
		blank[PutRule], blank[Evaluation], blank[Delivered], blank[PutDashboard], blank[PurgeTenant],
		blank[AskRules], blank[AskRule], blank[AskDashboards], blank[AskSnapshot],
		blank[Announce], blank[Searched], blank[SaveSlice], blank[AskSearch],
		blank[EraseLabels], blank[AskAudit], blank[AskDeleteTimes],
		blank[Suspend], blank[Reconcile], blank[Resume], blank[AskRoutes], blank[AskStrayReceipts],
		blank[Salvage], blank[AskSurvivor], blank[AskRecentKeys], blank[RequireList], blank[Spare], blank[AskSpared],
		blank[AskRequiredList], blank[Watch],
		blank[AskSetbacks], blank[AskReach], blank[Cleared], blank[Forgo],
	} {
		byKind[f().kind()] = f
	}
	return byKind
}()

// open reads the version and the kind, and returns a blank of that kind.
func open[T message](b []byte) (m T, body []byte, err error) {
	if len(b) < 2 {
		return m, nil, wire.ErrMalformed
	}
	if b[0] != formatVersion || blanks[b[1]] == nil {
		return m, nil, fmt.Errorf("version %d, kind %d: %w", b[0], b[1], ErrTooNew)
	}
	m, ok := blanks[b[1]]().(T)
	if !ok {
		return m, nil, wire.ErrMalformed
	}
	return m, b[2:], nil
}

// Encode returns the bytes to append to the log.
func Encode(r Record) []byte {
	return encode(append(make([]byte, 0, 160), formatVersion, byte(r.kind())), r.code)
}

// Decode reads a record, and refuses one that breaks its type's rules.
func Decode(b []byte) (Record, error) {
	r, body, err := open[Record](b)
	if err != nil {
		return nil, fmt.Errorf("shard record: %w", err)
	}
	if err := decode(body, r.code); err != nil {
		return nil, fmt.Errorf("%T: %w", r, err)
	}
	return r, nil
}

func (v Verdict) encode() []byte { return encode(make([]byte, 0, 16), v.code) }

func (r *Data) code(c *codec) {
	r.Dataset.code(c)
	list(c, &r.Batches, func(c *codec, b *Batch) {
		c.raw(b.Key[:])
		c.flag(&b.Keyed)
		signed(c, &b.KeyTime)
		number(c, &b.Content)
	})
	codeUpload(c, &r.Block)
	signed(c, &r.KeyWindow)
	codeFields(c, &r.Fields)
	number(c, &r.FieldsSince)
	c.require(len(r.Batches) > 0 && r.KeyWindow > 0 && distinctKeys(r.Batches))
	dated := slices.ContainsFunc(r.Batches, func(b Batch) bool { return b.Date.Earliest != 0 })
	tailed := slices.ContainsFunc(r.Batches, func(b Batch) bool { return !b.Tail.IsZero() })
	c.sections(section{tagDates, dated, func(c *codec) {
		for i := range r.Batches {
			codeDate(c, &r.Batches[i].Date)
		}
	}}, listSection(&r.ListVersion), section{tagWholeHash, tailed, func(c *codec) {
		for i := range r.Batches {
			c.raw(r.Batches[i].Tail[:])
		}
	}})
}

func distinctKeys(batches []Batch) bool {
	if len(batches) < 2 {
		return true
	}
	seen := make(map[Key]bool, len(batches))
	for _, b := range batches {
		seen[b.Key] = true
	}
	return len(seen) == len(batches)
}

func (r *Compaction) code(c *codec) {
	r.Dataset.code(c)
	number(c, &r.Stamp)
	codeAscending(c, &r.Inputs)
	list(c, &r.Outputs, codeUpload)
	c.sections(listSection(&r.ListVersion))
}

func (r *Restamp) code(c *codec) {
	r.Dataset.code(c)
	number(c, &r.Stamp)
	codeAscending(c, &r.Blocks)
}

func (r *Delete) code(c *codec) {
	r.Dataset.code(c)
	c.text(&r.Where)
	r.Covers.code(c)
	c.raw(r.Key[:])
	signed(c, &r.KeyTime)
	signed(c, &r.KeyWindow)
	number(c, &r.Origin)
	c.sections(flagSection(tagForgetFields, &r.ForgetFields), r.Meaning.section(), callerSection(&r.Caller), r.Call.section(),
		section{tagDrop, r.DropVersion != 0, func(c *codec) { number(c, &r.DropVersion) }},
		r.Call.seenSection(), section{tagLastDrop, r.LastDrop != 0, func(c *codec) { number(c, &r.LastDrop) }},
		flagSection(tagWholeHash, &r.WholeHash), flagSection(tagByKey, &r.ByKey),
		section{tagUnlessAfter, r.UnlessAfter != 0, func(c *codec) { number(c, &r.UnlessAfter) }}, timeSection(tagSetbacks, &r.UnlessResumed),
		flagSection(tagRenewsSpan, &r.RenewsSpan))
}

func (m *Meaning) section() section { return section{tagMeaning, m.Dialect != 0, m.code} }

func (m *Meaning) code(c *codec) {
	number(c, &m.Dialect)
	table(c, &m.Resolved, strings.Compare, func(c *codec, written, field *string) {
		c.text(written)
		c.text(field)
	})
}

func (r *Configure) code(c *codec) {
	r.Dataset.code(c)
	r.Settings.code(c)
	r.Width.code(c)
	c.sections(byTag(append(r.Settings.sections(), callerSection(&r.Caller), r.Call.section(), r.Call.seenSection(), r.Call.hashSection(), r.Call.twinsSection(), r.Call.setsSection()))...)
}

func (r *Adopt) code(c *codec) {
	r.codeFixed(c)
	c.sections(r.Settings.sections()...)
}

func (r *Adopt) codeFixed(c *codec) {
	r.Dataset.code(c)
	r.Settings.code(c)
	r.Route.code(c)
}

func (r *Open) code(c *codec) {
	r.codeFixed(c)
	number(c, &r.Giver)
	list(c, &r.Receipts, codeReceipt)
	signed(c, &r.Horizon)
	c.flag(&r.Last)
	c.require(r.Route.Changing())
	cursor := section{tagCursor, r.Cursor != 0, func(c *codec) { number(c, &r.Cursor) }}
	c.sections(byTag(append(r.Settings.sections(), cursor, reachedSection(&r.Reached), keylessSection(&r.Keyless)))...)
}

func (r *Settle) code(c *codec) {
	r.Dataset.code(c)
	number(c, &r.Version)
}

func (r *Narrow) code(c *codec) {
	r.Dataset.code(c)
	number(c, &r.Change)
	number(c, &r.Span)
	c.sections(section{tagFields, len(r.Fields) > 0, func(c *codec) { codeFields(c, &r.Fields) }},
		section{tagSettingsVersion, r.Version != 0, func(c *codec) { number(c, &r.Version) }})
}

func (r *Drop) code(c *codec) {
	r.Dataset.code(c)
	number(c, &r.Version)
}

func (r *Expire) code(c *codec) {
	r.Dataset.code(c)
	c.sections(flagSection(tagKeepFields, &r.KeepFields), flagSection(tagUnlessUnreconciled, &r.UnlessUnreconciled))
}

func (r *Enlist) code(c *codec)    { r.Dataset.code(c) }
func (r *Purge) code(c *codec)     { r.Dataset.code(c) }
func (*Mark) code(*codec)          {}
func (r *Collected) code(c *codec) { number(c, &r.Through) }

func (r *Reexpire) code(c *codec) {
	r.Dataset.code(c)
	r.Kept.code(c)
	codeAscending(c, &r.Clear)
	c.sections(flagSection(tagKeepFields, &r.KeepFields), flagSection(tagUnlessUnreconciled, &r.UnlessUnreconciled))
}

func (r *Checkpoint) code(c *codec) {
	codeCheckpoint(c, r)
	c.sections(listSection(&r.ListVersion))
}

func (r *Pin) code(c *codec) {
	c.text(&r.Reader)
	number(c, &r.Position)
}

func (r *Evict) code(c *codec) {
	c.text(&r.Reader)
	number(c, &r.Renewed)
}

func (r *Release) code(c *codec) {
	signed(c, &r.Grace)
	c.require(r.Grace >= 0)
}

func (d *DatasetID) code(c *codec) {
	number(c, &d.Tenant)
	c.text(&d.Name)
}

func (w *Width) code(c *codec) {
	number(c, w)
	c.require(w.Valid())
}

func (i *Interval) code(c *codec) {
	signed(c, &i.From)
	signed(c, &i.To)
}

func (s *Settings) code(c *codec) {
	number(c, &s.Version)
	signed(c, &s.Retention)
	c.flag(&s.Autoscale)
	s.Requested.code(c)
	c.require(s.Retention >= 0)
}

// sections has the settings that came later. They end whatever holds the others.
func (s *Settings) sections() []section {
	return []section{{tagEraseWithin, s.EraseWithin != 0, func(c *codec) {
		signed(c, &s.EraseWithin)
		c.require(s.EraseWithin > 0)
	}}, {tagDrop, s.LastDrop != 0, func(c *codec) {
		number(c, &s.LastDrop)
		c.flag(&s.Dropping)
		c.text(&s.DroppedBy)
	}}, {tagDropKey, s.DropKey != Key{}, func(c *codec) {
		c.raw(s.DropKey[:])
	}}, {tagDoubts, s.Doubts.Deletes != 0 || s.Doubts.Drops != 0, func(c *codec) {
		signed(c, &s.Doubts.Deletes)
		signed(c, &s.Doubts.Drops)
	}}, flagSection(tagRetentionHeld, &s.RetentionHeld), timeSection(tagDoubtedBatches, &s.Doubts.Batches),
		flagSection(tagBarsBatches, &s.BarsBatches)}
}

func reachedSection(t *logtypes.Time) section {
	return section{tagReached, *t != 0, func(c *codec) { signed(c, t) }}
}

func (r *Route) code(c *codec) {
	number(c, &r.Change)
	r.From.code(c)
	r.To.code(c)
}

func codeBlob(c *codec, b *BlobID) {
	number(c, &b.Era)
	c.raw(b.Unique[:])
}

func codeUpload(c *codec, u *Upload) {
	codeBlob(c, &u.Blob)
	number(c, &u.Rows)
	number(c, &u.Bytes)
	number(c, &u.HeaderBytes)
	signed(c, &u.MinTime)
	signed(c, &u.MaxTime)
	number(c, &u.Level)
	c.require(u.Rows > 0 && u.MinTime <= u.MaxTime)
}

func codeCheckpoint(c *codec, p *Checkpoint) {
	number(c, &p.At)
	codeBlob(c, &p.Blob)
	c.raw(p.Digest[:])
	number(c, &p.Records)
}

// hasTail is set in a receipt's shard number if a Tail ends the receipt. Receipts with and without
// one share lists, and an earlier build refuses a shard number of more than 32 bits.
const hasTail = 1 << 32

func codeReceipt(c *codec, r *Receipt) {
	c.raw(r.Key[:])
	number(c, &r.Content)
	shard := uint64(r.Shard)
	if !r.Tail.IsZero() {
		shard |= hasTail
	}
	number(c, &shard)
	if c.decoding {
		c.require(shard < 2*hasTail)
		r.Shard, r.Tail = logtypes.Shard(shard%hasTail), Tail{}
	}
	number(c, &r.Position)
	signed(c, &r.Kept)
	if shard >= hasTail {
		c.raw(r.Tail[:])
		c.require(!r.Tail.IsZero())
	}
}

func codeFields(c *codec, fields *[]Field) {
	list(c, fields, func(c *codec, f *Field) {
		c.text(&f.Name)
		number(c, &f.Types)
	})
	for i := 1; c.decoding && i < len(*fields); i++ {
		c.require((*fields)[i-1].Name < (*fields)[i].Name)
	}
}

// codeAscending codes a strictly rising list by its steps.
func codeAscending[T BlockID | logtypes.Shard | logtypes.Position](c *codec, p *[]T) {
	var previous T
	list(c, p, func(c *codec, v *T) {
		step := *v - previous
		number(c, &step)
		if c.decoding {
			*v = previous + step
		}
		previous = *v
	})
	if c.decoding {
		c.require(slices.IsSorted(*p) && len(slices.Compact(slices.Clone(*p))) == len(*p))
	}
}
