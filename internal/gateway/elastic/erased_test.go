package elastic

import (
	"context"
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
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const allTimes = "time < '2100-01-01T00:00:00Z'"

func isTombstone(c *shard.Catalog, name shard.BlobID) bool {
	return slices.ContainsFunc(c.Datasets(), func(id shard.DatasetID) bool {
		d := c.Dataset(id)
		return slices.ContainsFunc(d.Tombstones(), func(t *shard.Tombstone) bool { return t.Blob == name })
	})
}

func (f *fleet) client() *writer.Client {
	return writer.New(writer.Config{Log: f.logs, Blobs: f.blobs, Layout: fleetLayout})
}

// strip does retention's work on whole tombstones, and deletes their blobs.
func (f *fleet) strip() {
	ctx, stripped := f.t.Context(), 0
	for s := range logtypes.Shard(fleetLayout.Shards) {
		q := shard.AskBlocks{Dataset: datasetD, First: shard.AllTimes.First, Last: shard.AllTimes.Last}
		orPanic(shard.Ask(ctx, f.logs, s, &q))
		orPanic(f.client().StripTombstones(ctx, datasetD, s, q.Found.Tombstones(), time.Hour))
		for _, t := range q.Found.Tombstones() {
			orPanic(0, f.blobs.Delete(ctx, []string{t.Blob.Name(s)}))
			stripped++
		}
	}
	if stripped == 0 {
		f.t.Fatal("there were no tombstones")
	}
}

func (f *fleet) replaceAll(node *ledger) {
	orPanic(node.Ingest(f.arrive(), ingest.Tenant{ID: 1}, ingest.Request{Dataset: "d", Key: "k", Body: strings.NewReader(`{"id":-1}`), Replaces: true}))
}

// KN8. The document's claim has lost its room, and all of this happens within its key window.
func TestAnErasedDocumentStaysDeletedAfterMoreIDsThanThereIsRoomFor(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f, node := crowdedFleet(t)
		f.deleteWhere(node, "id = 1")
		f.erase(hasID(1))
		if _, err := f.try(node, node, documents(1)); f.stored()[1] > 0 {
			t.Errorf("the deleted document is back, and its resend got %v", err)
		}
	})
}

// KN8. A delete whose times cover a whole block removes it unread.
func TestADocumentOfADeletedBlockStaysDeletedAfterMoreIDsThanThereIsRoomFor(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f, node := crowdedFleet(t)
		f.deleteWhere(node, allTimes)
		f.wantDoubted(node, documents(1, 20_000), 1)
		f.strip()
		f.wantDoubted(node, documents(2, 20_001), 2)
		f.wantOnce([]int{20_000, 20_001})
	})
}

// withForgottenDocuments has saved those below 16 in four shards, and their claims have gone.
func withForgottenDocuments(t *testing.T, test func(*fleet, *ledger)) {
	withNode(t, func(f *fleet, node *ledger) {
		orPanic(0, f.resize(node, "d", 4))
		for n := range 16 {
			f.send(node, timedDocuments(n))
		}
		f.serve(3 * time.Hour)
		test(f, node)
	})
}

// KN8.
func TestDocumentsThatWereRemovedUnreadStayDeletedForAKeyWindow(t *testing.T) {
	for name, remove := range map[string]func(*fleet, *ledger){
		"delete":      func(f *fleet, node *ledger) { f.deleteWhere(node, allTimes) },
		"replacement": (*fleet).replaceAll,
	} {
		t.Run(name, func(t *testing.T) {
			withForgottenDocuments(t, func(f *fleet, node *ledger) {
				remove(f, node)
				f.wantDoubted(node, timedDocuments(0, 1, 2, 3, 100), 0, 1, 2, 3)
				f.strip()
				f.serve(50 * time.Minute)
				f.wantDoubted(node, timedDocuments(4, 5, 6, 7, 101), 4, 5, 6, 7)
				f.serve(20 * time.Minute)
				f.wantDoubted(node, timedDocuments(8, 9))
				if stored := f.stored(); stored[0]+stored[4] != 0 || stored[8]*stored[9]*stored[100]*stored[101] != 1 {
					t.Errorf("these are stored: %v", stored)
				}
			})
		})
	}
}

// KN8. The home takes batches again while the other shards still have the old blocks.
func TestAReplacedDocumentStaysDeletedBeforeItsShardHasHeard(t *testing.T) {
	withForgottenDocuments(t, func(f *fleet, node *ledger) {
		heard := make(chan struct{})
		f.logs.SetHook(func(_ context.Context, call logtest.Call) error {
			r, _ := shard.Decode(call.Record)
			if adopt, isAdopt := r.(*shard.Adopt); isAdopt && adopt.Settings.Generation != 0 {
				<-heard
			}
			return nil
		})
		var calls sync.WaitGroup
		calls.Go(func() { f.replaceAll(node) })
		time.Sleep(100 * time.Millisecond)
		for n := range 16 { // Some of these go to the home.
			calls.Go(func() { f.wantDoubted(node, timedDocuments(n, 100+n), n) })
		}
		time.Sleep(time.Second)
		close(heard)
		calls.Wait()
	})
}

// KN8.
func TestAShardStaysInTheReadSetWhileItHasTombstones(t *testing.T) {
	withForgottenDocuments(t, func(f *fleet, node *ledger) {
		orPanic(0, f.resize(node, "d", 1))
		f.deleteWhere(node, allTimes)
		f.strip()
		ctx, c := f.t.Context(), f.client()
		for s := range logtypes.Shard(fleetLayout.Shards) {
			f.collect(s)
		}
		orPanic(0, dataset.New(c).Narrow(ctx, datasetD, orPanic(c.Metadata(ctx, datasetD))))
		f.wantDoubted(node, timedDocuments(between(0, 16)...), between(0, 16)...)
	})
}

