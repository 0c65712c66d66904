package elastic

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func (f *fleet) arrive() context.Context {
	time.Sleep(time.Millisecond)
	now := time.Now()
	return clock.WithArrival(f.t.Context(), clock.Arrival{Key: fmt.Sprint(now.UnixNano()), Between: func() (time.Time, time.Time) { return now, now }})
}

// doubted returns the numeric ids that a request gets 409 for.
func (f *fleet) doubted(l *ledger, body string) []int { return f.doubtedOn(f.arrive(), l, body) }

func (f *fleet) doubtedOn(arrival context.Context, l *ledger, body string) (numbers []int) {
	f.t.Helper()
	r := httptest.NewRequest("POST", "/_bulk", strings.NewReader(body)).WithContext(arrival)
	outcome, err := Bulk(intake.New(l, 64<<20, nil, nil), r, ingest.Tenant{ID: 1}, l.limits)
	if err != nil {
		f.t.Fatal(err)
	}
	w := httptest.NewRecorder()
	outcome.ServeHTTP(w, r)
	var reply struct {
		Items []map[string]struct {
			ID     string `json:"_id"`
			Status int
		}
	}
	if err := json.Unmarshal(w.Body.Bytes(), &reply); err != nil {
		f.t.Fatal(err)
	}
	for _, it := range reply.Items {
		if n, err := strconv.Atoi(it["index"].ID); err == nil && it["index"].Status == http.StatusConflict {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

func (f *fleet) wantDoubted(l *ledger, body string, want ...int) {
	f.t.Helper()
	if got := f.doubted(l, body); !slices.Equal(got, want) {
		f.t.Errorf("%v get 409, want %v", got, want)
	}
}

// withPairs has saved the documents below 20, two to a request.
func withPairs(t *testing.T, test func(*fleet, *ledger)) {
	for _, width := range []shard.Width{1, 4} {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t)
			node := f.add(quota.Limits{})
			if err := f.resize(node, "d", width); err != nil {
				t.Fatal(err)
			}
			for n := 0; n < 20; n += 2 {
				f.wantDoubted(node, documents(n, n+1))
			}
			test(f, node)
		})
	}
}

// IDS5.
func TestIDsBelongToADatasetsIncarnation(t *testing.T) {
	withPairs(t, func(f *fleet, node *ledger) {
		for round := range 2 {
			heldUp := f.arrive()
			time.Sleep(100 * time.Millisecond)
			if err := node.Drop(f.arrive(), ingest.Tenant{ID: 1}, "d"); err != nil {
				f.t.Fatal(err)
			}
			f.wantDoubted(node, documents(2, 3), 2, 3)
			if old := between(round, 20); !slices.Equal(f.doubtedOn(heldUp, node, documents(old...)), old) || len(f.stored()) > 0 {
				f.t.Fatalf("a try from before the drop succeeds, or leaves %v", f.stored())
			}
			for range 2 {
				f.wantDoubted(node, documents(between(0, 21+round)...))
				f.wantDoubted(node, documents(2, 3))
				f.wantDoubted(node, documents(round, 5, 9))
				f.wantOnce(between(0, 21+round))
			}
		}
	})
}

func TestARepeatIsToldWhichOfItsDocumentsWereDeleted(t *testing.T) {
	withPairs(t, func(f *fleet, node *ledger) {
		if _, err := node.Delete(f.arrive(), ingest.Tenant{ID: 1}, ingest.Deletion{Dataset: "d", Where: "id IN (3, 8, 30)", Key: "k"}); err != nil {
			f.t.Fatal(err)
		}
		for range 2 {
			f.wantDoubted(node, documents(0, 1))
			f.wantDoubted(node, documents(2, 3), 3)
			f.wantDoubted(node, documents(between(0, 31)...), 3, 8)
			f.wantDoubted(node, documents(8, 30), 8)
		}
		f.wantOnce(between(0, 31)) // in blocks, which still hold what the delete hides
	})
}

func TestARepeatIsToldOfAReplacement(t *testing.T) {
	withPairs(t, func(f *fleet, node *ledger) {
		if _, err := node.Ingest(f.arrive(), ingest.Tenant{ID: 1}, ingest.Request{Dataset: "d", Key: "k", Body: strings.NewReader(`{"id":50}`), Replaces: true}); err != nil {
			f.t.Fatal(err)
		}
		f.wantDoubted(node, documents(2, 3), 2, 3)
		f.wantDoubted(node, documents(between(0, 21)...), between(0, 20)...)
		if got := f.stored(); len(got) != 2 || got[20] != 1 {
			f.t.Errorf("these are stored: %v", got)
		}
	})
}

func TestARetryThatMeetsItsFirstTrySucceeds(t *testing.T) {
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 4 * time.Millisecond {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t)
			slow, other := f.add(quota.Limits{}), f.add(quota.Limits{})
			release := f.holdFirstData()
			var first sync.WaitGroup
			first.Go(func() { f.wantDoubted(slow, documents(1, 2)) })
			time.Sleep(time.Second)
			first.Go(func() { time.Sleep(delay); release() })
			f.wantDoubted(other, documents(1, 2))
			first.Wait()
			f.wantDoubted(other, documents(2, 3))
			f.wantOnce(between(1, 4))
		})
	}
}

