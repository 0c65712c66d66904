package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/summary"
)

// This file adds up the tables of a Cover. Whatever goes wrong with one, its rows are scanned instead.

const (
	// A summary that could not be read is passed over for failurePause, or for distrustPause if it never can be.
	failurePause, distrustPause = 5 * time.Second, time.Hour
	// decodedShare is about how many times larger a section is once it is decoded.
	decodedShare = 6
	// A plan's result over a whole summary is kept if that spares keptWork, and is resultShare times smaller than the sections.
	keptWork, resultShare = 1 << 14, 4
)

// SummaryCounts are since the start.
type SummaryCounts struct {
	// Answers counts the results that had any table, and Tables those tables. Kept of them came from a kept result.
	Answers, Tables, Kept atomic.Int64
	// RemovedRows were at hand to be subtracted. Unusable counts the tables whose rows were scanned after all.
	RemovedRows, Unusable atomic.Int64
}

// The tags of what is cached of a summary's blobs. A result's has the plan's fingerprint.
var directoryTag, pauseTag, removalTag = blockcache.Tag{Digest: [32]byte{2}}, blockcache.Tag{Digest: [32]byte{3}}, blockcache.Tag{Digest: [32]byte{4}}

func sectionTag(s summary.Section) blockcache.Tag {
	return blockcache.Tag{Digest: [32]byte{5}, Serial: uint64(s.Offset)}
}

func (c *Cover) entryOf(snapshot int, id shard.BlobID) *blockcache.Block {
	at := &c.snapshots[snapshot]
	return c.scanner.cache.Group(blockcache.Scope{Dataset: c.job.Dataset, Shard: at.Shard}).Other(id, at.Position)
}

type sized interface{ Size() int }

// decoded returns what decode makes of a section of a blob. That takes the slot, unless it is nil.
func (c *Cover) decoded(ctx context.Context, slot *sched.Slot, entry *blockcache.Block, tag blockcache.Tag, s summary.Section,
	decode func([]byte) (sized, error)) (any, error) {
	if kept := entry.Derived(tag); kept != nil {
		return kept, nil
	}
	data, err := entry.Bytes(ctx, c.store, tag, s.Offset, s.Length)
	if err == nil && slot != nil {
		err = slot.Acquire(ctx)
		defer slot.Release()
	}
	if err != nil {
		return nil, err
	}
	return entry.Derive(ctx, tag, func() (any, int, error) {
		made, err := decode(data)
		if err != nil {
			return nil, 0, err
		}
		return made, made.Size(), nil
	})
}

// directoryOf returns nil if the summary is not to be used.
func (c *Cover) directoryOf(ctx context.Context, from *candidate) *summary.Directory {
	if until, isPaused := from.entry.Derived(pauseTag).(time.Time); isPaused && time.Now().Before(until) {
		return nil
	}
	kept, err := c.decoded(ctx, nil, from.entry, directoryTag, summary.Section{Length: int64(from.HeaderBytes)}, func(data []byte) (sized, error) {
		d, err := summary.ReadDirectory(data)
		if err != nil || d.Times != timesOf(from.Summary) {
			return nil, summary.ErrUnreadable
		}
		return d, nil
	})
	if err != nil {
		c.passOver(ctx, from, err)
		return nil
	}
	return kept.(*summary.Directory)
}

// passOver keeps the next queries from meeting the same failure.
func (c *Cover) passOver(ctx context.Context, from *candidate, err error) {
	if ctx.Err() != nil {
		return
	}
	pause := failurePause
	if errors.Is(err, summary.ErrUnreadable) || errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrDamaged) || errors.Is(err, block.ErrDamaged) {
		pause = distrustPause
	}
	c.pause(from, pause)
}

