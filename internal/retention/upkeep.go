package retention

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/beat"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/crew"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	deleteBatch = 4096
	collectPart = 16 * deleteBatch
	listPage    = 2000
	// listRest bounds the load that the search for orphans puts on the blob service.
	listRest = 20 * time.Millisecond
)

// round takes a shard one step: checkpoint, evict, release, trim.
func (n *Node) round(ctx context.Context, v crew.View) error {
	// With the blob store full no checkpoint can be written, and collecting what
	// the earlier ones cover is the way out. So carry on after a failure.
	var failure error
	if needsCheckpoint(&v.Upkeep) {
		limited, cancel := context.WithTimeout(ctx, choreLimit/3)
		failure = n.checkpoint(limited, v.Shard)
		cancel()
	}
	// v is from before that checkpoint, so readers have had a round to move.
	for _, pin := range v.Pins {
		if pin.Position < v.Covered() && n.client.LogTime() > pin.Time.Add(n.timing.evict) {
			evicted, err := n.append(ctx, v.Shard, &shard.Evict{Reader: pin.Reader, Renewed: pin.Renewed})
			if err != nil {
				return err
			}
			if evicted {
				n.evictions.Inc()
			}
		}
	}
	_, err := n.append(ctx, v.Shard, &shard.Release{Grace: n.timing.grace})
	if now, ok := n.crew.View(v.Shard); ok && now.Floor > 0 && err == nil {
		err = n.cfg.Log.Trim(ctx, v.Shard, now.Floor)
	}
	return errors.Join(failure, err)
}

func (n *Node) checkpoint(ctx context.Context, s order.Shard) error {
	n.mu.Lock()
	image, kept := n.unstored[s]
	delete(n.unstored, s)
	n.mu.Unlock()
	var err error
	if !kept {
		if image, err = n.crew.Reader.Mark(ctx, s); err != nil {
			return err
		}
	}
	record := shard.Checkpoint{At: image.At, Digest: image.Digest, Records: image.Records}
	if record.Blob, err = n.client.NewBlob(ctx, s, 0); err != nil {
		return err
	}
	name := record.Blob.Name(s)
	if err := n.cfg.Blobs.Put(ctx, name, image.Bytes); err != nil {
		n.mu.Lock()
		n.unstored[s] = image
		n.mu.Unlock()
		return fmt.Errorf("storing a checkpoint: %w", err)
	}
	stored, err := n.cfg.Blobs.Get(ctx, name, 0, blob.ToEnd)
	if err != nil {
		return fmt.Errorf("reading a checkpoint back: %w", err)
	}
	if !bytes.Equal(stored, image.Bytes) {
		return fmt.Errorf("checkpoint %s reads back as other bytes", name)
	}
	applied, err := n.append(ctx, s, &record)
	if applied {
		n.checkpoints.Inc()
	}
	return err
}

// collect trims the log and deletes garbage, up to the floor. That only rises, so
// an old reading of it is safe. A backlog is taken a part at a time, so that the
// work is kept if the rest fails.
func (n *Node) collect(ctx context.Context, v crew.View) error {
	// The round that raised the floor may have died before it trimmed.
	if err := n.cfg.Log.Trim(ctx, v.Shard, v.Floor); err != nil {
		return err
	}
	through := v.Floor
	if len(v.Garbage) > collectPart {
		through = min(through, v.Garbage[collectPart].Removed)
	}
	var blobs []shard.BlobID
	for _, g := range v.Garbage {
		if g.Removed <= through {
			blobs = append(blobs, g.Blob)
		}
	}
	if err := n.delete(ctx, v.Shard, blobs); err != nil {
		return err
	}
	_, err := n.append(ctx, v.Shard, &shard.Collected{Through: through})
	return err
}

func (n *Node) delete(ctx context.Context, s order.Shard, blobs []shard.BlobID) error {
	for batch := range slices.Chunk(blobs, deleteBatch) {
		names := make([]string, len(batch))
		for i, b := range batch {
			names[i] = b.Name(s)
		}
		if err := n.cfg.Blobs.Delete(ctx, names); err != nil {
			return fmt.Errorf("deleting blobs: %w", err)
		}
		n.collected.Add(float64(len(names)))
	}
	return nil
}

// searchForOrphans finds uploads that never committed, and copies that an old
// disk brought back. It falls to the workers of shard 0.
func (n *Node) searchForOrphans(ctx context.Context) {
	for round := 1; beat.Sleep(ctx, n.timing.orphans); round++ {
		if place, mine := n.crew.Place(0); !mine || round%(1+2*place) != 0 {
			continue
		}
		for after, more := "", true; more && beat.Sleep(ctx, listRest); {
			var err error
			if after, more, err = n.searchPage(ctx, after); err != nil && ctx.Err() == nil {
				n.logger.Warn("the search for orphans missed some blobs", "error", err)
			}
		}
	}
}

// An incomplete listing does no harm here: it can only leave an orphan for later.
func (n *Node) searchPage(ctx context.Context, after string) (last string, more bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, choreLimit)
	defer cancel()
	page, err := n.cfg.Blobs.List(ctx, shard.BlobPrefix, after, listPage)
	if err != nil || len(page.Names) == 0 {
		return "", false, err
	}
	old := shard.EraOf(n.client.LogTime().Add(-n.timing.grace - n.timing.round))
	suspects := map[order.Shard][]shard.BlobID{}
	for _, name := range page.Names {
		if s, b, ok := shard.ParseBlobName(name); ok && b.Era < old && uint32(s) < n.cfg.Layout.Shards {
			suspects[s] = append(suspects[s], b)
		}
	}
	var g errgroup.Group
	g.SetLimit(maxChores)
	for s, blobs := range suspects {
		g.Go(func() error { return n.collectOrphans(ctx, s, blobs) })
	}
	return page.Names[len(page.Names)-1], page.More, g.Wait()
}

func (n *Node) collectOrphans(ctx context.Context, s order.Shard, blobs []shard.BlobID) error {
	q := shard.AskOrphans{Blobs: blobs}
	if _, err := shard.Ask(ctx, n.cfg.Log, s, &q); err != nil {
		return err
	}
	if err := n.delete(ctx, s, q.Orphans); err != nil {
		return err
	}
	n.orphans.Add(float64(len(q.Orphans)))
	if slices.ContainsFunc(blobs, func(b shard.BlobID) bool { return b.Era >= q.OpenEra }) {
		// The shard is idle. Close the era, and the next search can tell.
		_, err := n.client.Append(ctx, s, &shard.Release{Grace: n.timing.grace})
		return err
	}
	return nil
}
