package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"runtime/debug"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/driver"
	"github.com/lanternwatch/shardlog/bench/report"
	"github.com/lanternwatch/shardlog/bench/workload"
)

// standardOptions run the standard load on ClickHouse, in place of the comparison on narrow events.
type standardOptions struct {
	Rate        float64       `help:"Run the standard load on ClickHouse at this many events a second, and nothing else."`
	Duration    time.Duration `default:"2m" help:"How long to measure."`
	Warmup      time.Duration `default:"1m" help:"Load before that."`
	Dense       time.Duration `default:"5m" help:"History at the full rate to fill in first."`
	Gather      time.Duration `default:"250ms" help:"How long a tenant's batches are gathered into one insert."`
	Projections bool          `help:"Give each repeating query over all history an aggregating projection."`
	Seed        uint64        `help:"Decides the data. By default a new one."`
}

// runStandard drives ClickHouse with the standard load's own driver, through a gateway.
func (o *options) runStandard(ctx context.Context) error {
	debug.SetGCPercent(400) // as in bench/standard: the generator's collections would show up as waits
	dir, err := os.MkdirTemp("", "shardlog-peers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s, server, err := o.startEmbedded(ctx, dir, "clickhouse", clickhousePackage, "SELECT 1")
	if err != nil {
		return err
	}
	defer s.stop()

	load := o.Standard
	if load.Seed == 0 {
		load.Seed = 1 + rand.Uint64N(1<<32)
	}
	g, err := newGateway(ctx, server, s.pids[0], load, workload.Tenants(load.Seed, load.Rate))
	if err != nil {
		return err
	}
	front := httptest.NewServer(g.routes())
	defer front.Close()
	const forever = 336 * time.Hour
	result, err := driver.Run(ctx, &cluster.Cluster{Nodes: []cluster.Node{
		{Name: "inserts", Role: "ingest", HTTP: front.URL + insertsPrefix}, {Name: "clickhouse", Role: "query", HTTP: front.URL},
	}}, driver.Config{
		Plan: report.Plan{
			Seed: load.Seed, Rate: load.Rate, EventScale: 1, QueryScale: 1, Generators: 1, Copies: 1, Cores: cluster.CountCores(o.Cores),
			Warmup: int(load.Warmup.Seconds()), Duration: int(load.Duration.Seconds()),
		},
		HistoryRows: 60 * load.Rate, HistorySpan: 2 * time.Hour, DenseSpan: load.Dense,
		Retention: [2]time.Duration{forever, forever}, DeleteGap: 10 * time.Minute,
		// ClickHouse does not say which inserts an answer covers, so only the answers
		// after the load has stopped can be recomputed.
		SamplePerKind: 0, CheckFor: time.Second, Logf: log.Printf,
	})
	if err == nil {
		fmt.Print(result.Details(), "\n", result.Summary())
	}
	return err
}
