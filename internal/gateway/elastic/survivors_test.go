package elastic

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rollback"
)

// loseHome has the home of a dataset of four partitions lose what some requests do, and accepts that.
func (f *fleet) loseHome(requests func(*ledger)) {
	f.send(f.add(quota.Limits{}), documents(1000))
	orPanic(0, f.repartition(4))
	kept := orPanic(f.logs.Committed(f.t.Context(), homeOfD))
	requests(f.add(quota.Limits{}))
	orPanic(0, f.logs.Lose(homeOfD, kept))
	orPanic(0, (&rollback.Cluster{Log: f.logs, Blobs: f.blobs, Layout: fleetLayout, KeyWindow: time.Hour}).Reconcile(f.t.Context()))
	time.Sleep(time.Minute)
}

// RUN3.
func TestDocumentsThatOutliveTheirClaimsCountOnce(t *testing.T) {
	var twice []int
	for _, source := range []string{`{"id":%d}`, `{"id":%d,"time":"1999-12-31T00:00:%02[1]dZ"}`} {
		body := func(from, to int) (text string) {
			for _, n := range between(from, to) {
				text += document(fmt.Sprint(n), fmt.Sprintf(source, n))
			}
			return text
		}
		withNode(t, func(f *fleet, node *ledger) {
			f.loseHome(func(node *ledger) {
				for n := 0; n < 40; n += 2 {
					f.send(node, body(n, n+2))
				}
			})
			survived := f.stored()
			if len(survived) == 1 || len(survived) == 41 {
				f.t.Fatal("all or none have survived")
			}
			f.wantDoubted(node, body(55, 60))
			var resends sync.WaitGroup
			for n := 0; n < 50; n += 5 {
				for _, node := range []*ledger{node, f.add(quota.Limits{})} {
					resends.Go(func() {
						if doubted := f.doubted(node, body(n, n+10)); slices.ContainsFunc(doubted, func(n int) bool { return survived[n] == 0 }) {
							f.t.Errorf("%v get 409, and only these had survived: %v", doubted, survived)
						}
					})
				}
			}
			resends.Wait()
			stored := f.stored()
			for n := range 60 {
				if stored[n] == 2 && survived[n] == 1 {
					twice = append(twice, n)
				} else if stored[n] != 1 {
					f.t.Errorf("%d counts %d times", n, stored[n])
				}
			}
		})
	}
	wantNone(t, "the survivors %v count twice", twice)
}

// afterEqualDocuments has lost some of 20 requests, each with one document of that source.
func afterEqualDocuments(t *testing.T, source string, test func(f *fleet, node *ledger, all string)) {
	withNode(t, func(f *fleet, node *ledger) {
		var all string
		f.loseHome(func(node *ledger) {
			for n := range 20 {
				all += document(fmt.Sprint(n), source)
				f.send(node, document(fmt.Sprint(n), source))
			}
		})
		test(f, node, all)
	})
}

func TestEqualSurvivorsCountOnce(t *testing.T) {
	var twice []int
	for _, source := range []string{`{"id":7}`, `{"id":7,"time":"1999-12-31T00:00:00Z"}`} {
		afterEqualDocuments(t, source, func(f *fleet, node *ledger, all string) {
			survived := f.stored()[7]
			if survived == 0 || survived == 20 {
				f.t.Fatal("all or none have survived")
			}
			doubted, stored := f.doubted(node, all), f.stored()[7]
			if len(doubted) > survived || stored < 20 || stored > 20+survived {
				f.t.Errorf("%d survived, %v get 409, and %d are stored", survived, doubted, stored)
			}
			if doubted := f.doubted(node, all); len(doubted) > survived || f.stored()[7] != stored {
				f.t.Errorf("in a second resend %v get 409, and %d rows become %d", doubted, stored, f.stored()[7])
			}
			twice = append(twice, between(20, stored)...)
		})
	}
	wantNone(t, "the rows %v are too many", twice)
}

func TestCommonValuesWithoutATimeAreSavedAfterALoss(t *testing.T) {
	afterEqualDocuments(t, `{"id":7}`, func(f *fleet, node *ledger, _ string) {
		want := f.stored()[7] + 1
		f.wantDoubted(node, document("20", `{"id":7}`))
		if got := f.stored()[7]; got != want {
			f.t.Errorf("%d are stored, want %d", got, want)
		}
	})
}

// END1, END4.
func TestNewDocumentsThatEqualSurvivorsAreSaved(t *testing.T) {
	for _, source := range []string{`{"id":%d}`, `{"id":%d,"time":"1999-12-31T00:00:00Z"}`} {
		withNode(t, func(f *fleet, node *ledger) {
			f.loseHome(func(node *ledger) {
				for n := range 20 {
					f.send(node, document(fmt.Sprint(n), fmt.Sprintf(source, n)))
				}
			})
			for n := range 20 {
				want := f.stored()[n] + 1
				f.wantDoubted(node, document(fmt.Sprint(100+n), fmt.Sprintf(source, n)))
				if got := f.stored()[n]; got != want {
					f.t.Errorf("%d is stored %d times, want %d", n, got, want)
				}
			}
		})
	}
}
