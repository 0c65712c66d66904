// Command logbench measures log nodes, each a process with real files and
// fsync, all on one disk. The machine that they run is a hash chain, so the
// figures are the log's own. It needs Linux and about 3 GB.
//
//	go run ./bench/logbench -dir /var/tmp
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/test/logcluster"
)

const recordBytes = 300

type bench struct {
	logcluster.Options
	duration time.Duration
	callers  int
	rate     float64 // for the latency part

	ctx     context.Context
	cluster *logcluster.Cluster
	clients []log.Log
}

func main() {
	logcluster.RunIfNode(newMachine)
	// The generator's idle threads would spin on the nodes' cores, and its collections,
	// over thousands of stacks, would count as the log's waits.
	runtime.GOMAXPROCS(max(2, runtime.GOMAXPROCS(0)/2))
	debug.SetGCPercent(800)
	b := &bench{}
	flag.StringVar(&b.Dir, "dir", os.TempDir(), "a folder on the disk to measure")
	flag.IntVar(&b.Nodes, "nodes", 5, "log processes")
	flag.IntVar(&b.Replicas, "replicas", 3, "replicas of each log")
	flag.IntVar(&b.Shards, "shards", 16384, "logs")
	flag.IntVar(&b.callers, "callers", 2048, "appends in flight at the peak")
	flag.Float64Var(&b.rate, "rate", 0, "appends a second for the latency part (default half of the peak)")
	flag.DurationVar(&b.duration, "duration", 10*time.Second, "length of each timed part")
	clients := flag.Int("clients", 4, "client connections to each node")
	parts := flag.String("parts", "peak,latency,committed,idle,kill,pause,restart", "what to measure; also: replay, starve")
	followers := flag.Int("followers", 0, "further clients, each following every log")
	procs := flag.String("procs", "", "GOMAXPROCS of each node, for when they share few cores")
	stateMB := flag.Int("state-mb", 0, "size of the state of each of the last four logs, which every rewrite of a node's files has to write")
	flag.Parse()
	os.Setenv(stateVariable, fmt.Sprint(b.Shards, *stateMB))
	if *procs != "" {
		os.Setenv("GOMAXPROCS", *procs) // this process has read it already
	}
	if err := b.run(*clients, *followers, strings.Split(*parts, ",")); err != nil {
		fmt.Fprintln(os.Stderr, "logbench:", err)
		os.Exit(1)
	}
}

func (b *bench) run(clients, followers int, parts []string) (err error) {
	var cancel func()
	b.ctx, cancel = context.WithTimeout(context.Background(), 10*time.Minute+10*b.duration)
	defer cancel()
	b.Dir, err = os.MkdirTemp(b.Dir, "logbench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(b.Dir)

	start := time.Now()
	b.cluster, err = logcluster.Start(b.Options)
	if err != nil {
		return err
	}
	defer b.cluster.Close()
	for range clients {
		client := b.cluster.Client()
		defer client.Close()
		b.clients = append(b.clients, client)
	}
	if err := b.appendToAll(); err != nil {
		return err
	}
	fmt.Printf("start:     %d logs formatted and all taking appends in %.2f s\n", b.Shards, time.Since(start).Seconds())

	if err := b.awaitBalance(); err != nil {
		return err
	}
	for range followers {
		client := b.cluster.Client()
		defer client.Close()
		for shard := range logtypes.Shard(b.Shards) {
			client.Follow(shard, 0, func(log.Page, error) {})
		}
	}
	for _, part := range parts {
		measure := map[string]func() error{
			"peak": b.peak, "latency": b.latency, "committed": b.committed, "idle": b.idle,
			"kill": b.kill, "pause": b.pause, "restart": b.restart, "replay": b.replay, "starve": b.starve,
		}[part]
		if measure == nil {
			return fmt.Errorf("no part %q", part)
		}
		if err := b.cluster.AwaitReady(b.ctx); err != nil {
			return err
		}
		if err := measure(); err != nil {
			return fmt.Errorf("%s: %w", part, err)
		}
	}
	return nil
}

// awaitBalance waits out the handovers that follow a first start, by some seconds.
func (b *bench) awaitBalance() error {
	for wait := 8 * time.Second; ; wait = 2 * time.Second {
		if c, err := b.costOf(func() error { time.Sleep(wait); return b.ctx.Err() }); err != nil || c.elections == 0 {
			return err
		}
	}
}

// usage is the nodes' reports at one time.
type usage []logcluster.Report

func (b *bench) usage() (u usage, err error) {
	for _, n := range b.cluster.Nodes {
		report, err := n.Report()
		if err != nil {
			return nil, err
		}
		u = append(u, report)
	}
	return u, nil
}

// cost is what the nodes spent while something ran.
type cost struct {
	elapsed, cpu, busiestCPU   time.Duration
	syncs, elections, rewrites uint64
	largestBytes               int64
}

func (b *bench) costOf(work func() error) (c cost, err error) {
	before, err := b.usage()
	if err != nil {
		return c, err
	}
	start := time.Now()
	if err := work(); err != nil {
		return c, err
	}
	c.elapsed = time.Since(start)
	after, err := b.usage()
	for i, a := range after {
		cpu := a.CPU - before[i].CPU
		c.cpu, c.busiestCPU, c.largestBytes = c.cpu+cpu, max(c.busiestCPU, cpu), max(c.largestBytes, a.ResidentBytes)
		c.syncs += a.Counters.Syncs - before[i].Counters.Syncs
		c.elections += a.Counters.Elections - before[i].Counters.Elections
		c.rewrites += a.Counters.Rewrites - before[i].Counters.Rewrites
	}
	return c, err
}

func (c cost) of(calls int) string {
	return fmt.Sprintf("%.0f a second, %.0f per CPU-second of all nodes; %d fsyncs, %d rewrites, %d elections, largest node %d MB",
		float64(calls)/c.elapsed.Seconds(), float64(calls)/c.cpu.Seconds(), c.syncs, c.rewrites, c.elections, c.largestBytes>>20)
}
