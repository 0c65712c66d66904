package rollback

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// This file finds out what the blob store still has of a shard that has gone back.

const listPage = 2000

func (c *Cluster) catalog(ctx context.Context, s logtypes.Shard) (*shard.Catalog, error) {
	var q shard.AskSurvivor
	if _, err := shard.Ask(ctx, c.Log, s, &q); err != nil {
		return nil, err
	}
	return shard.LoadCatalog(c.Layout, s, q.Encoded, q.Digest)
}

// liveBlobs returns those of the catalogs' blocks. It passes over a nil catalog.
func liveBlobs(catalogs ...*shard.Catalog) map[shard.BlobID]bool {
	blobs := map[shard.BlobID]bool{}
	for _, catalog := range catalogs {
		if catalog == nil {
			continue
		}
		for _, id := range catalog.Datasets() {
			for _, b := range catalog.Dataset(id).Blocks {
				blobs[b.Blob] = true
			}
		}
	}
	return blobs
}

// unreadable returns those of a shard's blobs that can't be read now, or are about to go.
func (c *Cluster) unreadable(ctx context.Context, s logtypes.Shard, among map[shard.BlobID]bool) (map[shard.BlobID]bool, error) {
	blobs, names := slices.Collect(maps.Keys(among)), make([]string, len(among))
	for i, b := range blobs {
		names[i] = b.Name(s)
	}
	conditions, err := blob.Survey(ctx, c.Blobs, shard.BlobPrefixOf(s), names)
	if err != nil {
		return nil, fmt.Errorf("looking for the blocks of shard %d: %w", s, err)
	}
	unreadable := map[shard.BlobID]bool{}
	for i, condition := range conditions {
		if condition != blob.Readable {
			unreadable[blobs[i]] = true
		}
	}
	return unreadable, nil
}

// read returns the start of a blob. Unlike Get, it also calls one not found that is gone from nodes which are not in sync.
// Nodes that have all started empty never are.
func (c *Cluster) read(ctx context.Context, s logtypes.Shard, b shard.BlobID, length int64) ([]byte, error) {
	data, err := c.Blobs.Get(ctx, b.Name(s), 0, length)
	if errors.Is(err, blob.ErrUnavailable) {
		conditions, err := blob.Survey(ctx, c.Blobs, shard.BlobPrefixOf(s), []string{b.Name(s)})
		if err == nil && (conditions[0] == blob.Lost || conditions[0] == blob.Deleted) {
			return nil, blob.ErrNotFound
		}
	}
	return data, err
}

// LacksBlocks reports whether some block that a shard needs can't be read.
// It may also say so of a block that is collected during the call.
func (c *Cluster) LacksBlocks(ctx context.Context, s logtypes.Shard) (bool, error) {
	catalog, err := c.catalog(ctx, s)
	if err != nil {
		return false, err
	}
	unreadable, err := c.unreadable(ctx, s, liveBlobs(catalog))
	return len(unreadable) > 0, err
}

// UnreadableBlocks counts the live blocks of all shards that can't be read now.
func (c *Cluster) UnreadableBlocks(ctx context.Context) (int64, error) {
	var count atomic.Int64
	err := each(c.allShards(), salvagesAtOnce, func(_ int, s logtypes.Shard) error {
		catalog, err := c.catalog(ctx, s)
		if err != nil {
			return err
		}
		live := liveBlobs(catalog)
		if len(live) == 0 {
			return nil
		}
		unreadable, err := c.unreadable(ctx, s, live)
		if err != nil || len(unreadable) == 0 {
			return err
		}
		catalog, err = c.catalog(ctx, s) // they may have been collected meanwhile
		for b := range liveBlobs(catalog) {
			if unreadable[b] {
				count.Add(1)
			}
		}
		return err
	})
	return count.Load(), err
}

// lostCheckpoint is the latest that a shard's lost records wrote. Its Catalog is nil if none was found.
type lostCheckpoint struct {
	*shard.Catalog
	blob shard.BlobID
	// uncertain is set if a later one may be on blob nodes that are silent.
	uncertain bool
}

// lastCheckpoint reads the newest blobs that the survivor does not name, since a name does not tell a checkpoint from a block.
func (c *Cluster) lastCheckpoint(ctx context.Context, loss shard.Loss, survivor *shard.Catalog) (last lostCheckpoint, _ error) {
	named := liveBlobs(survivor)
	for _, g := range survivor.Garbage {
		named[g.Blob] = true
	}
	var candidates []shard.BlobID
	partial := false
	for after, more := "", true; more; {
		page, err := c.Blobs.List(ctx, shard.BlobPrefixOf(loss.Shard), after, listPage)
		if err != nil {
			return last, fmt.Errorf("listing the blobs of shard %d: %w", loss.Shard, err)
		}
		for _, name := range page.Names {
			if _, b, ok := shard.ParseBlobName(name); ok && b.Era >= survivor.OpenEra && !named[b] {
				candidates = append(candidates, b)
			}
			after = name
		}
		partial, last.uncertain = partial || page.Partial, last.uncertain || page.Partial && page.Incomplete
		more = page.More && len(page.Names) > 0
	}
	for _, b := range slices.Backward(candidates) {
		if b.Era < last.blob.Era {
			break
		}
		switch found, _, err := c.readCheckpoint(ctx, loss, b); {
		case partial && errors.Is(err, blob.ErrUnavailable):
			last.uncertain = true
		case err != nil:
			return last, fmt.Errorf("looking for a checkpoint of shard %d: %w", loss.Shard, err)
		case found != nil && (last.Catalog == nil || found.Position > last.Position):
			last.Catalog, last.blob = found, b
		}
	}
	return last, nil
}

// readCheckpoint returns nil if the blob is gone, or is no checkpoint of the lost records.
func (c *Cluster) readCheckpoint(ctx context.Context, loss shard.Loss, b shard.BlobID) (found *shard.Catalog, data []byte, err error) {
	data, err = c.read(ctx, loss.Shard, b, 1)
	if err == nil && shard.MayBeCheckpoint(data[0]) {
		data, err = c.read(ctx, loss.Shard, b, blob.ToEnd)
	}
	if isLost(err) {
		return nil, nil, nil
	}
	if err != nil {
		return nil, nil, err
	}
	found = loss.LostCheckpoint(c.Layout, data)
	if found != nil {
		// Its stamp may have trailed the agreed time, which its name and its batches' keys went by.
		found.Time = max(found.Time, logtypes.Time(b.Era)*logtypes.Time(time.Second))
	}
	return found, data, nil
}

func isLost(err error) bool {
	return errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrDamaged) || errors.Is(err, blob.ErrInvalid)
}

// readReceiptFile returns nil if the blob is gone.
func (c *Cluster) readReceiptFile(ctx context.Context, s logtypes.Shard, b shard.BlobID) ([]byte, error) {
	switch data, err := c.read(ctx, s, b, blob.ToEnd); {
	case isLost(err):
		return nil, nil
	case errors.Is(err, blob.ErrUnavailable):
		return nil, fmt.Errorf("the keys of shard %d: %w", s, ErrBlobNodesSilent)
	default:
		return data, err
	}
}
