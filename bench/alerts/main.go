// Alerts measures alert rules: how long a webhook waits after an event is acknowledged, whether
// any of very many rules starves, and what an evaluation costs beside the same query polled.
// The rules are the standard load's alerts, over the standard load's events.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/client"
)

type flags struct {
	Tenants  int           `default:"75" help:"Tenants of the standard load."`
	Rate     float64       `default:"200000" help:"Events a second, over all of them."`
	Rules    int           `default:"100" help:"Rules for each tenant."`
	Every    time.Duration `default:"1m" help:"Their period."`
	Poll     bool          `help:"Ask those queries over HTTP at the same pace, and make no rules of them."`
	Probes   int           `default:"20" help:"Tenants that also have a rule that runs every second, and an event for it about twice a second."`
	Warmup   time.Duration `default:"1m"`
	Duration time.Duration `default:"2m"`
	Seed     uint64        `help:"By default a new one."`
	Binary   string        `help:"The shardlog to run. By default it is built from this tree."`
	Cluster  string        `help:"A cluster file or cluster.json, to use that cluster in place of a new one."`
	Listen   string        `default:"127.0.0.1:0" help:"Where the webhooks listen. The cluster must be allowed to call it."`
	Up       []string      `help:"More flags for 'shardlog up'."`
}

type tenant struct {
	*workload.Tenant
	api *client.Client
}

type bench struct {
	flags
	cluster *cluster.Cluster
	tenants []tenant
	// failures counts the calls that failed for good, and polls the queries that were answered.
	failures, polls atomic.Int64

	mu sync.Mutex
	// acked and heard are by probe.
	acked, heard map[string]time.Time
}

func main() {
	b := &bench{acked: map[string]time.Time{}, heard: map[string]time.Time{}}
	command := kong.Parse(&b.flags)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command.FatalIfErrorf(b.run(ctx))
}

func (b *bench) run(ctx context.Context) error {
	stopCluster, err := b.connect(ctx)
	if err != nil {
		return err
	}
	defer stopCluster()
	var load sync.WaitGroup
	defer load.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	// Each probe's rule calls a receiver that never answers, as well as the one that is timed.
	receiver, err := net.Listen("tcp", b.Listen)
	if err != nil {
		return err
	}
	defer receiver.Close()
	go http.Serve(receiver, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { b.receive(ctx, r) })) // it ends with the Close above
	if err := b.createTenants(ctx); err != nil {
		return err
	}
	b.produce(ctx, &load)
	began := time.Now()
	if err := b.createRules(ctx, &load, "http://"+receiver.Addr().String()); err != nil {
		return err
	}
	fmt.Printf("%d tenants, %d queries every %v, set up in %v\n", len(b.tenants), len(b.tenants)*b.Rules, b.Every, time.Since(began).Round(time.Second))
	cluster.Sleep(ctx.Done(), time.Now().Add(b.Warmup))
	return b.measure(ctx)
}

func (b *bench) connect(ctx context.Context) (stop func(), err error) {
	if b.Cluster != "" {
		b.cluster, err = cluster.Load(b.Cluster)
		return func() {}, err
	}
	dir, err := os.MkdirTemp("", "shardlog-alerts-")
	if err != nil {
		return nil, err
	}
	var stopUp func()
	b.cluster, stopUp, err = cluster.Start(ctx, cluster.Options{Binary: b.Binary, Dir: dir, Flags: b.Up})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return func() { stopUp(); os.RemoveAll(dir) }, nil
}

func (b *bench) urls(role string) (urls []string) {
	for _, n := range b.cluster.Find(role) {
		urls = append(urls, n.HTTP)
	}
	return urls
}

// eachTenant stops at the first error.
func (b *bench) eachTenant(do func(i int) error) error {
	var calls errgroup.Group
	calls.SetLimit(96)
	for i := range b.tenants {
		calls.Go(func() error { return do(i) })
	}
	return calls.Wait()
}

