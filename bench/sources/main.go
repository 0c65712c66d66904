// Command sources measures how fast streams are saved as sources, and under idempotency keys, in the cluster
// at SHARDLOG_URL. It makes a dataset, checks its count and its sum, and drops it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/client"
)

var (
	keyed    = flag.Bool("keyed", false, "send batches under keys, and not as sources")
	streams  = flag.Int("streams", 1, "streams that are sent at once")
	batches  = flag.Int("batches", 400, "batches of each stream")
	events   = flag.Int("events", 5000, "events in a batch")
	inFlight = flag.Int("in-flight", 4, "batches of each stream under way")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	api, err := client.New(client.Config{URLs: []string{os.Getenv("SHARDLOG_URL")}, Token: os.Getenv("SHARDLOG_TOKEN")})
	if err != nil {
		return err
	}
	dataset := fmt.Sprint("sources_", rand.Uint32())
	if _, err := api.Configure(ctx, dataset, client.Settings{Partitions: 1, Autoscale: new(false)}); err != nil {
		return err
	}
	var body []byte
	for n := range *events {
		body = fmt.Appendf(body, `{"n":%d,"service":"service-%d","user_id":"user-%d","duration_ms":%.3f,"trace_id":"%016x%016x"}`+"\n",
			n, rand.N(50), rand.N(1_000_000), rand.ExpFloat64()*30, rand.Uint64(), rand.Uint64())
	}
	began := time.Now()
	var senders errgroup.Group
	for stream := range *streams {
		senders.Go(func() error {
			if *keyed {
				return sendKeyed(ctx, api, dataset, body)
			}
			return sendSource(ctx, api, dataset, fmt.Sprint(stream), body)
		})
	}
	if err := senders.Wait(); err != nil {
		return err
	}
	took, total := time.Since(began), *streams**batches**events
	answer, err := api.Query(ctx, client.Query{SQL: "SELECT count(*), sum(n) FROM " + dataset})
	if err == nil && fmt.Sprint(answer.Rows) != fmt.Sprintf("[[%d %d]]", total, total*(*events-1)/2) {
		err = fmt.Errorf("%d events were sent, and the count and the sum are %v", total, answer.Rows)
	}
	fmt.Printf("%d events, %.0f a second\n", total, float64(total)/took.Seconds())
	return errors.Join(err, api.DropDataset(ctx, dataset))
}

func sendKeyed(ctx context.Context, api *client.Client, dataset string, body []byte) error {
	var sends errgroup.Group
	sends.SetLimit(*inFlight)
	for range *batches {
		sends.Go(func() error {
			_, err := api.Send(ctx, dataset, client.Batch{Body: body})
			return err
		})
	}
	return sends.Wait()
}

func sendSource(ctx context.Context, api *client.Client, dataset, source string, body []byte) error {
	w := api.NewSourceWriter(dataset, source, client.Source{}, client.SourceWriterConfig{InFlight: *inFlight})
	for from := range uint64(*batches) {
		if err := w.Send(ctx, client.SourceBatch{Body: body, From: from, To: from + 1}); err != nil {
			return err
		}
	}
	return w.Flush(ctx)
}
