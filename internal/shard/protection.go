package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// Samples have no marks, and are not looked up as they are saved. So the home keeps each removal's condition and its
// time for as long as it would a tombstone, and a writer screens each block of samples against them. It looks up only what
// matches. Every shard voids a block whose screen is from before the last removal or change of settings that it has had.
//
// All of this needs cluster version 5. journal/deleted-samples.md has the alternatives.

// MaxSampleKeys bounds the keys that a home remembers of a dataset's samples.
const MaxSampleKeys = 4096

// protection is a dataset's from its first record that Protects. It never changes.
type protection struct {
	// lastDelete is the home's position of the latest delete here.
	lastDelete logtypes.Position
	// sampleTimes covers the samples that were here at any delete.
	sampleTimes TimeRanges
	// lastRepeat is the position here of the latest that was repeated by its positions. It and repeated are as in rollback_repeated.go.
	lastRepeat logtypes.Position
	repeated   []Repeated
	// The home alone has the rest. removed is the start of the key window of the latest delete or replacement.
	removed logtypes.Time
	Removals
}

// Removals is what a block of samples is screened against.
type Removals struct {
	// TakesSamples is set once a writer has had samples for this incarnation of the dataset.
	TakesSamples bool
	// Recent are those whose key windows may not have ended, in order.
	Recent []RecentRemoval
	// Keys are those that samples have come under, but for UUIDv7s, which tell their age.
	Keys []SampleKey
	// Unlisted stands for those that Keys lacks, and that would look new.
	Unlisted UnlistedKeys
}

// UnlistedKeys bounds the keys that samples may have come under without being listed. A key is new only if it can't be among them.
type UnlistedKeys struct {
	// AnyPlain is set if the dataset had samples before its list began, which then stays empty.
	AnyPlain bool
	// Until is the latest time in a UUIDv7 that was dated after its own arrival.
	Until logtypes.Time
}

// A SampleKey is the hash of an idempotency key, and where it was first used. No earlier removal can have taken its samples.
type SampleKey struct {
	Hash  uint64
	First logtypes.Position
}

// A RecentRemoval is a delete, a replacement or a drop.
type RecentRemoval struct {
	Position logtypes.Position
	// Stamp is its record's, by which it ages. Time is no earlier than its call's arrival either, since stamps may trail.
	Stamp, Time logtypes.Time
	Bars        Bar
	// KeysUntil is what UnlistedKeys.Until was then.
	KeysUntil logtypes.Time
	// Taken covers the times of the samples that it bars. That is all up to Time, until it is known which times the dataset had.
	Taken Interval
	// Where and Meaning are set if it BarsMatching or BarsTables.
	Where   string
	Meaning Meaning
}

// A Bar says which of the samples of a removal's times must not be saved again.
type Bar uint8

// The bars. Their numbers are stored.
const (
	// BarsNone is that of a drop, since the next dataset of its name may be loaded with the same samples.
	BarsNone Bar = iota
	BarsMatching
	// BarsUnknown follows BarsMatching once the condition has had to be erased.
	BarsUnknown
	BarsAll
	// BarsTables is that of a delete which was repeated by its positions, and follows its bar for samples, if any. During the replay period it bars
	// a replacement that has a matching row, since that may be from before the delete. It loses its Where once that has had to be erased.
	BarsTables
)

// BarsSamples reports whether it may bar any.
func (b Bar) BarsSamples() bool { return b != BarsNone && b != BarsTables }

// IsTraced reports whether the dataset's blocks and tombstones have all the samples that a removal bars. They have once
// it is narrowed, since every shard then has had it. But a rollback has lost some of what a repeat by positions must bar.
func (r *Removals) IsTraced(removal RecentRemoval) bool {
	isRepeat := func(other RecentRemoval) bool { return other.Position == removal.Position && other.Bars == BarsTables }
	return removal.Taken.From != Always.From && !slices.ContainsFunc(r.Recent, isRepeat)
}

// changeProtection gives change a copy, whose slices it must not change in place.
func (d *Dataset) changeProtection(change func(*protection)) {
	p := *cmp.Or(d.protection, &protection{})
	change(&p)
	d.protection = &p
}

// RecentRemovals returns Removals.Recent.
func (d *Dataset) RecentRemovals() []RecentRemoval {
	if d.protection == nil {
		return nil
	}
	return d.protection.Recent
}

func (d *Dataset) takesSamples() bool {
	return d.protection != nil && d.protection.TakesSamples || d.HasSamples()
}

