package driver

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/report"
	"github.com/lanternwatch/shardlog/bench/workload"
)

// culprit returns the rank of the tenant that causes a disturbance, or 0.
func (d *driver) culprit(x report.Disturbance) int {
	switch x.Kind {
	case report.Burst:
		return int(x.Number(float64(d.allTenants/2 + 1)))
	case report.Incident:
		return int(x.Number(float64(min(5, d.allTenants))))
	case report.Monster, report.Crowd, report.ScopedCrowd:
		return int(x.Number(1))
	}
	return 0
}

// surge returns the factor on a tenant's events at a time.
func (d *driver) surge(t *tenant, at time.Time) float64 {
	factor := 1.0
	for _, x := range d.Plan.Disturbances {
		switch {
		case x.Kind == report.Outage && !at.Before(d.at(x.At+x.For)) && at.Before(d.at(x.At+x.For+x.For/(backlogFactor-1))):
			factor *= backlogFactor
		case at.Before(d.at(x.At)) || !at.Before(d.at(x.At+x.For)):
		case x.Kind == report.Overload:
			factor *= x.Number(2)
		case x.Kind == report.Ramp:
			factor *= 1 + (x.Number(4)-1)*at.Sub(d.at(x.At)).Seconds()/float64(x.For)
		case (x.Kind == report.Burst || x.Kind == report.Incident) && d.culprit(x) == t.Rank:
			factor *= burstFactor
		}
	}
	return factor
}

// disturb carries out the run's nth disturbance, unless producers do that through surge.
func (d *driver) disturb(ctx context.Context, n int, x report.Disturbance) {
	if !d.await(ctx, d.at(x.At)) {
		return
	}
	note := func(format string, args ...any) {
		text := x.String() + ": " + fmt.Sprintf(format, args...)
		d.Logf("%s", text)
		d.update(func(r *report.Result) { r.Notes = append(r.Notes, text) })
	}
	if d.Slice == 0 && x.Signals() {
		target, all := x.Nodes()
		nodes := d.client.Cluster.Find(target)
		if !all {
			nodes = nodes[n%len(nodes):][:1]
		}
		var signals errgroup.Group
		for _, node := range nodes {
			note("on %s", node.Name)
			signals.Go(func() error { return d.signal(ctx, x, node.Name) })
		}
		err := signals.Wait()
		if err == nil && x.Kind == report.KillCold {
			err = d.client.Cluster.Uncache(ctx)
			note("the files were out of the page cache after %v", time.Since(d.at(x.At)).Round(100*time.Millisecond))
		}
		if err != nil {
			note("FAILED: %v", err)
			d.update(func(r *report.Result) { r.Skipped = append(r.Skipped, x) })
		}
	}
	if d.Slice == 0 && x.Kind == report.Starve {
		if err := d.starve(ctx, x); err != nil {
			note("FAILED: %v", err)
			d.update(func(r *report.Result) { r.Skipped = append(r.Skipped, x) })
		}
	}
	if hostDisturbances[x.Kind] != nil {
		took, err := d.disturbHosts(ctx, x)
		note("took %v", took.Round(time.Second))
		if err != nil {
			note("FAILED: %v", err)
			d.update(func(r *report.Result) { r.Skipped = append(r.Skipped, x) })
		}
	}
	for _, t := range d.tenants {
		if x.Kind == report.Monster && d.culprit(x) == t.Rank {
			note("%v", d.monster(ctx, t, d.at(x.At+x.For)))
		}
		if (x.Kind == report.Crowd || x.Kind == report.ScopedCrowd || x.Kind == report.Incident) && d.culprit(x) == t.Rank {
			crowd := t.Crowd
			if x.Kind == report.ScopedCrowd {
				crowd = t.ScopedCrowd
			}
			for _, board := range crowd(n) {
				d.running.Go(func() { d.look(ctx, t, board, d.at(x.At), d.at(x.At+x.For)) })
			}
		}
	}
}

func (d *driver) starve(ctx context.Context, x report.Disturbance) error {
	restore, err := d.client.Cluster.Confine(x.Number(4))
	if err != nil {
		return err
	}
	cluster.Sleep(ctx.Done(), d.at(x.At+x.For))
	return restore()
}

func (d *driver) signal(ctx context.Context, x report.Disturbance, node string) error {
	process, err := d.client.Cluster.Process(node)
	if err != nil {
		return err
	}
	if x.Kind != report.Pause {
		return process.Kill()
	}
	if err := process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	cluster.Sleep(ctx.Done(), d.at(x.At+x.For))
	return process.Signal(syscall.SIGCONT)
}

// monster keeps the monstrous query running until a time, and counts its replies by HTTP status.
func (d *driver) monster(ctx context.Context, t *tenant, until time.Time) map[string]int {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	outcomes := map[string]int{}
	for ctx.Err() == nil {
		reply, _ := d.client.Call(ctx, t.queryRequest(workload.Monster, checkTimeout, queryOptions{}))
		if reply.Status == 0 {
			outcomes["cancelled at the end"]++
		} else {
			outcomes[fmt.Sprintf("status %d", reply.Status)]++
		}
		cluster.Sleep(ctx.Done(), time.Now().Add(50*time.Millisecond))
	}
	return outcomes
}

// look has one person of a crowd refresh a dashboard, whatever has become of its last panels.
func (d *driver) look(ctx context.Context, t *tenant, board workload.Dashboard, from, until time.Time) {
	slots := make(chan struct{}, maxInFlight)
	for due := from.Add(board.Phase); due.Before(until) && d.await(ctx, due); due = due.Add(board.Period) {
		for _, panel := range board.Panels {
			d.begin(t, slots, due, d.query(ctx, t, report.CrowdPanel, due, panel.At(due), panel.Range), report.CrowdPanel)
		}
	}
}
