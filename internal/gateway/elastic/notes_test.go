package elastic

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// prepareLoss returns a function that takes some shards back to now, as an accepted loss does.
func (f *fleet) prepareLoss(losers ...logtypes.Shard) (lose func()) {
	kept := map[logtypes.Shard]logtypes.Position{}
	for _, s := range losers {
		kept[s] = orPanic(f.logs.Committed(f.t.Context(), s))
	}
	return func() {
		for s, position := range kept {
			orPanic(0, f.logs.Lose(s, position))
		}
		orPanic(0, (&rollback.Cluster{Log: f.logs, Blobs: f.blobs, Layout: fleetLayout, KeyWindow: time.Hour}).Reconcile(f.t.Context()))
	}
}

// forgetOldKeys sends each of the dataset's shards a batch, which raises its horizon.
func (f *fleet) forgetOldKeys(node *ledger) {
	first := 1000 + len(f.rows())
	for n := range 20 {
		f.wantDoubted(node, documents(first+n))
	}
}

// afterAFailedTry has had a body with a repeat, document 1 and another fail between its
// claim and its Data record. others are the shards but for its own. test reports whether document 1 was lost.
func afterAFailedTry(t *testing.T, test func(f *fleet, node *ledger, body string, others []logtypes.Shard) bool) {
	tried := false
	for i := range 6 {
		withNode(t, func(f *fleet, node *ledger) {
			orPanic(0, f.resize(node, "d", 4))
			f.serve(time.Minute)
			f.wantDoubted(node, documents(0))
			body, others := documents(0, 1, 100+i), fleetLayout.ReadSet(datasetD, 4)
			f.logs.SetHook(func(_ context.Context, call logtest.Call) error {
				r, _ := shard.Decode(call.Record)
				if _, isData := r.(*shard.Data); !isData {
					return nil
				}
				others = slices.DeleteFunc(others, func(s logtypes.Shard) bool { return s == call.Shard })
				return log.ErrUnavailable
			})
			if saved, _ := f.try(node, node, body); len(saved) > 0 || len(others) != 3 {
				f.t.Fatalf("%v are saved, in none of %v", saved, others)
			}
			f.logs.SetHook(nil)
			if test(f, f.add(quota.Limits{}), body, others) {
				tried = true
			}
		})
	}
	if !tried {
		t.Error("no keys led to such shards")
	}
}

// LAT1.
func TestTheClaimOfAFailedTryDoesNotStandForWhatItsRetryLeftOut(t *testing.T) {
	afterAFailedTry(t, func(f *fleet, node *ledger, body string, others []logtypes.Shard) bool {
		lose := f.prepareLoss(others...)
		for range 2 {
			f.wantDoubted(node, documents(1))
			f.wantDoubted(node, body)
		}
		lose()
		wasLost := f.stored()[1] == 0 && slices.Contains(others, homeOfD)
		for range 2 {
			if slices.Contains(f.doubted(f.add(quota.Limits{}), body), 1) && wasLost {
				f.t.Error("the lost document gets 409")
			}
		}
		if wasLost {
			f.wantOnce([]int{0, 1})
		}
		return wasLost
	})
}

// Another request takes all of the failed try's documents. The home loses that, and the service since.
func TestTheClaimOfAFailedTryDoesNotOutlastTheNoteThatItWasStopped(t *testing.T) {
	var untold []int
	afterAFailedTry(t, func(f *fleet, node *ledger, body string, others []logtypes.Shard) bool {
		lose := f.prepareLoss(others...)
		f.wantDoubted(node, strings.TrimPrefix(body, documents(0)))
		f.serve(30 * time.Minute)
		f.wantDoubted(node, body)
		lose()
		f.serve(45 * time.Minute)
		node = f.add(quota.Limits{})
		f.forgetOldKeys(node)
		if !slices.Contains(f.doubted(node, body), 1) && f.stored()[1] == 0 {
			untold = []int{1}
		}
		return true
	})
	wantNone(t, "%v succeed, and are absent", untold)
}

// LAT3.
func TestTheNoteOfWhatWasLeftOutLastsAsLongAsARetrysReceipt(t *testing.T) {
	afterAFailedTry(t, func(f *fleet, node *ledger, body string, others []logtypes.Shard) bool {
		f.serve(50 * time.Minute)
		lose := f.prepareLoss(slices.DeleteFunc(others, func(s logtypes.Shard) bool { return s == homeOfD })...)
		f.wantDoubted(node, documents(1))
		f.wantDoubted(node, body)
		lose()
		f.serve(55 * time.Minute)
		f.forgetOldKeys(node)
		wasLost := f.stored()[1] == 0
		f.doubted(f.add(quota.Limits{}), body)
		if wasLost {
			f.wantOnce([]int{0, 1})
		}
		return wasLost
	})
}

// resendAfterAnOutage has a dataset's shards out for longer than the window, while the others
// serve. A loss and those widths follow. It returns the documents that a resend then gets 409 for.
func resendAfterAnOutage(t *testing.T, widths ...shard.Width) (doubted []int) {
	withNode(t, func(f *fleet, node *ledger) {
		orPanic(0, f.resize(node, "d", 2))
		f.serve(time.Minute)
		own := fleetLayout.ReadSet(datasetD, 2)
		lose, all := f.prepareLoss(own[1]), ""
		for n := range 40 {
			all += document(fmt.Sprint(n), `{"id":7}`)
			f.wantDoubted(node, document(fmt.Sprint(n), `{"id":7}`))
		}
		for n := range 10 {
			f.wantDoubted(node, all+documents(100+n))
		}
		f.serve(2*time.Hour, own...)
		lose()
		node = f.add(quota.Limits{})
		for _, width := range widths {
			orPanic(0, f.resize(node, "d", width))
			f.forgetOldKeys(node)
		}
		survived := f.stored()
		witness := slices.IndexFunc(between(100, 110), func(n int) bool { return survived[n] == 1 })
		if survived[7] == 40 || witness < 0 {
			f.t.Fatalf("these have survived: %v", survived)
		}
		for range 2 {
			doubted = f.doubted(node, all+documents(100+witness))
			if got := f.stored()[7]; got != 40-len(doubted) {
				f.t.Errorf("%d of 40 are stored, and %v get 409", got, doubted)
			}
		}
	})
	return doubted
}

// LAT2.
func TestAResendSavesWhatWasLostAfterAnOutageAndMorePartitions(t *testing.T) {
	if doubted := resendAfterAnOutage(t, 4); len(doubted) > 0 {
		t.Errorf("%v get 409", doubted)
	}
}

func TestAResendSavesWhatWasLostAfterAnOutageAndPartitionsThatCameAndWent(t *testing.T) {
	wantNone(t, "%v get 409", resendAfterAnOutage(t, 4, 2))
}

// The shards that gave their keys away trail, and so does the home, whose claims outlast the takers' receipts.
func TestAReceiptThatEndedInItsNewShardIsNotTakenForALostBlock(t *testing.T) {
	withPairs(t, func(f *fleet, node *ledger) {
		orPanic(0, f.resize(node, "d", 4))
		f.serve(50*time.Minute, homeOfD)
		all := between(0, 21)
		f.wantDoubted(node, documents(all...))
		f.serve(30*time.Minute, homeOfD)
		f.forgetOldKeys(node)
		f.doubted(node, documents(all...))
		f.wantOnce(all)
	})
}