func (b *bench) createTenants(ctx context.Context) error {
	seed := b.Seed
	if seed == 0 {
		seed = rand.Uint64N(1 << 32)
	}
	groups := (b.Tenants + workload.GroupTenants - 1) / workload.GroupTenants
	var total float64
	for _, t := range workload.Tenants(seed, float64(groups)*workload.GroupRate)[:b.Tenants] {
		b.tenants, total = append(b.tenants, tenant{Tenant: t}), total+t.Rate
	}
	return b.eachTenant(func(i int) error {
		t := &b.tenants[i]
		t.Rate *= b.Rate / total
		admin, err := client.New(client.Config{URLs: b.urls("ingest"), QueryURLs: b.urls("query"), Token: b.cluster.AdminToken})
		if err != nil {
			return err
		}
		if _, err := admin.PutTenant(ctx, t.Name, nil); err != nil {
			return err
		}
		token, err := admin.CreateToken(ctx, t.Name, client.ScopeIngest, client.ScopeQuery, client.ScopeManage)
		if err != nil {
			return err
		}
		t.api = admin.WithToken(token.Token)
		_, err = t.api.Configure(ctx, workload.Dataset, client.Settings{})
		return err
	})
}

// repeat calls act on a period, from a random phase, whether or not the last call has returned.
func (b *bench) repeat(ctx context.Context, load *sync.WaitGroup, period time.Duration, act func() error) {
	load.Go(func() {
		for due := time.Now().Add(rand.N(period)); cluster.Sleep(ctx.Done(), due); due = due.Add(period) {
			load.Go(func() {
				if err := act(); err != nil && ctx.Err() == nil && b.failures.Add(1) == 1 {
					fmt.Println("the first failure:", err)
				}
			})
		}
	})
}

// produce sends each tenant's events in batches of about a thousand, and at least every 30 s.
func (b *bench) produce(ctx context.Context, load *sync.WaitGroup) {
	encoders := sync.Pool{New: func() any { return new(workload.Encoder) }}
	for _, t := range b.tenants {
		period := min(time.Duration(1000/t.Rate*float64(time.Second)), 30*time.Second)
		var seq atomic.Uint32
		b.repeat(ctx, load, period, func() error {
			now, encoder := time.Now(), encoders.Get().(*workload.Encoder)
			packed, _ := encoder.Encode(nil, &workload.Batch{
				Tenant: t.Tenant, Seq: seq.Add(1), Producer: rand.IntN(workload.Producers), Rows: max(1, int(t.Rate*period.Seconds())),
				Start: now.Add(-period).UnixMilli(), End: now.UnixMilli(),
			})
			encoders.Put(encoder)
			_, err := t.api.Send(ctx, workload.Dataset, client.Batch{Body: packed, Compressed: true})
			return err
		})
	}
}

// withThreshold gives a query a bound that it never passes, since most rules are quiet.
func withThreshold(sql string) string {
	columns, rest, _ := strings.Cut(sql, " FROM ")
	rows, order, ordered := strings.Cut(rest, " ORDER BY ")
	if ordered {
		order = " ORDER BY " + order
	}
	return columns + " FROM " + rows + " HAVING v0 < 0" + order
}

const probeSQL = "SELECT probe FROM " + workload.Dataset + " WHERE probe IS NOT NULL AND time > now() - interval '20 seconds' GROUP BY 1"

func (b *bench) createRules(ctx context.Context, load *sync.WaitGroup, receiver string) error {
	return b.eachTenant(func(i int) error {
		t := b.tenants[i]
		for n, a := range t.SomeAlerts(b.Rules) {
			sql := withThreshold(a.Query.SQL())
			if b.Poll {
				b.repeat(ctx, load, b.Every, func() error {
					_, err := t.api.Query(ctx, client.Query{SQL: sql})
					b.polls.Add(1)
					return err
				})
			} else if _, err := t.api.PutRule(ctx, client.Rule{Name: fmt.Sprint("rule-", n), SQL: sql, Every: b.Every.String(), UnknownFields: "null"}); err != nil {
				return err
			}
		}
		if i >= b.Probes {
			return nil
		}
		b.repeat(ctx, load, 470*time.Millisecond, func() error {
			probe := fmt.Sprint(rand.Uint64())
			_, err := t.api.Send(ctx, workload.Dataset, client.Batch{Body: fmt.Appendf(nil, `{"probe": %q}`, probe)})
			if err == nil {
				b.note(b.acked, probe)
			}
			return err
		})
		_, err := t.api.PutRule(ctx, client.Rule{Name: "probe", SQL: probeSQL, Every: "1s", UnknownFields: "null",
			Notify: []client.Target{{Type: "webhook", URL: receiver + "/hang"}, {Type: "webhook", URL: receiver}}})
		return err
	})
}

