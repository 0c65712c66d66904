package rollback

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// salvagesAtOnce is low because each holds two catalogs in memory.
	salvagesAtOnce = 8
	listPage       = 2000
	// salvagePartBytes keeps a Salvage record well below the log's limit.
	salvagePartBytes = 1 << 20
)

// salvage brings forward the datasets whose blocks were collected by records that are lost: see shard/rollback_salvage.go.
func (r *round) salvage(ctx context.Context) error {
	return each(r.shards, salvagesAtOnce, func(_ int, q shard.AskRoutes) error {
		if !q.Unreconciled {
			return nil
		}
		return r.salvageShard(ctx, q.LastLoss())
	})
}

func (r *round) salvageShard(ctx context.Context, loss shard.Loss) error {
	survivor, err := r.takeStock(ctx, loss.Shard)
	if err != nil || len(survivor.gone) == 0 {
		return err
	}
	later, trailer, err := r.lastCheckpoint(ctx, loss, survivor)
	if err != nil || later == nil {
		return err
	}
	rest, digest := survivor.catalog.Salvage(later, survivor.gone)
	if len(rest) > 0 {
		rest = append(rest, trailer...)
	}
	for offset := 0; len(rest) > 0; {
		size := min(len(rest), salvagePartBytes)
		record := shard.Salvage{Round: r.number, Offset: uint64(offset), Part: rest[:size]}
		offset, rest = offset+size, rest[size:]
		if len(rest) == 0 {
			record.Digest = digest
		}
		if err := r.append(ctx, loss.Shard, &record); err != nil {
			return err
		}
	}
	return nil
}

// stock compares a shard's catalog with the blob store.
type stock struct {
	catalog *shard.Catalog
	// gone has the live blocks that the store does not list, and others the rest of what it does, oldest first.
	gone   map[shard.BlobID]bool
	others []shard.BlobID
}

func (c *Cluster) takeStock(ctx context.Context, s logtypes.Shard) (stock, error) {
	var q shard.AskSurvivor
	if _, err := shard.Ask(ctx, c.Log, s, &q); err != nil {
		return stock{}, err
	}
	catalog, err := shard.LoadCatalog(c.Layout, s, q.Encoded, q.Digest)
	if err != nil {
		return stock{}, err
	}
	st := stock{catalog: catalog, gone: map[shard.BlobID]bool{}}
	for _, id := range catalog.Datasets() {
		for _, b := range catalog.Dataset(id).Blocks {
			st.gone[b.Blob] = true
		}
	}
	for after, more := "", len(st.gone) > 0; more; {
		page, err := c.Blobs.List(ctx, shard.BlobPrefixOf(s), after, listPage)
		if err != nil {
			return stock{}, fmt.Errorf("listing the blobs of shard %d: %w", s, err)
		}
		for _, name := range page.Names {
			if _, b, ok := shard.ParseBlobName(name); ok && st.gone[b] {
				delete(st.gone, b)
			} else if ok {
				st.others = append(st.others, b)
			}
			after = name
		}
		more = page.More && len(page.Names) > 0
	}
	return st, nil
}

// LacksBlocks reports whether the blob store does not list some block that a shard needs.
// It may also say so of a block that is collected during the call.
func (c *Cluster) LacksBlocks(ctx context.Context, s logtypes.Shard) (bool, error) {
	st, err := c.takeStock(ctx, s)
	return len(st.gone) > 0, err
}

// lastCheckpoint returns the latest that the lost records wrote, or nil, and its trailer. Its name does not tell it from a block.
func (c *Cluster) lastCheckpoint(ctx context.Context, loss shard.Loss, st stock) (last *shard.Catalog, trailer []byte, err error) {
	oldest := st.catalog.OpenEra
	for _, b := range slices.Backward(st.others) {
		if b.Era < oldest {
			break
		}
		data, err := c.Blobs.Get(ctx, b.Name(loss.Shard), 0, 1)
		if err == nil && shard.MayBeCheckpoint(data[0]) {
			data, err = c.Blobs.Get(ctx, b.Name(loss.Shard), 0, blob.ToEnd)
		}
		if errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrDamaged) || errors.Is(err, blob.ErrInvalid) {
			continue
		}
		if err != nil {
			return nil, nil, fmt.Errorf("looking for a checkpoint of shard %d: %w", loss.Shard, err)
		}
		if found := loss.LostCheckpoint(c.Layout, data); found != nil && (last == nil || found.Position > last.Position) {
			last, oldest = found, b.Era
			_, trailer = shard.SplitCheckpoint(data)
			// Its stamp may have trailed the agreed time, which its name and its batches' keys went by.
			last.Time = max(last.Time, logtypes.Time(b.Era)*logtypes.Time(time.Second))
		}
	}
	return last, trailer, nil
}
