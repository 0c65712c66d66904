package dataset

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Deletion is a delete whose condition has been checked.
type Deletion struct {
	Where string
	// Covers is a range in which every event matches Where. It may be empty.
	Covers shard.Interval
	// Key is the idempotency key, or empty. KeyTime is as in shard.Batch.
	Key     string
	KeyTime order.Time
}

// Delete returns the delete's position in each shard, once all of them have it.
func (c *Client) Delete(ctx context.Context, id shard.DatasetID, d Deletion) (map[order.Shard]order.Position, error) {
	record := shard.Delete{Dataset: id, Where: d.Where, Covers: d.Covers, Key: shard.KeyOf(d.Key), KeyTime: d.KeyTime, KeyWindow: c.KeyWindow}
	if d.Key == "" {
		rand.Read(record.Key[:]) // the log may order this one call twice
	}
	home, err := c.Append(ctx, c.Layout.Home(id), &record)
	if err != nil {
		return nil, err
	}
	if home.Outcome != shard.Applied {
		return nil, refusal(id, home)
	}

	record.Origin = home.Position
	shards := c.Layout.ReadSet(id, home.Span)
	positions := make([]order.Position, len(shards))
	err = forEach(shards[1:], func(i int, to order.Shard) error {
		result, err := c.Append(ctx, to, &record)
		if err == nil && result.Outcome != shard.Applied {
			return fmt.Errorf("shard %d no longer knows whether it has this delete: send it under a new key", to)
		}
		positions[i+1] = result.Position
		return err
	})
	if err != nil {
		return nil, err
	}
	positions[0] = home.Position
	byShard := make(map[order.Shard]order.Position, len(shards))
	for i, s := range shards {
		byShard[s] = positions[i]
	}
	return byShard, nil
}

func refusal(id shard.DatasetID, r Result) error {
	switch {
	case r.Outcome == shard.KeyConflict && r.Conflicts[0].Clash == shard.Reused:
		return fault.New(fault.KeyReused, "this key was used for a delete with another condition")
	case r.Resent:
		// A copy that is still on its way may meet another state, and count.
		return fault.New(fault.Unavailable, "the delete's outcome is unknown: send it again")
	case r.Outcome == shard.KeyConflict:
		return fault.New(fault.KeyExpired, "this key's time is outside the key window")
	case r.Outcome == shard.NoDataset:
		return notFound(id)
	default:
		return fault.New(fault.OverLimit, "too many deletes are waiting to be compacted away").After(10 * time.Second)
	}
}

func notFound(id shard.DatasetID) error { return fault.New(fault.NotFound, "no dataset %q", id.Name) }

// Drop deletes a dataset's events and settings. A batch that arrives meanwhile
// is either deleted with the rest, or creates the dataset anew.
func (c *Client) Drop(ctx context.Context, id shard.DatasetID) error {
	s, err := c.Standing(ctx, id)
	if err != nil {
		return err
	}
	if !s.Exists {
		return notFound(id)
	}
	// With one partition the home shard alone can tell whether anything is left.
	d := shard.DefaultSettings
	if s, err = c.Configure(ctx, id, Change{&d.Requested, &d.Retention, &d.Autoscale}); err != nil {
		return err
	}
	if _, err := c.Delete(ctx, id, Deletion{Where: "true", Covers: shard.Always}); err != nil {
		return fault.New(fault.Unavailable, "the drop is unfinished: %v", err)
	}
	_, err = c.Append(ctx, c.Layout.Home(id), &shard.Drop{Dataset: id, Version: s.Settings.Version})
	return err
}
