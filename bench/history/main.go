// Command history measures what weeks of events cost in metadata, without the
// events: it fills one shard's state, and one blob node's index. See docs/performance.md.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

type options struct {
	Blocks  []int  `default:"16000,125000,500000" help:"Live blocks in the shard."`
	Objects int    `default:"4000000" help:"Copies in the blob node's index."`
	Files   int    `default:"100000" help:"Copies that are files of their own, as kept blocks are. Each is fsynced."`
	Dir     string `help:"Where to put the blob node's folder."`
}

var logger = slog.New(slog.DiscardHandler)

func main() {
	var o options
	command := kong.Parse(&o)
	for _, blocks := range o.Blocks {
		command.FatalIfErrorf(measureShard(context.Background(), blocks))
	}
	command.FatalIfErrorf(measureKeys())
	command.FatalIfErrorf(measureVolume(o.Dir, o.Objects, false))
	command.FatalIfErrorf(measureVolume(o.Dir, o.Files, true))
}

func heapMB() float64 {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / 1e6
}

func show(what string, value float64, unit string) {
	fmt.Printf("  %-52s %9.2f %s\n", what, value, unit)
}

// timed shows the median CPU time and wait of some runs, unless one fails.
func timed(what string, runs int, run func() error) error {
	var cpu, wall []time.Duration
	for range runs {
		began, used := time.Now(), cluster.OwnCPU()
		if err := run(); err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
		cpu, wall = append(cpu, cluster.OwnCPU()-used), append(wall, time.Since(began))
	}
	slices.Sort(cpu)
	slices.Sort(wall)
	show(what, cpu[runs/2].Seconds()*1000, fmt.Sprintf("ms of CPU in %.2f ms", wall[runs/2].Seconds()*1000))
	return nil
}
