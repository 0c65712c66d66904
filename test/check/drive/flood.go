package drive

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

const (
	// floodCallers is more than a node runs and queues for one tenant (docs/internals/queries.md).
	floodCallers = 500
	// floodAnswers ends a flood early, since each has to be computed again.
	floodAnswers = 1500
)

// Flood sends one query node more of one tenant's queries than it can serve, some with too little
// time to finish. Stop reports whether any was refused as one too many, or ran out of time.
func (d *Driver) Flood(seed uint64) (stop func() bool) {
	rng := rand.New(rand.NewPCG(seed, 0))
	node := d.queryNode(rng)
	l := oneOf(rng, slices.DeleteFunc(slices.Clone(d.lanes), func(l *lane) bool { return l.Watches == nil })...)
	ctx, cancel := context.WithCancel(context.Background())
	var callers sync.WaitGroup
	var answered, shed atomic.Int64
	for i := range uint64(floodCallers) {
		callers.Go(func() {
			for rng := rand.New(rand.NewPCG(seed, 1+i)); ctx.Err() == nil && answered.Load() < floodAnswers; {
				switch d.askInFlood(rng, node, l) {
				case http.StatusOK:
					answered.Add(1)
					continue
				case http.StatusTooManyRequests, http.StatusGatewayTimeout:
					shed.Add(1)
				}
				time.Sleep(between(rng, 500*time.Millisecond))
			}
		})
	}
	return func() bool {
		cancel()
		callers.Wait()
		return shed.Load() > 0
	}
}

func (d *Driver) askInFlood(rng *rand.Rand, node Node, l *lane) (status int) {
	rule := rng.IntN(len(l.Watches))
	q := l.Watches[rule].At(rule, d.record.Now())
	q.Flood, q.AllowPartial = true, rng.IntN(2) == 0
	op := history.Op{Kind: history.Read, Dataset: l.index, Query: q}
	body := map[string]any{
		"sql": l.SQL(q), "allow_partial": q.AllowPartial, "result_cache": rng.IntN(3) == 0,
		"timeout": oneOf(rng, 3*time.Second, time.Millisecond+between(rng, time.Second)).String(),
	}
	d.call(&op, request{node: node, method: "POST", path: "/v1/query", token: l.token, body: body, timeout: 4 * time.Second}, &op.Answer)
	d.record.Add(&op)
	return op.Status
}

// floodSenders is more than an ingest node of 128 MiB has batches in progress, and floodBatches how many each sends at most.
const floodSenders, floodBatches = 300, 6

// writeFlood is what the batches of a flood have in common.
type writeFlood struct {
	// client keeps every sender's connection, since a node refuses a connection's first request in another way.
	client  *http.Client
	refused atomic.Int64
}

func newFloodClient(trust *tls.Config) *http.Client {
	client := newClient(trust, false)
	client.Transport.(*http.Transport).MaxIdleConnsPerHost = 2 * floodSenders
	return client
}

// FloodWrites sends two tenants' datasets more small batches at once than their nodes take. A node paces
// its refusals only if they are of most tenants. Stop reports whether any batch was refused for that.
func (d *Driver) FloodWrites(seed uint64) (stop func() bool) {
	isPlain := func(l *lane) bool { return l.Standard == nil && l.Features == nil && !l.Drops && !l.Expires }
	first := d.lanes[slices.IndexFunc(d.lanes, isPlain)]
	second := d.lanes[slices.IndexFunc(d.lanes, func(l *lane) bool { return isPlain(l) && l.Tenant != first.Tenant })]
	before := d.flood.refused.Load()
	var senders sync.WaitGroup
	for i := range uint64(2 * floodSenders) {
		senders.Go(func() {
			rng, l := rand.New(rand.NewPCG(seed, i)), []*lane{first, second}[i/floodSenders]
			for range floodBatches {
				op := d.newBatch(rng, l)
				op.Batch.Rows, op.Batch.Flood = 1+rng.IntN(4), true
				d.persist(rng, l, op)
			}
		})
	}
	return func() bool {
		senders.Wait()
		d.flood.client.CloseIdleConnections()
		return d.flood.refused.Load() > before
	}
}
