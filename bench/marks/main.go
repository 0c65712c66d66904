// Command marks measures what events with ids cost when their times are those of events whose claims are forgotten,
// so that each batch needs a lookup in the blocks. It runs two builds alternately, each on a new cluster, and checks the counts.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"regexp"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

var (
	binaryPath = flag.String("binary", "", "the shardlog to run; by default this module's")
	baseline   = flag.String("baseline", "", "a shardlog to compare it with")
	loadNames  = flag.String("loads", "", "a pattern for the loads: backfill, late-spans, timeless, uuid7")
	events     = flag.Int("events", 3_000_000, "in each run. Most must come after the room for claims is full, so give the cluster little --memory")
	batchSize  = flag.Int("batch", 2000, "events in a request")
	senders    = flag.Int("senders", 6, "requests at once")
	repeats    = flag.Int("repeats", 3, "runs of each build")
)

const (
	dataset = "events"
	// settleFor lets compaction catch up, so that its work counts too.
	settleFor = 3 * time.Second
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := compare(ctx); err != nil {
		log.Fatal(err)
	}
}

func compare(ctx context.Context) error {
	chosen, err := regexp.Compile(*loadNames)
	if err != nil {
		return err
	}
	binaries := []string{*binaryPath}
	if *baseline != "" {
		binaries = []string{*baseline, *binaryPath}
	}
	fmt.Println("CPU in µs an event.")
	fmt.Printf("%-11s %7s %7s %7s %9s %9s %8s  %s\n", "load", "all", "ingest", "log", "compactor", "events/s", "lookups", "build")
	for _, l := range loads {
		for run := 0; run < *repeats*len(binaries) && chosen.MatchString(l.name); run++ {
			if err := measure(ctx, l, binaries[run%len(binaries)]); err != nil {
				return fmt.Errorf("%s: %w", l.name, err)
			}
		}
	}
	return nil
}

func measure(ctx context.Context, l load, binary string) error {
	dir, err := os.MkdirTemp("", "marks")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c, stop, err := cluster.Start(ctx, cluster.Options{Binary: binary, Dir: dir, Flags: flag.Args()})
	if err != nil {
		return err
	}
	defer stop()
	api := cluster.NewClient(c)
	defer api.Close()
	token, err := api.NewTenant(ctx, "marks")
	if err != nil {
		return err
	}
	const lookups = "shardlog_ingest_lookups_total"
	meter := cluster.NewMeter(api, lookups)
	before, began := meter.Read(ctx), time.Now()
	sent, err := send(ctx, api, token, l)
	if err != nil {
		return err
	}
	rate := float64(sent) / time.Since(began).Seconds()
	time.Sleep(settleFor)
	after, cost := meter.Read(ctx), map[string]float64{}
	for role, usage := range after.Roles {
		cost[role] = (usage.CPUSeconds - before.Roles[role].CPUSeconds) * 1e6 / float64(sent)
		cost["all"] += cost[role]
	}
	fmt.Printf("%-11s %7.2f %7.2f %7.2f %9.2f %9.0f %8.0f  %s\n",
		l.name, cost["all"], cost["ingest"], cost["log"], cost["compactor"], rate, after.Sums[lookups], cmp.Or(binary, "this"))
	var answer struct{ Rows [][1]int }
	if err := api.JSON(ctx, "POST", "/v1/query", token, map[string]string{"sql": "SELECT count(*) FROM " + dataset}, &answer); err != nil {
		return err
	}
	if answer.Rows[0][0] != sent {
		return fmt.Errorf("%d events were sent, and %d are there", sent, answer.Rows[0][0])
	}
	return nil
}

func send(ctx context.Context, api *cluster.Client, token string, l load) (sent int, _ error) {
	var started atomic.Int64
	all, ctx := errgroup.WithContext(ctx)
	batches := *events / *batchSize
	for range *senders {
		all.Go(func() error {
			rng := rand.New(rand.NewPCG(rand.Uint64(), 0))
			for started.Add(1) <= int64(batches) {
				request := l.request(rng)
				request.Method, request.Token = "POST", token
				if _, err := api.Insist(ctx, request, time.Now().Add(time.Minute)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return batches * *batchSize, all.Wait()
}
