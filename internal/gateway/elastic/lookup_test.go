package elastic

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

var (
	datasetD = shard.DatasetID{Tenant: 1, Name: "d"}
	homeOfD  = fleetLayout.Home(datasetD)
)

func orPanic[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func withNode(t *testing.T, test func(*fleet, *ledger)) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		test(f, f.add(quota.Limits{}))
	})
}

func (f *fleet) deleteWhere(node *ledger, where string) {
	orPanic(node.Delete(f.arrive(), ingest.Tenant{ID: 1}, ingest.Deletion{Dataset: "d", Where: where, Key: where}))
}

// erase does the work of a compactor and of retention in the home, whose deletes take the rows that taken picks. It returns the new block's name.
func (f *fleet) erase(taken func(block.Row) bool) string {
	ctx, c := f.t.Context(), f.client()
	all := shard.AskBlocks{Dataset: datasetD, Last: int64(shard.Always.To)}
	stamp := orPanic(shard.Ask(ctx, f.logs, homeOfD, &all))
	var inputs []block.MergeInput
	var erased []block.Mark
	for _, b := range all.Found.Blocks {
		opened := orPanic(block.Open(orPanic(f.blobs.Get(ctx, b.Blob.Name(homeOfD), 0, int64(b.Bytes)))))
		drop := make([]uint64, opened.Rows/64+1)
		for i, row := range orPanic(opened.ReadRows()) {
			if taken(row) {
				drop[i/64] |= 1 << (i % 64)
			}
		}
		orPanic(0, opened.EachMark(opened.All(), opened.Get, func(i int, mark block.Mark) {
			if drop[i/64]>>(i%64)&1 == 1 {
				erased = append(erased, mark)
			}
		}))
		inputs = append(inputs, block.MergeInput{Block: opened, Drop: drop})
	}
	merged := orPanic(ingest.Describe(orPanic(orPanic(block.NewMerge(inputs)).Write(nil, block.MaxRows, block.Small))[0].Data()))
	merged.Upload.Blob, merged.Upload.Bytes = orPanic(c.NewBlob(ctx, homeOfD, 0)), uint32(len(merged.Bytes))
	name := merged.Upload.Blob.Name(homeOfD)
	orPanic(0, f.blobs.Put(ctx, name, merged.Bytes))
	merge := &shard.Compaction{Dataset: datasetD, Stamp: stamp, Outputs: []shard.Upload{merged.Upload}, Tombstones: orPanic(c.PutTombstones(ctx, datasetD, homeOfD, &block.Traces{Marks: erased}))}
	for _, b := range all.Found.Blocks {
		merge.Inputs = append(merge.Inputs, b.ID)
	}
	orPanic(c.Append(ctx, homeOfD, merge))
	f.collect(homeOfD)
	if left := orPanic(dataset.New(c).Unerased(ctx, datasetD)); len(left) > 0 {
		f.t.Fatalf("%v are not erased", left)
	}
	return name
}

// collect tells a shard that all of its garbage so far is erased.
func (f *fleet) collect(s logtypes.Shard) {
	ctx, c := f.t.Context(), f.client()
	add := func(r shard.Record) writer.Result { return orPanic(c.Append(ctx, s, r)) }
	through := orPanic(f.logs.Committed(ctx, s))
	for range 2 {
		mark := add(&shard.Mark{})
		add(&shard.Checkpoint{At: mark.Position, Digest: mark.Digest, Blob: orPanic(c.NewBlob(ctx, s, 0))})
	}
	add(&shard.Release{Grace: time.Hour})
	add(&shard.Collected{Through: through})
}

func hasID(n int64) func(block.Row) bool {
	return func(r block.Row) bool { return r.Fields["id"] == n }
}

// IDS5. The block is too large to be read at once.
func TestAfterAnErasureARepeatIsToldOnlyOfWhatIsGone(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		var all []string
		for n := range 60_000 {
			more := []string{`"time":"1999-12-31T00:00:00Z"`, `"x":2.0`, `"x":2.50,"y":{"z":true}`}[n%3]
			all = append(all, document(fmt.Sprint(n), fmt.Sprintf(`{"id":%d,"noise":"%s%s",%s}`, n, rand.Text(), rand.Text(), more)))
		}
		for some := range slices.Chunk(all, 20_000) {
			f.wantDoubted(node, strings.Join(some, ""))
		}
		f.deleteWhere(node, "id IN (19998, 20002)")
		name := f.erase(func(r block.Row) bool { return hasID(19998)(r) || hasID(20002)(r) })
		f.wantDoubted(node, strings.Join(all[19990:20010], "")+all[20000], 19998, 20002)
		f.deleteWhere(node, "id = 19999")
		f.wantDoubted(node, strings.Join(all[:20000], ""), 19998, 19999)
		orPanic(0, f.blobs.Delete(f.t.Context(), []string{name}))
		if _, err := f.try(node, node, all[1]); !apierr.Is(err, apierr.Unavailable) {
			f.t.Errorf("while its block is unreadable, a repeat got %v", err)
		}
	})
}

func TestAnEqualDocumentOfAnotherArrivalDoesNotStandForADeletedOne(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		var body string
		for n := range 3 {
			time.Sleep(time.Second)
			body += document(fmt.Sprint(n), `{"id":7}`)
			f.wantDoubted(node, body)
		}
		second := f.rows()[1].Time
		around := func(d time.Duration) string { return time.Unix(0, second).Add(d).UTC().Format(time.RFC3339Nano) }
		f.deleteWhere(node, fmt.Sprintf("id = 7 AND time BETWEEN '%s' AND '%s'", around(-time.Second/2), around(time.Second/2)))
		f.wantDoubted(node, body, 1)
		f.erase(func(r block.Row) bool { return r.Time == second })
		f.wantDoubted(node, body, 1)
	})
}

