package driver

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/report"
)

// After an outage, producers send backlogFactor times their events until they have made up for it.
const backlogFactor = 3

// hostDisturbances need a cluster of several hosts. Each returns when it is over, which should be by until.
var hostDisturbances = map[string]func(d *driver, ctx context.Context, hosts *cluster.Hosts, until time.Time) error{
	report.Restart:   (*driver).restartHosts,
	report.Add:       (*driver).addHost,
	report.Drain:     (*driver).drainHost,
	report.SlowHost:  (*driver).slowHost,
	report.GiveZones: (*driver).giveZones,
	report.KillZone:  (*driver).killZone,
	report.CutZone:   (*driver).cutOffZone,
	report.LoseZone:  (*driver).loseZone,
	report.Outage:    (*driver).cutPower,
}

func (*driver) restartHosts(ctx context.Context, hosts *cluster.Hosts, until time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	for _, host := range hosts.Running() {
		if err := errors.Join(hosts.Stop(host), hosts.Start(host), hosts.AwaitStatus(ctx), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (d *driver) addHost(ctx context.Context, hosts *cluster.Hosts, until time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	nodes, err := hosts.Join(ctx)
	d.client.Add(nodes)
	return err
}

func (*driver) drainHost(ctx context.Context, hosts *cluster.Hosts, until time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	return errors.Join(hosts.Drain(ctx, hosts.Running()[0]), ctx.Err())
}

func (*driver) slowHost(ctx context.Context, hosts *cluster.Hosts, until time.Time) error {
	const stopped, running = 80 * time.Millisecond, 20 * time.Millisecond
	for signal := hosts.Signaller(hosts.Running()[0]); ctx.Err() == nil && time.Now().Before(until); {
		signal(syscall.SIGSTOP)
		time.Sleep(stopped)
		signal(syscall.SIGCONT)
		time.Sleep(running)
	}
	return nil
}

func (d *driver) cutPower(ctx context.Context, hosts *cluster.Hosts, until time.Time) error {
	all := hosts.Running()
	hosts.Kill(all...)
	err := d.client.Cluster.Uncache(ctx)
	cluster.Sleep(ctx.Done(), until)
	return errors.Join(err, hosts.Start(all...))
}

// disturbHosts returns how long the disturbance took. It also counts the calls that were dropped in its time.
func (d *driver) disturbHosts(ctx context.Context, x report.Disturbance) (time.Duration, error) {
	dropped, until := d.client.Dropped(), d.at(x.At+x.For)
	err := hostDisturbances[x.Kind](d, ctx, d.client.Cluster.Hosts, until)
	took := time.Since(d.at(x.At))
	cluster.Sleep(ctx.Done(), until)
	d.update(func(r *report.Result) { r.Seconds[d.Plan.Warmup+x.At].Dropped += d.client.Dropped() - dropped })
	return took, err
}
