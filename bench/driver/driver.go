// Package driver runs the standard load against a cluster, open-loop, and has the oracle check what came back.
//
// One driver owns its tenants wholly: it sends all their events, deletes and
// queries. So drivers on several machines need to share only a plan.
package driver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/bench/report"
	"github.com/lanternwatch/shardlog/bench/workload"
)

// Config describes one generator's part in a run.
type Config struct {
	Plan  report.Plan // with no Start, the run starts once the history is in
	Slice int         // which of Plan.Generators this is; the first also reads metrics and injects faults

	HistoryRows float64 // over all generators
	HistorySpan time.Duration
	// DenseSpan, if set, is how much history at the full rate comes after that, up to the start.
	DenseSpan  time.Duration
	Retention  [2]time.Duration // of the tenants of even and of odd rank
	Partitions int              // at the start; 0 leaves the default
	DeleteGap  time.Duration    // the mean time between two deletes of one tenant
	// FillCores, if set, are the cluster's cores while the history is filled in.
	FillCores string
	// Backfilled, if set, is the file of a Backfill, whose tenant is run in place of the plan's.
	Backfilled string
	// Weeks, if set, adds tenants with long histories to the plan's.
	Weeks *Weeks
	// WebhookAddr is where the real rules' webhook listens.
	WebhookAddr string

	SamplePerKind int           // answers kept for the oracle, for each class and kind of query
	WholeAnswers  bool          // first showings ask for no instalments
	CheckFor      time.Duration // how long the oracle may spend on them

	Logf func(format string, args ...any)
}

const (
	// maxInFlight bounds one tenant's unanswered batches, and its queries. Requests past it are missed.
	maxInFlight = 256
	// checkTimeout is how long a request is waited for, and a refused batch tried again.
	checkTimeout = 30 * time.Second
	// drainTime is how long after the run a write of unknown outcome is still tried.
	drainTime = time.Minute
	// hugeTimeout is how long a first-time query past a billion rows may take.
	hugeTimeout = 15 * time.Minute
	burstFactor = 50
	datasetPath = "/v1/datasets/" + workload.Dataset
)

type tenant struct {
	*workload.Tenant
	token            string
	cohort           report.Cohort
	ledger           oracle.Ledger
	nextSeq          atomic.Uint32
	historyRows      int64
	filledUntil      time.Time         // by the history that comes before the run
	long             *workload.History // if it is one of Config.Weeks
	changes          changes
	batches, queries chan struct{} // a slot for each request in flight
}

type driver struct {
	Config
	client     *cluster.Client
	allTenants int
	tenants    []*tenant
	start, end time.Time // of warm-up and run together
	// The thin history ends at historyEnd, and the dense one runs from there to denseEnd.
	historyEnd, denseEnd time.Time
	running              sync.WaitGroup // the schedules, and the requests that they began
	encoders             chan *encoder
	open                 openBatches
	instalments          bool
	priorities           map[report.Class]string

	mu     sync.Mutex
	result *report.Result
	// The tenants with long histories have a sample of their own, since their answers take far longer to check.
	sample, longSample *sample
}

// Run creates the tenants, fills in their history, runs the load, and checks it.
// Missed limits and wrong answers are in the result, not in the error.
func Run(ctx context.Context, c *cluster.Cluster, cfg Config) (*report.Result, error) {
	d := &driver{Config: cfg, client: cluster.NewClient(c), result: report.NewResult(cfg.Plan)}
	d.sample, d.longSample = newSample(cfg.SamplePerKind), newSample(cfg.SamplePerKind)
	defer d.client.Close()
	defer context.AfterFunc(ctx, d.client.Close)() // Nothing else ends the batches in flight.
	// Encoding keeps a thread for milliseconds. Spare threads let the kernel
	// put replies first, so that it adds little to the waits being measured.
	cores := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores + 2))
	d.encoders = make(chan *encoder, cores)
	for range cores {
		d.encoders <- new(encoder)
	}
	run := d.runNew
	if d.Backfilled != "" {
		run = d.runBackfilled
	}
	if err := run(ctx); err != nil {
		return nil, err
	}
	d.check(ctx)
	return d.result, ctx.Err()
}

