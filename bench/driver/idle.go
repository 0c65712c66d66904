package driver

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/report"
)

// RunIdle creates the plan's tenants and their real rules, and then watches the cluster for the plan's duration with no load.
// began is when the cluster was started.
func RunIdle(ctx context.Context, c *cluster.Cluster, cfg Config, began time.Time) (report.Idle, error) {
	d := &driver{Config: cfg, client: cluster.NewClient(c), result: report.NewResult(cfg.Plan)}
	defer d.client.Close()
	d.chooseTenants()
	meter := cluster.NewMeter(d.client, report.MetricElections)
	idle := report.Idle{Tenants: len(d.tenants), Processes: len(c.Nodes), Serving: time.Since(began), AtServing: meter.Read(ctx)}
	if err := d.each(ctx, 128, d.create); err != nil {
		return idle, err
	}
	stopRules, err := d.startRules(ctx)
	if err != nil {
		return idle, err
	}
	defer stopRules()
	idle.SetUp, idle.AtSetUp = time.Since(began), meter.Read(ctx)
	d.Logf("set up after %v: %d s of warm-up, then %d s measured", idle.SetUp.Round(time.Second), d.Plan.Warmup, d.Plan.Duration)
	d.start = time.Now()
	cluster.Sleep(ctx.Done(), d.at(0))
	from := time.Now()
	idle.AfterWarmup = meter.Read(ctx)
	cluster.Sleep(ctx.Done(), d.at(d.Plan.Duration))
	idle.Measured = time.Since(from)
	idle.AtEnd = meter.Read(ctx)
	return idle, ctx.Err()
}