func (b *bench) note(times map[string]time.Time, probe string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if times[probe].IsZero() {
		times[probe] = time.Now()
	}
}

func (b *bench) receive(ctx context.Context, r *http.Request) {
	var change client.Change
	err := json.NewDecoder(r.Body).Decode(&change)
	if r.URL.Path == "/hang" {
		select {
		case <-r.Context().Done():
		case <-ctx.Done():
		}
	} else if err == nil && change.State == "firing" {
		b.note(b.heard, change.Labels["probe"])
	}
}

func (b *bench) measure(ctx context.Context) error {
	const evaluations, records = "shardlog_alert_evaluations_total", "shardlog_alert_records_total"
	nodes := cluster.NewClient(b.cluster)
	defer nodes.Close()
	meter := cluster.NewMeter(nodes, evaluations, records)
	before, polls, from := meter.Read(ctx), b.polls.Load(), time.Now()
	cluster.Sleep(ctx.Done(), from.Add(b.Duration))
	after, until := meter.Read(ctx), time.Now()
	seconds := until.Sub(from).Seconds()
	queries := after.Sums[evaluations] - before.Sums[evaluations] + float64(b.polls.Load()-polls)
	fmt.Printf("%.0f queries a second, of %.0f due; %.0f evaluations a second were recorded\n", queries/seconds,
		float64(len(b.tenants)*b.Rules)/b.Every.Seconds()+float64(min(b.Probes, len(b.tenants))), (after.Sums[records]-before.Sums[records])/seconds)
	for _, role := range []string{"query", "log"} {
		cpu := after.Roles[role].CPUSeconds - before.Roles[role].CPUSeconds
		fmt.Printf("%s nodes: %.2f cores, %.0f µs for each query, at most %.0f MiB\n", role, cpu/seconds, cpu/queries*1e6, after.Roles[role].LargestMemory/(1<<20))
	}
	b.reportFailures(ctx)
	starved := b.reportRules(ctx)
	cluster.Sleep(ctx.Done(), until.Add(10*time.Second)) // for the last probes
	return errors.Join(starved, b.reportWaits(from, until))
}

// reportFailures says why evaluations have failed, from the set-up on.
func (b *bench) reportFailures(ctx context.Context) {
	for _, n := range b.cluster.Find("query") {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, n.HTTP+"/metrics", nil) // the address is valid
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			fmt.Println(n.Name, err)
			continue
		}
		text, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		for line := range strings.Lines(string(text)) {
			if strings.HasPrefix(line, "shardlog_alert_failures_total") {
				fmt.Print(n.Name, " ", line)
			}
		}
	}
}

func (b *bench) reportRules(ctx context.Context) error {
	var mu sync.Mutex
	var rules, unknown int
	var oldest time.Duration
	err := b.eachTenant(func(i int) error {
		asked := time.Now()
		statuses, err := b.tenants[i].api.Rules(ctx)
		mu.Lock()
		defer mu.Unlock()
		for _, s := range statuses {
			rules++
			oldest = max(oldest, asked.Sub(s.EvaluatedAt))
			if s.State == "unknown" {
				unknown++
			}
		}
		return err
	})
	fmt.Printf("%d rules: %d unknown, and the oldest evaluation is %v old\n", rules, unknown, oldest.Round(time.Millisecond))
	if err == nil && unknown+int(b.failures.Load()) > 0 {
		err = fmt.Errorf("%d rules are unknown, and %d calls failed", unknown, b.failures.Load())
	}
	return err
}

func (b *bench) reportWaits(from, until time.Time) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	var waits []time.Duration
	missed := 0
	for probe, acked := range b.acked {
		switch heard := b.heard[probe]; {
		case acked.Before(from) || acked.After(until):
		case heard.IsZero():
			missed++
		default:
			waits = append(waits, heard.Sub(acked).Round(time.Millisecond))
		}
	}
	slices.Sort(waits)
	if len(waits) > 0 {
		fmt.Printf("from acknowledgement to webhook, over %d probes: p50 %v, p99 %v, worst %v\n",
			len(waits), waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
	}
	if missed > 0 {
		return fmt.Errorf("%d probes were never heard of", missed)
	}
	return nil
}
