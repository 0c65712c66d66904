//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// setting is what a lane's steps are made from.
type setting struct {
	tree    tree
	scratch string // a folder on the PATH, removed after the run
	self    string // this program
	verbose bool
	cores   []string // by number
	costs   string   // the file in which the lane's packages record their times
}

// A step is a command that must succeed.
type step struct {
	args, env []string
	dir       string
}

func command(args ...string) step { return step{args: args, dir: "."} }

func (s step) with(env ...string) step {
	s.env = env
	return s
}

func (s step) in(dir string) step {
	s.dir = dir
	return s
}

func (s step) String() string { return fmt.Sprintf("%.70s (in %s)", strings.Join(s.args, " "), s.dir) }

func allowedCores() (cores []string, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores, err
}

// runLanes builds what the lanes need, and runs them. A failure stops nothing, so that one run reports all.
func runLanes(ctx context.Context, lanes []lane, machine setting, r *report) {
	var running sync.WaitGroup
	var needs []program
	wanted := 0
	for _, l := range lanes {
		needs, wanted = append(needs, l.needs...), wanted+l.cores
	}
	slices.Sort(needs)
	for _, p := range slices.Compact(needs) {
		running.Go(func() { p.build(machine).run(ctx, "build", machine.cores, r) })
	}
	running.Wait()

	total := len(machine.cores)
	free := make(chan string, total)
	release := func(cores []string) {
		for _, core := range cores {
			free <- core
		}
	}
	release(machine.cores)
	for _, l := range lanes {
		own := machine
		// Cores that no lane asks for are shared out in proportion.
		own.cores, own.costs = make([]string, min(total, max(l.cores, l.cores*total/wanted))), filepath.Join(machine.scratch, l.name+".costs")
		for i := range own.cores {
			own.cores[i] = <-free
		}
		running.Go(func() {
			l.run(ctx, own, r)
			release(own.cores)
		})
	}
	running.Wait()
}

func (l lane) run(ctx context.Context, s setting, r *report) {
	began, whole := time.Now(), cost{Name: fmt.Sprintf("%s, on %d cores from %v", l.name, len(s.cores), r.elapsed())}
	for _, step := range l.steps(s) {
		whole.CPU += step.run(ctx, l.name, s.cores, r)
	}
	whole.Wall = time.Since(began)
	r.laneEnded(l.name, whole, readCosts(s.costs))
}

func (s step) run(ctx context.Context, lane string, cores []string, r *report) (cpu time.Duration) {
	out := r.stepBegan(lane, s)
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", strings.Join(cores, ",")}, s.args...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.dir, out, out
	cmd.Env = append(cmd.Environ(), s.env...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.WaitDelay = time.Minute // for a process that outlives the step and holds its output open
	out.end(cmd.Run())
	if cmd.ProcessState == nil {
		return 0
	}
	return cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
}
