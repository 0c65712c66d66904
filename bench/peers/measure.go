package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

// A score is what one system measured.
type score struct {
	Name          string  `json:"name"`
	EventsPerSec  float64 `json:"events_per_second"` // up to the last acknowledgement
	EventsPerCPU  float64 `json:"events_per_cpu_second"`
	BytesPerEvent float64 `json:"bytes_per_event"`
	// IndexedBytesPerEvent is after the system has been prepared for queries.
	IndexedBytesPerEvent float64         `json:"indexed_bytes_per_event"`
	Queries              map[string]cost `json:"queries"`
}

// A cost is that of one query, in milliseconds.
type cost struct {
	CPU  float64 `json:"cpu_ms"`
	Wall float64 `json:"wall_ms"`
}

func costOf(cpu, wall time.Duration, runs int) cost {
	return cost{cpu.Seconds() * 1e3 / float64(runs), wall.Seconds() * 1e3 / float64(runs)}
}

// A trial puts one system after another through the same steps.
type trial struct {
	*options
	// It has either data, or logs and searches.
	data     *dataset
	logs     *logs
	searches []search
	events   int      // in requests
	requests [][]byte // the first hour, as the ingest step sends it
	params   params
	expected map[string]table // by the query's text, for all systems
	// meanwhile, if set, runs while the system waits for its background work after ingest, until settled ends.
	meanwhile func(converged context.Context)
	*system
	score
}

func (t *trial) run(ctx context.Context) error {
	last := time.Now()
	lap := func(what string) {
		log.Printf("%s: %s took %.0f s", t.Name, what, time.Since(last).Seconds())
		last = time.Now()
	}
	if err := t.ingest(ctx); err != nil {
		return fmt.Errorf("ingest: %w", err)
	}
	lap("ingest")
	if t.IngestOnly {
		return nil
	}
	if err := optional(ctx, t.prepare); err != nil {
		return err
	}
	if t.prepare != nil {
		t.converge(ctx)
		lap("preparing")
	}
	size, err := t.size(ctx)
	if err != nil {
		return err
	}
	t.IndexedBytesPerEvent = float64(size) / float64(t.events)
	if t.logs != nil {
		defer lap("searching")
		return t.search(ctx)
	}
	for i := range queries {
		if q := &queries[i]; q.text[t.dialect] != "" {
			if err := t.firstTime(ctx, q); err != nil {
				return err
			}
		}
	}
	lap("Q1 to Q8")
	defer lap("sliding")
	for i, q := range slidingQueries {
		if err := t.slide(ctx, q, t.slideStart(i)); err != nil {
			return err
		}
	}
	return nil
}

