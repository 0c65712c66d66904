package elastic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func (f *fleet) appendTo(s logtypes.Shard, r shard.Record) {
	c := writer.New(writer.Config{Log: f.logs, Blobs: f.blobs, Layout: fleetLayout})
	if outcome := orPanic(c.Append(f.t.Context(), s, r)).Outcome; outcome != shard.Applied {
		f.t.Fatalf("a %T is %v", r, outcome)
	}
}

// serve has all shards serve for so long, but for some.
func (f *fleet) serve(lasting time.Duration, but ...logtypes.Shard) {
	tick := idempotency.TickFor(time.Hour)
	for range lasting / tick {
		time.Sleep(tick)
		for s := range logtypes.Shard(fleetLayout.Shards) {
			if !slices.Contains(but, s) {
				f.appendTo(s, &shard.Heartbeat{Witnessed: logtypes.TimeOf(time.Now()), KeyWindow: time.Hour})
			}
		}
	}
}

// OPR1. The home's service trails, so its claims outlast the other shards' receipts.
func TestAClaimThatOutlastsItsReceiptIsNotTakenForALostBlock(t *testing.T) {
	for _, width := range []shard.Width{4, 2} {
		withPairs(t, func(f *fleet, node *ledger) {
			f.serve(10*time.Minute, homeOfD)
			f.serve(40 * time.Minute)
			orPanic(0, f.resize(node, "d", width))
			all := between(0, 21)
			f.wantDoubted(node, documents(all...))
			for range 30 {
				f.serve(time.Minute)
				f.doubted(node, documents(all...))
				f.wantOnce(all)
			}
		})
	}
}

// OPR1.
func TestAClaimBehindAMisdatedOneIsNotTakenForALostBlock(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		ahead := shard.BatchClaim{Date: idempotency.Date{Earliest: logtypes.TimeOf(time.Now().AddDate(1, 0, 0))}, Events: []shard.EventID{{1}}}
		f.appendTo(homeOfD, &shard.Claim{Dataset: datasetD, Batches: []shard.BatchClaim{ahead}, KeyWindow: time.Hour, Room: 100})
		f.wantDoubted(node, documents(1))
		f.serve(50 * time.Minute)
		f.wantDoubted(node, documents(1, 2))
		f.serve(30 * time.Minute)
		f.wantDoubted(node, documents(1, 2))
		f.wantOnce([]int{1, 2})
	})
}

// OPR1. Once the id is forgotten, a resend claims it before it finds its own receipt, which then ends first.
func TestTheClaimOfAnotherResendIsNotTakenForALostBlock(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		f.wantDoubted(node, documents(1, 2))
		f.serve(10 * time.Minute)
		f.wantDoubted(node, documents(1))
		f.serve(40 * time.Minute)
		f.wantDoubted(node, documents(1, 3))
		f.serve(18 * time.Minute)
		f.wantDoubted(node, documents(1))
		f.serve(20 * time.Minute)
		f.wantDoubted(node, documents(1, 3))
		f.wantOnce([]int{1, 2, 3})
	})
}

// No lookup could save these, since they are equal.
func TestAResendSavesWhatWasLostUntilTheWindowEnds(t *testing.T) {
	for loser := range logtypes.Shard(fleetLayout.Shards) {
		if loser == homeOfD {
			continue
		}
		withNode(t, func(f *fleet, node *ledger) {
			orPanic(0, f.resize(node, "d", 4))
			f.serve(2 * time.Hour)
			kept, all := orPanic(f.logs.Committed(f.t.Context(), loser)), ""
			for n := range 40 {
				all += document(fmt.Sprint(n), `{"id":7}`)
				f.wantDoubted(node, document(fmt.Sprint(n), `{"id":7}`))
			}
			var resends []string
			for n := range 10 {
				resends = append(resends, all+documents(100+n))
				f.wantDoubted(node, resends[n])
			}
			orPanic(0, f.logs.Lose(loser, kept))
			orPanic(0, (&rollback.Cluster{Log: f.logs, Blobs: f.blobs, Layout: fleetLayout, KeyWindow: time.Hour}).Reconcile(f.t.Context()))
			f.serve(59 * time.Minute)
			survived := f.stored()
			witness := slices.IndexFunc(between(100, 110), func(n int) bool { return survived[n] == 1 })
			if survived[7] == 40 || witness < 0 {
				f.t.Fatalf("these have survived: %v", survived)
			}
			f.wantDoubted(f.add(quota.Limits{}), resends[witness])
			if got := f.stored()[7]; got != 40 {
				f.t.Errorf("%d of 40 are stored", got)
			}
		})
	}
}

// The first requests are resent after their window, while only their receipts are left.
func TestTheClaimOfALateResendIsNotTakenForALostBlock(t *testing.T) {
	var twice []int
	withNode(t, func(f *fleet, node *ledger) {
		orPanic(0, f.resize(node, "d", 4))
		sendEach := func() {
			for n := range 20 {
				f.wantDoubted(node, documents(n))
			}
		}
		f.serve(time.Minute)
		sendEach()
		f.serve(10*time.Minute, fleetLayout.ReadSet(datasetD, 4)[1:]...)
		f.serve(56 * time.Minute)
		sendEach()
		all, first := documents(between(0, 21)...), f.stored()
		f.wantDoubted(node, all)
		f.serve(20 * time.Minute)
		f.doubted(node, all)
		stored := f.stored()
		for n := range 20 {
			if stored[n] > first[n] {
				twice = append(twice, n)
			}
		}
	})
	wantNone(t, "%v are saved again", twice)
}
