package driver

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/bench/report"
)

// watchUsage reads every node's metrics, less often the more nodes there are.
func (d *driver) watchUsage(ctx context.Context) {
	meter := cluster.NewMeter(d.client, report.MetricLogRecords, report.MetricBlobs, report.MetricSlices, report.MetricSummaries, report.MetricBlobBytes,
		report.MetricCompactions, report.MetricCheckpoints, report.MetricTrimmed, report.MetricCollected, report.MetricCrossZone,
		report.MetricRewritten, report.MetricElections)
	gap := min(2+len(d.client.Cluster.Nodes)/20, 20)
	for second := 0; cluster.Sleep(ctx.Done(), d.at(second)); second = min(second+gap, d.Plan.Duration) {
		usage := report.Usage{Second: second, Usage: meter.Read(ctx)}
		d.update(func(r *report.Result) { r.Usage = append(r.Usage, usage) })
		if second == d.Plan.Duration {
			return
		}
	}
}

// watchLevels asks for the size of every dataset, spread over each gap so as to make no spikes.
func (d *driver) watchLevels(ctx context.Context) {
	gap := d.Plan.LevelGap()
	for i := range d.Plan.Duration / gap {
		for n, t := range d.tenants {
			if !d.await(ctx, d.at(i*gap).Add(seconds(float64(gap*n)/float64(len(d.tenants))))) {
				return
			}
			d.running.Go(func() {
				if level, ok := d.describe(ctx, t); ok {
					d.update(func(r *report.Result) { r.Levels[i].Add(level) })
				}
			})
		}
	}
}

func (d *driver) describe(ctx context.Context, t *tenant) (report.Level, bool) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	level := report.Level{Tenants: 1}
	reply, err := d.client.Call(ctx, &cluster.Request{Method: http.MethodGet, Path: datasetPath, Token: t.token})
	if err == nil {
		err = json.Unmarshal(reply.Body, &level)
	}
	if err != nil {
		d.recordError("describe", err)
	}
	return level, err == nil
}

// measureStored counts a tenant's bytes and rows at the end, given its total.
func (d *driver) measureStored(ctx context.Context, t *tenant, total *oracle.Read) {
	var rows [1][2]int64
	level, ok := d.describe(ctx, t)
	if !ok || json.Unmarshal(total.Answer.Rows, &rows) != nil {
		return
	}
	d.update(func(r *report.Result) {
		r.Final.Add(level)
		r.FinalRows += rows[0][0]
		r.Checks.Expiring += min(1, len(total.Answer.Expired))
	})
}

// watchProgress logs a line every ten seconds, on requests old enough to have ended.
func (d *driver) watchProgress(ctx context.Context) {
	const gap, convergence = 10, 2
	for from := -d.Plan.Warmup; d.await(ctx, d.at(from+gap+convergence)); from += gap {
		var line string
		d.update(func(r *report.Result) { line = r.Progress(from, from+gap) })
		d.Logf("%s", line)
	}
}
