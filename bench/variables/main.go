// Command variables times dashboards over a week of spans or CDN logs, which keep coming back with other variables
// and windows. A panel reads a few fields, and all panels' fields together are nearly unique.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

type options struct {
	Shape   string        `default:"spans" enum:"spans,mesh,cdn" help:"The kind of event: spans of 40 services, a mesh of 300, or a CDN's logs."`
	Events  int           `default:"100000000" help:"How many the week has. Give 0 if --dir has them already."`
	Rounds  int           `default:"4" help:"Each opens every dashboard over every window."`
	Check   bool          `default:"true" negatable:"" help:"Late events and deletes come before the last round, whose answers are then compared with plain scans."`
	Pause   time.Duration `default:"1s" help:"Between two dashboards."`
	Settle  time.Duration `default:"5m" help:"The longest wait for compactors, after the fill and after the first round."`
	Panels  bool          `help:"Print each panel that takes over 250 ms."`
	Binary  string        `type:"existingfile" help:"The shardlog to run. By default this module's is built."`
	Dir     string        `help:"For the cluster's data. By default a temporary folder."`
	Cores   string        `help:"For the cluster, as taskset takes them."`
	UpFlags []string      `arg:"" optional:"" help:"After --: more flags for 'shardlog up'."`
}

const week, quick, batchEvents = 7 * 24 * time.Hour, 250 * time.Millisecond, 20_000

var windows = []struct{ length, bucket string }{{"1 hour", "1 minute"}, {"6 hours", "5 minutes"}, {"24 hours", "15 minutes"}, {"7 days", "1 hour"}}

// progress has the metrics that change while compactors work.
var progress = []string{"shardlog_summary_debt_jobs", "shardlog_compaction_summarized_rows_total", "shardlog_compaction_debt_blocks"}

const summaryBytes = "shardlog_live_summary_bytes"

type run struct {
	*options
	shape
	client *cluster.Client
	meter  *cluster.Meter
	token  string
	rng    *rand.Rand
}

func main() {
	var o options
	kong.Parse(&o).FatalIfErrorf(o.run(context.Background()))
}

func (o *options) run(ctx context.Context) error {
	c, stop, err := cluster.StartIn(ctx, cluster.Options{Binary: o.Binary, Dir: o.Dir, Cores: o.Cores, Flags: o.UpFlags})
	if err != nil {
		return err
	}
	defer stop()
	r := &run{options: o, shape: shapes[o.Shape], client: cluster.NewClient(c), rng: rand.New(rand.NewPCG(1, 1))}
	defer r.client.Close()
	r.meter = cluster.NewMeter(r.client, append(progress, summaryBytes)...)
	r.token, err = r.client.NewTenant(ctx, "variables")
	if err == nil {
		err = r.send(ctx, "history", o.Events)
	}
	for round := 0; round < o.Rounds && err == nil; round++ {
		if round < 2 {
			err = r.settle(ctx)
		}
		if round == o.Rounds-1 && o.Check && err == nil {
			err = r.disturb(ctx)
		}
		if err == nil {
			err = r.round(ctx, round)
		}
	}
	return err
}

// send spreads events over the past week, the oldest first.
func (r *run) send(ctx context.Context, name string, events int) error {
	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(runtime.GOMAXPROCS(0))
	start := time.Now().Add(-week).UnixMilli()
	for first := 0; first < events; first += batchEvents {
		senders.Go(func() error {
			rng := rand.New(rand.NewPCG(uint64(events), uint64(first)))
			var body []byte
			for i := first; i < min(first+batchEvents, events); i++ {
				body = append(r.event(body, rng, start+int64(i)*week.Milliseconds()/int64(events)), '\n')
			}
			request := cluster.Request{Method: http.MethodPost, Path: "/v1/datasets/d/events", Token: r.token, Key: fmt.Sprint(name, first), Type: "application/x-ndjson", Body: body}
			_, err := r.client.Insist(ctx, &request, time.Time{})
			return err
		})
	}
	return senders.Wait()
}

// settle waits until compactors have done nothing for a while.
func (r *run) settle(ctx context.Context) error {
	const calm = 20 * time.Second
	began, changed, last := time.Now(), time.Now(), cluster.Usage{}
	for time.Since(changed) < calm && time.Since(began) < r.Settle {
		time.Sleep(time.Second)
		now := r.meter.Read(ctx)
		if now.Sums[progress[0]] > 0 || slices.ContainsFunc(progress, func(name string) bool { return now.Sums[name] != last.Sums[name] }) {
			changed = time.Now()
		}
		last = now
	}
	var stored struct{ Bytes float64 }
	err := r.client.JSON(ctx, http.MethodGet, "/v1/datasets/d", r.token, nil, &stored)
	fmt.Printf("compactors worked for %.0f s more, and %.0f CPU-s so far; summaries have %.0f MB and blocks %.0f MB\n",
		changed.Sub(began).Seconds(), last.Roles["compactor"].CPUSeconds, last.Sums[summaryBytes]/1e6, stored.Bytes/1e6)
	return err
}

