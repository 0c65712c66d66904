// Package drive plays a cluster's clients, and records all that they send and get.
// Each try goes to a node picked at random, whether or not that node is well.
package drive

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

// Timeout is how long a cluster with no fault in force may take to serve again.
const Timeout = 2 * time.Minute

// A Node is one node that clients call.
type Node struct{ Name, URL, Postgres string }

// Nodes are all that clients call.
type Nodes struct{ Ingest, Query []Node }

// Config says what to drive, and how hard.
type Config struct {
	Seed       int
	AdminToken string
	Nodes      Nodes
	// Authority is the file that vouches for the nodes' certificates, and Trust the same for HTTP. Both are empty without TLS.
	Authority   string
	Trust       *tls.Config
	KeyWindow   time.Duration
	Rate        int           // events a second, over the standard datasets that are not watched
	WatchRate   int           // and over those that are
	Ease        int           // clients act this many times less often, with larger batches
	Length      time.Duration // roughly how long the run is, which paces the deletes
	Also        []string      // the further clients
	Pagers      bool          // see beliefs.go
	LongScrapes bool          // see routedSeries
	// Elsewhere says that others started the cluster, so it may not be allowed to call this machine.
	Elsewhere bool
	// OwnAddress is where the cluster reaches this process, if not on loopback.
	OwnAddress string
}

// A Driver runs the clients of one run.
type Driver struct {
	flood       writeFlood
	cfg         Config
	record      *history.Recorder
	http, http2 *http.Client
	nodes       atomic.Pointer[Nodes]
	revoked     revocations
	dropped     sync.Map // when each stay's drop was acknowledged, by its number as text
	lanes       []*lane
	pager       *pager
	laggard     *laggard
	lastID      atomic.Int64
	scripts     atomic.Int64

	// retrying ends the tries of keyed requests, which outlast the clients that began them.
	retrying context.Context
	giveUp   context.CancelFunc
	pending  sync.WaitGroup
	// persisted counts those that were acknowledged.
	persisted atomic.Int64
}

// A lane is the clients' side of one dataset.
type lane struct {
	*model.Dataset
	index int
	token string
	// edition is the latest of its definitions that was acknowledged.
	edition  atomic.Int64
	tails    [2]tail
	resender resender
	scraper  scraper

	mu    sync.Mutex
	saved []history.Op // keyed batches and deletes that were acknowledged, to send again
	// deleted has each delete's first reply.
	deleted []history.Op
	// rareFields are those that acknowledged batches have brought.
	rareFields []string
	// The times at which the last successful write and complete read were sent.
	wrote, read history.Time
	// batches and answers count those that were saved, and the complete ones to plain reads.
	batches, answers int
}

// New creates the run's tenants and datasets.
func New(cfg Config, record *history.Recorder) (*Driver, error) {
	d := &Driver{cfg: cfg, record: record, http: newClient(cfg.Trust, false), http2: newClient(cfg.Trust, true)}
	d.flood.client = newFloodClient(cfg.Trust)
	d.SetNodes(cfg.Nodes)
	d.retrying, d.giveUp = context.WithCancel(context.Background())
	rng := d.rand(0)
	for i, set := range model.Datasets(cfg.Seed, cfg.Also) {
		l := &lane{Dataset: set, index: i}
		d.lanes = append(d.lanes, l)
		ok := d.within(Timeout, func() bool {
			limits := map[string]int{}
			if l.QueryMemory != 0 {
				limits["query_memory_bytes"] = l.QueryMemory
			}
			if !d.admin(rng, "PUT", "/v1/tenants/"+l.Tenant, limits, nil) {
				return false
			}
			_, l.token = d.newToken(rng, l.Tenant)
			return l.token != "" && d.configure(rng, l, l.Partitions, model.LongRetention)
		})
		if !ok {
			return nil, fmt.Errorf("could not create %v", l)
		}
	}
	var err error
	d.pager, err = d.newPager()
	if err == nil {
		d.laggard, err = d.newLaggard()
	}
	return d, err
}

// SetNodes changes which nodes are called from now on.
func (d *Driver) SetNodes(nodes Nodes) { d.nodes.Store(&nodes) }

func (d *Driver) ingestNode(rng *rand.Rand) Node { return oneOf(rng, d.nodes.Load().Ingest...) }
func (d *Driver) queryNode(rng *rand.Rand) Node  { return oneOf(rng, d.nodes.Load().Query...) }

func (d *Driver) rand(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(d.cfg.Seed), stream))
}

func (d *Driver) nextID() int { return int(d.lastID.Add(1)) }

// within repeats try until it succeeds, and reports whether it did so in time.
func (d *Driver) within(limit time.Duration, try func() bool) bool {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if try() {
			return time.Now().Before(deadline)
		}
	}
	return false
}

// A client acts about once a period, with at most limit actions unfinished.
type client struct {
	period time.Duration
	limit  int
	act    func(*rand.Rand, *lane)
	// regular keeps to the period, since a cluster may learn a query's rhythm and work ahead of it.
	regular bool
}

func sometimes(period time.Duration, limit int, act func(*rand.Rand, *lane)) client {
	return client{period: period, limit: limit, act: act}
}

func (d *Driver) readers(l *lane) []client {
	all := []client{
		sometimes(250*time.Millisecond, 32, d.read),
		sometimes(time.Second, 8, d.readByPostgres),
		sometimes(time.Second, 1, d.readInSession()),
		sometimes(2*time.Second, 4, d.describe),
		{period: time.Second, limit: 8, act: d.alert, regular: true},
	}
	for rule, w := range l.Watches {
		all = append(all, client{period: w.Every, limit: 2, act: d.watch(rule), regular: true})
	}
	if l.Standard != nil && slices.Contains(d.cfg.Also, history.Summaries) {
		all = append(all, sometimes(500*time.Millisecond, 8, d.readHistory), sometimes(time.Second, 2, d.explain))
	}
	if l.index == 0 {
		all = append(all, sometimes(time.Second, 8, d.tryToken))
	}
	return all
}

