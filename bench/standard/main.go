// Command standard runs the standard load against a cluster, checks the answers,
// and prints each limit as held or missed. See bench/README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/driver"
	"github.com/lanternwatch/shardlog/bench/report"
	"github.com/lanternwatch/shardlog/bench/workload"
)

// A count is a number that may end in k, M or G.
type count float64

func (c *count) UnmarshalText(text []byte) error {
	n, err := strconv.ParseFloat(strings.NewReplacer("k", "e3", "M", "e6", "G", "e9").Replace(string(text)), 64)
	*c = count(n)
	return err
}

type output struct {
	JSON   string `name:"json" placeholder:"FILE" help:"Also write the result there, with a timeline by the second."`
	Strict bool   `help:"Fail unless every limit held. Without it, only a wrong answer fails."`
}

type runCommand struct {
	Rate        count         `default:"100k" help:"Events a second, over all generators."`
	Duration    time.Duration `default:"5m" help:"How long to measure."`
	Warmup      time.Duration `default:"1m" help:"Load before that; in a minute every alert has run once."`
	History     *count        `help:"Rows to fill in first. By default, one minute's worth."`
	HistorySpan time.Duration `default:"2h" help:"The time that they are spread over."`
	Dense       time.Duration `help:"Also fill in this much history at the full rate, up to the start. With 1h, all windows are full."`
	Backfilled  string        `type:"existingfile" help:"The record from bench/backfill. Run only its tenant, with --long-retention, and add to the record."`
	Whale       bool          `help:"One tenant sends all of the rate. Each minute it deletes a user and opens a new dashboard."`
	Varied      bool          `help:"Tenants have field names of their own and free text. A third of the queries have patterns or many values, and half of the events come as OTLP."`
	Idle        bool          `help:"Send no load. Report how long the set-up took, the elections, and the cores that the idle cluster uses."`
	WithoutHuge bool          `help:"Leave out the first-time queries past a billion rows, to tell what they cost."`
	RealRules   int           `help:"Also give each tenant so many rules that the cluster evaluates every 10 s, and time their webhooks."`
	Disturb     []string      `placeholder:"KIND[:TARGET]@AT[+FOR]" help:"kill:ROLE, kill:all-ROLE, kill-cold:ROLE, pause:ROLE, burst[:RANK], monster[:RANK], crowd[:RANK], scoped-crowd[:RANK], incident[:RANK], overload[:FACTOR], ramp[:FACTOR], or mark for a fault made elsewhere. With --hosts also restart, add, drain, slow and outage. AT counts from the end of the warm-up."`
	output

	Cluster   string   `group:"Cluster" type:"existingfile" help:"The cluster.json of a running cluster. Without it, one is started."`
	Binary    string   `group:"Cluster" help:"The shardlog to start. By default it is built."`
	Dir       string   `group:"Cluster" help:"Where to put its data and log, and keep them. By default a temporary folder."`
	Cores     string   `group:"Cluster" placeholder:"0-9" help:"Its cores."`
	FillCores string   `group:"Cluster" placeholder:"0-31" help:"Its cores while the history is filled in."`
	GenCores  string   `group:"Cluster" placeholder:"10-11" help:"The generator's cores."`
	Copies    int      `group:"Cluster" default:"3" help:"Its copies of each blob, for counting uncollected ones."`
	Webhook   string   `group:"Cluster" default:"127.0.0.1:0" help:"Where the webhook of --real-rules listens. The cluster must be allowed to call it."`
	Hosts     int      `group:"Cluster" help:"Run it as so many hosts, each with a node of every role. The flags after -- then go to shardlog plan."`
	Zones     bool     `group:"Cluster" help:"Plan those hosts in three zones."`
	HostFlag  []string `group:"Cluster" placeholder:"--memory=1GiB" help:"A flag for each shardlog host."`
	UpFlags   []string `arg:"" optional:"" help:"After --, flags for shardlog up."`

	Generators int    `group:"Several generators" default:"1" help:"How many share the tenants."`
	Slice      int    `group:"Several generators" help:"Which one this is, from 0."`
	Seed       uint64 `group:"Several generators" help:"Decides the data and the tenants' names. By default a new one."`
	StartAt    int64  `group:"Several generators" placeholder:"UNIX" help:"When the warm-up begins. The history must be in by then."`

	ShortRetention time.Duration `group:"Details" default:"90m" help:"Retention of every second tenant. It cuts into the history, and is short enough to run each minute."`
	LongRetention  time.Duration `group:"Details" default:"336h" help:"Retention of the others, the largest among them."`
	DeleteGap      time.Duration `group:"Details" default:"10m" help:"Mean time between two deletes of one tenant."`
	Partitions     int           `group:"Details" help:"Partitions that each dataset starts with. Autoscaling stays on."`
	Sample         int           `group:"Details" default:"25" help:"Answers to keep for the oracle, for each class and kind of query."`
	WholeAnswers   bool          `group:"Details" help:"Ask for no instalments at a dashboard's first showing."`
	CheckFor       time.Duration `group:"Details" default:"30s" help:"How long the oracle may spend on them, after the run."`
	EventScale     float64       `group:"Details" default:"1" help:"Not standard: scales each tenant's events, to try many tenants lightly."`
	SendEvery      time.Duration `group:"Details" help:"A variant: how often each producer sends, in place of once a second. Past a second, batches may grow in proportion."`
	ExtraFields    int           `group:"Details" help:"A variant: widens each event by up to 200 fields."`
	Rules          int           `group:"Details" help:"Not standard: how many alert rules each tenant has."`
	QueryScale     float64       `group:"Details" default:"1" help:"Not standard: scales each tenant's queries."`
}

