// Command weeks measures what history costs. It runs two tenants with long histories beside the standard load, through
// deletes, new dashboards, a cold restart and an erasure, and projects several such runs to 14 days. See bench/README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/driver"
	"github.com/lanternwatch/shardlog/bench/filler"
	"github.com/lanternwatch/shardlog/bench/report"
	"github.com/lanternwatch/shardlog/bench/workload"
)

// The long tenant and the dense one, with their events a second and their histories at --times 1.
var longTenants = []struct {
	rate float64
	span time.Duration
}{{1000, 21 * time.Hour}, {14_000, time.Hour}}

const (
	standardRate   = 200e3
	pendingDeletes = 500
)

type runCommand struct {
	Times    float64       `default:"1" help:"How many times the shortest history: 1, 4 or 16."`
	Duration time.Duration `default:"10m" help:"How long to measure under load."`
	Warmup   time.Duration `default:"1m" help:"Load before that."`
	Dense    time.Duration `help:"How much history at the full rate the standard load's tenants get. The two long tenants have full windows anyway."`
	Scale    float64       `default:"1" help:"Not standard: scales all events and the pending deletes, to try the tool quickly."`
	Period   time.Duration `default:"1m" help:"Not standard: the time between a long tenant's deletes, and between its new dashboards."`
	Seed     uint64        `help:"Decides the data and the tenants' names. By default a new one."`
	JSON     string        `name:"json" placeholder:"FILE" help:"Also write the result there, for the project command."`

	Binary    string   `group:"Cluster" help:"The shardlog to start. By default it is built."`
	Dir       string   `group:"Cluster" help:"Where to put its data and log, and keep them. By default a temporary folder."`
	Cores     string   `group:"Cluster" placeholder:"0-7" help:"Its cores."`
	FillCores string   `group:"Cluster" placeholder:"0-31" help:"The cores of the cluster and of this program while the history is filled in."`
	GenCores  string   `group:"Cluster" placeholder:"8-31" help:"This program's cores after that."`
	Copies    int      `group:"Cluster" default:"1" help:"Its copies of each blob."`
	UpFlags   []string `arg:"" optional:"" help:"After --, more flags for shardlog up."`

	QuietFor   time.Duration `group:"Details" default:"5s" help:"How long the cluster must be nearly idle for an action's cost to be complete."`
	RestWithin time.Duration `group:"Details" default:"90s" help:"How long that is awaited each time."`
	Checked    int           `group:"Details" default:"16" help:"Answers of the long tenants that the oracle recomputes."`
	CheckFor   time.Duration `group:"Details" default:"15s" help:"How long it may spend on the other tenants' answers."`
}

func (c *runCommand) Validate() error {
	if c.Times <= 0 || c.Scale <= 0 || c.Duration < 5*time.Second || c.Warmup < 0 || c.Period <= 0 || c.QuietFor <= 0 || c.RestWithin <= 0 {
		return errors.New("the factors and times must be positive, and --duration at least 5s")
	}
	return nil
}

func (c *runCommand) Run(ctx context.Context) error {
	result, err := c.measure(ctx)
	if err != nil {
		return err
	}
	fmt.Print(result.Details(), "\n", result.Summary(), "\n")
	if c.Scale != 1 || c.Period != time.Minute {
		fmt.Printf("NOT STANDARD: scale %g, period %v\n", c.Scale, c.Period)
	}
	fmt.Print(result.WeeksSummary())
	if c.JSON != "" {
		err = driver.SaveResult(c.JSON, result)
	}
	if result.Checks.Wrong > 0 {
		err = errors.Join(err, errors.New("some answers were wrong"))
	}
	return err
}

func (c *runCommand) measure(ctx context.Context) (*report.Result, error) {
	if c.Seed == 0 {
		c.Seed = 1 + rand.Uint64N(1<<32)
	}
	flags := append([]string{"--replicas", fmt.Sprint(c.Copies), "--log", fmt.Sprint(c.Copies), "--blob", fmt.Sprint(c.Copies)}, c.UpFlags...)
	target, stop, err := cluster.StartIn(ctx, cluster.Options{Binary: c.Binary, Dir: c.Dir, Cores: c.Cores, Flags: flags})
	if err != nil {
		return nil, err
	}
	defer stop()
	if err := cluster.PinSelf(c.FillCores); err != nil {
		return nil, err
	}
	histories, err := c.backfill(ctx, target)
	if err := errors.Join(err, cluster.PinSelf(c.GenCores)); err != nil {
		return nil, err
	}
	debug.FreeOSMemory() // The page cache needs what the merges took.
	go driver.PaceCollector(ctx)
	return driver.Run(ctx, target, c.config(histories))
}

func (c *runCommand) backfill(ctx context.Context, target *cluster.Cluster) (records []*driver.Backfill, err error) {
	end := time.Now().Truncate(workload.HistoryPeriod) // so that no period straddles an hour's end
	for i, t := range longTenants {
		history := workload.History{Seed: c.Seed + uint64(i+1)<<32, Rate: t.rate * c.Scale, End: end, Periods: int(c.Times * float64(t.span/workload.HistoryPeriod))}
		log.Printf("filling in %v at %g events/s", history.Span(), history.Rate)
		record, err := filler.Fill(ctx, filler.Options{
			ClusterFile: filepath.Join(filepath.Dir(target.Path), "topology.json"), History: history, Regrouped: true, Logf: log.Printf,
		})
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

func (c *runCommand) config(histories []*driver.Backfill) driver.Config {
	seconds, rate := int(c.Duration.Seconds()), standardRate*c.Scale
	return driver.Config{
		Plan: report.Plan{
			Seed: c.Seed, Rate: rate, EventScale: 1, QueryScale: 1, Warmup: int(c.Warmup.Seconds()), Duration: seconds,
			Generators: 1, Copies: c.Copies, Cores: cluster.CountCores(c.Cores),
			// The kill falls between the long tenants' actions, so that it excuses none of them.
			Disturbances: []report.Disturbance{{Kind: report.KillCold, Target: "all-query", At: int((c.Duration / 4).Truncate(c.Period).Seconds() + 0.8*c.Period.Seconds())}},
		},
		HistoryRows: 60 * rate, HistorySpan: 2 * time.Hour, DenseSpan: c.Dense, FillCores: c.FillCores,
		Retention: [2]time.Duration{90 * time.Minute, 336 * time.Hour}, DeleteGap: 10 * time.Minute,
		Weeks: &driver.Weeks{
			Histories: histories, EraseAt: seconds * 3 / 5, PendingDeletes: int(pendingDeletes * min(c.Scale, 1)),
			Period: c.Period, QuietFor: c.QuietFor, RestWithin: c.RestWithin, CheckedAnswers: c.Checked,
		},
		SamplePerKind: 25, CheckFor: c.CheckFor, Logf: log.Printf,
	}
}

type projectCommand struct {
	Files []string `arg:"" type:"existingfile" help:"The --json files of runs with different histories."`
}

func (c *projectCommand) Run() error {
	var runs []*report.Result
	for _, path := range c.Files {
		result, err := driver.LoadResult(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		runs = append(runs, result)
	}
	text, err := report.ProjectWeeks(runs)
	fmt.Print(text)
	return err
}

func main() {
	var cli struct {
		Run     runCommand     `cmd:"" default:"withargs" help:"Run one history."`
		Project projectCommand `cmd:"" help:"Fit the costs of several runs to their rows, and project them to 14 days."`
	}
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&cli, kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
