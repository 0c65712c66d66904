// Command deletes measures what deletes cost a dataset with a long history: the
// wait of the delete, that of the next panel over all history, and processor time.
// Every answer is checked.
package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

type options struct {
	Millions int           `default:"64" help:"Rows of history, in millions."`
	Span     time.Duration `default:"16h" help:"The time that they cover."`
	Lone     int           `default:"8" help:"Deletes that come one at a time, once eight such have had the dataset regrouped."`
	Gap      time.Duration `default:"11s" help:"The time between those. Under 50 ns a row, they count as a burst, and query nodes search for them too."`
	Burst    int           `default:"250" help:"Deletes that then come one straight after another."`
	Binary   string        `help:"The shardlog to start. By default it is built."`
	Dir      string        `help:"Where to make the cluster's folder. By default the temporary folder."`
	Cores    string        `placeholder:"0-9" help:"The cluster's cores."`
	UpFlags  []string      `arg:"" optional:"" help:"After --, flags for shardlog up."`
}

type run struct {
	options
	client  *cluster.Client
	meter   *cluster.Meter
	token   string
	history *history
	rng     *rand.Rand
	// idleCPU is the share of a core that was last used without any delete.
	idleCPU float64
}

// The first deletes are the fewest and the closest together that have a dataset regrouped.
const firstDeletes, firstGap = 8, 11 * time.Second

const rewrittenRows = "shardlog_compaction_rows_total"

func main() {
	var o options
	command := kong.Parse(&o)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	command.FatalIfErrorf(start(ctx, o))
}