// protectDelete comes before the delete has taken any block.
func (c *Catalog) protectDelete(d *Dataset, r *Delete) {
	if !r.Protects && d.protection == nil {
		return
	}
	d.changeProtection(func(p *protection) {
		p.lastDelete = max(p.lastDelete, cmp.Or(r.Origin, c.Position))
		p.removed, p.sampleTimes = c.windowOf(&r.Call), slices.Clone(p.sampleTimes)
		takes := r.Predicate(c.Position, c.Time)
		for _, b := range d.Blocks {
			if b.IsSamples() && (!r.Repeat || !takes.Spares(b)) {
				p.sampleTimes.Add(b.Times(), 1)
			}
		}
		if r.DropVersion != 0 {
			p.removed, p.sampleTimes = 0, nil
		}
		if r.Repeat {
			p.lastRepeat = c.Position
		}
	})
	switch {
	case r.Origin != 0:
	case r.DropVersion != 0:
		c.endRemovals(d, Always.To)
		if d.takesSamples() {
			c.addRemoval(d, RecentRemoval{Bars: BarsNone}, r.Call.Latest)
			d.changeProtection(func(p *protection) { p.Removals = Removals{Recent: p.Recent} })
		}
	case !d.takesSamples():
	case r.Covers == Always:
		c.addRemoval(d, RecentRemoval{Bars: BarsAll}, r.Call.Latest)
	default:
		c.addRemoval(d, RecentRemoval{Bars: BarsMatching, Where: r.Where, Meaning: r.Meaning}, r.Call.Latest)
	}
	if r.Origin == 0 && r.Repeat {
		c.addRemoval(d, RecentRemoval{Bars: BarsTables, Where: r.Where, Meaning: r.Meaning}, r.Call.Latest)
	}
	if r.Origin == 0 && d.Span == 1 {
		d.narrowRemoval(c.Position, d.protection.sampleTimes)
	}
}

// NarrowRemoval tells a home the AskRecentRemovals.SampleTimes of all the shards that have had a delete. The
// delete took no sample of another time, so a sender that lags, or a backfill that goes on, loses none to it.
//
// Outcomes: Applied, Stale.
type NarrowRemoval struct {
	Dataset DatasetID
	Delete  logtypes.Position
	Times   TimeRanges
}

func (r *NarrowRemoval) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	if !d.narrowRemoval(r.Delete, r.Times) {
		return void(Stale)
	}
	return c.commit(r.Dataset, d)
}

func (d *Dataset) narrowRemoval(at logtypes.Position, times TimeRanges) (isListed bool) {
	i := slices.IndexFunc(d.RecentRemovals(), func(r RecentRemoval) bool { return r.Position == at })
	if i < 0 {
		return false
	}
	d.changeProtection(func(p *protection) {
		p.Recent = slices.Clone(p.Recent)
		taken := &p.Recent[i].Taken
		if len(times) == 0 {
			*taken = Interval{}
		} else {
			*taken = Interval{max(taken.From, logtypes.Time(times[0].First)), min(taken.To-1, logtypes.Time(times[len(times)-1].Last)) + 1}
		}
	})
	return true
}

// protectReplacement comes before the replacement has taken any block.
func (c *Catalog) protectReplacement(d *Dataset, r *Replacement) {
	if !r.Protects && d.protection == nil {
		return
	}
	d.changeProtection(func(p *protection) { p.removed = c.windowOf(&r.Call) })
	c.endRemovals(d, Always.To) // It takes all that they did.
	switch {
	case d.takesSamples():
		c.addRemoval(d, RecentRemoval{Bars: BarsAll}, r.Call.Latest)
	case d.Span > 1: // The other shards' tombstones age only while the home finds that all shards serve.
		c.addRemoval(d, RecentRemoval{Bars: BarsNone}, r.Call.Latest)
	}
}

// windowOf returns when the key window of a removal starts, with the margin that its tombstones have.
func (c *Catalog) windowOf(call *Call) logtypes.Time {
	return idempotency.Date{Earliest: c.Time, Life: call.Life}.WindowStart(c.Time)
}

// hasJustRemoved reports, in the home, whether a delete or a replacement is within its key window.
func (d *Dataset) hasJustRemoved(horizon logtypes.Time) bool {
	return d.protection != nil && d.protection.removed != 0 && d.protection.removed >= horizon
}

func (c *Catalog) addRemoval(d *Dataset, r RecentRemoval, arrival logtypes.Time) {
	r.Position, r.Stamp, r.Time = c.Position, c.Time, max(c.Time, arrival)
	r.Taken = Interval{Always.From, r.Time + 1}
	d.changeProtection(func(p *protection) {
		r.KeysUntil = p.Unlisted.Until
		p.Recent = append(slices.Clip(p.Recent), r)
	})
}

