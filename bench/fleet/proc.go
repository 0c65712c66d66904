package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

// Nodes are measured through /proc, since asking for their metrics would cost
// an idle one more than all else that it does.

const clockTick = 10 * time.Millisecond

// byRole is a figure for each role: the mean over its nodes.
type byRole map[string]float64

// meanByRole leaves out the nodes that cannot be read, as after a restart.
func meanByRole(c *cluster.Cluster, read func(pid int) (float64, error)) byRole {
	sums, counts := byRole{}, byRole{}
	for _, n := range c.Nodes {
		if v, err := read(n.PID); err == nil {
			sums[n.Role] += v
			counts[n.Role]++
		}
	}
	for role := range sums {
		sums[role] /= counts[role]
	}
	return sums
}

// procNumbers adds up some of the fields of a file, counted from its last ')'.
func procNumbers(pid int, file string, indexes ...int) (sum float64, err error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	if err != nil {
		return 0, err
	}
	fields := strings.Fields(string(text[strings.LastIndexByte(string(text), ')')+1:]))
	for _, i := range indexes {
		if i >= len(fields) {
			return 0, fmt.Errorf("process %d's %s is too short", pid, file)
		}
		n, err := strconv.ParseFloat(fields[i], 64)
		if err != nil {
			return 0, err
		}
		sum += n
	}
	return sum, nil
}

func cpuSeconds(pid int) (float64, error) {
	ticks, err := procNumbers(pid, "stat", 11, 12)
	return ticks * clockTick.Seconds(), err
}

// residentMB includes the pages of the binary, which the processes share.
func residentMB(pid int) (float64, error) {
	pages, err := procNumbers(pid, "statm", 1)
	return pages * float64(os.Getpagesize()) / 1e6, err
}

func sockets(pid int) (n float64, err error) {
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	files, err := os.ReadDir(dir)
	for _, f := range files {
		if target, _ := os.Readlink(dir + f.Name()); strings.HasPrefix(target, "socket:") {
			n++
		}
	}
	return n, err
}

// reading is the CPU time that nodes had used by some moment.
type reading struct {
	at  time.Time
	cpu byRole
}

func readCPU(c *cluster.Cluster) reading { return reading{time.Now(), meanByRole(c, cpuSeconds)} }

// percentSince returns the share of a core that a node used between two readings.
func (r reading) percentSince(earlier reading) byRole {
	percent := byRole{}
	for role, cpu := range r.cpu {
		percent[role] = 100 * (cpu - earlier.cpu[role]) / r.at.Sub(earlier.at).Seconds()
	}
	return percent
}

type timeline []reading

// record takes a reading every second, until the function that it returns is called.
func record(ctx context.Context, c *cluster.Cluster) (stop func() timeline) {
	ctx, cancel := context.WithCancel(ctx)
	readings := timeline{readCPU(c)}
	var reader sync.WaitGroup
	reader.Go(func() {
		for cluster.Sleep(ctx.Done(), time.Now().Add(time.Second)) {
			readings = append(readings, readCPU(c))
		}
	})
	return func() timeline {
		cancel()
		reader.Wait()
		return append(readings, readCPU(c))
	}
}

// at returns the first reading from a time on, or else the last.
func (t timeline) at(when time.Time) reading {
	i, _ := slices.BinarySearchFunc(t, when, func(r reading, when time.Time) int { return r.at.Compare(when) })
	return t[min(i, len(t)-1)]
}
