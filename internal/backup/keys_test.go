package backup

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// abridgingOnce leaves every key out of its first answer, and then calls meanwhile.
type abridgingOnce struct {
	*busyCluster
	meanwhile func()
}

func (a *abridgingOnce) Inspect(ctx context.Context, s logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	a.abridged = a.meanwhile != nil
	answer, position, err := a.busyCluster.Inspect(ctx, s, question)
	if meanwhile := a.meanwhile; meanwhile != nil {
		a.abridged, a.meanwhile = false, nil
		meanwhile()
	}
	return answer, position, err
}

// KN35.
func TestAStateThatIsTooLargeForOneBlobHasAllKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, layout := t.Context(), shard.Layout{Shards: busyShards}
		id := shard.DatasetID{Tenant: 1, Name: "d"}
		home := layout.Home(id)
		must := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		b := &busyCluster{Log: logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })}
		c := writer.New(writer.Config{Log: b, Blobs: blobtest.NewStore(), Layout: layout, KeyWindow: time.Hour})
		send := func() {
			for range 20 {
				b.send(ctx, c, id)
			}
		}
		send()
		var whole shard.AskSnapshot
		logs := &abridgingOnce{b, func() { must(shard.Ask(ctx, b, home, &whole)); send() }}
		r := &run{
			from: Source{File: &cluster.File{Shards: busyShards}, Log: logs}, to: &Destination{folder(t.TempDir())}, reader: "backup", partBytes: 500,
			manifest: &Manifest{Run: "ABCDEFGHIJKLMNOPQRSTUVWXYZ", Shards: busyShards, Positions: make([]logtypes.Position, busyShards), MoreParts: make([]int, busyShards)},
			blocks:   make([][]shard.Upload, busyShards), tails: make([]*tail, busyShards), pins: map[logtypes.Shard]logtypes.Position{},
		}
		must(0, r.takeSnapshot(ctx, home))
		kept, err := r.to.Machine(ctx, r.manifest, home)
		if err != nil || !bytes.Equal(kept.Snapshot(nil), whole.Snapshot) {
			t.Fatalf("the backup's state is not the log's: %v", err)
		}
		needed := map[string]bool{}
		markNeeded(needed, r.manifest, r.blocks)
		names, err := r.to.list(ctx, statePrefix)
		if len(names) < 3 {
			t.Errorf("its parts are %v: %v", names, err)
		}
		for _, name := range names {
			if !needed[name] || !ownName.MatchString(name) {
				t.Errorf("%s would be pruned at once, or never", name)
			}
		}
		must(0, kept.Restore(kept.Abridged(1500)))
		must(0, kept.Unabridge(ctx, b, 3))
		if !bytes.Equal(kept.Snapshot(nil), whole.Snapshot) {
			t.Error("small pages give another state")
		}
	})
}
