package dataset

import (
	"context"
	"crypto/rand"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const newDeleteAdvice = "Nothing was deleted. Make a new delete, with a condition that spares later events, such as AND time < '…'"

var errPositionsNeedV4 = apierr.New(apierr.Conflict, `"positions" needs 'shardlog upgrade finalize' to have been run before the rollback. %s`, newDeleteAdvice)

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
	if c.ClusterVersion() < version.V4 {
		return nil, errPositionsNeedV4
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
	d.mayPredateDialect = !finalized
	if _, err := c.delete(writer.WithEpoch(ctx, guard.Epoch), id, d, lost); err != nil {
		return nil, err
	}
	return d.Positions, nil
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
