package retention

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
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
	logs       *logtest.Log
	// young and old are those blocks, whose events were an hour and ten days old.
	young, old string
}

func testAfterALoss(t *testing.T, acceptedUnder version.Cluster, test func(*afterALoss)) {
	simtime.Test(t, func(t *testing.T) {
		a, logs := beforeALoss(t, 2)
		a.logs = logs
		earlier, _ := a.upload(a.lost, 0)
		time.Sleep(time.Minute)
		a.writer.ClusterVersion = func() version.Cluster { return acceptedUnder }
		a.young, a.old = a.loseBlocks()
		a.writer.ClusterVersion = version.Latest
		defer a.run(a.newWorker(logs, 0))()
		time.Sleep(2 * time.Minute)
		later, _ := a.upload(a.lost, 0)
		time.Sleep(time.Hour)
		a.expect(true, a.young, a.old)
		a.expect(false, earlier, later) // no lost record can have named these
		test(a)
	})
}

func (a *afterALoss) loseBlocks() (young, old string) {
	last := a.append(a.lost, &shard.Release{})
	young, _ = a.upload(a.lost, time.Hour)
	old, _ = a.upload(a.lost, 240*time.Hour)
	a.must(cmp.Or(a.logs.Lose(a.lost, last), a.reconcile(a.writer.ClusterVersion())))
	return young, old
}

func (a *afterALoss) holds() []shard.CollectionHold {
	after, err := clusterOf(a.writer).Aftermath(a.Context())
	a.must(err)
	return after.GivenUp[a.lost]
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
	_, err = a.writer.Converge(a.Context(), a.id)
	a.must(err)
}

func (a *afterALoss) retire(at logtypes.Position) {
	a.append(a.home, &shard.Restamp{Dataset: a.id, Stamp: at, Blocks: []shard.BlockID{1}})
}

func (a *afterALoss) deleteWhere(where string, covers shard.Interval) logtypes.Position {
	return a.append(a.home, &shard.Delete{Dataset: a.id, Where: where, Key: shard.KeyOf(where), Covers: covers, KeyWindow: time.Hour, Meaning: shard.Meaning{Dialect: 1}, Epoch: writer.NamedEpoch(a.inEpoch())})
}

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

// saveToLost returns the name that a real writer gives the block.
func (a *afterALoss) saveToLost(id shard.DatasetID, width shard.Width) string {
	var batch shard.Batch
	for a.writer.Layout.Owner(id, batch.Key, width) != a.lost {
		batch.Key[0]++
	}
	before := a.store.Names()
	_, err := a.writer.Save(a.Context(), id, a.lost, writer.Block{Bytes: []byte("SLB"), Upload: shard.Upload{Rows: 1, HeaderBytes: 1}, Batches: []shard.Batch{batch}})
	a.must(err)
	return slices.DeleteFunc(a.store.Names(), func(name string) bool { return slices.Contains(before, name) })[0]
}

func (a *afterALoss) inEpoch() context.Context {
	after, err := clusterOf(a.writer).Aftermath(a.Context())
	a.must(err)
	return writer.WithEpoch(a.Context(), after.Epoch)
}

// NZ2. The operator's word was given before the second loss, and is held up until after it.
func TestASecondLossAWeekLaterAddsItsOwnHold(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		a, logs := beforeALoss(t, 2)
		a.logs, a.writer.ClusterVersion = logs, func() version.Cluster { return version.V3 }
		search := func() (warning string) {
			n := a.newWorker(logs, 0)
			defer a.run(n)()
			time.Sleep(25 * time.Minute)
			return n.Warning()
		}
		first, _ := a.loseBlocks()
		time.Sleep(time.Hour)
		between, _ := a.upload(a.lost, 0)
		seen := a.holds()
		time.Sleep(7 * 24 * time.Hour)
		second, _ := a.loseBlocks()
		search()
		a.expect(true, first, second)
		a.expect(false, between)
		a.must(clusterOf(a.writer).DiscardGivenUp(a.Context(), a.lost, seen))
		if warning := search(); !strings.Contains(warning, "gave up") {
			t.Errorf("the warning is %q", warning)
		}
		a.expect(false, first)
		a.expect(true, second)
	})
}

