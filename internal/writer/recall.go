package writer

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Save looks for a batch's mark on its way to saving it. This file does so for a request that is
// about to be refused, whole or in part, and whose key has no receipt. It may have been saved all the same.

// MayHaveForgotten reports whether a batch with one of these times may have been saved under a key that has been forgotten since.
func (c *Client) MayHaveForgotten(ctx context.Context, id shard.DatasetID, key shard.Key, times ...int64) (bool, error) {
	s, err := c.Metadata(ctx, id)
	if err != nil || isUnborn(s) {
		return false, err
	}
	owners := []logtypes.Shard{c.Layout.Owner(id, key, s.Route.To)}
	if s.Route.Changing() {
		owners = append(owners, c.Layout.Owner(id, key, s.Route.From))
	}
	for _, at := range owners {
		forgotten, err := c.askForgotten(ctx, id, at)
		if err != nil || slices.ContainsFunc(times, forgotten.KeyTimes.Has) {
			return err == nil, err
		}
	}
	return false, nil
}

// A Trace is the mark that one of a request's events would have been saved with, and the event's own time.
type Trace struct {
	Time int64
	Mark block.Mark
}

// TracesOf returns those of a block of one batch.
func TracesOf(b *Block) (traces []Trace, err error) {
	err = b.eachMark(func(m timedMark, isTimeless bool) {
		if m.mark == b.Marks[0] && !isTimeless {
			traces = append(traces, Trace{m.time, m.mark})
		}
	})
	return traces, err
}

// FindTraces returns where a request was found, or the zero receipt. mark is the request's own.
func (c *Client) FindTraces(ctx context.Context, id shard.DatasetID, key shard.Key, mark block.Mark, traces []Trace) (shard.Receipt, error) {
	var search markSearch
	for _, t := range traces {
		search.timed = append(search.timed, timedMark{t.Time, t.Mark})
		if t.Mark != mark {
			search.countAs(mark, t.Mark)
		}
	}
	err := c.lookForMarks(ctx, id, &search, 1)
	seen := search.found[mark]
	if err == nil {
		seen, err = c.keepSighting(ctx, id, key, mark, seen)
	}
	return shard.Receipt{Shard: seen.shard, Position: seen.position}, err
}

// belowDeletes is the position of a request that is found only in deleted rows. A tombstone does not say
// where they were saved, and a receipt that lay above their delete would tell the sender that they count.
const belowDeletes logtypes.Position = 1

// keepSighting follows each lookup for a request's mark. A request that is answered by its mark leaves a note, which stands
// for the mark for a key window, as a receipt would. Otherwise its retry after a drop would be taken for a reload.
func (c *Client) keepSighting(ctx context.Context, id shard.DatasetID, key shard.Key, mark block.Mark, seen sighting) (sighting, error) {
	noted := noteKey(key, "found "+string(mark[:]))
	note, known, err := c.Receipt(ctx, id, noted)
	switch {
	case seen.presence == justDeleted:
		seen.position = belowDeletes
	case known && seen.presence == absent:
		var guard shard.AskGuard // A rollback may have taken the rows, and left the note.
		_, err = shard.Ask(ctx, c.Log, note.Shard, &guard)
		if note.Position > guard.Began {
			seen = sighting{justDeleted, note.Shard, note.Position}
		}
	case err == nil && !known && seen.presence == visible:
		_, err = c.AbortKey(ctx, id, noted, idempotency.WholeSelectionTag<<32)
		if err == ErrKeyless {
			err = nil
		}
	}
	return seen, err
}

// keepSightings is keepSighting for the doubted batches of a block.
func (c *Client) keepSightings(ctx context.Context, id shard.DatasetID, b *Block, doubted map[block.Mark]int, found map[block.Mark]sighting) (err error) {
	for mark, i := range doubted {
		found[mark], err = c.keepSighting(ctx, id, b.Batches[i].Key, mark, found[mark])
		if err != nil {
			return err
		}
	}
	return nil
}