// afterALostClaim has had the home lose document 1 and its claim. The body had left that out, and has its receipt in another shard.
func afterALostClaim(t *testing.T, deleted string, test func(f *fleet, body string)) {
	tried := false
	for i := range 48 {
		withNode(t, func(f *fleet, node *ledger) {
			f.send(node, documents(0))
			orPanic(0, f.repartition(4))
			one := document("1", []string{`{"id":1}`, `{"id":1,"time":"1999-12-31T00:00:00Z"}`}[i%2])
			node, before, body := f.add(quota.Limits{}), f.records(), one+documents(200+i)
			f.send(node, one+documents(100+i))
			f.deleteWhere(node, deleted)
			f.doubted(node, body)
			kept := f.records()
			kept[homeOfD] = before[homeOfD]
			for s := range kept {
				kept[s] = append(kept[s], logtypes.Entry{Record: shard.Encode(&shard.BeginEpoch{Round: 1, Epoch: 1, KeyWindow: time.Hour})})
			}
			f.keepOnly(kept)
			if stored := f.stored(); stored[1] == 0 && stored[200+i] == 1 {
				tried = true
				test(f, body)
				if f.stored()[200+i] != 1 {
					f.t.Errorf("these are stored: %v", f.stored())
				}
			}
		})
	}
	if !tried {
		t.Error("no keys led to such shards")
	}
}

// IDS3.
func TestResendsSaveWhatWasLostWithItsClaimUnlessItWasDeleted(t *testing.T) {
	for deleted, want := range map[string]int{"id = 50": 1, "id = 1": 0} {
		afterALostClaim(t, deleted, func(f *fleet, body string) {
			for range 2 {
				var resends sync.WaitGroup
				for _, node := range []*ledger{f.add(quota.Limits{}), f.add(quota.Limits{})} {
					resends.Go(func() {
						if doubted := f.doubted(node, body); slices.Contains(doubted, 1) != (want == 0) {
							f.t.Errorf("after a delete of %s, %v get 409", deleted, doubted)
						}
					})
				}
				resends.Wait()
				if f.stored()[1] != want {
					f.t.Errorf("after a delete of %s, these are stored: %v", deleted, f.stored())
				}
			}
		})
	}
}

func wantNone(t *testing.T, format string, numbers []int) {
	t.Helper()
	if len(numbers) > 0 {
		t.Errorf(format, numbers)
	}
}

// IDS3.
func TestAResendSucceedsForWhatOutlivedItsClaim(t *testing.T) {
	var doubted []int
	afterALostClaim(t, "id = 50", func(f *fleet, body string) { doubted = f.doubted(f.add(quota.Limits{}), body) })
	wantNone(t, "%v get 409, though they are there", doubted)
}

// IDS5.
func TestAnEqualDocumentOfTheSameTimeDoesNotStandForAnErasedOne(t *testing.T) {
	var untold []int
	withNode(t, func(f *fleet, node *ledger) {
		const source = `{"id":7,"time":"1999-12-31T00:00:00Z"}`
		f.wantDoubted(node, documents(0)+document("1", source))
		f.deleteWhere(node, "id = 7")
		f.erase(hasID(7))
		f.wantDoubted(node, document("2", source))
		f.wantDoubted(node, document("1", source)+document("2", source), 1)
		if len(f.doubted(node, document("1", source))) == 0 {
			untold = []int{1}
		}
	})
	wantNone(t, "%v succeed, though only an equal document is there", untold)
}

// IDS5.
func TestAfterAnErasureADocumentWithNeitherIDNorTimeIsFound(t *testing.T) {
	var doubted []int
	withNode(t, func(f *fleet, node *ledger) {
		conflicts := func() bool {
			r := httptest.NewRequest("POST", "/_bulk", strings.NewReader(wideItems("d", 1, 2))).WithContext(f.arrive())
			r.Header.Set("Idempotency-Key", "k")
			outcome := orPanic(Bulk(intake.New(node, 64<<20, nil, nil), r, ingest.Tenant{ID: 1}, node.limits))
			defer outcome.release()
			return outcome.items[0].conflict() != nil
		}
		f.send(node, documents(7))
		conflicts()
		f.deleteWhere(node, "id = 7")
		if conflicts() {
			f.t.Fatal("it gets 409 before the erasure")
		}
		f.erase(hasID(7))
		if conflicts() {
			doubted = []int{1}
		}
		f.wantOnce([]int{1})
	})
	wantNone(t, "%v get 409, though they are there", doubted)
}

// ZAP1.
func TestALookupThatCannotEndInTimeGets503(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		f.wantDoubted(node, documents(1, 2))
		f.deleteWhere(node, "id = 1")
		f.erase(hasID(1))
		f.blobs.SetHook(func(ctx context.Context, op blobtest.Op, _ string) error {
			if op == blobtest.Get {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		if _, err := f.try(node, node, documents(1, 2, 3)); !apierr.Is(err, apierr.Unavailable) {
			f.t.Errorf("without the blocks, the request got %v", err)
		}
		f.blobs.SetHook(nil)
		f.wantDoubted(node, documents(1, 2, 3), 1)
		f.wantOnce([]int{2, 3})
	})
}
