// Package scan evaluates a plan over snapshots of shards. It picks the blocks,
// applies deletes and expiry, reads ahead, and spreads the work over processors.
// It keeps no results.
package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/memo"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/summary"
)

// Snapshot is one shard's part of a dataset, at a position.
type Snapshot struct {
	Shard    logtypes.Shard
	Position logtypes.Position
	// Generation is as in replay.Snapshot.
	Generation uint64
	shard.Dataset
}

// SnapshotOf returns what a scan needs of a replayed snapshot.
func SnapshotOf(id logtypes.Shard, s *replay.Snapshot) Snapshot {
	return Snapshot{Shard: id, Position: s.Position, Generation: s.Generation, Dataset: s.Dataset}
}

// Times returns a block's range of times.
func Times(b *shard.Block) sql.Range { return sql.Range{Min: int64(b.MinTime), Max: int64(b.MaxTime)} }

// Visible returns the times in a window that a block has, and that retention has left of it.
func (s *Snapshot) Visible(b *shard.Block, window sql.Range) sql.Range {
	if s.ExpiredIn(b) {
		window.Min = max(window.Min, int64(s.Expiry.Before))
	}
	return window.Intersect(Times(b))
}

// Part is a block's rows in a range of times, less those that a snapshot's deletes hide.
// The block need not be one of the snapshot's. Whoever picks the range applies retention.
type Part struct {
	Snapshot *Snapshot
	Block    *shard.Block
	Within   sql.Range
}

// Rows guesses how many rows the part has. A few stray events stretch a fresh block's
// times, which then say nothing of that.
func (p Part) Rows() int64 {
	if p.Block.Level == 0 {
		return int64(p.Block.Rows)
	}
	return p.evenRows()
}

// RowsOf adds up the parts' Rows.
func RowsOf(parts []Part) (rows int64) {
	for _, p := range parts {
		rows += p.Rows()
	}
	return rows
}

// evenRows is how many rows the part has if they are spread evenly over the block's times.
func (p Part) evenRows() int64 {
	width := func(r sql.Range) float64 { return float64(r.Max) - float64(r.Min) + 1 }
	return int64(float64(p.Block.Rows) * (width(p.Within.Intersect(Times(p.Block))) / width(Times(p.Block))))
}

// Job is one query's work on this node.
type Job struct {
	Dataset shard.DatasetID
	Plan    *sql.Plan
	CPU     *sched.Job
	Memory  *budget.Account
	// ReadTimeout is how long to wait for a blob.
	ReadTimeout   time.Duration
	NoResultCache bool
	// NoDictionaries keeps the job's values out of the node's dictionaries. A node that
	// does not follow a shard would not learn when to erase them.
	NoDictionaries bool
	// ReadOnce says that the job is the last to read its blocks, or goes through far more than the cache holds.
	// Its columns are then not kept: they would be evicted before their next use, and meanwhile
	// push out those of other queries and swell the heap.
	ReadOnce bool
	// Spreader, if set, may share the scan out between nodes.
	Spreader Spreader
	// Held says that the result must be of the very snapshots that were given, and not of later ones.
	Held bool
	// Hedge says that another node is working on the same, or that the job is for an instalment. It neither gets a view nor waits for one.
	Hedge bool
	// ForRule says that the cluster itself evaluates a rule, which is unknown without an answer.
	ForRule bool
	// WarmOnly is as in leaf.Request.
	WarmOnly bool
	// OnlyContested passes over all samples but those that outrank another value.
	OnlyContested bool

	// poured is set for PourParts. Other builds will want the same bytes, but seldom just now.
	poured bool
	// repeats has the samples that are passed over.
	repeats RowSets
}

// Stats count what went into a result.
type Stats struct{ RowsScanned, BlocksScanned, BlocksCached int64 }

// Add adds other to s.
func (s *Stats) Add(other Stats) {
	s.RowsScanned += other.RowsScanned
	s.BlocksScanned += other.BlocksScanned
	s.BlocksCached += other.BlocksCached
}

