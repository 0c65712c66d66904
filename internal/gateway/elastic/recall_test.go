package elastic

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// sourcesWith is a timedSource for each number below count, with further members.
func sourcesWith(count int, members func(n int) string) (sources []string) {
	for n := range count {
		sources = append(sources, strings.TrimSuffix(timedSource(n), "}")+members(n)+"}")
	}
	return sources
}

func withoutIDs(sources []string) (body string) {
	for _, source := range sources {
		body += plainItems("d", source, 1)
	}
	return body
}

func longAt(long int) func(int) string {
	return func(n int) string {
		if n == long {
			return `,"long":"` + strings.Repeat("x", 300) + `"`
		}
		return ""
	}
}

func namesFrom(first, each int) func(int) string {
	return func(n int) (members string) {
		for i := 0; n >= first && i < each; i++ {
			members += fmt.Sprintf(`,"f%d_%d":1`, n, i)
		}
		return members
	}
}

// wantSuccessesStored sends a request, and checks that just its stored items succeed, and that none is stored twice.
func (f *fleet) wantSuccessesStored(limits quota.Limits, body string) (stored int) {
	f.t.Helper()
	node := f.add(limits)
	r := httptest.NewRequestWithContext(f.arrive(), http.MethodPost, "/_bulk", strings.NewReader(body))
	outcome, err := Bulk(intake.New(node, 64<<20, nil, nil), r, ingest.Tenant{ID: 1}, limits)
	if err != nil {
		f.t.Fatalf("under %v: %v", limits, err)
	}
	defer outcome.release()
	succeeded := map[int]int{}
	for n, it := range outcome.items {
		if it.saved() && it.conflict() == nil {
			succeeded[n] = 1
		}
	}
	if !maps.Equal(succeeded, f.stored()) {
		f.t.Errorf("under %v, these succeed: %v, and these are stored: %v", limits, succeeded, f.stored())
	}
	return len(succeeded)
}

// WRI1, WRI4 and WRI5.
func TestARequestCountsOnceAfterTheKeyWindowWhateverTheLimitsAre(t *testing.T) {
	const bad = `{"id":-1,"time":"never"}`
	none, short, narrow, full := quota.Limits{}, quota.Limits{quota.ValueBytes: 100}, quota.Limits{quota.FieldNames: 5}, quota.Limits{quota.StoredBytes: 10}
	for name, c := range map[string]struct {
		sources []string
		first   quota.Limits
		stored  int
	}{
		"the latest is too long":          {sourcesWith(40, longAt(39)), short, 39},
		"the latest is long":              {sourcesWith(40, longAt(39)), none, 40},
		"the latest is long, and one bad": {append(sourcesWith(40, longAt(39)), bad), none, 40},
		"the latest have no room":         {sourcesWith(80, namesFrom(70, 1)), narrow, 74},
		"too many names for one batch":    {sourcesWith(40, namesFrom(0, 210)), none, 40},
	} {
		t.Run(name, func(t *testing.T) {
			withNode(t, func(f *fleet, _ *ledger) {
				for _, limits := range []quota.Limits{c.first, none, c.first, short, narrow, full} {
					if stored := f.wantSuccessesStored(limits, withoutIDs(c.sources)); stored != c.stored {
						f.t.Fatalf("under %v, %d items succeed", limits, stored)
					}
					f.serve(80 * time.Minute)
				}
			})
		})
	}
}

// The same for OTLP and Loki.
func TestASiftedRequestCountsOnceAfterTheKeyWindowWhateverTheLimitsAre(t *testing.T) {
	for _, bad := range []string{"", `{"id":-1,"time":"never"}` + "\n"} {
		for _, valueBytes := range [][]int64{{100, 0, 100}, {0, 100}} {
			withNode(t, func(f *fleet, _ *ledger) {
				lines := []byte(strings.Join(sourcesWith(3, longAt(2)), "\n") + "\n" + bad)
				for _, bytes := range valueBytes {
					node := f.add(quota.Limits{quota.ValueBytes: bytes})
					in, tenant := intake.New(node, 64<<20, nil, nil), ingest.Tenant{ID: 1}
					batch := intake.Batch{Protocol: intake.OTLP, Tenant: tenant, Limits: node.limits, Dataset: "d", Key: "k", Lines: lines, Memory: in.Reserve(tenant)}
					orPanic(in.SaveSifted(f.arrive(), batch, func(intake.Refused) []byte { return nil }))
					f.wantOnce([]int{0, 1})
					f.serve(80 * time.Minute)
				}
			})
		}
	}
}

