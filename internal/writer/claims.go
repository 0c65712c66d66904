package writer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// claimRoomFor is how long an answer to shard.AskClaimRoom is used.
	claimRoomFor = time.Second
	// A batch leaves a rival between firstPatience and lastPatience to finish, twice as long each time. Two that race could otherwise stop each other for ever.
	firstPatience, lastPatience = 20 * time.Millisecond, 2 * time.Second
)

// Claims is what a batch has found out about its events that have ids: see shard/claims.go. The zero Claims knows nothing.
type Claims struct {
	// Events are those in the batch's present block. None is there twice.
	Events []shard.EventID
	// Saved are those that other batches have saved, and Receipt is that of one such batch.
	Saved   map[shard.EventID]bool
	Receipt shard.Receipt

	abandoned []shard.BlobID
	patience  time.Duration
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

// claim must have succeeded, with no conflict, before a block's record is sent.
func (c *Client) claim(ctx context.Context, id shard.DatasetID, to logtypes.Shard, blob shard.BlobID, b *Block) ([]shard.Conflict, error) {
	var parts []shard.BatchClaim
	var places []uint32 // of each part's batch
	for i, claims := range b.Claims {
		batch := &b.Batches[i]
		for events := range slices.Chunk(claims.Events, shard.MaxClaimed) {
			claimant := shard.Claimant{Key: batch.Key, Content: batch.Content, Shard: to, Blob: blob}
			parts = append(parts, shard.BatchClaim{Claimant: claimant, Date: batch.Date, Events: events, Abandoned: claims.abandoned})
			places = append(places, uint32(i))
		}
	}
	for len(parts) > 0 {
		room, err := c.claimRoom(ctx, id)
		if err != nil {
			return nil, err
		}
		n := 0
		for events := 0; n < len(parts) && events+len(parts[n].Events) <= shard.MaxClaimed; n++ {
			events += len(parts[n].Events)
		}
		result, err := c.Append(ctx, c.Layout.Home(id), &shard.Claim{Dataset: id, Batches: parts[:n], KeyWindow: c.KeyWindow, Room: room})
		for i, conflict := range result.Conflicts {
			result.Conflicts[i].Batch = places[conflict.Batch]
		}
		if err != nil || result.Outcome != shard.Applied {
			return result.Conflicts, err
		}
		parts, places = parts[n:], places[n:]
	}
	return nil, nil
}

// abandon deletes a block that can never be added, and lets its batches claim their events again.
func (c *Client) abandon(ctx context.Context, to logtypes.Shard, blob shard.BlobID, b *Block) {
	c.Discard(ctx, to, blob)
	for _, claims := range b.Claims {
		claims.abandoned = append(claims.abandoned, blob)
	}
}

// ResolveClaims is for a batch whose conflict was shard.Claimed. It finds out which of its rivals are saved, and stops the others.
func (c *Client) ResolveClaims(ctx context.Context, id shard.DatasetID, claims *Claims) error {
	var rivals []shard.HeldEvents
	for events := range slices.Chunk(claims.Events, shard.MaxClaimed) {
		q := shard.AskClaims{Dataset: id, Events: events}
		if _, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &q); err != nil {
			return err
		}
		rivals = append(rivals, q.Held...)
	}
	claims.patience = min(max(2*claims.patience, firstPatience), lastPatience)
	stopAt := time.Now().Add(claims.patience/2 + rand.N(claims.patience))
	var mu sync.Mutex
	return forEach(rivals, func(_ int, rival shard.HeldEvents) error {
		receipt, known, err := c.finalReceipt(ctx, id, rival.Claimant, stopAt)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if !known || receipt.Content != rival.Content { // or else its key was taken by another selection of its request's events
			claims.abandoned = append(claims.abandoned, rival.Blob)
			return nil
		}
		claims.Receipt = receipt
		for _, e := range rival.Events {
			lazymap.Put(&claims.Saved, e, true)
		}
		return nil
	})
}

// finalReceipt is Receipt, except that the rival's block is never added if it finds none.
func (c *Client) finalReceipt(ctx context.Context, id shard.DatasetID, rival shard.Claimant, stopAt time.Time) (shard.Receipt, bool, error) {
	receipt, known, err := c.Receipt(ctx, id, rival.Key)
	if known || err != nil {
		return receipt, known, err
	}
	if !beat.Sleep(ctx, time.Until(stopAt)) {
		return receipt, false, ctx.Err()
	}
	if _, err := c.Append(ctx, rival.Shard, &shard.Abandon{Blob: rival.Blob}); err != nil {
		return receipt, false, err
	}
	return c.Receipt(ctx, id, rival.Key)
}
