package dataset

import (
	"cmp"
	"context"
	"slices"
	"sync"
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
func (c *Client) checkBacklog(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, adding *shard.Predicate, limits quota.Limits) (_ []shard.AskDeleteLoad, silent int, err error) {
	maxCount, maxBytes := uint64(limits.Get(quota.PendingDeletes)), uint64(limits.Get(quota.PendingDeleteBytes))
	// Every shard of the dataset keeps the text, and writes it out with each checkpoint.
	const mostSharing = 32
	maxBytes /= uint64(min(len(shards), mostSharing))
	blobNodeIsAway := sync.OnceValue(func() bool { return c.isABlobNodeAway(ctx) })
	loads, bytes := make([]shard.AskDeleteLoad, len(shards)), adding.Bytes()
	var hastenings []hastening
	for i, found := range c.backlogCanvass(ctx, id, adding.Covers, maxCount, blobNodeIsAway).Run(ctx, c.Client, shards) {
		if found.Err != nil {
			silent++
			continue
		}
		q := &loads[i]
		*q = found.Answer.load
		tooMany := q.Unerased.Count >= maxCount
		// One delete is always let in, or a long one could never be.
		tooLong := q.Unerased.Bytes > 0 && q.Unerased.Bytes+bytes > maxBytes
		switch {
		case q.Waiting.Bytes > 0 && (tooLong || q.Waiting.Bytes >= maxBytes/2):
			hastenings = append(hastenings, hastening{shards[i], shard.Hasten{Dataset: id, WholeTenant: true}})
		case q.Waiting.Count > 0 && (tooMany || q.Waiting.Count >= maxCount/2):
			hastenings = append(hastenings, hastening{shards[i], shard.Hasten{Dataset: id}})
		}
		switch {
		case (tooMany || tooLong) && err != nil:
		case tooMany:
			err = backlogged(quota.PendingDeletes, limits)
		case tooLong && blobNodeIsAway():
			err = backloggedByABlobNode(limits)
		case tooLong:
			err = backlogged(quota.PendingDeleteBytes, limits)
		case found.Answer.capacity != nil:
			fullest, refusal := c.admitDeleteBesideOthers(found.Answer.capacity, int64(bytes))
			err = cmp.Or(err, refusal)
			if fullest != 0 {
				hastenings = append(hastenings, hastening{shards[i], shard.Hasten{Dataset: shard.DatasetID{Tenant: fullest}, WholeTenant: true}})
			}
		}
	}
	c.hasten(ctx, hastenings)
	// A block that can't be read keeps all later deletes pending, and the way out is a delete of its
	// time. That one must get in, so it may pass the limits, though by no more than as much again.
	unblocks := slices.ContainsFunc(loads, func(q shard.AskDeleteLoad) bool { return q.Unblocks })
	farPast := slices.ContainsFunc(loads, func(q shard.AskDeleteLoad) bool {
		return q.Unerased.Count >= 2*maxCount || q.Unerased.Bytes+bytes > 2*maxBytes
	})
	if unblocks && !farPast {
		err = nil
	}
	return loads, silent, err
}

// backlog is what a shard holds of deletes. Its capacity is nil unless that may matter.
type backlog struct {
	load     shard.AskDeleteLoad
	capacity *shard.AskCapacity
}

func (c *Client) backlogCanvass(ctx context.Context, id shard.DatasetID, covers shard.Interval, maxCount uint64, blobNodeIsAway func() bool) writer.Canvass[backlog] {
	type topic struct {
		covers   shard.Interval
		maxCount uint64
	}
	// While a blob node is away, or given-up blocks are kept, no delete can leave the list.
	erasureWaits := sync.OnceValue(func() bool { return blobNodeIsAway() || c.hasHadLoss(ctx, id) })
	ask := func(ctx context.Context, at logtypes.Shard) (b backlog, err error) {
		b.load = shard.AskDeleteLoad{Dataset: id, Covers: covers}
		if _, err := shard.Ask(ctx, c.Log, at, &b.load); err != nil {
			return b, err
		}
		if b.load.Unerased.Count >= maxCount && erasureWaits() {
			// Those that wait for nothing else cost only their bytes.
			again := shard.AskDeleteLoad{Dataset: id, Covers: covers, WithoutCollected: true}
			if _, err := shard.Ask(ctx, c.Log, at, &again); err == nil {
				b.load = again
			}
		}
		if c.ShardDeleteBytes != 0 && (c.Layout.Offset(id, at) < writer.WideShards || b.load.Unerased.Bytes > fewDeleteBytes) {
			b.capacity = shard.Capacity(ctx, c.Log, at, id.Tenant, shard.StockDeletes)
		}
		return b, nil
	}
	return writer.Canvass[backlog]{Dataset: id, Topic: topic{covers, maxCount}, Patience: backlogTimeout, Ask: ask}
}

type hastening struct {
	at     logtypes.Shard
	record shard.Hasten
}

// hasten leaves what fails to the next delete.
func (c *Client) hasten(ctx context.Context, all []hastening) {
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	_ = writer.ForEach(all, func(_ int, h hastening) error {
		_, err := c.Append(ctx, h.at, &h.record)
		return err
	})
}

func (c *Client) hasHadLoss(ctx context.Context, id shard.DatasetID) bool {
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	guard, _ := c.GuardOf(ctx, id) // without an answer, all of the deletes count
	return guard.Round != 0
}

func (c *Client) isABlobNodeAway(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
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
// From half of the shard's bound on, it names the tenant that has the most waiting there, whose erasure
// must be brought forward. That one may have gone quiet, and would keep the room from the others for a week.
func (c *Client) admitDeleteBesideOthers(capacity *shard.AskCapacity, bytes int64) (fullest shard.TenantID, err error) {
	err = capacity.CheckDeletes(bytes, c.ShardDeleteBytes)
	if err == nil {
		err = capacity.CheckNode(bytes)
	}
	filling := capacity.Deletes.All > c.ShardDeleteBytes/2 && capacity.Deletes.Others > c.ShardDeleteBytes/8
	if err != nil || filling {
		fullest = capacity.Fullest
	}
	return fullest, err
}
