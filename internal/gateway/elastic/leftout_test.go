package elastic

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// These tests are of what a request is told, when only its marks are left of its first try.

// expireOldEvents shortens the retention past all timed events, and lengthens it again.
func (f *fleet) expireOldEvents(node *ledger) {
	setRetention := func(d time.Duration) {
		orPanic(node.Configure(f.arrive(), ingest.Tenant{ID: 1}, "d", dataset.Change{Retention: &d}))
	}
	setRetention(24 * time.Hour)
	f.appendTo(homeOfD, &shard.Expire{Dataset: datasetD})
	setRetention(0)
}

// ONC4.
func TestAnUnrelatedDeleteShutsOutNothingThatOnlyExpired(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		f.send(node, timedDocuments(1, 2))
		f.send(node, timedLines(3, 4))
		f.serve(3 * time.Hour)
		f.deleteWhere(node, "id = 100")
		f.expireOldEvents(node)
		f.wantDoubted(node, timedDocuments(1, 2))
		f.wantDoubted(node, timedLines(3, 4))
		f.wantOnce([]int{1, 2, 3, 4})
	})
}

// wantDeletedThroughExpiry takes a block that has timed document 1.
func wantDeletedThroughExpiry(t *testing.T, body string) {
	withNode(t, func(f *fleet, node *ledger) {
		f.send(node, body)
		f.serve(3 * time.Hour)
		f.deleteWhere(node, "id = 1")
		f.expireOldEvents(node)
		f.wantDoubted(node, timedDocuments(1, 100), 1)
	})
}

// WRI9. The expiry takes only a part of the block.
func TestADeletedDocumentStaysDeletedThoughItHasExpiredSince(t *testing.T) {
	wantDeletedThroughExpiry(t, timedDocuments(1, 2)+documents(3))
}

// WRI9 and ONC4. Of the expired block's documents, one was deleted long ago, one just now, and one not at all.
func TestADeletedDocumentStaysDeletedThoughItsWholeBlockHasExpiredSince(t *testing.T) {
	wantDeletedThroughExpiry(t, timedDocuments(1, 2))
	for _, isStripped := range []bool{false, true} {
		withNode(t, func(f *fleet, node *ledger) {
			f.send(node, timedDocuments(1, 2, 3))
			f.deleteWhere(node, "id = 3")
			f.serve(3 * time.Hour)
			f.deleteWhere(node, "id IN (1, 3)")
			f.expireOldEvents(node)
			f.deleteWhere(node, "id = 2")
			if isStripped {
				f.strip()
			}
			f.wantDoubted(node, timedDocuments(1, 2, 3), 1)
			f.wantOnce([]int{2, 3})
		})
	}
}

// ONC5.
func TestTheReceiptOfABatchThatIsLeftOutLiesBelowItsDelete(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		withNode(t, func(f *fleet, node *ledger) {
			send := func() ingest.Receipt {
				return orPanic(node.Ingest(f.arrive(), ingest.Tenant{ID: 1}, ingest.Request{Dataset: "d", Key: "day-1", Body: strings.NewReader(timedSource(0))}))
			}
			first := send()
			f.send(node, timedLines(1))
			f.serve(3 * time.Hour)
			f.deleteWhere(node, "id = 0")
			if isErased {
				f.erase(hasID(0))
			}
			if again := send(); !again.Duplicate || again.Shard != first.Shard || again.Position > first.Position {
				t.Errorf("the first receipt was %+v, and that after the delete is %+v", first, again)
			}
		})
	}
}

// ONC7.
func TestDocumentsWithoutTimesSucceedOnlyIfTheDeleteHasSparedThem(t *testing.T) {
	for where, taken := range map[string]int{"id >= 0": 4, "id < 2": 2, "id >= 2": 2, "id = 3": 1, "id = 100": 0} {
		withNode(t, func(f *fleet, node *ledger) {
			body := timedLines(0, 1) + withoutIDs([]string{`{"id":2}`, `{"id":3}`})
			f.send(node, body)
			f.serve(3 * time.Hour)
			f.deleteWhere(node, where)
			if told := f.conflicts(node, body); told != taken {
				t.Errorf("after a delete of %s, %d items got 409", where, told)
			}
		})
	}
}

// ONC8.
func TestARefusedDocumentWithAnIDDoesNotFailItsRequestAfterTheKeyWindow(t *testing.T) {
	withNode(t, func(f *fleet, _ *ledger) {
		sources := sourcesWith(5, namesFrom(4, 10))
		for range 2 {
			if stored := f.wantSuccessesStored(quota.Limits{quota.FieldNames: 5}, withoutIDs(sources[:4])+document("4", sources[4])); stored != 4 {
				t.Errorf("%d items succeed", stored)
			}
			f.serve(80 * time.Minute)
		}
	})
}

// ONC8. The advice for a removed event, to use a new key, would count the others twice.
func TestAnEventThatALimitLeftOutIsNotTakenForRemoved(t *testing.T) {
	withNode(t, func(f *fleet, _ *ledger) {
		node, body := f.add(quota.Limits{quota.FieldNames: 5}), withoutIDs(sourcesWith(5, namesFrom(4, 10)))
		for range 2 {
			if told := f.conflicts(node, body); told != 0 {
				t.Errorf("%d items got 409", told)
			}
			f.wantOnce([]int{0, 1, 2, 3})
			f.serve(80 * time.Minute)
		}
	})
}

// ONC9.
func TestALineThatWasSavedCutIsNotTakenForRemoved(t *testing.T) {
	withNode(t, func(f *fleet, _ *ledger) {
		lines := []byte(strings.Join(sourcesWith(3, longAt(1)), "\n") + "\n")
		cutLine := func(r intake.Refused) []byte { return bytes.ReplaceAll(r.Line, []byte("xxxxxxxxxx"), []byte("x")) }
		for _, valueBytes := range []int64{100, 100, 0} {
			node := f.add(quota.Limits{quota.ValueBytes: valueBytes})
			in, tenant := intake.New(node, 64<<20, nil, nil), ingest.Tenant{ID: 1}
			batch := intake.Batch{Protocol: intake.OTLP, Tenant: tenant, Limits: node.limits, Dataset: "d", Key: "k", Lines: lines, Memory: in.Reserve(tenant), Identified: true}
			if saved := orPanic(in.SaveSifted(f.arrive(), batch, cutLine)); saved.Doubted > 0 {
				t.Errorf("with a limit of %d bytes: %v", valueBytes, saved.Doubt)
			}
			f.wantOnce([]int{0, 1, 2})
			f.serve(80 * time.Minute)
		}
	})
}
