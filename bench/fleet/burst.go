package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

const (
	burstFactor, firstPartitions = 50, 32
	calmFor, doubleEvery         = 5 * time.Second, 3 * time.Second
	// A batch has keptRows events that stay, and one of a user who may be deleted.
	keptRows, doomedUsers = 24, 100
	// Beside the bursting tenant, each of calmTenants has a dataset of one partition, and sends a batch a second.
	calmTenants    = 16
	burstQuery     = `{"sql": "SELECT count(*) FROM burst WHERE user_id < 0"}`
	burstPath      = "/v1/datasets/burst"
	burstRetention = time.Hour
	// The limits.
	growWithin, freshWithin, leastServed, othersSlowerBy = 40 * time.Second, 5 * time.Second, 0.99, 2
)

// burstWork is the background work that a burst is charged with.
var burstWork = []string{"log_appended_records", "replayed_records", "checkpoints", "compactions", "readers_evicted", "replay_restarts", "blob_calls"}

type burstCommand struct {
	launcher
	Partitions  int           `default:"8192" help:"How far the dataset grows, and the cluster's shards."`
	Batches     float64       `default:"4000" help:"Batches a second in the burst."`
	WideQueries float64       `default:"12" help:"Queries a second over all of its partitions."`
	Panels      int           `default:"1" help:"How many different queries those are."`
	CalmQueries float64       `default:"108" help:"Queries a second of the other tenants."`
	Deletes     float64       `default:"5" help:"Deletes a second, over all of its partitions."`
	Expiring    bool          `help:"Give the dataset a retention, and each batch an event that expires within a minute."`
	Duration    time.Duration `default:"30s" help:"How long the burst lasts."`
	Hurry       bool          `default:"true" negatable:"" help:"Run the cluster with --hurry."`
}

type burstRun struct {
	*burstCommand
	client *cluster.Client
	wide   burstTenant
	calm   [calmTenants]burstTenant
	calls  sync.WaitGroup
	keys   atomic.Int64

	mu      sync.Mutex
	tries   map[string][]try // by kind of request
	mistake error
}

type burstTenant struct {
	token string
	// Of batches, sent has those that may have been saved.
	sent, saved atomic.Int64
}

// A try is timed from when it was due. It is not served if it was refused even once.
type try struct {
	due, ended time.Time
	served     bool
}

func (b *burstCommand) Run(ctx context.Context) error {
	s := shape{Shards: b.Partitions, Nodes: map[string]int{"log": 5, "blob": 3, "ingest": 1, "query": 8, "compactor": 1, "retention": 1}}
	c, stop, err := b.launch(ctx, s, fmt.Sprint("--hurry=", b.Hurry))
	if err != nil {
		return err
	}
	defer stop()
	r := &burstRun{burstCommand: b, client: cluster.NewClient(c), tries: map[string][]try{}}
	defer r.client.Close()
	r.wide.token, err = r.client.NewTenant(ctx, "burst")
	if err := errors.Join(err, r.resize(ctx, firstPartitions)); err != nil {
		return err
	}
	for i := range r.calm {
		t := &r.calm[i]
		t.token, err = r.client.NewTenant(ctx, fmt.Sprint("calm", i))
		if err != nil {
			return err
		}
		if err := r.send(ctx, t, 0); err != nil {
			return err
		}
	}
	// Deletes and queries need the fields to be known.
	if err := r.send(ctx, &r.wide, 0); err != nil {
		return err
	}
	r.load(ctx, calmFor, b.Batches/burstFactor)

	var names []string
	for _, name := range burstWork {
		names = append(names, "shardlog_"+name+"_total")
	}
	meter, began := cluster.NewMeter(r.client, names...), time.Now()
	before := meter.Read(ctx)
	var grown time.Duration
	r.calls.Go(func() { grown = r.grow(ctx, began) })
	r.load(ctx, b.Duration, b.Batches)
	r.calls.Wait()
	after := meter.Read(ctx)

	r.report(began, grown)
	fmt.Printf("%d events in %.0f s cost", r.wide.saved.Load()*(keptRows+1), time.Since(began).Seconds())
	for i, name := range names {
		fmt.Printf(" %s=%.0f", burstWork[i], after.Sums[name]-before.Sums[name])
	}
	fmt.Print("\nCPU-seconds:")
	for _, role := range roles {
		fmt.Printf(" %s=%.1f", role, after.Roles[role].CPUSeconds-before.Roles[role].CPUSeconds)
	}
	fmt.Println()
	return errors.Join(r.ask(ctx, &r.wide, 0), r.mistake)
}

