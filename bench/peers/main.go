// Command peers compares Shardlog with ClickHouse, DuckDB and VictoriaLogs on the
// narrow events, one after another on the same cores. It installs the peers by
// package name, and needs Linux, Go and npm. See bench/README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

type options struct {
	Systems    []string        `default:"shardlog,clickhouse,clickhouse-zstd,duckdb,victorialogs" enum:"shardlog,clickhouse,clickhouse-zstd,clickhouse-durable,duckdb,victorialogs" help:"Which to run, in order, of ${enum}."`
	Events     int             `default:"20000000" help:"Events in the hour. They are held in memory, 300 bytes each."`
	Cores      string          `placeholder:"0-7" help:"The systems' cores. By default the first half, up to 8."`
	GenCores   string          `placeholder:"8-15" help:"The client's cores. By default the second half."`
	Clients    int             `default:"8" help:"Batches in flight."`
	Batch      int             `default:"1000" help:"Events in each request of the ingest step."`
	IngestOnly bool            `help:"Stop after the ingest step, and its check of the count."`
	Slides     int             `default:"40" help:"Repeats of each sliding query, the first 4 of them warm-up. Peers, which keep no results, are asked at every fourth."`
	Quiet      time.Duration   `default:"30s" help:"How long Shardlog must idle before its compaction counts as done."`
	Tools      string          `type:"path" help:"Where to keep the installed peers. By default in the user's cache."`
	Binary     string          `help:"The shardlog to start. By default it is built."`
	JSON       string          `name:"json" placeholder:"FILE" help:"Also write the figures there."`
	Standard   standardOptions `embed:"" prefix:"standard-" group:"The standard load"`
	Logs       logOptions      `embed:"" prefix:"logs-" group:"Searching logs"`
	UpFlags    []string        `arg:"" optional:"" help:"After --, flags for shardlog up."`
}

// A starter starts a system with its data in an empty folder.
type starter func(ctx context.Context, dir string) (*system, error)

func (t *trial) starters() map[string]starter {
	return map[string]starter{
		"shardlog":        t.startShardlog,
		"clickhouse":      t.clickhouse("LZ4", ""),
		"clickhouse-zstd": t.clickhouse("ZSTD(1)", ""),
		"clickhouse-durable": t.clickhouse("LZ4",
			"SETTINGS fsync_after_insert=1, fsync_part_directory=1, min_rows_to_fsync_after_merge=1, non_replicated_deduplication_window=1000"),
		"duckdb":       t.startDuckDB,
		"victorialogs": t.startVictoriaLogs,
	}
}

func (o *options) fillDefaults() error {
	if o.Events < 10*batchSize || o.Slides < 8 || o.Slides%4 != 0 || o.Clients < 1 || o.Batch < 1 {
		return errors.New("at least 10,000 events, 1 client, and 8 slides or a higher multiple of 4 are needed")
	}
	if n := runtime.NumCPU(); o.Cores == "" && o.GenCores == "" {
		o.Cores, o.GenCores = fmt.Sprintf("0-%d", min(8, max(1, n/2))-1), fmt.Sprintf("%d-%d", n/2, n-1)
	}
	if cluster.CountCores(o.Cores) == 0 {
		return errors.New("--cores must be a list such as 0-7")
	}
	if o.Tools != "" {
		return nil
	}
	cache, err := os.UserCacheDir()
	o.Tools = filepath.Join(cache, "shardlog-peers")
	return err
}

func (o *options) Run(ctx context.Context) error {
	if err := o.fillDefaults(); err != nil {
		return err
	}
	if err := cluster.PinSelf(o.GenCores); err != nil {
		return err
	}
	if o.Standard.Rate > 0 {
		return o.runStandard(ctx)
	}
	if o.Logs.Source != "" {
		return o.runLogs(ctx)
	}
	log.Printf("making %d events", o.Events)
	start := time.Now().Add(-time.Hour).Truncate(time.Minute)
	t := trial{options: o, expected: map[string]table{}}
	t.data = newDataset(rand.Uint64(), start, o.Events/batchSize, len(slidingQueries)*o.Slides*o.slideBatches())
	t.params = params{needle: t.data.events[o.Events/3].trace, recent: start.Add(55 * time.Minute)}
	t.requests, t.events = rebatch(t.data.batches[:t.data.hour], o.Batch), t.data.hour*batchSize
	t.workOutAnswers()
	scores, failures := t.runAll(ctx)
	fmt.Printf("%d events, cores %s; every answer of these systems was checked\n", t.events, o.Cores)
	printScores(os.Stdout, scores)
	return errors.Join(append(failures, o.saveScores(scores))...)
}

func (o *options) saveScores(scores []score) error {
	if o.JSON == "" {
		return nil
	}
	text, err := json.MarshalIndent(scores, "", " ")
	return errors.Join(err, os.WriteFile(o.JSON, text, 0o644))
}

// runAll returns the scores of the systems that finished, in order.
func (t *trial) runAll(ctx context.Context) (scores []score, failures []error) {
	trials, failures := make([]*trial, len(t.Systems)), make([]error, len(t.Systems))
	var run func(i int)
	run = func(i int) {
		if trials[i] != nil {
			return
		}
		trials[i] = new(*t)
		if t.Systems[i] == "shardlog" {
			// Its last merges come on timers: a few seconds of work in two minutes.
			trials[i].meanwhile = func(converged context.Context) {
				for next := i + 1; next < len(trials) && converged.Err() == nil; next++ {
					run(next)
				}
			}
		}
		if err := trials[i].runSystem(ctx, t.Systems[i]); err != nil {
			failures[i] = fmt.Errorf("%s: %w", t.Systems[i], err)
		}
	}
	for i := range trials {
		run(i)
		if failures[i] == nil {
			scores = append(scores, trials[i].score)
		}
	}
	return scores, failures
}

func (t *trial) runSystem(ctx context.Context, name string) error {
	dir, err := os.MkdirTemp("", "shardlog-peers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	t.system, err = t.starters()[name](ctx, dir)
	if err != nil {
		return err
	}
	defer t.stop()
	t.score = score{Name: name, Queries: map[string]cost{}}
	return t.run(ctx)
}

func main() {
	log.SetFlags(log.Ltime)
	debug.SetGCPercent(20) // the heap is nearly all events, which stay
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var o options
	command := kong.Parse(&o, kong.Description("Shardlog against its peers."))
	command.FatalIfErrorf(o.Run(ctx))
}