// ErasureDue returns when a removal's condition must leave the state, for the later steps to meet erase_within.
func (d *Dataset) ErasureDue(r RecentRemoval) logtypes.Time {
	if r.Where == "" {
		return Always.To
	}
	return r.Stamp.Add(d.Settings.ErasureBound() / 4)
}

// endRemovals drops those from before a time, and erases the conditions that are due. It reports whether there were any.
func (c *Catalog) endRemovals(d *Dataset, before logtypes.Time) (changed bool) {
	var kept []RecentRemoval
	for _, r := range d.RecentRemovals() {
		hasEnded, isDue := r.Stamp < before, d.ErasureDue(r) <= c.Time
		if r.Where != "" && (hasEnded || isDue) {
			c.noteTextDropped()
			r.Where, r.Meaning = "", Meaning{}
			if r.Bars == BarsMatching {
				r.Bars = BarsUnknown
			}
		}
		if !hasEnded {
			kept = append(kept, r)
		}
		changed = changed || hasEnded || isDue
	}
	if changed {
		d.changeProtection(func(p *protection) { p.Recent = kept })
	}
	return changed
}

// removalBytes is about what the conditions of recent removals take up in the state.
func (d *Dataset) removalBytes() (bytes uint64) {
	for _, r := range d.RecentRemovals() {
		bytes += (&Predicate{Where: r.Where, Meaning: r.Meaning}).Bytes()
	}
	return bytes
}

// protectionBytes is about what the rest of it takes up.
func (d *Dataset) protectionBytes() int {
	const perKey, perRange = 20, 20
	if d.protection == nil {
		return 0
	}
	bytes := perKey * len(d.protection.Keys)
	for _, r := range d.protection.repeated {
		bytes += perClaimed*len(r.Marks) + perRange*(len(r.Times)+len(r.Unlisted))
	}
	return bytes
}

// flagOlderBlocks follows the upgrade to cluster version 5. Until then, a block with only batches' marks left no tombstone.
func (c *Catalog) flagOlderBlocks() {
	lacksFlag := func(b *Block) bool { return !b.HasIDs && !b.IsSamples() }
	for _, id := range c.DatasetsWith(func(d *Dataset) bool { return slices.ContainsFunc(d.Blocks, lacksFlag) }) {
		d := c.datasets[id]
		d.Blocks = slices.Clone(d.Blocks)
		for i, b := range d.Blocks {
			if lacksFlag(b) {
				flagged := *b
				flagged.HasIDs, d.Blocks[i] = true, &flagged
			}
		}
		c.commit(id, d)
	}
}

// Screened says that a block of samples has none that the home's Removals barred.
type Screened struct {
	// Through is the home's position then, and Version that of its settings. A later
	// version may be a replacement's, or have brought this shard into the dataset after a delete.
	Through logtypes.Position
	Version uint64
}

func (d *Dataset) isScreened(r *Data) bool {
	switch s := r.Screened; {
	case !r.Block.IsSamples():
		return true
	case s == nil:
		return d.protection == nil
	default:
		return d.Settings.Version <= s.Version && (d.protection == nil || d.protection.lastDelete <= s.Through)
	}
}

// NoteSamples tells a home that a dataset is about to take samples, under the keys with some hashes.
//
// Outcomes: Applied, Stale.
type NoteSamples struct {
	Dataset   DatasetID
	Keys      []uint64
	KeyWindow time.Duration
	// Version is that of the settings. A later one may be another incarnation's.
	Version uint64
	// Unlisted adds to the home's. AnyPlain counts only in the first note, since a later one may have seen listed samples.
	Unlisted UnlistedKeys
}

func (r *NoteSamples) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	if !c.isHome(r.Dataset) || r.Version != d.Settings.Version {
		return void(Stale)
	}
	d.changeProtection(func(p *protection) {
		p.Unlisted.AnyPlain = p.Unlisted.AnyPlain || r.Unlisted.AnyPlain && !p.TakesSamples
		p.Unlisted.Until = max(p.Unlisted.Until, r.Unlisted.Until)
		p.TakesSamples = true
		for _, hash := range r.Keys {
			if p.Lacks(hash) {
				p.Keys = append(slices.Clip(p.Keys), SampleKey{hash, c.Position})
			}
		}
	})
	c.KeyWindow = r.KeyWindow // The home may never take a batch itself.
	return c.commit(r.Dataset, d)
}

// FirstUse returns a key's SampleKey.First, or zero.
func (r *Removals) FirstUse(hash uint64) logtypes.Position {
	if i := slices.IndexFunc(r.Keys, func(k SampleKey) bool { return k.Hash == hash }); i >= 0 {
		return r.Keys[i].First
	}
	return 0
}

