package retention

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// lostRetention is a dataset with a fresh event in each partition. Its retention was lengthened from an hour to a
// hundred, and some partitions have lost that change. Two hours have passed, and the shards are not reconciled yet.
type lostRetention struct {
	*afterALoss
	shards []logtypes.Shard
	node   *Node
}

func testLostRetention(t *testing.T, width shard.Width, losers []int, test func(*lostRetention)) {
	simtime.Test(t, func(t *testing.T) {
		layout := shard.Layout{Shards: 2}
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
		a := &lostRetention{afterALoss: &afterALoss{T: t, id: shard.DatasetID{Tenant: 1, Name: "d"}, store: blobtest.NewStore()}}
		a.writer = writer.New(writer.Config{Log: logs, Blobs: a.store, Layout: layout, KeyWindow: time.Hour})
		a.put(dataset.Change{Partitions: &width, Autoscale: new(false), Retention: new(time.Hour)})
		a.shards = layout.ReadSet(a.id, uint32(width))
		var kept []logtypes.Position
		for _, s := range a.shards {
			key := shard.KeyOf("0")
			for i := 1; layout.Owner(a.id, key, width) != s; i++ {
				key = shard.KeyOf(fmt.Sprint(i))
			}
			_, block := a.upload(s, 0)
			kept = append(kept, a.append(s, &shard.Data{Dataset: a.id, Batches: []shard.Batch{{Key: key, Keyed: true}}, Block: block, KeyWindow: time.Hour}))
		}
		a.put(dataset.Change{Retention: new(100 * time.Hour)})
		for _, i := range losers {
			a.must(logs.Lose(a.shards[i], kept[i]))
		}
		time.Sleep(2 * time.Hour)
		a.node = New(Config{Name: "r", Members: []worker.Member{{Name: "r"}}, Log: logs, Blobs: a.store, Layout: layout},
			slog.New(slog.DiscardHandler), prometheus.NewRegistry())
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		for _, s := range a.shards { // A worker had set out to do this before the logs stopped.
			limited, cancel := context.WithTimeout(ctx, time.Second)
			_ = a.node.expire(limited, s, a.id) // it has no reader yet to wait for
			cancel()
		}
		a.must(clusterOf(a.writer).Reconcile(ctx))
		running.Go(func() { a.node.Run(ctx) })
		test(a)
	})
}

func (a *lostRetention) put(change dataset.Change) {
	a.Helper()
	_, err := dataset.New(a.writer).Configure(a.Context(), a.id, change)
	a.must(err)
}

func (a *lostRetention) expectAfter(wait time.Duration, eventsKept, held bool) {
	a.Helper()
	time.Sleep(wait)
	for _, s := range a.shards {
		q := shard.AskMetadata{Dataset: a.id}
		_, err := shard.Ask(a.Context(), a.writer.Log, s, &q)
		a.must(err)
		if (q.Blocks > 0) != eventsKept {
			a.Fatalf("shard %d has %d blocks, and its event should be kept: %v", s, q.Blocks, eventsKept)
		}
	}
	listed, err := clusterOf(a.writer).Aftermath(a.Context())
	a.must(err)
	if warning := a.node.Warning(); (listed.Retentions[a.id] == time.Hour) != held || strings.Contains(warning, "nothing expires") != held {
		a.Fatalf("the retention should be held: %v, but the list is %v and the warning %q", held, listed, warning)
	}
}

// CK7.
func TestARetentionThatMayBeStaleIsHeldUntilSomeoneEndsTheHold(t *testing.T) {
	for what, end := range map[string]func(*lostRetention){
		"the lost change is repeated": func(a *lostRetention) {
			a.put(dataset.Change{Retention: new(100 * time.Hour)})
			a.expectAfter(10*time.Minute, true, false)
			a.put(dataset.Change{Retention: new(2 * time.Hour)})
			a.expectAfter(time.Minute, false, false)
		},
		"the same retention is put": func(a *lostRetention) {
			a.put(dataset.Change{Retention: new(time.Hour)})
			a.expectAfter(time.Minute, false, false)
		},
		"it is confirmed": func(a *lostRetention) {
			a.must(dataset.New(a.writer).ResumeRetention(a.Context(), a.id))
			a.expectAfter(time.Minute, false, false)
		},
		"the dataset is dropped": func(a *lostRetention) {
			a.must(dataset.New(a.writer).Drop(a.inEpoch(), a.id, ""))
			a.put(dataset.Change{})
			a.expectAfter(time.Minute, false, false)
		},
	} {
		for _, losers := range [][]int{{0}, {0, 1}} {
			t.Run(fmt.Sprint(what, losers), func(t *testing.T) {
				testLostRetention(t, shard.Width(len(losers)), losers, func(a *lostRetention) {
					a.expectAfter(time.Hour, true, true)
					a.put(dataset.Change{Partitions: new(shard.Width(4))}) // says nothing of retention
					a.expectAfter(10*time.Minute, true, true)
					end(a)
				})
			})
		}
	}
}

func TestAHomeThatHasLostNothingVouchesForTheRetention(t *testing.T) {
	testLostRetention(t, 2, []int{1}, func(a *lostRetention) { a.expectAfter(10*time.Minute, true, false) })
}
