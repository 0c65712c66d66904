package writer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// This file is the stage of Save for batches whose claims or receipts may have been forgotten: see shard/forgotten.go.

// arrivalSlack is the most by which an event's arrival precedes the start of its key window: see idempotency.Date.WindowStart.
const arrivalSlack = 3 * clock.MaxLife

var errEpochChanged = errors.New("a recovery is under way")

// knownForgotten returns what a shard has last said. The shard checks all of it, so a stale answer only costs a retry.
func (k *knowledge) knownForgotten(s logtypes.Shard) *shard.AskForgotten {
	if q, ok := k.forgotten.Load(s); ok {
		return q.(*shard.AskForgotten)
	}
	return &shard.AskForgotten{}
}

// askForgotten also tells the shard of the blocks that have survived a rollback, if nobody has yet.
func (c *Client) askForgotten(ctx context.Context, id shard.DatasetID, s logtypes.Shard) (*shard.AskForgotten, error) {
	for range 2 {
		q := &shard.AskForgotten{Dataset: id, KeyWindow: c.KeyWindow}
		if _, err := shard.Ask(ctx, c.Log, s, q); err != nil {
			return nil, errCannotCheck(err)
		}
		if !q.NeedsSurvivors {
			c.knowledge(id).forgotten.Store(s, q)
			return q, nil
		}
		if err := c.noteSurvivors(ctx, id, s, q.Epoch); err != nil {
			return nil, errCannotCheck(err)
		}
	}
	return nil, errCannotCheck(errEpochChanged)
}

func (c *Client) noteSurvivors(ctx context.Context, id shard.DatasetID, to logtypes.Shard, epoch shard.Epoch) error {
	home, err := c.Metadata(ctx, id)
	if err != nil {
		return err
	}
	shards := c.Layout.ReadSet(id, max(home.Span, 1))
	err = ForEach(shards, func(_ int, at logtypes.Shard) error { // One that is in an earlier epoch may still take that epoch's blocks.
		var guard shard.AskGuard
		if _, err := shard.Ask(ctx, c.Log, at, &guard); err != nil || guard.Epoch == epoch {
			return err
		}
		return errEpochChanged
	})
	if err != nil {
		return err
	}
	blocks, err := c.listBlocks(ctx, id, home.Settings, shards, shard.AllTimes)
	if err != nil {
		return err
	}
	record := shard.NoteSurvivors{Dataset: id, Epoch: epoch}
	for _, b := range blocks {
		record.Times.Add(b.times(), shard.MaxTimeRanges)
	}
	_, err = c.Append(ctx, to, &record)
	return err
}

// eachMark calls visit for each row of a new block that has a mark.
func (b *Block) eachMark(visit func(m timedMark, isTimeless bool)) error {
	opened, err := block.Open(b.Bytes)
	if err != nil {
		return err
	}
	times, err := opened.Column(block.TimeColumn)
	if err != nil {
		return err
	}
	return opened.EachMark(opened.All(), opened.Get, func(row int, m block.Mark) {
		visit(timedMark{times.Int(row), m}, slices.Contains(b.Arrivals, times.Int(row)))
	})
}

// lookForBatches gives a record its Marks and its own copy of the batches. If the shard may have dropped a batch's
// receipt, it searches the stored blocks for the batch's mark. A match means that the batch is a duplicate, also
// if its rows have just been deleted.
func (c *Client) lookForBatches(ctx context.Context, id shard.DatasetID, to logtypes.Shard, b *Block, record *shard.Data) ([]shard.Conflict, error) {
	if b.Marks == nil {
		return nil, nil
	}
	forgotten := c.knowledge(id).knownForgotten(to)
	record.Marks, record.Batches = &shard.MarkCheck{Epoch: forgotten.Epoch}, slices.Clone(b.Batches)
	record.HasIDs = true
	doubted := map[block.Mark]int{}
	for i, batch := range b.Batches {
		if batch.Mark.Timed && forgotten.KeyTimes.Has(batch.Mark.Time) {
			doubted[b.Marks[i]] = i
		}
	}
	if len(doubted) == 0 {
		return nil, nil
	}
	var search markSearch
	err := b.eachMark(func(m timedMark, isTimeless bool) {
		if _, isDoubted := doubted[m.mark]; isDoubted && !isTimeless {
			search.timed = append(search.timed, m)
		}
	})
	if err == nil {
		err = c.lookForMarks(ctx, id, &search, len(doubted), to)
	}
	if err == nil {
		if err := c.keepSightings(ctx, id, b, doubted, search.found); err != nil {
			return nil, err
		}
	}
	var conflicts []shard.Conflict
	for mark, i := range doubted {
		batch, seen := &record.Batches[i], search.found[mark]
		batch.Mark.LookedUp, batch.Mark.Conclusive = true, batch.Mark.Conclusive && !search.metUnmarked
		if err == nil && seen.presence == absent {
			wasSliced, failure := c.recallSlices(ctx, id, b, i)
			if failure != nil {
				return nil, failure
			}
			if !wasSliced {
				continue
			}
		}
		// All tries within the key window get the same answer, and need no block to be readable.
		first, known, failure := c.Receipt(ctx, id, batch.Key)
		conflict := shard.Conflict{Batch: uint32(i), Clash: shard.Duplicate, Shard: seen.shard, Position: seen.position}
		switch {
		case failure != nil:
			return nil, failure
		case known && !first.IsOf(batch.Content, batch.Tail):
			conflict.Clash = shard.Reused
		case known:
			conflict.Shard, conflict.Position = first.Shard, first.Position
		case seen.presence == absent:
			return nil, cmp.Or(err, errCannotCheck(errors.New("the request's receipt has just been forgotten")))
		}
		conflicts = append(conflicts, conflict)
	}
	return conflicts, nil
}