func (d *driver) runNew(ctx context.Context) error {
	d.chooseTenants()
	if err := d.validate(); err != nil {
		return err
	}
	began := time.Now()
	if err := d.each(ctx, 128, d.create); err != nil {
		return err
	}
	created := time.Now()
	if err := d.prepareWeeks(ctx); err != nil {
		return err
	}
	if err := d.fillHistory(ctx); err != nil {
		return fmt.Errorf("filling in history: %w", err)
	}
	d.result.Phases = report.Phases{SetUp: created.Sub(began).Seconds(), Fill: time.Since(created).Seconds()}
	return d.load(ctx)
}

func (d *driver) runBackfilled(ctx context.Context) error {
	save, err := d.adoptBackfilled(ctx)
	if err != nil {
		return err
	}
	if err := d.validate(); err != nil {
		return err
	}
	err = d.load(ctx)
	return errors.Join(err, save())
}

func (d *driver) addTenant(w *workload.Tenant, retention time.Duration) *tenant {
	t := &tenant{Tenant: w, batches: make(chan struct{}, maxInFlight), queries: make(chan struct{}, maxInFlight)}
	t.ledger.Name, t.ledger.Retention = w.Name, retention
	d.tenants = append(d.tenants, t)
	return t
}

func (d *driver) chooseTenants() {
	all := workload.Tenants(d.Plan.Seed, d.Plan.Rate)
	if d.Plan.Whale {
		all = []*workload.Tenant{workload.Whale(d.Plan.Seed, d.Plan.Rate)}
	}
	d.allTenants = len(all)
	for _, w := range workload.Slice(all, d.Slice, d.Plan.Generators) {
		w.ExtraFields = d.Plan.ExtraFields
		if d.Plan.Varied {
			w.Vary()
		}
		t := d.addTenant(w, d.Retention[w.Rank%2])
		if w.Rank <= 10 {
			t.cohort |= report.Top
		}
		for _, disturbance := range d.Plan.Disturbances {
			if d.culprit(disturbance) == w.Rank {
				t.cohort |= report.Noisy
			}
		}
	}
	d.result.Slices, d.result.Tenants = []int{d.Slice}, len(d.tenants)
}

func (d *driver) validate() error {
	if len(d.tenants) == 0 {
		return errors.New("this generator has no tenants: use fewer generators, or a higher rate")
	}
	for _, x := range d.Plan.Disturbances {
		target, _ := x.Nodes()
		switch {
		case x.At+x.For > d.Plan.Duration || x.At >= d.Plan.Duration:
			return fmt.Errorf("%s does not end within the run", x)
		case x.Signals() && len(d.client.Cluster.Find(target)) == 0:
			return fmt.Errorf("%s names no role or node of the cluster", x)
		case hostDisturbances[x.Kind] != nil && d.client.Cluster.Hosts == nil:
			return fmt.Errorf("%s needs --hosts", x)
		case d.culprit(x) > d.allTenants:
			return fmt.Errorf("%s: there are only %d tenants", x, d.allTenants)
		}
	}
	return nil
}

// each calls f for every tenant, some at a time, until one call fails.
func (d *driver) each(ctx context.Context, atOnce int, f func(context.Context, *tenant) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, t := range d.tenants {
		group.Go(func() error { return f(ctx, t) })
	}
	return group.Wait()
}

func (d *driver) create(ctx context.Context, t *tenant) (err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	t.token, err = d.client.NewTenant(ctx, t.Name)
	if err != nil {
		return err
	}
	if _, err := d.client.Call(ctx, &cluster.Request{Method: http.MethodGet, Path: datasetPath, Token: t.token}); err == nil {
		return fmt.Errorf("tenant %s has a dataset already: use a new seed", t.Name)
	}
	return d.configure(ctx, t)
}

func (d *driver) configure(ctx context.Context, t *tenant) error {
	settings := map[string]any{"retention": t.ledger.Retention.String()}
	if d.Partitions > 0 {
		settings["partitions"] = d.Partitions
	}
	return d.client.JSON(ctx, http.MethodPut, datasetPath, t.token, settings, nil)
}