func (r *burstRun) resize(ctx context.Context, partitions int) error {
	settings := map[string]any{"partitions": partitions, "autoscale": false}
	if r.Expiring {
		settings["retention"] = burstRetention.String()
	}
	return r.client.JSON(ctx, http.MethodPut, burstPath, r.wide.token, settings, nil)
}

// grow returns how long it took to reach the full width, or zero if the burst ended first.
func (r *burstRun) grow(ctx context.Context, began time.Time) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, r.Duration)
	defer cancel()
	for width, due := 2*firstPartitions, began.Add(doubleEvery); width <= r.Partitions; width, due = 2*width, due.Add(doubleEvery) {
		if !cluster.Sleep(ctx.Done(), due) || r.resize(ctx, width) != nil {
			return 0
		}
		log.Printf("%d partitions after %.1f s", width, time.Since(began).Seconds())
	}
	return time.Since(began)
}

// load starts each request when it is due, and returns once all have been started.
func (r *burstRun) load(ctx context.Context, length time.Duration, batchesPerSecond float64) {
	var pacers sync.WaitGroup
	began := time.Now()
	pace := func(kind string, perSecond float64, call func(i int) error) {
		pacers.Go(func() {
			for i := range int(length.Seconds() * perSecond) {
				due := began.Add(time.Duration(float64(i+1) / perSecond * float64(time.Second)))
				if cluster.Sleep(ctx.Done(), due) {
					r.calls.Go(func() { r.note(kind, due, call(i)) })
				}
			}
		})
	}
	pace("batches", batchesPerSecond, func(i int) error { return r.send(ctx, &r.wide, i) })
	pace("wide queries", r.WideQueries, func(i int) error { return r.ask(ctx, &r.wide, i%r.Panels) })
	pace("deletes", r.Deletes, func(i int) error { return r.delete(ctx, i) })
	pace("calm batches", calmTenants, func(i int) error { return r.send(ctx, &r.calm[i%calmTenants], i) })
	pace("calm queries", r.CalmQueries, func(i int) error { return r.ask(ctx, &r.calm[i%calmTenants], 0) })
	pacers.Wait()
}

func (r *burstRun) note(kind string, due time.Time, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil && !slices.ContainsFunc(r.tries[kind], func(t try) bool { return !t.served }) {
		log.Printf("the first of the %s to fail: %.300v", kind, err)
	}
	r.tries[kind] = append(r.tries[kind], try{due, time.Now(), err == nil})
}

// insist gives up after a minute.
func (r *burstRun) insist(ctx context.Context, t *burstTenant, request cluster.Request) (cluster.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	request.Method, request.Token, request.Key = http.MethodPost, t.token, fmt.Sprint(r.keys.Add(1))
	return r.client.Insist(ctx, &request, time.Now())
}

func (r *burstRun) send(ctx context.Context, t *burstTenant, i int) error {
	const event = `{"user_id": %d, "service": "cart", "duration_ms": %d}` + "\n"
	body := fmt.Sprintf(event, i%doomedUsers, i) + strings.Repeat(fmt.Sprintf(event, -1-i, i), keptRows)
	if r.Expiring {
		body = fmt.Sprintf(`{"time": %d, %s`, time.Now().Add(-burstRetention).Unix()+int64(i%60), body[1:])
	}
	t.sent.Add(1)
	reply, err := r.insist(ctx, t, cluster.Request{Path: burstPath + "/events", Type: "application/x-ndjson", Body: []byte(body)})
	if err == nil {
		t.saved.Add(1)
	} else if !reply.Unsure {
		t.sent.Add(-1)
	}
	return errors.Join(reply.Refusal, err)
}