func (c *Cover) pause(from *candidate, d time.Duration) {
	from.entry.Forget(pauseTag)
	from.entry.Keep(pauseTag, time.Now().Add(d), 0)
	if lost := c.scanner.Lost; lost != nil && d == distrustPause {
		lost(c.job.Dataset, c.snapshots[from.snapshot].Shard, from.Summary)
	}
}

// Distrust gives up the summaries that the cover uses, as lost.
func (c *Cover) Distrust() {
	for _, u := range c.uses {
		c.pause(u.candidate, distrustPause)
	}
}

// A summation is one Scan of a Cover.
type summation struct {
	*Cover
	shared *engine.Shared
	// window bounds the bytes of the tables that are at hand.
	window      *semaphore.Weighted
	windowBytes int64
	// sums has a place for each partial that there may be. Whoever takes one adds to it, and puts it back.
	sums chan *engine.Partial

	mu sync.Mutex
	// unusable has the rows of the tables that failed.
	unusable []Part
	tables   int64
}

// Scan is the scanner's.
func (c *Cover) Scan(ctx context.Context) (Result, error) {
	s, job := c.scanner, c.job
	if len(c.uses) == 0 {
		return s.scanBlocks(ctx, job, c.snapshots)
	}
	m := &summation{Cover: c, shared: s.shareFor(job), windowBytes: job.Memory.Limit()/4 + 1}
	m.window = semaphore.NewWeighted(m.windowBytes)
	var work int64
	for _, u := range c.uses {
		if tag, keeps := m.resultTag(u); !keeps || u.entry.Derived(tag) == nil {
			work += u.Work()
		}
	}
	if err := job.CPU.Admit(ctx, work); err != nil {
		return Result{}, err
	}
	m.sums = make(chan *engine.Partial, min(int64(s.workers), 1+work/rowsPerWorker))
	for range cap(m.sums) {
		m.sums <- nil
	}

	var results [3]Result
	untouched, parts := c.rest()
	all, running := errgroup.WithContext(ctx)
	start := func(work func() error) { all.Go(func() error { return guard.Run(work) }) }
	start(func() (err error) {
		results[0], err = s.scanBlocks(running, job, untouched)
		return err
	})
	start(func() (err error) {
		results[1], err = s.ScanParts(running, job, m.shared, parts)
		return err
	})
	start(func() (err error) {
		if err := m.addTables(running); err != nil {
			return err
		}
		results[2], err = s.ScanParts(running, job, m.shared, m.unusable)
		return err
	})
	if err := all.Wait(); err != nil {
		return Result{}, err
	}
	s.Summaries.Answers.Add(min(m.tables, 1))
	s.Summaries.Tables.Add(m.tables)
	total, rest := Result{Stats: Stats{BlocksCached: m.tables}}, results[:]
	for range cap(m.sums) {
		rest = append(rest, Result{Partial: <-m.sums})
	}
	for _, more := range rest {
		if err := total.Absorb(ctx, job, more); err != nil {
			return Result{}, err
		}
	}
	return total, nil
}

// Absorb adds the result for some more rows, which is the caller's no longer. It takes a processor if it must.
func (r *Result) Absorb(ctx context.Context, job *Job, more Result) error {
	if len(r.Failures)+len(more.Failures) > 0 {
		for _, p := range []*engine.Partial{r.Partial, more.Partial} {
			if p != nil {
				p.Release()
			}
		}
		if len(r.Failures) == 0 {
			r.Failures = more.Failures
		}
		*r = Result{Failures: r.Failures}
		return nil
	}
	r.Stats.Add(more.Stats)
	r.Snapshots = append(r.Snapshots, more.Snapshots...)
	if r.Partial == nil || more.Partial == nil {
		r.Partial = cmp.Or(r.Partial, more.Partial)
		return nil
	}
	defer more.Partial.Release()
	slot := job.CPU.Slot()
	defer slot.Release()
	if err := slot.Acquire(ctx); err != nil {
		return err
	}
	return r.Partial.Merge(more.Partial)
}

