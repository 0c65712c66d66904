package writer

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A claim is a block's lock on the ids of its events: see shard/claims.go. This file takes claims, and takes them over.

const (
	// claimRoomFor is how long an answer to shard.AskClaimRoom is used.
	claimRoomFor = time.Second
	// A batch leaves a rival between firstPatience and lastPatience to finish, twice as long each time.
	// Two that race could otherwise stop each other for ever.
	firstPatience, lastPatience = 20 * time.Millisecond, 2 * time.Second
	// rangesPerClaim is enough to keep a few stray times apart from a batch's others.
	rangesPerClaim = 4
)

// Claims is what a batch has found out about its events that have ids. The zero Claims knows nothing.
type Claims struct {
	// Events are those in the batch's present block. None is there twice.
	Events []shard.EventID
	// Saved are those that other batches have saved, and Receipt says where one of them is.
	Saved   map[shard.EventID]bool
	Receipt shard.Receipt

	// aliases has that of each of Events, or zero.
	aliases []shard.EventID
	// times and arrival are as in shard.BatchClaim.
	times   shard.TimeRanges
	arrival int64
	// abandoned are the blocks whose claims the batch may take over.
	abandoned []shard.BlobID
	patience  time.Duration
}

// Reset empties Events, for a block that is built anew with up to so many.
func (c *Claims) Reset(events int) {
	c.Events, c.aliases, c.times, c.arrival = make([]shard.EventID, 0, events), make([]shard.EventID, 0, events), nil, 0
}

// Add notes an event of the block, its alias as in Repeat, and its row's time. That is its batch's arrival if the event is timeless.
func (c *Claims) Add(e, alias shard.EventID, at int64, isTimeless bool) {
	c.Events, c.aliases = append(c.Events, e), append(c.aliases, alias)
	if isTimeless {
		c.arrival = at
	} else if !c.times.Has(at) {
		c.times.Add(shard.TimeRange{First: at, Last: at}, rangesPerClaim)
	}
}

// HasTimeless reports whether any of Events has no time of its own.
func (c *Claims) HasTimeless() bool { return c.arrival != 0 }

// withoutZeros joins lists of ids.
func withoutZeros(lists ...[]shard.EventID) []shard.EventID {
	return slices.DeleteFunc(slices.Concat(lists...), func(e shard.EventID) bool { return e == shard.EventID{} })
}

type seenRoom struct {
	events uint64
	at     time.Time
}

func (c *Client) claimRoom(ctx context.Context, id shard.DatasetID) (uint64, error) {
	k := c.knowledge(id)
	if seen := k.claimRoom.Load(); seen != nil && time.Since(seen.at) < claimRoomFor {
		return seen.events, nil
	}
	q := shard.AskClaimRoom{Dataset: id}
	if _, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &q); err != nil {
		return 0, err
	}
	k.claimRoom.Store(&seenRoom{q.Room, time.Now()})
	return q.Room, nil
}

// A claimPart is one record's worth of a block's claims. batches has the place in the block of each of its own.
type claimPart struct {
	shard.Claim
	batches []uint32
	events  int
}

func claimParts(id shard.DatasetID, to logtypes.Shard, blob shard.BlobID, b *Block) (parts []*claimPart) {
	for i, claims := range b.Claims {
		batch := &b.Batches[i]
		claim := shard.BatchClaim{Date: batch.Date, Abandoned: claims.abandoned, Times: claims.times, Claimant: shard.Claimant{
			Key: batch.Key, Content: batch.Content, Shard: to, Blob: blob,
			Arrival: claims.arrival, At: shard.ThisPosition, Marked: b.Marks != nil,
		}}
		add := func(ids int) {
			if len(parts) == 0 || parts[len(parts)-1].events+ids > shard.MaxClaimed {
				parts = append(parts, &claimPart{Claim: shard.Claim{Dataset: id, Version: b.Version}})
			}
			last := parts[len(parts)-1]
			last.Batches, last.batches, last.events = append(last.Batches, claim), append(last.batches, uint32(i)), last.events+ids
		}
		for claim.Events = range slices.Chunk(claims.Events, shard.MaxClaimed) {
			add(len(claim.Events))
		}
		claim.Events = nil
		if b.Version >= version.V5 {
			for claim.Aliases = range slices.Chunk(withoutZeros(claims.aliases), shard.MaxClaimed) {
				add(len(claim.Aliases))
			}
		}
	}
	return parts
}

// claimEvents must have succeeded, with no conflict, before a block's record is sent. It claims the events that have ids,
// and then looks in the blocks for those that may have been claimed before.
func (c *Client) claimEvents(ctx context.Context, id shard.DatasetID, to logtypes.Shard, b *Block, record *shard.Data) ([]shard.Conflict, error) {
	parts := claimParts(id, to, record.Block.Blob, b)
	if len(parts) == 0 {
		return nil, nil
	}
	route, err := c.route(ctx, id, c.knowledge(id))
	if err != nil {
		return nil, err
	}
	var doubted []uint32
	var last logtypes.Position
	for i, part := range parts {
		result, err := c.appendClaim(ctx, &part.Claim)
		for j, conflict := range result.Conflicts {
			result.Conflicts[j].Batch = part.batches[conflict.Batch]
			doubted = append(doubted, part.batches[conflict.Batch])
		}
		if err != nil || result.Outcome != shard.Applied {
			return slices.Compact(result.Conflicts), err
		}
		last = result.Position
		if record.Marks != nil && i == 0 {
			for j := range record.Batches { // An earlier epoch's lookup proves nothing.
				record.Batches[j].Mark.LookedUp = record.Batches[j].Mark.LookedUp && part.Epoch == record.Marks.Epoch
			}
			record.Marks, record.HasIDs = &shard.MarkCheck{Epoch: part.Epoch, Claimed: last, Change: route.Change}, true
		}
	}
	if len(doubted) == 0 {
		return nil, nil
	}
	return c.lookForEvents(ctx, id, b, record, slices.Compact(doubted), last)
}

