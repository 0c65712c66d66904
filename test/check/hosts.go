//go:build linux

package main

import (
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/test/check/drive"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/nemesis"
)

type hostsCommand struct {
	loadFlags
	workspace
	Faults []string      `help:"Kinds of fault, in order; all by default: ${hostFaults}."`
	Hold   time.Duration `default:"18s" help:"How long a fault lasts. Calls are judged from 10s on."`
	Rest   time.Duration `default:"6s" help:"How long to leave the cluster alone before each fault, so that the last victim takes its work back."`
	Shards int           `default:"12"`
	Memory string        `default:"1GiB" help:"The budget of each process."`
	Hurry  bool          `default:"true" negatable:"" help:"Make background work come round within seconds."`
}

func (c *hostsCommand) Run() error {
	if ran, err := isolate(syscall.CLONE_NEWNS | syscall.CLONE_NEWNET); ran {
		return err
	}
	if os.Getenv(isolated) == "" {
		return errors.New("this needs root, for namespaces and loop devices")
	}
	if err := c.chooseClients(false); err != nil {
		return err
	}
	return c.judgeRun(c.loadFlags, time.Hour, c.exercise)
}

func (c *hostsCommand) exercise(record *history.Recorder) (err error) {
	hosts, err := nemesis.StartHosts(nemesis.HostsConfig{
		Binary: c.Binary, Dir: c.Dir, Shards: c.Shards, Memory: c.Memory, Hurry: c.Hurry, PartitionRate: float64(c.Rate / 20),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, hosts.Close()) }()
	c.ownAddress = nemesis.ClientAddress
	d, err := c.connect(&hosts.Topology, nodesBehind(hosts.Fronts()), record)
	if err != nil {
		return err
	}
	stop := d.Start(true)
	d.CheckHealthy()
	stopSentinels, err := d.StartSentinels()
	if err != nil {
		stop(0)
		return err
	}
	err = hosts.Run(nemesis.HostSchedule{
		Seed: c.Seed, Kinds: c.Faults, Hold: c.Hold, Rest: c.Rest, Timeout: drive.Timeout, Record: record, Progress: os.Stdout,
		AwaitService: func(fronts []nemesis.Front) error {
			d.SetNodes(nodesBehind(fronts))
			return d.AwaitService()
		},
	})
	stopSentinels()
	if err != nil && !errors.Is(err, nemesis.ErrStuck) {
		stop(0)
		return err
	}
	finish(d, stop, record)
	counters := map[string]float64{}
	hosts.Count(counters)
	record.Add(&history.Op{Kind: history.Tally, Sent: record.Now(), Counters: counters})
	for _, crash := range hosts.Crashes() {
		record.Lapse(history.Errors, "%s", crash)
	}
	return nil
}

func nodesBehind(fronts []nemesis.Front) drive.Nodes {
	var all []drive.Node
	for _, f := range fronts {
		all = append(all, drive.Node{Name: f.Host, URL: f.URL, Postgres: f.Postgres})
	}
	return drive.Nodes{Ingest: all, Query: all}
}
