package elastic

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// failFor has a retry fail every ten minutes, while other batches of the dataset d age its keys.
func (f *fleet) failFor(spell time.Duration, retry func() error) {
	f.t.Helper()
	serving := f.add(quota.Limits{})
	for end := time.Now().Add(spell); time.Now().Before(end); {
		if retry() == nil {
			f.t.Fatal("a retry succeeds")
		}
		for range 10 {
			time.Sleep(time.Minute)
			f.send(serving, documents(int(time.Now().Unix())))
		}
	}
}

// tryWithoutBlobs makes a try whose block the store does not take.
func (f *fleet) tryWithoutBlobs(node *ledger, body string, failure error) error {
	f.blobs.SetHook(func(context.Context, blobtest.Op, string) error { return failure })
	defer f.blobs.SetHook(nil)
	_, err := f.try(node, node, body)
	return err
}

// HLD2.
func TestIDsDoNotAgeWhileTheirNewBatchFails(t *testing.T) {
	for _, failure := range []error{blob.ErrFull, blob.ErrBusy, context.DeadlineExceeded} {
		withNode(t, func(f *fleet, node *ledger) {
			f.send(node, documents(1, 2))
			f.failFor(30*time.Minute, func() error { return failure }) // only to let time pass
			f.send(node, documents(3))
			f.failFor(2*time.Hour, func() error { return f.tryWithoutBlobs(node, documents(0, 3, 2, 1, 4), failure) })
			f.send(node, documents(between(0, 6)...))
			f.wantOnce(between(0, 6))
		})
	}
}

// PRL1.
func TestIDsDoNotAgeWhenAHandoverHasRenewedTheirReceipt(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		pass := func(spell time.Duration) { f.failFor(spell, func() error { return blob.ErrFull }) }
		f.send(node, documents(0))
		pass(time.Hour)
		orPanic(0, f.repartition(4))
		orPanic(0, f.repartition(1)) // so that each batch ages the home
		for range 3 {                // a retry in each half of the window
			if f.tryWithoutBlobs(node, documents(0, 1), blob.ErrFull) == nil {
				t.Fatal("a retry succeeds")
			}
			pass(30 * time.Minute)
		}
		f.send(node, documents(0, 1))
		f.wantOnce([]int{0, 1})
	})
}

// PRL2.
func TestFailingRetriesAppendFewStalls(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		f.send(node, documents(0))
		f.failFor(20*time.Minute, func() error { return blob.ErrFull }) // only to let time pass
		var stalls atomic.Int32
		f.logs.SetHook(func(_ context.Context, call logtest.Call) error {
			if record, _ := shard.Decode(call.Record); call.Done {
				if _, isStall := record.(*shard.Stall); isStall {
					stalls.Add(1)
				}
			}
			return nil
		})
		for range 20 {
			if f.tryWithoutBlobs(node, documents(0, 1), blob.ErrFull) == nil {
				t.Fatal("a retry succeeds")
			}
		}
		if stalls.Load() != 1 {
			t.Errorf("20 tries appended %d stalls", stalls.Load())
		}
	})
}

func TestABatchThatFailsForGoodDoesNotKeepIDsForEver(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		f.send(node, documents(0, 1))
		f.failFor(26*time.Hour, func() error { return f.tryWithoutBlobs(node, documents(1, 2), blob.ErrFull) })
		f.send(node, documents(0))
		if times := f.stored()[0]; times != 2 {
			t.Errorf("a document that came again after 26 windows counts %d times", times)
		}
	})
}

func TestABatchOfNewIDsThatFailsKeepsNoOthers(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		f.send(node, documents(0, 1))
		f.failFor(2*time.Hour, func() error { return f.tryWithoutBlobs(node, documents(2, 3), blob.ErrFull) })
		f.send(node, documents(0))
		if times := f.stored()[0]; times != 2 {
			t.Errorf("a document that came again after two windows counts %d times", times)
		}
	})
}

// HLD3. Loki and OTLP save by SaveSifted.
func TestARepeatKeepsItsKeyWhileAShardThatItsDatasetHasLeftIsSilent(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		in, tenant := intake.New(node, 64<<20, nil, nil), ingest.Tenant{ID: 1}
		push := func(key string) (intake.Saved, error) {
			memory := in.Reserve(tenant)
			defer memory.Release()
			return in.SaveSifted(f.arrive(), intake.Batch{
				Protocol: intake.Loki, Tenant: tenant, Dataset: "d", Key: key, Lines: []byte(`{"id":1}` + "\n"), Memory: memory, Identified: true,
			}, nil)
		}
		f.send(node, documents(0))
		orPanic(0, f.repartition(4))
		id, key := shard.DatasetID{Tenant: 1, Name: "d"}, "k"
		for n := 0; fleetLayout.Owner(id, shard.KeyOf(key), 4) == fleetLayout.Home(id); n++ {
			key = fmt.Sprint(n)
		}
		first := orPanic(push(key)).Receipt
		f.deleteWhere(node, "true")
		orPanic(0, f.repartition(1))

		f.logs.SetHook(func(ctx context.Context, call logtest.Call) error {
			if call.Shard == first.Shard {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		f.failFor(2*time.Hour, func() error { _, err := push(key); return err })
		f.logs.SetHook(nil)
		if again, err := push(key); err != nil || again.Receipt.Position != first.Position || !again.Receipt.Duplicate || again.Doubted != 1 {
			t.Errorf("the repeat of a deleted event got %+v, %v", again, err)
		}
	})
}

// HLD2.
func TestDocumentsCountOnceAfterARateHasRefusedTheirNewBatch(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		node := f.add(quota.Limits{quota.EventsPerSecond: 1})
		f.send(node, timedDocuments(between(0, 7000)...))
		f.failFor(90*time.Minute, func() error {
			if _, err := f.try(node, node, timedDocuments(0, 7000)); apierr.Is(err, apierr.OverLimit) {
				return err
			}
			return nil
		})
		time.Sleep(time.Hour)
		f.send(node, timedDocuments(0, 7000))
		f.wantOnce([]int{0, 7000})
	})
}

// HLD2.
func TestDocumentsCountOnceAfterALargerIndexHasFailedTheirNewRequest(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		large := strings.ReplaceAll(document("large", fmt.Sprintf(`{"id":1,"pad":%q}`, strings.Repeat("x", 1<<10))), `"d"`, `"e"`)
		body := timedDocuments(0) + strings.Repeat(large, largeBytes>>10+1)
		f.send(node, timedDocuments(0))
		f.failFor(2*time.Hour, func() error { return f.tryWithoutBlobs(node, body, blob.ErrFull) })
		f.send(node, body)
		f.wantOnce([]int{0})
	})
}
