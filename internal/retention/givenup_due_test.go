package retention

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func (a *afterALoss) expectListed(id shard.DatasetID, want int) {
	a.Helper()
	if listed, err := dataset.New(a.writer).Unerased(a.Context(), id); len(listed) != want {
		a.Fatalf("at %v, %v lists the deletes %v (%v), want %d", time.Now(), id, listed, err, want)
	}
}

// acceptLoss gives up the lost shard's records that follow the call, and those only.
func (a *afterALoss) acceptLoss(logs *logtest.Log, under version.Cluster, lose func()) {
	last := a.append(a.lost, &shard.Release{})
	lose()
	a.must(cmp.Or(logs.Lose(a.lost, last), a.reconcile(under)))
}

func (a *afterALoss) reconcile(under version.Cluster) error {
	cluster := clusterOf(a.writer)
	if under == version.V3 {
		cluster.Log = beforeVersion4{cluster.Log}
	}
	return cluster.Reconcile(a.Context())
}

// beforeVersion4 takes a round's records as a release of that time wrote them, whose holds wait for an operator.
type beforeVersion4 struct{ log.Log }

func (l beforeVersion4) Append(ctx context.Context, to logtypes.Shard, encoded []byte) (log.Appended, error) {
	if hold, isHold := must(shard.Decode(encoded)).(*shard.HoldOrphans); isHold {
		hold.Expires = false
		encoded = shard.Encode(hold)
	}
	return l.Log.Append(ctx, to, encoded)
}

// neighbour makes another tenant's dataset in the same home, which has given up nothing.
func (a *afterALoss) neighbour(eraseWithin time.Duration) shard.DatasetID {
	id := shard.DatasetID{Tenant: 3, Name: "n"}
	for a.writer.Layout.Home(id) != a.home {
		id.Tenant++
	}
	_, err := dataset.New(a.writer).Configure(a.Context(), id, dataset.Change{EraseWithin: &eraseWithin})
	a.must(err)
	return id
}

// NZ2. Another tenant's short setting neither shortens this dataset's wait, nor waits for it.
func TestGivenUpBlocksGoAfterHalfOfTheirOwnDatasetsEraseWithin(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		a, logs := beforeALoss(t, 2)
		a.configure(0, 2*time.Hour)
		other := a.neighbour(shard.MinEraseWithin)
		a.acceptLoss(logs, version.V4, func() { a.uploadOf(a.id, "ada", "bob") })
		a.must(clusterOf(a.writer).EndReplays(t.Context(), writer.NamedEpoch(a.inEpoch())))
		a.append(a.lost, &shard.Data{Dataset: a.id, Batches: []shard.Batch{{Key: shard.Key{1}}}, Block: a.uploadOf(a.id, "live"), KeyWindow: time.Hour})
		n := a.newWorker(logs, 0)
		defer a.run(n)()
		a.retire(a.deleteWhere("who = 'ada'", shard.Interval{}))
		_, err := dataset.New(a.writer).Delete(t.Context(), other, dataset.Deletion{Where: "true"})
		a.must(err)

		time.Sleep(shard.MinEraseWithin)
		a.expectListed(other, 0)
		time.Sleep(48 * time.Minute)
		a.expectStored("ada bob live")
		a.expectListed(a.id, 1)
		if warning := n.Warning(); !strings.Contains(warning, "half of") {
			t.Errorf("the warning is %q", warning)
		}

		time.Sleep(6 * time.Minute)
		a.expectStored("live")
		a.expectListed(a.id, 0)
		if warning := n.Warning(); warning != "" || len(a.holds()) > 0 {
			t.Errorf("the holds %v are left, and the warning is %q", a.holds(), warning)
		}
	})
}

// NZ2. No shard has heard of the dataset. A shard that is silent might, so nothing goes meanwhile.
func TestGivenUpBlocksOfNoKnownDatasetGoAfterHalfOfTheDefault(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		a, logs := beforeALoss(t, 2)
		a.configure(0, shard.MinEraseWithin)
		a.acceptLoss(logs, version.V4, func() { a.uploadOf(shard.DatasetID{Tenant: 2, Name: "d"}, "other") })
		work := func(after time.Duration) {
			time.Sleep(after)
			defer a.run(a.newWorker(logs, 0))()
			time.Sleep(10 * time.Minute)
		}
		work(shard.DefaultEraseWithin/2 - 11*time.Minute)
		a.expectStored("other")
		logs.SetHook(func(_ context.Context, call logtest.Call) error {
			if call.Shard == a.home {
				return log.ErrUnavailable
			}
			return nil
		})
		work(time.Minute)
		a.expectStored("other")
		logs.SetHook(nil)
		work(0)
		a.expectStored("")
	})
}

