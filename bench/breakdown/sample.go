package main

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

type sampleCommand struct {
	devices
	Out        string        `required:"" type:"existingdir" help:"This machine's folder of records."`
	For        time.Duration `default:"1h" help:"When to stop, unless a signal comes first."`
	Cluster    string        `type:"existingfile" help:"The cluster file, without TLS. Leave it out on a generator's machine."`
	Host       string        `help:"This machine's name in it."`
	ProfileAt  []int64       `placeholder:"UNIX" help:"When to begin a CPU profile of each node."`
	ProfileFor time.Duration `default:"20s" help:"How long each is."`
}

const (
	samplePeriod = 2 * time.Second
	// Nodes are asked in every so many samples.
	metricsEvery, stacksEvery = 5, 3
	nodeTimeout               = 1500 * time.Millisecond
)

func (c *sampleCommand) Run(ctx context.Context) error {
	local, err := c.localNodes()
	if err != nil {
		return err
	}
	kernel, err := newKernel(c.devices)
	if err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(c.Out, samplesFile))
	if err != nil {
		return err
	}
	var profiles sync.WaitGroup
	defer profiles.Wait()
	ctx, cancel := context.WithTimeout(ctx, c.For)
	defer cancel()
	for _, at := range c.ProfileAt {
		for _, n := range local.all {
			profiles.Go(func() { c.profile(ctx, local, n, at) })
		}
	}
	out := gzip.NewWriter(file)
	return errors.Join(writeSamples(ctx, out, kernel, local), out.Close(), file.Close())
}

func (c *sampleCommand) localNodes() (nodes, error) {
	if c.Cluster == "" {
		return nodes{}, nil
	}
	all, err := cluster.Load(c.Cluster)
	if err != nil {
		return nodes{}, err
	}
	local := slices.DeleteFunc(all.Nodes, func(n cluster.Node) bool { return n.Host != c.Host })
	if len(local) == 0 {
		return nodes{}, fmt.Errorf("%s has no node on the host %q", c.Cluster, c.Host)
	}
	return nodes{local, all.AdminToken}, nil
}

func writeSamples(ctx context.Context, out *gzip.Writer, kernel *kernel, local nodes) error {
	encoder, ready := json.NewEncoder(out), false
	for i := 0; ; i++ {
		began := time.Now()
		machine, err := kernel.machine()
		if err != nil {
			return err
		}
		s := sample{At: float64(began.UnixMilli()) / 1e3, Machine: machine, Processes: kernel.processes(), Nodes: map[string]node{}}
		nodeCtx, cancel := context.WithTimeout(ctx, nodeTimeout)
		var readers sync.WaitGroup
		read := make([]node, len(local.all))
		for j, n := range local.all {
			readers.Go(func() { read[j] = local.read(nodeCtx, n, i%metricsEvery == 0, i%stacksEvery == 0) })
		}
		ready = ready || local.ready(nodeCtx)
		readers.Wait()
		cancel()
		for j, n := range local.all {
			s.Nodes[n.Role] = read[j]
		}
		s.Ready = ready
		if err := errors.Join(encoder.Encode(s), out.Flush()); err != nil {
			return err
		}
		// The load and the nodes work on timers, so a fixed period would always see the same part of their cycles.
		if !cluster.Sleep(ctx.Done(), began.Add(samplePeriod*3/4+rand.N(samplePeriod/2))) || ctx.Err() != nil {
			return nil
		}
	}
}

func (c *sampleCommand) profile(ctx context.Context, local nodes, n cluster.Node, at int64) {
	if !cluster.Sleep(ctx.Done(), time.Unix(at, 0)) {
		return
	}
	profile, err := local.get(ctx, n, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", c.ProfileFor.Seconds()))
	if err == nil {
		err = os.WriteFile(filepath.Join(c.Out, fmt.Sprintf("%s-%d.pprof", n.Role, at)), profile, 0o644)
	}
	if err != nil {
		log.Printf("profiling %s: %v", n.Name, err)
	}
}