// forgottenArrivals returns the times that the events without a time have, whose claims have gone within their window.
func forgottenArrivals(home *shard.AskForgotten) shard.TimeRange {
	return shard.TimeRange{First: int64(home.Horizon.Add(-arrivalSlack)), Last: home.LastArrival}
}

// lookForEvents is for a block whose events are claimed, from the home's position record.Marks.Claimed through
// lastClaim. It returns a conflict for each doubted batch of which some event is saved.
func (c *Client) lookForEvents(ctx context.Context, id shard.DatasetID, b *Block, record *shard.Data, doubted []uint32, lastClaim logtypes.Position) ([]shard.Conflict, error) {
	home, err := c.askForgotten(ctx, id, c.Layout.Home(id))
	if err != nil {
		return nil, err
	}
	search := markSearch{arrivals: forgottenArrivals(home)}
	var timeless []block.Mark
	err = b.eachMark(func(m timedMark, isTimeless bool) {
		switch {
		case slices.Contains(b.Marks, m.mark):
		case isTimeless:
			timeless = append(timeless, m.mark)
		case home.ClaimTimes.Has(m.time):
			search.timed = append(search.timed, m)
		}
	})
	if err != nil {
		return nil, err
	}
	if home.LastArrival != 0 {
		search.timeless = slices.Clone(timeless)
	}
	search.addAliasesOf(b, doubted)
	if sought := len(search.timed) + len(search.timeless); sought > 0 {
		// The fence must not stop this block, unless a part of its own claim is forgotten too.
		needed := min(home.LastClaim, lastClaim-1)
		if err := c.fenceClaims(ctx, id, home.Epoch, needed, max(needed, min(home.FenceAhead, record.Marks.Claimed-1))); err != nil {
			return nil, errCannotCheck(err)
		}
		if err := c.lookForMarks(ctx, id, &search, sought); err != nil {
			return nil, err
		}
	}
	deleted, err := c.searchForDeleted(ctx, id, timeless)
	if err != nil {
		return nil, err
	}
	deleted.aliases = search.aliases
	if err := c.lookForMarks(ctx, id, deleted, len(deleted.timeless)); err != nil {
		return nil, err
	}
	isFound := func(e shard.EventID) bool {
		return search.found[e].presence != absent || deleted.found[e].presence != absent
	}
	var conflicts []shard.Conflict
	for _, i := range doubted {
		record.Batches[i].Mark.Conclusive = record.Batches[i].Mark.Conclusive && !search.metUnmarked
		if len(search.found)+len(deleted.found) > 0 && slices.ContainsFunc(b.Claims[i].Events, isFound) {
			conflicts = append(conflicts, shard.Conflict{Batch: i, Clash: shard.Claimed})
		}
	}
	return conflicts, nil
}

// sentFence is a shard.FenceClaims that a shard has applied. A rollback may take it, so it counts only in its epoch.
type sentFence struct {
	epoch   shard.Epoch
	through logtypes.Position
}

// fenceClaims makes sure that no shard of a dataset adds a block that was claimed at or below needed. Where that takes a record, it fences through ahead.
func (c *Client) fenceClaims(ctx context.Context, id shard.DatasetID, epoch shard.Epoch, needed, ahead logtypes.Position) error {
	home, err := c.Metadata(ctx, id)
	if err != nil || needed == 0 {
		return err
	}
	sent := &c.knowledge(id).fences
	return ForEach(c.Layout.ReadSet(id, max(home.Span, 1)), func(_ int, to logtypes.Shard) error {
		if last, ok := sent.Load(to); ok && last.(sentFence).epoch == epoch && last.(sentFence).through >= needed {
			return nil
		}
		_, err := c.Append(ctx, to, &shard.FenceClaims{Dataset: id, Through: ahead})
		if err == nil {
			sent.Store(to, sentFence{epoch, ahead})
		}
		return err
	})
}
