// Command metrics sends the same samples to Shardlog and to Prometheus by remote write, one after the other on the same cores,
// and asks both a dashboard's queries while samples keep coming. It prints the CPU for a sample and for each query, and a sample's bytes.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

var (
	systems       = flag.String("systems", "shardlog,prometheus", "those to run in turn: shardlog, or the path of a Prometheus")
	binaryPath    = flag.String("binary", "", "the shardlog to run; by default this module's")
	cores         = flag.String("cores", "", "the servers' cores, as taskset takes them")
	genCores      = flag.String("gen-cores", "", "the senders' cores")
	allSeries     = flag.Int("series", 1_000_000, "that are live at once, at least 100,000")
	podLife       = flag.Duration("life", 2*time.Hour, "of a pod and its series")
	history       = flag.Duration("history", time.Hour, "is sent first, as fast as it is taken")
	live          = flag.Duration("live", time.Minute, "is then measured, with samples sent as they are scraped")
	longestWindow = flag.Duration("window", time.Hour, "of the queries")
	queryTime     = flag.Duration("query-time", 2*time.Second, "for which each query is repeated")
	refreshes     = flag.Int("refreshes", 8, "of the whole dashboard, one for each scrape")
	only          = flag.String("only", "", "a part of the names of the queries to ask")
	queues        = flag.Int("queues", 8, "requests under way, as the shards of a Prometheus's remote write")
	batch         = flag.Int("batch", 2000, "samples in a request")
	ruleCount     = flag.Int("rules", 0, "alert rules to measure, in place of the queries")
	partitions    = flag.Int("partitions", 0, "of Shardlog's dataset; by default it scales by itself")
	profiles      = flag.String("profiles", "", "a folder for the nodes' CPU profiles: of the history, the live samples and the queries")
	seed          = flag.Uint64("seed", rand.Uint64N(1e6), "of the names and values; new in each run")
)

const idleTime, profileTime = 3 * time.Second, 10 * time.Second

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	fmt.Printf("Seed %d: %d series, %v of history. CPU is in µs a sample, and in ms a query.\n", *seed, *allSeries, *history)
	var first []answer
	for system := range strings.SplitSeq(*systems, ",") {
		fmt.Println(system)
		answers, err := measure(ctx, system, first)
		if err != nil {
			log.Fatal(err)
		}
		if first == nil {
			first = answers
		}
	}
}

// A run is one system's turn.
type run struct {
	*server
	*workload
	sent, retries atomic.Int64
}

func measure(ctx context.Context, system string, expected []answer) (_ []answer, err error) {
	dir, err := os.MkdirTemp("", "metrics")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	r := &run{workload: newWorkload(*seed, *allSeries, *queues, *podLife, time.Now().Add(-*history).Truncate(scrapeEvery))}
	if system == "shardlog" {
		r.server, err = startShardlog(ctx, dir, flag.Args())
	} else {
		r.server, err = startPrometheus(ctx, dir, system)
	}
	if err != nil {
		return nil, err
	}
	defer r.stop()
	if err := cluster.PinSelf(*genCores); err != nil {
		return nil, err
	}
	idle, _ := r.costOf("", func() error { cluster.Sleep(ctx.Done(), time.Now().Add(idleTime)); return nil })
	fmt.Printf("  idle     %.3f cores, which the next two lines include\n", idle)
	rounds := int(*history / scrapeEvery)
	r.profile(ctx, "history", profileTime)
	if _, err := r.costOf("history", func() error { return r.fill(ctx, rounds) }); err != nil {
		return nil, err
	}
	if err := r.checkCount(ctx); err != nil {
		return nil, err
	}
	answers, err := r.whileLive(ctx, rounds, expected)
	if err != nil {
		return nil, err
	}
	bytes, err := r.storedBytes(ctx)
	fmt.Printf("  %.2f bytes a sample in one copy, of %d samples; %d requests were sent again\n", float64(bytes)/float64(r.sent.Load()), r.sent.Load(), r.retries.Load())
	return answers, err
}

// checkCount has Shardlog count all its samples in SQL, which must first look for repeats among them.
func (r *run) checkCount(ctx context.Context) error {
	if r.pids["query"] == nil {
		return nil
	}
	began := time.Now()
	reply, _, err := r.call(ctx, http.MethodPost, r.queryURL+"/v1/query", []byte(`{"sql": "SELECT count(*) FROM metrics", "timeout": "5m"}`), "Content-Type", "application/json")
	if err == nil && !strings.Contains(string(reply), fmt.Sprintf("[[%d]]", r.sent.Load())) {
		err = fmt.Errorf("%d samples were sent, and SQL gives %.200s", r.sent.Load(), reply)
	}
	fmt.Printf("  SQL counts them all in %.1f s\n", time.Since(began).Seconds())
	return err
}

// costOf prints the CPU for each sample that was sent during some work, and returns the cores that were used.
func (r *run) costOf(what string, work func() error) (float64, error) {
	before, sent, began := r.cpu(), r.sent.Load(), time.Now()
	err := work()
	after, samples, took := r.cpu(), float64(r.sent.Load()-sent), time.Since(began).Seconds()
	var roles []string
	for _, role := range slices.Sorted(maps.Keys(after)) {
		roles = append(roles, fmt.Sprintf("%s %.2f", role, (after[role]-before[role])/samples*1e6))
	}
	used := sum(after) - sum(before)
	if samples > 0 {
		fmt.Printf("  %-8s %.2f µs a sample at %.0f a second (%s)\n", what, used/samples*1e6, samples/took, strings.Join(roles, ", "))
	}
	return used / took, err
}

func sum(byRole map[string]float64) (total float64) {
	for _, seconds := range byRole {
		total += seconds
	}
	return total
}

