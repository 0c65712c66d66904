package retention

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
)

// keepImageFor is how long an image that could not be stored is tried again.
// Its size may be the reason, and the state may have shrunk since.
const keepImageFor = time.Minute

const bytesPerEntry = 64

// imageBytes estimates the size of a shard's checkpoint, without its keys.
func imageBytes(v worker.View) int64 {
	bytes := int64(len(v.Garbage)+len(v.ReceiptFiles)) * bytesPerEntry
	for _, d := range v.Datasets {
		bytes += int64(1+len(d.Blocks)+len(d.Tombstones())) * bytesPerEntry
		for _, f := range d.Fields {
			bytes += int64(len(f.Name))
		}
		for _, p := range d.Deletes {
			bytes += int64(p.Bytes())
		}
		for _, r := range d.Retired {
			bytes += int64(r.Bytes())
		}
	}
	return bytes
}

// withCapacityFor waits until there is memory for a shard's image. Hundreds of shards may be due at once.
func (n *Node) withCapacityFor(ctx context.Context, v worker.View, do func(context.Context, logtypes.Shard) error) error {
	const copies = 4 // it grows as it is encoded, and is sent and read back
	var batches uint64
	for _, d := range v.Datasets {
		batches += d.RowsIngested // at most
	}
	bytes := imageBytes(v) + int64(min(batches, shard.MaxCheckpointKeys))*bytesPerEntry
	weight := min(copies*bytes, n.imageBytes)
	err := n.images.Acquire(ctx, weight)
	if err != nil {
		return fmt.Errorf("waiting for memory for a checkpoint: %w", err)
	}
	defer n.images.Release(weight)
	return do(ctx, v.Shard)
}

// markedImage is a shard's state, and when it was taken.
type markedImage struct {
	replay.Image
	taken time.Time
	// keys is empty before cluster version 4. Bytes then end with the trailer.
	keys shard.AskFiledKeys
}

func (n *Node) takeImage(ctx context.Context, s logtypes.Shard) (image markedImage, err error) {
	image.taken = time.Now()
	image.Image, err = n.worker.Reader.Mark(ctx, s)
	if err != nil {
		return image, err
	}
	image.keys.Through, image.keys.Least = image.At, n.timing.filed
	_, err = shard.Ask(ctx, n.cfg.Log, s, &image.keys)
	return image, err
}

func (n *Node) checkpoint(ctx context.Context, s logtypes.Shard) error {
	n.mu.Lock()
	image, kept := n.unstored[s]
	delete(n.unstored, s)
	n.mu.Unlock()
	var err error
	if !kept || time.Since(image.taken) > keepImageFor {
		image, err = n.takeImage(ctx, s)
		if err != nil {
			return err
		}
	}
	record := shard.Checkpoint{At: image.At, Digest: image.Digest, Records: image.Records, ListVersion: n.client.ListVersion()}
	record.Blob, err = n.client.NewBlob(ctx, s, 0)
	if err != nil {
		return err
	}
	// A salvage takes the latest checkpoint that it finds, so its files come first.
	files, err := n.storeFiles(ctx, s, image.keys.New)
	if err == nil {
		err = n.store(ctx, record.Blob.Name(s), append(slices.Clip(image.Bytes), image.keys.Trailer()...))
	}
	if full := errors.Is(err, blob.ErrFull); full || errors.Is(err, blob.ErrInvalid) {
		// Nothing can be collected until checkpoints cover it, so waiting for room would be for ever.
		// So would waiting for an image that is too large for a blob.
		// A checkpoint only spares the log: a reader that finds none takes the state from there.
		if full {
			n.storeFull.Store(true)
			n.client.DiscardRefused(ctx, s, err, append(files, record.Blob)...)
		} else {
			n.logger.Warn("a shard's state cannot be stored, so readers that start will load it from the log", "shard", s, "error", err)
		}
		record.Blob = record.Blob.Unstored()
		_, err = n.append(ctx, s, &record)
		return err
	}
	if err != nil {
		n.mu.Lock()
		n.unstored[s] = image
		n.mu.Unlock()
		return err
	}
	n.storeFull.Store(false)
	record.Files = image.keys.Files()
	applied, err := n.append(ctx, s, &record)
	if applied {
		n.checkpoints.Inc()
		n.receiptFiles.Add(float64(len(files)))
	}
	return err
}

// storeFiles gives receipt files new names, and puts them.
func (n *Node) storeFiles(ctx context.Context, s logtypes.Shard, files []shard.NewReceiptFile) (names []shard.BlobID, err error) {
	var puts errgroup.Group
	for i := range files {
		f := &files[i]
		f.Blob, err = n.client.NewBlob(ctx, s, 0)
		if err != nil {
			break
		}
		names = append(names, f.Blob)
		puts.Go(func() error { return n.put(ctx, f.Blob.Name(s), f.Bytes) })
	}
	return names, errors.Join(err, puts.Wait())
}

func (n *Node) put(ctx context.Context, name string, data []byte) error {
	if err := n.cfg.Blobs.Put(ctx, name, data); err != nil {
		return fmt.Errorf("storing %s: %w", name, err)
	}
	n.checkpointBytes.Add(float64(len(data)))
	return nil
}

// store puts a blob, and reads it back.
func (n *Node) store(ctx context.Context, name string, image []byte) error {
	if err := n.put(ctx, name, image); err != nil {
		return err
	}
	stored, err := n.cfg.Blobs.Get(ctx, name, 0, blob.ToEnd)
	if err != nil {
		return fmt.Errorf("reading %s back: %w", name, err)
	}
	if !bytes.Equal(stored, image) {
		return fmt.Errorf("%s reads back as other bytes", name)
	}
	return nil
}
