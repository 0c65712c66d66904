package dataset

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func saveOne(ctx context.Context, c *Client, to logtypes.Shard) error {
	_, err := c.Save(ctx, id, to, writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: make([]shard.Batch, 1)})
	return err
}

// The writer hears of the removal, but its put was aimed before that.
func TestABlockThatWasPutDuringAForcedRemovalIsPutAgain(t *testing.T) {
	for _, hearsAfter := range []time.Duration{0, time.Second} {
		simtime.Test(t, func(t *testing.T) {
			c, _ := newClient(4)
			store := c.Blobs.(*blobtest.Store)
			var first string
			store.SetHook(func(ctx context.Context, op blobtest.Op, name string) error {
				if op != blobtest.Put || first != "" {
					return nil
				}
				first = name
				if hearsAfter == 0 {
					store.SetListVersion(7)
				}
				time.AfterFunc(hearsAfter, func() { store.SetListVersion(7) })
				return c.RequireList(ctx, 7)
			})
			err := saveOne(t.Context(), c, c.Layout.Home(id))
			if names := store.Names(); err != nil || len(names) != 1 || names[0] == first {
				t.Errorf("the first put was of %s, and the store has %v: %v", first, names, err)
			}
		})
	}
}

func TestAShardThatHasLostARequireListGetsItAgain(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		stale, logs := newClient(1)
		store := blobtest.NewStore()
		store.SetListVersion(7)
		current := New(writer.New(writer.Config{Log: logs, Blobs: store, Layout: stale.Layout}))
		err := errors.Join(saveOne(t.Context(), stale, 0), current.RequireList(t.Context(), 7), logs.Lose(0, 1), current.cluster().Reconcile(t.Context()))
		if err != nil {
			t.Fatal(err)
		}
		if err := saveOne(t.Context(), stale, 0); !errors.Is(err, writer.ErrOldList) {
			t.Errorf("got %v", err)
		}
	})
}