// fill keeps the queues in step, or Prometheus would refuse the slowest one's samples as too old.
func (r *run) fill(ctx context.Context, rounds int) error {
	for round := range rounds {
		if err := r.send(ctx, round, round+1, func(int64) {}); err != nil {
			return err
		}
	}
	// The merges that the history calls for are part of its cost.
	const quietCores = 0.1
	for before := -1.0; r.cpu()["compactor"]-before > quietCores && ctx.Err() == nil; time.Sleep(time.Second) {
		before = r.cpu()["compactor"]
	}
	return nil
}

// send has all queues send the rounds [from, to). await is called with the time of each request's last sample.
func (r *run) send(ctx context.Context, from, to int, await func(millis int64)) error {
	senders, ctx := errgroup.WithContext(ctx)
	for _, q := range r.queues {
		senders.Go(func() (err error) {
			var packed []byte
			for round := from; round < to && err == nil; round++ {
				err = q.scrape(round, *batch, func(request []byte, last int64, samples int) error {
					packed = s2.EncodeSnappy(packed[:cap(packed)], request)
					await(last)
					return r.write(ctx, packed, samples)
				})
			}
			return err
		})
	}
	return senders.Wait()
}

func (r *run) write(ctx context.Context, request []byte, samples int) error {
	for {
		_, status, err := r.call(ctx, http.MethodPost, r.writeURL+"/api/v1/write", request, "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
		if err == nil {
			r.sent.Add(int64(samples))
		}
		if status != http.StatusServiceUnavailable {
			return err
		}
		r.retries.Add(1)
		time.Sleep(100 * time.Millisecond)
	}
}

// whileLive sends samples as they are scraped. It measures that alone, and then with each query in turn.
func (r *run) whileLive(ctx context.Context, round int, expected []answer) (answers []answer, err error) {
	filledTo := r.start + int64(round)*scrapeEvery.Milliseconds()
	behind := time.Since(time.UnixMilli(filledTo))
	sending, stop := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() {
		ended <- r.send(sending, round, math.MaxInt, func(millis int64) { cluster.Sleep(sending.Done(), time.UnixMilli(millis).Add(behind)) })
	}()
	defer func() {
		select {
		case err = <-ended:
		default:
		}
		stop()
	}()
	r.profile(ctx, "live", *live-time.Second)
	busyCores, _ := r.costOf("live", func() error { cluster.Sleep(ctx.Done(), time.Now().Add(*live)); return nil })
	if *ruleCount > 0 {
		return nil, r.measureRules(ctx, busyCores)
	}

	refreshed := make([]float64, len(panels))
	if r.pids["query"] != nil {
		refreshed, err = r.refresh(ctx, behind)
	} else { // Its queries gain nothing by this, and the collector's bursts would swamp their CPU.
		stop()
		<-ended
		busyCores = 0
	}
	if err != nil {
		return nil, err
	}
	fmt.Printf("  %-18s %9s %9s %9s %9s %11s\n", "query", "CPU", "first ms", "then ms", "refresh", "differs by")
	for i, p := range panels {
		if !strings.Contains(p.name, *only) {
			answers = append(answers, nil)
			continue
		}
		r.profile(ctx, fmt.Sprint("query", i), *queryTime-time.Second)
		cpu, first, then, err := r.repeat(ctx, p, behind, busyCores)
		if err != nil {
			return nil, err
		}
		a, err := p.answerAt(ctx, r.server, filledTo-1)
		if err != nil {
			return nil, err
		}
		answers = append(answers, a)
		differs := ""
		if expected != nil && a != nil {
			differs = fmt.Sprintf("%.0e", a.difference(expected[i]))
		}
		fmt.Printf("  %-18s %9.2f %9.2f %9.2f %9.2f %11s\n", p.name, cpu, first, then, refreshed[i], differs)
	}
	return answers, nil
}

// refresh shows all panels in turn at each refresh, as an open dashboard does, and returns each one's mean wait after the first showing.
func (r *run) refresh(ctx context.Context, behind time.Duration) ([]float64, error) {
	waits, before, began := make([]float64, len(panels)), 0.0, time.Now()
	for showing := range *refreshes + 1 {
		cluster.Sleep(ctx.Done(), began.Add(time.Duration(showing)*scrapeEvery))
		for i, p := range panels {
			asked := time.Now()
			if _, err := p.ask(ctx, r.server, asked.Add(-behind).Truncate(stepOf()).UnixMilli(), ""); err != nil {
				return nil, err
			}
			waits[i] += float64(min(showing, 1)) * time.Since(asked).Seconds() * 1000 / float64(*refreshes)
		}
		if showing == 0 {
			before = r.cpu()["query"]
		}
	}
	fmt.Printf("  the query nodes use %.0f ms for each refresh of all panels, with all else that they do\n", (r.cpu()["query"]-before)*1000/float64(*refreshes))
	return waits, nil
}

// repeat evaluates every step each time. It returns milliseconds: of CPU for each showing after the first, less what the samples cost meanwhile, and of waiting.
func (r *run) repeat(ctx context.Context, p panel, behind time.Duration, busyCores float64) (cpu, first, then float64, err error) {
	const fewest = 3
	show := func() { _, err = p.ask(ctx, r.server, time.Now().Add(-behind).UnixMilli(), "no-store") }
	began := time.Now()
	show()
	first, began = time.Since(began).Seconds()*1000, time.Now()
	before, times := sum(r.cpu()), 0.0
	for ; err == nil && (times < fewest || time.Since(began) < *queryTime); times++ {
		show()
	}
	took := time.Since(began).Seconds()
	return (sum(r.cpu()) - before - busyCores*took) / times * 1000, first, took / times * 1000, err
}
