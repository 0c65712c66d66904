package dataset

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	// backlogTimeout is how long a shard has to say what deletes it holds. One that
	// can't is passed over, so that a delete still reaches the shards that are up.
	backlogTimeout = time.Second
	// backlogRetry is about how long a small dataset's erasure takes to finish.
	backlogRetry = 10 * time.Second

	// fewDeleteBytes is what a tenant may have in a shard beyond the first writer.WideShards before that is
	// asked for room too. The first ones speak for the log nodes, and asking all would double the load.
	fewDeleteBytes = 32 << 10
	// crowdedRetry is when a delete that gave way to another should come back.
	crowdedRetry = 2 * time.Second
)

// checkBacklog refuses a delete while too many await erasure in any of its shards. From
// half of a limit on it brings erasure forward, so that a steady stream is never refused.
// It returns what each shard said, and how many said nothing.
//
// Every shard is asked, since one may hold the deletes of datasets with many homes.
func (c *Client) checkBacklog(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, adding *shard.Predicate, limits quota.Limits) (_ []shard.AskDeleteLoad, silent int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	maxCount, maxBytes := uint64(limits.Get(quota.PendingDeletes)), uint64(limits.Get(quota.PendingDeleteBytes))
	// Every shard of the dataset keeps the text, and writes it out with each checkpoint.
	const mostSharing = 32
	maxBytes /= uint64(min(len(shards), mostSharing))
	loads := make([]shard.AskDeleteLoad, len(shards))
	var unanswered atomic.Int64
	// While a blob node is away, or given-up blocks are kept, no delete can leave the list.
	blobNodeIsAway := sync.OnceValue(func() bool { return c.isABlobNodeAway(ctx) })
	erasureWaits := sync.OnceValue(func() bool { return blobNodeIsAway() || c.hasHadLoss(ctx, id) })
	err := writer.ForEach(shards, func(i int, at logtypes.Shard) error {
		q := &loads[i]
		q.Dataset, q.Covers = id, adding.Covers
		if _, err := shard.Ask(ctx, c.Log, at, q); err != nil {
			unanswered.Add(1)
			return nil
		}
		if q.Unerased.Count >= maxCount && erasureWaits() {
			// Those that wait for nothing else cost only their bytes.
			again := shard.AskDeleteLoad{Dataset: id, Covers: adding.Covers, WithoutCollected: true}
			if _, err := shard.Ask(ctx, c.Log, at, &again); err == nil {
				*q = again
			}
		}
		tooMany := q.Unerased.Count >= maxCount
		// One delete is always let in, or a long one could never be.
		tooLong := q.Unerased.Bytes > 0 && q.Unerased.Bytes+adding.Bytes() > maxBytes
		// If this fails, the next delete tries again.
		switch {
		case q.Waiting.Bytes > 0 && (tooLong || q.Waiting.Bytes >= maxBytes/2):
			_, _ = c.Append(ctx, at, &shard.Hasten{Dataset: id, WholeTenant: true})
		case q.Waiting.Count > 0 && (tooMany || q.Waiting.Count >= maxCount/2):
			_, _ = c.Append(ctx, at, &shard.Hasten{Dataset: id})
		}
		switch {
		case tooMany:
			return backlogged(quota.PendingDeletes, limits)
		case tooLong && blobNodeIsAway():
			return backloggedByABlobNode(limits)
		case tooLong:
			return backlogged(quota.PendingDeleteBytes, limits)
		case i < writer.WideShards || q.Unerased.Bytes > fewDeleteBytes:
			return c.admitDeleteBesideOthers(ctx, id.Tenant, at, int64(adding.Bytes()))
		}
		return nil
	})
	// A block that can't be read keeps all later deletes pending, and the way out is a delete of its
	// time. That one must get in, so it may pass the limits, though by no more than as much again.
	unblocks := slices.ContainsFunc(loads, func(q shard.AskDeleteLoad) bool { return q.Unblocks })
	farPast := slices.ContainsFunc(loads, func(q shard.AskDeleteLoad) bool {
		return q.Unerased.Count >= 2*maxCount || q.Unerased.Bytes+adding.Bytes() > 2*maxBytes
	})
	if unblocks && !farPast {
		err = nil
	}
	return loads, int(unanswered.Load()), err
}

func (c *Client) hasHadLoss(ctx context.Context, id shard.DatasetID) bool {
	guard, _ := c.GuardOf(ctx, id) // without an answer, all of the deletes count
	return guard.Round != 0
}

func (c *Client) isABlobNodeAway(ctx context.Context) bool {
	page, _ := c.Blobs.List(ctx, shard.BlobPrefix, "", 1)
	return page.Partial
}

// isCrowded reports whether a delete is wide, and most of its shards were too slow to say what they hold. Once in
// the home shard a delete must be copied to all the rest, and several at once on such logs would all run into
// their senders' timeouts. So this one gives way to any that has got in since it began, through whichever node.
// Each refusal is then for a delete that got in, and one that comes alone is never refused, however many shards are down.
func isCrowded(shards, silent int) bool { return shards >= writer.WideShards && 2*silent > shards }

func backlogged(limit quota.Limit, limits quota.Limits) error {
	return apierr.New(apierr.OverLimit, "too many deletes await erasure for the tenant's limit %s of %d. Their erasure has been brought forward: try again soon",
		limit, limits.Get(limit)).After(backlogRetry)
}

func backloggedByABlobNode(limits quota.Limits) error {
	return apierr.New(apierr.OverLimit, "too many deletes await erasure for the tenant's limit %s of %d, and none can finish while a blob node "+
		"is away: ask the admin to start or remove that node, or to raise the limit",
		quota.PendingDeleteBytes, limits.Get(quota.PendingDeleteBytes)).After(backlogRetry)
}

// admitDeleteBesideOthers returns a shard.ErrNoCapacity unless a shard and its log node have room for a delete.
//
// From half of the shard's bound on, it brings forward the erasure of whichever tenant has the most
// waiting there. That one may have gone quiet, and would keep the room from the others for a week.
func (c *Client) admitDeleteBesideOthers(ctx context.Context, tenant shard.TenantID, at logtypes.Shard, bytes int64) error {
	if c.ShardDeleteBytes == 0 {
		return nil
	}
	capacity := shard.Capacity(ctx, c.Log, at, tenant, shard.StockDeletes)
	err := capacity.CheckDeletes(bytes, c.ShardDeleteBytes)
	if err == nil {
		err = capacity.CheckNode(bytes)
	}
	filling := capacity.Deletes.All > c.ShardDeleteBytes/2 && capacity.Deletes.Others > c.ShardDeleteBytes/8
	if capacity.Fullest != 0 && (err != nil || filling) {
		// If this fails, the next delete tries again.
		_, _ = c.Append(ctx, at, &shard.Hasten{Dataset: shard.DatasetID{Tenant: capacity.Fullest}, WholeTenant: true})
	}
	return err
}
