// Command blobbench measures three blob nodes, each a process with real files,
// all on one disk, beside that disk alone. It needs Linux and about 4 GB.
//
//	go run ./bench/blobbench -dir /var/tmp
package main

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"time"
)

type options struct {
	dir      string
	rounds   int
	duration time.Duration
	objects  int
}

func main() {
	var o options
	flag.StringVar(&o.dir, "dir", os.TempDir(), "a folder on the disk to measure")
	flag.IntVar(&o.rounds, "rounds", 3, "rounds of each measurement")
	flag.DurationVar(&o.duration, "duration", 5*time.Second, "length of a round of small puts")
	flag.IntVar(&o.objects, "objects", 1_000_000, "objects for the memory and restart figures")
	parts := flag.String("parts", "large,small,million", "what to measure, which may also be coding, on ten nodes")
	node := flag.String("node", "", "used by the benchmark to start its nodes")
	flag.Parse()
	var err error
	if *node != "" {
		err = runNode(*node)
	} else {
		err = run(o, strings.Split(*parts, ","))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "blobbench:", err)
		os.Exit(1)
	}
}

func run(o options, parts []string) error {
	for _, part := range parts {
		measure := map[string]func(*cluster, options) error{"large": large, "small": small, "million": million, "coding": coding}[part]
		if measure == nil {
			return fmt.Errorf("no part %q", part)
		}
		nodes := copies
		if part == "coding" {
			nodes = codingNodes
		}
		c, err := startCluster(o.dir, nodes)
		if err == nil {
			err = measure(c, o)
		}
		c.close()
		if err != nil {
			return fmt.Errorf("%s: %w", part, err)
		}
	}
	return nil
}