// Lacks reports whether a NoteSamples would add a key. No key is ever forgotten, since it would then look new.
func (r *Removals) Lacks(hash uint64) bool {
	return !r.Unlisted.AnyPlain && len(r.Keys) < MaxSampleKeys && r.FirstUse(hash) == 0
}

// AskRecentRemovals asks a home what a block of samples must be screened against.
type AskRecentRemovals struct {
	Dataset   DatasetID
	KeyWindow time.Duration

	Removals
	// Version is as in Screened, and Horizon as in AskForgotten.
	Version uint64
	Horizon logtypes.Time
	// HasJustRemoved is set within the key window of any delete or replacement, also of other events.
	HasJustRemoved bool
	// SampleTimes, which any shard knows, covers the samples that it had at any delete.
	SampleTimes TimeRanges
	// HadSamples, which any shard knows too, is set if it has samples, or a removal has taken some.
	HadSamples bool
	// Span is as in Metadata.
	Span uint32
}

func (q *AskRecentRemovals) answer(m *Machine) {
	d := m.catalog.lookup(q.Dataset)
	p := cmp.Or(d.protection, &protection{})
	q.Removals, q.SampleTimes, q.Version = p.Removals, p.sampleTimes, d.Settings.Version
	q.Horizon = m.horizon(cmp.Or(m.memories[q.Dataset], &memory{}), q.KeyWindow)
	q.HasJustRemoved, q.Span = d.hasJustRemoved(q.Horizon), d.Span
	q.HadSamples = len(p.sampleTimes) > 0 || d.HasSamples() || slices.ContainsFunc(p.Recent, func(r RecentRemoval) bool { return r.Bars.BarsSamples() })
}

func (q *AskRecentRemovals) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codec.Signed(c, &q.KeyWindow)
}

func (q *AskRecentRemovals) reply(c *codec.Codec) {
	q.Removals.code(c)
	codec.Number(c, &q.Version)
	codec.Signed(c, &q.Horizon)
	c.Flag(&q.HasJustRemoved)
	q.SampleTimes.code(c)
	q.codeUnlisted(c)
	c.Flag(&q.HadSamples)
	codec.Number(c, &q.Span)
}

func (r *NarrowRemoval) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Delete)
	r.Times.code(c)
}

func (r *NoteSamples) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.List(c, &r.Keys, codec.Number)
	codec.Signed(c, &r.KeyWindow)
	codec.Number(c, &r.Version)
	c.Require(r.KeyWindow > 0)
	c.Sections(codec.Optional(tagUnlistedKeys, r.Unlisted != UnlistedKeys{}, r.Unlisted.code))
}

func (k *UnlistedKeys) code(c *codec.Codec) {
	c.Flag(&k.AnyPlain)
	codec.Signed(c, &k.Until)
}

// codeUnlisted follows code.
func (r *Removals) codeUnlisted(c *codec.Codec) {
	r.Unlisted.code(c)
	for i := range r.Recent {
		codec.Signed(c, &r.Recent[i].KeysUntil)
	}
}

func (d *Dataset) unlistedKeysSection() codec.Section {
	return codec.Optional(tagUnlistedKeys, d.protection != nil && d.protection.Unlisted != UnlistedKeys{}, func(c *codec.Codec) {
		c.Require(d.protection != nil) // An earlier section has the rest of it.
		if d.protection != nil {
			d.protection.codeUnlisted(c)
		}
	})
}

func (r *Removals) code(c *codec.Codec) {
	c.Flag(&r.TakesSamples)
	codec.List(c, &r.Recent, func(c *codec.Codec, r *RecentRemoval) {
		codec.Number(c, &r.Position)
		codec.Signed(c, &r.Stamp)
		codec.Signed(c, &r.Time)
		codec.Number(c, &r.Bars)
		c.Require(r.Bars <= BarsTables)
		r.Taken.code(c)
		c.Text(&r.Where)
		r.Meaning.code(c)
	})
	codec.List(c, &r.Keys, func(c *codec.Codec, k *SampleKey) {
		codec.Number(c, &k.Hash)
		codec.Number(c, &k.First)
	})
}

func (d *Dataset) protectionSection() codec.Section {
	return codec.Optional(tagProtection, d.protection != nil, func(c *codec.Codec) {
		p := codec.Pointee(c, &d.protection)
		codec.Number(c, &p.lastDelete)
		p.sampleTimes.code(c)
		codec.Signed(c, &p.removed)
		p.Removals.code(c)
	})
}

func (r *Data) screenedSection() codec.Section {
	return codec.Optional(tagProtection, r.Screened != nil, func(c *codec.Codec) {
		s := codec.Pointee(c, &r.Screened)
		codec.Number(c, &s.Through)
		codec.Number(c, &s.Version)
	})
}
