package retention

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// afterALoss is two shards at the pace of production, an hour after the recovery. The dataset's home has lost
// nothing. The other has lost the records of two blocks, and does not know whose they are.
type afterALoss struct {
	*testing.T
	id         shard.DatasetID
	home, lost logtypes.Shard
	store      *blobtest.Store
	writer     *writer.Client
	lastDrop   atomic.Int64
	dropped    atomic.Uint64 // a tenant
	// owner is what the names of uploads say. Zero is no dataset's.
	owner shard.Owner
	// young and old are those blocks, whose events were an hour and ten days old.
	young, old string
}

// testAfterALoss has a dataset that lies on both shards.
func testAfterALoss(t *testing.T, test func(*afterALoss)) { testAfterALossBeside(t, 2, test) }

func testAfterALossBeside(t *testing.T, width shard.Width, test func(*afterALoss)) {
	testAfterALossOf(t, 0, width, test)
}

func testAfterALossOf(t *testing.T, owner shard.Owner, width shard.Width, test func(*afterALoss)) {
	simtime.Test(t, func(t *testing.T) {
		layout := shard.Layout{Shards: 2}
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
		a := &afterALoss{T: t, id: shard.DatasetID{Tenant: 1, Name: "d"}, store: blobtest.NewStore(), owner: owner}
		a.home, a.lost = layout.Home(a.id), layout.Partition(a.id, 1)
		a.writer = writer.New(writer.Config{Log: logs, Blobs: a.store, Layout: layout, KeyWindow: time.Hour})
		_, kept := a.upload(a.home, 0)
		a.append(a.home, &shard.Data{Dataset: a.id, Batches: []shard.Batch{{}}, Block: kept, KeyWindow: time.Hour})
		a.resize(width)
		earlier, _ := a.upload(a.lost, 0)
		time.Sleep(time.Minute)
		last := a.append(a.lost, &shard.Release{})
		a.young, _ = a.upload(a.lost, time.Hour)
		a.old, _ = a.upload(a.lost, 240*time.Hour)
		a.must(logs.Lose(a.lost, last))
		a.must(a.writer.Reconcile(t.Context()))

		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		n := New(Config{
			Name: "r", Members: []worker.Member{{Name: "r"}}, Log: logs, Blobs: a.store, Layout: layout,
			LastDrop: func() logtypes.Time { return logtypes.Time(a.lastDrop.Load()) },
			Dropped:  func(id shard.TenantID) bool { return uint64(id) == a.dropped.Load() },
		}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
		running.Go(func() { n.Run(ctx) })
		time.Sleep(2 * time.Minute)
		later, _ := a.upload(a.lost, 0)
		time.Sleep(time.Hour)
		a.expect(true, a.young, a.old)
		a.expect(false, earlier, later) // no lost record can have named these
		test(a)
	})
}

func (a *afterALoss) must(err error) {
	a.Helper()
	if err != nil {
		a.Fatal(err)
	}
}

func (a *afterALoss) upload(s logtypes.Shard, age time.Duration) (name string, u shard.Upload) {
	at := logtypes.TimeOf(time.Now().Add(-age))
	data, err := block.Build([]block.Row{{Time: int64(at), Fields: map[string]any{"a": "b", "age": age.String()}}}, block.Fast)
	a.must(err)
	u = shard.Upload{Rows: 1, MinTime: at, MaxTime: at}
	u.Blob, err = a.writer.NewBlob(a.Context(), s, 0)
	a.must(err)
	u.Blob = u.Blob.OwnedBy(a.owner)
	a.must(a.store.Put(a.Context(), u.Blob.Name(s), data))
	return u.Blob.Name(s), u
}

func (a *afterALoss) append(s logtypes.Shard, r shard.Record) logtypes.Position {
	a.Helper()
	result, err := a.writer.Append(a.Context(), s, r)
	if err != nil || result.Outcome != shard.Applied {
		a.Fatalf("%T is %v: %v", r, result.Outcome, err)
	}
	return result.Position
}

func (a *afterALoss) expect(kept bool, names ...string) {
	a.Helper()
	for _, name := range names {
		if slices.Contains(a.store.Names(), name) != kept {
			a.Fatalf("at %v, %s should be kept: %v", time.Now(), name, kept)
		}
	}
}

// expectSoon is far less patient than the period of the search.
func (a *afterALoss) expectSoon(gone ...string) {
	a.Helper()
	time.Sleep(time.Minute)
	a.expect(false, gone...)
}

func (a *afterALoss) configure(retention, eraseWithin time.Duration) {
	now, err := a.writer.Metadata(a.Context(), a.id)
	a.must(err)
	settings := shard.DefaultSettings
	settings.Version, settings.Retention, settings.EraseWithin = now.Settings.Version+1, retention, eraseWithin
	a.append(a.home, &shard.Configure{Dataset: a.id, Settings: settings, Width: now.Route.To})
}

func (a *afterALoss) resize(width shard.Width) {
	now, err := a.writer.Metadata(a.Context(), a.id)
	a.must(err)
	now.Settings.Version, now.Settings.Autoscale, now.Settings.Requested = now.Settings.Version+1, false, width
	a.append(a.home, &shard.Configure{Dataset: a.id, Settings: now.Settings, Width: width})
	_, err = a.writer.Settle(a.Context(), a.id)
	a.must(err)
}

// eraseADelete has a delete retired that matches the given-up blocks' events.
func (a *afterALoss) eraseADelete() { a.retire(a.delete(shard.Interval{})) }

func (a *afterALoss) retire(at logtypes.Position) {
	a.append(a.home, &shard.Restamp{Dataset: a.id, Stamp: at, Blocks: []shard.BlockID{1}})
}

func (a *afterALoss) delete(covers shard.Interval) logtypes.Position {
	return a.deleteWhere("a = 'b'", covers)
}

func (a *afterALoss) deleteWhere(where string, covers shard.Interval) logtypes.Position {
	return a.append(a.home, &shard.Delete{Dataset: a.id, Where: where, Key: shard.KeyOf(where), Covers: covers, KeyWindow: time.Hour, Meaning: shard.Meaning{Dialect: 1}})
}

// concerningErasures each end the sparing of the blocks of afterALoss.id.
var concerningErasures = map[string]func(*afterALoss){
	"a delete": func(a *afterALoss) {
		at := a.delete(shard.Interval{})
		time.Sleep(time.Hour)
		a.expect(true, a.young, a.old) // the live blocks have not been rewritten either
		a.append(a.home, &shard.Restamp{Dataset: a.id, Stamp: at, Blocks: []shard.BlockID{1}})
		a.expectSoon(a.young, a.old)
	},
	"a dropped dataset": func(a *afterALoss) {
		a.must(a.writer.Drop(a.Context(), a.id, ""))
		a.expectSoon(a.young, a.old)
	},
	"a purged tenant": func(a *afterALoss) {
		a.append(a.home, &shard.Purge{Dataset: a.id})
		a.expectSoon(a.young, a.old)
	},
	"a dropped tenant that no shard knows": func(a *afterALoss) {
		a.lastDrop.Store(int64(logtypes.TimeOf(time.Now())))
		a.expectSoon(a.young, a.old)
	},
	"retention": func(a *afterALoss) {
		a.configure(3*time.Hour, 0)
		a.expectSoon(a.old)
		time.Sleep(30 * time.Minute)
		a.expect(true, a.young)
		time.Sleep(27 * time.Minute) // its event is not quite three hours old
		a.expectSoon(a.young)
	},
	"half of erase_within": func(a *afterALoss) {
		a.configure(0, 4*time.Hour)
		time.Sleep(30 * time.Minute)
		a.expect(true, a.young, a.old)
		time.Sleep(27 * time.Minute)
		a.expectSoon(a.young, a.old)
	},
	"a short erase_within": func(a *afterALoss) {
		a.configure(0, shard.MinEraseWithin)
		a.expectSoon(a.young, a.old)
	},
}

func TestGivenUpBlocksAreSparedUntilAnErasureMayConcernThem(t *testing.T) {
	for what, test := range concerningErasures {
		t.Run(what, func(t *testing.T) { testAfterALoss(t, test) })
		// The shard that has the blocks no longer hears of the dataset, so only a survey of the others finds this.
		t.Run(what+", once the dataset has left that shard", func(t *testing.T) {
			testAfterALoss(t, func(a *afterALoss) {
				a.resize(1)
				now, err := a.writer.Metadata(a.Context(), a.id)
				a.must(err)
				a.must(a.writer.Narrow(a.Context(), a.id, now))
				test(a)
			})
		})
	}
}

// NZ2. The dataset has never left its home, which has lost nothing.
func TestGivenUpBlocksOutlastErasuresInADatasetThatWasNeverNearThem(t *testing.T) {
	for what, erase := range map[string]func(*afterALoss){
		"a delete":             (*afterALoss).eraseADelete,
		"a drop":               func(a *afterALoss) { a.must(a.writer.Drop(a.Context(), a.id, "token")) },
		"retention":            func(a *afterALoss) { a.configure(time.Minute, 0) },
		"a short erase_within": func(a *afterALoss) { a.configure(0, shard.MinEraseWithin) },
	} {
		t.Run(what, func(t *testing.T) {
			testAfterALossBeside(t, 1, func(a *afterALoss) {
				erase(a)
				time.Sleep(30 * time.Minute)
				a.expect(true, a.young, a.old)
			})
		})
	}
}

// NZ2.
func TestGivenUpBlocksOutlastADeleteOfOtherEvents(t *testing.T) {
	testAfterALoss(t, func(a *afterALoss) {
		a.retire(a.deleteWhere("a = 'c'", shard.Interval{}))
		time.Sleep(time.Hour)
		a.expect(true, a.young, a.old)
		if left, err := a.writer.Unerased(a.Context(), a.id); len(left) > 0 || err != nil {
			a.Errorf("the delete has not been erased: %v, %v", left, err)
		}
		a.retire(a.deleteWhere("age = '240h0m0s'", shard.Interval{}))
		a.expectSoon(a.old)
		a.retire(a.deleteWhere("a = 'd'", shard.Interval{}))
		time.Sleep(time.Hour)
		a.expect(true, a.young)
		a.retire(a.deleteWhere("missing IS NULL", shard.Interval{}))
		a.expectSoon(a.young)
	})
}
