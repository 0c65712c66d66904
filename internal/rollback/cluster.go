// Package rollback makes a cluster's shards consistent after their logs have gone back: in a restore, or when an
// operator accepts a loss. Package plan decides how for both. A restore takes its steps on snapshots in memory, and
// a loss by a round of records in the running logs. Each then begins an epoch. The shards' side is in shard/rollback_*.go.
package rollback

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/rollback/plan"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// shardsAtOnce is high because the log batches calls.
const shardsAtOnce = 1024

// Cluster is a running one.
type Cluster struct {
	Log       log.Log
	Blobs     blob.Store
	Layout    shard.Layout
	KeyWindow time.Duration
	// Clock gives the agreed time, by which blobs are named. Without it stamps do.
	Clock *clock.Clock
}

var errOvertaken = errors.New("overtaken by another recovery")

// append is for a record that can fail only by being overtaken.
func (c *Cluster) append(ctx context.Context, to logtypes.Shard, r shard.Record) error {
	appended, err := c.Log.Append(ctx, to, shard.Encode(r))
	if err != nil {
		return fmt.Errorf("appending to shard %d: %w", to, err)
	}
	v, err := shard.DecodeVerdict(appended.Verdict)
	if err == nil && v.Outcome != shard.Applied {
		return errOvertaken
	}
	return err
}

func (c *Cluster) appendToAll(ctx context.Context, shards []logtypes.Shard, r shard.Record) error {
	return each(shards, shardsAtOnce, func(_ int, s logtypes.Shard) error { return c.append(ctx, s, r) })
}

// each tries every item, even if some fail.
func each[T any](items []T, atOnce int, do func(int, T) error) error {
	var g errgroup.Group
	g.SetLimit(atOnce)
	for i, item := range items {
		g.Go(func() error { return do(i, item) })
	}
	return g.Wait()
}

func (c *Cluster) allShards() []logtypes.Shard {
	return c.Layout.ReadSet(shard.DatasetID{}, c.Layout.Shards)
}

// survey returns every shard's answer, by shard, and the datasets in them.
func (c *Cluster) survey(ctx context.Context) ([]shard.AskRoutes, []*plan.Dataset, error) {
	answers, parts := make([]shard.AskRoutes, c.Layout.Shards), make([][]shard.Part, c.Layout.Shards)
	err := each(c.allShards(), shardsAtOnce, func(_ int, s logtypes.Shard) error {
		_, err := shard.Ask(ctx, c.Log, s, &answers[s])
		parts[s] = answers[s].Parts
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return answers, plan.Datasets(c.Layout, parts), nil
}

// readKeys gathers all pages of what some shards remember of a dataset that is to have a width.
// homeLosses are as in shard.AskStrayReceipts.
func readKeys(id shard.DatasetID, w shard.Width, homeLosses []shard.Loss, shards []logtypes.Shard, ask func(logtypes.Shard, shard.Question) error) ([]plan.Keys, error) {
	keys := make([]plan.Keys, len(shards))
	return keys, each(shards, shardsAtOnce, func(i int, s logtypes.Shard) error {
		k := &keys[i]
		k.Shard = s
		for cursor, more := uint64(0), true; more; more = cursor != 0 {
			q := shard.AskStrayReceipts{Dataset: id, Width: w, Cursor: cursor, HomeLosses: homeLosses}
			if err := ask(s, &q); err != nil {
				return err
			}
			k.Receipts, k.Horizon, k.Keyless, cursor = append(k.Receipts, q.Receipts...), q.Horizon, q.Keyless, q.Next
			k.Tables, k.LostDeletes = append(k.Tables, q.Tables...), append(k.LostDeletes, q.LostDeletes...)
		}
		for cursor, more := (shard.Key{}), true; more; more = cursor != (shard.Key{}) {
			q := shard.AskSources{Dataset: id, Cursor: cursor}
			if err := ask(s, &q); err != nil {
				return err
			}
			k.Sources, cursor = append(k.Sources, q.Sources...), q.Next
		}
		return nil
	})
}
