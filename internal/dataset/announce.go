package dataset

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Once a delete is in the log, a query of all history can't be answered until all
// history has been searched for its rows. So where that is long, the delete waits
// for the search and the queries don't: it is announced, compactors save the rows
// that it matches, and only then is it written. Nothing rests on this but speed.

// SearchPolicy says which searches are worth a compactor's while.
type SearchPolicy struct {
	// ShardRows is the least that a dataset's only shard must hold, and DatasetRows the least that
	// a dataset must hold for a delete to wait. Queries search fewer in no time.
	ShardRows, DatasetRows uint64
	// Gap is the least time between the passes over a shard.
	Gap time.Duration
	// Wait is how long a delete waits, plus waitPerRow, and up to MaxWait.
	Wait, MaxWait time.Duration
}

// DefaultSearch suits production, and HurriedSearch lets small tests reach every path.
var (
	DefaultSearch = SearchPolicy{ShardRows: 1 << 20, DatasetRows: 32 << 20, Gap: 5 * time.Second, Wait: 2 * time.Second, MaxWait: 10 * time.Second}
	HurriedSearch = SearchPolicy{ShardRows: 10_000, DatasetRows: 10_000, Gap: 500 * time.Millisecond, Wait: 300 * time.Millisecond, MaxWait: 300 * time.Millisecond}
)

const (
	// A search costs about 5 ns a row, fetching included. So passes take a tenth of a processor at most.
	gapPerRow  = 50 * time.Nanosecond
	waitPerRow = 10 * time.Nanosecond
	// Deletes that are maxBurstGap apart are no burst, however long the history.
	maxBurstGap = time.Minute
	searchPoll  = 50 * time.Millisecond
)

// RowsInShard is ShardRows for one of so many shards. A query searches them all, so they share it.
func (p SearchPolicy) RowsInShard(shards int) uint64 {
	const mostShares = 16
	return p.ShardRows / uint64(min(max(shards, 1), mostShares))
}

// GapFor is the least time between the passes over a shard of so many rows.
func (p SearchPolicy) GapFor(rows uint64) time.Duration {
	return max(p.Gap, time.Duration(rows)*gapPerRow)
}

// searchAhead returns once the delete's rows have been saved, or it has waited long enough.
//
// A delete that follows closely on another does not wait. Those of a burst are written
// at once and then searched for together, where in turn each would have a pass of its own.
// The loads are from after the time asked.
func (c *Client) searchAhead(ctx context.Context, record *shard.Delete, shards []logtypes.Shard, loads []shard.AskDeleteLoad, asked logtypes.Time) {
	var large []logtypes.Shard
	var total, latest = uint64(0), logtypes.Time(0)
	for i, load := range loads {
		if load.Rows >= c.Search.RowsInShard(len(shards)) {
			large, total = append(large, shards[i]), total+load.Rows
		}
		latest = max(latest, load.Latest)
	}
	byTimeAlone := record.Covers != shard.Interval{}
	if len(large) == 0 || byTimeAlone || total < c.Search.DatasetRows {
		return
	}
	if asked < latest.Add(min(c.Search.GapFor(total/uint64(len(large))), maxBurstGap)) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, min(c.Search.Wait+time.Duration(total)*waitPerRow, c.Search.MaxWait))
	defer cancel()
	began := time.Now()
	_ = writer.ForEach(large, func(_ int, at logtypes.Shard) error {
		result, err := c.Append(ctx, at, &shard.Announce{Dataset: record.Dataset, Where: record.Where, Meaning: record.Meaning})
		if err != nil || result.Outcome != shard.Applied && !result.Resent {
			return err
		}
		for beat.Sleep(ctx, searchPoll) {
			q := shard.AskSearch{Dataset: record.Dataset}
			// What is left below this is quicker for queries to search than to wait for.
			if _, err := shard.Ask(ctx, c.Log, at, &q); err != nil || q.Left < c.Search.RowsInShard(len(large))/2 {
				return err
			}
		}
		return nil
	})
	beat.Sleep(ctx, time.Since(began)/2) // Query nodes are still fetching the last rows that were found.
}
