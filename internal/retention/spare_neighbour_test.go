package retention

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// deleteBlindly has another dataset of the same home retire a delete while the store can't be listed.
func (a *afterALoss) deleteBlindly() {
	other := shard.DatasetID{Tenant: 2, Name: "other"}
	for a.writer.Layout.Home(other) != a.home {
		other.Tenant++
	}
	a.store.SetHook(func(_ context.Context, op blobtest.Op, _ string) error {
		if op == blobtest.List {
			return errors.New("the store is away")
		}
		return nil
	})
	a.neighbour(other.Tenant, other.Name).delete(shard.Interval{})
	time.Sleep(time.Minute)
	a.store.SetHook(nil)
}

// TJ3.
func TestGivenUpBlocksOutlastAFailedSearchForAnotherDatasetsDelete(t *testing.T) {
	ownDelete := func(a *afterALoss) { a.retire(a.deleteWhere("age = '240h0m0s'", shard.Interval{})) }
	for what, steps := range map[string][]func(*afterALoss){
		"before their own": {(*afterALoss).deleteBlindly, ownDelete},
		"after their own":  {ownDelete, (*afterALoss).deleteBlindly},
	} {
		t.Run(what, func(t *testing.T) {
			testAfterALossOf(t, ownerOfD, 2, func(a *afterALoss) {
				for _, step := range steps {
					step(a)
					time.Sleep(25 * time.Minute)
				}
				a.expect(true, a.young)
				a.expect(false, a.old)
				a.eraseADelete()
				a.expectSoon(a.young)
			})
		})
	}
	t.Run("unless their names are of no known dataset", func(t *testing.T) {
		testAfterALossOf(t, ownerOfD^1, 2, func(a *afterALoss) {
			a.deleteBlindly()
			time.Sleep(25 * time.Minute)
			a.expect(false, a.young, a.old)
		})
	})
}
