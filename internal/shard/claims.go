package shard

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// An event that has an id may come again in another batch, whose key leads to another shard. So a block's events
// are claimed in the dataset's home before its Data record is sent, and an event passes to another claim only once
// the earlier block can never be added. While its claim is remembered, at most one block with the event is.
//
// A claim is a lock, and never shows that an event is saved. The event's mark in a block does: see forgotten.go.
// Blocks from before cluster version 4 have no marks, and for their events the receipt of the claim's batch stands in.

// EventID is a hash of an event's id and all of its contents. It is also the mark of the event's row.
type EventID = block.Mark

// MaxClaimed bounds the events of one Claim or AskClaims, and so the time that a log replica spends on it.
const MaxClaimed = 32768

// ThisPosition stands for a Claim's own, which its sender can't know.
const ThisPosition logtypes.Position = 1

// Claimant is one batch of a block that is about to be added.
type Claimant struct {
	// Key and Content are those that its receipt will have.
	Key     Key
	Content uint64
	// Shard is where its Data record goes, and Blob is the block that it names.
	Shard logtypes.Shard
	Blob  BlobID
	// KeyWasNew is set if its try had looked for a receipt, and found none. Only the writers of cluster version 3 read it.
	KeyWasNew bool
	// Thinned is set once only some of its events are remembered: see heldClaims.
	Thinned bool
	// Arrival is the time that the block gives those of them that had none, or zero.
	Arrival int64
	// At is the position of its Claim, or zero. The record itself has ThisPosition.
	At logtypes.Position
	// Marked is set if the block has the events' marks. It needs cluster version 4.
	Marked bool
}

func (h *Claimant) code(c *codec.Codec) {
	c.Raw(h.Key[:])
	codec.Number(c, &h.Content)
	hasArrival, hasPosition := h.Arrival != 0, h.At != 0
	shard, flags := uint64(h.Shard), [...]*bool{&h.KeyWasNew, &h.Thinned, &hasArrival, &hasPosition, &h.Marked} // which are the bits above it
	for i, flag := range flags {
		if *flag {
			shard |= 1 << (32 + i)
		}
	}
	codec.Number(c, &shard)
	if c.Decoding() {
		c.Require(shard < 1<<(32+len(flags)))
		h.Shard = logtypes.Shard(uint32(shard))
		for i, flag := range flags {
			*flag = shard&(1<<(32+i)) != 0
		}
	}
	codeBlob(c, &h.Blob)
	if hasArrival {
		codec.Signed(c, &h.Arrival)
	}
	if hasPosition {
		codec.Number(c, &h.At)
	}
}

// BatchClaim is one batch's part of a Claim.
type BatchClaim struct {
	Claimant
	Date   idempotency.Date
	Events []EventID
	// Aliases are the ids that an earlier cluster version gave those events. Nobody else may hold one, but they
	// are not claimed, since that version can claim no more. They are sent only from cluster version 5.
	Aliases []EventID
	// Abandoned are blocks that the sender has made sure are not on their way, before it found that the events are not saved.
	Abandoned []BlobID
	// Times has the events' own times, if the claim is Marked.
	Times TimeRanges
}

// Claim gives events to batches, in the home shard. It counts for all of them or for none. It is of cluster version 3.
//
// A marked one that counts has the conflict Forgotten for each batch that needs a lookup before its block may be added.
// It is Stale unless the home is in its Epoch, and knows that epoch's survivors.
//
// Outcomes: Applied, KeyConflict, Stale, Suspended, OldVersion.
type Claim struct {
	Dataset   DatasetID
	Batches   []BatchClaim
	KeyWindow time.Duration
	// Room is how many of the dataset's earlier events stay claimed: see AskClaimRoom. With none, nor do its own, unless they are Marked.
	Room uint64
	// Epoch is only for marked claims.
	Epoch Epoch
	// Version is as in Data.
	Version version.Cluster
}

func (r *Claim) apply(c *Catalog) Verdict {
	c.reportDependencies(r.Dataset, Dependencies{Makes: r.names()})
	return Verdict{}
}

func (r *Claim) isMarked() bool { return len(r.Batches) > 0 && r.Batches[0].Marked }

func (r *Claim) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.List(c, &r.Batches, func(c *codec.Codec, b *BatchClaim) {
		b.Claimant.code(c)
		b.Date.Code(c)
		codeEvents(c, &b.Events)
		codec.List(c, &b.Abandoned, codeBlob)
		if b.Marked {
			b.Times.code(c)
		}
	})
	codec.Signed(c, &r.KeyWindow)
	codec.Number(c, &r.Room)
	c.Require(r.KeyWindow > 0)
	if r.isMarked() {
		codec.Number(c, &r.Epoch)
	}
	hasAliases := r.Version >= version.V5 && slices.ContainsFunc(r.Batches, func(b BatchClaim) bool { return len(b.Aliases) > 0 })
	c.Sections(versionSection(&r.Version), codec.Optional(tagAliases, hasAliases, func(c *codec.Codec) {
		for i := range r.Batches {
			codeEvents(c, &r.Batches[i].Aliases)
		}
	}))
}

