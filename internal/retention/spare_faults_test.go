package retention

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// beforeALoss is a dataset on two shards with one block in its home, before any worker runs.
func beforeALoss(t *testing.T, shards uint32) (*afterALoss, *logtest.Log) {
	layout := shard.Layout{Shards: shards}
	logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
	a := &afterALoss{T: t, id: shard.DatasetID{Tenant: 1, Name: "d"}, store: blobtest.NewStore()}
	a.home, a.lost = layout.Home(a.id), layout.Partition(a.id, 1)
	a.writer = writer.New(writer.Config{Log: logs, Blobs: a.store, Layout: layout, KeyWindow: time.Hour})
	_, kept := a.upload(a.home, 0)
	a.append(a.home, &shard.Data{Dataset: a.id, Batches: []shard.Batch{{}}, Block: kept, KeyWindow: time.Hour})
	a.resize(2)
	return a, logs
}

// newWorker returns one of two workers: the one that has that place for the search for orphans.
func (a *afterALoss) newWorker(logs log.Log, place int) *Node {
	members := []worker.Member{{Name: "r1", Host: "1"}, {Name: "r2", Host: "2"}}
	for _, m := range members {
		n := New(Config{Name: m.Name, Members: members, Log: logs, Blobs: a.store, Layout: a.writer.Layout}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
		if got, _ := n.worker.Place(0); got == place {
			return n
		}
		n.worker.Reader.Close()
	}
	a.Fatal("no worker has that place")
	return nil
}

func (a *afterALoss) run(n *Node) (stop func()) {
	ctx, cancel := context.WithCancel(a.Context())
	var running sync.WaitGroup
	running.Go(func() { n.Run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// The home shard remembers the drop, so the dataset stays dropped, and nobody can drop it again.
// The other shard has lost its block and the drop alike. A drop from before any lost record changes nothing.
func TestGivenUpBlocksOfADatasetThatWasDroppedBeforeTheRecoveryAreErased(t *testing.T) {
	for _, droppedEarlier := range []bool{false, true} {
		simtime.Test(t, func(t *testing.T) {
			a, logs := beforeALoss(t, 2)
			a.configure(0, shard.MinEraseWithin)
			if droppedEarlier {
				a.must(a.writer.Drop(t.Context(), a.id, "token"))
			}
			time.Sleep(time.Minute)
			last := a.append(a.lost, &shard.Release{})
			block, _ := a.upload(a.lost, 0)
			time.Sleep(time.Minute)
			if !droppedEarlier {
				a.must(a.writer.Drop(t.Context(), a.id, "token"))
			}
			a.must(logs.Lose(a.lost, last))
			a.must(a.writer.Reconcile(t.Context()))
			defer a.run(a.newWorker(logs, 0))()
			time.Sleep(25 * time.Minute)
			a.expect(droppedEarlier, block)
		})
	}
}

// The first worker is dead, and the standby searches only in every third period.
func TestAStandbyErasesGivenUpBlocksWithoutWaitingForItsTurn(t *testing.T) {
	for _, after := range []time.Duration{63 * time.Minute, 73 * time.Minute} {
		simtime.Test(t, func(t *testing.T) {
			a, logs := beforeALoss(t, 2)
			last := a.append(a.lost, &shard.Release{})
			block, _ := a.upload(a.lost, 0)
			a.must(logs.Lose(a.lost, last))
			a.must(a.writer.Reconcile(t.Context()))
			defer a.run(a.newWorker(logs, 1))()
			time.Sleep(after)
			a.expect(true, block)
			a.append(a.home, &shard.Restamp{Dataset: a.id, Stamp: a.delete(shard.Interval{}), Blocks: []shard.BlockID{1}})
			a.expectSoon(block)
		})
	}
}

// deadShards answers for one shard only, and for that after a moment.
type deadShards struct {
	log.Log
	alive logtypes.Shard
	// patience is how long a call to any other takes to fail.
	patience time.Duration
}

func (d deadShards) Inspect(ctx context.Context, s logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	wait := d.patience
	if s == d.alive {
		wait = time.Millisecond
	}
	select {
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	case <-time.After(wait):
	}
	if s != d.alive {
		return nil, 0, log.ErrUnavailable
	}
	return d.Log.Inspect(ctx, s, question)
}

func TestDeadShardsHideNoErasureInALiveOne(t *testing.T) {
	for _, patience := range []time.Duration{0, time.Hour} {
		simtime.Test(t, func(t *testing.T) {
			const alive = maxChores
			a, logs := beforeALoss(t, alive+1)
			a.append(alive, &shard.Spare{Now: logtypes.TimeOf(time.Now())})
			_, err := a.writer.Append(t.Context(), alive, &shard.Purge{Dataset: a.id})
			a.must(err)
			n := &Node{cfg: Config{Log: deadShards{logs, alive, patience}, Layout: a.writer.Layout}}
			if erasures, err := n.erasuresOfThisSearch(t.Context()); !erasures.Begun || err == nil {
				t.Errorf("with calls that fail after %v, got %+v, %v", patience, erasures, err)
			}
		})
	}
}

// NZ2. The delete is erased by a worker that has spared nothing yet, and another takes over. Of the
// blobs without its rows, one is not a block, and one is away until the delete's text has gone.
func TestOnlyBlocksThatWereSearchedOutlastADelete(t *testing.T) {
	for _, erasAreOpen := range []bool{false, true} {
		simtime.Test(t, func(t *testing.T) {
			ctx := t.Context()
			a, logs := beforeALoss(t, 2)
			last := a.append(a.lost, &shard.Release{})
			clear, _ := a.upload(a.lost, 0)
			matching, _ := a.upload(a.lost, time.Hour)
			away, _ := a.upload(a.lost, 0)
			checkpoint, _ := a.upload(a.lost, 0)
			awayBytes, err := a.store.Get(ctx, away, 0, blob.ToEnd)
			a.must(cmp.Or(err, a.store.Delete(ctx, []string{away, checkpoint}), a.store.Put(ctx, checkpoint, []byte("age = '1h0m0s'"))))
			a.must(logs.Lose(a.lost, last))
			a.must(a.writer.Reconcile(ctx))

			n := a.newWorker(logs, 0)
			n.timing.orphans = 24 * time.Hour
			if !erasAreOpen {
				time.Sleep(2 * time.Minute)
				a.append(a.lost, &shard.Release{})
			}
			a.retire(a.deleteWhere("age = '1h0m0s'", shard.Interval{}))
			if erasAreOpen {
				_, err := n.surveyErasures(ctx)
				a.must(err)
			}
			stop := a.run(n)
			time.Sleep(time.Hour)
			stop()
			if left, err := a.writer.Unerased(ctx, a.id); len(left) > 0 || err != nil {
				t.Fatalf("the delete has not been erased: %v, %v", left, err)
			}
			a.must(a.store.Put(ctx, away, awayBytes))
			defer a.run(a.newWorker(logs, 0))()
			time.Sleep(25 * time.Minute)
			a.expect(true, clear)
			a.expect(false, matching, away, checkpoint)
		})
	}
}