func optional(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if step != nil {
			if err := step(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *trial) send(ctx context.Context, batches [][]byte) error {
	clients, sendCtx := errgroup.WithContext(ctx)
	clients.SetLimit(t.Clients)
	for _, batch := range batches {
		clients.Go(func() error { return cmp.Or(sendCtx.Err(), t.insert(sendCtx, batch)) })
	}
	return clients.Wait()
}

func (t *trial) ingest(ctx context.Context) error {
	events := float64(t.events)
	before, start := cpu(t.pids), time.Now()
	if err := t.send(ctx, t.requests); err != nil {
		return err
	}
	t.EventsPerSec = events / time.Since(start).Seconds()
	if err := optional(ctx, t.flush, t.finish); err != nil {
		return err
	}
	var other sync.WaitGroup
	converged, done := context.WithCancel(ctx)
	if t.meanwhile != nil {
		other.Go(func() { t.meanwhile(converged) })
	}
	t.EventsPerCPU = events / (t.converge(ctx) - before).Seconds()
	done()
	other.Wait()
	size, err := t.size(ctx)
	if err != nil {
		return err
	}
	t.BytesPerEvent = float64(size) / events
	log.Printf("%s: %.0f events/s, %.0f per CPU-second, %.1f bytes each", t.Name, t.EventsPerSec, t.EventsPerCPU, t.BytesPerEvent)
	_, err = t.ask(ctx, &countAll, t.params, false)
	return err
}

// converge waits for background work to end, and returns the CPU time at which it had.
func (t *trial) converge(ctx context.Context) time.Duration {
	const gap, idleShare, atMost = 500 * time.Millisecond, 0.15, 5 * time.Minute
	start := time.Now()
	busyUntil, used, last := start, cpu(t.pids), cpu(t.pids)
	for time.Since(busyUntil) < t.quiet && time.Since(start) < atMost && cluster.Sleep(ctx.Done(), time.Now().Add(gap)) {
		now := cpu(t.pids)
		if (now - last).Seconds() > idleShare*gap.Seconds() {
			busyUntil, used = time.Now(), now
		}
		last = now
	}
	return used
}

type spent struct{ cpu, wall, readers time.Duration }

// ask runs a query once, and checks its answer off the clock.
func (t *trial) ask(ctx context.Context, q *query, p params, cached bool) (spent, error) {
	text := q.in(t.dialect, p)
	readers, before, start := cpu(t.readers), cpu(t.pids), time.Now()
	reply, err := t.query(ctx, text, cached)
	s := spent{wall: time.Since(start)}
	s.cpu, s.readers = cpu(t.pids)-before, cpu(t.readers)-readers
	var rows [][]string
	if err == nil {
		rows, err = t.parse(reply)
	}
	if err == nil {
		err = t.expected[q.in(shardlogSQL, p)].check(rows, q.keys, t.dialect == shardlogSQL)
	}
	if err != nil {
		return s, fmt.Errorf("%s (%s): %w", q.name, text, err)
	}
	return s, nil
}

// firstTime takes the median of three samples, with columns warm and results not cached.
func (t *trial) firstTime(ctx context.Context, q *query) error {
	const sampleTime = 400 * time.Millisecond
	var samples []cost
	for range 4 {
		var total spent
		runs := 0
		for ; total.wall < sampleTime; runs++ {
			s, err := t.ask(ctx, q, t.params, false)
			if err != nil {
				return err
			}
			total.cpu, total.wall = total.cpu+s.cpu, total.wall+s.wall
		}
		samples = append(samples, costOf(total.cpu, total.wall, runs))
	}
	samples = samples[1:] // the first warmed the columns
	slices.SortFunc(samples, func(a, b cost) int { return cmp.Compare(a.CPU, b.CPU) })
	t.Queries[q.name] = samples[1]
	return nil
}

// slideBatches returns the batches that arrive between two sliding queries: five seconds' worth.
func (o *options) slideBatches() int { return max(1, o.Events/batchSize/720) }

// slideStart returns the batches that are in before a sliding query's first step.
func (t *trial) slideStart(query int) int { return t.data.hour + query*t.Slides*t.slideBatches() }

func (t *trial) hourUpTo(batches int) params {
	p := t.params
	p.to = t.data.timeOf(batches)
	p.from = p.to.Add(-time.Hour)
	return p
}

// workOutAnswers fills in expected, before any clock starts.
func (t *trial) workOutAnswers() {
	var mu sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	add := func(q *query, p params, batches int) {
		workers.Go(func() error {
			want := q.expect(t.data.events[:batches*batchSize], p)
			mu.Lock()
			defer mu.Unlock()
			t.expected[q.in(shardlogSQL, p)] = want
			return nil
		})
	}
	add(&countAll, t.params, t.data.hour)
	if t.IngestOnly {
		_ = workers.Wait()
		return
	}
	for i := range queries {
		add(&queries[i], t.params, t.data.hour)
	}
	for i, q := range slidingQueries {
		for sent := t.slideStart(i) + t.slideBatches(); sent <= t.slideStart(i+1); sent += t.slideBatches() {
			add(q, t.hourUpTo(sent), sent)
		}
	}
	_ = workers.Wait()
}

// slide repeats a query over the last hour as events arrive, starting after some batches.
func (t *trial) slide(ctx context.Context, q *query, sent int) error {
	const warmups = 4
	// A system that keeps no results does the same work at each step, so a sample of them will do.
	stride := 1
	if t.readers == nil {
		stride = warmups
	}
	gap, asked := 250*time.Millisecond*time.Duration(min(stride, 2)), 0
	var total spent
	var readersBefore time.Duration
	for step := 0; step+stride <= t.Slides; step += stride {
		if step == warmups {
			total, readersBefore, asked = spent{}, cpu(t.readers), 0
		}
		due := time.Now().Add(gap)
		if err := cmp.Or(t.send(ctx, t.data.batches[sent:][:stride*t.slideBatches()]), optional(ctx, t.flush)); err != nil {
			return err
		}
		sent += stride * t.slideBatches()
		cluster.Sleep(ctx.Done(), due) // lets the insert's own background work pass
		s, err := t.ask(ctx, q, t.hourUpTo(sent), true)
		if err != nil {
			return err
		}
		total, asked = spent{total.cpu + s.cpu, total.wall + s.wall, total.readers + s.readers}, asked+1
	}
	between := cpu(t.readers) - readersBefore - total.readers
	t.Queries[q.name+" sliding"] = costOf(total.cpu+between, total.wall, asked)
	return nil
}
