package ingest

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
)

type advice struct {
	mayLinger bool
	hint      affinity.Hint
}

func (a *advice) NoteLinger(mayLinger bool)                 { a.mayLinger = mayLinger }
func (a *advice) NoteAffinity(hint affinity.Hint, _ string) { a.hint = hint }

func TestHintsLeadEachKeyToItsGatherer(t *testing.T) {
	c := newCluster(t)
	var cordoned atomic.Bool
	n, _, other := c.pair(func(cfg *Config, _ rpc.Config) {
		cfg.Cordoned, cfg.Linger = cordoned.Load, time.Hour // so that no batch counts as slow
	})
	_, err := n.Configure(t.Context(), acme, "logs", dataset.Change{Partitions: new(shard.Width(4))})
	c.must(err)
	send := func(n *Node, r Request) (a advice, to logtypes.Shard) {
		receipt, err := n.Ingest(WithSender(t.Context(), &a), acme, r)
		c.must(err)
		return a, receipt.Shard
	}
	var router affinity.Router
	for i, right := 0, 0; right < 20; i++ {
		key := fmt.Sprint(i)
		like := affinity.CallOf("", "", http.Header{"Idempotency-Key": {key}})
		a, to := send(n, one(key))
		if a.mayLinger || i == 10_000 {
			t.Fatalf("batch %d of a lone sender got %+v", i, a)
		}
		right++
		if router.Node(like) != n.gatherers.Load().Rank(to)[0].Name || a.hint.Parts != 4 || a.hint.From != n.cfg.Name {
			right = 0
		}
		router.Learn(like, http.Header{affinity.Header: {a.hint.String()}})
	}
	for _, r := range []Request{request("", "{}"), request("large", strings.Repeat("{}\n", maxForwardBytes))} {
		if a, _ := send(n, r); a.hint.To != "" {
			t.Errorf("a batch that is never forwarded got %+v", a)
		}
	}
	cordoned.Store(true)
	for _, n := range []*Node{n, other} {
		if a, _ := send(n, one("last")); a.hint.To != "" {
			t.Errorf("a cordoned node was named in %+v", a)
		}
	}
}

func TestARepeatDoesNotScatterItsGroup(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const batches = 3000
		c := newCluster(t)
		c.slowBlobs(saveTakes)
		n := c.node(Config{})
		var senders sync.WaitGroup
		for i := range batches {
			time.Sleep(2 * time.Millisecond)
			if i%50 == 0 {
				i = 0
			}
			senders.Go(func() { c.send(n, one(fmt.Sprint(i))) })
		}
		senders.Wait()
		if spots, blocks := c.saved(); len(spots) != batches-batches/50+1 || blocks > batches/8 {
			t.Errorf("%d batches are in %d blocks", len(spots), blocks)
		}
	})
}
