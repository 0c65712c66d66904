package retention

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// ownerOfD is what the names of afterALoss.id's blocks carry.
var ownerOfD = shard.OwnerOf(shard.DatasetID{Tenant: 1, Name: "d"})

// neighbour makes another dataset that lies on both shards.
func (a *afterALoss) neighbour(tenant shard.TenantID, name string) *afterALoss {
	b := &afterALoss{T: a.T, id: shard.DatasetID{Tenant: tenant, Name: name}, store: a.store, writer: a.writer}
	b.home = a.writer.Layout.Home(b.id)
	_, err := a.writer.Configure(a.Context(), b.id, writer.Change{Partitions: new(shard.Width(2))})
	a.must(err)
	return b
}

func (a *afterALoss) dropTenant(id shard.TenantID) {
	a.dropped.Store(uint64(id))
	a.lastDrop.Store(int64(logtypes.TimeOf(time.Now())))
}

var erasuresOfOthers = map[string]func(*afterALoss){
	"a drop":               func(a *afterALoss) { a.must(a.writer.Drop(a.Context(), a.neighbour(1, "dropped").id, "token")) },
	"retention":            func(a *afterALoss) { a.neighbour(1, "brief").configure(time.Minute, 0) },
	"a short erase_within": func(a *afterALoss) { a.neighbour(1, "strict").configure(0, shard.MinEraseWithin) },
	"a delete that matches": func(a *afterALoss) {
		a.neighbour(1, "alike").delete(shard.Interval{}) // it has no blocks, so that is retired at once
	},
	"a dropped tenant": func(a *afterALoss) {
		b := a.neighbour(2, "d")
		a.dropTenant(2)
		a.append(b.home, &shard.Purge{Dataset: b.id})
	},
}

// NZ2.
func TestGivenUpBlocksOutlastErasuresInAnotherDataset(t *testing.T) {
	for what, erase := range erasuresOfOthers {
		t.Run(what, func(t *testing.T) {
			testAfterALossOf(t, ownerOfD, 2, func(a *afterALoss) {
				erase(a)
				time.Sleep(time.Hour)
				a.expect(true, a.young, a.old)
			})
		})
		// An earlier build's names are random, and look like those of a dataset that only the lost records knew.
		t.Run(what+", unless their names are of no known dataset", func(t *testing.T) {
			testAfterALossOf(t, ownerOfD^1, 2, func(a *afterALoss) {
				erase(a)
				a.expectSoon(a.young, a.old)
			})
		})
	}
}

func TestGivenUpBlocksGoWithErasuresInTheirOwnDataset(t *testing.T) {
	for what, test := range concerningErasures {
		if strings.Contains(what, "no shard knows") {
			what, test = "a dropped tenant that has yet to be purged", func(a *afterALoss) {
				a.dropTenant(a.id.Tenant)
				a.expectSoon(a.young, a.old)
			}
		}
		t.Run(what, func(t *testing.T) { testAfterALossOf(t, ownerOfD, 2, test) })
		t.Run(what+", after others' erasures, once the dataset has left that shard", func(t *testing.T) {
			testAfterALossOf(t, ownerOfD, 2, func(a *afterALoss) {
				for _, other := range []string{"a drop", "retention", "a delete that matches"} {
					erasuresOfOthers[other](a)
				}
				a.resize(1)
				now, err := a.writer.Metadata(a.Context(), a.id)
				a.must(cmp.Or(err, a.writer.Narrow(a.Context(), a.id, now)))
				time.Sleep(time.Minute)
				a.expect(true, a.young, a.old)
				test(a)
			})
		})
	}
}

func TestOthersErasuresEndNoSearchForADatasetsOwnDeletes(t *testing.T) {
	testAfterALossOf(t, ownerOfD, 2, func(a *afterALoss) {
		erasuresOfOthers["a drop"](a)
		erasuresOfOthers["a delete that matches"](a)
		time.Sleep(20 * time.Minute)
		a.retire(a.deleteWhere("age = '240h0m0s'", shard.Interval{}))
		a.expectSoon(a.old)
		time.Sleep(20 * time.Minute)
		a.expect(true, a.young)
	})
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

// The lost records have the drop of one's dataset too, which only its home remembers.
func TestADropFromBeforeTheRecoveryTakesOnlyItsOwnGivenUpBlocks(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		a, logs := beforeALoss(t, 2)
		other := a.neighbour(1, "other")
		last := a.append(a.lost, &shard.Release{})
		dropped, kept := a.saveToLost(a.id, 2), a.saveToLost(other.id, 2)
		time.Sleep(time.Minute)
		a.must(cmp.Or(a.writer.Drop(t.Context(), a.id, "token"), logs.Lose(a.lost, last), a.writer.Reconcile(t.Context())))
		defer a.run(a.newWorker(logs, 0))()
		time.Sleep(25 * time.Minute)
		a.expect(false, dropped)
		a.expect(true, kept)
	})
}

// NZ2. No shard has heard of the dataset, so its block's name can't be told from an earlier build's.
func TestGivenUpBlocksOfAForgottenDatasetOutlastADropOfAnother(t *testing.T) {
	isolate.ExpectFailure(t, "NZ2", isolate.Limits{}, func(t *testing.T) {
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
			a.must(cmp.Or(logs.Lose(a.lost, last), a.writer.Reconcile(t.Context())))
			defer a.run(a.newWorker(logs, 0))()
			a.must(a.writer.Drop(t.Context(), a.id, "token"))
			time.Sleep(time.Hour)
			a.expect(true, block)
		})
	})
}
