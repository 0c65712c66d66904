package scan

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file adds up the tables of a Cover. Whatever goes wrong with one, its rows are scanned instead.

const (
	// Removed rows are subtracted from up to batchLoads tables at once, since that costs about as much as their result is large.
	batchLoads = 64
	// A plan's result over a whole summary is kept if that spares keptWork, and has fewer bytes than that has rows.
	keptWork = 1 << 13
)

// Scan is the scanner's.
func (c *Cover) Scan(ctx context.Context) (Result, error) {
	s, job := c.scanner, c.job
	if len(c.uses) == 0 {
		return s.scanBlocks(ctx, job, c.snapshots)
	}
	untouched, parts := c.rest()
	return c.addUp(ctx, s.shareFor(job), untouched, parts)
}

// addUp adds the tables, and scans what they leave, as rest returns that.
func (c *Cover) addUp(ctx context.Context, shared *engine.Shared, untouched []Snapshot, parts []Part) (Result, error) {
	s, job, m := c.scanner, c.job, c.newSummation()
	if err := job.CPU.Admit(ctx, m.work); err != nil {
		return Result{}, err
	}
	workers := min(s.workers, 1+int(m.work/rowsPerWorker))
	results := make([]Result, workers+3)
	sums, scans := results[:workers], results[workers:]
	all, running := errgroup.WithContext(ctx)
	start := func(work func() error) { all.Go(func() error { return guard.Run(work) }) }
	start(func() (err error) {
		if len(untouched) > 0 {
			scans[0], err = s.scanBlocks(running, job, untouched)
		}
		return err
	})
	start(func() (err error) {
		scans[1], err = s.ScanParts(running, job, shared, parts)
		return err
	})
	start(func() (err error) {
		err = m.run(running, workers, func(ctx context.Context, worker int, add func(context.Context, *engine.Partial) error) error {
			if sums[worker].Partial == nil {
				sums[worker].Partial = shared.NewPartial(job.Memory)
			}
			return add(ctx, sums[worker].Partial)
		})
		var unusable []Part
		for _, u := range m.unusable {
			unusable = append(unusable, c.partsOf(u)...)
		}
		if err == nil {
			scans[2], err = s.ScanParts(running, job, shared, unusable)
		}
		return err
	})
	if err := all.Wait(); err != nil {
		return Result{}, err
	}
	total := Result{Stats: Stats{BlocksCached: int64(len(c.uses) - len(m.unusable))}}
	s.Summaries.Answers.Add(min(total.Stats.BlocksCached, 1))
	for _, more := range results {
		if err := total.Absorb(ctx, job, more); err != nil {
			return Result{}, err
		}
	}
	return total, nil
}

// A summation is the adding up of a cover's tables. Fetchers make loads ready without holding a processor, and workers take those.
type summation struct {
	*Cover
	cold, ready chan *load
	// work is about how many events could be scanned in the same time.
	work int64
	// window bounds the bytes that have been fetched and not yet used.
	window      *semaphore.Weighted
	windowBytes int64

	mu       sync.Mutex
	unusable []*use
}

func (c *Cover) newSummation() *summation {
	m := &summation{Cover: c, cold: make(chan *load, len(c.uses)), ready: make(chan *load, len(c.uses)), windowBytes: c.job.Memory.Limit()/4 + 1}
	m.window = semaphore.NewWeighted(m.windowBytes)
	for _, u := range c.uses {
		l := c.newLoad(u)
		if l.result == nil {
			m.work += u.Work()
		}
		if l.bytes > 0 || c.isBehind(u) {
			m.cold <- l
		} else {
			m.ready <- l
		}
	}
	close(m.cold)
	return m
}

// An adder calls add with a worker's partial.
type adder func(ctx context.Context, worker int, add func(context.Context, *engine.Partial) error) error

// run has up to so many workers add the tables up. The caller holds no processor.
func (m *summation) run(ctx context.Context, workers int, into adder) error {
	all, ctx := errgroup.WithContext(ctx)
	start := func(work func() error) { all.Go(func() error { return guard.Run(work) }) }
	var fetchers, hired atomic.Int32
	fetchers.Store(int32(min(len(m.cold), maxFetchers)) + 1)
	leave := func() {
		if fetchers.Add(-1) == 0 {
			close(m.ready)
		}
	}
	for range fetchers.Load() - 1 {
		start(func() error {
			defer leave()
			return m.fetchAll(ctx)
		})
	}
	leave()
	var hire func()
	hire = func() {
		if worker := int(hired.Add(1)) - 1; worker < workers {
			start(func() error { return m.addAll(ctx, worker, into, hire) })
		}
	}
	hire()
	err := all.Wait()
	m.scanner.Summaries.Tables.Add(int64(len(m.uses) - len(m.unusable)))
	m.scanner.Summaries.Unusable.Add(int64(len(m.unusable)))
	return err
}

func (m *summation) giveUp(l *load) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unusable = append(m.unusable, l.use)
}