// Result is the outcome of a scan.
type Result struct {
	// Partial is the caller's to change, and stays charged to the job's memory.
	// It is nil if no block had anything to add, and if there are Failures.
	Partial *engine.Partial
	Stats   Stats
	// Snapshots, unless nil, are what the result is of, in place of those that were given.
	Snapshots []Snapshot
	// Failures says why shards could not be read. Their other rows were mixed in
	// with the rest, so nothing is kept: scan again without them.
	Failures map[logtypes.Shard]Failure
}

// Failure is the first block of a shard that could not be read.
type Failure struct {
	Block shard.BlockID
	Err   error
}

// Scanner is safe for concurrent use.
type Scanner struct {
	// RepeatedSamples counts those that reads have passed over.
	RepeatedSamples atomic.Int64

	cache        *blockcache.Cache
	blobs        blockcache.Getter
	workers      int
	hurry        bool
	criteria     *replay.Criteria
	filtered     *memo.Map[shard.DatasetID, *fieldUses]
	dictionaries *dictionaries
	sets         *memo.Map[string, summary.Set]

	// Summaries counts how those have been read.
	Summaries SummaryCounts
	// Lost, if set, is told of a summary that can never be read. It must not wait.
	Lost func(shard.DatasetID, logtypes.Shard, *shard.Summary)
}

// New returns a scanner, which the caller must Close. It gives one job at most
// workers goroutines to compute on, and keeps dictionaries within dictionaryBytes.
func New(c *blockcache.Cache, blobs blockcache.Getter, workers int, dictionaryBytes int64, hurry bool) *Scanner {
	return &Scanner{
		cache: c, blobs: blobs, workers: workers, hurry: hurry, filtered: memo.New[shard.DatasetID, *fieldUses](filteredBytes),
		sets:     memo.New[string, summary.Set](setBytes),
		criteria: replay.NewCriteria(conditionBytes), dictionaries: newDictionaries(dictionaryBytes, hurry),
	}
}

// Close stops the work that the scanner does in the background. Scans still succeed.
func (s *Scanner) Close() { s.dictionaries.close() }

// DictionaryBytes is about how much memory the dictionaries hold.
func (s *Scanner) DictionaryBytes() int64 { return s.dictionaries.allowance.Used.Load() }

// DictionaryCompactions counts the dictionaries that have been replaced by empty ones.
func (s *Scanner) DictionaryCompactions() int64 { return s.dictionaries.compactions.Load() }

// Applied has deleted values erased from the dictionaries, if the effect of a replayed record calls for it.
func (s *Scanner) Applied(c *shard.Catalog, e shard.Effect) {
	switch e.Kind {
	case shard.BlockAdded, shard.BlockSearched, shard.RowsExpired, shard.RowsUnchanged:
	default:
		purged := e.Kind == shard.DatasetReset && !c.Has(e.Dataset)
		s.dictionaries.deleted(e.Dataset, time.Now(), purged)
	}
}

// ScanHere is Scan on this node alone.
func (s *Scanner) ScanHere(ctx context.Context, job *Job, snapshots []Snapshot) (Result, error) {
	var parts []Part
	for i := range snapshots {
		for b := range snapshots[i].BlocksBetween(job.Plan.Range.Min, job.Plan.Range.Max) {
			if within := snapshots[i].Visible(b, job.Plan.Range); !within.Empty() {
				parts = append(parts, Part{&snapshots[i], b, within})
			}
		}
	}
	if HasSamples(snapshots) {
		return s.scanSamples(ctx, job, parts)
	}
	return s.scanParts(ctx, job, parts)
}

func (s *Scanner) scanParts(ctx context.Context, job *Job, parts []Part) (Result, error) {
	shared := s.shareFor(job)
	if first, pays := shared.WithoutStar(); pays && len(parts) > 1 {
		return s.scanTwice(ctx, job, first, shared, parts)
	}
	return s.newRun(job, shared).scan(ctx, tasksOf(parts))
}

