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
	keptRows, doomedUsers = 9, 100
	burstQuery            = `{"sql": "SELECT count(*) FROM burst WHERE user_id < 0"}`
	burstPath             = "/v1/datasets/burst"
	burstRetention        = time.Hour
	// The limits.
	growWithin, freshWithin, leastServed = 40 * time.Second, 5 * time.Second, 0.99
)

// burstWork is the background work that a burst is charged with.
var burstWork = []string{"log_appended_records", "replayed_records", "checkpoints", "compactions", "readers_evicted", "replay_restarts", "blob_calls"}

type burstCommand struct {
	launcher
	Partitions  int           `default:"8192" help:"How far the dataset grows, and the cluster's shards."`
	Batches     float64       `default:"2500" help:"Batches a second in the burst."`
	QueryEvery  time.Duration `default:"500ms" help:"Time between queries."`
	DeleteEvery time.Duration `default:"5s" help:"Time between deletes."`
	Expiring    bool          `help:"Give the dataset a retention, and each batch an event that expires within a minute."`
	Duration    time.Duration `default:"60s" help:"How long the burst lasts."`
	Hurry       bool          `default:"true" negatable:"" help:"Run the cluster with --hurry."`
}

type burstRun struct {
	*burstCommand
	client *cluster.Client
	token  string
	calls  sync.WaitGroup
	// Of batches, sent has those that may have been saved.
	keys, sent, saved atomic.Int64

	mu      sync.Mutex
	tries   map[string][]try // by kind of request
	mistake error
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
	r.token, err = r.client.NewTenant(ctx, "burst")
	if err := errors.Join(err, r.resize(ctx, firstPartitions)); err != nil {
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

	r.report(grown)
	fmt.Printf("%d events in %.0f s cost", r.saved.Load()*(keptRows+1), time.Since(began).Seconds())
	for i, name := range names {
		fmt.Printf(" %s=%.0f", burstWork[i], after.Sums[name]-before.Sums[name])
	}
	fmt.Print("\nCPU-seconds:")
	for _, role := range roles {
		fmt.Printf(" %s=%.1f", role, after.Roles[role].CPUSeconds-before.Roles[role].CPUSeconds)
	}
	fmt.Println()
	return errors.Join(r.ask(ctx, 0), r.mistake)
}

func (r *burstRun) resize(ctx context.Context, partitions int) error {
	settings := map[string]any{"partitions": partitions, "autoscale": false}
	if r.Expiring {
		settings["retention"] = burstRetention.String()
	}
	return r.client.JSON(ctx, http.MethodPut, burstPath, r.token, settings, nil)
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
	pace := func(kind string, every time.Duration, call func(context.Context, int) error) {
		pacers.Go(func() {
			for i := range int(length / every) {
				due := began.Add(time.Duration(i+1) * every)
				if cluster.Sleep(ctx.Done(), due) {
					r.calls.Go(func() { r.note(kind, due, call(ctx, i)) })
				}
			}
		})
	}
	pace("batches", time.Duration(float64(time.Second)/batchesPerSecond), r.send)
	pace("queries", r.QueryEvery, r.ask)
	pace("deletes", r.DeleteEvery, r.delete)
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
func (r *burstRun) insist(ctx context.Context, request cluster.Request) (cluster.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	request.Method, request.Token, request.Key = http.MethodPost, r.token, fmt.Sprint(r.keys.Add(1))
	return r.client.Insist(ctx, &request, time.Now())
}

func (r *burstRun) send(ctx context.Context, i int) error {
	const event = `{"user_id": %d, "service": "cart", "duration_ms": %d}` + "\n"
	body := fmt.Sprintf(event, i%doomedUsers, i) + strings.Repeat(fmt.Sprintf(event, -1-i, i), keptRows)
	if r.Expiring {
		body = fmt.Sprintf(`{"time": %d, %s`, time.Now().Add(-burstRetention).Unix()+int64(i%60), body[1:])
	}
	r.sent.Add(1)
	reply, err := r.insist(ctx, cluster.Request{Path: burstPath + "/events", Type: "application/x-ndjson", Body: []byte(body)})
	if err == nil {
		r.saved.Add(1)
	} else if !reply.Unsure {
		r.sent.Add(-1)
	}
	return errors.Join(reply.Refusal, err)
}

func (r *burstRun) delete(ctx context.Context, i int) error {
	reply, err := r.insist(ctx, cluster.Request{Path: burstPath + "/deletes", Body: fmt.Appendf(nil, `{"where": "user_id = %d"}`, i%doomedUsers)})
	return errors.Join(reply.Refusal, err)
}

// ask checks that the answer has every batch that was acknowledged before it, and only whole batches that were sent.
func (r *burstRun) ask(ctx context.Context, _ int) error {
	least := r.saved.Load()
	reply, err := r.client.Call(ctx, &cluster.Request{Method: http.MethodPost, Path: "/v1/query", Token: r.token, Body: []byte(burstQuery)})
	var answer struct{ Rows [1][1]int64 }
	if err == nil {
		err = json.Unmarshal(reply.Body, &answer)
	}
	if rows, most := answer.Rows[0][0], r.sent.Load(); err == nil && (rows%keptRows != 0 || rows < least*keptRows || rows > most*keptRows) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.mistake = fmt.Errorf("wrong answer: %d rows, from %d to %d batches", rows, least, most)
	}
	return err
}

func (r *burstRun) report(grown time.Duration) {
	verdict := map[bool]string{true: "held", false: "MISSED"}
	fmt.Printf("%-6s %d partitions within %v: %.1f s\n", verdict[grown > 0 && grown <= growWithin], r.Partitions, growWithin, grown.Seconds())
	for _, kind := range []string{"batches", "queries", "deletes"} {
		waits := []time.Duration{0}
		for _, t := range r.tries[kind] {
			if t.served {
				waits = append(waits, t.ended.Sub(t.due))
			}
		}
		slices.Sort(waits)
		served, all := len(waits)-1, len(r.tries[kind])
		fmt.Printf("%-6s 99%% of %s served: %d of %d, p50 %.2f s, p99 %.2f s\n",
			verdict[float64(served) >= leastServed*float64(all)], kind, served, all, waits[served/2].Seconds(), waits[served*99/100].Seconds())
	}
	stalest := freshness(r.tries["queries"])
	fmt.Printf("%-6s every event queryable within %v: %.1f s\n", verdict[stalest <= freshWithin], freshWithin, stalest.Seconds())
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
