package dataset

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const newDeleteAdvice = "Nothing was deleted. Make a new delete, with a condition that spares later events, such as AND time < '…'"

// repeatByPositions takes again what a delete took at d.Positions, wherever a rollback has undone that: see shard/rollback_lineage.go.
//
// It returns those same positions, since only they say what the delete took. To make it twice does no harm,
// so it ignores the caller's key, which may be the first try's or long expired, and it needs no epoch from the caller.
func (c *Client) repeatByPositions(ctx context.Context, id shard.DatasetID, d Deletion) (writer.Positions, error) {
	for at, position := range d.Positions {
		if uint32(at) >= c.Layout.Shards || position == 0 {
			return nil, apierr.New(apierr.BadRequest, `"positions" must be those of a delete's reply, and no delete can have position %d in shard %d`, position, at)
		}
	}
	if d.Positions[c.Layout.Home(id)] == 0 {
		return nil, apierr.New(apierr.BadRequest, `"positions" must be all of those in the reply to a delete from %q, which always names shard %d`, id.Name, c.Layout.Home(id))
	}
	// The guard is read first. A rollback after this voids the records, whose bounds may be wrong by then.
	guard, err := c.GuardOf(ctx, id)
	if err != nil {
		return nil, err
	}
	s, err := c.Metadata(ctx, id)
	if err != nil {
		return nil, err
	}
	lost, finalized, err := c.findLost(ctx, id, max(s.Span, 1), d.Positions)
	switch {
	case err != nil:
		return nil, err
	case len(lost) == 0 && s.Exists:
		return d.Positions, nil
	case len(lost) == 0:
		return nil, writer.NotFound(id)
	}
	d.Key, d.KeyTime = rand.Text(), 0
	d.unlisted, err = c.spareRepeated(ctx, id, lost)
	if err != nil {
		return nil, err
	}
	d.mayPredateDialect = !finalized
	if _, err := c.delete(writer.WithEpoch(ctx, guard.Epoch), id, d, lost); err != nil {
		return nil, err
	}
	return d.Positions, nil
}

// spareRepeated has the shards that a repeat is for move the events that senders have repeated since out of its reach.
// It returns the times of those that they can't tell from others.
func (c *Client) spareRepeated(ctx context.Context, id shard.DatasetID, lost writer.Bounds) (all shard.TimeRanges, _ error) {
	if !c.Protects() {
		return nil, nil
	}
	for at, history := range lost { // one by one, since each may hold a whole block
		unlisted, err := c.SpareRepeated(ctx, id, at, history)
		if err != nil {
			return nil, err
		}
		all.AddAll(unlisted)
	}
	return all, nil
}

// checkUnlisted refuses a repeat that matches an event at one of those times.
func checkUnlisted(ctx context.Context, d Deletion, meaning shard.Meaning) error {
	if len(d.unlisted) == 0 {
		return nil
	}
	var ranges []string
	for _, r := range d.unlisted {
		// To the second, outwards, and within the years that events can have.
		first, last := time.Unix(max(r.First/1e9, 0), 0), time.Unix(min(r.Last/1e9, math.MaxInt64/int64(time.Second)-1)+1, 0)
		ranges = append(ranges, fmt.Sprintf("time >= '%s' AND time < '%s'", first.UTC().Format(time.RFC3339), last.UTC().Format(time.RFC3339)))
	}
	times := strings.Join(ranges, " OR ")
	if d.Count != nil {
		if count, err := d.Count(ctx, fmt.Sprintf("(%s\n) AND (%s)", d.Where, times), meaning); err != nil || count == 0 {
			return err
		}
	}
	return apierr.New(apierr.Conflict, "senders have repeated so many events since the rollback that the cluster can't tell which of those that match it must spare. "+
		"Nothing was deleted. Send the positions with AND NOT (%s), and make a new delete for what must go at those times", times)
}

// findLost returns the BeforeHistory for each shard of the read set that has lost its position.
// It also reports whether the home, which fixed the delete's dialect, knows that cluster version 4 was active by then.
func (c *Client) findLost(ctx context.Context, id shard.DatasetID, span uint32, positions writer.Positions) (writer.Bounds, bool, error) {
	shards := c.Layout.ReadSet(id, span)
	answers := make([]shard.AskStanding, len(shards))
	err := writer.ForEach(shards, func(i int, at logtypes.Shard) error {
		if positions[at] == 0 {
			return nil
		}
		answers[i] = shard.AskStanding{Dataset: id, Position: positions[at]}
		if _, err := shard.Ask(ctx, c.Log, at, &answers[i]); err != nil || answers[i].Standing != shard.Unplaced {
			return err
		}
		return apierr.New(apierr.Conflict, "shard %d can't tell which of its events came before position %d. The position is another cluster's, "+
			"or is from before a rollback that came before 'shardlog upgrade finalize', or from a history that several rollbacks have passed over. %s", at, positions[at], newDeleteAdvice)
	})
	lost := writer.Bounds{}
	for i, q := range answers {
		if q.Standing == shard.Lost {
			lost[shards[i]] = q.BeforeHistory
		}
	}
	return lost, answers[0].Finalized, err
}
