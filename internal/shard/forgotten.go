package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// From cluster version 4, each row has a mark that identifies it (see block.Mark), and claims and receipts are only a
// cache of what the blocks hold. This file keeps the cache from passing a forgotten event off as a new one:
//
//   - A shard that forgets a claim or a receipt keeps the event times that it stood for. A batch that has none of
//     those times, and meets no claim and no receipt, is new. Any other batch needs a lookup in the blocks.
//   - Before a lookup, the writer fences the blocks of forgotten claims out, so that none is added behind its back.
//   - A rollback takes claims and receipts without a trace. So the times count only in their epoch, and the first
//     writer of the next one adds the times of all the blocks that survived. Claims and lookups end with their epoch.
//
// journal/marks.md has the reasons. Only records of cluster version 4 change this state, so earlier logs replay as they did.

const (
	// receiptGroups is into how many groups a key window's receipts are put. A group's times count as
	// forgotten as soon as its first receipt is.
	receiptGroups    = 8
	maxReceiptGroups = 8 * receiptGroups
	rangesPerGroup   = 8
)

// forgotten is what a shard knows of the marked events of a dataset that its claims and receipts no longer stand for.
type forgotten struct {
	// epoch is the one in which all this is complete.
	epoch Epoch
	ForgottenKeys

	// The rest is in the home alone. claimTimes has the own times of the events of forgotten claims.
	claimTimes TimeRanges
	// lastArrival is the latest time that such a claim gave events that had none, and timelessKept the latest start of such a claim's window.
	lastArrival  int64
	timelessKept logtypes.Time
	// lastClaim is the position of the latest forgotten claim.
	lastClaim logtypes.Position

	// These are in every shard. firstMarked is the position of the first block that came with marks.
	firstMarked logtypes.Position
	// No block is added whose events were claimed at or below the home's position fence.
	fence logtypes.Position
}

// ForgottenKeys has the BatchMark.Time of a shard's batches. It goes wherever the dataset's keys go.
type ForgottenKeys struct {
	// times is for the batches whose receipts may be gone, and remembered for the others.
	times      TimeRanges
	remembered []receiptGroup
}

type receiptGroup struct {
	// kept is the earliest start of a window among the group's receipts.
	kept  logtypes.Time
	times TimeRanges
}

func (k *ForgottenKeys) remember(r TimeRange, kept logtypes.Time, window time.Duration) {
	last := len(k.remembered) - 1
	if last < 0 || kept > k.remembered[last].kept.Add(window/receiptGroups) && len(k.remembered) < maxReceiptGroups {
		k.remembered, last = append(k.remembered, receiptGroup{kept: kept}), last+1
	}
	group := &k.remembered[last]
	group.kept = min(group.kept, kept)
	group.times.Add(r, rangesPerGroup)
}

// forget must precede the forgetting of the receipts that are kept from before horizon.
func (k *ForgottenKeys) forget(horizon logtypes.Time) {
	k.remembered = slices.DeleteFunc(k.remembered, func(group receiptGroup) bool {
		if group.kept < horizon {
			k.times.AddAll(group.times)
		}
		return group.kept < horizon
	})
	if len(k.remembered) == 0 {
		k.remembered = nil
	}
}

// takeOver follows a handover, which starts the windows of the giver's receipts anew.
func (k *ForgottenKeys) takeOver(giver ForgottenKeys, now logtypes.Time) {
	k.times.AddAll(giver.times)
	for _, group := range giver.remembered {
		for _, r := range group.times {
			k.remember(r, now, 0)
		}
	}
}

func (f *forgotten) addClaim(c *claim) {
	if !c.Marked {
		return
	}
	f.claimTimes.AddAll(c.times)
	f.lastClaim = max(f.lastClaim, c.At)
	if c.Arrival != 0 {
		f.lastArrival, f.timelessKept = max(f.lastArrival, c.Arrival), max(f.timelessKept, c.kept)
	}
}

// lacksTimeless reports whether an event without a time has lost its claim within its key window.
func (f *forgotten) lacksTimeless(horizon logtypes.Time) bool {
	return f.timelessKept != 0 && f.timelessKept >= horizon
}