func codeEvents(c *codec.Codec, events *[]EventID) {
	codec.List(c, events, func(c *codec.Codec, e *EventID) { c.Raw(e[:]) })
}

func (m *Machine) claim(r *Claim) Verdict {
	mem := m.memory(r.Dataset)
	if r.isMarked() && m.AwaitsReconciliation() {
		return void(Suspended)
	}
	if r.isMarked() && (r.Epoch != m.guard.Epoch || mem.forgotten.epoch != m.guard.Epoch) {
		return void(Stale)
	}
	horizon := m.horizon(mem, r.KeyWindow)
	// An event without a time is new once its claim has had its window, unless its row has just been deleted.
	mayBeDeleted := mem.forgotten.timelessKept != 0 && m.catalog.lookup(r.Dataset).hasJustRemoved(horizon)
	var rivals, lookups []Conflict
	for i, b := range r.Batches {
		if mem.claims.hasRival(&b) {
			rivals = append(rivals, Conflict{Batch: uint32(i), Clash: Claimed})
		} else if b.Marked && (mem.forgotten.mayHaveHadClaim(&b, horizon) || b.Arrival != 0 && mayBeDeleted) {
			lookups = append(lookups, Conflict{Batch: uint32(i), Clash: Forgotten})
		}
	}
	if rivals != nil {
		return clash(rivals...)
	}
	m.addClaims(r)
	return Verdict{Conflicts: lookups}
}

func (h *heldClaims) hasRival(b *BatchClaim) bool {
	yields := map[BlobID]bool{b.Blob: true} // this may be a second copy of the record
	for _, blob := range b.Abandoned {
		yields[blob] = true
	}
	isHeld := func(e EventID) bool {
		held := h.find(e)
		return held != nil && !yields[held.Blob]
	}
	return slices.ContainsFunc(b.Events, isHeld) || slices.ContainsFunc(b.Aliases, isHeld)
}

func (m *Machine) addClaims(r *Claim) {
	mem, now := m.memory(r.Dataset), m.catalog.Time
	if r.isMarked() {
		m.makeRoom(mem, m.horizon(mem, r.KeyWindow), r.Room, r.Batches[0].Blob)
	} else {
		mem.claims.forget(m.horizon(mem, r.KeyWindow), r.Room, &mem.forgotten)
	}
	for _, b := range r.Batches {
		if len(b.Events) == 0 || r.Room == 0 && !b.Marked {
			continue
		}
		if b.At == ThisPosition {
			b.At = m.catalog.Position
		}
		held := claim{Claimant: b.Claimant, kept: b.Date.WindowStart(now), events: b.Events}
		if b.Marked {
			held.made, held.times = now, b.Times
		}
		mem.claims.whole.add(held)
	}
}

// Abandon makes sure that a block is never added, unless it has been. It works by being the
// first record to name the blob, whose verdict all later ones get. It is of cluster version 3.
//
// Outcomes: Stale, EraClosed, or that of the block's Data record.
type Abandon struct{ Blob BlobID }

func (*Abandon) apply(*Catalog) Verdict { return void(Stale) }
func (r *Abandon) code(c *codec.Codec)  { codeBlob(c, &r.Blob) }

// AskClaims asks the home shard who holds some events.
type AskClaims struct {
	Dataset DatasetID
	Events  []EventID

	Held []HeldEvents
}

// HeldEvents are those of the events in a question that one batch has claimed.
type HeldEvents struct {
	Claimant
	Events []EventID
}

func (q *AskClaims) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codeEvents(c, &q.Events)
}

func (q *AskClaims) answer(m *Machine) {
	mem := m.memories[q.Dataset]
	if mem == nil {
		return
	}
	places := map[*claim]int{}
	for _, e := range q.Events {
		held := mem.claims.find(e)
		if held == nil {
			continue
		}
		if _, listed := places[held]; !listed {
			places[held] = len(q.Held)
			q.Held = append(q.Held, HeldEvents{Claimant: held.Claimant})
		}
		h := &q.Held[places[held]]
		h.Events = append(h.Events, e)
	}
}

func (q *AskClaims) reply(c *codec.Codec) {
	codec.List(c, &q.Held, func(c *codec.Codec, h *HeldEvents) {
		h.Claimant.code(c)
		codeEvents(c, &h.Events)
	})
}