func (r *run) disturb(ctx context.Context) error {
	fmt.Println("late events all over the week, and 5 deletes")
	err := r.send(ctx, "late", r.Events/1000)
	for user := 0; user < 5 && err == nil; user++ {
		body, _ := json.Marshal(map[string]string{"where": fmt.Sprintf("%s = 'u%d'", r.personal, 1000+user)}) // It always encodes.
		_, err = r.client.Insist(ctx, &cluster.Request{Method: http.MethodPost, Path: "/v1/datasets/d/deletes", Token: r.token, Key: fmt.Sprint(user), Body: body}, time.Time{})
	}
	return err
}

// A showing is one run of a panel.
type showing struct {
	sql string
	// covered is the percentage of its events that tables stand for.
	covered int
	took    time.Duration
}

func (s showing) isServed() bool { return s.covered >= 50 }

var coverage = regexp.MustCompile(`Summaries: used for about (\d+) events.*Left to scan: about (\d+) events`)

func (r *run) ask(ctx context.Context, sql string, usesKept bool) (rows []byte, err error) {
	var answer struct{ Rows json.RawMessage }
	err = r.client.JSON(ctx, http.MethodPost, "/v1/query", r.token, map[string]any{"sql": sql, "result_cache": usesKept}, &answer)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", sql, err)
	}
	return answer.Rows, nil
}

// explain gives a dashboard's panels their variables, and finds out which are served. That wishes for no table.
func (r *run) explain(ctx context.Context, panels []string, length, bucket string) ([]showing, error) {
	times := strings.NewReplacer("$time", "time > now() - interval '"+length+"'", "$bucket", "date_bin('"+bucket+"', time, '2000-01-01')")
	variables, shown := r.variables(r.rng), make([]showing, len(panels))
	for i, panel := range panels {
		shown[i].sql = "SELECT " + variables.Replace(times.Replace(panel))
		plan, err := r.ask(ctx, "EXPLAIN "+shown[i].sql, true)
		if err != nil {
			return nil, err
		}
		if counts := coverage.FindSubmatch(plan); counts != nil {
			used, _ := strconv.Atoi(string(counts[1])) // They are digits.
			left, _ := strconv.Atoi(string(counts[2]))
			shown[i].covered = 100 * used / max(used+left, 1)
		}
	}
	return shown, nil
}

// open asks for all of a dashboard's panels at once.
func (r *run) open(ctx context.Context, panels []string, length, bucket string) ([]showing, error) {
	shown, err := r.explain(ctx, panels, length, bucket)
	if err != nil {
		return nil, err
	}
	var all errgroup.Group
	for i := range shown {
		all.Go(func() error {
			began := time.Now()
			_, err := r.ask(ctx, shown[i].sql, true)
			shown[i].took = time.Since(began)
			return err
		})
	}
	return shown, all.Wait()
}

// compare checks a panel against a plain scan, at one fixed now.
func (r *run) compare(ctx context.Context, sql string) error {
	sql = strings.ReplaceAll(sql, "now()", "timestamptz '"+time.Now().UTC().Format(time.RFC3339)+"'")
	got, err := r.ask(ctx, sql, true)
	if err != nil {
		return err
	}
	want, err := r.ask(ctx, sql, false)
	if err == nil && !bytes.Equal(got, want) {
		return fmt.Errorf("a plain scan has another answer to %s", sql)
	}
	return err
}

func (r *run) round(ctx context.Context, round int) error {
	if round == 0 {
		unasked, err := r.explain(ctx, slices.Concat(r.dashboards...), "7 days", "1 hour")
		if err != nil {
			return err
		}
		fmt.Printf("before any query, tables serve %d of %d panels over the week\n", len(slices.DeleteFunc(slices.Clone(unasked), func(s showing) bool { return !s.isServed() })), len(unasked))
	}
	var all []showing
	for _, w := range windows {
		var shown []showing
		before := r.meter.Read(ctx)
		for _, panels := range r.dashboards {
			more, err := r.open(ctx, panels, w.length, w.bucket)
			if err != nil {
				return err
			}
			shown = append(shown, more...)
			time.Sleep(r.Pause)
		}
		spent := r.meter.Read(ctx).Roles["query"].CPUSeconds - before.Roles["query"].CPUSeconds
		fmt.Printf("round %d, %-8s  %s, %.1f CPU-s\n", round+1, w.length, r.describe(shown, r.Panels), spent)
		all = append(all, shown...)
	}
	fmt.Printf("round %d, all       %s\n", round+1, r.describe(all, false))
	if round < r.Rounds-1 || !r.Check {
		return nil
	}
	for _, s := range all {
		if err := r.compare(ctx, s.sql); err != nil {
			return err
		}
	}
	fmt.Printf("all %d answers are those of plain scans\n", len(all))
	return nil
}

func (r *run) describe(shown []showing, printsSlow bool) string {
	var served, inTime int
	var took []time.Duration
	for _, s := range shown {
		took = append(took, s.took)
		if s.isServed() {
			served++
		}
		if s.took <= quick {
			inTime++
		} else if printsSlow {
			fmt.Printf("    %d ms, %d%% covered: %s\n", s.took.Milliseconds(), s.covered, s.sql)
		}
	}
	slices.Sort(took)
	return fmt.Sprintf("%3d%% served, %3d%% within 250 ms, median %4d ms, longest %5d ms",
		100*served/len(shown), 100*inTime/len(shown), took[len(took)/2].Milliseconds(), slices.Max(took).Milliseconds())
}