func TestADropEndsTombstones(t *testing.T) {
	withForgottenDocuments(t, func(f *fleet, node *ledger) {
		f.deleteWhere(node, "time < '1999-01-01T00:00:08Z'")
		f.drop(node)
		time.Sleep(time.Minute)
		f.wantDoubted(node, timedDocuments(between(0, 16)...))
		f.wantOnce(between(0, 16))
	})
}

func TestMarksThatCannotBeKeptRefuseOnlyTheirTimesForAKeyWindow(t *testing.T) {
	for op, failure := range map[blobtest.Op]error{blobtest.Get: blob.ErrNotFound, blobtest.Put: blob.ErrFull} {
		t.Run(fmt.Sprint(failure), func(t *testing.T) {
			withForgottenDocuments(t, func(f *fleet, node *ledger) {
				f.deleteWhere(node, allTimes)
				f.blobs.SetHook(func(_ context.Context, tried blobtest.Op, _ string) error {
					if tried == op {
						return failure
					}
					return nil
				})
				f.strip()
				f.blobs.SetHook(nil)
				if _, err := f.try(node, node, timedDocuments(1)); !apierr.Is(err, apierr.Unavailable) {
					t.Errorf("the resend got %v", err)
				}
				f.send(node, timedDocuments(100))
				f.serve(70 * time.Minute)
				f.send(node, timedDocuments(2))
				f.wantOnce([]int{2, 100})
			})
		})
	}
}

// KN8. A shipper can't resend during an outage, so that is no part of the key window.
func TestADeletedDocumentStaysDeletedThroughAnOutage(t *testing.T) {
	withForgottenDocuments(t, func(f *fleet, node *ledger) {
		f.deleteWhere(node, "id = 1")
		f.deleteWhere(node, "time >= '1999-01-01T00:00:08Z'")
		time.Sleep(3 * time.Hour)
		f.wantDoubted(node, timedDocuments(1, 9, 100), 1, 9)
	})
}

// WRI2. The request's receipt has long gone, so only its mark tells the resend.
func TestARequestWithoutIDsStaysDeletedForAKeyWindow(t *testing.T) {
	for name, remove := range map[string]func(*fleet, *ledger){
		"hidden":         func(f *fleet, node *ledger) { f.deleteWhere(node, "id < 2") },
		"erased":         func(f *fleet, node *ledger) { f.deleteWhere(node, "id < 2"); f.erase(hasIDBelow(2)) },
		"removed unread": func(f *fleet, node *ledger) { f.deleteWhere(node, allTimes); f.strip() },
		"replaced":       (*fleet).replaceAll,
	} {
		t.Run(name, func(t *testing.T) {
			withNode(t, func(f *fleet, node *ledger) {
				f.send(node, timedLines(0, 1))
				f.send(node, timedLines(2))
				f.serve(3 * time.Hour)
				remove(f, node)
				f.serve(50 * time.Minute)
				rows := len(f.rows())
				if told := f.conflicts(node, timedLines(0, 1)); told != 2 || len(f.rows()) != rows {
					t.Errorf("%d items got 409, and %d rows became %d", told, rows, len(f.rows()))
				}
				f.serve(3 * time.Hour)
				if told := f.conflicts(node, timedLines(0, 1)); told != 0 || len(f.rows()) != rows+2 {
					t.Errorf("after the window %d items got 409, and %d rows became %d", told, rows, len(f.rows()))
				}
			})
		})
	}
}

// conflicts counts the items that a request gets 409 for.
func (f *fleet) conflicts(l *ledger, body string) int {
	r := httptest.NewRequest("POST", "/_bulk", strings.NewReader(body)).WithContext(f.arrive())
	w := httptest.NewRecorder()
	orPanic(Bulk(intake.New(l, 64<<20, nil, nil), r, ingest.Tenant{ID: 1}, l.limits)).ServeHTTP(w, r)
	return strings.Count(w.Body.String(), `"status":409`)
}

func hasIDBelow(n int64) func(block.Row) bool {
	return func(r block.Row) bool { return r.Fields["id"].(int64) < n }
}

// WRI10.
func TestADeleteOutlastsATryThatArrivedWithinItsWindow(t *testing.T) {
	for _, where := range []string{"id = 1", allTimes} {
		withForgottenDocuments(t, func(f *fleet, node *ledger) {
			f.deleteWhere(node, where)
			f.serve(time.Hour + 90*time.Second)
			f.wantDoubted(node, timedDocuments(1), 1)
		})
	}
}

// WRI2. Their claims have had their window, so the document that is still there counts again.
func TestADeletedDocumentWithoutATimeStaysDeletedHoweverLongAgoItWasSaved(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		withNode(t, func(f *fleet, node *ledger) {
			f.send(node, documents(1, 2))
			f.serve(3 * time.Hour)
			f.deleteWhere(node, "id = 1")
			if isErased {
				f.erase(hasID(1))
			}
			f.serve(50 * time.Minute)
			rows := len(f.rows())
			f.wantDoubted(node, documents(1), 1)
			f.wantDoubted(node, documents(1, 2, 3), 1)
			if added := len(f.rows()) - rows; added != 2 {
				t.Errorf("%d rows were added", added)
			}
			f.serve(20 * time.Minute)
			f.wantDoubted(node, documents(4, 1))
		})
	}
}