func (m *summation) addTables(ctx context.Context) error {
	all, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(len(m.uses), maxFetchers) {
		all.Go(func() error {
			return guard.Run(func() (err error) {
				for i := next.Add(1); int(i) <= len(m.uses) && err == nil; i = next.Add(1) {
					err = m.addOrLeave(ctx, m.uses[i-1])
				}
				return err
			})
		})
	}
	return all.Wait()
}

func (m *summation) addOrLeave(ctx context.Context, u *use) error {
	slot := m.job.CPU.Slot()
	defer slot.Release()
	added, err := m.add(ctx, slot, u)
	m.mu.Lock()
	defer m.mu.Unlock()
	if added {
		m.tables++
	} else if err == nil {
		m.unusable = append(m.unusable, m.partsOf(u)...)
		m.scanner.Summaries.Unusable.Add(1)
	}
	return err
}

// withSum calls work with a processor, and a partial of the summation's.
func (m *summation) withSum(ctx context.Context, slot *sched.Slot, work func(context.Context, *engine.Partial) error) error {
	var sum *engine.Partial
	select {
	case sum = <-m.sums:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	defer func() { m.sums <- sum }()
	if err := slot.Acquire(ctx); err != nil {
		return err
	}
	defer slot.Release()
	if sum == nil {
		sum = m.shared.NewPartial(m.job.Memory)
	}
	return work(slot.Polite(ctx), sum)
}

// resultTag returns that of the plan's result over all of a summary, if the use is of all of it and that is worth keeping.
// A panel that comes again then merges those, as it would a view's panes.
func (m *summation) resultTag(u *use) (tag blockcache.Tag, keeps bool) {
	isWhole := slices.Equal(u.times, []sql.Range{timesOf(u.Summary)}) && len(m.snapshots[u.snapshot].DeletesAfter(u.Summary)) == 0
	// It depends on which rows are removed, and not on the position that they were found at.
	tag = blockcache.Tag{Digest: m.job.Plan.Fingerprint, Serial: u.RemovedRows()}
	return tag, isWhole && !m.job.Plan.Counted && (u.Work() >= keptWork || m.scanner.hurry)
}

// add reports false, with no error, if the use's rows must be scanned.
func (m *summation) add(ctx context.Context, slot *sched.Slot, u *use) (added bool, err error) {
	tag, keeps := m.resultTag(u)
	if result, isKept := u.entry.Derived(tag).([]byte); isKept && keeps {
		m.scanner.Summaries.Kept.Add(1)
		return true, m.withSum(ctx, slot, func(_ context.Context, sum *engine.Partial) error { return sum.MergeBytes(result) })
	}
	var stored int64
	for _, s := range u.Sections() {
		stored += s.Length
	}
	bytes := decodedShare * stored
	if bytes > m.windowBytes {
		return false, nil
	}
	if err := m.window.Acquire(ctx, bytes); err != nil {
		return false, err
	}
	defer m.window.Release(bytes)
	defer func() { _ = m.job.Memory.Grow(-bytes) }() // Shrinking cannot fail.
	if err := m.job.Memory.Grow(bytes); err != nil {
		return false, err
	}
	classes, removed, ok := m.load(ctx, slot, u)
	if !ok {
		return false, ctx.Err()
	}
	err = m.withSum(ctx, slot, func(ctx context.Context, sum *engine.Partial) (err error) {
		if !keeps {
			added, err = u.addTo(ctx, sum, classes, removed)
			return err
		}
		alone := engine.NewPartial(m.job.Plan, m.job.Memory)
		defer alone.Release()
		added, err = u.addTo(ctx, alone, classes, removed)
		if !added || err != nil {
			return err
		}
		result, err := alone.Append(nil, engine.Ask{})
		if err != nil {
			return err
		}
		if int64(len(result)) <= stored/resultShare || m.scanner.hurry {
			u.entry.Keep(tag, result, cap(result))
		}
		return sum.MergeBytes(result)
	})
	return added && err == nil, err
}

// addTo reports false if there is no telling what the removed rows leave. Classes are nil if the table has none.
func (u *use) addTo(ctx context.Context, sum *engine.Partial, classes *engine.Classes, removed []engine.Block) (added bool, err error) {
	addClasses := func(to *engine.Partial) (err error) {
		for i := 0; i < len(u.times) && classes != nil && err == nil; i++ {
			err = to.ScanClasses(ctx, classes, u.times[i])
		}
		return err
	}
	if len(removed) == 0 {
		return true, addClasses(sum)
	}
	return sum.AddDifference(addClasses, func(gone *engine.Partial) (err error) {
		for _, b := range removed {
			for _, times := range u.times {
				err = cmp.Or(err, gone.Scan(ctx, b, times))
			}
		}
		return err
	})
}

// load returns a use's classes, and the rows that they count and that are hidden now. It reports false if they can't be had.
func (m *summation) load(ctx context.Context, slot *sched.Slot, u *use) (classes *engine.Classes, removed []engine.Block, ok bool) {
	if u.Classes == 0 {
		return nil, nil, true
	}
	var err error
	derive := func(entry *blockcache.Block, tag blockcache.Tag, s summary.Section, decode func([]byte) (sized, error)) (kept any) {
		if err == nil {
			kept, err = m.decoded(ctx, slot, entry, tag, s, decode)
		}
		return kept
	}
	rows, _ := derive(u.entry, sectionTag(u.Keys), u.Keys, func(data []byte) (sized, error) { return u.ReadRows(data) }).(*summary.Rows)
	states := make([]*engine.States, len(u.Match))
	for i, measure := range u.Match {
		if measure != summary.FromKeys {
			s := u.States[measure]
			states[i], _ = derive(u.entry, sectionTag(s), s, func(data []byte) (sized, error) { return u.ReadStates(measure, data) }).(*engine.States)
		}
	}
	for _, r := range u.Removed {
		if b, found := derive(m.entryOf(u.snapshot, r.Blob), removalTag, summary.Section{Length: int64(r.Bytes)}, readRemoval).(removal); found {
			removed = append(removed, engine.Block{Header: b.Header, Columns: b.Block})
		}
	}
	if err != nil {
		m.passOver(ctx, u.candidate, err)
		return nil, nil, false
	}
	later, ok := m.removedLater(ctx, u)
	removed = append(removed, later...)
	for _, b := range removed {
		m.scanner.Summaries.RemovedRows.Add(int64(b.Header.Rows))
	}
	return rows.With(states), removed, ok
}

// A removal is the block of a shard.Removal.
type removal struct{ *block.Block }

func (r removal) Size() int { return r.Header.Size() + cap(r.Data()) }

func readRemoval(data []byte) (sized, error) {
	b, err := block.Open(data)
	return removal{b}, err
}

// removedLater finds the rows of the deletes that the summary has yet to be corrected for. It reports false if they are too many, or can't be read.
func (m *summation) removedLater(ctx context.Context, u *use) (removed []engine.Block, ok bool) {
	then := m.snapshots[u.snapshot]
	if len(then.DeletesAfter(u.Summary)) == 0 {
		return nil, true
	}
	then.Position = u.Through
	var parts []Part
	for _, b := range u.blocks {
		if slices.ContainsFunc(u.times, func(times sql.Range) bool { return !times.Intersect(Times(b)).Empty() }) {
			parts = append(parts, Part{&then, b, Times(b)})
		}
	}
	found, err := m.scanner.NewlyHidden(ctx, m.job, parts, m.job.Plan.Fields)
	for _, h := range found {
		if h.Count > 0 && h.Rows == nil {
			return nil, false
		}
		if h.Rows != nil {
			removed = append(removed, engine.Block{Header: h.Rows.Header, Columns: h.Rows})
		}
	}
	return removed, err == nil
}