// appendClaim fills in the rest of a record. Its outcome is Applied or KeyConflict.
func (c *Client) appendClaim(ctx context.Context, record *shard.Claim) (result Result, err error) {
	home := c.Layout.Home(record.Dataset)
	record.KeyWindow, record.Epoch = c.KeyWindow, c.knowledge(record.Dataset).knownForgotten(home).Epoch
	record.Room, err = c.claimRoom(ctx, record.Dataset)
	if err != nil {
		return Result{}, err
	}
	for range 2 {
		result, err = c.Append(ctx, home, record)
		if result.Outcome == shard.OldVersion {
			return Result{}, c.hearOfLaterVersion()
		}
		if err != nil || result.Outcome != shard.Stale {
			return result, err
		}
		forgotten, err := c.askForgotten(ctx, record.Dataset, home)
		if err != nil {
			return Result{}, err
		}
		record.Epoch = forgotten.Epoch
	}
	return Result{}, errCannotCheck(errEpochChanged)
}

// abandon deletes a block that can never be added, and lets its batches claim their events again.
func (c *Client) abandon(ctx context.Context, to logtypes.Shard, blob shard.BlobID, b *Block) {
	c.Discard(ctx, to, blob)
	for _, claims := range b.Claims {
		claims.abandoned = append(claims.abandoned, blob)
	}
}

func (c *Client) askClaims(ctx context.Context, id shard.DatasetID, all []shard.EventID) (held []shard.HeldEvents, err error) {
	for events := range slices.Chunk(all, shard.MaxClaimed) {
		q := shard.AskClaims{Dataset: id, Events: events}
		if _, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &q); err != nil {
			return nil, err
		}
		held = append(held, q.Held...)
	}
	return held, nil
}

// A rival is a batch that has claimed some events, and whose block is not on its way any more.
type rival struct {
	shard.HeldEvents
	// holder is nil if the batch has no receipt.
	holder *Holder
}

// stopRivals finds who has claimed some events. A block of theirs that has not been added
// after patience never will be. stopped are the blocks of which that is known already.
func (c *Client) stopRivals(ctx context.Context, id shard.DatasetID, events []shard.EventID, patience time.Duration, stopped []shard.BlobID) ([]rival, error) {
	stopAt := time.Now().Add(patience)
	held, err := c.askClaims(ctx, id, events)
	if err != nil {
		return nil, err
	}
	rivals := make([]rival, len(held))
	return rivals, ForEach(held, func(i int, claim shard.HeldEvents) error {
		receipt, known, err := c.Receipt(ctx, id, claim.Key)
		// A receipt stops every later try of its batch, but one from before the block was named may be about to be forgotten.
		if err == nil && (!known || receipt.Kept < claim.Blob.Era.Start()) && !slices.Contains(stopped, claim.Blob) {
			if !known && !beat.Sleep(ctx, time.Until(stopAt)) {
				return ctx.Err()
			}
			if _, err := c.Append(ctx, claim.Shard, &shard.Abandon{Blob: claim.Blob}); err != nil {
				return err
			}
			receipt, known, err = c.Receipt(ctx, id, claim.Key)
		}
		rivals[i].HeldEvents = claim
		if known && receipt.Content == claim.Content { // or else another selection of the request's events was saved
			rivals[i].holder = &Holder{Receipt: receipt, claim: claim.Claimant}
		}
		return err
	})
}

// ResolveClaims is for a batch without a receipt, whose events others have claimed or saved. It stops those rivals, and finds
// out which events are Saved. The batch may then claim the others. r is all of the batch, and try is its date.
//
// Ids belong to a dataset's incarnation: what a drop has taken is saved anew, unless this try arrived before the drop.
func (c *Client) ResolveClaims(ctx context.Context, id shard.DatasetID, try idempotency.Date, r Repeat, claims *Claims) error {
	claims.patience = min(max(2*claims.patience, firstPatience), lastPatience)
	rivals, err := c.stopRivals(ctx, id, withoutZeros(claims.Events, claims.aliases), claims.patience/2+rand.N(claims.patience), claims.abandoned)
	if err != nil {
		return err
	}
	isOpen := make(map[shard.EventID]bool, len(claims.Events))
	for _, e := range claims.Events {
		isOpen[e] = true
	}
	f, err := c.newFates(id, r, rivals)
	if err != nil {
		return err
	}
	f.try, f.forgetsDrops = try, true
	for i := range f.rows {
		f.rows[i].isOpen = isOpen[f.rows[i].id]
	}
	if err := f.find(ctx); err != nil {
		return err
	}
	for _, row := range f.rows {
		if isOpen[row.id] && row.fate != Unsaved {
			lazymap.Put(&claims.Saved, row.id, true)
			claims.Receipt = cmp.Or(row.savedAt, claims.Receipt)
		}
	}
	for _, rival := range rivals {
		if !slices.Contains(claims.abandoned, rival.Blob) {
			claims.abandoned = append(claims.abandoned, rival.Blob)
		}
	}
	return nil
}
