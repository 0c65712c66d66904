// Command fleet starts clusters of hundreds of processes on one Linux machine,
// to find what grows faster than the fleet. See bench/README.md.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

// shape is how many of everything a cluster has.
type shape struct {
	Shards int            `json:"shards"`
	Nodes  map[string]int `json:"nodes"` // by role
}

var roles = []string{"log", "blob", "ingest", "query", "compactor", "retention"}

// shapeOf keeps the proportions of a fleet of 512 processes on 16,384 shards.
func shapeOf(processes int) shape {
	s := shape{Shards: 32 * processes, Nodes: map[string]int{
		"log": max(3, processes/32), "blob": max(3, processes/8), "ingest": max(1, processes/8),
		"compactor": max(1, processes/16), "retention": max(1, processes/32),
	}}
	s.Nodes["query"] = max(1, processes-s.processes())
	return s
}

func (s shape) processes() (n int) {
	for _, count := range s.Nodes {
		n += count
	}
	return n
}

// launcher holds the flags of the commands that start clusters.
type launcher struct {
	Binary string `help:"The shardlog to start. By default it is built."`
	Cores  string `placeholder:"0-7" help:"The cores of the cluster and of this program."`
}

// start returns a serving cluster, and a function that stops and removes it.
func (l *launcher) start(ctx context.Context, s shape, flags ...string) (*cluster.Cluster, func(), error) {
	// Each process stands for a small machine. With threads for every core
	// here, 1,500 of them would use up the kernel's process ids.
	if err := os.Setenv("GOMAXPROCS", "2"); err != nil {
		return nil, nil, err
	}
	if err := cluster.PinSelf(l.Cores); err != nil {
		return nil, nil, err
	}
	return l.launch(ctx, s, flags...)
}

// launch is start for a few processes, which get all their threads, and have the cores to themselves.
func (l *launcher) launch(ctx context.Context, s shape, flags ...string) (*cluster.Cluster, func(), error) {
	dir, err := os.MkdirTemp("", "shardlog-fleet-")
	if err != nil {
		return nil, nil, err
	}
	flags = append(flags, "--shards", fmt.Sprint(s.Shards))
	for _, role := range roles {
		flags = append(flags, "--"+role, fmt.Sprint(s.Nodes[role]))
	}
	log.Printf("starting %d processes in %s: %v", s.processes(), dir, flags)
	c, stop, err := cluster.Start(ctx, cluster.Options{Binary: l.Binary, Dir: dir, Cores: l.Cores, Flags: flags})
	if err != nil {
		os.RemoveAll(dir)
		return nil, nil, err
	}
	return c, func() { stop(); os.RemoveAll(dir) }, nil
}

func main() {
	var cli struct {
		Grow    growCommand    `cmd:"" help:"Run a light standard load on fleets of several sizes, and measure each node's costs."`
		Plot    plotCommand    `cmd:"" help:"Draw the results of grow as SVG."`
		Balance balanceCommand `cmd:"" help:"Work out how evenly the standard load is shared among nodes. It starts nothing."`
		Burst   burstCommand   `cmd:"" help:"Double a dataset's partitions up to 8,192 while its load is 50 times the usual."`
		Wide    wideCommand    `cmd:"" help:"Time a query over 8,192 partitions, with a slow node and with a tenth of the nodes lost."`
	}
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&cli, kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
