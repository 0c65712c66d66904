package ingest

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func sampleRequest(id string, millis int64) Request {
	var w samples.Writer
	w.Add([]samples.Label{{Name: "id", Value: id}}, millis, 1)
	r := request("", "")
	r.Format, r.Body, r.Text, r.Tally = event.RemoteWrite1, new(bytes.Buffer), w.Bytes(), new(samples.Tally)
	return r
}

func TestSamplesThatComeTogetherWithEventsAndBadSamplesAreEachSavedAsWhatTheyAre(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.node(Config{ClusterVersion: func() version.Cluster { return version.V4 }})
		_, err := n.Ingest(t.Context(), acme, sampleRequest("first", 1))
		c.must(err)
		c.slowBlobs(50 * time.Millisecond)
		const each = 20
		for _, kinds := range []int{1, 3} {
			var senders sync.WaitGroup
			for i := range each * kinds {
				senders.Go(func() {
					id := fmt.Sprint(kinds, "-", i)
					r := []Request{sampleRequest(id, 1), one(id), sampleRequest(id, -1)}[i%kinds]
					receipt, err := n.Ingest(t.Context(), acme, r)
					if isBad := i%kinds == 2; isBad != (err == ErrNoSamples) || !isBad && receipt.Events != 1 || r.Tally != nil && r.Tally.Saved+r.Tally.Rejected != 1 {
						t.Errorf("request %s: %+v, %+v, %v", id, receipt, r.Tally, err)
					}
				})
			}
			senders.Wait()
			if _, blocks := c.saved(); kinds == 1 && blocks > each/2 {
				t.Errorf("%d requests took %d blocks", each, blocks)
			}
		}
		spots, _ := c.saved()
		for id, places := range spots {
			if len(places) != 1 || len(spots) != 1+3*each {
				t.Fatalf("%v is in %v, and %d ids are saved", id, places, len(spots))
			}
		}
	})
}

func TestLikeRequestsGoToOnePartitionUntilThatFails(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.node(Config{ClusterVersion: func() version.Cluster { return version.V4 }})
		send := func(times int) (shards map[logtypes.Shard]int) {
			shards = map[logtypes.Shard]int{}
			for millis := range int64(times) {
				var w samples.Writer
				for i := range 300 {
					w.Add([]samples.Label{{Name: "id", Value: fmt.Sprint("series-", i)}}, millis, 1)
				}
				r := sampleRequest("", 0)
				r.Text = w.Bytes()
				if receipt, err := n.Ingest(t.Context(), acme, r); err == nil {
					shards[receipt.Shard]++
				}
			}
			return shards
		}
		send(1)
		c.repartition(n, 4)
		for n.datasets.KnownWidth(shard.DatasetID{Tenant: acme.ID, Name: "logs"}) == 1 { // It learns that from a batch that its shard refuses.
			send(1)
		}
		usual := send(20)
		if len(usual) != 1 {
			t.Fatalf("the requests went to %v", usual)
		}
		c.log.SetHook(func(_ context.Context, call logtest.Call) error {
			if usual[call.Shard] > 0 {
				return log.ErrUnavailable
			}
			return nil
		})
		if others := send(40); len(others) == 0 {
			t.Error("no request got past the shard that is down")
		}
		c.log.SetHook(nil)
		time.Sleep(time.Minute)
		if again := send(20); !maps.Equal(again, usual) {
			t.Errorf("the requests went to %v, and then to %v", usual, again)
		}
	})
}