// mayHaveHadClaim reports whether a batch's events may be saved although nobody holds their claims.
func (f *forgotten) mayHaveHadClaim(b *BatchClaim, horizon logtypes.Time) bool {
	return slices.ContainsFunc(b.Times, f.claimTimes.Meets) || b.Arrival != 0 && f.lacksTimeless(horizon)
}

// BatchMark is what a shard needs to know of the marks in a batch's rows.
type BatchMark struct {
	// Timed is set if some rows have both the batch's mark and a time of their own. Time is then the latest of those.
	Timed bool
	Time  int64
	// LookedUp is set if the writer has looked for the batch's mark in the blocks, and has not found it.
	LookedUp bool
	// Conclusive is set if the marks would show an earlier try of the batch, so that a lost receipt does no harm.
	Conclusive bool
}

// MarkCheck says what a Data record's claims and lookups rest on. The record is Stale once that has changed.
type MarkCheck struct {
	// Epoch is the one in which they were made.
	Epoch Epoch
	// Claimed is the position of the block's first Claim, or zero if it has none.
	Claimed logtypes.Position
	// Change is a Route.Change that the home had before that Claim. A shard that joins the read set later gets no fence.
	Change uint64
}

// judgeMarks is Applied if no row of the block can be in another, as far as marks can tell.
func (m *Machine) judgeMarks(d *Dataset, r *Data) Verdict {
	if r.Marks == nil {
		return Verdict{}
	}
	f, check := &m.memory(r.Dataset).forgotten, r.Marks
	if check.Claimed != 0 && d.Route.Change > check.Change {
		return void(WrongShard)
	}
	if check.Claimed != 0 && (check.Epoch != m.guard.Epoch || check.Claimed <= f.fence) {
		return void(Stale)
	}
	var conflicts []Conflict
	for i, b := range r.Batches {
		lookedUp := b.Mark.LookedUp && check.Epoch == m.guard.Epoch
		if b.Mark.Timed && (f.epoch != m.guard.Epoch || !lookedUp && f.times.Has(b.Mark.Time)) {
			conflicts = append(conflicts, Conflict{Batch: uint32(i), Clash: Forgotten})
		}
	}
	if conflicts != nil {
		return clash(conflicts...)
	}
	return Verdict{}
}

// FenceClaims keeps a shard from adding the blocks whose events were claimed at or below a position of the home.
// It needs cluster version 4.
//
// Outcomes: Applied.
type FenceClaims struct {
	Dataset DatasetID
	Through logtypes.Position
}

func (*FenceClaims) apply(*Catalog) Verdict { return Verdict{} }

func (r *FenceClaims) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Through)
}

func (m *Machine) fenceClaims(r *FenceClaims) {
	f := &m.memory(r.Dataset).forgotten
	f.fence = max(f.fence, r.Through)
}

// NoteSurvivors tells a shard the times of all of a dataset's blocks, as they were read in an epoch. The rollback that
// began the epoch may have taken the claims and receipts of any of them. It needs cluster version 4.
//
// Outcomes: Applied, Stale.
type NoteSurvivors struct {
	Dataset DatasetID
	Epoch   Epoch
	Times   TimeRanges
}

func (*NoteSurvivors) apply(*Catalog) Verdict { return Verdict{} }

func (r *NoteSurvivors) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Epoch)
	r.Times.code(c)
}

func (m *Machine) noteSurvivors(r *NoteSurvivors) Verdict {
	f := &m.memory(r.Dataset).forgotten
	if r.Epoch != m.guard.Epoch || r.Epoch == f.epoch || m.AwaitsReconciliation() {
		return void(Stale)
	}
	f.epoch = r.Epoch
	f.times.AddAll(r.Times)
	if m.catalog.isHome(r.Dataset) && len(r.Times) > 0 {
		f.claimTimes.AddAll(r.Times)
		f.lastArrival, f.timelessKept = max(f.lastArrival, r.Times[len(r.Times)-1].Last), max(f.timelessKept, m.catalog.Time)
	}
	return Verdict{}
}

