package elastic

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// timesAfterOutage returns how often a healthy index has its document once a request has failed so many times, ten minutes apart.
func timesAfterOutage(t *testing.T, healthy string, failures int, start func(*testing.T) *fleet) int {
	var stored map[int]int
	simtime.Test(t, func(t *testing.T) {
		f := start(t)
		node := f.add(quota.Limits{})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = node.Run(ctx) })
		defer running.Wait()
		defer cancel()

		other := shard.DatasetID{Tenant: 1, Name: "e"}
		for fleetLayout.Home(other) == fleetLayout.Home(shard.DatasetID{Tenant: 1, Name: "d"}) {
			other.Name += "e"
		}
		body := healthy + strings.Replace(documents(1), `"d"`, `"`+other.Name+`"`, 1)
		f.send(node, body)
		f.logs.SetHook(func(_ context.Context, call logtest.Call) error {
			if call.Shard == fleetLayout.Home(other) {
				return log.ErrUnavailable
			}
			return nil
		})
		for n := range failures {
			if _, err := f.try(node, node, body); err == nil {
				t.Fatal("a retry succeeds in the outage")
			}
			time.Sleep(10 * time.Minute)
			f.send(node, documents(2+n))
		}
		f.logs.SetHook(nil)
		f.send(node, body)
		stored = f.stored()
	})
	if stored[0] == 0 || stored[1] != 1 {
		t.Fatalf("these are stored: %v", stored)
	}
	return stored[0]
}

// PRB1.
func TestAHealthyIndexCountsOnceAfterAnothersLongOutage(t *testing.T) {
	for _, healthy := range []string{documents(0), wideItems("d", 0, 1)} {
		for _, failures := range []int{8, 20} {
			if times := timesAfterOutage(t, healthy, failures, newFleet); times != 1 {
				t.Errorf("after %d failures the healthy index has its document %d times", failures, times)
			}
		}
	}
}

// AUD1.
func TestSavedSlicesCountOnceAfterALaterOneHasFailedForLong(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		serving := f.add(quota.Limits{})
		body := []byte(strings.ReplaceAll(manyItems(100, 200<<10), `"e"`, `"d"`))
		for n := range 10 {
			if _, err := f.post(sizedNode{requestBytes: smallNodeBytes, failAt: "slice1"}, body, ""); err == nil {
				t.Fatal("no slice has failed")
			}
			for tick := range 20 { // for the shard's service
				time.Sleep(30 * time.Second)
				f.send(serving, documents(1000+20*n+tick))
			}
		}
		if _, err := f.post(sizedNode{requestBytes: smallNodeBytes}, body, ""); err != nil {
			t.Fatal(err)
		}
		if stored := f.stored(); stored[0] != 1 || stored[99] != 1 {
			t.Errorf("the first document counts %d times, and the last %d", stored[0], stored[99])
		}
	})
}

// PRB1.
func TestAHealthyIndexCountsOnceAfterAnothersOutageOfOverADay(t *testing.T) {
	if times := timesAfterOutage(t, timedDocuments(0), 160, newFleet); times != 1 {
		t.Errorf("the healthy index has its document %d times", times)
	}
}

// PRB1.
func TestAHealthyIndexCountsOnceWhileKeysAreShortOfRoom(t *testing.T) {
	cramped := func(t *testing.T) *fleet {
		f, room := newFleet(t), shard.NewLedger(8*shard.KeyBytes)
		f.logs = logtest.New(func(s logtypes.Shard) log.Machine { return room.NewMachine(fleetLayout, s) })
		return f
	}
	if times := timesAfterOutage(t, timedLines(0), 20, cramped); times != 1 {
		t.Errorf("the healthy index has its document %d times", times)
	}
}

// checkStandInAfterOutage has a saved request, whose only line for d is a stand-in, fail for two key windows.
func checkStandInAfterOutage(t *testing.T, line, others string, nodeBytes int64) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		node := f.add(quota.Limits{})
		send := func(to intake.Ingester) error {
			return f.sendAs(keyedSyslogNGs, intake.New(to, nodeBytes/2, memory.NewCeiling(nodeBytes), nil), plainItems("D", line, 1)+others)
		}
		orPanic(0, send(node))
		f.failFor(2*time.Hour, func() error {
			return send(ingestFunc{node, func(context.Context, ingest.Tenant, ingest.Request) (ingest.Receipt, error) {
				return ingest.Receipt{}, apierr.New(apierr.Unavailable, "the other index is down")
			}})
		})
		orPanic(0, send(node))
		f.wantOnce([]int{0})
	})
}

// THR1.
func TestAStandInCountsOnceAfterAnotherIndexsLongOutage(t *testing.T) {
	checkStandInAfterOutage(t, `{"id":0}`, plainItems("e", `{"id":1}`, 1), ampleNodeBytes)
}

// THR1.
func TestASlicesStandInCountsOnceAfterAnotherIndexsLongOutage(t *testing.T) {
	checkStandInAfterOutage(t, timedSource(0), plainItems("e", `{"id":1,"a":"`+strings.Repeat("x", 200<<10)+`"}`, 100), smallNodeBytes)
}
