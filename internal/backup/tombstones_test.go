package backup

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// RES9 and OPE7. The store has never had the blob.
func TestABackupRecordsALostTombstoneAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		logs, to, id := newLogs(), &Destination{folder(t.TempDir())}, shard.DatasetID{Tenant: 1, Name: "d"}
		upload := shard.Upload{Blob: shard.BlobID{Unique: [12]byte{1}}, Rows: 1, Bytes: 100}
		for _, r := range []shard.Record{
			&shard.Data{Dataset: id, Batches: []shard.Batch{{}}, Block: upload, KeyWindow: time.Hour, HasIDs: true},
			&shard.Delete{Dataset: id, Where: "true", Covers: shard.Always},
		} {
			if _, err := logs.Append(ctx, 0, shard.Encode(r)); err != nil {
				t.Fatal(err)
			}
		}
		view := control.NewView(logs, nil, slog.New(slog.DiscardHandler))
		go view.Run(ctx, control.Watchers{})
		from := Source{File: &cluster.File{ID: "id", Shards: 1}, Log: logs, Blobs: blobtest.NewStore(), View: view}
		result, err := Run(ctx, from, to, Options{Keep: 1, Progress: func(int64) func(int64) { return func(int64) {} }})
		if err != nil {
			t.Fatal(err)
		}
		m, err := to.Machine(ctx, result.Manifest, 0)
		if err != nil {
			t.Fatal(err)
		}
		if d := m.Catalog().Dataset(id); len(d.Tombstones()) != 1 || !d.Tombstones()[0].Blob.IsUnstored() {
			t.Errorf("the backup has the tombstones %+v", d.Tombstones())
		}
	})
}