func start(ctx context.Context, o options) error {
	dir, err := os.MkdirTemp(o.Dir, "shardlog-deletes-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c, stop, err := cluster.Start(ctx, cluster.Options{Binary: o.Binary, Dir: dir, Cores: o.Cores, Flags: o.UpFlags})
	if err != nil {
		return err
	}
	defer stop()
	r := &run{options: o, client: cluster.NewClient(c), rng: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	defer r.client.Close()
	r.meter = cluster.NewMeter(r.client, rewrittenRows)
	r.token, err = r.client.NewTenant(ctx, "deletes")
	if err != nil {
		return err
	}
	for _, phase := range []struct {
		name string
		do   func(context.Context) (string, error)
	}{
		{"fill", r.fill}, {"warm", r.warm}, {"short", r.short}, {"idle", r.idle}, {"lone", r.lone(firstDeletes, firstGap)}, {"regroup", r.regroup},
		{"short", r.short}, {"idle", r.idle}, {"lone", r.lone(r.Lone, r.Gap)}, {"restart", r.restart}, {"burst", r.burst},
		{"restart", r.restart}, {"warm", r.warm}, {"rest", r.rest}, {"restart", r.restart},
	} {
		before := r.meter.Read(ctx)
		result, err := phase.do(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
		fmt.Printf("%-8s%s; %s\n", phase.name, result, spent(before, r.meter.Read(ctx)))
	}
	return nil
}

func spent(before, after cluster.Usage) string {
	total, parts := 0.0, ""
	for _, role := range slices.Sorted(maps.Keys(after.Roles)) {
		seconds := after.Roles[role].CPUSeconds - before.Roles[role].CPUSeconds
		total, parts = total+seconds, parts+fmt.Sprintf(" %s %.2f", role, seconds)
	}
	return fmt.Sprintf("CPU %.2f s:%s; %.0fM rows rewritten", total, parts, (after.Sums[rewrittenRows]-before.Sums[rewrittenRows])/1e6)
}

// converge waits until compaction has written nothing for a while.
func (r *run) converge(ctx context.Context, quiet time.Duration) error {
	for last := -1.0; ; {
		rows := r.meter.Read(ctx).Sums[rewrittenRows]
		if rows == last {
			return nil
		}
		last = rows
		if !cluster.Sleep(ctx.Done(), time.Now().Add(quiet)) {
			return ctx.Err()
		}
	}
}

// panel asks the one repeating query, and returns its wait in milliseconds.
func (r *run) panel(ctx context.Context) (int64, error) {
	var answer struct{ Rows [][3]any }
	began := time.Now()
	query := map[string]string{"sql": "SELECT service, count(*), sum(bytes) FROM d GROUP BY 1", "timeout": "10m"}
	if err := r.client.JSON(ctx, http.MethodPost, "/v1/query", r.token, query, &answer); err != nil {
		return 0, err
	}
	return time.Since(began).Milliseconds(), r.history.check(answer.Rows)
}

func (r *run) warm(ctx context.Context) (string, error) {
	var waits []int64
	for range 4 {
		wait, err := r.panel(ctx)
		if err != nil {
			return "", err
		}
		waits = append(waits, wait)
		time.Sleep(time.Second)
	}
	return fmt.Sprint("panel ms ", waits), nil
}

func (r *run) cpu(ctx context.Context) (seconds float64) {
	for _, role := range r.meter.Read(ctx).Roles {
		seconds += role.CPUSeconds
	}
	return seconds
}

// idle is lone without its deletes, until a gap takes about as much processor time as the one before.
func (r *run) idle(ctx context.Context) (string, error) {
	for last, tries := math.Inf(1), 6; ; last, tries = r.idleCPU, tries-1 {
		before := r.cpu(ctx)
		time.Sleep(firstGap)
		wait, err := r.panel(ctx)
		r.idleCPU = (r.cpu(ctx) - before) / firstGap.Seconds()
		if err != nil || tries == 0 || r.idleCPU < min(1.25*last, 0.2) && r.idleCPU > 0.8*last {
			return fmt.Sprintf("%.3f cores, panel ms %d", r.idleCPU, wait), err
		}
	}
}

// deleteUser picks as traffic does, so the user is often in every block. It passes over
// the 200 busiest, who have half of the events between them.
func (r *run) deleteUser(ctx context.Context) (int64, error) {
	user := 0
	for zipf := newUsers(r.rng); user < 200 || r.history.deleted[user]; {
		user = int(zipf.Uint64())
	}
	began := time.Now()
	err := r.client.JSON(ctx, http.MethodPost, "/v1/datasets/d/deletes", r.token, map[string]string{"where": fmt.Sprintf("user_id = 'user-%d'", user)}, nil)
	r.history.deleted[user] = true
	return time.Since(began).Milliseconds(), err
}

func (r *run) lone(deletes int, gap time.Duration) func(context.Context) (string, error) {
	return func(ctx context.Context) (_ string, err error) {
		acks, panels := make([]int64, deletes), make([]int64, deletes)
		before, began := r.cpu(ctx), time.Now()
		var each, idle float64 // ns a row
		for i := range deletes {
			acks[i], err = r.deleteUser(ctx)
			if err != nil {
				return "", err
			}
			next := time.Now().Add(gap)
			panels[i], err = r.panel(ctx)
			if err != nil {
				return "", err
			}
			if i+1 < deletes { // The last may bring on the regrouping.
				cluster.Sleep(ctx.Done(), next)
				scale := 1e3 / float64(r.Millions*(i+1))
				each, idle = (r.cpu(ctx)-before)*scale, r.idleCPU*time.Since(began).Seconds()*scale
			}
		}
		return fmt.Sprintf("%.2f ns a row (%.2f with idle time), delete ms %v, next panel ms %v", each-idle, each, acks, panels), nil
	}
}

func (r *run) regroup(ctx context.Context) (string, error) {
	// It begins only after the search for the last deletes, which waits for more to gather.
	time.Sleep(time.Duration(r.Millions) * 50 * time.Millisecond)
	return r.rest(ctx)
}

// rest waits until compaction is over, and results may be saved again.
func (r *run) rest(ctx context.Context) (string, error) {
	err := r.converge(ctx, 45*time.Second)
	var described struct{ Bytes, Blocks int64 }
	if err == nil {
		err = r.client.JSON(ctx, http.MethodGet, "/v1/datasets/d", r.token, nil, &described)
	}
	return fmt.Sprintf("%d blocks, %.1f bytes a row", described.Blocks, float64(described.Bytes)/float64(r.Millions)/1e6), err
}

// short asks about five old minutes at a time, and lists their latest events.
func (r *run) short(ctx context.Context) (string, error) {
	const ranges = 20
	var spent [2]float64
	for i, text := range []string{"SELECT sum(bytes) FROM d WHERE %s", "SELECT * FROM d WHERE %s ORDER BY time DESC LIMIT 100"} {
		before := r.cpu(ctx)
		for range ranges {
			from := time.Now().UTC().Add(-recent - time.Hour - time.Duration(r.rng.Int64N(int64(max(r.Span-time.Hour, 1)))))
			within := fmt.Sprintf("time >= '%s' AND time < '%s'", from.Format(time.RFC3339), from.Add(5*time.Minute).Format(time.RFC3339))
			if err := r.client.JSON(ctx, http.MethodPost, "/v1/query", r.token, map[string]any{"sql": fmt.Sprintf(text, within), "result_cache": false}, nil); err != nil {
				return "", err
			}
		}
		spent[i] = (r.cpu(ctx) - before) * 1e3 / ranges
	}
	return fmt.Sprintf("CPU ms for five minutes %.1f, for their latest events %.1f", spent[0], spent[1]), nil
}

func (r *run) burst(ctx context.Context) (string, error) {
	began := time.Now()
	for range r.Burst {
		if _, err := r.deleteUser(ctx); err != nil {
			return "", err
		}
	}
	took := time.Since(began).Milliseconds()
	wait, err := r.panel(ctx)
	return fmt.Sprintf("all deletes ms %d, next panel ms %d", took, wait), err
}

func (r *run) restart(ctx context.Context) (string, error) {
	for _, n := range r.client.Cluster.Find("query") {
		process, err := r.client.Cluster.Process(n.Name)
		if err == nil {
			err = process.Kill()
		}
		if err != nil {
			return "", err
		}
	}
	wait, err := r.panel(ctx) // which insists until up has started them again
	return fmt.Sprint("ms from the kill to the panel ", wait), err
}