// NZ2. The home has forgotten the delete by the time that the other shard loses the block's record.
func TestADeleteThatWasErasedBeforeTheLossReachesAGivenUpBlock(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		a, logs := beforeALoss(t, 2)
		a.configure(0, shard.MinEraseWithin)
		a.acceptLoss(logs, version.V4, func() {
			a.uploadOf(a.id, "ada", "bob")
			time.Sleep(time.Minute)
			a.retire(a.deleteWhere("who = 'ada'", shard.Interval{}))
			logs.SetHook(func(_ context.Context, call logtest.Call) error {
				if call.Shard == a.lost {
					return log.ErrUnavailable
				}
				return nil
			})
			stop := a.run(a.newWorker(logs, 0))
			time.Sleep(time.Hour)
			stop()
			logs.SetHook(nil)
		})
		defer a.run(a.newWorker(logs, 0))()
		time.Sleep(shard.MinEraseWithin)
		a.expectStored("")
	})
}

// NZ2. A checkpoint has conditions and the names of fields, and no dataset in its name.
func TestAGivenUpBlobOfNoOwnerGoesByTheShortestSettingInItsShard(t *testing.T) {
	testAfterALoss(t, version.V4, func(a *afterALoss) {
		a.configure(0, shard.MinEraseWithin)
		time.Sleep(5 * time.Minute)
		a.expect(false, a.young, a.old)
	})
}

func TestADropTakesItsGivenUpBlocksAtOnce(t *testing.T) {
	for _, under := range []version.Cluster{version.V3, version.V4} {
		for _, ofTenant := range []bool{false, true} {
			simtime.Test(t, func(t *testing.T) {
				a, logs := beforeALoss(t, 2)
				a.acceptLoss(logs, under, func() {
					a.uploadOf(a.id, "ada", "bob")
					a.uploadOf(shard.DatasetID{Tenant: 2, Name: "d"}, "other")
				})
				n, dropped := a.newWorker(logs, 0), new(atomic.Bool)
				n.cfg.Dropped = func(tenant shard.TenantID) bool { return tenant == a.id.Tenant && dropped.Load() }
				defer a.run(n)()
				if ofTenant {
					dropped.Store(true)
					n.TenantsChanged()
				} else {
					a.must(dataset.New(a.writer).Drop(a.inEpoch(), a.id, "token"))
				}
				time.Sleep(shard.MinEraseWithin)
				a.expectStored("other")
				if left, err := a.writer.Metadata(t.Context(), a.id); err != nil || left.Exists {
					t.Errorf("the dataset is still there: %v", err)
				}
			})
		}
	}
}

// The later loss's own blocks expire, although its hold begins inside the earlier one's.
func TestBlocksThatAnEarlierBuildGaveUpStayUntilTheyAreDiscarded(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		a, logs := beforeALoss(t, 2)
		a.configure(0, shard.MinEraseWithin)
		a.acceptLoss(logs, version.V3, func() { a.uploadOf(a.id, "ada") })
		time.Sleep(2 * time.Minute)
		last := a.append(a.lost, &shard.Pin{Reader: "kept"})
		a.uploadOf(a.id, "bob")
		a.must(cmp.Or(logs.Lose(a.lost, last), clusterOf(a.writer).Reconcile(t.Context())))
		n := a.newWorker(logs, 0)
		defer a.run(n)()
		a.retire(a.deleteWhere("who = 'ada'", shard.Interval{}))
		time.Sleep(time.Hour)
		a.expectStored("ada")
		a.expectListed(a.id, 1)
		if warning := n.Warning(); !strings.Contains(warning, "--discard-given-up") || !slices.ContainsFunc(a.holds(), shard.CollectionHold.AwaitsOperator) {
			t.Errorf("the warning is %q", warning)
		}
		a.must(clusterOf(a.writer).DiscardGivenUp(t.Context(), a.lost, a.holds()))
		time.Sleep(15 * time.Minute)
		a.expectStored("")
		a.expectListed(a.id, 0)
	})
}

// Builds before ab18a17 put no dataset in a block's name, so such a block may have any dataset's events.
func TestAnEarlierBuildsBlockOfNoKnownDatasetKeepsDeletesListed(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		a, logs := beforeALoss(t, 2)
		a.acceptLoss(logs, version.V3, func() { a.uploadOf(shard.DatasetID{Name: "random"}, "ada") })
		defer a.run(a.newWorker(logs, 0))()
		a.retire(a.deleteWhere("who = 'ada'", shard.Interval{}))
		time.Sleep(time.Hour)
		a.expectListed(a.id, 1)
	})
}
