//go:build linux

// Ci runs everything that a change must pass, in lanes that each have their own cores.
// Start it through .ci/run, which installs what the lanes need.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"
)

type runCommand struct {
	Lanes   []string `arg:"" optional:"" enum:"${lanes}" help:"The lanes to run. By default, all."`
	Verbose bool     `short:"v" help:"Pass -v to go test, which then names and times every test."`
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == measureVerb {
		os.Exit(measure(os.Args[2], os.Args[3:]))
	}
	var names []string
	description := "Runs these lanes side by side, each on cores of its own:\n"
	for _, l := range lanes {
		names = append(names, l.name)
		description += fmt.Sprintf("\n  %-14s%s", l.name, l.about)
	}
	ctx := kong.Parse(new(runCommand), kong.Name(".ci/run"), kong.Description(description), kong.Vars{"lanes": strings.Join(names, ",")})
	ctx.FatalIfErrorf(ctx.Run())
}

func (c *runCommand) Run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cores, err := allowedCores()
	if err != nil {
		return err
	}
	tree, err := readTree(".")
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "shardlog-ci-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.Setenv("PATH", scratch+":"+os.Getenv("PATH")); err != nil {
		return err
	}
	chosen := slices.DeleteFunc(slices.Clone(lanes), func(l lane) bool { return len(c.Lanes) > 0 && !slices.Contains(c.Lanes, l.name) })
	r := newReport(os.Stdout)
	runLanes(ctx, chosen, setting{tree: tree, scratch: scratch, self: self, verbose: c.Verbose, cores: cores}, r)
	if !r.summarize() {
		return errors.New("the run failed")
	}
	return nil
}