// AskForgotten asks a shard which events of a dataset need a lookup. It needs cluster version 4.
type AskForgotten struct {
	Dataset   DatasetID
	KeyWindow time.Duration

	// Epoch is the shard's. The rest is incomplete if NeedsSurvivors is set, until a NoteSurvivors of that epoch.
	Epoch          Epoch
	NeedsSurvivors bool
	// KeyTimes has the BatchMark.Time of each batch whose receipt may be gone.
	KeyTimes TimeRanges
	// FirstMarked is the position of the first block that came with marks, or zero.
	FirstMarked logtypes.Position

	// The rest means something only in the home. ClaimTimes has the own times of the events whose claims may be gone.
	ClaimTimes TimeRanges
	// Horizon is the time before which key windows have ended.
	Horizon logtypes.Time
	// LastArrival is the latest time that was given to an event whose claim has gone within its window, or zero.
	LastArrival int64
	// A lookup needs a fence through LastClaim. One through FenceAhead spares the next lookups theirs, and is unlikely to stop a live writer.
	LastClaim, FenceAhead logtypes.Position
}

func (q *AskForgotten) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codec.Signed(c, &q.KeyWindow)
}

func (q *AskForgotten) answer(m *Machine) {
	mem := cmp.Or(m.memories[q.Dataset], &memory{})
	f := &mem.forgotten
	q.Epoch, q.NeedsSurvivors, q.KeyTimes, q.ClaimTimes = m.guard.Epoch, f.epoch != m.guard.Epoch, f.times, f.claimTimes
	q.Horizon, q.LastClaim, q.FenceAhead = m.horizon(mem, q.KeyWindow), f.lastClaim, f.lastClaim
	q.FirstMarked = f.firstMarked
	if f.lacksTimeless(q.Horizon) {
		q.LastArrival = f.lastArrival
	}
	if held := mem.claims.whole.claims; len(held) > 0 {
		if middle := &held[len(held)/2]; middle.Marked && !middle.isYoung(m.catalog.Time) {
			q.FenceAhead = max(q.FenceAhead, middle.At)
		}
	}
}

func (q *AskForgotten) reply(c *codec.Codec) {
	codec.Number(c, &q.Epoch)
	c.Flag(&q.NeedsSurvivors)
	q.KeyTimes.code(c)
	codec.Number(c, &q.FirstMarked)
	q.ClaimTimes.code(c)
	codec.Signed(c, &q.Horizon)
	codec.Signed(c, &q.LastArrival)
	codec.Number(c, &q.LastClaim)
	codec.Number(c, &q.FenceAhead)
}

// AllTimes is every time that an event can have.
var AllTimes = TimeRange{math.MinInt64, math.MaxInt64}

func (k *ForgottenKeys) isZero() bool { return len(k.times) == 0 && len(k.remembered) == 0 }

func (k *ForgottenKeys) section() codec.Section {
	return codec.Optional(tagForgottenKeys, !k.isZero(), func(c *codec.Codec) {
		k.times.code(c)
		codec.List(c, &k.remembered, func(c *codec.Codec, group *receiptGroup) {
			codec.Signed(c, &group.kept)
			group.times.code(c)
		})
	})
}

func (f *forgotten) claimsSection() codec.Section {
	return codec.Optional(tagForgottenClaims, f.epoch != 0 || f.lastClaim != 0 || f.fence != 0 || f.firstMarked != 0, func(c *codec.Codec) {
		codec.Number(c, &f.epoch)
		f.claimTimes.code(c)
		codec.Signed(c, &f.lastArrival)
		codec.Signed(c, &f.timelessKept)
		codec.Number(c, &f.lastClaim)
		codec.Number(c, &f.fence)
		codec.Number(c, &f.firstMarked)
	})
}

// snapshotBytes is an upper bound.
func (f *forgotten) snapshotBytes() int {
	const perRange = 20
	return perRange * (len(f.times) + len(f.claimTimes) + (1+rangesPerGroup)*len(f.remembered))
}

func (r *Data) marksSection() codec.Section {
	return codec.Optional(tagMarks, r.Marks != nil, func(c *codec.Codec) {
		check := codec.Pointee(c, &r.Marks)
		codec.Number(c, &check.Epoch)
		codec.Number(c, &check.Claimed)
		codec.Number(c, &check.Change)
		for i := range r.Batches {
			mark := &r.Batches[i].Mark
			c.Flag(&mark.Timed)
			codec.Signed(c, &mark.Time)
			c.Flag(&mark.LookedUp)
			c.Flag(&mark.Conclusive)
		}
	})
}
