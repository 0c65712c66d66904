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
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

const (
	widePartitions = 8192
	wideBatches    = 4000
	wideBatchRows  = 50
	wideQuery      = `{"sql": "SELECT count(*), sum(v) FROM wide"}`
	// coordinators is how many nodes are asked. They are never the ones disturbed.
	coordinators = 2
	// A slow node runs for slowRun in every slowRun+slowStop, which is often enough to answer pings.
	slowRun, slowStop = time.Millisecond, 200 * time.Millisecond
)

type wideCommand struct {
	launcher
	Query   int `default:"200" help:"Query nodes."`
	Queries int `default:"100" help:"Queries in each phase, one after the other."`
}

// wideRun is a cluster with one dataset of widePartitions.
type wideRun struct {
	*wideCommand
	cluster *cluster.Cluster
	client  *cluster.Client
	token   string
}

func (w *wideCommand) Run(ctx context.Context) error {
	s := shape{Shards: 16384, Nodes: map[string]int{"log": 5, "blob": 5, "ingest": 2, "query": w.Query, "compactor": 2, "retention": 2}}
	c, stop, err := w.start(ctx, s, "--no-restart")
	if err != nil {
		return err
	}
	defer stop()
	front := &cluster.Cluster{AdminToken: c.AdminToken, Nodes: append(c.Find("ingest"), c.Find("query")[:coordinators]...)}
	r := &wideRun{wideCommand: w, cluster: c, client: cluster.NewClient(front)}
	defer r.client.Close()
	if err := r.fill(ctx); err != nil {
		return err
	}
	others := c.Find("query")[coordinators:]
	fmt.Println("phase             queries  failed       p50       p99   slowest  CPU a query  shards taken up")
	return errors.Join(
		r.phase(ctx, "cold", 4*coordinators, func(context.Context) {}),
		r.phase(ctx, "healthy", w.Queries, func(context.Context) {}),
		r.phase(ctx, "one slow node", w.Queries, func(ctx context.Context) { throttle(ctx, others[0].PID) }),
		r.phase(ctx, "one paused node", w.Queries, func(ctx context.Context) { pause(ctx, others[1].PID, time.Hour) }),
		r.phase(ctx, "a tenth killed", w.Queries, func(context.Context) {
			for _, n := range others[len(others)-w.Query/10:] {
				_ = syscall.Kill(n.PID, syscall.SIGKILL) // fails only if it is gone already
			}
		}),
	)
}

func (r *wideRun) fill(ctx context.Context) (err error) {
	r.token, err = r.client.NewTenant(ctx, "wide")
	if err != nil {
		return err
	}
	began := time.Now()
	settings := map[string]any{"partitions": widePartitions, "autoscale": false}
	if err := r.client.JSON(ctx, http.MethodPut, "/v1/datasets/wide", r.token, settings, nil); err != nil {
		return err
	}
	log.Printf("grew the dataset to %d partitions in %.1f s", widePartitions, time.Since(began).Seconds())
	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(32)
	for i := range wideBatches {
		senders.Go(func() error {
			_, err := r.client.Insist(ctx, &cluster.Request{
				Method: http.MethodPost, Path: "/v1/datasets/wide/events", Token: r.token, Key: fmt.Sprint(i),
				Type: "application/x-ndjson", Body: []byte(strings.Repeat(`{"v": 3}`+"\n", wideBatchRows)),
			}, time.Time{})
			return err
		})
	}
	return senders.Wait()
}

// phase asks queries while a disturbance lasts. It fails only on a wrong answer.
func (r *wideRun) phase(ctx context.Context, name string, queries int, disturb func(context.Context)) error {
	followed, before := r.followed(ctx), readCPU(r.cluster)
	disturbing, end := context.WithCancel(ctx)
	var disturber sync.WaitGroup
	disturber.Go(func() { disturb(disturbing) })
	var waits []time.Duration
	var failed int
	var wrong error
	for range queries {
		began := time.Now()
		reply, err := r.client.Call(ctx, &cluster.Request{Method: http.MethodPost, Path: "/v1/query", Token: r.token, Body: []byte(wideQuery)})
		waits = append(waits, time.Since(began))
		if err != nil {
			failed++
			log.Printf("%.200v", err)
		} else if err := checkWide(reply.Body); err != nil {
			wrong = err
		}
	}
	end()
	disturber.Wait()
	after, cpu := readCPU(r.cluster), 0.0
	for _, role := range []string{"query", "log"} {
		cpu += (after.cpu[role] - before.cpu[role]) * float64(len(r.cluster.Find(role)))
	}
	slices.Sort(waits)
	ms := func(p float64) float64 { return waits[int(p*float64(len(waits)-1))].Seconds() * 1000 }
	fmt.Printf("%-17s %7d %7d %6.0f ms %6.0f ms %6.0f ms %9.0f ms %16.0f\n",
		name, queries, failed, ms(0.5), ms(0.99), ms(1), 1000*cpu/float64(queries), r.takenUp(ctx, followed))
	return wrong
}

func checkWide(body []byte) error {
	var answer struct {
		Rows      [1][2]int
		Positions map[string]int64
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return err
	}
	const rows = wideBatches * wideBatchRows
	if answer.Rows[0] != [2]int{rows, 3 * rows} || len(answer.Positions) != widePartitions {
		return fmt.Errorf("wrong answer: %v from %d shards", answer.Rows, len(answer.Positions))
	}
	return nil
}

// followed returns how many shards each query node replays, or 0 for a dead one.
func (r *wideRun) followed(ctx context.Context) (shards []float64) {
	const metric = "shardlog_followed_shards"
	for _, n := range r.cluster.Find("query") {
		client := cluster.NewClient(&cluster.Cluster{Nodes: []cluster.Node{n}})
		shards = append(shards, cluster.NewMeter(client, metric).Read(ctx).Sums[metric])
		client.Close()
	}
	return shards
}

// takenUp counts the shards that nodes have begun to replay since an earlier count.
func (r *wideRun) takenUp(ctx context.Context, earlier []float64) (total float64) {
	for i, n := range r.followed(ctx) {
		total += max(0, n-earlier[i])
	}
	return total
}

// pause stops a process for a while, or until ctx ends. A signal fails only if it is gone.
func pause(ctx context.Context, pid int, d time.Duration) {
	_ = syscall.Kill(pid, syscall.SIGSTOP)
	cluster.Sleep(ctx.Done(), time.Now().Add(d))
	_ = syscall.Kill(pid, syscall.SIGCONT)
}

func throttle(ctx context.Context, pid int) {
	for cluster.Sleep(ctx.Done(), time.Now().Add(slowRun)) {
		pause(ctx, pid, slowStop)
	}
}