func (r *burstRun) delete(ctx context.Context, i int) error {
	reply, err := r.insist(ctx, &r.wide, cluster.Request{Path: burstPath + "/deletes", Body: fmt.Appendf(nil, `{"where": "user_id = %d"}`, i%doomedUsers)})
	return errors.Join(reply.Refusal, err)
}

// ask checks that the answer has every batch that was acknowledged before it, and only whole batches that were sent.
func (r *burstRun) ask(ctx context.Context, t *burstTenant, panel int) error {
	least, query := t.saved.Load(), burstQuery
	if panel > 0 {
		query = strings.Replace(query, "< 0", fmt.Sprint("< 0 AND duration_ms > ", -panel), 1)
	}
	reply, err := r.client.Call(ctx, &cluster.Request{Method: http.MethodPost, Path: "/v1/query", Token: t.token, Body: []byte(query)})
	var answer struct{ Rows [1][1]int64 }
	if err == nil {
		err = json.Unmarshal(reply.Body, &answer)
	}
	if rows, most := answer.Rows[0][0], t.sent.Load(); err == nil && (rows%keptRows != 0 || rows < least*keptRows || rows > most*keptRows) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.mistake = fmt.Errorf("wrong answer: %d rows, from %d to %d batches", rows, least, most)
	}
	return err
}

func (r *burstRun) report(began time.Time, grown time.Duration) {
	verdict := map[bool]string{true: "held", false: "MISSED"}
	fmt.Printf("%-6s %d partitions within %v: %.1f s\n", verdict[grown > 0 && grown <= growWithin], r.Partitions, min(growWithin, r.Duration), grown.Seconds())
	for _, kind := range []string{"batches", "wide queries", "deletes", "calm batches", "calm queries"} {
		served, p50, p99 := waitsOf(r.tries[kind])
		all := len(r.tries[kind])
		fmt.Printf("%-6s 99%% of %s served: %d of %d, p50 %.2f s, p99 %.2f s\n",
			verdict[float64(served) >= leastServed*float64(all)], kind, served, all, p50.Seconds(), p99.Seconds())
	}
	for _, kind := range []string{"calm batches", "calm queries"} {
		_, _, before := waitsOf(slices.DeleteFunc(slices.Clone(r.tries[kind]), func(t try) bool { return t.due.After(began) }))
		_, _, during := waitsOf(slices.DeleteFunc(slices.Clone(r.tries[kind]), func(t try) bool { return !t.due.After(began) }))
		fmt.Printf("%-6s p99 of %s at most doubled: %.3f s before the burst, %.3f s in it\n",
			verdict[during <= othersSlowerBy*before], kind, before.Seconds(), during.Seconds())
	}
	stalest := freshness(r.tries["wide queries"])
	fmt.Printf("%-6s every event queryable within %v: %.1f s\n", verdict[stalest <= freshWithin], freshWithin, stalest.Seconds())
}

// waitsOf counts the tries that were served, and returns how long those took.
func waitsOf(tries []try) (served int, p50, p99 time.Duration) {
	waits := []time.Duration{0}
	for _, t := range tries {
		if t.served {
			waits = append(waits, t.ended.Sub(t.due))
		}
	}
	slices.Sort(waits)
	served = len(waits) - 1
	return served, waits[served/2], waits[served*99/100]
}

// freshness returns the longest time from when a query was due until it, or a later one, was answered.
func freshness(queries []try) (worst time.Duration) {
	slices.SortFunc(queries, func(a, b try) int { return b.due.Compare(a.due) })
	answered := time.Now()
	for _, q := range queries {
		if q.served && q.ended.Before(answered) {
			answered = q.ended
		}
		worst = max(worst, answered.Sub(q.due))
	}
	return worst
}
