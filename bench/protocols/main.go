// Command protocols measures what an event costs through each way in, for several shapes of events and sizes
// of batches. It starts a cluster, uses only the public API, and checks that each cell's events were saved.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

var (
	binaryPath = flag.String("binary", "", "the shardlog to run; by default this module's")
	cores      = flag.String("cores", "", "the cluster's cores, as taskset takes them")
	genCores   = flag.String("gen-cores", "", "the sender's cores")
	wayNames   = flag.String("ways", "", "a pattern for the ways to measure; each is compared with the first")
	shapeNames = flag.String("shapes", "", "a pattern for the shapes: narrow, wide, nested, text")
	batchSizes = flag.String("batches", "10,100,5000", "events in a batch")
	duration   = flag.Duration("duration", 3*time.Second, "of each cell")
	load       = flag.Float64("load", 1, "scales the rates, which at 1 suit two cores")
	seed       = flag.Uint64("seed", rand.Uint64N(1e6), "of the fields' names, types and values; new in each run")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		log.Fatal(err)
	}
}

// table is a cluster that is being measured.
type table struct {
	api        *cluster.Client
	meter      *cluster.Meter
	http, grpc *http.Client
	// idle is each role's CPU-seconds a second with nothing to do.
	idle  map[string]float64
	cells int
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "protocols")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c, stop, err := cluster.Start(ctx, cluster.Options{Binary: *binaryPath, Dir: dir, Cores: *cores, Flags: flag.Args()})
	if err != nil {
		return err
	}
	defer stop()
	if err := cluster.PinSelf(*genCores); err != nil {
		return err
	}
	h2c := new(http.Protocols)
	h2c.SetUnencryptedHTTP2(true)
	t := &table{api: cluster.NewClient(c),
		http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}, grpc: &http.Client{Transport: &http.Transport{Protocols: h2c}}}
	defer t.api.Close()
	t.meter = cluster.NewMeter(t.api)
	rest := func() error { time.Sleep(time.Second); return nil }
	_ = rest()
	t.idle, _ = t.cpuOf(ctx, rest)
	fmt.Printf("Seed %d. CPU in µs an event, less idle cost: of ingest nodes, and of those with log and blob nodes.\n", *seed)
	fmt.Printf("%-7s %5s %-16s %7s %7s %6s %7s %6s\n", "shape", "batch", "way", "bytes", "ingest", "ratio", "all", "ratio")
	for _, s := range shapes {
		for size := range strings.SplitSeq(*batchSizes, ",") {
			if must(regexp.MatchString(*shapeNames, s.name)) {
				if err := t.compare(ctx, s, must(strconv.Atoi(size))); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// cpuOf returns the CPU-seconds that each role used during work, beyond its idle cost.
func (t *table) cpuOf(ctx context.Context, work func() error) (map[string]float64, error) {
	before, began := t.meter.Read(ctx), time.Now()
	err := work()
	took, used := time.Since(began), map[string]float64{}
	for role, after := range t.meter.Read(ctx).Roles {
		used[role] = after.CPUSeconds - before.Roles[role].CPUSeconds - t.idle[role]*took.Seconds()
	}
	return used, err
}

// compare sends the same events each way, at the same rate. The ways take turns, so that the machine's moods
// touch all alike. Batches recur under new keys, but never within a block.
func (t *table) compare(ctx context.Context, s shape, size int) error {
	const valuesPerSecond, mostRequestsPerSecond, rounds = 1.2e6, 500, 3
	values := 5 + s.fields*s.levels + s.messageBytes/20
	perSecond := *load * min(valuesPerSecond/float64(values*size), mostRequestsPerSecond)
	requests := max(1, int(perSecond*duration.Seconds()/rounds))
	batches := slices.Collect(slices.Chunk(s.draw(*seed, size*(1+int(perSecond/3))), size))
	var cells []*cell
	for _, w := range ways {
		if !must(regexp.MatchString(*wayNames, w.name)) {
			continue
		}
		t.cells++
		token, err := t.api.NewTenant(ctx, fmt.Sprint("cell", t.cells))
		if err != nil {
			return err
		}
		c := &cell{table: t, way: w, token: token, batches: batches}
		for _, batch := range batches {
			c.bodies = append(c.bodies, w.body(batch))
		}
		cells = append(cells, c)
	}
	for turn := range 1 + rounds {
		for _, c := range cells {
			count := requests
			if turn == 0 { // which makes the dataset, and warms up
				count = 1 + requests/4
			}
			used, err := t.cpuOf(ctx, func() error { return c.send(ctx, count, perSecond) })
			if err == nil && turn == rounds {
				err = c.checkAndDrop(ctx)
			}
			if err != nil {
				return fmt.Errorf("%s, %s, %d: %w", c.way.name, s.name, size, err)
			}
			if turn > 0 {
				c.ingestCPU, c.allCPU = c.ingestCPU+used["ingest"], c.allCPU+used["ingest"]+used["log"]+used["blob"]
			}
		}
	}
	scale := 1e6 / float64(rounds*requests*size)
	for _, c := range cells {
		fmt.Printf("%-7s %5d %-16s %7d %7.2f %6.2f %7.2f %6.2f\n", s.name, size, c.way.name, len(c.bodies[0])/size,
			scale*c.ingestCPU, c.ingestCPU/cells[0].ingestCPU, scale*c.allCPU, c.allCPU/cells[0].allCPU)
	}
	return nil
}

const dataset = "events"

// cell is one way's traffic, which has a tenant of its own.
type cell struct {
	*table
	way     way
	token   string
	batches [][]record
	bodies  [][]byte
	// sent counts events, and matching those with the first of checkedValues.
	sent, matching    int
	ingestCPU, allCPU float64
}

func (c *cell) send(ctx context.Context, requests int, perSecond float64) error {
	nodes, began := c.api.Cluster.Find("ingest"), time.Now()
	posts, ctx := errgroup.WithContext(ctx)
	posts.SetLimit(1 + int(perSecond/2)) // a way that can't keep up takes longer
	for i := range requests {
		cluster.Sleep(ctx.Done(), began.Add(time.Duration(float64(i)/perSecond*float64(time.Second))))
		for _, r := range c.batches[i%len(c.batches)] {
			c.sent++
			if r.fields[len(r.fields)-1].value == checkedValues[0] {
				c.matching++
			}
		}
		posts.Go(func() error { return c.post(ctx, nodes[i%len(nodes)], c.bodies[i%len(c.bodies)]) })
	}
	return posts.Wait()
}

// post tries again after a refusal that may pass, as a shipper would.
func (c *cell) post(ctx context.Context, to cluster.Node, body []byte) error {
	url := "http://" + strings.TrimPrefix(to.HTTP, "http://") + strings.Replace(c.way.path, "DATASET", dataset, 1)
	client, encodingHeader := c.http, "Content-Encoding"
	if c.way.contentType == grpcType {
		client, encodingHeader = c.grpc, "Grpc-Encoding"
	}
	header := http.Header{
		"Authorization": {"Bearer " + c.token}, "Content-Type": {c.way.contentType}, encodingHeader: {c.way.encoding},
		"Idempotency-Key": {must(uuid.NewV7()).String()},
	}
	if !strings.Contains(c.way.path, "DATASET") {
		header.Set("Shardlog-Dataset", dataset)
	}
	for tries := 1; ; tries++ {
		request := must(http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body)))
		request.Header = header
		reply, err := client.Do(request)
		if err != nil {
			return err
		}
		text, err := io.ReadAll(reply.Body)
		reply.Body.Close()
		code := reply.Trailer.Get("Grpc-Status")
		if err != nil || reply.StatusCode < 300 && (code == "" || code == "0") {
			return err
		}
		if tries == 10 || reply.StatusCode != http.StatusTooManyRequests && reply.StatusCode != http.StatusServiceUnavailable && code != "14" {
			return fmt.Errorf("%s: %.300q %s", reply.Status, text, reply.Trailer.Get("Grpc-Message"))
		}
		time.Sleep(time.Second)
	}
}

func (c *cell) checkAndDrop(ctx context.Context) error {
	var answer struct{ Rows [][2]int }
	sql := fmt.Sprintf("SELECT count(*), count(*) FILTER (WHERE %s = '%s') FROM %s", checkedField, checkedValues[0], dataset)
	if err := c.api.JSON(ctx, http.MethodPost, "/v1/query", c.token, map[string]string{"sql": sql}, &answer); err != nil {
		return err
	}
	if want := [][2]int{{c.sent, c.matching}}; !slices.Equal(answer.Rows, want) {
		return fmt.Errorf("the counts are %v, and should be %v", answer.Rows, want)
	}
	return c.api.JSON(ctx, http.MethodDelete, "/v1/datasets/"+dataset, c.token, nil, nil)
}
