package writer

import (
	"context"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// An accepted loss may take claims from a home, while their blocks survive in other shards or are salvaged. So during
// its replay period, an event that nobody holds is new only if no block from before that period has its equal.

// survivorRows takes the place of lookupRows, since every batch without times is looked up.
const survivorRows = 1 << 17

// seenSurvivors says that no event which outlived its claim before an epoch has a time after latest.
type seenSurvivors struct {
	epoch  shard.Epoch
	latest logtypes.Time
}

// NeedsSearch reports whether the batch can't be saved before LeaveOutSurvivors.
func (c *Claims) NeedsSearch() bool { return c.doubtedIn != c.searchedIn }

// doubtClaims returns a conflict for each batch that needs that. e is the epoch of the block's clearance.
func (c *Client) doubtClaims(ctx context.Context, id shard.DatasetID, e shard.Epoch, b *Block) (conflicts []shard.Conflict, _ error) {
	earliest := b.Upload.MinTime
	for i, claims := range b.Claims {
		if e != 0 && e != claims.searchedIn && len(claims.Events) > 0 {
			conflicts = append(conflicts, shard.Conflict{Batch: uint32(i), Clash: shard.Claimed})
			if claims.Arrival != 0 {
				earliest = min(earliest, 0)
			}
		}
	}
	if conflicts == nil {
		return nil, nil
	}
	if doubted, err := c.mayHaveSurvivors(ctx, id, e, earliest); err != nil || !doubted {
		return nil, err
	}
	for _, conflict := range conflicts {
		b.Claims[conflict.Batch].doubtedIn = e
	}
	return conflicts, nil
}

// mayHaveSurvivors is false if there are none from a time on. Live traffic so needs no lookup.
func (c *Client) mayHaveSurvivors(ctx context.Context, id shard.DatasetID, e shard.Epoch, from logtypes.Time) (bool, error) {
	k := c.knowledge(id)
	if seen := k.survivors.Load(); seen != nil && seen.epoch == e && seen.latest < from {
		return false, nil
	}
	home, err := c.guardOf(ctx, id)
	if err != nil || home.Epoch != e {
		return false, err
	}
	if !home.Active || home.Round == 0 || home.Began.History() == 0 { // a backup has the claims of its blocks
		k.survivors.Store(&seenSurvivors{e, shard.Always.From})
		return false, nil
	}
	s, err := c.Metadata(ctx, id)
	if err != nil {
		return false, err
	}
	shards := c.Layout.ReadSet(id, max(s.Span, 1))
	latest := slices.Repeat([]logtypes.Time{from - 1}, len(shards))
	err = forEach(shards, func(i int, at logtypes.Shard) error {
		q := shard.AskBlocks{Dataset: id, First: int64(from), Last: math.MaxInt64}
		_, err := shard.Ask(ctx, c.Log, at, &q)
		for _, b := range q.Found.Blocks {
			if b.Vintage.Epoch != e {
				latest[i] = max(latest[i], b.MaxTime)
			}
		}
		return err
	})
	if err == nil {
		k.survivors.Store(&seenSurvivors{e, slices.Max(latest)})
	}
	return slices.Max(latest) >= from, err
}

// LeaveOutSurvivors follows ResolveClaims, and takes each equal row for one of the events that are left. Those are then Untraced.
// b has the whole batch, and events is as in Fates.
func (c *Client) LeaveOutSurvivors(ctx context.Context, id shard.DatasetID, b *Block, events []shard.EventID, claims *Claims) error {
	prints, err := fingerprints(b.Bytes)
	if err != nil {
		return err
	}
	isLeft, wanted := map[shard.EventID]bool{}, map[int]fingerprint{}
	for _, e := range claims.Events {
		isLeft[e] = !claims.Saved[e]
	}
	for row, e := range events {
		if isLeft[e] {
			isLeft[e], wanted[row] = false, b.asSaved(prints[row], 0)
		}
	}
	s, err := c.Metadata(ctx, id)
	if err != nil {
		return err
	}
	found := c.newLookup(id, wanted, survivorRows)
	found.except = claims.doubtedIn
	if err := found.run(ctx, c.Layout.ReadSet(id, max(s.Span, 1))); err != nil {
		return err
	}
	for row, e := range events {
		p, isWanted := wanted[row]
		isCommon := p.time == anyTime && found.counts[p] > 1 // so new events are likely to have those values too
		if isWanted && found.counts[p] > 0 && !isCommon {
			found.counts[p]--
			lazymap.Put(&claims.Saved, e, true)
		}
	}
	claims.searchedIn = claims.doubtedIn
	return nil
}