func TestAStoredDocumentSucceedsAfterValueBytesIsLowered(t *testing.T) {
	withNode(t, func(f *fleet, _ *ledger) {
		sources := sourcesWith(2, longAt(0))
		f.wantSuccessesStored(quota.Limits{}, document("0", sources[0]))
		f.wantSuccessesStored(quota.Limits{quota.ValueBytes: 100}, document("0", sources[0])+document("1", sources[1]))
	})
}

// WRI6.
func TestARetryOfNothingButRepeatsDoesNotUndoADrop(t *testing.T) {
	for _, limits := range []quota.Limits{{}, {quota.StoredBytes: 10}} {
		withNode(t, func(f *fleet, node *ledger) {
			f.send(node, timedDocuments(1, 2, 3))
			f.wantDoubted(f.add(limits), timedDocuments(1, 2))
			f.drop(node)
			time.Sleep(time.Minute)
			f.wantDoubted(node, timedDocuments(1, 2), 1, 2)
			if stored := f.stored(); len(stored) != 0 {
				t.Errorf("these are back: %v", stored)
			}
		})
	}
}

func TestARetryOfARequestThatWasKnownByItsMarkDoesNotUndoADrop(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		body := timedLines(0, 1)
		f.send(node, body)
		f.serve(3 * time.Hour)
		f.wantSuccessesStored(quota.Limits{}, body)
		f.drop(node)
		time.Sleep(time.Minute)
		if stored := f.wantSuccessesStored(quota.Limits{}, body); stored != 0 {
			t.Errorf("%d events are back", stored)
		}
		f.serve(3 * time.Hour)
		if stored := f.wantSuccessesStored(quota.Limits{}, body); stored != 2 {
			t.Errorf("a reload after the key window has saved %d events", stored)
		}
	})
}

func TestAStoredSpanSucceedsBesideANewOneAfterValueBytesIsLowered(t *testing.T) {
	withNode(t, func(f *fleet, _ *ledger) {
		f.sendBy(bySpans, f.add(quota.Limits{}), []int{3}, false)
		if told := f.sendBy(bySpans, f.add(quota.Limits{quota.ValueBytes: 100}), []int{3, 4}, false); len(told) != 2 {
			t.Errorf("%v succeed", told)
		}
		f.wantOnce([]int{3, 4})
	})
}

// RES1. The dataset is in a replay period, and a delete matches an event of each batch.
func TestABatchThatSurvivedARollbackIsNotToldToComeAgain(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		send := func(key string, n int) (ingest.Receipt, error) {
			body := timedSource(0) + "\n" + timedSource(n)
			return node.Ingest(f.arrive(), ingest.Tenant{ID: 1}, ingest.Request{Dataset: "d", Key: key, Body: strings.NewReader(body)})
		}
		millis := time.Now().UnixMilli()
		uuid := fmt.Sprintf("%08x-%04x-7000-8000-000000000000", millis>>16, millis&0xffff)
		orPanic(send("plain", 1))
		orPanic(send(uuid, 2))
		f.serve(3 * time.Hour)
		f.deleteWhere(node, "id = 0")
		for _, r := range []shard.Record{&shard.Suspend{Round: 1}, &shard.BeginEpoch{Round: 1, Epoch: 1, KeyWindow: time.Hour}, &shard.Resume{Round: 1}} {
			f.appendTo(homeOfD, r)
		}
		if _, err := send("lost", 3); !apierr.Is(err, apierr.EpochRequired) {
			t.Errorf("a batch that was not saved got %v", err)
		}
		if receipt, err := send("plain", 1); !receipt.Duplicate {
			t.Errorf("a batch that survived got %v", err)
		}
		if _, err := send(uuid, 2); !apierr.Is(err, apierr.KeyExpired) {
			t.Errorf("a batch under an old UUIDv7 got %v", err)
		}
	})
}
