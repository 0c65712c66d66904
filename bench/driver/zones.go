package driver

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

func (*driver) giveZones(ctx context.Context, hosts *cluster.Hosts, until time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	return hosts.GiveZones(ctx)
}

func (*driver) killZone(ctx context.Context, hosts *cluster.Hosts, until time.Time) error {
	hosts.Kill(hosts.FirstZone()...)
	cluster.Sleep(ctx.Done(), until)
	return hosts.Start(hosts.FirstZone()...)
}

func (*driver) cutOffZone(ctx context.Context, hosts *cluster.Hosts, until time.Time) error {
	heal, err := hosts.CutOffFirstZone()
	cluster.Sleep(ctx.Done(), until)
	return errors.Join(err, heal())
}

func (*driver) loseZone(_ context.Context, hosts *cluster.Hosts, _ time.Time) error {
	return hosts.Destroy(hosts.FirstZone()...)
}