func (f *fleet) drop(node *ledger) {
	f.t.Helper()
	if err := node.Drop(f.arrive(), ingest.Tenant{ID: 1}, "d"); err != nil {
		f.t.Fatal(err)
	}
}

// PRB3. A pause, or a wait in a proxy, moves only the earliest time at which a request can have arrived.
func TestRepeatsThatWereHeldThroughADropStayDropped(t *testing.T) {
	withPairs(t, func(f *fleet, node *ledger) {
		earliest := time.Now()
		time.Sleep(3 * time.Second)
		f.drop(node)
		time.Sleep(100 * time.Millisecond)
		latest, all := time.Now(), between(0, 20)
		held := clock.WithArrival(f.t.Context(), clock.Arrival{Between: func() (time.Time, time.Time) { return earliest, latest }})
		if !slices.Equal(f.doubtedOn(held, node, documents(all...)), all) || len(f.stored()) > 0 {
			f.t.Errorf("a try from before the drop succeeds, or leaves %v", f.stored())
		}
	})
}

// PRB4. The second drop goes only to the home.
func TestADatasetIsLoadedAgainAfterTwoDrops(t *testing.T) {
	for _, width := range []shard.Width{1, 4} {
		withPairs(t, func(f *fleet, node *ledger) {
			f.drop(node)
			f.narrow()
			f.wantDoubted(node, documents(50))
			f.drop(node)
			time.Sleep(time.Second)
			if err := f.resize(node, "d", width); err != nil {
				f.t.Fatal(err)
			}
			f.wantDoubted(node, documents(between(0, 20)...))
			f.wantOnce(between(0, 20))
		})
	}
}

// DRV4. A replacement empties the other shards, so no drop goes to them.
func TestADropCountsInShardsThatHadLeftTheReadSet(t *testing.T) {
	for _, width := range []shard.Width{1, 4} {
		withPairs(t, func(f *fleet, node *ledger) {
			for round := range 2 {
				orPanic(0, f.resize(node, "d", 1))
				orPanic(node.Ingest(f.arrive(), ingest.Tenant{ID: 1}, ingest.Request{Dataset: "d", Key: fmt.Sprint(round), Body: strings.NewReader(`{"id":50}`), Replaces: true}))
				f.narrow()
				f.wantDoubted(node, documents(between(0, 20)...)+documents(60+round), between(0, 20)...)
				f.drop(node)
				time.Sleep(time.Second)
				orPanic(0, f.resize(node, "d", width))
				for n := range 19 {
					f.wantDoubted(node, documents(n, n+1, 70+round))
				}
				f.wantOnce(between(0, 20))
			}
		})
	}
}

// narrow takes the empty shards out of the read set.
func (f *fleet) narrow() {
	f.t.Helper()
	id := shard.DatasetID{Tenant: 1, Name: "d"}
	client := writer.New(writer.Config{Log: f.logs, Layout: fleetLayout})
	s, err := client.Metadata(f.t.Context(), id)
	if err == nil {
		_, err = client.Append(f.t.Context(), fleetLayout.Home(id), &shard.Narrow{Dataset: id, Change: s.Route.Change, Span: 1})
	}
	if err != nil {
		f.t.Fatal(err)
	}
}

// PRB2.
func TestARepeatIsToldWhatAShorterRetentionTook(t *testing.T) {
	for longer, want := range map[time.Duration][]int{0: {1, 2, 3}, 100 * time.Hour: {2, 3}} {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t)
			node := f.add(quota.Limits{})
			retain := func(d time.Duration) {
				if _, err := node.Configure(f.arrive(), ingest.Tenant{ID: 1}, "d", dataset.Change{Retention: &d}); err != nil {
					t.Fatal(err)
				}
			}
			aged := func(n int, age time.Duration) string {
				return document(fmt.Sprint(n), fmt.Sprintf(`{"id":%d,"time":%q}`, n, time.Now().Add(-age).Format(time.RFC3339)))
			}
			retain(10 * time.Minute)
			body := aged(1, 200*time.Hour) + aged(2, time.Hour) + documents(3) + aged(4, -10*time.Minute)
			f.wantDoubted(node, body)
			time.Sleep(11 * time.Minute)
			f.wantDoubted(node, documents(5))
			id := shard.DatasetID{Tenant: 1, Name: "d"}
			if _, err := writer.New(writer.Config{Log: f.logs, Layout: fleetLayout}).Append(t.Context(), fleetLayout.Home(id), &shard.Expire{Dataset: id}); err != nil {
				t.Fatal(err)
			}
			f.wantDoubted(node, body)
			retain(longer)
			f.wantDoubted(node, body, want...)
			f.wantDoubted(node, body+documents(5)+aged(6, time.Hour), want...)
		})
	}
}
