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
	"github.com/lanternwatch/shardlog/internal/idempotency"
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
	// Arrival is as in shard.Claimant.
	Arrival int64
	// AreLost is set if Fates has found them Lost. A claim that a repeat has made in its first try's name then yields.
	AreLost bool
	// Saved are those that other batches have saved, or probably have, and Receipt is that of one such batch.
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
			claimant := shard.Claimant{Key: batch.Key, Content: batch.Content, Shard: to, Blob: blob, KeyWasNew: claims.patience > 0, Arrival: claims.Arrival, At: shard.ThisPosition}
			parts = append(parts, shard.BatchClaim{Claimant: claimant, Date: batch.Date, Events: events, Abandoned: claims.abandoned})
			places = append(places, uint32(i))
		}
	}
	for len(parts) > 0 {
		n := 0
		for events := 0; n < len(parts) && events+len(parts[n].Events) <= shard.MaxClaimed; n++ {
			events += len(parts[n].Events)
		}
		conflicts, err := c.appendClaim(ctx, id, parts[:n])
		for i, conflict := range conflicts {
			conflicts[i].Batch = places[conflict.Batch]
		}
		if err != nil || len(conflicts) > 0 {
			return conflicts, err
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

func (c *Client) holders(ctx context.Context, id shard.DatasetID, all []shard.EventID) (rivals []shard.HeldEvents, err error) {
	for events := range slices.Chunk(all, shard.MaxClaimed) {
		q := shard.AskClaims{Dataset: id, Events: events}
		if _, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &q); err != nil {
			return nil, err
		}
		rivals = append(rivals, q.Held...)
	}
	return rivals, nil
}

// ClaimNothing precedes the receipt of a batch whose events others have saved. It shows a backup how much of the home that rests on.
func (c *Client) ClaimNothing(ctx context.Context, id shard.DatasetID, b *shard.Batch) error {
	_, err := c.appendClaim(ctx, id, []shard.BatchClaim{{Claimant: shard.Claimant{Key: b.Key}, Date: b.Date}})
	return err
}

func (c *Client) appendClaim(ctx context.Context, id shard.DatasetID, batches []shard.BatchClaim) ([]shard.Conflict, error) {
	room, err := c.claimRoom(ctx, id)
	if err != nil {
		return nil, err
	}
	result, err := c.Append(ctx, c.Layout.Home(id), &shard.Claim{Dataset: id, Batches: batches, KeyWindow: c.KeyWindow, Room: room})
	return result.Conflicts, err
}

// eachHolder calls visit, one call at a time, for each batch that has claimed some of the events. If that has not
// been saved by stopAt, it never will be, and its Holder is nil. So it is if the batch is superseded: its key has a receipt for another selection of its request's events.
func (c *Client) eachHolder(ctx context.Context, id shard.DatasetID, events []shard.EventID, try idempotency.Date, stopAt time.Time, visit func(rival shard.HeldEvents, holder *Holder, superseded bool)) error {
	rivals, err := c.holders(ctx, id, events)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	return ForEach(rivals, func(_ int, rival shard.HeldEvents) error {
		holder, err := c.finalHolder(ctx, id, rival.Claimant, try, stopAt)
		if err != nil {
			return err
		}
		superseded := holder != nil && holder.Content != rival.Content
		if superseded {
			holder = nil
		}
		if holder != nil {
			holder.arrival = rival.Arrival
			holder.mayLack, err = c.mayLack(ctx, id, rival.Claimant)
			if err != nil {
				return err
			}
		}
		mu.Lock()
		defer mu.Unlock()
		visit(rival, holder, superseded)
		return nil
	})
}

// traceEvents returns the holders of events, and the claims that have no receipt. It passes over zero ids.
func (c *Client) traceEvents(ctx context.Context, id shard.DatasetID, events []shard.EventID) (holders map[shard.EventID]*Holder, unsaved []shard.HeldEvents, err error) {
	events = slices.DeleteFunc(slices.Clone(events), func(e shard.EventID) bool { return e == shard.EventID{} })
	holders = map[shard.EventID]*Holder{}
	err = c.eachHolder(ctx, id, events, idempotency.Date{}, time.Now().Add(firstPatience), func(rival shard.HeldEvents, holder *Holder, superseded bool) {
		if holder == nil {
			if !superseded { // or else a repeat has claimed them, and no block was lost
				unsaved = append(unsaved, rival)
			}
			return
		}
		for _, e := range rival.Events {
			holders[e] = holder
		}
	})
	return holders, unsaved, err
}

// lostEvents returns the events of those unsaved claims which show that a block is lost, to which own has left them.
// The others tell no more than a forgotten claim does.
func (c *Client) lostEvents(ctx context.Context, id shard.DatasetID, own *Holder, unsaved []shard.HeldEvents) (map[shard.EventID]bool, error) {
	if len(unsaved) == 0 {
		return nil, nil
	}
	s, err := c.Metadata(ctx, id)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	lost := map[shard.EventID]bool{}
	err = ForEach(unsaved, func(_ int, rival shard.HeldEvents) error {
		if !rival.KeyWasNew && rival.Blob.Era.Start() > own.Kept { // It met no claim, so the one that own relied on was gone.
			return nil
		}
		isLost, err := c.isLost(ctx, id, s, rival.Claimant)
		mu.Lock()
		defer mu.Unlock()
		for _, e := range rival.Events {
			lost[e] = isLost
		}
		return err
	})
	return lost, err
}

// isLost is for a batch without a receipt. That also goes when its window ends, by its own shard's horizon, and the claim
// may stay for longer. The window starts after the block was named. A horizon never falls, and goes wherever the key goes.
func (c *Client) isLost(ctx context.Context, id shard.DatasetID, s shard.Metadata, batch shard.Claimant) (bool, error) {
	named := batch.Blob.Era.Start()
	horizon, err := c.keyHorizon(ctx, id, c.Layout.Owner(id, batch.Key, s.Route.From), c.Layout.Owner(id, batch.Key, s.Route.To))
	if err != nil || named >= horizon {
		return err == nil, err
	}
	// An owner that has joined since had none of the dataset's stalls. But the block's shard keeps the receipt when the key moves.
	if !slices.Contains(c.Layout.ReadSet(id, max(s.Span, 1)), batch.Shard) {
		return false, nil
	}
	kept := shard.AskReceipt{Dataset: id, Key: batch.Key}
	if _, err := shard.Ask(ctx, c.Log, batch.Shard, &kept); err != nil || kept.Known {
		return false, err
	}
	horizon, err = c.keyHorizon(ctx, id, batch.Shard)
	return err == nil && named >= horizon, err
}

// keyHorizon returns the latest among some shards.
func (c *Client) keyHorizon(ctx context.Context, id shard.DatasetID, shards ...logtypes.Shard) (latest logtypes.Time, _ error) {
	for _, s := range slices.Compact(shards) {
		q := shard.AskOlderKeys{Dataset: id}
		if _, err := shard.Ask(ctx, c.Log, s, &q); err != nil {
			return 0, err
		}
		latest = max(latest, q.Horizon)
	}
	return latest, nil
}

// ResolveClaims is for a batch without a receipt. It finds out which of its rivals are saved, and stops the others.
//
// Ids belong to a dataset's incarnation: what a drop has taken is saved anew, unless this try arrived before the drop.
func (c *Client) ResolveClaims(ctx context.Context, id shard.DatasetID, try idempotency.Date, claims *Claims) error {
	claims.patience = min(max(2*claims.patience, firstPatience), lastPatience)
	stopAt := time.Now().Add(claims.patience/2 + rand.N(claims.patience))
	isLandmark := map[shard.EventID]bool{} // for each event that is claimed
	var stopped []shard.Claimant
	err := c.eachHolder(ctx, id, claims.Events, try, stopAt, func(rival shard.HeldEvents, holder *Holder, _ bool) {
		yields := holder == nil || holder.since.Dropped || claims.AreLost && holder.mayLack
		for _, e := range rival.Events {
			isLandmark[e] = rival.Thinned && !yields
		}
		if holder == nil && rival.KeyWasNew {
			stopped = append(stopped, rival.Claimant)
		}
		if yields {
			claims.abandoned = append(claims.abandoned, rival.Blob)
			return
		}
		claims.Receipt = holder.Receipt
		for _, e := range rival.Events {
			lazymap.Put(&claims.Saved, e, true)
		}
	})
	if err != nil {
		return err
	}
	claims.leaveOutForgotten(isLandmark)
	return ForEach(stopped, func(_ int, rival shard.Claimant) error { return c.note(ctx, id, stoppedKey(rival)) })
}

// leaveOutForgotten takes the unclaimed events near those of a thinned claim for the ones that it has forgotten. They are then Untraced.
func (c *Claims) leaveOutForgotten(isLandmark map[shard.EventID]bool) {
	for i, landmark := range c.Events {
		if !isLandmark[landmark] {
			continue
		}
		for _, e := range c.Events[max(i+1-shard.ThinnedSpacing, 0):min(i+shard.ThinnedSpacing, len(c.Events))] {
			if _, claimed := isLandmark[e]; !claimed {
				c.Saved[e] = true
			}
		}
	}
}

// finalHolder is HolderOf, except that the rival's block is never added if it finds none.
func (c *Client) finalHolder(ctx context.Context, id shard.DatasetID, rival shard.Claimant, try idempotency.Date, stopAt time.Time) (*Holder, error) {
	if holder, err := c.holderFor(ctx, id, rival, try); holder != nil || err != nil {
		return holder, err
	}
	if !beat.Sleep(ctx, time.Until(stopAt)) {
		return nil, ctx.Err()
	}
	if _, err := c.Append(ctx, rival.Shard, &shard.Abandon{Blob: rival.Blob}); err != nil {
		return nil, err
	}
	return c.holderFor(ctx, id, rival, try)
}
