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

// cutOffStore is the blob store as a host that can't reach it sees it.
type cutOffStore struct {
	blob.Store
	silent bool
}

func (s cutOffStore) Put(ctx context.Context, _ string, _ []byte) error {
	if s.silent {
		<-ctx.Done()
	}
	return blob.ErrUnavailable
}

func TestARetryPassesOverGatherersThatCannotSave(t *testing.T) {
	for _, silent := range []bool{false, true} {
		simtime.Test(t, func(t *testing.T) {
			c := newCluster(t)
			var network rpctest.Network
			members := []place.Node{{Name: "a", Host: "a", Addr: "a"}, {Name: "b", Host: "b", Addr: "b"}, {Name: "c", Host: "c", Addr: "c"}}
			rank := place.NewTable(members).Rank(shard.Layout{Shards: testShards}.Home(shard.DatasetID{Tenant: acme.ID, Name: "logs"}))
			var healthy *Node
			for i, blobs := range []blob.Store{cutOffStore{c.blobs, silent}, cutOffStore{c.blobs, silent}, c.blobs} {
				peers := rpc.NewPool(network.Config())
				t.Cleanup(peers.Close)
				healthy = New(Config{
					Name: rank[i].Name, Members: members, Server: network.Serve(t, rank[i].Name), Peers: peers, Log: c.log, Blobs: blobs, Shards: testShards,
				}, slog.New(slog.DiscardHandler), nil)
			}
			const batches = 5
			for i := range batches {
				for tries := 1; ; tries++ {
					ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
					_, err := healthy.Ingest(ctx, acme, one(fmt.Sprint(i)))
					cancel()
					if err == nil {
						break
					}
					if tries == len(members) { // one try for each node that is sick, and one that works
						t.Errorf("silent is %v: batch %d still gets %v", silent, i, err)
						break
					}
				}
			}
			if spots, _ := c.saved(); len(spots) != batches {
				t.Errorf("silent is %v: %d of %d batches were saved", silent, len(spots), batches)
			}
			time.Sleep(time.Minute) // lets the gatherers give up
		})
	}
}
