package dataset

import (
	"cmp"
	"context"
	"errors"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// checkpointWithAFile does as a retention worker, and returns the name of the new receipt file.
func checkpointWithAFile(ctx context.Context, c *Client) string {
	at := must(c.Append(ctx, 0, &shard.Mark{})).Position
	image, digest := c.catalog(ctx, 0).Encode()
	keys, name := shard.AskFiledKeys{Through: at}, must(c.NewBlob(ctx, 0, 0))
	must(shard.Ask(ctx, c.Log, 0, &keys))
	file := &keys.New[0]
	file.Blob = must(c.NewBlob(ctx, 0, 0))
	must(0, cmp.Or(c.Blobs.Put(ctx, file.Blob.Name(0), file.Bytes), c.Blobs.Put(ctx, name.Name(0), append(image, keys.Trailer()...))))
	must(c.Append(ctx, 0, &shard.Checkpoint{At: at, Digest: digest, Blob: name, Files: keys.Files()}))
	return file.Blob.Name(0)
}

// outOfReach is a store in which one blob is only on silent nodes.
type outOfReach struct {
	blob.Store
	name string
}

func (s outOfReach) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if name == s.name && length == blob.ToEnd {
		return nil, blob.ErrUnavailable
	}
	return s.Store.Get(ctx, name, offset, length)
}

func TestASalvageFindsTheKeysInReceiptFiles(t *testing.T) {
	for _, fileIsLost := range []bool{false, true} {
		ctx, first := t.Context(), map[int]receipt{}
		c, logs := newClient(1)
		sendAll(t, c, 10, first)
		kept := must(logs.Committed(ctx, 0))
		sendAll(t, c, 15, first)
		file := checkpointWithAFile(ctx, c)
		sendAll(t, c, 20, first)
		before, merged := c.catalog(ctx, 0), shard.Upload{Blob: must(c.NewBlob(ctx, 0, 0)), Rows: 20, Level: 1}
		merge := shard.Compaction{Dataset: id, Stamp: before.Position, Outputs: []shard.Upload{merged}}
		for _, b := range before.Dataset(id).Blocks {
			merge.Inputs = append(merge.Inputs, b.ID)
		}
		must(0, c.Blobs.Put(ctx, merged.Blob.Name(0), []byte("SLB")))
		must(c.Append(ctx, 0, &merge))
		checkpointWithAFile(ctx, c)
		must(0, cmp.Or(c.Blobs.Delete(ctx, []string{before.Dataset(id).Blocks[0].Blob.Name(0)}), logs.Lose(0, kept)))

		early := c.cluster()
		early.Blobs = outOfReach{c.Blobs, file}
		if err := early.Reconcile(ctx); !errors.Is(err, rollback.ErrBlobNodesSilent) {
			t.Errorf("without the file's nodes, got %v", err)
		}
		if fileIsLost {
			must(0, c.Blobs.Delete(ctx, []string{file}))
		}
		must(0, c.cluster().Reconcile(ctx))
		if _, keyless := must(c.cluster().Aftermath(ctx)).Keyless[id]; keyless != fileIsLost {
			t.Errorf("keyless is %v", keyless)
		}
		if !fileIsLost {
			sendAll(t, New(writer.New(c.Config)), 20, first)
		} else if _, refused := send(ctx, c, "12"); !refused {
			t.Error("a batch whose receipt is lost was saved again")
		}
		if got := visibleBatches(ctx, c); got != 1 {
			t.Errorf("there are %d blocks after the batches were sent again", got)
		}
	}
}