func (c *runCommand) Validate() error {
	switch {
	case c.Rate < 1 || c.Duration < time.Second || c.Warmup < 0 || c.HistorySpan <= 0 || c.EventScale <= 0 || c.QueryScale < 0 || c.Dense < 0 || c.Rules < 0 || c.RealRules < 0:
		return errors.New("rates and times must be positive")
	case c.Idle && (c.JSON != "" || len(c.Disturb) > 0):
		return errors.New("--idle takes neither --json nor --disturb")
	case c.Slice < 0 || c.Slice >= c.Generators:
		return errors.New("--slice must be below --generators")
	case c.Generators > 1 && (c.Seed == 0 || c.StartAt == 0 || c.Cluster == ""):
		return errors.New("several generators need the same --cluster, --seed and --start-at")
	case c.GenCores != "" && c.Cores == "" && c.Cluster == "":
		return errors.New("--gen-cores needs --cores, or the cluster would share them")
	}
	return nil
}

func (c *runCommand) config() (driver.Config, error) {
	cfg := driver.Config{
		Plan: report.Plan{
			Seed: c.Seed, Rate: float64(c.Rate), EventScale: c.EventScale, QueryScale: c.QueryScale,
			SendEvery: max(c.SendEvery, 0), ExtraFields: min(max(c.ExtraFields, 0), workload.MaxExtraFields),
			Start: c.StartAt, Warmup: int(c.Warmup.Seconds()), Duration: int(c.Duration.Seconds()),
			Generators: c.Generators, Copies: c.Copies, Cores: cluster.CountCores(c.Cores),
			Rules: c.Rules, RealRules: c.RealRules, WithoutHuge: c.WithoutHuge, Whale: c.Whale, Varied: c.Varied,
		},
		Slice:       c.Slice,
		HistoryRows: 60 * float64(c.Rate) * c.EventScale, HistorySpan: c.HistorySpan, DenseSpan: c.Dense,
		Retention:  [2]time.Duration{c.ShortRetention, c.LongRetention},
		Partitions: c.Partitions, DeleteGap: c.DeleteGap, Backfilled: c.Backfilled, FillCores: c.FillCores, WebhookAddr: c.Webhook,
		SamplePerKind: c.Sample, CheckFor: c.CheckFor, WholeAnswers: c.WholeAnswers,
		Logf: log.Printf,
	}
	if c.Seed == 0 {
		cfg.Plan.Seed = 1 + rand.Uint64N(1<<32)
	}
	if c.History != nil {
		cfg.HistoryRows = float64(*c.History)
	}
	for _, text := range c.Disturb {
		d, err := report.ParseDisturbance(text)
		if err != nil {
			return cfg, err
		}
		cfg.Plan.Disturbances = append(cfg.Plan.Disturbances, d)
	}
	return cfg, nil
}

func (c *runCommand) cutsAZone() bool {
	return slices.ContainsFunc(c.Disturb, func(d string) bool { return strings.HasPrefix(d, report.CutZone) })
}

func (c *runCommand) Run(ctx context.Context) error {
	if c.cutsAZone() {
		if err := cluster.EnterOwnNetwork(); err != nil {
			return err
		}
	}
	cfg, err := c.config()
	if err != nil {
		return err
	}
	began := time.Now()
	target, stop, err := c.reach(ctx)
	if err != nil {
		return err
	}
	defer stop()
	if err := cluster.PinSelf(c.GenCores); err != nil {
		return err
	}
	if c.Idle {
		idle, err := driver.RunIdle(ctx, target, cfg, began)
		if err != nil {
			return err
		}
		fmt.Print(idle.Summary())
		return c.enforce(idle.Judge())
	}
	result, err := driver.Run(ctx, target, cfg)
	if err != nil {
		return err
	}
	return c.show(result)
}

// reach returns the running cluster, or starts one.
func (c *runCommand) reach(ctx context.Context) (target *cluster.Cluster, stop func(), err error) {
	if c.Cluster != "" {
		target, err = cluster.Load(c.Cluster)
		return target, func() {}, err
	}
	return cluster.StartIn(ctx, cluster.Options{
		Binary: c.Binary, Dir: c.Dir, Cores: c.Cores, Flags: c.UpFlags, Hosts: c.Hosts, HostFlags: c.HostFlag, Zones: c.Zones, Partitioned: c.cutsAZone(),
	})
}

type mergeCommand struct {
	Files []string `arg:"" type:"existingfile" help:"The --json files of one run's generators."`
	output
}

func (c *mergeCommand) Run() error {
	var merged *report.Result
	for _, path := range c.Files {
		result, err := driver.LoadResult(path)
		if err == nil {
			if merged == nil {
				merged = report.NewResult(result.Plan)
			}
			err = merged.Merge(result)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return c.show(merged)
}

func (o *output) show(r *report.Result) error {
	fmt.Print(r.Details(), "\n", r.Summary())
	if o.JSON != "" {
		if err := driver.SaveResult(o.JSON, r); err != nil {
			return err
		}
	}
	if r.Checks.Wrong > 0 {
		return errors.New("some answers were wrong")
	}
	return o.enforce(r.Judge())
}

func (o *output) enforce(verdicts []report.Verdict) error {
	for _, v := range verdicts {
		if o.Strict && v.Status != report.Held {
			return errors.New("not every limit held")
		}
	}
	return nil
}

func main() {
	var cli struct {
		Run   runCommand   `cmd:"" default:"withargs" help:"Run the standard load."`
		Merge mergeCommand `cmd:"" help:"Merge and judge the results of several generators."`
	}
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	go driver.PaceCollector(ctx)
	command := kong.Parse(&cli, kong.Description("The standard load, with its answers checked and its limits judged."),
		kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
