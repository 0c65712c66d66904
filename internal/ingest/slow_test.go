package ingest

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/rpc/rpctest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// delayedStore is the blob store as a starved machine sees it.
type delayedStore struct {
	blob.Store
	delay func() time.Duration
}

func (s delayedStore) Put(ctx context.Context, name string, data []byte) error {
	time.Sleep(s.delay())
	return s.Store.Put(ctx, name, data)
}

func TestASlowGathererIsLeftAndTakenBack(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const gap, slowFor, delay, batches = 50 * time.Millisecond, time.Minute, time.Second, 1800
		c, began := newCluster(t), time.Now()
		var network rpctest.Network
		members := []place.Node{{Name: "a", Host: "a", Addr: "a"}, {Name: "b", Host: "b", Addr: "b"}}
		rank := place.NewTable(members).Rank(shard.Layout{Shards: testShards}.Home(shard.DatasetID{Tenant: acme.ID, Name: "logs"}))
		start := func(name string, blobs blob.Store) *Node {
			peers := rpc.NewPool(network.Config())
			t.Cleanup(peers.Close)
			return New(Config{
				Name: name, Members: members, Server: network.Serve(t, name), Peers: peers, Log: c.log, Blobs: blobs, Shards: testShards,
			}, slog.New(slog.DiscardHandler), nil)
		}
		gatherer := start(rank[0].Name, delayedStore{c.blobs, func() time.Duration {
			if time.Since(began) < slowFor {
				return delay
			}
			return 0
		}})
		other := start(rank[1].Name, c.blobs)

		waits := make([]time.Duration, batches)
		var senders sync.WaitGroup
		for i := range waits {
			time.Sleep(gap)
			senders.Go(func() {
				sent := time.Now()
				if _, err := other.Ingest(t.Context(), acme, one(fmt.Sprint(i))); err != nil {
					t.Error(err)
				}
				waits[i] = time.Since(sent)
			})
		}
		senders.Wait()

		slowLater := 0
		for _, wait := range waits[time.Second/gap:] {
			if wait >= delay {
				slowLater++
			}
		}
		if waits[5] < delay || slowLater > int(slowFor/gap)/100 {
			t.Errorf("an early batch waited %v, and %d were slow after the first second", waits[5], slowLater)
		}
		if idle := time.Since(lastArrival(gatherer)); idle > time.Second {
			t.Errorf("the gatherer has recovered, but got nothing for %v", idle)
		}
		if spots, _ := c.saved(); len(spots) != batches {
			t.Errorf("%d of %d batches were saved", len(spots), batches)
		}
	})
}