// shareFor is Share for a job that may have to do without dictionaries.
func (s *Scanner) shareFor(job *Job) *engine.Shared {
	if job.NoDictionaries {
		return engine.Share(job.Plan, func(string) *engine.Dictionary { return nil })
	}
	return s.Share(job.Dataset, job.Plan)
}

// scanTwice finds the events that a plan keeps, and only then reads all of their fields.
func (s *Scanner) scanTwice(ctx context.Context, job *Job, first, shared *engine.Shared, parts []Part) (Result, error) {
	found, err := s.newRun(job, first).scan(ctx, tasksOf(parts))
	if err != nil || found.Partial == nil {
		return found, err
	}
	second, times := shared.After(found.Partial)
	found.Partial.Release()
	kept := parts[:0]
	for _, p := range parts {
		from, _ := slices.BinarySearch(times, p.Within.Min)
		if to := sort.Search(len(times), func(i int) bool { return times[i] > p.Within.Max }); from < to {
			kept = append(kept, Part{p.Snapshot, p.Block, sql.Range{Min: times[from], Max: times[to-1]}})
		}
	}
	r := s.newRun(job, second)
	r.sum = second.NewPartial(job.Memory) // It has the first scan's warnings.
	result, err := r.result(r.do(ctx, tasksOf(kept)))
	result.Stats = found.Stats
	return result, err
}

// ScanParts is Scan for the few parts that a view leaves. The result uses shared's dictionaries.
func (s *Scanner) ScanParts(ctx context.Context, job *Job, shared *engine.Shared, parts []Part) (Result, error) {
	r := s.newRun(job, shared)
	r.inPassing = true
	return r.scan(ctx, tasksOf(parts))
}

func (r *run) scan(ctx context.Context, tasks []task) (Result, error) {
	// A query for the newest few events should not read all of history. So the
	// likeliest blocks go first, in growing waves, until no other can matter.
	wave := len(tasks)
	if !r.Plan.Grouped && r.Plan.Limit != sql.NoLimit {
		wave, r.sum = firstWave, r.shared.NewPartial(r.Memory)
		if r.sum.NewestFirst() {
			slices.SortFunc(tasks, func(a, b task) int { return cmp.Compare(b.Block.MaxTime, a.Block.MaxTime) })
		} else {
			slices.SortFunc(tasks, func(a, b task) int { return cmp.Compare(a.Block.MinTime, b.Block.MinTime) })
		}
	}
	for ; len(tasks) > 0; wave *= 2 {
		wave = min(wave, len(tasks))
		if err := r.do(ctx, tasks[:wave]); err != nil {
			return Result{}, err
		}
		tasks = tasks[wave:]
		if r.sum != nil {
			tasks = narrow(tasks, r.sum.Wanted())
		}
	}
	return r.result(nil)
}

func (r *run) result(err error) (Result, error) {
	if err != nil {
		return Result{}, err
	}
	if len(r.failures) > 0 {
		r.release()
		return Result{Failures: r.failures}, nil
	}
	return Result{Partial: r.sum, Stats: r.stats}, nil
}

// firstWave is how many blocks a query with a LIMIT reads before it looks at what it has.
const firstWave = 2

func (s *Scanner) newRun(job *Job, shared *engine.Shared) *run {
	return &run{Scanner: s, Job: job, shared: shared, workers: s.workers, store: &retryingStore{store: s.blobs, readTimeout: job.ReadTimeout}}
}

// narrow keeps the tasks that have times in the range.
func narrow(tasks []task, wanted sql.Range) []task {
	return slices.DeleteFunc(tasks, func(t task) bool {
		return !t.Within.Intersect(wanted).Overlaps(int64(t.Block.MinTime), int64(t.Block.MaxTime))
	})
}

// unreadable marks an error as the fault of a block, and so of its shard.
type unreadable struct{ error }

func (u unreadable) Unwrap() error { return u.error }

func isUnreadable(err error) bool {
	_, ok := errors.AsType[unreadable](err)
	_, bug := errors.AsType[*guard.Panic](err)
	return ok && !bug
}
