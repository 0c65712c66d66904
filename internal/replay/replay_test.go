package replay_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

var (
	layout = shard.Layout{Shards: 1}
	id     = shard.DatasetID{Tenant: 1, Name: "d"}
)

type fixture struct {
	*testing.T
	*writer.Client
	blobs  *blobtest.Store
	writer *replay.Reader
	saved  int
}

func run(t *testing.T, test func(*fixture)) {
	runOn(t, func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }, test)
}

func runOn(t *testing.T, machine func(logtypes.Shard) log.Machine, test func(*fixture)) {
	simtime.Test(t, func(t *testing.T) {
		f := &fixture{T: t, blobs: blobtest.NewStore()}
		logs := logtest.New(machine)
		f.Client = writer.New(writer.Config{Log: logs, Blobs: f.blobs, Layout: layout, KeyWindow: time.Hour})
		f.writer = f.reader("writer", logs)
		test(f)
	})
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) reader(name string, l log.Log) *replay.Reader {
	r := replay.New(replay.Config{Log: l, Blobs: f.blobs, Layout: layout, Name: name})
	f.Cleanup(r.Close)
	return r
}

func (f *fixture) append(r shard.Record) {
	_, err := f.Append(f.Context(), 0, r)
	f.must(err)
}

// round adds a block and a checkpoint, lets pins move, trims, and returns the floor.
func (f *fixture) round() (floor logtypes.Position, checkpoint string) {
	ctx := f.Context()
	f.save()
	image, err := f.writer.Mark(ctx, 0)
	f.must(err)
	name, err := f.NewBlob(ctx, 0, 0)
	f.must(errors.Join(err, f.blobs.Put(ctx, name.Name(0), image.Bytes)))
	f.append(&shard.Checkpoint{At: image.At, Blob: name, Digest: image.Digest, Records: image.Records})
	time.Sleep(5 * time.Second)
	f.append(&shard.Release{Grace: time.Minute})
	var q shard.AskStart
	_, err = shard.Ask(ctx, f.Client.Log, 0, &q)
	f.must(errors.Join(err, f.Client.Log.Trim(ctx, 0, q.Floor)))
	return q.Floor, name.Name(0)
}

func (f *fixture) fresh(r *replay.Reader) *replay.Snapshot {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	defer cancel()
	snap, err := r.Fresh(ctx, 0, id)
	f.must(err)
	if len(snap.Blocks) != f.saved {
		f.Fatalf("%d blocks, want %d", len(snap.Blocks), f.saved)
	}
	return snap
}

func TestStartsDespiteDamagedCheckpoints(t *testing.T) {
	run(t, func(f *fixture) {
		f.round()
		_, older := f.round()
		_, newest := f.round()
		for _, lost := range []string{"", newest, older} {
			f.blobs.SetHook(func(_ context.Context, _ blobtest.Op, name string) error {
				if lost != "" && (name == lost || name == newest) {
					return blob.ErrDamaged
				}
				return nil
			})
			f.fresh(f.reader("reader"+lost, f.Client.Log)).Release()
		}
	})
}

func TestSnapshotInUseHoldsTheFloor(t *testing.T) {
	run(t, func(f *fixture) {
		f.round()
		snap := f.fresh(f.reader("reader", f.Client.Log))
		for range 4 {
			if floor, _ := f.round(); floor > snap.Position {
				f.Fatalf("the floor %d passed a snapshot at %d", floor, snap.Position)
			}
		}
		snap.Release()
		if floor, _ := f.round(); floor <= snap.Position {
			f.Errorf("the floor stayed at %d", floor)
		}
	})
}

func TestSnapshotInLongUseHoldsOnlyItsOwnBlocks(t *testing.T) {
	run(t, func(f *fixture) {
		f.round()
		reader := f.reader("reader", f.Client.Log)
		snap := f.fresh(reader)
		f.round()
		later := f.fresh(reader)
		later.Release()
		own, other := later.Blocks[0].Blob, later.Blocks[1].Blob
		f.append(&shard.Purge{Dataset: id})
		// Retention deletes all garbage at or below the floor.
		collected := func(rounds int) map[shard.BlobID]bool {
			gone := map[shard.BlobID]bool{}
			for range rounds {
				floor, _ := f.round()
				f.writer.Peek(0, func(c *shard.Catalog) {
					for _, g := range c.Garbage {
						gone[g.Blob] = gone[g.Blob] || g.Removed <= floor
					}
				})
			}
			return gone
		}
		if gone := collected(20); gone[own] || !gone[other] {
			f.Errorf("with the snapshot in use, its block is collected: %v; and another: %v", gone[own], gone[other])
		}
		snap.Release()
		if !collected(3)[own] {
			f.Error("the block is kept after the snapshot's release")
		}
	})
}

func TestSnapshotThatPinsLaterBlocksHoldsTheFloor(t *testing.T) {
	run(t, func(f *fixture) {
		f.round()
		snap := f.fresh(f.reader("reader", f.Client.Log))
		snap.PinLaterBlocks()
		for range 20 {
			if floor, _ := f.round(); floor > snap.Position {
				f.Fatalf("the floor %d passed a snapshot at %d", floor, snap.Position)
			}
		}
	})
}

// deaf has subscriptions that never deliver, and reads that can be made to lie.
type deaf struct {
	log.Log
	lie *atomic.Bool
}

func (deaf) Follow(logtypes.Shard, logtypes.Position, func(log.Page, error)) func() { return func() {} }

func (d deaf) Read(ctx context.Context, s logtypes.Shard, after logtypes.Position, maxBytes int) (log.Page, error) {
	page, err := d.Log.Read(ctx, s, after, maxBytes)
	if len(page.Entries) > 0 && d.lie.CompareAndSwap(true, false) {
		page.Entries = page.Entries[1:]
	}
	return page, err
}

func TestEvictedReaderMeetsAGapAndStartsAgain(t *testing.T) {
	run(t, func(f *fixture) {
		f.round()
		r := f.reader("reader", deaf{f.Client.Log, new(atomic.Bool)})
		snap := f.fresh(r)
		snap.Release()
		f.round()
		f.append(&shard.Evict{Reader: "reader", Renewed: 1 << 50})
		f.round()
		if floor, _ := f.round(); floor <= snap.Position {
			f.Fatalf("the floor stayed at %d", floor)
		}
		f.fresh(r).Release()
	})
}

func TestReaderThatMissedARecordDoesNotServePastTheMark(t *testing.T) {
	run(t, func(f *fixture) {
		f.round()
		lie := new(atomic.Bool)
		r := f.reader("reader", deaf{f.Client.Log, lie})
		f.fresh(r).Release()
		lie.Store(true)
		f.round()
		f.fresh(r).Release()
	})
}

func TestAStateWhoseGarbageHasALiveBlockGivesNoImage(t *testing.T) {
	unchecked := func(s logtypes.Shard) log.Machine { return struct{ log.Machine }{shard.NewMachine(layout, s)} }
	runOn(t, unchecked, func(f *fixture) {
		f.round()
		snap := f.fresh(f.writer)
		defer snap.Release()
		other, input := snap.Blocks[0].Upload, snap.Blocks[0]
		other.Blob.Unique[11]++
		f.append(&shard.Compaction{Dataset: id, Stamp: snap.Position, Inputs: []shard.BlockID{input.ID}, Outputs: []shard.Upload{other, input.Upload}})
		if _, err := f.writer.Mark(f.Context(), 0); err == nil || !strings.Contains(err.Error(), "is garbage") {
			f.Errorf("the mark got %v", err)
		}
	})
}