// NZ2. No shard has heard of the dataset.
func TestGivenUpBlocksOfAForgottenDatasetOutlastADropOfAnother(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		a, logs := beforeALoss(t, 2)
		forgotten := shard.DatasetID{Tenant: 2, Name: "new"}
		for a.writer.Layout.Home(forgotten) != a.lost || a.writer.Layout.Directory(forgotten.Tenant) != a.lost {
			forgotten.Tenant++
		}
		a.saveToLost(a.id, 2)
		time.Sleep(10 * time.Minute)
		last := a.append(a.lost, &shard.Release{})
		block := a.saveToLost(forgotten, 1)
		a.must(cmp.Or(logs.Lose(a.lost, last), clusterOf(a.writer).Reconcile(t.Context())))
		defer a.run(a.newWorker(logs, 0))()
		a.must(dataset.New(a.writer).Drop(a.inEpoch(), a.id, "token"))
		time.Sleep(time.Hour)
		a.expect(true, block)
	})
}

// uploadOf puts a block in the shard that is to lose records, with an event for each name.
func (a *afterALoss) uploadOf(id shard.DatasetID, names ...string) shard.Upload {
	now := logtypes.TimeOf(time.Now())
	var rows []block.Row
	for _, name := range names {
		rows = append(rows, block.Row{Time: int64(now), Fields: map[string]any{"who": name, "is_" + name: true}})
	}
	data, err := block.Build(rows, block.Fast)
	a.must(err)
	b, err := a.writer.NewBlock(a.Context(), id, a.lost, 0)
	a.must(cmp.Or(err, a.store.Put(a.Context(), b.Name(a.lost), data)))
	return shard.Upload{Blob: b, Rows: uint32(len(rows)), MinTime: now, MaxTime: now}
}

// expectStored takes the names of all such events, once for each copy.
func (a *afterALoss) expectStored(want string) {
	a.Helper()
	var got []string
	for _, name := range a.store.Names() {
		data, _ := a.store.Get(a.Context(), name, 0, blob.ToEnd)
		if b, err := block.Open(data); err == nil {
			for _, f := range shard.FieldsOf(b.Header) {
				if who, ok := strings.CutPrefix(f.Name, "is_"); ok {
					got = append(got, who)
				}
			}
		}
	}
	slices.Sort(got)
	if strings.Join(got, " ") != want {
		a.Errorf("the store has %v, want %s", got, want)
	}
}

// RIP1. No chore has the time to list all held shards.
func TestARemovalOutlastsSlowListingsOfHeldShards(t *testing.T) {
	for _, purges := range []bool{true, false} {
		simtime.Test(t, func(t *testing.T) {
			const shards = 16
			a, logs := beforeALoss(t, shards)
			for s := range logtypes.Shard(shards) {
				last := a.append(s, &shard.Release{})
				if s == a.lost {
					a.uploadOf(a.id, "ada")
				}
				a.must(logs.Lose(s, last))
			}
			a.must(clusterOf(a.writer).Reconcile(t.Context()))
			a.store.SetHook(func(ctx context.Context, op blobtest.Op, _ string) error {
				if op == blobtest.List {
					beat.Sleep(ctx, choreLimit/7)
				}
				return ctx.Err()
			})
			n := a.newWorker(logs, 0)
			n.cfg.Dropped = func(shard.TenantID) bool { return purges }
			if !purges {
				a.must(dataset.New(a.writer).Drop(a.inEpoch(), a.id, "token"))
			}
			defer a.run(n)()
			time.Sleep(time.Hour)
			a.expectStored("")
			left, err := a.writer.Metadata(t.Context(), a.id)
			if err != nil || left.Exists {
				t.Errorf("with a purge: %v, the removal has not finished: %v", purges, err)
			}
		})
	}
}
