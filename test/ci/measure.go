//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// measureVerb is how go test's -exec calls this program, with a package's tests to run.
const measureVerb = "measure"

// cost is what a package or a lane took.
type cost struct {
	Name      string
	Wall, CPU time.Duration
}

// measure runs a command, adds its cost to a file, and returns an exit code.
func measure(file string, args []string) int {
	c, err := runAndReap(args)
	if err := errors.Join(err, appendCost(file, c)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}

// runAndReap adopts the command's orphans. Tests end a cluster by killing its launcher,
// and the kernel gives a process's CPU time only to the one that waits for it.
func runAndReap(args []string) (c cost, err error) {
	c.Name, err = os.Getwd()
	if err := errors.Join(err, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)); err != nil {
		return c, err
	}
	began := time.Now()
	child, err := syscall.ForkExec(args[0], args, &syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}})
	if err != nil {
		return c, err
	}
	var status syscall.WaitStatus
	for ended := 0; ended != child; {
		var usage syscall.Rusage
		ended, err = syscall.Wait4(-1, &status, 0, &usage)
		if err != nil && err != syscall.EINTR {
			return c, err
		}
		c.CPU += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	c.Wall = time.Since(began)
	switch {
	case status.Signaled():
		return c, fmt.Errorf("signal: %v", status.Signal())
	case status.ExitStatus() != 0:
		return c, fmt.Errorf("exit status %d", status.ExitStatus())
	}
	return c, nil
}

func appendCost(file string, c cost) error {
	f, err := os.OpenFile(file, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(f).Encode(c), f.Close())
}

// readCosts names each package by its folder within the repository.
func readCosts(file string) (costs []cost) {
	text, _ := os.ReadFile(file) // a lane without tests has none
	root, _ := os.Getwd()
	for line := range strings.Lines(string(text)) {
		var c cost
		if json.Unmarshal([]byte(line), &c) == nil {
			c.Name = strings.TrimPrefix(c.Name, root+string(filepath.Separator))
			costs = append(costs, c)
		}
	}
	return costs
}
