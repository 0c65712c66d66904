// Command longscan fills a dataset with two weeks of narrow events, and then times
// queries that read all of it, beside another tenant's alerts. It checks every answer.
// Restart the query nodes before a run to make it cold.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/client"
)

type options struct {
	Cluster    string   `required:"" help:"The cluster's file."`
	Rows       uint64   `default:"200000000" help:"Events in the dataset."`
	Partitions int      `default:"1" help:"Its partitions."`
	Load       bool     `help:"Send the events. That is safe to repeat within the key window."`
	Senders    int      `default:"8" help:"Batches under way at once."`
	Share      uint64   `help:"Send only the batches whose number leaves this remainder, divided by --shares."`
	Shares     uint64   `default:"1" help:"How many machines send."`
	Alerts     bool     `help:"Time another tenant's small queries meanwhile."`
	Queries    []string `arg:"" optional:"" enum:"errors,users,nothing,groups,distinct,median" help:"Which to ask, in order: ${enum}."`
}

const (
	batchRows = 100_000
	alertRows = 200_000
)

func main() {
	var o options
	kong.Parse(&o)
	if err := o.run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func (o *options) dataset() string { return fmt.Sprintf("rows_%d_%d", o.Rows, o.Partitions) }

func (o *options) run(ctx context.Context) error {
	target, err := cluster.Load(o.Cluster)
	if err != nil {
		return err
	}
	scanner, err := connect(ctx, target, "longscan")
	if err != nil {
		return err
	}
	bystander, err := connect(ctx, target, "bystander")
	if err != nil {
		return err
	}
	small := options{Rows: alertRows, Partitions: 1, Senders: 1, Shares: 1}
	if o.Load {
		if err := errors.Join(small.load(ctx, bystander), o.load(ctx, scanner)); err != nil {
			return err
		}
	}
	if o.Alerts {
		fmt.Println("at rest:", whileAlerting(ctx, bystander, small.dataset(), func() { time.Sleep(3 * time.Second) }))
	}
	for _, name := range o.Queries {
		var answer *client.Answer
		var took time.Duration
		ask := func() {
			began := time.Now()
			answer, err = scanner.Query(ctx, client.Query{SQL: fmt.Sprintf(queries[name].sql, o.dataset()), Timeout: 15 * time.Minute})
			took = time.Since(began)
		}
		if o.Alerts {
			fmt.Println("beside", name+":", whileAlerting(ctx, bystander, small.dataset(), ask))
		} else {
			ask()
		}
		if err != nil {
			fmt.Printf("%s: refused after %.2f s: %v\n", name, took.Seconds(), err)
			continue
		}
		if got, want := fmt.Sprint(answer.Rows), fmt.Sprint(queries[name].answer(o.Rows)); got != want {
			return fmt.Errorf("%s: WRONG: got %s, want %s", name, got, want)
		}
		fmt.Printf("%s: right in %.2f s, after scanning %d blocks and %d rows\n", name, took.Seconds(), answer.Stats.BlocksScanned, answer.Stats.RowsScanned)
	}
	return nil
}

func connect(ctx context.Context, target *cluster.Cluster, tenant string) (*client.Client, error) {
	cfg := client.Config{Token: target.AdminToken, TryTimeout: time.Minute, RetryFor: 20 * time.Minute}
	for _, n := range target.Find("ingest") {
		cfg.URLs = append(cfg.URLs, n.HTTP)
	}
	for _, n := range target.Find("query") {
		cfg.QueryURLs = append(cfg.QueryURLs, n.HTTP)
	}
	admin, err := client.New(cfg)
	if err != nil {
		return nil, err
	}
	if _, err := admin.PutTenant(ctx, tenant, client.Limits{}); err != nil {
		return nil, err
	}
	token, err := admin.CreateToken(ctx, tenant, "ingest", "query", "manage")
	return admin.WithToken(token.Token), err
}

func (o *options) load(ctx context.Context, c *client.Client) error {
	if _, err := c.Configure(ctx, o.dataset(), client.Settings{Partitions: o.Partitions, Autoscale: new(false)}); err != nil {
		return err
	}
	var taken atomic.Uint64
	senders, ctx := errgroup.WithContext(ctx)
	for range o.Senders {
		senders.Go(func() error {
			var body []byte
			for {
				first := ((taken.Add(1)-1)*o.Shares + o.Share) * batchRows
				if first >= o.Rows {
					return nil
				}
				body = body[:0]
				for i := first; i < min(first+batchRows, o.Rows); i++ {
					body = appendEvent(body, i, o.Rows)
				}
				if _, err := c.Send(ctx, o.dataset(), client.Batch{Body: body, Key: fmt.Sprint(first)}); err != nil {
					return err
				}
			}
		})
	}
	return senders.Wait()
}

// whileAlerting asks a small query every 10 ms for as long as work takes, and describes the waits.
func whileAlerting(ctx context.Context, c *client.Client, dataset string, work func()) string {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	var waits []time.Duration
	failures := 0
	for {
		began := time.Now()
		if _, err := c.Query(ctx, client.Query{SQL: fmt.Sprintf(queries["errors"].sql, dataset)}); err != nil {
			failures++
		}
		waits = append(waits, time.Since(began).Round(100*time.Microsecond))
		select {
		case <-time.After(10 * time.Millisecond):
		case <-done:
			slices.Sort(waits)
			n := len(waits)
			return fmt.Sprintf("%d alerts, %d failed, p50 %v, p99 %v, longest %v", n, failures, waits[n/2], waits[n*99/100], waits[n-1])
		}
	}
}
