package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
)

func polling(cfg *Config) { cfg.Log = logtest.Polling{Log: cfg.Log} }

// LIM4
func TestAWideQueryPollsItsLogsAndNamesOnlyTheShardThatIsDown(t *testing.T) {
	const shards = 64
	c := newCluster(t, 1, shards, polling)
	c.must(c.resize(shards))
	n := c.nodes[0]
	c.expect("SELECT count(*) FROM d", "[[0]]")
	for sent := 10; sent <= 50; sent += 10 {
		c.send(events(10, 0))
		before := n.leaf.Polled()
		_, err := c.try(Request{SQL: "SELECT 1 FROM d", Timeout: MaxTimeout})
		c.must(err)
		if polled := n.leaf.Polled() - before; polled != shards {
			t.Errorf("%d shards were polled", polled)
		}
		c.expect("SELECT count(*) FROM d", fmt.Sprintf("[[%d]]", sent))
	}
	down := c.layout.Partition(c.id, shards/2)
	c.log.SetHook(func(_ context.Context, call logtest.Call) error {
		if call.Shard == down {
			return log.ErrUnavailable
		}
		return nil
	})
	a, err := c.try(Request{SQL: "SELECT count(*) FROM d", AllowPartial: true})
	c.must(err)
	if !slices.Equal(a.MissingShards, []logtypes.Shard{down}) || len(a.Positions) != shards-1 {
		t.Errorf("%v are missing, and %d were read", a.MissingShards, len(a.Positions))
	}
}

// LIM4
func TestRequestsThatShareARunMissNoEarlierWrite(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const requests, every, runTakes = 200, 70 * time.Millisecond, 300 * time.Millisecond
		q, wide := &spacedQuery{space: longestSpace}, map[logtypes.Shard]logtypes.Position{}
		for s := range logtypes.Shard(spacedShards) {
			wide[s] = 1
		}
		var written, runs atomic.Int64
		var all sync.WaitGroup
		for i := range requests {
			time.Sleep(every)
			all.Go(func() {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				givesUp := i == 0 || i == requests/2
				if givesUp {
					time.AfterFunc(runTakes/2, cancel)
				}
				acknowledged, came := written.Add(1), time.Now()
				a, err := q.share(ctx, func() (*Answer, error) {
					runs.Add(1)
					seen := written.Load()
					time.Sleep(runTakes)
					return &Answer{Rows: [][]value.Value{{value.Int(seen)}}, Positions: wide}, ctx.Err()
				})
				if givesUp && errors.Is(err, context.Canceled) {
					return
				}
				if err != nil || a.Rows[0][0].Int() < acknowledged || time.Since(came) > longestSpace+2*runTakes {
					t.Errorf("after write %d it got %v, %v in %v", acknowledged, a, err, time.Since(came))
					return
				}
				a.Rows[0][0] = value.Int(0) // It is the caller's own.
			})
		}
		all.Wait()
		if runs.Load() > requests/5 {
			t.Errorf("%d runs", runs.Load())
		}
	})
}

func TestOnlyEqualRequestsShareARunAndOnlyOnABusyNode(t *testing.T) {
	var idle atomic.Bool
	c := newCluster(t, 1, spacedShards, polling, func(cfg *Config) {
		cfg.Load = func() float64 { return map[bool]float64{false: 1}[idle.Load()] }
	})
	c.must(c.resize(spacedShards))
	c.send(events(10, 0))
	n, usual := c.nodes[0], Request{SQL: "SELECT count(*) FROM d WHERE v >= $1", Params: []value.Value{value.Int(0)}, Timeout: MaxTimeout}
	ended := &sharedRun{done: make(chan struct{}), answer: &Answer{Rows: [][]value.Value{{value.String("shared")}}}}
	close(ended.done)
	for name, change := range map[string]func(*Tenant, *Request){
		"":           func(*Tenant, *Request) {},
		"parameters": func(_ *Tenant, r *Request) { r.Params = []value.Value{value.Int(5)} },
		"now":        func(_ *Tenant, r *Request) { r.Now = time.Now() },
		"partial":    func(_ *Tenant, r *Request) { r.AllowPartial = true },
		"a rule":     func(_ *Tenant, r *Request) { r.ForAlert = true },
		"a grant":    func(t *Tenant, _ *Request) { t.Datasets = []string{"d"} },
		"idle":       func(*Tenant, *Request) { idle.Store(true) },
	} {
		idle.Store(false)
		first, err := c.try(usual)
		c.must(err)
		if first.Affinity == nil || first.Affinity.To != n.name {
			t.Errorf("the hint is %v", first.Affinity)
		}
		q, _ := n.spaced.Get(tenantText{tenant.ID, usual.SQL})
		asker, req := tenant, usual
		change(&asker, &req)
		q.next = ended
		a, err := n.Query(t.Context(), asker, req)
		c.must(err)
		q.next = nil
		if (a.Positions == nil) != (name == "") {
			t.Errorf("%q got %v", name, a.Rows)
		}
	}
}