func (d *driver) load(ctx context.Context) error {
	stopRules, err := d.startRules(ctx)
	if err != nil {
		return fmt.Errorf("making the real rules: %w", err)
	}
	defer stopRules()
	d.chooseOptions(ctx)
	d.boundBatches()
	if d.Plan.Start == 0 {
		d.update(func(r *report.Result) { r.Plan.Start = time.Now().Unix() + 2 })
	}
	// Adding to Now keeps the monotonic clock, so that waits survive a step of the wall clock.
	now := time.Now()
	d.start = now.Add(time.Unix(d.result.Plan.Start, 0).Sub(now))
	d.end = d.at(d.Plan.Duration)
	if d.start.Before(now) {
		return fmt.Errorf("the history was in only %v after the start time: start later", now.Sub(d.start).Round(time.Second))
	}
	d.Logf("starting in %v: %d s of warm-up, then %d s measured", d.start.Sub(now).Round(time.Second), d.Plan.Warmup, d.Plan.Duration)
	runCtx, cancel := context.WithDeadline(ctx, d.end.Add(drainTime))
	defer cancel()
	for _, t := range d.tenants {
		d.schedule(runCtx, t)
		if d.Plan.QueryScale > 0 {
			d.running.Go(func() { d.explore(ctx, t) }) // Its huge queries may outlast the drain.
		}
	}
	for i, x := range d.Plan.Disturbances {
		d.running.Go(func() { d.disturb(runCtx, i, x) })
	}
	if d.Weeks != nil {
		d.running.Go(func() { d.eraseADay(runCtx) })
	}
	d.running.Go(func() { d.watchLevels(runCtx) })
	d.running.Go(func() { d.watchProgress(runCtx) })
	if d.Slice == 0 {
		d.running.Go(func() { d.watchUsage(runCtx) })
	}
	cluster.Sleep(ctx.Done(), d.start)
	before := cluster.OwnCPU()
	d.running.Wait()
	d.result.GeneratorCPU = (cluster.OwnCPU() - before).Seconds()
	d.recordChanges(ctx)
	d.settle(ctx)
	return ctx.Err()
}

// at returns the time some seconds after the warm-up.
func (d *driver) at(second int) time.Time {
	return d.start.Add(time.Duration(d.Plan.Warmup+second) * time.Second)
}

// second returns the second of the run that a time within it falls in, counted from the start.
func (d *driver) second(t time.Time) int { return int(t.Sub(d.start) / time.Second) }

// update changes the result.
func (d *driver) update(change func(*report.Result)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change(d.result)
}

// record counts a request that was due at a time and has just ended.
func (d *driver) record(t *tenant, class report.Class, due time.Time, err error, others ...report.Class) {
	wait := time.Since(due)
	if err != nil {
		wait = report.Never
		d.recordError(class.String(), err)
	}
	d.recordWait(t, class, due, wait)
	for _, other := range others {
		d.recordWait(t, other, due, wait)
	}
}

func (d *driver) recordWait(t *tenant, class report.Class, due time.Time, wait time.Duration) {
	d.update(func(r *report.Result) { r.Seconds[d.second(due)].Waits[class][t.cohort].Add(wait) })
}

func (d *driver) recordError(doing string, err error) {
	kind := doing + ": no reply"
	if refusal := (*cluster.Error)(nil); errors.As(err, &refusal) {
		kind = fmt.Sprintf("%s: %d %s", doing, refusal.Status, refusal.Code)
	} else if errors.Is(err, errBacklog) {
		kind = doing + ": not sent"
	}
	d.update(func(r *report.Result) {
		f := r.Errors[kind]
		f.Count++
		if f.Example == "" {
			f.Example = err.Error()
		}
		r.Errors[kind] = f
	})
}

// wrong records a broken promise.
func (d *driver) wrong(err error) {
	d.update(func(r *report.Result) {
		r.Checks.Wrong++
		if len(r.Checks.Violations) < report.MaxViolations {
			r.Checks.Violations = append(r.Checks.Violations, err.Error())
		}
	})
}
