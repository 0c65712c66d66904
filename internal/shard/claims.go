package shard

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// An event that has an id may come again in another batch, whose key leads to another shard. So a block's events
// are claimed in the dataset's home before its Data record is sent, and an event passes to another claim only once
// the earlier block can never be added. While its claim is remembered, at most one block with the event is.
//
// A claim never shows that an event is saved. Only its batch's receipt does, so no lost or forgotten claim loses one.

// EventID is a hash of an event's id and all of its contents.
type EventID [16]byte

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
	// KeyWasNew is set if its try had looked for a receipt, and found none. Any other try may be the
	// repeat of one that left some of these events out, so the key's receipt may not stand for them. Nor may it if this try was stopped.
	KeyWasNew bool
	// Thinned is set once only some of its events are remembered: see heldClaims.
	Thinned bool
	// Arrival is the time that the block gives those of them that had none, or zero.
	Arrival int64
	// At is the position of its Claim, or zero. The record itself has ThisPosition.
	At logtypes.Position
}

func (h *Claimant) code(c *codec.Codec) {
	c.Raw(h.Key[:])
	codec.Number(c, &h.Content)
	hasArrival, hasPosition := h.Arrival != 0, h.At != 0
	shard, flags := uint64(h.Shard), [...]*bool{&h.KeyWasNew, &h.Thinned, &hasArrival, &hasPosition} // which are the bits above it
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
	// Abandoned are blocks that the sender knows can never be added, or have been dropped.
	Abandoned []BlobID
}

// Claim gives events to batches, in the home shard. It counts for all of them or for none. It is of cluster version 3.
//
// Outcomes: Applied, KeyConflict.
type Claim struct {
	Dataset   DatasetID
	Batches   []BatchClaim
	KeyWindow time.Duration
	// Room is how many of the dataset's earlier events stay claimed: see AskClaimRoom. With none, nor do its own.
	Room uint64
}

func (r *Claim) apply(c *Catalog) Verdict {
	c.reportDependencies(r.Dataset, Dependencies{Makes: r.names()})
	return Verdict{}
}

func (r *Claim) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.List(c, &r.Batches, func(c *codec.Codec, b *BatchClaim) {
		b.Claimant.code(c)
		b.Date.Code(c)
		codeEvents(c, &b.Events)
		codec.List(c, &b.Abandoned, codeBlob)
	})
	codec.Signed(c, &r.KeyWindow)
	codec.Number(c, &r.Room)
	c.Require(r.KeyWindow > 0)
}

func codeEvents(c *codec.Codec, events *[]EventID) {
	codec.List(c, events, func(c *codec.Codec, e *EventID) { c.Raw(e[:]) })
}

func (m *Machine) claim(r *Claim) Verdict {
	table := &m.memory(r.Dataset).claims
	var conflicts []Conflict
	for i, b := range r.Batches {
		yields := map[BlobID]bool{b.Blob: true} // this may be a second copy of the record
		for _, blob := range b.Abandoned {
			yields[blob] = true
		}
		if slices.ContainsFunc(b.Events, func(e EventID) bool { held := table.find(e); return held != nil && !yields[held.Blob] }) {
			conflicts = append(conflicts, Conflict{Batch: uint32(i), Clash: Claimed})
		}
	}
	if conflicts != nil {
		return clash(conflicts...)
	}
	m.addClaims(r)
	return Verdict{}
}

func (m *Machine) addClaims(r *Claim) {
	table := &m.memory(r.Dataset).claims
	table.forget(m.horizon(m.memory(r.Dataset), r.KeyWindow), r.Room)
	if r.Room == 0 {
		return
	}
	for _, b := range r.Batches {
		if len(b.Events) > 0 {
			if b.At == ThisPosition {
				b.At = m.catalog.Position
			}
			table.whole.add(claim{b.Claimant, b.Date.WindowStart(m.catalog.Time), b.Events})
		}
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