func (m *summation) fetchAll(ctx context.Context) error {
	for l := range m.cold {
		if l.bytes > m.windowBytes {
			m.giveUp(l)
			continue
		}
		if err := m.window.Acquire(ctx, l.bytes); err != nil {
			return err
		}
		if err := m.job.Memory.Grow(l.bytes); err != nil {
			return err
		}
		if m.fetch(ctx, l) {
			m.ready <- l
		} else {
			m.giveUp(l)
			m.release(l)
		}
	}
	return ctx.Err()
}

func (m *summation) release(l *load) {
	if l.bytes > 0 {
		m.window.Release(l.bytes)
		_ = m.job.Memory.Grow(-l.bytes) // Shrinking cannot fail.
	}
	*l = load{}
}

// addAll is one worker. It gives up its processor only if it has to wait, and hires another if one is idle.
func (m *summation) addAll(ctx context.Context, worker int, into adder, hire func()) error {
	slot := m.job.CPU.Slot()
	defer slot.Release()
	polite := slot.Polite(ctx)
	for {
		if len(m.ready) == 0 {
			slot.Release()
		}
		first, more := <-m.ready
		if !more {
			return nil
		}
		if err := slot.Yield(ctx); err != nil {
			return err
		}
		batch := m.batchFrom(first)
		if len(m.ready) > 0 && m.job.CPU.CouldWiden() {
			hire()
		}
		var decoded []*load
		for _, l := range batch {
			if err := slot.Yield(ctx); err != nil {
				return err
			}
			if m.decode(ctx, l) {
				decoded = append(decoded, l)
			} else {
				m.giveUp(l)
			}
		}
		err := into(polite, worker, func(ctx context.Context, sum *engine.Partial) error { return m.addBatch(ctx, sum, decoded) })
		if err != nil {
			return err
		}
		for _, l := range batch {
			m.release(l)
		}
	}
}

// batchFrom adds others that are ready to a load, up to some milliseconds of work.
func (m *summation) batchFrom(first *load) []*load {
	batch := []*load{first}
	for work := first.Work(); len(batch) < batchLoads && work < 4*rowsPerWorker; {
		select {
		case l, more := <-m.ready:
			if !more {
				return batch
			}
			batch, work = append(batch, l), work+l.Work()
		default:
			return batch
		}
	}
	return batch
}

// resultTag returns that of the plan's result over all of a summary, and whether the use is of all of it and that is worth keeping.
// A panel that comes again then merges those, as it would a view's panes.
func (c *Cover) resultTag(u *use) (tag blockcache.Tag, keeps bool) {
	// It depends on which rows are removed, which only ever get more, and not on the position that they were found at.
	tag = blockcache.Tag{Digest: c.job.Plan.Fingerprint, Serial: u.RemovedRows()}
	return tag, c.KeepsResults && (u.Work() >= keptWork || c.scanner.hurry) && slices.Equal(u.times, []sql.Range{timesOf(u.Summary)}) && !c.isBehind(u)
}

func (m *summation) addBatch(ctx context.Context, sum *engine.Partial, batch []*load) (err error) {
	var together []*load
	for i := 0; i < len(batch) && err == nil; i++ {
		l := batch[i]
		switch tag, keeps := m.resultTag(l.use); {
		case l.result != nil:
			m.scanner.Summaries.Kept.Add(1)
			err = sum.MergeBytes(l.result)
		case keeps:
			err = m.addAndKeep(ctx, sum, l, tag)
		case len(l.removed) == 0:
			err = l.AddClasses(ctx, sum)
		default:
			together = append(together, l)
		}
	}
	if err != nil {
		return err
	}
	unknown, err := engine.AddDifferences(ctx, sum, together)
	for _, l := range unknown {
		m.giveUp(l)
	}
	return err
}

func (m *summation) addAndKeep(ctx context.Context, sum *engine.Partial, l *load, tag blockcache.Tag) error {
	alone := engine.NewPartial(m.job.Plan, m.job.Memory)
	defer alone.Release()
	if unknown, err := engine.AddDifferences(ctx, alone, []*load{l}); unknown != nil || err != nil {
		m.giveUp(l)
		return err
	}
	result, err := alone.Append(nil, engine.Ask{})
	if err != nil {
		return err
	}
	if int64(len(result)) <= l.Work() || m.scanner.hurry {
		l.entry.Keep(tag, result, cap(result))
	}
	return sum.MergeBytes(result)
}

// AddClasses and AddRemoved make a load an engine.Difference.
func (l *load) AddClasses(ctx context.Context, to *engine.Partial) (err error) {
	for i := 0; i < len(l.times) && l.classes != nil && err == nil; i++ {
		err = to.ScanClasses(ctx, l.classes, l.times[i])
	}
	return err
}

func (l *load) AddRemoved(ctx context.Context, to *engine.Partial) (err error) {
	for _, b := range l.removed {
		for _, times := range l.times {
			err = cmp.Or(err, to.Scan(ctx, b, times))
		}
	}
	return err
}