func (d *Driver) writers(l *lane) []client {
	all := []client{sometimes(writePeriod, 64, d.write), sometimes(500*time.Millisecond, 8, d.resend)}
	switch {
	case l.Watches != nil:
		// Results have to live through some deletes, and also to grow old between them.
		all = append(all, sometimes(max(5*time.Second, d.cfg.Length/time.Duration(50*d.cfg.Ease)), 4, d.delete))
	case l.Standard != nil:
		// The oracle's work grows with the deletes times the events.
		all = append(all, sometimes(max(2*time.Second, d.cfg.Length/time.Duration(50*d.cfg.Ease)), 4, d.delete))
	case l.Drops:
		all = append(all, sometimes(8*time.Second, 1, d.drop))
	default:
		all = append(all, sometimes(1500*time.Millisecond, 4, d.delete), sometimes(2*time.Second, 2, d.writeFlawed))
	}
	if l.Standard == nil {
		all = append(all, sometimes(700*time.Millisecond, 16, d.writeByOTLP(otlp)), sometimes(time.Second, 16, d.writeByOTLP(grpc)))
	}
	if l.index == 0 {
		all = append(all, sometimes(500*time.Millisecond, 1, d.newGuest().stay))
	}
	if l.Resizes {
		all = append(all, sometimes(3*time.Second, 1, d.resize))
	}
	return all
}

func (d *Driver) clients(l *lane, withWriters bool) []client {
	if l.Features != nil {
		return d.featureClients(l, withWriters)
	}
	clients := d.readers(l)
	if withWriters {
		clients = append(clients, d.writers(l)...)
	}
	if l.Standard == nil {
		clients = append(clients, sometimes(200*time.Millisecond, 16, d.readInScans))
	}
	clients = append(clients, d.furtherClients(l, withWriters)...)
	if l.Standard != nil && slices.Contains(d.cfg.Also, history.Crowds) {
		clients = append(clients, sometimes(time.Second, 4, d.readInInstalments))
	}
	return clients
}

// Start runs the clients, or only those that read, until stop is called.
// Stop reports whether every keyed request was acknowledged within its limit. If not, it goes on waiting for as long as
// each such span sees another acknowledged, since answers can be judged only once it is known where the requests went.
func (d *Driver) Start(withWriters bool) (stop func(limit time.Duration) (inTime bool)) {
	ctx, cancel := context.WithCancel(context.Background())
	d.retrying, d.giveUp = context.WithCancel(context.Background())
	for _, l := range d.lanes {
		for i, c := range d.clients(l, withWriters) {
			rng := d.rand(uint64(d.lastID.Load())<<16 + uint64(l.index<<8+i+1))
			d.pending.Go(func() { d.pace(ctx, rng, l, c) })
		}
	}
	d.pager.start(ctx, withWriters)
	if d.laggard != nil && withWriters {
		d.laggard.start(ctx)
	}
	return func(limit time.Duration) bool {
		cancel()
		return d.converge(limit)
	}
}

func (d *Driver) converge(limit time.Duration) (inTime bool) {
	done := make(chan struct{})
	go func() {
		d.pending.Wait()
		close(done)
	}()
	for inTime = true; ; inTime = false {
		before := d.persisted.Load()
		select {
		case <-done:
			return inTime
		case <-time.After(limit):
		}
		if d.persisted.Load() == before {
			d.giveUp()
			<-done
			return false
		}
	}
}

// GaveUp reports whether the clients were stopped with keyed requests that were never acknowledged. They make no more calls then.
func (d *Driver) GaveUp() bool { return d.retrying.Err() != nil }

func (d *Driver) pace(ctx context.Context, rng *rand.Rand, l *lane, c client) {
	slots := make(chan struct{}, c.limit)
	for {
		own, period := rand.New(rand.NewPCG(rng.Uint64(), 0)), c.period*time.Duration(d.cfg.Ease)
		if !c.regular {
			period = between(rng, 2*period)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(period):
		}
		select {
		case slots <- struct{}{}:
			d.pending.Go(func() {
				c.act(own, l)
				<-slots
			})
		default:
		}
	}
}

// AwaitService waits until every dataset has taken a write and given a complete
// answer, both sent after this call.
func (d *Driver) AwaitService() error {
	since := d.record.Now()
	var waiting *lane
	served := d.within(Timeout, func() bool {
		for _, waiting = range d.lanes {
			waiting.mu.Lock()
			oldest := min(waiting.wrote, waiting.read)
			waiting.mu.Unlock()
			if oldest < since {
				return false
			}
		}
		return true
	})
	if !served {
		return fmt.Errorf("%v has not both taken a write and given a complete answer in %v", waiting, Timeout)
	}
	return nil
}

// HasEnough reports whether every dataset has had that many saved batches and answers, and enough editions of any definitions.
func (d *Driver) HasEnough(least int) bool {
	return !slices.ContainsFunc(d.lanes, func(l *lane) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return min(l.batches, l.answers) < least || l.hasDefinitions() && l.edition.Load() < leastEditions
	})
}

func between(rng *rand.Rand, span time.Duration) time.Duration {
	return time.Duration(rng.Int64N(int64(span)))
}

func oneOf[T any](rng *rand.Rand, options ...T) T { return options[rng.IntN(len(options))] }
