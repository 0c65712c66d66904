// Command firsttime times aggregations that no node has a view of, over all of a history that
// bench/backfill has stored. The oracle checks each answer once all have been timed.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/driver"
	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/bench/workload"
)

type options struct {
	Cluster    string   `required:"" type:"existingfile" help:"The cluster's file."`
	Backfilled string   `required:"" type:"existingfile" help:"The record from bench/backfill."`
	Queries    []string `arg:"" enum:"errors,latency,users" help:"Which to ask, in order: ${enum}."`
}

var queries = map[string]workload.Query{
	"errors": {
		Where: []workload.Condition{{Field: workload.Status, Op: workload.AtLeast, Value: 500}},
		By:    workload.Service, Aggregates: []workload.Aggregate{{Func: workload.Sum, Field: workload.Bytes}}, Top: 10,
	},
	"latency": {
		Bucket: time.Hour, By: workload.Service,
		Aggregates: []workload.Aggregate{{Func: workload.Count}, {Func: workload.Avg, Field: workload.Duration}},
	},
	"users": {By: workload.User, Aggregates: []workload.Aggregate{{Func: workload.Count}}, Top: 10},
}

func main() {
	var o options
	kong.Parse(&o).FatalIfErrorf(o.run(context.Background()))
}

func (o *options) run(ctx context.Context) error {
	target, err := cluster.Load(o.Cluster)
	if err != nil {
		return err
	}
	record, err := driver.LoadBackfill(o.Backfilled)
	if err != nil {
		return err
	}
	client, tenant := cluster.NewClient(target), record.History.Tenant()
	defer client.Close()
	token, err := client.NewTenant(ctx, tenant.Name)
	if err != nil {
		return err
	}
	var reads []*oracle.Read
	for _, name := range o.Queries {
		read := &oracle.Read{Query: queries[name], Sent: time.Now()}
		body, _ := json.Marshal(map[string]any{"sql": read.Query.SQL(), "timeout": "15m", "result_cache": false}) // these always encode
		reply, err := client.Call(ctx, &cluster.Request{Method: http.MethodPost, Path: "/v1/query", Token: token, Body: body})
		read.Returned = time.Now()
		if err == nil {
			err = json.Unmarshal(reply.Body, &read.Answer)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		fmt.Printf("%s: %.2f s, %s\n", name, read.Returned.Sub(read.Sent).Seconds(), read.Answer.Stats)
		reads = append(reads, read)
	}
	ledger := &oracle.Ledger{Name: tenant.Name}
	record.Replay(tenant, ledger)
	var checks errgroup.Group
	for _, read := range reads {
		checks.Go(func() error { return ledger.CheckRows(ctx, read) })
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	fmt.Println("all answers were right")
	return nil
}
