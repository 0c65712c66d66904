package ingest

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// inShortDebt returns a node that has saved the key "k", and whose tenant's other senders have just taken the refill.
func inShortDebt(t *testing.T) (*limited, *Node) {
	l := newLimited(t, quota.Limits{quota.EventsPerSecond: 100})
	n := l.nodes[0]
	_, err := n.Ingest(t.Context(), acme, one("k"))
	l.must(err)
	l.must(n.Prepay(acme, 1, 250))
	return l, n
}

// flood sends batches under new keys, which must all be refused.
func flood(t *testing.T, n *Node, from, to int) {
	for i := from; i < to; i++ {
		if _, err := n.Ingest(t.Context(), acme, one(fmt.Sprint(i))); !apierr.Is(err, apierr.OverLimit) || apierr.From(err).RetryAfter > LongDebt {
			t.Fatalf("batch %d got %v", i, err)
		}
	}
}

// SND1.
func TestARepeatIsNotStarvedByOtherSenders(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l, n := inShortDebt(t)
		for period := range 3 {
			for range 5 {
				flood(t, n, 0, 300)
			}
			if got, err := n.Ingest(t.Context(), acme, one("k")); !got.Duplicate {
				t.Errorf("in period %d the repeat got %+v, %v", period, got, err)
			}
			time.Sleep(time.Minute)
			l.must(n.Prepay(acme, 1, 250))
		}
	})
}

// A shipper's request is sent again as lines if it has a record to leave out.
func TestARequestLooksItsKeyUpOnce(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		_, n := inShortDebt(t)
		waiver := new(Waiver)
		for i := range 2 {
			r := one("k")
			r.Waiver = waiver
			if got, err := n.Ingest(t.Context(), acme, r); !got.Duplicate {
				t.Errorf("batch %d got %+v, %v", i, got, err)
			}
		}
	})
}

func TestAFloodThatARateRefusesAsksTheLogSparingly(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l, n := inShortDebt(t)
		var calls atomic.Int64
		l.log.SetHook(func(context.Context, logtest.Call) error { calls.Add(1); return nil })
		flood(t, n, 0, 1)
		each := calls.Load()
		flood(t, n, 0, 1)
		if each == 0 || calls.Load() != each {
			t.Errorf("a key's first refusal made %d calls, and its second %d", each, calls.Load()-each)
		}
		flood(t, n, 1, 4*lookupsPerPeriod)
		if calls.Load() != each*lookupsPerPeriod {
			t.Errorf("the flood made %d calls, at %d a key", calls.Load(), each)
		}
		other := Tenant{ID: acme.ID + 1}
		_, err := n.Ingest(t.Context(), other, one("k"))
		l.must(err)
		l.must(n.Prepay(other, 1, 250))
		if got, err := n.Ingest(t.Context(), other, one("k")); !got.Duplicate {
			t.Errorf("another tenant's repeat got %+v, %v", got, err)
		}
	})
}

// SND1.
func TestARepeatThatAFloodStarvesForAKeyWindowCountsOnce(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l, n := inShortDebt(t)
		time.Sleep(time.Hour)
		l.cluster.send(n, timed("starved", "starved"))
		l.must(n.Prepay(acme, 1, 250))
		flood(t, n, 0, lookupsPerPeriod)
		wantCode(t, n, acme, timed("starved", "starved"), apierr.OverLimit)
		time.Sleep(3 * time.Hour)
		if got := l.cluster.send(n, timed("starved", "starved")); !got.Duplicate {
			t.Errorf("the repeat got %+v", got)
		}
		l.wantOnce("starved")
	})
}
